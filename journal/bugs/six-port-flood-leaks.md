# One port of a UDP flood got its rule late

- **Found by** an independent test of the detector's new signals.
- **Symptom.** Of a flood of 1,000-byte datagrams to six ports, 4% to 16% passed.
- **Cause.** One port was 5001. Clients of iperf all send one length, so that was no evidence there.
- **Fix.** A port does not excuse a length that hundreds of senders also send to other ports of the victim.
- **Cost and limits.** None seen. In virtual time, 0 of 40 seeds met every target before, and 40 do now.
- **Tests.** `flood_to_several_ports_is_dropped_at_the_port_of_iperf_too`.
