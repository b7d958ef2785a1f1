//! Estimates how much of its offered traffic a server loses before the filter.
//!
//! Sampling sees only what the receive queues kept, so a saturated server would report its own
//! capacity as the rate of any flood.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::number::round_to_u64;
use flooddrop_core::{MonotonicTime, Sample};

/// A data plane's counters are read at most once in this interval.
const READ_INTERVAL: Duration = Duration::from_millis(10);
/// Loss is measured over at least this time, which is four readings of the kernel's counter.
const MIN_WINDOW: Duration = Duration::from_millis(80);
/// Fewer lost packets per second are the noise of a counter that also has unknown protocols.
const MIN_LOST_PPS: u64 = 100;
/// A server is saturated once it has lost this share for `LASTING_LOSS_DURATION`.
pub const MIN_LASTING_LOSS: f64 = 0.01;
/// Several windows, so that one stall of a core or one microburst is not saturation.
const LASTING_LOSS_DURATION: Duration = Duration::from_millis(400);
/// A server that loses this share of one window is saturated at once.
const MIN_HEAVY_LOSS: f64 = 0.2;
/// The highest factor of a sample's weight. It bounds the error of a queue that has stalled.
const MAX_WEIGHT_FACTOR: f64 = 100.0;

/// One server's traffic before its filter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReceiveLoss {
    /// The packets per second that reach the filter.
    pub received_pps: u64,
    /// The packets per second that do not.
    pub lost_pps: u64,
    /// The part of `received_pps` that the filter sheds.
    pub shed_pps: u64,
    /// Whether the loss, with the shed packets, is heavy or lasting.
    pub is_saturated: bool,
}

impl ReceiveLoss {
    /// Returns the lost share of the offered packets, from 0 to 1.
    pub fn get_ratio(self) -> f64 {
        self.lost_pps as f64 / (self.lost_pps as f64 + self.received_pps as f64).max(1.0)
    }

    /// Returns the share of the offered packets that are lost or shed, from 0 to 1.
    pub fn get_excess_ratio(self) -> f64 {
        (self.lost_pps as f64 + self.shed_pps as f64)
            / (self.lost_pps as f64 + self.received_pps as f64).max(1.0)
    }

    /// Returns the offered packets per received one.
    pub fn get_factor(self) -> f64 {
        (1.0 / (1.0 - self.get_ratio())).min(MAX_WEIGHT_FACTOR)
    }

    /// Makes `samples` of one queue stand for its lost packets too. It loses every flow equally.
    pub fn scale_weights(self, samples: &mut [Sample]) {
        for sample in samples {
            sample.weight = self.scale_weight(sample.weight);
        }
    }

    /// The same for the `weight` of one sample.
    pub fn scale_weight(self, weight: u32) -> u32 {
        (round_to_u64(f64::from(weight) * self.get_factor()).try_into()).unwrap_or(u32::MAX)
    }
}

/// A data plane's totals at one time.
#[derive(Clone, Copy, Debug)]
pub struct LossReading {
    /// When they were read.
    pub time: MonotonicTime,
    /// The packets that reached the filter.
    pub received_packets: u64,
    /// The packets that did not.
    pub lost_packets: u64,
    /// The part of `received_packets` that the filter shed.
    pub shed_packets: u64,
}

/// Derives the [`ReceiveLoss`] from successive readings.
#[derive(Debug, Default)]
pub struct LossMeter {
    /// Those of the window and the one before it, oldest first.
    readings: VecDeque<LossReading>,
    /// Since when every reading has shown [`MIN_LASTING_LOSS`].
    loss_start_time: Option<MonotonicTime>,
    loss: ReceiveLoss,
}

impl LossMeter {
    /// Returns whether [`Self::add_reading`] should be called at `now`.
    pub fn is_reading_due(&self, now: MonotonicTime) -> bool {
        (self.readings.back()).is_none_or(|last| now - last.time >= READ_INTERVAL)
    }

    /// Adds a reading of a device that updates `lost_packets` once per `update_interval`. The
    /// window spans that interval, so that it holds one update and the packets received beside it.
    pub fn add_reading(&mut self, reading: LossReading, update_interval: Duration) {
        let (now, window) = (reading.time, MIN_WINDOW.max(update_interval));
        while (self.readings.get(1)).is_some_and(|second| now - second.time >= window) {
            self.readings.pop_front();
        }
        self.readings.push_back(reading);
        let first = self.readings[0];
        let elapsed_s = (now - first.time).max(window).as_secs_f64();
        let compute_rate = |count: u64, first_count| {
            round_to_u64(count.saturating_sub(first_count) as f64 / elapsed_s)
        };
        let lost_pps = compute_rate(reading.lost_packets, first.lost_packets);
        self.loss = ReceiveLoss {
            received_pps: compute_rate(reading.received_packets, first.received_packets),
            lost_pps: if lost_pps < MIN_LOST_PPS { 0 } else { lost_pps },
            shed_pps: compute_rate(reading.shed_packets, first.shed_packets),
            is_saturated: false,
        };
        let ratio = self.loss.get_excess_ratio();
        self.loss_start_time =
            (ratio >= MIN_LASTING_LOSS).then(|| self.loss_start_time.unwrap_or(now));
        self.loss.is_saturated = ratio >= MIN_HEAVY_LOSS
            || (self.loss_start_time).is_some_and(|time| now - time >= LASTING_LOSS_DURATION);
    }

    /// Returns the estimate after the last reading.
    pub const fn get_loss(&self) -> ReceiveLoss {
        self.loss
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the estimate at each 10 ms of 4 s, at a server that receives 100,000 packets/s and
    /// loses `count_lost_packets` up to each millisecond.
    fn measure_loss(update_ms: u64, count_lost_packets: impl Fn(u64) -> u64) -> Vec<ReceiveLoss> {
        let mut meter = LossMeter::default();
        let add_reading = |time_ms| {
            let reading = LossReading {
                time: MonotonicTime::from_millis(time_ms),
                received_packets: 7_000_000 + 100 * time_ms,
                lost_packets: 9000 + count_lost_packets(time_ms - time_ms % update_ms.max(1)),
                shed_packets: 0,
            };
            meter.add_reading(reading, Duration::from_millis(update_ms));
            meter.get_loss()
        };
        (0..4000).step_by(10).map(add_reading).collect()
    }

    fn find_saturation_time_ms(losses: &[ReceiveLoss]) -> Option<usize> {
        Some(10 * losses.iter().position(|loss| loss.is_saturated)?)
    }

    #[test]
    fn heavy_loss_is_saturation_at_once_and_one_percent_within_a_second() {
        for (lost_per_second, expected_ms) in
            [(400_000, Some(1010)), (1100, Some(1480)), (900, None)]
        {
            let count = |time_ms: u64| time_ms.saturating_sub(1000) * lost_per_second / 1000;
            assert_eq!(
                find_saturation_time_ms(&measure_loss(0, count)),
                expected_ms
            );
        }
    }

    #[test]
    fn stall_of_ten_milliseconds_is_not_saturation() {
        let losses = measure_loss(0, |time_ms| 1000 * (time_ms / 500));
        assert_eq!(find_saturation_time_ms(&losses), None);
    }

    #[test]
    fn counter_that_is_updated_each_second_gives_a_steady_rate() {
        let losses = measure_loss(1000, |time_ms| 400 * time_ms);
        assert!(losses[100..].iter().all(|loss| loss.lost_pps == 400_000));
        let mut samples = [Sample {
            header: flooddrop_core::PacketHeader::new([192, 0, 2, 1].into(), 0),
            weight: 1000,
            rule: None,
            verdict: flooddrop_core::Verdict::Pass,
        }];
        losses[250].scale_weights(&mut samples);
        assert_eq!(samples[0].weight, 5000);
    }
}
