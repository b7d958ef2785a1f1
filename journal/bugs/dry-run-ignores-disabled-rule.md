# Dry run ignores a disabled rule

Found by an independent test of the commands and reports.

- Symptom: "Passing now" was 0 for traffic that a disabled or observed rule let pass, and included what a rate limit dropped.
- Cause: The estimate asked whether a drop rule matched a sample, and not whether it was dropped.
- Fix: It counts the samples that pass.
- Tests: `packets_of_a_disabled_rule_count_as_passing`.
