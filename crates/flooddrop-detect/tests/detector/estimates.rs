//! Dry runs, and the analysis of a capture.

use flooddrop_core::{
    Action, MonotonicTime, PacketHeader, Policy, RuleId, Sample, ServerId, SiteId, Verdict,
};
use flooddrop_detect::{CaptureSample, Detector, DetectorConfig, analyze};

use crate::site::{SYN_FLOOD, TestSite, WEB, create_generator, override_fields};

#[test]
fn packets_of_a_disabled_rule_count_as_passing() {
    for (verdict, is_passing) in [(Verdict::Pass, true), (Verdict::Drop, false)] {
        let mut detector = Detector::new(DetectorConfig {
            site: SiteId(0),
            server: ServerId(0),
            seed: 0,
        });
        let sample = Sample {
            header: PacketHeader::new("198.18.0.1".parse().unwrap(), 17),
            weight: 1000,
            verdict,
            rule: Some(RuleId::Global(1)),
        };
        detector.add_sample(MonotonicTime::ZERO, &sample);
        let now = MonotonicTime::ZERO + std::time::Duration::from_secs(1);
        let estimate = detector.estimate_match(now, &"dst_addr=198.18.0.1".parse().unwrap());
        assert_eq!(estimate.newly_matched_pps > 0, is_passing);
    }
}

fn generate_capture(fields: &str) -> CaptureSample {
    let mut generator = create_generator(fields, 1);
    (0..20_000).map(|_| generator.draw_header()).collect()
}

#[test]
fn analysis_of_a_syn_flood_with_ordinary_headers_gives_a_challenge() {
    let overrides = "dst_addr = '198.18.0.1'; dst_port = 443; tcp_flags = 'S'";
    let flood = generate_capture(&override_fields(WEB, overrides));
    let analysis = analyze(&flood, Some(&generate_capture(WEB)));
    let actions: Vec<_> = analysis.rules.iter().map(|rule| rule.action).collect();
    assert_eq!(actions, [Action::Challenge]);
    assert_eq!(analysis.matched_count, 20_000);
}

#[test]
fn suppressed_vector_counts_as_passed_beside_a_dropped_one() {
    let mut site = TestSite::with_web_baseline(1, Policy::default());
    site.add_flow(4e6, SYN_FLOOD);
    site.run_for(3000);
    let sample = Sample {
        header: PacketHeader::new("198.18.0.1".parse().unwrap(), 1),
        weight: 1000,
        verdict: Verdict::Pass,
        rule: None,
    };
    for _ in 0..100 {
        for _ in 0..40 {
            site.detectors[0].add_suppressed_sample(site.now, &sample);
        }
        site.run_for(20);
    }
    let passed_pps = site.detectors[0].list_attacks()[0].passed_pps;
    assert!(
        passed_pps > 1_500_000,
        "passed_pps omits the suppressed flood: {passed_pps}"
    );
}
