//! `POST /v1/log/adopt` after the replica has returned to an older disk.

use std::fs;

use flooddrop_config::{NodeConfig, ReplicaConfig};
use serde_json::json;

use crate::client::{collect_values, wait_until};
use crate::fleet::TestFleet;

fn load_replica_config(fleet: &TestFleet) -> NodeConfig {
    let host = fleet.provisioned.hosts.last().unwrap();
    ReplicaConfig::load(&host.config_file).unwrap().node
}

fn back_up_replica(fleet: &TestFleet) -> Vec<u8> {
    fs::read(
        load_replica_config(fleet)
            .data_directory
            .join("replica.log"),
    )
    .unwrap()
}

fn restore_replica(fleet: &mut TestFleet, backup: &[u8]) {
    let replica = load_replica_config(fleet);
    fleet.stop_replica();
    fs::write(replica.data_directory.join("replica.log"), backup).unwrap();
    fs::remove_dir_all(replica.runtime_directory).unwrap();
    fleet.start_replica();
}

/// Creates a token, restores `backup`, and checks that the reply to an adoption follows its effect.
fn check_adoption(fleet: &mut TestFleet, backup: &[u8]) {
    let client = fleet.create_client(0);
    let token = json!({"name": "on-call", "access": "operator"});
    client
        .send_request("POST", "/v1/tokens", &token)
        .expect_status(201);
    restore_replica(fleet, backup);
    wait_until("the agent has diverged", || {
        client.has_alert("log_diverged")
    });

    let list_tokens = || collect_values(&client.get_json("/v1/tokens")["tokens"], "name");
    assert_eq!(list_tokens(), ["on-call"]);
    client
        .send_request("POST", "/v1/log/adopt", "")
        .expect_status(200);
    assert_eq!(list_tokens(), [""; 0]);
}

#[test]
fn diverged_agent_does_not_report_the_log_as_unreachable() {
    let mut fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let backup = back_up_replica(&fleet);
    let token = json!({"name": "on-call", "access": "operator"});
    client
        .send_request("POST", "/v1/tokens", &token)
        .expect_status(201);
    restore_replica(&mut fleet, &backup);
    wait_until("the agent has diverged and is disconnected", || {
        client.has_alert("log_diverged") && client.has_alert("log_disconnected")
    });
    let alerts = client.get_json("/v1/status")["alerts"].to_string();
    assert!(!alerts.contains("unreachable"), "{alerts}");
}

#[test]
fn tokens_are_those_of_the_restored_log_by_the_reply_to_its_adoption() {
    let mut fleet = TestFleet::start_sites(&[1]);
    for _ in 0..3 {
        let backup = back_up_replica(&fleet);
        check_adoption(&mut fleet, &backup);
    }
}

#[test]
fn log_is_adopted_again_after_an_adoption_with_a_fast_clock() {
    let mut fleet = TestFleet::start_sites(&[1]);
    let backup = back_up_replica(&fleet);
    for clock_offset_ms in [3_600_000, 0] {
        fleet.configs[0].node.emulation.clock_offset_ms = clock_offset_ms;
        fleet.restart_agent(0);
        check_adoption(&mut fleet, &backup);
    }
}

/// Only one of three agents has the revocations, so the replicas do not repeat them.
#[test]
fn adoption_repeats_the_agents_revocations_and_keeps_a_newer_token() {
    let mut fleet = TestFleet::start_sites(&[1, 1, 1]);
    let create_token = |fleet: &TestFleet, index, name| {
        let token = json!({"name": name, "access": "operator"});
        let response = fleet
            .create_client(index)
            .send_request("POST", "/v1/tokens", &token);
        response.expect_status(201);
    };
    create_token(&fleet, 0, "revoked");
    fleet.stop_agent(1);
    fleet.stop_agent(2);
    let (backup, client) = (back_up_replica(&fleet), fleet.create_client(0));
    for (method, path) in [
        ("DELETE", "/v1/tokens/revoked"),
        ("PUT", "/v1/revocations/2"),
    ] {
        client.send_request(method, path, "").expect_status(200);
    }
    fleet.stop_agent(0);
    restore_replica(&mut fleet, &backup);
    fleet.restart_agent(1);
    wait_until("the second agent follows the restored log", || {
        fleet.create_client(1).get_json("/v1/status")["log_connected"] == true
    });
    create_token(&fleet, 1, "new");
    fleet.restart_agent(0);
    let client = fleet.create_client(0);
    wait_until("the agent has diverged", || {
        client.has_alert("log_diverged")
    });
    let reply = client
        .send_request("POST", "/v1/log/adopt", "")
        .expect_status(200);
    let list_values =
        |name: &str, key| collect_values(&client.get_json(&format!("/v1/{name}"))[name], key);
    assert_eq!(list_values("tokens", "name"), ["new"]);
    assert_eq!(list_values("revocations", "server"), [2]);
    assert_eq!(reply["revoked_tokens"], json!(["revoked"]));
}
