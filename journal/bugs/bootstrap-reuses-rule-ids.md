# A bootstrap reused rule IDs

- **Found by** an independent test of the operator's procedures.
- **Symptom.** An old override disabled an unrelated new rule.
- **Cause.** Only a new epoch skipped IDs.
- **Fix.** A log that replaces that of running agents skips them too.
- **Cost and limits.** It needs an agent that answers.
- **Tests.** `bootstrap_reuses_no_rule_id_of_the_lost_log`.
