# Live rules kept a TTL that the policy had lowered

- **Found by** an independent test of detection.
- **Symptom.** After `rule_ttl_s` fell from 3600 to 2, a local rule was still renewed for an hour.
- **Cause.** A rule kept the TTL of its creation.
- **Fix.** Lowering the policy's TTL lowers that of every local rule.
- **Cost and limits.** Global rules follow from feature level 3 on (`lowered-ttl-ignored-by-the-log.md`).
- **Tests.** `lower_ttl_applies_to_live_local_rules`.
