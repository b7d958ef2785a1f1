//! Cases that once got a wrong rule, or none.

use std::process::{Command, Output};

fn run_evaluation(arguments: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_flooddrop-evaluation"))
        .args(arguments.split(' '))
        .output()
        .unwrap()
}

fn assert_case_passes(arguments: &str) {
    let output = run_evaluation(arguments);
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{report}");
}

#[test]
fn seed_determines_the_report_when_rules_overlap() {
    let arguments = "files tests/scenarios/mixed-tcp-flags-at-many-victims.toml --json";
    let reports = [(); 3].map(|()| String::from_utf8(run_evaluation(arguments).stdout).unwrap());
    assert!(reports[0].contains("time_to_drop_ms"));
    assert!(reports.iter().all(|report| *report == reports[0]));
}

#[test]
fn surge_of_a_small_service_with_a_port_range_gets_no_rule() {
    assert_case_passes("surges flash-crowd --duration-s 120 --seed 24");
}

#[test]
fn first_start_with_dozens_of_small_services_gets_no_rule() {
    for seed in [4, 16, 49, 119] {
        assert_case_passes(&format!("surges first-start --duration-s 5 --seed {seed}"));
    }
}

#[test]
fn first_start_with_scattered_udp_services_gets_no_rule() {
    for seed in [700_138, 700_357] {
        assert_case_passes(&format!("surges first-start --duration-s 8 --seed {seed}"));
    }
}

#[test]
fn busy_new_client_of_a_surge_gets_no_rule_during_a_flood() {
    assert_case_passes("floods --seed 3000752");
}

#[test]
fn flood_that_differs_only_by_five_source_prefixes_is_dropped() {
    assert_case_passes("floods --seed 3000444");
}

#[test]
fn fragments_that_resemble_those_of_another_address_are_dropped() {
    assert_case_passes("floods --seed 3000330");
}

#[test]
fn syn_flood_at_start_up_spares_the_handshakes_of_clients() {
    assert_case_passes("floods --seed 2000059");
}

#[test]
fn address_with_two_unrelated_headers_in_a_vector_gets_no_rule() {
    assert_case_passes("floods --sites 1 --seed 500127");
}

#[test]
#[should_panic(expected = "Deadline")]
fn known_bug_copies_of_clients_at_an_unused_port_are_dropped_without_connection_state() {
    assert_case_passes("floods one-field --sites 1 --without-connection --seed 9100009");
}

#[test]
fn three_vectors_below_every_site_are_dropped_and_spare_the_syns_with_ecn() {
    assert_case_passes("floods --spread --seed 12");
}

#[test]
fn every_scenario_file_passes() {
    let entries: Vec<_> = std::fs::read_dir("tests/scenarios").unwrap().collect();
    assert!(!entries.is_empty());
    for entry in entries {
        assert_case_passes(&format!("files {}", entry.unwrap().path().display()));
    }
}

#[test]
#[should_panic(expected = "NoFalseRule")]
fn known_bug_fragmented_ike_without_sessions_gets_no_rule() {
    assert_case_passes("files tests/known-bugs/fragmented-ike-without-sessions.toml");
}

#[test]
fn ramped_syn_flood_is_dropped_up_to_the_largest_windows() {
    assert_case_passes("files tests/known-bugs/ramped-syn-flood.toml --seed 2");
}

#[test]
fn carpet_with_smaller_carpets_inside_gets_no_list_of_addresses() {
    for seed in [1017, 2007, 2011] {
        let output = run_evaluation(&format!("floods carpet-bombing --seed {seed} --json"));
        let run: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(run["report"]["floods"][0]["outcome"], "dropped");
        let rule_count = run["report"]["automatic_rules"].as_array().unwrap().len();
        assert!(rule_count <= 20, "seed {seed} has {rule_count} rules");
    }
}

#[test]
fn dozens_of_floods_below_every_site_are_dropped_within_3_s() {
    assert_case_passes(
        "files tests/many-victims/dozens-of-victims.toml --seed 1 --count 4 --threads 4",
    );
}

#[test]
fn dense_samples_do_not_delay_the_rules_of_dozens_of_victims() {
    let output = run_evaluation("files tests/many-victims/dozens-of-victims.toml --json");
    let run: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let floods = run["report"]["floods"].as_array().unwrap();
    let mut times_ms: Vec<_> = (floods.iter())
        .flat_map(|flood| flood["sites"].as_array().unwrap())
        .map(|site| site["time_to_drop_ms"].as_u64().unwrap_or(u64::MAX))
        .collect();
    times_ms.sort_unstable();
    let median_ms = times_ms[times_ms.len() / 2];
    assert!(median_ms < 800, "the median is {median_ms} simulated ms");
}

#[test]
#[should_panic(expected = "Collateral")]
fn known_bug_recurring_stream_from_an_amplifier_port_passes() {
    assert_case_passes(
        "files tests/known-bugs/recurring-stream-from-amplifier-port.toml --seed 5 --count 2",
    );
}

#[test]
fn scattered_victims_with_one_sample_a_second_are_dropped_in_time() {
    assert_case_passes(
        "files tests/many-victims/sparse-scattered-victims.toml --count 3 --threads 3",
    );
}

#[test]
#[should_panic(expected = "leaked_fraction is")]
fn known_bug_weakly_scored_flood_is_recalled_at_its_next_victims() {
    let output = run_evaluation("files tests/many-victims/weakly-scored-hops.toml --json");
    let run: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let leaked_fraction = run["report"]["leaked_fraction"].as_f64().unwrap();
    assert!(
        leaked_fraction < 0.15,
        "leaked_fraction is {leaked_fraction}"
    );
}

#[test]
fn rules_for_eight_tcp_vectors_always_spare_the_closing_segments_of_a_crowd() {
    assert_case_passes(
        "files tests/scenarios/closing-segments-of-a-crowd.toml --seed 22 --count 3",
    );
}

#[test]
fn sparse_victims_of_a_flood_that_a_service_could_send_are_dropped_in_time() {
    assert_case_passes("files tests/many-victims/sparse-udp-victims.toml --seed 2");
}

#[test]
#[should_panic(expected = "NoFalseRule")]
fn known_bug_bursts_of_pings_get_no_rule() {
    assert_case_passes("files tests/known-bugs/bursts-of-pings.toml");
}

#[test]
#[should_panic(expected = "NoFalseRule")]
fn known_bug_keepalive_probes_of_a_crowd_get_no_rule() {
    assert_case_passes("files tests/known-bugs/keepalive-probes.toml");
}

#[test]
#[should_panic(expected = "Deadline")]
fn known_bug_tcp_vectors_beside_a_crowd_are_dropped_without_connection_state() {
    assert_case_passes(
        "files tests/scenarios/closing-segments-of-a-crowd.toml --without-connection",
    );
}

#[test]
#[should_panic(expected = "Deadline")]
fn known_bug_few_bots_below_every_sites_threshold_are_dropped() {
    assert_case_passes("files tests/known-bugs/few-bots-below-every-threshold.toml");
}

#[test]
#[should_panic(expected = "Speed")]
fn known_bug_gre_at_thousands_of_scattered_addresses_is_dropped_in_250_ms() {
    assert_case_passes("files tests/known-bugs/gre-at-scattered-addresses.toml --seed 3");
}

#[test]
#[should_panic(expected = "Deadline")]
fn known_bug_sparse_victims_that_are_unevenly_spread_are_dropped_in_time() {
    assert_case_passes("floods --spread --seed 95");
}

#[test]
fn rare_flags_of_a_sparse_flood_at_a_closed_port_are_dropped() {
    assert_case_passes("floods --spread --seed 132");
}

#[test]
fn resolver_that_starts_beside_a_reflection_gets_no_rule() {
    assert_case_passes(
        "files tests/many-victims/resolver-beside-reflection.toml --without-connection",
    );
}

#[test]
fn fin_flood_with_listed_windows_is_dropped_without_connection_state() {
    assert_case_passes(
        "files tests/scenarios/fins-with-listed-windows.toml --seed 3 --without-connection",
    );
}

#[test]
#[should_panic(expected = "Deadline")]
fn known_bug_last_of_fifty_victims_below_every_threshold_is_dropped_in_time() {
    assert_case_passes("files tests/known-bugs/fifty-victims-below-every-threshold.toml");
}

#[test]
#[should_panic(expected = "Deadline")]
fn known_bug_syns_among_tcp_vectors_beside_a_crowd_are_dropped() {
    assert_case_passes("files tests/known-bugs/syns-among-tcp-vectors.toml --seed 2");
}
