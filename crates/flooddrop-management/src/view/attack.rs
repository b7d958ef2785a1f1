//! The API's `ATTACK`.

use flooddrop_config::FleetDirectory;
use flooddrop_core::{Evidence, Match, Prefix, SiteId};
use flooddrop_detect::AttackStatus;
use serde::Serialize;

use crate::attack_record::AttackRecord;

#[derive(Serialize)]
pub(crate) struct AttackView<'a> {
    id: String,
    site: SiteId,
    #[serde(skip_serializing_if = "Option::is_none")]
    site_name: Option<&'a str>,
    victim: Prefix,
    active: bool,
    status: AttackStatus,
    status_reason: String,
    started_at_unix_ms: u64,
    ended_at_unix_ms: Option<u64>,
    duration_ms: u64,
    excess_pps: u64,
    peak_pps: u64,
    peak_bps: u64,
    passed_pps: Option<u64>,
    dropped_pps: Option<u64>,
    dropped_packets: Option<u64>,
    passed_packets: Option<u64>,
    observed_packets: Option<u64>,
    lost_packets: Option<u64>,
    shed_packets: Option<u64>,
    missing_evidence: &'a [String],
    suggested_match: Option<&'a Match>,
    matches: &'a [Match],
    evidence: &'a Evidence,
}

impl<'a> AttackView<'a> {
    pub(crate) fn with_site_name(record: &'a AttackRecord, directory: &'a FleetDirectory) -> Self {
        let site = directory.sites.iter().find(|site| site.id == record.site);
        Self {
            site_name: site.map(|site| site.name.as_str()),
            ..Self::from(record)
        }
    }
}

impl<'a> From<&'a AttackRecord> for AttackView<'a> {
    fn from(record: &'a AttackRecord) -> Self {
        let (outcome, totals) = (&record.progress.outcome, record.progress.totals);
        Self {
            id: record.format_id(),
            site: record.site,
            site_name: None,
            victim: record.victim,
            active: record.is_active(),
            status: record.status,
            started_at_unix_ms: record.started_at_unix_ms,
            ended_at_unix_ms: record.get_end_unix_ms(),
            duration_ms: record.duration_ms,
            excess_pps: record.excess_pps,
            peak_pps: record.peak_pps,
            peak_bps: record.peak_bps,
            status_reason: record.describe_status(),
            passed_pps: outcome.traffic.map(|traffic| traffic.passed_pps),
            dropped_pps: outcome.traffic.map(|traffic| traffic.dropped_pps),
            dropped_packets: outcome.traffic.map(|traffic| traffic.dropped_packets),
            passed_packets: totals.map(|totals| totals.passed_packets),
            observed_packets: totals.map(|totals| totals.observed_packets),
            lost_packets: totals.map(|totals| totals.lost_packets),
            shed_packets: totals.map(|totals| totals.get_shed_packets()),
            missing_evidence: &outcome.missing_evidence,
            suggested_match: outcome.suggested_match.as_ref(),
            matches: &record.matches,
            evidence: &record.evidence,
        }
    }
}
