//! The exporter's section of each round's summary.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use flooddrop_core::{Match, Revision, ServerId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::candidates::SampledRate;
use crate::link::LinkRates;
use crate::plan::{ExportKey, Plan, PlanVersion};
use crate::query::{DropRule, Query, Tally};
use crate::speakers::SpeakerReport;

/// The heaviest rules without a route that a summary lists.
pub(crate) const MAX_CANDIDATE_COUNT: usize = 8;
/// Each query's headers take up to 5 KB of a merged summary.
pub(crate) const MAX_QUERY_COUNT: usize = 3;
/// A plan of this many exports takes up to about 8 KB.
const MAX_SMALL_PLAN_LENGTH: usize = 32;

/// What the servers know about the rule of one export.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Usage {
    /// The servers whose plan has the export.
    pub(crate) server_count: u32,
    /// What still arrives, from the exact counters.
    pub(crate) arriving_bps: u64,
    /// Whether some server drops by the rule.
    pub(crate) is_enforced: bool,
    /// Whether an override or the mode disables the rule at some server.
    pub(crate) is_disabled: bool,
}

/// One server's contribution to a round, or the merge of several.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpstreamSummary {
    pub(crate) server_count: u32,
    pub(crate) link: LinkRates,
    pub(crate) speakers: BTreeMap<ServerId, SpeakerReport>,
    /// The last revision that changed what routes must not match, at any server.
    pub(crate) exclusion_revision: Revision,
    /// The newest version of the plan, and a server that has it.
    pub(crate) newest_plan: (PlanVersion, ServerId),
    /// Whether some server has an older version.
    pub(crate) is_plan_requested: bool,
    pub(crate) plan: Option<Plan>,
    pub(crate) usage: BTreeMap<ExportKey, Usage>,
    /// The sampled rate of dropped packets that no route matches, while the link is congested.
    pub(crate) unexported: SampledRate,
    /// The rules with the most of that rate.
    pub(crate) candidates: BTreeMap<Match, (DropRule, u64)>,
    pub(crate) tallies: BTreeMap<Query, Tally>,
}

impl UpstreamSummary {
    /// Adds another server's contribution. The operation is commutative and associative.
    pub fn merge(&mut self, other: &Self) {
        self.server_count = self.server_count.saturating_add(other.server_count);
        for (sum, rate) in [
            (&mut self.link.latest_bps, other.link.latest_bps),
            (&mut self.link.mean_bps, other.link.mean_bps),
        ] {
            *sum = sum.saturating_add(rate);
        }
        self.unexported.merge(other.unexported);
        for (server, report) in &other.speakers {
            let own = self.speakers.entry(*server).or_insert(*report);
            *own = (*own).min(*report);
        }
        self.exclusion_revision = self.exclusion_revision.max(other.exclusion_revision);
        self.newest_plan = self.newest_plan.max(other.newest_plan);
        self.is_plan_requested |= other.is_plan_requested;
        let get_version = |summary: &Self| summary.plan.as_ref().map(|plan| plan.version);
        if get_version(other) > get_version(self) {
            self.plan.clone_from(&other.plan);
        }
        for (key, usage) in &other.usage {
            let own = self.usage.entry(*key).or_default();
            own.arriving_bps = own.arriving_bps.saturating_add(usage.arriving_bps);
            own.server_count = own.server_count.saturating_add(usage.server_count);
            own.is_enforced |= usage.is_enforced;
            own.is_disabled |= usage.is_disabled;
        }
        for (matcher, (rule, rate_bps)) in &other.candidates {
            let entry = self.candidates.entry(matcher.clone());
            let (own_rule, sum) = entry.or_insert_with(|| (rule.clone(), 0));
            *own_rule = rule.max(own_rule).clone();
            *sum = sum.saturating_add(*rate_bps);
        }
        for (query, tally) in &other.tallies {
            self.tallies.entry(query.clone()).or_default().merge(tally);
        }
    }

    /// Reduces a complete merge, or one contribution, to a bounded size.
    pub fn compact(&mut self) {
        self.candidates = (std::mem::take(&mut self.candidates).into_iter())
            .sorted_by_key(|(_, (_, rate_bps))| Reverse(*rate_bps))
            .take(MAX_CANDIDATE_COUNT)
            .collect();
        // Both do not fit in a summary. The queries start again in the next round.
        let has_large_plan =
            (self.plan.as_ref()).is_some_and(|plan| plan.exports.len() > MAX_SMALL_PLAN_LENGTH);
        self.tallies = (std::mem::take(&mut self.tallies).into_iter())
            .sorted_by_key(|(_, tally)| Reverse(tally.server_count))
            .take(if has_large_plan { 0 } else { MAX_QUERY_COUNT })
            .collect();
        self.tallies.values_mut().for_each(Tally::compact);
    }
}
