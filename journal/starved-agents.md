# Agents that wait for a core

## Problem

The first run of 18,000 agents [failed](full-size.md) on VMs that had lost 40% of their time to other tenants. Their agents fell 14 s behind, and took 9 s to drop a flood.
A server under a real flood is short of CPU time too, so the agent should then put the main job first.

**Method.** One site of 60 ran the churn and the attack of `scenarios/scale/full-size.toml`, pinned to 3 or 5 cores of a busy 32-core VM. A second site took the writes.
An agent and its generator needed 7.4% of a core there, and about 11% under attack. So 5 cores are three quarters of the demand, and 3 cores under half.
At 3 cores, the rule stream took 56% of the time: 20% in the control thread, 29% in the enforcer and 7% in the harness's records.

## Changes

| cause | change |
| --- | --- |
| Before a timeout, the control thread handled up to 256 queued frames of the log without reading the site's socket or writing to its subscribers. With 2% of a core, that can take 10 s (computed) | The backlog pauses for both after 2 ms |
| An enforcer that was behind still copied and published the filter's pages for each batch | It merges queued batches, up to 2,048 changes |
| A server that misses two rounds is asked for small datagrams at once. A slow one reads that request after it has answered, and took it for loss. 1,054 of the run's 2,183 false alarms were on the tenth of the VMs with the most stolen time, and none on the tenth with the least | A round in which the server's own timers were late is no evidence, [if a full datagram has arrived](bugs/busy-servers-missed-small-mtu.md) |
| The budget of datagrams samples the combiner's retransmissions, and slow servers seldom combine. With every server descheduled in simulation, 8 of 12 seeds exceeded the idle limit, by up to 16% | A delayed combiner adds one datagram. 2 of 16 seeds exceed it, by up to 2% |

| the attack, until the last server drops it | before | with the first three changes |
| --- | --- | --- |
| 5 cores, one run each | 1.0 s | 0.5 s |
| 3 cores | 5.2, 7.1 and 19.8 s | 7.9 and 2.5 s |

The VM's load varied between these runs, and the changes were not measured one at a time. The pinned site did not repeat the false alarm, so only a unit test shows that fix.

## What stands in the way

With under half of their demand, agents still miss the deadlines. Each hop of a round then waits over 100 ms for a core, and 10 ms of mining take half a second.
The stream's cost has [no large part](rule-store.md#why-12-is-out-of-reach) that could be left out while behind. Verifying only the last signature of a backlog would save 5%, and was not built.

## Wrong guesses

- I took the small datagrams for a feedback loop. In simulation they add little, because the budget then slows the rounds.
- Limiting a delayed server's rounds to the nominal pace hardly changed the chatter: the fastest server starts each round.
