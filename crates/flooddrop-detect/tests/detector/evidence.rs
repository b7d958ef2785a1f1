//! Traffic that is merely new gets no rule, and plain floods get one.

use flooddrop_core::{Action, Connection, ConnectionSet};

use crate::site::{TestSite, override_fields};

pub(crate) const CLIENTS: &str = r#"
dst_addr = { over = "198.18.0.0/22", zipf = 1.0 }
src_addr = { over = "32.0.0.0/3", count = 500_000, zipf = 0.7 }
src_port = ["32768-60999", "49152-65535"]
ttl = ["44-60", "44-60", "108-124"]
protocol = "tcp"
dst_port = 443"#;
pub(crate) const ACK: &str = "length = [40, 52, 52, 64]; payload_prefix = 0";
pub(crate) const REQUEST: &str = "tcp_flags = 'PA'; length = ['80-700', '80-1500']";
pub(crate) const SYN: &str = "tcp_flags = 'S'; length = [52, 60, 64]; tcp_window = [64240, 65535, 29200]; payload_prefix = 0";
pub(crate) const CLOSE: &str =
    "tcp_flags = ['FA', 'FA', 'R']; length = [40, 52]; payload_prefix = 0";
pub(crate) const QUIC: &str =
    "protocol = 'udp'; length = ['57-300', '57-1378']; payload_prefix = '0x40000000-0x7fffffff'";
pub(crate) const QUIC_INITIAL: &str =
    "protocol = 'udp'; length = 1228; payload_prefix = 0xc0000000";
pub(crate) const DNS: &str =
    "protocol = 'udp'; dst_addr = '198.18.53.1'; dst_port = 53; length = '56-110'";
pub(crate) const VICTIM: &str = "dst_addr = '198.18.0.0'";
pub(crate) const SPOOFED: &str = "src_addr = '32.0.0.0/3'; src_port = '1024-65535'; ttl = '44-60'";
pub(crate) const BOTS: &str = "src_addr = { over = '64.0.0.0/3', count = 5000 }";
/// Rates in packets per second, and fields.
pub(crate) type Mix<'a> = [(f64, &'a str)];
pub(crate) const WEB_MIX: &Mix = &[(2e6, ACK), (8e5, REQUEST), (1e5, SYN), (1e5, CLOSE)];

pub(crate) fn build_fields(overrides: &[&str]) -> String {
    overrides
        .iter()
        .fold(CLIENTS.to_owned(), |fields, overrides| {
            override_fields(&fields, overrides)
        })
}

pub(crate) fn add_mix(site: &mut TestSite, mix: &Mix, overrides: &str) {
    for (pps, fields) in mix {
        site.add_flow(*pps, &build_fields(&[fields, overrides]));
    }
}

/// Returns a site that has served web, QUIC and DNS clients for `duration_ms`.
pub(crate) fn start_site(duration_ms: u64, has_connection: bool) -> TestSite {
    let mut site = TestSite::new(4);
    for flow in [WEB_MIX, &[(8e5, QUIC), (4e4, QUIC_INITIAL), (2e5, DNS)]].concat() {
        let state = match (has_connection, [SYN, QUIC_INITIAL, DNS].contains(&flow.1)) {
            (false, _) => "unknown",
            (true, true) => "new",
            (true, false) => "established",
        };
        add_mix(&mut site, &[flow], &format!("connection = '{state}'"));
    }
    site.run_for(duration_ms);
    site
}

#[track_caller]
pub(crate) fn assert_surge_passes(mix: &Mix, overrides: &str) {
    let mut site = start_site(6000, false);
    add_mix(&mut site, mix, overrides);
    site.run_for(3000);
    site.assert_no_drop_rule();
}

/// Adds a flood at four times the threshold, and checks that it alone is dropped after `duration_ms`.
#[track_caller]
pub(crate) fn assert_flood_is_dropped(site: &mut TestSite, duration_ms: u64, overrides: &[&str]) {
    site.add_flow(4e6, &build_fields(overrides));
    site.run_for(duration_ms);
    site.assert_dropped(&build_fields(overrides));
    for fields in [ACK, REQUEST, SYN, CLOSE, QUIC, QUIC_INITIAL, DNS] {
        site.assert_passed(&build_fields(&[VICTIM, fields]));
    }
}

#[test]
fn crowd_from_one_carrier_gets_no_rule() {
    assert_surge_passes(
        &[WEB_MIX, &[(1e6, QUIC)]].concat(),
        "dst_addr = '198.18.0.77'; src_addr = '100.128.0.0/11'",
    );
}

#[test]
fn new_tcp_port_gets_no_rule() {
    assert_surge_passes(WEB_MIX, "dst_addr = '198.19.4.4'; dst_port = 5223");
}

#[test]
fn new_udp_port_gets_no_rule() {
    assert_surge_passes(
        &[(2e6, "protocol = 'udp'; length = '90-260'")],
        "dst_addr = '198.19.4.5'; dst_port = 3478",
    );
}

#[test]
fn many_uploading_clients_get_no_rule() {
    for destination in [VICTIM, "dst_addr = '198.18.3.9'"] {
        assert_surge_passes(
            &[
                (2e6, "length = [1400, 1452, 1500]"),
                (1e5, REQUEST),
                (12e3, SYN),
                (12e3, CLOSE),
            ],
            destination,
        );
    }
}

#[test]
fn reconnect_storm_gets_no_rule() {
    assert_surge_passes(
        &[(15e5, SYN), (15e5, ACK), (1e6, REQUEST), (15e5, CLOSE)],
        VICTIM,
    );
}

#[test]
fn failover_from_a_distant_site_gets_no_rule() {
    assert_surge_passes(
        &[WEB_MIX, &[(1e6, QUIC), (1e6, DNS)]].concat(),
        "src_addr = '176.0.0.0/6'; ttl = ['33-43', '97-107']",
    );
}

#[test]
fn syn_retries_are_challenged_and_not_dropped() {
    let mut site = start_site(6000, false);
    add_mix(
        &mut site,
        &[(2e6, SYN)],
        "dst_addr = '198.18.0.0'; src_addr = '32.0.0.0/3'",
    );
    site.run_for(1000);
    site.assert_no_drop_rule();
    let rule = &site.table.rules[0];
    assert_eq!(rule.action, Action::Challenge);
    assert_eq!(
        rule.matcher,
        "dst_addr=198.18.0.0 protocol=tcp dst_port=443 tcp_flags=S/SA"
            .parse()
            .unwrap()
    );
}

#[test]
fn steady_coap_and_nts_services_get_no_rule_at_start_up() {
    let mut site = start_site(0, false);
    let coap = "src_port = 5683; dst_port = 5683; length = '60-600'";
    let nts = "src_port = 123; dst_port = '32768-60999'; length = [256, 956]; payload_prefix = 0x240206e8";
    add_mix(
        &mut site,
        &[(2e6, coap), (2e6, nts)],
        "protocol = 'udp'; dst_addr = '198.19.0.1'",
    );
    site.run_for(5000);
    site.assert_no_drop_rule();
}

#[test]
fn dns_queries_from_one_host_are_dropped_by_source() {
    let mut site = start_site(6000, false);
    assert_flood_is_dropped(&mut site, 1000, &[DNS, "src_addr = '192.0.2.66'; ttl = 55"]);
    assert!(
        site.list_drop_matches()
            .iter()
            .all(|matcher| matcher.src_addr.is_some())
    );
}

#[test]
fn acks_and_quic_from_a_few_dozen_hosts_are_dropped() {
    for fields in [ACK, "length = 1500", QUIC] {
        let hosts = "src_addr = { over = '32.0.0.0/3', count = 48 }";
        assert_flood_is_dropped(&mut start_site(6000, false), 1000, &[VICTIM, hosts, fields]);
    }
}

#[test]
fn flood_that_is_running_at_start_up_is_dropped() {
    assert_flood_is_dropped(
        &mut start_site(0, false),
        3000,
        &[
            VICTIM,
            SPOOFED,
            "protocol = 'udp'; dst_port = 8080; length = 1052",
        ],
    );
}

#[test]
fn slow_ramp_of_spoofed_queries_is_dropped() {
    let mut site = start_site(8000, false);
    let flood = build_fields(&[DNS, SPOOFED, "length = '70-78'; ttl = '230-250'"]);
    site.add_flow(0.0, &flood);
    for step in 1..=110 {
        site.flows.last_mut().unwrap().pps = f64::from(step) * 1e4;
        site.run_for(150);
    }
    site.assert_dropped(&flood);
    site.assert_passed(&build_fields(&[DNS]));
}

#[test]
fn acks_without_a_connection_get_a_rule_that_never_matches_unknown() {
    let mut site = start_site(6000, true);
    assert_flood_is_dropped(&mut site, 250, &[VICTIM, ACK, "connection = 'new'"]);
    assert_eq!(
        site.list_drop_matches()[0].connection,
        Some(ConnectionSet::UNCONNECTED)
    );
    assert_eq!(
        site.table.rules[0].evidence.as_ref().unwrap().factors[0].name,
        "no_connection"
    );
}

#[test]
fn quic_without_a_session_is_dropped_and_opening_packets_pass() {
    let mut site = start_site(6000, true);
    assert_flood_is_dropped(&mut site, 1000, &[VICTIM, QUIC, "connection = 'new'"]);
    assert!(
        site.list_drop_matches()
            .iter()
            .all(|matcher| matcher.spares_opening)
    );
    site.assert_passed(&build_fields(&[VICTIM, QUIC_INITIAL, "connection = 'new'"]));
}

#[test]
fn rule_spares_established_packets_unless_the_flood_is_established() {
    for (state, expected) in [("new", false), ("established", true)] {
        let mut site = start_site(6000, true);
        assert_flood_is_dropped(
            &mut site,
            1000,
            &[
                DNS,
                &format!("src_addr = '192.0.2.66'; connection = '{state}'"),
            ],
        );
        assert_eq!(
            site.list_drop_matches()[0]
                .get_connection_set()
                .contains(Connection::Established),
            expected
        );
    }
}

#[test]
fn unknown_udp_protocol_without_sessions_is_rate_limited() {
    let game = "dst_addr = '198.19.0.1'; protocol = 'udp'; dst_port = 7777; length = '60-300'";
    let mut site = start_site(0, true);
    add_mix(&mut site, &[(2e5, game)], "connection = 'established'");
    site.run_for(6000);
    add_mix(&mut site, &[(4e6, game)], "connection = 'new'");
    site.run_for(1000);
    site.assert_no_drop_rule();
    let rule = &site.table.rules[0];
    assert!(
        matches!(rule.action, Action::RateLimit { pps: ..5000 }),
        "{rule:?}"
    );
    assert_eq!(rule.matcher.connection, Some(ConnectionSet::UNCONNECTED));
}

#[test]
fn imitation_of_a_transfer_is_dropped_if_it_has_no_connection() {
    let transfer = "dst_addr = '198.19.0.1'; src_addr = { over = '32.0.0.0/3', count = 8 }; src_port = 40000; length = 1500";
    let mut site = start_site(0, true);
    add_mix(&mut site, &[(2e5, transfer)], "connection = 'established'");
    site.run_for(6000);
    assert_flood_is_dropped(&mut site, 250, &[transfer, "connection = 'new'"]);
    site.assert_passed(&build_fields(&[transfer, "connection = 'established'"]));
}

#[test]
fn block_pages_and_resets_are_no_conversation() {
    for port in ["443", "'1024-65535'"] {
        let reflectors = format!(
            "{VICTIM}; src_addr = {{ over = '32.0.0.0/3', count = 9000 }}; src_port = 80; dst_port = {port}"
        );
        let mut site = start_site(6000, false);
        add_mix(
            &mut site,
            &[(2e6, "tcp_flags = 'RA'; length = 40")],
            &reflectors,
        );
        assert_flood_is_dropped(
            &mut site,
            1000,
            &[
                &reflectors,
                "tcp_flags = ['PA', 'FPA']; length = '400-1500'",
            ],
        );
    }
}

#[test]
fn zero_payloads_are_dropped_although_their_service_grows_too() {
    let mut site = start_site(6000, false);
    add_mix(&mut site, &[(4e6, QUIC)], VICTIM);
    assert_flood_is_dropped(&mut site, 1000, &[VICTIM, QUIC, "payload_prefix = 0"]);
}

#[test]
fn one_host_that_repeats_a_request_on_open_connections_gets_no_rule() {
    let request = "tcp_flags = 'PA'; length = 88; tcp_window = 1004; payload_prefix = 0x47455420";
    assert_surge_passes(
        &[(4e6, request)],
        "dst_addr = '198.18.0.0'; src_addr = '9.9.9.9'; src_port = '40000-40019'; ttl = 64",
    );
}

#[test]
fn flood_whose_length_rises_slowly_gets_a_rule_without_it() {
    let fields = "dst_addr = '198.18.8.53'\nprotocol = 'udp'";
    let mut site = start_site(6000, false);
    site.add_flow(2e6, fields).modify = |header, time_ms| {
        header.length = 200 + u16::try_from(time_ms / 50).unwrap();
    };
    site.run_for(3000);
    site.assert_dropped(&override_fields(fields, "length = '400-1500'"));
    assert!(site.list_drop_matches().len() <= 8);
}

#[test]
fn different_small_floods_at_different_victims_are_not_summed() {
    let mut site = start_site(6000, false);
    let ports = [
        123, 53, 389, 1900, 11211, 19, 161, 111, 137, 5353, 3702, 1434, 520, 69, 17, 3283,
    ];
    for (index, port) in ports.into_iter().enumerate() {
        let (subnet, length) = (9 * index, 1200 + 17 * index);
        let fields = format!(
            "protocol = 'udp'; dst_addr = '198.19.{subnet}.5'; dst_port = '1024-65535'; src_port = {port}; length = {length}"
        );
        site.add_flow(4e5, &build_fields(&[BOTS, &fields]));
    }
    site.run_for(2000);
    site.assert_no_drop_rule();
}

#[test]
fn bare_acks_from_thousands_of_new_hosts_are_dropped() {
    let flood = [VICTIM, SPOOFED, BOTS, "length = 60; payload_prefix = 0"];
    assert_flood_is_dropped(&mut start_site(6000, false), 1000, &flood);
}

#[test]
fn syn_flood_like_an_earlier_one_in_the_baseline_is_dropped() {
    let flood = format!("{SPOOFED}; tcp_flags = 'S'; length = 60; payload_prefix = 0");
    let mut site = TestSite::new(4);
    add_mix(&mut site, &[(3e6, ACK)], "");
    add_mix(&mut site, &[(3e5, &flood)], "dst_addr = '198.18.3.3'");
    site.run_for(6000);
    add_mix(&mut site, &[(4e6, &flood)], VICTIM);
    site.run_for(3000);
    site.assert_dropped(&build_fields(&[VICTIM, &flood]));
}
