# Policy changes grew every agent

- **Found by** an independent test of robustness.
- **Symptom.** With 10,000 `tunnel_sources`, each change took 370 kB.
- **Cause.** An event's weight omitted that list.
- **Fix.** The weight covers every list.
- **Tests.** `large_policies_that_the_history_does_not_take_are_bounded_and_counted`.
