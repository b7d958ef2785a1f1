# A flood over unused IPv6 addresses passed

- **Found by** an independent test of the detector.
- **Symptom.** UDP to random addresses of a /44 got no rule.
- **Cause.** No signal looked at destinations.
- **Fix.** `unused_destinations`. The first attempt counted repeats of single addresses, and dropped a generated crowd that was spread evenly over a /112. It now counts blocks of that size. The service may be in the sibling of the vector's prefix, if that is flooded too. When it had to be inside, 7 of 40 seeds missed most of the flood, because the service's own packets had divided the /44 into several vectors.
- **Cost and limits.** It gives no evidence in IPv4, or for replies.
- **Tests.** `requests_to_unused_networks_are_dropped`, `every_scenario_file_passes` with `flood-unused-addresses.toml`.
