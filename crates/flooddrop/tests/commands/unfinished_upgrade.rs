//! The import of an export, against a mock of an agent whose log is at feature level 2.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;

use serde_json::{Value, json};

use crate::build_command;

/// Answers one request, and reports its path if it saves rules. Only the feed `edited` exists.
fn answer_request(mut stream: &TcpStream, saved_paths: &mpsc::Sender<String>) {
    let mut reader = BufReader::new(stream);
    let lines = reader
        .by_ref()
        .lines()
        .map(|line| line.unwrap().to_lowercase());
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let length = head
        .iter()
        .find_map(|line| line.strip_prefix("content-length: "));
    let body: Value =
        serde_json::from_reader(reader.take(length.unwrap().parse().unwrap())).unwrap();
    let path = head[0].split([' ', '?']).nth(1).unwrap();
    let (status, reply) = if body.to_string().contains("\"feed\"") {
        (
            400,
            json!({"error": "invalid_request", "message": "an import into feeds needs feature level 3"}),
        )
    } else {
        if body["dry_run"] != true {
            saved_paths.send(path.to_owned()).unwrap();
        }
        let changes =
            json!({"added": 1, "updated": 0, "removed": u8::from(path.ends_with("edited"))});
        (
            200,
            json!({"rule_count": 1, "free_rule_count": 2, "revision": 1, "changes": changes}),
        )
    };
    write!(
        stream,
        "HTTP/1.1 {status} \r\nConnection: close\r\n\r\n{reply}"
    )
    .unwrap();
}

#[test]
fn an_export_restores_a_feed_at_level_2_unless_that_would_withdraw_a_rule() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (sender, saved_paths) = mpsc::channel();
    std::thread::spawn(move || {
        for stream in listener.incoming() {
            answer_request(&stream.unwrap(), &sender);
        }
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
