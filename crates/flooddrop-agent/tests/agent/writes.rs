//! Conditional writes, repeated requests, scopes and dry runs.

use serde_json::{Value, json};

use crate::client::{Client, build_drop_rule, collect_values};
use crate::fleet::TestFleet;

fn set_policy_key(client: &Client, key: &str, value: Value) {
    let mut policy = client.get_json("/v1/policy");
    policy[key] = value;
    client
        .send_request("PUT", "/v1/policy", &policy)
        .expect_status(200);
}

fn build_rule_with(destination: &str, key: &str, value: Value) -> Value {
    let mut rule = build_drop_rule(destination);
    rule[key] = value;
    rule
}

fn list_rule_values(client: &Client, key: &str) -> Vec<Value> {
    collect_values(&client.get_json("/v1/rules")["rules"], key)
}

fn create_in_batch(client: &Client, rules: &[Value]) -> Vec<Value> {
    let operations = rules
        .iter()
        .map(|rule| json!({"operation": "create", "rule": rule}));
    let body = json!({"operations": operations.collect::<Value>()});
    let reply = client
        .send_request("POST", "/v1/rules/batch", &body)
        .expect_status(200);
    collect_values(&reply["results"], "status")
}

#[test]
fn an_update_names_its_version_and_keeps_the_expiry() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let path = client.create_rule(&build_rule_with("198.18.0.1", "ttl_s", json!(600)));
    let expiry = client.get_json(&path)["expires_at_unix_ms"].clone();
    let update = build_rule_with("198.18.0.2", "keep_expiry", json!(true));
    for expected in [200, 412] {
        let client = client.with_header("if-match", "\"1\"");
        client
            .send_request("PUT", &path, &update)
            .expect_status(expected);
    }
    let rule = client.get_json(&path);
    assert_eq!(
        (&rule["version"], &rule["expires_at_unix_ms"]),
        (&json!(2), &expiry)
    );
}

#[test]
fn a_repeated_request_gets_its_first_outcome() {
    let fleet = TestFleet::start_sites(&[1, 1]);
    let requests = [
        ("/v1/rules", build_drop_rule("192.0.2.0/24")),
        ("/v1/tokens", json!({"name": "alice", "access": "operator"})),
        ("/v1/log/adopt", json!({})),
    ];
    let send_requests = |index| {
        requests.each_ref().map(|(path, body)| {
            let client = fleet
                .create_client(index)
                .with_header("idempotency-key", path);
            let reply = client.send_request("POST", path, body);
            (reply.status, String::from_utf8(reply.body).unwrap())
        })
    };
    let first_replies = send_requests(0);
    assert_eq!(
        first_replies.each_ref().map(|reply| reply.0),
        [201, 201, 200]
    );
    let client = fleet.create_client(1);
    set_policy_key(&client, "protected_prefixes", json!(["192.0.2.0/24"]));
    assert_eq!(send_requests(1), first_replies);
    client
        .with_header("idempotency-key", "new")
        .send_request("POST", "/v1/rules", &requests[0].1)
        .expect_error(400, "invalid_request", "confirm_broad");
}

#[test]
fn a_key_covers_the_whole_batch_and_an_invalid_rule_fails_alone() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0).with_header("idempotency-key", "key");
    let broad = json!({"action": "drop", "match": {"protocol": "gre"}});
    let rules = [
        build_drop_rule("198.18.0.1"),
        broad,
        build_drop_rule("198.18.0.2"),
    ];
    for _ in 0..2 {
        assert_eq!(create_in_batch(&client, &rules[..2]), [201, 400]);
    }
    assert_eq!(create_in_batch(&client, &rules), [400; 3]);
    client
        .send_request("POST", "/v1/rules", &rules[2])
        .expect_status(400);
    assert_eq!(list_rule_values(&client, "id").len(), 1);
}

#[test]
fn an_empty_scope_is_refused() {
    let fleet = TestFleet::start_sites(&[1]);
    for (path, body) in [
        (
            "/v1/rules",
            build_rule_with("198.18.0.1", "sites", json!([])),
        ),
        (
            "/v1/tokens",
            json!({"name": "shop", "access": "operator", "prefixes": []}),
        ),
    ] {
        let reply = fleet.create_client(0).send_request("POST", path, &body);
        reply.expect_error(400, "invalid_request", "is empty");
    }
}

#[test]
fn a_feed_keeps_every_site_of_a_match_and_an_import_only_adds_to_it() {
    let fleet = TestFleet::start_sites(&[1, 1]);
    let client = fleet.create_client(0);
    let mut rules =
        ["site0", "site1"].map(|site| build_rule_with("198.18.0.1", "sites", json!([site])));
    for expected in [200, 400] {
        client
            .send_request("PUT", "/v1/feeds/bots", &json!({"rules": rules}))
            .expect_status(expected);
        assert_eq!(list_rule_values(&client, "sites"), [json!([0, 1])]);
        rules[0]["mode"] = json!("observe");
    }
    let rules =
        ["198.18.0.2", "198.18.0.3"].map(|address| build_rule_with(address, "feed", json!("bots")));
    for length in [1, 2] {
        let reply = client.send_request(
            "POST",
            "/v1/rules/import",
            &json!({"rules": rules[..length]}),
        );
        assert_eq!(reply.expect_status(201)["rule_count"], 1);
    }
    assert_eq!(list_rule_values(&client, "feed"), ["bots"; 3]);
}

#[test]
fn a_dry_run_gets_the_refusal_of_the_write() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    set_policy_key(&client, "rule_limit", json!(100));
    let rules: Vec<_> = (0..101)
        .map(|host| build_drop_rule(&format!("198.18.0.{host}")))
        .collect();
    let body = json!({"rules": rules, "dry_run": true});
    client
        .send_request("PUT", "/v1/feeds/bots", &body)
        .expect_status(409);
    let token = json!({"name": "shop", "access": "operator", "prefixes": ["198.18.1.0/24"]});
    let token = client
        .send_request("POST", "/v1/tokens", &token)
        .expect_status(201);
    let confined = client.with_token(token["token"].as_str().unwrap());
    confined
        .send_request("POST", "/v1/rules/import", &body)
        .expect_status(401);
    let saved_policy = client.get_json("/v1/policy");
    for (threshold_pps, expected) in [(100, 400), (2_000_000, 200)] {
        let mut policy = saved_policy.clone();
        policy["threshold_pps"] = json!(threshold_pps);
        client
            .send_request("PUT", "/v1/policy?dry_run=true", &policy)
            .expect_status(expected);
    }
    assert_eq!(client.get_json("/v1/policy"), saved_policy);
}

#[test]
fn a_stale_agent_skips_no_check_of_the_current_policy() {
    let mut fleet = TestFleet::start_sites(&[1, 1]);
    fleet.stop_agent(1);
    let policy = json!({"protected_prefixes": ["192.0.2.0/24"], "mode": "observe"});
    fleet
        .create_client(0)
        .send_request("PUT", "/v1/policy", &policy)
        .expect_status(200);
    fleet.stop_replica();
    fleet.restart_agent(1);
    let requests = [
        (
            "PUT",
            "/v1/policy",
            json!({"protected_prefixes": ["192.0.2.0/24"]}),
            "has no mode",
        ),
        (
            "POST",
            "/v1/rules",
            build_drop_rule("192.0.2.0/24"),
            "confirm_broad",
        ),
    ];
    let threads = requests.map(|(method, path, body, expected)| {
        let client = fleet.create_client(1);
        std::thread::spawn(move || {
            client
                .send_request(method, path, &body)
                .expect_error(400, "invalid_request", expected);
        })
    });
    std::thread::sleep(std::time::Duration::from_millis(200));
    fleet.start_replica();
    for thread in threads {
        thread.join().unwrap();
    }
}

#[test]
fn a_withdrawal_honors_if_match() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let path = client.create_rule(&build_drop_rule("198.18.0.1"));
    let reply = client.send_request("PUT", &path, &build_drop_rule("198.18.0.2"));
    reply.expect_status(200);
    for (tag, expected) in [("\"1\"", 412), ("\"2\"", 200)] {
        let reply = client
            .with_header("if-match", tag)
            .send_request("DELETE", &path, "");
        reply.expect_status(expected);
    }
}
