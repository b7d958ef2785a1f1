# 1,000 agents on 32 cores

## The problem

The test fleet puts 31 agents on each core of one VM (AMD EPYC), so an agent and its generator get 3.2% of a core.
The first run collapsed: some servers never dropped the flood, the log had no stable leader, and revisions lagged by up to 68 s.
`vmstat` showed no idle time and over 1,200 runnable threads.

I had guessed that generating packets would be the cost, and that thinning would remove it. It was not. With 1,000 processes the
caches are cold at every wake-up: a packet thread that generated five packets took 60 us. Per-thread `schedstat` counts showed
that the cost follows wake-ups.

## Steps

Cores used by all 1,000 agents before the attack, with 200 writes/s and 10,000 preloaded rules (20,000 from the third row).
Each row is one run, except the last, which is two.

| version | packet threads | control threads | storage, enforcer, API | worst site time-to-drop at 2 Gpps |
| --- | --- | --- | --- | --- |
| Full mesh, packets every 5 ms | saturated | 14.8 with no traffic at all | saturated | never |
| Combiners | 10.5 | 13.7 | 6.1 | 3,108 ms |
| Packets every 24 ms with cached rates; at most 20 log batches/s; a batch applied on the thread that stored it; P-256 for P-384; the fast filter | 3.6 | 19.2 | 3.7 | 1,054 ms |
| The detector's fixes for false rules | not kept | not kept | not kept | 951 and 990 ms |

The third row's changes were measured together, so only the columns separate them. The control threads rose, probably because
they were no longer starved: from 83 to 121 wake-ups a second. The longer packet interval adds up to 24 ms to every time-to-drop.

The overloaded runs showed two more things. When the leader was killed, P-384 handshakes took 15% of the machine. And a detector whose
rounds were late cut floods into 12,705 narrow rules on random fields, which then swamped the log.

At that point the VM was 80% busy before the attack, and at 15 Gpps P4 broke in both runs: 3,145 and 3,050 ms.

## The second pass

These runs had a newer CPU (family 26), on which the unchanged code kept P4, so compare them only with the first row. Cores are those of all agents before the attack.
A run marked * was profiled during the flood's start, which added load.

| version | control threads: cores, runs/s each | storage threads | worst site at 15 Gpps | at 2 Gpps |
| --- | --- | --- | --- | --- |
| 90acb0f | not kept | not kept | 1,594 ms | not run |
| [Subsampling](subsampling.md), a timerfd, results sent first | 13.6, 92 | 2.6 | 825 ms | not run |
| Plus the signed stream and the filter's planned tables | 14.7, 90 | 3.1 | **4,743 ms*, P4 broken** | not run |
| Plus 100 ms log batches, delayed filter rebuilds, fewer timers | 12.5, 73 | 2.3 | 1,215 ms | 974 ms* |
| b483bfb: plus a MAC for the signature, smaller mining buffers, repeated proposals | 11.6, 74 | 2.2 | 1,215 and 690 ms | 811 ms |

Two runs of one version differ by nearly 2 times, so only the CPU columns rank the last rows. What the profiles of the flood's first 1.5 s showed:

- In the third row, the floods' rules made all 1,000 filters plan new tables at once, which took 31% of the VM and held it at 100% for 4 s. Connected sites took up to 2.5 s. The 4.7 s was
  one vector at the cut-off site, which had dropped the others in 579 ms. It did not recur in five later runs, and `cpu-starvation.md` has the causes found later.
- Verifying signatures took 14% of the control threads, examining foreign rules 11%, and mining 9 to 17%.
- From reading the code: a miner that waits for a core contributes to a round that has ended, and its proposal was lost. It is now repeated for 0.5 s. A test shows the repeat; these runs show no gain from it.

I had expected subsampling to bring 15 Gpps under 500 ms. It brought it near 2 Gpps, and both remain slow.

## What remains

The VM is 45 to 70% busy before the attack and over 90% at its start. Even at 55%, control threads spend seven times as long waiting for a core as running, presumably because a log batch
wakes all 1,000 at once. The same 2 Gpps on 250 servers (`full-churn.toml`) is dropped in 163 ms, with 15 times the churn. That points to queueing for cores, not the protocol,
and a run on 96 cores confirmed it (`many-machines.md`).

With 99,000 rules and 3,000 writes/s an agent takes about 4.5% of a core, so 1,000 of them need 45 cores (computed). The test fleet has 21,900 rules, and `full-churn.toml` has
the rest on a quarter of the servers.

## The soak

`soak.toml` ran for 30 minutes on an 8-core machine whose cores other work saturated for 93% of that time, on a build from before the fast
filter and the detector's fixes. It had 60 flood pulses, 59 faults and 269,149 saved writes, and broke no promise. The largest node in each 200 s:

| from | 0 s | 200 | 400 | 600 | 800 | 1,000 | 1,200 | 1,400 | 1,600 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| agent, MB | 39.8 | 49.3 | 55.1 | 56.6 | 56.7 | 55.8 | 56.6 | 57.8 | 58.7 |
| replica, MB | 32.1 | 36.4 | 40.0 | 37.7 | 38.9 | 41.4 | 44.7 | 46.3 | 47.4 |
| agent, descriptors | 84 | 159 | 93 | 51 | 77 | 97 | 153 | 157 | 168 |
| replica, descriptors | 50 | 48 | 49 | 48 | 49 | 48 | 49 | 49 | 49 |

Disks stayed at 2.2 MB per agent and at most 1.7 MB per replica. The agent's memory levels off at 600 s, when its buffer of 120,000 events should be
full, and then gains 2 MB. The replica's memory was still rising, so **this run does not show that it is flat**. Replicas keep a bounded history that
is sized for 15 minutes of 20 times this churn, which would explain it, but I did not confirm that. Nor did I trace the peaks in an agent's descriptors;
churn requests that wait 9 s at a cut-off site would account for about 110.

One wrong guess: I spaced the pulses so that each would need a new rule. Repeated pulses lengthen the TTL, so after the fifth pulse of
each flood its rule outlasted the gaps, and only the first third of the soak exercised detection.

A second run, at 14112bb, had 269,526 saved writes and broke no promise:

| from | 0 s | 200 | 400 | 600 | 800 | 1,000 | 1,200 | 1,400 | 1,600 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| agent, MB | 36.2 | 41.7 | 41.5 | 42.0 | 41.6 | 41.6 | 39.9 | 39.9 | 42.5 |
| replica, MB | 32.9 | 36.7 | 35.7 | 36.3 | 34.0 | 34.7 | 38.2 | 40.4 | 41.1 |
| agent, descriptors | 70 | 166 | 71 | 71 | 69 | 72 | 163 | 165 | 139 |

The agent is flat, and its descriptors return after a peak. The largest replica is flat for 20 minutes and then gains 6 MB, so this run does not settle that either.

## Saturated workers

After the filter and the generator became faster, `saturated-workers.toml` gave 103 ms, but its threads generated every packet: it no longer saturated them. With its flood doubled they generate 51 to 57%,
and the second flood took 339 and 199 ms. The control thread has the same priority as the workers; raising it was not tried.
