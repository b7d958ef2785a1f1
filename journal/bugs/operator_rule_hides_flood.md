# An operator's rate limit or challenge hid traffic from the detector

- **Found by** an independent test of detection (also as rate_limited_service_not_in_baseline).
- **Symptom.** A flood under a generous limit got no rule, and a limited service was missing from the baseline.
- **Cause.** The detector took every operator's rule for a drop rule.
- **Fix.** The node removes an operator's rule from a sample, unless it is an enforced drop rule.
- **Cost and limits.** One lookup for each sample that a global rule matches; not measured.
- **Tests.** `operators_rate_limit_hides_no_sample_from_the_detector`.
