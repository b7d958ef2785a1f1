//! One state of the rules, as workers read it.

use std::cell::RefCell;
use std::sync::Arc;

use flooddrop_core::PacketHeader;

use crate::RuleMatch;
use crate::address_set::AddressSet;
use crate::chunk::CHUNK_LENGTH;
use crate::classifier::{Classifier, SourceLimiter};
use crate::deferred::{PayloadSource, SetMap};
use crate::index::Index;
use crate::rank::{ALLOW_RANK, OBSERVED_RANK, Rank, decode_action};
use crate::store::{RuleStore, Slot};

/// What a search without a worker assumes of the limits per source.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SourceLimits {
    /// They admit every packet.
    Admit,
    /// They decide every packet that they match.
    Decide,
}

#[derive(Default)]
pub(crate) struct Snapshot {
    pub(crate) rules: RuleStore,
    pub(crate) index: Index,
    pub(crate) observed_destinations: Arc<AddressSet>,
    pub(crate) tunnel_sources: Arc<AddressSet>,
    pub(crate) protected_destinations: Arc<AddressSet>,
    pub(crate) source_sets: Arc<SetMap>,
    /// Changes with each committed replacement, which may restore entries that were removed meanwhile.
    pub(crate) lineage: u64,
}

impl Snapshot {
    /// Calls `consume` with the index of each header and the slot of its deciding rule, for a caller that has no
    /// worker.
    pub(crate) fn find_slots(
        &self,
        headers: &[PacketHeader],
        get_payload: PayloadSource<'_>,
        limits: SourceLimits,
        mut consume: impl FnMut(usize, Option<Slot>),
    ) {
        thread_local! {
            static CLASSIFIER: RefCell<Classifier> = RefCell::default();
        }
        CLASSIFIER.with_borrow_mut(|classifier| {
            for (chunk_index, chunk) in headers.chunks(CHUNK_LENGTH).enumerate() {
                let first_index = chunk_index * CHUNK_LENGTH;
                let admit_all: SourceLimiter<'_> = &mut |_, _| true;
                let limiter = (limits == SourceLimits::Admit).then_some(admit_all);
                let matches =
                    (classifier.classify_chunk(self, chunk, first_index, get_payload, limiter))
                        .matches;
                for index in 0..chunk.len() {
                    consume(first_index + index, matches.get_slot(index));
                }
            }
        });
    }

    pub(crate) fn find_slot(&self, header: &PacketHeader, payload: &[u8]) -> Option<Slot> {
        let mut found = None;
        self.find_slots(
            std::slice::from_ref(header),
            &|_| payload,
            SourceLimits::Decide,
            |_, slot| {
                found = slot;
            },
        );
        found
    }

    /// Returns whether `header`, which a rule of `rank` decides, passes because of an observe mode.
    #[inline]
    pub(crate) fn is_observed(&self, rank: Rank, header: &PacketHeader) -> bool {
        (rank != ALLOW_RANK)
            & ((rank >= OBSERVED_RANK)
                | self
                    .observed_destinations
                    .contains(header.family(), header.dst_addr))
    }

    pub(crate) fn describe_match(&self, slot: Slot, header: &PacketHeader) -> RuleMatch {
        let rule = self.rules.get_rule(slot);
        RuleMatch {
            id: rule.id,
            action: decode_action(rule.rank),
            is_observed: self.is_observed(rule.rank, header),
        }
    }

    /// Returns whether the rules and the index may exceed the L2 cache, so that prefetching pays.
    #[inline]
    pub(crate) fn is_large(&self) -> bool {
        self.index.get_rule_count() > 3000
    }

    /// Makes `self` equal to `source`.
    pub(crate) fn copy_changes(&mut self, source: &Self) {
        self.rules.copy_changes(&source.rules);
        self.index.replay_changes(&source.index, |_| {});
        self.observed_destinations = Arc::clone(&source.observed_destinations);
        self.source_sets = Arc::clone(&source.source_sets);
        self.lineage = source.lineage;
        self.tunnel_sources = Arc::clone(&source.tunnel_sources);
        self.protected_destinations = Arc::clone(&source.protected_destinations);
    }
}
