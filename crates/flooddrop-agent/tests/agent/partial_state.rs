//! What an agent answers when it lacks a part of the fleet's state.

use serde_json::json;

use crate::client::{build_drop_rule, wait_until};
use crate::fleet::TestFleet;

#[test]
fn agent_without_a_state_lists_nothing_as_empty() {
    let mut fleet = TestFleet::provision_sites(&[1]);
    fleet.restart_agent(0);
    for name in ["tokens", "feeds", "revocations", "suppressions"] {
        let reply = fleet
            .create_client(0)
            .send_request("GET", &format!("/v1/{name}"), "");
        reply.expect_error(503, "unavailable", "not yet received");
    }
}

#[test]
fn local_rule_is_not_found_only_if_every_site_has_answered() {
    let mut fleet = TestFleet::start_sites(&[1, 1]);
    let client = fleet.create_client(0);
    let withdraw_rule = || client.send_request("DELETE", "/v1/rules/l0000000000000007", "");
    wait_until("both sites answer", || withdraw_rule().status == 404);
    fleet.stop_agent(1);
    withdraw_rule().expect_error(503, "unavailable", "site1");
}

#[test]
fn rule_keeps_a_site_that_has_left_the_directory() {
    let fleet = TestFleet::start_sites(&[1, 1]);
    let client = fleet.create_client(0);
    let mut rule = build_drop_rule("198.18.0.1");
    rule["sites"] = json!(["site0", "site1"]);
    let path = client.create_rule(&rule);
    // The replica's file is a link to this one.
    let directory_file = &fleet.configs[0].directory_file;
    let mut directory = flooddrop_config::FleetDirectory::load(directory_file).unwrap();
    directory.version += 1;
    directory.sites.retain(|site| site.name != "site1");
    std::fs::write(directory_file, json!(directory).to_string()).unwrap();
    wait_until("the site has left the log's directory", || {
        !client
            .get_json("/v1/directory")
            .to_string()
            .contains("site1")
    });
    let update_rule = |rule: &serde_json::Value| client.send_request("PUT", &path, rule);
    update_rule(&rule).expect_error(400, "invalid_request", "site1");
    rule["sites"] = client.get_json(&path)["sites"].take();
    update_rule(&rule).expect_status(200);
    rule["sites"] = json!([999]);
    update_rule(&rule).expect_error(400, "invalid_request", "999");
}

#[test]
fn traffic_series_starts_when_every_site_has_points() {
    let mut fleet = TestFleet::start_sites(&[1, 1]);
    let count_points = |fleet: &TestFleet, query: &str| {
        let traffic = fleet
            .create_client(0)
            .get_json(&format!("/v1/traffic{query}"));
        traffic["passed_pps"].as_array().unwrap().len()
    };
    wait_until("the other site has four points", || {
        count_points(&fleet, "?site=site1") >= 4
    });
    fleet.restart_agent(0);
    let fleet_point_count = count_points(&fleet, "");
    assert!(fleet_point_count <= count_points(&fleet, "?site=site0"));
}

#[test]
fn mapped_address_is_refused() {
    let fleet = TestFleet::start_sites(&[1]);
    let rule = json!({"action": "allow", "match": {"src_addr": "::ffff:192.0.2.77"}});
    let reply = fleet
        .create_client(0)
        .send_request("POST", "/v1/rules", &rule);
    reply.expect_error(400, "invalid_request", "IPv4-mapped");
    let mut list = json!({"rules": [rule]});
    list["rules"][0]["confirm_broad"] = true.into();
    for (method, path) in [("POST", "/v1/rules/import"), ("PUT", "/v1/feeds/partners")] {
        let reply = fleet.create_client(0).send_request(method, path, &list);
        reply.expect_error(400, "invalid_request", "IPv4-mapped");
    }
}

#[test]
fn every_server_of_the_site_records_who_changed_its_override() {
    let fleet = TestFleet::start_sites(&[2]);
    for (method, user) in [("PUT", "alice"), ("DELETE", "bob")] {
        let path = format!("/v1/overrides/site/all?user={user}");
        fleet
            .create_client(0)
            .send_request(method, &path, "")
            .expect_status(200);
        wait_until("the peer's history has the author", || {
            let page = fleet
                .create_client(1)
                .get_json("/v1/history?category=policy");
            page.to_string().contains(user)
        });
    }
}

#[test]
fn override_of_an_allowlist_entry_is_refused() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let path = client.create_rule(&json!({"action": "allow", "match": {"src_addr": "192.0.2.7"}}));
    let reply = client.send_request("PUT", &path.replace("rules", "overrides/server"), "");
    reply.expect_error(400, "invalid_request", "allowlist entry");
}
