# A restore after a bootstrap revived a revoked token

- **Found by:** an independent check of clients' records.
- **Symptom:** With every agent running and no warning, a token that was revoked after the backup could write again.
- **Cause:** A restore ignored the tokens of agents that had adopted another log.
- **Fix:** A bootstrap records the tokens that it loses, as a restore does, and those agents' answers count.
- **Cost and limits:** Without that record, the restore revokes every token of the backup, and prints their names.
- **Test:** `restore_after_a_bootstrap_keeps_only_an_unrevoked_token`.
