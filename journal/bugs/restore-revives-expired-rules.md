# A restore revived rules that had expired since the backup

- **Found by:** an independent check of clients' records.
- **Symptom:** An expired drop rule and an expired allowlist entry were in force again after `adopt-log`.
- **Cause:** The new epoch resumed at the backup's log time.
- **Fix:** It resumes at the signed log time of the three newest agents, which also report their rules' versions. A rule that was updated after the backup keeps the lifetime that it had then. So does one that was added again, and an allowlist entry that a newer one overlaps, under a new ID if the old one has expired.
- **Failed attempt:** Only advancing the time. That ended every rule that was renewed after the backup, such as a feed's allowlist entries. Keeping only equal allowlist entries then dropped a source whose entry had been replaced by a wider one, as an independent review found.
- **Cost and limits:** An agent's report has 2 bytes or more for each updated rule, and about 9 for each newer rule, or an allowlist entry's whole match (computed).
- **Open, and no fix exists:** If no upgraded agent answers, the restore has the same inputs whether a rule expired or was renewed, so one of the two is wrong. It keeps the rule, since ending it could drop allowlisted traffic, and the command says so.
- **Tests:** `restore_omits_expired_rules_and_keeps_renewed_ones`, `restore_after_a_bootstrap_omits_an_expired_rule`, `known_bug_restore_that_reaches_no_agent_omits_expired_rules`.

## Three later finds

| find | cause | fix | test |
| --- | --- | --- | --- |
| After an outage and a bootstrap, a restore omitted a live drop rule as expired | The bootstrapped log started at the wall clock, so its time included the outage | It starts at the agents' log time, and at most at the wall clock | `outage_before_a_bootstrap_does_not_count_toward_a_restored_ttl` |
| An expired rule that was added again or updated in observe mode, or for some sites, dropped everywhere again | A successor was compared by action and match only | The hash includes the mode and the sites. The report's layout is unchanged | `restore_does_not_enforce_an_expired_rule_that_was_staged_since` |
| A second restore revived an expired feed | The agents had lost the feed at the first restore, so every feed counted as renewed | An agent keeps in memory the rules that it gives up at `adopt-log`, and reports the unexpired ones | `second_restore_omits_an_expired_feed`, `second_restore_keeps_a_renewed_feed_that_the_first_one_lost` |

- **Rejected:** Storing the lost rules in the log, as for tokens. That puts a hash for each of up to a million rules into every snapshot for good.
- **Open:** An agent that restarts between two restores forgets those rules. The second restore then ends a renewed drop rule at the backup's expiry, which loses a change after the backup but revives nothing, and keeps allowlist entries (`known_bug_second_restore_after_a_restart_of_the_agents_keeps_a_renewed_feed`). A log that 0.3.0 bootstrapped keeps its later time.
