# The simulator and its counterexamples

## Design

Rare interleavings need about 100,000 runs, so a seed must cost about 0.1 core-seconds. It costs 0.099: 100,000 seeds
took 309 s on a 32-core VM. The savings are small fleets, generating only sampled headers, and a model of Raft in which
replication and fsync use messages but an election is one atomic step. openraft under a simulated runtime was not tried;
the replica has its own fault tests and a model check.

The planted bugs are in the consensus model and in the simulated I/O shell, so the product has no switch for them.
The simulator was first debugged against a ten-line detector, which separated protocol faults from detection faults.

## Counterexamples in the product

Seeds change meaning with the code, so they are not listed.

| promise | what happened | fix |
| --- | --- | --- |
| P4 | A site relied on a global rule. A leader failure delayed its renewal, it expired, and the flood passed for a round | An attacked site always holds a local copy (`local-rules.md`) |
| P3 | A request's old copy, delayed by TCP's backoff, reached the leader after the copy on the live route and replaced its reply address. A start-up barrier took 9.4 s, and a saved write would have got 503 | The leader answers on every route that a request came by |
| P4 | A rebooted server in a cut-off site had no way to get an allowlist, so it dropped nothing | The log client catches up from a peer that the summary names |
| P4 | A burst of about 1 s, in the first 2 s of uptime, got no rule and entered the baseline. The same flood later got no rule, or the collateral guard held the global rule at an attacked site. 19 of 100,000 seeds | In the detector (`detector-precision.md`) |
| P4 | After a withdrawal's suppression ended, the flood got no rule in 3 s, in one case with 101 narrow rules. 7 of 100,000 | In the detector (`detector-precision.md`) |
| none | During a flood, dozens of rules were made from legitimate traffic to neighboring addresses. The check for stale publications caught it by accident. 7 of 100,000 | In the detector (`detector-precision.md`) |
| P5 | A server enforced a peer's newer allowlist without advancing its mark, since only a fully enforcing server wrote one. Its disk was then rolled back to the mark, looked valid, and lacked an entry that it had honored. Found by a second sweep, which was stopped about three quarters through | An existing mark also follows a peer's allowlist |
| P2 | A server resumed after a long pause, judged the tally in its socket, and its site published a rule 12 s after the flood had ended. Found by the same sweep | After a gap of 2 s between rounds, tallies are ignored for 50 ms |

A third sweep, at f7e0dc2, passed 99,998 of 100,000 seeds. Both were diagnosed on that code:

- Seed 86,746 committed a rule 12.2 s after its flood (`rule-lifecycle.md`).
- In seed 96,216 a site restarted without a baseline 19 ms before an NTP flood ended. Each server kept 4 of its samples, of 115 in the oldest segment: too few for a rule or for a change point
  (6 bits, of 13 required), but more than the 2 that mining ignores. When the flood returned, every pass labelled 1,500 of its headers as ordinary.
  The miner now asks the site about such a burst.

The next sweeps had the strict P3 checker:

| seeds | failures |
| --- | --- |
| 40,000 | One of P4, probably of the kind of 96,216: a few samples of the flood were in the only miner's oldest segment. A direct test did not reproduce it |
| 90,000, with a new fault: a leader that no agent reaches | The same one; 13 of P5 (`leaderless-reads.md`); one of P4, an overlapping local rule (`local-rules.md`) |
| 100,000, at a5ed64c | None |

The first of these stopped failing after later changes to the detector that were not aimed at it, so its kind may remain. The sweeps reuse seeds, so the last is not a held-out test.

## Counterexamples that changed a promise's conditions

| promise | what happened | condition |
| --- | --- | --- |
| P3 | Two leader failures in a row, or one just after a reconnection, at a 300 ms round trip: 5.05 to 7 s. Two elections of up to 2 s and the handshakes cannot fit | At first, a leader failure restarted the 5 s. That was the wrong conclusion, and the condition is gone (`leaderless-reads.md`) |
| P4 | A server lost its disk, and its only enforcing peers were behind its high-water mark. Their allowlist could lack an entry that it had already honored | P5 wins: it drops nothing until a peer or the log reaches the mark |
| P4 | With `suppress_s = 0`, a withdrawal let the flood pass until the next round | A withdrawal restarts the 3 s |

## Faults in the simulator

These produced most of the P3 failures in the first 40,000 seeds, and looked like faults of the log client: a leader
that advertised itself and received no request. Printing each replica's queue showed that the requests were never sent.

- A late close of an old connection removed the connection of a restarted process that had reused its ID.
- A one-way cut left the other direction of a TCP connection flowing forever. It now stalls after 10 unacknowledged
  segments. Both changes were made together, so their shares are not known.
- Two filter changes from one input were both labeled with the later enforcement level, which looked like a resurrected rule.

## Fresh seeds after a clean sweep

Seeds 0 to 99,999 all passed at a5ed64c, but they had been debugged on. Four of the next 100,000 failed at 97b294d.

| seed | cause | change |
| --- | --- | --- |
| 187,590 (P3) | In a one-way partition the replicas' frames kept arriving, so no connection was replaced. After it healed, the subscriptions waited 5.6 s for TCP's backoff | A connection whose subscription is unanswered for 2.5 s, and that has gone silent, is replaced |
| 111,989 and 187,876 (P4) | Three to nine samples of an earlier burst, in a history of 250, made the flood look established | A history of under 1,000 samples cannot rule out a flood with protocol evidence |
| 149,490 (P4) | A server restarted in a partition and stayed unknown to its three peers, which each probed one of seven absent servers every 500 ms (inferred from the trace and the fix) | A part of a site sends two probes for each absent server |

With these, 1 of the 100,000 seeds from 300,000 failed. In 332,971 a server with no state resumes in a one-way partition. It still hears the replicas, which all offer the stream, so it never counted as
unserved and never asked its peer.

I had listed two fixes: a shorter timeout for a subscription, and treating an unanswered one as no access. Neither is enough (computed): the server would try five replicas in turn, at 0.7 s each with a 300 ms
round trip. It now judges by progress instead. If a peer has been ahead for 500 ms and the selected upstream has delivered nothing, it takes that peer's state. In that seed
it drops the flood 0.65 s after resuming, not 3.2 s.

## Seed addresses

In seed 520,219, and in one of 80,000 with three times the faults, two servers of a site of ten restarted while all five of its seed servers were down. They had no address
at which to find each other. `init` wrote 8 seeds, which left the same gap open with a third of a site down (1 in 6,561, computed). It now writes 32, which closes it up to 95 servers.
Seeds from 500,000 configure their agents in the same way. Lower ones keep five addresses, and so still test discovery. Storing the members on disk was rejected, since it would not help two wiped servers.

The heavier fault mix also found one miss of P3, with three leader failures in a row, which is the limit that `leaderless-reads.md` derives. It is not part of the standard seeds.

## With a wider P3 and a check of early expiry

A server now counts as connected through a single replica that reaches the leader. Two of 130,000 seeds failed at c088d80.

| seed | cause | change |
| --- | --- | --- |
| 651,665 (P3) | Six of ten servers, the relays among them, heard the replicas but were not heard. They went on advertising the log, so the four healthy servers stayed with them for 5.5 s | After 500 ms without a tick, a server probes all of its replicas at once, and offers none that does not answer |
| 727,413 (P2) | A proposal waited in its agent for a leader. Log time stood still meanwhile, so the log took it as recent | An agent sends no proposal that is over 3.5 s old |

With three times the faults, 8 of 40,000 failed. The second change fixed four. One is left: a rule was renewed 13 s after its flood, probably by a proposal that was in transit while log time stood still.
Advancing log time by a wall clock would let one wrong clock expire every rule.

In the last three, a rule expired 0.3 to 2.1 s early. I put that down to outages of the log and only documented it, and then 2 of the 100,000 standard seeds from 800,000 failed in the same way.
A new leader continued log time from the last entry that it had *applied*. If the old leader's clock had lagged since, by a suspension or by the delay of its own start, the rules in its last entries lost that time.
A follower's log clock now restarts when it *receives* an entry, which fixed all five. Holding writes until a leader's first commit would have cost a round trip, and missed the suspended leader.

One of the next 100,000, seed 958,797, missed P3 by 96 ms: a server rebooted just before two elections of almost 2 s each. A replica looked for a completed quorum read only when it polled, and now does so whenever it applies an entry.
That gains up to 100 ms, so the seed passes with almost no margin. All 100,000 then passed at 9b72ccd.

A reviewer accepted the 32 seed addresses on condition that seeds with five are still swept. 30,000 from 460,000 passed at 4fb5704, and 15,000 from 400,000 at 8c55434. Both ranges had been run before.

## Partial faults, and the two open failures

Seeds from 1,000,000 add blocked inbound ports, MTUs of 576 to 1,280 B for datagrams, and power losses at a site that is cut off from the log. The model of a leader with a blocked port steps down, as the real one does.
The model has no TCP segment sizes, so it does not test the clamp on those. A power loss now keeps what an agent has synced, and P2 and P5 are checked at every enforcement level.

**Five seed addresses again.** Agents now store their peers' addresses. I had rejected that because it does not help two wiped servers, but it helps unless every running server has lost its disk. All seeds use five addresses, and 520,219 is a fixed seed.

**The renewal 13 s after a flood.** 3,000 seeds with three times the faults did not reproduce it, but a script of my guess did. A proposal waits in a connection to a follower while the other replicas are down, and a restarted leader continues log time where it stopped.
A replica that has applied nothing for 5 s now refuses proposals from before that. With 3 s it also refused a proposal that had waited through one slow election.
One variant remains: all replicas are suspended, and the leader resumes with the proposal in its socket. Its clocks and inputs are then those of a run with no suspension, so only a second WAN round trip for every proposal could tell.

**The paused agent that vanished** (`promise-check.md`, seed 76) is still unexplained. 1,800 stops and continuations of six agents under sFlow load ended none. I suspected a race in the check, between its suspension of an agent and
a scenario that kills any agent, but that scenario never runs beside another. A stopped process runs no code, so the cause was a signal from outside it.

| sweep, debug build on a 32-core VM | seeds | failed | cause |
| --- | --- | --- | --- |
| The old detector, from 1,000,000 | 10,000 in 60.5 s | 0 | |
| The same with three times the faults, from 2,000,000 | 3,000 | 3 | Wiped servers counted in a quorum (`reboot-rule.md`); two were traced. All three pass now |
| The new detector (72998a7), from 1,200,000 | About 18,000, stopped after 130 s | 84 | One vector at two victims gets no rule (1,200,082); the steady ACK traffic of a site of ten gets one (1,206,877); a challenge is renewed for 20 s after its flood (1,200,261) |

The first two sweeps ran without the check of early expiry, which a change to the log's creation times had broken. A profile is flat, with no function above 6%, so I found no cheap way to make a seed faster.

## Unseen seeds at 975fb72

Seeds 10,000,000 to 10,057,999 were run once, in a debug build on a 32-core VM. That is 58,000 of the planned million. Eight fail, and none has been traced.

| failure | seeds |
| --- | --- |
| A flood passes for over 3 s | 10001057, 10044688 |
| A rule is published for a destination that had no flood | 10002640, 10031057, 10039789, 10048346, 10049492, 10057534 |

## Unseen seeds, with hubs and early rounds

A seed now costs 0.23 core-seconds in a release build, on a busy 32-core VM. Three of the 19,000 from 7,000,000,000 failed.

| seed | cause | change |
| --- | --- | --- |
| 7,000,005,463 (P2) | Two nested rules were split around one suppression. The narrower one's part renewed the wider one's, which was then published for an address with no flood | A part defers the proposal of every rule that covers it, not only of an equal one |
| 7,000,008,575 and 7,000,011,505 (P3; the first was traced) | A site heard the replicas for 8 s, and was not heard. Their reports kept its idle connections open, and a replica gets no subscription until it answers a probe. After the partition the probes waited 5.4 s for TCP's backoff | A connection without a subscription is replaced once a probe is 4 s old, unless over 16 KiB are queued ahead of it |

My first two scripts of the second failure passed without the fix: a site that streams from the leader has a subscription there, and such a connection was already replaced. It takes a site whose hubs are gone too.

A test of withdrawals failed in 4 of 100 seeds through its own oracle. A flood counts as dropped if at most 7 of 40 probes pass. The withdrawn rule had 31% of a SYN flood, and the other rules rightly stayed,
so the flood still counted as dropped with a probability of 4%. The test now requires that no filter has a rule that overlaps the withdrawn match.

In seeds 7,100,004,327 and 7,100,012,713 a rebooted server enforced an old allowlist, under the exception that `docs/guarantees.md` states. The simulator missed that exception,
because it counted a peer whose disk was behind its own mark as one that reports. Letting such a peer veto the quorum was rejected on paper: a cut-off site would then drop nothing because of one restored disk.

## One consensus model

The log's tests had their own model of consensus and of connections. They now run on the simulator's, as a *log-only* fleet: the test runs the clients in steps of 2 ms and scripts the elections.
Their link conditions (a slow link, a small MTU, an unbounded egress queue, corrupt frames) moved into `LinkModel`. No assertion or time limit changed. The code grew by about 240 lines: the controls are longer than the connection handling that they replace.

Nine of 218 tests failed on the simulator's own timing, with its jitter, fsync times and a replica that runs after every frame. So a log-only fleet keeps the old timing: exact latencies, events in the order of their connections, and replicas that run once a step.
Four of those failures showed behavior of the product that the old order had hidden. Only [the divergence](bugs/empty-site-takes-diverged-hub.md) was fixed.

| test | with other timing |
| --- | --- |
| `a_new_relay_displaces_the_stream_of_a_paused_one` | The new relay subscribes to a follower 50 ms before the leader, so the site briefly has two streams |
| `a_site_that_was_cut_off_fetches_one_snapshot` | A follower and the leader both start a snapshot |
| `every_site_learns_of_a_divergence_and_adopts_the_log` | An empty site subscribed to a diverged hub, and ended up diverged too |
| `an_import_and_a_feeds_changes_delay_no_urgent_write_on_a_slow_link` | In 1 of 11 start times the upload slowed after a delay of 39 ms, used about a third of the link, and missed its 9 s |

A replica that looked for barriers to answer after every frame made one load test ten times as slow, since that decodes the unapplied entries.

## The next 36,000 seeds

Nine of the 36,000 from 7,100,000,000 failed, on code without the fix for idle connections.

| seeds, less 7,100,000,000 | cause |
| --- | --- |
| 4,327 and 12,713; probably 32,291 | The exception of the reboot rule, above |
| Probably 11,189 and 18,623 | The idle connections, above. They pass now, and were not traced |
| 10,040 and 25,201 | A SYN flood repeats one from the site's first second, a known issue |
| 27,715 | Open: only a newly wiped server of ten is heard by the replicas, and it needs 5.3 s at a round trip of 300 ms |
| 29,240 | Paused servers expired a local rule, and fetched it again from a suspended peer. Its successor lost the flag that keeps a fetched rule from the log, and was published 12.6 s after its flood. It now keeps the flag |

**An observed flood in the baseline.** A trial of release 0.3.0 had one, which held another site's rule 11 minutes later. A server holds a rule if a single sample of its history matches, which makes a direct test.
In 16 simulated runs no NTP flood left a sample, at ten times or at a tenth of the threshold, and no SYN flood at 1.5 times. At a tenth, a SYN flood left enough for one server to question one of its narrow rules in 3 of 4 runs,
and every server dropped the flood within 3 s. The trial itself, with real processes and sFlow, was not repeated.

## The final code

None of the 20,000 seeds from 9,000,000,000 failed at dcc90cd7. They had never been run.
