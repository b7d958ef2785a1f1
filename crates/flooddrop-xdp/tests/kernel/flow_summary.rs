//! Established connections that neither the programs nor a list of sockets would add to the flow summary.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use flooddrop_core::tcp_flags::{ACK, SYN};
use flooddrop_core::{Action, Connection, FilterChange, RuleId, Verdict};
use flooddrop_filter::DataPlane;
use flooddrop_xdp::testing::{PinDirectory, age_summary, has_socket_summary, set_hot_rules};
use flooddrop_xdp::{XdpConfig, XdpDataPlane};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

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

#[test]
#[ignore = "needs root"]
fn hot_rule_spares_a_socket_whose_handshake_used_another_interface() {
    for is_added_later in [false, true] {
        let network = Network::create();
        let add_uplink = || {
            (network.server.connect_to("eth1", &network.client, "eth1")).unwrap();
            for (namespace, peer) in [(&network.server, 2), (&network.client, 1)] {
                let command = format!("ip route add 192.0.2.{peer} dev eth1");
                namespace.run_command(&command).unwrap();
            }
        };
        if !is_added_later {
            add_uplink();
        }
        let listener = TcpListener::bind("192.0.2.1:80").unwrap();
        let data_plane = create_data_plane(&build_server_config());
        start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
        if is_added_later {
            wait_for_socket_summary(&data_plane);
            add_uplink();
            take_samples(&data_plane);
        }
        check_verdicts(&data_plane, &connect_tcp(&network, &listener)[0]);
    }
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
        if has_bypass {
            (network.server.connect_to("eth1", &network.client, "eth1")).unwrap();
        }
        let listener = TcpListener::bind("192.0.2.1:80").unwrap();
        let [client, _server] = connect_tcp(&network, &listener);
        let (client, other) = (client.local_addr().unwrap(), ([198, 18, 0, 1], 9).into());
        let data_plane = create_data_plane(&build_server_config());
        start_hot_rule(&data_plane, Action::Drop, UNCONNECTED_ACKS);
        if !has_bypass {
            wait_for_socket_summary(&data_plane);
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
