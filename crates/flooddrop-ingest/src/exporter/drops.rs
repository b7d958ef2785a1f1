//! Corrects the sampling rate of a data source that drops samples for lack of resources.
//!
//! Exporters fill `drops` and `sample_pool` in different ways. `journal/sflow-exporters.md` lists
//! them.

use flooddrop_core::number::round_to_u64;

use super::datagram::SampleCounters;

/// The weight of the newest sample in the moving averages.
const SMOOTHING_FACTOR: f64 = 1.0 / 32.0;
/// A sequence number that is further behind than this shows a reset, and not reordering.
const MAX_REORDERED_SAMPLES: u32 = 1024;
/// hsflowd's pcap module adds its total of drops to `drops` again with every sample. Real drops
/// come in bursts, so an increment above this that repeats exactly is such a total, unless the
/// pool confirms it.
const MAX_CONSTANT_INCREMENT: u32 = 19;

pub(super) struct DropEstimator {
    latest: SampleCounters,
    /// The increment of `drops` per sample, in the latest sample and the one before it.
    increments: [u32; 2],
    /// The increment that was last found to be a repeated total, or else the first one. A total from
    /// before the first sample is not new.
    repeated_total: Option<u32>,
    drops_per_sample: f64,
    packets_per_sample: f64,
}

impl DropEstimator {
    pub(super) fn new(counters: SampleCounters, sampling_rate: u32) -> Self {
        Self {
            latest: counters,
            increments: [0; 2],
            repeated_total: None,
            drops_per_sample: 0.0,
            packets_per_sample: sampling_rate.into(),
        }
    }

    /// Takes the counters of the source's next sample, and returns the number of new drops.
    /// `exporter_drop_count` is `drops` of the exporter's previous sample, from any data source.
    pub(super) fn add_sample(
        &mut self,
        counters: SampleCounters,
        sampling_rate: u32,
        exporter_drop_count: u32,
    ) -> u32 {
        let previous = self.latest;
        let sample_count = counters
            .sequence_number
            .wrapping_sub(previous.sequence_number);
        if sample_count.wrapping_neg() <= MAX_REORDERED_SAMPLES {
            return 0;
        }
        let increment = counters.drop_count.wrapping_sub(previous.drop_count);
        let packet_count = counters.sample_pool.wrapping_sub(previous.sample_pool);
        if [sample_count, increment, packet_count]
            .iter()
            .any(|count| count.cast_signed() < 0)
        {
            *self = Self::new(counters, sampling_rate);
            return 0;
        }
        self.latest = counters;
        // The specification allows one total for all of an exporter's data sources. A counter that
        // grows by a repeated total is the source's own, even when it passes another source's.
        let increment = if increment / sample_count == self.increments[0] {
            increment
        } else {
            increment.min(counters.drop_count.wrapping_sub(exporter_drop_count))
        };
        let is_in_pool = packet_count / sampling_rate.max(1) > increment / 2;
        let drop_count = self.confirm_previous_increment(increment / sample_count, is_in_pool);
        // A pool that grows by exactly the sampling rate is computed from the samples that were
        // sent, so it says nothing about the others.
        let packets_per_sample = if packet_count == sampling_rate.wrapping_mul(sample_count) {
            f64::from(sampling_rate) * (1.0 + f64::from(drop_count))
        } else {
            f64::from(packet_count) / f64::from(sample_count)
        };
        self.drops_per_sample += SMOOTHING_FACTOR * (f64::from(drop_count) - self.drops_per_sample);
        self.packets_per_sample +=
            SMOOTHING_FACTOR * (packets_per_sample - self.packets_per_sample);
        drop_count
    }

    /// Returns whether samples are missing between the latest one and the one with `counters`.
    pub(super) const fn has_gap_before(&self, counters: SampleCounters) -> bool {
        let step = counters
            .sequence_number
            .wrapping_sub(self.latest.sequence_number);
        step.cast_signed() > 1
    }

    /// Returns the drops of the previous sample, which only `increment` can tell from a total.
    fn confirm_previous_increment(&mut self, increment: u32, is_in_pool: bool) -> u32 {
        let repeated_total = self.repeated_total.get_or_insert(increment);
        let [previous, earlier] = self.increments;
        self.increments = [increment, previous];
        if !is_in_pool
            && previous > MAX_CONSTANT_INCREMENT
            && (previous == increment || previous == earlier)
        {
            previous.saturating_sub(std::mem::replace(repeated_total, previous))
        } else {
            previous
        }
    }

    /// Returns the number of packets that one sample stands for, as far as the pool confirms it.
    pub(super) fn correct_sampling_rate(&self, sampling_rate: u32) -> u32 {
        let rate = f64::from(sampling_rate) * (1.0 + self.drops_per_sample);
        u32::try_from(round_to_u64(rate.min(self.packets_per_sample)))
            .unwrap_or(u32::MAX)
            .max(sampling_rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_counters([sequence_number, sample_pool, drop_count]: [u32; 3]) -> SampleCounters {
        SampleCounters {
            sequence_number,
            sample_pool,
            drop_count,
        }
    }

    /// Returns the corrected rate and the drops after 1-in-1,000 samples whose sequence numbers,
    /// pools and drops grow by `increments`.
    fn estimate_rate(increments: impl IntoIterator<Item = [i32; 3]>) -> (u32, u32) {
        let mut totals = [u32::MAX - 100; 3];
        let (mut estimator, mut drop_count) = (DropEstimator::new(build_counters(totals), 1000), 0);
        for increment in increments {
            totals =
                std::array::from_fn(|index| totals[index].wrapping_add_signed(increment[index]));
            drop_count +=
                estimator.add_sample(build_counters(totals), 1000, estimator.latest.drop_count);
        }
        (estimator.correct_sampling_rate(1000), drop_count)
    }

    #[test]
    fn rate_rises_by_the_drops_that_a_measured_pool_confirms() {
        for (increment, expected_rate) in [
            ([1, 10_000, 9], 10_000),
            ([1, 999, 9], 1000),
            ([1, 10_000, 0], 1000),
            ([1, 0, 9], 1000),
        ] {
            assert_eq!(
                estimate_rate([increment; 500]).0,
                expected_rate,
                "{increment:?}"
            );
        }
    }

    #[test]
    fn drops_count_if_the_pool_is_computed_from_the_sent_samples() {
        assert_eq!(estimate_rate([[1, 1000, 9]; 501]), (10_000, 4500));
    }

    #[test]
    fn total_that_is_added_with_every_sample_counts_once() {
        let increments = [
            [[1, 1000, 0]; 100],
            [[1, 1000, 700]; 100],
            [[1, 1000, 1500]; 100],
        ]
        .concat();
        assert_eq!(
            estimate_rate([&increments[..], &[[1, 1000, 1500]; 400]].concat()),
            (1000, 1500)
        );
    }

    #[test]
    fn total_from_before_the_first_sample_adds_no_drops() {
        assert_eq!(estimate_rate([[1, 1000, 50_000]; 5]), (1000, 0));
    }

    #[test]
    fn repeated_total_that_wraps_beside_another_data_source_adds_no_drops() {
        let mut estimator = DropEstimator::new(build_counters([0; 3]), 1000);
        for index in 1..2000_u32 {
            let counters = build_counters([index, index * 1000, index.wrapping_mul(3_000_000)]);
            assert_eq!(estimator.add_sample(counters, 1000, 0), 0, "sample {index}");
        }
    }

    #[test]
    fn even_loss_that_a_measured_pool_confirms_is_no_repeated_total() {
        assert_eq!(estimate_rate([[1, 30_000, 29]; 500]).0, 30_000);
    }

    #[test]
    fn reordered_and_reset_counters_add_no_drops() {
        let increments = [
            [-10, -9000, -890],
            [11, 10_000, 890],
            [-5000, -50_000, -899],
            [1, 1000, 0],
            [1, 1000, 0],
        ];
        assert_eq!(estimate_rate(increments), (1000, 0));
    }

    #[test]
    fn sequence_gap_counts_as_one_sample_and_a_reset_ends_the_correction() {
        for count in [1, 60_000] {
            let increments = [[count, 1000 * count, 32 * count], [1, 1000, 0]];
            assert_eq!(estimate_rate(increments).0, 2000);
            assert_eq!(
                estimate_rate([&increments[..], &[[-70_000, 0, 0]]].concat()).0,
                1000
            );
        }
    }
}
