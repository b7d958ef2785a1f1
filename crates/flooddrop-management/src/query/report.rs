//! The request for a report, and each server's or site's part of the answer.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use flooddrop_core::{Origin, Prefix, RuleId, SiteId};
use flooddrop_detect::AttackStatus;
use flooddrop_log::EncodedRule;
use flooddrop_runtime::{PacketTotals, TrafficProfile};
use serde::{Deserialize, Serialize};

use crate::confinement::Confinement;
use crate::timeline::Timeline;

/// The rules of each origin in a part. The parts of 300 sites then have at most about 10 MB of them.
const MAX_RULE_COUNT: usize = 250;
/// The sources and ports in a part. A report shows the first few, whose totals are then nearly complete.
pub(crate) const PROFILE_LENGTH: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReportTask {
    pub(crate) since_unix_ms: u64,
    /// Exclusive.
    pub(crate) until_unix_ms: u64,
    pub(crate) prefix: Option<Prefix>,
    /// If present, the report has only this rule.
    pub(crate) rule_id: Option<RuleId>,
    pub(crate) confinement: Confinement,
}

impl ReportTask {
    pub(crate) fn overlaps_destination(&self, destination: Prefix) -> bool {
        (self.prefix).is_none_or(|prefix| prefix.overlaps(&destination))
    }

    /// Returns the part of `start_ms..end_ms` that the report covers, unless that is empty.
    pub(crate) fn clip_interval(&self, [start_ms, end_ms]: [u64; 2]) -> Option<[u64; 2]> {
        let (start_ms, end_ms) = (
            start_ms.max(self.since_unix_ms),
            end_ms.min(self.until_unix_ms),
        );
        (start_ms < end_ms).then_some([start_ms, end_ms])
    }
}

/// What a report needs of one attack at one site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AttackSummary {
    pub(crate) site: SiteId,
    pub(crate) id: u64,
    pub(crate) victim: Prefix,
    pub(crate) started_at_unix_ms: u64,
    pub(crate) is_active: bool,
    pub(crate) status: AttackStatus,
    pub(crate) peak_pps: u64,
    pub(crate) peak_bps: u64,
    /// Whether its figures are zero because they would include other tokens' destinations.
    pub(crate) has_other_victims: bool,
    /// Whether an earlier release recorded it, without the packets that passed.
    pub(crate) lacks_totals: bool,
    /// The part of its passed packets that admission control dropped.
    pub(crate) shed_packets: u64,
    pub(crate) timeline: Timeline,
}

impl AttackSummary {
    pub(crate) fn get_interval(&self) -> [u64; 2] {
        let start_ms = self.started_at_unix_ms;
        let end_ms = start_ms.saturating_add(self.timeline.get_duration_ms());
        [start_ms, end_ms]
    }

    /// Returns the packets in the interval of Unix times.
    pub(crate) fn sum_packets(&self, interval: [u64; 2]) -> PacketTotals {
        let [start, end] = interval.map(|unix_ms| {
            (self.timeline).interpolate_totals(unix_ms.saturating_sub(self.started_at_unix_ms))
        });
        end.zip_totals(start, u64::saturating_sub)
    }

    /// Orders the copies that a site's servers have of one attack. The greatest is the most complete.
    fn rate_copy(&self) -> impl Ord + use<> {
        (
            !self.lacks_totals,
            self.timeline.get_duration_ms(),
            self.sum_packets([0, u64::MAX]).count_packets(),
            !self.is_active,
        )
    }
}

/// The packets that one rule decided in an interval. Files store it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RuleTotals {
    /// Has only the origin, the action and the match. `None` if a snapshot ended the rule unrecorded.
    pub(crate) rule: Option<EncodedRule>,
    pub(crate) interval_unix_ms: [u64; 2],
    pub(crate) totals: PacketTotals,
}

impl RuleTotals {
    pub(crate) fn add_totals(&mut self, other: Self) {
        let ([start, end], [other_start, other_end]) =
            (self.interval_unix_ms, other.interval_unix_ms);
        if other.rule.is_some() && (other_end > end || self.rule.is_none()) {
            self.rule = other.rule;
        }
        self.interval_unix_ms = [start.min(other_start), end.max(other_end)];
        self.totals += other.totals;
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReportPart {
    pub(crate) attacks: HashMap<(SiteId, u64), AttackSummary>,
    /// For each site, the time since which `attacks` is complete.
    pub(crate) attacks_since_unix_ms: BTreeMap<SiteId, u64>,
    pub(crate) rules: HashMap<RuleId, (RuleTotals, BTreeSet<SiteId>)>,
    /// Whether light rules were left out, here or at some server.
    pub(crate) has_more_rules: bool,
    pub(crate) profile: TrafficProfile,
    /// The time since which every server has all of its rules' totals.
    pub(crate) rules_since_unix_ms: u64,
}

impl ReportPart {
    pub(crate) fn add_rule(
        &mut self,
        id: RuleId,
        totals: RuleTotals,
        sites: impl IntoIterator<Item = SiteId>,
    ) {
        match self.rules.entry(id) {
            Entry::Vacant(entry) => drop(entry.insert((totals, sites.into_iter().collect()))),
            Entry::Occupied(mut entry) => {
                entry.get_mut().0.add_totals(totals);
                entry.get_mut().1.extend(sites);
            }
        }
    }

    /// Adds the part of other servers. Rules and profiles are sums, but attacks are copies.
    pub(crate) fn merge_part(&mut self, other: Self) {
        for (key, attack) in other.attacks {
            let known = self.attacks.get(&key);
            if known.is_none_or(|known| known.rate_copy() < attack.rate_copy()) {
                self.attacks.insert(key, attack);
            }
        }
        for (site, unix_ms) in other.attacks_since_unix_ms {
            let known_ms = self.attacks_since_unix_ms.entry(site).or_insert(unix_ms);
            *known_ms = unix_ms.min(*known_ms);
        }
        for (id, (totals, sites)) in other.rules {
            self.add_rule(id, totals, sites);
        }
        self.has_more_rules |= other.has_more_rules;
        (self.profile).add_profile(&other.profile, 16 * PROFILE_LENGTH, |totals| totals);
        self.rules_since_unix_ms = self.rules_since_unix_ms.max(other.rules_since_unix_ms);
    }

    /// Keeps the heaviest rules of each origin, so that floods do not hide an operator's staged rule.
    pub(crate) fn truncate_tables(&mut self) {
        self.profile.truncate(PROFILE_LENGTH);
        let mut rows: Vec<_> = self.rules.drain().collect();
        rows.sort_unstable_by_key(|(id, (row, _))| (Reverse(row.totals.count_packets()), *id));
        let mut counts = [0; 2];
        rows.retain(|(_, (row, _))| {
            let origin = row.rule.as_ref().map(EncodedRule::decode_origin);
            let count = &mut counts[usize::from(origin == Some(Origin::Operator))];
            *count += 1;
            *count <= MAX_RULE_COUNT
        });
        self.has_more_rules |= counts.iter().any(|count| *count > MAX_RULE_COUNT);
        self.rules.extend(rows);
    }
}
