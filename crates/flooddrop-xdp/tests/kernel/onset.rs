//! The onset test and the dense samples.

use std::time::Duration;

use flooddrop_core::onset::{
    BASE_ALARM_SCORE, DENSE_SAMPLE_CAPACITY, OnsetModel, OnsetMonitor, OnsetScorer,
};
use flooddrop_core::{Action, PacketHeader, protocol, tcp_flags};
use flooddrop_filter::DataPlane;
use flooddrop_xdp::{XdpConfig, XdpDataPlane};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::event::epoll;

use crate::model::{build_header, parse_upsert};
use crate::{
    apply_changes, build_config, create_data_plane, is_dropped, isolate_thread, take_samples,
};

/// Returns a header of one of several kinds. Those with a `variant` above 0 are new.
fn draw_header(rng: &mut SmallRng, variant: u8) -> PacketHeader {
    let host: u8 = rng.random_range(0..8);
    let destination = if rng.random() {
        [198, 18, variant, host].into()
    } else {
        [0x2001, 0xdb8, variant.into(), 0, 0, 0, 0, host.into()].into()
    };
    let is_tcp = rng.random();
    PacketHeader {
        src_port: rng.random_range(1020..1030),
        dst_port: 443,
        length: rng.random_range(100..110),
        ttl: 60 + variant % 3,
        tcp_flags: if is_tcp { tcp_flags::ACK } else { 0 },
        ..PacketHeader::new(
            destination,
            if is_tcp { protocol::TCP } else { protocol::UDP },
        )
    }
}

/// Returns a function that tells whether the descriptor of `data_plane` has signaled since its last call.
fn watch_descriptor(data_plane: &XdpDataPlane) -> impl Fn() -> bool {
    let poller = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
    let (_, descriptor) = data_plane.get_onset_monitor().unwrap();
    let flags = epoll::EventFlags::IN | epoll::EventFlags::ET;
    epoll::add(&poller, descriptor, epoll::EventData::new_u64(0), flags).unwrap();
    move || {
        // The kernel signals from an interrupt that follows the program.
        let timeout = Duration::from_millis(200).try_into().unwrap();
        let mut events = Vec::with_capacity(1);
        epoll::wait(
            &poller,
            rustix::buffer::spare_capacity(&mut events),
            Some(&timeout),
        )
        .unwrap()
            > 0
    }
}

#[test]
#[ignore = "needs root"]
fn alarms_equal_those_of_the_reference_scorer() {
    isolate_thread();
    let (data_plane, mut rng) = (
        create_data_plane(&build_config()),
        SmallRng::seed_from_u64(1),
    );
    apply_changes(
        &data_plane,
        [parse_upsert(1, "src_port=1020", Action::Drop)],
    );
    let normal: Vec<_> = (0..4000).map(|_| draw_header(&mut rng, 0)).collect();
    let (model, mut scorer) = (
        OnsetModel::train(rng.random(), normal.iter()),
        OnsetScorer::default(),
    );
    scorer.set_model(&model);
    data_plane.set_model(&model);
    let mut alarm_count = 0;
    for index in 0..6000_u16 {
        let phase = u8::try_from(index / 200).unwrap();
        scorer.alarm_score = BASE_ALARM_SCORE << (phase % 3);
        data_plane.set_alarm_score(scorer.alarm_score);
        let variant = if rng.random_ratio(1, 3) { phase % 7 } else { 0 };
        is_dropped(&data_plane, &draw_header(&mut rng, variant));
        let expected = scorer.score_samples(&take_samples(&data_plane));
        assert_eq!(data_plane.take_onset_alarm(), expected, "sample {index}");
        alarm_count += usize::from(expected);
    }
    assert!((50..1000).contains(&alarm_count), "{alarm_count}");
}

#[test]
#[ignore = "needs root"]
fn only_an_alarm_wakes_the_reader() {
    isolate_thread();
    let data_plane = create_data_plane(&build_config());
    apply_changes(&data_plane, []);
    data_plane.set_model(&OnsetModel::train(
        0x9e37_79b9_7f4a_7c15,
        std::iter::repeat_n(&build_header(1), 4000),
    ));
    let has_signaled = watch_descriptor(&data_plane);
    for (port, expected) in [(1, false), (2, true), (2, false)] {
        for _ in 0..20 {
            is_dropped(&data_plane, &build_header(port));
        }
        assert_eq!(
            (has_signaled(), data_plane.take_onset_alarm()),
            (expected, expected)
        );
    }
}

#[test]
#[ignore = "needs root"]
fn dense_samples_are_the_latest_unmatched_packets() {
    isolate_thread();
    let data_plane = create_data_plane(&XdpConfig {
        sample_rate: 10,
        ..build_config()
    });
    let rules = [
        (1, "dst_port=1", Action::Allow),
        (2, "dst_port=2", Action::Drop),
    ];
    apply_changes(
        &data_plane,
        rules.map(|(id, text, action)| parse_upsert(id, text, action)),
    );
    for port in (3..1003).flat_map(|port| [1, 2, port]) {
        is_dropped(&data_plane, &build_header(port));
    }
    let dense = data_plane.read_dense_samples();
    let ports: Vec<_> = dense
        .iter()
        .map(|sample| usize::from(sample.header.dst_port))
        .collect();
    assert_eq!(
        ports,
        (1003 - DENSE_SAMPLE_CAPACITY..1003).collect::<Vec<_>>()
    );
    assert!(
        dense
            .iter()
            .all(|sample| sample.weight == 1 && sample.age < Duration::from_mins(1))
    );
    let sample_count = take_samples(&data_plane).len();
    assert!((130..270).contains(&sample_count), "{sample_count}");
}
