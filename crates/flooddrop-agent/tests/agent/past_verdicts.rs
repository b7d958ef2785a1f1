//! `explain` with a time agrees with what `explain` said at that time.

use std::time::Duration;

use flooddrop_net::Network;
use flooddrop_net::host::read_system_unix_ms;
use serde_json::{Value, json};

use crate::client::{Client, build_drop_rule, collect_values, wait_until};
use crate::confined_tokens::create_customers;
use crate::fleet::TestFleet;
use crate::floods::{build_flood_header, start_flood};

const DESTINATION: &str = "198.18.0.1";

fn build_packet() -> Value {
    json!({"dst_addr": DESTINATION, "src_addr": "192.0.2.7"})
}

/// Returns a time after every change so far, and before any later one.
pub(crate) fn mark_time() -> u64 {
    std::thread::sleep(Duration::from_millis(3));
    let unix_ms = read_system_unix_ms();
    std::thread::sleep(Duration::from_millis(3));
    unix_ms
}

pub(crate) fn explain_at(client: &Client, packet: &Value, unix_ms: u64) -> Value {
    let body = json!({"packet": packet, "at_unix_ms": unix_ms});
    (client.send_request("POST", "/v1/explain", &body)).expect_status(200)
}

#[test]
fn past_verdicts_follow_updates_modes_overrides_and_the_allowlist_across_a_restart() {
    let mut fleet = TestFleet::start_sites(&[1]);
    let (client, mut answers) = (fleet.create_client(0), Vec::new());
    let mut record_answer = |expected_reason: &str| {
        let answer = client.explain_packet(&build_packet());
        assert_eq!(answer["reason"], expected_reason);
        answers.push((mark_time(), answer));
    };
    let send = |method, path: &str, body: Option<&Value>| {
        let body = body.map(Value::to_string).unwrap_or_default();
        client.send_request(method, path, &body).expect_status(200);
    };
    record_answer("no_rule");
    let (mut rule, mut policy) = (build_drop_rule(DESTINATION), client.get_json("/v1/policy"));
    let path = client.create_rule(&rule);
    record_answer("drop_rule");
    for target in ["all", path.trim_start_matches("/v1/rules/")] {
        for (method, reason) in [("PUT", "observed"), ("DELETE", "drop_rule")] {
            send(method, &format!("/v1/overrides/server/{target}"), None);
            record_answer(reason);
        }
    }
    let modes = [("observe", "observed"), ("enforce", "drop_rule")];
    for (mode, reason) in modes {
        policy["prefix_overrides"] = json!([{"prefix": "198.18.0.0/24", "mode": mode}]);
        send("PUT", "/v1/policy", Some(&policy));
        record_answer(reason);
    }
    for (mode, reason) in modes {
        rule["mode"] = mode.into();
        send("PUT", &path, Some(&rule));
        record_answer(reason);
    }
    let entry_path =
        client.create_rule(&json!({"action": "allow", "match": {"src_addr": "192.0.2.7"}}));
    record_answer("allowlisted");
    send("DELETE", &entry_path, None);
    for (destination, reason) in [("198.18.0.2", "no_rule"), ("198.18.0.0/30", "drop_rule")] {
        send("PUT", &path, Some(&build_drop_rule(destination)));
        record_answer(reason);
    }
    send("DELETE", &path, None);
    record_answer("no_rule");

    fleet.restart_agent(0);
    let client = fleet.create_client(0);
    wait_until("the agent is ready", || {
        client.get_json("/v1/status")["ready"] == true
    });
    let get_outcome = |it: &Value| {
        json!([
            it["verdict"],
            it["reason"],
            it["rule"]["id"],
            it["rule"]["match"]
        ])
    };
    for (index, (unix_ms, expected)) in answers.iter().enumerate() {
        let answer = explain_at(&client, &build_packet(), *unix_ms);
        assert_eq!(
            get_outcome(&answer),
            get_outcome(expected),
            "answer {index}"
        );
        assert_eq!(answer["warnings"], json!([]), "answer {index}");
    }
    for (unix_ms, status) in [(1, 410), (u64::MAX, 400)] {
        let body = json!({"packet": build_packet(), "at_unix_ms": unix_ms});
        (client.send_request("POST", "/v1/explain", &body)).expect_status(status);
    }
}

#[test]
fn server_that_was_down_asks_a_peer_and_warns_without_one() {
    let mut fleet = TestFleet::start_sites(&[2]);
    let peer = fleet.create_client(0);
    fleet.stop_agent(1);
    let path = peer.create_rule(&build_drop_rule(DESTINATION));
    let unix_ms = mark_time();
    peer.send_request("DELETE", &path, "").expect_status(200);
    fleet.restart_agent(1);
    let client = fleet.create_client(1);
    wait_until("the restarted server has the peer's answer", || {
        explain_at(&client, &build_packet(), unix_ms)["reason"] == "drop_rule"
    });
    fleet.stop_agent(0);
    let answer = explain_at(&client, &build_packet(), unix_ms);
    assert_ne!(answer["warnings"], json!([]), "{answer}");
}

#[test]
fn source_that_an_ended_automatic_rule_dropped_is_found_from_another_site() {
    let fleet = TestFleet::start_sites(&[1, 1]);
    let (client, packet) = (fleet.create_client(0), json!(build_flood_header(1)));
    let [shop, other_customer] = create_customers(&fleet);
    let flood_guard = start_flood(&fleet);
    wait_until("the flood is dropped", || {
        client.explain_packet(&packet)["verdict"] == "drop"
    });
    let unix_ms = mark_time();
    drop(flood_guard);
    let id = client.explain_packet(&packet)["rule"]["id"].take();
    let path = format!("/v1/rules/{}", id.as_str().unwrap());
    client.send_request("DELETE", &path, "").expect_status(200);

    let body = json!({"packet": packet, "at_unix_ms": unix_ms, "site": "site0"});
    let answer = (fleet
        .create_client(1)
        .send_request("POST", "/v1/explain", &body))
    .expect_status(200);
    assert_eq!(
        [&answer["verdict"], &answer["rule"]["origin"]],
        ["drop", "automatic"]
    );
    assert_eq!(explain_at(&client, &packet, mark_time())["verdict"], "pass");
    let answer = explain_at(&shop, &build_packet(), unix_ms);
    assert_eq!(
        collect_values(&answer["other_rules"], "origin")[0],
        "automatic"
    );
    (other_customer.send_request("POST", "/v1/explain", &body)).expect_status(401);

    client.create_rule(&build_drop_rule("198.18.0.0/23"));
    let answer = explain_at(&shop, &build_packet(), mark_time());
    assert_eq!(
        [&answer["verdict"], &answer["rule"]],
        [&json!("drop"), &Value::Null]
    );
}

#[test]
fn error_for_a_site_that_does_not_know_the_query_names_its_release() {
    let mut fleet = TestFleet::start_sites(&[1, 1]);
    fleet.stop_agent(1);
    let node = fleet.configs[1].node.clone();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // Like a server of release 0.3.0, it closes the connection after a query that it cannot decode.
    let network = Network::new(&node, &node.load_credentials().unwrap()).unwrap();
    let mut listener = runtime.block_on(async { network.listen(node.peer_address).unwrap() });
    runtime.spawn(async move {
        loop {
            let mut connection = listener.accept().await;
            tokio::spawn(async move { connection.receiver.receive().await });
        }
    });
    let body = json!({"packet": build_packet(), "site": "site1"});
    let reply = (fleet.create_client(0)).send_request("POST", "/v1/explain", &body);
    let error = reply.expect_status(503).to_string();
    assert!(error.contains("release 0.3.0"), "{error}");
}
