# A weakly scored flood needed its full evidence at each new victim

- **Symptom.** Short NTP control replies moved to a distant address every 0.3 s, and 60% passed. 0.3.0 gave them a rule for the whole /8.
- **Cause.** A remembered vector needed 12 points of its own at the next victim. This one has them only with `unrepeated_sources`, which takes hundreds of headers.
- **Fix.** With 24 headers that have the remembered distribution, 8 points suffice. The site still counts the result.
- **Result.** 3.2 to 3.7% passes in three seeds of virtual time, and a hop takes 6 to 19 ms.
- **Test.** `weakly_scored_flood_is_recalled_at_its_next_victims`.
