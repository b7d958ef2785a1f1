# After a restore, the leader revoked tokens that were created before `adopt-log`

- **Found by:** an independent review of the fix of `restore-during-upgrade-reinstates-host`.
- **Cause:** A diverged agent lacks such a token. The leader told it from a revoked one by comparing its creation time with the epoch, which come from different clocks.
- **Fix:** The leader revokes only tokens that the epoch started with.
- **Cost and limits:** From feature level 3 on, the log records each token's epoch. Below it, a replica that has restarted after a compaction, or joined later, does not know those, and leaves tokens to `adopt-log`.
- **Test:** `leader_repeats_the_revocations_of_an_agent_that_the_restore_did_not_reach`.
