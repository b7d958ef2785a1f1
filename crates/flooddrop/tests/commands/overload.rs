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
        // A starved machine can use up the polls' timeout before the commands have started.
        if start_time.elapsed() > POLL_TIMEOUT / 3 {
            continue;
        }
        if polls.is_some() {
            let output = fleet.run_command(&add);
            if !output.status.success() {
                let message = String::from_utf8_lossy(&output.stderr);
                assert!(message.contains("overloaded"), "{message}");
                assert_eq!(fleet.get_json(&withdraw)["id"], id);
                assert!(
                    start_time.elapsed() < POLL_TIMEOUT,
                    "a command waited for the polls"
                );
                return;
            }
        }
        // Only an event that the command has not caused excuses the end of the polls.
        drop(polls);
        let page: Value = fleet.0.fetch_json(0, &list_events, "").unwrap();
        let first_type = &page["events"][0]["type"];
        assert!(first_type.is_string() && first_type != "create", "{page}");
    }
    panic!("the long polls ended early in every attempt");
}

/// Opens long polls until 512 are waiting and one is refused. Returns `None` if it is answered instead.
///
/// No fixed number suffices: another client's connection, once closed or idle for 1 s, frees a slot.
fn occupy_connections(address: &str, request: &str) -> Option<Vec<TcpStream>> {
    let start_poll = || {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(request.as_bytes()).ok().map(|()| stream)
    };
    let is_waiting = |poll: &TcpStream| {
        poll.set_nonblocking(true).unwrap();
        (poll.peek(&mut [0])).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    };
    let mut new_polls = std::iter::repeat_with(start_poll).flatten();
    let mut polls: Vec<_> = new_polls.by_ref().take(699).collect();
    for mut poll in new_polls.take(16) {
        poll.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
        let mut status_line = [0; 12];
        if poll.read_exact(&mut status_line).is_ok() {
            assert!(matches!(&status_line, b"HTTP/1.1 200" | b"HTTP/1.1 429"));
            if &status_line == b"HTTP/1.1 200" {
                return None;
            }
            // The earlier refusals must have arrived too.
            std::thread::sleep(Duration::from_millis(500));
            if polls.iter().filter(|poll| is_waiting(poll)).count() == 512 {
                return Some(polls);
            }
        }
        polls.push(poll);
    }
    panic!("no poll beyond the ordinary connections was answered");
}
