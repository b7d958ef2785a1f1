# A second, newer restore revoked a token that nobody had revoked

- **Found by:** an independent test of the operator's tools, from reading the code.
- **Symptom:** After the wrong backup was restored and adopted, restoring the right one revoked the tokens that only it had.
- **Cause:** A restore takes a token that the agents lack for revoked. They had lost it with the first restore.
- **Fix:** From feature level 3 on, a restore records the tokens that every agent ahead of the backup has, and the backup lacks. Agents report those as not revoked, to the restore and to `adopt-log`.
- **Rejected:** Keeping every token that is newer than the first backup. One of them may have been revoked before the first restore.
- **Cost and limits:** The snapshot has one more list, of at most 4,096 entries. Without that record the token is still revoked, and the command prints its name.
- **Test:** `second_restore_keeps_the_unrevoked_tokens_that_the_first_one_lost`, `known_bug_second_restore_below_level_3_keeps_the_tokens_that_the_first_one_lost`. Below level 3, earlier releases must read the snapshot, so it cannot hold that list.
