# The main job on many hosts

## The question

One 32-core VM holds about 1,000 idle agents, or 250 at the target's churn, so it cannot show 300 sites of real agents. Release 0.3.0 collapsed there: after
one leader kill, 49 to 87% of writes failed for 40 s. The rule path has since been rebuilt around hubs, but measured only with stand-ins for the sites.

1. Do 300 sites of 6 real agents keep all five promises in `scenarios/scale/full-size.toml`: 2 Gpps, 3,000 changes/s and three faults?
2. Where does the time-to-drop go, and why are the last servers last?
3. Does a rolling upgrade from 0.3.0 keep the promises at that size?

Six servers a site keep every WAN connection and the whole attack, with a tenth of the agents. At about 10% of a core for each agent under attack, the smallest cluster has about 200 cores.

## The harness

| problem | choice | what else was considered |
| --- | --- | --- |
| Full records take 80 kB/s per agent, or 140 GB for 18,000 (computed) | Each agent folds a batch of churn revisions into one digest, and 12 witnesses record everything. An agent's file has 41 kB after 100 s | Scoring on each host needs the fleet's commit times first, and its result for a site is as large as these records. Expanding the digests again would have left the checkers unchanged, but costs 5 billion events |
| A digest must find what a record finds | It sums a hash of each revision with its change, so it compares with a prefix sum over the witnesses' log. A run ends at any gap. Rules that can match a flow are never folded | `score/tests/reduced.rs` alters, skips and repeats each revision in turn, and plants eight other faults. A real agent that was paused for 6 s outside the scenario broke P3 |
| A fixed start time came 12 to 27 s before the preload ended | The first host runs a barrier: replicas and preload, then the agents, then time 0. That took 27 s | |
| The VMs' clocks agree only to tens of milliseconds | The barrier's polls measure each offset, to 1.1 ms or better at the start | |
| Packet threads woke 125 times a second | They wake 40 times, and faster only in a flow's first second. With recording, they take 0.6% of a core | Generating inside the agent's own wake-ups needs a hook in the control thread, and would count the generator as the agent's cost. The profile is flat: no function has over 6% of the thread |

Preparing 1,000 sites of 20 takes 6 s. Scoring 18,000 agents, whose records were copies of the 1,800 below, takes 81 core-seconds and 460 MB. No run of 18,000 real agents has used this harness.
