# `--skip-existing` repeated staged rules

- **Found by** an independent test of the commands and reports.
- **Symptom.** Three imports of 2 rules with `--site` saved 6.
- **Cause.** Names of sites were compared with their numbers.
- **Fix.** The names are resolved first.
- **Tests.** `skip_existing_recognizes_a_rule_whose_sites_are_given_by_name`.
