# A restore revived a token or chose too low an epoch, and a bootstrap reused rule IDs

- **Found by:** an independent test of the operator's tools.
- **Cause:** A new epoch took only the revoked hosts from the agents.
- **Fix:** Agents also report their tokens, and one that most newer agents lack is revoked. The epoch exceeds those of the agents. A log that replaces theirs skips rule IDs.
- **Cost and limits:** Version 2 of the revocations service. All three need running agents, and the tokens need agents of this release.
- **Test:** `restore_keeps_only_the_tokens_that_were_not_revoked_since` and `bootstrap_reuses_no_rule_id_of_the_lost_log`. Also `restored_epoch_exceeds_that_of_the_agents_whatever_the_clock_reads`.
