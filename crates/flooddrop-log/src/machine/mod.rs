//! The deterministic state machine that every replica runs.

mod authorization;
mod blackholes;
mod capacity;
mod clock_offset;
mod derived_rules;
mod directory;
mod expiry;
mod feeds;
mod idempotency;
mod list_jobs;
mod lost_changes;
mod operator;
mod proposal;
mod reply_cache;
mod retraction;
mod sets;
mod snapshot;
mod tombstone;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{Author, FeatureLevel, Rule, RuleId};

pub use self::authorization::MAX_TOKENS;
pub use self::blackholes::{Blackhole, BlackholeEndCause};
pub use self::capacity::MAX_ALLOWLIST_ENTRIES;
use self::capacity::RuleCounts;
pub(crate) use self::clock_offset::MIN_CLOCK_OFFSET_MS;
use self::derived_rules::DerivedRules;
use self::directory::EnrollmentState;
use self::expiry::Expiry;
pub use self::feeds::check_feed_name;
use self::list_jobs::ListJob;
pub(crate) use self::list_jobs::MAX_STEP_CHANGES;
pub(crate) use self::lost_changes::AbandonedChanges;
pub use self::lost_changes::{RenewalReport, RenewalSource};
pub use self::operator::MAX_SUPPRESSIONS;
pub(crate) use self::proposal::ProposalPlan;
use self::reply_cache::ReplyCache;
pub use self::retraction::RETRACTION_DELAY;
pub use self::sets::{
    MAX_SETS, MAX_TOTAL_SET_RANGES, NamedSet, SetSpec, SetTable, refuse_unknown_set,
};
pub use self::snapshot::MachineSnapshot;
use self::tombstone::Tombstones;
use self::upload::{PartLocations, UploadedParts};
use crate::attestation::Attestation;
use crate::batch::BatchEntry;
use crate::batch::bulk::{BulkItem, build_end, compact_last_entry};
use crate::reply::is_pending;
use crate::{
    AppliedChange, Change, Command, Effect, EpochTail, Genesis, LogState, Operation, Outcome,
    Preconditions, Refusal, RefusalKind, Reply, Setting, Submission,
};

/// A submission is refused this long after the log time that its author had seen. Replies and
/// tombstones are therefore needed no longer than this.
const MAX_SUBMISSION_AGE_MS: u64 = 20_000;
const MAX_CACHED_REPLIES: usize = 1_000_000;
/// Bounds the reply caches by bytes too.
const MAX_REFUSAL_BYTES: usize = 320;
/// More rules are due in a command only when a long list expires. The others then wait for steps.
const MAX_EXPIRIES_PER_COMMAND: usize = 512;

/// What a command did.
#[derive(Debug)]
pub struct AppliedCommand {
    /// The batch for subscribers, unless nothing but the time changed.
    pub record: Option<Bytes>,
    /// The changes in `record`.
    pub changes: Vec<Change>,
    /// The reply to each submission, in order.
    pub replies: Vec<Reply>,
    /// The replies to submissions that got [`Effect::Pending`], now or in an earlier command.
    pub deferred_replies: Vec<(Submission, Reply)>,
}

/// The log's state, and what only replicas need to decide on operations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StateMachine {
    state: LogState,
    last_rule_number: u64,
    tombstones: Tombstones,
    replies_by_request_id: ReplyCache,
    replies_by_idempotency_key: ReplyCache,
    /// The replies to the operations of batches, from feature level 3 on.
    batch_replies: ReplyCache,
    /// The live rules that were automatic before an update, from feature level 3 on.
    derived_rules: DerivedRules,
    /// The positions before this epoch's last batches, from feature level 3 on.
    epoch_tail: EpochTail,
    uploaded_parts: UploadedParts,
    enrollment: EnrollmentState,
    list_jobs: Vec<ListJob>,
    /// The last of `expiries` that waits for a job.
    expiry_cursor: Option<Expiry>,
    /// Derived from the rules, as are `expiries`, `feeds`, `feed_keys` and `rule_bytes`.
    counts: RuleCounts,
    expiries: BTreeSet<Expiry>,
    feeds: BTreeMap<Arc<str>, BTreeSet<RuleId>>,
    feed_keys: feeds::FeedKeys,
    rule_bytes: usize,
    batch: OpenBatch,
}

/// The command being applied. It is empty between commands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct OpenBatch {
    clock_offset_ms: u64,
    /// False for the commands of a restore, and of a leader that is still replaying its log.
    has_clock_reading: bool,
    entries: Vec<BatchEntry>,
    /// What `entries` did.
    changes: Vec<Change>,
    part_locations: PartLocations,
    deferred_replies: Vec<(Submission, Reply)>,
}

impl StateMachine {
    /// Returns the state that subscribers see.
    pub const fn state(&self) -> &LogState {
        &self.state
    }

    pub(crate) fn set_attestation(&mut self, attestation: Attestation) {
        self.state.set_attestation(attestation);
    }

    fn index_state(state: LogState) -> Self {
        let mut machine = Self::default();
        for rule in state.rules().iter() {
            machine.index_rule(&rule.decode());
            machine.rule_bytes += rule.count_bytes();
            machine.last_rule_number = rule.decode_id().number();
        }
        Self { state, ..machine }
    }

    /// Returns the reply that a log with `state` gives to an operator's `operation`, for a dry run.
    pub fn simulate_operation(state: LogState, operation: &Operation, author: Author) -> Reply {
        if state.cursor().is_empty() {
            return Err(RefusalKind::Unavailable
                .with_message("this server has not yet received the state of the rule log"));
        }
        let submission = Submission::new(0, author, &state, operation);
        Self::index_state(state).execute_operation(
            operation,
            &Preconditions::default(),
            &submission,
        )
    }

    /// Applies a committed command: advances the time, expires rules, then runs each operation.
    pub fn apply(&mut self, command: &Command) -> AppliedCommand {
        let previous = self.state.cursor();
        self.batch.clock_offset_ms = command.clock_offset_ms;
        // A restarted leader that has not yet applied its own log proposes its wall-clock time.
        if command.genesis.is_none() || previous.is_empty() {
            self.state.advance_time(command.time_ms);
        }
        if previous.is_empty() {
            if let Some(genesis) = &command.genesis {
                self.initialize_log(genesis, command.epoch);
            }
        } else if command.epoch > previous.epoch {
            self.start_epoch(command.epoch);
        }
        if let Some(replicas) = &command.replicas
            && replicas != self.state.replicas()
            && !self.state.cursor().is_empty()
        {
            self.commit_change(Change::Replicas(replicas.clone()));
        }
        self.batch.has_clock_reading =
            command.required_level >= FeatureLevel::V3 && command.time_ms == self.state.time_ms();
        if !self.expiries.is_empty() || !self.state.suppressions().is_empty() {
            self.update_clock_offset();
        }
        // The commands of a restore have no level, and no steps follow them.
        let is_paced = command.required_level >= FeatureLevel::V4 && self.has_level_4();
        self.expire_rules(if is_paced {
            MAX_EXPIRIES_PER_COMMAND
        } else {
            usize::MAX
        });
        self.expire_suppressions();
        self.expire_uploaded_parts();
        self.expire_blackholes();
        let replies = command
            .submissions
            .iter()
            .map(|submission| self.apply_submission(submission, previous.is_empty()))
            .collect();
        let OpenBatch {
            entries,
            changes,
            deferred_replies,
            ..
        } = std::mem::take(&mut self.batch);
        let record = (!changes.is_empty()).then(|| self.state.finish_batch(previous, &entries));
        if record.is_some()
            && self.has_level_3()
            && !previous.is_empty()
            && previous.epoch == self.state.cursor().epoch
        {
            self.epoch_tail.push_cursor(previous);
        }
        AppliedCommand {
            record,
            changes,
            replies,
            deferred_replies,
        }
    }

    fn initialize_log(&mut self, genesis: &Genesis, epoch: u64) {
        let author = Author {
            reason: Some("initial configuration".into()),
            ..Author::default()
        };
        self.commit_change(Change::Epoch {
            log_id: genesis.log_id.max(1),
            epoch,
        });
        self.commit_change(Change::Policy(genesis.policy.clone(), author.clone()));
        for spec in &genesis.rules {
            self.insert_operator_rule(spec, &author);
        }
    }

    fn start_epoch(&mut self, epoch: u64) {
        // The lost end of the previous epoch may have issued rule IDs. The second bound separates
        // two recoveries from one backup, given epochs that are Unix milliseconds.
        const SKIPPED_RULE_IDS: u64 = 1_000_000_000;
        self.last_rule_number = self
            .last_rule_number
            .saturating_add(SKIPPED_RULE_IDS)
            .max(epoch.wrapping_mul(1000));
        if self.has_level_4() {
            self.enrollment.start_epoch();
        }
        self.renumber_list_jobs();
        let cursor = self.state.cursor();
        self.commit_change(Change::Epoch {
            log_id: cursor.log_id,
            epoch,
        });
        if self.has_level_3() {
            let mut tail = std::mem::take(&mut self.epoch_tail);
            tail.push_cursor(cursor);
            self.commit_change(Change::Setting(Setting::EpochEnded(tail.into())));
        }
    }

    /// Returns false only if applying `command` would end no rule and run no operation.
    pub(crate) fn may_change_rules(&self, command: &Command) -> bool {
        let first_expiry = self.expiries.first();
        !command.submissions.is_empty()
            || first_expiry.is_some_and(|expiry| expiry.time_ms <= command.time_ms)
    }

    fn expire_suppressions(&mut self) {
        let time_ms = self.state.time_ms();
        let suppressions = self.state.suppressions().values();
        let expired = suppressions.filter(|entry| entry.expires_at_unix_ms <= time_ms);
        for id in expired.map(|entry| entry.id).collect::<Vec<_>>() {
            self.commit_change(Change::EndSuppression(id));
        }
    }

    fn apply_submission(&mut self, submission: &Submission, is_first_command: bool) -> Reply {
        if self.state.cursor().is_empty() {
            return Err(RefusalKind::Unavailable.with_message("the rule log is not initialized"));
        }
        self.check_author(&submission.author)?;
        let (preconditions, operation) = submission.decode_operation()?;
        // Proposals, steps and the leader's keys are harmless when repeated, so they take no space in the reply cache. An
        // operation in the log's first command cannot be a duplicate.
        let is_repeatable = matches!(
            operation,
            Operation::ContinueLists(_) | Operation::SetOperatorKeys(_)
        );
        if !operation.needs_operator_token() || is_first_command || is_repeatable {
            return self.execute_operation(&operation, &preconditions, submission);
        }
        let time_ms = self.state.time_ms();
        let cache = &mut self.replies_by_request_id;
        cache.evict_entries(
            time_ms.saturating_sub(MAX_SUBMISSION_AGE_MS),
            MAX_CACHED_REPLIES,
        );
        if let Some(cached) = cache.get(submission.request_id) {
            return cached.reply.clone();
        }
        if self.has_list_request(submission.request_id) {
            return Ok(self.build_pending_outcome());
        }
        // A diverged agent has seen nothing of this log, and must still be able to adopt it.
        if !matches!(operation, Operation::AdoptLog { .. }) {
            self.check_submission_age(submission)?;
        }
        let reply = if self.has_level_4() {
            self.execute_or_defer(&operation, &preconditions, submission)
        } else {
            self.execute_once_per_key(&operation, &preconditions, submission)
        };
        if is_pending(&reply) {
            return reply;
        }
        // Refusals are cached too, or a delayed duplicate could save what the caller saw refused.
        self.replies_by_request_id
            .insert(submission.request_id, 0, time_ms, reply.clone());
        reply
    }

    /// Refuses a submission whose first reply may have left the cache.
    pub(crate) fn check_submission_age(&self, submission: &Submission) -> Result<(), Refusal> {
        if self
            .replies_by_request_id
            .has_evicted_since(submission.seen_time_ms)
            || !self.is_recent(submission, MAX_SUBMISSION_AGE_MS)
        {
            return Err(RefusalKind::Unavailable.with_message(format!(
                "the request is over {MAX_SUBMISSION_AGE_MS} ms old, or from another epoch of the rule log"
            )));
        }
        Ok(())
    }

    fn check_operation(
        &self,
        operation: &Operation,
        preconditions: &Preconditions,
        author: &Author,
    ) -> Result<(), Refusal> {
        operation.check_feature_level(self.state.feature_level())?;
        self.check_token(operation, author, preconditions.secret_hash)?;
        if self.has_level_3() {
            self.state.check_control_entry(operation)?;
        }
        preconditions.check_state(&self.state, operation)?;
        (operation.iter_specs()).try_for_each(|spec| self.state.check_source_set(spec))
    }

    fn execute_operation(
        &mut self,
        operation: &Operation,
        preconditions: &Preconditions,
        submission: &Submission,
    ) -> Reply {
        let mut reply = self
            .check_operation(operation, preconditions, &submission.author)
            .and_then(|()| self.dispatch_operation(operation, preconditions, submission));
        self.truncate_refusal(&mut reply);
        reply
    }

    fn truncate_refusal(&self, reply: &mut Reply) {
        if let Err(Refusal { message, .. }) = reply
            && self.has_level_3()
        {
            message.truncate(message.floor_char_boundary(MAX_REFUSAL_BYTES));
        }
    }

    fn dispatch_operation(
        &mut self,
        operation: &Operation,
        preconditions: &Preconditions,
        submission: &Submission,
    ) -> Reply {
        let author = &submission.author;
        match operation {
            Operation::Propose(proposal) => self.apply_proposal(proposal, submission),
            Operation::Retract(id) => self.retract_rule(*id, submission),
            Operation::Create(spec) => self.create_rule(spec, author),
            Operation::Update(id, spec) => {
                self.update_rule(*id, spec, preconditions.keeps_expiry, author)
            }
            Operation::Withdraw(id) => self.withdraw_rule(*id, author),
            Operation::Import(specs) => self.import_rules(specs, author),
            Operation::SetPolicy { policy, if_match } => {
                let previous_ttl = self.state.policy().rule_ttl;
                let outcome = self.set_policy(policy, *if_match, author)?;
                if self.has_level_3() && policy.rule_ttl < previous_ttl {
                    self.shorten_automatic_rules();
                }
                Ok(outcome)
            }
            Operation::Suppress(id, matcher) => self.suppress_local_rule(*id, matcher, author),
            Operation::ClearSuppression(id) => self.clear_suppressions(*id, author),
            Operation::RaiseFeatureLevel(level) => self.raise_feature_level(*level, author),
            Operation::ReplaceFeed { name, rules } => {
                feeds::check_feed_name(name)?;
                self.replace_feed(name, rules, author)
            }
            Operation::ImportWithFeeds { rules, feeds } => {
                self.import_with_feeds(rules, feeds, author)
            }
            Operation::UploadPart(part) => self.upload_part(part, submission),
            Operation::ContinueLists(max_change_count) => {
                self.continue_lists(*max_change_count);
                Ok(self.build_outcome(None))
            }
            Operation::CommitUpload { .. } => {
                Err(RefusalKind::Invalid.with_message("only a replica has the uploaded rules"))
            }
            Operation::CreateToken(spec) => Ok(Outcome {
                effect: preconditions
                    .token_nonce
                    .map_or(Effect::Applied, Effect::TokenCreated),
                ..self.create_token(spec, author)?
            }),
            Operation::AddBlackhole { address, ttl } => self.add_blackhole(*address, *ttl, author),
            Operation::RemoveBlackhole(address) => self.remove_blackhole(*address, author),
            Operation::ReplaceSet(spec) => self.replace_set(spec, author),
            Operation::RemoveSet(name) => self.remove_set(name, author),
            Operation::SetOperatorKeys(keys) => Ok(self.set_operator_keys(keys)),
            Operation::RevokeToken(name) => self.revoke_token(name, author),
            Operation::Directory(operation) => self.run_directory_operation(operation, author),
            // It would end the enrolled hosts' entries of the control allowlist.
            Operation::SetInventory { .. } if self.state.directory().is_some() => {
                Ok(self.build_outcome(None))
            }
            Operation::SetInventory {
                site_sizes,
                control_allowlist,
            } => self.set_inventory(site_sizes, control_allowlist, author),
            Operation::SetRevoked(server, is_revoked) => {
                if self.state.revoked_servers().contains(server) != *is_revoked {
                    if !is_revoked {
                        self.check_reinstatement(*server)?;
                    }
                    self.commit_attributed_change(Change::Revocation(*server, *is_revoked), author);
                }
                Ok(self.build_outcome(None))
            }
            Operation::AdoptLog { unix_ms } => {
                if *unix_ms > self.state.adopted_at_unix_ms() {
                    self.commit_attributed_change(Change::Adopt { unix_ms: *unix_ms }, author);
                }
                Ok(self.build_outcome(None))
            }
        }
    }

    /// Returns the reply to an operator's request that has been applied recently.
    pub(crate) fn get_cached_reply(&self, request_id: u64) -> Option<&Reply> {
        Some(&self.replies_by_request_id.get(request_id)?.reply)
    }

    fn has_level_3(&self) -> bool {
        self.state.feature_level() >= FeatureLevel::V3
    }

    fn has_level_2(&self) -> bool {
        self.state.feature_level() >= FeatureLevel::V2
    }

    /// Returns the leader's wall-clock time, for creation times and the expiry of tokens.
    const fn get_unix_ms(&self) -> u64 {
        self.state
            .time_ms()
            .saturating_add(self.batch.clock_offset_ms)
    }

    /// Returns whether the author had heard from this epoch within the last `max_age_ms`.
    fn is_recent(&self, submission: &Submission, max_age_ms: u64) -> bool {
        let (seen, own) = (submission.seen_cursor, self.state.cursor());
        let age_ms = self.state.time_ms().checked_sub(submission.seen_time_ms);
        (seen.log_id, seen.epoch) == (own.log_id, own.epoch)
            && seen.revision <= own.revision
            && age_ms.is_some_and(|age_ms| age_ms <= max_age_ms)
    }

    fn allocate_rule_id(&mut self) -> RuleId {
        self.last_rule_number = self.last_rule_number.wrapping_add(1);
        RuleId::Global(self.last_rule_number)
    }

    fn build_outcome(&self, rule: Option<(RuleId, u32)>) -> Outcome {
        Outcome {
            revision: self.state.revision(),
            rule,
            effect: Effect::Applied,
        }
    }

    /// Commits the first or the next version of a rule.
    fn commit_rule(&mut self, rule: &Rule) -> Outcome {
        if rule.expires_at_unix_ms.is_some() {
            self.update_clock_offset();
        }
        self.end_allowlisted_blackholes(rule);
        let build_change = if rule.version == 1 {
            Change::Create
        } else {
            Change::Update
        };
        self.commit_change(build_change(rule.into()));
        self.index_rule(rule);
        self.build_outcome(Some((rule.id, rule.version)))
    }

    fn index_rule(&mut self, rule: &Rule) {
        self.counts.add_rule(rule);
        self.index_feed_rule(rule);
        self.expiries.extend(Expiry::from_rule(rule));
    }

    fn commit_change(&mut self, change: Change) {
        self.commit_entry(change, None);
    }

    /// Withdraws a rule without a suppression or, without an author, expires it.
    fn commit_end(&mut self, id: RuleId, author: Option<&Author>) {
        self.commit_change(build_end(id, author.cloned()));
        self.compact_last_change(id, &BulkItem::End(author));
    }

    /// Writes the last change, which was `item` to the rule `id`, as a part of a bulk entry.
    fn compact_last_change(&mut self, id: RuleId, item: &BulkItem) {
        if self.has_level_4() {
            compact_last_entry(&mut self.batch.entries, id.number(), item);
        }
    }

    /// Commits a change that has no field for its author.
    fn commit_attributed_change(&mut self, change: Change, author: &Author) -> Outcome {
        let is_encodable = self.has_level_2() || matches!(change, Change::Setting(_));
        self.commit_entry(change, is_encodable.then(|| Arc::new(author.clone())));
        self.build_outcome(None)
    }

    fn commit_entry(&mut self, change: Change, author: Option<Arc<Author>>) {
        let applied = self
            .state
            .apply_attributed_change(change.clone(), author.clone());
        self.record_entry(BatchEntry::Change(change, author), applied);
    }

    /// Adds an applied entry to the batch, and removes the version it replaced from the indexes.
    fn record_entry(&mut self, entry: BatchEntry, applied: AppliedChange) {
        if let Change::Create(rule) | Change::Update(rule) = &applied.change {
            self.rule_bytes += rule.count_bytes();
        }
        // The suppression has ended the local copies, and any later ones belong to another rule.
        if let Change::EndSuppression(id) = &applied.change {
            self.derived_rules.remove(id);
        }
        if let Some(encoded) = applied.previous {
            let previous = encoded.decode();
            self.rule_bytes -= encoded.count_bytes();
            self.unindex_feed_rule(&previous);
            self.unplan_rule(&previous, encoded.count_bytes());
            if !matches!(applied.change, Change::Update(_)) {
                self.derived_rules.remove(&previous.id);
            }
            self.counts.remove_rule(&previous);
            if let Some(expiry) = Expiry::from_rule(&previous) {
                self.expiries.remove(&expiry);
            }
            self.tombstones
                .record_change(&applied.change, previous, &self.state);
        }
        self.batch.entries.push(entry);
        self.batch.changes.push(applied.change);
    }
}
