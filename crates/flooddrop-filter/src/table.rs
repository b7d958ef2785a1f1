//! Rules indexed by address prefix.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flooddrop_core::{Action, FilterChange, Mode, PacketHeader, Prefix, Rule, RuleId, Verdict};
use foldhash::HashMap;

use crate::{Counter, RuleMatch, Totals};

/// Whether the prefix is a destination, and the prefix.
type Scope = Option<(bool, Prefix)>;

struct Entry {
    rule: Arc<Rule>,
    observe: bool,
    counter: Counter,
    next_admission: Instant,
}

#[derive(Default)]
pub(crate) struct Table {
    entries: HashMap<RuleId, Entry>,
    buckets: HashMap<Scope, Vec<Arc<Rule>>>,
    scope_lengths: BTreeSet<(bool, u8)>,
    default_mode: Mode,
    prefix_modes: Vec<(Prefix, Mode)>,
    pub(crate) totals: Totals,
}

fn get_scope(rule: &Rule) -> Scope {
    [
        (false, rule.matcher.src_addr),
        (true, rule.matcher.dst_addr),
    ]
    .into_iter()
    .filter_map(|(is_destination, prefix)| Some((is_destination, prefix?)))
    .max_by_key(|(_, prefix)| prefix.length())
}

impl Table {
    pub(crate) fn apply(&mut self, change: &FilterChange) {
        match change {
            FilterChange::Upsert { rule, observe } => {
                let counter = self.remove_rule(rule.id).unwrap_or_default();
                let scope = get_scope(rule);
                self.scope_lengths.extend(
                    scope.map(|(is_destination, prefix)| (is_destination, prefix.length())),
                );
                self.buckets.entry(scope).or_default().push(rule.clone());
                let entry = Entry {
                    rule: rule.clone(),
                    observe: *observe,
                    counter,
                    next_admission: Instant::now(),
                };
                self.entries.insert(rule.id, entry);
            }
            FilterChange::Remove(id) => {
                self.remove_rule(*id);
            }
            FilterChange::Clear => {
                self.entries.clear();
                self.buckets.clear();
            }
            FilterChange::SetModes { default, prefixes } => {
                self.default_mode = *default;
                self.prefix_modes.clone_from(prefixes);
            }
        }
    }

    fn remove_rule(&mut self, id: RuleId) -> Option<Counter> {
        let entry = self.entries.remove(&id)?;
        let scope = get_scope(&entry.rule);
        let bucket = self.buckets.get_mut(&scope)?;
        bucket.retain(|rule| !Arc::ptr_eq(rule, &entry.rule));
        if bucket.is_empty() {
            self.buckets.remove(&scope);
        }
        Some(entry.counter)
    }

    pub(crate) fn find_rule(&self, header: &PacketHeader) -> Option<RuleMatch> {
        let scopes = self.scope_lengths.iter().map(|&(is_destination, length)| {
            let bits = if is_destination {
                header.dst_addr
            } else {
                header.src_addr
            };
            Some((is_destination, Prefix::new(header.family(), bits, length)))
        });
        scopes
            .chain([None])
            .filter_map(|scope| self.buckets.get(&scope))
            .flatten()
            .filter(|rule| rule.matcher.matches(header))
            .map(|rule| RuleMatch {
                id: rule.id,
                action: rule.action,
                is_observed: rule.action != Action::Allow
                    && (self.entries[&rule.id].observe || self.get_mode(header) == Mode::Observe),
            })
            .min_by_key(|found| (found.is_observed, found.action))
    }

    fn get_mode(&self, header: &PacketHeader) -> Mode {
        self.prefix_modes
            .iter()
            .filter(|(prefix, _)| prefix.contains(header.family(), header.dst_addr))
            .max_by_key(|(prefix, _)| prefix.length())
            .map_or(self.default_mode, |(_, mode)| *mode)
    }

    /// Returns whether `packet_count` more packets fit the rate limit `id`.
    pub(crate) fn admit_packets(
        &mut self,
        id: RuleId,
        pps: u64,
        packet_count: u32,
        now: Instant,
    ) -> bool {
        const BURST: Duration = Duration::from_millis(100);
        let Some(entry) = self
            .entries
            .get_mut(&id)
            .filter(|entry| pps > 0 && entry.next_admission < now + BURST)
        else {
            return false;
        };
        entry.next_admission = entry.next_admission.max(now)
            + Duration::from_secs_f64(f64::from(packet_count) / pps as f64);
        true
    }

    pub(crate) fn count_packet(
        &mut self,
        header: &PacketHeader,
        weight: u32,
        rule: Option<RuleMatch>,
        verdict: Verdict,
    ) {
        let add_packet = |counter: &mut Counter| {
            counter.packets += u64::from(weight);
            counter.bytes += u64::from(weight) * u64::from(header.length);
        };
        add_packet(if verdict == Verdict::Drop {
            &mut self.totals.dropped
        } else {
            &mut self.totals.passed
        });
        let Some(rule) = rule else { return };
        if let Some(entry) = self.entries.get_mut(&rule.id) {
            add_packet(&mut entry.counter);
        }
        if rule.action == Action::Allow {
            add_packet(&mut self.totals.allowed);
        } else if rule.is_observed {
            add_packet(&mut self.totals.observed);
        }
    }

    pub(crate) fn get_rule_counter(&self, id: RuleId) -> Option<Counter> {
        self.entries.get(&id).map(|entry| entry.counter)
    }
}
