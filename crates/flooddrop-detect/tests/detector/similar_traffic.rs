//! Floods that share an exempting property with legitimate traffic, and that traffic.

use crate::evidence::{
    BOTS, DNS, QUIC, SYN, VICTIM, assert_flood_is_dropped, build_fields, start_site,
};
use crate::new_services::{GAME, RTP, assert_flow_passes};
use crate::senders::start_site_with_service;
use crate::site::TestSite;

const PORT_LIST: &str = "protocol = 'udp'; dst_port = { over = '1025-65535', count = 100 }";
const SMALL_WINDOW_ACKS: &str = "src_addr = '64.0.0.0/3'; ttl = '44-60'; length = 52; payload_prefix = 0; tcp_window = '8192-24000'";

#[test]
fn reflection_at_few_ports_is_dropped() {
    for ports in [PORT_LIST, "protocol = 'udp'; dst_port = '27000-27100'"] {
        let replies = "src_port = 41234; length = '500-1000'";
        let flood = [VICTIM, BOTS, ports, replies];
        assert_flood_is_dropped(&mut start_site(6000, false), 1000, &flood);
    }
}

#[test]
fn players_with_one_source_port_at_a_range_of_ports_get_no_rule() {
    let players = "src_port = 27005; dst_port = '27015-27100'";
    assert_flow_passes(&mut start_site(6000, false), &[GAME, BOTS, players]);
}

#[test]
fn short_replies_at_a_range_of_ports_are_dropped() {
    for port in ["src_port = 500", "src_port = 19132"] {
        let replies =
            "protocol = 'udp'; dst_port = '10000-19000'; length = '100-300'; ttl = '44-60'";
        assert_flood_is_dropped(
            &mut start_site(6000, false),
            1000,
            &[VICTIM, BOTS, replies, port],
        );
    }
}

#[test]
fn slow_requested_replies_are_not_the_precursor_of_a_reflection() {
    let replies = [
        VICTIM,
        BOTS,
        "protocol = 'udp'; src_port = 123; length = 76",
    ];
    let mut site = TestSite::new(3);
    site.add_flow(6e5, &build_fields(&[DNS]));
    site.add_flow(1500.0, &build_fields(&replies));
    site.run_for(20_000);
    let flood = [&replies[..], &["length = '100-468'"]].concat();
    assert_flood_is_dropped(&mut site, 1000, &flood);
    site.assert_passed(&build_fields(&replies));
}

#[test]
fn rule_for_client_syns_on_random_ports_spares_quiet_services() {
    let syns = [
        DNS,
        SYN,
        "protocol = 'tcp'; length = 60; tcp_window = 64240",
    ];
    let build_syns = |fields| build_fields(&[&syns[..], &[fields]].concat());
    let flood = build_syns("dst_port = '1-65535'; src_addr = '0.0.0.0/0'");
    let mut site = TestSite::new(2);
    site.add_flow(2e6, &build_fields(&[DNS]));
    site.run_for(6000);
    site.add_flow(3e6, &flood);
    site.run_for(1000);
    site.assert_dropped(&flood);
    site.assert_passed(&build_syns("dst_port = [22, 53, 443, 993]"));
}

#[test]
fn known_clients_that_begin_to_fragment_at_the_quic_port_get_no_rule() {
    let tunnel = [
        "protocol = 'udp'; dst_addr = '198.19.0.1'; length = '100-1500'",
        BOTS,
    ];
    let mut site = TestSite::new(2);
    site.add_flow(5e5, &build_fields(&tunnel));
    site.run_for(6000);
    assert_flow_passes(
        &mut site,
        &[tunnel[0], BOTS, "length = 1500; fragment = 'first'"],
    );
}

#[test]
fn new_service_with_two_large_lengths_gets_no_rule() {
    let service = "protocol = 'udp'; dst_port = 8001; length = [1231, 1256]; ttl = '44-60'";
    for state in ["connection = 'unknown'", "connection = 'new'"] {
        let mut site = start_site(6000, state.contains("'new'"));
        assert_flow_passes(&mut site, &[VICTIM, BOTS, service, state]);
    }
}

#[test]
#[should_panic(expected = "65340]")]
fn known_bug_syn_rules_spare_the_windows_of_other_segment_sizes() {
    let flood = [VICTIM, BOTS, SYN, "tcp_window = '0-65535'; ttl = '42-58'"];
    let flood = build_fields(&[&flood[..], &["src_addr = '0.0.0.0/0'"]].concat());
    let mut site = TestSite::new(2);
    site.add_flow(2e6, &build_fields(&[DNS]));
    site.run_for(6000);
    site.add_flow(3e6, &flood);
    site.run_for(1500);
    site.assert_dropped(&flood);
    let clients = "tcp_window = [26883, 32120, 64400, 64860, 64952, 65280, 65320, 65340]";
    site.assert_passed(&build_fields(&[VICTIM, SYN, clients]));
}

#[test]
fn spoofed_acks_with_small_windows_at_an_unused_port_are_dropped() {
    let flood = [SMALL_WINDOW_ACKS, "dst_addr = '198.19.0.1'; dst_port = 80"];
    assert_flood_is_dropped(&mut start_site(6000, false), 1500, &flood);
}

#[test]
#[should_panic(expected = "is dropped by []")]
fn known_bug_spoofed_acks_with_small_windows_are_dropped() {
    let flood = [VICTIM, SMALL_WINDOW_ACKS];
    assert_flood_is_dropped(&mut start_site(6000, false), 1500, &flood);
}

#[test]
fn flood_at_the_unused_half_of_a_services_network_is_dropped() {
    let service = "dst_addr = '2001:db8:70::/118'; src_addr = { over = '2400::/6', count = 40000 }";
    let flood = "dst_addr = '2001:db8:78::/45'; src_addr = ['3fff:5:6::/56', '3fff:900:1::/48']";
    let start_site = || start_site_with_service(&[QUIC, service]);
    assert_flood_is_dropped(&mut start_site(), 1000, &[QUIC, flood]);
    let moved = "dst_addr = '2001:db8:78::/45'";
    for clients in [service, "src_addr = '2400::/6'"] {
        assert_flow_passes(&mut start_site(), &[QUIC, clients, moved]);
    }
}

#[test]
fn rtp_from_a_few_hosts_at_a_reserved_port_is_dropped() {
    let hosts = "dst_port = 443; src_addr = { over = '64.0.0.0/3', count = 12 }";
    for fields in ["length = '100-1400'", "dst_port = 53"] {
        assert_flood_is_dropped(&mut start_site(6000, false), 1000, &[RTP, hosts, fields]);
    }
    assert_flow_passes(&mut start_site(6000, false), &[RTP, hosts]);
    let mut site = start_site_with_service(&[RTP, "dst_port = 443"]);
    assert_flow_passes(&mut site, &[RTP, hosts]);
}

#[test]
#[should_panic(expected = "is dropped by []")]
fn known_bug_copies_of_calls_from_a_few_hosts_at_port_443_are_dropped() {
    let hosts = "dst_port = 443; src_addr = { over = '64.0.0.0/3', count = 12 }";
    assert_flood_is_dropped(&mut start_site(6000, false), 1000, &[RTP, hosts]);
}

#[test]
#[should_panic(expected = "is dropped by []")]
fn known_bug_varied_queries_that_flood_from_a_sites_start_are_dropped() {
    let hosts = "src_addr = { over = '64.0.0.0/3', count = 25 }";
    assert_flood_is_dropped(&mut TestSite::new(2), 3000, &[DNS, hosts]);
}

#[test]
fn flood_at_the_quic_port_is_dropped_in_a_sites_first_seconds() {
    let datagrams = "protocol = 'udp'; dst_addr = '198.19.0.1'; length = 1428; ttl = '42-58'";
    let start_site = |duration_ms| {
        let mut site = TestSite::new(2);
        site.add_flow(5e5, &build_fields(&[DNS]));
        site.run_for(duration_ms);
        site
    };
    assert_flood_is_dropped(&mut start_site(2000), 1000, &[BOTS, datagrams]);
    assert_flow_passes(&mut start_site(0), &[BOTS, datagrams]);
}

#[test]
fn sessions_at_one_port_are_no_reference_for_video_on_a_range() {
    let signaling = "dst_port = 5060; length = '380-1200'; connection = 'established'";
    let video = "dst_port = '5000-5999'; length = 1344; payload_prefix = '0x47010010-0x4701001f'; connection = 'new'";
    let mut site = start_site_with_service(&[RTP, signaling]);
    assert_flow_passes(&mut site, &[RTP, BOTS, video]);
}

#[test]
#[should_panic(expected = "is dropped by []")]
fn known_bug_copies_of_the_clients_syns_are_dropped() {
    let flood = [VICTIM, SYN, "src_addr = '32.0.0.0/3'"];
    assert_flood_is_dropped(&mut start_site(6000, false), 3000, &flood);
}

#[test]
#[should_panic(expected = "is dropped by []")]
fn known_bug_reflection_with_the_lengths_of_requested_replies_is_dropped() {
    let replies = "protocol = 'udp'; src_port = 53; length = ['80-500', '500-1260']";
    let mut site = start_site_with_service(&[VICTIM, BOTS, replies]);
    let flood = "length = '900-1260'; src_addr = { over = '64.0.0.0/3', count = 3000 }";
    assert_flood_is_dropped(&mut site, 3000, &[VICTIM, replies, flood]);
    site.assert_passed(&build_fields(&[VICTIM, BOTS, replies]));
}

#[test]
#[should_panic(expected = "is dropped by []")]
fn known_bug_bots_with_two_full_lengths_at_an_unused_port_are_dropped() {
    let flood = "protocol = 'udp'; dst_port = 8080; length = [1428, 1468]; ttl = '44-60'";
    assert_flood_is_dropped(&mut start_site(6000, false), 2000, &[VICTIM, BOTS, flood]);
}

#[test]
#[should_panic(expected = "length=1028")]
fn known_bug_new_relays_with_one_large_length_get_no_rule() {
    let relays = "length = 1028; src_addr = { over = '64.0.0.0/3', count = 12 }; src_port = { over = '32768-60999', count = 4 }";
    assert_flow_passes(&mut start_site_with_service(&[GAME]), &[GAME, relays]);
}

#[test]
#[should_panic(expected = "src_port=8801")]
fn known_bug_replies_of_hundreds_of_new_servers_get_no_rule() {
    let replies = "protocol = 'udp'; src_port = 8801; dst_port = '49152-65535'; length = ['100-350', '950-1250']; src_addr = { over = '64.0.0.0/3', count = 400 }";
    assert_flow_passes(&mut start_site(6000, false), &[VICTIM, replies]);
}

#[test]
fn uploads_to_a_range_of_tcp_ports_get_no_rule() {
    let uploads = "dst_addr = '198.19.0.1'; dst_port = '30000-60000'; length = 1500";
    assert_flow_passes(&mut start_site(6000, false), &[BOTS, uploads]);
}
