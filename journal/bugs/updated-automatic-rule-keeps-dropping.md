# An updated automatic rule kept dropping

- **Found by** an independent test of the operator's procedures. A second one found the narrowed and the widened rule.
- **Symptom.** After an automatic rule was narrowed or set to observe mode, and even after its withdrawal, every site went on dropping.
- **Cause.** The update made the rule the operator's, and only the withdrawal of an automatic rule ended its local copies.
- **Fix.** At feature level 3 the log remembers the action and match that detection derived. An update that weakens them, or the withdrawal, suppresses that match, and an update that restores them ends the suppression. A rule that still stops a part of its flood ends no sooner than the suppression: without a new TTL its first update extends it, and otherwise the suppression is shortened.
- **Failed attempts.** The first fix let the suppression outlast a narrowed rule, so the flood passed from its expiry on. The second took the evidence as the mark of a derived rule, which any change of the match discards. Suppressing a widened match would hide other floods.
- **Cost.** One match for each such rule in a replica's snapshot. Below level 3 the result must equal that of earlier releases, so it is unchanged.
- **Tests.** `an_updated_automatic_rule_is_suppressed_once_it_stops_dropping`, `a_weakened_automatic_rule_is_suppressed_until_it_expires_or_is_restored`, `the_withdrawal_of_a_widened_rule_suppresses_only_its_derived_match`, `a_narrowed_automatic_rule_without_a_new_ttl_lasts_as_long_as_its_suppression`.
