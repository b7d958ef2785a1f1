//! Joins the rules of one vector at nearby victims, when there are more rules than routes.
//!
//! A group's route also covers the addresses between its victims. No rule drops anything there, so
//! the route may match no baseline sample at all.

use flooddrop_core::{AddressRange, Match, Prefix};
use itertools::Itertools;

use crate::{DropRule, ServerView};

fn replace_destination(matcher: &Match, destination: Prefix) -> Match {
    let [_, source] = matcher.get_address_ranges();
    let mut matcher = matcher.clone();
    matcher.set_address_ranges([Some(AddressRange::from(destination)), source]);
    matcher
}

impl DropRule {
    /// Returns whether a drop rule with `matcher` covers this one, or is a member of this group.
    pub fn is_enforced_by(&self, matcher: &Match) -> bool {
        matcher.covers(&self.matcher)
            || self.is_group
                && self.matcher.covers(matcher)
                && (self.matcher.dst_addr)
                    .is_some_and(|prefix| replace_destination(matcher, prefix) == self.matcher)
    }

    /// Returns the group of the rules that differ from this one only in their destination inside
    /// `block`, if there are several, and every protected prefix that it covers has one. Servers with
    /// the same rules return the same match.
    pub(crate) fn build_group(&self, block: Prefix, view: &impl ServerView) -> Option<Self> {
        let mut group = Self {
            matcher: replace_destination(&self.matcher, block),
            id: self.id,
            is_group: true,
            collateral_ppm: 0,
            collateral_pps: 0,
        };
        let ids = view.get_rule_state(&group).enforcing_ids;
        // A site's local rule and its global copy are one member.
        let members: Vec<_> = (ids.into_iter().filter_map(|id| view.find_drop_rule(id)))
            .filter_map(|rule| Some((rule.matcher.dst_addr?, rule.collateral_pps)))
            .filter(|(destination, _)| block.covers(destination))
            .sorted_unstable()
            .dedup_by(|left, right| left.0 == right.0)
            .collect();
        let [(first, _), .., (last, _)] = members[..] else {
            return None;
        };
        let covering = (block.length()..=first.length())
            .map(|length| first.truncate(length))
            .rfind(|prefix| prefix.covers(&last))?;
        // A protected prefix inside another may be a customer's that the vector has not reached.
        let is_unattacked = |prefix: &Prefix| {
            covering.covers(prefix) && !members.iter().any(|(member, _)| member.overlaps(prefix))
        };
        if view.get_protected_prefixes().iter().any(is_unattacked) {
            return None;
        }
        group.matcher = replace_destination(&self.matcher, covering);
        group.collateral_pps = (members.iter()).fold(0, |sum, (_, pps)| pps.saturating_add(sum));
        Some(group)
    }
}
