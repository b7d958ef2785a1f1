# The commit of a very large feed made the leader step down

- **Found by** replacing a feed of a million entries on three replicas.
- **Symptom.** The leader logged that most replicas could not reach its port, and urgent writes got 503 during the election.
- **Cause.** A follower's polls, which the leader takes as proof that it is reachable, awaited a job on the busy service thread.
- **Fix.** The polls go on while that job is queued.
- **Cost.** None measured.
- **Test.** `leader_stays_while_all_replicas_apply_a_slow_command`.
