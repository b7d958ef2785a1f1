# Staged rules stalled the control thread

- **Found by** an independent test of robustness.
- **Symptom.** With 600,000 staged rules and 450 attacks, floods took up to 11.6 s.
- **Cause.** Each attack and each override walked every observed rule.
- **Fix.** Attacks read only the range of local IDs. Overrides revisit only disabled rules, once for each repair reply.
- **Cost and limits.** None measured.
- **Tests.** `attack_statuses_and_overrides_cost_less_than_loading_the_staged_rules`, `attack_is_observed_while_an_override_disables_its_rule`.
