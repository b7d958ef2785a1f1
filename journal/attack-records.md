# What an attack record says

The [first trial](user-trial.md) left five ways in which the list of attacks misled an operator.

| fault | cause | change |
| --- | --- | --- |
| The critical alert fired throughout a rollout in observe mode | The trial's own fix reported such attacks as `unmitigated`, to avoid a new status | The status `observed`, which the alert ignores |
| A withdrawn flood was `ended, mitigated` | Suppressed samples never reach the detector | The status `suppressed` |
| A change of mode left no entry | Only the detector emitted events | The agent compares statuses once a second during an attack |
| A restarted agent used a new ID, and never ended the old one | The ID hashes the round in which that process first saw the attack | Below |
| The capture had 4 packets | It held only the examples that travel with a rule | Below |

## One ID across restarts

| option | why not |
| --- | --- |
| Derive the ID from the local rule | A rule outlives several pulses, and an unmitigated attack has none |
| Send IDs in the summaries | Bytes in every round, for a rare event |
| Ask a peer when an attack starts | 60 TLS handshakes at the moment when the site needs its CPU |
| **Ask one peer at start-up, and read the own history** | Chosen. It also works with a wiped disk |

An earlier attack on an overlapping victim lends its ID, start time and peak. One that the detector has not found again after 10 s gets its end entry.

Two limits remain. A running server that misses the attack's first round, through loss or a pause, still has its own ID for it. And if every server of a site restarts just as
a flood ends, the end entry has the figures of the last entry before it: one run recorded a duration of 0 s.

## The capture

More examples in the evidence would enlarge every rule, on every server. Instead each server scans its own recent samples about a second after a match is found, and writes up to
256 headers to a history category with its own size limit. Nothing is added to the sample path or held in memory. At most 16 scans run per second, so with hundreds of
simultaneous short attacks some keep only the 4 examples, as does a server that receives no samples.
