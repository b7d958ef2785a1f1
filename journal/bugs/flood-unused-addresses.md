# A flood over unused IPv6 addresses passed

- **Found by** an independent test of the detector.
- **Symptom.** UDP to random addresses of a /44 got no rule.
- **Cause.** No signal looked at destinations.
- **Fix.** `unused_destinations`. The first attempt counted repeats of single addresses, and dropped a generated crowd that was spread evenly over a /112. It now counts blocks of that size.
- **Cost and limits.** It gives no evidence in IPv4, or for replies.
- **Tests.** `requests_to_unused_networks_are_dropped`.
