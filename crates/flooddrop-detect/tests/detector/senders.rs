//! Verdicts that depend on who sends the packets, and on what the victim already received.

use crate::evidence::{
    ACK, BOTS, DNS, QUIC, SPOOFED, SYN, VICTIM, WEB_MIX, add_mix, assert_flood_is_dropped,
    assert_surge_passes, build_fields, start_site,
};
use crate::site::{TestSite, override_fields};

#[test]
fn crowd_over_thirty_hops_away_gets_no_rule() {
    assert_surge_passes(
        &[WEB_MIX, &[(1e6, QUIC)]].concat(),
        "dst_addr = '198.18.0.0'; ttl = ['22-34', '86-98']",
    );
}

#[test]
fn messages_of_one_size_on_open_connections_get_no_rule() {
    assert_surge_passes(
        &[(
            3e6,
            "tcp_flags = 'PA'; length = 106; payload_prefix = 0x17030300",
        )],
        VICTIM,
    );
}

#[test]
fn identical_devices_with_whole_connections_get_no_rule() {
    let mix = [
        (2e6, "length = 40"),
        (2e6, "tcp_flags = 'PA'; length = 112"),
        (2e5, "tcp_flags = 'S'; length = 44"),
    ];
    assert_surge_passes(
        &mix,
        &format!("{VICTIM}; src_addr = '64.0.0.0/3'; ttl = '232-248'; tcp_window = 5744"),
    );
    let health_checks = [
        "tcp_flags = 'S'; length = 60",
        "length = 52",
        "tcp_flags = 'RA'; length = 52",
    ]
    .map(|fields| (15e5, fields));
    assert_surge_passes(
        &health_checks,
        &format!("{VICTIM}; src_addr = '45.128.0.0/27'; ttl = 57; tcp_window = 64240"),
    );
}

#[test]
fn longer_queries_are_dropped_only_if_their_senders_are_new() {
    let queries = "length = '150-290'";
    assert_surge_passes(&[(4e6, DNS)], queries);
    assert_flood_is_dropped(&mut start_site(12_000, false), 1000, &[DNS, queries, BOTS]);
}

#[test]
fn floods_without_connection_state_are_dropped() {
    for overrides in [
        // STUN responses between equal ports.
        &[
            "protocol = 'udp'; src_port = 3478; dst_port = 3478; length = '84-140'; payload_prefix = 0x01010044",
            BOTS,
        ][..],
        // One flow with a filler payload.
        &[
            "protocol = 'udp'; src_addr = '9.9.9.9'; src_port = 40000; dst_port = 7; length = 46; payload_prefix = 0",
        ],
        // A constant payload that begins like RTP.
        &[
            "protocol = 'udp'; dst_port = 9000; length = 1417; payload_prefix = 0x8880fca2",
            BOTS,
        ],
        &[
            "protocol = 'udp'; dst_port = 9000; length = '500-900'",
            SPOOFED,
        ],
        &["tcp_flags = 'PA'; length = 1440; payload_prefix = 0", BOTS],
        &[QUIC, "src_addr = '240.0.0.0/4'"],
        // One source port at many hosts.
        &["src_addr = { over = '64.0.0.0/3', count = 37 }; src_port = 30247; length = '300-400'"],
        &[
            "protocol = 'udp'; src_addr = { over = '64.0.0.0/3', count = 17 }; src_port = 27120; dst_port = '1024-65535'",
        ],
        &["length = '1400-1404'; src_addr = '32.0.0.0/3'"],
    ] {
        assert_flood_is_dropped(
            &mut start_site(6000, false),
            1000,
            &[&[VICTIM], overrides].concat(),
        );
    }
}

#[test]
fn crowd_does_not_excuse_the_segments_of_other_senders() {
    let mut site = start_site(6000, false);
    add_mix(&mut site, WEB_MIX, VICTIM);
    assert_flood_is_dropped(
        &mut site,
        1000,
        &[VICTIM, BOTS, "length = 552; src_port = '1024-65535'"],
    );
}

#[test]
fn syn_and_ack_floods_are_not_each_others_conversation() {
    let syns = build_fields(&[VICTIM, BOTS, "tcp_flags = 'S'; length = 56"]);
    let mut site = start_site(6000, false);
    site.add_flow(15e5, &syns);
    assert_flood_is_dropped(&mut site, 1000, &[VICTIM, BOTS, "length = 552"]);
    site.assert_dropped(&syns);
}

#[test]
fn selective_acknowledgements_of_known_clients_get_no_rule() {
    assert_surge_passes(&[(3e6, "length = [72, 80]; payload_prefix = 0")], VICTIM);
}

#[test]
fn known_resolvers_that_repeat_one_query_get_no_rule() {
    assert_surge_passes(&[(4e6, DNS)], "length = 156");
}

#[test]
fn sessions_through_a_nat_pool_get_no_rule() {
    assert_surge_passes(
        &[(4e6, QUIC)],
        &format!("{VICTIM}; src_addr = '45.128.0.0/26'; src_port = '1024-65535'"),
    );
}

#[test]
fn established_packets_need_no_sampled_handshakes() {
    let mut site = start_site(6000, true);
    let mix = [
        (3e6, "length = 52; src_addr = '45.128.0.0/27'"),
        (
            3e6,
            "dst_addr = '198.18.0.9'; tcp_flags = 'R'; length = 40; tcp_window = 0",
        ),
    ];
    add_mix(&mut site, &mix, "connection = 'established'");
    site.run_for(2000);
    site.assert_no_drop_rule();
}

/// Each input is both a flood and legitimate traffic, which differ only in connection state.
#[test]
fn undecidable_pairs_need_connection_state() {
    for (fields, flood_state) in [
        // Bots at an unused port, or a new game.
        (
            &["protocol = 'udp'; dst_port = 7777; length = '60-300'", BOTS][..],
            "closed",
        ),
        // Segments of a few hosts without a connection, or their uploads.
        (
            &["src_addr = { over = '64.0.0.0/3', count = 24 }; src_port = 40000; length = 1500"],
            "new",
        ),
        // Copies of QUIC packets from one prefix, or a carrier's crowd.
        (&[QUIC, "src_addr = '100.128.0.0/11'"], "new"),
        // Small reflected DNS answers, or those that a new resolver requested.
        (
            &[
                "protocol = 'udp'; src_port = 53; dst_port = '1024-65535'; length = '80-500'",
                BOTS,
            ],
            "closed",
        ),
    ] {
        for state in ["unknown", "established", flood_state] {
            let mut site = start_site(6000, state != "unknown");
            let fields =
                build_fields(&[&[VICTIM, &format!("connection = '{state}'")], fields].concat());
            site.add_flow(4e6, &fields);
            site.run_for(1500);
            if state == flood_state {
                site.assert_dropped(&fields);
            } else {
                site.assert_no_drop_rule();
            }
        }
    }
}

#[test]
fn steady_replies_get_no_rule_at_start_up_or_when_they_grow() {
    for (pps, fields) in [
        (
            2e6,
            "src_port = 123; length = 76; payload_prefix = '0x24010000-0x2404ffff'",
        ),
        (3e5, "src_port = 161; length = '90-1400'"),
    ] {
        let mut site = start_site(0, false);
        add_mix(
            &mut site,
            &[(pps, fields)],
            "protocol = 'udp'; dst_addr = '198.19.0.1'; dst_port = '1024-65535'; ttl = '44-60'",
        );
        site.run_for(6000);
        site.flows.last_mut().unwrap().pps += 3e6;
        site.run_for(1500);
        site.assert_no_drop_rule();
    }
}

#[test]
fn slow_ramp_at_a_small_service_is_not_its_own_reference() {
    let vpn = "dst_addr = '198.19.0.1'; protocol = 'udp'; dst_port = 51820; length = '108-700'; payload_prefix = 0x04000000";
    let mut site = start_site(0, false);
    add_mix(&mut site, &[(5e4, vpn)], "");
    site.run_for(6000);
    let flood = build_fields(&[
        vpn,
        BOTS,
        "ttl = '44-60'; payload_prefix = '0x20202020-0x7e7e7e7e'",
    ]);
    site.add_flow(0.0, &flood);
    for step in 1..=110 {
        site.flows.last_mut().unwrap().pps = f64::from(step) * 1e4;
        site.run_for(300);
    }
    site.assert_dropped(&flood);
    site.assert_passed(&build_fields(&[vpn]));
}

#[test]
fn long_flows_of_invalid_queries_are_dropped_at_start_up() {
    let flows = "src_addr = { over = '64.0.0.0/3', count = 100 }; src_port = [40000, 50000]; length = '44-1428'; connection = 'new'";
    let queries = build_fields(&[
        DNS,
        "payload_prefix = [0x10100, 0x20100]; connection = 'new'",
    ]);
    let mut site = TestSite::new(2);
    site.add_flow(2e4, &queries);
    site.add_flow(4e6, &build_fields(&[DNS, flows]));
    site.run_for(3000);
    site.assert_dropped(&build_fields(&[DNS, flows]));
    site.assert_passed(&queries);
}

#[test]
fn steady_syns_with_other_windows_than_the_sites_are_not_dropped_at_start_up() {
    let mut site = start_site(0, false);
    add_mix(
        &mut site,
        &[(2e6, SYN), (6e6, ACK)],
        "dst_addr = '198.19.0.1'; dst_port = 25565; tcp_window = '1024-65535'",
    );
    site.run_for(4000);
    site.assert_no_drop_rule();
}

#[test]
fn growth_of_an_unusual_service_gets_no_rule() {
    let relay = "protocol = 'udp'; dst_port = 4789";
    let answers = "protocol = 'udp'; src_addr = { over = '64.0.0.0/3', count = 2000, zipf = 0.8 }; src_port = 53; dst_port = '1024-65535'; length = '80-500'";
    let memcached =
        "protocol = 'udp'; src_addr = '45.128.0.0/26'; src_port = 11211; dst_port = '32768-60999'";
    let radius = "protocol = 'udp'; dst_port = 1812; length = '200-440'; connection = ['established', 'established', 'new']";
    for (service, change) in [
        (
            relay,
            "src_addr = { over = '96.0.0.0/11', count = 90_000, zipf = 0.6 }",
        ),
        (
            answers,
            "length = '1300-1500'; fragment = ['first', 'later']",
        ),
        (memcached, ""),
        (radius, ""),
    ] {
        let mut site = start_site(0, false);
        let fields = [service, "dst_addr = '198.19.0.1'", change];
        site.add_flow(3e5, &build_fields(&fields[..2]));
        site.run_for(6000);
        site.add_flow(4e6, &build_fields(&fields));
        site.run_for(1500);
        assert!(site.table.rules.is_empty(), "{:#?}", site.table.rules[0]);
    }
}

#[test]
fn replies_between_equal_ports_are_dropped_if_they_were_not_requested() {
    let sip = "src_port = 5060; dst_port = 5060; length = '350-750'; payload_prefix = 0x5349502f; connection = 'established'";
    let coap = "src_port = 5683; dst_port = 5683; length = '70-160'; payload_prefix = '0x44020000-0x4402ffff'";
    for (service, change) in [
        (sip, "connection = 'new'"),
        (coap, "length = '300-1100'; payload_prefix = 0x60457d70"),
    ] {
        let mut site = start_site(0, true);
        let fields = [
            "dst_addr = '198.19.0.1'; protocol = 'udp'",
            service,
            change,
            BOTS,
        ];
        site.add_flow(1e5, &build_fields(&fields[..2]));
        site.add_flow(
            2e5,
            &build_fields(&[
                fields[0],
                service,
                "connection = 'new'; payload_prefix = 0x52454749",
            ]),
        );
        site.run_for(6000);
        assert_flood_is_dropped(&mut site, 1000, &fields);
        site.assert_passed(&build_fields(&fields[..2]));
    }
}

#[test]
fn replies_of_another_protocol_are_dropped_although_the_service_grows() {
    let mut site = start_site(6000, false);
    add_mix(&mut site, &[(4e6, QUIC)], VICTIM);
    assert_flood_is_dropped(
        &mut site,
        1000,
        &[
            VICTIM,
            QUIC,
            "length = '294-460'; payload_prefix = 0x64313a72",
        ],
    );
}

#[test]
fn new_flows_are_not_limited_if_headers_separate_the_flood() {
    let vpn =
        "dst_addr = '198.19.0.1'; protocol = 'udp'; dst_port = 51820; payload_prefix = 0x04000000";
    let mut site = start_site(0, true);
    add_mix(&mut site, &[(2e5, vpn)], "connection = 'established'");
    site.run_for(6000);
    assert_flood_is_dropped(
        &mut site,
        1000,
        &[
            vpn,
            BOTS,
            "connection = 'new'; payload_prefix = [0x64313a72, 0x64323a69]",
        ],
    );
    assert_eq!(site.list_drop_matches().len(), site.table.rules.len());
}

/// Returns a site that has also had the `service` at 300,000 packets per second for 6 s.
pub(crate) fn start_site_with_service(service: &[&str]) -> TestSite {
    let mut site = start_site(0, false);
    site.add_flow(3e5, &build_fields(service));
    site.run_for(6000);
    site
}

#[test]
fn known_network_is_dropped_only_with_ttls_that_no_route_change_explains() {
    let network = "src_addr = '203.0.113.0/24'; ttl = '116-118'";
    let mut site = start_site_with_service(&[DNS, network]);
    assert_flood_is_dropped(&mut site, 1000, &[DNS, network, "ttl = '46-57'"]);
    site.assert_passed(&build_fields(&[DNS, network]));

    let mut site = start_site_with_service(&[DNS, network]);
    site.add_flow(4e6, &build_fields(&[DNS, network, "ttl = '109-111'"]));
    site.run_for(2000);
    site.assert_no_drop_rule();
}

#[test]
fn requests_to_unused_networks_are_dropped() {
    let service = "dst_addr = '2001:db8:70::/118'; src_addr = { over = '2400::/6', count = 40000 }";
    let mut site = start_site_with_service(&[QUIC, service]);
    let flood = "dst_addr = '2001:db8:70::/44'; src_addr = ['3fff:5:6::/56', '3fff:900:1::/48']";
    assert_flood_is_dropped(&mut site, 1000, &[QUIC, flood]);
    site.assert_passed(&build_fields(&[QUIC, service]));

    let mut site = start_site_with_service(&[QUIC, service]);
    site.add_flow(
        4e6,
        &build_fields(&[QUIC, service, "dst_addr = '2001:db8:71::/112'"]),
    );
    site.run_for(2000);
    site.assert_no_drop_rule();
}

#[test]
fn replies_from_an_unlisted_port_are_dropped_although_they_begin_like_rtp() {
    let replies = "protocol = 'udp'; src_port = 41794; dst_port = 27016; length = '45-1500'; payload_prefix = '0x810a0000-0x810a05c0'";
    assert_flood_is_dropped(&mut start_site(6000, false), 1000, &[VICTIM, BOTS, replies]);
    assert_surge_passes(
        &[(4e6, replies)],
        &format!("{VICTIM}; {BOTS}; payload_prefix = '0x80600000-0x8060ffff'"),
    );
}

#[test]
fn new_host_at_a_tunnel_is_dropped_only_without_the_tunnel_header() {
    let build_tunnel = |fields| {
        let peers = "dst_addr = '198.18.22.1'\nprotocol = 'gre'\npayload_prefix = 0x800\nsrc_addr = { over = '128.0.0.0/3', count = 8 }";
        override_fields(peers, fields)
    };
    for (host, is_flood) in [
        (
            "src_addr = '91.203.7.40'; payload_prefix = '0-0xffffffff'",
            true,
        ),
        (
            "src_addr = '91.203.7.40'; payload_prefix = 0x7842dd7e",
            true,
        ),
        (
            "src_addr = '91.203.7.40'; payload_prefix = 0x20000800",
            false,
        ),
    ] {
        let mut site = start_site(0, false);
        site.add_flow(3e5, &build_tunnel(""));
        site.run_for(6000);
        site.add_flow(4e6, &build_tunnel(host));
        site.run_for(1000);
        site.assert_passed(&build_tunnel(""));
        if is_flood {
            site.assert_dropped(&build_tunnel(host));
        } else {
            site.assert_no_drop_rule();
        }
    }
}

#[test]
fn rule_for_a_quiet_port_spares_other_initial_ttls() {
    let service = "dst_addr = '198.18.20.4'; dst_port = 830; length = '40-140'";
    let mut site = start_site(6000, false);
    let flood = "src_addr = '0.0.0.0/0'; tcp_flags = ['S', 'A', 'PA']";
    assert_flood_is_dropped(&mut site, 1000, &[SPOOFED, service, flood]);
    site.assert_passed(&build_fields(&[service, "ttl = 255"]));
}

#[test]
fn flood_over_the_port_range_of_a_service_gets_one_rule() {
    for ports in ["dst_port = '27015-27030'", "dst_port = '10000-20000'"] {
        let game = "protocol = 'udp'; dst_addr = '198.18.30.3'; length = '60-300'; src_addr = { over = '32.0.0.0/3', count = 2000 }";
        let mut site = start_site_with_service(&[game, ports]);
        assert_flood_is_dropped(&mut site, 1000, &[game, ports, BOTS, "length = '600-900'"]);
        site.assert_passed(&build_fields(&[game, ports]));
        assert_eq!(site.list_drop_matches().len(), 1);
    }
}

#[test]
fn syns_from_private_sources_are_dropped_at_start_up() {
    let flood = [VICTIM, SYN, "src_addr = '10.0.0.0/8'"];
    assert_flood_is_dropped(&mut start_site(0, false), 2500, &flood);
}

#[test]
fn fragments_of_large_datagrams_count_toward_one_threshold() {
    let fields = "dst_addr = '198.18.8.53'\nprotocol = 'udp'\nlength = 1500\nfragment = { choice = ['first', 'later'], weights = [1, 9] }";
    let mut site = start_site(6000, false);
    site.add_flow(3e6, fields);
    site.run_for(2000);
    site.assert_dropped(fields);
}

#[test]
fn flood_of_random_protocols_is_dropped_with_its_large_icmp() {
    let mut site = start_site(6000, false);
    site.add_flow(3e6, "dst_addr = '198.18.0.0'\nprotocol = '0-255'");
    site.run_for(500);
    let icmp = "dst_addr = '198.18.0.0'\nprotocol = 'icmp'\nicmp_type = 8\nlength = '256-1500'";
    site.assert_dropped(icmp);
    site.assert_dropped("dst_addr = '198.18.0.0'\nprotocol = '18-255'");
    site.assert_passed(&override_fields(icmp, "length = 84"));
    site.assert_passed(&override_fields(icmp, "icmp_type = 3; icmp_code = 4"));
}

#[test]
fn later_fragments_of_requested_replies_get_no_rule() {
    let replies = "dst_addr = '198.18.9.9'\nprotocol = 'udp'\nsrc_addr = '9.9.9.9'\nlength = 1500";
    let mut site = start_site(6000, true);
    let first = "fragment = 'first'; src_port = 53; connection = 'established'";
    site.add_flow(2e6, &override_fields(replies, first));
    site.add_flow(
        2e6,
        &override_fields(replies, "fragment = 'later'; length = '140-1350'"),
    );
    site.run_for(3000);
    site.assert_no_drop_rule();
}

#[test]
fn queries_from_private_sources_that_never_repeat_are_dropped() {
    let flood = [DNS, "src_addr = '10.0.0.0/8'"];
    assert_flood_is_dropped(&mut start_site(6000, false), 1500, &flood);
}

#[test]
fn syns_with_random_windows_are_dropped_at_a_site_without_sampled_syns() {
    let mut site = TestSite::new(4);
    add_mix(&mut site, &[(3e6, ACK)], "");
    site.run_for(6000);
    let flood = "src_addr = '0.0.0.0/0'; length = 60; tcp_window = '0-65535'";
    site.add_flow(4e6, &build_fields(&[VICTIM, SPOOFED, SYN, flood]));
    site.run_for(1500);
    site.assert_dropped(&build_fields(&[VICTIM, SPOOFED, SYN, flood]));
    site.assert_passed(&build_fields(&[VICTIM, SYN]));
}

#[test]
fn rule_for_random_payloads_spares_a_handshake_that_is_sampled_only_at_other_lengths() {
    let game = "protocol = 'udp'; dst_addr = '198.18.30.3'; dst_port = 19132; length = '45-400'; payload_prefix = '0x84000000-0x84ffffff'; src_addr = { over = '32.0.0.0/3', count = 2000 }";
    let handshake = "length = 1492; payload_prefix = 0x0500ffff";
    let mut site = start_site(0, false);
    site.add_flow(6e5, &build_fields(&[game]));
    site.add_flow(8e3, &build_fields(&[game, handshake]));
    site.run_for(6000);
    let flood = "length = '540-750'; payload_prefix = '0-0xffffffff'";
    assert_flood_is_dropped(&mut site, 1000, &[game, BOTS, flood]);
    site.assert_passed(&build_fields(&[game, handshake, "length = 576"]));
}

#[test]
fn long_queries_from_a_few_hosts_that_keep_their_ports_are_dropped() {
    let flood =
        "src_addr = { over = '64.0.0.0/3', count = 10 }; src_port = 40000; length = '200-280'";
    assert_flood_is_dropped(&mut start_site(6000, false), 3000, &[DNS, flood]);
}

#[test]
#[should_panic(expected = "src_addr")]
fn known_bug_new_resolver_network_gets_no_rule() {
    assert_surge_passes(&[(3e6, DNS)], "src_addr = '203.0.113.0/26'; ttl = '54-57'");
}
