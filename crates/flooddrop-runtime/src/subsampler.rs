//! Bounds the rate of samples that reach the detector, without biasing any rate that it measures.
//!
//! Past a rate limit, a sample is kept with probability 1 / 2^n and its weight is multiplied by
//! 2^n. The exponent depends only on earlier samples, so each sample's expected weight is unchanged.
//! Traffic that a rule matches has its own limits: a dropped flood does not thin the samples in
//! which the next flood must be found. `journal/subsampling.md` has the measurements.

use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use flooddrop_core::{Sample, TokenBucket};
use foldhash::fast::FixedState;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

/// 4,000 samples/s that match no rule: 4 Mpps at the default sampling rate.
const UNMATCHED_SAMPLE_INTERVAL: Duration = Duration::from_micros(250);
/// 1,000 samples/s for each bucket of rules.
const MATCHED_SAMPLE_INTERVAL: Duration = Duration::from_millis(1);
/// The limits rise in proportion for lighter samples: a low threshold needs its finer sampling.
const REFERENCE_WEIGHT: u32 = 1000;
const RULE_BUCKET_COUNT: usize = 16;
/// The exponent rises by 1 for this many samples that are kept beyond the burst.
const SAMPLES_PER_DOUBLING: u32 = 64;

/// Thins the samples of one source. It reads no clock, so it also runs in virtual time.
pub struct Subsampler {
    burst: Duration,
    unmatched_bucket: TokenBucket<Instant>,
    rule_buckets: [TokenBucket<Instant>; RULE_BUCKET_COUNT],
    rule_hasher: FixedState,
    random: SmallRng,
}

impl Subsampler {
    /// The samples that a limit allows in `burst` are all kept, even if they arrive at once.
    pub fn new(now: Instant, burst: Duration, seed: u64) -> Self {
        Self {
            burst,
            unmatched_bucket: TokenBucket::new(now),
            rule_buckets: [TokenBucket::new(now); RULE_BUCKET_COUNT],
            rule_hasher: FixedState::with_seed(seed),
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// Removes the `samples` that exceed the limits, and raises the weights of the others.
    pub fn thin_samples(&mut self, now: Instant, samples: &mut Vec<Sample>) {
        samples.retain_mut(|sample| {
            let (bucket, interval) = match sample.rule {
                None => (&mut self.unmatched_bucket, UNMATCHED_SAMPLE_INTERVAL),
                Some(rule) => {
                    let [hash, ..] = self.rule_hasher.hash_one(rule).to_be_bytes();
                    let index = usize::from(hash) % RULE_BUCKET_COUNT;
                    (&mut self.rule_buckets[index], MATCHED_SAMPLE_INTERVAL)
                }
            };
            let overdraft = bucket.get_debt(now).saturating_sub(self.burst);
            let exponent = overdraft.as_micros() / (interval * SAMPLES_PER_DOUBLING).as_micros();
            let exponent = u32::try_from(exponent)
                .unwrap_or(u32::MAX)
                .min(sample.weight.max(1).leading_zeros());
            let is_kept = exponent == 0 || self.random.random::<u32>().leading_zeros() >= exponent;
            if is_kept {
                let cost = interval * sample.weight.min(REFERENCE_WEIGHT) / REFERENCE_WEIGHT;
                bucket.add_debt(now, cost);
                sample.weight <<= exponent;
            }
            is_kept
        });
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{PacketHeader, RuleId, Verdict};

    use super::*;

    const WEIGHT: u32 = 1000;
    const RULE: Option<RuleId> = Some(RuleId::Global(1));

    struct Simulation {
        subsampler: Subsampler,
        now: Instant,
        weight: u32,
    }

    impl Simulation {
        fn new() -> Self {
            let now = Instant::now();
            let subsampler = Subsampler::new(now, Duration::from_millis(100), 1);
            Self {
                subsampler,
                now,
                weight: WEIGHT,
            }
        }

        /// Offers the samples/s of each rule in `rates` every 10 ms, and returns the kept samples.
        fn offer_samples(
            &mut self,
            duration_ms: u32,
            rates: &[(Option<RuleId>, usize)],
        ) -> Vec<Sample> {
            let build_samples = |&(rule, rate): &(_, usize)| {
                let sample = Sample {
                    header: PacketHeader::default(),
                    weight: self.weight,
                    rule,
                    verdict: Verdict::Pass,
                };
                vec![sample; rate / 100]
            };
            let mut kept = Vec::new();
            for _ in 0..duration_ms / 10 {
                self.now += Duration::from_millis(10);
                let mut samples = rates.iter().flat_map(build_samples).collect();
                self.subsampler.thin_samples(self.now, &mut samples);
                kept.append(&mut samples);
            }
            kept
        }
    }

    #[test]
    fn any_flood_gives_a_bounded_sample_count_and_its_true_rate() {
        for rate in [5_000, 125_000, 1_000_000] {
            let kept = Simulation::new().offer_samples(5000, &[(None, rate)]);
            assert!((20_000..21_100).contains(&kept.len()), "{}", kept.len());
            let packet_count: f64 = kept.iter().map(|sample| f64::from(sample.weight)).sum();
            let ratio = packet_count / (5.0 * rate as f64 * f64::from(WEIGHT));
            assert!((0.97..1.03).contains(&ratio), "{rate}/s: {ratio}");
        }
    }

    #[test]
    fn finer_sampling_is_kept_up_to_the_same_packet_rate() {
        let mut simulation = Simulation {
            weight: WEIGHT / 10,
            ..Simulation::new()
        };
        assert_eq!(
            simulation.offer_samples(1000, &[(None, 40_000)]).len(),
            40_000
        );
    }

    #[test]
    fn dropped_flood_does_not_thin_the_other_samples() {
        let mut simulation = Simulation::new();
        simulation.offer_samples(1000, &[(None, 125_000)]);
        let rates = [(RULE, 124_000), (None, 1000)];
        simulation.offer_samples(150, &rates);
        let (matched, unmatched): (Vec<_>, Vec<_>) = simulation
            .offer_samples(1000, &rates)
            .into_iter()
            .partition(|sample| sample.rule.is_some());
        assert!(matched.len() < 1100, "{}", matched.len());
        assert_eq!(unmatched.len(), 1000);
        assert!(unmatched.iter().all(|sample| sample.weight == WEIGHT));
    }
}
