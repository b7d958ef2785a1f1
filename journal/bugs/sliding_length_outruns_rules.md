# A slowly rising length outran its rules

- **Found by** an independent test of the detector.
- **Symptom.** A flood whose length rose by 20 bytes per second got nearly 400 rules, and 90% passed.
- **Cause.** A narrow range of lengths was kept without the test for a counter.
- **Fix.** Every range has that test ([match fitting](../match-fitting.md)).
- **Cost and limits.** The first rule may still name one length. It is replaced once it leaks.
- **Tests.** `flood_whose_length_rises_slowly_gets_a_rule_without_it`.
