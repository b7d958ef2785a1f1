//! Tunnels, their fragments, and pseudowires.

use std::net::{TcpListener, TcpStream, UdpSocket};

use flooddrop_core::frame::{build_ip, parse_ethernet};
use flooddrop_core::{Action, FilterChange, Match, PacketHeader};
use flooddrop_filter::DataPlane;
use flooddrop_xdp::XdpDataPlane;
use flooddrop_xdp::testing::{XdpAction, process_frame, set_backlog};

use crate::model::{build_upsert, parse_upsert};
use crate::network::{Network, TIMEOUT, bind_udp, build_server_config, pin_thread, wait_until};
use crate::{apply_changes, build_config, build_frame, create_data_plane, isolate_thread};

fn parse_header(text: &str) -> PacketHeader {
    PacketHeader::try_from(&text.parse::<Match>().unwrap()).unwrap()
}

#[test]
#[ignore = "needs root"]
fn fragments_of_a_tunnel_packet_share_the_verdict_of_its_inner_header() {
    isolate_thread();
    let data_plane = create_data_plane(&build_config());
    for (source, id_offset, payload_offset) in [("10.0.0.1", 19, 34), ("2001:db8::9", 61, 62)] {
        apply_changes(
            &data_plane,
            [
                parse_upsert(1, "src_addr=192.0.2.7", Action::Allow),
                build_upsert(2, Match::default(), Action::Drop, false),
                FilterChange::SetTunnelSources(vec![source.parse().unwrap()]),
            ],
        );
        let frames = [
            ("first", 1, 8),
            ("later", 1, 7),
            ("later", 2, 8),
            ("first", 1, 7),
            ("later", 1, 8),
        ]
        .map(|(fragment, id, host)| {
            let mut frame = build_frame(&parse_header(&format!(
                "src_addr={source} protocol=4 length=1500 fragment={fragment}"
            )));
            frame[id_offset] = id;
            let mut inner = Vec::new();
            build_ip(
                &parse_header(&format!("src_addr=192.0.2.{host} protocol=udp length=1500")),
                &mut inner,
            );
            [&frame[..payload_offset], &inner].concat()
        });
        // The second frame passes if this thread pauses for longer than the verdict is retained.
        wait_until(|| {
            let [first, later, others @ ..] = frames
                .each_ref()
                .map(|frame| process_frame(&data_plane, frame).unwrap() == XdpAction::Pass);
            assert_eq!((first, others), (false, [true; 3]));
            !later
        });
    }
}

#[test]
#[ignore = "needs root"]
fn pseudowire_is_not_read_as_ip() {
    isolate_thread();
    let data_plane = create_data_plane(&build_config());
    apply_changes(
        &data_plane,
        [build_upsert(1, Match::default(), Action::Drop, false)],
    );
    for first_byte in [0x40, 0x48, 0x60] {
        let frame = [
            &[2; 12][..],
            &[0x88, 0x47, 0, 2, 1, 64, first_byte],
            &[0x44; 59],
        ]
        .concat();
        assert_eq!(process_frame(&data_plane, &frame).unwrap(), XdpAction::Pass);
        assert_eq!(parse_ethernet(&frame), None);
    }
}

/// Linux removes any number of tags with the VLAN ID 0, and delivers the packet.
#[test]
#[ignore = "needs root"]
fn tags_that_fill_a_frame_do_not_hide_its_packet() {
    isolate_thread();
    let data_plane = create_data_plane(&build_config());
    apply_changes(
        &data_plane,
        [build_upsert(1, Match::default(), Action::Drop, false)],
    );
    let plain = build_frame(&parse_header("src_addr=192.0.2.7 protocol=udp length=28"));
    let vlan_tags = [&[0x81, 0, 0, 0].repeat(368)[..], &[0x08, 0]].concat();
    let labels = [
        &[0x88, 0x47][..],
        &[0, 0, 0, 64].repeat(367),
        &[0, 0, 1, 64],
    ]
    .concat();
    for headers in [vlan_tags, labels] {
        let frame = [&plain[..12], &headers, &plain[14..]].concat();
        assert_eq!(process_frame(&data_plane, &frame).unwrap(), XdpAction::Drop);
    }
}

const VXLAN: &str = "vxlan id 7 dstport 4789";

/// Joins the server at 198.51.100.1 and the client through a tunnel of `kind`, which the filter opens.
fn create_overlay(kind: &str) -> (Network, XdpDataPlane) {
    let network = Network::create();
    for (namespace, own, peer) in [(&network.server, 1, 2), (&network.client, 2, 1)] {
        let commands = format!(
            "ip link add overlay up type {kind} remote 192.0.2.{peer}
             ip address add 198.51.100.{own}/24 dev overlay"
        );
        namespace.run_commands(&commands).unwrap();
    }
    let data_plane = create_data_plane(&build_server_config());
    let sources = vec!["192.0.2.2".parse().unwrap()];
    apply_changes(&data_plane, [FilterChange::SetTunnelSources(sources)]);
    (network, data_plane)
}

/// Returns the frame of a GRE packet from 192.0.2.2, with `headers` before the packet of `inner`.
fn build_gre_frame(headers: &[u8], inner: &str) -> Vec<u8> {
    let outer = parse_header("src_addr=192.0.2.2 dst_addr=192.0.2.1 protocol=gre length=200");
    let mut frame = [&build_frame(&outer)[..34], headers].concat();
    build_ip(&parse_header(inner), &mut frame);
    frame.resize(214, 0);
    frame
}

#[test]
#[ignore = "needs root"]
fn rules_match_inside_the_kernels_vxlan_and_its_clients_get_no_challenge() {
    let (network, data_plane) = create_overlay(VXLAN);
    let changes = [
        parse_upsert(1, "dst_addr=198.51.100.1 protocol=udp ttl=9", Action::Drop),
        parse_upsert(2, "dst_addr=198.51.100.1 protocol=tcp", Action::Challenge),
    ];
    apply_changes(&data_plane, changes);

    let receiver = bind_udp("198.51.100.1", 0);
    let sender = network.connect_udp(receiver.local_addr().unwrap());
    network.client.run_inside(|| {
        pin_thread();
        for ttl in [9, 10] {
            sender.set_ttl(ttl.into()).unwrap();
            sender.send(&[ttl]).unwrap();
        }
    });
    let mut first_payload = [0_u8];
    receiver.recv(&mut first_payload).unwrap();
    assert_eq!(first_payload, [10]);

    let listener = TcpListener::bind("198.51.100.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    (network.client).run_inside(|| TcpStream::connect_timeout(&address, TIMEOUT).unwrap());
    assert_eq!(data_plane.get_totals().dropped.packets, 1);
}

fn check_exchange(network: &Network, receiver: &UdpSocket) {
    let sender = network.connect_udp(receiver.local_addr().unwrap());
    (receiver.send_to(b"request", sender.local_addr().unwrap())).unwrap();
    sender.send(b"response").unwrap();
    assert_eq!(receiver.recv(&mut [0; 8]).unwrap(), 8);
}

#[test]
#[ignore = "needs root"]
fn allowlist_entry_for_an_outer_vxlan_header_covers_its_inner_packet() {
    let (network, data_plane) = create_overlay(VXLAN);
    let changes = [
        parse_upsert(1, "dst_addr=198.51.100.1", Action::Drop),
        parse_upsert(2, "src_addr=192.0.2.2 dst_port=4789", Action::Allow),
    ];
    apply_changes(&data_plane, changes);
    check_exchange(&network, &bind_udp("198.51.100.1", 0));
    let gre_frame = build_gre_frame(&[0, 0, 8, 0], "dst_addr=198.51.100.1 length=100");
    let get_action = || process_frame(&data_plane, &gre_frame).unwrap();
    assert_eq!(get_action(), XdpAction::Drop);
    let gre_entry = parse_upsert(3, "protocol=gre", Action::Allow);
    apply_changes(&data_plane, [gre_entry]);
    assert_eq!(get_action(), XdpAction::Pass);
}

/// Checks that UDP flows and handshakes get past rules for packets without a connection.
fn check_flows_inside(kind: &str) {
    let (network, data_plane) = create_overlay(kind);
    let drop_unconnected = |number, condition| {
        let text = format!("dst_addr=198.51.100.1 connection=new+closed+unknown {condition}");
        parse_upsert(number, &text, Action::Drop)
    };
    let changes = [
        drop_unconnected(1, "protocol=udp"),
        drop_unconnected(2, "protocol=tcp tcp_flags=A"),
    ];
    apply_changes(&data_plane, changes);
    let listener = TcpListener::bind("198.51.100.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let connect_client = || {
        let stream = (network.client).run_inside(|| TcpStream::connect_timeout(&address, TIMEOUT));
        listener.set_nonblocking(true).unwrap();
        wait_until(|| listener.accept().is_ok());
        stream.unwrap()
    };
    let _first = connect_client();
    // A challenge would leave outside the tunnel, where the host's own replies do not go.
    let challenge = parse_upsert(3, "dst_addr=198.51.100.1 protocol=tcp", Action::Challenge);
    apply_changes(&data_plane, [challenge]);
    let _second = connect_client();
    check_exchange(&network, &bind_udp("198.51.100.1", 0));
    assert_eq!(data_plane.get_totals().dropped.packets, 0);
}

#[test]
#[ignore = "needs root"]
fn flows_that_are_answered_through_vxlan_are_established() {
    check_flows_inside(VXLAN);
}

#[test]
#[ignore = "needs root, and the modules ip_gre and ipip"]
fn flows_that_are_answered_through_an_ip_tunnel_are_established_and_not_challenged() {
    check_flows_inside("gre key 7");
    check_flows_inside("ipip");
}

#[test]
#[ignore = "needs root"]
fn syn_that_cannot_be_challenged_may_be_shed() {
    let (_network, data_plane) = create_overlay(VXLAN);
    let changes = [
        parse_upsert(1, "dst_addr=198.51.100.1 protocol=tcp", Action::Challenge),
        FilterChange::SetProtectedPrefixes(vec!["198.51.100.1".parse().unwrap()]),
    ];
    apply_changes(&data_plane, changes);
    let syn = "dst_addr=198.51.100.1 protocol=tcp tcp_flags=S length=40";
    let ethernet = [&[0, 0, 0x65, 0x58][..], &[2; 12], &[8, 0]].concat();
    for (headers, expected_shed_count) in [(vec![0, 0, 8, 0], 0), (ethernet, 1)] {
        set_backlog(&data_plane, 256).unwrap();
        let action = process_frame(&data_plane, &build_gre_frame(&headers, syn)).unwrap();
        assert_ne!(action, XdpAction::Pass);
        assert_eq!(data_plane.get_shed_packet_count(), expected_shed_count);
    }
}
