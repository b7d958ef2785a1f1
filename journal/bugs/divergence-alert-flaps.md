# `log_diverged` disappeared while a server changed its upstream

- **Found by:** repeating the case of `recovery-hides-divergence`.
- **Symptom:** In 3 of 12 runs a diverged server lacked the alert at some time after the new epoch had a leader. `adopt-log` checks revocations only if it sees that alert.
- **Cause:** The alert was a copy of the selected upstream's last status.
- **Fix:** It lasts until the server accepts a tick or a record.
- **Test:** `a_divergence_is_reported_until_the_log_has_the_agents_changes_again`.
