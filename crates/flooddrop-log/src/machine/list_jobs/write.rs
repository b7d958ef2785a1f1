//! The last stage of a job: it writes the planned changes.

use flooddrop_core::RuleId;

use super::ListJob;
use super::plan::{Chunk, MAX_CHUNK_WRITES, Phase, Plan, Target};
use crate::batch::bulk::{BulkItem, WriteContext};
use crate::format::decode;
use crate::machine::StateMachine;
use crate::machine::capacity::RuleUsage;
use crate::request::upload::UploadKind;
use crate::{Effect, Outcome, RuleSpec};

impl StateMachine {
    /// Writes about `max_change_count` changes. Returns the outcome if none are left.
    ///
    /// No step ends above `rule_limit`. If only old rules that overlap new ones can make room, it
    /// writes every new rule and ends enough old ones, however long its batch becomes.
    pub(super) fn write_list(
        &mut self,
        job: &mut ListJob,
        max_change_count: usize,
    ) -> Option<Outcome> {
        // A lowered limit may be exceeded already.
        let max_rule_count = self.counts.operator + self.count_free_operator_rules();
        let mut change_count = 0;
        while let Some(phase) = self.select_phase(&job.plan) {
            let excess_count = self.counts.operator.saturating_sub(max_rule_count);
            if change_count >= max_change_count && excess_count == 0 {
                return None;
            }
            let work = job.plan.phases.get_mut(&phase)?;
            if let Some(chunk) = work.chunks.pop_front() {
                change_count += self.write_chunk(job, &chunk);
            } else if work.ended_numbers.find_first().is_some() {
                let max_count = max_change_count.saturating_sub(change_count);
                change_count += self.end_rules(job, phase, max_count.max(excess_count));
            } else {
                job.plan.phases.remove(&phase);
            }
        }
        let counts = job.plan.counts;
        let first_rule = (counts.added > 0).then_some((RuleId::Global(job.plan.first_number), 1));
        let (rule, effect) = match job.source.kind {
            UploadKind::Import | UploadKind::ReplaceSet(_) => (first_rule, Effect::Applied),
            UploadKind::ImportWithFeeds => (first_rule, Effect::Imported(counts.added as usize)),
            UploadKind::ReplaceFeed(_) => (None, Effect::FeedReplaced(counts)),
        };
        Some(Outcome {
            effect,
            ..self.build_outcome(rule)
        })
    }

    /// Old rules end before new ones begin only as far as `rule_limit` needs that.
    fn select_phase(&self, plan: &Plan) -> Option<Phase> {
        let first = *plan.phases.keys().next()?;
        let needs_room = first == Phase::ExtendDrops
            && self.count_free_operator_rules() < MAX_CHUNK_WRITES
            && plan.phases.contains_key(&Phase::EndDisjointDrops);
        Some(if needs_room {
            Phase::EndDisjointDrops
        } else {
            first
        })
    }

    /// Ends the next rules of `phase`, and returns their number.
    fn end_rules(&mut self, job: &mut ListJob, phase: Phase, max_count: usize) -> usize {
        let (author, plan) = (&job.requests[0].author, &mut job.plan);
        let mut count = 0;
        while count < max_count.min(MAX_CHUNK_WRITES)
            && let Some(work) = plan.phases.get_mut(&phase)
            && let Some(number) = work.ended_numbers.find_first()
        {
            work.ended_numbers.remove(number);
            count += 1;
            if let Some(encoded) = self.state.rules().get(RuleId::Global(number)) {
                let (rule, token) = (encoded.decode(), author.token.as_ref());
                plan.removed =
                    plan.removed - RuleUsage::from_rule(&rule, encoded.count_bytes(), token);
                self.commit_end(rule.id, Some(author));
            }
        }
        count
    }

    /// Writes the creations and updates of `chunk`, and returns their number.
    fn write_chunk(&mut self, job: &mut ListJob, chunk: &Chunk) -> usize {
        let (author, plan) = (&job.requests[0].author, &mut job.plan);
        let context = WriteContext {
            unix_ms: plan.saved_unix_ms,
            time_ms: plan.saved_time_ms,
            ..self.build_write_context(chunk.feed.as_ref(), author)
        };
        let mut writes: Vec<(Target, RuleSpec)> = decode(&chunk.writes).unwrap_or_default();
        // Alternating kinds would each take an entry of the batch.
        writes.sort_by_key(|(target, _)| matches!(target, Target::Existing(..)));
        for (target, spec) in &writes {
            let usage = RuleUsage::from_spec(spec, author);
            match *target {
                Target::New(offset, streamed_index) => {
                    plan.added = plan.added - usage;
                    // The list repeats this entry.
                    if (chunk.feed.as_ref())
                        .is_some_and(|it| self.find_feed_rule(it, spec).is_some())
                    {
                        plan.counts.added -= 1;
                        continue;
                    }
                    let id = RuleId::Global(plan.first_number.wrapping_add(offset));
                    self.commit_rule(&context.build_operator_rule(id, spec));
                    if let Some((part_id, index)) = chunk.part_id.zip(streamed_index) {
                        self.compact_last_change(id, &BulkItem::Create(&context, part_id, index));
                    }
                }
                Target::Existing(number, is_last) => {
                    let is_planned = plan.updated_numbers.contains(number);
                    if is_last {
                        plan.added = plan.added - usage.without_limited_counts();
                        plan.counts.updated -= u32::from(!is_planned);
                    }
                    let encoded = self.state.rules().get(RuleId::Global(number));
                    let Some(encoded) = encoded.filter(|_| is_planned) else {
                        continue;
                    };
                    let (previous, token) = (encoded.decode(), author.token.as_ref());
                    plan.forget_rule(&previous, encoded.count_bytes(), token);
                    let rule = context.build_next_version(&previous, spec);
                    self.commit_rule(&rule);
                    self.compact_last_change(rule.id, &BulkItem::Update(&context, spec));
                    if !is_last {
                        let byte_count = crate::EncodedRule::from(&rule).count_bytes();
                        let usage = RuleUsage::from_rule(&rule, byte_count, token);
                        plan.removed = plan.removed + usage.without_limited_counts();
                        plan.updated_numbers.insert(number);
                    }
                }
            }
        }
        writes.len()
    }
}
