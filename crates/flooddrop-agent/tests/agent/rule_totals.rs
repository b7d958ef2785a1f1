//! Each rule's dropped and would-drop packets, summed over the fleet.

use std::net::UdpSocket;

use flooddrop_core::{PacketHeader, Verdict};
use flooddrop_runtime::AgentWorker;
use serde_json::{Value, json};

use crate::client::{Client, build_drop_rule, collect_values, wait_until};
use crate::confined_tokens::{create_customers, get_checked_json};
use crate::fleet::TestFleet;

const DESTINATION: &str = "198.18.0.1";

fn build_header(destination: &str) -> PacketHeader {
    serde_json::from_value(json!({"dst_addr": destination, "protocol": "udp", "length": 60}))
        .unwrap()
}

fn send_packets(worker: &mut AgentWorker, destination: &str, packet_count: usize) {
    let headers = vec![build_header(destination); packet_count];
    worker.classify(&headers, &mut vec![Verdict::Pass; packet_count]);
}

fn wait_for_reason(fleet: &TestFleet, expected_reason: &str) {
    for index in 0..fleet.agents.len() {
        let (client, packet) = (fleet.create_client(index), json!({"dst_addr": DESTINATION}));
        wait_until(expected_reason, || {
            client.explain_packet(&packet)["reason"] == expected_reason
        });
    }
}

/// Returns the dropped and the would-drop packets of the rule at `rule_path`.
fn fetch_totals(client: &Client, rule_path: &str) -> Value {
    let id = rule_path.trim_start_matches("/v1/rules/");
    let rule = &client.get_json(&format!("/v1/report?rule={id}"))["rules"][0];
    json!([rule["dropped_packets"], rule["would_drop_packets"]])
}

#[test]
fn totals_are_exact_and_outlive_the_mode_the_rule_and_restarts() {
    let mut fleet = TestFleet::start_sites(&[2, 1]);
    let (client, mut rule) = (fleet.create_client(2), build_drop_rule(DESTINATION));
    let send_everywhere = |fleet: &TestFleet, packet_count| {
        for index in 0..3 {
            send_packets(&mut fleet.attach_worker(index), DESTINATION, packet_count);
        }
    };
    rule["mode"] = "observe".into();
    let path = client.create_rule(&rule);
    wait_for_reason(&fleet, "observed");
    send_everywhere(&fleet, 7);
    rule["mode"] = "enforce".into();
    client.send_request("PUT", &path, &rule).expect_status(200);
    wait_for_reason(&fleet, "drop_rule");
    send_everywhere(&fleet, 100);
    // Nothing has read these packets before the restart.
    fleet.restart_agent(0);
    wait_for_reason(&fleet, "drop_rule");
    assert_eq!(fetch_totals(&client, &path), json!([300, 21]));

    send_everywhere(&fleet, 1000);
    client.send_request("DELETE", &path, "").expect_status(200);
    wait_for_reason(&fleet, "no_rule");
    send_everywhere(&fleet, 5);
    assert_eq!(fetch_totals(&client, &path), json!([3300, 21]));
    (0..3).for_each(|index| fleet.restart_agent(index));
    let client = fleet.create_client(1);
    let report = client.get_json("/v1/report");
    assert_eq!(fetch_totals(&client, &path), json!([3300, 21]));
    assert_eq!(report["rules"][0]["sites"], json!(["site0", "site1"]));
    assert_eq!(report["rules"][0]["match"], rule["match"]);
    assert_eq!(
        client.get_json("/v1/report?until_unix_ms=9")["rules"],
        json!([])
    );

    fleet.stop_agent(0);
    fleet.stop_agent(2);
    let report = client.get_json("/v1/report");
    assert_eq!(report["rules"][0]["dropped_packets"], 1100);
    assert_eq!(report["unreachable_sites"], json!(["site1"]));
    assert_eq!(report["missing_servers"][0]["name"], "site0-server0");
}

#[test]
fn packets_that_an_exporter_or_the_policy_only_observes_are_not_dropped() {
    let fleet = TestFleet::start_sites(&[1]);
    let (client, mut worker) = (fleet.create_client(0), fleet.attach_worker(0));
    let path = client.create_rule(&build_drop_rule("198.18.0.0/24"));
    let exporter = UdpSocket::bind("127.0.0.1:0").unwrap();
    fleet.send_sflow(&exporter, 1, 10, [build_header("198.18.0.2"); 3]);
    wait_until("the samples are counted", || {
        fetch_totals(&client, &path) == json!([0, 30])
    });
    let mut policy = client.get_json("/v1/policy");
    for (packet_count, next_mode) in [(5, "observe"), (100, "enforce")] {
        send_packets(&mut worker, DESTINATION, packet_count);
        policy["mode"] = next_mode.into();
        (client.send_request("PUT", "/v1/policy", &policy)).expect_status(200);
    }
    assert_eq!(fetch_totals(&client, &path), json!([5, 130]));
}

#[test]
fn token_with_prefixes_gets_only_the_totals_of_its_destinations() {
    let fleet = TestFleet::start_sites(&[1]);
    let (operator, mut worker) = (fleet.create_client(0), fleet.attach_worker(0));
    let [shop, _] = create_customers(&fleet);
    let paths = [DESTINATION, "198.19.77.1", "198.18.0.0/23"].map(|destination| {
        let path = operator.create_rule(&build_drop_rule(destination));
        send_packets(&mut worker, destination.replace("0/23", "9").as_str(), 3);
        path
    });
    let rules = &get_checked_json(&shop, "/v1/report")["rules"];
    assert_eq!(
        collect_values(rules, "match"),
        [json!({"dst_addr": DESTINATION})]
    );
    for path in &paths[1..] {
        assert_eq!(fetch_totals(&operator, path), json!([3, 0]));
        assert_eq!(fetch_totals(&shop, path), json!([null, null]));
    }
    let reply = shop.send_request("GET", "/v1/report?prefix=198.19.77.0/24", "");
    reply.expect_status(401);
    let rules = &operator.get_json("/v1/report?prefix=198.19.0.0/16")["rules"];
    assert_eq!(collect_values(rules, "dropped_packets"), [3]);
}
