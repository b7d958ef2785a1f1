//! The recent samples that a rule has matched. Only such a rule is exported, so another site's
//! mistake never reaches this site's routers by itself.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flooddrop_core::{
    AddressRange, Family, Match, MonotonicTime, PacketHeader, Prefix, RuleId, Sample,
};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::link::{compute_rate, count_link_bits};
use crate::{DropRule, ServerView};

/// Enough for 32 headers of each of 128 floods.
const CAPACITY: usize = 4096;
/// Bounds the work of a round: the rules that are looked up, each for one destination block.
const MAX_GROUP_COUNT: usize = 64;
/// An sFlow exporter may send once a second.
const WINDOW: Duration = Duration::from_secs(1);
/// A full queue covers at least this long, even if its samples arrived in one batch.
const MIN_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the length of the widest destination of a route. It bounds the harm of a wrong route.
const fn get_min_length(family: Family) -> u8 {
    match family {
        Family::V4 => 20,
        Family::V6 => 44,
    }
}

/// A bit rate at one or several servers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SampledRate {
    /// The mean over the last second.
    pub(crate) bps: u64,
    /// The share of that second since the first sample.
    active_percent: u8,
}

impl SampledRate {
    pub(crate) fn merge(&mut self, other: Self) {
        self.bps = self.bps.saturating_add(other.bps);
        self.active_percent = self.active_percent.max(other.active_percent);
    }

    /// Returns the rate since the first sample, so that a new flood is comparable with an old one.
    pub(crate) fn estimate_bps(self) -> u64 {
        /// A younger flood's rate is underestimated, because samples arrive in batches.
        const MIN_ACTIVE_PERCENT: u8 = 10;
        self.bps.saturating_mul(100) / u64::from(self.active_percent.max(MIN_ACTIVE_PERCENT))
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct RuleSample {
    pub(crate) header: PacketHeader,
    rule: RuleId,
    time: MonotonicTime,
    bit_count: u64,
}

#[derive(Debug, Default)]
pub(crate) struct RuleSamples(VecDeque<RuleSample>);

/// Returns the parts of `rule` that are in `block`, and in one of the widest `protected` prefixes each.
fn list_protected_parts(rule: &DropRule, block: Prefix, protected: &[Prefix]) -> Vec<DropRule> {
    let [destination, source] = rule.matcher.get_address_ranges();
    let [first, last] = destination.unwrap_or(block.into()).bounds();
    let build_part = |prefix: Prefix| {
        let [prefix_first, prefix_last] = AddressRange::from(prefix).bounds();
        let destination = AddressRange::new(
            prefix.family(),
            first.max(prefix_first),
            last.min(prefix_last),
        )?;
        let mut part = rule.clone();
        part.matcher.set_address_ranges([Some(destination), source]);
        Some(part)
    };
    // A prefix sorts after those that cover it.
    (protected.iter().filter(|prefix| prefix.overlaps(&block)))
        .map(|prefix| block.max(*prefix))
        .sorted_unstable()
        .coalesce(|wide, next| {
            if wide.covers(&next) {
                Ok(wide)
            } else {
                Err((wide, next))
            }
        })
        .filter_map(build_part)
        .collect()
}

impl RuleSamples {
    pub(crate) fn add_sample(&mut self, now: MonotonicTime, sample: &Sample) {
        let Some(rule) = sample.rule else { return };
        while self.0.len() >= CAPACITY
            || self
                .0
                .front()
                .is_some_and(|oldest| now - oldest.time >= WINDOW)
        {
            self.0.pop_front();
        }
        self.0.push_back(RuleSample {
            header: sample.header,
            rule,
            time: now,
            bit_count: count_link_bits(1, sample.header.length.into()) * u64::from(sample.weight),
        });
    }

    pub(crate) fn iter_samples(&self, now: MonotonicTime) -> impl Iterator<Item = &RuleSample> {
        self.0
            .iter()
            .skip_while(move |sample| now - sample.time >= WINDOW)
    }

    /// Returns the rate that `samples`, which are some of [`Self::iter_samples`], stand for.
    pub(crate) fn measure_rate(&self, now: MonotonicTime, samples: &[&RuleSample]) -> SampledRate {
        let interval = self.get_interval(now);
        let age = samples
            .iter()
            .map(|sample| now - sample.time)
            .max()
            .unwrap_or_default();
        SampledRate {
            bps: compute_rate(
                samples.iter().map(|sample| sample.bit_count).sum(),
                interval,
            ),
            active_percent: (100 * age.as_micros() / interval.as_micros()).min(100) as u8,
        }
    }

    fn get_interval(&self, now: MonotonicTime) -> Duration {
        let oldest = self.0.front().filter(|_| self.0.len() == CAPACITY);
        oldest.map_or(WINDOW, |oldest| {
            (now - oldest.time).clamp(MIN_INTERVAL, WINDOW)
        })
    }

    /// Returns the heaviest drop rules of `samples`, each within one protected prefix, with their rates.
    pub(crate) fn list_candidates(
        &self,
        now: MonotonicTime,
        mut samples: Vec<&RuleSample>,
        view: &impl ServerView,
    ) -> BTreeMap<Match, (DropRule, u64)> {
        samples.sort_unstable_by_key(|sample| {
            (sample.rule, sample.header.family(), sample.header.dst_addr)
        });
        let get_block = |sample: &RuleSample| {
            let host = Prefix::from(sample.header.destination());
            (sample.rule, host.truncate(get_min_length(host.family())))
        };
        let groups = (samples.chunk_by(|left, right| get_block(left) == get_block(right)))
            .map(|group| (self.measure_rate(now, group).bps, group))
            .k_largest_by_key(MAX_GROUP_COUNT, |(rate_bps, _)| *rate_bps);
        let mut candidates = BTreeMap::new();
        for (_, group) in groups {
            let (id, block) = get_block(group[0]);
            let Some(rule) = view.find_drop_rule(id) else {
                continue;
            };
            for part in list_protected_parts(&rule, block, view.get_protected_prefixes()) {
                // The rule can have been edited since it matched.
                let inside =
                    (group.iter().copied()).filter(|sample| part.matcher.may_match(&sample.header));
                let rate_bps @ 1.. = self.measure_rate(now, &inside.collect_vec()).bps else {
                    continue;
                };
                candidates
                    .entry(part.matcher.clone())
                    .or_insert((part, 0))
                    .1 += rate_bps;
            }
        }
        candidates
    }
}
