//! What an agent reports about traffic and rules that its data plane leaves alone.

use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use flooddrop_agent::{Agent, DataPlane, Filter, PacketHeader, RuleId, Verdict};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::client::{build_drop_rule, wait_until};
use crate::fleet::TestFleet;

fn find_alert(fleet: &TestFleet, code: &str) -> Option<String> {
    let status = fleet.agents[0].as_ref().unwrap().get_status().unwrap();
    let alert = status.alerts.into_iter().find(|alert| alert.code == code)?;
    Some(alert.message)
}

fn parse_header(fields: Value) -> PacketHeader {
    serde_json::from_value(fields).unwrap()
}

#[derive(Default)]
struct FaultyDataPlane {
    filter: Filter,
    unenforced_rules: Mutex<Vec<RuleId>>,
    is_failing: AtomicBool,
    renewal_count: AtomicUsize,
}

impl DataPlane for FaultyDataPlane {
    fn get_filter(&self) -> &Filter {
        &self.filter
    }

    fn synchronize_rules(&self) -> io::Result<Vec<RuleId>> {
        if self.is_failing.load(Relaxed) {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        Ok(self.unenforced_rules.lock().clone())
    }

    fn renew_lease(&self) {
        self.renewal_count.fetch_add(1, Relaxed);
    }
}

#[test]
fn rules_that_the_data_plane_lacks_raise_an_alert_until_a_retry_succeeds() {
    let mut fleet = TestFleet::start_sites(&[1]);
    fleet.stop_agent(0);
    let data_plane = Arc::new(FaultyDataPlane::default());
    let agent = Agent::start_with_data_plane(fleet.configs[0].clone(), |_| Ok(data_plane.clone()));
    fleet.agents[0] = Some(agent.unwrap());
    wait_until("the lease is renewed", || {
        data_plane.renewal_count.load(Relaxed) > 0
    });
    let (client, find_alert) = (fleet.create_client(0), || {
        find_alert(&fleet, "rules_not_enforced")
    });

    data_plane.unenforced_rules.lock().push(RuleId::Global(1));
    client.create_rule(&build_drop_rule("198.18.0.1"));
    assert!(find_alert().unwrap().contains("including g1"));

    data_plane.unenforced_rules.lock().clear();
    data_plane.is_failing.store(true, Relaxed);
    client.create_rule(&build_drop_rule("198.18.0.2"));
    assert!(
        find_alert()
            .unwrap()
            .contains("every packet passes: out of memory")
    );
    data_plane.is_failing.store(false, Relaxed);
    wait_until("the alert has ended", || find_alert().is_none());
}

#[test]
fn flood_that_the_allowlist_exempts_raises_an_alert_with_its_entry() {
    for uses_sflow in [false, true] {
        let fleet = TestFleet::start_sites(&[2]);
        for source in ["192.0.2.0/24", "198.51.100.0/24", "203.0.113.0/24"] {
            fleet
                .create_client(0)
                .create_rule(&json!({"action": "allow", "match": {"src_addr": source}}));
        }
        let mut headers = [parse_header(
            json!({"dst_addr": "198.18.0.1", "src_addr": "198.51.100.7", "protocol": "udp", "length": 100}),
        ); 200];
        headers[0].src_addr = parse_header(json!({"src_addr": "192.0.2.7"})).src_addr;
        let mut worker = fleet.create_worker();
        let (socket, mut sequence) = (UdpSocket::bind("127.0.0.1:0").unwrap(), 0);
        assert_eq!(find_alert(&fleet, "allowlisted_flood"), None);
        wait_until("the alert is raised", || {
            if uses_sflow {
                sequence += 1;
                fleet.send_sflow(&socket, sequence, 1000, headers);
            } else {
                worker.classify(&headers, &mut [Verdict::Pass; 200]);
            }
            find_alert(&fleet, "allowlisted_flood").is_some()
        });
        let message = find_alert(&fleet, "allowlisted_flood").unwrap();
        assert!(
            message.contains("g2 (src_addr=198.51.100.0/24)"),
            "{message}"
        );
    }
}

#[test]
fn tunnel_at_a_data_plane_raises_an_alert() {
    let fleet = TestFleet::start_sites(&[1]);
    let mut worker = fleet.create_worker();
    let header = parse_header(
        json!({"dst_addr": "198.18.0.1", "src_addr": "192.0.2.7", "protocol": 4, "payload_prefix": 0x4500_0064}),
    );
    worker.classify(&[header], &mut [Verdict::Pass]);
    wait_until("the alert names the tunnel's source", || {
        find_alert(&fleet, "unopened_tunnel").is_some_and(|message| message.contains("192.0.2.7"))
    });
}

#[test]
fn local_exporter_is_skipped_where_it_repeats_the_data_plane() {
    let fleet = TestFleet::start_sites(&[1]);
    let mut worker = fleet.create_worker();
    let header = parse_header(json!({"dst_addr": "198.18.0.1", "protocol": "udp"}));
    let (socket, mut sequence) = (UdpSocket::bind("127.0.0.1:0").unwrap(), 0);
    let client = fleet.create_client(0);
    wait_until("the exporter's samples are skipped", || {
        worker.classify(&[header], &mut [Verdict::Pass]);
        sequence += 1;
        fleet.send_sflow(&socket, sequence, 1, [header]);
        client.read_metric("flooddrop_sflow_skipped_samples_total") > 0
    });
}

#[test]
fn local_exporter_is_skipped_where_only_allowlisted_packets_arrive() {
    let fleet = TestFleet::start_sites(&[1]);
    let client = fleet.create_client(0);
    client.create_rule(&json!({"action": "allow", "match": {"src_addr": "192.0.2.0/24"}}));
    let mut worker = fleet.create_worker();
    let header =
        parse_header(json!({"dst_addr": "198.18.0.1", "src_addr": "192.0.2.7", "protocol": "udp"}));
    let (socket, mut sequence) = (UdpSocket::bind("127.0.0.1:0").unwrap(), 0);
    wait_until("the exporter's samples are skipped", || {
        worker.classify(&[header], &mut [Verdict::Pass]);
        sequence += 1;
        fleet.send_sflow(&socket, sequence, 1, [header]);
        client.read_metric("flooddrop_sflow_skipped_samples_total") > 0
    });
}
