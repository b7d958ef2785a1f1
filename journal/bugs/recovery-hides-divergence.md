# A recovery from a deposed leader undid confirmed writes with no alert

- **Found by:** an independent check of clients' records.
- **Symptom:** A cut-off leader appended an import, while the majority confirmed a withdrawal, an allowlist entry and a revocation. After a recovery from that leader, or from its backup, every agent lost all three and none raised `log_diverged`.
- **Cause:** The base of an epoch applies uncommitted entries, and a position counted as kept if its revision was no higher than the base's.
- **Fix:** From feature level 3 on, a new epoch commits the hashes of the old one's last 1,024 positions, so replicas and peers recognize any other. Below it, an agent that reports a later log time than the base has, at a revision that is not higher, shortens the kept part. No replica sends a snapshot before it has applied the new epoch.
- **Cost and limits:** A recovery takes one more revision, with a `setting` event, and each of the last eight adds up to 14 KB to a snapshot. Below level 3 the snapshot has no room for hashes, so it takes an upgraded agent that answers; one that lost nothing can then also need `adopt-log`.
- **Tests:** `agent_diverges_from_a_log_that_reused_its_revisions`, `agent_keeps_its_state_if_the_new_epoch_has_other_changes_under_its_revisions`, `no_position_of_a_recovered_log_counts_as_diverged`, `known_bug_absent_agent_diverges_from_a_level_2_log_that_reused_its_revisions`.
