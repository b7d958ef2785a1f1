# A few hundred packets per second blocked the rule of their flood

- **Found by** an independent test of detection.
- **Symptom.** After a minute at 300 packets/s, 3 Mpps of the same random UDP got no rule.
- **Cause.** Too few to be scored, those samples were the victim's whole baseline, of which a rule may match 0.8%.
- **Fix.** After two attempts to exclude them, a flood of random ports, invalid packets or unrequested replies may match up to 2,000 packets/s and 1% of its own rate. The site's limit applies [except at closed ports](low-rate-background-blocks-rule.md).
- **Cost and limits.** A legitimate flow of that size that no field separates from such a flood is dropped with it.
- **Tests.** `slow_precursor_does_not_block_the_rule_of_its_flood`.
