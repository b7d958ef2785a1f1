# Reflection at a few ports passed

- **Found by** an independent test of the change that caused it.
- **Symptom.** 5,000 reflectors on an unlisted port, sending to 30 to 200 ports, got no rule.
- **Cause.** Hosts with several stacks that share destination ports were taken for [peers](peer-surge-dropped.md).
- **Fix.** Peers must also keep their destination ports, or send a stream or short packets.
- **Cost and limits.** Unlisted reflectors that each keep one of a list of ports, or are too many to repeat, have the samples of peers with a fixed client port, and get an alert.
- **Tests.** `reflection_at_few_ports_is_dropped`, `players_with_one_source_port_at_a_range_of_ports_get_no_rule`.
