# The baseline

The tag `baseline` is commit `d6540a6cb8e40a0997c0ebb44313589f091cce65`: the first on which a flood is
stopped end to end on real processes. Later versions are measured against it. Its default site exchange is the
full mesh, and its filter is the simple one.

All 12 tests in `crates/flooddrop/tests/testbed` pass on it, among them a synthetic and a captured flood with a third
of the site killed, an outside sFlow client against `fleet up`, and bad scenarios, configurations and captures.

The full-size runs below used a release build from ten minutes before the tag. Each is one run, on an 8-core machine
that was also compiling (load average above 15), so the times are upper bounds. 3 sites of 12 servers, 150 ms apart,
thinning 100, a flood at 20 times the threshold, and four of its site's servers killed as it starts:

| scenario | site time-to-drop | fleet | flood dropped | victim's collateral | automatic rules | datagrams/s per site |
| --- | --- | --- | --- | --- | --- | --- |
| `syn-flood-with-crashes.toml` | 138 ms | 457 ms | 100% | 0 | 1 local, 1 global | 1,338 |
| `captures/captured-flood-with-crashes.toml` (SNMP reflection) | 203 ms | 660 ms | 100% | 0 | 34 local, 19 global | 1,334 |

An agent took 1.2 to 2.2% of a core and 20 to 25 MB. The 53 rules for one captured flood are a defect of the baseline.

A 50-server site sent 24,400 datagrams/s with no traffic at all. On a 32-core VM, 1,000 such idle agents took 14.8
cores, and under attack the fleet collapsed; see [test-fleet.md](test-fleet.md).

## The three failures at scale

[site-exchange.md](site-exchange.md) has the mesh's chatter from 15 to 120 servers, and [fan-out.md](fan-out.md) the churn at which this log falls behind.

The third is a top list of 5-tuples under a randomized flood. No version of the product keeps one, so these figures are from a separate simulation: 40 rounds of
60 servers, each with 100 legitimate samples from 500,000 flows (Zipf 0.8) to 4,096 addresses (Zipf 1.0), and a flood with random sources and ports at the busiest address.
Each server counts exactly, which is the best that any sketch could do, and lists its top 10.

| flood samples per server and round | entries that two servers share, mean of 10 | pairs with equal lists, of 70,800 | pairs that share a flood entry | share of its flood samples that a server lists |
| --- | --- | --- | --- | --- |
| 8 (about 5x the threshold) | 0.39 | 0 | 0 | 8.3% |
| 400 (240x) | 0.33 | 0 | 0 | 1.7% |

The only entries that servers agree on are legitimate flows, so merging the lists would name the wrong traffic. The detector therefore
merges sampled headers, and chooses the fields afterwards ([detector-design.md](detector-design.md)).
