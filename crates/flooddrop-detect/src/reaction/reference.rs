//! The rate that a rule's traffic had when the rule began.
//!
//! A rule can come 10 ms after its traffic's onset, and the senders stop one unknown round trip
//! later. So the rate is the highest of several windows around the rule's start.

use std::time::Duration;

use flooddrop_core::MonotonicTime;
use serde::{Deserialize, Serialize};

use crate::recent::RecentSample;
use crate::volume::Volume;

/// The samples from this long before the rule suffice for every window.
pub(super) const REFERENCE_LEAD: Duration = Duration::from_millis(400);
/// The end of the latest window, after the rule.
pub(super) const REFERENCE_DELAY: Duration = Duration::from_millis(60);
/// The start of each window before the rule, its end after the rule, and the samples that it needs.
/// With fewer, the highest rate would overstate the traffic, and a steady flood would seem to fall.
const WINDOWS: [(Duration, Duration, u64); 4] = [
    (Duration::from_millis(200), Duration::ZERO, 24),
    (Duration::from_millis(10), Duration::ZERO, 20),
    (Duration::ZERO, Duration::from_millis(10), 40),
    (Duration::ZERO, REFERENCE_DELAY, 24),
];

/// One server's rate in each window, or the sum of a site's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ReferenceRates([Volume; WINDOWS.len()]);

impl ReferenceRates {
    /// Measures the `matching` samples. A sample has the time of its batch, which can be a round
    /// late, so each window grows to the nearest of `batch_times`, which ascend.
    pub(super) fn new(
        matching: &[&RecentSample],
        batch_times: &[MonotonicTime],
        rule_time: MonotonicTime,
    ) -> Self {
        Self(WINDOWS.map(|(lead, delay, _)| {
            let (start, end) = (rule_time - lead, rule_time + delay);
            let start = *batch_times
                .iter()
                .rfind(|time| **time <= start)
                .unwrap_or(&start);
            let later = batch_times.iter().find(|time| **time >= end);
            let end = *later.filter(|_| !delay.is_zero()).unwrap_or(&end);
            let inside =
                (matching.iter()).filter(|sample| start < sample.time && sample.time <= end);
            let total: Volume = inside.map(|sample| sample.get_volume()).sum();
            total.to_rate(end - start)
        }))
    }

    pub(super) fn merge(&mut self, other: &Self) {
        for (rate, other) in self.0.iter_mut().zip(other.0) {
            *rate += other;
        }
    }

    fn iter_rates(&self) -> impl Iterator<Item = Volume> {
        std::iter::zip(self.0, WINDOWS).filter_map(|(rate, (_, _, min_count))| {
            (rate.sample_count >= min_count).then_some(rate)
        })
    }

    /// Returns no traffic if no window has enough samples.
    pub(super) fn get_rate(&self) -> Volume {
        self.iter_rates().fold(Volume::default(), Volume::max_rate)
    }

    /// Does the same with each window's rate less one standard deviation.
    pub(super) fn get_lower_bound(&self) -> Volume {
        let subtract_deviation = |rate: Volume| {
            let count = rate.sample_count;
            rate.scale_by(count - count.isqrt(), count)
        };
        (self.iter_rates().map(subtract_deviation)).fold(Volume::default(), Volume::max_rate)
    }
}
