# A flood of 8 kB datagrams at a service passed

- **Found by** an independent test with generated workloads.
- **Symptom.** 3 Mpps of fragments at a game or a name server got no rule.
- **Cause.** The first fragments were a flood below the threshold. [Later ones counted](fragmented_udp_flood_missed.md) only for three signals.
- **Fix.** They also count for `no_session`, `malformed`, `out_of_range`, and `new_shape` with `unusual_stacks`. Fragments from hundreds of unknown hosts are `malformed` at UDP port 443, if the victim has never had any.
- **Cost and limits.** With `new_shape` alone, the fragmented IKE and IPFIX messages of known clients were dropped.
- **Tests.** `every_scenario_file_passes` with `large-datagrams-at-game.toml`.
