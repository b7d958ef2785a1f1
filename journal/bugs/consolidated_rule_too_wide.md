# A wider rule covered a recent service and a higher threshold

- **Found by** an independent test of detection.
- **Symptom.** At the rule limit, two rules became one for a /25, which dropped a bystander.
- **Cause.** The count left out recent history, and the wider prefix ignored overrides.
- **Fix.** It counts the whole history, and leaves out addresses with a higher threshold than those of the replaced rules.
- **Cost and limits.** The unscored beginning of a ramp can prevent a consolidation.
- **Tests.** `wider_rule_spares_a_recent_service_and_a_higher_threshold`.
