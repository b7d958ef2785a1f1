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

Preparing 1,000 sites of 20 takes 6 s. Scoring 18,000 agents, whose records were copies of the 1,800 below, takes 81 core-seconds and 460 MB.

## The runs

All have 300 sites of 6 real agents on 8-core VMs, five replicas on 4-core VMs, an emulated 200 ms round trip and thinning 1,000. The agents' data was on tmpfs, and the replicas' on disk.
The VMs' traffic crosses tunnels in user space, which count as computing, and their processors differ by up to a factor of 2. Together the runs took 84 core-hours.

| run | commit | agents' cores | result |
| --- | --- | --: | --- |
| 1 | aeced5e, with the first fix of [lapses](lapses.md) | 176 | **Failed** P3 and P4, and 106 writes failed without a fault. The hosts were 95% busy during the attack. 5 lapses |
| 2, upgrade | the same | 176 | Passed. No lapse |
| 3 | e43e177d | 176 | **Failed** P4 at least: one vector took 1.0 / 3.3 / 16.4 s (50% / 90% / last), on hosts that were 94% busy, with 12% stolen |
| 4 | e43e177d | 320 | Passed. No lapse; 0.90% of the floods' packets leaked |
| 5, upgrade | e43e177d | 320 | Passed. No lapse; the slowest propagation took 1.5 s |
| 6 | e43e177d | 320 | Passed. No lapse; 0.65% leaked |

I lost the reports of runs 3 to 5, by releasing the VMs before I had checked the copy. Their rows have what they printed. Run 6 repeated run 4 for its table.
Runs 4 to 6 warned that a few hundred revisions or fewer had no witness. Those of run 6 all came after the run's end, and the scorer now ignores such revisions.
My estimate of 200 cores was wrong: it was the mean demand under attack, with nothing left for the onset or for stolen time.

### Run 6: where the time goes

Times are in ms from the flood's start. The limit is the time to take 100 samples at the busiest site, plus one WAN delay. CPU time is that of the phase's hosts up to its 90%,
and for the first other server that of the replicas' hosts. A server is starved if its host was 85% busy, or had 10% of its time stolen.

| flood | limit | phase | 50% | 90% | 99% | last | computing / network / disk / stolen / waiting, % | the slowest 1% |
| --- | --: | --- | --: | --: | --: | --: | --- | --- |
| syn-flood | 101 | attacked sites | 427 | 974 | 1,421 | 2,110 | 83 / 2 / 0 / 4 / 10 | 18 starved; 8% stolen |
| udp-carpet | 101 | attacked sites | 493 | 974 | 1,385 | 2,003 | 83 / 2 / 0 / 4 / 10 | 18 starved; 7% stolen |
| dns-reflection | 104 | attacked sites | 522 | 972 | 1,553 | 2,270 | 83 / 2 / 0 / 4 / 10 | 18 starved; 9% stolen |
| dns-fragments | 104 | attacked sites | 456 | 919 | 1,542 | 2,029 | 84 / 2 / 0 / 4 / 10 | 18 starved; 10% stolen |
| lone-5x | 120 | attacked sites | 42 | 42 | 42 | 42 | 18 / 0 / 0 / 0 / 82 |  |
|  |  | first other server |  |  |  | 471 | 9 / 1 / 0 / 3 / 86 |  |
|  |  | other sites | 582 | 592 | 604 | 624 | 22 / 1 / 0 / 3 / 73 | 18 starved; 20% stolen |
| lone-50x | 102 | attacked sites | 8 | 11 | 11 | 11 | 22 / 1 / 0 / 1 / 75 |  |
|  |  | first other server |  |  |  | 474 | 11 / 2 / 0 / 4 / 83 |  |
|  |  | other sites | 586 | 595 | 608 | 613 | 25 / 1 / 0 / 4 / 69 | 18 starved; 15% stolen |
| lone-third-killed | 120 | attacked sites | 47 | 48 | 48 | 48 | 26 / 2 / 0 / 4 / 68 |  |
|  |  | first other server |  |  |  | 570 | 9 / 1 / 0 / 9 / 81 |  |
|  |  | other sites | 682 | 689 | 698 | 706 | 23 / 1 / 0 / 4 / 72 | 18 starved; 33% stolen |
| lone-during-attack | 120 | attacked sites | 38 | 39 | 39 | 39 | 35 / 2 / 0 / 4 / 59 |  |
|  |  | first other server |  |  |  | 471 | 10 / 1 / 0 / 4 / 84 |  |
|  |  | other sites | 585 | 597 | 624 | 641 | 39 / 1 / 0 / 4 / 55 | 18 waited; 3% stolen |
| lone-leader-killed | 120 | attacked sites | 51 | 56 | 56 | 56 | 43 / 2 / 0 / 1 / 53 |  |
|  |  | first other server |  |  |  | 1,259 | 10 / 2 / 0 / 6 / 82 |  |
|  |  | other sites | 1,386 | 1,421 | 1,478 | 1,537 | 56 / 2 / 0 / 4 / 38 | 11 starved, 7 waited; 15% stolen |
| lone-at-reconnection | 120 | attacked sites | 52 | 52 | 52 | 52 | 25 / 4 / 0 / 16 / 55 |  |
|  |  | first other server |  |  |  | 582 | 20 / 2 / 0 / 4 / 74 |  |
|  |  | other sites | 694 | 700 | 719 | 736 | 21 / 2 / 0 / 5 / 72 | 12 starved; 30% stolen |

- **A single flood waits for the network.** The hosts were at most 62% busy. Its site drops it within 56 ms. The rule then crosses the WAN five times: to the leader, to the followers and back, to a hub, and to
  the other sites. That is five times the limit. Of five floods without an election, four reached 99% of the servers within the target of 700 ms, and one took 719 ms.
- **The attack waits for cores.** Most sites have less than the threshold of each vector, and all count suspects at once. The hosts were 90% busy up to the 90%, so the last servers' 2.0 to 2.3 s are
  partly an effect of 5.6 agents to a core. An agent at the worst site takes 6.3% of a core normally, 12.1% under attack, and the largest has 75 MB of private memory.
- **The leader's death** cost one election, and 1.5 s to the last server (target 2.6 s). No write to a connected agent failed. The median write took 0.6 s throughout.
- **The 100 sites** were current within 2.1 s of reconnecting (target 3 s).
- **The busiest replica's host** sent 13 to 30 Mbit/s in each 5 s (target 40), and 88 Mbit/s in the worst second.
- Other tenants took 0 to 15% of each host's time, and up to 60% of one second.

### Run 1: too few cores

| flood | limit | phase | 50% | 90% | 99% | last | computing / network / disk / stolen / waiting, % | the slowest 1% |
| --- | --: | --- | --: | --: | --: | --: | --- | --- |
| syn-flood | 101 | attacked sites | 965 | 2,096 | 5,602 | 8,245 | 91 / 2 / 0 / 3 / 4 | 18 starved; 19% stolen |
| lone-5x | 120 | attacked sites | 54 | 56 | 56 | 56 | 55 / 1 / 0 / 1 / 42 |  |
|  |  | first other server |  |  |  | 485 | 9 / 1 / 0 / 3 / 86 |  |
|  |  | other sites | 614 | 677 | 735 | 775 | 45 / 1 / 0 / 5 / 49 | 18 starved; 13% stolen |
| lone-50x | 102 | attacked sites | 29 | 31 | 31 | 31 | 44 / 1 / 0 / 6 / 48 |  |
|  |  | first other server |  |  |  | 481 | 9 / 1 / 0 / 4 / 86 |  |
|  |  | other sites | 607 | 903 | 1,136 | 1,312 | 45 / 1 / 0 / 5 / 49 | 6 starved, 12 waited; 8% stolen |
| lone-during-attack | 120 | attacked sites | 152 | 172 | 172 | 172 | 92 / 2 / 0 / 1 / 6 |  |
|  |  | first other server |  |  |  | 589 | 21 / 3 / 0 / 8 / 67 |  |
|  |  | other sites | 1,498 | 3,007 | 9,767 | 31,598 | 89 / 2 / 0 / 4 / 5 | 18 starved; 31% stolen |
| lone-leader-killed | 120 | attacked sites | 122 | 151 | 151 | 151 | 94 / 1 / 0 / 2 / 3 |  |
|  |  | first other server |  |  |  | 1,435 | 18 / 3 / 0 / 11 / 68 |  |
|  |  | other sites | 2,236 | 3,381 | 10,708 | 27,009 | 88 / 2 / 0 / 4 / 6 | 18 starved; 32% stolen |

The log did not collapse, and P1, P2 and P5 held. But an agent without enough CPU time has no bound on its lag: on a host with 29% stolen, servers fell 32 s behind.
Counting suspects took a third of the control thread, even after every vector was dropped. The tail of `lone-50x` includes about 30 sites on other hosts, in three groups of equal times, which suggests a starved hub.

### Run 2: the upgrade

`scenarios/scale/rolling-upgrade.toml`, at 300 changes/s, restarts the five replicas, and then a third of every site at a time under a flood of 300 Mpps. `upgrade finish` follows at 75 s.

| flood | limit | phase | 50% | 90% | 99% | last | computing / network / disk / stolen / waiting, % | the slowest 1% |
| --- | --: | --- | --: | --: | --: | --: | --- | --- |
| dns-reflection | 104 | attacked sites | 234 | 329 | 483 | 554 | 57 / 2 / 0 / 10 / 31 | 18 starved; 42% stolen |
| lone-old-release | 120 | attacked sites | 63 | 65 | 65 | 65 | 22 / 0 / 0 / 10 / 68 |  |
|  |  | first other server |  |  |  | 400 | 7 / 1 / 1 / 2 / 89 |  |
|  |  | other sites | 508 | 516 | 564 | 585 | 24 / 1 / 0 / 8 / 66 | 18 starved; 55% stolen |
| lone-mixed-agents | 120 | attacked sites | 91 | 95 | 95 | 95 | 90 / 3 / 0 / 0 / 7 |  |
|  |  | first other server |  |  |  | 491 | 16 / 3 / 0 / 3 / 78 |  |
|  |  | other sites | 671 | 733 | 1,289 | 1,974 | 61 / 3 / 0 / 7 / 30 | 17 after a fault, 1 starved; 15% stolen |
| lone-new-release | 120 | attacked sites | 53 | 60 | 60 | 60 | 30 / 1 / 0 / 11 / 57 |  |
|  |  | first other server |  |  |  | 498 | 10 / 2 / 0 / 2 / 86 |  |
|  |  | other sites | 608 | 619 | 658 | 688 | 27 / 2 / 0 / 10 / 61 | 18 starved; 33% stolen |

Hubs add 100 ms at a uniform round trip, and cut the busiest replica's traffic from 97 to 7 Mbit/s.

## 18,000 agents

**The question.** Do 300 sites of 60 real agents keep all five promises in that scenario, and where does their time go? Sites of 6 cannot show rounds of 60 servers beside the rule path,
relays with 59 subscribers, 18,000 writers at the leader, or a directory of that size in the log. On one VM, a server of a site of 60 took 5% of a core with its generator, and 7% under attack.
So the smallest cluster is also the largest available: 250 VMs of 8 cores with 72 agents each, which I expect to be 45% busy, and 65% under attack.

**The answer: not on these VMs.** The rule path held, and the median server had a single flood's rule after 0.65 to 0.77 s. But the run **failed P3 and P4** on a few VMs that had lost 40% or more of their time to other tenants.
P1, P2 and P5 held, and no legitimate packet was dropped. It was one run, of 337c365f with the tunnel, libxdp and label changes (it missed floods of identical packets, which the scenario lacks), with the agents on tmpfs and the replicas on 8-core VMs. It took 232 core-hours.

| flood | limit | phase | 50% | 90% | 99% | last | computing / network / disk / stolen / waiting, % | the slowest 1% |
| --- | --: | --- | --: | --: | --: | --: | --- | --- |
| syn-flood | 101 | attacked sites | 357 | 766 | 1,238 | **6,891** | 60 / 2 / 0 / 16 / 22 | 180 starved; 33% stolen |
| udp-carpet | 101 | attacked sites | 347 | 769 | 1,231 | **7,284** | 60 / 2 / 0 / 16 / 22 | 180 starved; 33% stolen |
| dns-reflection | 104 | attacked sites | 585 | 904 | 1,989 | **9,007** | 61 / 2 / 0 / 16 / 21 | 180 starved; 43% stolen |
| dns-fragments | 104 | attacked sites | 415 | 815 | 1,578 | **6,891** | 61 / 2 / 0 / 16 / 21 | 180 starved; 43% stolen |
| lone-5x | 120 | attacked sites | 166 | 185 | 233 | 233 | 45 / 2 / 0 / 18 / 35 | |
| | | first other server | | | | 607 | 9 / 2 / 0 / 12 / 76 | |
| | | other sites | 766 | 862 | 1,088 | 1,724 | 36 / 2 / 0 / 17 / 45 | 180 starved; 49% stolen |
| lone-50x | 102 | attacked sites | 56 | 61 | 63 | 63 | 64 / 1 / 0 / 3 / 32 | |
| | | first other server | | | | 506 | 9 / 2 / 0 / 11 / 78 | |
| | | other sites | 653 | 749 | 1,024 | 2,051 | 39 / 2 / 0 / 18 / 41 | 132 starved, 48 waited; 38% stolen |
| lone-third-killed | 120 | attacked sites | 81 | 84 | 85 | 85 | 42 / 2 / 0 / 0 / 56 | |
| | | first other server | | | | 614 | 7 / 2 / 0 / 10 / 82 | |
| | | other sites | 773 | 864 | 1,131 | 2,910 | 42 / 2 / 0 / 17 / 40 | 180 starved; 50% stolen |
| lone-during-attack | 120 | attacked sites | 84 | 88 | 95 | 95 | 46 / 1 / 0 / 1 / 52 | |
| | | first other server | | | | 506 | 5 / 1 / 0 / 5 / 88 | |
| | | other sites | 652 | 737 | 1,325 | **9,381** | 48 / 1 / 0 / 15 / 36 | 180 starved; 41% stolen |
| lone-leader-killed | 120 | attacked sites | 75 | 81 | 84 | 84 | 57 / 2 / 0 / 2 / 39 | |
| | | first other server | | | | 1,126 | 10 / 2 / 0 / 11 / 76 | |
| | | other sites | 1,327 | 1,535 | 1,823 | **9,288** | 51 / 1 / 0 / 16 / 32 | 180 starved; 35% stolen |
| lone-at-reconnection | 120 | attacked sites | 76 | 79 | 81 | 81 | 44 / 2 / 0 / 0 / 54 | |
| | | first other server | | | | 544 | 18 / 2 / 0 / 12 / 68 | |
| | | other sites | 688 | 735 | 5,565 | **14,769** | 32 / 2 / 0 / 20 / 45 | 123 after the cut; 35% stolen |

- **The log had room.** The leader's death cost one election, and no write failed then. The median write took 0.65 s throughout. The leader's VM used about one core of eight, and the busiest replica's sent 13 to 36 Mbit/s.
- **My estimate left out stolen time.** The agents' VMs computed for 33 to 43% of the time before the attack and 46 to 59% during it, as expected. But other tenants took 13% of the median VM, 36% or more of a tenth of them, and up to 52%.
- **The tail is a few VMs.** The report lists 30 of about 300 violations, and they name three VMs. The worst computed for 49% of the run, lost 45%, and was idle for 3%. Its agents fell up to 14 s behind, and 32 of their writes failed without a fault.
- **Catching up is slow at this density.** After the cut, 60 servers of a site apply 25,000 changes each on 7 cores: 2.9 s at the median and 6.6 s at the 99th percentile, against a target of 3 s.
- **Three lapses** had a [new cause](lapses.md#a-third-cause-at-18000-servers), which is partly fixed.
- 2,183 times, an agent took late datagrams for lost ones, and reduced their size. That is not traced.
- The scorer took 12 s on 8 cores, for 989 MB of records.

## The final code

1. **Does the upgrade from 0.3.0 still keep the promises?** Since its last run, `upgrade finish` also moves the directory into the log, and starts stepwise lists and one notification for each flood. That needs 300 sites, but not 60 servers in each: 300 x 6 on 40 VMs.
2. **Do 18,000 agents keep the promises if no VM gets more agents than it can run?** The agents now [put a round ahead of a backlog](starved-agents.md). Each VM first runs one site for 15 s, and gets a weight from its share of busy and stolen time.
   The scenario is unchanged, and so is the cluster: 250 VMs of 8 cores for the agents.

### The upgrade

The first run, of e92ebfe5, kept all five promises but **failed**: 149 writes got 503 without a fault, of 22,200. The ten that the report lists all went through agents of 0.3.0.
The new leader was on a 4-core VM that lost 48% of its time, and the agents of 0.3.0 still took their 600 uncompressed streams from it, about 100 Mbit/s.
The VM's tunnel levelled off at 124 Mbit/s. The median write took 1.1 to 1.9 s instead of 0.5 s, until two thirds of the agents were upgraded.
That leaves a question: was it the VM, or does a new leader serve old agents worse than an old one? The second run gives the replicas 8 cores, as the run of 18,000 does.

That run, of e408c9b9, **passed**, with no lapse and no unexplained write. A new leader took 0.48 s for the median write of the old agents, as the old one had, and sent the same 95 Mbit/s. So it was the VM.
An upgrade does need 0.3.0's bandwidth until the agents are done: the leader's fell from 95 to 15 Mbit/s with them, and to 4 after `upgrade finish`.

| flood | phase | 50% | 90% | 99% | last | computing / network / disk / stolen / waiting, % |
| --- | --- | --: | --: | --: | --: | --- |
| dns-reflection | attacked sites | 207 | 250 | 498 | 836 | 35 / 2 / 0 / 17 / 47 |
| lone-old-release | other sites | 561 | 590 | 743 | 824 | 15 / 1 / 0 / 16 / 67 |
| lone-mixed-replicas | other sites | 529 | 537 | 596 | 728 | 18 / 1 / 0 / 12 / 69 |
| lone-mixed-agents | other sites | 516 | 614 | 651 | 1,107 | 18 / 2 / 0 / 7 / 73 |
| lone-new-release | other sites | 606 | 611 | 630 | 672 | 13 / 1 / 0 / 6 / 80 |

The first cluster also ran `full-size.toml` at 300 x 6, which passed with no lapse. Single floods reached 99% in 647 to 699 ms, and in 1.3 s as the leader died. The attack took 0.37, 0.69 and 2.0 s (50%, 90%, last).
Both clusters together took 55 core-hours.

### 18,000 agents again

**The answer is still no.** The run, of dcc90cd7, **failed P3 and P4**, and 2 writes failed without a fault. P1, P2 and P5 held, and no legitimate or allowlisted packet was dropped. It took 278 core-hours.
The VMs had 55 to 78 agents each, and the replicas ran on the five VMs that had lost the least time.

| flood | limit | phase | 50% | 90% | 99% | last | computing / network / disk / stolen / waiting, % | the slowest 1% |
| --- | --: | --- | --: | --: | --: | --: | --- | --- |
| syn-flood | 101 | attacked sites | 319 | 621 | 991 | **5,535** | 63 / 2 / 0 / 11 / 24 | 180 starved; 37% stolen |
| udp-carpet | 101 | attacked sites | 317 | 572 | 918 | **5,898** | 62 / 2 / 0 / 11 / 24 | 166 starved, 14 waited; 32% stolen |
| dns-reflection | 104 | attacked sites | 528 | 785 | 1,249 | **5,535** | 64 / 2 / 0 / 11 / 23 | 180 starved; 35% stolen |
| dns-fragments | 104 | attacked sites | 385 | 626 | 1,173 | **5,940** | 63 / 2 / 0 / 11 / 24 | 180 starved; 40% stolen |
| lone-5x | 120 | attacked sites | 79 | 83 | 85 | 85 | 38 / 2 / 0 / 0 / 60 | |
| | | first other server | | | | 589 | 5 / 1 / 0 / 0 / 93 | |
| | | other sites | 719 | 749 | 889 | 2,402 | 35 / 1 / 0 / 8 / 55 | 166 starved, 14 waited; 42% stolen |
| lone-50x | 102 | attacked sites | 153 | 170 | 276 | 276 | 38 / 3 / 0 / 26 / 33 | |
| | | first other server | | | | 691 | 4 / 1 / 0 / 0 / 95 | |
| | | other sites | 817 | 842 | 1,000 | 1,684 | 37 / 1 / 0 / 8 / 54 | 173 starved, 7 waited; 45% stolen |
| lone-third-killed | 120 | attacked sites | 97 | 102 | 116 | 116 | 59 / 2 / 0 / 8 / 31 | |
| | | first other server | | | | 591 | 4 / 1 / 0 / 0 / 95 | |
| | | other sites | 717 | 742 | 839 | 1,731 | 38 / 1 / 0 / 9 / 52 | 118 starved, 62 waited; 35% stolen |
| lone-during-attack | 120 | attacked sites | 70 | 74 | 77 | 77 | 59 / 2 / 0 / 1 / 38 | |
| | | first other server | | | | 492 | 4 / 1 / 0 / 1 / 95 | |
| | | other sites | 624 | 701 | 1,009 | 3,101 | 47 / 1 / 0 / 11 / 40 | 180 starved; 47% stolen |
| lone-leader-killed | 120 | attacked sites | 160 | 169 | 174 | 174 | 48 / 3 / 0 / 17 / 32 | |
| | | first other server | | | | 1,077 | 6 / 1 / 0 / 1 / 92 | |
| | | other sites | 1,241 | 1,317 | 1,656 | 3,500 | 53 / 2 / 0 / 10 / 36 | 176 starved, 4 waited; 44% stolen |
| lone-at-reconnection | 120 | attacked sites | 65 | 67 | 68 | 68 | 56 / 4 / 0 / 0 / 40 | |
| | | first other server | | | | 605 | 24 / 2 / 0 / 1 / 73 | |
| | | other sites: the 11,990 servers that the scorer timed | 738 | 786 | 840 | **12,086** | 28 / 1 / 0 / 6 / 64 | 50 after the cut, 57 starved, 14 waited |

- **The tail is shorter, but the VMs were also better.** Other tenants took 5% of the median VM instead of 13%, and 25% or more of a tenth instead of 36%. So this run does not show what the changes to the agent gained.
- **The 18 violations that the report lists are on four VMs.** P3 failed on two that lost 49% and 39% of the whole run. P4 failed on two that had lost only 3 and 5% in the calibration, and then 69 and 71% of their worst second.
- **My weights were too mild.** They followed the busy time, which saturates: a VM that lost 57% in the calibration still got 56 agents. I corrected that to 22 to 80 agents a VM, but my command that prepared it failed, and the run used the first weights.
  The corrected ones might have saved P3. They would have left the two VMs of P4 as they were.
- **The log had room.** The leader's death cost one election, and no write failed then. The busiest replica's VM sent 13 to 40 Mbit/s.
- **Catching up** after the cut took 2.4 s at the median, 4.6 s at p99 and 11.9 s at worst. 345 writes failed meanwhile.
- **29 lapses**, of 12 to 816 ms, were all at the two sites that failed P4, 4 to 6 s into the attack. In each, a local rule was withdrawn while the site held the global one. That is not traced.
- Agents still reduced their datagrams 687 times without cause, against 2,183.

## What stands in the way

The hosts. An agent needs about 5% of a core under churn and attack, so 18,000 need half of the 2,000 cores that one cluster can have, and single VMs lose over half of theirs without notice.
The agents of such a VM [cannot keep the deadlines](starved-agents.md#what-stands-in-the-way). Passing needs twice the cores, or agents that cost half as much. For 99% of the servers, a single flood's
840 to 1,010 ms are five WAN delays, 70 to 280 ms at the first site, and the wait for a core.
