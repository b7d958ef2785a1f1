# Exporting rules as FlowSpec routes

A flood that filled the link into a site won, and `status` called it mitigated. Only a router ahead of the link can help, and a
study found that 0.7% of automatic rules are expressible in FlowSpec as they are. `docs/upstream.md` describes the result.

All figures are from a development build (opt-level 1) on a shared 32-core VM with a load average of 30 to 130. None is from an idle machine.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who decides | Every server applies the same merged round to its copy of a versioned plan. A copy travels only if versions differ | A planner role: one of 60 servers sees too few samples of a flood, and none if the flood is one flow. Rules in the log: a cut-off site must export |
| Where the baseline is counted | In a section of the round's summary, which is absent without `uplink_bps` and below feature level 4 | A new kind of detector query: a route has several ranges per field, and a `Match` has one |
| When the allowlist is subtracted | By each server, from its own revision, in the input that changes its filter | In the plan: an entry would wait for a round, and a stale plan could restore an old route |
| How an entry is cut out | One dimension. If the flood has a constant value outside the entry, the route keeps that value, which costs no route | The exact difference: 33 routes for one host and port |
| More routes than the cap | Each export gets its largest prefix, and the rest go by estimated rate | Refusing the rule: 500 allowlisted sources would end every export. The 100 largest prefixes around 500 hosts in 3% of the address space match over 95% of a uniformly spoofed flood |
| An override at one server | Ends the route for the site | Ignoring it: the router would drop what that server was told to pass |
| Rule counters | Read on a thread of their own | On the control thread: the kernel data plane holds their lock while it loads a filter |
| Operator's drop rules | Exported too, confined to the sampled /20 | Automatic rules only: an operator's rule hides its flood from the detector, so nothing would be exported |

Not built: a discard action for routers without policers, and capability profiles per peer.

## Where the time goes

`.ci/upstream full`: eight TCP uploads fill a 50 Mbit/s link to six servers, and a flood of 200 Mbit/s joins them. Two of the three
speakers are killed after a quarter of the flood, and the log after half. The BGP sessions cross the full link with no priority.

| version | runs | flood to rule, ms | rule to the router's table, ms | total, ms |
| --- | --: | --- | --- | --- |
| Threshold of half the link; rates over a whole second | 6 of 14 s | 290 to 746 | 114 to 200 | 414 to 909 |
| Rates since the flood's first sample | 6 of 14 s | 254 to 581 | 62 to 107 | 330 to 687 |
| And a threshold of a quarter of the link | 6 of 14 s | 106 to 194 | 59 to 73 | 165 to 261 |
| The same, at a load average over 110 | 3 of 60 s | 243, 346, 660 | 81 to 101 | 344, 440, 741 |

The first three rows had a load average near 50. The last one misses the target of 500 ms once. Its goodput was 97.7% to 98.4%, no route
flapped, and the routes ended 10.4 to 10.9 s after the flood. Without a peer, goodput during a flood of 5 s was 33% to 37%.
At the highest load it was 67% once, probably because the starved sender sent bursts. The sender has had the highest priority since, but not in the table's runs.

On an idle 32-core VM, one run of 60 s at ded2ec6, in a development build, met every target: 156 ms to the rule, 63 ms more to the router's table,
46.9 of 47.8 Mbit/s (98.0%), no flap, and a withdrawal 10.6 s after the flood.

The limit after the rule is two rounds and one UPDATE, a few milliseconds. The measured 60 ms is, by the design, the wait for the next periodic
round, which is the first with samples that name the rule. Using the detector's samples from before the rule would remove it; that is untried.

I first took half the link as the threshold, to avoid alerts for legitimate surges. But the link caps what the servers see, so every flood
was at most twice the threshold, where detection is slow. The price of a quarter is that legitimate excess of 21% of the link is an `unmitigated` attack.

## Narrowing that fitted its samples

`flooddrop-evaluation floods --count 120 --upstream` judges the routes on 20,000 fresh headers of every flow. The first version exceeded a
collateral limit in 3 of 119 runs, once with every Windows SYN. It had three faults, which I fixed together, so their separate effects are unmeasured:

1. It cut several ranges around four legitimate samples, such as `src_port=0-1597,1599-2068`. The next count on the same baseline then found
   nothing. A range now needs eight samples, is one range, and must remove twice the share that it would by chance.
2. The flood's remainder got a second and a third route, each within the limits alone. Each count now includes the victim's routes.
3. A service was a protocol and a port, of whose packets SYNs are under 3%. SYN, FIN and RST now count separately.

The same seeds then exceeded no limit, and exported 340 of 447 rules instead of 314; a larger plan, which holds 100 IPv6 routes, is part of that.
On seeds that I had not tuned to (`floods --seed 1000 --count 210`):

| set | rules | exported within the limits | over the cap of 100 | runs over a limit | runs with 90% of flood bytes matched |
| --- | --: | --: | --: | --: | --: |
| Generated floods | 660 | 546 | 39 | 1 | 191 of 209 |
| Scenarios | 33 | 29 | 0 | 0 | 16 of 18 |
| Captures | 48 | 27 | 0 | 0 | 7 of 8 |
| Total | 741 | 602 (81.2%) | 39 | 1 | 214 of 235 |
| Floods and scenarios without connection state | 686 | 560 (81.6%) | 39 | 1 | 199 of 219 |

The share is not stable. A few cases have a hundred rules each, and a build of twenty minutes earlier, with other changes to the detector, had 535 of 695 (77.0%).
Rate limits and challenges count as not exported. The evaluation's link is always congested and has 100 Mbit/s.

Seed 1083 exceeds a limit. Its rules separate reflected SYN-ACKs by their window, and the route matches the victim's own SYN-ACKs too.
By my estimate they are 130 pps, or under two baseline samples. No count on samples sees such a flow.

## Faults that a review of the design found

Each has a test that failed before its fix.

- A server that is cut off ends its copy of an export for lack of traffic. Its plan is then the newest, and replaced the site's. Busy exports that most servers hold now survive that.
- A speaker that lagged in the log, or resumed after a pause, announced routes without the newest allowlist entry. It now stops after 1 s, and starts only when it is current.

## Cost on the control thread

One server, 100 exports, one run each:

| input | first version | now |
| --- | --: | --: |
| 4,000 source entries | 14.6 s | 0.83 s, and refused since |
| 1,000 source entries | | 0.22 s |
| 200,000 entries of other destinations | 0.21 s | 0.19 s |
| A congested round, 4,096 samples in distinct /44 blocks, 10,000 protected prefixes | 54 ms | 3 ms |
| The same with 2,000 rules | 68 ms | 5 ms |

Each entry is now widened once, only its own conditions are compared, and a round looks up its 64 heaviest groups of samples.
The subtraction still runs on every server's control thread; `bugs/allowlist-change-stalls-exporting-site.md` made it incremental.

## After each victim got its own rule

The 210 generated floods made 4,399 rules, where 0.3.0 makes 562, and 2,002 (45.5%) were exported. 0.3.0 gives a flood at 100 to 400 addresses one rule for
the whole protected prefix, so the count itself is as designed: one for each vector and victim. Twelve runs had all but 41 of the rules without a route.

| cause | rules without a route | change |
| --- | --: | --- |
| A carpet over a /36 was listed address by address | about 750 | A fault of the detector, in [many-victims.md](many-victims.md#carpets-and-hops) |
| Hundreds of IPv4 victims, for 100 routes and three counts a round | about 1,050 | Groups |
| Hundreds of IPv6 victims, each in another /44 | 283 | None: a route may be no wider |
| One run's rules for 0.5% of its flood's ports, one for each victim | 276 | None: its routes match over 90% of the flood without them |

With both changes, 3,068 of 3,653 (84.0%) are exported, and routes match 90% of the bytes in 190 of 209 runs instead of 182. The share still rests on
about a dozen runs.

A group is the common prefix of one vector's rules in a /20 or /44. Each server derives it from its rule table, not from its samples, so that all propose the same one.
I rejected merging routes after their export: 400 rules would still take 134 counts, and the plan holds 128. Counting a group against the usual limits
would let one quiet neighbor lose everything within 0.8% of the block, so it may match no baseline sample; if it does, its members are tried one by one.
