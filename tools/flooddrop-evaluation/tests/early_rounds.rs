//! Onset rounds and the quiet pace, in virtual time, with packets every 5 ms.

use std::fmt::Write;

use flooddrop_evaluation::{Case, evaluate_scenario};
use flooddrop_scenario::ScenarioOverrides;
use flooddrop_scenario::report::{Report, TimeToDrop};

/// Runs a site of six servers with web traffic and `tables`, and checks that it misses no target.
fn run_site(duration_s: u32, tables: &str) -> Report {
    let text = format!(
        r#"
        duration_s = {duration_s}
        fleet = {{ sites = 1, servers_per_site = 6, log_replicas = 1 }}
        policy = {{ protected_prefixes = ["198.18.0.0/15"] }}
        [[flow]]
        name = "web"
        kind = "legitimate"
        pps_per_server = 1e6
        fields = {{ dst_addr = "198.18.0.0/24", protocol = "tcp", dst_port = 443, tcp_flags = ["A", "PA"], ttl = "44-60" }}
        {tables}"#
    );
    let family = "early-rounds".to_owned();
    let scenario = Case { family, text }.parse_scenario(ScenarioOverrides::default());
    let score = evaluate_scenario(&scenario.unwrap()).unwrap();
    assert_eq!(score.misses, []);
    score.report
}

/// Returns four reflection floods of `pps`, from 12 s on, at different phases of the periodic rounds.
fn format_floods(pps: u32) -> String {
    let mut tables = String::new();
    for (index, port) in (0..).zip([19, 123, 389, 1900]) {
        let start_s = 12.0 + 1.013 * f64::from(index);
        writeln!(
            tables,
            "[[flow]]\nname = 'flood-{index}'\nkind = 'flood'\npps = {pps}\nstart_s = {start_s}\nduration_s = 0.5
            fields = {{ dst_addr = '198.18.0.{index}', protocol = 'udp', src_port = {port}, length = 468 }}"
        )
        .unwrap();
    }
    tables
}

/// Returns `count` legitimate flows from 10.5 s on, each with a burst of `duration_ms` at `pps` every second.
fn format_bursts(count: u32, pps: u32, duration_ms: u32) -> String {
    let (mut tables, on_s) = (String::new(), f64::from(duration_ms) / 1000.0);
    for index in 0..count {
        let (start_s, off_s) = (10.5 + f64::from(index) / f64::from(count), 1.0 - on_s);
        writeln!(
            tables,
            "[[flow]]\nname = 'burst-{index}'\nkind = 'legitimate'\npps = {pps}\nstart_s = {start_s}
            pulse = {{ on_s = {on_s}, off_s = {off_s} }}
            fields = {{ dst_addr = '198.19.{index}.1', src_addr = '64.1.0.{index}', protocol = 'tcp', src_port = 40000, dst_port = 443, tcp_flags = 'A', length = 1500, ttl = 57 }}"
        )
        .unwrap();
    }
    tables
}

fn find_worst_time(report: &Report) -> TimeToDrop {
    let sites = report.floods.iter().flat_map(|flood| &flood.sites);
    sites.map(|site| site.time_to_drop_ms).max().unwrap()
}

#[test]
fn flood_gets_its_rule_without_a_periodic_round() {
    for (pps, max_time_ms) in [(5_000_000, 35), (50_000_000, 15)] {
        let time = find_worst_time(&run_site(16, &format_floods(pps)));
        assert!(
            time <= TimeToDrop::Milliseconds(max_time_ms),
            "{time} at {pps} packets/s"
        );
    }
}

#[test]
fn onset_round_does_not_wait_for_crashed_servers() {
    let mut tables = format_floods(50_000_000);
    for index in 0..4 {
        let at_s = 12.0 + 1.013 * f64::from(index);
        let fault = format!("at_s = {at_s}\naction = 'kill'\nsite = 0\nservers = [0, 1]");
        writeln!(tables, "[[fault]]\n{fault}\nduration_s = 0.3").unwrap();
    }
    let time = find_worst_time(&run_site(16, &tables));
    assert!(time <= TimeToDrop::Milliseconds(25), "{time}");
}

#[test]
fn decoys_leave_the_budget_to_a_flood() {
    let report = run_site(
        16,
        &(format_floods(50_000_000) + &format_bursts(40, 1_000_000, 4)),
    );
    let time = find_worst_time(&report);
    assert!(time <= TimeToDrop::Milliseconds(25), "{time}");
}

#[test]
fn legitimate_bursts_get_no_rule() {
    for duration_ms in [1, 20] {
        let report = run_site(15, &format_bursts(2, 50_000_000, duration_ms));
        assert_eq!(report.automatic_rule_count, 0, "bursts of {duration_ms} ms");
    }
}

#[test]
fn flood_beside_a_new_rule_for_its_port_gets_its_rule_without_a_periodic_round() {
    let mut tables = String::new();
    for (index, flags) in (0..).zip(["S", "A", "R", "FA"]) {
        let start_s = 12.0 + 0.513 * f64::from(index);
        writeln!(
            tables,
            "[[flow]]\nname = 'flood-{index}'\nkind = 'flood'\npps = 50e6\nstart_s = {start_s}\nduration_s = 0.3
             fields = {{ dst_addr = '198.18.0.1', protocol = 'tcp', dst_port = 443, tcp_flags = '{flags}', length = 40, ttl = '230-250' }}"
        )
        .unwrap();
    }
    let time = find_worst_time(&run_site(15, &tables));
    assert!(time <= TimeToDrop::Milliseconds(15), "{time}");
}
