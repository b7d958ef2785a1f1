//! An attack's packet totals over time.

use flooddrop_runtime::PacketTotals;
use serde::{Deserialize, Serialize};

/// Bounds a record's timeline to about 500 bytes.
const MAX_POINT_COUNT: usize = 40;
/// The detector's rates lag by about this much, so closer points would show nothing more.
const MIN_POINT_SPACING_MS: u64 = 900;

/// The totals since the attack's start at ascending ages in milliseconds. They are zero at age 0,
/// and grow linearly between points, so removing a point loses no packet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timeline(Vec<(u64, PacketTotals)>);

impl Timeline {
    /// Adds a measurement, unless it is too close to the previous one.
    pub(crate) fn record_totals(&mut self, age_ms: u64, totals: PacketTotals) {
        let spacing_ms = MIN_POINT_SPACING_MS.max(age_ms / MAX_POINT_COUNT as u64);
        if age_ms >= self.get_duration_ms().saturating_add(spacing_ms) {
            self.0.push((age_ms, totals));
        }
        if self.0.len() > MAX_POINT_COUNT {
            self.thin_points(spacing_ms);
        }
    }

    /// Ends the timeline with `totals` at `age_ms`, or at 1 ms. No earlier point exceeds that one.
    pub(crate) fn finish(mut self, age_ms: u64, totals: PacketTotals) -> Self {
        self.0.retain(|(other_ms, _)| *other_ms < age_ms);
        self.0.push((age_ms.max(1), totals));
        let mut limit = totals;
        for (_, point) in self.0.iter_mut().rev() {
            limit = point.zip_totals(limit, u64::min);
            *point = limit;
        }
        self
    }

    /// Removes each point but the last that is within `spacing_ms` of the previous one.
    pub(crate) fn thin_points(&mut self, spacing_ms: u64) {
        let (last_ms, mut previous_ms) = (self.get_duration_ms(), 0);
        self.0.retain(|&(age_ms, _)| {
            let is_kept = age_ms == last_ms || age_ms.saturating_sub(previous_ms) >= spacing_ms;
            previous_ms = if is_kept { age_ms } else { previous_ms };
            is_kept
        });
    }

    pub(crate) fn get_duration_ms(&self) -> u64 {
        self.0.last().map_or(0, |(age_ms, _)| *age_ms)
    }

    /// Returns the totals up to `age_ms`.
    pub(crate) fn interpolate_totals(&self, age_ms: u64) -> PacketTotals {
        let index = self.0.partition_point(|(other_ms, _)| *other_ms <= age_ms);
        let (start_ms, mut totals) = self.0[..index].last().copied().unwrap_or_default();
        if let Some((end_ms, end_totals)) = self.0.get(index) {
            let gain = end_totals.zip_totals(totals, u64::saturating_sub);
            totals += gain.scale_totals(
                age_ms.saturating_sub(start_ms),
                end_ms.saturating_sub(start_ms),
            );
        }
        totals
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_attack_has_few_points_and_keeps_the_time_of_a_change() {
        let build_totals = |second: u64| PacketTotals {
            dropped_packets: 100 * second.saturating_sub(43_200),
            passed_packets: 100 * second.min(43_200),
            would_drop_packets: 0,
        };
        let mut timeline = Timeline::default();
        for second in 0..86_400 {
            timeline.record_totals(1000 * second, build_totals(second));
            assert!(timeline.0.len() <= MAX_POINT_COUNT + 1);
        }
        let timeline = timeline.finish(86_400_000, build_totals(86_400));
        for second in [0, 10_000, 38_000, 48_000, 86_400] {
            assert_eq!(
                timeline.interpolate_totals(1000 * second),
                build_totals(second)
            );
        }
    }
}
