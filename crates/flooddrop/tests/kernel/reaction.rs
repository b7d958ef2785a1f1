//! A false rule on real TCP and QUIC clients, 100 ms away.
//!
//! The detector makes no rule for these clients, so a third agent of the site proposes one.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use flooddrop_core::{Connection, Evidence, EvidenceFactor, PacketHeader, protocol};
use flooddrop_testbed::kernel::{KernelFleet, SERVICE_ADDRESS};
use flooddrop_xdp::testing::{FrameSocket, Namespace};
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, eth};
use serde_json::Value;

use crate::services::{Programs, add_firewall_rule};
use crate::start_fleet;

const ONE_WAY_DELAY: Duration = Duration::from_millis(50);
/// The clients send about 2,500 pps to two of three servers, which stands for 3,750 at the site.
const THRESHOLD_PPS: u64 = 3000;
/// The clients reach their full rate in this time.
const WARM_UP_DURATION: Duration = Duration::from_secs(3);
/// Longer than a watch and a probe together.
const TEST_DURATION: Duration = Duration::from_secs(4);

/// Returns a namespace whose connections have 64 source addresses, and the one between it and the
/// router, which has the interfaces `near` and `far`.
fn create_remote_clients(router: &Namespace) -> std::io::Result<[Namespace; 2]> {
    let (remote, relay) = (Namespace::create()?, Namespace::create()?);
    remote.connect_to("eth0", &relay, "far")?;
    relay.connect_to("near", router, "remote0")?;
    relay.run_commands("ethtool --features near gro off\nethtool --features far gro off")?;
    remote.run_commands(
        "ip address add 64.1.0.254/24 dev eth0
         ip neighbor add 64.1.0.253 lladdr 02:00:00:00:00:02 dev eth0
         ip route add default via 64.1.0.253",
    )?;
    let sources: Vec<_> = (1..=64)
        .map(|host| format!("{} : 64.1.0.{host}", host - 1))
        .collect();
    let rule = format!("snat to numgen inc mod 64 map {{ {} }}", sources.join(", "));
    add_firewall_rule(&remote, "nat hook postrouting", &rule);
    router.run_commands(
        "ip neighbor add 64.1.0.254 lladdr 02:00:00:00:00:01 dev remote0
         ip route add 64.1.0.0/24 via 64.1.0.254 dev remote0 onlink",
    )?;
    Ok([remote, relay])
}

/// Forwards IPv4 frames between the interfaces of `relay` after [`ONE_WAY_DELAY`], until `is_done`.
/// The kernel may lack netem.
fn delay_frames(relay: &Namespace, is_done: &AtomicBool) {
    let (family, flags) = (AddressFamily::PACKET, SocketFlags::CLOEXEC);
    let open_socket = || rustix::net::socket_with(family, SocketType::RAW, flags, Some(eth::IP));
    let socket = relay.run_inside(open_socket).unwrap();
    sockopt::set_socket_recv_buffer_size_force(&socket, 64 << 20).unwrap();
    sockopt::set_socket_timeout(&socket, Timeout::Recv, Some(ONE_WAY_DELAY)).unwrap();
    let [near, far] = ["near", "far"].map(|name| FrameSocket::open(relay, name).unwrap());
    let (sender, receiver) = mpsc::channel::<(Instant, Vec<u8>)>();
    std::thread::spawn(move || {
        for (due_time, frame) in receiver {
            std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
            let is_to_router = frame[5] == 2;
            drop((if is_to_router { &near } else { &far }).send_frames(&[frame]));
        }
    });
    let mut buffer = [0; 2048];
    while !is_done.load(Relaxed) {
        if let Ok((length, _)) = rustix::net::recv(&socket, &mut buffer, RecvFlags::empty()) {
            let due_time = Instant::now() + ONE_WAY_DELAY;
            sender.send((due_time, buffer[..length].to_vec())).unwrap();
        }
    }
}

fn build_false_evidence(protocol: u8) -> Evidence {
    let mut example = PacketHeader::new(SERVICE_ADDRESS.into(), protocol);
    example.set_connection(Connection::Established);
    (example.src_port, example.dst_port, example.length) = (40_000, 443, 100);
    let name = "new_shape".into();
    Evidence {
        example_headers: vec![example],
        factors: vec![EvidenceFactor { name, points: 12 }],
        ..Evidence::default()
    }
}

fn list_events(fleet: &KernelFleet, server: usize) -> Vec<Value> {
    let page = fleet.send_request(server, "GET", "/v1/events?after=0", "");
    page.unwrap()["events"].as_array().unwrap().clone()
}

/// Drops the packets of `script` to one service, and returns the events of two servers.
fn run_false_rule(scope: &str, script: &str, (protocol, port): (u8, u16)) -> [Vec<Value>; 2] {
    let mut fleet = start_fleet(3);
    let mut policy = fleet.send_request(0, "GET", "/v1/policy", "").unwrap();
    (policy["threshold_pps"], policy["reaction_test"]) = (THRESHOLD_PPS.into(), scope.into());
    (fleet.send_request(0, "PUT", "/v1/policy", &policy.to_string())).unwrap();
    let network = Arc::clone(&fleet.network);
    network.route_service(0..2).unwrap();
    let services = [0, 1].map(|index| Programs::start_services(&network.servers[index]));
    for programs in &services {
        let file = std::fs::File::create(programs.directory.path().join("large"));
        file.unwrap().set_len(1 << 30).unwrap();
    }
    let [remote, relay] = create_remote_clients(&network.clients).unwrap();
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| delay_frames(&relay, &is_done));
        let _guard = StopOnDrop(&is_done);
        let mut clients = Programs::new();
        clients.start_script(&remote, script);
        std::thread::sleep(WARM_UP_DURATION);
        let matcher = format!("dst_addr={SERVICE_ADDRESS} protocol={protocol} dst_port={port}");
        let evidence = build_false_evidence(protocol);
        let _proposer = (fleet.propose_rule(2, matcher.parse().unwrap(), evidence)).unwrap();
        std::thread::sleep(TEST_DURATION);
        let link = remote
            .run_command("ip -json -statistics link show eth0")
            .unwrap();
        let link: Value = serde_json::from_str(&link).unwrap();
        let reply_count = link[0]["stats64"]["rx"]["packets"].as_u64().unwrap();
        assert!(reply_count > THRESHOLD_PPS, "{}", clients.read_output());
    });
    [0, 1].map(|server| list_events(&fleet, server))
}

struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Returns the time from the global rule's creation to its release, and the reason.
fn find_release(events: &[Value]) -> Option<(u64, &str)> {
    let is_creation =
        |event: &&Value| event["type"] == "create" && event["rule"]["origin"] == "automatic";
    let creation = events.iter().find(is_creation).unwrap();
    let release = events
        .iter()
        .find(|event| event["change"] == "rule_released")?;
    let get_time_ms = |event: &Value| event["time_unix_ms"].as_u64().unwrap();
    Some((
        get_time_ms(release) - get_time_ms(creation),
        release["reason"].as_str()?,
    ))
}

fn check_release(script: &str, service: (u8, u16)) {
    for events in run_false_rule("all", script, service) {
        let (time_ms, reason) = find_release(&events).expect("the rule is released");
        println!("released after {time_ms} ms: {reason}");
        let has_expired =
            |event: &Value| event["type"] == "expire" && event["rule"]["scope"] == "global";
        assert!(time_ms > 2000 || events.iter().any(has_expired));
    }
}

fn format_http_clients() -> String {
    format!("timeout 20 wrk -t1 -c256 -d15 --timeout 10 http://{SERVICE_ADDRESS}/")
}

#[test]
#[ignore = "needs root"]
fn false_rule_on_tcp_is_released() {
    check_release(&format_http_clients(), (protocol::TCP, 80));
}

#[test]
#[ignore = "needs root"]
fn false_rule_on_quic_is_released() {
    let client = format!(
        "timeout 20 gtlsclient -q --max-data=32K --max-window=32K {SERVICE_ADDRESS} 443 https://example.test/large"
    );
    let script = format!("for index in $(seq 32); do {client} & done; wait");
    check_release(&script, (protocol::UDP, 443));
}

#[test]
#[ignore = "needs root"]
fn bots_with_real_stacks_stay_dropped_if_only_peers_are_tested() {
    for events in run_false_rule("peers", &format_http_clients(), (protocol::TCP, 80)) {
        assert_eq!(find_release(&events), None);
        assert!(
            events
                .iter()
                .all(|event| event["change"] != "rule_observed")
        );
    }
}
