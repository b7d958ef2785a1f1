//! The classifier and sampler of one packet thread.

use std::time::Instant;

use flooddrop_core::{Action, PacketHeader, Sample, Verdict};
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::{Filter, RuleMatch};

/// How a worker samples and counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkerConfig {
    /// One packet in `sample_rate` is sampled.
    pub sample_rate: u32,
    /// The number of packets that each classified packet stands for: 1, except for thinned
    /// traffic. At most `sample_rate`.
    pub packet_weight: u32,
}

impl Default for WorkerConfig {
    fn default() -> Self {
        Self {
            sample_rate: 1000,
            packet_weight: 1,
        }
    }
}

/// Classifies, counts and samples batches of packets on one thread.
pub struct Worker {
    filter: Filter,
    config: WorkerConfig,
    rng: SmallRng,
}

impl Worker {
    pub(crate) fn new(filter: Filter, config: WorkerConfig) -> Self {
        Self {
            filter,
            config,
            rng: rand::make_rng(),
        }
    }

    /// Writes the verdict of each header, and appends a random selection of them to `samples`.
    ///
    /// # Panics
    ///
    /// If `headers` and `verdicts` differ in length.
    pub fn classify(
        &mut self,
        headers: &[PacketHeader],
        verdicts: &mut [Verdict],
        samples: &mut Vec<Sample>,
    ) {
        assert_eq!(
            headers.len(),
            verdicts.len(),
            "headers and verdicts differ in length"
        );
        let WorkerConfig {
            sample_rate,
            packet_weight,
        } = self.config;
        let now = Instant::now();
        let mut table = self.filter.lock_table();
        for (header, verdict) in headers.iter().zip(verdicts) {
            let rule = table.find_rule(header);
            *verdict = match rule {
                Some(RuleMatch {
                    id,
                    action: Action::RateLimit { pps },
                    is_observed: false,
                }) if !table.admit_packets(id, pps, packet_weight, now) => Verdict::Drop,
                _ => rule.map_or(Verdict::Pass, RuleMatch::get_verdict),
            };
            table.count_packet(header, packet_weight, rule, *verdict);
            if self.rng.random_range(0..sample_rate.max(1)) < packet_weight {
                samples.extend(build_sample(header, sample_rate, rule, *verdict));
            }
        }
    }
}

pub(crate) fn build_sample(
    header: &PacketHeader,
    weight: u32,
    rule: Option<RuleMatch>,
    verdict: Verdict,
) -> Option<Sample> {
    rule.is_none_or(|rule| rule.action != Action::Allow)
        .then(|| Sample {
            header: *header,
            weight,
            rule: rule.map(|rule| rule.id),
            verdict,
        })
}
