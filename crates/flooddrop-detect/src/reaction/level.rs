//! The usual rate of released traffic, above which a flood may have joined it.

use std::time::Duration;

use crate::parameters::PARAMETERS;
use crate::volume::scale_count;

/// Rates are in percent of the threshold. The level never rises, so a slow ramp cannot move it.
#[derive(Debug, Default)]
pub(super) struct Level {
    percent: u64,
    /// The highest rate since `interval_start`, which is an age of the release.
    peak_percent: u64,
    interval_start: Duration,
    /// The age since which the rate has had an excess.
    excess_start: Option<Duration>,
}

impl Level {
    pub(super) fn new(percent: u64) -> Self {
        Self {
            percent,
            ..Self::default()
        }
    }

    pub(super) const fn percent(&self) -> u64 {
        self.percent
    }

    /// Records the rate at `age` after the release, and returns whether its excess must end the release.
    pub(super) fn record_load(&mut self, age: Duration, load_percent: u64) -> bool {
        let limits = &PARAMETERS.reaction;
        self.peak_percent = self.peak_percent.max(load_percent);
        if age >= self.interval_start + limits.level_interval {
            self.percent = self.percent.min(self.peak_percent);
            (self.peak_percent, self.interval_start) = (load_percent, age);
        }
        if age >= limits.level_interval {
            self.percent =
                (self.percent).min(scale_count(load_percent, limits.max_level_percent, 100));
        }
        let excess_percent = load_percent.saturating_sub(self.percent);
        self.excess_start = (excess_percent >= PARAMETERS.rule_load_percent)
            .then(|| self.excess_start.unwrap_or(age));
        (self.excess_start).is_some_and(|start| {
            excess_percent >= self.percent || age >= start + limits.excess_delay
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_rise_over_the_recent_rates_is_an_excess() {
        for (loads, expected) in [
            (&[20, 150, 300, 300, 300, 250, 350, 250, 360][..], None),
            (&[20, 150, 370, 370], Some(3)),
            (&[20, 150, 200, 200, 200, 200, 290, 290], Some(7)),
            (&[20, 150, 400, 300, 600], Some(4)),
            (&[20, 150, 300, 300, 300, 0, 100], Some(6)),
        ] {
            let mut level = Level::new(300);
            let mut samples = (0..).map(Duration::from_secs).zip(loads);
            let index = samples.position(|(age, load)| level.record_load(age, *load));
            assert_eq!(index, expected, "{loads:?}");
        }
    }
}
