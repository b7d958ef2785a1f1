//! Named sets of source addresses, across agents, restarts and tokens.

use std::net::Ipv4Addr;

use serde_json::{Value, json};

use crate::client::{Client, wait_until};
use crate::fleet::TestFleet;

/// Returns the body of a set of 50,000 separate hosts, every second one from 11.0.0.`offset` on.
fn build_set(offset: u32) -> Value {
    let hosts = (0..50_000).map(|index| Ipv4Addr::from_bits((11 << 24) + 2 * index + offset));
    json!({"addresses": hosts.collect::<Vec<_>>()})
}

fn build_rule(destination: &str) -> Value {
    json!({"action": "drop", "match": {"dst_addr": destination, "src_addr": "@bots"}})
}

/// Returns the verdicts of an even and an odd host at each end of the set.
fn classify_sources(client: &Client) -> Value {
    let sources = ["11.0.0.0", "11.0.0.1", "11.1.134.158", "11.1.134.159"];
    let packets = sources.map(|source| json!({"dst_addr": "198.18.0.1", "src_addr": source}));
    let reply = client.send_request("POST", "/v1/classify", &json!({"packets": packets}));
    reply.expect_status(200)["verdicts"].take()
}

#[test]
fn replacement_is_atomic_and_reaches_restarted_and_new_servers() {
    let mut fleet = TestFleet::start_sites(&[2, 1]);
    let expected = [
        json!(["drop", "pass", "drop", "pass"]),
        json!(["pass", "drop", "pass", "drop"]),
    ];
    let (writer, reader) = (fleet.create_client(0), fleet.create_client(2));
    let replace_set = |offset| {
        writer
            .send_request("PUT", "/v1/sets/bots", &build_set(offset))
            .expect_status(200)
    };
    replace_set(0);
    // That agent may not have the set yet.
    reader.create_rule(&build_rule("198.18.0.1"));
    wait_until("the set is enforced", || {
        classify_sources(&reader) == expected[0]
    });
    std::thread::scope(|scope| {
        let replacements = scope.spawn(|| [1, 0, 1].map(replace_set));
        while !replacements.is_finished() {
            let verdicts = classify_sources(&reader);
            assert!(expected.contains(&verdicts), "{verdicts}");
        }
    });
    wait_until("the last set is enforced", || {
        classify_sources(&reader) == expected[1]
    });

    fleet.stop_replica();
    fleet.stop_agent(1);
    std::fs::remove_dir_all(&fleet.configs[1].node.data_directory).unwrap();
    fleet.restart_agent(2);
    let restarted = fleet.create_client(2);
    wait_until("the stored set is enforced", || {
        classify_sources(&restarted) == expected[1]
    });
    fleet.start_replica();
    fleet.restart_agent(1);
    let new_server = fleet.create_client(1);
    wait_until("a snapshot has the set", || {
        classify_sources(&new_server) == expected[1]
    });
}

#[test]
fn token_with_prefixes_uses_a_set_but_neither_reads_nor_writes_it() {
    let fleet = TestFleet::start_sites(&[1]);
    let operator = fleet.create_client(0);
    let body = json!({"addresses": ["192.0.2.0/24"]});
    operator
        .send_request("PUT", "/v1/sets/bots", &body)
        .expect_status(200);
    operator.create_rule(&build_rule("198.18.1.1"));
    let request = json!({"name": "customer", "access": "operator", "prefixes": ["198.18.0.0/24"]});
    let reply = operator
        .send_request("POST", "/v1/tokens", &request)
        .expect_status(201);
    let customer = operator.with_token(reply["token"].as_str().unwrap());
    customer.create_rule(&build_rule("198.18.0.1"));
    let unconfined = json!({"action": "drop", "match": {"src_addr": "@bots"}});
    customer
        .send_request("POST", "/v1/rules", &unconfined)
        .expect_status(401);
    for (method, body) in [
        ("PUT", &body),
        ("DELETE", &Value::Null),
        ("GET", &Value::Null),
    ] {
        customer
            .send_request(method, "/v1/sets/bots", body)
            .expect_status(401);
    }
    for (client, rule_count) in [(&operator, 2), (&customer, 1)] {
        let set = client.get_json("/v1/sets")["sets"][0].take();
        assert_eq!(set["rule_count"], rule_count);
        assert_eq!(set["author"].is_null(), rule_count == 1);
    }
}

/// A client of release 0.3.0 writes back only the keys that it knows.
#[test]
fn update_that_omits_per_source_does_not_make_a_limit_total() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let mut rule = json!({"action": "rate_limit", "pps": 100, "match": {"dst_addr": "198.18.0.1"}});
    let total_limit = rule.clone();
    rule["per_source"] = true.into();
    let id = (client.send_request("POST", "/v1/rules", &rule)).expect_status(201)["id"].take();
    let path = format!("/v1/rules/{}", id.as_str().unwrap());

    let refusal = (client.send_request("PUT", &path, &total_limit)).expect_status(400);
    assert!(refusal["message"].as_str().unwrap().contains("per_source"));
    let batch = json!({"operations": [{"operation": "update", "id": id, "rule": total_limit}]});
    let reply = (client.send_request("POST", "/v1/rules/batch", &batch)).expect_status(200);
    assert_eq!(reply["results"][0]["status"], 400);

    rule["per_source"] = false.into();
    for (body, version) in [(rule, 2), (total_limit, 3)] {
        let reply = client.send_request("PUT", &path, &body).expect_status(200);
        assert_eq!(reply["version"], version);
    }
}
