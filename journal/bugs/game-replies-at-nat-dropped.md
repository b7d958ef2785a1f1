# The replies of game servers were dropped

- **Found by** an independent test with generated workloads.
- **Symptom.** Without connection state, 600 servers on ports 9000 to 9100 got all UDP to a new NAT pool dropped.
- **Cause.** Their ports counted as those of clients, which gave `random_ports` and `unusual_stacks`.
- **Fix.** Dozens of hosts that send to scattered ports from one range of up to 1,024 are servers, unless no flow repeats in 600 headers.
- **Cost and limits.** If the pool uses the whole port range, `port_scatter` can still drop them: a flood on random ports has the same first few hundred samples.
- **Tests.** `every_scenario_file_passes` with `game-replies-at-nat.toml`.
