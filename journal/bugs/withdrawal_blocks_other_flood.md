# A suppression blocked the rule of another flood

- **Found by** an independent test of detection.
- **Symptom.** After an NTP rule was withdrawn, a flood to port 80 passed for `suppress_s`.
- **Cause.** The new match overlapped the suppression, and only destinations were subtracted.
- **Fix.** If one field separates the flood's example headers from a suppression, its range is cut out of the match.
- **Cost and limits.** Up to two rules for each suppression, and 64 in all. Suppressions that differ only by sources or flags still block the address.
- **Tests.** `suppression_of_another_vector_is_cut_out_by_a_field`. `suppression_ends_an_overlapping_local_rule_in_the_operators_name` required that no rule remains; it now requires that none overlaps, since the unsuppressed half of its flood gets one.
