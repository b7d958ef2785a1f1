# A flood at UDP port 443 passed in a site's first seconds

- **Found by** an independent test with generated workloads.
- **Symptom.** Datagrams of one length that began 2 s after the site were dropped at three ports. At port 443 they became the baseline.
- **Cause.** Without a baseline, one full length there was no evidence, since a steady QUIC upload has it.
- **Fix.** It is evidence that needs an onset, like other signals that a steady service may have.
- **Cost and limits.** A flood that is as old as all other traffic still needs other evidence. Without connection state, a tunnel with one length and no known format that begins in those seconds is now dropped, as it is if it begins later.
- **Tests.** `flood_at_the_quic_port_is_dropped_in_a_sites_first_seconds`.
