# Players with a fixed client port were dropped

- **Found by** an independent test with generated workloads.
- **Symptom.** Without connection state, 30,000 consoles that sent from port 3074 to 200 ports got a rule.
- **Cause.** One source port with a range of destination ports was `reflection`.
- **Fix.** Short datagrams to a range of up to 10,000 unreserved ports are not, if each sender keeps its destination port. Without that condition, short replies at a range of RTP ports passed.
- **Cost and limits.** Unlisted reflectors that do the same need other evidence there, as at one port.
- **Tests.** `every_scenario_file_passes` with `console-launch.toml`.
