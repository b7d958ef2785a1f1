//! The site's normal packet rate.

use std::time::Duration;

use flooddrop_core::convert_to_millis;
use serde::{Deserialize, Serialize};

use crate::history::MIN_BASELINE_MS;
use crate::parameters::PARAMETERS;
use crate::volume::scale_count;

/// The normal packet rate of the whole site. A destination's baseline is its share of the pooled
/// histories times this rate, so traffic that moves between servers is no excess.
///
/// Summaries carry it, and the estimate with the longest observation wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SiteRate {
    observed_ms: u64,
    millipackets_per_second: u64,
    /// The most servers that have had traffic at once, or 0 if that is unknown.
    server_count: u32,
}

/// The `observed_ms` and `millipackets_per_second` of a [`SiteRate`] in a stored baseline.
pub(crate) type StoredSiteRate = (u64, u64);

impl SiteRate {
    pub(crate) const fn get_pps(self) -> u64 {
        self.millipackets_per_second / 1000
    }

    pub(crate) const fn to_stored(self) -> StoredSiteRate {
        (self.observed_ms, self.millipackets_per_second)
    }

    pub(crate) const fn from_stored(
        (observed_ms, millipackets_per_second): StoredSiteRate,
    ) -> Self {
        Self {
            observed_ms,
            millipackets_per_second,
            server_count: 0,
        }
    }

    /// Raises the rate in proportion, up to `passed_pps`, when more servers than ever get traffic or are upgraded.
    fn record_server_count(&mut self, server_count: u32, passed_pps: u64) {
        if self.observed_ms == 0 {
            self.server_count = server_count;
        } else if (1..server_count).contains(&self.server_count) {
            let average = self.millipackets_per_second;
            let limit = scale_count(average, server_count.into(), self.server_count.into());
            self.millipackets_per_second = passed_pps.saturating_mul(1000).clamp(average, limit);
            self.server_count = server_count;
        }
    }

    /// Adds a round in which `server_count` servers reported `passed_pps` together.
    pub(crate) fn add_round(&mut self, server_count: u32, passed_pps: u64, elapsed: Duration) {
        self.record_server_count(server_count, passed_pps);
        // At start-up the average falls at once, which a round that lacks servers must not cause.
        let is_partial = (1..self.server_count).contains(&server_count)
            && self.observed_ms < PARAMETERS.start_up_ms;
        let min_pps = if is_partial { self.get_pps() } else { 0 };
        self.add_observation(passed_pps.max(min_pps), elapsed);
    }

    /// Adds `elapsed` time at `passed_pps` to the moving average.
    pub(crate) fn add_observation(&mut self, passed_pps: u64, elapsed: Duration) {
        let (average, current) = (
            self.millipackets_per_second,
            passed_pps.saturating_mul(1000),
        );
        if current == 0 {
            return;
        }
        let elapsed_ms = convert_to_millis(elapsed).min(1000);
        self.observed_ms = self.observed_ms.saturating_add(elapsed_ms);
        // A surge or a drain moves the average only slowly.
        let time_constant_ms = if self.observed_ms < MIN_BASELINE_MS {
            (self.observed_ms / 4).max(elapsed_ms)
        } else if current < average / 4 * 3 && self.observed_ms < PARAMETERS.start_up_ms {
            // The first estimate included a flood that now has a rule.
            elapsed_ms
        } else if current < average / 2 {
            6 * PARAMETERS.max_ramp_ms
        } else if current.abs_diff(average) > average / 4 {
            PARAMETERS.max_ramp_ms
        } else {
            self.observed_ms.min(PARAMETERS.max_ramp_ms)
        };
        let step = scale_count(current.abs_diff(average), elapsed_ms, time_constant_ms);
        self.millipackets_per_second = if current > average {
            average + step
        } else {
            average - step
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_includes_a_server_that_joins_after_an_hour() {
        let mut rate = SiteRate::default();
        rate.record_server_count(1, 1000);
        for _ in 0..3600 {
            rate.add_observation(1000, Duration::from_secs(1));
        }
        rate.record_server_count(2, 2000);
        assert_eq!(rate.get_pps(), 2000);
    }

    #[test]
    fn rate_forgets_a_flood_at_start_up_but_outlasts_a_later_drain() {
        let mut rate = SiteRate::default();
        for (passed_pps, round_count) in [(25_000, 20), (1000, 60), (100, 100)] {
            for _ in 0..round_count {
                rate.add_observation(passed_pps, Duration::from_millis(100));
            }
        }
        assert!((990..=1000).contains(&rate.get_pps()), "{rate:?}");
    }

    #[test]
    fn round_that_lacks_servers_at_start_up_keeps_the_rate() {
        let mut rate = SiteRate::default();
        for round in 0..300 {
            let server_count = if round == 50 { 3 } else { 5 };
            rate.add_round(
                server_count,
                u64::from(server_count) * 80_000,
                Duration::from_millis(50),
            );
        }
        assert_eq!(rate.get_pps(), 400_000);
    }
}
