# Figures of the fourth release

These are the runs behind `docs/performance.md`, with some columns and rows left out. Each batch had a fresh VM with 32 AMD EPYC cores (family 25, Linux 6.18) and a release build.
*Steal* is the time that the VM's cores waited for their host, summed over the cores. Commands are arguments of `benchmarks/run`. Bold figures miss their targets.

## Targets

| area | target | measured | result |
| --- | --- | --- | --- |
| Rule path | 99% of servers in 700 ms at p99; 600 on the map | 636; 485; 656 at 1,000 sites | Met |
| Rule path | 700 ms at tenfold overload; on 20 Mbit/s; during an import | 743; 992; 1,207 | **Missed** |
| Rule path | 2.6 s as the leader dies, with one election and no failed write | 1,527 ms, one, none | Met |
| Rule path | 1.2, 1.7 and 2.5 s as a third of a site, a hub or a region dies | 1,138, 976 and 1,291 ms | Met; **missed** on a contended host |
| Rule path | Current 3 s after reconnecting, and 4 s after an empty start | 2,193 and 3,841 ms | Met; **missed** on a contended host |
| Rule path | 40 Mbit/s from a replica at 100 to 1,000 sites | 12.5 to 17.8 | Met |
| Rule path | Normal 5 s after an overload | 0.7 s; 4.4 s on 20 Mbit/s | Met |
| Rule path | 18,000 agents keep every promise | See [full-size.md](full-size.md) | Not measured here |
| Saturation | A site's rule in 250 ms; an operator's in 1 s | Medians of 26 to 99 ms, worst 275; at most 40 ms | **Missed in 1 of 30 trials**; met |
| Saturation | 99% of requests on time | 99.4 to 99.9 in 30 trials | Met |
| Saturation | 99% of known clients on time | 98.5 on one server, 99.6 on three | **Missed** on one server |
| Saturation | Nothing shed up to 90% load | 0 packets of a crowd | Met for crowds |
| Saturation | A crowd within 2 points of no defense | Up to 2.6 points below on one server, and 18 on three; one trial each | **Missed** |
| Saturation | No allowlisted packet shed; the challenge within 2 points |  | Not measured here |
| Fast path | 65, 80, 60 and 30 ns for a stateful drop, a challenge, a pass and a stateless drop | 69, 96, 92 and 40 | **Missed** |
| Time-to-drop | 5x: median 25 ms, p99 50 | 30 and 67 | **Missed** |
| Time-to-drop | 50x and 300x: 15 and 35 | 20 and 36; 19 and 31 | **Missed**, except p99 at 300x |
| Time-to-drop | A third just killed: 30 and 80 | 32 and 78 | Median **missed** |
| Time-to-drop | Other sites: 175 and 250 | 136 and 236 | Met |
| Time-to-drop | Pulses of 250 ms and 2 s leak under 10% and 1.25% | 7.64% and 0.85% | Met |
| Time-to-drop | The kernel filter within 10 ms of those targets | 27 and 40 at 5x; 24 and 35 at 50x | Met, over 30 floods each |
| Time-to-drop | Idle chatter no higher than 0.3.0's, and flat | 45, 48 and 50 per server; 0.3.0 had 47 and 50 at 15 and 60 servers | Met |
| Detection | No worse verdict; bursts; many victims; reaction test; held-out cases | See the [verdicts](../docs/performance.md#verdicts), [many-victims.md](many-victims.md) and [reaction-test.md](reaction-test.md) | Not measured here |
| Agent | Idle: 0.45% and 25 wake-ups/s | 0.87% and 20; with the kernel filter, 1.92% and 71 | **Missed**, except the 20 |
| Agent | 1.2% under churn; 1.2% added by an attack | 3.4 to 4.8%; 1.8 to 2.2% | **Missed** |
| Agent | 32 MB with 100,000 rules | 35.4 (operator's), 55.4 (automatic) | **Missed** |
| Agent | 80 bytes per change | 60 (operator's), 104 (automatic) | **Missed** for automatic rules |
| Agent | A million rules: 180 MB; start in 1.5 s | 179; 1.49 s from a snapshot, 1.59 s from records | Met; **missed** from records |
| Agent | The filter as fast as in 0.3.0 | 0.95 to 1.53 times its rate, on another VM | Met in 10 of 12 cases; the others are within 5% |
| Agent | 1,000 agents pass 3 of 3 runs on idle cores | 2 of 2 with under 1% steal; a third failed with 27% | **Not shown** |
| Operator | `top` in 2 s and a report in 5 s at 300 sites | 1.56 s; 1.15 s | Met |
| Operator | A large set adds at most 150 ns | Kernel: 103 (IPv4), 248 (IPv6). In memory: 152 and 361 | **Missed**, except IPv4 in the kernel |
| Operator | One rule stops a name or a signature; browser tests | These are tests | Not measured here |

## Final pass

The first batch ran 31228fff, one command at a time.

`early-rounds --floods 90 --cases 5x,50x,300x` (299 s, steal 119 s), `--floods 60 --jobs 3` for the next three (157 s, steal 1 s), and `--floods 30 --data-plane xdp` (81 s, no steal). With under 100 floods, p99 is the worst. One 5x flood took 0 ms.

| case | floods | median, ms | p99, ms | leaked, % |
| --- | --- | --- | --- | --- |
| 5x | 90 | **30** | **67** | 9.62 |
| 50x | 90 | **20** | **36** | 6.47 |
| 300x | 90 | **19** | 31 | 6.02 |
| third_killed | 60 | **32** | 78 | 8.35 |
| pulses_250ms | 60 | 20 | 39 | 7.64 |
| pulses_2s | 60 | 17 | 33 | 0.85 |
| 5x_xdp | 30 | 27 | 40 | 8.38 |
| 50x_xdp | 30 | 24 | 35 | 7.21 |

`time-to-drop --floods 9 --jobs 3` (184 s, steal 3 s). No case had collateral.

| case | site, ms | fleet, ms | targets |
| --- | --- | --- | --- |
| 5x | 51 (25-77) | 463 (351-486) | 250/750 |
| 50x | 22 (16-27) | 434 (327-441) | 250/750 |
| third_killed | 54 (36-283) | 459 (357-697) | 500/1000 |
| third_paused | 40 (32-42) | 457 (343-730) | 500/1000 |
| role_holders_killed | 60 (54-197) | 466 (350-607) | 500/1000 |
| role_holders_paused | 43 (40-139) | 652 (553-760) | 500/1000 |
| loss | 107 (93-265) | 508 (396-601) | 500/1000 |
| 2x | 73 (62-95) | 477 (387-495) | 1000/1500 |
| 1x | 149 (107-395) | 529 (440-803) | 3000/3500 |
| ramp | 0 (0-0) | 146 (0-316) | 3000/3500 |
| no_baseline | 183 (52-1115) | 500 (462-1484) | 3000/3500 |
| ten_vectors | 95 (51-116) | 406 (359-428) | 3000/3500 |
| leader_killed | 62 (27-76) | 1048 (979-1061) | 250/5000 |
| churn | 57 (23-214) | 456 (367-553) | 250/750 |

`rule-log-overload` ran twice. The host took 23% of the first run (652 s, steal 4,773 s), and 20% of the trials on the map. Nine trials that missed were repeated at 7b79551a (331 s, steal 10 s).
`ms` is the repeat where there is one, and the first run otherwise. Steal was not recorded for each trial. No repeat had a failed write.

| trial | ms | target | busiest replica, Mbit/s | first run, if repeated | other |
| --- | --- | --- | --- | --- | --- |
| steady | 636 | 700 | 14.3 |  |  |
| steady-map | 485 | 600 | 15.2 |  |  |
| sites-100 | 663 | 700 | 12.5 |  |  |
| sites-1000 | 656 | 700 | 17.8 | **never**; 70% of urgent writes failed |  |
| kill-leader | 1527 | 2600 | 13.9 |  | One election, and no failed write |
| overload | **743** | 700 | 26.3 | **759** | Normal after 723 ms; 73% of routine writes refused |
| overload-slow-link | **992** | 700 | 14.1 |  | Normal after 4,398 ms |
| cpu-shortage |  |  | 21.1 |  | p99 10.5 s; **2.55%** of urgent writes failed; **never** normal |
| import | **1207** | 700 | 24.1 | **1514**; the import failed | Imported in 15.5 s |
| third-of-site | 1138 | 1200 | 14.3 | **1321** |  |
| hub | 976 | 1700 | 14.0 | **3178**; 5% of routine writes failed |  |
| hub-map | 972 | 1700 | 15.2 |  |  |
| all-hubs | 2798 | 5000 | 17.6 | **10001**; 0.5% of urgent writes failed |  |
| region | 1291 | 2500 | 11.1 | **2518** |  |
| reconnect | 2193 | 3000 | 8.79 | **4738**; 3% of routine writes failed |  |
| empty-start | 3841 | 4000 | 18.3 | **11254** |  |

Three runs of `flooddrop run scenarios/scale/test-fleet-2gpps.toml`, each of 85 to 89 s:

| steal, s | result | propagation p99 and worst, ms | writes saved | failed |
| --- | --- | --- | --- | --- |
| 756 | **P3 and P4 broken** | 1610, 4005 | 4212 | 7708 |
| 2 | Pass; 1.45% leaked | 1041, 1757 | 11792 | 193 |
| 7 | Pass; 1.67% leaked | 1097, 1623 | 11820 | 202 |

The rest ran 7b79551a. To save time, several commands ran at once on separate cores, where they share the cache and the memory bus. Steal was at most 1 s each, unless it is given.

`saturation`, in groups of 6 cores, three trials each. The operator's rule took 4 to 40 ms.

| case | site's rule, ms | on time, % | known, % |
| --- | --- | --- | --- |
| one server: UDP at a closed port | 31 (20-76) | 99.7 (99.7-99.7) | 99.7 (99.7-99.7) |
| one server: UDP at an open port | 48 (31-51) | 99.7 (99.7-99.7) | 99.8 (99.7-99.8) |
| one server: ACK | 32 (30-32) | 99.7 (99.7-99.7) | 99.7 (99.7-99.7) |
| one server: bare SYN | 38 (22-39) | 99.6 (99.5-99.6) | 99.6 (99.6-99.7) |
| one server: pulses of 50 ms | 26 (23-48) | 99.5 (99.4-99.6) | 99.7 (99.6-99.7) |
| one server: copies of queries and an operator | never (never-never) | 81.0 (80.9-81.3) | **98.5 (98.5-98.7), 3 under** |
| three servers: UDP at a closed port | 99 (46-120) | 99.6 (99.6-99.8) | 99.6 (99.6-99.7) |
| three servers: UDP at an open port | 92 (82-110) | 99.6 (99.6-99.6) | 99.8 (99.8-99.8) |
| three servers: ACK | 91 (59-113) | 99.6 (99.6-99.7) | 99.6 (99.5-99.7) |
| three servers: bare SYN | **92 (56-275), 1 over** | 99.5 (99.4-99.9) | 99.5 (99.5-99.9) |
| three servers: pulses of 50 ms | 55 (51-55) | 99.4 (99.4-99.5) | 99.6 (99.6-99.6) |
| three servers: copies of queries and an operator | never (never-never) | 84.8 (84.7-85.8) | 99.6 (99.5-99.6) |

`saturation --cases crowd --repetitions 1`, and the same `--without-defense`: the percentage of the crowd on time. Nothing was shed, and no rule was made. The cause of the gap was not traced.

| load | one server | without defense | three servers | without defense |
| --- | --- | --- | --- | --- |
| 90% | 100 | 100 | **96.0** | 100 |
| 100% | **66.5** | 69.1 | **68.4** | 77.2 |
| 125% | 30.4 | 32.2 | **25.0** | 43.1 |
| 200% | 9.50 | 9.49 | Not run | 16.4 |

`hints --floods 20 --jobs 2`, on 20 cores:

| case | median, ms | p99, ms | worst, ms |
| --- | --- | --- | --- |
| leader | 135 | 236 | 311 |
| no_leader | 136 | 234 | 349 |

`detection --floods 10`, on 6 cores:

| case | flooddrop | peer | advantage |
| --- | --- | --- | --- |
| latency_1.5x, ms | 72.0 (33.5-122) | 1025 (701-1450) | 14.2 |
| latency_5x, ms | 48.8 (21.3-56.9) | 722 (384-1197) | 14.8 |
| latency_50x, ms | 47.3 (21.9-54.9) | 394 (162-993) | 8.34 |

`agent-cost`, on 10 cores for each idle site, and on 20 for the other two together. An empty wake-up took 20 to 24 µs.

| rules | % of a core | % added by an attack | unscaled % | wake-ups/s | private MB | largest MB | bytes per change |
| --- | --- | --- | --- | --- | --- | --- | --- |
| idle | **0.87** | **1.83** | 0.47 | 20.3 | **8.04** | 9.22 |  |
| idle_xdp | **1.92** | **2.23** | 0.96 | **70.7** | **8.67** | 9.73 |  |
| operator | **4.78** | **2.00** | 2.24 | 87.5 | **35.4** | 59.2 | 60.4 |
| automatic | **3.40** | **2.08** | 1.87 | 84.3 | **55.4** | 58.2 | **104** |

`chatter --servers 15,60,240`, on 20 cores:

| servers | per server | busiest server | kB/s per server |
| --- | --- | --- | --- |
| 15 | 45.1/48.7 | 65.8/66.4 | 35.5/33.5 |
| 60 | 48.4/48.8 | 102/120 | 38.6/35.0 |
| 240 | 49.7/53.3 | 286/304 | 36.8/34.3 |

`kernel-cost --repetitions 7`. The peer's own time switched between about 105 and 155 ns, so the other benchmarks probably disturbed this one. Shedding took 171 to 285 ns, and egress 108.

| case | flooddrop | peer | median |
| --- | --- | --- | --- |
| pass, ns | 91.9 (48.6-103) | 153 (101-156) | **91.9** |
| stateless_drop, ns | 40.3 (23.9-90.3) | 104 (89.8-157) | **40.3** |
| stateful_drop, ns | 68.6 (50.6-117) | 152 (91.1-154) | **68.6** |
| challenge, ns | 96.1 (83.2-176) | 157 (93.4-161) | **96.1** |
| pass_tagged, ns | 70.5 (66.2-113) | 110 (101-183) | **70.5** |
| stateless_drop_tagged, ns | 78.7 (44.9-88.0) | 158 (99.4-168) | **78.7** |
| stateful_drop_tagged, ns | 105 (51.4-154) | 131 (92.2-163) | **105** |
| challenge_tagged, ns | 156 (100-176) | 114 (97.2-161) | **156** |
| pass_ipv6, ns | 68.3 (58.0-120) | 114 (102-170) | **68.3** |
| stateless_drop_ipv6, ns | 42.7 (39.6-74.2) | 115 (109-167) | **42.7** |
| stateful_drop_ipv6, ns | 78.2 (72.6-85.5) | 113 (110-159) | **78.2** |
| challenge_ipv6, ns | 90.9 (76.7-163) | 117 (96.3-171) | **90.9** |
| stateful_drop_udp, ns | 182 (166-259) | 105 (87.2-164) | **182** |
| pass_established, ns | 266 (177-314) | 107 (92.9-164) | **266** |
| pass_near_miss, ns | 251 (211-321) | 107 (93.2-164) | **251** |
| stateless_drop_random_rule, ns | 294 (276-360) | 106 (99.7-157) | **294** |
| pass_extension_headers, ns | 915 (884-1116) | 108 (104-122) | **915** |

`kernel --shard-lengths 0,22 --repetitions 3 --flood-pps 100000,250000`. With the counters of 32 processors, the maps took 42.5 MB up to 10,000 rules, and 160 MB at 100,000. Unprotected, nginx served 8,926 requests/s at 250,000 pps.

| case | flooddrop | peer | advantage |
| --- | --- | --- | --- |
| legitimate_100, ns | 732 (724-974) | 1522 (1454-1527) | 2.08 |
| flood_100, ns | 744 (683-816) | 1384 (1380-1826) | **1.86** |
| uniform_100, ns | 841 (836-973) | 1400 (1355-1596) | **1.66** |
| legitimate_10000, ns | 661 (630-665) | 3401 (3392-3537) | 5.14 |
| flood_10000, ns | 808 (715-995) | 2310 (2183-2914) | 2.86 |
| uniform_10000, ns | 1095 (1066-1330) | 2964 (2757-3009) | 2.71 |
| legitimate_100000, ns | 813 (751-843) | 9469 (8685-9706) | 11.6 |
| flood_100000, ns | 758 (668-774) | 2831 (2662-3219) | 3.73 |
| uniform_100000, ns | 1525 (1402-1566) | 5657 (5195-5911) | 3.71 |
| goodput_0_pps, requests/s | 82489 (77812-84491) | 85127 (83801-85665) | **0.97** |
| goodput_100000_pps, requests/s | 73588 (70969-80571) | 68636 (65312-72529) | 1.07 |
| goodput_250000_pps, requests/s | 68213 (54702-72008) | 50313 (46122-59107) | 1.36 |

`filter --suites peer --rule-counts 100,10000,100000`. The last two columns are from the first pass.

| case | flooddrop | peer | advantage | 0.3.0 | 329bd2a7 |
| --- | --- | --- | --- | --- | --- |
| legitimate_100, Mpps | 114 (78.4-116) | 32.9 (32.6-33.5) | 3.47 | 112 | 106 |
| flood_100, Mpps | 130 (105-132) | 33.8 (33.3-33.9) | 3.86 | 115 | 102 |
| uniform_100, Mpps | 56.8 (56.4-56.8) | 29.4 (29.1-29.6) | **1.93** | 56.6 | 54.1 |
| near_miss_100, Mpps | 88.5 (86.2-88.7) | 33.6 (32.9-33.7) | 2.63 | 90.1 | 84.4 |
| legitimate_10000, Mpps | 52.3 (45.2-52.3) | 15.4 (14.8-15.6) | 3.39 | 44.0 | 38.3 |
| flood_10000, Mpps | 92.2 (91.7-95.0) | 19.9 (19.5-20.1) | 4.64 | 89.1 | 81.8 |
| uniform_10000, Mpps | 25.7 (23.3-25.9) | 11.0 (10.9-12.1) | 2.33 | 27.0 | 24.0 |
| near_miss_10000, Mpps | 31.6 (31.0-31.6) | 21.2 (21.0-21.7) | 1.49 | 29.5 | 33.6 |
| legitimate_100000, Mpps | 29.6 (27.8-31.0) | 5.49 (5.20-5.55) | 5.39 | 19.3 | 22.7 |
| flood_100000, Mpps | 70.0 (68.5-70.4) | 7.01 (6.39-7.12) | 9.99 | 61.7 | 63.6 |
| uniform_100000, Mpps | 14.7 (14.7-15.4) | 2.44 (2.11-2.51) | 6.03 | 11.5 | 12.3 |
| near_miss_100000, Mpps | 19.1 (17.3-19.7) | 5.99 (5.94-6.11) | 3.19 | 17.1 | 15.2 |
| update_p99_100000, us | 9.25 | 49880789 | 5393684 | 10.7 | 9.93 |
| memory_100000, MB | 17.6 | 1487 | 84.7 | 22.2 | 17.2 |

- `large-feed`: the import took 10.7 s, and the slowest urgent write 0.22 s. An agent had 179 MB, and a replica 247 MB.
- `condition-cost --cases set`, for listed and unlisted sources: in the kernel 103 (28-190) and 87 ns, or 248 (182-305) and 169 for IPv6. In memory 152 and 174, or 361 and 296.
- `top --fleets 300x3x100`, alone (steal 18 s): 1.56 s (1.52-1.59), and 1.77 with three sites paused. A capture took 0.87 s (0.71-1.01).
- `report --fleets 300x3x100 --incident-sites 100`, alone (steal 4 s): 1.15 s (1.06-1.22), 1.09 as HTML, and 3.20 with three sites paused.
- `.ci/upstream full` at dcc90cd7, a development build on 6 cores of a busy VM: the route after 216 ms, 98.4% goodput, and the withdrawal after 10.9 s.
- `fanout --duration-s 2` **failed** on 12 cores: the 1,200 subscribers took 9 of them, and the log refused 1,208 writes. No time was left to repeat it on 32.

## Earlier passes

- **329bd2a7**, to find regressions. The filter was up to 13% slower than 0.3.0 at 100 and 10,000 rules, and `role_holders_paused` took up to 2,170 ms; [both were fixed](paused-relays.md). The other 13 cases of `time-to-drop` met their targets.
  Beside nftables, three cases missed: 1.78 and 1.96 at 100 rules, and 2.94 at 100,000. The advantages over FastNetMon were 14.7, 17.5 and 7.9. `fanout` timed out after 240 s.
- **0b3676dc**: `fanout` ran alone, and timed out after 270 s, before the cases of routine writes. Throughput was 17.6 and 17.9 times etcd's, at 120 and 1,200 watchers.
  At p99 a withdrawal took 7.23 ms against 4.68, and a new flood's rule 8.21 against 4.86, or 10.0 against 6.43 under churn. The fleet of 1,000 passed once. An agent took 0.95% idle, and 4.34% under churn.
- **9a7e4363**: with the kernel filter and an operator's churn, an agent at a site of 20 took 8.65%, 138 wake-ups/s and 37.1 MB. That run, on 16 cores, failed on one write that got 429.
- **20312d11**: with the kernel filter, 20 floods had a median of 23 ms at both 5x and 50x. Agents took 4.95% with an operator's rules, and 3.28% with automatic ones.

## Mistakes in measuring

- `early-rounds` gave one fleet all floods, at adjacent victims. A vector's third victim widens its rule, so 30 of 100 floods took 0 ms in virtual time. The published medians of 18 to 23 ms included such floods. A fleet now gets 30 floods.
- The index of p99 was rounded down, which left out the worst of fewer than 100 values.
- Chatter seemed to grow with the site, to 90 datagrams/s per server at 240 servers. That takes too few cores: on 6 busy ones it is 96, and 82 for 0.3.0.
- Two fleets with real frames at once gave medians of 83 and 67 ms, and `top` beside `report` was up to 58% too low. Each needs the VM to itself.
