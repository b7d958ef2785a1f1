# `live_rules` had a later version of a rule

- **Found by** an independent test of the commands and reports.
- **Symptom.** A search of an earlier interval missed a rule that was narrowed since.
- **Cause.** It used each rule's last version.
- **Fix.** It restores the version of that time.
- **Tests.** `history_of_an_interval_has_the_version_that_a_rule_had_then`.
