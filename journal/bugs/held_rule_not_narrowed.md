# A held rule got no parts beside a small flood

- **Found by** an independent test of detection.
- **Symptom.** 9 to 12 of 12 held rules were not enforced in part.
- **Cause.** Parts were proposed once, and only within the budget of urgent queries, which the small flood used up.
- **Fix.** Status rounds propose them again, up to 8 times for each rule.
- **Cost and limits.** Up to 16 rules in a round.
- **Tests.** `held_rule_gets_parts_beside_a_small_flood`.
