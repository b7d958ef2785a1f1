//! The recent samples that a rule has matched. Only such a rule is exported, so another site's
//! mistake never reaches this site's routers by itself.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flooddrop_core::{
    AddressRange, Family, Match, MonotonicTime, PacketHeader, Prefix, RuleId, Sample,
};
use itertools::Itertools;

use crate::link::{compute_rate, count_link_bits};
use crate::{DropRule, ServerView};

/// Enough for 32 headers of each of 128 floods.
const CAPACITY: usize = 4096;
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

#[derive(Clone, Copy, Debug)]
pub(crate) struct RuleSample {
    pub(crate) header: PacketHeader,
    rule: RuleId,
    time: MonotonicTime,
    bit_count: u64,
}

#[derive(Debug, Default)]
pub(crate) struct RuleSamples(VecDeque<RuleSample>);

/// Returns the part of `rule` in the widest protected prefix around `header` that a route may have.
fn confine_rule(rule: &DropRule, header: &PacketHeader, protected: &[Prefix]) -> Option<DropRule> {
    let (family, host) = (header.family(), Prefix::from(header.destination()));
    let lengths =
        (protected.iter()).filter_map(|prefix| prefix.covers(&host).then_some(prefix.length()));
    let block = AddressRange::from(host.truncate(lengths.min()?.max(get_min_length(family))));
    let [destination, source] = rule.matcher.get_address_ranges();
    let ([first, last], [block_first, block_last]) =
        (destination.unwrap_or(block).bounds(), block.bounds());
    let destination = AddressRange::new(family, first.max(block_first), last.min(block_last))?;
    let mut part = rule.clone();
    part.matcher.set_address_ranges([Some(destination), source]);
    Some(part)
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

    /// Returns the bit rate that `samples`, which are some of [`Self::iter_samples`], stand for.
    pub(crate) fn measure_rate(&self, now: MonotonicTime, samples: &[&RuleSample]) -> u64 {
        let bit_count = samples.iter().map(|sample| sample.bit_count).sum();
        compute_rate(bit_count, self.get_interval(now))
    }

    /// Returns the percentage of that rate's interval which has passed since the first of `samples`.
    pub(crate) fn measure_active_percent(&self, now: MonotonicTime, samples: &[&RuleSample]) -> u8 {
        let age = samples
            .first()
            .map_or(Duration::ZERO, |first| now - first.time);
        (100 * age.as_micros() / self.get_interval(now).as_micros()).min(100) as u8
    }

    fn get_interval(&self, now: MonotonicTime) -> Duration {
        let oldest = self.0.front().filter(|_| self.0.len() == CAPACITY);
        oldest.map_or(WINDOW, |oldest| {
            (now - oldest.time).clamp(MIN_INTERVAL, WINDOW)
        })
    }

    /// Returns the drop rules of `samples`, each within one protected prefix, with their rates.
    pub(crate) fn list_candidates(
        &self,
        now: MonotonicTime,
        mut samples: Vec<&RuleSample>,
        view: &impl ServerView,
    ) -> BTreeMap<Match, (DropRule, u64)> {
        samples.sort_unstable_by_key(|sample| {
            (sample.rule, sample.header.family(), sample.header.dst_addr)
        });
        let mut candidates = BTreeMap::new();
        for mut group in samples.chunk_by(|left, right| left.rule == right.rule) {
            let Some(rule) = view.find_drop_rule(group[0].rule) else {
                continue;
            };
            while let [first, ..] = group {
                let part = confine_rule(&rule, &first.header, view.get_protected_prefixes());
                let host = Prefix::from(first.header.destination());
                let block = part
                    .as_ref()
                    .and_then(|part| part.matcher.dst_addr)
                    .unwrap_or(host);
                let is_inside = |sample: &&&RuleSample| {
                    block.contains(sample.header.family(), sample.header.dst_addr)
                };
                let count = 1 + group[1..].iter().take_while(is_inside).count();
                let inside = group.split_off(..count).unwrap_or_default().iter().copied();
                if let Some(part) = part {
                    // The rule can have been edited since it matched.
                    let inside = inside.filter(|sample| part.matcher.may_match(&sample.header));
                    let rate_bps = self.measure_rate(now, &inside.collect_vec());
                    candidates
                        .entry(part.matcher.clone())
                        .or_insert((part, 0))
                        .1 += rate_bps;
                }
            }
        }
        candidates
    }
}
