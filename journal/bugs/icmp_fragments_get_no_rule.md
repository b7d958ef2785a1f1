# Later ICMP fragments got no rule

- **Found by** an independent test of the detector.
- **Symptom.** 75% of a flood of large echo requests passed.
- **Cause.** Their match was split by ICMP type, which they lack.
- **Fix.** Later fragments are not split.
- **Cost and limits.** None seen.
- **Tests.** `path_mtu_messages_are_excluded_unless_they_are_the_flood`.
