# An election restarted a site's wait for a hub

**Symptom.** Sites that reached the replicas but no hub were 5.8 s behind when the leader died 2 s into that fault.

**Cause.** A site waits up to 2.8 s after a replica is known to be ahead. After a leader's death, followers count for nothing for 800 ms, and that cleared the timer.

**Fix.** Only data ends the wait. If no hub or reserve site answers at all, it lasts 1.6 to 1.8 s. The same run is now 2.5 s behind.

**Test.** `an_election_does_not_restart_the_wait_for_a_hub`.

**A second case.** If all hubs and reserve sites had lost the log but still answered, a restarted site took their old changes, and those restarted the wait too: up to 5.5 s in virtual time.
Ignoring data from a hub that is not current fixed most of it, but sent further streams to an overloaded leader. A hub now says whether its site reaches any source, and only then does its data
end the wait: 4.1 s (`an_old_snapshot_does_not_restart_the_wait_for_a_hub`).
