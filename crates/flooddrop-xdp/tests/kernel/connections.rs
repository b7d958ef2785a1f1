//! Connection state and the reset challenge, with the kernel's own TCP and UDP as clients and servers.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::Duration;

use flooddrop_core::Connection::{Closed, Established, New, Unknown};
use flooddrop_core::{
    Action, FilterChange, Origin, PacketHeader, Rule, RuleId, Sample, Verdict, protocol, tcp_flags,
};
use flooddrop_filter::DataPlane;
use flooddrop_xdp::testing::{XdpAction, process_frame};
use flooddrop_xdp::{AttachMode, XdpConfig, XdpDataPlane};

use crate::model::{build_header, parse_upsert};
use crate::network::{
    Network, SERVER_ADDRESSES, TIMEOUT, bind_udp, build_server_config, pin_thread, wait_until,
};
use crate::{apply_changes, build_frame, create_data_plane, is_dropped, take_samples};

const ROUTER_MAC: [u8; 6] = [2, 0, 0, 0, 0, 2];
const BALANCER_MAC: [u8; 6] = [2, 0, 0, 0, 0, 5];

pub(crate) fn build_automatic_rule(action: Action, matcher: &str) -> FilterChange {
    let rule = Rule::new(
        RuleId::Local(1),
        Origin::Automatic,
        action,
        matcher.parse().unwrap(),
    );
    FilterChange::Upsert {
        rule: rule.into(),
        observe: false,
    }
}

fn start_data_plane(changes: impl IntoIterator<Item = FilterChange>) -> XdpDataPlane {
    let data_plane = create_data_plane(&build_server_config());
    apply_changes(&data_plane, changes);
    data_plane
}

pub(crate) fn start_dropping(matcher: &str) -> XdpDataPlane {
    start_data_plane([build_automatic_rule(Action::Drop, matcher)])
}

fn set_automatic_rule(data_plane: &XdpDataPlane, action: Action, matcher: &str) {
    apply_changes(data_plane, [build_automatic_rule(action, matcher)]);
}

fn count_deliveries(data_plane: &XdpDataPlane, socket: &UdpSocket, count: usize) -> usize {
    count_passed(&send_datagrams(data_plane, socket, &[0xff; 20], count))
}

fn build_segment(src_port: u16, tcp_flags: u8) -> PacketHeader {
    PacketHeader {
        protocol: protocol::TCP,
        src_port,
        tcp_flags,
        ..build_header(80)
    }
}

/// Returns both ends of a new connection to port 80 of the server.
pub(crate) fn connect_tcp(network: &Network, listener: &TcpListener) -> [TcpStream; 2] {
    let is_ipv6 = listener.local_addr().unwrap().is_ipv6();
    let address = SocketAddr::new(SERVER_ADDRESSES[usize::from(is_ipv6)].parse().unwrap(), 80);
    let client = network
        .client
        .run_inside(|| TcpStream::connect_timeout(&address, TIMEOUT))
        .unwrap();
    [client, listener.accept().unwrap().0]
}

pub(crate) fn transfer_bytes(mut sender: &TcpStream, mut receiver: &TcpStream) {
    receiver.set_read_timeout(Some(TIMEOUT)).unwrap();
    sender.write_all(&[7; 5000]).unwrap();
    receiver.read_exact(&mut [0; 5000]).unwrap();
}

/// Sends `count` datagrams, and returns their samples.
pub(crate) fn send_datagrams(
    data_plane: &XdpDataPlane,
    socket: &UdpSocket,
    payload: &[u8],
    count: usize,
) -> Vec<Sample> {
    let mut samples = Vec::new();
    for index in 0..count {
        // A send can fail with the ICMP error of the previous one.
        wait_until(|| socket.send(payload).is_ok());
        wait_until(|| {
            samples.extend(
                take_samples(data_plane)
                    .into_iter()
                    .filter(|sample| sample.header.protocol == protocol::UDP),
            );
            samples.len() > index
        });
    }
    samples
}

fn count_passed(samples: &[Sample]) -> usize {
    samples
        .iter()
        .filter(|sample| sample.verdict == Verdict::Pass)
        .count()
}

#[test]
#[ignore = "needs root"]
fn rule_for_connectionless_acks_spares_old_and_new_connections() {
    for address in SERVER_ADDRESSES {
        let network = Network::create();
        let listener = TcpListener::bind((address, 80)).unwrap();
        let old_connection = connect_tcp(&network, &listener);
        let data_plane = start_dropping("tcp_flags=A/A connection=new+closed");
        for [client, server] in [old_connection, connect_tcp(&network, &listener)] {
            transfer_bytes(&client, &server);
            transfer_bytes(&server, &client);
        }
        assert_segments_are_established(&take_samples(&data_plane));
    }
}

fn assert_segments_are_established(samples: &[Sample]) {
    let acks: Vec<_> = samples
        .iter()
        .filter(|sample| sample.header.tcp_flags & tcp_flags::ACK != 0)
        .collect();
    assert!(acks.len() >= 5);
    assert!(
        acks.iter()
            .all(|sample| (sample.header.connection(), sample.rule) == (Established, None)),
        "{acks:#?}"
    );
}

#[test]
#[ignore = "needs root"]
fn flows_behind_dnat_are_established_and_never_closed() {
    let network = Network::create();
    let container = network.server.create_container("80, 514").unwrap();
    let (listener, receiver) = container.run_inside(|| {
        (
            TcpListener::bind("10.0.0.2:80").unwrap(),
            bind_udp("10.0.0.2", 514),
        )
    });
    let data_plane = start_dropping("tcp_flags=A/A connection=new+closed");
    let [client, server] = connect_tcp(&network, &listener);
    transfer_bytes(&client, &server);
    transfer_bytes(&server, &client);
    assert_segments_are_established(&take_samples(&data_plane));
    assert!(is_dropped(&data_plane, &build_segment(1, tcp_flags::ACK)));

    let [translated, unanswered, closed] = ["192.0.2.1:514", "192.0.2.1:514", "192.0.2.1:515"]
        .map(|address| network.connect_udp(address.parse().unwrap()));
    let get_states = |socket| {
        send_datagrams(&data_plane, socket, b"log", 64)
            .into_iter()
            .map(|sample| sample.header.connection())
    };
    assert!(get_states(&translated).all(|state| state == Unknown));
    assert_eq!(get_states(&closed).next_back(), Some(Closed));
    assert!(get_states(&translated).all(|state| state == Unknown));

    // A reply to any client shows that a service listens, so state can separate a flood from its clients.
    receiver
        .send_to(b"reply", translated.local_addr().unwrap())
        .unwrap();
    translated.recv(&mut [0; 8]).unwrap();
    assert_eq!(get_states(&translated).next(), Some(Established));
    assert!(get_states(&unanswered).all(|state| state == New));
}

#[test]
#[ignore = "needs root"]
fn repeated_acks_get_the_budget_that_a_flood_earns() {
    let _network = Network::create();
    let _listener = TcpListener::bind("192.0.2.1:80").unwrap();
    let data_plane = start_dropping("tcp_flags=A connection=new+closed");
    let is_passed = |src_port| !is_dropped(&data_plane, &build_segment(src_port, tcp_flags::ACK));
    assert!((1..20_000).filter(|src_port| is_passed(*src_port)).count() <= 3);
    // 21,000 ACKs earn 82 packets, less up to one for each processor that the thread has run on.
    assert!((50..=82).contains(&(0..1000).filter(|_| is_passed(0)).count()));
}

#[test]
#[ignore = "needs root"]
fn real_client_answers_the_challenge_and_connects() {
    for address in SERVER_ADDRESSES {
        let network = Network::create();
        let listener = TcpListener::bind((address, 80)).unwrap();
        let data_plane = start_data_plane([build_automatic_rule(Action::Challenge, "dst_port=80")]);
        for _ in 0..5 {
            let [client, server] = connect_tcp(&network, &listener);
            transfer_bytes(&client, &server);
        }
        let mut samples = take_samples(&data_plane);
        samples.retain(|sample| sample.header.tcp_flags & tcp_flags::SYN != 0);
        assert!(samples.len() >= 10);
        assert_eq!(count_passed(&samples), 5);
    }
}

#[test]
#[ignore = "needs root"]
fn challenge_keeps_a_vlan_tag_that_the_driver_has_stripped() {
    for mode in [AttachMode::Native, AttachMode::Generic] {
        let network = Network::create_on("vlan7");
        let data_plane = create_data_plane(&XdpConfig {
            mode,
            ..build_server_config()
        });
        let listeners = SERVER_ADDRESSES.map(|address| TcpListener::bind((address, 80)).unwrap());
        for matcher in ["dst_port=81", "dst_port=80"] {
            set_automatic_rule(&data_plane, Action::Challenge, matcher);
            for listener in &listeners {
                connect_tcp(&network, listener);
            }
        }
        assert!(data_plane.get_totals().dropped.packets >= 2);
    }
}

#[test]
#[ignore = "needs root"]
fn challenge_goes_to_the_router_if_the_syn_came_from_a_load_balancer() {
    let network = Network::create();
    let data_plane = start_data_plane([build_automatic_rule(Action::Challenge, "dst_port=80")]);
    let listener = TcpListener::bind((SERVER_ADDRESSES[0], 81)).unwrap();
    let server = listener.local_addr().unwrap();
    // A neighbor is a router only once the host has reached a second address through it.
    for (client_number, expected_mac) in [(3, BALANCER_MAC), (4, ROUTER_MAC)] {
        let client = format!("198.51.100.{client_number}");
        let commands = format!(
            "ip address add {client}/32 dev eth0
             ip route replace 192.0.2.1 dev eth0 src {client}"
        );
        network.client.run_commands(&commands).unwrap();
        let command = format!("ip route add {client} via 192.0.2.2");
        network.server.run_command(&command).unwrap();
        let connect_client = || TcpStream::connect_timeout(&server, TIMEOUT).unwrap();
        network.client.run_inside(connect_client);
        let mut frame = build_frame(&PacketHeader {
            dst_addr: PacketHeader::new(server.ip(), protocol::TCP).dst_addr,
            ..build_segment(client_number, tcp_flags::SYN)
        });
        frame[..12].copy_from_slice([[2, 0, 0, 0, 0, 1], BALANCER_MAC].as_flattened());
        let XdpAction::Transmit(reply) = process_frame(&data_plane, &frame).unwrap() else {
            panic!("the SYN was not challenged")
        };
        assert_eq!(reply[..6], expected_mac);
    }
}

#[test]
#[ignore = "needs root"]
fn challenge_follows_the_earlier_syn_ack_to_the_only_client() {
    let network = Network::create();
    let data_plane = start_data_plane([build_automatic_rule(Action::Challenge, "dst_port=80")]);
    let listener = TcpListener::bind((SERVER_ADDRESSES[0], 81)).unwrap();
    let server = listener.local_addr().unwrap();
    let connect_client = || TcpStream::connect_timeout(&server, TIMEOUT).unwrap();
    let stream = network.client.run_inside(connect_client);
    let [dst_addr, src_addr] = [server, stream.local_addr().unwrap()]
        .map(|address| PacketHeader::new(address.ip(), protocol::TCP).dst_addr);
    let mut frame = build_frame(&PacketHeader {
        dst_addr,
        src_addr,
        ..build_segment(1, tcp_flags::SYN)
    });
    frame[..12].copy_from_slice([[2, 0, 0, 0, 0, 1], BALANCER_MAC].as_flattened());
    let XdpAction::Transmit(reply) = process_frame(&data_plane, &frame).unwrap() else {
        panic!("the SYN was not challenged")
    };
    assert_eq!(reply[..6], ROUTER_MAC);
}

#[test]
#[ignore = "needs root"]
fn unanswered_syn_passes_only_if_repeated_and_within_the_budget() {
    let _network = Network::create();
    let data_plane = start_data_plane([build_automatic_rule(Action::Challenge, "tcp_flags=S")]);
    data_plane.renew_lease();
    let send_syn = |src_port| {
        process_frame(
            &data_plane,
            &build_frame(&build_segment(src_port, tcp_flags::SYN)),
        )
        .unwrap()
    };
    let XdpAction::Transmit(reply) = send_syn(1) else {
        panic!("the SYN was not challenged")
    };
    let reply = flooddrop_core::frame::parse_ethernet(&reply).unwrap();
    assert_eq!(
        (reply.dst_port, reply.tcp_flags, reply.length),
        (1, tcp_flags::SYN | tcp_flags::ACK, 40)
    );
    assert_eq!(send_syn(1), XdpAction::Pass);
    let passed_count = (4..10_000)
        .filter(|index| send_syn(index / 2) == XdpAction::Pass)
        .count();
    assert!(
        (49..=49 + 39).contains(&passed_count),
        "{passed_count} SYNs passed"
    );
}

#[test]
#[ignore = "needs root"]
fn udp_reply_earns_credit_unless_it_is_an_error() {
    const QUERY: [u8; 17] = [9, 9, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 2, 0, 1];
    for address in SERVER_ADDRESSES {
        let network = Network::create();
        let server = bind_udp(address, 53);
        let client = network.connect_udp(server.local_addr().unwrap());
        let data_plane = start_dropping("protocol=udp connection=new spare=opening");
        for (response_code, expected_count) in [(1, 0), (0, 16)] {
            let samples = send_datagrams(&data_plane, &client, &QUERY, 1);
            assert_eq!(
                (samples[0].header.connection(), samples[0].verdict),
                (New, Verdict::Pass)
            );
            server
                .send_to(
                    &[9, 9, 0x81, response_code, 0, 0, 0, 0],
                    client.local_addr().unwrap(),
                )
                .unwrap();
            client.recv(&mut [0; 8]).unwrap();
            assert_eq!(count_deliveries(&data_plane, &client, 30), expected_count);
        }
        server.connect(client.local_addr().unwrap()).unwrap();
        assert_eq!(count_deliveries(&data_plane, &client, 30), 30);
    }
}

#[test]
#[ignore = "needs root"]
fn one_way_flow_is_spared_only_if_it_preceded_the_flood() {
    pin_thread();
    let network = Network::create();
    let server = bind_udp(SERVER_ADDRESSES[0], 514);
    let [old_flow, new_flow] = [(); 2].map(|()| network.connect_udp(server.local_addr().unwrap()));
    let data_plane = start_data_plane([]);
    send_datagrams(&data_plane, &old_flow, b"log", 1);
    thread::sleep(Duration::from_millis(3400));
    for socket in [&old_flow, &new_flow] {
        assert!(
            send_datagrams(&data_plane, socket, b"log", 2)
                .iter()
                .all(|sample| sample.header.connection() == New)
        );
    }
    for change in [
        parse_upsert(1, "protocol=udp connection=new", Action::Drop),
        parse_upsert(
            1,
            "protocol=udp connection=unknown+new+closed",
            Action::Drop,
        ),
    ] {
        apply_changes(&data_plane, [FilterChange::Clear, change]);
        assert_eq!(
            [&old_flow, &new_flow].map(|socket| count_deliveries(&data_plane, socket, 50)),
            [50, 0]
        );
    }
    apply_changes(&data_plane, [FilterChange::Clear]);
    // The old flow may belong to a flood that grew slowly, so it gets 1 in 256 of the matched packets.
    let mut flood_packet_count = 25 * 256;
    for (action, matcher) in [
        (Action::RateLimit { pps: 0 }, "protocol=udp connection=new"),
        (Action::Drop, "protocol=udp connection=new"),
        (Action::Drop, "protocol=udp connection=unknown+new+closed"),
    ] {
        set_automatic_rule(&data_plane, action, matcher);
        assert!((0..flood_packet_count).all(|_| is_dropped(&data_plane, &build_header(514))));
        // The 100 packets below count toward the next budget.
        flood_packet_count = 25 * 256 - 100;
        take_samples(&data_plane);
        assert_eq!(
            [&new_flow, &old_flow].map(|socket| count_deliveries(&data_plane, socket, 50)),
            [0, 25]
        );
    }
    // Without a flood, each renewal allows the packets that one sample stands for.
    data_plane.renew_lease();
    assert_eq!(count_deliveries(&data_plane, &old_flow, 5), 1);
    // An operator's rule that spares the flow does not exempt it from an automatic one.
    apply_changes(
        &data_plane,
        [parse_upsert(1, "protocol=udp connection=new", Action::Drop)],
    );
    set_automatic_rule(&data_plane, Action::Drop, "protocol=udp connection=new");
    assert_eq!(count_deliveries(&data_plane, &old_flow, 5), 0);
    // Its samples say `new`, so an allowlist entry for that state still covers it.
    apply_changes(
        &data_plane,
        [
            parse_upsert(1, "protocol=udp", Action::Drop),
            parse_upsert(2, "protocol=udp connection=new", Action::Allow),
        ],
    );
    server
        .set_read_timeout(Some(Duration::from_millis(100)))
        .unwrap();
    while server.recv(&mut [0; 20]).is_ok() {}
    server
        .set_read_timeout(Some(Duration::from_secs(10)))
        .unwrap();
    old_flow.send(b"allowed").unwrap();
    assert_eq!(server.recv(&mut [0; 20]).ok(), Some(7));
}

#[test]
#[ignore = "needs root"]
fn icmp_error_follows_the_flow_that_it_quotes() {
    let _network = Network::create();
    let data_plane = start_data_plane([]);
    for (server, client, error_type) in [
        ("192.0.2.1", "192.0.2.2", 3),
        ("2001:db8::1", "2001:db8::2", 1),
    ] {
        bind_udp(server, 0)
            .send_to(b"request", (client, 9))
            .unwrap();
        let mut error = None;
        wait_until(|| {
            error = take_samples(&data_plane)
                .into_iter()
                .find(|sample| sample.header.src_port == error_type);
            error.is_some()
        });
        assert_eq!(error.unwrap().header.connection(), Established);
    }
}

#[test]
#[ignore = "needs root"]
fn one_way_flow_is_recorded_under_every_rule_that_passes_it() {
    let _network = Network::create();
    let ports = [511, 512, 513, 514];
    let _servers = ports.map(|port| bind_udp(SERVER_ADDRESSES[0], port));
    let data_plane = start_data_plane([
        crate::model::build_upsert(1, "dst_port=511".parse().unwrap(), Action::Drop, true),
        parse_upsert(2, "dst_port=512", Action::RateLimit { pps: 1000 }),
        parse_upsert(3, "dst_port=513 connection=closed", Action::Drop),
        parse_upsert(4, "dst_port=514", Action::Allow),
    ]);
    let list_drops = || ports.map(|port| is_dropped(&data_plane, &build_header(port)));
    assert_eq!(list_drops(), [false; 4]);
    thread::sleep(Duration::from_millis(3400));
    assert_eq!(list_drops(), [false; 4]);
    let rule = parse_upsert(5, "protocol=udp connection=new", Action::Drop);
    apply_changes(&data_plane, [FilterChange::Clear, rule]);
    assert_eq!(list_drops(), [false; 4]);
    assert!(is_dropped(&data_plane, &build_header(1)));
}

/// Sends a SYN from `src_port`, and the reset with which a client answers its challenge.
fn answer_challenge(data_plane: &XdpDataPlane, src_port: u16) {
    let syn = build_frame(&build_segment(src_port, tcp_flags::SYN));
    let XdpAction::Transmit(challenge) = process_frame(data_plane, &syn).unwrap() else {
        panic!("the SYN was not challenged")
    };
    let mut reset = build_frame(&build_segment(src_port, tcp_flags::RST));
    reset[38..42].copy_from_slice(&challenge[42..46]);
    process_frame(data_plane, &reset).unwrap();
}

#[test]
#[ignore = "needs root"]
fn repeated_syn_passes_with_another_source_port() {
    let _network = Network::create();
    let data_plane = start_data_plane([build_automatic_rule(Action::Challenge, "tcp_flags=S")]);
    answer_challenge(&data_plane, 1000);
    let syn = build_frame(&build_segment(2000, tcp_flags::SYN));
    assert_eq!(process_frame(&data_plane, &syn).unwrap(), XdpAction::Pass);
    assert_ne!(process_frame(&data_plane, &syn).unwrap(), XdpAction::Pass);
}

/// A router that hashes the IPv6 flow label sends each repeated SYN to another server.
#[test]
#[ignore = "needs root"]
fn repeated_syn_passes_at_another_server_that_has_the_admission() {
    crate::isolate_thread();
    let servers = [(); 2].map(|()| create_data_plane(&crate::build_config()));
    for server in &servers {
        set_automatic_rule(server, Action::Challenge, "tcp_flags=S");
    }
    let ipv6_header = PacketHeader {
        src_addr: 0x2001_0db8_0001 << 80 | 9,
        dst_port: 80,
        length: 60,
        ..PacketHeader::new("2001:db8::1".parse().unwrap(), protocol::TCP)
    };
    for (header, sequence_offset) in [(build_segment(1000, 0), 38), (ipv6_header, 58)] {
        let send_segment = |server: usize, tcp_flags, sequence: &[u8]| {
            let mut frame = build_frame(&PacketHeader {
                tcp_flags,
                ..header
            });
            frame[sequence_offset..][..4].copy_from_slice(sequence);
            process_frame(&servers[server], &frame).unwrap()
        };
        let sequences = (0..20_u32)
            .map(|index| index.wrapping_mul(0x9e37_79b9).to_be_bytes())
            .collect::<Vec<_>>();
        for sequence in &sequences {
            let XdpAction::Transmit(challenge) = send_segment(0, tcp_flags::SYN, sequence) else {
                panic!("the SYN was not challenged")
            };
            send_segment(0, tcp_flags::RST, &challenge[sequence_offset + 4..][..4]);
        }
        assert_eq!(
            send_segment(0, tcp_flags::SYN, &sequences[0]),
            XdpAction::Pass
        );
        assert_eq!(take_samples(&servers[0]).len(), 41);
        let mut admissions = Vec::new();
        wait_until(|| {
            admissions = servers[0].take_unused_admissions();
            !admissions.is_empty()
        });
        assert_eq!(admissions.len(), 19);
        servers[1].add_admissions(&admissions);
        for (index, sequence) in sequences.iter().enumerate() {
            let action = send_segment(1, tcp_flags::SYN, sequence);
            assert_eq!(action == XdpAction::Pass, index > 0, "SYN {index}");
        }
    }
}

#[test]
#[ignore = "needs root"]
fn veth_that_discards_challenges_gets_the_generic_hook() {
    let network = Network::create();
    network
        .client
        .run_command("ethtool --features eth0 gro off")
        .unwrap();
    let listener = TcpListener::bind("192.0.2.1:80").unwrap();
    let data_plane = start_data_plane([build_automatic_rule(Action::Challenge, "dst_port=80")]);
    let address = listener.local_addr().unwrap();
    let connect = || TcpStream::connect_timeout(&address, Duration::from_millis(100));
    assert!(network.client.run_inside(connect).is_err());
    wait_until(|| {
        data_plane.renew_lease();
        data_plane.get_status().attachments[0].mode == "xdp-generic"
    });
    // This exceeds the budget for SYNs whose challenge is not answered.
    for _ in 0..60 {
        connect_tcp(&network, &listener);
    }
}

#[test]
#[ignore = "needs root"]
fn port_of_a_socket_on_another_device_is_new() {
    let network = Network::create();
    let commands = "ip link add upper0 index 77 up type veth peer name upper1
                    ip address add fe80::1/64 dev upper0 nodad";
    network.server.run_commands(commands).unwrap();
    // A link-local address binds the socket to its device.
    let _socket = UdpSocket::bind("[fe80::1%77]:514").unwrap();
    let data_plane = start_data_plane([parse_upsert(1, "connection=unknown+closed", Action::Drop)]);
    data_plane.renew_lease();
    assert_eq!(
        [514, 515].map(|port| is_dropped(&data_plane, &build_header(port))),
        [false, true]
    );
}

#[test]
#[ignore = "needs root"]
fn port_without_a_socket_is_not_closed_after_the_flood() {
    let network = Network::create();
    let data_plane = start_dropping("protocol=udp connection=closed");
    let flood = network.connect_udp("192.0.2.1:515".parse().unwrap());
    let is_closed = || {
        take_samples(&data_plane);
        is_dropped(&data_plane, &build_header(514))
    };
    take_samples(&data_plane);
    wait_until(|| {
        (0..200).for_each(|_| drop(flood.send(b"flood")));
        is_closed()
    });
    thread::sleep(Duration::from_millis(5100));
    assert!(!is_closed());
}
