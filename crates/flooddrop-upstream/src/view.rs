//! What the exporter reads from the rest of its server.

use std::net::IpAddr;
use std::time::Duration;

use flooddrop_core::{Match, PacketHeader, Prefix, Revision, RuleId};

use crate::DropRule;

/// The rules that stand for one exported rule at this server.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RuleState {
    /// The drop rules with [`DropRule::is_enforced_by`] that are not only observed. An automatic one is renewed.
    pub enforcing_ids: Vec<RuleId>,
    /// The drop rules that may count its packets, since a filter counts one rule for each packet.
    pub counting_ids: Vec<RuleId>,
    /// Whether an override or the mode keeps it from dropping.
    pub is_disabled: bool,
}

/// One server's rules and baseline.
pub trait ServerView {
    /// Returns the last revision applied, or `None` while the server has no confirmed allowlist.
    fn get_revision(&self) -> Option<Revision>;

    /// Returns the number of the site's servers, running or not.
    fn get_site_size(&self) -> usize;

    /// Returns the time since the log's leader last reached this server.
    fn get_log_silence(&self) -> Duration;

    /// Returns the only destinations that a route may have.
    fn get_protected_prefixes(&self) -> &[Prefix];

    /// Returns the rule `id`, if its action is to drop.
    fn find_drop_rule(&self, id: RuleId) -> Option<DropRule>;

    /// Returns the state of `rule`, which may have been replaced by others.
    fn get_rule_state(&self, rule: &DropRule) -> RuleState;

    /// Returns the allowlist, and the other traffic that must reach the servers. Report each change to
    /// [`Exporter::edit_exclusions`](crate::Exporter::edit_exclusions) or
    /// [`Exporter::handle_exclusion_change`](crate::Exporter::handle_exclusion_change).
    fn iter_exclusions(&self) -> impl Iterator<Item = Match>;

    /// Returns the prefixes whose mode is to observe.
    fn iter_observed_prefixes(&self) -> impl Iterator<Item = Prefix>;

    /// Returns the addresses that an operator has blackholed.
    fn iter_blackholes(&self) -> impl Iterator<Item = IpAddr>;

    /// Returns uniform samples of all legitimate traffic, without the flood at `victim`.
    fn iter_baseline(&self, victim: Prefix) -> impl Iterator<Item = &PacketHeader>;
}
