# Queries that spoofed a known network passed

- **Found by** an independent test of the detector.
- **Symptom.** 5 Mpps from the addresses of a known /24 got no rule.
- **Cause.** Known sources excused every signal of the senders, and other resolvers had the same TTLs.
- **Fix.** `ttl_mismatch` compares each source network with its own baseline, if that spans at most 8 hops. A shift of the TTLs is a new route; another initial TTL or a far wider spread is not.
- **Cost and limits.** The miner needs 12 samples of the network.
- **Tests.** `known_network_is_dropped_only_with_ttls_that_no_route_change_explains`.
