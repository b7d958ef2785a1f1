# The reaction test

## Problem

Each held-out set showed about 10% wrong verdicts, and a false rule lasted for its TTL of 60 s. An earlier study measured what real senders
offer 0.3 to 0.5 s into a full drop: TCP 1 to 8%, QUIC 6 to 7%, wrk up to 13%, new HTTP clients 26 to 30%, WireGuard with TCP 2 to 3%, Unbound 310 to 420%,
dnsperf 0, and one-way streams and spoofed floods 100%. The generator's `reaction` kinds take their rates from it.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| How to release a quarter | 32 strata of the sampled sources, 8 chosen by a secret key. The rest are at most nine source ranges, enforced as ordinary rules | A keyed hash in the match: new code in both data planes, the index and FlowSpec, for every packet. One contiguous quarter: a spoofed flood guesses it about once in five |
| How servers agree | Each reports its phase and sliding-window counts in every round, and adopts the highest phase. Without a majority for 1 s, the rule drops again | Probe rules as local rules: repair, renewal and publishing would all treat them as a flood's |
| How the global rule ends | A retraction moves its expiry to 1.5 s from now, and any site that has the flood renews it | Recording the reporting sites in the log: most reports are answered before consensus, so that would cost 300 entries per rule |
| Which rules, by default | None | Tunnels and replies of servers; those that the host answers; all rules: see below |

**The default.** Every false rule has a twin flood with the same packets and the same reaction. We gave every flood of the held-out and regression
cases a `stall` reaction, plausible or not (virtual time, no connection state). Of the 235 cases that are dropped without the test, `all` releases 86.
They include bots on established connections, which do have real stacks. `peers` releases 14: GRE and ESP botnets and a STUN reflection, whose senders get no reply
from the victim to wait for. A flood of 8 sources that pauses and resumes two at random passes 1 in 28 probes (computed).

`peers` was the default at first, with an exception in P4. But a botnet can watch the victim's ICMP errors, and a flood need not react at all if it replaces released traffic.
These floods have three times the threshold. They ran on real processes, with generated traffic, twice under `peers` and once under `off`:

| flood | leaked under `peers` | under `off` |
| --- | --: | --: |
| GRE that stalls while it is dropped | 94% | 0.3% |
| STUN replies that stall, on flows that the host has answered (`established`) | 94% | 0.3% |
| GRE that ignores drops, and begins as released tunnels stop | 100% | 0% |

Release 0.3.0 drops the packets of the first two within 60 ms. The second rules out a default that tests only what the host answers, and the third holds for any scope,
because a release passes a match. So the default is `off`, and a false rule lasts for its TTL unless the operator chooses otherwise.

## Measurements

Real programs, through the kernel filter of two servers, 64 or 32 source addresses, a 100 ms round trip, on a 32-core VM with a load average near 100.
The detector makes no rule for them, so a third agent proposed one. dnsperf with a timeout of 1 s, under a proposed rule, was probed and stayed dropped in 2 of 2 runs.

| senders | released | after |
| --- | --- | --- |
| ngtcp2 downloads | 8 of 8 | 0.6 to 0.7 s |
| wrk | 8 of 8 | 0.5 to 1.1 s |
| TCP uploads, CUBIC and BBR | 12 of 12 | 1.0 to 1.2 s |
| wrk with a connection per request | 8 of 8 | 1.1 to 1.4 s |

In virtual time, 200 single-flood cases were relabelled as legitimate with `stall`, under `all` and without connection state. 69 false rules ended within 1.5 s at 100 ms, and 57 within 3 s at 250 ms.
About 113 have direct evidence, which the test never releases. Most of the other 18 are at 13 or more times the threshold, where the model's constant 5% that does not react is itself a flood, or reach `overload_pps`.

With `pause` instead, none of 236 floods was released, and the largest gain was 0.27 s of scheduled traffic.
With the default policy and no reacting sender, 1,750 runs of the case sets had the same misses and times as before the feature (measured before the fixes below).

## What went wrong

| guess | what happened | fix |
| --- | --- | --- |
| The rule's evidence or a fixed window gives the rate before the drop | A rule comes 10 ms after the onset, and a sample has the time of its batch, up to 50 ms late. The estimate was 20 to 65% low, so released traffic soon looked like a new flood | The highest of four windows, each aligned to the server's batches |
| Stalled TCP is silent | wrk's connections retransmit in waves, at up to 66% of their rate, which ended the probe as a returning flood. The generator has no waves, so only the real test showed it | A return needs 90%, or 50% for 250 ms without contrast. The leak budget rose from 0.15 to 0.25 s, to reach the next quiet window |
| A probe may last 2.5 s | A silent flood gained 0.5 s of its scheduled traffic | 1.1 s, and 2.2 s only while the released sources lead |
| Released traffic may grow by a third | A flood of twice the threshold that joined 3 Mpps passed for over 3 s in 6 of 20 seeds | The level is the reference less one standard deviation, and no probe follows while a flood remains. 0 of 360 runs with floods of 1.1 and 2 times the threshold missed P4; the worst took 2.5 s |
| An excess should end a release at once | Senders that were still resuming were tested up to six times | A delay of 0.8 s. A second test now follows in 1 of 20 runs at 3 times the threshold, and 12 of 20 at 10 times |
| A global rule joins its test with its first sample | With 40 rules on 12 servers, that took over a second | A new local rule brings the global rules that overlap it |

## Rules that refuse new clients

A rule that rests on connection state admitted 0 of 100 new players, and reported no collateral, because the baseline had only long sessions.
Keeping such a rule at its site would leave the other sites without it. So it is published, has a TTL of 2 s, and is retracted after 0.7 s without a report.
A pulsing flood of this kind is therefore detected again at each pulse.
