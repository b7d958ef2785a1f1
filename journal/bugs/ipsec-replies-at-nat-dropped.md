# The replies of IPsec gateways were dropped

- **Found by** an independent test with generated workloads.
- **Symptom.** Without connection state, 500 new gateways on port 4500 got a rule.
- **Cause.** Many new servers on an unlisted port were `reflection`.
- **Fix.** Packets from that port count as ordinary replies if they lack IKE's marker, and are both short and full, but not of random length.
- **Cost and limits.** Hundreds of new servers on one port of an unknown protocol are still dropped without connection state: `known_bug_replies_of_hundreds_of_new_servers_get_no_rule`.
- **Tests.** `every_scenario_file_passes` with `ipsec-replies-at-nat.toml`.
