//! Corrects the sampling rates of an exporter whose datagrams are lost on the way.

use flooddrop_core::number::round_to_u64;

/// The weight of the newest datagram in the moving average.
const SMOOTHING_FACTOR: f64 = 1.0 / 64.0;
/// A longer gap is an outage, which says little about the datagrams that follow it.
const MAX_GAP: i32 = 8;

#[derive(Default)]
pub(super) struct LossEstimator {
    latest_sequence_number: Option<u32>,
    /// The datagrams that were missing since the latest one with samples.
    gap: i32,
    lost_per_datagram: f64,
}

impl LossEstimator {
    /// Returns whether `sequence_number` continues this stream, perhaps after lost datagrams.
    pub(super) fn is_continued_by(&self, sequence_number: u32) -> bool {
        self.latest_sequence_number.is_some_and(|latest| {
            (1..=MAX_GAP).contains(&sequence_number.wrapping_sub(latest).cast_signed())
        })
    }

    /// Takes the sequence number of the next datagram, before its samples.
    pub(super) fn add_datagram(&mut self, sequence_number: u32) {
        let latest = self.latest_sequence_number.unwrap_or(sequence_number);
        match sequence_number.wrapping_sub(latest).cast_signed() {
            // The datagram was counted as lost, and is only late.
            step if (-MAX_GAP..0).contains(&step) => self.gap -= 1,
            step => {
                self.latest_sequence_number = Some(sequence_number);
                self.gap = (self.gap + step.clamp(1, MAX_GAP + 1) - 1).min(MAX_GAP);
            }
        }
    }

    /// Updates the estimate after a datagram with samples. An exporter may number its datagrams
    /// across collectors, so a gap counts only if `has_sample_gap` confirms it.
    pub(super) fn update_estimate(&mut self, has_sample_gap: bool) {
        let gap = std::mem::take(&mut self.gap);
        let lost_count = if has_sample_gap { gap } else { gap.min(0) };
        self.lost_per_datagram +=
            SMOOTHING_FACTOR * (f64::from(lost_count) - self.lost_per_datagram);
    }

    /// Returns the number of packets that one received sample stands for.
    pub(super) fn correct_sampling_rate(&self, sampling_rate: u32) -> u32 {
        let rate = f64::from(sampling_rate) * (1.0 + self.lost_per_datagram.max(0.0));
        u32::try_from(round_to_u64(rate)).unwrap_or(u32::MAX)
    }
}
