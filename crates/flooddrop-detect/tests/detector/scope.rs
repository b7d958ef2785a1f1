//! Rules cover a whole flood, however it moves, and nothing beside it.

use flooddrop_core::{Family, PacketHeader, Policy, Prefix};
use flooddrop_detect::AttackStatus;

use crate::site::{RANDOM_UDP, TestSite, WEB, override_fields};

pub(crate) fn build_ntp_flood(destination: &str) -> String {
    override_fields(
        RANDOM_UDP,
        &format!("src_port = 123; length = 468; dst_addr = {destination}"),
    )
}

/// Protects `count` prefixes of /24, `stride` apart, from 100.64.0.0 on.
pub(crate) fn protect_customers(site: &mut TestSite, count: u32, stride: u32) -> Vec<Prefix> {
    let build_prefix = |index: u32| {
        Prefix::new(
            Family::V4,
            u128::from(0x6440_0000 + 256 * stride * index) << 96,
            24,
        )
    };
    let policy = Policy {
        protected_prefixes: (0..count).map(build_prefix).collect(),
        ..Policy::default()
    };
    site.detectors
        .iter_mut()
        .for_each(|detector| detector.set_policy(&policy));
    policy.protected_prefixes
}

/// Runs a flood whose headers depend on the time, and returns the site and the share that passed after 3 s.
pub(crate) fn run_changing_flood(
    fields: &str,
    modify: fn(&mut PacketHeader, u32),
) -> (TestSite, f64) {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    site.add_flow(5e6, fields).modify = modify;
    site.run_for(3000);
    site.flows[1].passed_sample_count = 0;
    site.run_for(4000);
    let passed_share = site.flows[1].passed_sample_count as f64 / 20_000.0;
    (site, passed_share)
}

#[test]
fn counters_do_not_defeat_a_rule() {
    let counters: [fn(&mut PacketHeader, u32); 4] = [
        |header, time_ms| header.payload_prefix = time_ms * 5000 + header.payload_prefix % 5000,
        |header, time_ms| header.payload_prefix = 0x6000_0000 + time_ms / 500,
        |header, time_ms| header.src_port = u16::try_from(time_ms * 5).unwrap(),
        |header, time_ms| header.dst_port = u16::try_from(2000 + time_ms / 100).unwrap(),
    ];
    for modify in counters {
        let (site, passed_share) = run_changing_flood(
            &override_fields(RANDOM_UDP, "dst_port = 9999; length = 540"),
            modify,
        );
        // A node ends the rules that a later one covers.
        let mut matches = site.list_drop_matches();
        let last = matches[matches.len() - 1];
        matches.retain(|matcher| *matcher == last || !last.covers(matcher));
        assert!(
            passed_share < 0.01 && matches.len() <= 3,
            "{passed_share} passed {matches:#?}"
        );
    }
}

#[test]
fn flood_that_changes_victim_every_100_ms_is_dropped() {
    let (site, passed_share) =
        run_changing_flood(&build_ntp_flood("'198.18.0.0'"), |header, time_ms| {
            header.dst_addr += u128::from((time_ms / 100).wrapping_mul(0x9e37_79b9) >> 16) << 96;
        });
    assert!(
        passed_share < 0.01,
        "{passed_share} passed {:#?}",
        site.list_drop_matches()
    );
}

#[test]
fn address_space_listed_as_4096_prefixes_gets_one_rule() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    protect_customers(&mut site, 4096, 1);
    let flood = build_ntp_flood("'100.64.0.0/12'");
    site.add_flow(2e9, &flood).sampling_rate = 200_000;
    site.run_for(250);
    site.assert_dropped(&flood);
    assert_eq!(site.table.rules.len(), 1);
}

#[test]
fn thousand_attacked_customers_are_one_mitigated_attack() {
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    let hosts: Vec<_> = protect_customers(&mut site, 1000, 4)
        .iter()
        .map(|prefix| prefix.to_string().replace("0/24", "7"))
        .collect();
    let flood = build_ntp_flood(&format!("{hosts:?}"));
    site.add_flow(2e9, &flood).sampling_rate = 500_000;
    site.run_for(1500);
    site.assert_dropped(&flood);
    let statuses: Vec<_> = site.detectors[0]
        .list_attacks()
        .iter()
        .map(|attack| attack.status)
        .collect();
    assert_eq!(statuses, [AttackStatus::Mitigated]);
}

#[test]
fn vector_is_summed_over_victims_that_are_each_below_the_threshold() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    let flood = build_ntp_flood("['198.18.0.1', '198.18.77.1', '198.19.3.3', '198.19.200.9']");
    site.add_flow(14e5, &flood);
    site.run_for(1500);
    site.assert_dropped(&flood);
    assert!(
        site.decisions
            .iter()
            .any(|decision| decision.renewals.len() == 4)
    );
}

#[test]
fn third_customer_gets_no_rule_because_two_others_are_attacked() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    let flood = build_ntp_flood("['198.18.0.1', '198.19.200.1']");
    site.add_flow(6e6, &flood);
    site.run_for(1000);
    let game = override_fields(
        RANDOM_UDP,
        "dst_addr = '198.19.0.32'; dst_port = 27015; length = 100",
    );
    site.add_flow(2e5, &game);
    site.run_for(3000);
    site.assert_dropped(&flood);
    site.assert_passed(&game);
}

#[test]
fn wide_rule_spares_a_host_with_a_higher_threshold() {
    let policy =
        toml::from_str("prefix_overrides = [{ prefix = '198.18.20.32', threshold_pps = 20e6 }]")
            .unwrap();
    let mut site = TestSite::with_web_baseline(4, policy);
    let flood = override_fields(RANDOM_UDP, "dst_addr = '198.18.20.0/24'");
    site.add_flow(5e6, &flood);
    site.run_for(1000);
    site.assert_dropped(&flood);
    site.assert_passed(&override_fields(RANDOM_UDP, "dst_addr = '198.18.20.32'"));
}

#[test]
fn icmp_rule_spares_path_mtu_discovery() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    let flood = override_fields(
        RANDOM_UDP,
        "protocol = 'icmp'; icmp_type = 3; icmp_code = [0, 1, 2, 3, 10, 13]",
    );
    site.add_flow(5e6, &flood);
    site.run_for(1000);
    site.assert_dropped(&flood);
    site.assert_passed(&override_fields(&flood, "icmp_code = 4"));
}

#[test]
fn flood_that_stays_below_the_threshold_for_12_minutes_is_dropped_when_it_grows() {
    let mut site = TestSite::with_policy(
        1,
        Policy {
            threshold_pps: 100_000,
            ..Policy::default()
        },
    );
    site.round_duration_ms = 500;
    site.add_flow(5e4, WEB);
    site.run_for(15_000);
    let flood = build_ntp_flood("'198.18.9.9'");
    site.add_flow(4e4, &flood);
    site.run_for(720_000);
    site.assert_no_drop_rule();
    site.flows[1].pps = 25e4;
    site.run_for(3000);
    site.assert_dropped(&flood);
}

#[test]
fn prefix_that_is_no_longer_protected_has_no_attack_or_renewal() {
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    site.add_flow(5e6, RANDOM_UDP);
    site.run_for(1000);
    assert_eq!(site.detectors[0].list_attacks().len(), 1);
    protect_customers(&mut site, 1, 1);
    site.decisions.clear();
    site.run_for(100);
    assert_eq!(site.detectors[0].list_attacks(), []);
    site.run_for(1000);
    assert!(
        site.decisions
            .iter()
            .all(|decision| decision.renewals.is_empty() && decision.new_rules.is_empty())
    );
}

#[test]
fn threshold_of_one_sample_per_second_still_detects_a_flood() {
    let mut site = TestSite::with_policy(
        2,
        Policy {
            threshold_pps: 1000,
            ..Policy::default()
        },
    );
    site.add_flow(2e4, WEB);
    site.run_for(60_000);
    let flood = build_ntp_flood("'198.18.0.1'");
    site.add_flow(5000.0, &flood);
    site.run_for(20_000);
    site.assert_dropped(&flood);
}

#[test]
fn second_victim_of_a_vector_is_no_sweep() {
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    for (destination, pps) in [("'198.18.0.1'", 3e5), ("'198.18.2.1'", 1.5e6)] {
        let fields = format!(
            "dst_addr = {destination}; dst_port = 443; tcp_flags = 'S'; length = 60; tcp_window = 64240"
        );
        site.flows.truncate(1);
        site.add_flow(pps, &override_fields(WEB, &fields));
        site.run_for(if pps < 1e6 { 50 } else { 2000 });
    }
    let victims: Vec<_> = (site.table.rules.iter())
        .map(|rule| rule.matcher.dst_addr.unwrap().length())
        .collect();
    assert_eq!(victims.iter().min(), Some(&32), "{:#?}", site.table.rules);
}

#[test]
fn flood_that_sweeps_a_prefix_is_dropped() {
    let (site, passed_share) =
        run_changing_flood(&build_ntp_flood("'198.18.0.0'"), |header, time_ms| {
            header.dst_addr += u128::from(time_ms) << 96;
        });
    assert!(
        passed_share < 0.01,
        "{passed_share} passed {:#?}",
        site.list_drop_matches()
    );
}

#[test]
fn flood_on_random_ports_spares_a_service_that_only_other_addresses_show() {
    let quic = override_fields(RANDOM_UDP, "dst_port = 443");
    let mut site = TestSite::new(3);
    site.add_flow(3e6, WEB);
    site.add_flow(2e5, &override_fields(&quic, "dst_addr = '198.18.8.0/24'"));
    site.run_for(5000);
    let flood = override_fields(
        RANDOM_UDP,
        "dst_addr = '198.18.0.0/22'; dst_port = '0-65535'",
    );
    site.add_flow(5e6, &flood);
    site.run_for(2000);
    site.assert_dropped(&flood);
    site.assert_passed(&quic);
}

#[test]
fn flood_with_random_icmp_types_is_dropped_beside_a_larger_one() {
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    let flood = override_fields(
        RANDOM_UDP,
        "dst_addr = '2001:db8::1'; protocol = 'icmpv6'; icmp_type = '0-255'; icmp_code = '0-255'",
    );
    site.add_flow(15e6, &build_ntp_flood("'2001:db8::1'"));
    site.add_flow(2e6, &flood);
    site.run_for(1000);
    site.assert_dropped(&flood);
    site.assert_passed(&override_fields(
        &flood,
        "icmp_type = [2, 135]; icmp_code = 0",
    ));
}

#[test]
fn client_syns_at_two_ports_are_challenged_at_both() {
    let mut site = TestSite::with_web_baseline(3, Policy::default());
    site.add_flow(
        3e6,
        &override_fields(WEB, "dst_addr = '198.18.0.1'; tcp_flags = 'S'"),
    );
    site.run_for(1000);
    for port in ["dst_port=80", "dst_port=443"] {
        let mut rules = site.table.rules.iter();
        assert!(
            rules.any(|rule| rule.matcher.to_string().contains(port)),
            "{port}"
        );
    }
}

#[test]
fn replies_and_their_fragments_are_summed() {
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    let flood = override_fields(
        RANDOM_UDP,
        "src_port = 53; length = '1200-1500'; fragment = ['none', 'first', 'later', 'later']",
    );
    site.add_flow(105e4, &flood);
    site.run_for(1000);
    site.assert_dropped(&flood);
}
