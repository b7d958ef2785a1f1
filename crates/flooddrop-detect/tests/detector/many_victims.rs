//! Many victims each get about one rule, and no other address gets any.

use flooddrop_core::{Policy, Prefix};
use itertools::Itertools;

use crate::scope::{build_ntp_flood, protect_customers, run_changing_flood};
use crate::site::{RANDOM_UDP, TestSite, WEB, override_fields};

/// Returns a list for `dst_addr` of one host in each of `customers`.
fn format_hosts<'a>(customers: impl IntoIterator<Item = &'a Prefix>) -> String {
    let hosts = (customers.into_iter()).map(|prefix| prefix.to_string().replace("0/24", "7"));
    format!("{:?}", hosts.collect_vec())
}

fn list_destinations(site: &TestSite) -> Vec<Prefix> {
    let matches = site.list_drop_matches().into_iter().unique();
    matches.map(|matcher| matcher.dst_addr.unwrap()).collect()
}

/// Adds one of `vector_count` closed-port reflections at each of `customers`, and returns their fields.
fn add_reflections(site: &mut TestSite, customers: &[Prefix], vector_count: usize) -> Vec<String> {
    let floods = (0..vector_count).map(|index| {
        let hosts = format_hosts(customers.iter().skip(index).step_by(vector_count));
        let (port, length) = (2000 + 97 * index, 100 + index);
        let fields = format!("connection = 'closed'; src_port = {port}; length = {length}");
        override_fields(RANDOM_UDP, &format!("{fields}; dst_addr = {hosts}"))
    });
    let floods = floods.collect_vec();
    for flood in &floods {
        // A server keeps about 4,000 samples a second.
        let flow = site.add_flow(2e9 / vector_count as f64, flood);
        flow.sampling_rate = 125_000;
    }
    floods
}

#[test]
fn three_hundred_customers_with_30_vectors_get_one_rule_each() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    let customers = protect_customers(&mut site, 400, 4);
    let floods = add_reflections(&mut site, &customers[..300], 30);
    site.run_for(1000);
    for flood in &floods {
        site.assert_dropped(flood);
    }
    assert_eq!(list_destinations(&site).len(), 300);
    assert!(!site.detectors[0].is_behind());
}

#[test]
fn floods_with_too_few_headers_each_get_common_rules() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    let customers = protect_customers(&mut site, 400, 4);
    let floods = add_reflections(&mut site, &customers, 400);
    site.run_for(2000);
    for flood in &floods {
        site.assert_dropped(flood);
    }
}

#[test]
fn slow_site_divides_its_mining_and_reports_that_it_is_behind() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    site.round_duration_ms = 200;
    let customers = protect_customers(&mut site, 100, 4);
    let floods = add_reflections(&mut site, &customers, 100);
    site.run_for(6000);
    for flood in &floods {
        site.assert_dropped(flood);
    }
    assert!(
        site.detectors
            .iter()
            .all(flooddrop_detect::Detector::is_behind)
    );
    // One miner's query is counted in every second round at best.
    let has_rules = site
        .decisions
        .iter()
        .map(|round| !round.new_rules.is_empty());
    assert!(
        has_rules
            .tuple_windows()
            .any(|(first, second, third)| first && second && third)
    );
}

#[test]
fn scattered_victims_leave_no_rule_for_another_customers_tunnel() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    let gre = override_fields(RANDOM_UDP, "protocol = 'gre'; length = '500-600'");
    let flood = override_fields(&gre, "dst_addr = { over = '198.18.0.0/15', count = 100 }");
    site.add_flow(2e7, &flood);
    site.run_for(1000);
    site.assert_dropped(&flood);
    // It has the flood's lengths, and starts while the flood runs.
    let tunnel = override_fields(&gre, "dst_addr = '198.19.9.1'; src_addr = '81.0.0.1'");
    site.add_flow(2e4, &tunnel);
    site.run_for(2000);
    site.assert_passed(&tunnel);
}

#[test]
fn victims_with_different_tcp_vectors_get_rules_for_their_own() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    let vectors = [("A", 40), ("PA", 333), ("PA", 910), ("FA", 40), ("U", 40)];
    let floods = vectors.iter().enumerate().map(|(index, (flags, length))| {
        let hosts = (0..6).map(|host| format!("198.19.{}.9", 5 * host + index));
        let fields = format!("connection = 'new'; tcp_flags = '{flags}'; length = {length}");
        override_fields(
            WEB,
            &format!("{fields}; dst_addr = {:?}", hosts.collect_vec()),
        )
    });
    let floods = floods.collect_vec();
    for flood in &floods {
        site.add_flow(6e6, flood);
    }
    site.run_for(1000);
    for (flood, other) in floods.iter().circular_tuple_windows() {
        site.assert_dropped(flood);
        let hosts = other.lines().find(|line| line.starts_with("dst_addr"));
        site.assert_passed(&override_fields(flood, hosts.unwrap()));
    }
}

#[test]
fn successive_floods_at_distant_hosts_get_no_wide_rule() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    for block in [68, 85, 153, 221] {
        let flood = build_ntp_flood(&format!("'198.18.{block}.1'"));
        site.add_flow(5e6, &flood);
        site.run_for(1000);
        site.assert_dropped(&flood);
        site.flows.truncate(1);
        site.run_for(500);
    }
    assert!(
        list_destinations(&site)
            .iter()
            .all(|prefix| prefix.length() == 32)
    );
}

#[test]
fn remembered_vector_needs_fewer_samples_at_its_next_victim() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    let customers = protect_customers(&mut site, 3, 1024);
    site.add_flow(5e6, &build_ntp_flood(&format_hosts([&customers[0]])));
    site.run_for(1000);
    // These are 20 samples, and a vector needs 24.
    let flood = build_ntp_flood(&format_hosts([&customers[1]]));
    let samples = crate::site::create_generator(&flood, 1).take(20);
    for (header, server) in samples.zip((0..4).cycle()) {
        let sample = site.table.build_sample(header, 1000);
        site.detectors[server].add_sample(site.now, &sample);
    }
    site.run_for(400);
    site.assert_dropped(&flood);
    assert_eq!(list_destinations(&site).len(), 2);
}

#[test]
fn port_and_length_that_step_together_get_one_rule_that_omits_them() {
    let flood = override_fields(
        RANDOM_UDP,
        "connection = 'closed'; dst_port = 1; length = 100",
    );
    let (site, passed_share) = run_changing_flood(&flood, |header, time_ms| {
        let step = u16::try_from(time_ms / 2000).unwrap();
        (header.dst_port, header.length) = (41_000 + step, 700 + step);
    });
    assert_eq!(site.table.rules.len(), 2, "{:#?}", site.list_drop_matches());
    assert!(passed_share < 0.001, "{passed_share} passed");
}

#[test]
fn list_of_two_thousand_victims_is_completed_without_a_wide_rule() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    protect_customers(&mut site, 16_384, 1);
    let flood = build_ntp_flood("{ over = '100.64.0.0/10', count = 2000 }");
    site.add_flow(4e8, &flood).sampling_rate = 25_000;
    site.run_for(2000);
    site.assert_dropped(&flood);
    let lengths = list_destinations(&site)
        .into_iter()
        .map(|prefix| prefix.length());
    assert!(lengths.min() >= Some(22));
}

/// Returns a site that protects 10.0.0.0/8.
fn create_wide_site() -> TestSite {
    let policy = toml::from_str("protected_prefixes = ['10.0.0.0/8', '198.18.0.0/15']").unwrap();
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    for detector in &mut site.detectors {
        detector.set_policy(&policy);
    }
    site
}

#[test]
fn thousands_of_scattered_victims_get_one_rule_only_if_no_service_could_match_it() {
    for (fields, is_wide) in [
        ("src_port = 123; length = 468", true),
        ("connection = 'closed'; dst_port = 7777", true),
        ("protocol = 'tcp'; tcp_flags = 'S'; length = 40", true),
        ("src_port = 1900; length = '280-380'", false),
        ("protocol = 'gre'; length = 500", false),
    ] {
        let mut site = create_wide_site();
        let pool = "dst_addr = { over = '10.0.0.0/8', count = 1500 }";
        let flood = override_fields(RANDOM_UDP, &format!("{fields}; {pool}"));
        site.add_flow(2e7, &flood);
        site.run_for(if is_wide { 200 } else { 1500 });
        site.assert_dropped(&flood);
        let min_length = list_destinations(&site).iter().map(Prefix::length).min();
        assert_eq!(min_length < Some(22), is_wide, "{fields}");
    }
}

#[test]
fn flood_that_hops_through_a_whole_prefix_gets_it_only_if_no_service_could_match() {
    for (fields, is_wide) in [
        ("src_port = 123; length = 468", true),
        // Ordinary NTP replies have this length, but go to other ports.
        ("src_port = 123; dst_port = '1-1023'; length = 76", false),
        ("protocol = 'gre'; length = 500", false),
    ] {
        let mut site = create_wide_site();
        let flood = override_fields(RANDOM_UDP, &format!("{fields}; dst_addr = '10.0.0.0'"));
        site.add_flow(5e6, &flood).modify = |header, time_ms| {
            header.dst_addr += u128::from((time_ms / 200).wrapping_mul(0x9e37_79b9) >> 8) << 96;
        };
        site.run_for(2500);
        let min_length = list_destinations(&site).iter().map(Prefix::length).min();
        assert_eq!(min_length, Some(if is_wide { 8 } else { 32 }), "{fields}");
    }
}
