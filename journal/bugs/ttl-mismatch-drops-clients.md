# New hosts of a known network were dropped

- **Found by** an independent test of the detector's new signals.
- **Symptom.** 3,000 hosts of a /16 got a rule, because 40 known hosts of it had other TTLs.
- **Cause.** `ttl_mismatch` took any host for its whole network.
- **Fix.** The known hosts must be among the sources. Sources that differ in their TTLs and each keep their own are real hosts.
- **Cost and limits.** A generator that keeps one TTL for each spoofed address avoids this signal.
- **Tests.** `other_hosts_of_a_known_network_may_have_other_ttls`, `known_addresses_that_each_keep_a_new_ttl_get_no_rule`.
