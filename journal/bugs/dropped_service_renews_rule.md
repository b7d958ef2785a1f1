# A dropped service renewed its rule forever

- **Found by** an independent test of detection.
- **Symptom.** QUIC at 60% of the threshold moved to a former victim, and the rule never expired.
- **Cause.** Renewal looked only at the rate that a rule matches. Dropped samples were never scored.
- **Fix.** Each server scores the last 400 headers of one rule a second. It stops reporting a rule's rate while they score under 4 points, and resumes when they score more.
- **Cost and limits.** Up to 16 rules are scored at a time, and none that names sources. A server needs 400 samples of the rule. The service is dropped until the TTL ends.
- **Tests.** `rule_is_renewed_only_while_it_drops_a_flood`.
