# What an attack record says

The [first trial](user-trial.md) left five ways in which the list of attacks misled an operator.

| fault | cause | change |
| --- | --- | --- |
| The critical alert fired throughout a rollout in observe mode | The trial's own fix reported such attacks as `unmitigated`, to avoid a new status | The status `observed`, which the alert ignores |
| A withdrawn flood was `ended, mitigated` | Suppressed samples never reach the detector | The status `suppressed` |
| A change of mode left no entry | Only the detector emitted events | The agent compares statuses once a second during an attack |
| A restarted agent used a new ID, and never ended the old one | The ID hashes the round in which that process first saw the attack | Below |
| The capture had 4 packets | It held only the examples that travel with a rule | Below |

## One ID across restarts: the first design

| option | why not |
| --- | --- |
| Derive the ID from the local rule | A rule outlives several pulses, and an unmitigated attack has none |
| Send IDs in the summaries | Bytes in every round, for a rare event |
| Ask a peer when an attack starts | 60 TLS handshakes at the moment when the site needs its CPU |
| **Ask one peer at start-up, and read the own history** | Chosen. It also works with a wiped disk |

An earlier attack on an overlapping victim lends its ID, start time and peak. One that the detector has not found again after 10 s gets its end entry.

Two limits remained. A running server that missed the attack's first round, through loss or a pause, still had its own ID for it. And if every server of a site restarts just as
a flood ends, the end entry has the figures of the last entry before it: one run recorded a duration of 0 s.

## One ID and one webhook per site

The webhook had a worse fault. The server elected in an attack's first round queued the notification in memory, so it was lost if that server stopped while the receiver was down.
Letting another server take over needs an agreed ID, or the receiver sees two attacks. So one mechanism solves both. Only the chosen option was built.

| option | why not |
| --- | --- |
| A queue on the sender's disk | Does not survive the sender's death |
| Put attacks in the rule log | A site that is cut off from the log could not announce an attack, and 18,000 servers would get every entry |
| Every server sends, with one `Idempotency-Key` | Chat and paging receivers need not honor it: 60 messages per attack |
| IDs and a "delivered" bit in the summaries | 1,024 simultaneous attacks do not fit a datagram, and they compete with the headers that detection needs |
| Random gossip | A TLS handshake per exchange, and no single sender |
| **A ledger on every server, synced with a coordinator that leases the right to send** | Chosen. It replaces the start-up query and the history scan |

I had rejected 60 handshakes above. They are now spread over 0.9 s in rendezvous order, and the connections stay open during the attack.
The coordinator keeps nothing that the requests do not restore. Each ledger is also a file, for a site of one server or a restart of all.

Cases that shaped the rules, all found on paper:

- **The coordinator can be the late one.** So it syncs with the next in rank before it confirms an ID or takes the lease.
- **The earliest wall-clock start cannot win**: a restarted server whose clock is behind would rename the attack. Ages on the monotonic clock are compared.
- **A server that is paused for over 3 s ends the attack and detects it again.** It must not announce that end, so an end waits while the last peer says "ongoing". It may take the old ID
  back only from a current report, or the next pulse would revive the previous one.
- **A coordinator that missed a whole attack** must still relay "delivered", or each of the 59 others would send it in turn.
- **A backoff per server** would restart at each handover of the lease. The delay is half the notification's age instead.

One site of real processes, a 12 s sFlow flood for each fault, one run with 6 servers and one with 60 (32-core VM). Times are from the run with 60, since the flood's start.
Detection without a baseline takes about 1 s, and an attack ends 3 s after its flood.

| fault | start accepted, s | end accepted, s |
| --- | --- | --- |
| None | 1.27 | 15.11 |
| The coordinator paused for the first 2 s; a third of the site | 2.03; 1.29 | 15.13; 15.27 |
| The coordinator paused for 5 s in the middle; a third of the site | 0.96; 1.23 | 15.31; 15.38 |
| The receiver answers 503 until the sender is killed at 2 s | 2.02 | 15.36 |
| A third, with the coordinator, killed and restarted; every server | 0.95; 1.24 | 15.40; 15.23 |
| The coordinator killed 0.5 s before the end | 1.26 | 15.26 |

In all 18 cases the receiver accepted exactly one start and one end, and every server listed the same ID. During the flood with no fault, the median agent used 0.8% of a core and the busiest 2.0%.

Two more cases ran once with 6 servers. With a receiver that refused only the coordinator, other servers delivered the start and the end, 6 and 7 s late. Ten pulses with gaps from 2.9 to 3.4 s
made 8 attacks, with the same IDs on every server and no repeated notification.

Left: delivery is at least once, since a sender can die before it tells a peer. The parts of a split site announce separately.

## The capture

More examples in the evidence would enlarge every rule, on every server. Instead each server scans its own recent samples about a second after a match is found, and writes up to
256 headers to a history category with its own size limit. Nothing is added to the sample path or held in memory. At most 16 scans run per second, so with hundreds of
simultaneous short attacks some keep only the 4 examples, as does a server that receives no samples.

That server used to answer for the whole site. If the first server asked has no samples, entries or record of an attack, all are now asked.
