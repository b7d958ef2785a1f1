//! Floods at nginx, a DNS server and a QUIC server, while their clients are served.

use std::io::ErrorKind;
use std::time::Duration;

use flooddrop_testbed::kernel::{
    ESTABLISHED_DSCP, Flood, FloodVector, KernelFleet, SERVICE_ADDRESS, TestNetwork,
    open_connection, run_clients, send_request,
};

use crate::services::{Programs, add_firewall_rule, read_firewall_counter};
use crate::{MAX_TIME_TO_DROP, build_flood, list_derived_rules, start_fleet, wait_until};

fn format_quic_client(timeout_s: u32, request_count: u32) -> String {
    format!(
        "timeout {timeout_s} gtlsclient -q --exit-on-all-streams-close -n {request_count} {SERVICE_ADDRESS} 443 https://example.test/small"
    )
}

/// Starts a long QUIC connection. Both ends then count its packets, and those of the open TCP connections.
fn start_counted_connection(network: &TestNetwork) -> Programs {
    let (clients, server) = (&network.clients, &network.servers[0]);
    let counter = format!("ip dscp {ESTABLISHED_DSCP} counter");
    add_firewall_rule(server, "filter hook prerouting", &counter);
    add_firewall_rule(clients, "filter hook postrouting", &counter);
    // The server allows one request at a time, so this class limits their rate and loses none.
    clients
        .run_command("tc qdisc add dev server0 root handle 1: htb")
        .unwrap();
    clients
        .run_command("tc class add dev server0 parent 1: classid 1:1 htb rate 200kbit")
        .unwrap();
    let mut programs = Programs::new();
    programs.start_script(clients, &format_quic_client(60, 10_000));
    let mut port = None;
    wait_until("the QUIC client has a socket", || {
        let sockets = clients.run_command("ss -Hanup").unwrap();
        // The replica has a UDP socket too.
        port = (sockets.lines().find(|line| line.contains("gtlsclient")))
            .and_then(|line| line.split_whitespace().nth(3))
            .and_then(|address| address.rsplit(':').next()?.parse::<u16>().ok());
        port.is_some()
    });
    add_firewall_rule(
        clients,
        "filter hook output",
        &format!(
            "udp sport {} udp dport 443 meta priority set \"1:1\" ip dscp set {ESTABLISHED_DSCP}",
            port.unwrap()
        ),
    );
    wait_until("the QUIC client sends requests", || {
        read_firewall_counter(server) > 20
    });
    programs
}

fn check_flood(vector: FloodVector) {
    let fleet = start_fleet(1);
    let network = &*fleet.network;
    let mut services = Programs::start_services(&network.servers[0]);
    let quic_connection = start_counted_connection(network);
    let mut quic_outcomes = Vec::new();
    let (clients, flood) = run_clients(network, || {
        std::thread::scope(|scope| {
            let flood = scope.spawn(|| {
                std::thread::sleep(Duration::from_secs(4));
                build_flood(vector).send_frames(network).unwrap()
            });
            while !flood.is_finished() {
                quic_outcomes
                    .push(services.run_script(&network.clients, &format_quic_client(2, 1)));
            }
            flood.join().unwrap()
        })
    })
    .unwrap();
    drop(quic_connection);
    std::thread::sleep(Duration::from_millis(500));
    let [sent_count, received_count] =
        [&network.clients, &network.servers[0]].map(read_firewall_counter);
    let quic_failure_count = quic_outcomes
        .iter()
        .filter(|is_served| !**is_served)
        .count();
    let rules = list_derived_rules(&fleet);
    println!(
        "{vector:?}: {flood:?}\n{clients:?}\n{quic_failure_count} of {} new QUIC connections failed; \
         {received_count} of {sent_count} packets of established connections arrived\n{rules:#?}",
        quic_outcomes.len()
    );
    assert!(
        flood
            .time_to_drop
            .is_some_and(|time| time <= MAX_TIME_TO_DROP)
    );
    assert!(flood.leaked_fraction < 0.01);
    assert_eq!(received_count, sent_count);
    assert!(clients.open_connections.has_served(100));
    assert!(clients.new_connections.has_served(99) && clients.dns_queries.has_served(99));
    assert!(100 * quic_failure_count <= quic_outcomes.len());
    assert!(rules.len() <= 3);
}

#[test]
#[ignore = "needs root"]
fn reflection_is_dropped() {
    check_flood(FloodVector::DnsReflection);
}

#[test]
#[ignore = "needs root"]
fn random_udp_to_the_dns_port_is_dropped() {
    check_flood(FloodVector::RandomUdp(Some(53)));
}

#[test]
#[ignore = "needs root"]
fn random_udp_to_the_quic_port_is_dropped() {
    check_flood(FloodVector::RandomUdp(Some(443)));
}

#[test]
#[ignore = "needs root"]
fn random_udp_to_closed_ports_is_dropped() {
    check_flood(FloodVector::RandomUdp(None));
}

#[test]
#[ignore = "needs root"]
fn syns_like_the_clients_are_stopped() {
    check_flood(FloodVector::Syn);
}

#[test]
#[ignore = "needs root"]
fn acks_like_the_clients_are_dropped() {
    check_flood(FloodVector::Ack);
}

#[test]
#[ignore = "needs root"]
fn one_way_flow_loses_nothing_beside_a_flood_at_its_port() {
    let fleet = start_fleet(1);
    let (network, server) = (&*fleet.network, &fleet.network.servers[0]);
    let bind_socket = || std::net::UdpSocket::bind("0.0.0.0:514").unwrap();
    let [socket, _receiver] = [&network.clients, server].map(|host| host.run_inside(bind_socket));
    add_firewall_rule(server, "filter hook prerouting", "udp sport 514 counter");
    let (flood, mut sent_count) = (build_flood(FloodVector::RandomUdp(Some(514))), 0);
    let report = std::thread::scope(|scope| {
        let sender = scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(5));
            flood.send_frames(network).unwrap()
        });
        // This is several times the kernel's budget for one-way flows.
        while !sender.is_finished() {
            socket
                .send_to(b"<134>a request was served", (SERVICE_ADDRESS, 514))
                .unwrap();
            sent_count += 1;
            std::thread::sleep(Duration::from_millis(5));
        }
        sender.join().unwrap()
    });
    assert!(report.leaked_fraction < 0.01, "{report:?}");
    wait_until("every datagram has arrived", || {
        read_firewall_counter(server) == sent_count
    });
}

#[test]
#[ignore = "needs root"]
fn nothing_is_dropped_or_challenged_below_half_the_threshold() {
    let fleet = start_fleet(1);
    let _services = Programs::start_services(&fleet.network.servers[0]);
    for vector in [
        FloodVector::DnsReflection,
        FloodVector::RandomUdp(None),
        FloodVector::Syn,
        FloodVector::Ack,
    ] {
        let flood = Flood {
            vector,
            pps: KernelFleet::THRESHOLD_PPS * 49 / 100,
            duration: Duration::from_secs(4),
        };
        let report = flood.send_frames(&fleet.network).unwrap();
        assert_eq!(list_derived_rules(&fleet), [""; 0]);
        assert_eq!(report.leaked_count, report.sent_count, "{vector:?}");
    }
}

#[test]
#[ignore = "needs root"]
fn flows_that_move_during_an_ack_flood_get_their_resets() {
    let mut fleet = start_fleet(3);
    let network = std::sync::Arc::clone(&fleet.network);
    let _servers: Vec<_> = network.servers.iter().map(Programs::start_nginx).collect();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let streams: Vec<_> = network.clients.run_inside(|| {
        (0..150)
            .map(|_| runtime.block_on(open_connection()).unwrap())
            .collect()
    });
    std::thread::scope(|scope| {
        let flood = Flood {
            duration: Duration::from_secs(9),
            ..build_flood(FloodVector::Ack)
        };
        let flood = scope.spawn({
            let network = &network;
            move || flood.send_frames(network).unwrap()
        });
        // The flood keeps reaching the killed server, whose kernel drops it only with the rule.
        wait_until("every server enforces a rule", || {
            (0..3).all(|node| {
                let page = fleet.send_request(node, "GET", "/v1/events?after=0", "");
                let page = page.unwrap();
                let mut events = page["events"].as_array().unwrap().iter();
                events.any(|event| event["rule"]["origin"] == "automatic")
            })
        });
        fleet.kill_node(2);
        network.route_service(0..2).unwrap();
        let outcomes = runtime.block_on(async {
            let requests = streams.into_iter().map(async |mut stream| {
                let result =
                    tokio::time::timeout(Duration::from_secs(4), send_request(&mut stream)).await;
                result.map_or(Some(ErrorKind::TimedOut), |result| {
                    result.err().map(|error| error.kind())
                })
            });
            requests
                .collect::<tokio::task::JoinSet<_>>()
                .join_all()
                .await
        });
        assert!(!flood.is_finished());
        let count_outcomes = |expected| {
            outcomes
                .iter()
                .filter(|outcome| **outcome == expected)
                .count()
        };
        let (served_count, reset_count) = (
            count_outcomes(None),
            count_outcomes(Some(ErrorKind::ConnectionReset)),
        );
        let flood = flood.join().unwrap();
        println!("{served_count} connections stayed, and {reset_count} were reset; {flood:?}");
        assert!(reset_count > 0 && served_count + reset_count == outcomes.len());
        assert!(
            flood
                .time_to_drop
                .is_some_and(|time| time <= MAX_TIME_TO_DROP)
                && flood.leaked_fraction < 0.01
        );
    });
}
