//! `top` and captures, of frames and headers that workers classify in memory.

use std::io::Write;
use std::net::{TcpStream, UdpSocket};
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use flooddrop_config::{Credentials, TokenHashes};
use flooddrop_core::frame::{LinkType, build_ethernet};
use flooddrop_core::{Match, PacketHeader, Verdict};
use flooddrop_ingest::capture::visit_frames;
use flooddrop_ingest::sflow::encode_frames;
use serde_json::{Value, json};

use crate::client::{Client, Reply, build_drop_rule, collect_values, create_token, wait_until};
use crate::fleet::TestFleet;

const UDP_PAYLOAD_OFFSET: usize = 42;

fn parse_header(fields: &str) -> PacketHeader {
    let matcher: Match = format!("protocol=udp length=100 {fields}").parse().unwrap();
    PacketHeader::try_from(&matcher).unwrap()
}

/// Returns a frame whose payload is `byte`, repeated.
fn build_frame(fields: &str, byte: u8) -> Vec<u8> {
    let mut frame = Vec::new();
    let length = build_ethernet(&parse_header(fields), &mut frame);
    frame.truncate(UDP_PAYLOAD_OFFSET);
    frame.resize(length, byte);
    frame
}

/// Calls `send_batch` 100 times per second, and catches up after a delay, until the result is dropped.
fn start_sender(mut send_batch: impl FnMut() + Send + 'static) -> mpsc::Sender<()> {
    let (guard, stop_signal) = mpsc::channel();
    std::thread::spawn(move || {
        let start_time = Instant::now();
        for index in 0..6000 {
            let delay = (start_time + Duration::from_millis(10 * index)) - Instant::now();
            if stop_signal.recv_timeout(delay) == Err(mpsc::RecvTimeoutError::Disconnected) {
                return;
            }
            send_batch();
        }
    });
    guard
}

/// The agent at `index` receives each of `frames` 100 times per second.
fn send_frames(fleet: &TestFleet, index: usize, frames: Vec<Vec<u8>>) -> mpsc::Sender<()> {
    let mut worker = fleet.agents[index].as_ref().unwrap().create_worker("queue");
    let mut verdicts = vec![Verdict::Pass; frames.len()];
    start_sender(move || worker.classify_frames(LinkType::Ethernet, &frames, &mut verdicts))
}

fn request_top(client: &Client, body: &Value) -> Reply {
    client.send_request("POST", "/v1/top", body)
}

fn request_capture(client: &Client, body: &Value) -> Reply {
    client.send_request("POST", "/v1/captures?user=alice&reason=ticket+42", body)
}

fn read_frames(reply: &Reply) -> Vec<Vec<u8>> {
    assert_eq!(
        reply.status,
        200,
        "{}",
        String::from_utf8_lossy(&reply.body)
    );
    let mut frames = Vec::new();
    let result = visit_frames(&reply.body[..], Path::new("reply"), |frame| {
        frames.push(frame.bytes.to_vec());
        Ok(())
    });
    result.unwrap();
    frames
}

#[track_caller]
fn assert_rate(actual: &Value, expected: f64) {
    let error = (actual.as_f64().unwrap() - expected).abs();
    assert!(error <= 0.2 * expected, "{actual}, expected {expected}");
}

#[test]
fn payload_selects_packets_for_top_a_dry_run_and_a_rule() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let mut frames = vec![build_frame("dst_addr=198.18.0.1", 7); 10];
    frames.extend(vec![build_frame("dst_addr=198.18.0.1", 8); 30]);
    let _sender = send_frames(&fleet, 0, frames);
    let matcher = json!({"dst_addr": "198.18.0.1", "payload": "56:07"});
    let (rule, top) = (
        json!({"action": "drop", "match": matcher}),
        json!({"match": matcher}),
    );
    let reader = create_token(&client, &json!({"name": "reader", "access": "read_only"}));
    request_top(&reader, &top).expect_error(401, "unauthorized", "matching payload");
    let request_dry_run = |client: &Client| client.send_request("POST", "/v1/rules/dry-run", &rule);
    request_dry_run(&reader).expect_error(401, "unauthorized", "payload");
    wait_until("a dry run measures a quarter of the frames", || {
        let estimate = request_dry_run(&client).expect_status(200);
        (800..1200).contains(&estimate["newly_matched_pps"].as_u64().unwrap())
    });
    client.create_rule(&rule);
    wait_until("only that quarter is dropped", || {
        let total = request_top(&client, &json!({})).expect_status(200)["total"].take();
        let [pps, dropped_pps] = ["pps", "dropped_pps"].map(|key| total[key].as_f64().unwrap());
        (dropped_pps / pps - 0.25).abs() < 0.01
    });
    let total = request_top(&client, &top).expect_status(200)["total"].take();
    assert!(
        total["pps"] != 0 && total["pps"] == total["dropped_pps"],
        "{total}"
    );
    let packets =
        ["55:0007", "56:08"].map(|bytes| json!({"dst_addr": "198.18.0.1", "payload": bytes}));
    let reply = client.send_request("POST", "/v1/classify", &json!({"packets": packets}));
    assert_eq!(
        reply.expect_status(200)["verdicts"],
        json!(["drop", "pass"])
    );
}

#[test]
fn top_has_the_rates_of_a_server_a_site_and_the_fleet() {
    let fleet = TestFleet::start_sites(&[2, 1]);
    let client = fleet.create_client(0);
    client.create_rule(&build_drop_rule("198.18.0.1"));
    client.create_rule(&json!({"action": "allow", "match": {"src_addr": "192.0.2.9"}}));
    wait_until("every server has the rules", || {
        (0..3).all(|index| fleet.create_client(index).get_json("/v1/status")["rule_count"] == 2)
    });
    // The flood is above a tap's rate, so it is sampled.
    let mut frames = vec![build_frame("dst_addr=198.18.0.1 dst_port=7", 0); 400];
    frames.extend(vec![
        build_frame("dst_addr=198.18.0.2 src_addr=192.0.2.9", 0);
        100
    ]);
    let _senders = [0, 1, 2].map(|index| send_frames(&fleet, index, frames.clone()));
    std::thread::scope(|scope| {
        for (mut body, server_count) in [
            (json!({}), 1),
            (json!({"site": "site0"}), 2),
            (json!({"site": "1"}), 1),
            (json!({"all_sites": true}), 3),
        ] {
            (body["by"], body["duration_ms"]) = (json!(["dst_addr"]), 5000.into());
            let client = &client;
            scope.spawn(move || {
                let reply = request_top(client, &body).expect_status(200);
                assert_eq!(reply["server_count"], server_count, "{reply}");
                assert_eq!(reply["warnings"], json!([]));
                let keys = [
                    json!({"dst_addr": "198.18.0.1"}),
                    json!({"dst_addr": "198.18.0.2"}),
                ];
                assert_eq!(collect_values(&reply["rows"], "key"), keys);
                let (rows, factor) = (&reply["rows"], f64::from(server_count));
                assert_rate(&rows[0]["pps"], 40_000.0 * factor);
                assert_rate(&rows[0]["bps"], 32e6 * factor);
                assert_eq!(rows[0]["dropped_pps"], rows[0]["pps"]);
                assert_rate(&rows[1]["pps"], 10_000.0 * factor);
                assert_eq!(rows[1]["dropped_pps"], 0);
                assert_rate(&reply["total"]["pps"], 50_000.0 * factor);
            });
        }
    });
}

#[test]
fn sites_and_servers_that_do_not_answer_are_named() {
    let mut fleet = TestFleet::start_sites(&[1, 2, 1, 1]);
    (2..5).for_each(|index| fleet.stop_agent(index));
    // Like a paused agent, it completes the TCP handshake and nothing more.
    let address = fleet.configs[4].node.get_endpoint().address;
    let _listener = std::net::TcpListener::bind(address).unwrap();
    let client = fleet.create_client(0);
    let reply = request_top(&client, &json!({"all_sites": true})).expect_status(200);
    assert_eq!(reply["unreachable_sites"], json!(["site2", "site3"]));
    assert_eq!(reply["incomplete_sites"], json!(["site1"]));
    assert_eq!(
        collect_values(&reply["missing_servers"], "name"),
        ["site1-server1"]
    );
    assert_eq!(reply["server_count"], 2);
    for send_request in [request_top, request_capture] {
        send_request(&client, &json!({"site": "site2"})).expect_error(503, "unavailable", "site2");
    }
    let reply = request_capture(&client, &json!({"site": "site1", "duration_ms": 100}));
    assert!(read_frames(&reply).is_empty());
    let history = client.get_json("/v1/history?category=policy").to_string();
    assert!(history.contains("capture at site site1") && !history.contains("site2"));
    let text = String::from_utf8_lossy(&reply.body);
    assert!(
        text.contains("No answer from server site1-server1"),
        "{text}"
    );
}

#[test]
fn capture_has_the_bytes_of_each_server_and_is_in_each_history() {
    let fleet = TestFleet::start_sites(&[2, 2]);
    let client = fleet.create_client(0);
    let build_frames = |byte| ["dst_port=7", "dst_port=8"].map(|port| build_frame(port, byte));
    let _senders =
        [0, 1, 2, 3].map(|index| send_frames(&fleet, index.into(), build_frames(index).into()));
    for (mut body, server_indices) in [
        (json!({}), 0..1),
        (json!({"site": "site1"}), 2..4),
        (json!({"all_sites": true}), 0..4),
    ] {
        (body["match"], body["count"]) = (json!({"dst_port": 8}), 200.into());
        let mut frames = read_frames(&request_capture(&client, &body));
        assert_eq!(frames.len(), 200);
        frames.sort();
        frames.dedup();
        let expected: Vec<_> = server_indices
            .map(|it| build_frame("dst_port=8", it))
            .collect();
        assert_eq!(frames, expected);
    }
    for (index, expected_count) in [3, 3, 2, 2].into_iter().enumerate() {
        wait_until("the history has each capture once", || {
            let page = fleet
                .create_client(index)
                .get_json("/v1/history?category=policy");
            let entries = page["entries"].as_array().unwrap().iter();
            let captures: Vec<_> = entries.filter(|it| it["type"] == "capture").collect();
            assert!(captures.iter().all(|entry| {
                let message = entry["message"].as_str().unwrap();
                entry["author"]["reason"] == "ticket 42" && message.contains("dst_port=8")
            }));
            captures.len() == expected_count
        });
    }
}

#[test]
fn source_with_only_headers_has_rates_but_no_bytes() {
    let fleet = TestFleet::start_sites(&[1]);
    let (client, mut worker) = (fleet.create_client(0), fleet.create_worker());
    let header = parse_header("dst_addr=198.18.0.1 dst_port=53");
    let _sender = start_sender(move || worker.classify(&[header], &mut [Verdict::Pass]));
    let reply = request_top(&client, &json!({"duration_ms": 3000})).expect_status(200);
    let key = json!({"dst_addr": "198.18.0.1", "protocol": "udp", "dst_port": 53});
    assert_eq!(collect_values(&reply["rows"], "key"), [key]);
    assert_rate(&reply["rows"][0]["pps"], 100_000.0);
    let top = request_top(&client, &json!({"by": ["dns_name"]}));
    let capture = request_capture(&client, &json!({"duration_ms": 1000}));
    assert!(top.expect_status(200)["rows"] == json!([]) && read_frames(&capture).is_empty());
    for reply in [top, capture] {
        assert!(String::from_utf8_lossy(&reply.body).contains("their source has only headers"));
    }
}

#[test]
fn local_exporter_adds_only_the_traffic_that_the_data_plane_lacks() {
    let fleet = TestFleet::start_sites(&[1]);
    let frames = ["198.18.0.1", "198.18.0.2"].map(|it| build_frame(&format!("dst_addr={it}"), 0));
    let _worker = send_frames(&fleet, 0, vec![frames[0].clone(); 20]);
    let (socket, mut sequence_number) = (UdpSocket::bind("127.0.0.1:0").unwrap(), 0);
    let address = fleet.configs[0].agent.sflow_address;
    let _exporter = start_sender(move || {
        sequence_number += 1;
        let datagram = encode_frames(address.ip(), sequence_number, 20, &frames);
        drop(socket.send_to(&datagram, address));
    });
    let body = json!({"by": ["dst_addr"], "duration_ms": 4000});
    let reply = request_top(&fleet.create_client(0), &body).expect_status(200);
    for index in 0..2 {
        assert_rate(&reply["rows"][index]["pps"], 2000.0);
    }
}

/// An exporter reports each of `frames` at 1 in 1,000 to the first agent, every `period_ticks` times 10 ms.
fn export_frames(fleet: &TestFleet, period_ticks: u32, frames: Vec<Vec<u8>>) -> mpsc::Sender<()> {
    let (socket, mut tick) = (UdpSocket::bind("127.0.0.1:0").unwrap(), 0);
    let address = fleet.configs[0].agent.sflow_address;
    start_sender(move || {
        if tick % period_ticks == 0 {
            let datagram = encode_frames(address.ip(), tick / period_ticks + 1, 1000, &frames);
            drop(socket.send_to(&datagram, address));
        }
        tick += 1;
    })
}

#[test]
fn rates_do_not_depend_on_the_intervals_of_exporters() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let _exporters = [(70, 7), (10, 1)].map(|(period_ticks, count)| {
        let frame = build_frame(&format!("dst_port={period_ticks}"), 0);
        export_frames(&fleet, period_ticks, vec![frame; count])
    });
    for duration_ms in [1000, 200] {
        let body = json!({"by": ["dst_port"], "duration_ms": duration_ms});
        let replies = [(); 5].map(|()| request_top(&client, &body).expect_status(200));
        for port in [70, 10] {
            let mut rates = replies.each_ref().map(|reply| {
                let mut rows = reply["rows"].as_array().unwrap().iter();
                let row = rows.find(|row| row["key"]["dst_port"] == port);
                row.map_or(0, |row| row["pps"].as_u64().unwrap())
            });
            // The median ignores a measurement in which a thread was late.
            rates.sort_unstable();
            assert_rate(&rates[2].into(), 10_000.0);
        }
    }
}

#[test]
fn names_that_an_exporter_cut_off_cause_a_warning() {
    let fleet = TestFleet::start_sites(&[1]);
    let build_section =
        |fields, message: &[u8]| [&build_frame(fields, 0)[..UDP_PAYLOAD_OFFSET], message].concat();
    let message = b"\0\0\0\0\0\x01\0\0\0\0\0\0\x04bank\x07example\0\0\x01\0\x01";
    let sections = vec![
        build_section("dst_addr=198.18.0.1 dst_port=53", &message[..20]),
        build_section("dst_addr=198.18.0.2 dst_port=53", message),
        build_section("dst_addr=198.18.0.2 dst_port=443", &[0xff; 20]),
    ];
    let _exporter = export_frames(&fleet, 1, sections);
    for (address, row_count, has_warning) in [("198.18.0.1", 0, true), ("198.18.0.2", 1, false)] {
        let body = json!({"match": {"dst_addr": address}, "by": ["dns_name"]});
        let reply = request_top(&fleet.create_client(0), &body).expect_status(200);
        assert_eq!(reply["rows"].as_array().unwrap().len(), row_count);
        let warnings = reply["warnings"].to_string();
        assert_eq!(warnings.contains("cut off"), has_warning, "{reply}");
    }
}

#[test]
fn name_inside_a_tunnel_is_read_with_the_inner_header() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let mut policy = client.get_json("/v1/policy");
    policy["tunnel_sources"] = json!(["192.0.2.9"]);
    client
        .send_request("PUT", "/v1/policy", &policy)
        .expect_status(200);
    let mut inner = build_frame("dst_addr=198.18.0.1 dst_port=53", 0);
    let message = b"\0\0\0\0\0\x01\0\0\0\0\0\0\x04bank\x07example\0";
    inner[UDP_PAYLOAD_OFFSET..][..message.len()].copy_from_slice(message);
    let outer: Match = "src_addr=192.0.2.9 dst_addr=198.19.0.1 protocol=4 length=120"
        .parse()
        .unwrap();
    let mut frame = Vec::new();
    build_ethernet(&PacketHeader::try_from(&outer).unwrap(), &mut frame);
    let _sender = send_frames(&fleet, 0, vec![[&frame[..34], &inner[14..]].concat()]);
    let body = json!({"match": {"dst_port": 53}, "by": ["dst_addr", "dns_name"]});
    let reply = request_top(&client, &body).expect_status(200);
    let key = json!({"dst_addr": "198.18.0.1", "dns_name": "bank.example"});
    assert_eq!(collect_values(&reply["rows"], "key"), [key]);
}

#[test]
fn payloads_and_names_need_an_operator_and_a_customer_sees_only_its_traffic() {
    let mut fleet = TestFleet::start_sites(&[1, 2]);
    let operator = fleet.create_client(0);
    let prefixes = ["198.18.0.0/28", "198.18.0.128/28"];
    let [viewer, customer] = [
        json!({"name": "viewer", "access": "read_only"}),
        json!({"name": "shop", "access": "operator", "prefixes": prefixes}),
    ]
    .map(|body| create_token(&operator, &body));
    fleet.stop_agent(2);
    let frames = ["198.18.0.1", "198.18.0.77", "198.19.0.1"]
        .map(|address| build_frame(&format!("dst_addr={address}"), 0));
    let _senders = [0, 1].map(|index| send_frames(&fleet, index, frames.to_vec()));
    for client in [&viewer, &customer] {
        let body = json!({"match": {"dst_addr": "198.18.0.1"}});
        request_capture(client, &body).expect_status(401);
        for name in ["dns_name", "payload_prefix"] {
            let reply = request_top(client, &json!({"by": ["ttl", name]}));
            reply.expect_error(401, "unauthorized", name);
        }
    }
    request_top(&operator, &json!({"by": ["payload_prefix"]})).expect_status(200);
    let reply = request_top(&viewer, &json!({})).expect_status(200);
    assert_eq!(reply["rows"].as_array().unwrap().len(), 3);
    for matcher in [json!({}), json!({"dst_addr": "198.18.0.0/15"})] {
        let body = json!({"match": matcher, "by": ["dst_addr"], "all_sites": true});
        let reply = request_top(&customer, &body).expect_status(200);
        assert_eq!(
            collect_values(&reply["rows"], "key"),
            [json!({"dst_addr": "198.18.0.1"})]
        );
        assert_eq!(reply["total"]["pps"], reply["rows"][0]["pps"]);
        assert_eq!(reply["incomplete_sites"], json!(["site1"]));
        assert!(reply["server_count"].is_null() && !reply.to_string().contains("-server"));
    }
    request_top(&customer, &json!({"match": {"dst_addr": "198.18.0.77"}})).expect_status(401);
}

#[test]
fn capture_ends_when_its_token_is_revoked() {
    let fleet = TestFleet::start_sites(&[1]);
    let operator = fleet.create_client(0);
    let client = create_token(&operator, &json!({"name": "bob", "access": "operator"}));
    let _sender = send_frames(&fleet, 0, vec![build_frame("dst_port=7", 0)]);
    let capture =
        std::thread::spawn(move || request_capture(&client, &json!({"duration_ms": 20_000})));
    wait_until("the capture has started", || {
        let history = operator.get_json("/v1/history?category=policy");
        history.to_string().contains("started a capture")
    });
    let reply = operator.send_request("DELETE", "/v1/tokens/bob", "");
    reply.expect_status(200);
    let reply = capture.join().unwrap();
    assert!(read_frames(&reply).len() < 1500);
    assert!(String::from_utf8_lossy(&reply.body).contains("its token was revoked"));
}

#[test]
fn bad_requests_are_refused_by_name() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    for (body, expected) in [
        (json!({"by": ["dst_host"]}), "dst_host"),
        (json!({"by": []}), "length of by"),
        (json!({"by": ["ttl", "ttl"]}), "ttl twice"),
        (json!({"limit": 201}), "limit is 201"),
        (json!({"duration_ms": 10_001}), "duration"),
        (
            json!({"match": {"protocol": "icmp", "dst_port": 1}}),
            "dst_port",
        ),
        (json!({"site": "site0", "all_sites": true}), "all_sites"),
    ] {
        request_top(&client, &body).expect_error(400, "invalid_request", expected);
    }
    for (body, expected) in [
        (json!({"count": 0}), "count is 0"),
        (json!({"count": u64::MAX}), "count is"),
        (json!({"duration_ms": u64::MAX}), "duration"),
        (json!({"by": ["ttl"]}), "by"),
    ] {
        request_capture(&client, &body).expect_error(400, "invalid_request", expected);
    }
    request_top(&client, &json!({"site": "mars"})).expect_error(404, "not_found", "mars");
}

#[test]
fn captures_are_limited_and_end_when_their_clients_leave() {
    let fleet = TestFleet::start_sites(&[1, 1]);
    let body = json!({"site": "site1", "duration_ms": 600_000}).to_string();
    let start_capture = || {
        let url = fleet.configs[0].node.get_api_url();
        let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        let (token, length) = (&fleet.provisioned.token, body.len());
        let head =
            format!("host: agent\r\nauthorization: Bearer {token}\r\ncontent-length: {length}");
        write!(stream, "POST /v1/captures HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();
        // The reply starts once the tap is open.
        stream.peek(&mut [0]).unwrap();
        stream
    };
    let streams = [(); 3].map(|()| start_capture());
    let (client, short) = (fleet.create_client(1), json!({"duration_ms": 100}));
    request_capture(&client, &short).expect_error(429, "overloaded", "too many");
    request_top(&client, &short).expect_status(200);
    drop(streams);
    wait_until("a tap is free", || {
        request_capture(&client, &short).status == 200
    });
}

/// The first agent accepts a token of its own, as whoever controls its host can arrange.
#[test]
fn agent_without_an_operators_token_gets_no_payloads_from_other_servers() {
    const OWN_TOKEN: &str = "known only to the first agent";
    let fleet = TestFleet::provision_sites(&[2, 1]);
    let path = &fleet.configs[0].node.credentials_file;
    let mut credentials = Credentials::load(path).unwrap();
    (credentials.token_hashes.operator).push(TokenHashes::hash_token(OWN_TOKEN));
    credentials.save(path).unwrap();
    let fleet = fleet.start_nodes();
    let frame = build_frame("dst_addr=198.18.0.1 dst_port=53", 7);
    let _senders = [1, 2].map(|index| send_frames(&fleet, index, vec![frame.clone()]));
    let client = fleet.create_client(0).with_token(OWN_TOKEN);
    let reply = request_capture(&client, &json!({"all_sites": true, "duration_ms": 500}));
    assert!(read_frames(&reply).is_empty());
    for body in [
        json!({"all_sites": true, "by": ["dns_name"]}),
        json!({"all_sites": true, "match": {"dns_name": "bank.example"}}),
    ] {
        let reply = request_top(&client, &body).expect_status(200);
        assert_eq!(reply["server_count"], 1, "{reply}");
        assert!(
            reply["warnings"].to_string().contains("signature"),
            "{reply}"
        );
    }
    let history = fleet
        .create_client(2)
        .get_json("/v1/history?category=policy");
    assert!(!history.to_string().contains("capture"), "{history}");
}

#[test]
fn capture_at_another_site_needs_no_log() {
    let mut fleet = TestFleet::start_sites(&[1, 2]);
    let operator = fleet.create_client(0);
    let named = create_token(&operator, &json!({"name": "oncall", "access": "operator"}));
    let frame = build_frame("dst_addr=198.18.0.1", 7);
    let _sender = send_frames(&fleet, 2, vec![frame.clone()]);
    for index in [1, 2] {
        wait_until("the agent has the token", || {
            let tokens = fleet.create_client(index).get_json("/v1/tokens");
            tokens.to_string().contains("oncall")
        });
    }
    fleet.stop_replica();
    for client in [operator, named] {
        let reply = request_capture(&client, &json!({"site": "site1", "count": 1}));
        assert_eq!(read_frames(&reply), std::slice::from_ref(&frame));
    }
}
