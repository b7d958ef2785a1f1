# A weakly scored flood needed its full evidence at each new victim

- **Symptom.** Short NTP control replies moved to a distant address every 0.3 s, and 60% passed. 0.3.0 gave them a rule for the whole /8.
- **Cause.** A remembered vector needed 12 points of its own at the next victim. This one has them only with `unrepeated_sources`, which takes hundreds of headers.
- **Fix.** With 24 headers that have the remembered distribution, 8 points suffice. The site still counts the result.
- **Result.** 3.2 to 3.7% passes in three seeds of virtual time, and a hop takes 6 to 19 ms.
- **Test.** `weakly_scored_flood_is_recalled_at_its_next_victims`.

**Reverted.** A new service has 8 points too. Without connection state, a resolver that started at a second address within 3 s of a DNS reflection got a drop rule in 12 of 12 runs, and a game in 3 of 12. 0.3.0 and the revert give
neither a rule. Only `unrepeated_sources` separates them from the flood, so the hundreds of headers are needed. The 60% is a known issue again. Test: `resolver_that_starts_beside_a_reflection_gets_no_rule`.
