//! Services that move, begin late or are unevenly spread, beside floods and their rules.

use flooddrop_core::{Action, Evidence, Policy, Prefix, RuleId, SiteId};
use flooddrop_detect::NewRule;

use crate::site::{RANDOM_UDP, TestSite, WEB, create_generator, override_fields};

const QUIC: &str = r#"
    dst_addr = "198.18.0.1"
    src_addr = { over = "0.0.0.0/0", count = 500000, zipf = 0.8 }
    protocol = "udp"
    dst_port = 443
    length = ["60-100", "1200-1350"]
    payload_prefix = "1073741824-2147483647"
    ttl = ["44-60", "108-124"]"#;
const NTP: &str = r#"
    src_addr = { over = "0.0.0.0/0", count = 20000, zipf = 0.6 }
    protocol = "udp"
    src_port = 123
    length = 468"#;

fn set_destination(fields: &str, destination: &str) -> String {
    override_fields(fields, &format!("dst_addr = '{destination}'"))
}

/// Returns web traffic whose clients repeat, so that its senders are no evidence.
fn build_web_fields(destination: &str) -> String {
    let clients = "src_addr = { over = '0.0.0.0/0', count = 500000, zipf = 0.8 }";
    set_destination(&override_fields(WEB, clients), destination)
}

fn parse_policy(text: &str) -> Policy {
    toml::from_str(text).unwrap()
}

/// Replaces the policy of `site` with one that protects `prefix_count` /29s that are not adjacent, and returns a flood on them.
fn protect_small_prefixes(site: &mut TestSite, prefix_count: u32, threshold_pps: u64) -> String {
    let prefixes: Vec<_> = (0..prefix_count)
        .map(|index| format!("198.19.{}.{}/29", index / 16, index % 16 * 16))
        .collect();
    let policy = format!("protected_prefixes = {prefixes:?}\nthreshold_pps = {threshold_pps}");
    for detector in &mut site.detectors {
        detector.set_policy(&parse_policy(&policy));
    }
    format!("{NTP}\ndst_addr = {prefixes:?}")
}

/// Installs another site's rule for a flood of [`RANDOM_UDP`].
fn install_foreign_rule(site: &mut TestSite) {
    let rule = NewRule {
        matcher: "dst_addr=198.18.0.1 protocol=udp".parse().unwrap(),
        action: Action::Drop,
        evidence: Evidence {
            baseline_sample_count: 100_000,
            example_headers: create_generator(RANDOM_UDP, 0).take(4).collect(),
            ..Evidence::default()
        },
    };
    site.install_rule(RuleId::Global, SiteId(1), rule);
}

fn is_first_rule_held(site: &mut TestSite, server_index: usize) -> bool {
    site.detectors[server_index].handle_rule_added(site.now, &site.table.rules[0])
}

fn list_limits(site: &TestSite) -> Vec<(String, u64)> {
    let limits = site
        .table
        .rules
        .iter()
        .filter_map(|rule| match rule.action {
            Action::RateLimit { pps } => Some((rule.matcher.to_string(), pps)),
            _ => None,
        });
    limits.collect()
}

fn list_victims(site: &TestSite) -> Vec<Prefix> {
    let events = site.list_attack_events();
    events.iter().map(|event| event.attack.victim).collect()
}

#[test]
fn foreign_rule_is_held_for_a_service_that_began_recently() {
    let mut site = TestSite::with_web_baseline(3, Policy::default());
    site.run_for(5000);
    site.add_flow(3e5, QUIC);
    site.run_for(6000);
    install_foreign_rule(&mut site);
    site.run_for(50);
    assert!(is_first_rule_held(&mut site, 0));
}

#[test]
fn held_rule_gets_parts_beside_a_small_flood() {
    let mut site = TestSite::new(3);
    site.add_flow(3e6, WEB);
    site.add_flow(3e5, QUIC);
    site.run_for(5000);
    site.add_flow(2e5, &set_destination(NTP, "198.19.0.1"));
    site.run_for(7000);
    install_foreign_rule(&mut site);
    site.run_for(1500);
    site.table.rules.remove(0);
    site.assert_dropped(RANDOM_UDP);
    site.assert_passed(QUIC);
}

#[test]
fn server_without_a_baseline_holds_foreign_rules_until_its_site_has_answered() {
    for has_service in [true, false] {
        let mut site = TestSite::new(3);
        site.add_flow(3e6, WEB);
        site.add_flow(if has_service { 3e5 } else { 0.0 }, QUIC);
        site.run_for(5000);
        install_foreign_rule(&mut site);
        site.run_for(100);
        site.detectors[2] = TestSite::new(3).detectors.remove(2);
        assert!(is_first_rule_held(&mut site, 2));
        site.requires_agreement = false;
        site.run_for(600);
        assert_eq!(is_first_rule_held(&mut site, 2), has_service);
    }
}

#[test]
fn wider_rule_spares_a_recent_service_and_a_higher_threshold() {
    let high = "prefix_overrides = [{ prefix = '198.18.8.70', threshold_pps = 20e6 }]";
    for (policy, service_pps) in [("", 3e5), (high, 0.0)] {
        let mut site = TestSite::with_web_baseline(2, parse_policy(policy));
        site.run_for(3000);
        let bystander = set_destination(QUIC, "198.18.8.70");
        site.add_flow(service_pps, &bystander);
        site.run_for(4000);
        site.add_flow(2e6, &set_destination(NTP, "198.18.8.10"));
        site.run_for(500);
        site.add_flow(2e6, &set_destination(RANDOM_UDP, "198.18.8.100"));
        site.table.is_log_full = true;
        site.run_for(1500);
        site.assert_passed(&bystander);
    }
}

#[test]
fn steady_resolver_gets_no_rule_from_a_flood_at_another_address() {
    let resolver = "dst_addr = '198.18.8.53'; src_addr = { over = '0.0.0.0/0', count = 5000, zipf = 1.0 }; src_port = 53; length = '70-1232'";
    let resolver = override_fields(NTP, resolver);
    let flood = "dst_addr = '198.19.77.7'; src_port = 53; length = '1300-1500'";
    let flood = override_fields(NTP, flood);
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    site.add_flow(5e4, &resolver);
    site.run_for(15_000);
    site.add_flow(4e6, &flood);
    site.run_for(4000);
    site.assert_dropped(&flood);
    site.assert_passed(&resolver);
}

#[test]
fn service_of_a_lost_server_is_normal_at_the_others() {
    let relay = "src_addr = { over = '0.0.0.0/0', count = 20000, zipf = 0.6 }; dst_port = '10000-60000'; length = '100-1200'";
    let mut site = TestSite::with_policy(3, parse_policy("threshold_pps = 50e6"));
    site.add_flow(3e6, WEB);
    site.add_flow(1.2e6, &override_fields(RANDOM_UDP, relay))
        .server = Some(0);
    site.run_for(12_000);
    site.detectors.remove(0);
    site.flows[1].server = None;
    for detector in &mut site.detectors {
        detector.set_policy(&parse_policy("protected_prefixes = ['198.18.0.0/15']"));
    }
    site.run_for(4000);
    site.assert_no_drop_rule();
    assert_eq!(list_victims(&site), []);
}

#[test]
fn steady_service_of_the_busiest_server_is_no_attack() {
    let mut site = TestSite::new(6);
    site.add_flow(1.2e6, WEB);
    site.add_flow(5.5e6, &build_web_fields("198.18.16.1"))
        .server = Some(0);
    site.run_for(45_000);
    assert_eq!(list_victims(&site), []);
}

#[test]
fn overload_limits_cover_only_their_victims() {
    let mut site = TestSite::new(2);
    site.add_flow(2e6, &build_web_fields("198.18.1.0/24"));
    site.run_for(6000);
    let victims = ["198.18.0.1", "198.18.3.200"];
    for victim in victims {
        site.add_flow(8e6, &build_web_fields(victim));
    }
    site.run_for(3000);
    let limits = list_limits(&site);
    let count_limits = |victim| {
        let has_victim = |matcher: &String| {
            matcher
                .split(' ')
                .any(|term| term == format!("dst_addr={victim}"))
        };
        limits
            .iter()
            .filter(|(matcher, _)| has_victim(matcher))
            .count()
    };
    let counts = victims.map(count_limits);
    assert!(
        !counts.contains(&0) && counts[0] + counts[1] == limits.len(),
        "{limits:?}"
    );
}

#[test]
fn overload_limit_is_twice_the_normal_rate_of_the_busiest_server() {
    let service = build_web_fields("198.18.8.53");
    let mut site = TestSite::new(4);
    site.add_flow(1.2e6, &build_web_fields("203.0.113.0/24"));
    site.add_flow(9e5, &service).server = Some(0);
    site.run_for(10_000);
    site.add_flow(6e6, &service).server = Some(0);
    site.add_flow(6e6, &build_web_fields("203.0.113.7")).server = Some(0);
    site.run_for(2000);
    let limits = list_limits(&site);
    let limit = limits
        .iter()
        .find(|(matcher, _)| matcher == "dst_addr=198.18.8.53");
    assert!(limit.is_some_and(|(_, pps)| *pps > 1_500_000), "{limits:?}");
}

#[test]
fn overload_limit_of_a_busy_client_is_above_its_normal_rate() {
    let service = build_web_fields("198.18.8.53");
    let client = override_fields(&service, "src_addr = '9.9.9.9'");
    let mut site = TestSite::new(1);
    site.add_flow(2e5, &service);
    site.add_flow(1e5, &client);
    site.run_for(10_000);
    site.add_flow(2e6, &service);
    site.add_flow(4e6, &client);
    site.add_flow(6e6, &build_web_fields("203.0.113.7"));
    site.run_for(2000);
    let mut limits = list_limits(&site);
    limits.retain(|(matcher, _)| matcher.contains("src_addr=9.9.9.9"));
    let lowest_pps = limits.iter().map(|(_, pps)| *pps).min();
    assert!(lowest_pps > Some(150_000), "{limits:?}");
}

#[test]
fn inseparable_flood_is_reported_beside_a_crowd() {
    let service = build_web_fields("198.18.8.53");
    let crowd = "src_addr = { over = '2000::/3', count = 500000, zipf = 0.8 }; length = '72-1500'";
    let mut site = TestSite::with_policy(2, parse_policy("overload_pps = 50e6"));
    site.add_flow(1.8e6, &service);
    site.run_for(6000);
    site.add_flow(
        16e6,
        &set_destination(&override_fields(WEB, crowd), "2001:db8::7"),
    );
    site.run_for(2000);
    site.add_flow(4e6, &service);
    site.run_for(2500);
    assert!(list_victims(&site).contains(&"198.18.8.53".parse().unwrap()));
}

#[test]
fn ramp_is_dropped_after_the_traffic_of_the_site_has_doubled() {
    let service = build_web_fields("198.18.0.1");
    let flood =
        "dst_addr = '198.18.0.1'\nprotocol = 'tcp'\ndst_port = 443\ntcp_flags = 'A'\nlength = 40";
    let mut site = TestSite::new(2);
    site.add_flow(2e6, &service);
    site.run_for(10_000);
    site.flows[0].pps = 4e6;
    site.run_for(5000);
    site.add_flow(0.0, flood);
    for _ in 0..60 {
        site.flows[1].pps += 30e3;
        site.run_for(100);
    }
    site.assert_dropped(flood);
}

#[test]
fn rules_are_renewed_by_their_sum_over_all_pages() {
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    let flood = protect_small_prefixes(&mut site, 2000, 10_000_000);
    site.add_flow(12e6, &flood);
    site.run_for(3000);
    site.decisions.clear();
    site.run_for(2000);
    let renewals = site
        .decisions
        .iter()
        .flat_map(|decision| &decision.renewals);
    let renewed_count = renewals.collect::<std::collections::BTreeSet<_>>().len();
    assert!(renewed_count > 1900, "{renewed_count}");
}

#[test]
fn rule_over_two_overrides_is_renewed() {
    let policy = "prefix_overrides = [{ prefix = '198.19.0.0/24', threshold_pps = 1e5 }, { prefix = '198.19.1.0/24', threshold_pps = 1e5 }]";
    let mut site = TestSite::with_web_baseline(2, parse_policy(policy));
    site.add_flow(3e5, &set_destination(NTP, "198.19.0.0/23"));
    site.run_for(2000);
    site.decisions.clear();
    site.run_for(3000);
    assert!((site.decisions.iter()).any(|decision| !decision.renewals.is_empty()));
    assert_eq!(site.detectors[0].list_attacks().len(), 1);
}

#[test]
fn short_floods_at_distant_hosts_get_no_common_rule() {
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    for victim in ["198.18.28.4", "198.18.52.10", "198.18.76.16"] {
        site.add_flow(3e6, &set_destination(RANDOM_UDP, victim));
        site.run_for(1000);
        site.flows.pop();
        site.run_for(500);
    }
    site.assert_passed(&set_destination(QUIC, "198.18.60.1"));
}

#[test]
fn slow_precursor_does_not_block_the_rule_of_its_flood() {
    let mut site = TestSite::new(2);
    site.add_flow(3e6, WEB);
    let flood = set_destination(RANDOM_UDP, "198.19.90.130");
    site.add_flow(1200.0, &flood);
    site.run_for(25_000);
    site.add_flow(3e6, &flood);
    site.run_for(1000);
    site.assert_dropped(&flood);
}

#[test]
fn flood_over_thousands_of_prefixes_is_dropped() {
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    let flood = protect_small_prefixes(&mut site, 3000, 1_000_000);
    site.add_flow(1.5e6, &flood);
    site.run_for(1000);
    site.assert_dropped(&flood);
}
