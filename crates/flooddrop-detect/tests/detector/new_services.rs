//! New services that resemble a flood in one signal, and floods that resemble a service.

use crate::evidence::{
    BOTS, DNS, QUIC, VICTIM, assert_flood_is_dropped, assert_surge_passes, build_fields, start_site,
};
use crate::senders::start_site_with_service;
use crate::site::{TestFlow, TestSite};

/// Gives each source of `flow` one TTL from `FIRST` to `FIRST + COUNT - 1`.
fn set_ttl_per_source<const FIRST: u8, const COUNT: u8>(flow: &mut TestFlow) {
    flow.modify = |header, _| header.ttl = FIRST + header.src_addr.to_be_bytes()[3] % COUNT;
}

#[track_caller]
pub(crate) fn assert_flow_passes(site: &mut TestSite, fields: &[&str]) {
    site.add_flow(3e6, &build_fields(fields));
    site.run_for(2000);
    site.assert_no_drop_rule();
}

#[test]
fn flood_over_the_reserved_ports_is_not_a_service_on_that_range() {
    let flood = "protocol = 'udp'; dst_port = '1-1023'; length = '60-300'";
    assert_flood_is_dropped(
        &mut start_site(6000, false),
        1500,
        &["dst_addr = '198.19.0.1'", BOTS, flood],
    );
}

#[test]
fn new_port_range_is_not_compared_with_a_single_port_inside_it() {
    let voice = "protocol = 'udp'; dst_addr = '198.19.0.1'; dst_port = 9987; length = '60-160'; src_addr = { over = '32.0.0.0/3', count = 500 }";
    let media =
        "protocol = 'udp'; dst_addr = '198.19.7.1'; dst_port = '7000-15000'; length = '300-700'";
    assert_flow_passes(&mut start_site_with_service(&[voice]), &[BOTS, media]);
}

#[test]
fn fragmented_transfer_gets_no_rule() {
    let hosts = "dst_addr = '198.19.0.1'\nprotocol = 'udp'\nlength = 1500\nttl = '58-60'\nsrc_addr = { over = '45.128.0.0/16', count = 50 }";
    let mut site = start_site(6000, false);
    site.add_flow(
        4e5,
        &format!("{hosts}\nfragment = 'first'\ndst_port = 2049"),
    );
    site.add_flow(2e6, &format!("{hosts}\nfragment = 'later'"));
    site.run_for(3000);
    site.assert_no_drop_rule();
}

#[test]
fn other_hosts_of_a_known_network_may_have_other_ttls() {
    let resolvers = "src_addr = { over = '45.128.0.0/16', count = 40 }; ttl = '57-58'";
    let hosts = "src_addr = { over = '45.128.0.0/16', count = 3000 }; ttl = '108-124'";
    assert_flow_passes(
        &mut start_site_with_service(&[DNS, resolvers]),
        &[DNS, hosts],
    );
}

#[test]
fn known_addresses_that_each_keep_a_new_ttl_get_no_rule() {
    let network = [DNS, "src_addr = '203.0.113.0/24'; ttl = '52-54'"];
    let mut site = start_site_with_service(&network);
    set_ttl_per_source::<116, 3>(site.add_flow(3e6, &build_fields(&network)));
    site.run_for(2000);
    site.assert_no_drop_rule();
}

#[test]
fn new_service_with_an_ipv6_address_per_customer_gets_no_rule() {
    let clients = "dst_addr = '2001:db8:70::/118'; src_addr = { over = '2400::/6', count = 40000 }";
    let networks = [
        "dst_addr = { over = '2001:db8:53::/48', count = 20000 }; length = '76-130'",
        "dst_addr = { over = '2001:db8:71::/48', count = 20000 }; length = '76-130'",
    ];
    for (service, customers) in itertools::iproduct!([DNS, QUIC], networks) {
        assert_flow_passes(
            &mut start_site_with_service(&[QUIC, clients]),
            &[service, clients, customers],
        );
    }
}

#[test]
fn video_with_low_sequence_numbers_gets_no_rule() {
    let video = "protocol = 'udp'; dst_port = 5004; length = 1228; payload_prefix = '0x80600000-0x80600fff'";
    assert_flow_passes(&mut start_site(6000, false), &[VICTIM, BOTS, video]);
}

#[test]
fn clients_with_one_source_port_are_not_reflectors() {
    for service in [
        "src_port = 1646; dst_port = 1813; length = '400-700'",
        "src_port = 27005; dst_port = 27015; length = '280-460'",
    ] {
        let hosts = "protocol = 'udp'; src_addr = { over = '64.0.0.0/3', count = 600 }";
        assert_flow_passes(&mut start_site(6000, false), &[VICTIM, hosts, service]);
    }
}

#[test]
fn new_ipsec_gateways_with_many_associations_get_no_rule() {
    let tunnels = "protocol = 'udp'; dst_addr = '198.19.0.1'; src_port = 4500; dst_port = 4500; src_addr = '45.128.0.0/30'; payload_prefix = [0x1badcafe, 0x7e570001]";
    let gateways = "src_addr = '91.203.7.0/30'; payload_prefix = '256-0xffffffff'";
    assert_flow_passes(
        &mut start_site_with_service(&[tunnels]),
        &[tunnels, gateways],
    );
}

#[test]
fn flood_to_several_ports_is_dropped_at_the_port_of_iperf_too() {
    let datagrams = "protocol = 'udp'; dst_port = 5001; length = 1000";
    let ports = "dst_port = [5000, 5001, 5002, 6000, 7000, 8000]";
    assert_flood_is_dropped(
        &mut start_site(6000, false),
        1000,
        &[VICTIM, datagrams, ports],
    );
    assert_flow_passes(&mut start_site(6000, false), &[VICTIM, datagrams]);
}

#[test]
fn download_by_one_kind_of_device_gets_no_rule() {
    for devices in [
        "dst_addr = '198.18.0.0'; ttl = '44-60'; length = 52; tcp_window = '1400-3100'",
        "dst_addr = '198.19.0.1'; dst_port = 80; ttl = '108-124'; src_port = '49152-65535'; length = [40, 52]",
    ] {
        assert_surge_passes(
            &[(3e6, devices)],
            "src_addr = { over = '64.0.0.0/3', count = 300_000 }; payload_prefix = 0",
        );
    }
}

pub(crate) const RTP: &str = "protocol = 'udp'; dst_addr = '198.19.0.1'; dst_port = '10000-20000'; length = 200; payload_prefix = '0x80000000-0x8000ffff'";
pub(crate) const GAME: &str = "protocol = 'udp'; dst_addr = '198.19.7.1'; dst_port = '27015-27030'; length = '50-250'; src_addr = { over = '32.0.0.0/3', count = 2000 }";

#[test]
fn new_game_is_not_compared_with_the_port_range_of_another_address() {
    let fields = [GAME, "dst_port = '14000-16000'; connection = 'established'"];
    assert_flow_passes(&mut start_site_with_service(&[RTP]), &fields);
}

#[test]
fn replies_to_another_address_are_not_the_sessions_of_one_way_video() {
    let replies = "dst_addr = '198.19.7.1'; src_port = 443; dst_port = '1024-20000'; connection = 'established'";
    let video = "dst_port = '5000-5999'; length = 1344; payload_prefix = '0x47010010-0x4701001f'; connection = 'new'";
    assert_flow_passes(
        &mut start_site_with_service(&[QUIC, replies]),
        &[RTP, BOTS, video],
    );
}

#[test]
fn keepalives_of_new_players_get_no_rule() {
    let queue = "length = '44-48'; src_addr = { over = '64.0.0.0/3', count = 30000 }";
    assert_flow_passes(&mut start_site_with_service(&[GAME]), &[GAME, queue]);
}

#[test]
fn calls_through_a_few_gateways_get_no_rule() {
    for mut site in [start_site(0, false), start_site_with_service(&[RTP])] {
        assert_flow_passes(
            &mut site,
            &[RTP, "src_addr = { over = '64.0.0.0/3', count = 12 }"],
        );
    }
}

#[test]
fn peers_of_a_few_hundred_ports_get_no_rule() {
    let peers = "protocol = 'udp'; dst_addr = '198.19.7.1'; dst_port = { over = '10000-65000', count = 200 }; length = [48, 1466]";
    for ports in ["src_port = '1024-65535'", "src_port = 6881"] {
        assert_flow_passes(&mut start_site(6000, false), &[BOTS, peers, ports]);
    }
}

#[test]
fn floods_of_two_large_lengths_at_an_unused_port_are_dropped() {
    let flood = [
        VICTIM,
        BOTS,
        "protocol = 'udp'; dst_port = 9000; length = [1428, 1052]; ttl = '42-58'",
    ];
    assert_flood_is_dropped(&mut start_site(6000, false), 1000, &flood);
}

#[test]
fn long_syns_are_dropped_at_a_site_without_sampled_syns() {
    let flood = build_fields(&[
        VICTIM,
        BOTS,
        "dst_port = 80; tcp_flags = 'S'; length = '880-940'",
    ]);
    let mut site = TestSite::new(2);
    site.add_flow(2e6, &build_fields(&[DNS]));
    site.run_for(6000);
    site.add_flow(3e6, &flood);
    site.run_for(1000);
    site.assert_dropped(&flood);
}

#[test]
fn flood_over_the_ephemeral_ports_is_dropped() {
    let flood = "protocol = 'udp'; dst_port = '32768-60999'; length = '100-1400'; ttl = '42-58'";
    let mut site = TestSite::new(2);
    site.add_flow(2e6, &build_fields(&[DNS, "ttl = '42-58'"]));
    site.run_for(6000);
    assert_flood_is_dropped(&mut site, 1500, &[DNS, BOTS, flood]);
}

#[test]
fn flood_on_random_ports_is_dropped_beside_the_new_sessions_of_a_game() {
    let ports = "dst_port = '7777-7800'";
    let mut site = start_site_with_service(&[GAME, ports, "connection = 'established'"]);
    let flood = "dst_port = '1-65535'; ttl = '42-58'; connection = 'new'";
    assert_flood_is_dropped(&mut site, 1000, &[GAME, BOTS, flood]);
    site.assert_passed(&build_fields(&[GAME, ports, "connection = 'new'"]));
}

#[test]
fn gre_flood_of_nearly_one_length_is_dropped() {
    let flood = "dst_addr = '198.19.0.1'\nprotocol = 'gre'\nlength = '730-745'\nttl = '44-60'\nsrc_addr = { over = '64.0.0.0/3', count = 250 }";
    let mut site = start_site(6000, false);
    site.add_flow(3e6, flood);
    site.run_for(1000);
    site.assert_dropped(flood);
}

#[test]
fn forwarders_that_add_edns_options_get_no_rule() {
    let hosts = "src_addr = { over = '64.0.0.0/3', count = 12 }; src_port = { over = '32768-60999', count = 16 }; length = '100-150'";
    assert_flow_passes(&mut start_site(6000, false), &[DNS, hosts]);
}

#[test]
fn acks_with_high_random_windows_are_no_download() {
    let flood = "src_addr = '64.0.0.0/3'; ttl = '44-60'; length = 52; payload_prefix = 0; tcp_window = '32768-65535'; dst_addr = '198.19.0.1'; dst_port = 80";
    assert_flood_is_dropped(&mut start_site(6000, false), 1500, &[flood]);
}

#[test]
fn bots_that_each_keep_a_destination_and_port_are_no_services() {
    let bots = "protocol = 'udp'; dst_addr = '198.19.0.0'; src_addr = { over = '64.0.0.0/3', count = 100 }; length = '200-400'";
    let mut site = start_site(6000, false);
    site.add_flow(3e6, &build_fields(&[bots])).modify = |header, _| {
        let [_, host, high, low, ..] = header.src_addr.to_be_bytes();
        header.dst_addr |= u128::from(host % 16) << 96;
        header.dst_port = u16::from_be_bytes([high, low]);
        (header.src_port, header.ttl) = (u16::from_be_bytes([low | 0x80, host]), 50);
    };
    site.run_for(1000);
    site.flows.last_mut().unwrap().passed_sample_count = 0;
    site.run_for(500);
    assert!(site.flows.last().unwrap().passed_sample_count < 50);
}
