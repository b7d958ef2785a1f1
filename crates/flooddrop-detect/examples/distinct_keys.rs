//! Prints the resident memory of a detector that is fed 100 million distinct headers.
//!
//! No rule is installed, so every sample passes and reaches every structure.

use std::error::Error;
use std::io::{Write, stdout};
use std::time::{Duration, Instant};

use flooddrop_core::{
    MergeableSummary, MonotonicTime, PacketHeader, Policy, Rule, RuleId, Sample, ServerId, SiteId,
    Verdict, protocol,
};
use flooddrop_detect::{Detector, DetectorConfig, RuleView};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const SAMPLES_PER_ROUND: u64 = 2000;
const ROUND_COUNT: u64 = 50_000;

struct NoRules;

impl RuleView for NoRules {
    fn get_rule(&self, _: RuleId) -> Option<Rule> {
        None
    }

    fn is_log_full(&self) -> bool {
        false
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut detector = Detector::new(DetectorConfig {
        site: SiteId(0),
        server: ServerId(0),
        seed: 1,
    });
    detector.set_policy(&Policy {
        protected_prefixes: vec!["2001:db8::/32".parse()?],
        ..Policy::default()
    });
    let template = PacketHeader::new("2001:db8::".parse()?, protocol::UDP);
    let (mut rng, mut now) = (SmallRng::seed_from_u64(1), MonotonicTime::ZERO);
    let start = Instant::now();
    for round in 1..=ROUND_COUNT {
        for _ in 0..SAMPLES_PER_ROUND {
            now += Duration::from_micros(25);
            let header = PacketHeader {
                dst_addr: template.dst_addr | rng.random::<u128>() >> 32,
                src_addr: rng.random(),
                src_port: rng.random(),
                dst_port: rng.random(),
                length: rng.random_range(64..=1500),
                ttl: rng.random(),
                payload_prefix: rng.random(),
                ..template
            };
            detector.add_sample(
                now,
                &Sample {
                    header,
                    weight: 1000,
                    rule: None,
                    verdict: Verdict::Pass,
                },
            );
        }
        let mut summary = detector.build_summary(now, round);
        summary.compact();
        detector.handle_merged(now, round, &summary, &NoRules);
        detector.propose_queries(now);
        let key_count = round * SAMPLES_PER_ROUND;
        if 10_u64.pow(key_count.ilog10()) == key_count {
            let status = std::fs::read_to_string("/proc/self/status")?;
            let peak = status
                .lines()
                .find(|line| line.starts_with("VmHWM"))
                .ok_or("/proc/self/status has no VmHWM")?;
            writeln!(
                stdout(),
                "{key_count:>9} keys {:>6.1} s {peak}",
                start.elapsed().as_secs_f64()
            )?;
        }
    }
    Ok(())
}
