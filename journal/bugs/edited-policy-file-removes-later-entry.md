# Edited policy file removes a later entry

Found by an independent test of the commands and reports.

- Symptom: A stale file with one added prefix removed the prefix that a colleague had added since.
- Cause: Only a list that equalled an earlier one counted as a reversal.
- Fix: A file also needs `--force` to undo any part of a list's latest change. A stale file always does that. A long list is still compared only as a whole, since the history has only its digest.
- Tests: `an_edited_policy_file_does_not_remove_a_later_prefix`.
