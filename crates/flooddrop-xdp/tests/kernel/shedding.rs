//! Admission control: its signal, what it never sheds, and the order in which it sheds the rest.

use std::net::{IpAddr, SocketAddr, TcpListener};
use std::time::Duration;

use flooddrop_core::tcp_flags::{ACK, SYN};
use flooddrop_core::{Action, FilterChange, Mode, PacketHeader, RuleId, Verdict, protocol};
use flooddrop_filter::DataPlane;
use flooddrop_xdp::testing::{FrameSocket, PinDirectory, get_busy_period, set_backlog};
use flooddrop_xdp::{XdpConfig, XdpDataPlane};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::net::sockopt::set_socket_send_buffer_size_force;

use crate::connections::{connect_tcp, transfer_bytes};
use crate::fast_path::{build_segment, check_cost};
use crate::model::{build_header, parse_upsert};
use crate::network::{Network, SERVER_ADDRESSES, bind_udp, build_server_config, wait_until};
use crate::{apply_changes, build_frame, create_data_plane, is_dropped, take_samples};

/// Backlogs, in packets, at which everything that may be shed is, and at which only a heavy class is.
const FULL_BACKLOG: u64 = 256;
const SHORT_BACKLOG: u64 = 50;

fn protect_servers() -> FilterChange {
    let prefixes = ["192.0.2.0/25", "2001:db8::/64"].map(|text| text.parse().unwrap());
    FilterChange::SetProtectedPrefixes(prefixes.into())
}

fn create_protecting_data_plane(config: &XdpConfig) -> XdpDataPlane {
    let data_plane = create_data_plane(config);
    apply_changes(&data_plane, [protect_servers()]);
    data_plane
}

fn is_shed(data_plane: &XdpDataPlane, backlog: u64, header: &PacketHeader) -> bool {
    set_backlog(data_plane, backlog).unwrap();
    is_dropped(data_plane, header)
}

fn build_datagram(client: SocketAddr, server: SocketAddr) -> PacketHeader {
    PacketHeader {
        protocol: protocol::UDP,
        length: 100,
        ..build_segment(client, server, 0)
    }
}

fn build_packet_to(destination: &str) -> PacketHeader {
    PacketHeader {
        length: 100,
        ..PacketHeader::new(destination.parse().unwrap(), protocol::UDP)
    }
}

/// Sends 100 packets of `header`'s class, each from another unknown source. Returns whether the last was shed.
fn flood_class(data_plane: &XdpDataPlane, header: &PacketHeader) -> bool {
    (1..=100).fold(false, |_, index: u128| {
        let src_addr = index << 112;
        is_shed(
            data_plane,
            SHORT_BACKLOG,
            &PacketHeader {
                src_addr,
                ..*header
            },
        )
    })
}

#[test]
#[ignore = "needs root"]
fn busy_period_lasts_until_the_poll_thread_sleeps() {
    let (network, pins) = (Network::create(), PinDirectory::create().unwrap());
    network.server.enable_threaded_napi("eth0").unwrap();
    let data_plane = create_protecting_data_plane(&XdpConfig {
        next_program: Some(pins.pin_delay_program(5_000_000).unwrap()),
        ..build_server_config()
    });
    let socket = FrameSocket::open(&network.client, "eth0").unwrap();
    let (frames, mut sent_count) = (vec![build_frame(&build_header(1)); 200], 0);
    let mut periods = Vec::new();
    // On a busy machine, the thread can keep up with a sender that is preempted.
    wait_until(|| {
        sent_count += socket.send_frames(&frames).unwrap() as u64;
        wait_until(|| data_plane.get_totals().passed.packets >= sent_count);
        std::thread::sleep(Duration::from_millis(50));
        let period = get_busy_period(&data_plane, "eth0").unwrap();
        periods.extend(period.filter(|[_, packet_count]| (64..=200).contains(packet_count)));
        periods.len() >= 2
    });
    let sleep_count = periods[1][0] - periods[0][0];
    assert!((1..=sent_count).contains(&sleep_count), "{periods:?}");
    assert_eq!(data_plane.get_shed_packet_count(), 0);
}

#[test]
#[ignore = "needs root"]
fn full_rate_overload_is_shed_only_if_most_of_it_can_be() {
    let (network, pins) = (Network::create(), PinDirectory::create().unwrap());
    network.server.enable_threaded_napi("eth0").unwrap();
    let data_plane = create_protecting_data_plane(&XdpConfig {
        next_program: Some(pins.pin_delay_program(50_000).unwrap()),
        sample_rate: XdpConfig::default().sample_rate,
        ..build_server_config()
    });
    apply_changes(&data_plane, [parse_upsert(1, "dst_port=1", Action::Allow)]);
    let socket = FrameSocket::open(&network.client, "eth0").unwrap();
    // A full send buffer would slow the sender down to the server's pace.
    set_socket_send_buffer_size_force(&socket, 8 << 20).unwrap();
    let frames = [1, 2].map(|port| build_frame(&build_header(port)));
    let (mut rng, mut allowlisted_count) = (SmallRng::seed_from_u64(1), 0);
    let mut send_frames = |allowlisted_share| {
        for _ in 0..5000 {
            let is_allowlisted = rng.random_bool(allowlisted_share);
            let sent_count = socket.send_frames(&[&frames[usize::from(!is_allowlisted)]]);
            allowlisted_count += sent_count.unwrap() as u64 * u64::from(is_allowlisted);
        }
    };
    wait_until(|| {
        send_frames(0.9);
        data_plane.get_totals().passed.packets > 6000
    });
    assert_eq!(data_plane.get_shed_packet_count(), 0);
    wait_until(|| {
        send_frames(0.05);
        data_plane.get_shed_packet_count() > 20_000
    });
    wait_until(|| data_plane.get_totals().allowed.packets == allowlisted_count);
}

#[test]
#[ignore = "needs root"]
fn full_rate_fragments_of_an_established_flow_start_no_shedding() {
    let (network, pins) = (Network::create(), PinDirectory::create().unwrap());
    network.server.enable_threaded_napi("eth0").unwrap();
    let data_plane = create_protecting_data_plane(&XdpConfig {
        next_program: Some(pins.pin_delay_program(50_000).unwrap()),
        sample_rate: XdpConfig::default().sample_rate,
        ..build_server_config()
    });
    let receiver = bind_udp(SERVER_ADDRESSES[0], 4500);
    receiver.connect("192.0.2.2:4500").unwrap();
    let header = build_datagram(
        receiver.peer_addr().unwrap(),
        receiver.local_addr().unwrap(),
    );
    let frames = [[0x20, 0], [0x20, 10], [0x20, 20], [0, 30]].map(|fragment_field| {
        let mut frame = build_frame(&header);
        frame[20..22].copy_from_slice(&fragment_field);
        frame
    });
    let socket = FrameSocket::open(&network.client, "eth0").unwrap();
    set_socket_send_buffer_size_force(&socket, 8 << 20).unwrap();
    wait_until(|| {
        for _ in 0..2000 {
            socket.send_frames(&frames).unwrap();
        }
        data_plane.get_totals().passed.packets > 10_000
    });
    assert_eq!(data_plane.get_shed_packet_count(), 0);
}

#[test]
#[ignore = "needs root"]
fn only_protected_destinations_are_shed_and_none_before_the_first_policy() {
    let _network = Network::create();
    let data_plane = create_data_plane(&build_server_config());
    let list_verdicts = || {
        ["192.0.2.1", "2001:db8::1", "192.0.2.128", "2001:db8:0:1::1"]
            .map(|destination| is_shed(&data_plane, FULL_BACKLOG, &build_packet_to(destination)))
    };
    apply_changes(&data_plane, []);
    assert_eq!(list_verdicts(), [false; 4]);
    apply_changes(&data_plane, [protect_servers()]);
    assert_eq!(list_verdicts(), [true, true, false, false]);
    assert_eq!(data_plane.get_shed_packet_count(), 2);
    assert_eq!(data_plane.get_totals().dropped.packets, 2);
}

#[test]
#[ignore = "needs root"]
fn allowlisted_packet_is_not_shed() {
    let _network = Network::create();
    let data_plane = create_protecting_data_plane(&build_server_config());
    apply_changes(&data_plane, [parse_upsert(1, "dst_port=1", Action::Allow)]);
    assert!(!flood_class(&data_plane, &build_header(1)));
    assert!(!is_shed(&data_plane, FULL_BACKLOG, &build_header(1)));
    apply_changes(&data_plane, [FilterChange::Remove(RuleId::Global(1))]);
    assert!(is_shed(&data_plane, FULL_BACKLOG, &build_header(1)));
}

#[test]
#[ignore = "needs root"]
fn observed_destination_is_not_shed() {
    let _network = Network::create();
    let data_plane = create_protecting_data_plane(&build_server_config());
    for (default, exception) in [
        (Mode::Observe, Mode::Enforce),
        (Mode::Enforce, Mode::Observe),
    ] {
        let prefixes = vec![("192.0.2.2".parse().unwrap(), exception)];
        apply_changes(&data_plane, [FilterChange::SetModes { default, prefixes }]);
        for (destination, mode) in [
            ("192.0.2.1", default),
            ("2001:db8::1", default),
            ("192.0.2.2", exception),
        ] {
            let is_shed = is_shed(&data_plane, FULL_BACKLOG, &build_packet_to(destination));
            assert_eq!(is_shed, mode == Mode::Enforce, "{destination} in {mode:?}");
        }
    }
}

#[test]
#[ignore = "needs root"]
fn nothing_is_shed_after_the_lease_or_without_admission_control() {
    let _network = Network::create();
    let data_plane = create_protecting_data_plane(&XdpConfig {
        lease: Duration::from_secs(2),
        ..build_server_config()
    });
    wait_until(|| !is_shed(&data_plane, FULL_BACKLOG, &build_header(1)));
    data_plane.renew_lease();
    assert!(is_shed(&data_plane, FULL_BACKLOG, &build_header(1)));
    let data_plane = create_protecting_data_plane(&XdpConfig {
        has_admission_control: false,
        ..crate::build_config()
    });
    assert!(!is_shed(&data_plane, FULL_BACKLOG, &build_header(1)));
}

#[test]
#[ignore = "needs root"]
fn established_flow_is_not_shed() {
    for address in SERVER_ADDRESSES {
        let network = Network::create();
        let listener = TcpListener::bind((address, 80)).unwrap();
        let older = connect_tcp(&network, &listener);
        let data_plane = create_protecting_data_plane(&build_server_config());
        let newer = connect_tcp(&network, &listener);
        let service = bind_udp(address, 53);
        let resolver = network.connect_udp(service.local_addr().unwrap());
        let [client, server] = [&resolver, &service].map(|socket| socket.local_addr().unwrap());
        service.send_to(b"response", client).unwrap();
        let [older, newer] = [&older[0], &newer[0]].map(|stream| {
            build_segment(
                stream.local_addr().unwrap(),
                stream.peer_addr().unwrap(),
                ACK,
            )
        });
        for header in [older, newer, build_datagram(client, server)] {
            assert!(!is_shed(&data_plane, FULL_BACKLOG, &header), "{header:?}");
            let other = PacketHeader {
                src_port: 7,
                ..header
            };
            assert!(is_shed(&data_plane, FULL_BACKLOG, &other), "{other:?}");
        }
    }
}

#[test]
#[ignore = "needs root"]
fn heaviest_class_is_shed_first_and_its_samples_still_need_a_rule() {
    let _network = Network::create();
    let data_plane = create_protecting_data_plane(&build_server_config());
    // Ports 1 to 3 have a socket. Of 256 classes, a light one can share the heavy one's.
    assert!(flood_class(&data_plane, &build_header(9000)));
    assert!(is_shed(&data_plane, SHORT_BACKLOG, &build_header(9001)));
    let light_headers = [
        build_header(1),
        build_header(2),
        build_header(3),
        build_packet_to("192.0.2.2"),
        build_packet_to("2001:db8::1"),
    ];
    let shed_headers = light_headers
        .iter()
        .filter(|header| is_shed(&data_plane, SHORT_BACKLOG, header));
    assert!(shed_headers.count() <= 1);
    // The client's kernel can still be reporting its multicast groups.
    let mut samples = take_samples(&data_plane);
    samples.retain(|sample| !sample.header.destination().is_multicast());
    assert_eq!(samples.len(), 106);
    assert!(
        samples
            .iter()
            .all(|sample| sample.verdict == Verdict::Pass && sample.rule.is_none())
    );
}

#[test]
#[ignore = "needs root"]
fn served_source_passes_in_a_heavy_class_until_it_is_busy() {
    for address in SERVER_ADDRESSES {
        let network = Network::create();
        let data_plane = create_protecting_data_plane(&build_server_config());
        let listener = TcpListener::bind((address, 80)).unwrap();
        let [client, server] = connect_tcp(&network, &listener);
        let syn = build_segment(
            client.local_addr().unwrap(),
            client.peer_addr().unwrap(),
            SYN,
        );
        assert!(flood_class(&data_plane, &syn));
        assert!(is_shed(&data_plane, SHORT_BACKLOG, &syn));
        transfer_bytes(&server, &client);
        let passed = (0..100).take_while(|_| !is_shed(&data_plane, SHORT_BACKLOG, &syn));
        assert!((10..30).contains(&passed.count()));
    }
}

#[test]
#[ignore = "needs root"]
fn udp_client_is_served_only_after_a_later_reply() {
    let _network = Network::create();
    let data_plane = create_protecting_data_plane(&build_server_config());
    let (service, client) = (
        bind_udp(SERVER_ADDRESSES[0], 53),
        IpAddr::from([192, 0, 2, 2]),
    );
    let query = build_datagram((client, 1000).into(), service.local_addr().unwrap());
    for (client_port, is_served) in [(1001, false), (1002, true)] {
        service.send_to(b"response", (client, client_port)).unwrap();
        assert!(flood_class(&data_plane, &query));
        assert_eq!(is_shed(&data_plane, SHORT_BACKLOG, &query), !is_served);
        std::thread::sleep(Duration::from_millis(600));
    }
}

#[test]
#[ignore = "needs root"]
fn shed_packet_stays_within_its_instruction_count() {
    let _network = Network::create();
    let data_plane = create_protecting_data_plane(&XdpConfig {
        sample_rate: XdpConfig::default().sample_rate,
        ..build_server_config()
    });
    let syn = build_segment(
        ([192, 0, 2, 9], 1000).into(),
        ([192, 0, 2, 1], 80).into(),
        SYN,
    );
    for (header, limits) in [(syn, [495.0, 1.25]), (build_header(9000), [665.0, 4.25])] {
        assert!(flood_class(&data_plane, &header));
        set_backlog(&data_plane, SHORT_BACKLOG).unwrap();
        let frames = vec![build_frame(&header); 200];
        assert!(check_cost(&data_plane, "a shed packet", frames, limits) < 0.01);
    }
}
