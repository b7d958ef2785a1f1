# Reflection at a few ports passed

- **Found by** an independent test of the change that caused it.
- **Symptom.** 5,000 reflectors on an unlisted port, sending to 30 to 200 ports, got no rule.
- **Cause.** Hosts with several stacks that share destination ports were taken for [peers](peer-surge-dropped.md).
- **Fix.** Peers must also keep their destination ports, or send a stream or short packets. If they have one source port and only large datagrams, other source ports must send to the same ports.
- **Cost and limits.** Small replies to a list of ports, from reflectors that each keep one, have the samples of players with a fixed client port, and get an alert.
- **Tests.** `reflection_at_few_ports_is_dropped`, `players_with_one_source_port_at_a_range_of_ports_get_no_rule`.
