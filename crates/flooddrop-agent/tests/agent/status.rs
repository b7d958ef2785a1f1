//! The fleet as one server reports it.

use flooddrop_agent::Agent;
use serde_json::json;

use crate::client::{build_drop_rule, collect_values, wait_until};
use crate::fleet::TestFleet;

#[test]
fn fleet_status_names_missing_servers_and_unreachable_sites() {
    let mut fleet = TestFleet::start_sites(&[1, 3, 1]);
    let client = fleet.create_client(0);
    wait_until("all servers are current", || {
        client.get_json("/v1/fleet")["current_count"] == 5
    });
    let summary = client.get_json("/v1/fleet");
    assert_eq!(
        collect_values(&summary["sites"], "name"),
        ["site0", "site1", "site2"]
    );
    assert_eq!(collect_values(&summary["replicas"], "name"), ["replica0"]);
    wait_until("the replica leads", || {
        client.get_json("/v1/fleet")["replicas"][0]["is_leader"] == true
    });

    for index in [1, 2, 4] {
        fleet.stop_agent(index);
    }
    wait_until("the failures are reported", || {
        let sites = &client.get_json("/v1/fleet")["sites"];
        sites[1]["missing_servers"] == json!(["site1-server0", "site1-server1"])
            && sites[2]["reachable"] == false
            && sites[2]["missing_servers"] == json!(["site2-server0"])
    });
    assert_eq!(
        client.get_json("/v1/attacks")["unreachable_sites"],
        json!(["site2"])
    );
    assert_eq!(
        collect_values(
            &client.get_json("/v1/fleet/sites/SITE1")["servers"],
            "reachable"
        ),
        [false, false, true]
    );

    fleet.restart_agent(4);
    wait_until("the site is reachable again", || {
        client.get_json("/v1/fleet")["unreachable_site_count"] == 0
    });
}

#[test]
fn second_agent_with_the_same_configuration_does_not_start() {
    let mut fleet = TestFleet::provision_sites(&[1]);
    fleet.restart_agent(0);
    let error = Agent::start(fleet.configs[0].clone()).err().unwrap();
    assert_eq!(
        error.to_string(),
        format!(
            "cannot bind node.api_address = \"{}\": address in use",
            fleet.configs[0].node.api_address
        )
    );
}

#[test]
fn alert_rules_and_grafana_panels_use_only_metrics_that_exist() {
    let fleet = TestFleet::start_sites(&[1]);
    let metrics = String::from_utf8(
        fleet
            .create_client(0)
            .send_request("GET", "/metrics", "")
            .body,
    )
    .unwrap();
    let words = concat!(
        include_str!("../../../../deploy/alerts.yml"),
        include_str!("../../../../deploy/grafana.json")
    )
    .split(|character: char| !character.is_alphanumeric() && character != '_');
    let names: Vec<_> = words
        .filter(|word| word.starts_with("flooddrop_") && !word.starts_with("flooddrop_replica_"))
        .collect();
    assert!(!names.is_empty());
    for name in names {
        assert!(
            metrics.contains(&format!("# TYPE {name} ")),
            "{name} is not a metric"
        );
    }
}

#[test]
fn mode_is_unknown_until_the_log_has_started() {
    let mut fleet = TestFleet::provision_sites(&[1]);
    fleet.restart_agent(0);
    let client = fleet.create_client(0);
    assert_eq!(client.get_json("/v1/status")["mode"], json!(null));
    fleet.start_replica();
    wait_until("the agent has the policy", || {
        client.get_json("/v1/status")["mode"] == "enforce"
    });
}

#[test]
fn history_pages_of_another_site_come_from_one_server() {
    let fleet = TestFleet::start_sites(&[1, 2]);
    // These entries shift the numbering of one server.
    for method in ["PUT", "DELETE"] {
        let reply = fleet
            .create_client(1)
            .send_request(method, "/v1/overrides/server/all", "");
        reply.expect_status(200);
    }
    let client = fleet.create_client(0);
    let paths: Vec<_> = (0..12)
        .map(|_| client.create_rule(&build_drop_rule("198.18.0.1")))
        .collect();
    for remote in [1, 2].map(|index| fleet.create_client(index)) {
        wait_until("the other site has the last rule", || {
            remote.send_request("GET", &paths[11], "").status == 200
        });
    }
    let mut cursor = String::new();
    for expected in paths.iter().rev() {
        let page = client.get_json(&format!(
            "/v1/history?site=site1&category=operator&limit=1{cursor}"
        ));
        assert!(expected.ends_with(page["entries"][0]["rule"]["id"].as_str().unwrap()));
        cursor = format!(
            "&cursor={}",
            page["next_cursor"].as_str().unwrap_or_default()
        );
    }
}

#[test]
fn allowlist_entries_are_counted_through_updates_and_a_restart() {
    let mut fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let build_rule = |action| json!({"action": action, "match": {"src_addr": "192.0.2.7"}});
    let [updated, withdrawn, ..] =
        ["allow", "allow", "allow", "drop"].map(|action| client.create_rule(&build_rule(action)));
    assert_eq!(client.read_metric("flooddrop_allowlist_entries"), 3);
    client
        .send_request("PUT", &updated, &build_rule("drop"))
        .expect_status(200);
    client
        .send_request("DELETE", &withdrawn, "")
        .expect_status(200);
    assert_eq!(client.read_metric("flooddrop_allowlist_entries"), 1);
    fleet.restart_agent(0);
    assert_eq!(
        fleet
            .create_client(0)
            .read_metric("flooddrop_allowlist_entries"),
        1
    );
}
