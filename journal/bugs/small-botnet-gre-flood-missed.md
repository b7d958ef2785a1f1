# GRE from a small botnet passed

- **Found by** an independent test with generated workloads.
- **Symptom.** 200 hosts that sent 578 bytes scored 10 points.
- **Cause.** `portless` needs 800 sources for its full strength.
- **Fix.** 84 new ones suffice if their GRE has nearly one medium length.
- **Cost and limits.** None seen.
- **Tests.** `every_scenario_file_passes` with `gre-from-small-botnet.toml`.
