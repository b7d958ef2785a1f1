//! A linear scan by `Match::matches_packet`, and random inputs for it. The kernel's filter is tested with it too.

mod generator;
mod payloads;

use std::collections::BTreeMap;
use std::sync::Arc;

use flooddrop_core::source_set::SourceSets;
use flooddrop_core::{
    Action, Family, FilterChange, Match, Mode, Origin, PacketHeader, PacketView, Prefix, Rule,
    RuleId, Verdict, protocol,
};
use flooddrop_filter::RuleMatch;
use rand::RngExt;

pub(crate) use generator::Generator;
pub(crate) use payloads::count_payload_tables;

pub(crate) fn build_upsert(id: u64, matcher: Match, action: Action, observe: bool) -> FilterChange {
    let rule = Rule::new(RuleId::Global(id), Origin::Operator, action, matcher);
    FilterChange::Upsert {
        rule: Arc::new(rule),
        observe,
    }
}

pub(crate) fn parse_upsert(id: u64, matcher: &str, action: Action) -> FilterChange {
    build_upsert(id, matcher.parse().unwrap(), action, false)
}

/// Returns a 100-byte UDP packet to 192.0.2.1.
pub(crate) fn build_header(dst_port: u16) -> PacketHeader {
    PacketHeader {
        dst_port,
        length: 100,
        ..PacketHeader::new([192, 0, 2, 1].into(), protocol::UDP)
    }
}

#[derive(Default)]
pub(crate) struct ReferenceFilter {
    pub(crate) rules: BTreeMap<RuleId, (Arc<Rule>, bool)>,
    pub(crate) tunnel_sources: Vec<Prefix>,
    pub(crate) sets: SourceSets,
    default_mode: Mode,
    prefix_modes: Vec<(Prefix, Mode)>,
}

impl ReferenceFilter {
    pub(crate) fn apply_changes(&mut self, changes: &[FilterChange]) {
        for change in changes.iter().cloned() {
            match change {
                FilterChange::Upsert { rule, observe } => {
                    self.rules.insert(rule.id, (rule, observe));
                }
                FilterChange::Remove(id) => drop(self.rules.remove(&id)),
                FilterChange::SetTunnelSources(prefixes) => self.tunnel_sources = prefixes,
                FilterChange::ReplaceSet(name, Some(set)) => drop(self.sets.insert(name, set)),
                FilterChange::ReplaceSet(name, None) => drop(self.sets.remove(&name)),
                FilterChange::ReplaceAllSets(sets) => self.sets = sets,
                FilterChange::Clear => self.rules.clear(),
                FilterChange::SetProtectedPrefixes(_) => {}
                FilterChange::SetModes { default, prefixes } => {
                    (self.default_mode, self.prefix_modes) = (default, prefixes);
                }
            }
        }
    }

    /// Returns the matching rules of the highest precedence. Observed rules are all equal, and a
    /// challenge decides only if no rate limit matches.
    pub(crate) fn find_deciding_rules(&self, header: &PacketHeader) -> Vec<RuleMatch> {
        self.find_packet_rules(&PacketView::new(header, &[]).with_sets(&self.sets))
    }

    /// Like [`Self::find_deciding_rules`], for a packet with a payload.
    pub(crate) fn find_packet_rules(&self, packet: &PacketView<'_>) -> Vec<RuleMatch> {
        let header = packet.header();
        let mode = self
            .prefix_modes
            .iter()
            .filter(|(prefix, _)| prefix.contains(header.family(), header.dst_addr))
            .max_by_key(|(prefix, _)| prefix.length())
            .map_or(self.default_mode, |(_, mode)| *mode);
        let mut found: Vec<_> = self
            .rules
            .values()
            .filter(|(rule, _)| match rule.action {
                Action::Allow => rule.matcher.allows(header),
                // The generator's limits refuse either every packet or none.
                Action::SourceRateLimit { pps: 1.. } => false,
                _ => rule.matcher.matches_packet(packet),
            })
            .map(|(rule, observe)| RuleMatch {
                id: rule.id,
                action: rule.action,
                is_observed: rule.action != Action::Allow && (*observe || mode == Mode::Observe),
            })
            .collect();
        let get_precedence = |rule: &RuleMatch| {
            let order = (
                rule.action > Action::Drop,
                !rule.action.is_per_source(),
                rule.action,
            );
            (rule.is_observed, (!rule.is_observed).then_some(order))
        };
        let best = found.iter().map(get_precedence).min();
        found.retain(|rule| Some(get_precedence(rule)) == best);
        found
    }

    pub(crate) fn get_verdict(&self, header: &PacketHeader) -> Verdict {
        get_verdict(&self.find_deciding_rules(header))
    }

    /// Returns `count` headers around at most `rule_count` of the rules.
    pub(crate) fn generate_headers(
        &self,
        generator: &mut Generator,
        rule_count: usize,
        count: usize,
    ) -> Vec<PacketHeader> {
        let absent = generator.generate_match();
        let live = self.rules.values().map(|(rule, _)| &rule.matcher);
        let matchers: Vec<_> = live.take(rule_count).chain([&absent]).collect();
        (0..count)
            .map(|_| {
                let matcher = generator.select_value(&matchers);
                generator.generate_header(matcher)
            })
            .collect()
    }
}

pub(crate) fn get_verdict(deciding_rules: &[RuleMatch]) -> Verdict {
    deciding_rules
        .first()
        .map_or(Verdict::Pass, |rule| match rule.action {
            Action::SourceRateLimit { pps: 0 } if !rule.is_observed => Verdict::Drop,
            _ => rule.get_verdict(),
        })
}

/// Returns a batch of changes to rules with IDs below `id_count`.
pub(crate) fn generate_changes(generator: &mut Generator, id_count: u64) -> Vec<FilterChange> {
    let change_count = generator.select_value(&[1, 3, id_count / 8, id_count / 3, id_count]);
    let removal_probability = generator.select_value(&[0.0, 0.0, 0.5, 1.0]);
    let mut changes: Vec<_> = (0..change_count)
        .map(|_| {
            let id = generator.rng.random_range(0..id_count);
            if generator.rng.random_bool(removal_probability) {
                return FilterChange::Remove(RuleId::Global(id));
            }
            build_upsert(
                id,
                generator.generate_match(),
                generator.generate_action(),
                generator.rng.random_bool(0.1),
            )
        })
        .collect();
    match generator.rng.random_range(0..30) {
        0 => changes.insert(changes.len() / 2, FilterChange::Clear),
        1..4 => {
            let modes = [Mode::Enforce, Mode::Enforce, Mode::Observe];
            let prefixes = [Family::V4, Family::V6].repeat(generator.select_value(&[0, 1, 20]));
            let prefixes = prefixes
                .into_iter()
                .map(|family| {
                    (
                        generator.generate_prefix(family),
                        generator.select_value(&modes),
                    )
                })
                .collect();
            changes.push(FilterChange::SetModes {
                default: generator.select_value(&modes),
                prefixes,
            });
        }
        4 => generator.change_shape(),
        _ => {}
    }
    changes
}
