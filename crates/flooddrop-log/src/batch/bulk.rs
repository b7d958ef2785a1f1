//! Batch entries of feature level 4 that stand for many changes, so that an import, the replacement
//! of a feed and the end of their rules each take a short batch.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::source_set::SourceSet;
use flooddrop_core::{Action, Author, Match, Mode, Origin, Rule, RuleId, SiteId};
use serde::{Deserialize, Serialize};

use super::BatchEntry;
use crate::format::{append_value, decode, encode};
use crate::request::upload::PartId;
use crate::state::add_duration;
use crate::{AppliedChange, Change, EncodedRule, LogState, NamedSet, RuleSpec, Setting};

/// Ascending numbers, as runs: the gap before each, and its length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct NumberSet {
    runs: Vec<(u64, u64)>,
    /// One above the last number.
    end: u64,
}

impl NumberSet {
    fn from_number(number: u64) -> Self {
        let mut set = Self::default();
        set.push_number(number);
        set
    }

    /// Appends `number` if it is above all others, and returns whether it was.
    pub(crate) fn push_number(&mut self, number: u64) -> bool {
        let (Some(gap), Some(end)) = (number.checked_sub(self.end), number.checked_add(1)) else {
            return false;
        };
        match self.runs.last_mut() {
            Some((_, length)) if gap == 0 => *length += 1,
            _ => self.runs.push((gap, 1)),
        }
        self.end = end;
        true
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = u64> {
        let ranges = self.runs.iter().scan(0_u64, |end, (gap, length)| {
            let start = end.saturating_add(*gap);
            *end = start.saturating_add(*length);
            Some(start..*end)
        });
        ranges.flatten()
    }
}

/// What an operator's write gives each of its rules, besides the rule's specification.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct WriteContext {
    pub(crate) unix_ms: u64,
    /// The log time from which TTLs count. All steps of a list have that of its first.
    pub(crate) time_ms: u64,
    pub(crate) feed: Option<Arc<str>>,
    pub(crate) author: Author,
}

/// Consecutive changes, which take one revision each.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum BulkChange {
    /// Creates the uploaded rules at these indexes, with the IDs `numbers`.
    Create {
        context: WriteContext,
        numbers: NumberSet,
        parts: Vec<(PartId, NumberSet)>,
    },
    /// Writes the next version of these rules, with the same action and match.
    Update {
        context: WriteContext,
        terms: RuleTerms,
        numbers: NumberSet,
    },
    /// Withdraws these rules without a suppression or, without an author, expires them.
    End(Option<Author>, NumberSet),
    /// Gives a set, whose `content` is empty here, these chunks. It is one change.
    ReplaceSet(NamedSet, Vec<SetChunk>),
}

/// Where a server finds a chunk of a set's next version.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum SetChunk {
    Uploaded(PartId),
    /// At the same index in the current version.
    Unchanged,
    Inline(Bytes),
}

/// A rule's TTL, mode and sites.
pub(crate) type RuleTerms = (Option<Duration>, Mode, Vec<SiteId>);

impl WriteContext {
    /// Builds the first version of an operator's rule.
    pub(crate) fn build_operator_rule(&self, id: RuleId, spec: &RuleSpec) -> Rule {
        Rule {
            created_at_unix_ms: self.unix_ms,
            expires_at_unix_ms: spec.ttl.map(|ttl| add_duration(self.time_ms, ttl)),
            author: self.author.clone(),
            mode: spec.mode,
            sites: spec.get_sorted_sites(),
            feed: self.feed.clone(),
            ..Rule::new(id, Origin::Operator, spec.action, spec.matcher.clone())
        }
    }

    pub(crate) fn build_next_version(&self, previous: &Rule, spec: &RuleSpec) -> Rule {
        Rule {
            version: previous.version.saturating_add(1),
            created_at_unix_ms: previous.created_at_unix_ms,
            evidence: previous.evidence.clone(),
            ..self.build_operator_rule(previous.id, spec)
        }
    }
}

impl LogState {
    /// Applies the changes that a replica made in this state and wrote as `bulk`.
    pub(crate) fn apply_bulk_change(
        &mut self,
        bulk: &BulkChange,
        applied: &mut Vec<AppliedChange>,
    ) {
        match bulk {
            BulkChange::Create {
                context,
                numbers,
                parts,
            } => {
                let (mut rules, mut numbers) = (Vec::new(), numbers.iter());
                for (id, indexes) in parts {
                    rules.append(&mut self.build_uploaded_rules(
                        id,
                        indexes,
                        &mut numbers,
                        context,
                    ));
                }
                self.apply_changes(rules.into_iter().map(Change::Create), applied);
            }
            BulkChange::Update {
                context,
                terms,
                numbers,
            } => {
                let live = numbers
                    .iter()
                    .map_while(|number| self.rules().get(RuleId::Global(number)));
                let rules = EncodedRule::encode_together(live, |bytes, previous| {
                    let previous = previous.decode();
                    let spec = build_spec(previous.action, previous.matcher.clone(), terms);
                    append_value(bytes, &context.build_next_version(&previous, &spec));
                });
                self.apply_changes(rules.into_iter().map(Change::Update), applied);
            }
            BulkChange::ReplaceSet(set, chunks) => {
                let chunks = chunks
                    .iter()
                    .enumerate()
                    .filter_map(|(index, chunk)| match chunk {
                        SetChunk::Uploaded(id) => Some(&self.uploaded_rules().get(id)?.entries),
                        SetChunk::Unchanged => self.get_set_chunk(&set.name, index),
                        SetChunk::Inline(bytes) => Some(bytes),
                    });
                let next = NamedSet {
                    content: SourceSet::from_chunks(chunks.cloned().collect()).into(),
                    ..set.clone()
                };
                let change = Change::Setting(Setting::SetReplaced(next.into()));
                applied.push(self.apply_attributed_change(change, Some(Arc::clone(&set.author))));
            }
            BulkChange::End(author, numbers) => {
                let ids: Vec<_> = numbers.iter().take(self.rules().len()).collect();
                let ends = ids
                    .into_iter()
                    .map(|number| build_end(RuleId::Global(number), author.clone()));
                self.apply_changes(ends, applied);
            }
        }
    }

    pub(crate) fn get_set_chunk(&self, name: &str, index: usize) -> Option<&Bytes> {
        self.sets().get(name)?.content.chunks().get(index)
    }

    fn apply_changes(
        &mut self,
        changes: impl ExactSizeIterator<Item = Change>,
        applied: &mut Vec<AppliedChange>,
    ) {
        /// Without room for the batch's other changes, the first of them would move all of these.
        const SPARE_CHANGES: usize = 1024;
        if applied.capacity() - applied.len() < changes.len() {
            applied.reserve(changes.len() + SPARE_CHANGES);
        }
        applied.extend(changes.map(|change| self.apply_attributed_change(change, None)));
    }

    /// Builds the bytes of [`WriteContext::build_operator_rule`] without decoding a match, because each server
    /// on a batch's way does this before it passes the batch on.
    fn build_uploaded_rules(
        &self,
        id: &PartId,
        indexes: &NumberSet,
        numbers: impl Iterator<Item = u64>,
        context: &WriteContext,
    ) -> Vec<EncodedRule> {
        let part = self.uploaded_rules().get(id);
        let entries: Option<Vec<(&[u8], RuleTerms)>> =
            part.and_then(|part| decode(&part.entries).ok());
        let entries = entries.unwrap_or_default();
        let selected = indexes
            .iter()
            .map_while(|index| entries.get(usize::try_from(index).ok()?));
        let mut last_tail: Option<(&RuleTerms, Vec<u8>)> = None;
        EncodedRule::encode_together(
            selected.zip(numbers),
            |bytes, ((action_and_match, terms), number)| {
                last_tail.take_if(|(last_terms, _)| *last_terms != terms);
                let (_, tail) = last_tail.get_or_insert_with(|| {
                    let template = build_spec(Action::Drop, Match::default(), terms);
                    let rule = context.build_operator_rule(RuleId::Global(0), &template);
                    (terms, EncodedRule::encode_tail(&rule))
                });
                let id = RuleId::Global(number);
                append_value(bytes, &(id, 1_u32, Origin::Operator));
                bytes.extend_from_slice(action_and_match);
                bytes.extend_from_slice(tail);
            },
        )
    }
}

fn build_spec(action: Action, matcher: Match, (ttl, mode, sites): &RuleTerms) -> RuleSpec {
    RuleSpec {
        ttl: *ttl,
        mode: *mode,
        sites: sites.clone(),
        ..RuleSpec::new(action, matcher)
    }
}

/// Encodes `specs` as [`crate::request::upload::UploadedRules::entries`].
pub(crate) fn encode_entries(specs: &[&RuleSpec]) -> Bytes {
    let build_entry = |spec: &&RuleSpec| {
        let mut action_and_match = Vec::new();
        append_value(&mut action_and_match, &(spec.action, &spec.matcher));
        (
            Bytes::from(action_and_match),
            (spec.ttl, spec.mode, spec.sites.clone()),
        )
    };
    encode(
        &specs
            .iter()
            .map(build_entry)
            .collect::<Vec<(Bytes, RuleTerms)>>(),
    )
}

/// Returns the withdrawal of a rule without a suppression or, without an author, its expiry.
pub(crate) fn build_end(id: RuleId, author: Option<Author>) -> Change {
    author.map_or(Change::Expire(id), |author| Change::Withdraw {
        id,
        author,
        suppression: None,
    })
}

/// One change of a global rule, in the terms of a [`BulkChange`].
pub(crate) enum BulkItem<'a> {
    /// The creation of the uploaded rule at this index.
    Create(&'a WriteContext, PartId, u64),
    Update(&'a WriteContext, &'a RuleSpec),
    End(Option<&'a Author>),
}

/// Replaces the last of `entries`, which changed the rule `number` as `item` says, with a part of
/// the bulk entry before it or with a new one.
pub(crate) fn compact_last_entry(entries: &mut Vec<BatchEntry>, number: u64, item: &BulkItem) {
    entries.pop();
    if let Some(BatchEntry::Bulk(bulk)) = entries.last_mut()
        && bulk.extend(number, item)
    {
        return;
    }
    let bulk = match *item {
        BulkItem::Create(context, id, index) => BulkChange::Create {
            context: context.clone(),
            numbers: NumberSet::from_number(number),
            parts: vec![(id, NumberSet::from_number(index))],
        },
        BulkItem::Update(context, spec) => BulkChange::Update {
            context: context.clone(),
            terms: (spec.ttl, spec.mode, spec.sites.clone()),
            numbers: NumberSet::from_number(number),
        },
        BulkItem::End(author) => BulkChange::End(author.cloned(), NumberSet::from_number(number)),
    };
    entries.push(BatchEntry::Bulk(bulk.into()));
}

impl BulkChange {
    /// Appends the change of the rule `number` if it fits, and returns whether it did.
    fn extend(&mut self, number: u64, item: &BulkItem) -> bool {
        match (self, item) {
            (
                Self::Create {
                    context,
                    numbers,
                    parts,
                },
                BulkItem::Create(other, id, index),
            ) => {
                if context != *other || !numbers.push_number(number) {
                    return false;
                }
                let last_part = parts.last_mut().filter(|(last_id, _)| last_id == id);
                if !last_part.is_some_and(|(_, indexes)| indexes.push_number(*index)) {
                    parts.push((*id, NumberSet::from_number(*index)));
                }
                true
            }
            (
                Self::Update {
                    context,
                    terms: (ttl, mode, sites),
                    numbers,
                },
                BulkItem::Update(other, spec),
            ) => {
                (&*context, *ttl, *mode, &*sites) == (other, spec.ttl, spec.mode, &spec.sites)
                    && numbers.push_number(number)
            }
            (Self::End(author, numbers), BulkItem::End(other)) => {
                author.as_ref() == *other && numbers.push_number(number)
            }
            _ => false,
        }
    }
}
