# Imports that hold up no other change

## Problem

An import was one request, one Raft entry and one batch: 1.5 to 3 MB, and then 5 MB, for 100,000 rules. The log is ordered, so every urgent change behind it
waited for those bytes on each link. It must stay atomic, with consecutive IDs, and a feed must still write only its difference.

## Options

| Option | Why not |
| --- | --- |
| Create the rules in parts | Not atomic |
| Commit at once, reserve IDs and room, stream inactive rules, then activate them | Limits, tokens and a feed's difference would be judged at one revision and take effect at another. The Raft entry stays long |
| Send the rules ahead of the log, as a compression dictionary | It takes no revisions, but each hub and relay must know what each subscriber holds, and a change of source falls back to the long batch |
| **Upload parts through the log, and commit with one short operation** | Chosen |

## Design

The agent cuts a list of over 32 KiB into parts of 8 KiB. Each is an ordinary routine request, so the egress budget, fair queueing, retransmission and authentication
apply unchanged. A part's ID is its hash, with the idempotency key as a salt. So a new leader has the saved parts, and a retry through any agent skips them.

The commit joins the parts and runs the operation that was always there, at its own revision. Replicas stream in advance only the rules that the feed lacks,
and no more than a token's quota. That is only a prediction: a rule that was not streamed is written in full.
The batch names parts and runs of indexes (`batch/bulk.rs`). Updates of a feed's expiry, withdrawals and expiries are runs of IDs too, or they would be the next long batch.

Nothing limits the number of parts but 48 MiB for one token, so a longer feed needs only an API that uploads across requests.

## Measured

100,000 rules under churn at a 200 ms round trip, with the worst urgent write. One run each.

| Setting | One batch | Uploaded |
| --- | --- | --- |
| Virtual time, 16 sites, 100 Mbit/s, no CPU time | 2,230 ms | under 700 ms |
| `rule-log-overload import`, 12 sites of 2, 4 hubs, 500 Mbit/s, a 32-core VM | 1,056 ms (p99 944), done in 1.1 s; 37 s of CPU were stolen | 894 ms (p99 782), done in 4.1 s |
| The same with 300 sites of 4, so 37 servers on each core | 6,313 ms | 11,271 ms with the first expansion. The run after that was spoiled by stolen CPU |

An upload is slower than one batch on an idle, fast link, because the budget starts low. In virtual time at 1 Gbit/s, 3,000 random IPv6 addresses took 1.2 s, 100,000 took 3.0 s and 980,000 took 7.7 s,
of the 9 s that a request has. At 20 Mbit/s, 141 of the 305 parts of 100,000 arrived in time, so it takes retries.

## What failed

- The first expansion decoded and encoded each rule. Servers now join the rule's ID, the uploaded bytes of its match, and a tail that equal TTLs share.
- An ordered set of the feed's hashes, for the prediction, took a fifth of a replacement's time. It is now a hash map.
- The first test of urgent latency passed without uploads, because its consecutive addresses compressed to almost nothing.

## What stands in the way of 700 ms

The commit is short on the wire, but not in CPU time. For 100,000 rules a replica took 70 ms for an import, 115 ms for a new feed, 220 ms to remove it and 310 ms to move every expiry,
on a busy 32-core VM and before the hash map. Each relay on the way then applies the batch before it passes it on. An urgent change that falls into that time waits.
Passing a verified batch on first would make those waits overlap. Building rules and indexes as the parts arrive would shorten the replica's share.

[rule-path-feedback.md](rule-path-feedback.md#imports) has the later changes to the upload's speed, and [stepwise-lists.md](stepwise-lists.md) replaces the single batch.
