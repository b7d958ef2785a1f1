# An operator's rule made an attack disappear

- **Found by** a trial of the dashboard.
- **Symptom.** After the suggested rule was added, the dashboard and `status` said "No attack", while the flood went on.
- **Cause.** An attack without an automatic rule was measured by what passed.
- **Fix.** It stays open, as `mitigated`, while an operator's rule drops its excess.
- **Tests.** `alert_is_mitigated_while_an_operator_rule_drops_its_excess`.
