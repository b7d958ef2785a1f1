//! When routes start and end.

use flooddrop_core::{RuleId, ServerId};
use flooddrop_upstream::{ExportConfig, Refusal};

use crate::site::{
    NTP_FLOOD, NTP_RULE, Site, UPLINK_BPS, build_config, parse_match, start_exporting_site,
};

#[test]
fn trickle_keeps_the_route_and_its_rule_until_the_flood_ends() {
    let mut site = start_exporting_site(6);
    let (route, limit_bps) = site.list_routes().pop_first().unwrap();
    assert_eq!(
        route.to_string(),
        "dst_addr=198.18.0.1 protocol=udp src_port=123"
    );
    assert_eq!(limit_bps, UPLINK_BPS / 50);
    site.assert_stable_routes(60_000);
    assert_eq!(site.renewals, [RuleId::Local(0)]);
    assert!(!site.build_report().is_uplink_full);

    site.floods[0].1 = UPLINK_BPS / 200;
    site.assert_stable_routes(9000);
    assert_eq!(site.renewals, []);
    site.run_for_ms(3000);
    assert!(site.list_routes().is_empty());
}

#[test]
fn only_a_congested_link_with_a_large_dropped_flood_exports() {
    for (legitimate_percent, flood_percent, expected_count, is_full) in [
        (20, 40, 0, false),
        (95, 3, 0, true),
        (65, 10, 1, false),
        (100, 10, 1, true),
    ] {
        let mut site = Site::new(3);
        site.legitimate_bps = UPLINK_BPS / 100 * legitimate_percent;
        site.start_flood(NTP_FLOOD, NTP_RULE, UPLINK_BPS / 100 * flood_percent);
        site.run_for_ms(3000);
        let actual = (site.list_routes().len(), site.build_report().is_uplink_full);
        assert_eq!(
            actual,
            (expected_count, is_full),
            "{legitimate_percent}% and {flood_percent}%"
        );
    }
}

#[test]
fn site_without_a_router_only_measures_and_a_dry_run_renews_nothing() {
    for (is_dry_run, peer_count, expected_count) in [(false, 0, 0), (true, 0, 1), (true, 1, 1)] {
        let mut site = Site::with_config(
            3,
            ExportConfig {
                peer_count,
                is_dry_run,
                ..build_config()
            },
        );
        site.start_flood(NTP_FLOOD, NTP_RULE, 4 * UPLINK_BPS);
        site.run_for_ms(3000);
        assert_eq!(site.build_report().routes.len(), expected_count);
        assert_eq!(site.list_speakers().len(), 3 * peer_count);
        assert_eq!(site.renewals, []);
    }
}

#[test]
fn withdrawal_ends_the_route_at_once_and_a_successor_rule_keeps_it() {
    let mut site = start_exporting_site(4);
    site.change_log(|view| {
        view.rules = [(
            RuleId::Global(7),
            parse_match("dst_addr=198.18.0.0/24 protocol=udp"),
        )]
        .into();
    });
    site.assert_stable_routes(15_000);
    site.change_log(|view| view.rules.clear());
    site.run_round();
    assert!(site.list_routes().is_empty());
    site.assert_stable_routes(3000);
}

#[test]
fn override_at_any_server_ends_the_route_until_it_is_cleared() {
    let mut site = start_exporting_site(6);
    let index = (site
        .servers
        .iter()
        .position(|server| server.announced.is_none()))
    .unwrap();
    site.servers[index].view.is_disabled = true;
    site.run_for_ms(100);
    assert!(site.list_routes().is_empty());
    site.assert_stable_routes(5000);
    assert_eq!(site.build_report().refusals[0].1, Refusal::Disabled);
    site.servers[index].view.is_disabled = false;
    site.run_for_ms(2500);
    assert_eq!(site.list_routes().len(), 1);
}

#[test]
fn restarted_and_paused_servers_fetch_the_plan_and_do_not_replace_it() {
    let mut site = Site::new(3);
    site.servers[2].is_paused = true;
    site.start_flood(NTP_FLOOD, NTP_RULE, 4 * UPLINK_BPS);
    site.run_for_ms(3000);
    site.servers[2].is_paused = false;
    // A rolling restart leaves no server that saw the congestion.
    for id in 0..3 {
        site.assert_stable_routes(1000);
        let view = site.servers.remove(0).view;
        site.start_server(ServerId(id), view);
    }
    site.assert_stable_routes(15_000);
    assert!((site.servers.iter()).all(|server| server.announced.as_ref().unwrap().1.len() == 1));
}

#[test]
fn cap_keeps_the_heaviest_floods_and_displaces_only_old_routes() {
    let mut site = Site::with_config(
        3,
        ExportConfig {
            max_routes: 2,
            ..build_config()
        },
    );
    let start_flood = |site: &mut Site, host: u64| {
        // Floods of one vector would share a route.
        let flow = format!("dst_addr=198.18.0.{host} protocol=udp src_port={host}");
        site.start_flood(&flow, &flow, UPLINK_BPS / 10 * host);
    };
    let list_victims = |site: &Site| -> Vec<_> {
        (site.list_routes().keys())
            .map(|route| route.dst_addr.to_string())
            .collect()
    };
    site.legitimate_bps = UPLINK_BPS;
    for host in [2, 4, 3] {
        start_flood(&mut site, host);
    }
    site.run_for_ms(2000);
    start_flood(&mut site, 90);
    site.assert_stable_routes(27_000);
    assert_eq!(list_victims(&site), ["198.18.0.3", "198.18.0.4"]);
    assert_eq!(site.build_report().refusals[0].1, Refusal::RouteLimit);
    site.run_for_ms(5000);
    assert_eq!(list_victims(&site), ["198.18.0.4", "198.18.0.90"]);
    site.assert_stable_routes(40_000);
}

#[test]
fn many_ipv6_floods_share_the_trickle_and_fit_in_a_summary() {
    let mut site = Site::new(4);
    site.legitimate_bps = UPLINK_BPS;
    for host in 0..120 {
        // Victims in one /44 would share a route.
        let victim = format!("2001:db8:{host}0::1:1");
        let flow = format!("dst_addr={victim} protocol=udp src_port=53 length=1200-1400");
        site.start_flood(&flow, &format!("{flow} ttl=0-255"), UPLINK_BPS / 2);
    }
    site.run_for_ms(4000);
    let routes = site.list_routes();
    assert_eq!(routes.len(), 100);
    let view = site.servers.remove(3).view;
    site.start_server(ServerId(3), view);
    site.assert_stable_routes(500);
    assert_eq!(site.servers[3].exporter.get_routes().1.len(), 100);
    assert!(routes.values().sum::<u64>() <= UPLINK_BPS / 50);
    assert!(
        site.max_summary_bytes < 32_000,
        "{}",
        site.max_summary_bytes
    );
}

#[test]
fn server_that_ended_a_route_while_cut_off_does_not_end_it_for_the_site() {
    let mut site = start_exporting_site(6);
    let index = (site
        .servers
        .iter()
        .position(|server| server.announced.is_none()))
    .unwrap();
    // The same site, of which only this server runs, and without the flood's packets.
    let mut minority = start_exporting_site(6);
    minority.servers = vec![site.servers.remove(index)];
    minority.floods.clear();
    minority.run_for_ms(12_000);
    assert!(minority.build_report().routes.is_empty());
    site.assert_stable_routes(12_000);
    site.servers.append(&mut minority.servers);
    site.assert_stable_routes(15_000);
    assert_eq!(site.servers[5].exporter.get_routes().1.len(), 1);
}
