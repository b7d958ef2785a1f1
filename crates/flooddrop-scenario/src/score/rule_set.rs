//! Applies one server's rules to a table of headers.
//!
//! The evaluation is incremental: each header counts the rules that match it, so a change costs
//! only the headers of the rule that changed, and a renewal or a churn rule costs nothing.

use flooddrop_core::{Action, Connection, Mode, RuleId};
use foldhash::{HashMap, HashSet};

use super::effect::{Coverage, Fractions};
use super::population::HeaderTable;
use crate::file::Scenario;
use crate::record::{AgentRecord, Change, RuleDefinition, RuleRecord};
use crate::topology::get_site_id;

/// A part of a slice has few headers, so a smaller difference from the whole slice is taken as noise.
const MIN_PART_DIFFERENCE: f64 = 0.05;

/// The number of definitions with each action that apply to one header.
#[derive(Clone, Copy, Default)]
struct MatchCounts {
    allow: i32,
    drop: i32,
    challenge: i32,
}

/// The number of one population's headers with each outcome.
#[derive(Clone, Copy, Default)]
struct EffectCounts {
    dropped: i32,
    dropped_established: i32,
    challenged: i32,
}

impl EffectCounts {
    fn add_headers(&mut self, matches: MatchCounts, connection: Connection, count: i32) {
        if matches.allow == 0 && matches.drop > 0 {
            self.dropped += count;
            self.dropped_established += count * i32::from(connection == Connection::Established);
        } else if matches.allow == 0 && matches.challenge > 0 {
            self.challenged += count;
        }
    }
}

/// The rules that one server enforces.
pub(super) struct ReplayedRuleSet<'a> {
    pub(super) scenario: &'a Scenario,
    site: usize,
    table: &'a HeaderTable,
    rules: HashMap<RuleId, &'a RuleDefinition>,
    /// The number of rules with each definition. A local rule and its global copy share one.
    pub(super) reference_counts: HashMap<&'a RuleDefinition, i32>,
    /// By header. Empty until the first rule.
    match_counts: Vec<MatchCounts>,
    /// By population.
    effect_counts: HashMap<usize, EffectCounts>,
    pub(super) has_changed: bool,
}

impl<'a> ReplayedRuleSet<'a> {
    pub(super) fn new(scenario: &'a Scenario, site: usize, table: &'a HeaderTable) -> Self {
        Self {
            scenario,
            site,
            table,
            rules: HashMap::default(),
            reference_counts: HashMap::default(),
            match_counts: Vec::new(),
            effect_counts: HashMap::default(),
            has_changed: false,
        }
    }

    /// A header whose destination the policy only observes counts as allowed.
    fn initialize_match_counts(&mut self) {
        self.match_counts = vec![MatchCounts::default(); self.table.headers.len()];
        let (policy, site) = (&self.scenario.policy, get_site_id(self.site));
        if policy.resolve_site(site).mode == Mode::Observe
            || policy
                .prefix_overrides
                .iter()
                .any(|entry| entry.mode.is_some())
        {
            for (counts, (header, _)) in self.match_counts.iter_mut().zip(&self.table.headers) {
                let mode = policy
                    .resolve_destination(site, &header.destination().into())
                    .mode;
                counts.allow = (mode == Mode::Observe).into();
            }
        }
    }

    pub(super) fn apply_record(&mut self, record: &'a AgentRecord) {
        match record {
            AgentRecord::Start => self.replace_rules(&[]),
            AgentRecord::Event { change, .. } => match change {
                Change::Upsert(rule) => self.upsert_rule(rule),
                Change::End { id, .. } => self.set_definition(*id, None),
                Change::Snapshot { rules, .. } => self.replace_rules(rules),
                _ => {}
            },
            _ => {}
        }
    }

    fn replace_rules(&mut self, rules: &'a [RuleRecord]) {
        let previous_rules = std::mem::take(&mut self.rules);
        for rule in rules {
            self.upsert_rule(rule);
        }
        for definition in previous_rules.into_values() {
            self.add_references(definition, -1);
        }
    }

    fn upsert_rule(&mut self, rule: &'a RuleRecord) {
        self.set_definition(
            rule.id,
            rule.definition.as_deref().filter(|_| rule.is_enforced),
        );
    }

    fn set_definition(&mut self, id: RuleId, definition: Option<&'a RuleDefinition>) {
        let previous = self.rules.remove(&id);
        if let Some(definition) = definition {
            self.rules.insert(id, definition);
            self.add_references(definition, 1);
        }
        if let Some(previous) = previous {
            self.add_references(previous, -1);
        }
    }

    pub(super) fn add_references(&mut self, definition: &'a RuleDefinition, delta: i32) {
        let previous_count = self.reference_counts.remove(definition).unwrap_or(0);
        if previous_count + delta > 0 {
            self.reference_counts
                .insert(definition, previous_count + delta);
            if previous_count > 0 {
                return;
            }
        }
        self.has_changed = true;
        if self.match_counts.is_empty() {
            self.initialize_match_counts();
        }
        for &index in self.table.find_matching_headers(definition).iter() {
            let (header, population_index) = &self.table.headers[index];
            let matches = &mut self.match_counts[index];
            let effects = self.effect_counts.entry(*population_index).or_default();
            effects.add_headers(*matches, header.connection(), -self.table.weights[index]);
            match definition.action {
                Action::Allow => matches.allow += delta,
                Action::Drop => matches.drop += delta,
                Action::Challenge => matches.challenge += delta,
                Action::RateLimit { .. } | Action::SourceRateLimit { .. } => {}
            }
            effects.add_headers(*matches, header.connection(), self.table.weights[index]);
        }
    }

    /// Returns the dropped and the challenged fraction in the selected parts of a slice's table.
    pub(super) fn measure_slice(&self, is_selected: impl Fn(usize) -> bool) -> [f64; 2] {
        let measure_parts = |is_selected: &dyn Fn(usize) -> bool| {
            let header_count = self
                .table
                .headers
                .iter()
                .filter(|entry| is_selected(entry.1))
                .count();
            let parts = self
                .effect_counts
                .iter()
                .filter(|entry| is_selected(*entry.0));
            let totals = parts.fold([0, 0], |sums, (_, counts)| {
                [sums[0] + counts.dropped, sums[1] + counts.challenged]
            });
            totals.map(|count| f64::from(count) / header_count as f64)
        };
        let (whole, selected) = (measure_parts(&|_| true), measure_parts(&is_selected));
        if (whole[0] - selected[0]).abs() > MIN_PART_DIFFERENCE {
            selected
        } else {
            whole
        }
    }

    /// `header_counts` is by population.
    pub(super) fn compute_coverage(&self, header_counts: &[usize]) -> Coverage {
        let convert_to_fractions =
            |counts: &HashMap<usize, EffectCounts>, get_count: fn(&EffectCounts) -> i32| {
                let fractions = counts.iter().map(|(&index, counts)| {
                    (
                        index,
                        f64::from(get_count(counts)) / header_counts[index] as f64,
                    )
                });
                let mut fractions: Fractions = fractions.filter(|entry| entry.1 > 0.0).collect();
                fractions.sort_by_key(|entry| entry.0);
                fractions
            };
        let definitions = || self.reference_counts.keys();
        let mut limits: Vec<_> = definitions()
            .filter_map(|&definition| match definition.action {
                Action::RateLimit { pps } => Some((pps, definition)),
                _ => None,
            })
            .collect();
        limits.sort_unstable_by_key(|&(pps, definition)| (pps, &definition.matcher));
        // A packet that several rate limits match counts toward the lowest.
        let mut limited_headers = HashSet::default();
        let evaluate_limit = |(pps, definition)| {
            let mut counts: HashMap<_, EffectCounts> = HashMap::default();
            for &index in self.table.find_matching_headers(definition).iter() {
                if matches!(
                    self.match_counts[index],
                    MatchCounts {
                        allow: 0,
                        drop: 0,
                        ..
                    }
                ) && limited_headers.insert(index)
                {
                    counts
                        .entry(self.table.headers[index].1)
                        .or_default()
                        .dropped += self.table.weights[index];
                }
            }
            (
                pps as f64,
                convert_to_fractions(&counts, |counts| counts.dropped),
            )
        };
        let has_rules = definitions().any(|definition| definition.action != Action::Allow);
        let is_missing = |matcher: &flooddrop_core::Match| {
            has_rules
                && !self.reference_counts.contains_key(&RuleDefinition {
                    action: Action::Allow,
                    matcher: matcher.clone(),
                })
        };
        Coverage {
            dropped: convert_to_fractions(&self.effect_counts, |counts| counts.dropped),
            challenged: convert_to_fractions(&self.effect_counts, |counts| counts.challenged),
            dropped_established: convert_to_fractions(&self.effect_counts, |counts| {
                counts.dropped_established
            }),
            has_rules,
            rate_limits: limits.into_iter().map(evaluate_limit).collect(),
            missing_allow_entry: self.scenario.allowlist.iter().position(is_missing),
        }
    }
}
