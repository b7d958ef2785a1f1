# Testing the exchange on many floods and faults

[The exchange](fleet-exchange.md) had run on eleven hand-picked files and two seeds. This entry records what wider tests found.
All traffic is generated and thinned, and all cases are model-labelled. Runs are in virtual time unless they say "real processes".

## Paused relays

The benchmark's `role_holders_paused` took 2,470 ms in 1 of 9 floods, and the first release had 3 such floods in 99. In that run's report, no rule
took over 502 ms from its commit, and 2,470 ms is the 2 s pause plus one trip through the log. So the proposal did not leave the site during the pause.

A server looked for an upstream among the first eight in rank. The fault pauses the first five and 15 of the other 55, which includes all of ranks
5 to 7 with a probability of 1.7% (computed). The site then waits 1.5 s for the membership, and 0.6 s for a handshake and a subscription. That run's
paused servers were not recorded, so this cause is inferred from the time and the frequency.

Each merged round already lists who runs. If both relays missed it and most servers did not, the relays are now ranked among the contributors.
With 2, 4 and 9 of 27 servers paused in rank order, the log spreads a rule in 516, 920 and 902 ms; the first two had taken 766 ms and 1.4 s.
(Release 0.3.0 lacks this change: see [paused-relays.md](paused-relays.md).)
Shorter timeouts on the connections were rejected without a trial, because a saturated host would cause handshakes at the replicas.

Real processes on a 32-core AMD EPYC machine, 3 sites, 200 ms RTT, thinned 500, all six fleets at once (at most 76% busy), three seeds of 34 floods.
The command is `benchmarks/run time-to-drop --floods 34 --cases NAME`, with `--servers 24` for the `import_` cases.

| Case | Measured at | Median of each seed, ms | Worst of 102 | Target |
| --- | --- | --- | --- | --- |
| `import_leader_killed` | Sites with 5% of the threshold | 340, 326, 336 | 635 | 750 |
| `import_leader_paused` | The same | 338, 336, 341 | 500 | 750 |
| `import_no_majority` | The same | 342, 329, 320 | 657 | 750 |
| `import_relays_paused` | The same | 368, 358, 355 | 526 | 750 |
| `import_third_killed` | The same | 370, 354, 351 | 584 | 1,000 |
| `role_holders_paused`, 60 servers | Sites without the flood, through the log | 564, 556, 565 | 814 | 1,000 |

The `import_` cases lower `fleet_threshold_pps` so that the scorer times the small sites. A total can then confirm the key too, one round trip after the site's rule.

## Many kinds of flood

`flooddrop-evaluation --spread` turns any case into one at 5% to 45% of the threshold at each of several sites, half of them at 5%, a third in uneven shares.

| Failure | Cause | Change |
| --- | --- | --- |
| A vector at several victims never got a rule | Each victim was a key, and none had the fleet's threshold | A site also reports the vector under the prefix that covers its victims |
| Floods took 3.5 s | A key's first four matches, mined from 24 headers, kept better ones out | A new variant replaces one that is a second old |
| A flood from start-up, or a challenged one, summed to nothing | It was in the history that the count subtracts | A count is at least the excess of the last verdict, which finds the onset |
| With the log down, small sites stayed at 90% to 98% | A part with 2% of a flood gives one sample a second, and an import needed 10 | With evidence for the key, the other site's remaining rules need only the collateral test |
| GRE and SYN-ACK floods waited for the log | Ten samples cannot show a crowd of senders | Another site's rule counts as evidence, if the samples grew alone and do not score below 0 |
| One match became a dozen rules | An import was narrowed around the flood's own first samples | It is narrowed only after a refusal |
| A small flood vanished from its count beside a large one | Its share was compared with all samples | It is compared with its victim's passing samples |

Two of these relax the design, which asks 10 samples and full evidence for each match. A global rule gets only the collateral test, so a stolen credential gains nothing
while the log runs. With the log down, it needs less evidence at each site than before.

Wrong guess: at start-up I first accepted suspects from 130% of the usual score. One of 97 cases then dropped a legitimate NTP service worldwide, on `malformed` 13
and `unusual_stacks` 3. At 175%, none of 300 start-ups of four sites imported a rule.

Cases that passed, one seed each. The fixes were tuned on these cases, and the counts precede the last three fixes.

| Cases, spread out | At dc55135 | After |
| --- | --- | --- |
| The tuning half | 86 of 92 | 88 of 92 |
| Worldwide legitimate surges | 24 of 24 | 24 of 24 |
| Generated floods below every site's threshold | About 82 of 100 | 98 of 115 |
| The same at 40 sites | Not run | 50 of 60 |
| Generated floods at 5 times the threshold at one site, with the log down | 73 of 90 | 85 of 90 |

Still missed when no site reaches its threshold: floods whose evidence needs hundreds of samples (GRE or ESP from few sources, imitations of a busy service),
pulses of about 1 s, hundreds of scattered victims, floods with weak evidence from start-up, and botnets whose sources differ by site.

Two false rules remain. Without `connection`, a worldwide surge of aborted video requests got a rule on 17 of 24 seeds, because its service grew by less than the 25% jitter
allowance. A vote now allows two standard deviations at most, and 1 of 24 seeds still fails. The spread-out `one-field` flood of seed 26 gets rules that drop 3.3% of its victim's traffic.

## 300 sites

Sites of one server, 5% of the threshold at each, 200 ms RTT, thinned 1,000. A worldwide surge and a flood of half the total got no rule, and `run` said why the flood passed.

| Fault | Virtual time, one seed, ms | Real processes, three seeds, ms | Target |
| --- | --- | --- | --- |
| A third of the sites dead | 739 | 2,937, 1,766, 1,570 | 3,000 |
| The same with the log down | 753 | 1,281, 1,419, 884 | 3,000 |
| All five aggregators paused | 1,968 | **3,458, 3,244**, 2,547 | 3,000 |

Two real runs missed the target. The 32-core host was 98% busy, and those two runs also lost 66 s and 34 s of vCPU time. A failover takes up to 1.25 s of silence,
a handshake and a new round of reports. The miss is not fixed. `flood-below-every-site.toml` passes on 20 of 20 seeds, in at most 352 ms.

## The simulator

From seed 20,000,000, half of the fleets have up to 11 sites, with spread-out floods, worldwide surges, withdrawals during the flood, and faults of aggregators and of
whole sites. The P4 check covers those floods, and another check requires that surges and floods at half of the thresholds pass. The first version failed 5 of about 130 seeds,
all on a SYN flood that began during start-up. After the changes above, 9 of 17,000 new seeds failed, all on P4:

- A SYN flood beside a Web surge looked like the surge's own SYNs.
- A SYN flood below the threshold became part of the baseline.
- A larger challenged flood displaced a key's sampled headers.
- After a flood at start-up, a site's usual rate was 25 times too high.
- A resumed host was late to drop the flood.

The first three are fixed, as replays of their seeds show. Seed 100,016,914 still failed: its SYN flood starts in the same instant
as a Web surge of 1.97 times the usual rate. So did seeds 100,010,604 and 100,019,013, of the last two kinds.

## An aggregator's cost

Per second, sent plus received, without TLS or sockets, if every site reports and counts each of 1,000 separate keys. That is the worst case, since one vector at 1,000
victims is one key. The command is `cargo test --release -p flooddrop-exchange -- --nocapture --include-ignored load`.

| Sites | Idle: frames, CPU | 1,000 keys: frames, bytes | CPU at dc55135 | CPU now |
| --- | --- | --- | --- | --- |
| 20 | 20, 0.7 µs | 40, 1.4 MB | 19 ms | 7.6 ms |
| 100 | 100, 2.2 µs | 200, 7.0 MB | 125 ms | 56 ms |
| 300 | 300, 21 µs | 600, 21 MB | 519 ms | 122 ms |

One run on a quiet 32-core AMD EPYC machine; the dc55135 column is from an earlier run. A site handles 5 frames a second when idle, and 10 frames of 0.35 MB in all with 1,000 keys, at every fleet size.
The aggregator now updates its sums as each report arrives, and keeps its keys in a hash map. Most of the remaining time is cache misses on the keys.
