# The reaction test released floods by default

- **Found by:** floods on real processes that stall while they are dropped, or that replace released traffic.
- **Cause:** A release passes a match, and a flood can have the packets and the reaction of any released traffic.
- **Fix:** `reaction_test` defaults to `off`. [The decision](../reaction-test.md) has the measurements.
- **Cost and limits:** A false rule lasts for its TTL, unless the operator turns the test on.
- **Test:** `no_flood_is_released_or_probed_by_default`.
