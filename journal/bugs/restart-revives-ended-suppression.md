# A restart revived a suppression that had run out

- **Found by** an independent check of a record of requests.
- **Symptom.** After an outage of the log, a restarted server passed a flood that its peers dropped.
- **Cause.** The log still held the suppression, since log time omits the outage. Only the process's memory said that it had run out.
- **Fix.** That is stored with the ended rule IDs. A peer also sends it with the overlapping rules, which covers an empty disk.
- **Cost and limits.** One new item in the repair message. The log still refuses to publish the rule until its own time has passed.
- **Test.** `suppression_that_ran_out_during_an_outage_stays_ended_after_a_restart`.
