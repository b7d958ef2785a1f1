# The withdrawal of a former automatic rule suppressed other floods

- **Found by** an independent check of a record of requests.
- **Symptom.** A flood passed after the removal of an allowlist entry that had been its rule. So did an unrelated flood after the withdrawal of a rule that an earlier release had given another match.
- **Cause.** The withdrawal of any rule with evidence suppressed its current match.
- **Fix.** Only a derived match that the log remembers is suppressed, and it forgets one when its suppression ends. Removing such an allowlist entry ends the suppression.
- **Cost.** A rule that was updated below feature level 3 counts as derived only if it matches its example headers and lies within its victim. Any other is withdrawn as in that release, without a suppression.
- **Test.** `a_rule_whose_local_copies_have_ended_is_withdrawn_without_a_suppression`, `a_rule_that_was_updated_at_level_2_is_suppressed_only_if_it_matches_its_flood`.
