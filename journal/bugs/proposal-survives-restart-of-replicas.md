# A proposal from before a restart of every replica was accepted

- **Found by** simulator seed 40,025,680.
- **Symptom.** A rule was renewed 13.7 s after its flood.
- **Cause.** Log time omits an outage, so a replica judges that by its own clock. A restarted replica has no earlier reading, and took the delayed proposal for a recent one.
- **Fix.** A leader refuses a proposal unless its author has seen a later log time than that of the process's first confirmed read.
- **Cost.** A replica that leads just after its start accepts proposals about one round trip later. Sites repeat them, and drop locally meanwhile.
- **Open.** A proposal that was appended before an outage is committed after it, and lives for one TTL. No protocol can prevent that, at any cost in availability. Whatever the number of phases, some entry's commit makes the rule visible. Take two runs in which the followers hold that entry when the outage begins, and the leader never returns. In one, the leader had counted their acknowledgements and a server has applied the rule; in the other it had not. The followers cannot tell the runs apart, and P1 and P3 make them publish in the first. Asking every server would tell, but a server that has lost its disk cannot answer. A leader whose clocks both stood still cannot even see the outage.
  This revives no ended rule, and the rule ends when one that was committed just before the outage does.
- **Tests.** `restarted_replicas_refuse_a_proposal_from_before_their_outage`, the seed, `proposal_that_only_the_failed_leader_knew_as_committed_survives_an_outage` for the first of those runs, and `known_bug_proposal_that_was_appended_before_an_outage_is_committed_after_it`.
