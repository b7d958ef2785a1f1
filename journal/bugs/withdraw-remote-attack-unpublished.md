# An attack with only a local rule could not be withdrawn from another site

- **Found by** an independent test of the commands and reports.
- **Symptom.** The command said that it had no live rule.
- **Cause.** It listed only the asked server's rules.
- **Fix.** It reads `/v1/fleet/rules` too, and fails if that list is incomplete.
- **Tests.** `an_attack_whose_rule_is_only_local_is_withdrawn_through_another_site`.
