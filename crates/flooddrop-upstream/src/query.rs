//! Counts a widened rule against the site's baseline, and decides whether it may be exported.

use std::collections::BTreeMap;

use flooddrop_core::{Field, Match, PacketHeader, Prefix, RuleId, tcp_flags};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::candidates::SampledRate;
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
const MAX_ATTEMPT_COUNT: u8 = 6;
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

/// A drop rule, its part within one protected prefix, or a group of rules there.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DropRule {
    /// The packets that the servers drop.
    pub matcher: Match,
    /// The rule that samples named. Another that covers `matcher` may replace it.
    pub id: RuleId,
    /// Whether `matcher` joins several rules, and so also has destinations at which nothing is dropped.
    pub is_group: bool,
    /// The estimated share of the victim's legitimate packets that the rule itself matches.
    pub collateral_ppm: u32,
    /// Their rate.
    pub collateral_pps: u32,
}

impl DropRule {
    /// Returns whether the servers would drop `header` without any route.
    pub(crate) fn drops_header(&self, header: &PacketHeader) -> bool {
        !self.is_group && self.matcher.may_match(header)
    }
}

/// A protocol, a destination port, and the flags that open or close a connection. A route that
/// matched all of a service's SYNs would match few of its packets, and admit no client.
type Service = (u8, Option<u32>, u8);

fn get_service(header: &PacketHeader) -> Service {
    let flags = header.tcp_flags & (tcp_flags::SYN | tcp_flags::FIN | tcp_flags::RST);
    (header.protocol, header.get_value(Field::DstPort), flags)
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
    /// Those that the region or an existing route matches, and its rule does not.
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
    pub(crate) flood_rate: SampledRate,
    /// Here, `matched` has only the samples that the region adds to the existing routes.
    site: Counts,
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
        self.flood_rate.merge(other.flood_rate);
        self.site.add_counts(other.site);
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

    pub(crate) fn compact(&mut self) {
        self.counterexamples = thin_headers(&self.counterexamples, MAX_COUNTEREXAMPLE_COUNT);
        self.flood = thin_headers(&self.flood, MAX_FLOOD_HEADER_COUNT);
    }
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
    /// `is_exported` holds for the samples that the existing routes add to their rules.
    pub(crate) fn count_samples<'a>(
        &self,
        baseline: impl Iterator<Item = &'a PacketHeader>,
        is_exported: impl Fn(&PacketHeader) -> bool,
        flood: &[PacketHeader],
        flood_rate: SampledRate,
        server_count: usize,
    ) -> Tally {
        let services = self.services.iter();
        let mut tally = Tally {
            server_count: 1,
            flood_rate,
            services: services
                .map(|service| (*service, Counts::default()))
                .collect(),
            ..Tally::default()
        };
        let mut counterexamples = Vec::new();
        for header in baseline {
            tally.site.total += 1;
            if !self.victim.contains(header.family(), header.dst_addr) {
                continue;
            }
            // The servers drop what the rule matches in any case, the flood's first packets included.
            let is_matched = self.region.matches(header) && !self.rule.drops_header(header);
            let was_matched = is_exported(header);
            tally.site.matched += u64::from(is_matched && !was_matched);
            let counts = Counts {
                total: 1,
                matched: (is_matched || was_matched).into(),
            };
            tally.victim.add_counts(counts);
            if let Some(service) = tally.services.get_mut(&get_service(header)) {
                service.add_counts(counts);
            }
            counterexamples.extend((is_matched && !was_matched).then_some(*header));
        }
        let counterexample_count = (2 * MAX_COUNTEREXAMPLE_COUNT).div_ceil(server_count.max(2));
        tally.counterexamples = thin_headers(&counterexamples, counterexample_count.max(4));
        let flood_count = (flood_rate.bps.saturating_mul(MAX_FLOOD_HEADER_COUNT as u64))
            .div_ceil(self.rate_bps.max(flood_rate.bps).max(1));
        tally.flood = thin_headers(flood, flood_count.try_into().unwrap_or(0));
        tally
    }

    /// The existing routes match `spent_ppm` of the site's baseline.
    pub(crate) fn evaluate_tally<'a>(
        &self,
        tally: &'a Tally,
        limits: CollateralLimits,
        spent_ppm: u64,
    ) -> Outcome<'a> {
        let flood = select_headers(&self.region, &tally.flood);
        if flood.len() < MIN_FLOOD_HEADER_COUNT {
            return Outcome::Unsampled;
        }
        let site_ppm = tally.site.get_ppm();
        if tally.site.matched == 0 {
            return Outcome::Accepted { site_ppm, flood };
        }
        let victim_ppm = tally.victim.get_ppm();
        let services = tally.counterexamples.iter().map(get_service);
        let services = services
            .sorted_unstable()
            .dedup_with_count()
            .k_largest(MAX_SERVICE_COUNT);
        let services = services.map(|(_, service)| service).collect_vec();
        // A small service can lose every packet within the victim's limit, so it is counted too.
        let service_ppms: Vec<_> = (services.iter())
            .filter_map(|service| Some(tally.services.get(service)?.get_ppm()))
            .collect();
        let is_within_limits = !self.rule.is_group
            && victim_ppm.saturating_add(self.rule.collateral_ppm.into()) <= limits.victim_ppm
            && site_ppm.saturating_add(spent_ppm) <= limits.site_ppm
            && service_ppms.iter().all(|ppm| *ppm <= limits.service_ppm);
        let has_all_counts = service_ppms.len() == services.len();
        let min_flood_share = if is_within_limits {
            MIN_FLOOD_SHARE_WITHIN_LIMITS
        } else {
            MIN_FLOOD_SHARE
        };
        if self.attempt_count < MAX_ATTEMPT_COUNT - 1
            && let narrowed = narrow_region(
                &self.region,
                &tally.flood,
                &tally.counterexamples,
                min_flood_share,
            )
            && (narrowed.is_some() || is_within_limits && !has_all_counts)
        {
            Outcome::Narrowed(Box::new(Self {
                region: narrowed.unwrap_or_else(|| self.region.clone()),
                attempt_count: self.attempt_count + 1,
                services,
                ..self.clone()
            }))
        } else if is_within_limits && has_all_counts {
            Outcome::Accepted { site_ppm, flood }
        } else {
            Outcome::Refused { victim_ppm }
        }
    }
}
