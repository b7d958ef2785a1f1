//! One state of the rules, as workers read it.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use flooddrop_core::{Mode, PacketHeader};

use crate::RuleMatch;
use crate::classifier::Classifier;
use crate::modes::ModeMap;
use crate::search::{BestMatch, CHUNK_LENGTH};
use crate::store::{ALLOW_RANK, CompiledRule, OBSERVED_RANK, RuleStore, Slot};
use crate::tree::Tree;

#[derive(Clone, Default)]
pub(crate) struct Snapshot {
    /// Unique among the snapshots of all filters in the process, except for 0: the initial state.
    pub(crate) version: u64,
    pub(crate) rules: RuleStore,
    pub(crate) allowlist: Tree,
    /// The drop and rate-limit rules, enforced and observed.
    pub(crate) blocklist: Tree,
    pub(crate) modes: Arc<ModeMap>,
}

impl Snapshot {
    /// Calls `consume` with each header and the slot of its deciding rule, for a caller that has no
    /// worker.
    pub(crate) fn find_slots(
        &self,
        headers: &[PacketHeader],
        mut consume: impl FnMut(&PacketHeader, Option<Slot>),
    ) {
        thread_local! {
            static CLASSIFIER: RefCell<Classifier> = RefCell::default();
        }
        CLASSIFIER.with_borrow_mut(|classifier| {
            for chunk in headers.chunks(CHUNK_LENGTH) {
                for (header, &best) in chunk.iter().zip(classifier.find_matches(self, chunk, &[])) {
                    consume(header, (best != BestMatch::NONE).then(|| best.get_slot()));
                }
            }
        });
    }

    pub(crate) fn find_slot(&self, header: &PacketHeader) -> Option<Slot> {
        let mut found = None;
        self.find_slots(std::slice::from_ref(header), |_, slot| found = slot);
        found
    }

    /// Returns whether `header`, which `rule` decides, passes because of an observe mode.
    #[inline]
    pub(crate) fn is_observed(&self, rule: &CompiledRule, header: &PacketHeader) -> bool {
        (rule.rank != ALLOW_RANK)
            & ((rule.rank >= OBSERVED_RANK) | (self.modes.get_mode(header) == Mode::Observe))
    }

    pub(crate) fn describe_match(&self, slot: Slot, header: &PacketHeader) -> RuleMatch {
        let rule = self.rules.get_rule(slot);
        RuleMatch {
            id: rule.id,
            action: rule.get_action(),
            is_observed: self.is_observed(rule, header),
        }
    }

    /// Takes a new version number, and starts to record changes for [`Self::copy_changes`].
    pub(crate) fn begin_version(&mut self) {
        static NEXT_VERSION: AtomicU64 = AtomicU64::new(1);
        self.version = NEXT_VERSION.fetch_add(1, Ordering::Relaxed);
        self.rules.mark_clean();
        self.allowlist.mark_clean();
        self.blocklist.mark_clean();
    }

    /// Makes `self` equal to `newer`, which it equalled when `newer` began its version.
    pub(crate) fn copy_changes(&mut self, newer: &Self) {
        self.rules.copy_changes(&newer.rules);
        self.allowlist.copy_changes(&newer.allowlist);
        self.blocklist.copy_changes(&newer.blocklist);
        self.modes = Arc::clone(&newer.modes);
    }
}
