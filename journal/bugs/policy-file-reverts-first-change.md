# An old policy file undid the first change after a snapshot

- **Found by** an independent test of the commands and reports.
- **Symptom.** A threshold returned to its default without `--force`.
- **Cause.** The history lacked the policy of a snapshot.
- **Fix.** It has that policy, and a `gap` entry. After a gap, up to three sites are searched.
- **Cost and limits.** If all of those have gaps, only the modification time shows that a file is old.
- **Tests.** `a_saved_policy_file_undoes_neither_the_first_change_nor_one_of_a_long_list`.
