# Two SYN floods at one port were only challenged

- **Found by** an independent test with generated workloads.
- **Symptom.** SYNs without a window and SYNs with an initial TTL of 255 passed for 3 to 8 s.
- **Cause.** As one vector, they spanned the clients' lengths, windows and TTLs.
- **Fix.** SYNs with a defect are separated from a share of 20% instead of 70%, if the others have that TTL.
- **Cost and limits.** None seen.
- **Tests.** `every_scenario_file_passes` with `two-syn-floods.toml`.
