# A ramp was missed after the site's traffic had doubled

- **Found by** an independent test of detection.
- **Symptom.** Spoofed ACKs at 3 times the threshold got no rule.
- **Cause.** The rest of the service was compared with its normal rate, which follows a shift only in minutes, so the shift counted as `mix_change`.
- **Fix.** Once a vector has quadrupled since the site first counted it, the service is compared with its rate at that count, if most of its change came earlier.
- **Cost and limits.** Servers remember 256 vectors for a minute. One generated download crowd without connection state passed before these changes, and now gets a rule with its file's seed. The condition above did not cure that. With seeds 1 to 12, it gets one with the same two seeds before and after.
- **Tests.** `ramp_is_dropped_after_the_traffic_of_the_site_has_doubled`.
