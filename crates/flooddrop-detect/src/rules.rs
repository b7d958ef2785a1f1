//! The rules that the detector reads, and those that it derives.

use flooddrop_core::{Action, Evidence, Match, Rule, RuleId};

/// The rules that the server currently holds, local and global.
pub trait RuleView {
    /// Returns the live rule with this ID.
    fn get_rule(&self, id: RuleId) -> Option<Rule>;

    /// Returns whether the log would refuse a new automatic rule for lack of room.
    fn is_log_full(&self) -> bool;
}

/// A rule that the detector derived.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewRule {
    /// The packets that the rule applies to. Its destination lies in a protected prefix.
    pub matcher: Match,
    /// `Drop` or `Challenge`, which are proposed to the log, or `RateLimit`, which stays at this site.
    pub action: Action,
    /// What was measured.
    pub evidence: Evidence,
}
