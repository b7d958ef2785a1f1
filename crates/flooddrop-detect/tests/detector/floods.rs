//! Floods get rules that cover them and spare legitimate traffic.

use flooddrop_core::{Policy, PrefixOverride};
use flooddrop_detect::BaselineError;

use crate::site::{RANDOM_UDP, SYN_FLOOD, TestSite, WEB, override_fields};

const VICTIM: &str = "dst_addr = '198.18.0.1'";
const NTP_REFLECTION: &str = "src_port = 123; length = 468";

#[test]
fn syn_flood_is_dropped_within_250_ms_by_one_rule_with_evidence() {
    let mut site = TestSite::with_web_baseline(12, Policy::default());
    site.add_flow(5e6, SYN_FLOOD);
    site.run_for(250);
    site.assert_dropped(SYN_FLOOD);
    site.run_for(1000);
    site.assert_passed(&override_fields(WEB, VICTIM));
    assert_eq!(site.table.rules.len(), 1, "{:#?}", site.list_drop_matches());
    let rule = &site.table.rules[0];
    let evidence = rule.evidence.as_ref().unwrap();
    assert_eq!(evidence.victim, rule.matcher.dst_addr);
    assert!(
        (500_000..900_000).contains(&evidence.baseline_pps),
        "{evidence:?}"
    );
    assert!(
        (2_000_000..7_500_000).contains(&evidence.rate_pps),
        "{evidence:?}"
    );
    assert!(evidence.baseline_sample_count > 40_000, "{evidence:?}");
    assert!(rule.matcher.matches(&evidence.example_headers[0]));
}

#[test]
fn proposal_that_misses_its_round_is_repeated() {
    let mut site = TestSite::with_web_baseline(6, Policy::default());
    site.loses_proposals = true;
    site.add_flow(5e6, SYN_FLOOD);
    site.run_for(250);
    site.assert_dropped(SYN_FLOOD);
}

#[test]
fn flood_takes_three_rounds_even_if_each_lasts_700_ms() {
    let quic = "dst_addr = { over = '198.18.0.0/20', zipf = 1.0 }; dst_port = 443";
    let flood = override_fields(RANDOM_UDP, "dst_addr = '198.18.0.0/22'; ttl = '20-250'");
    let mut site = TestSite::new(6);
    site.add_flow(5e6, WEB);
    site.add_flow(1e6, &override_fields(RANDOM_UDP, quic));
    site.run_for(12_000);
    site.round_duration_ms = 700;
    site.run_for(50);
    site.add_flow(10e6, &flood);
    site.run_for(3 * 700);
    site.assert_dropped(&flood);
    site.assert_passed(&override_fields(RANDOM_UDP, quic));
}

#[test]
fn flood_of_identical_packets_is_dropped() {
    let fields = "src_addr = '11.0.0.7'; src_port = 123; dst_port = 9000; length = 468; ttl = 50; payload_prefix = 7";
    let flood = &override_fields(RANDOM_UDP, fields);
    let mut site = TestSite::with_web_baseline(6, Policy::default());
    site.add_flow(5e6, flood);
    site.run_for(250);
    site.assert_dropped(flood);
}

#[test]
fn flood_that_differs_in_one_field_is_dropped() {
    for difference in [
        "tcp_window = 1234",
        "ttl = '61-80'",
        "ttl = [20, 80, 250]",
        "src_port = 31337",
        "payload_prefix = 7",
        "src_addr = ['11.22.0.0/16', '99.1.0.0/18', '200.7.7.0/24']; tcp_flags = ['A', 'PA']; connection = 'new'",
    ] {
        let mut site = TestSite::with_web_baseline(6, Policy::default());
        let flood = override_fields(WEB, &format!("{VICTIM}; {difference}"));
        site.add_flow(2e6, &flood);
        site.run_for(1000);
        site.assert_dropped(&flood);
        site.assert_passed(&override_fields(WEB, VICTIM));
    }
}

#[test]
fn rules_exclude_small_flows_that_most_servers_have_never_sampled() {
    let mut site = TestSite::new(24);
    site.add_flow(6e6, WEB);
    let small_flows = ["dst_port = 5060", "dst_port = 27015", "src_port = 4500"]
        .map(|port| override_fields(RANDOM_UDP, port));
    for fields in &small_flows {
        site.add_flow(2000.0, fields);
    }
    site.run_for(8000);
    site.add_flow(5e6, RANDOM_UDP);
    site.run_for(250);
    site.assert_dropped(RANDOM_UDP);
    for fields in &small_flows {
        site.assert_passed(fields);
    }
}

#[test]
fn slow_ramp_does_not_become_the_baseline() {
    let mut site = TestSite::with_web_baseline(4, Policy::default());
    let flood = override_fields(WEB, &format!("{VICTIM}; tcp_window = 512"));
    site.add_flow(0.0, &flood);
    for step in 1..=100 {
        site.flows[1].pps = f64::from(step) * 1e4;
        site.run_for(400);
        if step < 50 {
            site.assert_no_drop_rule();
        }
    }
    site.run_for(2000);
    site.assert_dropped(&flood);
}

#[test]
fn flood_at_start_up_needs_protocol_evidence() {
    let mut site = TestSite::new(6);
    site.add_flow(6e6, WEB);
    let reflection = override_fields(
        RANDOM_UDP,
        &format!("dst_addr = '2001:db8::1'; {NTP_REFLECTION}"),
    );
    let video = override_fields(RANDOM_UDP, "dst_port = 443; length = 1350");
    for fields in [SYN_FLOOD, &reflection, &video] {
        site.add_flow(2e6, fields);
    }
    site.run_for(3000);
    site.assert_dropped(SYN_FLOOD);
    site.assert_dropped(&reflection);
    site.assert_passed(&video);
    site.assert_passed(&override_fields(WEB, VICTIM));
}

#[test]
fn batched_samples_with_mixed_sampling_rates_are_weighted() {
    for batch_interval_ms in [20, 250, 1000] {
        let mut site = TestSite::new(4);
        site.batch_interval_ms = batch_interval_ms;
        let flood = override_fields(RANDOM_UDP, "dst_port = 7777");
        let below_threshold = override_fields(
            RANDOM_UDP,
            &format!("dst_addr = '198.19.0.1'; {NTP_REFLECTION}"),
        );
        for (pps, fields, sampling_rate, duration_ms) in [
            (1e6, WEB, 1000, 5000),
            (4e5, &below_threshold, 100, 3000),
            (1.5e6, &flood, 10_000, 3000),
        ] {
            site.assert_no_drop_rule();
            let flow = site.add_flow(pps, fields);
            (flow.server, flow.sampling_rate) = (Some(2), sampling_rate);
            site.run_for(duration_ms);
        }
        site.assert_dropped(&flood);
        site.assert_passed(&below_threshold);
    }
}

#[test]
fn few_samples_with_a_huge_sampling_rate_create_no_rule() {
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    site.add_flow(8e6, SYN_FLOOD).sampling_rate = 2_000_000;
    site.run_for(5000);
    site.assert_no_drop_rule();
}

#[test]
fn prefix_and_bit_thresholds_apply() {
    let build_override = |prefix: &str, threshold_pps, threshold_bps| PrefixOverride {
        prefix: prefix.parse().unwrap(),
        threshold_pps,
        threshold_bps,
        mode: None,
    };
    let prefix_overrides = vec![
        build_override("198.19.1.0/24", Some(100_000), None),
        build_override("198.19.2.0/24", Some(10_000_000), None),
        build_override("198.19.3.0/24", None, Some(1_000_000_000)),
    ];
    for (address, pps, is_flood) in [
        ("198.19.1.1", 2e5, true),
        ("198.19.2.1", 3e6, false),
        ("198.19.3.1", 3e5, true),
        ("203.0.113.1", 3e6, false),
    ] {
        let mut site = TestSite::with_web_baseline(
            2,
            Policy {
                prefix_overrides: prefix_overrides.clone(),
                ..Policy::default()
            },
        );
        let fields = override_fields(RANDOM_UDP, &format!("dst_addr = '{address}'"));
        site.add_flow(pps, &fields);
        site.run_for(3000);
        if is_flood {
            site.assert_dropped(&fields);
        } else {
            site.assert_no_drop_rule();
        }
    }
}

#[test]
fn rule_is_renewed_until_the_excess_is_below_half_the_threshold() {
    let mut site = TestSite::with_web_baseline(3, Policy::default());
    site.add_flow(0.0, SYN_FLOOD);
    for (pps, expects_renewal) in [(3e6, true), (7e5, true), (3.5e5, false)] {
        site.flows[1].pps = pps;
        site.run_for(1000);
        site.decisions.clear();
        site.run_for(1000);
        assert_eq!(
            site.decisions
                .iter()
                .any(|decision| !decision.renewals.is_empty()),
            expects_renewal,
            "{pps} pps"
        );
    }
}

#[test]
fn full_log_leads_to_a_wider_rule_that_covers_the_others() {
    let mut site = TestSite::with_web_baseline(3, Policy::default());
    for index in 1..=4 {
        let difference =
            format!("dst_addr = '198.18.{index}.1'; src_port = {index}000; length = {index}00");
        site.add_flow(2e6, &override_fields(RANDOM_UDP, &difference));
    }
    site.run_for(1000);
    let narrow_count = site.table.rules.len();
    assert!(narrow_count >= 4, "{:#?}", site.list_drop_matches());
    site.table.is_log_full = true;
    site.run_for(400);
    let matches = site.list_drop_matches();
    assert!(
        matches[..narrow_count]
            .iter()
            .all(|narrow| matches[narrow_count].covers(narrow)),
        "{matches:#?}"
    );
    site.assert_passed(WEB);
}

#[test]
fn imported_baseline_detects_a_flood_without_protocol_evidence() {
    let original = TestSite::with_web_baseline(1, Policy::default());
    let bytes = original.detectors[0].export_baseline(original.now);
    let mut site = TestSite::new(1);
    let detector = &mut site.detectors[0];
    assert_eq!(
        detector.import_baseline(site.now, &[9]),
        Err(BaselineError::UnsupportedVersion(9))
    );
    assert!(
        detector
            .import_baseline(site.now, &bytes[..bytes.len() / 2])
            .is_err()
    );
    assert!(!detector.has_baseline());
    detector.import_baseline(site.now, &bytes).unwrap();
    assert!(detector.has_baseline());
    site.add_flow(1e6, WEB);
    site.add_flow(5e6, RANDOM_UDP);
    site.run_for(250);
    site.assert_dropped(RANDOM_UDP);
}

#[test]
fn match_estimate_gives_the_recent_rate() {
    let site = TestSite::with_web_baseline(1, Policy::default());
    let estimate = site.detectors[0].estimate_match(site.now, &"dst_port=80".parse().unwrap());
    assert!(
        (70_000..130_000).contains(&estimate.matched_pps),
        "{estimate:?}"
    );
    assert!(
        (900_000..1_100_000).contains(&estimate.total_pps),
        "{estimate:?}"
    );
    assert_eq!(estimate.example_headers[0].dst_port, 80);
}

#[test]
fn resets_beside_a_syn_flood_get_a_rule_only_if_they_outlast_it() {
    let resets = override_fields(SYN_FLOOD, "tcp_flags = 'R'; tcp_window = 0");
    for (reset_duration_ms, expected_rule_count) in [(200, 1), (1000, 2)] {
        let mut site = TestSite::with_web_baseline(3, Policy::default());
        site.add_flow(5e6, SYN_FLOOD);
        site.add_flow(1.2e6, &resets);
        site.run_for(reset_duration_ms);
        site.flows.pop();
        site.run_for(4000);
        site.assert_dropped(SYN_FLOOD);
        let matches = site.list_drop_matches();
        assert_eq!(matches.len(), expected_rule_count, "{matches:#?}");
    }
}

#[test]
fn neither_start_up_nor_a_challenged_flood_delays_the_next_flood() {
    let syns = override_fields(WEB, &format!("{VICTIM}; dst_port = 443; tcp_flags = 'S'"));
    for (syn_pps, delay_ms) in [(0.0, 0), (0.0, 150), (30e6, 0), (30e6, 150)] {
        let mut site = TestSite::new(24);
        site.add_flow(20e6, WEB);
        site.add_flow(
            4e6,
            &override_fields(RANDOM_UDP, "dst_addr = '198.18.0.0/24'; dst_port = 443"),
        );
        site.run_for(4000);
        site.add_flow(syn_pps, &syns);
        site.run_for(1500 + delay_ms);
        site.add_flow(5e6, RANDOM_UDP);
        site.run_for(120);
        site.assert_dropped(RANDOM_UDP);
    }
}

#[test]
fn rules_spare_opening_packets_that_the_baseline_lacks() {
    let syn = override_fields(SYN_FLOOD, "payload_prefix = 0; tcp_window = 65535");
    let quic = override_fields(RANDOM_UDP, "dst_port = 443; ttl = '1-255'");
    for (fields, flood, client) in [
        (syn, "length = '40-42'", "length = 60"),
        (quic, "", "length = 1228; payload_prefix = 0xc3000000"),
    ] {
        let mut site = TestSite::with_web_baseline(2, Policy::default());
        let flood = override_fields(&fields, flood);
        site.add_flow(5e6, &flood);
        site.run_for(1000);
        site.assert_dropped(&flood);
        site.assert_passed(&override_fields(&fields, client));
    }
}

#[test]
fn dht_replies_are_dropped_during_a_crowd_at_their_port() {
    let service = override_fields(RANDOM_UDP, "dst_port = 51820; src_port = '1024-65535'");
    let [data, handshake, flood] = [
        "length = '100-1400'; payload_prefix = 0x04000000",
        "length = 176; payload_prefix = 0x01000000",
        "length = '170-460'; payload_prefix = [0x64313a72, 0x64323a69]",
    ]
    .map(|fields| override_fields(&service, fields));
    let mut site = TestSite::with_web_baseline(2, Policy::default());
    site.add_flow(1e5, &data);
    site.run_for(8000);
    for (pps, fields) in [(1e6, &data), (1e5, &handshake), (3e6, &flood)] {
        site.add_flow(pps, fields);
    }
    site.run_for(1000);
    site.assert_dropped(&flood);
    site.assert_passed(&data);
    site.assert_passed(&handshake);
}
