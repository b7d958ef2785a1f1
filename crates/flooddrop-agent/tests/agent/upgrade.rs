//! The files that the agents of commits dc55135 and cf64eae wrote.

use std::fs;
use std::path::{Path, PathBuf};

use flooddrop_config::AgentConfig;
use serde_json::{Value, json};

use crate::client::{collect_values, wait_until};
use crate::fleet::TestFleet;
use crate::records::{assert_includes, copy_directory};

fn get_fixture_directory(commit: &str) -> PathBuf {
    let fixtures =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../flooddrop-replica/tests/fixtures");
    fixtures.join(commit)
}

#[test]
fn released_agent_files_open_whole() {
    check_agent_files("dc55135", 21);
    check_agent_files("cf64eae", 31);
}

#[test]
fn released_attack_and_its_history_open_whole() {
    let fixtures = get_fixture_directory("cf64eae/flood");
    let read_items = |name: &str, key: &str| {
        let text = fs::read_to_string(fixtures.join(format!("{name}.json"))).unwrap();
        text.parse::<Value>().unwrap()[key].take()
    };
    let mut fleet = TestFleet::provision_sites(&[1]);
    copy_directory(
        &fixtures.join("agent"),
        &fleet.configs[0].node.data_directory,
    );
    fleet.restart_agent(0);
    let client = fleet.create_client(0);
    let list_attacks = || client.get_json("/v1/attacks?site=site0")["attacks"].take();
    wait_until("the stored attacks are loaded", || {
        list_attacks() != json!([])
    });
    assert_includes(&list_attacks(), &read_items("attacks", "attacks"));
    // The newest expected entry is that of the start that listed them.
    let expected = read_items("history", "entries");
    let expected = &expected.as_array().unwrap()[1..];
    let entries = client.get_json("/v1/history")["entries"].take();
    let entries = entries.as_array().unwrap();
    assert_includes(
        &json!(entries[entries.len() - expected.len()..]),
        &json!(expected),
    );
}

#[test]
fn released_export_is_imported_whole() {
    let export = fs::read_to_string(get_fixture_directory("cf64eae").join("export.json")).unwrap();
    let mut export: Value = export.parse().unwrap();
    let fleet = TestFleet::start_sites(&[1, 1]);
    let body = json!({"rules": export["rules"].take()});
    let client = fleet.create_client(0);
    let reply = client
        .send_request("POST", "/v1/rules/import", &body)
        .expect_status(201);
    assert_eq!(reply["rule_count"], 6);
}

fn check_agent_files(commit: &str, expected_rule_count: usize) {
    let fixtures = get_fixture_directory(commit);
    AgentConfig::load(&fixtures.join("init/hosts/ams-2/agent.toml")).unwrap();
    let mut fleet = TestFleet::provision_sites(&[2]);
    let data_directory = &fleet.configs[1].node.data_directory;
    fs::create_dir_all(data_directory).unwrap();
    for name in ["rules", "overrides", "overrides-copy"] {
        fs::copy(fixtures.join("agent").join(name), data_directory.join(name)).unwrap();
    }
    fleet.restart_agent(1);
    let client = fleet.create_client(1);
    assert_eq!(
        collect_values(&client.get_json("/v1/overrides")["overrides"], "scope"),
        ["site"]
    );
    client
        .send_request("PUT", "/v1/overrides/server/trust-disk", "")
        .expect_status(200);
    assert_eq!(
        collect_values(&client.get_json("/v1/rules")["rules"], "id").len(),
        expected_rule_count
    );
    assert_eq!(
        collect_values(&client.get_json("/v1/tokens")["tokens"], "name"),
        ["shop"]
    );
}
