# A withdrawn control entry never returned

- **Found by** an independent test of the log.
- **Symptom.** A broad rule then dropped the rule stream (also control-entry-removal-is-permanent and control-allowlist-entry-removable).
- **Cause.** Updates and withdrawals did not check the feed, which was rewritten only for a new inventory.
- **Fix.** Both are refused, and at level 3 the leader restores missing entries.
- **Tests.** `a_control_entry_cannot_be_changed_and_one_that_was_withdrawn_returns`.
