# An old policy file undid the change of a long list

- **Found by** an independent test of the commands and reports.
- **Symptom.** An 18th protected prefix was removed without `--force`.
- **Cause.** The history omits lists of over 16 entries.
- **Fix.** It has a hash of each.
- **Tests.** `a_saved_policy_file_undoes_neither_the_first_change_nor_one_of_a_long_list`.
