# Many prefix overrides stalled detection

- **Found by** an independent test of detection.
- **Symptom.** With 10,000 overrides, a flood took up to 9.4 s.
- **Cause.** Every boundary of an override was resolved by a scan of all overrides.
- **Fix.** The thresholds are indexed once for each policy.
- **Cost and limits.** Memory for two boundaries of each override.
- **Tests.** `ten_thousand_overrides_are_resolved_without_a_scan`.
