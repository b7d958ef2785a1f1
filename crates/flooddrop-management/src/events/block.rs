//! Consecutive events in compressed form. The history writes these bytes as they are.
//! `journal/history-blocks.md` has the measurements.

use std::ops::RangeInclusive;

use bytes::Bytes;
use flooddrop_core::{Origin, Revision, RuleId};
use flooddrop_log::{EncodedRule, Refusal};
use flooddrop_node::{EnforcedRule, EventKind};
use serde::{Deserialize, Serialize};

use super::event::Event;

/// The kinds of event that concern one rule. Files store this enum, so new variants go at the end.
#[derive(Serialize, Deserialize)]
enum StoredKind {
    Create(EncodedRule, bool),
    Update(EncodedRule, bool),
    Withdraw(EncodedRule),
    Expire(EncodedRule),
    Merge(EncodedRule, RuleId),
    Refuse(EncodedRule, Box<Refusal>),
}

impl StoredKind {
    /// Returns whether the change neither concerns the allowlist nor overrules the detector.
    fn is_routine(&self) -> bool {
        let (Self::Create(rule, _)
        | Self::Update(rule, _)
        | Self::Withdraw(rule)
        | Self::Expire(rule)
        | Self::Merge(rule, _)
        | Self::Refuse(rule, _)) = self;
        match rule.decode_origin() {
            Origin::Automatic => !matches!(self, Self::Withdraw(_)),
            Origin::Operator => !rule.is_allowlist_entry(),
        }
    }
}

impl TryFrom<EventKind> for StoredKind {
    type Error = EventKind;

    fn try_from(kind: EventKind) -> Result<Self, EventKind> {
        Ok(match kind {
            EventKind::Create(entry) => Self::Create(entry.rule, entry.is_observed),
            EventKind::Update(entry) => Self::Update(entry.rule, entry.is_observed),
            EventKind::Withdraw(rule) => Self::Withdraw(rule),
            EventKind::Expire(rule) => Self::Expire(rule),
            EventKind::Merge { rule, merged_into } => Self::Merge(rule, merged_into),
            EventKind::Refuse { rule, refusal } => Self::Refuse(rule, refusal),
            EventKind::Policy(_) | EventKind::Snapshot { .. } => return Err(kind),
        })
    }
}

impl From<StoredKind> for EventKind {
    fn from(kind: StoredKind) -> Self {
        match kind {
            StoredKind::Create(rule, is_observed) => {
                Self::Create(EnforcedRule { rule, is_observed })
            }
            StoredKind::Update(rule, is_observed) => {
                Self::Update(EnforcedRule { rule, is_observed })
            }
            StoredKind::Withdraw(rule) => Self::Withdraw(rule),
            StoredKind::Expire(rule) => Self::Expire(rule),
            StoredKind::Merge(rule, merged_into) => Self::Merge { rule, merged_into },
            StoredKind::Refuse(rule, refusal) => Self::Refuse { rule, refusal },
        }
    }
}

/// The numbers are differences from the previous record, which repeat and so compress well.
#[derive(Serialize, Deserialize)]
struct Record {
    sequence_delta: u64,
    time_delta_ms: u64,
    revision_delta: Option<u64>,
    kind: StoredKind,
}

/// One number of the previous record.
#[derive(Default)]
struct DeltaCoder(u64);

impl DeltaCoder {
    const fn encode_value(&mut self, value: u64) -> u64 {
        value.wrapping_sub(std::mem::replace(&mut self.0, value))
    }

    const fn decode_delta(&mut self, delta: u64) -> u64 {
        self.0 = self.0.wrapping_add(delta);
        self.0
    }
}

#[derive(Default)]
struct ChangeEncoder {
    records: Vec<u8>,
    coders: [DeltaCoder; 3],
    change_count: usize,
    routine_count: usize,
}

impl ChangeEncoder {
    /// `offset` is the number of earlier events in the block.
    fn append_change(
        &mut self,
        offset: u64,
        time_unix_ms: u64,
        revision: Option<Revision>,
        kind: StoredKind,
    ) {
        self.change_count += 1;
        self.routine_count += usize::from(revision.is_some() && kind.is_routine());
        let [sequence_coder, time_coder, revision_coder] = &mut self.coders;
        let record = Record {
            sequence_delta: sequence_coder.encode_value(offset),
            time_delta_ms: time_coder.encode_value(time_unix_ms),
            revision_delta: revision.map(|number| revision_coder.encode_value(number.0)),
            kind,
        };
        postcard::to_extend(&record, &mut self.records).expect("every sequence has a known length");
    }

    fn compress_records(&self) -> Option<BlockPart> {
        let compress = || lz4_flex::block::compress_prepend_size(&self.records);
        (!self.records.is_empty()).then(|| BlockPart {
            // A copy, because shrinking the compressor's buffer in place would fragment the heap.
            changes: CompressedChanges(Bytes::copy_from_slice(&compress())),
            routine_count: self.routine_count,
            change_count: self.change_count,
        })
    }
}

/// A block's changes of one category.
#[derive(Clone)]
pub(crate) struct BlockPart {
    pub(crate) changes: CompressedChanges,
    /// The number of routine changes of global rules, which only some servers have to record.
    pub(crate) routine_count: usize,
    change_count: usize,
}

impl BlockPart {
    /// Returns the routine changes, and the others.
    pub(crate) fn split_routine_changes(&self) -> [Option<Self>; 2] {
        if self.routine_count == self.change_count {
            return [Some(self.clone()), None];
        }
        let mut encoders = <[ChangeEncoder; 2]>::default();
        for event in self.changes.decompress_events(0) {
            if let Ok(kind) = StoredKind::try_from(event.kind) {
                let index = usize::from(event.revision.is_none() || !kind.is_routine());
                encoders[index].append_change(
                    event.sequence,
                    event.time_unix_ms,
                    event.revision,
                    kind,
                );
            }
        }
        encoders.map(|encoder| encoder.compress_records())
    }
}

/// Events that each concern one rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CompressedChanges(Bytes);

impl CompressedChanges {
    /// Returns the events, numbered as if their block started at `first_sequence`.
    pub(crate) fn decompress_events(&self, first_sequence: u64) -> Vec<Event> {
        let records = lz4_flex::block::decompress_size_prepended(&self.0).unwrap_or_default();
        let [mut sequence, mut time, mut revision] = [first_sequence, 0, 0].map(DeltaCoder);
        let (mut remaining, mut events) = (records.as_slice(), Vec::new());
        while let Ok((record, rest)) = postcard::take_from_bytes::<Record>(remaining) {
            remaining = rest;
            let decode_revision = |delta| Revision(revision.decode_delta(delta));
            events.push(Event {
                sequence: sequence.decode_delta(record.sequence_delta),
                time_unix_ms: time.decode_delta(record.time_delta_ms),
                revision: record.revision_delta.map(decode_revision),
                kind: record.kind.into(),
            });
        }
        events
    }
}

/// Events between which no revision of the log is missing.
pub(crate) struct RevisionRun {
    /// The revision before the first event, and that event's Unix time.
    pub(crate) base_revision: Revision,
    pub(crate) start_unix_ms: u64,
    /// The Unix time and the revision of the last event.
    pub(crate) end: (u64, Revision),
}

fn list_revision_runs(events: &[Event]) -> Vec<RevisionRun> {
    let mut runs = Vec::<RevisionRun>::new();
    for event in events {
        let Some(revision) = event.revision else {
            continue;
        };
        // A snapshot has the state of its revision, but not its change.
        let is_change = !matches!(event.kind, EventKind::Snapshot { .. });
        let base_revision = Revision(revision.0.saturating_sub(is_change.into()));
        let end = (event.time_unix_ms, revision);
        match runs.last_mut() {
            Some(run) if base_revision <= run.end.1 => run.end = end,
            _ => runs.push(RevisionRun {
                base_revision,
                start_unix_ms: event.time_unix_ms,
                end,
            }),
        }
    }
    runs
}

/// Its parts are the history's categories.
pub(crate) struct EventBlock {
    pub(crate) first_sequence: u64,
    pub(crate) last_sequence: u64,
    /// The earliest and the latest time of an event.
    pub(crate) times_unix_ms: RangeInclusive<u64>,
    pub(crate) revision_runs: Vec<RevisionRun>,
    pub(super) weight: usize,
    /// The changes of operators' rules, and every withdrawal.
    pub(crate) operator_changes: Option<BlockPart>,
    pub(crate) automatic_changes: Option<BlockPart>,
    /// Updates of automatic rules. They change only the expiry, so the history omits them.
    renewals: Option<BlockPart>,
    /// Snapshots and changes of the policy.
    pub(crate) other_events: Vec<Event>,
}

impl EventBlock {
    /// Returns `None` if `events` is empty.
    pub(crate) fn compress_events(events: Vec<Event>) -> Option<Self> {
        let (first_sequence, last_sequence) = (events.first()?.sequence, events.last()?.sequence);
        let times = events.iter().map(|event| event.time_unix_ms);
        let times_unix_ms = times.clone().min()?..=times.max()?;
        let revision_runs = list_revision_runs(&events);
        let weight = events.iter().map(Event::get_weight).sum();
        let [mut operator, mut automatic, mut renewals] = <[ChangeEncoder; 3]>::default();
        let mut other_events = Vec::new();
        for event in events {
            let kind = match StoredKind::try_from(event.kind) {
                Ok(kind) => kind,
                Err(kind) => {
                    other_events.push(Event { kind, ..event });
                    continue;
                }
            };
            let is_automatic = |rule: &EncodedRule| rule.decode_origin() == Origin::Automatic;
            let encoder = match &kind {
                StoredKind::Update(rule, _) if is_automatic(rule) => &mut renewals,
                StoredKind::Create(rule, _)
                | StoredKind::Expire(rule)
                | StoredKind::Merge(rule, _)
                | StoredKind::Refuse(rule, _)
                    if is_automatic(rule) =>
                {
                    &mut automatic
                }
                _ => &mut operator,
            };
            let offset = event.sequence - first_sequence;
            encoder.append_change(offset, event.time_unix_ms, event.revision, kind);
        }
        Some(Self {
            first_sequence,
            last_sequence,
            times_unix_ms,
            revision_runs,
            weight,
            operator_changes: operator.compress_records(),
            automatic_changes: automatic.compress_records(),
            renewals: renewals.compress_records(),
            other_events,
        })
    }

    pub(super) fn decompress_events(&self) -> Vec<Event> {
        let mut events = self.other_events.clone();
        let parts = [
            &self.operator_changes,
            &self.automatic_changes,
            &self.renewals,
        ];
        for part in parts.into_iter().flatten() {
            events.extend(part.changes.decompress_events(self.first_sequence));
        }
        events.sort_by_key(|event| event.sequence);
        events
    }
}
