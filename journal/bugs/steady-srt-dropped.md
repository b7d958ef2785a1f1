# Steady SRT video was dropped at a first start

- **Found by** an independent test with generated workloads.
- **Symptom.** 1,500 encoders got a rule for their usual length.
- **Cause.** The exemption for the lengths of MPEG-TS looked only at the vector's oldest header.
- **Fix.** It also applies if most headers have such a length.
- **Cost and limits.** None seen.
- **Tests.** `every_scenario_file_passes` with `srt-at-start-up.toml`.
