//! The policy as it applies to one site.

use flooddrop_core::{EffectivePolicy, PacketHeader, Policy, Prefix, SiteId};

use crate::volume::{Volume, scale_count};

/// Returns `rate` as a percentage of the packet or the bit threshold, whichever is higher.
pub(crate) fn get_load_percent(rate: Volume, limits: &EffectivePolicy) -> u64 {
    let bit_load = limits
        .threshold_bps
        .map_or(0, |bps| scale_count(rate.bits, 100, bps));
    scale_count(rate.packets, 100, limits.threshold_pps).max(bit_load)
}

/// Returns the destination address of `header` as a prefix.
#[inline]
pub(crate) fn get_host_prefix(header: &PacketHeader) -> Prefix {
    Prefix::new(header.family(), header.dst_addr, u8::MAX)
}

/// Answers which destinations are protected, and from what rate.
#[derive(Clone, Debug)]
pub(crate) struct Thresholds {
    site: SiteId,
    /// Its `protected_prefixes` are sorted and disjoint.
    policy: Policy,
    lowest: EffectivePolicy,
}

impl Thresholds {
    pub(crate) fn new(site: SiteId, policy: &Policy) -> Self {
        let mut policy = policy.clone();
        policy.protected_prefixes.sort_unstable();
        policy
            .protected_prefixes
            .dedup_by(|next, previous| previous.covers(next));
        let mut lowest = policy.resolve_site(site);
        for entry in &policy.prefix_overrides {
            lowest.threshold_pps = lowest
                .threshold_pps
                .min(entry.threshold_pps.unwrap_or(u64::MAX));
            lowest.threshold_bps = lowest
                .threshold_bps
                .into_iter()
                .chain(entry.threshold_bps)
                .min();
        }
        Self {
            site,
            policy,
            lowest,
        }
    }

    #[inline]
    pub(crate) fn is_protected(&self, destination: &Prefix) -> bool {
        let prefixes = &self.policy.protected_prefixes;
        let end = prefixes.partition_point(|prefix| prefix <= destination);
        prefixes[..end]
            .last()
            .is_some_and(|prefix| prefix.covers(destination))
    }

    pub(crate) fn resolve_destination(&self, destination: &Prefix) -> EffectivePolicy {
        self.policy.resolve_destination(self.site, destination)
    }

    /// Returns `rate` as a percentage of the threshold of `destination`.
    pub(crate) fn get_load_percent(&self, rate: Volume, destination: &Prefix) -> u64 {
        get_load_percent(rate, &self.resolve_destination(destination))
    }

    /// Returns `rate` as a percentage of the lowest threshold of any destination.
    pub(crate) fn get_highest_load_percent(&self, rate: Volume) -> u64 {
        get_load_percent(rate, &self.lowest)
    }

    pub(crate) const fn rule_limit(&self) -> usize {
        self.policy.rule_limit as usize
    }
}
