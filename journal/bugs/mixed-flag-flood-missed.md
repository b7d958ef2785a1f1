# A flood of mixed TCP flags passed

- **Found by** an independent test with generated workloads.
- **Symptom.** Without connection state, 40-byte segments with six kinds of flags got no rule.
- **Cause.** The mix counted as a conversation.
- **Fix.** SYNs and segments that all lack both options and data get the full `generated_fields`.
- **Cost and limits.** None seen.
- **Tests.** `every_scenario_file_passes` with `mixed-flags-without-data.toml`.
