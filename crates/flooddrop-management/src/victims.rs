//! The ongoing attacks on each victim, summed over a site or the fleet.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use flooddrop_core::{Prefix, SiteId};
use flooddrop_detect::AttackStatus;
use serde::{Deserialize, Serialize};

use crate::attack_record::AttackRecord;
use crate::attack_status::convert_to_v2_status;

/// Bounds the reports of 300 sites to about 2 MB.
const MAX_VICTIM_COUNT: usize = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct VictimTotals {
    pub(crate) victim: Prefix,
    /// The most serious status among the attacks.
    pub(crate) status: AttackStatus,
    /// The largest attack that has this status.
    attack_id: String,
    sites: BTreeSet<SiteId>,
    /// The sites that have an attack with `status`.
    status_sites: BTreeSet<SiteId>,
    pub(crate) excess_pps: u64,
    pub(crate) passed_pps: u64,
    pub(crate) dropped_pps: u64,
}

pub(crate) const fn get_severity(status: AttackStatus) -> u8 {
    match status {
        AttackStatus::RuleHeld => 0,
        AttackStatus::Mitigated => 1,
        AttackStatus::RateLimited => 2,
        AttackStatus::Observed | AttackStatus::Suppressed | AttackStatus::Allowlisted => 3,
        AttackStatus::Saturated => 4,
        AttackStatus::Unmitigated => 5,
    }
}

impl VictimTotals {
    /// Removes what a peer of release 0.3.0 cannot decode.
    pub(crate) const fn convert_to_v2(&mut self) {
        self.status = convert_to_v2_status(self.status);
    }
}

impl From<&AttackRecord> for VictimTotals {
    fn from(record: &AttackRecord) -> Self {
        let traffic = record.progress.outcome.traffic.unwrap_or_default();
        Self {
            victim: record.victim,
            status: record.status,
            attack_id: record.format_id(),
            sites: [record.site].into(),
            status_sites: [record.site].into(),
            excess_pps: record.excess_pps,
            passed_pps: traffic.passed_pps,
            dropped_pps: traffic.dropped_pps,
        }
    }
}

/// Returns the first [`MAX_VICTIM_COUNT`] of [`merge_all_victims`].
pub(crate) fn merge_victims(victims: Vec<VictimTotals>) -> Vec<VictimTotals> {
    let mut victims = merge_all_victims(victims);
    victims.truncate(MAX_VICTIM_COUNT);
    victims
}

/// Merges the elements that have one victim, and returns the most serious first.
pub(crate) fn merge_all_victims(mut victims: Vec<VictimTotals>) -> Vec<VictimTotals> {
    let get_rank =
        |totals: &VictimTotals| Reverse((get_severity(totals.status), totals.excess_pps));
    victims.sort_by_key(|totals| (totals.victim, get_rank(totals)));
    victims.dedup_by(|other, totals| {
        if other.victim != totals.victim {
            return false;
        }
        if other.status == totals.status {
            totals.status_sites.append(&mut other.status_sites);
        }
        totals.excess_pps = totals.excess_pps.saturating_add(other.excess_pps);
        // Each attack reports all of its site's traffic to the victim, so a site counts once.
        if totals.sites.is_disjoint(&other.sites) {
            totals.passed_pps = totals.passed_pps.saturating_add(other.passed_pps);
            totals.dropped_pps = totals.dropped_pps.saturating_add(other.dropped_pps);
            totals.sites.append(&mut other.sites);
        }
        true
    });
    victims.sort_by_key(get_rank);
    victims
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::attack_record::VictimTraffic;
    use crate::fixtures::build_attack_record;

    #[test]
    fn victim_has_the_worst_status_and_counts_the_traffic_of_each_site_once() {
        let victims = [
            (1, "192.0.2.2", AttackStatus::Mitigated),
            (1, "192.0.2.1", AttackStatus::Mitigated),
            (2, "192.0.2.2", AttackStatus::Mitigated),
            (2, "192.0.2.2", AttackStatus::Unmitigated),
        ]
        .map(|(site, victim, status)| {
            let mut record = build_attack_record(victim);
            (record.site, record.status, record.excess_pps) = (SiteId(site), status, 10);
            record.progress.outcome.traffic = Some(VictimTraffic {
                dropped_pps: 7,
                ..VictimTraffic::default()
            });
            VictimTotals::from(&record)
        });
        let [first, _] = merge_victims(victims.into()).try_into().unwrap();
        assert_eq!(first.status, AttackStatus::Unmitigated);
        assert_eq!(first.status_sites, [SiteId(2)].into());
        assert_eq!(first.attack_id, "2-00000000000000ab");
        assert_eq!(
            (first.sites.len(), first.excess_pps, first.dropped_pps),
            (2, 30, 14)
        );
    }
}
