//! One attack at one site, and the order and conditions of a search.

use std::cmp::Reverse;
use std::collections::HashSet;

use flooddrop_core::{Evidence, Match, Prefix, SiteId};
use flooddrop_detect::{AttackEventKind, AttackStatus};
use flooddrop_node::AttackReport;
use flooddrop_runtime::SiteFlags;
use serde::{Deserialize, Serialize};

/// Files and queries carry these fields in this order. New ones belong in a variant of [`AttackProgress`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AttackRecord {
    pub(crate) site: SiteId,
    pub(crate) started_at_unix_ms: u64,
    pub(crate) id: u64,
    pub(crate) victim: Prefix,
    pub(crate) status: AttackStatus,
    pub(crate) duration_ms: u64,
    pub(crate) excess_pps: u64,
    pub(crate) peak_pps: u64,
    pub(crate) peak_bps: u64,
    pub(crate) evidence: Evidence,
    pub(crate) matches: Vec<Match>,
    pub(crate) progress: AttackProgress,
}

/// The traffic to a victim, legitimate packets included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VictimTraffic {
    pub(crate) passed_pps: u64,
    pub(crate) dropped_pps: u64,
    /// Since the attack started, estimated from samples.
    pub(crate) dropped_packets: u64,
}

/// Whether an attack goes on, and what happens to its packets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "VersionedProgress", into = "VersionedProgress")]
pub(crate) struct AttackProgress {
    pub(crate) is_active: bool,
    pub(crate) outcome: MitigationOutcome,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MitigationOutcome {
    /// `None` in a record of version 1.
    pub(crate) traffic: Option<VictimTraffic>,
    /// Whether the attack has rules, but nothing at its site enforces them.
    pub(crate) lacks_data_plane: bool,
    pub(crate) missing_evidence: Vec<String>,
    pub(crate) suggested_match: Option<Match>,
}

/// A record of version 1 ends with `is_active`, whose encoding is that of the first two variants.
#[derive(Serialize, Deserialize)]
enum VersionedProgress {
    EndedV1,
    ActiveV1,
    V2(bool, Box<MitigationOutcome>),
}

impl From<VersionedProgress> for AttackProgress {
    fn from(versioned: VersionedProgress) -> Self {
        let (is_active, outcome) = match versioned {
            VersionedProgress::EndedV1 => (false, MitigationOutcome::default()),
            VersionedProgress::ActiveV1 => (true, MitigationOutcome::default()),
            VersionedProgress::V2(is_active, outcome) => (is_active, *outcome),
        };
        Self { is_active, outcome }
    }
}

impl From<AttackProgress> for VersionedProgress {
    fn from(AttackProgress { is_active, outcome }: AttackProgress) -> Self {
        match is_active {
            _ if outcome != MitigationOutcome::default() => Self::V2(is_active, Box::new(outcome)),
            true => Self::ActiveV1,
            false => Self::EndedV1,
        }
    }
}

impl AttackRecord {
    /// Creates the record of an ongoing attack. The node cannot tell whether its rules reach a data
    /// plane, so `site_flags` corrects its status.
    pub(crate) fn from_report(
        report: AttackReport,
        site_flags: SiteFlags,
        is_victim_observed: bool,
    ) -> Self {
        let attack = report.attack;
        let is_drop_intended = match attack.status {
            AttackStatus::Mitigated | AttackStatus::RateLimited => true,
            AttackStatus::Observed => !is_victim_observed,
            _ => false,
        };
        let lacks_data_plane = is_drop_intended && !site_flags.has_data_plane();
        // Just after a withdrawal, the detector's window still has samples that the rule covered.
        let passed_pps = match attack.status {
            AttackStatus::Suppressed => {
                (attack.passed_pps).max(attack.excess_pps.saturating_sub(attack.dropped_pps))
            }
            _ => attack.passed_pps,
        };
        Self {
            site: report.site,
            started_at_unix_ms: report.started_at_unix_ms,
            id: attack.id,
            victim: attack.victim,
            status: if lacks_data_plane {
                AttackStatus::Unmitigated
            } else {
                attack.status
            },
            duration_ms: attack.duration_ms,
            excess_pps: attack.excess_pps,
            peak_pps: attack.peak_pps,
            peak_bps: attack.peak_bps,
            evidence: attack.evidence,
            matches: attack.matches,
            progress: AttackProgress {
                is_active: true,
                outcome: MitigationOutcome {
                    lacks_data_plane,
                    traffic: Some(VictimTraffic {
                        passed_pps,
                        dropped_pps: attack.dropped_pps,
                        dropped_packets: attack.dropped_packets,
                    }),
                    missing_evidence: attack.missing_evidence,
                    suggested_match: attack.suggested_match,
                },
            },
        }
    }

    pub(crate) const fn is_active(&self) -> bool {
        self.progress.is_active
    }

    pub(crate) const fn with_activity(mut self, is_active: bool) -> Self {
        self.progress.is_active = is_active;
        self
    }

    pub(crate) fn get_end_unix_ms(&self) -> Option<u64> {
        (!self.is_active()).then(|| self.started_at_unix_ms.saturating_add(self.duration_ms))
    }

    pub(crate) fn get_dropped_packets(&self) -> u64 {
        self.progress
            .outcome
            .traffic
            .unwrap_or_default()
            .dropped_packets
    }

    /// Returns the site and the attack's number, so that any server knows which site to ask.
    pub(crate) fn format_id(&self) -> String {
        format!("{}-{:016x}", self.site, self.id)
    }

    /// Says what the status means for the attack's packets.
    pub(crate) fn describe_status(&self) -> &'static str {
        let traffic = self.progress.outcome.traffic.unwrap_or_default();
        match self.status {
            _ if self.progress.outcome.lacks_data_plane => {
                "rules match it, but the site has no data plane to drop packets"
            }
            AttackStatus::Mitigated => "rules drop it",
            AttackStatus::Unmitigated if self.matches.is_empty() => match traffic.dropped_pps {
                0 => "it has no rule, so it passes",
                _ => "it has no automatic rule, and the victim's other rules do not drop all of it",
            },
            AttackStatus::Unmitigated => "its rules do not match all of it",
            AttackStatus::RateLimited => "a rate limit or a challenge drops a part of it",
            AttackStatus::RuleHeld => {
                "another site's rule would drop legitimate traffic here, so that rule only counts"
            }
            AttackStatus::Observed => {
                "rules match it, but observe mode, an override or a missing data plane lets it pass"
            }
            AttackStatus::Suppressed if traffic.dropped_pps > 0 => {
                "an operator withdrew one of its rules, so what no other rule drops passes"
            }
            AttackStatus::Suppressed => {
                "an operator withdrew its rule, so it passes, and may go on after this record ends"
            }
        }
    }
}

/// The inverse of [`AttackRecord::format_id`].
pub(crate) fn parse_attack_id(text: &str) -> Result<(SiteId, u64), String> {
    let parsed = text.split_once('-').and_then(|(site, number)| {
        let number = u64::from_str_radix(number, 16).ok()?;
        Some((SiteId(site.parse().ok()?), number))
    });
    parsed.ok_or_else(|| format!("{text:?} is not an attack ID, such as 3-00c0ffee00c0ffee"))
}

/// The conditions that an attack must all meet. It must overlap the interval.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AttackSearch {
    pub(crate) id: Option<u64>,
    pub(crate) is_active: Option<bool>,
    pub(crate) address: Option<Prefix>,
    pub(crate) since_unix_ms: Option<u64>,
    pub(crate) until_unix_ms: Option<u64>,
    pub(crate) limit: usize,
}

impl AttackSearch {
    pub(crate) fn matches_record(&self, record: &AttackRecord) -> bool {
        self.id.is_none_or(|id| id == record.id)
            && self.is_active != Some(!record.is_active())
            && self
                .address
                .is_none_or(|address| record.victim.overlaps(&address))
            && self
                .until_unix_ms
                .is_none_or(|time| record.started_at_unix_ms <= time)
            && record
                .get_end_unix_ms()
                .is_none_or(|end| Some(end) >= self.since_unix_ms)
    }
}

/// Puts ongoing attacks first: the unmitigated ones, then the largest. Each victim comes once before
/// any is repeated, so that one flood at 300 sites does not fill the page. Ended ones follow, the latest first.
pub(crate) fn sort_attacks(records: &mut [AttackRecord]) {
    records.sort_by_key(|record| {
        Reverse(match record.get_end_unix_ms() {
            None => (
                true,
                record.status == AttackStatus::Unmitigated,
                record.peak_pps,
            ),
            Some(end_unix_ms) => (false, false, end_unix_ms),
        })
    });
    let mut listed = HashSet::new();
    let mut repeats = HashSet::new();
    for record in records.iter().filter(|record| record.is_active()) {
        if !listed.insert((record.victim, record.status)) {
            repeats.insert((record.site, record.id));
        }
    }
    records.sort_by_key(|record| {
        (
            !record.is_active(),
            repeats.contains(&(record.site, record.id)),
        )
    });
}

pub(crate) const fn get_event_name(kind: AttackEventKind) -> &'static str {
    match kind {
        AttackEventKind::Started => "attack_started",
        AttackEventKind::Updated => "attack_updated",
        AttackEventKind::Ended => "attack_ended",
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::build_attack_record;

    #[test]
    fn unmitigated_attacks_and_distinct_victims_come_first() {
        let mut records = [
            (5, "192.0.2.4", AttackStatus::Unmitigated, false),
            (3, "192.0.2.1", AttackStatus::Mitigated, true),
            (4, "192.0.2.1", AttackStatus::Mitigated, true),
            (2, "192.0.2.2", AttackStatus::Mitigated, true),
            (1, "192.0.2.3", AttackStatus::Unmitigated, true),
        ]
        .map(|(size, victim, status, is_active)| {
            let mut attack = build_attack_record(victim);
            (attack.id, attack.peak_pps, attack.status) = (size, size, status);
            attack.with_activity(is_active)
        });
        sort_attacks(&mut records);
        assert_eq!(records.map(|record| record.id), [1, 4, 2, 3, 5]);
    }

    #[test]
    fn attack_that_an_operator_rule_drops_in_part_is_not_said_to_have_no_rule() {
        let mut record = build_attack_record("192.0.2.1");
        record.status = AttackStatus::Unmitigated;
        for (dropped_pps, expected) in [(0, "no rule"), (400_000, "do not drop all of it")] {
            let traffic = record.progress.outcome.traffic.get_or_insert_default();
            traffic.dropped_pps = dropped_pps;
            assert!(record.describe_status().contains(expected));
        }
    }

    #[test]
    fn status_without_a_data_plane_follows_the_mode_of_the_victim() {
        for (is_observed, expected) in [
            (true, AttackStatus::Observed),
            (false, AttackStatus::Unmitigated),
        ] {
            let attack = flooddrop_detect::Attack::new(
                1,
                "192.0.2.1".parse().unwrap(),
                AttackStatus::Observed,
            );
            let report = AttackReport {
                site: SiteId(0),
                started_at_unix_ms: 0,
                attack,
            };
            assert_eq!(
                AttackRecord::from_report(report, SiteFlags::default(), is_observed).status,
                expected
            );
        }
    }

    #[test]
    fn suppressed_excess_counts_as_passed() {
        let mut attack = flooddrop_detect::Attack::new(
            1,
            "192.0.2.1".parse().unwrap(),
            AttackStatus::Suppressed,
        );
        attack.excess_pps = 600_000;
        let report = AttackReport {
            site: SiteId(0),
            started_at_unix_ms: 0,
            attack,
        };
        let record = AttackRecord::from_report(report, SiteFlags::default(), false);
        assert_eq!(record.progress.outcome.traffic.unwrap().passed_pps, 600_000);
    }
}
