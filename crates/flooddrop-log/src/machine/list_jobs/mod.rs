//! Writes of long lists, which take many commands so that no other write waits for them.
//!
//! A job first reads its list and compares it with its feeds, which changes nothing. One command
//! then refuses it, or reserves its IDs and its room. From there on it cannot fail, and each step
//! writes a part of the difference. `journal/stepwise-lists.md` has the alternatives.

mod number_bitmap;
mod plan;
mod prefix_filter;
mod write;

use std::collections::BTreeSet;
use std::sync::Arc;

use flooddrop_core::{Author, Rule, RuleId};
use serde::{Deserialize, Serialize};

use self::plan::Plan;
use super::StateMachine;
use super::capacity::RuleUsage;
use super::idempotency::refuse_reused_key;
use crate::request::upload::{PartId, UploadKind};
use crate::{Change, Effect, Outcome, Refusal, RefusalKind, Reply, Setting, Submission};

/// A difference of up to this many changes is one batch. Agents spend about 10 ms on it.
const MAX_SINGLE_BATCH_CHANGES: usize = 4096;
/// The changes of one step. With other writes it stays below what a filter applies in place.
pub(crate) const MAX_STEP_CHANGES: usize = 3000;
/// Each job takes a share of every step.
const MAX_JOBS: usize = 64;
/// The first request, and its latest retries.
const MAX_REQUESTS_PER_JOB: usize = 16;

/// What a list names, and where its rules are.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct ListSource {
    pub(super) kind: UploadKind,
    pub(super) feeds: BTreeSet<Arc<str>>,
    pub(super) rule_count: usize,
    /// Empty if the rules are in the request itself.
    pub(super) part_ids: Vec<PartId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Stage {
    /// Reads the part with this index next.
    Reading(usize),
    /// Looks for unlisted rules, from this number on in the feed with this index.
    Scanning(usize, u64),
    /// The list is saved.
    Writing,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct ListJob {
    /// All get the job's reply. The first has the author and the preconditions.
    requests: Vec<Submission>,
    fingerprint: u64,
    source: ListSource,
    stage: Stage,
    plan: Plan,
}

impl ListJob {
    fn get_author(&self) -> &Author {
        &self.requests[0].author
    }

    fn get_id(&self) -> u64 {
        self.requests[0].request_id
    }

    fn get_replaced_feed(&self) -> Option<&Arc<str>> {
        match &self.source.kind {
            UploadKind::ReplaceFeed(name) => Some(name),
            _ => None,
        }
    }
}

impl StateMachine {
    /// Returns whether a list is too long for one command, or must wait for another.
    pub(super) fn needs_list_job(&self, source: &ListSource) -> bool {
        let feed_sizes = source.feeds.iter().map(|name| self.count_feed_rules(name));
        let mut others = self.list_jobs.iter().map(|job| &job.source.feeds);
        let is_set = matches!(source.kind, UploadKind::ReplaceSet(_));
        !is_set && source.rule_count + feed_sizes.sum::<usize>() > MAX_SINGLE_BATCH_CHANGES
            || others.any(|feeds| !feeds.is_disjoint(&source.feeds))
    }

    /// Returns whether a job will answer the request `request_id`.
    pub(super) fn has_list_request(&self, request_id: u64) -> bool {
        let mut requests = self.list_jobs.iter().flat_map(|job| &job.requests);
        requests.any(|request| request.request_id == request_id)
    }

    /// Returns whether a job will store its reply under the idempotency key `key`.
    pub(super) fn has_list_key(&self, key: u64) -> bool {
        (self.list_jobs.iter()).any(|job| job.requests[0].idempotency_key == Some(key))
    }

    /// Returns whether a job may yet create a rule that refers to the set `name`.
    pub(super) fn has_planned_set_rule(&self, name: &str) -> bool {
        (self.list_jobs.iter()).any(|job| job.plan.set_names.contains(name))
    }

    /// Returns whether a step would do anything.
    pub(crate) fn needs_list_steps(&self) -> bool {
        !self.list_jobs.is_empty() || self.has_overdue_rules()
    }

    /// Returns whether a step would change rules.
    pub(crate) fn is_writing_lists(&self) -> bool {
        self.list_jobs.iter().any(|job| job.stage == Stage::Writing) || self.has_overdue_rules()
    }

    pub(super) fn build_pending_outcome(&self) -> Outcome {
        Outcome {
            effect: Effect::Pending,
            ..self.build_outcome(None)
        }
    }

    /// Adds a retry to the job with its idempotency key or its parts, if there is one.
    pub(super) fn join_list_job(
        &mut self,
        submission: &Submission,
        fingerprint: u64,
        part_ids: &[PartId],
    ) -> Option<Reply> {
        let job = self.list_jobs.iter_mut().find(|job| {
            let first = &job.requests[0];
            first.idempotency_key == submission.idempotency_key
                && (first.idempotency_key.is_some()
                    || !part_ids.is_empty()
                        && job.source.part_ids == part_ids
                        && first.author.token == submission.author.token)
        })?;
        if job.fingerprint != fingerprint {
            return Some(Err(refuse_reused_key()));
        }
        if job.requests.len() >= MAX_REQUESTS_PER_JOB {
            job.requests.remove(1);
        }
        job.requests.push(submission.clone());
        Some(Ok(self.build_pending_outcome()))
    }

    pub(super) fn start_list_job(
        &mut self,
        submission: &Submission,
        fingerprint: u64,
        source: ListSource,
    ) -> Reply {
        if self.list_jobs.len() >= MAX_JOBS {
            return Err(RefusalKind::Overloaded.with_message(format!(
                "the rule log is writing its limit of {MAX_JOBS} long lists; retry later"
            )));
        }
        self.set_parts_pinned(&source.part_ids, true);
        self.list_jobs.push(ListJob {
            requests: vec![submission.clone()],
            fingerprint,
            plan: Plan::new(source.rule_count),
            source,
            stage: Stage::Reading(0),
        });
        Ok(self.build_pending_outcome())
    }

    /// Runs one step, in which the jobs and the overdue expiries share `max_change_count`.
    pub(super) fn continue_lists(&mut self, max_change_count: usize) {
        // The lists of one feed are written in the order of their arrival.
        let (mut busy_feeds, mut ids) = (BTreeSet::new(), Vec::new());
        for job in &self.list_jobs {
            if job.source.feeds.is_disjoint(&busy_feeds) {
                ids.push(job.get_id());
            }
            busy_feeds.extend(job.source.feeds.iter().cloned());
        }
        let share_count = (ids.len() + usize::from(self.has_overdue_rules())).max(1);
        let share = max_change_count.min(MAX_STEP_CHANGES).div_ceil(share_count);
        self.expire_rules(share);
        for id in ids {
            let Some(index) = self.list_jobs.iter().position(|job| job.get_id() == id) else {
                continue;
            };
            let mut job = self.list_jobs.remove(index);
            match self.advance_job(&mut job, share, share_count).transpose() {
                Some(reply) => self.finish_job(job, &reply),
                None => self.list_jobs.insert(index, job),
            }
        }
    }

    /// Returns the outcome of `job` once it has finished.
    fn advance_job(
        &mut self,
        job: &mut ListJob,
        mut max_change_count: usize,
        share_count: usize,
    ) -> Result<Option<Outcome>, Refusal> {
        if job.stage != Stage::Writing {
            // Only the replicas plan, so the rate of changes does not limit that.
            if !self.plan_list(job, MAX_STEP_CHANGES.div_ceil(share_count))? {
                return Ok(None);
            }
            self.accept_plan(job)?;
            job.stage = Stage::Writing;
            let summary = job.plan.summarize_changes(job.get_id(), &job.source.feeds);
            if summary.change_count > MAX_SINGLE_BATCH_CHANGES {
                self.commit_change(Change::Setting(Setting::ListStarted(summary.into())));
            } else {
                max_change_count = usize::MAX;
            }
        }
        Ok(self.write_list(job, max_change_count))
    }

    fn finish_job(&mut self, job: ListJob, reply: &Reply) {
        let mut reply = reply.clone();
        self.truncate_refusal(&mut reply);
        self.set_parts_pinned(&job.source.part_ids, false);
        let refusal_kind = reply.as_ref().err().map(|refusal| refusal.kind);
        // Only a job whose requests have all timed out is unavailable, and a retry needs its parts.
        if refusal_kind != Some(RefusalKind::Unavailable) {
            self.release_parts(&job.source.part_ids, &job.requests[0]);
            if let Some(key) = job.requests[0].idempotency_key {
                self.store_first_reply(key, job.fingerprint, &reply);
            }
        }
        if (self.state.unfinished_lists().iter()).any(|list| list.id == job.get_id()) {
            self.commit_change(Change::Setting(Setting::ListFinished(job.get_id())));
        }
        self.expiry_cursor = None;
        for request in job.requests {
            let (id, time_ms) = (request.request_id, self.state.time_ms());
            (self.replies_by_request_id).insert(id, 0, time_ms, reply.clone());
            self.batch.deferred_replies.push((request, reply.clone()));
        }
    }

    /// Returns whether a job may yet renew the rule `id`, or has created it and is not finished.
    pub(super) fn is_rule_in_list(&self, id: RuleId) -> bool {
        self.list_jobs.iter().any(|job| {
            let feed_ids = job.get_replaced_feed().and_then(|it| self.feeds.get(it));
            feed_ids.is_some_and(|ids| ids.contains(&id))
                || job.stage == Stage::Writing && job.plan.has_reserved_number(id.number())
        })
    }

    /// Runs every job to its end, in the current command.
    pub(super) fn finish_lists(&mut self) {
        while !self.list_jobs.is_empty() {
            self.continue_lists(MAX_STEP_CHANGES);
        }
    }

    /// Takes `rule` out of the jobs' plans, because another write has replaced or ended it.
    pub(super) fn unplan_rule(&mut self, rule: &Rule, byte_count: usize) {
        for job in &mut self.list_jobs {
            let token = &job.requests[0].author.token;
            job.plan.forget_rule(rule, byte_count, token.as_ref());
        }
    }

    /// Returns `usage`, whose `token_rule_count` is that of `token`, once the saved lists are written.
    pub(super) fn add_reserved_usage(
        &self,
        mut usage: RuleUsage,
        token: Option<&Arc<str>>,
    ) -> RuleUsage {
        for job in (self.list_jobs.iter()).filter(|job| job.stage == Stage::Writing) {
            let mut reserved = job.plan.added - job.plan.removed;
            if job.get_author().token.as_ref() != token {
                reserved.token_rule_count = 0;
            }
            usage = usage + reserved;
        }
        usage
    }

    /// Gives the saved lists new IDs, since the lost end of an epoch may have used and ended theirs.
    pub(super) fn renumber_list_jobs(&mut self) {
        for job in (self.list_jobs.iter_mut()).filter(|job| job.stage == Stage::Writing) {
            job.plan.reserve_ids(&mut self.last_rule_number);
        }
    }
}
