# A policy file ended a site's observe mode for a prefix

- **Found by** an independent test of the commands and reports.
- **Symptom.** The site dropped, without `--force`.
- **Cause.** Prefixes were resolved only for sites without an override.
- **Fix.** They are resolved for every site.
- **Tests.** `a_policy_file_does_not_end_the_observe_mode_of_a_site_for_a_prefix`.
