//! From samples to a rule, an attack report and a webhook, and back through a withdrawal.

use std::net::{Ipv4Addr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use axum::http::StatusCode;
use flooddrop_core::{PacketHeader, Verdict};
use flooddrop_ingest::capture::{Capture, read_capture_from};
use serde_json::{Value, json};

use crate::client::{Client, build_drop_rule, collect_values, wait_until};
use crate::fleet::TestFleet;

/// Returns a packet of an NTP reflection flood, which needs no baseline.
pub(crate) fn build_flood_header(index: u32) -> PacketHeader {
    let scrambled = index.wrapping_mul(0x9e37_79b9);
    let fields = json!({
        "dst_addr": "198.18.0.1", "src_addr": Ipv4Addr::from_bits(scrambled), "protocol": "udp",
        "src_port": 123, "dst_port": 1024 + scrambled % 60_000, "length": 468, "ttl": 50,
    });
    serde_json::from_value(fields).unwrap()
}

fn fetch_capture(client: &Client, attack_id: &Value) -> Capture {
    let path = format!("/v1/attacks/{}/pcap", attack_id.as_str().unwrap());
    read_capture_from(&*client.send_request("GET", &path, "").body, path.as_ref()).unwrap()
}

/// Answers 503 unless it is accepting.
pub(crate) struct WebhookReceiver {
    is_accepting: Arc<AtomicBool>,
    /// The bodies that it accepted.
    pub(crate) notifications: mpsc::Receiver<Value>,
    refused_bodies: mpsc::Receiver<Value>,
    _runtime: tokio::runtime::Runtime,
}

pub(crate) fn start_sites_with_webhook(server_counts: &[usize]) -> (TestFleet, WebhookReceiver) {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap();
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    let url = format!("http://{}/hook", listener.local_addr().unwrap());
    let (sender, notifications) = mpsc::channel();
    let (refusal_sender, refused_bodies) = mpsc::channel();
    let is_accepting = Arc::new(AtomicBool::new(true));
    let handler_is_accepting = Arc::clone(&is_accepting);
    let router = axum::Router::new().fallback(async move |axum::Json(body)| {
        if !handler_is_accepting.load(Ordering::Relaxed) {
            refusal_sender.send(body).ok();
            return StatusCode::SERVICE_UNAVAILABLE;
        }
        sender.send(body).unwrap();
        StatusCode::OK
    });
    runtime.spawn(axum::serve(listener, router).into_future());
    let mut fleet = TestFleet::provision_sites(server_counts);
    for config in &mut fleet.configs {
        config.agent.webhook_url = Some(url.clone().try_into().unwrap());
    }
    let webhook = WebhookReceiver {
        is_accepting,
        notifications,
        refused_bodies,
        _runtime: runtime,
    };
    (fleet.start_nodes(), webhook)
}

/// Floods agent 0 until the result is dropped.
pub(crate) fn start_flood(fleet: &TestFleet) -> mpsc::Sender<()> {
    start_traffic(fleet, 200, (0..).map(build_flood_header))
}

/// Gives agent 0 `batch_length` of `headers` every 20 ms, until the result is dropped.
pub(crate) fn start_traffic(
    fleet: &TestFleet,
    batch_length: usize,
    mut headers: impl Iterator<Item = PacketHeader> + Send + 'static,
) -> mpsc::Sender<()> {
    let mut worker = fleet.create_worker();
    let (flood_guard, stop_signal) = mpsc::channel();
    std::thread::spawn(move || {
        while stop_signal.recv_timeout(Duration::from_millis(20))
            == Err(mpsc::RecvTimeoutError::Timeout)
        {
            let batch: Vec<_> = headers.by_ref().take(batch_length).collect();
            worker.classify(&batch, &mut vec![Verdict::Pass; batch_length]);
        }
    });
    flood_guard
}

#[test]
fn notifications_survive_the_stop_of_their_sender_and_a_restart_of_the_whole_site() {
    let (mut fleet, webhook) = start_sites_with_webhook(&[3]);
    webhook.is_accepting.store(false, Ordering::Relaxed);
    let flood_guard = start_flood(&fleet);
    let wait_for_sender = |fleet: &TestFleet| {
        let mut sender_index = None;
        wait_until("a running agent has sent a webhook request", || {
            sender_index = fleet.agents.iter().position(|agent| {
                agent
                    .as_ref()
                    .is_some_and(|agent| agent.get_counters().webhook_failed_attempts > 0)
            });
            sender_index.is_some()
        });
        sender_index.unwrap()
    };
    let first_sender = wait_for_sender(&fleet);
    wait_until("every agent has stored the attack", || {
        let mut configs = fleet.configs.iter();
        configs.all(|config| config.node.data_directory.join("attacks").exists())
    });
    drop(flood_guard);
    fleet.stop_agent(first_sender);
    wait_for_sender(&fleet);

    (0..3).for_each(|index| fleet.stop_agent(index));
    (0..3).for_each(|index| fleet.restart_agent(index));
    wait_for_sender(&fleet);
    webhook.is_accepting.store(true, Ordering::Relaxed);
    let mut received = Vec::new();
    wait_until("the end of the attack is announced", || {
        received.extend(webhook.notifications.try_iter());
        received.len() >= 2
    });
    assert_eq!(received[0]["attack"]["id"], received[1]["attack"]["id"]);
    assert_eq!(
        collect_values(&received.into(), "type"),
        ["attack_started", "attack_ended"]
    );
}

#[test]
fn end_is_announced_after_a_downtime_that_exceeds_the_delivery_timeout() {
    use flooddrop_runtime::{read_valid_records, record_file};

    let (mut fleet, webhook) = start_sites_with_webhook(&[1]);
    let flood_guard = start_flood(&fleet);
    let wait_for_notification = |expected: &str| {
        wait_until(expected, || {
            webhook
                .notifications
                .try_iter()
                .any(|body| body["type"] == expected)
        });
    };
    wait_for_notification("attack_started");
    let path = fleet.configs[0].node.data_directory.join("attacks");
    let read_table = || read_valid_records(&path).pop().unwrap_or_default().to_vec();
    wait_until("the table has the attack", || read_table().len() > 100);
    fleet.stop_agent(0);
    drop(flood_guard);
    wait_until("the agent's last write has ended", || {
        !path.with_extension("new").exists()
    });
    // The table starts with its time as a varint of 6 bytes. This makes it 397 days older.
    let mut table = read_table();
    table[5] -= 1;
    record_file::replace_file(&path, &table, record_file::sync_path).unwrap();
    fleet.restart_agent(0);
    wait_for_notification("attack_ended");
}

#[test]
fn flood_at_a_data_plane_is_dropped_and_reported_once_to_the_whole_fleet() {
    let (mut fleet, webhook) = start_sites_with_webhook(&[3, 1]);
    let notifications = &webhook.notifications;
    let (local, remote) = (fleet.create_client(0), fleet.create_client(3));
    assert!(local.has_alert("no_data_plane"));
    let mut worker = fleet.create_worker();
    let mut headers = (0..).map(build_flood_header);
    wait_until("the flood is dropped and known at the other site", || {
        let mut verdicts = [Verdict::Pass; 400];
        worker.classify(
            &headers.by_ref().take(verdicts.len()).collect::<Vec<_>>(),
            &mut verdicts,
        );
        verdicts[0] == Verdict::Drop
            && remote.get_json("/v1/attacks")["attacks"][0]["status"] == "mitigated"
    });
    assert_eq!(
        local.get_json("/v1/status")["data_planes"],
        json!(["queue 0"])
    );
    assert!(local.read_metric("flooddrop_packets_total{verdict=\"drop\"}") > 0);
    drop(worker);
    assert!(local.has_alert("no_data_plane"));

    let mut received = Vec::new();
    wait_until("the end of the attack is announced", || {
        received.extend(notifications.try_iter());
        received.len() >= 2 && local.get_json("/v1/status")["attack_count"] == 0
    });
    let capture = fetch_capture(&remote, &received[0]["attack"]["id"]);
    assert_eq!(capture.packets[0].header.src_port, 123);

    for (query, expected_count) in [
        ("address=198.18.0.0/24&since_unix_ms=1", 1),
        ("address=198.18.1.0/24", 0),
        ("until_unix_ms=1", 0),
        ("since_unix_ms=9999999999999", 0),
    ] {
        let list = remote.get_json(&format!("/v1/attacks?{query}"));
        assert_eq!(
            list["attacks"].as_array().unwrap().len(),
            expected_count,
            "{query}"
        );
    }

    fleet.restart_agent(0);
    let local = fleet.create_client(0);
    wait_until("the attack is listed after the restart", || {
        local.get_json("/v1/attacks?site=0&active=false")["attacks"][0]["victim"] == "198.18.0.1"
    });
    received.extend(notifications.try_iter());
    assert_eq!(
        collect_values(&received.into(), "type"),
        ["attack_started", "attack_ended"]
    );
}

#[test]
fn sflow_flood_gets_a_rule_whose_withdrawal_is_a_suppression() {
    let mut fleet = TestFleet::provision_sites(&[1]);
    fleet.configs[0].agent.sflow_exporters = vec!["127.0.0.2".parse().unwrap()];
    let fleet = fleet.start_nodes();
    let (client, sflow_address) = (fleet.create_client(0), fleet.configs[0].agent.sflow_address);
    let [exporter, other_sender] =
        ["127.0.0.2:0", "127.0.0.3:0"].map(|address| UdpSocket::bind(address).unwrap());
    let mut headers = (0..).map(build_flood_header);
    let mut send_samples = |socket| fleet.send_sflow(socket, 0, 2000, &mut headers);
    send_samples(&other_sender);
    exporter.send_to(b"not sFlow", sflow_address).unwrap();
    wait_until("the malformed datagram is counted", || {
        client.read_metric("flooddrop_sflow_malformed_datagrams_total") == 1
    });
    assert_eq!(
        client.read_metric("flooddrop_sflow_refused_datagrams_total"),
        1
    );
    assert_eq!(client.read_metric("flooddrop_samples_received_total"), 0);

    let packet = json!(build_flood_header(1));
    wait_until("the flood is dropped", || {
        send_samples(&exporter);
        client.explain_packet(&packet)["verdict"] == "drop"
    });
    assert_eq!(
        collect_values(&client.get_json("/v1/status")["sample_sources"], "name"),
        ["127.0.0.2"]
    );
    let estimate = client
        .send_request(
            "POST",
            "/v1/rules/dry-run",
            &build_drop_rule("198.18.0.0/24"),
        )
        .expect_status(200);
    assert!(estimate["matched_pps"].as_u64().unwrap() > 0);
    let rule = &client.get_json("/v1/rules?scope=local")["rules"][0];
    assert_eq!(
        [&rule["origin"], &rule["evidence"]["victim"]],
        ["automatic", "198.18.0.1"]
    );

    let id = rule["id"].as_str().unwrap();
    assert_eq!(
        client
            .send_request("DELETE", &format!("/v1/rules/{id}"), "")
            .expect_status(200)["id"],
        id
    );
    assert_eq!(client.explain_packet(&packet)["reason"], "no_rule");
    assert_eq!(
        collect_values(&client.get_json("/v1/suppressions")["suppressions"], "id"),
        [id]
    );
    client
        .send_request("DELETE", &format!("/v1/suppressions/{id}"), "")
        .expect_status(200);
    assert_eq!(
        client.get_json("/v1/suppressions")["suppressions"],
        json!([])
    );
}

#[test]
fn attack_keeps_its_id_across_a_restart_and_follows_the_mode_and_a_withdrawal() {
    let mut fleet = TestFleet::start_sites(&[2]);
    let (peer, restarted) = (fleet.create_client(0), fleet.create_client(1));
    let flood_guard = start_flood(&fleet);
    let wait_for_entry = |client: &Client, entry_type: Option<&str>, status: &str| {
        let mut entry = Value::Null;
        wait_until(
            &format!("the latest history entry has the status {status}"),
            || {
                entry = client.get_json("/v1/history?category=attack")["entries"][0].clone();
                entry["attack"]["status"] == status
                    && entry_type.is_none_or(|expected| entry["type"] == expected)
            },
        );
        entry["attack"]["id"].take()
    };
    let id = wait_for_entry(&peer, None, "mitigated");
    wait_until(
        "the agent without samples serves a capture of 256 packets",
        || fetch_capture(&restarted, &id).packets.len() >= 256,
    );

    fleet.stop_agent(1);
    std::fs::remove_dir_all(&fleet.configs[1].node.data_directory).unwrap();
    fleet.restart_agent(1);
    assert_eq!(wait_for_entry(&restarted, None, "mitigated"), id);
    // The history entry may be a copy of the peer's, but an ongoing attack is this server's own.
    wait_until("the restarted agent has detected the attack", || {
        restarted.get_json("/v1/attacks?active=true")["attacks"][0]["id"] == id
    });
    assert_eq!(restarted.read_metric("flooddrop_attack_starts_total"), 0);

    let mut policy = peer.get_json("/v1/policy");
    policy["mode"] = "observe".into();
    peer.send_request("PUT", "/v1/policy", &policy.to_string())
        .expect_status(200);
    assert_eq!(wait_for_entry(&peer, None, "observed"), id);
    assert_eq!(peer.read_metric("flooddrop_unmitigated_attacks"), 0);
    let rule = &peer.get_json("/v1/rules?scope=local")["rules"][0];
    assert_eq!(rule["mode"], "observe");

    let rule_path = format!("/v1/rules/{}", rule["id"].as_str().unwrap());
    peer.send_request("DELETE", &rule_path, "")
        .expect_status(200);
    assert_eq!(wait_for_entry(&restarted, None, "suppressed"), id);
    wait_until("a dry run counts the suppressed flood", || {
        let reply = restarted.send_request(
            "POST",
            "/v1/rules/dry-run?site=site0",
            &build_drop_rule("198.18.0.1"),
        );
        reply.expect_status(200)["newly_matched_pps"].as_u64() > Some(0)
    });
    // An attack that is no longer measured ends after 3 s.
    let get_duration_ms = || {
        let attacks = peer.get_json("/v1/attacks?active=true");
        attacks["attacks"][0]["duration_ms"].as_u64().unwrap()
    };
    let withdrawal_ms = get_duration_ms();
    wait_until("the suppressed attack has continued for 4 s", || {
        get_duration_ms() > withdrawal_ms + 4000
    });
    drop(flood_guard);
    assert_eq!(
        wait_for_entry(&restarted, Some("attack_ended"), "suppressed"),
        id
    );
}

#[test]
fn retry_of_a_notification_repeats_its_body() {
    let (fleet, webhook) = start_sites_with_webhook(&[1]);
    webhook.is_accepting.store(false, Ordering::Relaxed);
    let _flood_guard = start_flood(&fleet);
    let receive_body = || {
        webhook
            .refused_bodies
            .recv_timeout(Duration::from_secs(40))
            .unwrap()
    };
    let first_body = receive_body();
    for _ in 0..3 {
        assert_eq!(receive_body(), first_body);
    }
}
