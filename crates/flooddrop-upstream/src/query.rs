//! Counts a widened rule against the site's baseline, and decides whether it may be exported.

use std::collections::BTreeMap;

use flooddrop_core::{Field, Match, PacketHeader, Prefix, RuleId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::narrowing::{narrow_region, select_headers};
use crate::region::Region;

const PPM: u64 = 1_000_000;
/// The flood's headers in a merged tally.
pub(crate) const MAX_FLOOD_HEADER_COUNT: usize = 64;
/// The matching baseline headers in a merged tally.
const MAX_COUNTEREXAMPLE_COUNT: usize = 48;
/// A match with fewer samples at this site is never exported.
const MIN_FLOOD_HEADER_COUNT: usize = 8;
const MAX_SERVICE_COUNT: usize = 16;
/// Each attempt takes one round.
const MAX_ATTEMPT_COUNT: u8 = 5;
/// The share of the flood's bytes that a region keeps, if it must be narrowed to meet the limits.
const MIN_FLOOD_SHARE: f64 = 0.5;
/// The same if it meets them already.
const MIN_FLOOD_SHARE_WITHIN_LIMITS: f64 = 0.95;

/// The shares of legitimate packets that routes may match, in parts per million.
#[derive(Clone, Copy, Debug)]
pub struct CollateralLimits {
    /// Of one victim's, for its routes and its rule together.
    pub victim_ppm: u64,
    /// Of the site's, for all routes together.
    pub site_ppm: u64,
    /// Of one service's.
    pub service_ppm: u64,
}

/// A drop rule, or its part within one protected prefix.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DropRule {
    /// The packets that the servers drop.
    pub matcher: Match,
    /// The rule that samples named. Another that covers `matcher` may replace it.
    pub id: RuleId,
    /// The estimated share of the victim's legitimate packets that the rule itself matches.
    pub collateral_ppm: u32,
    /// Their rate.
    pub collateral_pps: u32,
}

/// A protocol, and a destination port if the packet has one.
type Service = (u8, Option<u32>);

fn get_service(header: &PacketHeader) -> Service {
    (header.protocol, header.get_value(Field::DstPort))
}

/// A region for every server to count. Each derives the same queries from the last merged round.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Query {
    pub(crate) rule: DropRule,
    pub(crate) victim: Prefix,
    /// The site's rate of the rule's packets that no route matches.
    pub(crate) rate_bps: u64,
    pub(crate) region: Region,
    attempt_count: u8,
    /// The services that the previous attempt matched.
    services: Vec<Service>,
}

/// Baseline samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Counts {
    total: u64,
    /// Those that the region matches and its rule does not.
    matched: u64,
}

impl Counts {
    const fn add_counts(&mut self, other: Self) {
        self.total = self.total.saturating_add(other.total);
        self.matched = self.matched.saturating_add(other.matched);
    }

    fn get_ppm(self) -> u64 {
        self.matched.saturating_mul(PPM).div_ceil(self.total.max(1))
    }
}

/// The answer of one or several servers to a [`Query`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub(crate) server_count: u32,
    /// Whether an override or the mode disables the rule at some server.
    pub(crate) is_disabled: bool,
    /// The flood's rate over the last second, and the share of that second since its first sample.
    pub(crate) rate_bps: u64,
    pub(crate) active_percent: u8,
    site_sample_count: u64,
    victim: Counts,
    services: BTreeMap<Service, Counts>,
    /// Sorted, as is `flood`, so that the order of merging does not matter.
    counterexamples: Vec<PacketHeader>,
    flood: Vec<PacketHeader>,
}

/// Returns `max_count` evenly spaced `headers`, sorted.
fn thin_headers(headers: &[PacketHeader], max_count: usize) -> Vec<PacketHeader> {
    let count = max_count.min(headers.len());
    let indices = (0..count).map(|index| (2 * index + 1) * headers.len() / (2 * count));
    indices
        .map(|index| headers[index])
        .sorted_unstable()
        .collect()
}

impl Tally {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.server_count = self.server_count.saturating_add(other.server_count);
        self.is_disabled |= other.is_disabled;
        self.rate_bps = self.rate_bps.saturating_add(other.rate_bps);
        self.active_percent = self.active_percent.max(other.active_percent);
        self.site_sample_count = (self.site_sample_count).saturating_add(other.site_sample_count);
        self.victim.add_counts(other.victim);
        for (service, counts) in &other.services {
            self.services
                .entry(*service)
                .or_default()
                .add_counts(*counts);
        }
        for (own, other) in [
            (&mut self.counterexamples, &other.counterexamples),
            (&mut self.flood, &other.flood),
        ] {
            *own = own.iter().merge(other).copied().collect();
        }
    }

    /// Returns the flood's rate since it began, which is comparable with that of an older flood.
    pub(crate) fn estimate_rate_bps(&self) -> u64 {
        /// A younger flood's rate is underestimated, because samples arrive in batches.
        const MIN_ACTIVE_PERCENT: u8 = 10;
        self.rate_bps.saturating_mul(100) / u64::from(self.active_percent.max(MIN_ACTIVE_PERCENT))
    }

    pub(crate) fn compact(&mut self) {
        self.counterexamples = thin_headers(&self.counterexamples, MAX_COUNTEREXAMPLE_COUNT);
        self.flood = thin_headers(&self.flood, MAX_FLOOD_HEADER_COUNT);
    }
}

/// The collateral of the routes that exist, in parts per million of the site's baseline.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SpentCollateral {
    pub(crate) at_site_ppm: u64,
    pub(crate) at_victim_ppm: u64,
}

/// What follows from a merged [`Tally`].
pub(crate) enum Outcome<'a> {
    /// The region may be exported.
    Accepted {
        /// The legitimate packets that it adds to its rule's, in parts per million of the site's.
        site_ppm: u64,
        flood: Vec<&'a PacketHeader>,
    },
    /// Another count must follow.
    Narrowed(Box<Query>),
    /// Every region with half of the flood exceeds a limit. The narrowest matches this share of the
    /// victim's baseline.
    Refused { victim_ppm: u64 },
    /// The site has too few samples of the flood.
    Unsampled,
}

impl Query {
    /// Returns `None` if `rule` has no destination.
    pub(crate) fn new(rule: DropRule, rate_bps: u64) -> Option<Self> {
        let victim = rule.matcher.dst_addr?;
        Some(Self {
            region: Region::widen_match(&rule.matcher, victim.family()),
            rule,
            victim,
            rate_bps,
            attempt_count: 0,
            services: Vec::new(),
        })
    }

    /// Counts one of `server_count` servers' `baseline`, and adds its share of the `flood`'s headers.
    pub(crate) fn count_samples<'a>(
        &self,
        baseline: impl Iterator<Item = &'a PacketHeader>,
        flood: &[PacketHeader],
        own_rate_bps: u64,
        server_count: usize,
    ) -> Tally {
        let services = self.services.iter();
        let mut tally = Tally {
            server_count: 1,
            rate_bps: own_rate_bps,
            services: services
                .map(|service| (*service, Counts::default()))
                .collect(),
            ..Tally::default()
        };
        let mut counterexamples = Vec::new();
        for header in baseline {
            tally.site_sample_count += 1;
            if !self.victim.contains(header.family(), header.dst_addr) {
                continue;
            }
            // The servers drop what the rule matches in any case, the flood's first packets included.
            let is_matched = self.region.matches(header) && !self.rule.matcher.may_match(header);
            let counts = Counts {
                total: 1,
                matched: is_matched.into(),
            };
            tally.victim.add_counts(counts);
            if let Some(service) = tally.services.get_mut(&get_service(header)) {
                service.add_counts(counts);
            }
            counterexamples.extend(is_matched.then_some(*header));
        }
        let counterexample_count = (2 * MAX_COUNTEREXAMPLE_COUNT).div_ceil(server_count.max(2));
        tally.counterexamples = thin_headers(&counterexamples, counterexample_count.max(4));
        let flood_count = (own_rate_bps.saturating_mul(MAX_FLOOD_HEADER_COUNT as u64))
            .div_ceil(self.rate_bps.max(own_rate_bps).max(1));
        tally.flood = thin_headers(flood, flood_count.try_into().unwrap_or(0));
        tally
    }

    fn is_within_limits(
        &self,
        tally: &Tally,
        limits: CollateralLimits,
        spent: SpentCollateral,
    ) -> bool {
        let spent_count = spent.at_victim_ppm.saturating_mul(tally.site_sample_count) / PPM;
        let mut victim = tally.victim;
        victim.matched = victim.matched.saturating_add(spent_count);
        victim
            .get_ppm()
            .saturating_add(self.rule.collateral_ppm.into())
            <= limits.victim_ppm
            && get_site_ppm(tally).saturating_add(spent.at_site_ppm) <= limits.site_ppm
            && (tally.services.values()).all(|counts| counts.get_ppm() <= limits.service_ppm)
    }

    pub(crate) fn evaluate_tally<'a>(
        &self,
        tally: &'a Tally,
        limits: CollateralLimits,
        spent: SpentCollateral,
    ) -> Outcome<'a> {
        let flood = select_headers(&self.region, &tally.flood);
        if flood.len() < MIN_FLOOD_HEADER_COUNT {
            return Outcome::Unsampled;
        }
        let site_ppm = get_site_ppm(tally);
        if tally.victim.matched == 0 {
            return Outcome::Accepted { site_ppm, flood };
        }
        let is_within_limits = self.is_within_limits(tally, limits, spent);
        let min_flood_share = if is_within_limits {
            MIN_FLOOD_SHARE_WITHIN_LIMITS
        } else {
            MIN_FLOOD_SHARE
        };
        let narrowed = (self.attempt_count.saturating_add(1) < MAX_ATTEMPT_COUNT)
            .then(|| {
                narrow_region(
                    &self.region,
                    &tally.flood,
                    &tally.counterexamples,
                    min_flood_share,
                )
            })
            .flatten();
        // A small service can lose every packet within the victim's limit, so it is counted too.
        let needs_service_count = is_within_limits && self.attempt_count == 0;
        if narrowed.is_some() || needs_service_count {
            let services = tally.counterexamples.iter().map(get_service);
            let services = services
                .sorted_unstable()
                .dedup_with_count()
                .k_largest(MAX_SERVICE_COUNT);
            return Outcome::Narrowed(Box::new(Self {
                region: narrowed.unwrap_or_else(|| self.region.clone()),
                attempt_count: self.attempt_count + 1,
                services: services.map(|(_, service)| service).collect(),
                ..self.clone()
            }));
        }
        if is_within_limits {
            Outcome::Accepted { site_ppm, flood }
        } else {
            Outcome::Refused {
                victim_ppm: tally.victim.get_ppm(),
            }
        }
    }
}

fn get_site_ppm(tally: &Tally) -> u64 {
    let counts = Counts {
        total: tally.site_sample_count,
        ..tally.victim
    };
    counts.get_ppm()
}
