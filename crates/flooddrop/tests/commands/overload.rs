//! Commands against an agent whose ordinary connections are all busy.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::Fleet;

/// The longest wait that the API allows.
const POLL_TIMEOUT: Duration = Duration::from_secs(30);

#[test]
fn a_rule_is_withdrawn_while_long_polls_hold_every_ordinary_connection() {
    let fleet = Fleet::start();
    let manifest: Value =
        flooddrop_config::read_json_file(&fleet.0.directory.path().join("fleet.json")).unwrap();
    let [url, server, token] = ["/nodes/0/api_url", "/nodes/0/name", "/token"]
        .map(|pointer| manifest.pointer(pointer).unwrap().as_str().unwrap());
    let add = format!("rule add 192.0.2.1 --server {server}");
    let id = fleet.get_json(&add)["id"].take();
    let withdraw = format!("rule withdraw {} --server {server}", id.as_str().unwrap());
    for _ in 0..5 {
        let status: Value = fleet.0.fetch_json(0, "GET /v1/status", "").unwrap();
        let list_events = format!("GET /v1/events?after={}", status["last_event_sequence"]);
        let request = format!(
            "{list_events}&wait_ms={} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n",
            POLL_TIMEOUT.as_millis()
        );
        let start_time = Instant::now();
        let polls = occupy_connections(url.trim_start_matches("http://"), &request);
        let output = fleet.run_command(&add);
        if polls.is_some()
            && !output.status.success()
            && String::from_utf8_lossy(&output.stderr).contains("overloaded")
        {
            assert_eq!(fleet.get_json(&withdraw)["id"], id);
            return;
        }
        // The attempt is repeated only if the polls were ended by their timeout or a foreign event.
        drop(polls);
        let page: Value = fleet.0.fetch_json(0, &list_events, "").unwrap();
        let first_type = &page["events"][0]["type"];
        assert!(
            start_time.elapsed() >= POLL_TIMEOUT
                || first_type.is_string() && first_type != "create",
            "{output:?} {page}"
        );
    }
    panic!("the long polls ended early in every attempt");
}

/// Opens long polls until the last one is refused. Returns `None` if one is answered instead.
///
/// A starved agent evicts connections whose request it has not read within 1 s, so no fixed number
/// of polls guarantees that the last one gets a reserved connection.
fn occupy_connections(address: &str, request: &str) -> Option<Vec<TcpStream>> {
    let start_poll = || {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(request.as_bytes()).ok().map(|()| stream)
    };
    let mut new_polls = std::iter::repeat_with(start_poll).flatten();
    let mut polls: Vec<_> = new_polls.by_ref().take(699).collect();
    for mut poll in new_polls {
        poll.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
        let mut status_line = [0; 12];
        if poll.read_exact(&mut status_line).is_ok() {
            return (&status_line == b"HTTP/1.1 429").then_some(polls);
        }
        polls.push(poll);
    }
    None
}
