//! The packets of a report's incidents over time.

use flooddrop_runtime::PacketTotals;
use serde::Serialize;

use super::incidents::Incident;

pub(super) const MAX_POINT_COUNT: u64 = 240;
const DAY_S: u64 = 86_400;
/// Longer intervals are whole days.
const INTERVALS_S: [u64; 14] = [
    1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21_600, 43_200,
];

/// The packets in consecutive intervals, from the first incident to the last. Each list adds up to
/// the incidents' total.
#[derive(Debug, Serialize)]
pub(crate) struct TimeSeries {
    start_unix_ms: u64,
    interval_ms: u64,
    dropped_packets: Vec<u64>,
    passed_packets: Vec<u64>,
    would_drop_packets: Vec<u64>,
}

impl TimeSeries {
    /// Returns `None` if there is no incident.
    pub(crate) fn from_incidents(incidents: &[Incident]) -> Option<Self> {
        let segments = || incidents.iter().flat_map(Incident::iter_segments);
        let first_ms = segments().map(|(_, [start, _])| start).min()?;
        let end_ms = segments().map(|(_, [_, end])| end).max()?;
        let min_interval_s = (end_ms - first_ms).div_ceil(1000 * (MAX_POINT_COUNT - 1));
        let round_s = INTERVALS_S.into_iter().find(|it| *it >= min_interval_s);
        let interval_ms = 1000 * round_s.unwrap_or(min_interval_s.next_multiple_of(DAY_S));
        let first_index = first_ms / interval_ms;
        let length = usize::try_from(end_ms.div_ceil(interval_ms) - first_index).ok()?;
        let mut points = vec![PacketTotals::default(); length];
        for (attack, [start, end]) in segments() {
            for index in start / interval_ms..end.div_ceil(interval_ms) {
                let [low, high] = [index, index + 1].map(|it| it.saturating_mul(interval_ms));
                points[usize::try_from(index - first_index).ok()?] +=
                    attack.sum_packets([low.max(start), high.min(end)]);
            }
        }
        let list_values =
            |get_value: fn(&PacketTotals) -> u64| points.iter().map(get_value).collect();
        Some(Self {
            start_unix_ms: first_index * interval_ms,
            interval_ms,
            dropped_packets: list_values(|point| point.dropped_packets),
            passed_packets: list_values(|point| point.passed_packets),
            would_drop_packets: list_values(|point| point.would_drop_packets),
        })
    }
}
