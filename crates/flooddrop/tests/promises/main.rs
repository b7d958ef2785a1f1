//! A black-box check of the promises of docs/guarantees.md, on real processes under faults.
//!
//! | variable | default | meaning |
//! | --- | --- | --- |
//! | `FLOODDROP_PROMISES_SEED` | 1 | Selects the faults. Thread timing is not reproducible |
//! | `FLOODDROP_PROMISES_SECONDS` | 0 | The minimum duration. Every scenario runs at least once |
//! | `FLOODDROP_PROMISES_RTT_MS` | 40 | The emulated round trip between sites |
//! | `FLOODDROP_PROMISES_BINARY` | This build's | The `flooddrop` executable |
//! | `FLOODDROP_PROMISES_RELEASED_BINARY` | None | The executable from which the fleet is upgraded |
//!
//! A failed run keeps its directory, with `record.json`, each checker's violations and the nodes' logs.

mod checkers;
mod disk;
mod features;
mod fleet;
mod host;
mod mixed_site;
mod observer;
mod planted_bugs;
mod record;
mod scenarios;
mod traffic;
mod workload;
mod writer;

use std::time::Duration;
use std::{env, fs, mem};

use checkers::{CHECKERS, run_checker};
use features::Load;
use fleet::Fleet;
use scenarios::Scenarios;

fn read_number_variable(name: &str, default: u64) -> u64 {
    env::var(name).map_or(default, |text| {
        text.parse()
            .unwrap_or_else(|error| panic!("{name}={text}: {error}"))
    })
}

#[test]
fn promises_hold_under_faults_floods_and_churn() {
    check_promises(scenarios::list_basic_scenarios(), None);
}

#[test]
#[ignore = "takes 3 minutes"]
fn promises_hold_under_host_faults_and_maintenance() {
    check_promises(scenarios::list_all_scenarios(), None);
}

#[test]
#[ignore = "takes a minute"]
fn promises_hold_under_reboots_and_damaged_files() {
    check_promises(scenarios::recovery::SCENARIOS.into(), None);
}

#[test]
#[ignore = "takes a minute"]
fn promises_hold_for_floods_at_many_sites() {
    check_promises(scenarios::exchange::SCENARIOS.into(), None);
}

#[test]
#[ignore = "needs root and a network namespace; run .ci/promises"]
fn promises_hold_behind_a_firewall() {
    scenarios::firewall::assert_isolated_network();
    check_promises(scenarios::firewall::SCENARIOS.into(), None);
}

#[test]
#[ignore = "needs the released binary; run .ci/upgrade"]
fn promises_hold_during_an_upgrade() {
    check_promises(
        scenarios::upgrade::SCENARIOS.into(),
        Some(&get_released_binary()),
    );
}

#[test]
#[ignore = "takes a minute"]
fn features_keep_their_promises_under_faults() {
    let load = Load {
        enrolled_site_count: 1,
        ..Load::default()
    };
    check_workload(
        scenarios::features::list_short_scenarios(),
        Some(load),
        None,
    );
}

#[test]
#[ignore = "takes 3 minutes; run .ci/promise-sweep"]
fn sweep_features_under_every_fault() {
    let load = Load {
        enrolled_site_count: 2,
        ..Load::default()
    };
    check_workload(scenarios::features::list_long_scenarios(), Some(load), None);
}

#[test]
#[ignore = "runs 45 processes; run .ci/promise-sweep"]
fn sweep_features_behind_hubs() {
    let load = Load {
        enrolled_site_count: 31,
        ..Load::default()
    };
    check_workload(scenarios::list_basic_scenarios(), Some(load), None);
}

#[test]
#[ignore = "needs root and a network namespace; run .ci/promise-sweep"]
fn sweep_features_under_overload() {
    scenarios::firewall::assert_isolated_network();
    let load = Load {
        has_overload: true,
        ..Load::default()
    };
    check_workload(
        scenarios::features::list_short_scenarios(),
        Some(load),
        None,
    );
}

#[test]
#[ignore = "needs the released binary; run .ci/promise-sweep"]
fn sweep_features_from_the_released_binary() {
    let scenarios = scenarios::features::list_upgrade_scenarios();
    check_workload(
        scenarios,
        Some(Load::default()),
        Some(&get_released_binary()),
    );
}

fn get_released_binary() -> String {
    let name = "FLOODDROP_PROMISES_RELEASED_BINARY";
    env::var(name).expect(name)
}

fn check_promises(scenarios: Scenarios, initial_binary: Option<&str>) {
    check_workload(scenarios, None, initial_binary);
}

/// With `initial_binary`, each node runs that executable until its first restart.
fn check_workload(scenarios: Scenarios, feature_load: Option<Load>, initial_binary: Option<&str>) {
    let seed = read_number_variable("FLOODDROP_PROMISES_SEED", 1);
    let duration = Duration::from_secs(read_number_variable("FLOODDROP_PROMISES_SECONDS", 0));
    let binary = env::var("FLOODDROP_PROMISES_BINARY");
    let binary = binary.as_deref().unwrap_or(env!("CARGO_BIN_EXE_flooddrop"));
    let directory = tempfile::TempDir::with_prefix("flooddrop-promises-")
        .unwrap()
        .keep();
    println!("seed {seed}, directory {}", directory.display());

    let wan_rtt_ms = read_number_variable("FLOODDROP_PROMISES_RTT_MS", 40);
    let fleet = Fleet::start(
        initial_binary.unwrap_or(binary),
        binary,
        &directory,
        wan_rtt_ms,
    );
    let has_phases = !scenarios.log.is_empty();
    workload::run_workload(&fleet, scenarios, feature_load, seed, duration);
    let record = mem::take(&mut *fleet.lock_record());
    drop(fleet);

    println!("{}", record.format_totals());
    let mut checkers = CHECKERS;
    if feature_load.is_some() {
        println!("{}", record.features.format_totals());
        checkers = features::checkers::CHECKERS;
    }
    let mut failed_checkers = Vec::new();
    for &(name, checker) in checkers {
        let report = run_checker(checker, &record);
        let delay = report
            .max_delay_ms
            .map(|delay_ms| format!(", longest delay {delay_ms} ms"));
        println!(
            "{name}: {} of {} assertions failed{}",
            report.violations.len(),
            report.assertion_count,
            delay.unwrap_or_default()
        );
        for violation in report.violations.iter().take(5) {
            println!("    {violation}");
        }
        // Only a run with phases is certain to lose the majority, to withdraw an automatic rule
        // and to enroll a host.
        let is_required =
            has_phases || !matches!(name, "P1 majority" | "P2 suppression" | "revoked hosts");
        if is_required && report.assertion_count == 0 || !report.violations.is_empty() {
            failed_checkers.push(name);
            let path = directory.join(format!("{name}.txt"));
            fs::write(path, report.violations.join("\n")).unwrap();
        }
    }
    if !failed_checkers.is_empty() {
        let path = directory.join("record.json");
        fs::write(&path, serde_json::to_vec(&record).unwrap()).unwrap();
        panic!(
            "{failed_checkers:?} failed or asserted nothing; see {}",
            path.display()
        );
    }
    fs::remove_dir_all(directory).unwrap();
}
