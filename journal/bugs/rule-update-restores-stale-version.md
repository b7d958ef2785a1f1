# `rule update` undid a confirmed change

- **Found by** an independent test of the commands and reports.
- **Symptom.** It restored a replaced match, or undid a simultaneous update (rule-update-loses-concurrent-edit).
- **Cause.** It wrote back all that it had read, without a condition.
- **Fix.** It sends the version that it read, and retries a conflict.
- **Cost and limits.** An agent of 0.2.0 ignores the version.
- **Tests.** `simultaneous_updates_keep_each_other_and_the_expiry`, `an_update_names_its_version_and_keeps_the_expiry`.
