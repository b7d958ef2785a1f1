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

## What remains

The VM is 80% busy before the attack, and 93 to 97% in the seconds in which all 20 sites mine at once. The same attack on 250 servers
(`full-churn.toml`) is dropped in 179 and 208 ms, with 15 times the churn. That points to queueing for cores, not the protocol,
as the cause of the missed 250 ms, but 1,000 servers were not run on more cores to prove it.

**At 15 Gpps P4 is broken, in both runs: 3,145 and 3,050 ms.** The fleet then takes 15 million samples a second, and until a rule
exists each costs about 1.6 us with cold caches, or 24 cores (computed). Once the floods are dropped, the control threads are back
at 19 cores. The fix that I would try is to thin passed samples above about 5,000 a second per server and raise their weights.
It was not built: one sample of weight 56,000 in a 40 ms window reads as 1.4 Mpps, so it needs the detector's whole evaluation first.

An agent with 99,000 rules and 3,000 writes/s holds about 74 MB of private memory, so 1,000 of them do not fit in 64 GiB.
The test fleet has 21,900 rules, and `full-churn.toml` has the rest on a quarter of the servers.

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
