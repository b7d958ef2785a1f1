//! When one server enforced each rule, according to its events.

use flooddrop_core::{Action, PacketHeader, RuleId};
use foldhash::HashMap;

use crate::interval::IntervalSet;
use crate::record::{AgentRecord, Change, RuleDefinition, RuleRecord};

/// One uninterrupted enforcement of a rule. `end_s` is infinite while it lasts.
struct Enforcement {
    definition: RuleDefinition,
    start_s: f64,
    end_s: f64,
}

#[derive(Default)]
pub(crate) struct EnforcementHistory {
    enforcements: Vec<Enforcement>,
    /// The index in `enforcements` of each rule that is enforced now.
    current_indexes: HashMap<RuleId, usize>,
}

impl EnforcementHistory {
    pub(crate) fn apply_record(&mut self, time_s: f64, record: &AgentRecord) {
        match record {
            AgentRecord::Start => self.replace_rules(time_s, &[]),
            AgentRecord::Event { change, .. } => match change {
                Change::Upsert(rule) => self.upsert_rule(time_s, rule),
                Change::End { id, .. } => self.end_rule(time_s, *id),
                Change::Snapshot { rules, .. } => self.replace_rules(time_s, rules),
                _ => {}
            },
            _ => {}
        }
    }

    fn replace_rules(&mut self, time_s: f64, rules: &[RuleRecord]) {
        for (_, index) in self.current_indexes.drain() {
            self.enforcements[index].end_s = time_s;
        }
        for rule in rules {
            self.upsert_rule(time_s, rule);
        }
    }

    fn upsert_rule(&mut self, time_s: f64, rule: &RuleRecord) {
        let definition = rule.definition.as_deref().filter(|_| rule.is_enforced);
        let current = self.current_indexes.get(&rule.id);
        if definition == current.map(|index| &self.enforcements[*index].definition) {
            return;
        }
        self.end_rule(time_s, rule.id);
        if let Some(definition) = definition {
            (self.current_indexes).insert(rule.id, self.enforcements.len());
            self.enforcements.push(Enforcement {
                definition: definition.clone(),
                start_s: time_s,
                end_s: f64::INFINITY,
            });
        }
    }

    fn end_rule(&mut self, time_s: f64, id: RuleId) {
        if let Some(index) = self.current_indexes.remove(&id) {
            self.enforcements[index].end_s = time_s;
        }
    }

    /// Returns the times at which a rule with a selected definition was enforced.
    pub(crate) fn collect_times(
        &self,
        is_selected: impl Fn(&RuleDefinition) -> bool,
    ) -> IntervalSet {
        (self.enforcements.iter())
            .filter(|entry| is_selected(&entry.definition))
            .map(|entry| entry.start_s..entry.end_s)
            .collect()
    }

    /// Returns the times at which a drop rule applied to `header`.
    pub(crate) fn collect_drop_times(&self, header: &PacketHeader) -> IntervalSet {
        let collect_action_times =
            |action| self.collect_times(|rule| rule.action == action && rule.applies_to(header));
        let times = collect_action_times(Action::Drop);
        if times.is_empty() {
            return times;
        }
        times.subtract(&collect_action_times(Action::Allow))
    }
}
