# A restart lost a change that was enforced under a rebooted quorum

- **Found by** a review of the reboot rule.
- **Symptom.** After a whole site had rebooted, a server could lose an allowlist entry in a mere restart with an old disk.
- **Cause.** Only a fully enforcing server wrote a mark.
- **Fix.** Such a server writes an unconfirmed mark. It validates no disk, but the server enforces nothing older.
- **Cost and limits.** The unconfirmed mark has format version 2, which earlier releases ignore. The server drops nothing until it has reached that mark, and the simulator's P4 check has the same condition.
- **Tests.** `restart_with_an_old_disk_loses_nothing_that_was_enforced_under_a_rebooted_quorum`.
