//! One entry of the history.

use std::sync::Arc;

use flooddrop_core::{Author, Mode, Origin, PacketHeader, Policy, Prefix, Revision};
use flooddrop_detect::AttackEventKind;
use flooddrop_log::EncodedRule;
use flooddrop_node::{EventKind, PolicyChange};
use serde::ser::SerializeMap;
use serde::{Deserialize, Serialize, Serializer};

use super::note::{Note, SNAPSHOT_TYPE};
use super::policy_summary::PolicySummary;
use crate::attack_record::{AttackRecord, get_event_name};
use crate::events::{CompressedChanges, Event};
use crate::view::{AttackView, EventType, RuleChange};

/// Each category has its own files and size limit, so churn in one evicts nothing from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Category {
    Attack,
    Automatic,
    Operator,
    Policy,
    /// Sampled headers. A search includes them only if it names this category.
    Evidence,
}

impl Category {
    pub(super) const ALL: [Self; 5] = [
        Self::Attack,
        Self::Automatic,
        Self::Operator,
        Self::Policy,
        Self::Evidence,
    ];

    pub(super) const fn name(self) -> &'static str {
        match self {
            Self::Attack => "attack",
            Self::Automatic => "automatic",
            Self::Operator => "operator",
            Self::Policy => "policy",
            Self::Evidence => "evidence",
        }
    }
}

/// Files store this enum, so new variants go at the end. A reader skips those it does not know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Subject {
    Rule(RuleChange),
    Attack(AttackEventKind, Box<AttackRecord>),
    Policy(Arc<Policy>, Author),
    Note(Box<Note>),
    /// An attack's ID, and headers of it that this server sampled.
    Evidence(u64, Vec<PacketHeader>),
    /// A policy whose long lists are left out.
    PolicySummary(Box<PolicySummary>, Author),
    /// Only in files. [`StoredEntry::unpack_entries`] turns it into one [`Self::Rule`] for each change.
    RuleBlock(CompressedChanges),
    /// Only in files. The history has every attack of the site since this entry's time.
    CompletenessMarker,
    /// Only in files. The default mode and those of prefixes, after the policy and the overrides.
    Modes(Mode, Vec<(Prefix, Mode)>),
}

impl Subject {
    pub(super) fn from_event(event: &Event) -> Option<Self> {
        match &event.kind {
            EventKind::Policy(change) => Some(match &**change {
                PolicyChange::Replaced { policy, author, .. } => {
                    Self::Policy(Arc::clone(policy), author.clone())
                }
                change => Self::Note(Box::new(Note::from_policy_change(change)?)),
            }),
            EventKind::Snapshot { rules, .. } => {
                let message = format!(
                    "loaded all rules ({}) at once; changes that this server missed are not recorded",
                    rules.len()
                );
                Some(Self::Note(Box::new(Note::new(SNAPSHOT_TYPE, message))))
            }
            kind => RuleChange::from_event_kind(kind).map(Self::Rule),
        }
    }

    /// Returns the entry of the modes that `event` sets, if it sets any.
    pub(super) fn from_modes(event: &Event) -> Option<Self> {
        let modes = match &event.kind {
            EventKind::Snapshot { modes, .. } => modes,
            EventKind::Policy(change) => match &**change {
                PolicyChange::Replaced { modes, .. } | PolicyChange::Modes(modes) => modes,
                _ => return None,
            },
            _ => return None,
        };
        Some(Self::Modes(modes.default, modes.prefixes.clone()))
    }

    pub(super) fn get_category(&self) -> Category {
        match self {
            Self::Attack(..) | Self::CompletenessMarker => Category::Attack,
            Self::Rule(change)
                if change.event_type != EventType::Withdraw
                    && change.rule.decode_origin() == Origin::Automatic =>
            {
                Category::Automatic
            }
            Self::Rule(_) | Self::RuleBlock(_) => Category::Operator,
            Self::Policy(..) | Self::PolicySummary(..) | Self::Note(_) | Self::Modes(..) => {
                Category::Policy
            }
            Self::Evidence(..) => Category::Evidence,
        }
    }

    pub(crate) const fn get_ended_rule(&self) -> Option<&EncodedRule> {
        match self {
            Self::Rule(RuleChange {
                event_type: EventType::Withdraw | EventType::Expire | EventType::Merge,
                rule,
                ..
            }) => Some(rule),
            _ => None,
        }
    }

    pub(crate) fn get_attack(&self) -> Option<&AttackRecord> {
        if let Self::Attack(_, record) = self {
            Some(record)
        } else {
            None
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredEntry {
    /// Increases with each entry of this server, across categories and restarts.
    pub(crate) id: u64,
    pub(crate) time_unix_ms: u64,
    pub(crate) revision: Option<Revision>,
    pub(crate) subject: Subject,
}

impl StoredEntry {
    pub(super) fn from_event(id: u64, event: &Event) -> Option<Self> {
        Some(Self {
            id,
            time_unix_ms: event.time_unix_ms,
            revision: event.revision,
            subject: Subject::from_event(event)?,
        })
    }

    /// Returns the entries that this stored one stands for, oldest first.
    pub(super) fn unpack_entries(self) -> Vec<Self> {
        let Subject::RuleBlock(changes) = &self.subject else {
            return vec![self];
        };
        let events = changes.decompress_events(self.id).into_iter();
        events
            .filter_map(|event| Self::from_event(event.sequence, &event))
            .collect()
    }
}

/// The JSON form of a [`StoredEntry`].
pub(crate) struct EntryView(pub(crate) StoredEntry);

impl EntryView {
    /// Writes `type` and `author`. A policy without a revision came with a snapshot, and is no change.
    fn serialize_policy_origin<M: SerializeMap>(
        &self,
        map: &mut M,
        author: &Author,
    ) -> Result<(), M::Error> {
        let author = self.0.revision.and(Some(author));
        map.serialize_entry("type", author.map_or("policy_loaded", |_| "policy"))?;
        map.serialize_entry("author", &author)
    }
}

impl Serialize for EntryView {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("time_unix_ms", &self.0.time_unix_ms)?;
        map.serialize_entry("revision", &self.0.revision)?;
        map.serialize_entry("category", &self.0.subject.get_category())?;
        match &self.0.subject {
            Subject::Rule(change) => change.serialize_entries(&mut map)?,
            Subject::Attack(kind, record) => {
                map.serialize_entry("type", get_event_name(*kind))?;
                map.serialize_entry("attack", &AttackView::from(&**record))?;
            }
            Subject::Policy(policy, author) => {
                self.serialize_policy_origin(&mut map, author)?;
                map.serialize_entry("policy", policy)?;
            }
            Subject::PolicySummary(summary, author) => {
                self.serialize_policy_origin(&mut map, author)?;
                let (settings, list_digests) = summary.decode_settings();
                map.serialize_entry("policy", &settings)?;
                map.serialize_entry("message", &summary.list_changes)?;
                map.serialize_entry("list_digests", &list_digests)?;
            }
            Subject::RuleBlock(_) | Subject::CompletenessMarker | Subject::Modes(..) => {}
            Subject::Note(note) => {
                map.serialize_entry("type", &note.entry_type)?;
                map.serialize_entry("message", &note.message)?;
                map.serialize_entry("author", &note.author)?;
            }
            Subject::Evidence(_, headers) => {
                map.serialize_entry("type", "evidence")?;
                map.serialize_entry("headers", headers)?;
            }
        }
        map.end()
    }
}
