//! Values for unit tests.

use flooddrop_core::{Action, Evidence, Origin, Rule, RuleId, SiteId};
use flooddrop_detect::AttackStatus;

use crate::attack_record::{AttackProgress, AttackRecord};
use crate::confinement::Confinement;
use crate::query::ReportTask;

pub(crate) fn build_rule(id: RuleId, match_text: &str) -> Rule {
    Rule::new(
        id,
        if id.is_local() {
            Origin::Automatic
        } else {
            Origin::Operator
        },
        Action::Drop,
        match_text.parse().unwrap(),
    )
}

pub(crate) fn build_report_task([since_unix_ms, until_unix_ms]: [u64; 2]) -> ReportTask {
    ReportTask {
        since_unix_ms,
        until_unix_ms,
        prefix: None,
        rule_id: None,
        confinement: Confinement::default(),
    }
}

pub(crate) fn build_attack_record(victim: &str) -> AttackRecord {
    let record = AttackRecord {
        site: SiteId(3),
        started_at_unix_ms: 1000,
        id: 0xab,
        victim: victim.parse().unwrap(),
        status: AttackStatus::Mitigated,
        duration_ms: 30_000,
        excess_pps: 2_000_000,
        peak_pps: 2_500_000,
        peak_bps: 800_000_000,
        evidence: Evidence::default(),
        matches: Vec::new(),
        progress: AttackProgress::default(),
    };
    record.with_activity(true)
}
