# Proxies with connection pools got a rule

**Trigger.** 40 proxies repeat one plaintext segment on 2,000 established connections each. They got the rule of bots that do so from every port.

**Cause.** Only repeated flows tell a pool from ever new connections. The test concluded from 1,000 to 3,000 pairs of headers with one source.
Such a pool has one pair of one flow in 2,000, so many samples had none, and the site tries several times a second.

**Fix.** The test needs 15,000 pairs, with at most one of one flow in 12,000. A full mining window has about 19,000 from 40 sources.

| 16 seeds, virtual time | result |
| --- | --- |
| 2,000 connections each | No rule. Before, 2 of 3 seeds had one |
| 5,000 connections each | 14 get a rule, and none of 3 did in 0.3.0 (`known_bug_proxies_with_5000_connections_each_get_no_rule`) |
| The flood | Dropped in a median of 252 ms, and at worst 807 ms. Before, seed 1 took 60 ms |

Larger pools need more headers than a site shares. With every ephemeral port in use, proxies and bots have the same packets,
and both get rules that name them (`tests/undecidable.rs`). Computed: with more than about 50 sources the window has too few pairs, and such a flood gets only an alert, as in 0.3.0.
