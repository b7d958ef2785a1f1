//! The reaction test, and the rules that refuse new clients, on whole fleets in virtual time.

use std::ops::Range;

use flooddrop_evaluation::{Case, evaluate_scenario};
use flooddrop_scenario::ScenarioOverrides;
use flooddrop_scenario::report::{Promise, Report};

const STALL: &str = "reaction = { kind = 'stall' }";
/// A hundred tunnels with one length, which the detector takes for a flood.
const TUNNELS: &str = "per_source = ['ttl'], fields = { dst_addr = '198.18.4.1', src_addr = { over = '64.0.0.0/3', count = 100 }, protocol = 'gre', length = 578, payload_prefix = 0x6558 }";
/// So it takes hosts that repeat one message on a connection from every port.
const PROXIES: &str = "per_source = ['ttl'], fields = { dst_addr = '198.18.0.0', protocol = 'tcp', dst_port = 443, connection = 'established', src_addr = { over = '51.0.0.0/8', count = 40 }, src_port = '1024-65535', tcp_flags = 'PA', length = 1377, tcp_window = 502 }";
/// STUN replies on flows that the host has answered.
const ANSWERED_REPLIES: &str = "per_source = ['ttl'], fields = { dst_addr = '198.18.4.1', src_addr = { over = '64.0.0.0/3', count = 300 }, protocol = 'udp', src_port = 3478, length = 578, payload_prefix = 0x01010044, connection = 'established' }";
const GAME_SERVICE: &str =
    "dst_addr = '198.18.1.1', src_addr = '32.0.0.0/3', protocol = 'udp', dst_port = 27015";
const PEER_RULES: &str = "reaction_test = 'peers'";
const ALL_RULES: &str = "reaction_test = 'all'";

fn run_flows(settings: &str, policy: &str, flows: &[String]) -> Report {
    run_flows_until(17, settings, policy, flows)
}

/// Runs `flows`, which are inline tables without their names, beside a web service.
fn run_flows_until(end_s: u32, settings: &str, policy: &str, flows: &[String]) -> Report {
    let flows = flows.iter().enumerate();
    let flows: Vec<_> =
        (flows.map(|(index, keys)| format!("{{ name = 'flow{index}', {keys} }}"))).collect();
    let text = format!(
        "duration_s = {end_s}
         thinning = 1000
         {settings}
         flow = [
           {{ name = 'web', kind = 'legitimate', pps_per_server = 3e5, fields = {{ dst_addr = {{ over = '198.18.0.0/24', zipf = 1.0 }}, protocol = 'tcp', dst_port = 443, src_addr = {{ over = '0.0.0.0/1', count = 200_000, zipf = 0.6 }}, length = ['52-90', '91-1500'], tcp_flags = ['A', 'A', 'PA'], tcp_window = '250-8000', connection = 'established' }} }},
           {}
         ]
         [policy]
         protected_prefixes = ['198.18.0.0/15']
         {policy}",
        flows.join(",\n")
    );
    let family = "reaction".to_owned();
    let scenario = Case { family, text }.parse_scenario(ScenarioOverrides::default());
    let report = evaluate_scenario(&scenario.unwrap()).unwrap().report;
    let is_other = |promise| ![Promise::Mitigation, Promise::Propagation].contains(&promise);
    assert!(
        !report
            .violations
            .iter()
            .any(|violation| is_other(violation.promise)),
        "{report}"
    );
    report
}

fn format_fleet(site_count: u32, server_count: u32) -> String {
    format!(
        "fleet = {{ sites = {site_count}, servers_per_site = {server_count}, log_replicas = 1, wan_rtt_ms = 150 }}"
    )
}

/// Returns a flow of three times the threshold that reaches site 0 at 7 s.
fn format_surge(kind: &str, behavior: &str, senders: &str) -> String {
    format!("kind = '{kind}', pps = 3e6, sites = [0], start_s = 7, {behavior}, {senders}")
}

#[track_caller]
fn assert_released(report: &Report) {
    let duration_s = report.longest_false_rule_s;
    assert!(
        duration_s > 0.0 && duration_s < 1.5,
        "{duration_s} s: {report}"
    );
    // The sites that have only the global rule stop enforcing it too.
    assert!(
        report.automatic_rules_end_s < 11.0,
        "{}",
        report.automatic_rules_end_s
    );
}

#[track_caller]
fn assert_dropped(report: &Report) {
    assert!(
        report.violations.is_empty() && !report.automatic_rules.is_empty(),
        "{report}"
    );
}

#[test]
fn false_rule_on_tunnels_ends_at_every_site() {
    let flows = [format_surge("legitimate", STALL, TUNNELS)];
    assert_released(&run_flows(&format_fleet(2, 4), PEER_RULES, &flows));
    let report = run_flows(&format_fleet(1, 4), "reaction_test = 'off'", &flows);
    assert!(report.longest_false_rule_s > 9.0);
}

#[test]
fn false_rules_on_tcp_end_at_a_large_site_that_loses_servers_and_datagrams() {
    let settings =
        "fleet = { sites = 1, servers_per_site = 18, log_replicas = 1, control_loss = 0.1 }
        fault = [{ at_s = 7.2, action = 'kill', site = 0, servers = '0-5' }]";
    let flows = [format_surge("legitimate", STALL, PROXIES)];
    assert_released(&run_flows(settings, ALL_RULES, &flows));
}

#[test]
fn restarted_server_joins_the_release() {
    let fault = "fault = [{ at_s = 9, action = 'kill', site = 0, servers = 0, duration_s = 1 }]";
    let flows = [format_surge("legitimate", STALL, TUNNELS)];
    assert_released(&run_flows(
        &format!("{}\n{fault}", format_fleet(1, 4)),
        PEER_RULES,
        &flows,
    ));
}

#[test]
fn no_flood_is_released_or_probed_by_default() {
    let replacement = format!("kind = 'flood', pps = 3e6, start_s = 10, {TUNNELS}");
    let replaced = format_surge("legitimate", &format!("duration_s = 3, {STALL}"), TUNNELS);
    for flows in [
        &[format_surge("flood", STALL, TUNNELS)][..],
        &[format_surge("flood", STALL, ANSWERED_REPLIES)],
        &[format_surge("flood", STALL, PROXIES)],
        &[replaced, replacement],
    ] {
        let report = run_flows(&format_fleet(1, 4), "", flows);
        assert_dropped(&report);
        assert_eq!(report.lapse_count, 0, "{flows:?}");
    }
}

#[test]
fn bots_that_wait_for_replies_stay_dropped_if_only_peers_are_tested() {
    assert_dropped(&run_flows(
        &format_fleet(1, 4),
        PEER_RULES,
        &[format_surge("flood", STALL, PROXIES)],
    ));
}

#[test]
fn vectors_with_direct_evidence_and_overloads_are_never_released() {
    let resolvers = "fields = { dst_addr = '198.18.4.1', src_addr = { over = '64.0.0.0/3', count = 30 }, protocol = 'udp', dst_port = 53, length = '60-90', payload_prefix = 0x12340100, connection = 'new' }";
    let closed_port = PROXIES.replace("established", "closed");
    for (policy, behavior, senders) in [
        (
            "",
            "reaction = { kind = 'wait', timeout_ms = 200 }",
            resolvers,
        ),
        ("", STALL, &closed_port),
        ("overload_pps = 500_000", STALL, TUNNELS),
    ] {
        let (policy, flows) = (
            format!("{ALL_RULES}\n{policy}"),
            [format_surge("flood", behavior, senders)],
        );
        let report = run_flows(&format_fleet(1, 4), &policy, &flows);
        assert_dropped(&report);
        assert_eq!(report.lapse_count, 0, "{senders}");
    }
}

#[test]
fn flood_that_pauses_gains_under_300_ms_of_its_traffic() {
    let measure_leak_s = |policy, behavior| {
        let report = run_flows(
            &format_fleet(1, 4),
            policy,
            &[format_surge("flood", behavior, TUNNELS)],
        );
        assert_dropped(&report);
        report.floods[0].leaked_packets as f64 / 3e6
    };
    for behavior in [
        "reaction = { kind = 'pause', timeout_ms = 300 }",
        "reaction = { kind = 'pause', timeout_ms = 2000 }",
        "pulse = { on_s = 0.4, off_s = 0.4 }",
    ] {
        let gain_s = measure_leak_s(PEER_RULES, behavior)
            - measure_leak_s("reaction_test = 'off'", behavior);
        assert!(gain_s > 0.0 && gain_s < 0.3, "{behavior}: {gain_s}");
    }
}

#[test]
fn flood_with_the_match_of_reacting_senders_is_dropped() {
    for start_s in [7, 10] {
        let flood = format!("kind = 'flood', pps = 2e6, start_s = {start_s}, {TUNNELS}");
        let flows = [format_surge("legitimate", STALL, TUNNELS), flood];
        assert_dropped(&run_flows(&format_fleet(1, 4), PEER_RULES, &flows));
    }
}

#[test]
fn release_at_one_site_keeps_the_global_rule_of_another_sites_flood() {
    for timing in ["ramp_s = 0", "duration_s = 1"] {
        let flood =
            format!("kind = 'flood', pps = 3e6, sites = [1], start_s = 7, {timing}, {TUNNELS}");
        let flows = [
            format_surge(
                "legitimate",
                "reaction = { kind = 'stall', rtt_ms = 250 }",
                TUNNELS,
            ),
            flood,
        ];
        let policy =
            format!("{PEER_RULES}\nsite_overrides = [{{ site = 1, overload_pps = 500_000 }}]");
        let report = run_flows(&format_fleet(3, 3), &policy, &flows);
        assert_eq!(report.global_rule_count, 1, "{report}");
        assert!(report.automatic_rules_end_s > 16.0);
    }
}

fn format_players() -> String {
    format!(
        "kind = 'legitimate', pps = 4e5, sessions = {{ count = 4000 }}, fields = {{ {GAME_SERVICE}, length = '60-200', connection = 'established' }}"
    )
}

/// Returns a flood of new flows at the players' port, which starts at 7 s.
fn format_game_flood(schedule: &str, length: &str) -> String {
    format!(
        "kind = 'flood', start_s = 7, {schedule}, fields = {{ {GAME_SERVICE}, length = '{length}', connection = 'new' }}"
    )
}

/// Runs the players and one flood for each of `schedules`, which must cause one global rule and no lapse.
#[track_caller]
fn run_game_floods(settings: &str, policy: &str, schedules: &[&str], length: &str) -> Report {
    let floods = (schedules.iter()).map(|schedule| format_game_flood(schedule, length));
    let flows: Vec<_> = std::iter::once(format_players()).chain(floods).collect();
    let report = run_flows(settings, policy, &flows);
    assert!(
        report.lapse_count == 0 && report.global_rule_count <= 1,
        "{report}"
    );
    report
}

#[track_caller]
fn assert_rules_end_in(report: &Report, expected_s: Range<f64>) {
    let end_s = report.automatic_rules_end_s;
    assert!(expected_s.contains(&end_s), "the rules end at {end_s} s");
}

#[test]
fn rule_that_refuses_new_players_ends_within_3_s_of_its_flood() {
    let schedules = [
        "pps = 5e6, sites = [0], duration_s = 1",
        "pps = 5e6, sites = [1], duration_s = 4",
    ];
    // The first flood gets a drop rule, and the second a rate limit.
    for length in ["40-1200", "60-200"] {
        let report = run_game_floods(&format_fleet(3, 3), "", &schedules, length);
        assert_rules_end_in(&report, 11.0..14.0);
    }
}

#[test]
fn imported_rule_that_refuses_new_players_ends_within_3_s_of_its_flood() {
    let schedules = [
        "pps = 5e6, sites = [0], duration_s = 6",
        "pps = 2e5, sites = [1], duration_s = 6",
    ];
    let report = run_game_floods(&format_fleet(3, 3), "", &schedules, "40-1200");
    assert_rules_end_in(&report, 13.0..16.0);
}

#[test]
fn imported_rule_stays_once_its_flood_has_returned() {
    let pulses = "pulse = { on_s = 1, off_s = 8 }, duration_s = 10";
    let flows = [
        format_players(),
        format_game_flood(&format!("pps = 5e6, sites = [0], {pulses}"), "40-1200"),
        format_game_flood(&format!("pps = 2e5, sites = [1], {pulses}"), "40-1200"),
    ];
    let report = run_flows_until(26, &format_fleet(2, 3), "", &flows);
    assert_dropped(&report);
    assert_rules_end_in(&report, 25.0..27.0);
}

/// Runs a flood on `schedule` that is at 40% of the threshold of each site, and above that of the fleet.
fn run_spread_game_flood(schedule: &str) -> Report {
    let (policy, schedule) = (
        "fleet_threshold_pps = 1_200_000",
        format!("pps = 1.6e6, {schedule}"),
    );
    run_game_floods(&format_fleet(4, 3), policy, &[&schedule], "40-1200")
}

#[test]
fn rule_of_the_fleets_total_stays_between_pulses() {
    assert_dropped(&run_spread_game_flood("pulse = { on_s = 2, off_s = 7 }"));
}

#[test]
#[should_panic(expected = "the rules end at 17 s")]
fn known_bug_rule_of_the_fleets_total_that_refuses_new_players_ends_within_3_s_of_its_flood() {
    assert_rules_end_in(&run_spread_game_flood("duration_s = 6"), 13.0..16.0);
}

#[test]
fn site_that_is_cut_off_when_its_flood_ends_retracts_the_rule_on_reconnection() {
    let fault = "fault = [{ at_s = 8, action = 'partition', site = 1, duration_s = 4 }]";
    let settings = format!("{}\n{fault}", format_fleet(3, 3));
    let schedules = ["pps = 5e6, sites = [1], duration_s = 1"];
    let report = run_game_floods(&settings, "", &schedules, "40-1200");
    assert_rules_end_in(&report, 12.0..15.0);
}

#[test]
fn distant_site_renews_a_retracted_rule_before_it_expires() {
    // The model commits in one round trip, so this has the delays of real replicas at 300 ms.
    let fleet = "fleet = { sites = 3, servers_per_site = 3, log_replicas = 3, wan_rtt_ms = 500 }";
    let schedules = [
        "pps = 5e6, sites = [0], duration_s = 2",
        "pps = 5e6, sites = [1]",
    ];
    assert_dropped(&run_game_floods(fleet, "", &schedules, "40-1200"));
}

#[test]
#[should_panic(expected = "leaked_fraction is")]
fn known_bug_pulses_whose_rule_refuses_new_players_are_detected_once() {
    let schedule = "pps = 1.5e6, pulse = { on_s = 0.5, off_s = 3.5 }";
    let flows = [format_players(), format_game_flood(schedule, "40-1200")];
    let report = run_flows_until(28, &format_fleet(1, 3), "", &flows);
    let leaked_fraction = report.leaked_fraction.unwrap();
    assert!(
        leaked_fraction < 0.05,
        "leaked_fraction is {leaked_fraction}"
    );
}
