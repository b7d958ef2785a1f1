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
const MAX_CHUNK_COUNT: usize = 64;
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
/// Each comes with the part of `block` that its prefix has.
fn list_protected_parts(
    rule: &DropRule,
    block: Prefix,
    protected: &[Prefix],
) -> Vec<(DropRule, Prefix)> {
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
        Some((part, prefix))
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
    /// If they are more than `free_route_count`, those groups that `may_join` replace their members.
    pub(crate) fn list_candidates(
        &self,
        now: MonotonicTime,
        mut samples: Vec<&RuleSample>,
        free_route_count: usize,
        may_join: impl Fn(&DropRule) -> bool,
        view: &impl ServerView,
    ) -> BTreeMap<Match, (DropRule, u64)> {
        let get_block = |sample: &RuleSample| {
            let host = Prefix::from(sample.header.destination());
            host.truncate(get_min_length(host.family()))
        };
        let get_key = |sample: &RuleSample| (get_block(sample), sample.rule);
        samples.sort_by_cached_key(|sample| get_key(sample));
        let chunks = samples.chunk_by(|left, right| get_key(left) == get_key(right));
        let lacks_routes = chunks.clone().count() > free_route_count;
        let chunks = (chunks.map(|chunk| (self.measure_rate(now, chunk).bps, chunk)))
            .k_largest_by_key(MAX_CHUNK_COUNT, |(rate_bps, _)| *rate_bps);
        // The rule can have been edited since it matched.
        let measure_rule = |rule: &DropRule, samples: &[&RuleSample]| {
            let inside = (samples.iter()).filter(|sample| rule.matcher.may_match(&sample.header));
            self.measure_rate(now, &inside.copied().collect_vec()).bps
        };
        let mut candidates = BTreeMap::<Match, (DropRule, u64)>::new();
        for (_, chunk) in chunks {
            let (block, id) = get_key(chunk[0]);
            let Some(rule) = view.find_drop_rule(id) else {
                continue;
            };
            for (part, protected) in
                list_protected_parts(&rule, block, view.get_protected_prefixes())
            {
                let mut others = candidates.values();
                if others.any(|(other, _)| other.is_group && other.is_enforced_by(&part.matcher)) {
                    continue;
                }
                let group = lacks_routes.then(|| part.build_group(protected, view));
                let (rule, rate_bps) = if let Some(group) = group.flatten().filter(&may_join) {
                    let rest =
                        &samples[samples.partition_point(|other| get_block(other) < block)..];
                    let length = rest.partition_point(|other| get_block(other) == block);
                    let rate_bps = measure_rule(&group, &rest[..length]);
                    (group, rate_bps)
                } else {
                    let rate_bps = measure_rule(&part, chunk);
                    (part, rate_bps)
                };
                if rate_bps > 0 {
                    (candidates.entry(rule.matcher.clone()))
                        .or_insert((rule, 0))
                        .1 += rate_bps;
                }
            }
        }
        candidates
    }
}
