# A restarted agent exported stale rules

- **Found by** an independent test of the commands and reports.
- **Symptom.** The export had a withdrawn rule, and lacked an allowlist entry.
- **Cause.** Only revision 0 counted as not caught up.
- **Fix.** An export needs contact with the log since the start, unless the agent has diverged.
- **Tests.** `an_export_fails_after_a_restart_or_a_reboot_without_the_log`.
