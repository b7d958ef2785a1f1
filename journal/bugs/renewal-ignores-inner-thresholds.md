# Renewal ignored the thresholds inside a rule

- **Found by** an independent test of detection (rule_over_two_overrides_not_renewed, raised_threshold_ignored_by_wide_rule).
- **Symptom.** A rule over two lower thresholds expired during its flood, and a rule stayed at an address whose threshold had been raised.
- **Cause.** Renewal resolved one threshold for the rule's covering prefix.
- **Fix.** It checks each range. If only some still qualify, the local rule is replaced with those, and the site stops renewing the global one.
- **Cost and limits.** The global rule covers the address until it expires.
- **Tests.** `rule_over_two_overrides_is_renewed`, `partial_renewal_replaces_a_rule_with_its_parts`.
