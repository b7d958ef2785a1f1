//! Compiled rules, in copy-on-write chunks that snapshots share.

use std::sync::Arc;

use flooddrop_core::{Action, Rule, RuleId};

use crate::pattern::{PackedPattern, Pattern};

/// A change copies one chunk: 2 kB.
const CHUNK_LENGTH: usize = 16;

/// The index of a rule in the store. It is the same for all versions of the rule.
pub(crate) type Slot = u32;

/// The precedence of a rule: of the rules that match, one with the lowest rank decides.
pub(crate) type Rank = u32;

pub(crate) const ALLOW_RANK: Rank = 0;
pub(crate) const DROP_RANK: Rank = 1;
/// The rank of an observed drop rule. Enforced rate limits rank below it, by rate.
pub(crate) const OBSERVED_RANK: Rank = Rank::MAX - 2;

/// Two cache lines. Matching and counting a typical IPv4 drop rule reads only the first.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C, align(64))]
pub(crate) struct CompiledRule {
    pub(crate) rank: Rank,
    /// Distinguishes the rules that have occupied one slot, for the counters.
    pub(crate) generation: u32,
    pub(crate) pattern: PackedPattern,
    pub(crate) id: RuleId,
    rate_limit_pps: u64,
}

impl CompiledRule {
    pub(crate) fn new(rule: &Rule, observe: bool, generation: u32) -> Self {
        let rank = match (rule.action, observe) {
            (Action::Allow, _) => ALLOW_RANK,
            (Action::Drop, false) => DROP_RANK,
            (Action::RateLimit { pps }, false) => Rank::try_from(pps)
                .unwrap_or(Rank::MAX)
                .saturating_add(DROP_RANK + 1)
                .min(OBSERVED_RANK - 1),
            (Action::Drop, true) => OBSERVED_RANK,
            (Action::RateLimit { .. }, true) => OBSERVED_RANK + 1,
        };
        Self {
            pattern: PackedPattern::new(&Pattern::compile(&rule.matcher)),
            rank,
            generation,
            id: rule.id,
            rate_limit_pps: match rule.action {
                Action::RateLimit { pps } => pps,
                Action::Allow | Action::Drop => 0,
            },
        }
    }

    #[inline]
    pub(crate) fn get_action(&self) -> Action {
        match self.rank {
            ALLOW_RANK => Action::Allow,
            DROP_RANK | OBSERVED_RANK => Action::Drop,
            _ => Action::RateLimit {
                pps: self.rate_limit_pps,
            },
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct RuleStore {
    chunks: Vec<Arc<[CompiledRule; CHUNK_LENGTH]>>,
    dirty_chunk_indices: Vec<usize>,
}

/// Read access to a [`RuleStore`]. Unlike a reference to the store, a loop keeps it in registers.
#[derive(Clone, Copy)]
pub(crate) struct Rules<'a>(&'a [Arc<[CompiledRule; CHUNK_LENGTH]>]);

impl<'a> Rules<'a> {
    #[inline]
    pub(crate) fn get_rule(self, slot: Slot) -> &'a CompiledRule {
        &self.0[slot as usize / CHUNK_LENGTH][slot as usize % CHUNK_LENGTH]
    }
}

impl RuleStore {
    #[inline]
    pub(crate) fn get_rules(&self) -> Rules<'_> {
        Rules(&self.chunks)
    }

    #[inline]
    pub(crate) fn get_rule(&self, slot: Slot) -> &CompiledRule {
        self.get_rules().get_rule(slot)
    }

    pub(crate) fn get_pattern(&self, slot: Slot) -> Pattern {
        self.get_rule(slot).pattern.unpack()
    }

    /// Writes `rule` to `slot`, which is at most one above the highest slot written so far.
    pub(crate) fn set_rule(&mut self, slot: Slot, rule: &CompiledRule) {
        let chunk_index = slot as usize / CHUNK_LENGTH;
        if chunk_index == self.chunks.len() {
            self.chunks.push(Arc::new([*rule; CHUNK_LENGTH]));
        }
        Arc::make_mut(&mut self.chunks[chunk_index])[slot as usize % CHUNK_LENGTH] = *rule;
        if self.dirty_chunk_indices.last() != Some(&chunk_index) {
            self.dirty_chunk_indices.push(chunk_index);
        }
    }

    pub(crate) fn mark_clean(&mut self) {
        self.dirty_chunk_indices = Vec::new();
    }

    /// Makes `self` equal to `newer`, which it equalled when `newer` was last marked clean.
    pub(crate) fn copy_changes(&mut self, newer: &Self) {
        self.chunks.truncate(newer.chunks.len());
        self.chunks
            .extend_from_slice(&newer.chunks[self.chunks.len()..]);
        for &index in &newer.dirty_chunk_indices {
            self.chunks[index] = Arc::clone(&newer.chunks[index]);
        }
    }
}
