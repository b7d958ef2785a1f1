# A flood that ended before its rule was recorded as mitigated

- **Found by** an independent tester, who compared attack records with the scorer's leaked packets.
- **Symptom.** Floods of 10 to 40 ms passed whole. Their records had `dropped_packets` 0, the status `mitigated` and the reason "rules drop it".
- **Cause.** An attack's time starts at its first rule, so all of it was in the status `mitigated`. The final status then ignored the packet totals.
- **Fix.** Such an attack is `unmitigated` if more packets passed than were dropped, as the API's description already said.
- **Test.** `flood_that_passed_before_its_rule_is_not_recorded_as_mitigated`.
