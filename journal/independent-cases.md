# Independent cases for the detector

## Problem

A prototype of the verdict fixed the known cases, yet did no better than the released detector on
48 independent ones. A figure for wrong verdicts therefore needs cases that nobody tuned to.

## Method

The cases are synthetic and model-labelled. They were written from the promises, the targets, the
scenario format, the meanings of `connection`, the undecidable pairs and a list of the
kinds of known errors. The detector's code, documents and evaluation were not read, and no
detector ran on any case before the sets were frozen.

Four searches of public incident reports gave excerpts that suggested some vectors. Most families,
and nearly all lengths, ports, payloads and mixes, come from the model's knowledge of the protocols.
None is fitted to a capture.

There are 122 families of four variants. They were all written first, and then split by family, at
random within each class, once.

| set | legitimate cases | flood cases |
| --- | --- | --- |
| tuning | 84 | 80 |
| held-out 1 | 84 | 80 |
| held-out 2 | 80 | 80 |

Each case has one site of 4 to 12 servers and a threshold of 0.25 to 2 Mpps. Cases last 10 to 39 s,
with a median of 15 s. Surges and floods share one default distribution of steps and ramps, and the
same jitter, skew and backgrounds, so that none of those reveals the label. Floods reach higher
rates: by default 1.5 to 30 times the threshold, against 2 to 12 for surges.

## Checks

Both checks were run once, by a script that is not kept.

- The released parser accepts every flow of the 488 files, once `connection`, `per_source` and
  `step_per_s` are removed. Those three keys were checked only as TOML.
- For each flood flow, the bounding match over all fields but the source address was computed from
  the distributions, with its overlap on each legitimate flow. In 55 of the 60 flood families it
  matches at most 0.01% of any legitimate flow, without `connection`. Four are separable with
  `connection`, and are named `needs-connection`. One is separable by its source prefix.

Separability can be computed, but decidability cannot: the other `needs-connection` marks are the
author's judgment.

## Reading a result

Variants of a family are correlated, so count families as well as cases. The sets share their
backgrounds and protocol profiles, so a held-out result measures new causes, and says nothing about
another model of traffic. No case has a fault, a second site, a policy override or `threshold_bps`.
Most events start after only 6 to 9 s of history.

## Recordings

`tools/record-traffic` records 17 workloads of real programs between two network namespaces, for 3 s
each at about 4,000 to 19,000 packets/s, with baselines of about 50 packets/s. They are IPv4 only, and
each legitimate workload comes from one host.

The first QUIC captures were nearly empty, and the script did not notice. With offloads off, the
server of ngtcp2 0.12.1 failed its `gso_size` assertion. It now runs with `--max-gso-dgrams=1`, and a
workload of fewer than 2,000 packets is an error.

## The third held-out set

A new author wrote 40 more families (160 cases, half legitimate) without reading or running the detector, with the unchanged generator. They are synthetic and model-labelled.
Only some header layouts were checked against specifications, and the traffic proportions are estimates. A computation on the distributions showed that each flood reaches
1.4 times the threshold and has a match within the collateral limits. 20 legitimate cases and 12 floods are marked as decidable only with `connection`.
The module's SHA-256 is `e5b576cc5a41a44ed5638033be5f97371c5acf30a1e13b86a5ead3ebc0b2f2dc`.

It was run once, at cad2204. One commit earlier, the three sets that were already open had no error in 488 cases with `connection`.

| detector | cases with a false rule | with a missed flood | over a collateral limit |
| --- | --- | --- | --- |
| f28fe41 | 32 | 17 | 6 |
| New, with `connection` | 9 | 5 | 2 |
| New, without | 17 | 12 | 3 |

**Both targets, a quarter of f28fe41's errors, are missed**: by one case each with `connection`, and widely without it. Of the errors without it, 8 false rules and 8 misses
are in cases that need it. The false rules with `connection` come from three families: a 6rd relay that takes over, larger DNSSEC replies in fragments, and RADIUS reauthentication.

No error in 488 tuned cases, and 14 in 160 new ones: a clean result on the open sets did not predict the next set. `evidence-of-senders.md` has the fixes that followed.
