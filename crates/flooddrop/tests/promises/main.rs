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
//! A failed run keeps its directory, with `record.json` and the nodes' logs.

mod checkers;
mod disk;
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
    let name = "FLOODDROP_PROMISES_RELEASED_BINARY";
    let released_binary = env::var(name).expect(name);
    check_promises(scenarios::upgrade::SCENARIOS.into(), Some(&released_binary));
}

/// With `initial_binary`, each node runs that executable until its first restart.
fn check_promises(scenarios: Scenarios, initial_binary: Option<&str>) {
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
    workload::run_workload(&fleet, scenarios, seed, duration);
    let record = mem::take(&mut *fleet.lock_record());
    drop(fleet);

    println!("{}", record.format_totals());
    let mut failed_checkers = Vec::new();
    for (name, checker) in CHECKERS {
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
        // Only a run with phases is certain to lose the majority and to withdraw an automatic rule.
        let is_required = has_phases || !matches!(name, "P1 majority" | "P2 suppression");
        if is_required && report.assertion_count == 0 || !report.violations.is_empty() {
            failed_checkers.push(name);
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
