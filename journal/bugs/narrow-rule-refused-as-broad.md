# Narrow rule is refused as broad

Found by the case of another bug, after the fix for lists whose conditions complement each other.

- Symptom: `dst_addr=PREFIX icmp_type=8` was refused as matching all traffic to a protected prefix.
- Cause: The check's sample packets omit that field, and an omitted field overlaps every value.
- Fix: A rule counts only if a sample packet has all of its fields.
- Test: `complementary_conditions_cover_a_prefix`.
