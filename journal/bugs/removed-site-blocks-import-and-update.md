# Removed site blocks import and update

Found by an independent test of the operator's procedures.

- Symptom: A rule that listed a removed site could not be updated, and no export with it could be imported.
- Cause: The API looked up every site number in the directory.
- Fix: It also accepts a number that a live rule lists. Accepting every number would stage a mistyped rule nowhere.
- Cost: A log that has no rule with that site still refuses the export, and names the site.
- Tests: `rule_keeps_a_site_that_has_left_the_directory`.
