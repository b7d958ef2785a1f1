# GRE from a small botnet passed

- **Found by** an independent test with generated workloads.
- **Symptom.** 200 hosts that sent 578 bytes scored 10 points.
- **Cause.** `portless` needs 800 sources for its full strength.
- **Fix.** 84 new ones suffice if their GRE has nearly one medium length.
- **Cost and limits.** 100 new tunnels that carry only one medium length have the same samples, and are dropped. That is less likely than such a botnet.
- **Tests.** `every_scenario_file_passes` with `gre-from-small-botnet.toml`.
