# `rule update` moved a rule between sites with numeric names

- **Found by** an independent test of the commands and reports.
- **Symptom.** A rule for site `3` dropped at site `2`.
- **Cause.** The command sent site numbers, which the agent tried as names first.
- **Fix.** A JSON number is a site's number, and a string its name.
- **Tests.** `an_update_keeps_a_site_whose_name_is_the_number_of_another`.
