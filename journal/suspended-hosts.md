# Hosts whose clock stops

## Problem

Every pause that we had tested was a `SIGSTOP`, through which the monotonic clock keeps running. A suspended VM loses that time. A review
found that the leaderless read barrier (`leaderless-reads.md`) depended on it: a replica that resumes takes its last quorum read for a fresh one.

It reproduced in two ways. On processes, with a preloaded library that stops the clock, a rebooted agent enforced withdrawn rules again after a suspended
leader, and after a suspended follower (`promise-check.md`). In the simulator, my first script passed on the faulty code: the model queued Raft messages for the suspended
replica, which therefore learned of the withdrawal as it resumed. With those messages lost, the script fails whenever one replica's answer suffices.

## The read barrier

All but the last option were judged on paper.

| option | outcome |
| --- | --- |
| `CLOCK_BOOTTIME`, or the wall clock | A hypervisor's pause shows in neither |
| Answer only from a quorum read that starts after the barrier arrives | Needs no clock. But the logs nearly always end in an uncommitted tick, so it needs a leader, and that cost P3 in 4 of 20,000 seeds before |
| Also require a later poll in which a majority has *applied* no more | Adds a round trip, and misses a change that only a failed leader had applied |
| Each replica first applies the tail that its own log held at the arrival | Needs no clock if a majority answers, but waits for a leader in the same way |
| Two kinds of answer | Chosen |

A *provisional* answer rests on the replica's clock and is signed with its ID. The agent needs one from a majority. It already sent its barrier to
every replica, so this adds no round trip. A *final* answer follows from a quorum read that started after the barrier arrived. It rests on no clock, and
one is enough, so a site that reaches a single follower still starts.

One case remains. If a majority of replicas is suspended together, while the newest change is in one of their logs but its commit has not reached them, all of them can
answer without it. Closing that means waiting for a leader, which breaks P3 in a far more common case, so `docs/guarantees.md` states the condition.
A relay that overstates a barrier's age now gains only the same: the changes that a majority has yet to apply.

The first version looped. A relay kept a barrier until its final answer, and passed on provisional answers from any upstream, so two relays that were each other's
upstream exchanged one frame without end. The fixed seeds found it. A relay now passes on only what a replica sent it.

## Suspended agents

The new fault applies to agents too, which I expected to be harmless. It failed 3 of 60,000 seeds, and 7 of 40,000 with three times the faults: a rule was
published 12 to 15 s after its flood had ended.

| attempt | of those 10 seeds, fixed |
| --- | --- |
| A publisher ages each report of a flood in log time as well | 6 |
| Instead, a server that sees log time gain on its clock publishes nothing for 8 s | 2 |
| Instead, measure the lost time, and age the samples and local rules by it | 10 |

Both early attempts assumed that the resumed server was the publisher. The trace showed otherwise: it contributed its old samples to the next round, its healthy peers
derived a new rule from them, and one of those published it. A restarted peer also fetched its long-expired local rule.

Each summary now carries a site clock, which merges by maximum and is named by the process that started it. A server that finds the same clock 1.5 s ahead of its own copy has
lost that time. Log time is the reference when a whole site was suspended. Round numbers could not serve: they jump at a restart, and one half of a split site
runs extra rounds. A server that has missed 10 rounds contributes no traffic to the next, since it learns the lost time only from that round's result.

## The correction broke P4

The next sweep failed 22 of 100,000 seeds. In about 20 the correction expired the rule of a running flood; I traced nine, and the counts below are those that each change fixed.

| seeds | cause | change |
| --- | --- | --- |
| 15 | Log time did outrun real time: a restarted leader stamped an entry with its wall clock. The check on processes had just found the same bug as an early expiry (`replica-consensus.md`) | That time is ignored. The simulator had no check of early expiry, and now has one |
| 3 | A real suspension, during a flood that went on | A correction leaves each rule a third of its TTL, or 3 s, in which to be renewed |
| 2 | A restarted server's first tick was seconds old, so the next looked like lost time. Its peers then copied the error from the site clock. A user trial reproduced this on processes | The first five readings only set the reference, and a correction from the log stays out of the site clock |

A whole site that is suspended during a flood, and resumes cut off, has no reference. It keeps its local rules for up to one more TTL.

## A suspended majority

The case that the read barrier left open is narrower now. My first idea was to delay every provisional answer for 3 s, the time of one election. That would slow each reboot during a
failover, and the existing test of a site that starts while every leader fails allows only 2 s.

The clock matters only for a change that a replica stores and has not applied. A saved change is in the log of a majority, and the agent needs answers from a majority, so one of those replicas holds it.
A replica therefore reads its own log after the barrier has arrived, and answers provisionally only if the unapplied entries are ticks that expire nothing. A model with three replicas confirms that this is safe with all clocks stopped,
and finds the old violation with two stopped clocks and no such check.

If the entries hold a change, the replica waits for a leader to resolve it, but only until its last quorum read is 3 s old by its own clock. Waiting longer would break P3 when two leaders fail in a row. The replicas cannot tell that run from
the suspended one, so one of the two promises must yield there. A violation now needs a majority suspended within one round trip of a change, and then unable to commit anything in 3 s of running time.

That timeout was later removed, because a withdrawn rule matters more than the deadline (`bugs/limits-log.md`).
