use flooddrop_core::{Field, Match, protocol};

use super::*;
use crate::exporter::SampleCounters;

const SOURCE: SocketAddr = SocketAddr::new(IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 40_000);

fn parse_header(text: &str) -> PacketHeader {
    PacketHeader::try_from(&text.parse::<Match>().unwrap()).unwrap()
}

fn build_datagram(
    sub_agent_id: u32,
    header: PacketHeader,
    details: Vec<SampleDetails>,
) -> Datagram {
    Datagram {
        sub_agent_id,
        samples: vec![
            FlowSample {
                header,
                sampling_rate: 1000
            };
            details.len()
        ],
        details,
        ..Datagram::default()
    }
}

fn convert_time(milliseconds: u64) -> MonotonicTime {
    MonotonicTime::ZERO + Duration::from_millis(milliseconds)
}

fn collect_samples(
    datagram: &Datagram,
    tunnel_sources: &[Prefix],
) -> (DatagramReport, Vec<FlowSample>) {
    let mut collector = Collector::default();
    let report =
        collector.add_datagram(convert_time(0), SOURCE, datagram, tunnel_sources, |_| false);
    (report, collector.release_samples(convert_time(1000)))
}

/// Polls every 10 ms for 5 s, and returns the samples released in each 100 ms. `count_samples`
/// gives the samples that each exporter sends at a time in milliseconds.
fn count_released_samples(count_samples: impl Fn(u64) -> [usize; 2]) -> Vec<usize> {
    count_released_samples_by_stream(count_samples, |exporter, _| (exporter.into(), 40_000))
}

/// Like [`count_released_samples`]. `get_stream` gives the sub-agent ID and the source port for an
/// exporter's index and sequence number.
fn count_released_samples_by_stream(
    count_samples: impl Fn(u64) -> [usize; 2],
    get_stream: impl Fn(u16, u16) -> (u32, u16),
) -> Vec<usize> {
    let mut sequence_numbers = [0_u16; 2];
    let mut collector = Collector::default();
    let poll_socket = |time_ms| {
        for (exporter, count) in (0_u16..).zip(count_samples(time_ms)) {
            let sequence_number = &mut sequence_numbers[usize::from(exporter)];
            *sequence_number += 1;
            let (sub_agent_id, port) = get_stream(exporter, *sequence_number);
            let details = vec![SampleDetails::default(); count];
            let datagram = Datagram {
                sequence_number: (*sequence_number).into(),
                ..build_datagram(sub_agent_id, PacketHeader::default(), details)
            };
            let source = SocketAddr::new(SOURCE.ip(), port);
            collector.add_datagram(convert_time(time_ms), source, &datagram, &[], |_| false);
        }
        collector.release_samples(convert_time(time_ms)).len()
    };
    let counts: Vec<_> = (0..5000).step_by(10).map(poll_socket).collect();
    counts.chunks(10).map(|chunk| chunk.iter().sum()).collect()
}

#[test]
fn exporter_that_sends_once_a_second_has_its_true_rate_beside_a_steady_one() {
    let counts = count_released_samples(|time_ms| [10, if time_ms % 1000 == 0 { 100 } else { 0 }]);
    assert_eq!(counts[11..], [110; 39]);
}

#[test]
fn processes_with_one_sub_agent_id_are_paced_separately() {
    let counts = count_released_samples_by_stream(
        |time_ms| [0, 200].map(|phase_ms| usize::from(time_ms % 1000 == phase_ms) * 100),
        |exporter, _| (0, 40_000 + exporter),
    );
    assert_eq!(counts[13..], [20; 37]);
}

#[test]
fn exporter_that_changes_its_source_port_is_not_delayed() {
    let counts = count_released_samples_by_stream(
        |time_ms| [if time_ms < 1100 { 1 } else { 50 }, 0],
        |exporter, sequence_number| (exporter.into(), sequence_number),
    );
    assert_eq!(counts[11..13], [500, 500]);
}

#[test]
fn backlog_of_a_paused_exporter_does_not_raise_its_rate() {
    let counts = count_released_samples(|time_ms| match time_ms {
        1500..4000 => [0, 0],
        4000..4100 => [260, 0],
        _ => [10, 0],
    });
    assert!(counts[40..].iter().all(|count| *count <= 110), "{counts:?}");
    assert!(counts[44..].iter().all(|count| *count >= 100), "{counts:?}");
}

#[test]
#[should_panic(expected = "one jumbo frame")]
fn known_bug_jumbo_frame_counts_as_one_packet() {
    let header = parse_header("protocol=tcp length=9000");
    let datagram = build_datagram(0, header, vec![SampleDetails::default()]);
    let sample = collect_samples(&datagram, &[]).1[0];
    assert_eq!(sample.sampling_rate, 1000, "one jumbo frame");
}

#[test]
fn flood_through_a_steady_exporter_is_not_delayed() {
    let counts = count_released_samples(|time_ms| [if time_ms < 2000 { 1 } else { 50 }, 0]);
    assert_eq!(counts[19..22], [10, 500, 500]);
}

#[test]
fn flood_through_an_idle_exporter_reaches_its_rate_in_100_ms() {
    let counts = count_released_samples(|time_ms| [if time_ms < 2000 { 0 } else { 50 }, 0]);
    assert!(
        counts[21..].iter().all(|count| (500..=540).contains(count)),
        "{counts:?}"
    );
}

#[test]
fn egress_sample_counts_only_if_the_packet_was_not_sampled_on_ingress() {
    for (input, expected_count) in [
        (1, 1),
        (INTERFACE_INTERNAL, 1),
        (INTERFACE_UNKNOWN, 1),
        (3, 2),
    ] {
        let details = [
            (1, SampleDirection::Ingress),
            (2, SampleDirection::Egress { input }),
        ]
        .map(|(index, direction)| SampleDetails {
            source_id: [0, index],
            direction,
            ..SampleDetails::default()
        });
        let datagram = build_datagram(0, PacketHeader::default(), details.into());
        assert_eq!(
            collect_samples(&datagram, &[]).1.len(),
            expected_count,
            "input {input}"
        );
    }
}

#[test]
fn drops_that_all_data_sources_report_count_once() {
    let build_details = |index: u32| SampleDetails {
        source_id: [0, index % 4],
        counters: SampleCounters {
            sequence_number: index / 4,
            sample_pool: index / 4 * 1000,
            drop_count: index * 3,
        },
        ..SampleDetails::default()
    };
    let datagram = build_datagram(
        0,
        PacketHeader::default(),
        (0..2000).map(build_details).collect(),
    );
    assert_eq!(collect_samples(&datagram, &[]).1[1999].sampling_rate, 4000);
}

#[test]
fn merged_packet_stands_for_its_segments() {
    let datagram = build_datagram(
        0,
        parse_header("protocol=tcp length=14532"),
        vec![SampleDetails::default()],
    );
    let sample = collect_samples(&datagram, &[]).1[0];
    assert_eq!((sample.header.length, sample.sampling_rate), (1500, 10_000));
    assert!(sample.header.is_unknown(Field::Length));
    assert!(
        "length=1452"
            .parse::<Match>()
            .unwrap()
            .may_match(&sample.header)
    );
}

#[test]
fn only_tunnels_from_tunnel_sources_are_opened() {
    let inner = PacketHeader::new([198, 18, 0, 1].into(), protocol::UDP);
    let outer = parse_header("src_addr=10.0.0.1 protocol=4");
    let datagram = build_datagram(
        0,
        outer,
        vec![SampleDetails {
            inner_header: Some(inner),
            ..SampleDetails::default()
        }],
    );
    let (report, samples) = collect_samples(&datagram, &["10.0.0.0/24".parse().unwrap()]);
    assert_eq!(
        (report.unopened_tunnels, samples[0].header),
        (vec![], inner)
    );
    let (report, samples) = collect_samples(&datagram, &["10.0.1.0/24".parse().unwrap()]);
    assert_eq!(
        (report.unopened_tunnels, samples[0].header),
        (vec![(outer.source(), inner)], outer)
    );
}

#[test]
fn allowlisted_gre_is_not_opened() {
    let outer = PacketHeader {
        payload_prefix: 0x0800,
        ..parse_header("src_addr=10.0.0.1 protocol=gre")
    };
    let details = SampleDetails {
        inner_header: Some(PacketHeader::new([198, 18, 0, 1].into(), protocol::UDP)),
        ..SampleDetails::default()
    };
    let (datagram, now) = (build_datagram(0, outer, vec![details]), convert_time(0));
    for is_allowlisted in [false, true] {
        let (mut collector, sources) = (Collector::default(), [outer.source().into()]);
        collector.add_datagram(now, SOURCE, &datagram, &sources, |_| is_allowlisted);
        let samples = collector.release_samples(convert_time(10_000));
        assert_eq!(samples[0].header == outer, is_allowlisted);
    }
}

#[test]
fn ingress_sample_of_any_sub_agent_makes_egress_redundant_until_it_expires() {
    let build_sample = |index, direction| {
        let details = SampleDetails {
            source_id: [0, index],
            direction,
            ..SampleDetails::default()
        };
        build_datagram(index, PacketHeader::default(), vec![details])
    };
    for (direction, time_ms, expected_count) in [
        (SampleDirection::Ingress, 100, 1),
        (SampleDirection::Ingress, 2500, 0),
        (SampleDirection::Unknown, 100, 0),
    ] {
        let mut collector = Collector::default();
        collector.add_datagram(
            convert_time(0),
            SOURCE,
            &build_sample(1, direction),
            &[],
            |_| false,
        );
        let egress = build_sample(2, SampleDirection::Egress { input: 1 });
        let report = collector.add_datagram(convert_time(time_ms), SOURCE, &egress, &[], |_| false);
        assert_eq!(
            report.egress_count, expected_count,
            "{direction:?} {time_ms}"
        );
    }
}

#[test]
fn batch_that_follows_a_pause_of_the_collector_keeps_its_exporters_interval() {
    let mut collector = Collector::default();
    let datagram = build_datagram(
        0,
        PacketHeader::default(),
        vec![SampleDetails::default(); 100],
    );
    for time_ms in [0, 1000, 2000, 5800, 6000] {
        collector.add_datagram(convert_time(time_ms), SOURCE, &datagram, &[], |_| false);
        collector.release_samples(convert_time(time_ms));
    }
    assert_eq!(collector.release_samples(convert_time(6100)).len(), 10);
}

/// Returns the sampling rate after 1,000 datagrams of one sample each, whose datagram and sample
/// sequence numbers are the results of `get_sequence_numbers`.
fn estimate_sampling_rate(get_sequence_numbers: impl Fn(u32) -> [u32; 2]) -> u32 {
    let mut collector = Collector::default();
    for [datagram_number, sample_number] in (0..1000).map(get_sequence_numbers) {
        let details = SampleDetails {
            counters: SampleCounters {
                sequence_number: sample_number,
                sample_pool: sample_number * 1000,
                drop_count: 0,
            },
            ..SampleDetails::default()
        };
        let datagram = Datagram {
            sequence_number: datagram_number,
            ..build_datagram(0, PacketHeader::default(), vec![details])
        };
        collector.add_datagram(convert_time(0), SOURCE, &datagram, &[], |_| false);
    }
    collector.release_samples(convert_time(1000))[999].sampling_rate
}

#[test]
fn received_samples_stand_for_those_of_lost_datagrams() {
    assert_eq!(estimate_sampling_rate(|index| [index * 4; 2]), 4000);
}

#[test]
fn sequence_gap_without_lost_samples_keeps_the_sampling_rate() {
    // One datagram sequence for two collectors, samples that are not IP, and reordering.
    assert_eq!(estimate_sampling_rate(|index| [index * 2, index]), 1000);
    assert_eq!(estimate_sampling_rate(|index| [index, index * 2]), 1000);
    assert!(estimate_sampling_rate(|index| [index ^ 1; 2]) < 1020);
    let add_outage = |index| [if index < 998 { index } else { index + 900 }; 2];
    assert!(estimate_sampling_rate(add_outage) <= 1125);
}

#[test]
fn egress_sample_is_redundant_if_a_member_of_its_port_channel_samples_on_ingress() {
    let details = [
        (1, SampleDirection::Ingress),
        (2, SampleDirection::Egress { input: 100 }),
    ]
    .map(|(index, direction)| SampleDetails {
        source_id: [0, index],
        input: [0, 100],
        direction,
        ..SampleDetails::default()
    });
    let datagram = build_datagram(0, PacketHeader::default(), details.into());
    assert_eq!(collect_samples(&datagram, &[]).0.egress_count, 1);
}
