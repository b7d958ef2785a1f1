//! The parts of imports, from feature level 4 on.
//!
//! The commit has the result of an operation that was sent whole. What servers were sent in advance
//! only shortens its batches, so a wrong prediction changes no result.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::FeatureLevel;
use serde::{Deserialize, Serialize};

use super::capacity::RuleUsage;
use super::list_jobs::ListSource;
use super::{MAX_SUBMISSION_AGE_MS, StateMachine};
use crate::batch::BatchEntry;
use crate::batch::bulk::{BulkChange, NumberSet, SetChunk, encode_entries};
use crate::format::decode;
use crate::request::upload::{PartId, RulePart, UploadKind, UploadScope, UploadedRules};
use crate::{
    Change, Operation, Outcome, Preconditions, Refusal, RefusalKind, Reply, RuleSpec, Setting,
    Submission,
};

/// Long enough for several retries of an import that is too long for one request's timeout.
const PART_RETENTION_MS: u64 = 120_000;
/// Two requests of the greatest size.
const MAX_BYTES_PER_TOKEN: usize = 80 << 20;
/// A token with a rule quota gets this much for each rule, so that few cannot fill the room of all.
const BYTES_PER_QUOTA_RULE: usize = 2 << 10;
const MIN_BYTES_PER_TOKEN: usize = 2 << 20;
/// Named tokens together cannot take the room of the fleet's operator token.
const MAX_NAMED_TOKEN_BYTES: usize = 2 * MAX_BYTES_PER_TOKEN;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct UploadedPart {
    /// The encoded [`Operation::UploadPart`].
    operation: Bytes,
    /// The indexes of the rules that every server holds.
    streamed_indexes: NumberSet,
    /// Only this named token can commit the part.
    token: Option<Arc<str>>,
    expires_at_ms: u64,
    /// Whether a job is committing the part. It then stays, whatever else happens.
    is_pinned: bool,
    feeds: Vec<Arc<str>>,
    rule_count: usize,
}

/// A list of a part: its feed, each rule's index in [`UploadedRules`] if it has one, and the rules.
pub(super) type DecodedList = (Option<Arc<str>>, Vec<Option<u64>>, Vec<RuleSpec>);

pub(super) type UploadedParts = BTreeMap<PartId, UploadedPart>;

/// For each rule of each list that is being committed, its part and its index in [`UploadedRules`].
pub(super) type PartLocations = BTreeMap<Option<Arc<str>>, Vec<Option<(PartId, u64)>>>;

fn refuse_missing_part() -> Refusal {
    RefusalKind::Unavailable
        .with_message("a part of the import has expired, so this request changed no rule; retry")
}

impl StateMachine {
    /// Returns the outcome of a part that needs no consensus: an earlier attempt has saved it, or
    /// has finished. If that changes before the commit, the commit is refused as unavailable.
    pub(crate) fn find_redundant_part_outcome(
        &self,
        part: &RulePart,
        submission: &Submission,
    ) -> Option<Outcome> {
        let id = PartId::new(submission.split_operation().ok()?.1);
        let is_saved = self.uploaded_parts.get(&id).is_some_and(|uploaded| {
            uploaded.expires_at_ms > self.state.time_ms().saturating_add(MAX_SUBMISSION_AGE_MS)
        });
        (is_saved || self.has_finished_upload(part)).then(|| self.build_outcome(None))
    }

    fn has_finished_upload(&self, part: &RulePart) -> bool {
        matches!(part.scope, UploadScope::Key(key, _) if self.has_idempotency_key(key))
    }

    pub(super) fn upload_part(&mut self, part: &RulePart, submission: &Submission) -> Reply {
        self.evict_idempotency_keys();
        if self.has_finished_upload(part) {
            return Ok(self.build_outcome(None));
        }
        let (operation, token) = (submission.split_operation()?.1, &submission.author.token);
        let id = PartId::new(operation);
        let expires_at_ms = self.state.time_ms().saturating_add(PART_RETENTION_MS);
        if let Some(uploaded) = self.uploaded_parts.get_mut(&id) {
            uploaded.expires_at_ms = expires_at_ms;
            return Ok(self.build_outcome(None));
        }
        if let Err(refusal) = self.check_list_lengths(part, submission) {
            // Another attempt may be on its way, and must get the same outcome.
            if let UploadScope::Key(key, _) = part.scope
                && !self.has_list_key(key)
            {
                self.store_first_reply(key, part.fingerprint, &Err(refusal.clone()));
            }
            return Err(refusal);
        }
        self.check_upload_room(token.as_ref(), operation.len())?;
        let (mut streamed_indexes, mut specs) = (NumberSet::default(), Vec::new());
        let entries = (part.lists.iter())
            .flat_map(|((feed, specs), _)| specs.iter().map(move |spec| (feed, spec)));
        for (index, (feed, spec)) in (0..).zip(entries) {
            if !feed
                .as_ref()
                .is_some_and(|name| self.may_have_feed_entry(name, spec))
            {
                streamed_indexes.push_number(index);
                specs.push(spec);
            }
        }
        // The commit refuses what exceeds the token's quota, and no server needs to receive that.
        if !self.fits_rule_quota(token.as_ref(), specs.len()) {
            (streamed_indexes, specs) = Default::default();
        }
        let entries = match &part.set_chunk {
            _ if !specs.is_empty() => Some(encode_entries(&specs)),
            Some((name, chunk)) => {
                (self.state.get_set_chunk(name, part.index) != Some(chunk)).then(|| chunk.clone())
            }
            None => None,
        };
        if let Some(entries) = entries {
            let rules = UploadedRules {
                id,
                rule_count: specs.len(),
                entries,
            };
            self.commit_change(Change::Setting(Setting::PartUploaded(rules)));
        }
        let uploaded = UploadedPart {
            operation: Bytes::copy_from_slice(operation),
            streamed_indexes,
            token: token.clone(),
            expires_at_ms,
            is_pinned: false,
            feeds: (part.lists.iter().filter_map(|((feed, _), _)| feed.clone())).collect(),
            rule_count: part.lists.iter().map(|((_, specs), _)| specs.len()).sum(),
        };
        self.uploaded_parts.insert(id, uploaded);
        Ok(self.build_outcome(None))
    }

    /// Refuses a part of a list that exceeds a limit even if its feed already has some of its rules.
    fn check_list_lengths(&self, part: &RulePart, submission: &Submission) -> Result<(), Refusal> {
        part.lists.iter().try_for_each(|((feed, _), length)| {
            let live_count = feed.as_ref().map_or(0, |name| self.count_feed_rules(name));
            let [allowlist_count, other_count] = [length.allowlist_count, length.other_count]
                .map(|count| (count as usize).saturating_sub(live_count));
            let added = RuleUsage::from_counts(allowlist_count, other_count);
            self.check_usage(added, RuleUsage::default(), &submission.author)
        })
    }

    fn fits_rule_quota(&self, token: Option<&Arc<str>>, added_count: usize) -> bool {
        self.get_rule_quota(token).is_none_or(|quota| {
            let own_parts =
                (self.uploaded_parts.iter()).filter(|(_, part)| part.token.as_ref() == token);
            let streamed = own_parts.filter_map(|(id, _)| self.state.uploaded_rules().get(id));
            added_count + streamed.map(|rules| rules.rule_count).sum::<usize>() <= quota
        })
    }

    /// Discards the parts of a token that has uploaded more than its quota can need.
    fn check_upload_room(
        &mut self,
        token: Option<&Arc<str>>,
        added_bytes: usize,
    ) -> Result<(), Refusal> {
        let (mut own_bytes, mut named_bytes) = (added_bytes, added_bytes);
        for part in self.uploaded_parts.values() {
            // The entry's own size bounds the number of short parts.
            let byte_count = part.operation.len().max(1024);
            own_bytes += byte_count * usize::from(part.token.as_ref() == token);
            named_bytes += byte_count * usize::from(part.token.is_some());
        }
        let quota = self.get_rule_quota(token).unwrap_or(usize::MAX);
        // A token that is above its quota may still replace the rules that it has.
        let max_rule_count = quota.max(token.map_or(0, |name| self.counts.count_token_rules(name)));
        let max_own_bytes = (max_rule_count.saturating_mul(BYTES_PER_QUOTA_RULE))
            .clamp(MIN_BYTES_PER_TOKEN, MAX_BYTES_PER_TOKEN);
        if own_bytes > max_own_bytes && max_own_bytes < MAX_BYTES_PER_TOKEN {
            self.remove_uploaded_parts(|_, part| part.token.as_ref() == token);
            return Err(RefusalKind::RuleLimit.with_message(format!(
                "unfinished imports exceed the limit of {max_own_bytes} bytes for this token, whose rule_quota is {quota}"
            )));
        }
        if own_bytes > max_own_bytes || token.is_some() && named_bytes > MAX_NAMED_TOKEN_BYTES {
            return Err(RefusalKind::Overloaded.with_message(format!(
                "unfinished imports have reached the limit of {max_own_bytes} bytes for this token, or \
                 {MAX_NAMED_TOKEN_BYTES} for all named tokens; retry within {} s",
                PART_RETENTION_MS / 1000
            )));
        }
        Ok(())
    }

    /// Returns the lists of the part `id`, and its chunk of a set.
    pub(super) fn decode_part(
        &self,
        id: &PartId,
    ) -> Result<(Vec<DecodedList>, Option<Bytes>), Refusal> {
        let uploaded = self
            .uploaded_parts
            .get(id)
            .ok_or_else(refuse_missing_part)?;
        let Operation::UploadPart(part) = decode(&uploaded.operation)? else {
            return Ok(Default::default());
        };
        let mut streamed = (0..).zip(uploaded.streamed_indexes.iter()).peekable();
        let mut positions = (0..).map(|index| {
            let entry = streamed.next_if(|(_, streamed_index)| *streamed_index == index);
            entry.map(|(position, _)| position)
        });
        let lists = part.lists.into_iter().map(|((feed, specs), _)| {
            (feed, positions.by_ref().take(specs.len()).collect(), specs)
        });
        Ok((lists.collect(), part.set_chunk.map(|(_, chunk)| chunk)))
    }

    /// Describes the list of `operation`, if that is a commit or writes a feed.
    fn find_list_source(
        &self,
        operation: &Operation,
        submission: &Submission,
    ) -> Result<Option<ListSource>, Refusal> {
        let (mut rule_count, mut part_ids) = (operation.iter_specs().count(), Vec::new());
        let (kind, mut feeds): (_, BTreeSet<_>) = match operation {
            Operation::ReplaceFeed { name, .. } => {
                (UploadKind::ReplaceFeed(Arc::clone(name)), BTreeSet::new())
            }
            Operation::ImportWithFeeds { feeds, .. } => {
                (UploadKind::ImportWithFeeds, feeds.keys().cloned().collect())
            }
            Operation::CommitUpload { kind, parts } => {
                let (mut feeds, mut seen_ids) = (BTreeSet::new(), BTreeSet::new());
                for id in parts {
                    let part = self.uploaded_parts.get(id).filter(|part| {
                        part.token == submission.author.token
                            && !part.is_pinned
                            && seen_ids.insert(id)
                    });
                    let part = part.ok_or_else(refuse_missing_part)?;
                    let names = part.feeds.iter().filter(|it| kind.includes_list(Some(it)));
                    feeds.extend(names.cloned());
                    rule_count += part.rule_count;
                }
                part_ids.clone_from(parts);
                (kind.clone(), feeds)
            }
            _ => return Ok(None),
        };
        if let UploadKind::ReplaceFeed(name) = &kind {
            feeds.insert(Arc::clone(name));
        }
        Ok(Some(ListSource {
            kind,
            feeds,
            rule_count,
            part_ids,
        }))
    }

    /// Runs an operator's `operation` at feature level 4, or leaves it to a job if it is a long list.
    pub(super) fn execute_or_defer(
        &mut self,
        operation: &Operation,
        preconditions: &Preconditions,
        submission: &Submission,
    ) -> Reply {
        let part_ids = match operation {
            Operation::CommitUpload { parts, .. } => &parts[..],
            Operation::ReplaceFeed { .. } | Operation::ImportWithFeeds { .. } => &[],
            _ => return self.execute_once_per_key(operation, preconditions, submission),
        };
        self.evict_idempotency_keys();
        // A repetition gets the first outcome, whose request has used the parts.
        if (submission.idempotency_key).is_some_and(|key| self.has_idempotency_key(key)) {
            self.release_parts(part_ids, submission);
            return self.execute_once_per_key(operation, preconditions, submission);
        }
        let [fingerprint, _] = self.compute_fingerprints(operation, preconditions, submission)?;
        if let Some(reply) = self.join_list_job(submission, fingerprint, part_ids) {
            return reply;
        }
        match (self.find_list_source(operation, submission)?, operation) {
            (Some(source), _) if self.needs_list_job(&source) => {
                self.start_list_job(submission, fingerprint, source)
            }
            (_, Operation::CommitUpload { kind, parts }) => {
                self.commit_upload(kind, parts, preconditions, submission)
            }
            _ => self.execute_once_per_key(operation, preconditions, submission),
        }
    }

    /// Runs the operation of `kind` with the rules of the parts `ids`, and removes those parts.
    fn commit_upload(
        &mut self,
        kind: &UploadKind,
        ids: &[PartId],
        preconditions: &Preconditions,
        submission: &Submission,
    ) -> Reply {
        let (mut lists, mut locations) = (BTreeMap::<_, Vec<_>>::new(), PartLocations::new());
        let (mut set_chunks, mut chunk_sources) = (Vec::new(), Vec::new());
        for id in ids {
            let (part_lists, set_chunk) = self.decode_part(id)?;
            if let (Some(chunk), UploadKind::ReplaceSet(spec)) = (set_chunk, kind) {
                let streamed = self.state.uploaded_rules().get(id).map(|it| &it.entries);
                chunk_sources.push(if streamed == Some(&chunk) {
                    SetChunk::Uploaded(*id)
                } else if self.state.get_set_chunk(&spec.name, set_chunks.len()) == Some(&chunk) {
                    SetChunk::Unchanged
                } else {
                    SetChunk::Inline(chunk.clone())
                });
                set_chunks.push(chunk);
            }
            for (feed, positions, mut specs) in part_lists {
                let part_locations = positions.into_iter().map(|position| Some((*id, position?)));
                (locations.entry(feed.clone()).or_default()).extend(part_locations);
                lists.entry(feed).or_default().append(&mut specs);
            }
        }
        self.batch.part_locations = locations;
        let (operation, entry_count) =
            (kind.join_parts(lists, set_chunks), self.batch.entries.len());
        let reply = self.execute_once_per_key(&operation, preconditions, submission);
        if let [entry] = &mut self.batch.entries[entry_count..]
            && let BatchEntry::Change(Change::Setting(Setting::SetReplaced(set)), _) = entry
        {
            set.content = Arc::default();
            *entry =
                BatchEntry::Bulk(BulkChange::ReplaceSet((**set).clone(), chunk_sources).into());
        }
        self.batch.part_locations.clear();
        self.release_parts(ids, submission);
        reply
    }

    pub(super) fn set_parts_pinned(&mut self, ids: &[PartId], is_pinned: bool) {
        for id in ids {
            (self.uploaded_parts.entry(*id)).and_modify(|part| part.is_pinned = is_pinned);
        }
    }

    /// Removes those of the parts `ids` that belong to the token of `submission`.
    pub(super) fn release_parts(&mut self, ids: &[PartId], submission: &Submission) {
        let ids: BTreeSet<_> = ids.iter().collect();
        let token = &submission.author.token;
        self.remove_uploaded_parts(|id, part| part.token == *token && ids.contains(id));
    }

    pub(super) fn expire_uploaded_parts(&mut self) {
        let time_ms = self.state.time_ms();
        self.remove_uploaded_parts(|_, part| part.expires_at_ms <= time_ms);
    }

    fn remove_uploaded_parts(&mut self, is_removed: impl Fn(&PartId, &UploadedPart) -> bool) {
        let removed = self
            .uploaded_parts
            .extract_if(.., |id, part| !part.is_pinned && is_removed(id, part));
        let streamed_ids: Arc<[_]> = removed
            .map(|(id, _)| id)
            .filter(|id| self.state.uploaded_rules().contains_key(id))
            .collect();
        if !streamed_ids.is_empty() {
            self.commit_change(Change::Setting(Setting::PartsReleased(streamed_ids)));
        }
    }

    pub(super) fn has_level_4(&self) -> bool {
        self.state.feature_level() >= FeatureLevel::V4
    }
}
