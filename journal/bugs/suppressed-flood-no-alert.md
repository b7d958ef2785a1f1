# A suppressed flood raised no alert

- **Found by** an independent test of the connectors.
- **Symptom.** It was four times its prefix's `threshold_pps`, or nearly four times `threshold_bps`.
- **Cause.** The alert used only the site's `threshold_pps`.
- **Fix.** It uses both thresholds, and those of each suppressed prefix.
- **Cost and limits.** The site does not count suppressed bytes, so the bit rate is an upper bound.
- **Tests.** `suppressed_flood_raises_its_alert_by_the_threshold_of_its_prefix`.
