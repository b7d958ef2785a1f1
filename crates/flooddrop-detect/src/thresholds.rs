//! The policy as it applies to one site.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use flooddrop_core::{AddressRange, EffectivePolicy, Family, Policy, Prefix, SiteId};
use itertools::Itertools;

use crate::parameters::PARAMETERS;
use crate::prefix_set::PrefixSet;
use crate::volume::{Volume, scale_count};

/// Returns `rate` as a percentage of the packet or the bit threshold, whichever is higher.
fn get_load_percent(rate: Volume, limits: &EffectivePolicy) -> u64 {
    let bit_load = limits
        .threshold_bps
        .map_or(0, |bps| scale_count(rate.bits, 100, bps));
    scale_count(rate.packets, 100, limits.threshold_pps).max(bit_load)
}

/// Returns the packet and the bit threshold of `limits`.
fn get_thresholds(limits: &EffectivePolicy) -> (u64, u64) {
    (
        limits.threshold_pps,
        limits.threshold_bps.unwrap_or(u64::MAX),
    )
}

/// Returns the last address of `prefix`, with all lower bits set.
const fn get_last_address(prefix: &Prefix) -> u128 {
    prefix.bits() | !prefix.mask()
}

/// Returns whether the samples of `excess` show that it is near the threshold of `limits`, or above.
fn is_exceeded(excess: Volume, limits: &EffectivePolicy) -> bool {
    let load_percent = get_load_percent(excess, limits);
    let harmless_count = scale_count(
        excess.sample_count,
        PARAMETERS.no_rule_load_percent,
        load_percent,
    );
    load_percent >= PARAMETERS.rule_load_percent
        && excess.sample_count >= PARAMETERS.min_sample_count as u64
        && excess.sample_count - harmless_count
            >= PARAMETERS.rule_load_deviations * (harmless_count.isqrt() + 1)
}

/// The union of the policy's protected prefixes, which also knows their boundaries.
#[derive(Clone, Debug)]
pub(crate) struct ProtectedPrefixes {
    union: PrefixSet,
    listed: BTreeSet<Prefix>,
}

impl ProtectedPrefixes {
    fn new(prefixes: &[Prefix]) -> Self {
        Self {
            union: prefixes.to_vec().into(),
            listed: prefixes.iter().copied().collect(),
        }
    }

    /// Returns whether `prefix` is protected, and has no smaller protected prefix inside.
    pub(crate) fn is_undivided(&self, prefix: Prefix) -> bool {
        let mut later = self.listed.range((Excluded(prefix), Unbounded));
        self.union.intersect_prefix(prefix).eq([prefix])
            && later.next().is_none_or(|other| !prefix.covers(other))
    }
}

impl std::ops::Deref for ProtectedPrefixes {
    type Target = PrefixSet;

    fn deref(&self) -> &PrefixSet {
        &self.union
    }
}

/// Answers which destinations are protected, and from what rate.
#[derive(Clone, Debug)]
pub(crate) struct Thresholds {
    pub(crate) protected: ProtectedPrefixes,
    /// The packet threshold that saturation has set. Only [`Self::get_highest_load_percent`] uses it.
    pub(crate) saturation_pps: Option<u64>,
    site_limits: EffectivePolicy,
    lowest: EffectivePolicy,
    /// The settings of each prefix override, with those that it inherits.
    overrides: BTreeMap<Prefix, EffectivePolicy>,
    override_lengths: BTreeSet<u8>,
    /// The first address of each range with equal settings, in ascending order, from 0 in each family.
    segments: Vec<((Family, u128), EffectivePolicy)>,
    fleet_threshold_pps: Option<u64>,
    rule_limit: u32,
}

impl Thresholds {
    pub(crate) fn new(site: SiteId, policy: &Policy) -> Self {
        let site_limits = policy.resolve_site(site);
        let mut thresholds = Self {
            protected: ProtectedPrefixes::new(&policy.protected_prefixes),
            saturation_pps: None,
            site_limits,
            lowest: site_limits,
            overrides: BTreeMap::new(),
            override_lengths: BTreeSet::new(),
            segments: Vec::new(),
            fleet_threshold_pps: policy.fleet_threshold_pps,
            rule_limit: policy.rule_limit,
        };
        let mut starts = vec![(Family::V4, 0), (Family::V6, 0)];
        for entry in (policy.prefix_overrides.iter()).sorted_by_key(|entry| entry.prefix.length()) {
            let (prefix, inherited) = (entry.prefix, thresholds.resolve_overrides(&entry.prefix));
            let limits = EffectivePolicy {
                threshold_pps: entry.threshold_pps.unwrap_or(inherited.threshold_pps),
                threshold_bps: entry.threshold_bps.or(inherited.threshold_bps),
                ..inherited
            };
            let lowest = &mut thresholds.lowest;
            lowest.threshold_pps = lowest.threshold_pps.min(limits.threshold_pps);
            lowest.threshold_bps = (lowest.threshold_bps.into_iter())
                .chain(limits.threshold_bps)
                .min();
            thresholds.overrides.insert(prefix, limits);
            thresholds.override_lengths.insert(prefix.length());
            let bounds = [prefix.bits(), get_last_address(&prefix).wrapping_add(1)];
            starts.extend(bounds.map(|bits| (prefix.family(), bits)));
        }
        thresholds.segments = (starts.into_iter().sorted_unstable())
            .map(|start| {
                let address = Prefix::new(start.0, start.1, u8::MAX);
                (start, thresholds.resolve_overrides(&address))
            })
            .dedup_by(|(left, left_limits), (right, right_limits)| {
                left.0 == right.0 && left_limits == right_limits
            })
            .collect();
        thresholds
    }

    /// Returns these thresholds, with no packet threshold above `max_pps`.
    pub(crate) fn lower_to(&self, max_pps: u64) -> Self {
        let mut lowered = self.clone();
        let segments = lowered.segments.iter_mut().map(|(_, limits)| limits);
        let totals = [&mut lowered.site_limits, &mut lowered.lowest];
        for limits in segments.chain(lowered.overrides.values_mut()).chain(totals) {
            limits.threshold_pps = limits.threshold_pps.min(max_pps);
        }
        lowered
    }

    /// Returns the settings of the longest override that covers `destination`.
    fn resolve_overrides(&self, destination: &Prefix) -> EffectivePolicy {
        let lengths = self.override_lengths.range(..=destination.length());
        *(lengths.rev())
            .find_map(|length| self.overrides.get(&destination.truncate(*length)))
            .unwrap_or(&self.site_limits)
    }

    /// Returns the bounds and the settings of each part of `range`.
    fn iter_segments(
        &self,
        range: AddressRange,
    ) -> impl Iterator<Item = ([u128; 2], &EffectivePolicy)> {
        let (family, [first, last]) = (range.to_covering_prefix().family(), range.bounds());
        let [start, end] = [first, last]
            .map(|bits| (self.segments).partition_point(|(start, _)| *start <= (family, bits)));
        let segments = &self.segments[start - 1..end];
        (segments.iter().enumerate()).map(move |(index, ((_, bits), limits))| {
            let next = segments.get(index + 1);
            let bounds = [
                first.max(*bits),
                next.map_or(last, |((_, bits), _)| bits - 1),
            ];
            (bounds, limits)
        })
    }

    /// Returns the parts of `range` whose settings satisfy `predicate`.
    fn select_ranges(
        &self,
        range: AddressRange,
        predicate: impl Fn(&EffectivePolicy) -> bool,
    ) -> impl Iterator<Item = AddressRange> {
        let family = range.to_covering_prefix().family();
        (self.iter_segments(range))
            .filter_map(move |(bounds, limits)| predicate(limits).then_some(bounds))
            .coalesce(|left, right| {
                if left[1] + 1 == right[0] {
                    Ok([left[0], right[1]])
                } else {
                    Err((left, right))
                }
            })
            .filter_map(move |[first, last]| AddressRange::new(family, first, last))
    }

    /// Returns whether any address of `destination` is protected.
    pub(crate) fn overlaps_protected(&self, destination: Prefix) -> bool {
        self.protected
            .intersect_prefix(destination)
            .next()
            .is_some()
    }

    /// Returns the thresholds of `destination`. Overrides inside it count if they lower that of every address.
    pub(crate) fn resolve_destination(&self, destination: &Prefix) -> EffectivePolicy {
        let covering = self.resolve_overrides(destination);
        let mut highest = (0, 0);
        let (covering_pps, covering_bits) = get_thresholds(&covering);
        for (_, limits) in self.iter_segments((*destination).into()) {
            let (pps, bps) = get_thresholds(limits);
            highest = (highest.0.max(pps), highest.1.max(bps));
            if highest.0 >= covering_pps && highest.1 >= covering_bits {
                return covering;
            }
        }
        EffectivePolicy {
            threshold_pps: highest.0.min(covering_pps),
            threshold_bps: Some(highest.1.min(covering_bits)).filter(|bps| *bps < u64::MAX),
            ..covering
        }
    }

    pub(crate) fn resolve_fleet_pps(&self, destination: &Prefix) -> u64 {
        self.fleet_threshold_pps.unwrap_or_else(|| {
            let site_pps = self.resolve_destination(destination).threshold_pps;
            site_pps.saturating_mul(Policy::FLEET_THRESHOLD_FACTOR)
        })
    }

    /// Returns `rate` as a percentage of the threshold of `destination`.
    pub(crate) fn get_load_percent(&self, rate: Volume, destination: &Prefix) -> u64 {
        get_load_percent(rate, &self.resolve_destination(destination))
    }

    /// Returns `rate` as a percentage of the lowest threshold of any destination.
    pub(crate) fn get_highest_load_percent(&self, rate: Volume) -> u64 {
        let saturation_load = self
            .saturation_pps
            .map(|pps| scale_count(rate.packets, 100, pps));
        get_load_percent(rate, &self.lowest).max(saturation_load.unwrap_or(0))
    }

    /// Returns the protected parts of `destination` whose own threshold `excess` exceeds.
    pub(crate) fn list_exceeded_ranges(
        &self,
        excess: Volume,
        destination: Prefix,
    ) -> Vec<AddressRange> {
        if !is_exceeded(excess, &self.lowest) {
            return Vec::new();
        }
        (self.protected.intersect_prefix(destination))
            .flat_map(|prefix| {
                self.select_ranges(prefix.into(), |limits| is_exceeded(excess, limits))
            })
            .collect()
    }

    /// Returns the parts of `range` at which `excess` suffices to renew a rule.
    pub(crate) fn iter_renewed_ranges(
        &self,
        excess: Volume,
        range: AddressRange,
    ) -> impl Iterator<Item = AddressRange> {
        self.select_ranges(range, move |limits| {
            get_load_percent(excess, limits) >= PARAMETERS.no_rule_load_percent
        })
    }

    /// Returns the parts of `destination` whose thresholds are no higher than those of some address of `ranges`.
    pub(crate) fn list_comparable_ranges(
        &self,
        destination: Prefix,
        ranges: impl Iterator<Item = AddressRange>,
    ) -> Vec<AddressRange> {
        let segments = ranges.flat_map(|range| self.iter_segments(range));
        let (max_pps, max_bits) = segments.fold((0, 0), |(max_pps, max_bits), (_, limits)| {
            let (pps, bps) = get_thresholds(limits);
            (max_pps.max(pps), max_bits.max(bps))
        });
        let is_comparable = |limits: &EffectivePolicy| {
            let (pps, bps) = get_thresholds(limits);
            pps <= max_pps && bps <= max_bits
        };
        self.select_ranges(destination.into(), is_comparable)
            .collect()
    }

    pub(crate) const fn rule_limit(&self) -> usize {
        self.rule_limit as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_with_a_higher_threshold_is_left_out() {
        let policy = "protected_prefixes = ['10.0.0.0/25', '10.0.0.128/25']\nprefix_overrides = [{ prefix = '10.0.0.32', threshold_pps = 20e6 }]";
        let thresholds = Thresholds::new(SiteId(0), &toml::from_str(policy).unwrap());
        for (packets, sample_count, expected) in [
            (5_000_000, 200, "10.0.0.0/27 10.0.0.33-10.0.0.255"),
            (50_000_000, 200, "10.0.0.0/24"),
            (50_000_000, 20, ""),
            (600_000, 20_000, ""),
        ] {
            let ranges = thresholds.list_exceeded_ranges(
                Volume {
                    sample_count,
                    packets,
                    bits: 0,
                },
                "10.0.0.0/16".parse().unwrap(),
            );
            assert_eq!(ranges.iter().join(" "), expected);
        }
    }

    #[test]
    fn ten_thousand_overrides_are_resolved_without_a_scan() {
        let build_override = |index: u32| {
            let address = std::net::Ipv4Addr::from(0x0a00_0000 + 4 * index);
            format!("{{ prefix = '{address}', threshold_pps = 20e6 }}")
        };
        let overrides = (0..10_000).map(build_override).join(",");
        let policy =
            format!("protected_prefixes = ['10.0.0.0/16']\nprefix_overrides = [{overrides}]");
        let thresholds = Thresholds::new(SiteId(0), &toml::from_str(&policy).unwrap());
        let excess = Volume {
            sample_count: 200,
            packets: 5_000_000,
            bits: 0,
        };
        // A scan for each boundary makes 10^10 comparisons here.
        let start_time = std::time::Instant::now();
        for _ in 0..50 {
            let ranges = thresholds.list_exceeded_ranges(excess, "10.0.0.0/16".parse().unwrap());
            assert_eq!(ranges.len(), 10_000);
        }
        assert!(start_time.elapsed().as_secs() < 10);
    }
}
