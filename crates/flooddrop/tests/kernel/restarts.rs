//! P2 and P5 on real packets, while the agent is killed and restarted.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

use flooddrop_agent::Filter;
use flooddrop_config::{XdpMode, XdpSettings};
use flooddrop_testbed::kernel::{
    CLIENT_ADDRESS, Flood, FloodVector, KernelFleet, SERVICE_ADDRESS, TestNetwork,
};
use flooddrop_xdp::{XdpConfig, XdpDataPlane};
use serde_json::{Value, json};

use crate::{EXECUTABLE, MAX_TIME_TO_DROP, build_flood, start_fleet, wait_until};

const REPLICA_NODE: usize = 1;

/// Finds out which datagrams reach a socket on the first server. Rules select them by their payload.
pub(crate) struct Prober {
    sender: UdpSocket,
    receiver: UdpSocket,
}

impl Prober {
    /// No rule may match this payload.
    const END_PAYLOAD: u32 = u32::MAX;

    pub(crate) fn open(network: &TestNetwork) -> Self {
        let receiver = network.servers[0]
            .run_inside(|| UdpSocket::bind((SERVICE_ADDRESS, 0)))
            .unwrap();
        receiver
            .set_read_timeout(Some(Duration::from_secs(10)))
            .unwrap();
        let sender = network
            .clients
            .run_inside(|| UdpSocket::bind((CLIENT_ADDRESS, 0)))
            .unwrap();
        sender.connect(receiver.local_addr().unwrap()).unwrap();
        Self { sender, receiver }
    }

    /// Sends a datagram with each of `payloads`, and returns those that arrive.
    pub(crate) fn list_passing(&self, payloads: &[u32]) -> Vec<u32> {
        for payload in payloads.iter().chain(&[Self::END_PAYLOAD]) {
            self.sender.send(&payload.to_be_bytes()).unwrap();
        }
        let receive_payload = || {
            let mut bytes = [0; 4];
            self.receiver.recv(&mut bytes).unwrap();
            u32::from_be_bytes(bytes)
        };
        std::iter::repeat_with(receive_payload)
            .take_while(|payload| *payload != Self::END_PAYLOAD)
            .collect()
    }
}

/// Returns the path of a new rule for the datagrams with `payloads`.
fn create_rule(fleet: &KernelFleet, action: &str, payloads: impl Into<Value>) -> String {
    let rule = json!({"action": action, "match": {"dst_addr": SERVICE_ADDRESS, "protocol": "udp", "payload_prefix": payloads.into()}});
    let reply = fleet
        .send_request(0, "POST", "/v1/rules", &rule.to_string())
        .unwrap();
    format!("/v1/rules/{}", reply["id"].as_str().unwrap())
}

#[test]
#[ignore = "needs root"]
fn verdicts_hold_while_the_agent_restarts_with_a_current_old_or_empty_disk() {
    let mut fleet = start_fleet(1);
    let data_directory = fleet.load_config(0).unwrap().node.data_directory;
    let backup_directory = data_directory.with_extension("backup");
    let [prober, background_prober] = [(); 2].map(|()| Prober::open(&fleet.network));
    create_rule(&fleet, "drop", "0-99");

    // Payload 0 must never pass, and each payload on the channel must pass from then on.
    let (passing_sender, passing_receiver) = mpsc::channel();
    let checker = std::thread::spawn(move || {
        let (mut payloads, mut round_count) = (vec![0], 0);
        loop {
            match passing_receiver.try_recv() {
                Err(TryRecvError::Disconnected) => return round_count,
                payload => payloads.extend(payload),
            }
            assert_eq!(background_prober.list_passing(&payloads), payloads[1..]);
            round_count += 1;
            // Stays below half of the threshold.
            std::thread::sleep(Duration::from_micros(600) * payloads.len().try_into().unwrap());
        }
    });
    for cycle in 1..=9 {
        let (allowed, withdrawn) = (cycle, 100 + cycle);
        let path = create_rule(&fleet, "drop", withdrawn);
        assert_eq!(prober.list_passing(&[allowed, withdrawn]), [0_u32; 0]);
        drop(std::fs::remove_dir_all(&backup_directory));
        Command::new("cp")
            .arg("-a")
            .args([&data_directory, &backup_directory])
            .status()
            .unwrap();
        create_rule(&fleet, "allow", allowed);
        passing_sender.send(allowed).unwrap();
        fleet.send_request(0, "DELETE", &path, "").unwrap();
        passing_sender.send(withdrawn).unwrap();

        for node in [0, REPLICA_NODE] {
            fleet.kill_node(node);
        }
        if cycle % 3 > 0 {
            std::fs::remove_dir_all(&data_directory).unwrap();
        }
        if cycle % 3 == 1 {
            std::fs::rename(&backup_directory, &data_directory).unwrap();
        }
        // The first process is killed at a different stage of its start in each cycle.
        for lifetime_ms in [cycle * cycle * 2, 500] {
            fleet.kill_node(0);
            fleet.start_node(0).unwrap();
            std::thread::sleep(Duration::from_millis(lifetime_ms.into()));
        }
        fleet.start_node(REPLICA_NODE).unwrap();
        fleet.wait_until_ready(0).unwrap();
    }
    drop(passing_sender);
    assert!(checker.join().unwrap() > 100);
}

/// `.ci/upgrade` names the released executable. Without it, this tests a restart.
#[test]
#[ignore = "needs root"]
fn upgrade_keeps_the_pinned_rules_and_flows() {
    let released =
        std::env::var("FLOODDROP_PROMISES_RELEASED_BINARY").unwrap_or(EXECUTABLE.to_owned());
    let mut fleet = KernelFleet::start(released.as_ref(), 1, &XdpSettings::default()).unwrap();
    let prober = Prober::open(&fleet.network);
    // Behind DNAT, only the flow table knows the connection.
    let container = fleet.network.servers[0].create_container("80").unwrap();
    let listener = container
        .run_inside(|| TcpListener::bind("10.0.0.2:80"))
        .unwrap();
    let connect_client = || TcpStream::connect((SERVICE_ADDRESS, 80));
    let client = fleet.network.clients.run_inside(connect_client).unwrap();
    let server = listener.accept().unwrap().0;
    let exchange_bytes = || {
        for [mut sender, mut receiver] in [[&client, &server], [&server, &client]] {
            receiver
                .set_read_timeout(Some(Duration::from_secs(10)))
                .unwrap();
            sender.write_all(b"data").unwrap();
            receiver.read_exact(&mut [0; 4]).unwrap();
        }
    };
    exchange_bytes();
    create_rule(&fleet, "drop", "0-9");
    create_rule(&fleet, "allow", 1);
    let matcher = json!({"dst_addr": SERVICE_ADDRESS, "protocol": "tcp", "dst_port": 80, "connection": "unknown+new+closed"});
    let rule = json!({"action": "drop", "match": matcher}).to_string();
    fleet.send_request(0, "POST", "/v1/rules", &rule).unwrap();
    EXECUTABLE.clone_into(&mut fleet.executable);
    std::thread::scope(|scope| {
        let upgrade = scope.spawn(|| {
            fleet.kill_node(REPLICA_NODE);
            fleet.start_node(REPLICA_NODE).unwrap();
            fleet.restart_agent(0).unwrap();
            std::thread::sleep(Duration::from_secs(1));
        });
        while !upgrade.is_finished() {
            assert_eq!(prober.list_passing(&[0, 1]), [1]);
            exchange_bytes();
            std::thread::sleep(Duration::from_millis(5));
        }
    });
}

#[test]
#[ignore = "needs root"]
fn rules_end_with_the_lease_unless_an_agent_can_withdraw_them() {
    let xdp = XdpSettings {
        lease_s: 3,
        ..XdpSettings::default()
    };
    let mut fleet = KernelFleet::start(EXECUTABLE.as_ref(), 1, &xdp).unwrap();
    let prober = Prober::open(&fleet.network);
    let is_dropping = || prober.list_passing(&[0]).is_empty();
    let path = create_rule(&fleet, "drop", 0);
    fleet.kill_node(REPLICA_NODE);
    std::thread::sleep(Duration::from_secs(4));
    assert!(is_dropping(), "an agent that is cut off renews the lease");
    assert_eq!(
        fleet.send_request(0, "GET", &path, "").unwrap()["counters"]["packets"],
        1
    );
    assert_eq!(
        fleet.send_request(0, "GET", "/v1/status", "").unwrap()["packets_dropped"],
        1
    );

    fleet.kill_node(0);
    assert!(is_dropping());
    wait_until("the lease has ended", || !is_dropping());
    fleet.start_node(0).unwrap();
    wait_until("the stored rule is enforced", is_dropping);

    fleet.kill_node(0);
    std::fs::remove_dir_all(fleet.load_config(0).unwrap().node.data_directory).unwrap();
    fleet.start_node(0).unwrap();
    wait_until("an agent without state has let the lease end", || {
        !is_dropping()
    });
}

#[test]
#[ignore = "needs root"]
fn override_all_ends_the_rules_of_the_previous_process() {
    let mut fleet = start_fleet(1);
    let prober = Prober::open(&fleet.network);
    create_rule(&fleet, "drop", 0);
    for node in [REPLICA_NODE, 0] {
        fleet.kill_node(node);
    }
    std::fs::remove_dir_all(fleet.load_config(0).unwrap().node.data_directory).unwrap();
    fleet.start_node(0).unwrap();
    assert!(prober.list_passing(&[0]).is_empty());
    wait_until("the override is set", || {
        fleet
            .send_request(0, "PUT", "/v1/overrides/site/all", "")
            .is_ok()
    });
    assert_eq!(prober.list_passing(&[0]), [0]);
}

#[test]
#[ignore = "needs root"]
fn chained_filter_follows_the_rules_across_a_restart() {
    let xdp = XdpSettings {
        mode: XdpMode::Chained,
        ..XdpSettings::default()
    };
    let mut fleet = KernelFleet::start(EXECUTABLE.as_ref(), 1, &xdp).unwrap();
    // Without rules, this data plane is a program that only makes the tail call.
    let config = XdpConfig {
        interfaces: vec!["eth0".to_owned()],
        next_program: Some(fleet.get_pin_directory(0).unwrap().join("flooddrop-entry")),
        ..XdpConfig::default()
    };
    let _owner = fleet.network.servers[0]
        .run_inside(|| XdpDataPlane::attach(Filter::new(), &config).unwrap());
    let (prober, path) = (Prober::open(&fleet.network), create_rule(&fleet, "drop", 0));
    assert_eq!(prober.list_passing(&[0, 1]), [1]);
    fleet.restart_agent(0).unwrap();
    fleet.send_request(0, "DELETE", &path, "").unwrap();
    create_rule(&fleet, "drop", 1);
    assert_eq!(prober.list_passing(&[0, 1]), [0]);
}

#[test]
#[ignore = "needs root"]
fn flood_stays_dropped_while_the_agent_restarts() {
    let mut fleet = start_fleet(1);
    let network = Arc::clone(&fleet.network);
    let flood = Flood {
        duration: Duration::from_secs(8),
        ..build_flood(FloodVector::DnsReflection)
    };
    let flood = std::thread::spawn(move || flood.send_frames(&network).unwrap());
    std::thread::sleep(MAX_TIME_TO_DROP);
    println!("{:#?}", crate::list_derived_rules(&fleet));
    for _ in 0..3 {
        fleet.restart_agent(0).unwrap();
    }
    assert!(!flood.is_finished());
    let report = flood.join().unwrap();
    println!("{report:?}");
    assert!(
        report
            .time_to_drop
            .is_some_and(|time| time <= MAX_TIME_TO_DROP),
        "{report:?}"
    );
    assert!(report.leaked_fraction == 0.0, "{report:?}");
}

#[test]
#[ignore = "needs root"]
fn rule_totals_count_each_packet_once_across_crashes() {
    let mut fleet = start_fleet(1);
    let (prober, path) = (Prober::open(&fleet.network), create_rule(&fleet, "drop", 7));
    let report_path = path.replace("/v1/rules/", "/v1/report?rule=");
    let fetch_total = |fleet: &KernelFleet| {
        let mut report = fleet.send_request(0, "GET", &report_path, "").unwrap();
        report["rules"][0]["dropped_packets"].take()
    };
    for cycle in 1..=3 {
        assert_eq!(prober.list_passing(&[7; 20]), [0_u32; 0]);
        wait_until("the report has the packets", || {
            fetch_total(&fleet) == 20 * cycle
        });
        fleet.restart_agent(0).unwrap();
        assert_eq!(fetch_total(&fleet), 20 * cycle);
    }
    assert_eq!(prober.list_passing(&[7; 5]), [0_u32; 0]);
    fleet.send_request(0, "DELETE", &path, "").unwrap();
    assert_eq!(fetch_total(&fleet), 65);
}
