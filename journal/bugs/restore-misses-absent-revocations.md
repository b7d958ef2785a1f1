# Four ways in which a restore silently revived revoked access

- **Found by:** an independent review of the restore, and a comparison of the code with its requirements.
- **Symptom:** If the agents that held a revocation were down during a restore, (1) the command gave no warning provided that another agent answered; (2) a leader that had started from a later snapshot never revoked the token again; (3) nor did any leader if a fast clock had dated the token; and (4) `POST /v1/log/adopt` discarded the last copy of the revocation.
- **Cause:** The warning tested for any answer. The leader told new tokens from old ones by its first snapshot and by wall clocks. Only the `adopt-log` command repeated revocations.
- **Fix:** The command warns about any missing answer. From feature level 3 on, the log records each token's epoch. The agent repeats its revocations when it adopts the log, and spares tokens that the new epoch created.
- **Cost and limits:** Tokens that were created below level 3 are still compared by clock with agents from before the upgrade's epoch.
- **Open, and no fix exists:** Until an agent with the revocation runs, the restore has the same inputs as if nothing had been revoked. Refusing every token and host, or the restore, would end the recovery of a fleet whose agents are lost too.
- **Tests:** `restore_reports_an_absent_agent_although_another_one_answers`, `leader_that_starts_from_a_later_snapshot_repeats_a_token_revocation`, `token_that_a_leader_with_a_fast_clock_created_stays_revoked`, `adoption_repeats_the_agents_revocations_and_keeps_a_newer_token`, `known_bug_restore_that_reaches_no_agent_keeps_later_revocations`.
