# The detector's stages, and which exceptions matter

**Problem.** Twelve of the crate's top-level modules were in one import cycle, about 400 lines held literal thresholds, and nobody knew which exceptions still decided anything.
All runs below are in virtual time, on synthetic, model-labelled cases, unless they say otherwise.

## Stages, parameters and tags

- **Stages.** Only code moved. A test reads the `crate::` paths, and fails on a cycle.
- **Parameters.** Thresholds kept their values: 160 cases gave byte-identical reports before and after the score, the verdict and most of mining were converted. A macro puts each value beside its description. Arithmetic facts, such as the 2 in a number of pairs, stay literals.
- **The veto.** `no_baseline` was a signal of -30 points that three places set as a flag. It is now an enum beside the points. The two differ only from 42 points on.
- **Tags.** No strength exceeds 100, so a first byte of 255 marks the tagged encoding, and no format version is needed. A score of four signals takes 11 bytes instead of 26. Sending each unknown signal's weight too was rejected: releases differ in their verdict's logic anyway.

## One seed, several results

The first guess was hash-map order. An aggregator did send its keys in that order, but sorting them changed nothing. Traces diverged just after two rules overlapped:
among rules of equal precedence the filter returns any, by its random hash keys, and the detector measures the rule that a sample names.
Seeding the filter would not remove its rebuild thread's timing, so the evaluation now takes the lowest ID.

## Five cases

| case | cause | change | ten seeds |
| --- | --- | --- | --- |
| A crowd's late FINs and resets were dropped | Eight floods, each under a quarter of the packets, got their common hull | One match for each combination of flags, if they have different constants | 10 pass. Without connection state none does, as before: the crowd's `mix_change` excuses the mixture |
| Mixed flags at a quiet port passed | The SYNs and the segments excused each other | SYNs with the segments' lengths, and far too many control packets, are generated | 10 pass |
| An app's NTP requests were dropped | One constant counted as a new shape and as a generated field | It is neither in a valid request header from plausible hosts | 10 pass |
| One message on established connections passed | `established` cancelled `flow_churn` | Not for identical pushed segments outside TLS | 10 pass |
| Moved connections were dropped | A replay has the same packets | None. A test shows that both get the rule that passes 1 in 256 | Undecidable |

What failed, and what it costs:

- The first test for random flags applied to every service, and gave 62 false rules in 1,666 runs. Shared headers are a priority sample that favors rare kinds, so steady traffic whose lengths were independent of its flags looked like the flood. It now applies only where the victim has no such service.
- Discounting any new constant at a service with few constants was rejected without a run: floods that differ only in their payload would pass.
- Forty proxies that repeat one plaintext message on 2,000 connections each got a rule, [until the test asked for a larger sample](bugs/proxy-pools-got-a-rule.md).

## Ablation

A [temporary patch](detector-ablation.patch) wraps 172 exceptions. One pass recorded where each changes a result, by computing the stage again without it. Each was then disabled in those runs, until one got worse.
The rest were disabled together: in the 1,956 runs of the first seed where any has an effect, in 820 runs with five more seeds for their likeliest cases, and in 3,340 runs of two more seeds.
The runs cover the case sets and the regression scenarios with and without connection state, the generated floods and surges, and the detector's tests.

| result | exceptions |
| --- | --: |
| A run gets worse | 125 |
| No run does, but it turns some vector's verdict or match. Kept | 18 |
| Neither, but a case that was written for it fails | 15 |
| Kept for another reason | 4 |
| Deleted | 8 |
| Deleted, and [restored](bugs/deleted-exceptions-decided-cases.md) | 2 |

The wrong guess was that many exceptions were dead. After one short pass, about a third seemed so. More seeds, and one or two written cases each, showed that the case sets had only lacked their traffic.
Some of the eight deleted ones may therefore matter too: six had a written case, and `vote_jitter` and `scatter_other_source_ports` had none.

"Effect" counts the recorded runs in which the exception changes a stage's result, and "turns" those in which it turns a vector's verdict or a flood's match.

| exception | effect | turns | first run that gets worse without it |
| --- | --: | --: | --- |
| `established_out_of_range` | 36 | 6 | No run; it decides vectors |
| `out_of_range_known_clients` | 439 | 130 | test senders::known_resolvers_that_repeat_one_query_get_no_rule |
| `device_connections` | 90 | 10 | test senders::identical_devices_with_whole_connections_get_no_rule |
| `continued_handshakes` | 6 | 6 | scenarios/openvpn-reconnections, seed 1 |
| `steady_fields_after_onset` | 3 | 0 | test similar_traffic::flood_at_the_quic_port_is_dropped_in_a_sites_first_seconds |
| `start_scatter_generated` | 0 | 0 | New scenario `random-ports-at-start-up` |
| `start_scatter_spoofed` | 0 | 0 | **Deleted** |
| `start_scatter_uniform` | 12 | 5 | test start_up::generated_packets_are_dropped_whether_or_not_they_began_after_other_traffic |
| `start_control` | 873 | 40 | test senders::syns_from_private_sources_are_dropped_at_start_up |
| `start_time_exceeded` | 3 | 3 | held_out_3/flood-icmp-time-exceeded-2, seed 1 |
| `start_icmp` | 93 | 93 | floods, seed 135 |
| `start_new_shape` | 9 | 9 | test start_up::generated_packets_are_dropped_whether_or_not_they_began_after_other_traffic |
| `start_spoofed_replies` | 1 | 1 | test start_up::generated_packets_are_dropped_whether_or_not_they_began_after_other_traffic |
| `start_unrequested_replies` | 44 | 42 | test captures::flood_captures_with_protocol_evidence_need_no_baseline |
| `start_generated_replies` | 0 | 0 | New scenario `unlisted-replies-at-start-up` |
| `start_resolvers` | 5 | 5 | scenarios/steady-resolvers-at-start-up, seed 1, stateless |
| `start_unserved_tcp` | 1 | 1 | test start_up::steady_traffic_with_only_unusual_senders_gets_no_rule |
| `signal_unusual_stacks` | 1076 | 108 | test score::tests::signals_tell_floods_from_their_counterparts |
| `signal_separate_senders` | 203 | 9 | test senders::crowd_does_not_excuse_the_segments_of_other_senders |
| `signal_random_ports` | 325 | 20 | held_out_3/flood-vector-rotation-during-crowd-0, seed 1, stateless |
| `signal_ttl_mismatch` | 5 | 5 | test senders::known_network_is_dropped_only_with_ttls_that_no_route_change_explains |
| `signal_long_flows` | 1836 | 28 | test score::tests::signals_tell_floods_from_their_counterparts |
| `session_port_range` | 1 | 1 | test similar_traffic::sessions_at_one_port_are_no_reference_for_video_on_a_range |
| `session_message_type` | 16 | 5 | test senders::replies_between_equal_ports_are_dropped_if_they_were_not_requested |
| `stream_replayed_prefix` | 16 | 9 | test senders::floods_without_connection_state_are_dropped |
| `stream_clustered_sequence` | 5 | 5 | test senders::replies_from_an_unlisted_port_are_dropped_although_they_begin_like_rtp |
| `stream_unique_sources` | 11 | 6 | test senders::floods_without_connection_state_are_dropped |
| `stream_filler` | 3 | 1 | test senders::floods_without_connection_state_are_dropped |
| `stream_scattered_copies` | 4 | 4 | scenarios/full-segments-at-random-ports |
| `stream_replayed_segments` | 0 | 0 | New scenario `replayed-segment` |
| `stream_reserved_sources` | 13 | 1 | test senders::floods_without_connection_state_are_dropped |
| `malformed_share_scaling` | 27 | 2 | No run; it decides vectors |
| `malformed_invalid_payload` | 35 | 6 | test score::tests::few_samples_at_start_up_do_not_establish_a_payload_format |
| `malformed_filler_segments` | 6 | 0 | New scenario `segments-with-filler` |
| `malformed_random_windows` | 33 | 10 | scenarios/flood-quiet-tcp-port, seed 1 |
| `malformed_replayed_query` | 12 | 0 | journal/wrong-verdicts/flood-fixed-query-during-dns-surge-1, stateless |
| `malformed_foreign_replies` | 35 | 0 | test senders::replies_of_another_protocol_are_dropped_although_the_service_grows |
| `malformed_random_payloads` | 7 | 5 | test senders::new_host_at_a_tunnel_is_dropped_only_without_the_tunnel_header |
| `malformed_tunnel_header` | 3 | 1 | test senders::new_host_at_a_tunnel_is_dropped_only_without_the_tunnel_header |
| `malformed_fragmented_quic` | 2 | 0 | New scenario `fragments-at-quic-port` |
| `payloads_security_index` | 1 | 1 | test new_services::new_ipsec_gateways_with_many_associations_get_no_rule |
| `foreign_replies_sip` | 0 | 0 | New scenario `sip-responses` |
| `invalid_payload_start_up` | 1 | 1 | test score::tests::few_samples_at_start_up_do_not_establish_a_payload_format |
| `reflection_syslog` | 4 | 4 | scenarios/syslog-launch, seed 1, stateless |
| `reflection_one_port` | 3 | 1 | journal/wrong-verdicts/flood-unlisted-reflector-fixed-0, stateless |
| `reflection_tcp_servers` | 15 | 1 | test evidence::block_pages_and_resets_are_no_conversation |
| `reflection_tunneled_data` | 4 | 4 | scenarios/ipsec-replies-at-nat |
| `reflection_ordinary_replies` | 377 | 83 | test senders::undecidable_pairs_need_connection_state |
| `reflection_players` | 5 | 5 | scenarios/console-launch, seed 1 |
| `reflection_peers` | 3 | 3 | test similar_traffic::players_with_one_source_port_at_a_range_of_ports_get_no_rule |
| `reflection_one_network` | 31 | 0 | test senders::growth_of_an_unusual_service_gets_no_rule |
| `reflection_known_servers` | 56 | 34 | test senders::growth_of_an_unusual_service_gets_no_rule |
| `portless_usual_crowd` | 96 | 31 | test senders::growth_of_an_unusual_service_gets_no_rule |
| `portless_entropy_tunnel` | 5 | 0 | New scenario `vxlan-from-thousands` |
| `portless_esp` | 47 | 18 | held_out_3/flood-vector-rotation-during-crowd-0, seed 1, stateless |
| `portless_narrow_gre` | 9 | 4 | scenarios/gre-from-small-botnet, stateless |
| `fragments_requested` | 7 | 6 | No run; it decides vectors |
| `scatter_other_source_ports` | 2 | 0 | **Deleted** |
| `scatter_changing_ports` | 1 | 1 | test new_services::flood_over_the_ephemeral_ports_is_dropped |
| `scatter_false_reply` | 34 | 1 | test senders::floods_without_connection_state_are_dropped |
| `scatter_tunneled_data` | 4 | 4 | scenarios/ipsec-replies-at-nat |
| `scatter_shared_ports` | 16 | 2 | test new_services::peers_of_a_few_hundred_ports_get_no_rule |
| `scatter_sweep` | 13 | 4 | tuning/flood-udp-port-sweep-0, seed 1, stateless |
| `client_ports_hashed` | 8 | 1 | No run; it decides vectors |
| `client_ports_game_servers` | 4 | 4 | scenarios/game-replies-at-nat, seed 1 |
| `churn_rtp` | 9 | 3 | test new_services::calls_through_a_few_gateways_get_no_rule |
| `churn_rtp_at_443` | 2 | 2 | test similar_traffic::rtp_from_a_few_hosts_at_a_reserved_port_is_dropped |
| `churn_rtp_history` | 0 | 0 | New scenario `rtp-at-reserved-port` |
| `churn_rtp_start_up` | 0 | 0 | New scenario `rtp-at-start-up` |
| `churn_address_pool` | 2 | 1 | test senders::sessions_through_a_nat_pool_get_no_rule |
| `churn_long_queries` | 6 | 3 | test senders::long_queries_from_a_few_hosts_that_keep_their_ports_are_dropped |
| `random_ports_esp` | 71 | 15 | held_out_3/flood-vector-rotation-during-crowd-0, seed 1, stateless |
| `random_ports_scattered` | 63 | 1 | No run; it decides vectors |
| `random_ports_tcp_floor` | 103 | 5 | floods, seed 243, stateless |
| `long_flows_long_queries` | 4 | 3 | journal/wrong-verdicts/flood-dns-dnsperf-like-1, stateless |
| `unrepeated_windows` | 3 | 2 | test new_services::download_by_one_kind_of_device_gets_no_rule |
| `unrepeated_one_stack` | 400 | 16 | test new_services::acks_with_high_random_windows_are_no_download |
| `unroutable_impossible` | 43 | 4 | test senders::queries_from_private_sources_that_never_repeat_are_dropped |
| `ttl_constant` | 27 | 0 | New scenario `one-ttl-from-many-networks` |
| `ttl_highest_band` | 356 | 45 | held_out_1/flood-udp-payload-counter-0, seed 1, stateless |
| `separate_by_stack` | 17 | 0 | held_out_3/flood-raknet-ping-during-event-0, stateless, seed 5 |
| `separate_by_source` | 186 | 9 | scenarios/flood-beside-crowd, seed 1, stateless |
| `separate_quic_initial` | 16 | 1 | No run; it decides vectors |
| `shape_download_windows` | 5 | 3 | test new_services::download_by_one_kind_of_device_gets_no_rule |
| `download_needs_connections` | 1 | 1 | test similar_traffic::spoofed_acks_with_small_windows_at_an_unused_port_are_dropped |
| `shape_client_syns` | 439 | 60 | No run; it decides vectors |
| `shape_oversized_messages` | 5 | 5 | scenarios/few-hosts-at-game |
| `range_keepalives` | 15 | 1 | test new_services::keepalives_of_new_players_get_no_rule |
| `fields_repeated_request` | 12 | 1 | test evidence::one_host_that_repeats_a_request_on_open_connections_gets_no_rule |
| `fields_shared_port` | 46 | 3 | test senders::floods_without_connection_state_are_dropped |
| `fields_empty_conversation` | 4 | 4 | scenarios/mixed-flags-without-data, stateless |
| `fields_constant_port` | 27 | 8 | test floods::flood_that_differs_in_one_field_is_dropped |
| `fields_game_client_port` | 27 | 2 | No run; it decides vectors |
| `length_quic_transfer` | 2 | 2 | test similar_traffic::flood_at_the_quic_port_is_dropped_in_a_sites_first_seconds |
| `length_other_ports` | 52 | 1 | test new_services::flood_to_several_ports_is_dropped_at_the_port_of_iperf_too |
| `length_few_large` | 1 | 1 | test new_services::floods_of_two_large_lengths_at_an_unused_port_are_dropped |
| `length_few_large_transfer` | 2 | 2 | test similar_traffic::new_service_with_two_large_lengths_gets_no_rule |
| `length_fixed_media` | 275 | 5 | scenarios/srt-at-start-up, seed 1, stateless |
| `length_fixed_service` | 248 | 12 | test similar_traffic::flood_at_the_quic_port_is_dropped_in_a_sites_first_seconds |
| `length_long_syn` | 11 | 1 | test new_services::long_syns_are_dropped_at_a_site_without_sampled_syns |
| `length_narrow_gre` | 3 | 0 | New scenario `gre-of-one-length` |
| `length_all_lengths` | 66 | 7 | test floods::batched_samples_with_mixed_sampling_rates_are_weighted |
| `length_known_message` | 21 | 8 | test senders::known_resolvers_that_repeat_one_query_get_no_rule |
| `payload_replayed` | 25 | 1 | test captures::analysis_of_flood_captures_meets_the_targets |
| `payload_fragmented_ike` | 4 | 4 | scenarios/fragmented-ike, seed 1 |
| `windows_random_syn` | 178 | 44 | held_out_3/flood-random-flags-carpet-2, seed 1, stateless |
| `windows_sixteen` | 1097 | 5 | scenarios/sixteen-windows, seed 1 |
| `conversation_proxies` | 6 | 0 | New scenario `downloads-through-proxies` |
| `one_sided_download` | 6 | 3 | test new_services::download_by_one_kind_of_device_gets_no_rule |
| `one_sided_long_connections` | 71 | 2 | No run; it decides vectors |
| `one_sided_opening` | 1092 | 57 | No run; it decides vectors |
| `unused_divided` | 2 | 2 | scenarios/flood-unused-addresses |
| `unused_random` | 1 | 1 | test similar_traffic::flood_at_the_unused_half_of_a_services_network_is_dropped |
| `vote_jitter` | 0 | 0 | **Deleted** |
| `mix_first_rates` | 7 | 4 | test lifecycle::ramp_is_dropped_after_the_traffic_of_the_site_has_doubled |
| `mix_handshakes` | 247 | 13 | No run; it decides vectors |
| `mix_start_up_half` | 33 | 0 | **Deleted** |
| `late_closing_segments` | 12 | 7 | tuning/legitimate-aborted-video-requests-0, seed 1 |
| `first_samples` | 522 | 96 | No run; it decides vectors |
| `few_replies` | 33 | 13 | No run; it decides vectors |
| `moved_between_servers` | 23 | 14 | test lifecycle::service_of_a_lost_server_is_normal_at_the_others |
| `usual_icmp` | 43 | 41 | No run; it decides vectors |
| `other_customers_shape` | 262 | 16 | held_out_3/legitimate-quic-version-2-1, seed 1, stateless |
| `steady_replies` | 1 | 1 | No run; it decides vectors |
| `steady_small_vector` | 2 | 2 | test lifecycle::steady_resolver_gets_no_rule_from_a_flood_at_another_address |
| `plateau_then_rise` | 7 | 0 | **Deleted** |
| `forget_amplifier` | 198 | 0 | New scenario `small-reflection-at-start-up` |
| `forget_invalid` | 507 | 0 | New scenario `small-syn-flood-at-start-up` |
| `forget_ended_burst` | 0 | 0 | **Deleted** |
| `challenge_related_ports` | 3 | 3 | test scope::client_syns_at_two_ports_are_challenged_at_both |
| `later_fragments` | 20 | 20 | scenarios/large-datagrams-at-game, stateless |
| `crowd_lends_no_rate` | 0 | 0 | **Deleted** |
| `remainder` | 34 | 27 | scenarios/collateral-spared-gap, seed 1 |
| `part_of_crowd` | 1 | 1 | journal/wrong-verdicts/flood-fixed-query-during-dns-surge-1, stateless |
| `optional_rule` | 0 | 0 | No run; it enforces the collateral limit of one flow |
| `often_refused` | 64 | 4 | tuning/flood-syn-ack-at-proxy-needs-connection-2, stateless, seed 4 |
| `earlier_syn_flood` | 16 | 0 | Simulator seed 73,004,233 |
| `earlier_burst` | 221 | 0 | New scenario `reflection-after-burst` |
| `precursors` | 15 | 4 | scenarios/reflection-after-precursor, seed 1 |
| `precursors_closed_ports` | 3 | 2 | scenarios/reflection-after-precursor, seed 1 |
| `service_in_margin` | 1 | 0 | test verdict::tests::leak_beside_a_service_needs_three_times_the_share |
| `start_up_joins_nothing` | 3 | 3 | test start_up::implausible_packets_are_dropped_if_they_were_already_running |
| `split_unrelated_services` | 179 | 0 | New scenario `small-services-begin-together` |
| `split_unrelated_destination` | 335 | 0 | scenarios/mixed-tcp-flags-at-many-victims, stateless |
| `split_steady_resolver` | 3 | 0 | held_out_3/flood-dns-amplification-queries-2, seed 1, stateless |
| `split_all_ports` | 27 | 0 | **Deleted** |
| `split_known_payloads` | 56 | 0 | held_out_1/flood-media-port-during-meetings-0, seed 2 |
| `split_shared_client_port` | 7 | 0 | New scenario `two-segment-floods` |
| `split_discovery_replies` | 14 | 0 | test floods::dht_replies_are_dropped_during_a_crowd_at_their_port |
| `split_reflected_at_start` | 63 | 0 | A written case: a miss becomes collateral |
| `split_random_lengths` | 263 | 0 | scenarios/dns-reflection-at-start-up, seed 1, stateless |
| `split_two_syn_floods` | 8 | 0 | scenarios/two-syn-floods, stateless |
| `popular_listed_port` | 14 | 0 | dozens-of-victims-below-every-site, seed 1 |
| `popular_client_port` | 8 | 0 | journal/wrong-verdicts/flood-dns-dnsperf-like-1 |
| `popular_swept_port` | 5 | 0 | tuning/flood-udp-port-sweep-0, seed 1, stateless |
| `foreign_reply` | 31 | 31 | No run; it decides vectors |
| `session_ports` | 1 | 1 | test new_services::flood_on_random_ports_is_dropped_beside_the_new_sessions_of_a_game |
| `unroutable_beginning` | 7 | 3 | tuning/flood-unroutable-sources-2, seed 1 |
| `older_syn_flood` | 0 | 0 | No run; [two simulator seeds](bugs/second-syn-flood-at-start-up.md) once needed it |
| `served_syns` | 8 | 8 | test similar_traffic::rule_for_client_syns_on_random_ports_spares_quiet_services |
| `ordinary_elsewhere` | 4 | 4 | No run; it decides vectors |
| `spare_service_ports` | 59 | 47 | test scope::flood_on_random_ports_spares_a_service_that_only_other_addresses_show |
| `spare_common_tcp_ports` | 9 | 9 | test similar_traffic::rule_for_client_syns_on_random_ports_spares_quiet_services |
| `initial_ttl` | 58 | 47 | test senders::rule_for_a_quiet_port_spares_other_initial_ttls |
| `spare_padded_message` | 8 | 8 | test bystanders::rule_for_random_payloads_spares_a_handshake_that_only_one_server_has_sampled |
| `spare_client_windows` | 19 | 19 | test senders::syns_with_random_windows_are_dropped_at_a_site_without_sampled_syns |
| `spare_syn_lengths` | 15 | 9 | scenarios/mixed-tcp-flags-at-many-victims, seed 4 |
| `large_icmp` | 1 | 1 | test senders::flood_of_random_protocols_is_dropped_with_its_large_icmp |
| `cut_clients` | 4 | 0 | test mining::fitting::tests::few_legitimate_hosts_are_cut_out_if_no_field_separates_them |
| `discovery_payloads` | 10 | 10 | No run; it decides vectors |
| `spare_quic_opening` | 1069 | 28 | test floods::rules_spare_opening_packets_that_the_baseline_lacks |
| `extend_to_other_ports` | 4 | 0 | scenarios/sixteen-windows, seed 1 |
