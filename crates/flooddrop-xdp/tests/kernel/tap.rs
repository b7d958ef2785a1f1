//! Taps: which packets they take, their bytes, and their bounds.

use flooddrop_core::frame::parse_ethernet;
use flooddrop_core::{Action, Match, PacketHeader, protocol, tcp_flags};
use flooddrop_filter::DataPlane;
use flooddrop_filter::tap::{
    MAX_TAP_COUNT, MAX_TAPPED_BYTES, PACKETS_PER_DOUBLING, TAP_BURST_PACKETS, Tap, TapOptions,
    TappedPacket,
};
use flooddrop_xdp::XdpDataPlane;
use flooddrop_xdp::testing::{XdpAction, process_frame};

use crate::model::{Generator, build_header, parse_upsert};
use crate::{apply_changes, build_config, build_frame, create_data_plane, isolate_thread};

fn start_data_plane() -> XdpDataPlane {
    isolate_thread();
    let data_plane = create_data_plane(&build_config());
    apply_changes(
        &data_plane,
        [
            parse_upsert(1, "dst_port=1", Action::Allow),
            parse_upsert(2, "dst_port=2", Action::Drop),
            parse_upsert(3, "dst_port=3", Action::Challenge),
        ],
    );
    data_plane
}

fn open_tap(data_plane: &XdpDataPlane, matcher: Match, max_frame_bytes: usize) -> Box<dyn Tap> {
    let options = TapOptions {
        matcher,
        max_frame_bytes,
    };
    data_plane.open_tap(&options).unwrap().unwrap()
}

fn take_packets(tap: &mut dyn Tap) -> Vec<TappedPacket> {
    let mut packets = Vec::new();
    assert_eq!(tap.drain_packets(&mut packets), 0);
    packets
}

#[test]
#[ignore = "needs root"]
fn tap_has_the_received_bytes_of_allowlisted_dropped_and_challenged_packets() {
    let data_plane = start_data_plane();
    process_frame(&data_plane, &build_frame(&build_header(9))).unwrap();
    let mut whole = open_tap(&data_plane, Match::default(), MAX_TAPPED_BYTES);
    let mut short = open_tap(&data_plane, Match::default(), 130);
    let mut headers_only = open_tap(&data_plane, Match::default(), 0);
    let mut expected = Vec::new();
    for length in [60, 114, 115, 498, 499, 1500, 3000] {
        for port in 1..=4 {
            let header = PacketHeader {
                protocol: protocol::TCP,
                tcp_flags: tcp_flags::SYN,
                length,
                ..build_header(port)
            };
            let mut frame = build_frame(&header);
            frame.truncate(54);
            frame.extend((40..length).map(|index| index.to_le_bytes()[0]));
            let action = process_frame(&data_plane, &frame).unwrap();
            assert_eq!(matches!(action, XdpAction::Transmit(_)), port == 3);
            expected.push((frame, action != XdpAction::Pass));
        }
    }
    for (tap, max_bytes) in [(&mut whole, usize::MAX), (&mut short, 130)] {
        let packets = take_packets(&mut **tap);
        assert_eq!(packets.len(), expected.len());
        for (packet, (frame, is_dropped)) in packets.iter().zip(&expected) {
            let section = packet.section.as_ref().unwrap();
            assert_eq!(section.bytes, frame[..frame.len().min(max_bytes)]);
            assert_eq!(section.frame_length as usize, frame.len());
            assert_eq!((packet.is_dropped, packet.weight), (*is_dropped, 1));
            assert!(packet.time.elapsed().unwrap_or_default().as_secs() < 60);
        }
    }
    let packets = take_packets(&mut *headers_only);
    assert_eq!(packets.len(), expected.len());
    assert!(packets.iter().all(|packet| packet.section.is_none()));
}

#[test]
#[ignore = "needs root"]
fn tap_takes_the_packets_of_the_reference_matcher() {
    let (data_plane, mut generator) = (start_data_plane(), Generator::new(43));
    let mut matched_count = 0;
    for _ in 0..10 {
        let matchers = [(); MAX_TAP_COUNT].map(|()| {
            let mut matcher = generator.generate_match();
            matcher.connection = None;
            matcher
        });
        let mut taps = (matchers.clone()).map(|matcher| open_tap(&data_plane, matcher, 2000));
        assert!(data_plane.open_tap(&TapOptions::default()).is_err());
        let frames: Vec<_> = (0..400)
            .map(|index| build_frame(&generator.generate_header(&matchers[index % MAX_TAP_COUNT])))
            .collect();
        for frame in &frames {
            process_frame(&data_plane, frame).unwrap();
        }
        for (tap, matcher) in taps.iter_mut().zip(&matchers) {
            let is_matched = |frame: &&Vec<u8>| matcher.matches(&parse_ethernet(frame).unwrap());
            let expected: Vec<_> = frames.iter().filter(is_matched).cloned().collect();
            let packets = take_packets(&mut **tap).into_iter();
            let actual: Vec<_> = packets.map(|it| it.section.unwrap().bytes).collect();
            assert!(actual == expected, "{matcher}");
            matched_count += expected.len();
        }
    }
    assert!(matched_count > 1000, "{matched_count}");
}

#[test]
#[ignore = "needs root"]
fn flood_is_sampled_without_bias_and_hides_no_rare_packet() {
    const FLOOD_PACKET_COUNT: u32 = 40_000;
    let data_plane = start_data_plane();
    let mut everything = open_tap(&data_plane, Match::default(), 512);
    let rare_header = PacketHeader {
        ttl: 77,
        ..build_header(2)
    };
    let mut selective = open_tap(&data_plane, "dst_port=2 ttl=77".parse().unwrap(), 512);
    let (flood_frame, rare_frame) = (build_frame(&build_header(2)), build_frame(&rare_header));
    for index in 0..FLOOD_PACKET_COUNT {
        let frame = [&flood_frame, &rare_frame][usize::from(index % 4000 == 3999)];
        process_frame(&data_plane, frame).unwrap();
    }
    let weights: Vec<_> = (take_packets(&mut *selective).iter())
        .map(|packet| packet.weight)
        .collect();
    assert_eq!(weights, [1; 10]);
    let packets = take_packets(&mut *everything);
    assert!(packets.len() as u64 <= TAP_BURST_PACKETS + 9 * PACKETS_PER_DOUBLING);
    // The standard deviation of the estimate is 4%.
    let estimate: u32 = packets.iter().map(|packet| packet.weight).sum();
    assert!(estimate.abs_diff(FLOOD_PACKET_COUNT) < FLOOD_PACKET_COUNT / 4);
    // The debt is repaid in 0.4 s, and the tap then takes every packet again.
    std::thread::sleep(std::time::Duration::from_millis(400));
    take_packets(&mut *everything);
    process_frame(&data_plane, &flood_frame).unwrap();
    assert_eq!(take_packets(&mut *everything)[0].weight, 1);
}

#[test]
#[ignore = "needs root"]
fn flood_that_fails_only_the_connection_state_is_sampled_too() {
    let data_plane = start_data_plane();
    let mut tap = open_tap(&data_plane, "connection=new".parse().unwrap(), 0);
    let _socket = std::net::UdpSocket::bind("0.0.0.0:9").unwrap();
    let send_frames = |port, count| {
        let frame = build_frame(&build_header(port));
        (0..count).for_each(|_| drop(process_frame(&data_plane, &frame).unwrap()));
    };
    send_frames(9, 1);
    send_frames(2, 60_000);
    send_frames(9, 1000);
    let packets = take_packets(&mut *tap);
    assert!(packets.iter().all(|packet| packet.header.dst_port == 9));
    assert_eq!(packets[0].weight, 1);
    assert!(packets[1].weight >= 2);
}

#[test]
#[ignore = "needs root"]
fn full_ring_counts_the_lost_packets() {
    let data_plane = start_data_plane();
    let mut tap = open_tap(&data_plane, Match::default(), MAX_TAPPED_BYTES);
    let mut frame = build_frame(&build_header(2));
    frame.resize(3000, 0);
    for _ in 0..1000 {
        process_frame(&data_plane, &frame).unwrap();
    }
    let mut packets = Vec::new();
    let lost_count = tap.drain_packets(&mut packets);
    assert!(lost_count > 0);
    assert_eq!(packets.len() as u64 + lost_count, 1000);
}
