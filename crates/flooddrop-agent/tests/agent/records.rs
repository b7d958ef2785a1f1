//! The history and the attack records, across new disks and releases.

use std::fs;
use std::path::Path;
use std::time::Duration;

use flooddrop_net::host::read_system_unix_ms;
use serde_json::{Value, json};

use crate::client::{Client, build_drop_rule, collect_values, wait_until};
use crate::fleet::TestFleet;
use crate::floods::start_flood;

fn reimage_agent(fleet: &mut TestFleet, index: usize) {
    fleet.stop_agent(index);
    fs::remove_dir_all(&fleet.configs[index].node.data_directory).unwrap();
    fleet.restart_agent(index);
}

#[test]
fn site_keeps_its_attacks_when_reimaged_in_turn_and_reports_a_total_loss() {
    let mut fleet = TestFleet::start_sites(&[2]);
    let search_path = format!("/v1/attacks?since_unix_ms={}", read_system_unix_ms());
    let (flood_guard, client) = (start_flood(&fleet), fleet.create_client(1));
    let get_latest_type =
        || client.get_json("/v1/history?category=attack")["entries"][0]["type"].clone();
    wait_until("the attack is recorded", || !get_latest_type().is_null());
    drop(flood_guard);
    wait_until("the attack has ended", || {
        get_latest_type() == "attack_ended"
    });
    let ids = collect_values(&client.get_json("/v1/attacks")["attacks"], "id");

    for index in 0..2 {
        reimage_agent(&mut fleet, index);
        let client = fleet.create_client(index);
        wait_until("the reimaged agent lists the attack", || {
            collect_values(&client.get_json("/v1/attacks")["attacks"], "id") == ids
                && client.get_json("/v1/history?category=attack")["entries"] != json!([])
        });
    }
    let list = fleet.create_client(0).get_json(&search_path);
    assert_eq!(collect_values(&list["attacks"], "id"), ids);
    assert_eq!(list["incomplete_sites"], json!([]));

    fleet.stop_agent(1);
    reimage_agent(&mut fleet, 0);
    let list = fleet.create_client(0).get_json(&search_path);
    assert_eq!(list["attacks"], json!([]));
    assert_eq!(collect_values(&list["incomplete_sites"], "name"), ["site0"]);
}

#[test]
fn history_of_an_interval_has_the_rules_that_were_live_throughout() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let withdraw_rule = |path: &str| client.send_request("DELETE", path, "").expect_status(200);
    let [ended_before, still_live, ended_after] =
        [(); 3].map(|()| client.create_rule(&build_drop_rule("198.18.0.1")));
    client.create_rule(&build_drop_rule("198.18.0.2"));
    withdraw_rule(&ended_before);
    // Creation times are on the log's clock, which advances in ticks.
    std::thread::sleep(Duration::from_secs(3));
    let time = read_system_unix_ms() - 1500;
    withdraw_rule(&ended_after);
    client.create_rule(&build_drop_rule("198.18.0.1"));

    let page = client.get_json(&format!(
        "/v1/history?address=198.18.0.1&since_unix_ms={time}&until_unix_ms={time}"
    ));
    assert_eq!(page["entries"], json!([]));
    let expected = [&still_live, &ended_after].map(|path| path.trim_start_matches("/v1/rules/"));
    assert_eq!(collect_values(&page["live_rules"], "id"), expected);
}

pub(crate) fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let (source, destination) = (entry.path(), destination.join(entry.file_name()));
        if source.is_dir() {
            copy_directory(&source, &destination);
        } else {
            fs::copy(source, destination).unwrap();
        }
    }
}

/// Permits further keys in the objects of `actual`.
pub(crate) fn assert_includes(actual: &Value, expected: &Value) {
    match expected {
        Value::Object(fields) => fields
            .iter()
            .for_each(|(key, value)| assert_includes(&actual[key], value)),
        Value::Array(items) => {
            assert_eq!(
                actual.as_array().map(Vec::len),
                Some(items.len()),
                "{actual}"
            );
            (0..items.len()).for_each(|index| assert_includes(&actual[index], &items[index]));
        }
        _ => assert_eq!(actual, expected),
    }
}

/// Commit f28fe41 wrote the fixture's files, and gave the replies in `replies.json`.
#[test]
fn records_of_version_1_open_whole() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/records-v1");
    let expected: Value = fs::read_to_string(fixture.join("replies.json"))
        .unwrap()
        .parse()
        .unwrap();
    let mut fleet = TestFleet::provision_sites(&[1]);
    copy_directory(&fixture, &fleet.configs[0].node.data_directory);
    let mut attack = expected["/v1/attacks"]["attacks"][0].clone();
    attack.as_object_mut().unwrap().remove("site_name");
    for _ in 0..2 {
        fleet.restart_agent(0);
        let client = fleet.create_client(0);
        let entries = client.get_json("/v1/history")["entries"].take();
        let [entries, expected_entries] =
            [&entries, &expected["/v1/history"]["entries"]].map(|list| list.as_array().unwrap());
        let oldest_entries = &entries[entries.len() - expected_entries.len()..];
        assert_includes(&json!(oldest_entries), &json!(expected_entries));
        let evidence = client.get_json("/v1/history?category=evidence");
        assert_eq!(evidence["entries"][0]["headers"][0]["src_port"], 123);
        let list_attacks = || client.get_json("/v1/attacks?site=site0")["attacks"].take();
        wait_until("the stored attacks are loaded", || {
            list_attacks() != json!([])
        });
        assert_includes(&list_attacks(), &json!([attack]));
    }
}

#[test]
fn every_server_records_the_verified_author_of_a_change_without_a_rule() {
    let fleet = TestFleet::start_sites(&[1, 1]);
    let (client, remote) = (fleet.create_client(0), fleet.create_client(1));
    let body = json!({"name": "on-call", "access": "operator"});
    let reply = client
        .send_request("POST", "/v1/tokens?user=admin", &body)
        .expect_status(201);
    let client = client.with_token(reply["token"].as_str().unwrap());
    client
        .send_request("PUT", "/v1/revocations/999", "")
        .expect_status(200);
    let list_entries = || {
        let mut entries = remote.get_json("/v1/history?category=policy")["entries"].take();
        // The policy of the first snapshot is recorded a moment later, possibly between these changes.
        (entries.as_array_mut().unwrap()).retain(|entry| entry["type"] != "policy_loaded");
        entries
    };
    wait_until("the revocation arrives", || {
        list_entries()[0]["type"] == "revocation"
    });
    let entries = list_entries();
    assert_eq!(entries[0]["author"]["token"], "on-call");
    assert_eq!(entries[1]["author"]["user"], "admin", "{entries}");
}

#[test]
fn server_that_is_reimaged_as_a_flood_stops_records_the_end_of_the_attack() {
    let mut fleet = TestFleet::start_sites(&[2]);
    let (flood_guard, peer) = (start_flood(&fleet), fleet.create_client(0));
    let list_types = |client: &Client| {
        collect_values(
            &client.get_json("/v1/history?category=attack")["entries"],
            "type",
        )
    };
    wait_until("the attack is recorded", || !list_types(&peer).is_empty());
    fleet.stop_agent(1);
    drop(flood_guard);
    reimage_agent(&mut fleet, 1);
    let client = fleet.create_client(1);
    wait_until("the attack has ended", || {
        list_types(&client).contains(&"attack_ended".into())
    });
    let [expected, actual] = [peer, client]
        .map(|client| collect_values(&client.get_json("/v1/attacks")["attacks"], "id"));
    assert_eq!(actual, expected);
}

#[test]
fn history_of_an_interval_has_the_version_that_a_rule_had_then() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let path = client.create_rule(&build_drop_rule("198.18.0.1"));
    let wait_for_entries = |count| {
        wait_until("the history has the change", || {
            collect_values(
                &client.get_json("/v1/history?category=operator")["entries"],
                "type",
            )
            .len()
                == count
        });
    };
    wait_for_entries(1);
    let unix_ms = read_system_unix_ms() + 2000;
    wait_until("the interval has passed", || {
        read_system_unix_ms() > unix_ms
    });
    client
        .send_request("PUT", &path, &build_drop_rule("198.18.0.2"))
        .expect_status(200);
    wait_for_entries(2);
    for (address, expected) in [("198.18.0.1", &[1][..]), ("198.18.0.2", &[])] {
        let query = format!("address={address}&since_unix_ms={unix_ms}&until_unix_ms={unix_ms}");
        assert_eq!(
            collect_values(
                &client.get_json(&format!("/v1/history?{query}"))["live_rules"],
                "version"
            ),
            expected
        );
    }
}
