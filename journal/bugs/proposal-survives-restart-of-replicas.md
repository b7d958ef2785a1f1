# A proposal from before a restart of every replica was accepted

- **Found by** simulator seed 40,025,680.
- **Symptom.** A rule was renewed 13.7 s after its flood.
- **Cause.** Log time omits an outage, so a replica judges that by its own clock. A restarted replica has no earlier reading, and took the delayed proposal for a recent one.
- **Fix.** A leader refuses a proposal unless its author has seen a later log time than that of the process's first confirmed read.
- **Cost.** A replica that leads just after its start accepts proposals about one round trip later. Sites repeat them, and drop locally meanwhile.
- **Open.** A proposal that was appended before an outage is committed after it. No fix exists: the old leader may have acknowledged the entry, so P1 forbids discarding it, and only the wall clock could show its age, which must expire no rule (`rules_expire_on_time_when_every_wall_clock_jumps`). A leader whose clocks both stood still cannot see the outage at all. Any further exchange with the proposer has a last message that can be delayed in the same way. Such a rule lives for one TTL.
- **Tests.** `restarted_replicas_refuse_a_proposal_from_before_their_outage`, the seed, and `known_bug_proposal_that_was_appended_before_an_outage_is_committed_after_it`.
