//! Generalizes the rule of a flood that keeps moving or changing, which would otherwise pass after each step.

use std::time::Duration;

use flooddrop_core::{Connection, Family, Field, Match, Prefix};
use itertools::Itertools;

use super::Miner;
use super::destinations::sort_hosts;
use super::shape::ORDERED_FIELDS;
use super::specificity::{EIGHTH_BITS, QUARTER_BITS, has_victim_in_each_part, is_specific};
use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::pool::MitigatedVector;
use crate::prefix_set::{PrefixSet, join_prefixes};
use crate::statistics::{Headers, count_values};

/// A flood must be dropped within this time. One that visits every quarter of a prefix that fast
/// could not be, with a rule for each victim.
const FAST_HOP_DURATION: Duration = Duration::from_secs(3);

/// Returns the lengths of the shortest prefixes for a flood that hops, and for one that does so fast.
const fn get_min_hop_lengths(family: Family) -> (u8, u8) {
    match family {
        Family::V4 => (22, 16),
        Family::V6 => (44, 32),
    }
}

/// Returns whether the destinations move in every part of `flood`. A second victim moves them once.
fn is_swept(flood: &Headers) -> bool {
    let (older, newer) = flood.split_at(flood.len() / 2);
    count_values(flood.iter().map(|header| header.dst_addr)).len()
        >= PARAMETERS.mining.min_swept_address_count
        && [older, newer]
            .iter()
            .all(|half| Dimension::Destination.is_drifting(half))
}

/// Returns the fields in which `signature` differs from `former`, if nothing else differs.
fn list_changed_fields(former: &Match, signature: &Match) -> Option<Vec<Field>> {
    let mut changed = former.clone();
    let mut fields = ORDERED_FIELDS.to_vec();
    fields.retain(|field| former.get_range(*field) != signature.get_range(*field));
    for field in &fields {
        changed.set_range(*field, signature.get_range(*field));
    }
    (!fields.is_empty() && changed == *signature).then_some(fields)
}

/// Returns whether each of `fields` is a constant that has moved by a small step since `former`.
fn has_small_steps(former: &Match, signature: &Match, fields: &[Field]) -> bool {
    fields.iter().all(|field| {
        let ranges = former.get_range(*field).zip(signature.get_range(*field));
        ranges.is_some_and(|(old, new)| {
            old.is_exact()
                && new.is_exact()
                && old.min.abs_diff(new.min) <= PARAMETERS.mining.max_step
        })
    })
}

impl Miner<'_> {
    /// Returns whether the flood of `vector` still arrives at its destinations.
    fn is_running(&self, vector: &MitigatedVector) -> bool {
        (self.latest_headers.iter()).any(|header| {
            vector.destinations.contains_destination(header) && vector.signature.matches(header)
        })
    }

    /// Returns wider destinations than `victim` for a `flood` that moves from one to the next. They
    /// include no protected prefix that it has not reached.
    pub(super) fn predict_destinations(
        &self,
        flood: &Headers,
        signature: &Match,
        victim: Prefix,
    ) -> Option<PrefixSet> {
        let (min_length, min_fast_length) = get_min_hop_lengths(victim.family());
        let former = (self.mitigations.iter())
            .filter(|other| other.signature == *signature && !self.is_running(other))
            .filter_map(|other| Some((other.destinations.get_covering_prefix()?, other.time)))
            .filter(|(prefix, _)| !prefix.covers(&victim))
            .collect_vec();
        let nearby = (former.iter().map(|(prefix, _)| *prefix))
            .filter(|prefix| victim.truncate(min_length).covers(prefix))
            .collect_vec();
        let common = nearby.iter().copied().fold(victim, join_prefixes);
        let hosts = sort_hosts(flood);
        let latest = (former.iter())
            .filter(|(_, time)| self.now - *time < FAST_HOP_DURATION)
            .map(|(prefix, _)| *prefix)
            .collect_vec();
        let visited = [&latest[..], &hosts].concat();
        let fast_hop = (min_fast_length..min_length)
            .filter(|_| is_specific(signature) && latest.len() >= 2)
            .map(|length| Prefix::new(victim.family(), hosts[0].bits(), length))
            .find(|prefix| {
                prefix.covers(&victim) && has_victim_in_each_part(*prefix, QUARTER_BITS, &visited)
            });
        let all = former.iter().map(|(prefix, _)| *prefix).chain([victim]);
        let all = all.collect_vec();
        let distant_hop = (0..min_length.min(victim.length()))
            .take_while(|_| former.len() >= 2)
            .map(|length| victim.truncate(length))
            .filter(|prefix| self.protected.is_undivided(*prefix))
            .find(|prefix| {
                latest.len() >= 2 && has_victim_in_each_part(*prefix, QUARTER_BITS, &visited)
                    || has_victim_in_each_part(*prefix, EIGHTH_BITS, &all)
            })
            .filter(|prefix| self.matches_no_service(signature, flood, *prefix));
        let prefix = if is_swept(flood) {
            common.truncate(
                common
                    .length()
                    .saturating_sub(PARAMETERS.mining.sweep_margin_bits),
            )
        } else if let Some(prefix) = distant_hop.or(fast_hop) {
            prefix
        } else if nearby.len() >= 2 {
            common.truncate(
                (common
                    .length()
                    .saturating_sub(PARAMETERS.mining.hop_margin_bits))
                .max(min_length),
            )
        } else {
            return None;
        };
        Some(self.select_reached([prefix], &[nearby, visited].concat()))
    }

    /// Returns the fields that are constant now, but had other values in recent floods at `destinations`.
    /// One small step shows that. Any other change must repeat, and the first flood must have ended.
    pub(super) fn list_changing_fields(
        &self,
        signature: &Match,
        destinations: &PrefixSet,
    ) -> Vec<Field> {
        let changes = (self.mitigations.iter())
            .filter(|former| former.destinations.overlaps_set(destinations))
            .filter_map(|former| Some((list_changed_fields(&former.signature, signature)?, former)))
            .collect_vec();
        let is_changing = |(fields, former): &&(Vec<Field>, &&MitigatedVector)| {
            let mut rest = signature.clone();
            for field in fields {
                rest.set_range(*field, None);
            }
            // Several fields change with each new vector too, and then nothing describes them all.
            let is_one_vector = fields.len() == 1
                || is_specific(&rest)
                || rest.connection == Some(Connection::Closed.into());
            let is_repeated = (changes.iter())
                .any(|(others, other)| others == fields && other.signature != former.signature);
            has_small_steps(&former.signature, signature, fields)
                || is_one_vector && is_repeated && !self.is_running(former)
        };
        let fewest = (changes.iter().filter(is_changing)).min_by_key(|(fields, _)| fields.len());
        fewest.map(|(fields, _)| fields.clone()).unwrap_or_default()
    }
}
