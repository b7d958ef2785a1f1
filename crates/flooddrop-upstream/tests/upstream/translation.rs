//! Which packets the routes of a widened rule match.

use flooddrop_upstream::Refusal;

use crate::site::{Site, UPLINK_BPS};

const WEB: &str = "dst_addr=198.18.0.1 protocol=tcp dst_port=443";
const QUIC: &str = "dst_addr=198.18.0.1 protocol=udp dst_port=443";
const DNS: &str = "dst_addr=198.18.0.1 protocol=udp dst_port=53 length=60-120";

/// Exports `flood`, whose rule also needs a TTL, at a site with `baseline` beside its web traffic.
fn export_flood(baseline: &[(&str, usize)], flood: &str, rule: &str) -> Site {
    let mut site = Site::new(5);
    for (flow, count) in baseline.iter().chain([&(WEB, 20_000)]) {
        site.add_baseline(flow, *count);
    }
    site.start_flood(
        &format!("{flood} ttl=0"),
        &format!("{rule} ttl=0"),
        4 * UPLINK_BPS,
    );
    site.run_for_ms(1000);
    site
}

#[test]
fn services_are_cut_out_of_a_flood_to_random_ports() {
    // DNS is within the victim's and the site's limit, and would lose every packet.
    let flood = "dst_addr=198.18.0.1 protocol=udp";
    let mut site = export_flood(&[(QUIC, 5000), (DNS, 6)], flood, flood);
    assert!(site.measure_matched_share(flood) > 0.9);
    for flow in [WEB, QUIC, DNS] {
        assert!(site.measure_matched_share(flow) <= 0.0, "{flow}");
    }
}

#[test]
fn length_separates_a_flood_at_a_services_port() {
    let flood = "dst_addr=198.18.0.1 protocol=udp dst_port=53 length=1200-1400";
    let mut site = export_flood(
        &[(DNS, 2000)],
        flood,
        "dst_addr=198.18.0.1 protocol=udp dst_port=53",
    );
    assert!(site.measure_matched_share(flood) > 0.9);
    assert!(site.measure_matched_share(DNS) <= 0.0);
}

#[test]
fn flood_that_only_its_ttl_separates_is_refused() {
    for legitimate_count in [5000, 12] {
        let site = export_flood(&[(DNS, legitimate_count)], DNS, DNS);
        assert!(site.list_routes().is_empty());
        assert!(matches!(
            site.build_report().refusals[..],
            [(_, Refusal::Collateral(_))]
        ));
    }
}

#[test]
fn routes_share_the_collateral_limit() {
    let mut site = Site::new(3);
    site.add_baseline(WEB, 40_000);
    // Each flood is like 20 samples of the web traffic. The limit is 32.
    for port in [1, 2] {
        let flow = format!("{WEB} src_port={port} length=500");
        site.add_baseline(&format!("{flow} ttl=64"), 20);
        site.start_flood(
            &format!("{flow} ttl=0"),
            &format!("{flow} ttl=0"),
            4 * UPLINK_BPS,
        );
    }
    site.run_for_ms(1000);
    assert_eq!(
        (site.list_routes().len(), site.build_report().refusals.len()),
        (1, 1)
    );
}

#[test]
fn routes_have_only_sampled_protected_destinations_of_at_most_a_slash_20() {
    let mut site = Site::new(3);
    let rule = "protocol=udp src_port=123";
    for destination in ["198.18.32.0/19", "203.0.113.0/24"] {
        site.start_flood(
            &format!("dst_addr={destination} {rule}"),
            rule,
            4 * UPLINK_BPS,
        );
    }
    // No server samples this rule.
    site.start_flood("dst_addr=198.19.0.1", "dst_addr=198.19.0.1", 0);
    site.run_for_ms(1000);
    let list_destinations = |site: &Site| -> Vec<_> {
        (site.list_routes().keys())
            .map(|route| route.dst_addr.to_string())
            .collect()
    };
    assert_eq!(
        list_destinations(&site),
        ["198.18.32.0/20", "198.18.48.0/20"]
    );
    site.change_log(|view| view.protected = vec!["198.18.32.0/20".parse().unwrap()]);
    site.run_round();
    assert_eq!(site.list_routes().len(), 1);
    let narrow = ["198.18.49.0/24", "198.18.49.0/25", "198.18.50.0/23"];
    site.change_log(|view| view.protected = narrow.map(|text| text.parse().unwrap()).into());
    site.run_for_ms(2000);
    assert_eq!(list_destinations(&site), [narrow[0], narrow[2]]);
}

#[test]
fn own_addresses_and_observed_prefixes_are_cut_out() {
    let mut site = Site::new(3);
    for server in &mut site.servers {
        server
            .exporter
            .set_own_addresses(["198.18.0.7", "198.18.9.9"].map(|text| text.parse().unwrap()));
        server.view.observed = vec!["198.18.0.64/28".parse().unwrap()];
    }
    for flow in [
        "dst_addr=198.18.0.0/24 protocol=udp",
        "dst_addr=198.18.9.9 protocol=udp",
    ] {
        site.start_flood(flow, flow, 4 * UPLINK_BPS);
    }
    site.run_for_ms(1000);
    for (destination, expected) in [
        ("0.7", 0.0),
        ("9.9", 0.0),
        ("0.64/28", 0.0),
        ("0.6", 1.0),
        ("0.80-198.18.0.255", 1.0),
    ] {
        let share =
            site.measure_matched_share(&format!("dst_addr=198.18.{destination} protocol=udp"));
        assert!(
            (share - expected).abs() < f64::EPSILON,
            "{destination}: {share}"
        );
    }
    assert_eq!(site.build_report().refusals[0].1, Refusal::OwnAddress);
}

#[test]
fn flood_that_leaves_its_narrowed_route_gets_another() {
    let flood = "dst_addr=198.18.0.1 protocol=udp dst_port=53 length=1400";
    let mut site = export_flood(
        &[(DNS, 2000)],
        flood,
        "dst_addr=198.18.0.1 protocol=udp dst_port=53",
    );
    let moved = flood.replace("1400", "700");
    assert!(site.measure_matched_share(&moved) <= 0.0);
    site.floods[0].0 = format!("{moved} ttl=0").parse().unwrap();
    site.run_for_ms(1000);
    assert!(site.measure_matched_share(&moved) >= 1.0);
}

#[test]
fn route_that_would_match_a_services_syns_is_refused() {
    // They are within every limit on the service's packets.
    let syns = format!("{WEB} tcp_flags=S length=52");
    for count in [3, 6, 12] {
        let site = export_flood(&[(&format!("{syns} ttl=128"), count)], &syns, &syns);
        assert!(site.list_routes().is_empty(), "{:?}", site.list_routes());
    }
}

#[test]
#[should_panic(expected = "a route matches the unsampled flow")]
fn known_bug_route_limits_an_unsampled_flow_that_its_rule_spares() {
    let mut site = crate::site::start_exporting_site(3);
    let share = site
        .measure_matched_share("dst_addr=198.18.0.1 protocol=udp src_port=123 length=76 ttl=64");
    assert!(share == 0.0, "a route matches the unsampled flow");
}
