# After a restore, an earlier `If-Match` matched another value

- **Found by:** an independent check of clients' records, from reading the code.
- **Symptom:** A conditional update of a rule or the policy, prepared before a restore, overwrote a different value after it.
- **Cause:** The new epoch issued the lost revisions and rule versions again.
- **Fix:** It continues after the agents' highest revision, and a rule whose updates were lost gets a version above theirs.
- **Cost and limits:** Revisions have a gap at a restore. It needs an agent that answers, and for versions one that is upgraded and still has the rule.
- **Tests:** `restored_log_reuses_no_rule_version_and_no_policy_revision`.
