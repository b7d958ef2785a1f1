# A review of the detector

A model that had not written the crate read all of its source, then wrote a third generator of scenario files: 13 families in the style of the
format's example, at sites of 4 to 24 servers. It is a throwaway script and is not in the repository. Seeds 0 to 27 and 100 to 219 of each family were
used for tuning. All figures are from virtual time unless they say otherwise. "Without" means that this change alone was disabled.

## Found by reading

| finding | change |
| --- | --- |
| `Region::from_match` claimed a superset. It lost IPv6 for a match with no address, and all but the first of a range of fragment states. That was harmless until dry runs began to use it | Fixed, with a test |
| The share of large packets that makes a UDP service a bulk service counted counterexamples, which are no sample of it | It counts the miner's own samples |
| `estimate_match` summed two estimates with different windows | Suppressed samples are flagged in the one buffer |
| The analysis and the test site each had a rule list, and `region.rs` had three jobs | `RuleList`; `region/{field,conversion}.rs` |
| Three exemptions each edited the labels | Each returns a set of headers, and one method relabels. It is still called twice, since flood parts are relabeled in between |

We found no unbounded state, no iteration in hash order and no floating point in a decision. Not fixed: a flood in the first 2 s inflates the site's normal rate for
minutes, which makes alerts and the surge test less sensitive. Mining remains a long list of heuristics with tuned constants. Most were added for a few cases in a thousand, so
showing that one is needless takes thousands of cases, and we removed none of the older ones.

## Floods without a baseline

Half of the benchmark's floods in a fleet's first 0.2 s were never dropped, and `analyze` found nothing in three of eight captures.

We considered two general fixes and built neither. *Dropping whatever is unlike the site's other services* drops every large game, voice or tunnel service at start-up.
*A first segment shorter than 1 s* leaves a miner about 100 baseline samples, and turns a service that ramps up with the site into a flood. We extended the evidence instead.

| change | cases | pass with | without |
| --- | --- | --- | --- |
| Weak evidence: five kinds of valid packet, at a flood's rate by themselves | 56 such floods, from 0 to 3 s | 49 | 23 |
| The handshake ratio of a cluster of addresses or ports. It also fixes `floods start-up --seed 3011038` | 76 floods with evidence, from 0 to 2 s | 76 | 72 |
| Headers shared before a flood's onset are legitimate | the same | 76 | 72 |
| DNS replies too short for a record are evidence: 60% of the DNS capture | 28 captures at time 0 | 27 | 23 |
| Reflectors' ICMP errors and resets | the same | 27 | 22 |

Three of the five kinds (random UDP ports, tunnels from random sources, bare ACKs with a high TTL) are also what a NAT pool, a tunnel concentrator or a fleet of devices receives all day.
At 1 sample in 1,000 their connections do not repeat either. If such traffic is there from the first packet, nothing says that it is above normal, and a legitimate service must get no rule.
They therefore need an onset. One server's samples cannot show a start at 0.1 s, but the site's shared headers can. On real processes (10 servers, one run each) all five kinds were
dropped in 0.56 s when they began at 0.12 s. At 0.03 s these three were missed. As legitimate flows from time 0 they got no rule in three runs.

`analyze` without a baseline now covers 94 to 100% of seven captures. The eighth is 1,322-byte UDP from ten hosts to one port, which is also a tunnel's traffic. It needs `--baseline`.

What failed:
- The first rule for ICMP errors dropped a busy ICMP service (`floods --seed 4000015`). Errors must now be most of the victim's ICMP.
- The first handshake search followed the cluster with the highest gain, which was always port 443. It now tests each field's cluster.
- Simulator seed 498765: a start-up flood too short for a rule entered the anomaly table and the normal rates, and its site never mined when it returned. Frequent evidence is now shared for the whole first minute.
  Three attempts at a unit test for it passed without the fix or got a rule too early, so only that seed shows it.
- A rule for random UDP took a small service of the victim in 4 of 120 cases. Before, those floods got no rule. At 1.3 times the threshold, 9 of 120 captures stayed at 75 to 95%.

`floods start-up --seed 4002068` already passed before these changes.

## Transfers

| change | cases | pass with | without |
| --- | --- | --- | --- |
| If the miner has few samples of a UDP service, the site counts its large packets (`Comparison::Reference`). Before, one of the rotating miners always had none | 28 transfers on a small VPN | 28 | 13 |
| Mining waits for 40 headers of full-size TCP, since the sources of fewer may not repeat | 140 TCP transfers | 137 | 136 |
| A candidate that mostly matches a transfer is discarded, however its headers were labelled | the same | 137 | 136 |
| Exempting a transfer's shape besides its sources. Removed | the same | 137 | 137 |

The last three overlap: without all of them, 129 pass.

## Floods from scattered hosts

Ordinary packets from 10 to 50 hosts were dropped in 0 of 28 cases. `mining/hosts.rs` (last at c088d80) gave each of 8 to 64 new, equally busy hosts a rule. Then 26 met the 3 s
and 24 every target, as did 65 of 80 fresh cases. The two late ones had 50 hosts at 24 servers, where a server
samples each host a few times a second and does not find it anomalous. No crowd got a rule (148 cases, Zipf exponents 0 to 1.3), because a crowd's busiest clients are unequally busy.

We removed it. A trial on real agents moved a service's clients behind 24 proxies, which send the same headers, and all 24 got global drop rules. A surge that keeps a
normal shape must get an alert and no rule, and dropping a customer at every site is the worse error. Such floods get an alert, and a rate limit at overload.

## Ambiguous traffic

A flood is defined as excess that is unlike the victim's history and the site's services, floods that differ in one field or only by source prefix must be dropped, and the promises rank above collateral.
Each row has the same headers and rates as such a flood, so it is dropped.

| legitimate traffic | the identical flood |
| --- | --- |
| A crowd from one network | Ordinary packets that differ only by source prefix |
| A crowd on a new port | Ordinary packets that differ only by destination port |
| A service that is new to the site | Any flood on one port. Another site's baseline could tell them apart, but a site's decision may not wait for the WAN |
| A transfer from 200 sources, or 32 with one window | Full-size ACKs from a small botnet. Sequence numbers would tell, and samples lack them |

The reverse holds for full-size ACKs from 8 hosts: they are a transfer's headers, a transfer must get no rule, and they get an alert only.

## Fresh seeds

| cases | before | at bb75163 | at 4fb5704, without `hosts.rs` |
| --- | --- | --- | --- |
| 960 from the third generator, host floods left out | 753 | 920 | not run |
| The 178 files of the second set ([surges.md](surges.md)), which were tuning data | 154 | 165, four of them host floods | not run |
| 1,000 floods | | 998 (from seed 6,000,000) | 999 (from 7,000,000); one took 278 ms |
| 48 captures | | 48 | 48 |
| 24 site-hours of surges | | no rule | no rule |

Both misses among the 998 pass on the old code. Seed 6,000,356 got no rule: its candidate was discarded as a transfer, because the clients that it imitates hid its constant
payload. The matched headers must now be a transfer by themselves too. Seed 6,000,383 took 450 ms, and was not traced.

The 40 misses among the 960 were not traced either: 30 floods in the first 3 s, 7 transfers that got a rule, and 3 ramps that stayed at 97 to 99%. In two such ramps among the tuning
cases, which began 2 and 3 s after start-up, the rules excluded single random ports, probably those of the ramp's own first samples.

Raising the baseline's lag from 1 to 3 s, for sites that lack CPU time, changed no outcome of 1,000 floods. The slowest fell from 1,985 to 1,814 ms.
