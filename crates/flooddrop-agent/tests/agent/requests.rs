//! Tokens, TLS, malformed requests and limits.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use ureq::tls::{Certificate, TlsConfig};

use crate::client::{Client, build_drop_rule};
use crate::fleet::TestFleet;

const MAX_BODY_BYTES: usize = 32_000_000;

/// Returns the method, an example path and the description of each documented operation.
fn list_operations(client: &Client) -> Vec<(String, String, serde_json::Value)> {
    let mut operations = Vec::new();
    for (template, methods) in client.get_json("/openapi.json")["paths"]
        .as_object()
        .unwrap()
    {
        let values = [
            ("{id}", "g999"),
            ("{scope}", "server"),
            ("{target}", "all"),
            ("{host}", "999"),
            ("{site}", "0"),
            ("{name}", "example"),
        ];
        let path = values.iter().fold(template.clone(), |path, (name, value)| {
            path.replace(name, value)
        });
        operations.extend(
            methods
                .as_object()
                .unwrap()
                .iter()
                .map(|(method, operation)| {
                    (method.to_uppercase(), path.clone(), operation.clone())
                }),
        );
    }
    operations
}

#[test]
fn every_documented_operation_is_routed_and_checks_its_token() {
    let fleet = TestFleet::start_sites(&[1]);
    let operator = fleet.create_client(0);
    let (anonymous, reader) = (
        Client::new(operator.url.clone()),
        operator.with_token(&fleet.provisioned.read_token),
    );
    let operations = list_operations(&anonymous);
    assert!(operations.len() > 30);
    for (method, path, operation) in operations {
        if operation["security"] == json!([]) {
            assert_eq!(
                anonymous.send_request(&method, &path, "").status,
                200,
                "{path}"
            );
            continue;
        }
        anonymous.send_request(&method, &path, "").expect_error(
            401,
            "unauthorized",
            "Authorization",
        );
        anonymous
            .with_token("wrong")
            .send_request(&method, &path, "")
            .expect_error(401, "unauthorized", "not valid");
        let is_read = method == "GET"
            || [
                "/v1/classify",
                "/v1/explain",
                "/v1/rules/dry-run",
                "/v1/top",
            ]
            .contains(&path.as_str());
        assert_eq!(
            reader.send_request(&method, &path, "").status != 401,
            is_read,
            "{method} {path}"
        );

        let reply = operator.send_request(&method, &path, "");
        assert!(
            operation["responses"][reply.status.to_string()].is_object(),
            "{method} {path} gave {}",
            reply.status
        );
        assert!(
            !String::from_utf8_lossy(&reply.body).contains("/openapi.json"),
            "{method} {path} has no route"
        );
        if path.starts_with("/v1") {
            operator
                .send_request(&method, &format!("{path}?color=red"), "")
                .expect_error(400, "invalid_request", "color");
        }
    }
    anonymous
        .send_request("GET", "/v1/unknown", "")
        .expect_error(401, "unauthorized", "");
    operator
        .send_request("GET", "/v1/unknown", "")
        .expect_error(404, "not_found", "/v1/unknown");
    operator
        .send_request("PATCH", "/v1/rules", "")
        .expect_error(405, "method_not_allowed", "PATCH");
}

#[test]
fn invalid_requests_name_their_cause_without_the_log() {
    let mut fleet = TestFleet::provision_sites(&[1]);
    fleet.restart_agent(0);
    let client = fleet.create_client(0);
    for (changes, expected_text) in [
        (json!({"priority": 1}), "priority"),
        (json!({"action": "reject"}), "reject"),
        (json!({"action": "rate_limit"}), "needs pps"),
        (json!({"action": "rate_limit", "pps": 0}), "pps"),
        (json!({"pps": 5}), "only to action rate_limit"),
        (json!({"ttl_s": 0}), "ttl_s"),
        (json!({"ttl_s": -1}), "ttl_s"),
        (json!({"ttl_s": 1e300}), "ttl_s"),
        (json!({"match": {}}), "confirm_broad"),
        (
            json!({"action": "allow", "match": {"src_addr": "10.0.0.0/7"}}),
            "confirm_broad",
        ),
        (json!({"match": {"dst_addr": "2000::/15"}}), "confirm_broad"),
        (
            json!({"match": {"dst_addr": "198.18.0.1", "vlan": 1}}),
            "vlan",
        ),
        (json!({"match": {"dst_addr": "198.18.0.1/33"}}), "dst_addr"),
        (
            json!({"match": {"dst_addr": "198.18.0.1", "dst_port": 65_536}}),
            "dst_port",
        ),
    ] {
        let mut rule = build_drop_rule("198.18.0.1");
        rule.as_object_mut()
            .unwrap()
            .extend(changes.as_object().unwrap().clone());
        client
            .send_request("POST", "/v1/rules", &rule)
            .expect_error(400, "invalid_request", expected_text);
    }
    let nested = format!(r#"{{"packets": [{{"ttl": {}"#, "[".repeat(100_000));
    let operations =
        json!({"operations": vec![json!({"operation": "withdraw", "id": "g1"}); 10_001]})
            .to_string();
    for (method, path, body, expected_text) in [
        ("POST", "/v1/rules", "", "EOF"),
        (
            "POST",
            "/v1/rules",
            r#"{"action": "drop", "action": "allow"}"#,
            "duplicate",
        ),
        ("POST", "/v1/rules/batch", &operations, "limit of 10000"),
        ("POST", "/v1/classify", r#"{"packets": []} x"#, "trailing"),
        (
            "POST",
            "/v1/classify",
            r#"{"packets": [{}, {"dst_port": "1-2"}]}"#,
            "packets[1]",
        ),
        ("POST", "/v1/classify", &nested, "packets[0]"),
        ("PUT", "/v1/policy", "[]", "JSON object"),
        (
            "PUT",
            "/v1/policy",
            r#"{"protected_prefixes": [], "threshold_pps": 0}"#,
            "threshold_pps",
        ),
        ("GET", "/v1/rules?limit=0", "", "limit"),
        ("GET", "/v1/rules?cursor=x", "", "cursor"),
        ("GET", "/v1/events?after=-1", "", "after"),
    ] {
        client
            .send_request(method, path, body)
            .expect_error(400, "invalid_request", expected_text);
    }
    client
        .send_request("DELETE", "/v1/rules/no-such-rule", "")
        .expect_error(404, "not_found", "no-such-rule");
    client
        .send_request("GET", "/v1/policy", "")
        .expect_error(503, "unavailable", "policy");
    client
        .send_request("GET", "/readyz", "")
        .expect_error(503, "unavailable", "");
}

#[test]
fn mutated_bodies_are_accepted_or_refused_as_invalid() {
    let fleet = TestFleet::start_sites(&[1]);
    let (client, mut random) = (fleet.create_client(0), SmallRng::seed_from_u64(1));
    let fields = json!({"dst_addr": "2001:db8::1", "protocol": "tcp", "dst_port": 443, "tcp_flags": "S", "length": "40"});
    let requests = [
        (
            "/v1/rules/dry-run",
            json!({"action": "rate_limit", "pps": 1e3, "ttl_s": 0.5, "match": fields}),
        ),
        ("/v1/classify", json!({"packets": [fields, {}]})),
    ];
    for _ in 0..1000 {
        let (path, body) = requests.choose(&mut random).unwrap();
        let mut body = body.to_string();
        let start = random.random_range(0..body.len() - 3);
        let replacement = [
            "",
            "0",
            "-",
            "/",
            "é",
            "e999",
            "\\u0000",
            "99999999999999999999",
            "null",
            "[",
            "\"",
        ]
        .choose(&mut random)
        .unwrap();
        body.replace_range(start..start + random.random_range(0..3), replacement);
        assert!(
            matches!(client.send_request("POST", path, &body).status, 200 | 400),
            "{body}"
        );
    }
}

/// Sends the whole request before reading, as most clients do, and returns the whole reply.
fn send_raw_request(fleet: &TestFleet, token: &str, framing_header: &str, body: &str) -> String {
    let mut stream = TcpStream::connect(fleet.configs[0].node.api_address).unwrap();
    let head = format!(
        "POST /v1/rules HTTP/1.1\r\nHost: test\r\nConnection: close\r\nAuthorization: Bearer {token}\r\n{framing_header}\r\n\r\n"
    );
    stream.write_all((head + body).as_bytes()).unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).unwrap();
    reply
}

#[test]
fn only_a_feed_may_have_a_body_of_a_million_rules() {
    const MAX_FEED_BODY_BYTES: usize = 128_000_000;
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let list = json!({"rules": [build_drop_rule("198.18.0.1")]}).to_string();
    let body = " ".repeat(MAX_FEED_BODY_BYTES + 1 - list.len()) + &list;
    let long_body = &body[body.len() - MAX_BODY_BYTES - 1..];
    for (method, path, body, status) in [
        ("PUT", "/v1/feeds/bots", long_body, 200),
        ("PUT", "/v1/feeds/bots", &body, 413),
        ("POST", "/v1/rules/import", long_body, 413),
    ] {
        assert_eq!(
            client.send_request(method, path, body).status,
            status,
            "{path}"
        );
    }
}

#[test]
fn refusal_of_a_long_body_reaches_a_client_that_is_still_sending() {
    let fleet = TestFleet::start_sites(&[1]);
    let (token, read_token) = (&fleet.provisioned.token, &fleet.provisioned.read_token);
    let rule = build_drop_rule("198.18.0.1").to_string();
    let body = " ".repeat(MAX_BODY_BYTES + 1 - rule.len()) + &rule;
    let send_with_length = |token: &str, body: &str| {
        send_raw_request(
            &fleet,
            token,
            &format!("Content-Length: {}", body.len()),
            body,
        )
    };
    assert!(send_with_length(token, &body[1..]).starts_with("HTTP/1.1 201"));
    assert!(send_with_length("wrong", &body[1..]).starts_with("HTTP/1.1 401"));
    assert!(send_with_length(read_token, &body[1..]).starts_with("HTTP/1.1 401"));
    let chunks = format!("{:x}\r\n{body}\r\n", body.len()).repeat(2) + "0\r\n\r\n";
    for reply in [
        send_with_length(token, &body),
        send_raw_request(&fleet, token, "Transfer-Encoding: chunked", &chunks),
    ] {
        assert!(
            reply.starts_with("HTTP/1.1 413") && reply.contains(r#""error":"too_large""#),
            "{reply}"
        );
    }
}

#[test]
fn api_outside_loopback_is_served_only_with_tls() {
    let mut fleet = TestFleet::provision_sites(&[1]);
    let api_address = TcpListener::bind((Ipv4Addr::UNSPECIFIED, 0))
        .unwrap()
        .local_addr()
        .unwrap();
    fleet.configs[0].node.api_address = api_address;
    fleet.restart_agent(0);
    let host = format!(
        "{}:{}",
        fleet.configs[0].node.peer_address.ip(),
        api_address.port()
    );
    let mut client = Client::new(format!("https://{host}")).with_token(&fleet.provisioned.token);
    client
        .http
        .get(format!("http://{host}/healthz"))
        .call()
        .unwrap_err();

    let authority =
        Certificate::from_pem(&std::fs::read(fleet.directory.path().join("ca.pem")).unwrap())
            .unwrap();
    #[expect(deprecated, reason = "the provider that the nodes use")]
    let provider = rustls::crypto::ring::default_provider();
    let tls_config = TlsConfig::builder()
        .root_certs([authority].into())
        .unversioned_rustls_crypto_provider(provider.into())
        .build();
    client.http = ureq::Agent::config_builder()
        .proxy(None)
        .tls_config(tls_config)
        .build()
        .new_agent();
    assert_eq!(client.get_json("/v1/status")["name"], "site0-server0");
}
