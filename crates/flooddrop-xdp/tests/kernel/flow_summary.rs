//! Established connections that neither the programs nor a list of sockets would add to the flow summary.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use flooddrop_core::tcp_flags::{ACK, SYN};
use flooddrop_core::{Action, Connection, FilterChange, RuleId, Verdict};
use flooddrop_filter::DataPlane;
use flooddrop_xdp::testing::{
    PinDirectory, age_summary, disable_socket_summary, get_summary_side, has_socket_summary,
    set_hot_rules,
};
use flooddrop_xdp::{XdpConfig, XdpDataPlane};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::net::{AddressFamily, SocketFlags, SocketType};

use crate::connections::{connect_tcp, transfer_bytes};
use crate::fast_path::{UNCONNECTED_ACKS, build_segment, rotate_summary, start_hot_rule};
use crate::model::{ReferenceFilter, build_upsert};
use crate::network::{Network, TIMEOUT, build_server_config, wait_until};
use crate::{apply_changes, create_data_plane, is_dropped, take_samples};

/// Asserts that the filter passes a segment of `client`, and drops one from another port.
#[track_caller]
fn check_verdicts(data_plane: &XdpDataPlane, client: &TcpStream) {
    let (client, server) = (client.local_addr().unwrap(), client.peer_addr().unwrap());
    let mut segment = build_segment(client, server, ACK);
    assert!(!is_dropped(data_plane, &segment));
    segment.src_port = 1;
    assert!(is_dropped(data_plane, &segment));
}

fn wait_for_socket_summary(data_plane: &XdpDataPlane) {
    wait_until(|| {
        take_samples(data_plane);
        has_socket_summary(data_plane)
    });
}

/// Connects the namespaces by a second link, and routes their IPv4 addresses through it.
fn add_uplink(network: &Network) {
    (network.server.connect_to("eth1", &network.client, "eth1")).unwrap();
    for (namespace, peer) in [(&network.server, 2), (&network.client, 1)] {
        let command = format!("ip route add 192.0.2.{peer} dev eth1");
        namespace.run_command(&command).unwrap();
    }
}

/// Returns whether the kernel has the links with which handshakes on other interfaces are recorded.
fn has_egress_links(network: &Network) -> bool {
    !(network.server.run_command("uname -r").unwrap()).starts_with("6.1.")
}

/// Returns the number of pins whose name contains `text`.
fn count_pins(pins: &PinDirectory, text: &str) -> usize {
    let entries = std::fs::read_dir(pins.get_path()).into_iter().flatten();
    let names = (entries.flatten()).map(|entry| entry.file_name().into_string().unwrap());
    names.filter(|name| name.contains(text)).count()
}

/// Adds an uplink after the last read of samples, as while the agent is paused or restarts.
fn add_unrecorded_uplink(network: &Network) -> XdpDataPlane {
    let data_plane = create_data_plane(&build_server_config());
    start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
    wait_for_socket_summary(&data_plane);
    add_uplink(network);
    data_plane
}

#[test]
#[ignore = "needs root"]
fn hot_rule_spares_the_replies_to_a_syn_that_left_through_a_new_interface() {
    let network = Network::create();
    let data_plane = add_unrecorded_uplink(&network);
    let command = "ip route delete 192.0.2.1 dev eth1";
    network.client.run_command(command).unwrap();
    let command = "ip neighbor add 192.0.2.2 lladdr 02:00:00:00:00:02 dev eth1";
    network.server.run_command(command).unwrap();
    let listener = (network.client).run_inside(|| TcpListener::bind("192.0.2.2:80").unwrap());
    let socket = TcpStream::connect_timeout(&listener.local_addr().unwrap(), TIMEOUT).unwrap();
    transfer_bytes(&listener.accept().unwrap().0, &socket);
    assert_eq!(data_plane.get_totals().dropped.packets, 0);
    let (peer, local) = (([192, 0, 2, 2], 81).into(), socket.local_addr().unwrap());
    let unsolicited_reply = build_segment(peer, local, SYN | ACK);
    assert!(is_dropped(&data_plane, &unsolicited_reply));
}

#[test]
#[ignore = "needs root"]
#[should_panic(expected = "the moved connection is dropped")]
fn known_bug_hot_rule_drops_a_connection_that_moves_from_a_new_interface() {
    let network = Network::create();
    let listener = TcpListener::bind("192.0.2.1:80").unwrap();
    let data_plane = add_unrecorded_uplink(&network);
    let [client, server] = connect_tcp(&network, &listener);
    let [source, destination] = [client, server].map(|it| it.local_addr().unwrap());
    assert!(
        !is_dropped(&data_plane, &build_segment(source, destination, ACK)),
        "the moved connection is dropped"
    );
}

/// A side that is never cleared fills up, and then saves no lookup.
#[test]
#[ignore = "needs root"]
fn summary_rotates_while_interfaces_keep_changing() {
    let network = Network::create();
    let data_plane = create_data_plane(&build_server_config());
    start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
    let (first_side, mut mtu) = (get_summary_side(&data_plane), 2000);
    wait_until(|| {
        mtu += 1;
        let command = format!("ip link set lo mtu {mtu}");
        network.server.run_command(&command).unwrap();
        wait_for_socket_summary(&data_plane);
        std::thread::sleep(Duration::from_millis(500));
        get_summary_side(&data_plane) != first_side
    });
}

#[test]
#[ignore = "needs root"]
fn detach_removes_the_filter_before_the_programs_of_other_interfaces() {
    const LINK_COUNT: usize = 8;
    let (network, pins) = (Network::create(), PinDirectory::create().unwrap());
    if !has_egress_links(&network) {
        return;
    }
    let config = XdpConfig {
        pin_directory: Some(pins.get_path()),
        ..build_server_config()
    };
    for name in (1..=LINK_COUNT).map(|index| format!("eth{index}")) {
        (network.server.connect_to(&name, &network.client, &name)).unwrap();
    }
    let data_plane = create_data_plane(&config);
    start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
    wait_for_socket_summary(&data_plane);
    drop(data_plane);
    assert_eq!(count_pins(&pins, "handshakes"), LINK_COUNT);
    assert_eq!(count_pins(&pins, "xdp"), 1);
    std::thread::scope(|scope| {
        scope.spawn(|| flooddrop_xdp::detach(&config).unwrap());
        wait_until(|| count_pins(&pins, "handshakes") < LINK_COUNT);
        assert_eq!(count_pins(&pins, "xdp"), 0);
    });
    assert_eq!(count_pins(&pins, "flooddrop-"), 0);
}

#[test]
#[ignore = "needs root"]
fn hot_rule_spares_a_socket_whose_handshake_used_another_interface() {
    for is_added_later in [false, true] {
        let network = Network::create();
        if !is_added_later {
            add_uplink(&network);
        }
        let listener = TcpListener::bind("192.0.2.1:80").unwrap();
        let data_plane = create_data_plane(&build_server_config());
        start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
        if is_added_later {
            wait_for_socket_summary(&data_plane);
            add_uplink(&network);
            take_samples(&data_plane);
        }
        check_verdicts(&data_plane, &connect_tcp(&network, &listener)[0]);
    }
}

#[test]
#[ignore = "needs root"]
fn summary_replaces_the_socket_lookup_beside_other_interfaces_and_has_their_handshakes() {
    let (network, pins) = (Network::create(), PinDirectory::create().unwrap());
    let config = XdpConfig {
        pin_directory: Some(pins.get_path()),
        ..build_server_config()
    };
    let count_links = || count_pins(&pins, "handshakes");
    add_uplink(&network);
    let commands = "ip tuntap add tun0 mode tun
                    ip link set tun0 up
                    ip route add 198.18.0.2 dev tun0 src 192.0.2.1";
    network.server.run_commands(commands).unwrap();
    let data_plane = create_data_plane(&config);
    take_samples(&data_plane);
    assert_eq!(count_links(), 0);
    start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
    if !has_egress_links(&network) {
        rotate_summary(&data_plane);
        return assert!(!has_socket_summary(&data_plane));
    }
    let listener = TcpListener::bind("192.0.2.1:80").unwrap();
    for is_recreated in [false, true] {
        if is_recreated {
            network.server.run_command("ip link delete eth1").unwrap();
            add_uplink(&network);
        }
        rotate_summary(&data_plane);
        wait_for_socket_summary(&data_plane);
        check_verdicts(&data_plane, &connect_tcp(&network, &listener)[0]);
    }
    // Nothing reads the TUN device, so this socket has only sent its SYN.
    let (flags, peer) = (
        SocketFlags::NONBLOCK,
        SocketAddr::from(([198, 18, 0, 2], 9)),
    );
    let socket =
        rustix::net::socket_with(AddressFamily::INET, SocketType::STREAM, flags, None).unwrap();
    let local = SocketAddr::from(([192, 0, 2, 1], 81));
    rustix::net::bind(&socket, &local).unwrap();
    assert!(is_dropped(&data_plane, &build_segment(peer, local, ACK)));
    rustix::net::connect(&socket, &peer).unwrap_err();
    assert!(!is_dropped(&data_plane, &build_segment(peer, local, ACK)));
    assert!(has_socket_summary(&data_plane));
    assert_eq!(count_links(), 2);

    // The links outlive the process, as the filter does, and the next process takes them over.
    drop(data_plane);
    assert_eq!(count_links(), 2);
    let data_plane = create_data_plane(&config);
    assert_eq!(count_links(), 2);
    start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
    rotate_summary(&data_plane);
    wait_for_socket_summary(&data_plane);
    check_verdicts(&data_plane, &connect_tcp(&network, &listener)[0]);
    drop(data_plane);
    let data_plane = create_data_plane(&config);
    apply_changes(&data_plane, []);
    wait_until(|| {
        take_samples(&data_plane);
        count_links() == 0
    });
    assert!(!has_socket_summary(&data_plane));
}

#[test]
#[ignore = "needs root"]
fn hot_rule_spares_a_socket_from_before_an_interface_was_attached_again() {
    let network = Network::create();
    let listener = TcpListener::bind("192.0.2.1:80").unwrap();
    let data_plane = create_data_plane(&build_server_config());
    start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
    wait_for_socket_summary(&data_plane);
    network.server.run_command("ip link delete eth0").unwrap();
    (network.server.connect_to("eth0", &network.client, "eth0")).unwrap();
    for (namespace, own) in [(&network.server, 1), (&network.client, 2)] {
        let command = format!("ip address add 192.0.2.{own}/24 dev eth0");
        namespace.run_command(&command).unwrap();
    }
    let [client, _server] = connect_tcp(&network, &listener);
    data_plane.renew_lease();
    assert!(network.has_program());
    check_verdicts(&data_plane, &client);
    age_summary(&data_plane);
    wait_for_socket_summary(&data_plane);
    check_verdicts(&data_plane, &client);
}

/// Only the fingerprint of its handshake identifies such a connection. Release 0.3.0 pins no summary.
#[test]
#[ignore = "needs root"]
fn hot_rule_spares_a_connection_behind_dnat_that_is_idle_since_its_handshake() {
    for is_upgraded in [false, true] {
        let (network, pins) = (Network::create(), PinDirectory::create().unwrap());
        let config = XdpConfig {
            pin_directory: Some(pins.get_path()),
            ..build_server_config()
        };
        let container = network.server.create_container("80").unwrap();
        let listener = container.run_inside(|| TcpListener::bind("10.0.0.2:80").unwrap());
        let first = create_data_plane(&config);
        let [mut client, mut server] = connect_tcp(&network, &listener);
        drop(first);
        if is_upgraded {
            std::fs::remove_file(pins.get_path().join("flooddrop-flow-summary-1")).unwrap();
        }
        let data_plane = create_data_plane(&config);
        age_summary(&data_plane);
        start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
        rotate_summary(&data_plane);
        client.write_all(b"request").unwrap();
        server.set_read_timeout(Some(TIMEOUT)).unwrap();
        server.read_exact(&mut [0; 7]).unwrap();
        transfer_bytes(&server, &client);
        assert_eq!(data_plane.get_totals().dropped.packets, 0);
    }
}

/// Returns a rule with a condition on the connection, or one that can overlap such a rule.
fn generate_rule(rng: &mut SmallRng) -> FilterChange {
    const CONDITIONS: [&[&str]; 5] = [
        &["", "dst_port=80", "dst_port=81"],
        &["", "", "src_addr=192.0.2.2", "src_addr=198.18.0.0/15"],
        &["", "", "ttl=60", "ttl=61"],
        &["", "tcp_flags=A/A", "tcp_flags=S"],
        &[
            "",
            "connection=unknown+new+closed",
            "connection=new+closed",
            "connection=established",
            "connection=unknown",
        ],
    ];
    let conditions = CONDITIONS.map(|values| *values.choose(rng).unwrap());
    let matcher = format!("dst_addr=192.0.2.1 {}", conditions.join(" "));
    let is_allow = rng.random_bool(0.2);
    let action = if is_allow {
        Action::Allow
    } else {
        Action::Drop
    };
    let is_observed = !is_allow && rng.random_bool(0.2);
    build_upsert(
        rng.random_range(0..6),
        matcher.parse().unwrap(),
        action,
        is_observed,
    )
}

#[test]
#[ignore = "needs root"]
fn hot_rules_on_the_connection_equal_the_reference_with_either_kind_of_summary() {
    for has_bypass in [false, true] {
        let (network, mut rng) = (Network::create(), SmallRng::seed_from_u64(1));
        let listener = TcpListener::bind("192.0.2.1:80").unwrap();
        let [client, _server] = connect_tcp(&network, &listener);
        let (client, other) = (client.local_addr().unwrap(), ([198, 18, 0, 1], 9).into());
        let data_plane = create_data_plane(&build_server_config());
        start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
        wait_for_socket_summary(&data_plane);
        if has_bypass {
            disable_socket_summary(&data_plane);
        }
        apply_changes(&data_plane, [FilterChange::Clear]);
        let mut reference = ReferenceFilter::default();
        for _ in 0..500 {
            let changes = [generate_rule(&mut rng)];
            reference.apply_changes(&changes);
            apply_changes(&data_plane, changes);
            if rng.random() {
                let ids = (0..6).filter(|_| rng.random()).map(RuleId::Global);
                set_hot_rules(&data_plane, &ids.collect::<Vec<_>>());
            }
            for (source, port, tcp_flags, state) in [
                (client, 80, ACK, Connection::Established),
                (client, 80, SYN, Connection::New),
                (client, 81, ACK, Connection::Unknown),
                (other, 80, ACK, Connection::New),
                (other, 81, SYN, Connection::Unknown),
            ] {
                let mut header = build_segment(source, ([192, 0, 2, 1], port).into(), tcp_flags);
                header.ttl = rng.random_range(60..62);
                header.set_connection(state);
                let is_expected = reference.get_verdict(&header) == Verdict::Drop;
                assert_eq!(is_dropped(&data_plane, &header), is_expected, "{header:?}");
            }
        }
        assert_eq!(has_socket_summary(&data_plane), !has_bypass);
    }
}
