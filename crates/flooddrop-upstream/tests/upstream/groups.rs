//! More victims of one vector than routes share the routes of their networks.

use flooddrop_core::{Prefix, RuleId};
use flooddrop_upstream::ExportConfig;

use crate::site::{Site, UPLINK_BPS, build_config, parse_match};

const MAX_ROUTE_COUNT: usize = 8;

fn format_flood(destination: &str) -> String {
    format!("dst_addr={destination} protocol=udp src_port=123 length=468")
}

/// Returns four victims in the first /22 of each of `block_count` blocks of /20.
fn list_victims(block_count: u32) -> Vec<String> {
    let format_host = |index: u32| format!("198.18.{}.7", index / 4 * 16 + index % 4);
    (0..4 * block_count).map(format_host).collect()
}

fn create_site() -> Site {
    let config = ExportConfig {
        max_routes: MAX_ROUTE_COUNT,
        ..build_config()
    };
    Site::with_config(3, config)
}

fn flood_victims(site: &mut Site, victims: &[String]) {
    site.legitimate_bps = UPLINK_BPS;
    for flood in victims.iter().map(|victim| format_flood(victim)) {
        site.start_flood(&flood, &flood, UPLINK_BPS / 4);
    }
    site.run_for_ms(2000);
}

fn list_lengths(site: &Site) -> Vec<u8> {
    (site.list_routes().keys())
        .map(|route| route.dst_addr.length())
        .collect()
}

#[test]
fn rules_within_the_cap_keep_their_own_routes() {
    let mut site = create_site();
    flood_victims(&mut site, &list_victims(2));
    assert_eq!(list_lengths(&site), [32; MAX_ROUTE_COUNT]);
}

#[test]
fn rules_over_the_cap_get_the_longest_prefix_of_each_block() {
    let mut site = create_site();
    flood_victims(&mut site, &list_victims(6));
    assert_eq!(list_lengths(&site), [22; 6]);
    site.assert_stable_routes(15_000);
    assert_eq!(site.renewals.len(), 24);
    site.change_log(|view| view.rules.retain(|id, _| *id >= RuleId::Local(4)));
    site.run_round();
    assert_eq!(list_lengths(&site), [22; 5]);
}

#[test]
fn group_replaces_the_routes_of_its_members() {
    let mut site = create_site();
    flood_victims(&mut site, &list_victims(2));
    flood_victims(&mut site, &["198.18.1.9", "198.18.17.9"].map(String::from));
    assert_eq!(list_lengths(&site), [22; 2]);
}

#[test]
fn group_spares_a_service_and_an_allowlist_entry_between_its_victims() {
    let mut site = create_site();
    let [service, allowed] = ["198.18.1.99", "198.18.17.99"].map(format_flood);
    // It is far below the collateral limits of the whole block.
    site.add_baseline(&service, 3);
    site.add_baseline("dst_addr=198.18.0.0/22 protocol=udp src_port=53", 9000);
    site.change_log(|view| view.allowlist.push(parse_match(&allowed)));
    flood_victims(&mut site, &list_victims(3));
    assert!(list_lengths(&site).iter().any(|length| *length < 32));
    for flow in [service, allowed] {
        assert!(site.measure_matched_share(&flow) <= 0.0, "{flow}");
    }
}

#[test]
fn group_covers_no_protected_prefix_without_a_victim() {
    let mut site = create_site();
    let nested: [Prefix; 2] =
        ["198.18.1.128/25", "198.18.17.0/24"].map(|text| text.parse().unwrap());
    site.change_log(|view| view.protected.extend(nested));
    flood_victims(&mut site, &list_victims(3));
    let share = site.measure_matched_share(&format_flood("198.18.1.200"));
    assert!(share <= 0.0, "{share}");
    assert_eq!(list_lengths(&site), [32, 32, 32, 32, 22, 22]);
}
