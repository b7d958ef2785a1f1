//! The regions that a site exports. Every server holds the same plan.
//!
//! Each server applies the same merged round to its copy, so copies usually stay equal without a
//! message. Only a server with the site's newest version changes it, and the others fetch that.

use std::cmp::Reverse;

use flooddrop_core::{PacketHeader, Prefix};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::exclusion::FloodConstants;
use crate::link::count_link_bits;
use crate::query::{DropRule, Query};
use crate::region::Region;

/// Holds 128 IPv6 exports, and leaves the detector 20 KB of the largest summary.
const MAX_PLAN_BYTES: usize = 26_000;
/// Each export adds its counters to every round.
pub(crate) const MAX_EXPORT_COUNT: usize = 128;
/// A route passes at least this multiple of its rule's legitimate traffic, which therefore stays
/// below the half of the limit that would keep the route forever.
const COLLATERAL_LIMIT_FACTOR: u64 = 4;

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("every sequence has a known length")
}

fn hash_value(value: &impl Serialize) -> [u8; 4] {
    let [digest @ .., _, _, _, _] = xxh3_64(&encode_value(value)).to_le_bytes();
    digest
}

/// The hash of an export's rule, region and constants.
pub(crate) type ExportKey = [u8; 4];

/// One widened rule that has passed the collateral check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Export {
    pub(crate) key: ExportKey,
    pub(crate) rule: DropRule,
    pub(crate) victim: Prefix,
    /// The allowlist is not yet subtracted: each speaker does that with its own revision.
    pub(crate) region: Region,
    pub(crate) constants: FloodConstants,
    /// The flood's rate before it was exported. Afterwards, only the routers know it.
    pub(crate) rate_bps: u64,
    /// The least rate limit of each route.
    pub(crate) min_limit_bps: u64,
    /// The legitimate packets that the region adds to its rule's, in parts per million of the site's.
    site_ppm: u64,
}

impl Export {
    /// Returns whether the region matches `header`, and the rule does not.
    pub(crate) fn adds_packet(&self, header: &PacketHeader) -> bool {
        self.victim.contains(header.family(), header.dst_addr)
            && self.region.matches(header)
            && !self.rule.drops_header(header)
    }

    pub(crate) fn new(
        query: &Query,
        rate_bps: u64,
        site_ppm: u64,
        flood: &[&PacketHeader],
    ) -> Self {
        let constants = FloodConstants::from_headers(flood);
        let max_length = flood.iter().map(|header| header.length).max().unwrap_or(0);
        let collateral_bps =
            count_link_bits(1, max_length.into()) * u64::from(query.rule.collateral_pps);
        Self {
            key: hash_value(&(&query.rule.matcher, &query.region, &constants)),
            rule: query.rule.clone(),
            victim: query.victim,
            region: query.region.clone(),
            constants,
            rate_bps,
            min_limit_bps: collateral_bps * COLLATERAL_LIMIT_FACTOR,
            site_ppm,
        }
    }
}

/// The round of a plan's last change, and the hash of its exports. The highest version wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PlanVersion(u64, [u8; 4]);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub(crate) version: PlanVersion,
    /// In descending order of rate.
    pub(crate) exports: Vec<Export>,
}

impl Plan {
    /// Returns the legitimate packets that all exports add to their rules', in parts per million.
    pub(crate) fn sum_collateral(&self) -> u64 {
        (self.exports.iter()).fold(0, |sum, export| export.site_ppm.saturating_add(sum))
    }

    fn record_change(&mut self, round: u64) {
        self.exports
            .sort_by_key(|export| (Reverse(export.rate_bps), export.key));
        let round = round.max(self.version.0.saturating_add(1));
        self.version = PlanVersion(round, hash_value(&self.exports));
    }

    pub(crate) fn remove_exports(&mut self, round: u64, is_ended: impl Fn(&Export) -> bool) {
        if self
            .exports
            .extract_if(.., |export| is_ended(export))
            .count()
            > 0
        {
            self.record_change(round);
        }
    }

    /// Adds `export`, and returns whether it fits. A group replaces its members. In a full plan, an
    /// export displaces the smallest one that `may_displace` and that has under half its rate.
    pub(crate) fn add_export(
        &mut self,
        round: u64,
        export: Export,
        max_routes: usize,
        may_displace: impl Fn(&Export) -> bool,
    ) -> bool {
        let group = &export.rule;
        self.remove_exports(round, |old| {
            group.is_group
                && old.victim.length() > export.victim.length()
                && group.is_enforced_by(&old.rule.matcher)
        });
        if self.exports.len() >= max_routes.min(MAX_EXPORT_COUNT)
            || encode_value(&self.exports).len() > MAX_PLAN_BYTES
        {
            let is_displaced =
                |old: &Export| old.rate_bps < export.rate_bps / 2 && may_displace(old);
            let Some(index) = self.exports.iter().rposition(is_displaced) else {
                return false;
            };
            self.exports.remove(index);
        }
        self.exports.push(export);
        self.record_change(round);
        true
    }
}
