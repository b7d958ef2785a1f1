//! Tunnels, their fragments, and pseudowires.

use std::net::{TcpListener, TcpStream};

use flooddrop_core::frame::{build_ip, parse_ethernet};
use flooddrop_core::{Action, FilterChange, Match, PacketHeader};
use flooddrop_filter::DataPlane;
use flooddrop_xdp::testing::{XdpAction, process_frame};

use crate::model::{build_upsert, parse_upsert};
use crate::network::{Network, TIMEOUT, bind_udp, build_server_config, pin_thread};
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
        crate::network::wait_until(|| {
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

#[test]
#[ignore = "needs root"]
fn rules_match_inside_the_kernels_vxlan_and_its_clients_get_no_challenge() {
    let network = Network::create();
    for (namespace, own, peer) in [(&network.server, 1, 2), (&network.client, 2, 1)] {
        let commands = format!(
            "ip link add overlay up type vxlan id 7 remote 192.0.2.{peer} dstport 4789
             ip address add 198.51.100.{own}/24 dev overlay"
        );
        namespace.run_commands(&commands).unwrap();
    }
    let data_plane = create_data_plane(&build_server_config());
    let changes = [
        parse_upsert(1, "dst_addr=198.51.100.1 protocol=udp ttl=9", Action::Drop),
        parse_upsert(2, "dst_addr=198.51.100.1 protocol=tcp", Action::Challenge),
        FilterChange::SetTunnelSources(vec!["192.0.2.2".parse().unwrap()]),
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
