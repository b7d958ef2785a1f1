# A few hosts flooded a game without a rule

- **Found by** an independent test with generated workloads.
- **Symptom.** Without connection state, 25 hosts sent 1,052 bytes to a service whose packets have at most 160.
- **Cause.** `new_shape` needs dozens of senders.
- **Fix.** Four suffice if they repeat one length, which is twice the longest of hundreds of clients.
- **Cost and limits.** From 1,200 bytes on, or with varied lengths, they may be uploads and still need other evidence. Without connection state, a few new relays with one such length have the same samples, and are dropped: `known_bug_new_relays_with_one_large_length_get_no_rule`. That is less likely than the flood.
- **Tests.** `every_scenario_file_passes` with `few-hosts-at-game.toml`.
