# A flood over ports 1 to 1023 passed

- **Found by** an independent test of the detector's new signals.
- **Symptom.** 3 million packets/s to random reserved ports got no rule.
- **Cause.** Any 12 baseline samples inside a port range, such as those of port 53, made it a known service without `port_scatter`.
- **Fix.** A known range needs samples on many of its ports, all above 1023.
- **Cost and limits.** None seen.
- **Tests.** `flood_over_the_reserved_ports_is_not_a_service_on_that_range`.
