# Review of the benchmarks

A model that had not written them read `benchmarks/`, the crates `flooddrop-latency` and `flooddrop-fanout`, and the agent's and the filter's benchmark examples. It asked whether each
measures what `docs/performance.md` says, treats its peer fairly, checks its answers, and ends with the result line. It did not read the filter's rule generator or the fan-out's load generator and clients.

No defect was found that changes a published comparison with a peer.

## Fixed

| benchmark | defect | fix |
| --- | --- | --- |
| `agent cost` | CPU time was the sum over the threads alive at the end, so it left out the filter's rebuild thread. That thread took a tenth of the agents' time in part of `full-churn.toml` | The process's CPU clock |
| `agent cost` | "Normal" was the first 15 s, in which the detector's history is under half full | 40 s of warm-up |
| `agent cost` | Churn is closed-loop, and fell to 1,880 changes/s on a busy machine. The result line did not show that | It has the achieved rate |
| `chatter` | Agents wrote two debug lines per round, which counted toward their CPU time | Only `time-to-drop` logs rounds |
| `chatter` | It did not check that the floods were dropped | Violations are counted |
| `chatter`, `time-to-drop` | A broken promise gave exit code 0, and only the victims' collateral was read | Any violation or exceeded collateral limit fails the run |
| `chatter`, `time-to-drop` | The results lacked `peer_value` and `advantage` | Both are `null` |
| `fanout` | Only our refused writes failed the run. A failed write would have lowered etcd's deliveries per core unnoticed | Both are checked |

## What the figures do not show

| benchmark | limit | favors |
| --- | --- | --- |
| `filter` | The filter gets batches of 2,048, and `rte_acl` of 256. At 32 the filter has about half its rate, and the peer is not measured there | flooddrop, for a caller with small bursts |
| `filter` | The peer's headers have 20 bytes against 48, it has just read them from a pipe, and it neither samples nor counts | `rte_acl` |
| `filter` | An update is one change against a whole rebuild, as `rte_acl` has no other. Its memory includes the rule array that a rebuild needs | neither |
| `filter` | Every verdict of the peer suite is compared. Other shapes check 100 per trace, and the churn and scaling suites none; the crate's tests cover those | |
| `detection` | The 50x flood is sampled at 1 in 10,000, so it has as many samples as the 5x flood | neither |
| `detection` | Sample counts are exact, not Poisson, and the stream pauses while a flood's answers are checked | neither |
| `detection` | FastNetMon's time ends when its shell script starts, a few milliseconds after its decision. Floods that it never detects are left out, and its false bans are not looked for | FastNetMon, on balance |
| `fanout` | Our relays' CPU time counts as the servers'. etcd runs without its gRPC proxy, and without TLS | unknown |
| `fanout` | Subscribers' running hashes are compared with each other and their revision with the writer's, but not their content with what was written | |
| `time-to-drop` | Most floods last 2 s, so renewal is not exercised. "1x" is 1.001 times the threshold. The round log is on, and the stages are inferred from its intervals | |
| `agent endpoints`, `agent commands` | Only the status or exit code is checked. The large table has about 109,000 rules, since earlier requests added some | |
