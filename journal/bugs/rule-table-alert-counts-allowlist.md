# `FlooddropRuleTableNearlyFull` counted the allowlist

- **Found by** a comparison of the manual with the code.
- **Symptom.** The alert fired for an allowlist of over 90% of `rule_limit`, which does not cover the allowlist.
- **Cause.** No metric had the size of the allowlist.
- **Fix.** The alert subtracts the new gauge `flooddrop_allowlist_entries`.
- **Cost and limits.** The alert ignores agents of earlier releases.
- **Tests.** `allowlist_entries_are_counted_through_updates_and_a_restart`, and `deploy/alerts.test.yml`.
