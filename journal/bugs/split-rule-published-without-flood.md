# Rules were published for destinations with no flood

- **Found by** the simulator, and an independent test of the log.
- **Symptom.** A part of a rule that was split around a suppression, an idle rule inside a wide one, or a rule fetched from suspended peers became global.
- **Cause.** All three were proposed at once.
- **Fix.** Only their own renewal proposes them. A retained rule with a TTL of 3 s can now be fetched, too.
- **Cost and limits.** None measured.
- **Tests.** `decided_rule_is_split_around_a_suppression_and_not_yet_proposed`, `retained_rule_with_the_shortest_ttl_is_adopted`.
