//! Measures how much of the site's uplink is in use.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::MonotonicTime;
use flooddrop_core::number::round_to_u64;
use serde::{Deserialize, Serialize};

/// Ethernet's header, checksum, preamble and gap. The link carries them, and no counter has them.
const FRAMING_BYTES: u64 = 38;
/// A flood that fills an idle link shows as congestion after 70% of this time.
const SHORT_WINDOW: Duration = Duration::from_millis(150);
const LONG_WINDOW: Duration = Duration::from_secs(1);
/// An sFlow exporter may send once a second. A longer pause is one of the traffic.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(1200);

/// Returns the bits that `packet_count` packets with `byte_count` bytes of IP take on a link.
pub(crate) const fn count_link_bits(packet_count: u64, byte_count: u64) -> u64 {
    let framing_bytes = packet_count.wrapping_mul(FRAMING_BYTES);
    byte_count.wrapping_add(framing_bytes).wrapping_mul(8)
}

pub(crate) fn compute_rate(bit_count: u64, interval: Duration) -> u64 {
    round_to_u64(bit_count as f64 / interval.as_secs_f64())
}

/// Bit rates on the uplink, dropped packets included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LinkRates {
    /// Over [`SHORT_WINDOW`]. It starts an export.
    pub(crate) latest_bps: u64,
    /// Over [`LONG_WINDOW`]. It raises the alert.
    pub(crate) mean_bps: u64,
}

/// Derives one server's [`LinkRates`] from readings of its total.
#[derive(Debug, Default)]
pub(crate) struct LinkMeter {
    /// The readings at which the total had changed. Samples arrive in batches, and each batch
    /// stands for the time since the one before.
    readings: VecDeque<(MonotonicTime, u64)>,
}

impl LinkMeter {
    pub(crate) fn record_total(&mut self, now: MonotonicTime, bit_count: u64) {
        match self.readings.back_mut() {
            Some((time, total)) if *total == bit_count => {
                *time = (*time).max(now - MAX_BATCH_INTERVAL);
            }
            _ => self.readings.push_back((now, bit_count)),
        }
        while (self.readings.get(1))
            .is_some_and(|(time, _)| now - *time > LONG_WINDOW + MAX_BATCH_INTERVAL)
        {
            self.readings.pop_front();
        }
    }

    fn measure_rate(&self, now: MonotonicTime, window: Duration) -> u64 {
        let latest = self.readings.back();
        let Some((end_time, end_total)) =
            latest.filter(|(time, _)| now - *time < MAX_BATCH_INTERVAL)
        else {
            return 0;
        };
        let mut earlier = self.readings.iter().rev();
        let start = earlier.find(|(time, _)| *end_time - *time >= window);
        let (start_time, start_total) = start.unwrap_or(&self.readings[0]);
        let interval = (*end_time - *start_time).max(window);
        compute_rate(end_total.saturating_sub(*start_total), interval)
    }

    pub(crate) fn measure_rates(&self, now: MonotonicTime) -> LinkRates {
        LinkRates {
            latest_bps: self.measure_rate(now, SHORT_WINDOW),
            mean_bps: self.measure_rate(now, LONG_WINDOW),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_give_the_rate_of_their_traffic_and_silence_gives_none() {
        for batch_ms in [50, 1000] {
            let mut meter = LinkMeter::default();
            for time_ms in (0..8000).step_by(50) {
                let now = MonotonicTime::from_millis(time_ms);
                // The total of an earlier process is no rate.
                meter.record_total(
                    now,
                    (1 << 40) + time_ms.min(5000) / batch_ms * batch_ms * 1000,
                );
                let LinkRates {
                    latest_bps,
                    mean_bps,
                } = meter.measure_rates(now);
                match time_ms {
                    1000..6200 => assert_eq!([latest_bps, mean_bps], [1_000_000; 2]),
                    6200.. => assert_eq!([latest_bps, mean_bps], [0; 2]),
                    _ => assert!(latest_bps <= 1_000_000),
                }
            }
        }
    }
}
