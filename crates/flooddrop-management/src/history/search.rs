//! The conditions of a search of the history.

use flooddrop_core::{Prefix, RuleId};
use serde::{Deserialize, Serialize};

use super::entry::{Category, StoredEntry, Subject};
use crate::confinement::Confinement;
use crate::rule_search::names_address;

/// The conditions that an entry must all meet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HistorySearch {
    pub(crate) category: Option<Category>,
    pub(crate) address: Option<Prefix>,
    pub(crate) rule_id: Option<RuleId>,
    pub(crate) attack_id: Option<u64>,
    pub(crate) since_unix_ms: Option<u64>,
    pub(crate) until_unix_ms: Option<u64>,
    /// Selects attacks that had started by this time, whenever their entries were written.
    pub(crate) attack_until_unix_ms: Option<u64>,
    pub(crate) before_id: Option<u64>,
    pub(crate) limit: usize,
    /// Travels beside the search, in [`crate::query::PeerQuery::ConfinedHistory`].
    #[serde(skip)]
    pub(crate) confinement: Confinement,
    /// Set only by a search of this server's own files.
    #[serde(skip)]
    pub(crate) includes_modes: bool,
}

impl HistorySearch {
    pub(crate) const MAX_LIMIT: usize = 1000;

    pub(super) fn matches_entry(&self, entry: &StoredEntry) -> bool {
        let subject = &entry.subject;
        *subject != Subject::CompletenessMarker
            && (self.includes_modes || !matches!(subject, Subject::Modes(..)))
            && self.before_id.is_none_or(|id| entry.id < id)
            && self
                .since_unix_ms
                .is_none_or(|time| entry.time_unix_ms >= time)
            && self
                .until_unix_ms
                .is_none_or(|time| entry.time_unix_ms <= time)
            && self.attack_until_unix_ms.is_none_or(|time| {
                subject
                    .get_attack()
                    .is_some_and(|record| record.started_at_unix_ms <= time)
            })
            && self
                .rule_id
                .is_none_or(|id| subject.get_rule_id() == Some(id))
            && self
                .attack_id
                .is_none_or(|id| subject.get_attack_id() == Some(id))
            && self
                .address
                .is_none_or(|address| subject.concerns_address(&address))
            && subject.is_included_in(&self.confinement)
    }
}

impl Subject {
    fn is_included_in(&self, confinement: &Confinement) -> bool {
        match self {
            _ if !confinement.is_confined() => true,
            Self::Rule(change) => confinement.includes_rule(&change.rule),
            Self::Attack(_, record) => confinement.includes_attack(record),
            Self::Evidence(_, headers) => headers.iter().any(|it| confinement.includes_header(it)),
            // The sentence of an override names a host.
            Self::Note(note)
                if matches!(&*note.entry_type, "mode" | "suppression" | "blackhole") =>
            {
                note.matcher
                    .as_ref()
                    .is_some_and(|matcher| confinement.includes_match(matcher))
            }
            _ => false,
        }
    }

    fn concerns_address(&self, address: &Prefix) -> bool {
        match self {
            Self::Rule(change) => names_address(&change.rule.decode_match().1, address),
            Self::Attack(_, record) => record.victim.overlaps(address),
            Self::Note(note) => note
                .matcher
                .iter()
                .any(|other| names_address(other, address)),
            _ => false,
        }
    }

    pub(super) fn get_rule_id(&self) -> Option<RuleId> {
        match self {
            Self::Rule(change) => Some(change.rule.decode_id()),
            Self::Note(note) => note.rule_id,
            _ => None,
        }
    }

    fn get_attack_id(&self) -> Option<u64> {
        match self {
            Self::Evidence(id, _) => Some(*id),
            _ => Some(self.get_attack()?.id),
        }
    }
}
