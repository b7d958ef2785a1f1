//! What a token with prefixes may read: whatever concerns only destinations inside them.

use std::borrow::Cow;
use std::sync::Arc;

use flooddrop_core::{Evidence, Match, PacketHeader, Prefix, covers_destinations};
use flooddrop_log::EncodedRule;
use flooddrop_node::{EventKind, PolicyChange};
use serde::{Deserialize, Serialize};

use crate::attack_record::{AttackProgress, AttackRecord};
use crate::view::RuleChange;

/// The prefixes of a token. The default has none, and includes everything.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Confinement(Arc<[Prefix]>);

impl Confinement {
    pub(crate) fn new(prefixes: &[Prefix]) -> Self {
        Self(prefixes.into())
    }

    pub(crate) fn is_confined(&self) -> bool {
        !self.0.is_empty()
    }

    pub(crate) fn iter_prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.0.iter().copied()
    }

    pub(crate) fn includes_match(&self, matcher: &Match) -> bool {
        !self.is_confined() || covers_destinations(self.0.iter(), matcher)
    }

    pub(crate) fn includes_rule(&self, rule: &EncodedRule) -> bool {
        !self.is_confined() || self.includes_match(&rule.decode_match().1)
    }

    pub(crate) fn includes_destination(&self, prefix: Prefix) -> bool {
        self.includes_match(&Match::from_destination(prefix))
    }

    /// The detector reports simultaneous floods on nearby addresses as one attack on a wider victim.
    pub(crate) fn includes_attack(&self, record: &AttackRecord) -> bool {
        self.includes_destination(record.victim)
            || record.matches.iter().any(|it| self.includes_match(it))
    }

    /// Returns the shortest of the prefixes that cover the destination of `matcher`.
    pub(crate) fn find_covering_prefix(&self, matcher: &Match) -> Option<Prefix> {
        let destination = matcher.dst_addr?;
        let covering = self.0.iter().filter(|prefix| prefix.covers(&destination));
        covering.min_by_key(|prefix| prefix.length()).copied()
    }

    /// Returns this token's part of a victim that is shared, from the `matches` of its attack.
    pub(crate) fn find_own_victim(&self, matches: &[Match]) -> Option<Prefix> {
        let mut own = matches.iter().filter(|it| self.includes_match(it));
        let first = own.next()?;
        let has_several_victims = own.any(|other| other.dst_addr != first.dst_addr);
        let prefix = self.find_covering_prefix(first);
        prefix.filter(|_| has_several_victims).or(first.dst_addr)
    }

    /// Returns what the token may read of `record`. An attack with other victims too has no figures.
    pub(crate) fn confine_attack<'a>(
        &self,
        record: &'a AttackRecord,
    ) -> Option<Cow<'a, AttackRecord>> {
        if self.includes_destination(record.victim) {
            return Some(Cow::Borrowed(record));
        }
        Some(Cow::Owned(AttackRecord {
            victim: self.find_own_victim(&record.matches)?,
            excess_pps: 0,
            peak_pps: 0,
            peak_bps: 0,
            evidence: Evidence::default(),
            matches: Vec::new(),
            progress: AttackProgress {
                is_active: record.is_active(),
                ..AttackProgress::default()
            },
            ..*record
        }))
    }

    pub(crate) fn includes_header(&self, header: &PacketHeader) -> bool {
        let is_included = |prefix: &Prefix| prefix.contains(header.family(), header.dst_addr);
        !self.is_confined() || self.0.iter().any(is_included)
    }

    /// Removes the other rules from a snapshot, and returns whether the event is included.
    pub(crate) fn confine_event(&self, kind: &mut EventKind) -> bool {
        match kind {
            _ if !self.is_confined() => true,
            EventKind::Snapshot { rules, .. } => {
                let included = rules.iter().filter(|entry| self.includes_rule(&entry.rule));
                *rules = included.collect();
                true
            }
            EventKind::Policy(change) => match &**change {
                PolicyChange::RuleMode(entry) => self.includes_rule(&entry.rule),
                PolicyChange::SuppressionStarted(entry) => self.includes_match(&entry.matcher),
                _ => false,
            },
            kind => RuleChange::from_event_kind(kind)
                .is_some_and(|change| self.includes_rule(&change.rule)),
        }
    }
}
