//! Turns an agent's events into records.

use std::fs::File;
use std::io::Write;
use std::time::Duration;

use flooddrop_agent::{EnforcedRule, EventKind, EventSubscription, PolicyChange};

use crate::record::{
    AgentRecord, Change, Definition, EndReason, RecordWriter, RuleRecord, RuleSetDigest,
};
use crate::run::is_churn_rule;

pub(super) struct EventRecorder {
    pub(super) subscription: EventSubscription,
    pub(super) writer: RecordWriter<AgentRecord>,
    /// Receives each event in full, as a line of JSON.
    pub(super) json_file: Option<File>,
}

impl EventRecorder {
    /// Writes the pending events, after waiting up to `timeout` for the first.
    pub(super) fn record_events(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let events = self.subscription.receive(timeout)?;
        for event in &events {
            let record = AgentRecord::Event {
                revision: event.revision,
                change: convert_event(&event.kind),
            };
            self.writer
                .append_record(event.time_unix_ms as f64 / 1e3, &record)?;
        }
        if let Some(file) = &mut self.json_file {
            let mut lines = Vec::new();
            for event in &events {
                serde_json::to_writer(&mut lines, event)?;
                lines.push(b'\n');
            }
            file.write_all(&lines)?;
        }
        self.writer.flush_records()
    }
}

fn convert_rule(enforced: &EnforcedRule) -> RuleRecord {
    let rule = enforced.rule.decode();
    let is_churn = is_churn_rule(&rule);
    let definition = Definition {
        action: rule.action,
        matcher: rule.matcher,
    };
    RuleRecord {
        id: rule.id,
        version: rule.version,
        origin: rule.origin,
        is_enforced: !enforced.is_observed,
        digest: definition.compute_digest(),
        definition: (!is_churn).then(|| definition.into()),
    }
}

fn convert_event(kind: &EventKind) -> Change {
    match kind {
        EventKind::Create(rule) | EventKind::Update(rule) => Change::Upsert(convert_rule(rule)),
        EventKind::Withdraw(rule) => Change::End {
            id: rule.decode_id(),
            reason: EndReason::Withdraw,
        },
        EventKind::Expire(rule) => Change::End {
            id: rule.decode_id(),
            reason: EndReason::Expire,
        },
        EventKind::Merge { rule, merged_into } => Change::End {
            id: rule.decode_id(),
            reason: EndReason::Merge(*merged_into),
        },
        EventKind::Refuse { rule, .. } => Change::Refuse(rule.decode().origin),
        EventKind::Policy(change) => match &**change {
            PolicyChange::RuleMode(rule) => Change::Upsert(convert_rule(rule)),
            _ => Change::Other,
        },
        EventKind::Snapshot {
            rules: enforced_rules,
            ..
        } => {
            let (mut rules, mut digest) = (Vec::new(), RuleSetDigest::default());
            for rule in enforced_rules.iter().map(convert_rule) {
                if !rule.id.is_local() {
                    digest.add_rule(&rule);
                }
                if rule.definition.is_some() {
                    rules.push(rule);
                }
            }
            Change::Snapshot { rules, digest }
        }
    }
}
