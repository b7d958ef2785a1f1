//! The count of packets that a full receive queue loses.

use flooddrop_core::{Action, FilterChange, Origin, PacketHeader, Rule, RuleId, protocol};
use flooddrop_filter::DataPlane;
use flooddrop_xdp::testing::{FrameSocket, PinDirectory};
use flooddrop_xdp::{AttachMode, XdpConfig, XdpDataPlane};

use crate::network::{Network, wait_until};
use crate::{apply_changes, build_config, build_frame, create_data_plane};

const FRAME_COUNT: usize = 1000;
/// Longer than an emulated processor takes to send a frame.
const DELAY_NS: u32 = 5_000_000;

#[test]
#[ignore = "needs root"]
fn each_frame_is_counted_once_as_passed_dropped_or_lost() {
    check_counts(&Network::create(), "eth0");
}

#[test]
#[ignore = "needs root"]
fn bond_counts_the_loss_of_its_members() {
    let network = Network::create();
    let commands = "ip link add name uplink up type bond mode active-backup
                    ip link set eth0 down
                    ip link set eth0 master uplink";
    network.server.run_commands(commands).unwrap();
    check_counts(&network, "uplink");
}

#[test]
#[ignore = "needs root"]
fn only_the_samples_of_the_overflowing_interface_stand_for_its_loss() {
    let network = Network::create();
    (network.server.connect_to("eth1", &network.client, "eth1")).unwrap();
    let pins = PinDirectory::create().unwrap();
    let data_plane = attach_slow_filter(&network, &pins, &["eth0", "eth1"]);
    overflow_queue(&network, &data_plane);
    let socket = FrameSocket::open(&network.client, "eth1").unwrap();
    data_plane.set_loss_factor(5.0);
    // The filter drops these at once, whatever the other interface's queue holds.
    let mut header = build_header(2);
    header.length += 1;
    socket.send_frames(&[build_frame(&header)]).unwrap();
    let mut samples = Vec::new();
    wait_until(|| {
        data_plane.drain_samples(&mut samples);
        (samples.iter()).any(|sample| sample.header.length == header.length)
    });
    let (other, overflowing): (Vec<_>, Vec<_>) =
        (samples.into_iter()).partition(|sample| sample.header.length == header.length);
    assert_eq!(other[0].weight, 1);
    assert!(overflowing.iter().any(|sample| sample.weight >= 5));
}

/// Overflows the queue of the server's `eth0`, with the filter on `interface`.
fn check_counts(network: &Network, interface: &str) {
    let pins = PinDirectory::create().unwrap();
    let data_plane = attach_slow_filter(network, &pins, &[interface]);
    let lost_count = overflow_queue(network, &data_plane);
    std::thread::sleep(std::time::Duration::from_millis(100));
    assert!(data_plane.get_totals().dropped.packets > 0);
    assert_eq!(data_plane.get_loss_counter().packets, lost_count);
}

/// Returns a data plane that drops UDP port 2, and delays every other frame.
fn attach_slow_filter(network: &Network, pins: &PinDirectory, interfaces: &[&str]) -> XdpDataPlane {
    network.server.enable_threaded_napi("eth0").unwrap();
    let data_plane = create_data_plane(&XdpConfig {
        interfaces: interfaces.iter().map(ToString::to_string).collect(),
        mode: AttachMode::Native,
        next_program: Some(pins.pin_delay_program(DELAY_NS).unwrap()),
        ..build_config()
    });
    let matcher = "protocol=udp dst_port=2".parse().unwrap();
    let rule = Rule::new(RuleId::Global(1), Origin::Operator, Action::Drop, matcher).into();
    apply_changes(
        &data_plane,
        [FilterChange::Upsert {
            rule,
            observe: false,
        }],
    );
    data_plane
}

fn build_header(dst_port: u16) -> PacketHeader {
    let mut header = PacketHeader::new([192, 0, 2, 1].into(), protocol::UDP);
    header.src_addr = PacketHeader::new([192, 0, 2, 2].into(), 0).dst_addr;
    (header.dst_port, header.length) = (dst_port, 60);
    header
}

/// Sends frames to `eth0` until some are lost, and returns their number once all are counted.
fn overflow_queue(network: &Network, data_plane: &XdpDataPlane) -> u64 {
    let frames = [1, 2].map(|dst_port| build_frame(&build_header(dst_port)));
    let frames: Vec<_> = frames.iter().cycle().take(FRAME_COUNT).collect();
    let socket = FrameSocket::open(&network.client, "eth0").unwrap();
    // The first reading of the device is its zero.
    wait_until(|| data_plane.get_loss_counter().update_interval > std::time::Duration::ZERO);
    // A full send buffer would block the sender before the queue overflows.
    rustix::net::sockopt::set_socket_send_buffer_size_force(&socket, 8 << 20).unwrap();
    let (mut sent_count, mut lost_count) = (0, 0);
    wait_until(|| {
        sent_count += FRAME_COUNT as u64;
        // In a batch, a lost frame is sent again, and the kernel counts each attempt.
        for frame in &frames {
            lost_count += 1 - socket.send_frames(&[frame]).unwrap() as u64;
        }
        lost_count > 0
    });
    wait_until(|| {
        let totals = data_plane.get_totals();
        totals.passed.packets + totals.dropped.packets + lost_count >= sent_count
            && data_plane.get_loss_counter().packets >= lost_count
    });
    lost_count
}
