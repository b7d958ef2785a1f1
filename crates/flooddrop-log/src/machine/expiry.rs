//! The order and the pace in which rules expire.

use std::ops::Bound;

use flooddrop_core::{Action, Rule, RuleId};
use serde::{Deserialize, Serialize};

use super::StateMachine;

/// Sorts in the order in which rules end. The rules of one time can take many steps, so allowlist
/// entries are last: the other rules would drop their traffic meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Expiry {
    pub(super) time_ms: u64,
    is_allowlist_entry: bool,
    pub(super) id: RuleId,
}

impl Expiry {
    pub(super) fn from_rule(rule: &Rule) -> Option<Self> {
        Some(Self {
            time_ms: rule.expires_at_unix_ms?,
            is_allowlist_entry: rule.action == Action::Allow,
            id: rule.id,
        })
    }
}

impl StateMachine {
    fn iter_overdue_rules(&self) -> impl Iterator<Item = Expiry> {
        let start = self.expiry_cursor.map_or(Bound::Unbounded, Bound::Excluded);
        let expiries = self.expiries.range((start, Bound::Unbounded)).copied();
        expiries.take_while(|expiry| expiry.time_ms <= self.state.time_ms())
    }

    pub(super) fn has_overdue_rules(&self) -> bool {
        self.iter_overdue_rules().next().is_some()
    }

    /// Expires up to `max_count` rules. Those of an unfinished list wait for its end.
    pub(super) fn expire_rules(&mut self, max_count: usize) {
        let mut overdue: Vec<_> = self.iter_overdue_rules().take(max_count).collect();
        // Such a log expires them in one batch, whose order must be that of release 0.3.0.
        if !self.has_level_4() {
            overdue.sort_unstable_by_key(|expiry| (expiry.time_ms, expiry.id));
        }
        for expiry in overdue {
            if self.is_rule_in_list(expiry.id) {
                self.expiry_cursor = Some(expiry);
            } else {
                self.expiries.remove(&expiry);
                self.commit_end(expiry.id, None);
            }
        }
    }
}
