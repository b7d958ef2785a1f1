//! This server's traffic rates, and the recent rates of its site.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::MonotonicTime;
use flooddrop_core::number::round_to_u64;
use flooddrop_filter::Totals;
use flooddrop_node::TrafficRates;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) const TRAFFIC_INTERVAL: Duration = Duration::from_secs(1);
const MAX_POINT_COUNT: usize = 300;

/// Derives rates from successive readings of the filter's totals.
#[derive(Default)]
pub(super) struct RateMeter {
    read_at: MonotonicTime,
    totals: Totals,
}

impl RateMeter {
    pub(super) fn measure_rates(&mut self, now: MonotonicTime, totals: Totals) -> TrafficRates {
        let previous = std::mem::replace(
            self,
            Self {
                read_at: now,
                totals,
            },
        );
        let elapsed_s = (now - previous.read_at).as_secs_f64();
        let compute_rate = |read: fn(&Totals) -> u64| {
            round_to_u64(read(&totals).saturating_sub(read(&previous.totals)) as f64 / elapsed_s)
        };
        TrafficRates {
            passed_pps: compute_rate(|totals| totals.passed.packets),
            dropped_pps: compute_rate(|totals| totals.dropped.packets),
            passed_bps: compute_rate(|totals| totals.passed.bytes).saturating_mul(8),
            dropped_bps: compute_rate(|totals| totals.dropped.bytes).saturating_mul(8),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TrafficPoint {
    pub(crate) passed_pps: u64,
    pub(crate) dropped_pps: u64,
}

/// The site's rates, one point per [`TRAFFIC_INTERVAL`].
#[derive(Default)]
pub(crate) struct TrafficSeries(Mutex<VecDeque<TrafficPoint>>);

impl TrafficSeries {
    pub(super) fn append_point(&self, rates: TrafficRates) {
        let mut points = self.0.lock();
        points.truncate(MAX_POINT_COUNT - 1);
        points.push_front(TrafficPoint {
            passed_pps: rates.passed_pps,
            dropped_pps: rates.dropped_pps,
        });
    }

    /// Returns the points, newest first.
    pub(crate) fn list_points(&self) -> Vec<TrafficPoint> {
        self.0.lock().iter().copied().collect()
    }
}
