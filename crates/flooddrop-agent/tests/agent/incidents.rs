//! One flood at several sites is one incident.

use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Duration;

use flooddrop_core::{Family, PacketHeader, Verdict};
use flooddrop_net::{Network, Service};
use serde_json::{Value, json};

use crate::client::{collect_values, wait_until};
use crate::confined_tokens::{create_customers, get_checked_json, start_floods};
use crate::fleet::TestFleet;
use crate::floods::{WebhookReceiver, build_flood_header, start_sites_with_webhook};

const HEAVY_SOURCE: &str = "192.0.2.7";
const PACKET_WEIGHT: u32 = 1000;

/// A flood at one agent. A tenth of it is from [`HEAVY_SOURCE`].
struct Flood(mpsc::Sender<()>, JoinHandle<u64>);

impl Flood {
    fn start(fleet: &TestFleet, agent_index: usize) -> Self {
        let mut worker = fleet.attach_worker(agent_index);
        worker.set_packet_weight(PACKET_WEIGHT);
        let (flood_guard, stop_signal) = mpsc::channel();
        let src_addr = Family::split_address(HEAVY_SOURCE.parse().unwrap()).1;
        let build_header = move |index| match build_flood_header(index) {
            header if index % 10 == 0 => PacketHeader { src_addr, ..header },
            header => header,
        };
        let thread = std::thread::spawn(move || {
            let (mut headers, mut dropped_count) = ((0..).map(build_header), 0);
            while stop_signal.recv_timeout(Duration::from_millis(20))
                == Err(mpsc::RecvTimeoutError::Timeout)
            {
                let mut verdicts = [Verdict::Pass; 200];
                worker.classify(
                    &headers.by_ref().take(200).collect::<Vec<_>>(),
                    &mut verdicts,
                );
                dropped_count += verdicts.iter().filter(|it| **it == Verdict::Drop).count();
            }
            dropped_count as u64 * u64::from(PACKET_WEIGHT)
        });
        Self(flood_guard, thread)
    }

    /// Returns the dropped packets.
    fn stop(self) -> u64 {
        drop(self.0);
        self.1.join().unwrap()
    }
}

fn sum_counts<'a>(counts: impl IntoIterator<Item = &'a Value>) -> u64 {
    counts.into_iter().map(|it| it.as_u64().unwrap()).sum()
}

#[test]
fn flood_at_two_sites_is_one_incident_with_its_series_sources_and_rule() {
    let mut fleet = TestFleet::start_sites(&[2, 1, 1]);
    let client = fleet.create_client(3);
    let floods = [0, 1, 2].map(|index| Flood::start(&fleet, index));
    wait_until("the incident has lasted for 5 s at both sites", || {
        let incident = &client.get_json("/v1/report")["incidents"][0];
        incident["sites"] == json!(["site0", "site1"])
            && incident["duration_ms"].as_u64() > Some(5000)
    });
    let series = "flooddrop_site_victim_dropped_pps{victim=\"198.18.0.1\"}";
    for (query, is_attacked) in [("?site=site1", true), ("", false)] {
        let reply = client.send_request("GET", &format!("/metrics/site{query}"), "");
        let text = String::from_utf8(reply.body).unwrap();
        assert_eq!(text.contains(series), is_attacked, "{text}");
    }
    let dropped_count: u64 = floods.map(Flood::stop).iter().sum();
    wait_until("the incident has ended", || {
        client.get_json("/v1/report")["incidents"][0]["active"] == false
    });
    (0..3).for_each(|index| fleet.restart_agent(index));

    let report = client.get_json("/v1/report?prefix=198.18.0.0/24");
    assert_eq!(
        collect_values(&report["incidents"], "victim"),
        ["198.18.0.1"]
    );
    let incident = &report["incidents"][0];
    let estimate = incident["dropped_packets"].as_u64().unwrap();
    assert!(
        estimate.abs_diff(dropped_count) < dropped_count / 3,
        "{estimate} of {dropped_count}"
    );
    let points = report["series"]["dropped_packets"].as_array().unwrap();
    assert_eq!(sum_counts(points), estimate);
    assert!(points.len() >= 5, "{points:?}");
    assert_eq!(report["top_sources"][0]["src_addr"], HEAVY_SOURCE);
    let rule_counts = collect_values(&report["rules"], "dropped_packets");
    assert_eq!(sum_counts(&rule_counts), dropped_count);
    assert_eq!(report["rules"][0]["sites"], incident["sites"]);
    let other = client.get_json("/v1/report?prefix=198.18.1.0/24");
    assert_eq!(
        [&other["incidents"], &other["top_sources"]],
        [&json!([]); 2]
    );
}

/// A site that no coordinator answers announces its attack by itself.
#[test]
fn agent_answers_a_query_while_each_of_300_sites_has_a_connection_to_it() {
    const SITE_COUNT: usize = 300;
    let mut fleet = TestFleet::provision_sites(&[1; SITE_COUNT]);
    fleet.start_replica();
    for index in [0, 1] {
        fleet.restart_agent(index);
        wait_until("the agent has the log's directory", || {
            let reply = (fleet.create_client(index)).send_request("GET", "/v1/keys", "");
            reply.status == 200
        });
    }
    // The API thread gets the directory up to a second later.
    std::thread::sleep(Duration::from_secs(2));
    let (runtime, node) = (
        tokio::runtime::Runtime::new().unwrap(),
        &fleet.configs[2].node,
    );
    let network = Network::new(node, &node.load_credentials().unwrap()).unwrap();
    let endpoint = fleet.configs[0].node.get_endpoint();
    let connect = |_| {
        runtime
            .block_on(network.connect(endpoint, Service::Query))
            .unwrap()
    };
    let _connections: Vec<_> = (0..SITE_COUNT).map(connect).collect();
    (fleet.create_client(1)).get_json("/v1/history?site=site0");
}

#[test]
fn observed_flood_has_would_drop_packets_and_the_port_that_passed() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    let mut policy = client.get_json("/v1/policy");
    policy["mode"] = "observe".into();
    (client.send_request("PUT", "/v1/policy", &policy)).expect_status(200);
    let _flood = Flood::start(&fleet, 0);
    let mut report = Value::Null;
    wait_until("the report has would-drop packets, and ports", || {
        report = client.get_json("/v1/report");
        report["total"]["would_drop_packets"].as_u64() > Some(0)
            && report["top_passed"] != json!([])
    });
    for row in [&report["incidents"][0], &report["rules"][0]] {
        assert_eq!(row["dropped_packets"], 0);
        assert!(row["would_drop_packets"].as_u64() > Some(0), "{row}");
    }
    assert_eq!(report["incidents"][0]["status"], "observed");
    let expected_match = json!({"protocol": "udp", "src_port": 123});
    assert_eq!(report["top_passed"][0]["match"], expected_match);
}

#[test]
fn token_with_prefixes_gets_only_its_incidents_and_victims() {
    let fleet = TestFleet::start_sites(&[1]);
    let [shop, _] = create_customers(&fleet);
    let _flood_guard = start_floods(&fleet, "198.19.77.1", false);
    wait_until("both floods have an incident with dropped packets", || {
        let incidents = &fleet.create_client(0).get_json("/v1/report")["incidents"];
        (0..2).all(|index| incidents[index]["dropped_packets"].as_u64() > Some(0))
    });
    let report = get_checked_json(&shop, "/v1/report");
    assert_eq!(
        collect_values(&report["incidents"], "victim"),
        ["198.18.0.1"]
    );
    assert_eq!(
        report["total"]["dropped_packets"],
        report["incidents"][0]["dropped_packets"]
    );
    assert!(!report["top_passed"].to_string().contains("11211"));
    let text = String::from_utf8(shop.send_request("GET", "/metrics/site", "").body).unwrap();
    assert!(
        text.contains("198.18.0.1") && !text.contains("198.19."),
        "{text}"
    );
}

/// Returns the notifications so far other than updates, once there are `expected_count`.
fn wait_for_notifications(webhook: &WebhookReceiver, expected_count: usize) -> Vec<Value> {
    let mut bodies = Vec::new();
    wait_until("the receiver has the notifications", || {
        let received = webhook.notifications.try_iter();
        bodies.extend(received.filter(|body| body["type"] != "attack_updated"));
        bodies.len() >= expected_count
    });
    bodies
}

fn count_active_attacks(fleet: &TestFleet, agent_index: usize) -> Value {
    fleet.create_client(agent_index).get_json("/v1/status")["attack_count"].take()
}

#[test]
fn flood_at_three_sites_has_one_start_and_one_end_after_its_last_site() {
    let (mut fleet, webhook) = start_sites_with_webhook(&[2, 2, 2]);
    let mut floods: Vec<_> = [0, 2, 4].map(|index| Flood::start(&fleet, index)).into();
    let [start] = wait_for_notifications(&webhook, 1).try_into().unwrap();
    assert_eq!(start["type"], "attack_started");
    let site = usize::try_from(start["attack"]["site"].as_u64().unwrap()).unwrap();
    wait_until("each site has the attack", || {
        (0..6).all(|index| count_active_attacks(&fleet, index) == 1)
    });
    floods.remove(site).stop();
    wait_until("the announcing site's attack has ended", || {
        count_active_attacks(&fleet, 2 * site) == 0
    });
    fleet.restart_agent(2 * site + 1);
    // Without the other sites, the end would follow within this time.
    std::thread::sleep(Duration::from_secs(4));
    assert_eq!(wait_for_notifications(&webhook, 0), [Value::Null; 0]);

    drop(floods);
    let [end] = wait_for_notifications(&webhook, 1).try_into().unwrap();
    assert_eq!(
        [&end["type"], &end["attack"]["id"]],
        [&json!("attack_ended"), &start["attack"]["id"]]
    );
    assert_eq!(
        [&end["incident"]["site_count"], &end["incident"]["active"]],
        [&json!(3), &json!(false)]
    );
    assert!(end["incident"]["peak_pps"].as_u64() > end["attack"]["peak_pps"].as_u64());
    assert!(
        end["text"].as_str().unwrap().contains(" at 3 sites (site"),
        "{end}"
    );
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(wait_for_notifications(&webhook, 0), [Value::Null; 0]);
}

#[test]
fn another_site_announces_the_flood_if_the_announcing_site_stays_down() {
    let (mut fleet, webhook) = start_sites_with_webhook(&[1; 3]);
    let floods = [0, 1, 2].map(|index| Flood::start(&fleet, index));
    let [start] = wait_for_notifications(&webhook, 1).try_into().unwrap();
    let site = usize::try_from(start["attack"]["site"].as_u64().unwrap()).unwrap();
    // The other sites learn of the start within two of their sync intervals of 1 s.
    std::thread::sleep(Duration::from_secs(4));
    fleet.stop_agent(site);
    drop(floods);
    // The coordinator waits 16 s for the stopped site.
    std::thread::sleep(Duration::from_secs(12));
    let bodies = Value::from(wait_for_notifications(&webhook, 2));
    assert_eq!(
        collect_values(&bodies, "type"),
        ["attack_started", "attack_ended"]
    );
    assert_eq!(bodies[0]["attack"]["id"], bodies[1]["attack"]["id"]);
    assert_ne!(bodies[0]["site_name"], start["site_name"]);
    // The third site syncs every 5 s.
    std::thread::sleep(Duration::from_secs(6));
    assert_eq!(wait_for_notifications(&webhook, 0), [Value::Null; 0]);
}

#[test]
fn site_that_reaches_no_coordinator_announces_its_attack_itself() {
    let (mut fleet, webhook) = start_sites_with_webhook(&[1; 4]);
    // One of the four is no candidate.
    for index in 0..4 {
        (0..4).for_each(|other| fleet.stop_agent(other));
        fleet.restart_agent(index);
        let flood = Flood::start(&fleet, index);
        let bodies = wait_for_notifications(&webhook, 1);
        assert_eq!(
            bodies[0]["incident"]["sites"],
            json!([format!("site{index}")])
        );
        flood.stop();
    }
}

#[test]
fn each_site_announces_its_attack_if_so_configured() {
    let (mut fleet, webhook) = start_sites_with_webhook(&[1, 1]);
    for index in 0..2 {
        fleet.configs[index].agent.webhook_per_site = true;
        fleet.restart_agent(index);
    }
    let _floods = [0, 1].map(|index| Flood::start(&fleet, index));
    let mut names = collect_values(&wait_for_notifications(&webhook, 2).into(), "site_name");
    names.sort_by_key(Value::to_string);
    assert_eq!(names, ["site0", "site1"]);
}
