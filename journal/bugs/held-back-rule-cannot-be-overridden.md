# A stored rule could not be disabled before `trust-disk`

- **Found by** an independent test of the log.
- **Symptom.** The override was refused as unknown, and the rule then dropped.
- **Cause.** Only enforced rules were looked up.
- **Fix.** Stored rules are looked up too.
- **Cost and limits.** None measured.
- **Tests.** `stored_rule_can_be_disabled_before_it_is_enforced`.
