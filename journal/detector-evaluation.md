# Evaluating the detector on unseen floods

## Problem

A detector passes the examples that its author thought of. The first version passed 18 of the 19 example
scenarios in virtual time, so those could not show what was wrong with it.

## Design

The case generator was written without reading the detector's algorithms. Its traffic shapes are
model-written, not fitted to captures. An oracle builds rules from each flood's definition, and an attack is
redrawn unless they match at most 2 of 2,000 headers of every legitimate flow that can reach a victim.

The first harness modelled rounds with a period of 100 ms and its own token bucket. The product's pacing
changed within minutes, so the harness now runs the product's exchange over an in-memory network.

## What it found in the first detector

All figures are simulated. The two large runs hit their time limits, so their totals are approximate.

| cases | result |
| --- | --- |
| About 800 random attacks | 67 missed a target: 51 on collateral, 13 past 3 s, 4 slow, 1 stray rule |
| About 130 surge cases of 90 s | 19 created a rule |
| 8 flood captures beside the benign captures | 5 dropped 7% to 17% of the victim's packets |

Floods during a flash crowd were 20 of the collateral misses. In the one capture case that was traced,
the first rule matched the flood, and two later rules matched legitimate traffic.

## Faults of the harness

- All servers started at the same time, so floods on whole seconds always met the same phase of the round,
  and most examples reported exactly 50 ms. The start is now random.
- The limit of 0.1% is 10 of 10,000 headers, too few to judge. Figures near a limit are scored again on 100,000.
- A case cost about 4 CPU-seconds on a 32-core VM. The detector's functions lead the profile.
