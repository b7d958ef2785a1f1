//! One attack at one site, and the order and conditions of a search.

use std::cmp::Reverse;
use std::collections::HashSet;

use flooddrop_core::{Evidence, Match, Prefix, SiteId};
use flooddrop_detect::{AttackEventKind, AttackStatus};
use flooddrop_node::AttackReport;
use flooddrop_runtime::PacketTotals;
use serde::{Deserialize, Serialize};

use crate::attack_status::{
    AttackTotals, Circumstances, Saturation, convert_to_v2_status, derive_current_status,
};
use crate::timeline::Timeline;

/// The detector's limit on the matches of an attack.
pub(crate) const MAX_MATCHES: usize = 16;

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
    /// `None` in a record of version 1 or 2.
    pub(crate) totals: Option<AttackTotals>,
    pub(crate) saturation: Saturation,
    pub(crate) timeline: Timeline,
}

/// The totals that a detector measures: dropped, passed and observed packets.
pub(crate) type PacketCounts = [u64; 3];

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
    V3(
        bool,
        Box<(MitigationOutcome, AttackTotals, Saturation, Timeline)>,
    ),
}

impl From<VersionedProgress> for AttackProgress {
    fn from(versioned: VersionedProgress) -> Self {
        let (is_active, outcome) = match versioned {
            VersionedProgress::EndedV1 => (false, MitigationOutcome::default()),
            VersionedProgress::ActiveV1 => (true, MitigationOutcome::default()),
            VersionedProgress::V2(is_active, outcome) => (is_active, *outcome),
            VersionedProgress::V3(is_active, fields) => {
                let (outcome, totals, saturation, timeline) = *fields;
                return Self {
                    is_active,
                    outcome,
                    totals: Some(totals),
                    saturation,
                    timeline,
                };
            }
        };
        Self {
            is_active,
            outcome,
            ..Self::default()
        }
    }
}

impl From<AttackProgress> for VersionedProgress {
    fn from(progress: AttackProgress) -> Self {
        let AttackProgress {
            is_active,
            outcome,
            totals,
            saturation,
            timeline,
        } = progress;
        if let Some(totals) = totals {
            return Self::V3(is_active, Box::new((outcome, totals, saturation, timeline)));
        }
        match is_active {
            _ if outcome != MitigationOutcome::default() => Self::V2(is_active, Box::new(outcome)),
            true => Self::ActiveV1,
            false => Self::EndedV1,
        }
    }
}

impl AttackRecord {
    /// Creates the record of an ongoing attack.
    pub(crate) fn from_report(report: AttackReport, circumstances: &Circumstances) -> Self {
        let attack = report.attack;
        let (status, lacks_data_plane) = derive_current_status(attack.status, circumstances);
        // Just after a withdrawal, the detector's window still has samples that the rule covered.
        let passed_pps = match status {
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
            status,
            duration_ms: attack.duration_ms,
            excess_pps: attack.excess_pps,
            peak_pps: attack.peak_pps,
            peak_bps: attack.peak_bps,
            evidence: attack.evidence,
            matches: attack.matches,
            progress: AttackProgress {
                is_active: true,
                totals: Some(AttackTotals::new(
                    attack.passed_packets,
                    attack.observed_packets,
                )),
                saturation: circumstances.saturation,
                timeline: Timeline::default(),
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

    pub(crate) fn with_activity(mut self, is_active: bool) -> Self {
        self.set_activity(is_active);
        self
    }

    /// Gives an attack that is not active the status of its totals.
    pub(crate) fn set_activity(&mut self, is_active: bool) {
        self.progress.is_active = is_active;
        if let Some(totals) = self.progress.totals.filter(|_| !is_active) {
            self.status = totals.derive_final_status(self.status, self.get_dropped_packets());
        }
    }

    /// Removes what a peer of release 0.3.0 cannot decode.
    pub(crate) const fn convert_to_v2(&mut self) {
        (self.status, self.progress.totals) = (convert_to_v2_status(self.status), None);
    }

    pub(crate) fn get_packet_counts(&self) -> PacketCounts {
        let totals = self.progress.totals.unwrap_or_default();
        [
            self.get_dropped_packets(),
            totals.passed_packets,
            totals.observed_packets,
        ]
    }

    /// Returns the victim, and then the parts of it that the matches name.
    pub(crate) fn iter_destinations(&self) -> impl Iterator<Item = Prefix> {
        let destinations = self.matches.iter().filter_map(|matcher| matcher.dst_addr);
        std::iter::once(self.victim).chain(destinations.filter(|it| self.victim.covers(it)))
    }

    /// Returns whether the flood may have reached `prefix`. The detector joins simultaneous floods
    /// into one wide victim, and its matches then tell which parts of that were attacked.
    pub(crate) fn may_concern_prefix(&self, prefix: Prefix) -> bool {
        let has_all_matches =
            self.status == AttackStatus::Mitigated || self.status == AttackStatus::Observed;
        let overlaps = |matcher: &Match| matcher.dst_addr.is_none_or(|it| it.overlaps(&prefix));
        self.victim.overlaps(&prefix)
            && (!has_all_matches
                || !(1..MAX_MATCHES).contains(&self.matches.len())
                || self.matches.iter().any(overlaps))
    }

    pub(crate) fn get_packet_totals(&self) -> PacketTotals {
        let [dropped_packets, passed_packets, would_drop_packets] = self.get_packet_counts();
        PacketTotals {
            dropped_packets,
            passed_packets,
            would_drop_packets,
        }
    }

    pub(crate) fn add_packet_counts(&mut self, [dropped, passed, observed]: PacketCounts) {
        if let Some(traffic) = &mut self.progress.outcome.traffic {
            traffic.dropped_packets = traffic.dropped_packets.saturating_add(dropped);
        }
        if let Some(totals) = &mut self.progress.totals {
            totals.passed_packets = totals.passed_packets.saturating_add(passed);
            totals.observed_packets = totals.observed_packets.saturating_add(observed);
        }
    }

    /// Counts this record's status and losses as lasting until the attack is `duration_ms` old.
    pub(crate) fn extend_totals(&mut self, duration_ms: u64) {
        let traffic = self.progress.outcome.traffic.unwrap_or_default();
        let victim_pps = traffic.passed_pps.saturating_add(traffic.dropped_pps);
        let totals = self.progress.totals.get_or_insert_default();
        totals.extend_duration(
            duration_ms,
            self.status,
            victim_pps,
            self.progress.saturation,
        );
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

    pub(crate) fn format_id(&self) -> String {
        format_attack_id(self.site, self.id)
    }

    /// Says what the status means for the attack's packets.
    pub(crate) fn describe_status(&self) -> String {
        let (progress, dropped_packets) = (&self.progress, self.get_dropped_packets());
        let totals = progress.totals.unwrap_or_default();
        let passed_percent = totals.passed_packets.saturating_mul(100)
            / totals.passed_packets.saturating_add(dropped_packets).max(1);
        let is_partly_dropped = (1..100).contains(&passed_percent);
        let mut clauses = vec![
            match self.status {
                AttackStatus::Unmitigated if is_partly_dropped && !self.is_active() => {
                    "rules dropped only a part of it"
                }
                _ => self.describe_cause(),
            }
            .to_owned(),
        ];
        if is_partly_dropped && self.status != AttackStatus::Mitigated {
            clauses.push(format!(
                "{passed_percent}% of its measured packets have passed"
            ));
        }
        if self.is_active() && progress.saturation.is_uplink_full {
            clauses.push("the site's uplink is full".to_owned());
        } else if !self.is_active() && totals.uplink_full_ms > 0 {
            let seconds = totals.uplink_full_ms.div_ceil(1000);
            clauses.push(format!("the site's uplink was full for {seconds} s"));
        }
        clauses.join("; ")
    }

    fn describe_cause(&self) -> &'static str {
        let traffic = self.progress.outcome.traffic.unwrap_or_default();
        let has_late_rules = !self.is_active()
            && (self.progress.totals).is_some_and(|totals| totals.has_only_mitigated_time());
        match self.status {
            _ if self.progress.outcome.lacks_data_plane => {
                "rules match it, but the site has no data plane to drop packets"
            }
            AttackStatus::Mitigated => "rules drop it",
            AttackStatus::Unmitigated if self.matches.is_empty() => match traffic.dropped_pps {
                0 => "it has no rule, so it passes",
                _ => "it has no automatic rule, and the victim's other rules do not drop all of it",
            },
            AttackStatus::Unmitigated if has_late_rules => "it passed before its rules took effect",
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
            AttackStatus::Suppressed if self.progress.totals.is_none() => {
                "an operator withdrew its rule, so it passes, and may go on after this record ends"
            }
            AttackStatus::Suppressed => "an operator withdrew its rule, so it passes",
            AttackStatus::Saturated => {
                "rules drop what arrives, but packets, legitimate ones too, are lost before the filter"
            }
            AttackStatus::Allowlisted => {
                "the allowlist lets it pass, and it may go on after this record ends"
            }
        }
    }
}

/// Returns the site and the attack's number, so that any server knows which site to ask.
pub(crate) fn format_attack_id(site: SiteId, number: u64) -> String {
    format!("{site}-{number:016x}")
}

/// The inverse of [`format_attack_id`].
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
                matches!(
                    record.status,
                    AttackStatus::Unmitigated | AttackStatus::Saturated
                ),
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
    fn wide_victim_concerns_only_the_prefixes_of_its_matches_if_those_cover_it() {
        let mut record = build_attack_record("192.0.2.0/24");
        record.matches = vec!["dst_addr=192.0.2.1".parse().unwrap()];
        for (status, prefix, expected) in [
            (AttackStatus::Mitigated, "192.0.2.0/25", true),
            (AttackStatus::Mitigated, "192.0.2.128/25", false),
            (AttackStatus::Unmitigated, "192.0.2.128/25", true),
            (AttackStatus::Unmitigated, "192.0.3.0/24", false),
        ] {
            record.status = status;
            assert_eq!(record.may_concern_prefix(prefix.parse().unwrap()), expected);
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
        let record = AttackRecord::from_report(report, &Circumstances::default());
        assert_eq!(record.progress.outcome.traffic.unwrap().passed_pps, 600_000);
    }
}
