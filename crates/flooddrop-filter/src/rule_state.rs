//! What a reader of the rules' counters needs to tell dropped packets from observed ones.

use flooddrop_core::RuleId;

use crate::rank::{ALLOW_RANK, OBSERVED_RANK};
use crate::store::Slot;
use crate::{Filter, RuleMatch};

/// How the filter treats a live rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleState {
    /// The rule, with the mode of its lowest destination.
    pub rule: RuleMatch,
    /// Whether its other destinations may have another mode.
    pub may_have_mixed_modes: bool,
    /// Changes when the rule's counter restarts from zero.
    pub counter_id: (Slot, u32),
}

impl Filter {
    /// Returns the IDs of the live rules other than allowlist entries, or `None` if the filter has
    /// more than `max_count` rules.
    pub fn list_rule_ids(&self, max_count: usize) -> Option<Vec<RuleId>> {
        let snapshot = self.0.published.load();
        let rules = snapshot.rules.get_rules();
        let slots = snapshot.rules.iter_live_slots();
        let ids = slots
            .filter(|slot| rules.get_row(*slot).rank != ALLOW_RANK)
            .filter_map(|slot| rules.find_id(slot));
        (snapshot.index.get_rule_count() <= max_count).then(|| ids.collect())
    }

    /// Returns the state of the live rule `id`.
    pub fn get_rule_state(&self, id: RuleId) -> Option<RuleState> {
        let (writer, snapshot) = (self.0.writer.lock(), self.0.published.load());
        let slot = writer.slots.find_slot(id)?;
        let rule = snapshot.rules.get_rule(slot);
        let bounds = rule.pattern.compute_bounds();
        Some(RuleState {
            rule: snapshot.describe_match(slot, &bounds.min),
            may_have_mixed_modes: rule.rank < OBSERVED_RANK
                && !snapshot.observed_destinations.is_empty()
                && bounds.min.dst_addr != bounds.max.dst_addr,
            counter_id: (slot, rule.generation),
        })
    }

    /// Returns the packets that [`Self::classify_samples`] has counted for the rule with `state`.
    pub fn count_exported_packets(&self, state: &RuleState) -> u64 {
        let ((slot, generation), shard) = (state.counter_id, self.0.sample_counters.lock());
        let counter = shard.as_ref().map(|it| it.read_rule(slot, generation));
        counter.unwrap_or_default().packets
    }
}
