# Telling a surge from a flood

At 90acb0f, 19 of 150 finished ten-minute surge cases (seeds from 2,000,000, virtual time) got a rule. We printed the site's tally for the first false rule of each.
Both hypotheses at the end of [detector-precision.md](detector-precision.md) were mostly wrong: the miner's mistakes were expected, and the site's check, which should refuse them, was broken.

## Causes

| seen in the tally | cause |
| --- | --- |
| A service with 3.5% of all samples had 1 of 467 in the oldest segment, and only that segment counted as its baseline | After four minutes the history kept 1 sample in 512, and up to a third of those were chosen for being of rare services. Shares in old segments were noisy and biased |
| A surge of 3.4 times left one segment of 16 as the baseline | An episode needed a ratio of 4, as a constraint on the search. The true change point failed it, so the search found a false one that passed |
| A slice such as `src_addr=64.0.0.0/2 length=69-325` had no baseline sample, and the rest of its service had grown as much | Each refused candidate returns counterexamples, and the next avoids them. In time mining tiles the gaps between a small service's samples. Nothing asked how many samples a surge would have put there |
| The slice held the surge's busiest client | Packets of one source were counted as independent evidence |

## Changes

Each row adds to the one before. The first two were run on 15 of the 19 failing seeds.

| change | cases with a rule |
| --- | --- |
| A reservoir that is uniform in time and blind to headers; the ratio is tested after the search | 5 of 15 |
| The site counts each candidate's whole service (`surge.rs`) | 4 of 15; one more did not finish |
| No short source conditions for a few clients, and the first five flood changes below | 5 of 106, on the old seeds with more flash crowds than the generator draws. Two were transfers that the new imitation test took for floods, since it saw only the anomalous connection |
| During a surge the site refuses short source prefixes and few clients; imitation is judged on all shared headers | 1 of 240 new five-minute cases: the surge had just ended, and only the longest window still held it |
| A candidate must still be running, and the changes from the next section but one | 1 of 121 new five-minute cases: web headers beside a transfer's two ports spanned the transfer. A part must now hold more flood headers than ordinary ones |

We considered keeping the history stratified by service, with weights. Every statistical test would then need the inclusion probability of a region that has no samples. A uniform reservoir of the same size holds
(computed) 14 samples per server of a service with 0.05% of the traffic, which is enough, and it is less code.

The service test replaced an earlier rule, that a small candidate matches 0.15% of any other excess. That rule had also blocked the last 2% of real floods during a surge.

## Floods

Of 2,000 floods at 90acb0f (seeds from 3,000,000), 25 missed a target and 12 broke P4. Ten of the 25 differed only by source prefix.

| change | misses that it removed, of those 25 and 10 older ones |
| --- | --- |
| Several source networks share one shape. Before, mining split on flags, window and length first, and each fragment had too few headers | 9 |
| Nearly full ranges become full, and a margin does not stop at a service that lies mostly inside the flood | 6, by their traces |
| The part of a flood that overlaps another address's service is relabelled | 2 |
| A transfer is a flood if established clients all change alike, or if connections never repeat | 8 |
| At start-up, small handshake vectors are the victim's clients | 3, with the longer variants of an invalid SYN |

The last four were made together, and are attributed from the traces. On new seeds, 1,994 of 2,000, then 1,497 of 1,500, then 1,695 of 1,700 met every target, with 1, 2 and 1 breaking P4; each batch's misses were then fixed.
Three fixes caused misses of their own. Accepting DNS reflection at 55% large replies dropped a resolver, on biased headers alone, so the miner's own history must now agree. Rounding every TTL range wider than 64 caught a small stack, so rounding now needs a gap between initial TTLs. Sparing downloads spared an ACK flood from 12 hosts, so their lengths and TTLs must now be a known stack's.

## A second, independent set of cases

Someone who had read neither the detector nor its generator wrote 169 scenarios from the specification. 48 failed, although the generator's floods passed at 99.8%. One generator is not enough.

| failure | change |
| --- | --- |
| A takeover from another /6, or from two hops farther, lost up to half of the site's traffic | Labeling never splits on the source. Where the destinations are the usual ones, it also ignores regions and 10 hops |
| A crowd at an idle address was dropped after 40 s | Counterexamples distorted the distributions that labeling compared, so it kept splitting until nodes were empty. It now uses the miner's own samples, and a candidate's unselected current samples are compared with the service that it resembles. Our first guess, the new relabeling step, was wrong |
| 16 window sizes gave 196 rules and 89% coverage | The shared shape applies to a list of values of any field |
| A flood over all IP protocols got no rule | Its range held ICMP, which mining had not compared. Ranges stop at protocols with their own fields |
| Late rules for 0.07% of a flood took up to 95% of a voice flow | The bound for a negligible part was a hundredth of what its comment said. Raising it everywhere would stall a small flood beside a large one, so it is higher only beside a legitimate service |
| A site that held a foreign rule dropped none of the flood | It enforces the parts that avoid its services |
| One QUIC connection was dropped | Its service was looked up by both of its ports |

Left as they are, because the same headers are a flood in one case and legitimate in another: a crowd from one /8, /10 or /28 or on a new port, a transfer from over 64 sources, a service that moves to a site that
has never seen it (all dropped), and ordinary packets from 10 to 50 scattered hosts or full-size ACKs from 8 (not dropped). Also left: one peer's transfer on a VPN of 4,000 packets/s, flows of 2,500 packets/s after only 3 s of baseline, and
the DNS and SNMP captures when they run at start-up (0% and 93% dropped).

## Result

On seeds from 4,000,000, run once at 6785283, all 1,000 floods and all 144 ten-minute surge cases passed. The batches before it put the true miss rate of floods near 0.2%.
Two of 430 more start-up cases failed and are not fixed: a SYN flood with options that stays under the handshake ratio, as far as its trace shows (`floods start-up --seed 3011038`), and a rule that took a resolver's
later fragments (`--seed 4002068`).
