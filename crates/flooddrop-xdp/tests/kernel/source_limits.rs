//! Limits per source, in the kernel and in the in-memory filter alike.

use std::time::Instant;

use flooddrop_core::{Action, PacketHeader, RuleId, Sample, Verdict};
use flooddrop_filter::{DataPlane, WorkerConfig};
use flooddrop_xdp::XdpDataPlane;

use crate::model::{build_header, build_upsert, parse_upsert};
use crate::{
    apply_changes, build_config, create_data_plane, is_dropped, isolate_thread, take_samples,
};

/// Sends `count` packets from each of `sources` through the kernel, and then through a worker. Returns
/// each one's samples, and a bound on the seconds that either took.
fn send_packets(
    data_plane: &XdpDataPlane,
    sources: &[u32],
    count: usize,
) -> ([Vec<Sample>; 2], usize) {
    let build_packet = |source: &u32| PacketHeader {
        src_addr: u128::from(*source) << 96,
        ..build_header(1)
    };
    let headers: Vec<_> = sources.repeat(count).iter().map(build_packet).collect();
    let (start, mut samples) = (Instant::now(), [Vec::new(), Vec::new()]);
    for header in &headers {
        is_dropped(data_plane, header);
        samples[0].extend(take_samples(data_plane));
    }
    let mut worker = data_plane.get_filter().create_worker(WorkerConfig {
        sample_rate: 1,
        packet_weight: 1,
    });
    worker.classify(
        &headers,
        &mut vec![Verdict::Pass; headers.len()],
        &mut samples[1],
    );
    (
        samples,
        usize::try_from(start.elapsed().as_secs()).unwrap() + 1,
    )
}

fn count_samples(samples: &[Sample], rule: Option<u64>, verdict: Verdict) -> usize {
    let expected = (rule.map(RuleId::Global), verdict);
    samples
        .iter()
        .filter(|sample| (sample.rule, sample.verdict) == expected)
        .count()
}

#[test]
#[ignore = "needs root"]
fn each_source_has_its_own_limit_and_what_it_admits_matches_no_rule() {
    isolate_thread();
    let data_plane = create_data_plane(&build_config());
    apply_changes(
        &data_plane,
        [parse_upsert(
            1,
            "dst_port=1",
            Action::SourceRateLimit { pps: 3 },
        )],
    );
    let (all_samples, max_seconds) = send_packets(&data_plane, &[1, 2, 3, 4], 100);
    for samples in all_samples {
        let passed_count = count_samples(&samples, None, Verdict::Pass);
        assert!(
            (4 * 3..=4 * 3 * (1 + max_seconds)).contains(&passed_count),
            "{passed_count}"
        );
        assert_eq!(
            count_samples(&samples, Some(1), Verdict::Drop),
            400 - passed_count
        );
    }
    // More sources than the table has entries in some buckets.
    for samples in send_packets(&data_plane, &(5..40_000).collect::<Vec<_>>(), 1).0 {
        assert_eq!(count_samples(&samples, None, Verdict::Pass), 39_995);
    }
}

#[test]
#[ignore = "needs root"]
fn admitted_packets_meet_a_total_limit_or_an_observed_limit_per_source() {
    isolate_thread();
    let data_plane = create_data_plane(&build_config());
    let source_limit = |pps| Action::SourceRateLimit { pps };
    apply_changes(
        &data_plane,
        [
            parse_upsert(1, "dst_port=1", source_limit(10)),
            parse_upsert(2, "src_addr=0.0.0.1", Action::RateLimit { pps: 0 }),
            build_upsert(3, "dst_port=1".parse().unwrap(), source_limit(1), true),
        ],
    );
    for (source, next_rule, verdict) in [(1, 2, Verdict::Drop), (2, 3, Verdict::Pass)] {
        let (all_samples, max_seconds) = send_packets(&data_plane, &[source], 100);
        for samples in all_samples {
            let admitted_count = 100 - count_samples(&samples, Some(1), Verdict::Drop);
            assert!(
                (10..=10 * (1 + max_seconds)).contains(&admitted_count),
                "{admitted_count}"
            );
            let unmatched_count = count_samples(&samples, None, Verdict::Pass);
            let expected = if verdict == Verdict::Drop {
                0..=0
            } else {
                1..=1 + max_seconds
            };
            assert!(expected.contains(&unmatched_count), "{unmatched_count}");
            assert_eq!(
                count_samples(&samples, Some(next_rule), verdict),
                admitted_count - unmatched_count
            );
        }
    }
}
