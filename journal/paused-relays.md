# A paused relay and its successors

## Problem

`benchmarks/run time-to-drop --floods 9 --cases role_holders_paused` pauses 20 of a site's 60 servers as a flood starts. The site had its rule in 93 ms,
and the other sites after 823 ms at the median, but after up to 2,170 ms. The target is 1,000 ms, and 1.2 s for any third of a site.

A paused server closes no connection. Its peers looked for a relay only among the first eight in rank, and the fault pauses five of those and 15 of the other 55.
[fleet-exchange-at-scale.md](fleet-exchange-at-scale.md) describes a ranking among the contributors of a round, but neither release 0.3.0 nor the later log client had one.

## Where the time went

Simulated, with 200 ms from every server to every replica, and the first servers in rank paused. The phases are read from the timers.

| Phase | Four to seven paused | Eight paused |
| --- | --- | --- |
| The relay counts as silent | 200 to 300 ms | The same |
| A server that runs starts its handshakes | At once | After 1.5 s, when the membership drops the eight |
| TCP and TLS handshakes | 400 ms | 400 ms |
| Proposal, commit and stream | 400 ms | 400 ms |

The limit is about 900 ms: the first round that lacks the paused servers, and four round trips. Each paused standby before a running one also cost 100 ms.

## Options

The site's rounds already show who runs. A member is **absent** if it was not heard in the 150 ms before a round's end, while a majority was.

Simulated ms from the flood's start to the last server, eight seeds. The first row has two sites of 27, and the others two of 24.

| Paused | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Before | 606 to 742 | 706 to 845 | 1,007 to 1,146 | 2,273 to 2,385 |
| Absent peers leave the ranking once the relay is silent | 605 to 773 | 607 to 775 | 1,006 to 1,173 | 1,006 to 1,174 |
| **And the first present server starts its handshakes at once** | 605 to 773 | 607 to 775 | 939 to 1,039 | 926 to 1,051 |

With no fault it is 472 to 579 ms. In the other direction, a new rule reaches a site with eight or nine paused servers in 709 to 749 ms, instead of 2,064 to 2,102.

Absence alone never replaces a relay: an onset round waits only for a majority, so a running server is sometimes absent. A false absence then costs one server's
handshakes, and only if the relay and all three standbys are absent together. A server whose timeouts are extended by 300 ms or more, for lack of CPU time, ignores absences.

Not built: more standbys only move the threshold, and cost every replica 300 connections each. Shorter timeouts make busy hosts change relays.

## Real processes

The benchmark with `--floods 15`, alternately, on a busy 32-core VM (load average 65 to 110), which slows both builds. The older build also lacks some unrelated changes.

| Fleet, ms: median (range) | Seed 1 | Seed 2 | Seed 3 | Over 1,000 ms |
| --- | --- | --- | --- | --- |
| Before | 930 (700 to 2,388) | 1,075 (825 to 2,695) | 961 (626 to 2,162) | 21 of 45 |
| After | 766 (602 to 870) | 758 (616 to 893) | 760 (605 to 925) | 0 of 45 |

## What remains

With half of a site or more paused, no majority is heard, and the site waits 1.5 s for the membership as before.
