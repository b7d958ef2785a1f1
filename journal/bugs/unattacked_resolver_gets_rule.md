# A resolver got a rule when another address was flooded

- **Found by** an independent test of detection.
- **Symptom.** Steady DNS replies at 5% of the threshold were dropped once reflection hit another address.
- **Cause.** A vector's rate was summed with every flood of the same signature. Two of the resolver's headers among the flood's first 24 also made it a destination of the flood's own vector.
- **Fix.** A vector that has been steady for 3 s, has no invalid or amplified packets and is under a quarter of the sum joins only floods at its own address. If it has one source port, it joins none. A destination with other lengths, or whose traffic is seconds old, is a vector of its own. In virtual time, 600 of 600 seeds then give it no rule.
- **Cost and limits.** Such a vector passes even if it is hostile, until it triples or reaches the threshold. The first attempt required 10 s of the site's own counts, and failed: a resolver near 12 points is seldom counted. The baseline is now used too. Letting such vectors enter the baseline was rejected, since a slow ramp would.
- **Tests.** `steady_resolver_gets_no_rule_from_a_flood_at_another_address`. `resolver_does_not_share_the_vector_of_a_flood_at_another_address`.
