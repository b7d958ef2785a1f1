# The exchange between sites

`flood-below-every-site.toml` leaked all of 16 Mpps, because no site reached its threshold. A site's rule also reached other sites
only through the log's leader. The topology, five aggregators, comes from the research note; no other was built.
[A later entry](fleet-exchange-at-scale.md) has wider tests and newer figures.

## Choices

| Question | Choice | Reason |
| --- | --- | --- |
| What is a suspect? | A candidate that the existing verdict would give a rule at `fleet_threshold_pps / (4 x sites)` | It needs no second score or miner |
| How do 60 servers see 50 samples/s? | Status queries sum 64 counters of rare headers; a CUSUM alarm has them shared | Computed: one server's own test gains 1.8 bits per sample and subtracts 2.9, so it never alarms |
| How are keys counted? | Three numbers per key, and a full candidate tally only for keys with passing excess | A candidate's tally has over 130 B, and a query holds 48 |
| What keeps a key open once the flood is dropped? | Each site reports the rules that still match | A new aggregator then needs no state |
| What if one of 300 sites takes a surge for a flood? | The total counts only if most of the excess has evidence | Not in the research note. Its gain alone was not measured |
| Heartbeat | 1 s, not 500 ms | It halves an idle aggregator's writes |
| A better candidate returns | Sites report to both for 6 s | They notice at different times, which would split the sum |

Wrong guess: the rate window first grew to 2 s for low fleet thresholds. A total at exactly 400 kpps then took 2.76 s at the flooded
sites, and the others missed 3 s. The window is now at most 1.2 s.

## Time to drop, at the slowest server

One 32-core VM, release build without LTO, loaded by the other runs.

| Run | Result |
| --- | --- |
| Real processes, `flood-below-every-site.toml` (40 sites of 2, no WAN delay, thinned 500), once | 389 ms |
| Real processes, `scale/spread-over-300-sites.toml` (one server each at 5%, 200 ms RTT, thinned 1,000, cores saturated), once | 954 ms; with the log down 1,412 ms |
| Virtual time, `scenarios/fleet`, 20 sites at 5%, 3 seeds each | 1.00 to 1.22 s; one global rule, or two for random UDP |
| The same, 3 sites of 60 servers | 1.41 to 1.48 s |
| Half the threshold; a worldwide surge | No rule |
| Simulator (evenly spaced samples), no fault, 21 sites of 6, 100 seeds: median / maximum | Spread flood 1,309 / 1,463 ms; one site's finding 356 / 477 ms |
| The same, 300 sites of 3, 8 seeds | Spread flood 1,043 / 1,168 ms |

The seven outages meet their deadlines at 12 sites of 3 on two seeds. The two ignored tests ran once at 7e07499, in virtual time:

| Test | Worst spread flood | Worst time for one site's finding | Result |
| --- | --- | --- | --- |
| 21 sites of 6, 100 seeds for each outage | 1,989 ms, with the aggregators paused | 517 ms | Passes |
| 300 sites of 3, 8 seeds for each outage | 1,994 ms, the same | 805 ms with two of each site's three servers paused as relays; otherwise 567 ms | Fails: that outage misses the target of 750 ms, though not P4's 3 s |

## Load

Per second, sent plus received, without TLS or sockets. Every site reports and counts each of 1,000 separate keys.
`cargo test --release -p flooddrop-exchange -- --nocapture --include-ignored load`, one run on the same VM.

| Sites | Idle frames: site; aggregator | Idle aggregator time | 1,000 victims: site | Aggregator | Aggregator time |
| --- | --- | --- | --- | --- | --- |
| 20 | 5; 20 | 1 us | 10 frames, 0.35 MB | 40 frames, 1.4 MB | 19 ms |
| 100 | 5; 100 | 4 us | 10 frames, 0.35 MB | 200 frames, 7.0 MB | 125 ms |
| 300 | 5; 300 | 22 us | 10 frames, 0.35 MB | 600 frames, 21 MB | 519 ms |

The test sends one report a second, where a real site would split it over several frames. Half a core at 300 sites is far above the
agent's CPU target. It was not profiled; recomputing every changed total each 50 ms is the first suspect.
