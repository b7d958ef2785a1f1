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

/// Creates a token, restores `backup`, and checks that the reply to an adoption follows its effect.
fn check_adoption(fleet: &mut TestFleet, backup: &[u8]) {
    let (client, replica) = (fleet.create_client(0), load_replica_config(fleet));
    let token = json!({"name": "on-call", "access": "operator"});
    client
        .send_request("POST", "/v1/tokens", &token)
        .expect_status(201);
    fleet.stop_replica();
    fs::write(replica.data_directory.join("replica.log"), backup).unwrap();
    fs::remove_dir_all(replica.runtime_directory).unwrap();
    fleet.start_replica();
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
