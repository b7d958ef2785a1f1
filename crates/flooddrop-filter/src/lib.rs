//! The packet filter: allowlist first, then drop and rate-limit rules.
//!
//! A [`Filter`] holds the rules. Each packet thread classifies through its own [`Worker`].
//! docs/filter.md describes the semantics and the data structures.

#![expect(
    clippy::inline_always,
    reason = "only inlined code is compiled for the instruction set selected at run time"
)]
#![expect(
    clippy::needless_bitwise_bool,
    reason = "a lazy operator on packet data compiles to an unpredictable branch"
)]

mod address_set;
mod chunk;
mod classifier;
mod counters;
mod cow_vec;
mod data_plane;
mod deferred;
pub mod export;
mod hot_rules;
mod index;
mod pattern;
mod publisher;
mod rank;
mod rate_limit;
mod rebuild;
mod rule_state;
mod sampler;
mod search;
mod simd;
mod slot_array;
mod slot_map;
mod snapshot;
mod source_limit;
mod store;
pub mod tap;
mod tunnel_fragments;
mod verdict_writer;
mod worker;
mod writer;

use std::borrow::Borrow;
use std::sync::Arc;

use arc_swap::ArcSwap;
use flooddrop_core::source_set::SourceSet;
use flooddrop_core::{Action, FilterChange, Mode, PacketHeader, Rule, RuleId, Sample, Verdict};
use parking_lot::Mutex;

pub use counters::{Counter, Totals};
use counters::{Counters, ShardWriter};
pub use data_plane::{Attachment, DataPlane, DataPlaneStatus, LossCounter};
use deferred::NO_PAYLOADS;
use rate_limit::RateLimiters;
pub use rule_state::RuleState;
pub use simd::InstructionSet;
use snapshot::{Snapshot, SourceLimits};
use store::{CompiledRule, Slot};
pub use worker::{Worker, WorkerConfig};
pub use writer::Replacement;
use writer::Writer;

/// The rule that decides a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleMatch {
    /// The rule. Among matching rules of equal precedence, it may be any.
    pub id: RuleId,
    /// The rule's action, as enforced: a rate limit is at most 2 Gpps, or 100 Mpps per source.
    pub action: Action,
    /// Whether the rule or the destination is in observe mode.
    pub is_observed: bool,
}

impl RuleMatch {
    /// Returns the verdict without regard to rates: a rate limit or a challenge passes.
    pub fn get_verdict(self) -> Verdict {
        if self.action == Action::Drop && !self.is_observed {
            Verdict::Drop
        } else {
            Verdict::Pass
        }
    }
}

#[derive(Default)]
struct SharedState {
    published: ArcSwap<Snapshot>,
    writer: Mutex<Writer>,
    rate_limiters: RateLimiters,
    counters: Counters,
    /// The shard of [`Filter::classify_samples`], created by its first call.
    sample_counters: Mutex<Option<ShardWriter>>,
}

/// A shared handle to a rule set and its counters. Classification never waits for a concurrent
/// [`Filter::apply`].
#[derive(Clone, Default)]
pub struct Filter(Arc<SharedState>);

impl Filter {
    /// Creates a filter with no rules, in enforce mode.
    pub fn new() -> Self {
        Self::default()
    }

    /// Applies `changes` atomically. Every batch that a worker starts afterwards sees them. Each
    /// rule is compiled as it is read, and no reference to it is kept.
    pub fn apply(&self, changes: impl IntoIterator<Item = impl Borrow<FilterChange>>) {
        self.0
            .writer
            .lock()
            .apply_changes(changes.into_iter(), &self.0);
    }

    /// Returns a copy of the rules in `retained_ids`, with `changes` applied. Other calls wait only
    /// for the copying, and an unchanged rule shares its memory and its counter with the copy.
    pub fn prepare_replacement(
        &self,
        retained_ids: impl IntoIterator<Item = RuleId>,
        changes: impl IntoIterator<Item = impl Borrow<FilterChange>>,
    ) -> Replacement {
        let mut replacement = self.start_replacement();
        let removed_ids = replacement.list_other_ids(retained_ids.into_iter());
        replacement.apply_changes(removed_ids, changes.into_iter(), &self.0);
        replacement
    }

    /// Like [`Self::prepare_replacement`], but retains every rule.
    pub fn prepare_changes(
        &self,
        changes: impl IntoIterator<Item = impl Borrow<FilterChange>>,
    ) -> Replacement {
        let mut replacement = self.start_replacement();
        replacement.apply_changes(Vec::new(), changes.into_iter(), &self.0);
        replacement
    }

    fn start_replacement(&self) -> Replacement {
        let mut writer = self.0.writer.lock();
        writer.start_replacement(&self.0.published.load())
    }

    /// Atomically replaces all rules and modes with `replacement`, which this filter must have
    /// prepared, and applies `changes`. Other changes since the preparation are discarded.
    pub fn commit_replacement(
        &self,
        replacement: Replacement,
        changes: impl IntoIterator<Item = impl Borrow<FilterChange>>,
    ) {
        self.0
            .writer
            .lock()
            .publish_changes(Some(replacement), changes.into_iter(), &self.0);
    }

    /// Returns whether the filter has a rule with the ID, match and action of `rule`, and does not
    /// only observe it.
    pub fn enforces_rule(&self, rule: &Rule) -> bool {
        let writer = self.0.writer.lock();
        let snapshot = self.0.published.load();
        writer.slots.find_slot(rule.id).is_some_and(|slot| {
            let compiled = snapshot.rules.get_rule(slot);
            compiled == CompiledRule::new(rule, false, compiled.generation)
        })
    }

    /// Returns the set called `name`.
    pub fn find_source_set(&self, name: &str) -> Option<Arc<SourceSet>> {
        self.0.published.load().source_sets.get(name).cloned()
    }

    /// Returns the rule that decides `header`, without sampling or counting. No condition on the
    /// payload matches.
    pub fn find_rule(&self, header: &PacketHeader) -> Option<RuleMatch> {
        self.find_packet_rule(header, &[])
    }

    /// Like [`Self::find_rule`], for a packet whose transport payload starts with `payload`.
    pub fn find_packet_rule(&self, header: &PacketHeader, payload: &[u8]) -> Option<RuleMatch> {
        let snapshot = self.0.published.load();
        Some(snapshot.describe_match(snapshot.find_slot(header, payload)?, header))
    }

    /// Classifies `headers` against one state of the rules, without sampling or counting. No
    /// condition on the payload matches.
    pub fn classify(&self, headers: &[PacketHeader]) -> Vec<Verdict> {
        self.classify_packets(headers, NO_PAYLOADS)
    }

    /// Like [`Self::classify`]. `get_payload` returns the start of the transport payload at an index.
    pub fn classify_packets<'a>(
        &self,
        headers: &[PacketHeader],
        get_payload: &'a dyn Fn(usize) -> &'a [u8],
    ) -> Vec<Verdict> {
        let snapshot = self.0.published.load();
        let mut verdicts = Vec::with_capacity(headers.len());
        snapshot.find_slots(headers, get_payload, SourceLimits::Decide, |index, slot| {
            let rule = slot.map(|slot| snapshot.describe_match(slot, &headers[index]));
            verdicts.push(rule.map_or(Verdict::Pass, RuleMatch::get_verdict));
        });
        verdicts
    }

    /// Classifies a header that stands for `weight` packets, on which the caller enforces the
    /// verdict. Returns `None` for an allowlisted header.
    pub fn classify_sample(&self, header: &PacketHeader, weight: u32) -> Option<Sample> {
        let mut sample = None;
        self.count_samples(&[*header], &[weight], Mode::Enforce, |found| {
            sample = Some(found);
        });
        sample
    }

    /// Counts each of the `headers` that an exporter sampled as one of `weights` packets. Nothing
    /// has dropped those packets, so their rules count as observed. Calls `consume`, which must not
    /// use this filter, with each sample that is not allowlisted.
    ///
    /// # Panics
    ///
    /// If `weights` is shorter than `headers`.
    pub fn classify_samples(
        &self,
        headers: &[PacketHeader],
        weights: &[u32],
        consume: impl FnMut(Sample),
    ) {
        self.count_samples(headers, weights, Mode::Observe, consume);
    }

    fn count_samples(
        &self,
        headers: &[PacketHeader],
        weights: &[u32],
        mode: Mode,
        mut consume: impl FnMut(Sample),
    ) {
        // Locked first, so that the shard never sees an older snapshot after a newer one.
        let mut counters = self.0.sample_counters.lock();
        let counters = counters.get_or_insert_with(|| self.0.counters.create_writer());
        let (snapshot, mut totals) = (self.0.published.load(), Totals::default());
        // Samples do not show the rate of one source, so no limit per source decides them.
        snapshot.find_slots(headers, NO_PAYLOADS, SourceLimits::Admit, |index, slot| {
            let (header, weight) = (&headers[index], weights[index]);
            let increment = Counter::from_packets(weight, 1, header.length.into());
            let rule = slot.map(|slot| {
                counters.add_to_rule(slot, snapshot.rules.get_row(slot).generation, increment);
                let mut rule = snapshot.describe_match(slot, header);
                rule.is_observed |= mode == Mode::Observe;
                rule
            });
            let verdict = rule.map_or(Verdict::Pass, RuleMatch::get_verdict);
            let is_allowed = rule.is_some_and(|rule| rule.action == Action::Allow);
            let is_observed = rule.is_some_and(|rule| rule.is_observed);
            totals.add_packets(increment, is_allowed, is_observed, verdict);
            worker::build_sample(header, weight, rule, verdict)
                .into_iter()
                .for_each(&mut consume);
        });
        counters.add_totals(&totals);
    }

    /// Returns the traffic that the live rule `id` has decided, over all its versions.
    pub fn get_rule_counter(&self, id: RuleId) -> Option<Counter> {
        self.sum_row_counters(id, |slot, generation| {
            self.0.counters.sum_rule_counter(slot, generation)
        })
    }

    /// Sums `get_counter` over the slot and the generation of each [`export::Row`] of the live rule `id`.
    pub fn sum_row_counters(
        &self,
        id: RuleId,
        get_counter: impl Fn(Slot, u32) -> Counter,
    ) -> Option<Counter> {
        let (slots, generation) = {
            let (writer, snapshot) = (self.0.writer.lock(), self.0.published.load());
            let slot = writer.slots.find_slot(id)?;
            (
                writer.slots.iter_rule_slots(slot),
                snapshot.rules.get_row(slot).generation,
            )
        };
        Some(slots.map(|slot| get_counter(slot, generation)).sum())
    }

    /// Returns the totals over all workers.
    pub fn get_totals(&self) -> Totals {
        self.0.counters.sum_totals()
    }

    /// Creates the classifier and sampler for one packet thread.
    pub fn create_worker(&self, config: WorkerConfig) -> Worker {
        Worker::new(self.clone(), config)
    }
}
