# Automatic global rules ignored a lower `rule_ttl_s`

- **Found by:** an independent test of detection.
- **Cause:** A renewal only ever moves an expiry forward.
- **Fix:** From feature level 3, the policy's batch also lowers each automatic rule's expiry to 16 times the new TTL, the most that a proposal may ask for.
- **Test:** `a_lower_rule_ttl_shortens_automatic_rules_from_level_3`.
