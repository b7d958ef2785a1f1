//! Overrides and withdrawals at a site that runs two releases.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::process::Signal;
use serde_json::Value;

use crate::fleet::{AGENTS, Fleet, SERVERS_PER_SITE, sleep_ms};
use crate::record::Disk;
use crate::scenarios::{restart_nodes, wait_until_ready};
use crate::traffic::export_samples;
use crate::workload::start_flood;

const OVERRIDE_PATH: &str = "/v1/overrides/site/all";

fn run_with_released_fleet(action: impl FnOnce(&Fleet)) {
    let name = "FLOODDROP_PROMISES_RELEASED_BINARY";
    let directory = tempfile::tempdir().unwrap();
    let fleet = Fleet::start(
        &std::env::var(name).expect(name),
        env!("CARGO_BIN_EXE_flooddrop"),
        directory.path(),
        0,
    );
    wait_until_ready(&fleet, AGENTS);
    action(&fleet);
    assert_eq!(fleet.lock_record().failed_expectations, [""; 0]);
}

fn upgrade_agent(fleet: &Fleet, agent: usize, disk: Disk, action: impl FnOnce()) {
    restart_nodes(fleet, &[agent], Signal::TERM, disk, 0, action);
    wait_until_ready(fleet, [agent]);
}

fn list_items(fleet: &Fleet, agent: usize, name: &str) -> Vec<Value> {
    let reply = fleet
        .get_json(agent, &format!("/v1/{name}"))
        .unwrap_or_default();
    reply[name].as_array().cloned().unwrap_or_default()
}

fn wait_for_overrides(fleet: &Fleet, agent: usize, expected_targets: &[&str]) {
    fleet.wait_for_recovery(
        &format!("agent {agent} has the overrides {expected_targets:?}"),
        || {
            let overrides = list_items(fleet, agent, "overrides");
            overrides
                .iter()
                .map(|entry| &entry["target"])
                .eq(expected_targets)
        },
    );
}

#[test]
#[ignore = "needs the released binary; run .ci/upgrade"]
fn site_override_survives_an_upgrade_that_reimages_every_server() {
    run_with_released_fleet(|fleet| {
        // Cleared overrides fill the datagram that carries `all`.
        let rule = serde_json::json!({"action": "drop", "match": {"src_addr": "192.0.2.9"}});
        for _ in 0..80 {
            let reply = fleet.retry_request("POST", "/v1/rules", Some(&rule));
            let id = reply["id"].as_str().unwrap();
            for (method, path) in [
                ("PUT", "overrides/site"),
                ("DELETE", "overrides/site"),
                ("DELETE", "rules"),
            ] {
                fleet.call_api(0, method, &format!("/v1/{path}/{id}"), None);
            }
        }
        fleet.call_api(0, "PUT", OVERRIDE_PATH, None).unwrap();
        for agent in 0..SERVERS_PER_SITE {
            wait_for_overrides(fleet, agent, &["all"]);
        }
        for agent in 0..SERVERS_PER_SITE {
            upgrade_agent(fleet, agent, Disk::Wiped, || ());
            wait_for_overrides(fleet, agent, &["all"]);
        }
    });
}

#[test]
#[ignore = "needs the released binary; run .ci/upgrade"]
fn cleared_override_does_not_return_with_an_upgraded_server() {
    run_with_released_fleet(|fleet| {
        for agent in [0, 1] {
            upgrade_agent(fleet, agent, Disk::Intact, || ());
        }
        fleet.call_api(2, "PUT", OVERRIDE_PATH, None).unwrap();
        wait_for_overrides(fleet, 0, &["all"]);
        upgrade_agent(fleet, 2, Disk::Intact, || {
            fleet.call_api(0, "DELETE", OVERRIDE_PATH, None).unwrap();
        });
        sleep_ms(3000);
        for agent in [2, 1, 0] {
            let reply = fleet.get_json(agent, "/v1/overrides").unwrap();
            assert_eq!(
                reply["overrides"],
                Value::Array(Vec::new()),
                "agent {agent}"
            );
        }
    });
}

#[test]
#[ignore = "needs the released binary; run .ci/upgrade"]
fn upgraded_agent_withdraws_a_local_rule_of_the_old_release() {
    run_with_released_fleet(|fleet| {
        upgrade_agent(fleet, 0, Disk::Intact, || ());
        std::thread::scope(|scope| {
            // The exporter stops when this is dropped, also by a panic.
            let run_guard = std::sync::Arc::new(());
            let guard = std::sync::Arc::downgrade(&run_guard);
            scope.spawn(move || {
                export_samples(fleet, false, &mut SmallRng::seed_from_u64(0), &|| {
                    guard.strong_count() > 0
                });
            });
            sleep_ms(4000);
            start_flood(fleet, 0);
            let list_local_ids = || {
                let rules = list_items(fleet, 1, "rules").into_iter();
                rules
                    .filter_map(|rule| rule["id"].as_str().map(str::to_owned))
                    .filter(|id| id.starts_with('l'))
            };
            fleet.wait_for_recovery("agent 1 has a local rule", || {
                list_local_ids().next().is_some()
            });
            // A first rule can still be merged into a wider one.
            sleep_ms(3000);
            let id = list_local_ids().next().unwrap();
            fleet
                .call_api(0, "DELETE", &format!("/v1/rules/{id}"), None)
                .expect("the withdrawal succeeds");
            fleet.wait_for_recovery(&format!("rule {id} has ended"), || {
                list_local_ids().all(|other| other != id)
            });
        });
    });
}
