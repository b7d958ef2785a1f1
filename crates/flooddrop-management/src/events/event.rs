//! One numbered change.

use flooddrop_core::Revision;
use flooddrop_node::EventKind;

/// A change that the filter has started to enforce. It serializes as the API's `EVENT`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// 1 for the first event of the process, and one more for each later event.
    pub sequence: u64,
    /// When the filter started to enforce the change.
    pub time_unix_ms: u64,
    /// The log's revision. `None` for a local change or a refusal.
    pub revision: Option<Revision>,
    /// What changed.
    pub kind: EventKind,
}

impl Event {
    /// Returns the number of rules in the event, and at least 1.
    pub(crate) fn count_items(&self) -> usize {
        match &self.kind {
            EventKind::Snapshot { rules, .. } => rules.len().max(1),
            EventKind::Policy(change) => match &**change {
                flooddrop_node::PolicyChange::Replaced { policy, modes, .. } => {
                    1 + policy.protected_prefixes.len()
                        + policy.site_overrides.len()
                        + policy.prefix_overrides.len()
                        + policy.tunnel_sources.len()
                        + modes.prefixes.len()
                        + modes.tunnel_sources.len()
                }
                flooddrop_node::PolicyChange::Modes(modes) => {
                    1 + modes.prefixes.len() + modes.tunnel_sources.len()
                }
                _ => 1,
            },
            _ => 1,
        }
    }

    /// A snapshot shares most of its rules with the live table, so each costs less than an event.
    pub(super) fn get_weight(&self) -> usize {
        self.count_items().div_ceil(2)
    }
}
