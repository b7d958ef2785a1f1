# What remains of the score's recorded failures

All runs are in virtual time, on generated and model-labelled traffic.

| subject | state |
| --- | --- |
| Steady UDP or QUIC dropped after a first start | [Fixed](legitimate-start.md) in simulation. The two reports from overloaded machines kept no evidence, so it is not shown that they had this cause |
| A carpet bombing rule that covered QUIC | The site's service ports are cut out (`flood_on_random_ports_spares_a_service_that_only_other_addresses_show`) |
| Bursts of one message size, longer DNS names, STUN reflection, SYNs with a payload, a single flow, a crowd 30 hops away | Their cases in `scenarios/cases` or their tests in `senders.rs` pass, with and without connection state |
| ACKs that copy the clients', from 20 hosts, leaking 1.5% | Not reproduced: two reconstructions met every target in four seeds each |
| A new resolver network above the threshold gets a rule | No fix exists. One scenario, with the same packets, is a new resolver network or a flood from a few hosts, depending only on its label. Connection state is the same too, since DNS answers anyone. P4 requires the rule; it names only those hosts, and the allowlist exempts them. `known_bug_new_resolver_network_gets_no_rule` |
| Bots that behave as clients; a flood that differs only in its senders and precedes the baseline | They stay: legitimate traffic has the same samples, so either verdict is wrong for one of them |
| Copies of a service's clients at an unused port, without connection state (`floods one-field`, seeds 9100005 and 9100009) | They pass, although 0.1.0 dropped them. A new service has the same samples, and 0.1.0 dropped that too (`new_tcp_port_gets_no_rule`). `known_bug_copies_of_clients_at_an_unused_port_are_dropped_without_connection_state` |
| SYNs that copy the clients' | No drop rule exists. If their fields and source networks have the clients' distribution, any match drops the same share of both, and both are `new`. Dropping 99% would refuse 99% of new connections. Only a challenge separates them. `known_bug_copies_of_the_clients_syns_are_dropped` |
| Reflection with the lengths of the victim's own DNS replies, without connection state | No rule meets both limits. In the reported case, 9.5% of the replies have the flood's lengths, and 90% of those have the TTLs of half the flood. Dropping that half takes 8.5% of the replies and 0.17% of the site (computed), against limits of 5% and 0.1%. Its 3,053 sources exceed the 512 that a vector may name. The other half is dropped. `known_bug_reflection_with_the_lengths_of_requested_replies_is_dropped` |
| A spoofed flood with the lengths of the victim's players, without connection state | The same. In the reported case, 4.4% of the flood lies within the players' ranges of every field (computed), and 1% may pass. Rules for the other sources and ports drop most of the rest |
| Segments without handshakes, and private sources that repeat | Each gives half of its signal, since long connections and internal clients have the same samples |
| A flow under about 2,000 packets/s at a victim | It stays: no sample shows it. Rules spare the kinds of rare packet that `mining/essential.rs` lists. `known_bug_rule_spares_a_flow_without_samples` |
| A service or client that is new during an attack, and that a rule matches | It stays: the data plane sees only the match, and spares it once it is `established` |
| Overload limits that dropped clients after the flood's rules had arrived | [Fixed](overload_limit_below_normal_rate.md). A crowd that takes a server over `overload_pps` is still limited, as configured |
| A rule at 68% of the threshold | It stays: a rate is estimated from a few dozen samples, and P4 must hold at exactly the threshold. No rule is made at half of it |
| Margins that pass 0.7% of a flood | They stay: without them, the unsampled edge of a service is dropped |
| 240 site-hours of surges without a rule | Only 13.3 were run: 399 surges of 120 s from seed 9,200,000, half without connection state, before the last changes to the score. None missed a target |
