# A restore revived rules that had expired since the backup

- **Found by:** an independent check of clients' records.
- **Symptom:** An expired drop rule and an expired allowlist entry were in force again after `adopt-log`.
- **Cause:** The new epoch resumed at the backup's log time.
- **Fix:** It resumes at the signed log time of the three newest agents, which also report their rules' versions. A rule that was updated after the backup keeps the lifetime that it had then. So does one that was added again, and an allowlist entry that a newer one overlaps, under a new ID if the old one has expired.
- **Failed attempt:** Only advancing the time. That ended every rule that was renewed after the backup, such as a feed's allowlist entries. Keeping only equal allowlist entries then dropped a source whose entry had been replaced by a wider one, as an independent review found.
- **Cost and limits:** An agent's report has 2 bytes or more for each updated rule, and about 9 for each newer rule, or an allowlist entry's whole match (computed). After a first restore has lost a rule, the agents cannot tell a second whether it was renewed. It then keeps allowlist entries and feeds' rules, even expired ones, and ends other rules at their expiry (`second_restore_keeps_a_renewed_feed_that_the_first_one_lost`).
- **Open, and no fix exists:** If no upgraded agent answers, the restore has the same inputs whether a rule expired or was renewed, so one of the two is wrong. It keeps the rule, since ending it could drop allowlisted traffic, and the command says so.
- **Tests:** `restore_omits_expired_rules_and_keeps_renewed_ones`, `restore_after_a_bootstrap_omits_an_expired_rule`, `known_bug_restore_that_reaches_no_agent_omits_expired_rules`.
