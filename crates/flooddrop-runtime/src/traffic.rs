//! This server's traffic rates, and the recent rates of its site.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::MonotonicTime;
use flooddrop_core::number::round_to_u64;
use flooddrop_filter::{Counter, Totals};
use flooddrop_node::TrafficRates;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The time between two points of a [`TrafficSeries`].
pub const TRAFFIC_INTERVAL: Duration = Duration::from_secs(1);
const MAX_POINT_COUNT: usize = 300;

/// Derives rates from successive readings of the filter's totals.
#[derive(Default)]
pub(crate) struct RateMeter {
    read_at: Option<MonotonicTime>,
    totals: Totals,
    suppressed_packets: u64,
}

impl RateMeter {
    /// Returns the rates since the last call, and the allowlisted traffic per second.
    pub(crate) fn measure_rates(
        &mut self,
        now: MonotonicTime,
        totals: Totals,
        suppressed_packets: u64,
    ) -> (TrafficRates, Counter) {
        let previous = std::mem::replace(
            self,
            Self {
                read_at: Some(now),
                totals,
                suppressed_packets,
            },
        );
        // The kernel's totals outlive a process, so its first reading covers an unknown interval.
        let Some(previous_time) = previous.read_at else {
            return Default::default();
        };
        let elapsed_s = (now - previous_time).as_secs_f64();
        let compute_rate = |read: fn(&Totals) -> u64| {
            round_to_u64(read(&totals).saturating_sub(read(&previous.totals)) as f64 / elapsed_s)
        };
        let allowed = Counter {
            packets: compute_rate(|totals| totals.allowed.packets),
            bytes: compute_rate(|totals| totals.allowed.bytes),
        };
        let rates = TrafficRates {
            passed_pps: compute_rate(|totals| totals.passed.packets),
            dropped_pps: compute_rate(|totals| totals.dropped.packets),
            passed_bps: compute_rate(|totals| totals.passed.bytes).saturating_mul(8),
            dropped_bps: compute_rate(|totals| totals.dropped.bytes).saturating_mul(8),
            allowed_pps: allowed.packets,
            observed_pps: compute_rate(|totals| totals.observed.packets),
            suppressed_pps: round_to_u64(
                (suppressed_packets - previous.suppressed_packets) as f64 / elapsed_s,
            ),
        };
        (rates, allowed)
    }
}

/// A site's rates during one interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficPoint {
    /// Packets passed per second.
    pub passed_pps: u64,
    /// Packets dropped per second.
    pub dropped_pps: u64,
}

/// The site's rates, one point per [`TRAFFIC_INTERVAL`].
#[derive(Default)]
pub struct TrafficSeries(Mutex<VecDeque<TrafficPoint>>);

impl TrafficSeries {
    pub(crate) fn append_point(&self, rates: TrafficRates) {
        let mut points = self.0.lock();
        points.truncate(MAX_POINT_COUNT - 1);
        points.push_front(TrafficPoint {
            passed_pps: rates.passed_pps,
            dropped_pps: rates.dropped_pps,
        });
    }

    /// Returns the points, newest first.
    pub fn list_points(&self) -> Vec<TrafficPoint> {
        self.0.lock().iter().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn totals_of_an_earlier_process_are_no_rate() {
        let (mut meter, mut totals) = (RateMeter::default(), Totals::default());
        let mut now = MonotonicTime::ZERO;
        for (packets, expected_pps) in [(9000, 0), (9100, 100)] {
            now += TRAFFIC_INTERVAL;
            totals.dropped.packets = packets;
            let (rates, _) = meter.measure_rates(now, totals, 0);
            assert_eq!(rates.dropped_pps, expected_pps);
        }
    }
}
