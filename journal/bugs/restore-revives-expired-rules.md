# A restore revives rules that have expired since the backup (open)

- **Found by:** an independent check of clients' records.
- **Symptom:** An expired drop rule and an expired allowlist entry were in force again after `adopt-log`.
- **Cause:** The new epoch resumed at the backup's log time.
- **Failed attempt:** Starting the epoch at the agents' log time. An independent review showed that this ends every rule that was renewed after the backup, such as a feed's allowlist entries. That is worse, so it was undone. A fix needs each rule's expiry from the agents, which can be megabytes.
- **Test:** `known_bug_rule_that_has_expired_since_the_backup_is_not_restored`.
