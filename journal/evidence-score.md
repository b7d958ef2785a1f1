# The verdict: one score in place of novelty and its exemptions

All cases are model-written and model-labelled, and ran in virtual time on the real node.

## Problem

f28fe41 called any separable new traffic a flood, and had an exemption for each kind of legitimate novelty that
someone had found. On 164 tuning cases from an author who had not read the detector, it made a false rule in 41 and
missed a flood in 12. A prototype that scored behavior alone had failed on other cases.

## Design

| question | options | choice and reason |
| --- | --- | --- |
| Who scores? | Every server, on a uniform sample in the tally; or the miner, on the shared headers | The miner. A sample in the tally costs about 3.5 kB per vector (computed), and 128 headers from a pool of 500,000 clients hold one repeated source. The pool has up to 1,280 |
| The shared headers are biased toward the unusual | Unbias them by weight; or measure the context exactly | Weights differ 1,024-fold, so shares are too noisy. The count measures the rest of the service instead. If that changed too, the vector is a slice, and the signals that its selection explains are discounted (`mix_change`) |
| The second look | A second window; or two halves of one | Halves, for shares of single packets. Repetition needs the whole sample, so the signals of senders have only one look. The count is the independent check on growth |
| Other vectors of the same query | Leave them out of each other's context; or not | Not. A crowd split in three would otherwise be three one-sided vectors. A multi-vector flood loses its plainest vector first, and the next is judged a few milliseconds later |
| Lead-in below the threshold | A longer memory; or removal | A vector that scores as a flood leaves the history at any rate |

## What went wrong

Changes were made in batches. Each row is a traced cause, and its effect alone was not measured.

| seen | cause | change |
| --- | --- | --- |
| Seven rules for FIN packets, 5 s after a correct rule | False CUSUM alarms accumulated for seconds into a "new shape", cuts tiled the gaps in its baseline, and it borrowed the real flood's rate | A match must have grown threefold. Old headers are mined only if they are few and amount to a flood. A cut inside a service must hold 75% of it |
| A ramp's rule took 1.9% of its victims | Removing a sub-threshold flood from the history also removed its tolerated collateral, so each round could widen a little | Only samples that were unusual, or came after the onset, are removed |
| SSDP passed | "HTTP" has the first two bits of a QUIC short header | That pattern counts only at QUIC and TURN ports |
| A relay with 600 sources looked spoofed | Splitting off the repeated sources left a vector in which none repeated | The split needs more repeats the smaller its share is |
| Steady background traffic was dropped at start-up: in 45 of 18,000 simulator seeds, and in the promise check | We had assumed that two extra points were enough without a baseline. Uniform sources, no handshakes and random lengths are how every test writes traffic, and they added up to over 12 | `no_baseline`: without an onset, only signals that no steady service has can make a rule |
| Two victims of one reflection got no rule | Each was the other's "usual" share of reflected packets | Reflection is no longer relative. The collateral test already protects a service that has such packets |
| A challenge was renewed 20 s after its flood | The 10 s and 40 s windows, added for low thresholds, still held it | A long window counts only if the shorter ones have samples |
| Resets after aborted requests were dropped | They have no connection | For control packets, `mix_change` cancels `no_connection` |

## Results

| tuning half, 164 cases | false rules | missed floods | collateral over a limit | over 3 rules per flood |
| --- | --- | --- | --- | --- |
| f28fe41, with `connection` | 41 | 12 | 4 | 17 |
| f28fe41, without | 40 | 11 | 4 | 22 |
| First version, without | 4 | 5 | 3 | 2 |
| After the start-up changes, with | 2 | 0 | 0 | not separated |
| The same, without | 2 | 4 | 0 | 1 |

Both remaining "false rules" made no global rule. The one that we traced is an overload limit: the surge took a server over `overload_pps`.
The four misses are one family that its author marked as needing connection state.

We also wrote 332 cases of our own to find the boundary: 83 kinds, each as a step, in a second background, as a ramp and from
start-up. The first version got 73 wrong, and the second 36. Most of the rest are the twins in `docs/detection.md`.

## The first held-out half

It was run once, at 7f2f663, on 164 cases of other families.

| detector | false rules | missed floods |
| --- | --- | --- |
| f28fe41, without `connection` | 24 | 16 |
| New, with | 1 | 0 |
| New, without | 1 | 13 |

The one false rule is an overload limit. Eight of the misses need connection state, and f28fe41 has them too. **The target for
misses failed without `connection`**: the other five were regressions, of two kinds. Both came from `mix_change`.

| kind | cause | change |
| --- | --- | --- |
| Middlebox reflection | Its block pages, FINs and resets were each other's "rest of the conversation" | Resets and FINs do not count as that. TCP between two service ports is malformed |
| Zero payloads at a media port, while meetings start | The service really grew at the same moment | Filler or random payloads at a service with a known format are `malformed`, which is never discounted |

## The second held-out set

It was run once, at 4e3b76d, on 160 cases. One false rule in each row is an overload limit.

| detector | false rules | missed floods | of those, need connection state |
| --- | --- | --- | --- |
| f28fe41 | 38 | 8 | 4 |
| New, with `connection` | 3 | 5 | |
| New, without | 5 | 10 | 4 |

**The target for false rules is met, and that for misses is not.** Four more cases with `connection`, and two without, were over a collateral limit.

| kind | cause | state |
| --- | --- | --- |
| A GRE service was dropped when it grew | It had no baseline samples, probably because start-up had removed it as a flood below the threshold | That now needs direct evidence |
| Bots with handshakes and one-byte segments | `established` cancelled 12 of 21 points | It counts half against a new shape |
| `wrk` from one host, in the real-packet tests | Its requests have constant fields | Those of a few long TCP flows do not count |
| Bots with the usual stacks that query long names | A new shape is their only evidence | Open. Weighing it at 12 would make novelty sufficient again |
| Quiz answers of one size on open connections, without state | A new shape without handshakes | Open |
| STUN reflection at a media port, a SYN flood with a payload, and a single flow | Not traced | Open |

## Final sweeps

In virtual time, with the detector of 4c7e829.

| sweep | result |
| --- | --- |
| The shared single-site cases and `scenarios/*.toml`, 20 seeds | 740 of 740 pass |
| `flood-at-every-site` at 1 and 20 sites (3 seeds), and at 100 and 300 (1 seed) | 4 global rules and no loss at each size. The worst sites took 72, 240, 181 and 422 ms |
| Surges from seed 9,000,000, 8 site-hours in 48 runs | 2 runs have false rules, from 1.1 and 1.3 s after start-up: 76-byte NTP replies (9000013) and a UDP service (9000029). Not traced |

## What each old heuristic was worth

This was measured after their deletion, by disabling one at a time in the old detector, on one variant of each of the 41 tuning families, without `connection`. The old detector has 10 false rules and 2 misses there.
Disabling `moved`, `surge` or `neighborhood` added one false rule each. Disabling `transfer`, `imitation`, `relabel`, `weak`, `few` or `startup` changed neither count.
So few cases cannot show that those six were worthless: each was written for a case that this set may lack.

## Not done

- The new signals have no ablation.
- The code is not half the size. The first version had 9,449 lines with its unit tests, against 9,925 without any.
