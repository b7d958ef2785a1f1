# A restore continued a list that had expired

- **Found by:** a backup during a feed of 400,000 rules. Its restore after their expiry created 383,620 of them with a new TTL.
- **Cause:** The backup held the unfinished job, whose steps ran after log time had advanced to the agents'. A planned renewal could also keep an expired ID.
- **Fix:** The restore finishes the saved lists at the backup's time, and then treats their rules like any others.
- **Cost and limits:** The counts that `log backup` and `log restore` print omit the rest of the list.
- **Test:** `a_restore_finishes_a_saved_list_at_the_time_of_its_backup`.
