# A restore revived rules that had expired since the backup

- **Found by:** an independent check of clients' records.
- **Symptom:** An expired drop rule and an expired allowlist entry were in force again after `adopt-log`.
- **Cause:** The new epoch resumed at the backup's log time.
- **Fix:** Agents report their log time. The epoch starts at the latest that two of them, or the only one, have reached, and never after the wall clock.
- **Cost and limits:** With no answer from an agent of this release, the rules get the lifetime that they had at the backup.
- **Test:** `rule_that_has_expired_at_two_agents_is_not_restored`.
