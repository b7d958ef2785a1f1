//! Scores synthetic records whose figures are known, and records with one planted violation.

mod breakdown;
mod figures;
mod reduced;
mod verdicts;
mod violations;

use flooddrop_core::{Action, Origin, Revision, RuleId, SiteId};

use super::score_run;
use crate::file::Scenario;
use crate::record::{
    AgentRecord, Change, EndReason, HostRecord, RuleDefinition, RuleRecord, RuleSetDigest, Timed,
};
use crate::report::{Promise, Report};

/// Nodes 0 and 1 are the attacked site. A quarter of the web flow goes to the victim, and 4% of it
/// are SYNs.
const SCENARIO: &str = r#"
duration_s = 30
fleet = { sites = 2, servers_per_site = 2, log_replicas = 3 }
policy = { protected_prefixes = ["198.18.0.0/15"], rule_limit = 3 }
allow = [{ src_addr = "192.0.2.0/24" }]
churn = { ttl_s = 10 }

[[flow]]
name = "web"
kind = "legitimate"
pps_per_server = 1e6
fields = { dst_addr = "198.18.0.0/30", protocol = "tcp", tcp_flags = { choice = ["A", "S"], weights = [96, 4] } }

[[flow]]
name = "syn"
kind = "flood"
pps = 10e6
sites = [0]
start_s = 10
fields = { dst_addr = "198.18.0.1", protocol = "tcp", tcp_flags = "S", length = 40, ttl = "1-200" }
"#;

const EXACT_MATCH: &str = "dst_addr=198.18.0.1 tcp_flags=S length=40";
const ALL_NODES: [usize; 4] = [0, 1, 2, 3];

fn build_rule(id: RuleId, version: u32, action: Action, matcher: &str) -> RuleRecord {
    let definition = RuleDefinition {
        action,
        matcher: matcher.parse().unwrap(),
    };
    let origin = if action == Action::Allow {
        Origin::Operator
    } else {
        Origin::Automatic
    };
    RuleRecord {
        id,
        version,
        origin,
        site: SiteId(0),
        is_update: false,
        content_digest: 0,
        is_enforced: true,
        digest: definition.compute_digest(),
        definition: Some(definition.into()),
    }
}

fn build_allow_rule() -> RuleRecord {
    build_rule(RuleId::Global(1), 1, Action::Allow, "src_addr=192.0.2.0/24")
}

fn build_upsert(id: RuleId, version: u32, matcher: &str) -> Change {
    Change::Upsert(build_rule(id, version, Action::Drop, matcher))
}

fn build_expiry(id: RuleId) -> Change {
    Change::End {
        id,
        reason: EndReason::Expire,
    }
}

fn build_snapshot(rules: Vec<RuleRecord>) -> Change {
    let mut digest = RuleSetDigest::default();
    for rule in &rules {
        digest.add_rule(rule);
    }
    Change::Snapshot { rules, digest }
}

struct Records {
    scenario: Scenario,
    agents: Vec<Vec<Timed<AgentRecord>>>,
    host: Vec<Timed<HostRecord>>,
}

impl Records {
    /// Every server has the allowlist, at revision 1. `extra_text` continues the flood's table.
    fn new(extra_text: &str) -> Self {
        let mut records = Self {
            scenario: Scenario::parse_text(&format!("{SCENARIO}{extra_text}")).unwrap(),
            agents: vec![vec![(-2.0, AgentRecord::Start)]; ALL_NODES.len()],
            host: vec![(35.0, HostRecord::End)],
        };
        records.add_event(
            &ALL_NODES,
            -1.0,
            Some(1),
            &build_snapshot(vec![build_allow_rule()]),
        );
        records
    }

    /// The attacked site drops the flood after 100 and 200 ms, and the fleet after 500 ms with the
    /// rule `g2` of revision 2.
    fn with_mitigation(extra_text: &str, matcher: &str) -> Self {
        let mut records = Self::new(extra_text);
        records.add_event(
            &[0],
            10.1,
            None,
            &build_upsert(RuleId::Local(1), 1, matcher),
        );
        records.add_event(
            &[1],
            10.2,
            None,
            &build_upsert(RuleId::Local(1), 1, matcher),
        );
        records.add_event(
            &[0, 1, 2],
            10.4,
            Some(2),
            &build_upsert(RuleId::Global(2), 1, matcher),
        );
        records.add_event(
            &[3],
            10.5,
            Some(2),
            &build_upsert(RuleId::Global(2), 1, matcher),
        );
        records
    }

    fn add_event(&mut self, nodes: &[usize], time_s: f64, revision: Option<u64>, change: &Change) {
        for &node in nodes {
            self.agents[node].push((
                time_s,
                AgentRecord::Event {
                    revision: revision.map(Revision),
                    change: change.clone(),
                },
            ));
        }
    }

    fn score_records(&self) -> Report {
        score_run(&self.scenario, &self.host, &|node| {
            Ok(self.agents[node].clone())
        })
        .unwrap()
    }

    /// Asserts that `promise`, and no other, is broken.
    #[track_caller]
    fn assert_violation(&self, promise: Promise, expected_evidence: &str) {
        let violations = self.score_records().violations;
        assert!(
            violations
                .iter()
                .all(|violation| violation.promise == promise),
            "{violations:#?}"
        );
        assert!(
            violations
                .iter()
                .any(|violation| violation.evidence.contains(expected_evidence)),
            "{violations:#?}"
        );
    }
}
