//! Clients that hold connections or do not read their replies.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::json;

use crate::client::{build_drop_rule, wait_until};
use crate::fleet::TestFleet;

fn start_request(fleet: &TestFleet, path: &str) -> TcpStream {
    let mut stream = TcpStream::connect(fleet.configs[0].node.api_address).unwrap();
    let token = &fleet.provisioned.read_token;
    let request = format!("GET {path} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

fn read_status(mut stream: &TcpStream) -> String {
    let mut start = [0; 12];
    stream.read_exact(&mut start).unwrap();
    String::from_utf8_lossy(&start[9..]).into_owned()
}

fn raise_descriptor_limit() {
    use rustix::process::{Resource, getrlimit, setrlimit};
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
}

#[test]
fn urgent_requests_do_not_wait_for_long_polls_that_hold_every_connection() {
    raise_descriptor_limit();
    let fleet = TestFleet::start_sites(&[1]);
    let rule_path = fleet
        .create_client(0)
        .create_rule(&build_drop_rule("198.18.0.1"));
    let after = &fleet.create_client(0).get_json("/v1/status")["last_event_sequence"];
    let poll_path = format!("/v1/events?after={after}&wait_ms=30000");
    let polls: Vec<_> = (0..700)
        .map(|_| start_request(&fleet, &poll_path))
        .collect();
    assert_eq!(read_status(&polls[699]), "429");

    let client = fleet.create_client(0);
    client.get_json("/healthz");
    let reply = client.send_request("POST", "/v1/rules", &build_drop_rule("198.18.0.2"));
    reply.expect_error(429, "overloaded", "nothing was saved");
    polls[0].set_nonblocking(true).unwrap();
    assert!(polls[0].peek(&mut [0]).is_err(), "the first poll has ended");
    client
        .send_request("PUT", "/v1/overrides/server/all", "")
        .expect_status(200);
    client
        .send_request("DELETE", &rule_path, "")
        .expect_status(200);
}

#[test]
fn unread_listings_are_bounded_and_give_way_to_a_client_that_reads() {
    raise_descriptor_limit();
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let rules: Vec<_> = (0..10_000)
        .map(|index| build_drop_rule(&format!("10.0.{}.{}", index / 256, index % 256)))
        .collect();
    // The reason makes a listing larger than a socket's buffers.
    let path = format!("/v1/rules/import?reason={}", "x".repeat(256));
    client
        .send_request("POST", &path, &json!({"rules": rules}))
        .expect_status(201);
    let streams: Vec<_> = (0..150)
        .map(|_| start_request(&fleet, "/v1/rules?limit=10000"))
        .collect();
    let statuses: Vec<_> = streams.iter().map(read_status).collect();
    assert!(statuses.iter().any(|status| status == "429"));
    let page = client.get_json("/v1/rules?limit=10000");
    assert_eq!(page["rules"].as_array().unwrap().len(), 10_000);
}

/// Starts a request whose body never arrives.
fn start_stalled_upload(fleet: &TestFleet, length: usize) -> TcpStream {
    let mut stream = TcpStream::connect(fleet.configs[0].node.api_address).unwrap();
    let token = &fleet.provisioned.read_token;
    let headers = format!("Content-Length: {length}\r\nAuthorization: Bearer {token}");
    write!(stream, "POST /v1/classify HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    stream
}

#[test]
fn stalled_uploads_block_neither_the_policy_nor_another_upload() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let _uploads: Vec<_> = (0..4)
        .map(|_| start_stalled_upload(&fleet, 200_000))
        .collect();
    for (method, path, body) in [
        ("PUT", "/v1/policy", client.get_json("/v1/policy")),
        ("POST", "/v1/classify", json!({"packets": []})),
    ] {
        let body = format!("{body}{}", " ".repeat(200_000));
        client.send_request(method, path, &body).expect_status(200);
    }
}

#[test]
fn slow_requests_take_only_a_part_of_the_reserved_connections() {
    raise_descriptor_limit();
    let fleet = TestFleet::start_sites(&[1]);
    let uploads: Vec<_> = (0..600)
        .map(|_| start_stalled_upload(&fleet, 100))
        .collect();
    wait_until("an upload is refused", || {
        uploads.iter().any(|upload| {
            upload.set_nonblocking(true).unwrap();
            upload.peek(&mut [0; 12]).is_ok_and(|length| length == 12)
                && read_status(upload) == "429"
        })
    });
}
