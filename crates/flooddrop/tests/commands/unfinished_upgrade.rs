//! Commands against a mock of an agent of 0.2.0, or of one whose log is at feature level 2.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;

use serde_json::{Value, json};

use crate::build_command;

/// Returns the path and the body of the request.
fn read_request(stream: &TcpStream) -> (String, Value) {
    let mut reader = BufReader::new(stream);
    let lines = reader
        .by_ref()
        .lines()
        .map(|line| line.unwrap().to_lowercase());
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let length = head
        .iter()
        .find_map(|line| line.strip_prefix("content-length: "));
    let body = length.map_or(Value::Null, |length| {
        serde_json::from_reader(reader.take(length.parse().unwrap())).unwrap()
    });
    (head[0].split([' ', '?']).nth(1).unwrap().to_owned(), body)
}

/// Returns the URL of an agent that answers each path and body with `build_reply`.
fn start_mock_agent(build_reply: impl Fn(&str, Value) -> (u16, Value) + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map(Result::unwrap) {
            let (path, body) = read_request(&stream);
            let (status, reply) = build_reply(&path, body);
            write!(
                stream,
                "HTTP/1.1 {status} \r\nConnection: close\r\n\r\n{reply}"
            )
            .unwrap();
        }
    });
    url
}

fn build_refusal(message: &str) -> (u16, Value) {
    (400, json!({"error": "invalid_request", "message": message}))
}

#[test]
fn token_creation_and_rule_update_work_with_an_agent_of_the_previous_release() {
    let url = start_mock_agent(|_, body| {
        let mut new_keys = ["prefixes", "keep_expiry", "confirm_mapped"].into_iter();
        if let Some(key) = new_keys.find(|key| body.get(key).is_some()) {
            return build_refusal(&format!("unknown field `{key}`"));
        }
        if body.is_object() && !body["ttl_s"].is_number() {
            return build_refusal("the request has lost its ttl_s");
        }
        let reply = json!({
            "token": "secret", "id": "g1", "version": 1, "action": "drop",
            "match": {"src_addr": "::ffff:192.0.2.1"}, "expires_at_unix_ms": 9_000_000_000_000_u64,
        });
        (200, reply)
    });
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("token"), "token").unwrap();
    for command in ["token create alice", "rule update g1 --mode observe"] {
        let arguments = format!("{command} --api-url {url} --token-file token");
        crate::expect_success(
            build_command(directory.path(), &arguments)
                .output()
                .unwrap(),
        );
    }
}

#[test]
fn an_export_restores_a_feed_at_level_2_unless_that_would_withdraw_a_rule() {
    let (sender, saved_paths) = mpsc::channel();
    let url = start_mock_agent(move |path, body| {
        if body.to_string().contains("\"feed\"") {
            return build_refusal("an import into feeds needs feature level 3");
        }
        if body["dry_run"] != true {
            sender.send(path.to_owned()).unwrap();
        }
        // Only the feed `edited` exists.
        let changes =
            json!({"added": 1, "updated": 0, "removed": u8::from(path.ends_with("edited"))});
        (
            200,
            json!({"rule_count": 1, "free_rule_count": 2, "revision": 1, "changes": changes}),
        )
    });
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("token"), "token").unwrap();
    for (feeds, expected) in [
        (
            &["bots", "partners"][..],
            &["/v1/feeds/partners", "/v1/rules/import", "/v1/feeds/bots"][..],
        ),
        (&["bots", "scanners"], &[]),
        (&["edited"], &[]),
    ] {
        let rules = feeds.iter().map(|&feed| {
            let action = if feed == "partners" { "allow" } else { "drop" };
            json!({"action": action, "match": {"src_addr": "192.0.2.1"}, "feed": feed})
        });
        let rules: Value = rules
            .chain([json!({"match": {"src_addr": "192.0.2.2"}})])
            .collect();
        std::fs::write(directory.path().join("export"), rules.to_string()).unwrap();
        let arguments = format!("rule import export --api-url {url} --token-file token");
        let output = build_command(directory.path(), &arguments)
            .output()
            .unwrap();
        assert_eq!(output.status.success(), !expected.is_empty(), "{output:?}");
        assert_eq!(saved_paths.try_iter().collect::<Vec<_>>(), expected);
    }
}
