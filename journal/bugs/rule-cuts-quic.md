# A rule could cut the rule log of a saturated site

- **Symptom.** `dst_addr=SERVER protocol=udp src_port=7410` was saved without `confirm_broad`. With a UDP rule on the servers' addresses and 79% loss, later rules took 1.9 s to over 5 s, instead of under 0.4 s.
- **Cause.** The control allowlist and the breadth check knew UDP only between the agents of a site, but QUIC also goes to replicas and hubs.
- **Fix.** Entries for both directions between the peer ports, if they fit the limit. The breadth check tries every pair of peer ports that has an agent.
- **Tests.** `exactly_the_control_connections_are_allowed`, `agents_reach_replicas_and_hubs_over_quic_if_those_entries_fit`, `matching_quic_between_an_agent_and_a_replica_is_broad`.
