//! The fast path: its instruction counts, the flow summary, and repeated packets in a large flood.

use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use flooddrop_core::tcp_flags::{ACK, SYN};
use flooddrop_core::{Action, Family, FilterChange, PacketHeader, RuleId, protocol};
use flooddrop_filter::DataPlane;
use flooddrop_xdp::testing::{
    FrameTrace, PinDirectory, TraceRunner, XdpAction, age_summary, count_instructions,
    fill_summary, get_summary_side, has_socket_summary, is_refusal_log_read, process_frame,
    set_hot_rules, start_refusal_log,
};
use flooddrop_xdp::{XdpConfig, XdpDataPlane};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::net::{AddressFamily, SocketType};

use crate::connections::{build_automatic_rule, connect_tcp, send_datagrams, transfer_bytes};
use crate::model::{build_header, parse_upsert};
use crate::network::{
    Network, SERVER_ADDRESSES, bind_udp, build_server_config, pin_thread, wait_until,
};
use crate::{
    apply_changes, build_config, build_frame, create_data_plane, is_dropped, isolate_thread,
    take_samples,
};

/// The ID of [`build_automatic_rule`].
const HOT_ID: RuleId = RuleId::Local(1);
const SOURCE_ADDRESS_OFFSET: usize = 26;
pub(crate) const UNCONNECTED_ACKS: &str = "tcp_flags=A/A connection=unknown+new+closed";

/// Returns a segment without payload.
pub(crate) fn build_segment(client: SocketAddr, server: SocketAddr, tcp_flags: u8) -> PacketHeader {
    PacketHeader {
        src_addr: Family::split_address(client.ip()).1,
        src_port: client.port(),
        dst_port: server.port(),
        length: if server.is_ipv4() { 40 } else { 60 },
        ttl: 60,
        tcp_flags,
        ..PacketHeader::new(server.ip(), protocol::TCP)
    }
}

/// Returns a segment from a random source to port 80 of `server`.
fn generate_segment(rng: &mut SmallRng, server: &str, tcp_flags: u8) -> PacketHeader {
    let server = SocketAddr::new(server.parse().unwrap(), 80);
    let source = match server.ip() {
        IpAddr::V4(_) => IpAddr::from(rng.random::<[u8; 4]>()),
        IpAddr::V6(_) => IpAddr::from(rng.random::<[u8; 16]>()),
    };
    let client = SocketAddr::new(source, rng.random_range(32_768..61_000));
    build_segment(client, server, tcp_flags)
}

/// Installs a hot rule, and waits until the filter reads the flow summary.
pub(crate) fn start_hot_rule(data_plane: &XdpDataPlane, action: Action, matcher: &str) {
    apply_changes(data_plane, [build_automatic_rule(action, matcher)]);
    wait_until(|| {
        set_hot_rules(data_plane, &[HOT_ID]);
        take_samples(data_plane);
        get_summary_side(data_plane).is_some()
    });
}

/// Clears and completes each side of the summary, which then has nothing that a program has added.
pub(crate) fn rotate_summary(data_plane: &XdpDataPlane) {
    for _ in 0..3 {
        let side = get_summary_side(data_plane);
        wait_until(|| {
            age_summary(data_plane);
            take_samples(data_plane);
            get_summary_side(data_plane) != side
        });
    }
    assert!(get_summary_side(data_plane).is_some());
}

/// Returns rules like those of a fleet: for other victims, for source networks, and a few for the
/// flooded port itself, which the test's packets miss only by their TTL or length.
fn generate_other_rules(rng: &mut SmallRng) -> Vec<FilterChange> {
    let generate_rule = |id: u64| {
        let ([a, b, c], port) = (rng.random::<[u8; 3]>(), rng.random_range(1024..30_000));
        let (victim, source) = if id.is_multiple_of(2) {
            (format!("198.18.{a}.{b}"), format!("{a}.{b}.{c}.0/24"))
        } else {
            (
                format!("2001:db8:{a:x}::{b:x}"),
                format!("{a:x}00:{b:x}:{c:x}::/48"),
            )
        };
        let server = SERVER_ADDRESSES[usize::from(id % 2 == 1)];
        let matcher = match id {
            0..8 => format!("dst_addr={server} dst_port=80 tcp_flags=S ttl={}", 100 + id),
            8..16 => format!(
                "dst_addr={server} dst_port=80 protocol=tcp length={}",
                100 + id
            ),
            16..200 => format!("src_addr={source}"),
            200..1500 => format!("dst_addr={victim} protocol=udp src_port=123 length={port}"),
            _ => format!("dst_addr={victim} tcp_flags=S dst_port={port}"),
        };
        let action = if (16..32).contains(&id) {
            Action::Allow
        } else {
            Action::Drop
        };
        parse_upsert(id, &matcher, action)
    };
    (0..3000).map(generate_rule).collect()
}

/// Asserts the mean cost of `frames`, and returns the share that has passed.
#[track_caller]
pub(crate) fn check_cost(
    data_plane: &XdpDataPlane,
    case: &str,
    frames: Vec<Vec<u8>>,
    [max_instructions, max_calls]: [f64; 2],
) -> f64 {
    let frame_count = frames.len() as f64;
    let count = count_instructions(data_plane, frames).unwrap();
    let [instructions, calls, passed_share] =
        [count.instructions, count.calls, count.passed_frames]
            .map(|total| total as f64 / frame_count);
    println!("{case}: {instructions} instructions and {calls} calls per frame");
    assert!(
        instructions <= max_instructions && calls <= max_calls,
        "{case} takes {instructions} instructions and {calls} calls per frame"
    );
    passed_share
}

fn create_sampling_data_plane() -> XdpDataPlane {
    create_data_plane(&XdpConfig {
        sample_rate: XdpConfig::default().sample_rate,
        ..build_config()
    })
}

/// A call costs as much as 100 instructions. The limits leave about 5% for the packets that are sampled.
#[test]
#[ignore = "needs root"]
fn common_packets_stay_within_their_instruction_counts() {
    // The rule's conditions, the flags, and the instructions for IPv4 and IPv6.
    const CASES: [(Action, &str, u8, [f64; 2]); 4] = [
        (Action::Drop, "tcp_flags=F", ACK, [310.0, 315.0]),
        (Action::Drop, "tcp_flags=A", ACK, [400.0, 440.0]),
        (Action::Drop, UNCONNECTED_ACKS, ACK, [520.0, 560.0]),
        (Action::Challenge, "tcp_flags=S", SYN, [745.0, 790.0]),
    ];
    let (network, mut rng) = (Network::create(), SmallRng::seed_from_u64(1));
    let data_plane = create_data_plane(&XdpConfig {
        sample_rate: XdpConfig::default().sample_rate,
        ..build_server_config()
    });
    apply_changes(&data_plane, generate_other_rules(&mut rng));
    start_refusal_log(&data_plane, 0);
    // Replies to two addresses make the client a router.
    let listeners = SERVER_ADDRESSES.map(|server| TcpListener::bind((server, 80)).unwrap());
    let connect_clients = || {
        listeners
            .each_ref()
            .map(|listener| connect_tcp(&network, listener))
    };
    connect_clients();
    network.add_client_addresses();
    connect_clients();
    for (action, conditions, tcp_flags, max_instructions) in CASES {
        for (family_index, server) in SERVER_ADDRESSES.into_iter().enumerate() {
            let matcher = format!("dst_addr={server} dst_port=80 {conditions}");
            apply_changes(&data_plane, [build_automatic_rule(action, &matcher)]);
            set_hot_rules(&data_plane, &[HOT_ID]);
            if conditions == UNCONNECTED_ACKS || action == Action::Challenge {
                start_hot_rule(&data_plane, action, &matcher);
                wait_until(|| has_socket_summary(&data_plane));
            }
            for tag in [&[][..], &[0x81, 0, 0, 7]] {
                let generate_frame = |_| {
                    let mut frame = build_frame(&generate_segment(&mut rng, server, tcp_flags));
                    frame.splice(12..12, tag.iter().copied());
                    frame
                };
                let (case, frames) = (
                    format!("{matcher}, tag {tag:?}"),
                    (0..1000).map(generate_frame).collect(),
                );
                let passed_share = check_cost(
                    &data_plane,
                    &case,
                    frames,
                    [max_instructions[family_index], 0.25],
                );
                assert_eq!(passed_share > 0.5, conditions == "tcp_flags=F", "{case}");
            }
        }
    }
}

#[test]
#[ignore = "needs root"]
fn extension_headers_cost_a_bounded_number_of_instructions_per_byte() {
    isolate_thread();
    let data_plane = create_sampling_data_plane();
    apply_changes(&data_plane, []);
    let mut frame = build_frame(&PacketHeader {
        length: 1500,
        ..PacketHeader::new(SERVER_ADDRESSES[1].parse().unwrap(), protocol::UDP)
    });
    for kind in flooddrop_core::frame::EXTENSION_HEADERS.repeat(22) {
        let next_header = std::mem::replace(&mut frame[20], kind);
        frame.splice(54..54, [next_header, 0, 0, 0, 0, 0, 0, 0]);
    }
    frame.truncate(1514);
    check_cost(
        &data_plane,
        "176 extension headers",
        vec![frame; 20],
        [7.0 * 1514.0, 6.0],
    );
}

#[test]
#[ignore = "needs root"]
fn prefilter_forgets_removed_rules_and_keeps_those_added_meanwhile() {
    isolate_thread();
    let data_plane = create_sampling_data_plane();
    let add_rule =
        |port: u16| parse_upsert(port.into(), &format!("dst_port={port} ttl=0"), Action::Drop);
    apply_changes(&data_plane, (1..=6000).map(add_rule));
    apply_changes(
        &data_plane,
        (1..=5000).map(|id| FilterChange::Remove(RuleId::Global(id))),
    );
    // Each batch advances the rebuild by a few hundred slots.
    for start in (10_000..15_000).step_by(100) {
        apply_changes(&data_plane, (start..start + 100).map(add_rule));
    }
    assert!(
        (5001..=6000)
            .chain(10_000..15_000)
            .all(|port| is_dropped(&data_plane, &build_header(port)))
    );
    let frames = (1..5000).step_by(10).map(|dst_port| {
        build_frame(&PacketHeader {
            protocol: protocol::TCP,
            ..build_header(dst_port)
        })
    });
    check_cost(
        &data_plane,
        "a removed rule",
        frames.collect(),
        [280.0, 0.25],
    );
}

/// No program has seen the first connections, and none has sent anything since its handshake.
#[test]
#[ignore = "needs root"]
fn hot_rule_spares_idle_sockets_of_any_age_and_with_a_full_summary() {
    for [bound_address, address] in [
        [SERVER_ADDRESSES[0]; 2],
        [SERVER_ADDRESSES[1]; 2],
        ["::", SERVER_ADDRESSES[0]],
    ] {
        let (network, mut rng) = (Network::create(), SmallRng::seed_from_u64(1));
        let listener = TcpListener::bind((bound_address, 80)).unwrap();
        let connect_clients = || {
            let connect_client = |_| {
                let client = network
                    .client
                    .run_inside(|| TcpStream::connect((address, 80)));
                [client.unwrap(), listener.accept().unwrap().0]
            };
            (0..20).map(connect_client).collect::<Vec<_>>()
        };
        let mut connections = connect_clients();
        let data_plane = create_data_plane(&build_server_config());
        start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
        connections.extend(connect_clients());
        for change_summary in [|_: &_| {}, rotate_summary, fill_summary] {
            change_summary(&data_plane);
            for [client, _] in &connections {
                let ack = build_segment(
                    client.local_addr().unwrap(),
                    client.peer_addr().unwrap(),
                    ACK,
                );
                assert!(!is_dropped(&data_plane, &ack), "{ack:?}");
            }
            assert!(
                (0..100)
                    .all(|_| is_dropped(&data_plane, &generate_segment(&mut rng, address, ACK)))
            );
        }
        for [client, server] in &connections {
            transfer_bytes(client, server);
        }
        assert_eq!(data_plane.get_totals().dropped.packets, 300);
    }
}

#[test]
#[ignore = "needs root"]
fn hot_rule_spares_flows_that_have_no_socket() {
    let network = Network::create();
    let container = network.server.create_container("80, 514").unwrap();
    let (listener, receiver) = container.run_inside(|| {
        (
            TcpListener::bind("10.0.0.2:80").unwrap(),
            bind_udp("10.0.0.2", 514),
        )
    });
    let data_plane = create_data_plane(&build_server_config());
    start_hot_rule(
        &data_plane,
        Action::Drop,
        "ttl=64 connection=unknown+new+closed",
    );
    let sender = network.connect_udp("192.0.2.1:514".parse().unwrap());
    // The first packet of each flow passes, and gets a reply.
    apply_changes(&data_plane, [parse_upsert(1, "tcp_flags=S", Action::Allow)]);
    sender.set_ttl(63).unwrap();
    sender.send(b"request").unwrap();
    receiver
        .send_to(b"reply", receiver.recv_from(&mut [0; 8]).unwrap().1)
        .unwrap();
    sender.recv(&mut [0; 8]).unwrap();
    sender.set_ttl(64).unwrap();
    let [client, server] = connect_tcp(&network, &listener);
    for change_summary in [|_: &_| {}, rotate_summary] {
        transfer_bytes(&client, &server);
        transfer_bytes(&server, &client);
        change_summary(&data_plane);
        take_samples(&data_plane);
        send_datagrams(&data_plane, &sender, b"log", 3);
    }
    transfer_bytes(&client, &server);
    assert_eq!(data_plane.get_totals().dropped.packets, 0);
}

/// The filter sees the SYN, and the connection then runs over the loopback interface.
#[test]
#[ignore = "needs root"]
fn hot_rule_spares_a_new_socket_whose_replies_leave_through_another_interface() {
    isolate_thread();
    let data_plane = create_data_plane(&build_config());
    let listener = TcpListener::bind("127.0.0.1:80").unwrap();
    start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
    let (client, server) = (
        "127.0.0.1:5000".parse().unwrap(),
        listener.local_addr().unwrap(),
    );
    assert!(is_dropped(&data_plane, &build_segment(client, server, ACK)));
    assert!(!is_dropped(
        &data_plane,
        &build_segment(client, server, SYN)
    ));
    let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    rustix::net::bind(&socket, &client).unwrap();
    rustix::net::connect(&socket, &server).unwrap();
    let _connection = listener.accept().unwrap();
    assert!(!is_dropped(
        &data_plane,
        &build_segment(client, server, ACK)
    ));
}

/// Release 0.3.0 pins the connection map, but no summary.
#[test]
#[ignore = "needs root"]
fn summary_is_taken_over_or_else_waits_for_the_earlier_handshakes() {
    let (network, pins) = (Network::create(), PinDirectory::create().unwrap());
    let config = XdpConfig {
        pin_directory: Some(pins.get_path()),
        ..build_server_config()
    };
    let container = network.server.create_container("80").unwrap();
    let listener = container.run_inside(|| TcpListener::bind("10.0.0.2:80").unwrap());
    start_hot_rule(&create_data_plane(&config), Action::Drop, UNCONNECTED_ACKS);
    // The first process's filter decides, while the second one's egress program records.
    let second = create_data_plane(&config);
    let [client, server] = connect_tcp(&network, &listener);
    transfer_bytes(&server, &client);
    assert!(get_summary_side(&second).is_some());
    drop(second);

    std::fs::remove_file(pins.get_path().join("flooddrop-flow-summary-1")).unwrap();
    let third = create_data_plane(&config);
    apply_changes(
        &third,
        [build_automatic_rule(Action::Drop, UNCONNECTED_ACKS)],
    );
    set_hot_rules(&third, &[HOT_ID]);
    let start = Instant::now();
    while start.elapsed() < Duration::from_millis(300) {
        take_samples(&third);
        assert_eq!(get_summary_side(&third), None);
    }
    rotate_summary(&third);
    transfer_bytes(&client, &server);
    transfer_bytes(&server, &client);
    assert_eq!(third.get_totals().dropped.packets, 0);
}

#[test]
#[ignore = "needs root"]
fn real_client_answers_a_hot_challenge_in_each_rotation() {
    for address in SERVER_ADDRESSES {
        let network = Network::create();
        let listener = TcpListener::bind((address, 80)).unwrap();
        let data_plane = create_data_plane(&build_server_config());
        start_hot_rule(&data_plane, Action::Challenge, "dst_port=80");
        for change_summary in [|_: &_| {}, rotate_summary, fill_summary] {
            change_summary(&data_plane);
            connect_tcp(&network, &listener);
        }
        assert_eq!(data_plane.get_totals().dropped.packets, 3);
    }
}

#[test]
#[ignore = "needs root"]
fn challenge_returns_at_most_the_options_of_its_syn() {
    isolate_thread();
    let (data_plane, mut rng) = (
        create_data_plane(&build_config()),
        SmallRng::seed_from_u64(1),
    );
    apply_changes(
        &data_plane,
        [build_automatic_rule(Action::Challenge, "dst_port=80")],
    );
    for (option_bytes, payload_bytes, expected_bytes) in [(20, 0, 74), (40, 0, 54), (0, 4, 54)] {
        let mut frame = build_frame(&PacketHeader {
            length: 40 + u16::from(option_bytes + payload_bytes),
            ..generate_segment(&mut rng, SERVER_ADDRESSES[0], SYN)
        });
        frame[46] += (option_bytes / 4) << 4;
        let XdpAction::Transmit(reply) = process_frame(&data_plane, &frame).unwrap() else {
            panic!("the SYN was not challenged")
        };
        assert_eq!(reply.len(), expected_bytes);
    }
}

/// Returns a data plane with a hot rule that refuses segments with `tcp_flags`, and a flood of those.
fn start_flood(tcp_flags: u8) -> (XdpDataPlane, TraceRunner) {
    let data_plane = create_sampling_data_plane();
    match tcp_flags {
        SYN => start_hot_rule(&data_plane, Action::Challenge, "tcp_flags=S"),
        _ => start_hot_rule(
            &data_plane,
            Action::Drop,
            "tcp_flags=A connection=new+closed",
        ),
    }
    // Each source address occurs with many ports, and every SYN has the same sequence number.
    let server = SocketAddr::new(SERVER_ADDRESSES[0].parse().unwrap(), 80);
    let frames = (1024..2048).map(|port| {
        build_frame(&build_segment(
            ([1, 1, 1, 1], port).into(),
            server,
            tcp_flags,
        ))
    });
    let trace = FrameTrace::create(frames, 64, Some(SOURCE_ADDRESS_OFFSET)).unwrap();
    let flood = trace.load_ingress(&data_plane).unwrap();
    (data_plane, flood)
}

fn generate_frames(rng: &mut SmallRng, tcp_flags: u8, count: usize) -> Vec<Vec<u8>> {
    let generate_frame = |_| build_frame(&generate_segment(rng, SERVER_ADDRESSES[0], tcp_flags));
    (0..count).map(generate_frame).collect()
}

#[test]
#[ignore = "needs root"]
fn third_transmission_passes_while_refusals_are_logged() {
    check_third_transmission(2000, 1);
}

/// The 1,000,000 packets between two transmissions overwrite the flow table's fingerprints 2.5 times.
/// `fast_path::repeats` tests that the history spans 14,000,000. An emulated processor is too slow for this.
#[test]
#[ignore = "needs root"]
fn third_transmission_passes_in_a_full_rate_flood() {
    check_third_transmission(50_000, 20);
}

/// Separates the clients' first two transmissions by `run_count` floods of `run_length` packets.
fn check_third_transmission(run_length: u32, run_count: u32) {
    // The flood must reach the processor of the clients' packets, to complete their batch.
    pin_thread();
    isolate_thread();
    let (_listener, mut rng) = (
        TcpListener::bind("0.0.0.0:80").unwrap(),
        SmallRng::seed_from_u64(1),
    );
    for tcp_flags in [ACK, SYN] {
        let (data_plane, flood) = start_flood(tcp_flags);
        let mut clients = generate_frames(&mut rng, tcp_flags, 100);
        start_refusal_log(&data_plane, 14 * u64::from(run_length * run_count));
        // The last runs earn the budget for 100 packets.
        for (length, count) in [(0, 0), (run_length, run_count), (10_000, 3)] {
            for _ in 0..count {
                flood.run_frames(length).unwrap();
                wait_until(|| is_refusal_log_read(&data_plane));
            }
            assert_eq!(clients.len(), 100);
            clients.retain(|frame| process_frame(&data_plane, frame).unwrap() != XdpAction::Pass);
        }
        // Two clients can need the same mark.
        assert!(
            clients.len() <= 5,
            "{} of 100 clients have not passed",
            clients.len()
        );
        let passed_count = data_plane.get_totals().passed.packets;
        assert!(passed_count <= 110, "{passed_count} packets have passed");
    }
}

/// An emulated processor is too slow for this test.
#[test]
#[ignore = "needs root"]
fn full_rate_flood_reaches_the_fast_path_by_itself() {
    isolate_thread();
    let (_listener, mut rng) = (
        TcpListener::bind("0.0.0.0:80").unwrap(),
        SmallRng::seed_from_u64(1),
    );
    let (data_plane, flood) = start_flood(ACK);
    // The new version of the rule is not hot.
    apply_changes(
        &data_plane,
        [build_automatic_rule(Action::Drop, UNCONNECTED_ACKS)],
    );
    wait_until(|| {
        flood.run_frames(300_000).unwrap();
        take_samples(&data_plane);
        let count = count_instructions(&data_plane, generate_frames(&mut rng, ACK, 100)).unwrap();
        count.calls < 10 && count.passed_frames == 0
    });
}
