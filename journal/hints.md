# Hints: a new rule goes straight to the other sites

## The problem

A site below its threshold imports another site's rule through an aggregator, which takes two WAN hops. At a 200 ms round trip that
was 226 ms in virtual time, and 340 ms on real processes at 5% of the threshold ([the earlier figures](fleet-exchange-at-scale.md)). The floor is the first site's time and one hop: 114 ms.

## The transport

| design | idle cost at 300 sites, computed | why |
| --- | --- | --- |
| A TLS connection for each pair of sites | 89,700 connections, or 598 at each site. A dead receiver is noticed only with heartbeats | Not built: an agent has a budget of 25 wake-ups a second, and a site of 3 would hold 200 connections on each server |
| A handshake when a rule is made | None | Not built: it takes two more round trips, which is slower than the aggregator |
| A datagram with a key for each pair of sites | None | Not built: `init` would write 44,850 keys, and one revoked server would need 299 new ones |
| **A signed datagram with its certificate** | None | Built. It needs no state, and the fleet's authority and revocations already apply |

A datagram is not retransmitted, and holds only 480 bytes of matches. Both are harmless, since the aggregators bring the same match 100 ms later.

**Receivers are fixed, three to a site.** I first chose them by the sender's site, to spread the load. But 300 sites that find one flood each mine their own variant,
and 60 receivers would each start an urgent count of a different one. That would use up a site's 16 urgent queries. Three fixed receivers each take one hint per victim.

## When 300 sites find one flood at once

Computed: each site sends 897 datagrams, shared among its five delegates, after its own filter has the rule. Each receiver reads 299, decodes them and verifies one.
A site that has heard of a rule for the victim sends none. `hints_of_every_site_for_one_flood_cost_one_verification` tests the receiver.

Anyone can send a datagram, so a server verifies at most 20 a second. A stream of forged hints therefore disables hints at that server, and imports fall back to the aggregators.
A replayed hint is accepted for 10 s of log time, or for as long as the log is down. It can only make a site test its own samples against a match that another site had a rule for.

## What each change gains

Virtual time, 7 sites of 6, 200 ms apart, NTP reflection at 5 times the threshold at one site and 10% at the others, 41 seeds. The first site has no aggregator in the first two rows.

| | measured at | median, ms | worst, ms |
| --- | --- | --- | --- |
| Without hints | One site without an aggregator | 226 | 239 |
| Hints | The same | 126 | 179 |
| Hints, with the log down | The same | 128 | 232 |
| Hints, with all aggregators paused | The same | 128 | 222 |
| Hints, and a second count after 80 ms | The slowest of six sites | 222 | 250 |
| Hints, and a second count after 25 ms | The same | 176 | 233 |

**Wrong guess:** that the hop was all. A hint arrives after 115 ms, when a site with 10% of the threshold has 11.5 samples on average and needs 10. Three sites in ten have too few, and waited 80 ms
for the next count. The first counts now follow each other after 25 ms. What remains is the wait for the tenth sample.

**Wrong test:** my first one passed without hints on some seeds, because the first site had an aggregator, which is also one hop from every site.

## On real processes

`benchmarks/run hints --floods 20 --jobs 2`: 20 sites of 3, three alternating runs on a 32-core VM. Both builds count again after 25 ms. Cells are the median / p99 in ms.

| | without hints | with hints | without, no leader | with, no leader |
| --- | --- | --- | --- | --- |
| Run 1 | 230 / 245 | 135 / 222 | 231 / 290 | 134 / 228 |
| Run 2 | 229 / 282 | 134 / 232 | 230 / 252 | 134 / 234 |
| Run 3, with 40% of the time stolen | 251 / 339 | 176 / 270 | 249 / 349 | 175 / 268 |

The tail is probably the wait for a tenth sample, which takes 188 ms at p99 (computed). Sites of 60 were not measured.
