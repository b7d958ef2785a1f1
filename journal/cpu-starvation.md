# Detection without idle cores

## The problem

One run of 1,000 agents on 32 cores broke P4: one vector at the cut-off site took 4.7 s (`test-fleet.md`). A flood can saturate real servers too.

To reproduce it, that site's traffic (50 servers, four vectors, 616 Mpps) ran as a fleet of its own under `taskset` on one core, with busy loops on that core for 6 s from the flood's start.
The first three runs, with 1, 4 and 9 loops, took 1.0, 1.2 and 5.2 s. The round logs (`RUST_LOG=flooddrop_site=debug`) and the rules showed two causes.

**Rounds outran the miner.** A combiner waits at most 60 ms, and a miner that shares its core needs several hundred. So each periodic round ended without the proposal, with as few as
15 of 50 contributors. It elected one more miner, and took CPU time from the first. A proposal was repeated for only 0.5 s from the start of its mining. In the slow run, the first query reached a merge after 11 rounds.

**A late flood entered its own baseline.** Samples joined the baseline after 1 s. From then on the flood's own samples contradicted its candidate, and came back as counterexamples. The UDP flood shares its
region with QUIC, and got a rule no wider than its samples, such as `src_port 2698-64622`, which needed two more. That fits the original failure: one vector, at the only site that no other site's rule could help.
Its logs were not kept, so this is an inference.

## Options

The second cause reproduces in virtual time. Rounds until 99% of that flood is dropped, in the detector's test site:

| duration of a round, ms | 400 | 520 | 600 | 800 | 1,020 | 1,100 | 1,400 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Lag of 1 s | 3 | 5 | 5 | 5 | 5 | 5 | 7 |
| Mining ignores anomalous samples younger than 4 s | 3 | 9 | 8 | 8 | 9 | 5 | 7 |
| Mining and counting do | 3 | 5 | 8 | 8 | 12 | 5 | 8 |
| **Lag of 3 s** (at most a fifth of the history) | 3 | 3 | 3 | 3 | 3 | 3 | 7 |

I had expected the anomaly flag to do it. It was worse, presumably because the few unflagged flood samples no longer form an episode.

For the first cause, the other servers now **postpone the periodic round** while a new flood is being mined, by four times the last round's duration. The miner starts it when it has finished, and repeats a lost proposal for 2 s.
Not built: longer timeouts, which would also slow every takeover after a crash; a pause after every slow round, which would delay the round that first sees a flood; and a higher priority for the
control thread, which needs a privilege and does nothing among agents that share cores.

## Result

The slowest of the four vectors with 12 busy loops, on 12 VMs that each ran the three versions side by side:

| version | median | within 3 s | not dropped in 7 s |
| --- | --- | --- | --- |
| Before | over 7 s | 5 of 12 | 7 |
| Postponement, and repeats for 2 s | 3.5 s | 6 | 1 |
| Those and the lag of 3 s | 2.0 s | 8 | 1 |

Postponement alone dropped the other three vectors within 3 s in 10 runs, against 5. **P4 can still break** at this load, which leaves the agents a part of one core.

## The cost of a flood's onset

Shares of the 32-core VM in the first 0.55 s of 15 Gpps on 1,000 agents, when it was 5% idle:

| work | share |
| --- | --- |
| Generating and classifying packets, and recording events (the testbed) | 17% |
| Page faults of the control threads, 8% of the VM in copies | 13% |
| Scoring samples | 10% |
| Counting candidates | 7% |
| Mining | 1% |

I had taken mining for the load. It is only the step that suffers most. The copies were probably the history's reservoir, which doubles after 20.5 s, just as this scenario's attack starts; it is now reserved at once.
A rule's evidence took four scans of the recent samples and now takes one, and a combiner no longer sorts its headers for each contribution. Those three were not measured by themselves.

With all changes but the reservoir's, the median site took 440 and 449 ms in two runs, against 550 ms in one before. The worst took 850 and 623 ms, against 730. At 4fb5704, with the
reservoir and later detector changes, one run had 294 and 506 ms. `many-machines.md` has the run with more cores.
