//! Attacks, local rules and hints, at a server that has not seen their flood.

use std::fs;
use std::net::UdpSocket;
use std::time::Duration;

use flooddrop_net::{Conditions, Cut, Direction, Selector};
use serde_json::json;

use crate::client::{Client, collect_values, wait_until};
use crate::fleet::TestFleet;
use crate::floods::start_flood;

/// Returns the `id` of the first item in the array `key` of the reply to `path`.
pub(crate) fn wait_for_first_id(client: &Client, path: &str, key: &str) -> String {
    let mut id = None;
    wait_until(&format!("{path} lists an item"), || {
        id = client.get_json(path)[key][0]["id"]
            .as_str()
            .map(str::to_owned);
        id.is_some()
    });
    id.unwrap()
}

fn wait_for_history_entry(client: &Client, entry_type: &str) {
    wait_until(&format!("the history has {entry_type}"), || {
        let page = client.get_json("/v1/history?category=attack");
        collect_values(&page["entries"], "type").contains(&entry_type.into())
    });
}

#[test]
fn revoked_host_does_not_answer_for_its_site() {
    let fleet = TestFleet::start_sites(&[1, 1]);
    let client = fleet.create_client(0);
    let is_reachable = || client.get_json("/v1/fleet")["sites"][1]["reachable"] == true;
    wait_until("the other site answers", is_reachable);
    client
        .send_request("PUT", "/v1/revocations/site1-server0", "")
        .expect_status(200);
    assert!(!is_reachable());
    client
        .send_request("GET", "/v1/history?site=site1", "")
        .expect_error(503, "unavailable", "site 1");
}

#[test]
fn batch_withdraws_the_local_rule_of_another_site() {
    let fleet = TestFleet::start_sites(&[1, 1]);
    let (_flood_guard, client) = (start_flood(&fleet), fleet.create_client(0));
    let id = wait_for_first_id(&client, "/v1/rules?scope=local", "rules");
    let body = json!({"operations": [{"operation": "withdraw", "id": id}]});
    let reply = fleet
        .create_client(1)
        .send_request("POST", "/v1/rules/batch", &body);
    assert_eq!(reply.expect_status(200)["results"][0]["status"], 200);
    wait_until("the local rule has ended", || {
        client
            .send_request("GET", &format!("/v1/rules/{id}"), "")
            .status
            == 404
    });
}

#[test]
fn suppressed_flood_raises_its_alert_by_the_threshold_of_its_prefix() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let mut policy = client.get_json("/v1/policy");
    policy["threshold_pps"] = 1_000_000_000.into();
    policy["prefix_overrides"] = json!([{"prefix": "198.18.0.0/24", "threshold_pps": 1_000_000}]);
    client
        .send_request("PUT", "/v1/policy", &policy)
        .expect_status(200);
    let _flood_guard = start_flood(&fleet);
    let id = wait_for_first_id(&client, "/v1/rules?scope=global&origin=automatic", "rules");
    client
        .send_request("DELETE", &format!("/v1/rules/{id}"), "")
        .expect_status(200);
    wait_until("the alert is raised", || {
        client.has_alert("suppressed_flood")
    });
}

#[test]
fn attack_is_listed_once_after_a_copy_of_its_records_has_moved_to_another_site() {
    let mut fleet = TestFleet::start_sites(&[2, 1]);
    let _flood_guard = start_flood(&fleet);
    wait_for_history_entry(&fleet.create_client(1), "attack_started");
    let [source, destination] = [1, 2].map(|index| {
        fleet.stop_agent(index);
        fleet.configs[index].node.data_directory.clone()
    });
    fs::remove_dir_all(&destination).unwrap();
    fs::rename(source, destination).unwrap();
    fleet.restart_agent(2);
    let list = fleet
        .create_client(2)
        .get_json("/v1/attacks?site=site1&since_unix_ms=1");
    assert_eq!(list["attacks"], json!([]));
}

#[test]
fn server_copies_the_attack_that_a_peer_recorded_during_a_split() {
    let mut fleet = TestFleet::provision_sites(&[2]);
    let conditions_file = fleet.directory.path().join("conditions");
    let set_cuts = |cuts| {
        let conditions = Conditions {
            cuts,
            ..Conditions::default()
        };
        conditions.save(&conditions_file).unwrap();
    };
    set_cuts(Vec::new());
    for config in &mut fleet.configs {
        config.node.emulation.conditions_file = Some(conditions_file.clone());
    }
    let fleet = fleet.start_nodes();
    let [attacked, peer] = [0, 1].map(|index| fleet.create_client(index));
    // A server copies its peers' records once at its start, and samples the members every 3 s.
    std::thread::sleep(std::time::Duration::from_secs(7));
    set_cuts(vec![Cut {
        inside: vec![Selector::Server(fleet.configs[0].node.identity.server)],
        outside: None,
        direction: Direction::Both,
    }]);
    wait_until("the site is split", || {
        peer.get_json("/v1/status")["site_member_count"] == 1
    });
    let flood_guard = start_flood(&fleet);
    wait_for_history_entry(&attacked, "attack_started");
    std::thread::sleep(std::time::Duration::from_secs(3));
    drop(flood_guard);
    wait_for_history_entry(&attacked, "attack_ended");
    set_cuts(Vec::new());
    wait_for_history_entry(&peer, "attack_ended");
}

#[test]
fn other_site_gets_a_signed_hint_and_refuses_a_changed_one() {
    let mut fleet = TestFleet::start_sites(&[1, 1]);
    let address = fleet.configs[1].node.peer_address;
    // The stopped receiver hears of the flood in no other way, and its log time stays behind the hint's.
    fleet.stop_agent(1);
    let socket = UdpSocket::bind(address).unwrap();
    (socket.set_read_timeout(Some(Duration::from_mins(1)))).unwrap();
    let flood_guard = start_flood(&fleet);
    let mut hint = vec![0; 2048];
    let length = socket.recv(&mut hint).unwrap();
    hint.truncate(length);
    drop((flood_guard, socket));
    fleet.stop_agent(0);
    fleet.stop_replica();
    fleet.restart_agent(1);

    let (client, socket) = (
        fleet.create_client(1),
        UdpSocket::bind("127.0.0.1:0").unwrap(),
    );
    let mut changed = hint.clone();
    // This byte is in the certificate.
    changed[100] ^= 1;
    for (datagram, metric) in [
        (changed, "flooddrop_hints_refused_total"),
        (hint, "flooddrop_hints_verified_total"),
    ] {
        assert_eq!(client.read_metric(metric), 0);
        socket.send_to(&datagram, address).unwrap();
        wait_until(metric, || client.read_metric(metric) == 1);
    }
}
