//! The first stages of a job: it checks its list, finds the difference from its feeds, and is
//! accepted or refused as a whole.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{Action, Mode, Rule, RuleId, SiteId};
use serde::{Deserialize, Serialize};

use super::number_bitmap::NumberBitmap;
use super::prefix_filter::PrefixFilter;
use super::{ListJob, Stage};
use crate::format::encode;
use crate::machine::capacity::RuleUsage;
use crate::machine::{MAX_SUBMISSION_AGE_MS, StateMachine, check_feed_name};
use crate::request::upload::{PartId, UploadKind};
use crate::{FeedChangeCounts, Operation, Refusal, RefusalKind, RuleSpec, UnfinishedList};

/// A step exceeds its number of changes by less than this. A part of IPv4 addresses is one chunk.
pub(super) const MAX_CHUNK_WRITES: usize = 640;
/// Passing over a rule that stays costs 1. A rule that is decoded costs this much.
const RULE_COST: usize = 16;
/// A change takes a replica as long as four rules that it only reads.
const CHANGE_COST: usize = 4 * RULE_COST;

/// The order of the writes. It gives each packet its old or its new verdict at every revision:
/// nothing new drops before the new allowlist exists, and nothing old ends before its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Hash)]
pub(super) enum Phase {
    ExtendAllowlist,
    ExtendDrops,
    /// Ends the rules that overlap no new one. These can also end earlier, to make room.
    EndDisjointDrops,
    ReduceDrops,
    ReduceAllowlist,
}

impl Phase {
    const fn select(action: Action, is_extension: bool) -> Self {
        match (action, is_extension) {
            (Action::Allow, true) => Self::ExtendAllowlist,
            (_, true) => Self::ExtendDrops,
            (Action::Allow, false) => Self::ReduceAllowlist,
            (_, false) => Self::ReduceDrops,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Target {
    /// The offset of the new rule's ID, and its index among its part's streamed rules.
    New(u64, Option<u64>),
    /// The number of the rule, and whether this is its last update.
    Existing(u64, bool),
}

/// Creations and updates from one list of one part, in one phase.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Chunk {
    pub(super) feed: Option<Arc<str>>,
    pub(super) part_id: Option<PartId>,
    /// An encoded `Vec<(Target, RuleSpec)>`.
    pub(super) writes: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct PhaseWork {
    pub(super) chunks: VecDeque<Chunk>,
    pub(super) ended_numbers: NumberBitmap,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Plan {
    /// What is still to be written.
    pub(super) phases: BTreeMap<Phase, PhaseWork>,
    /// The rules that are still to be updated.
    pub(super) updated_numbers: NumberBitmap,
    /// What the remaining writes add and remove.
    pub(super) added: RuleUsage,
    pub(super) removed: RuleUsage,
    /// The planned changes. One that another write makes needless is deducted when it is skipped.
    pub(super) counts: FeedChangeCounts,
    /// The number of IDs, and the first once they are reserved.
    id_count: u64,
    pub(super) first_number: u64,
    /// The log time and the wall-clock time at which the list was saved.
    pub(super) saved_time_ms: u64,
    pub(super) saved_unix_ms: u64,
    /// The sets to which new rules refer.
    pub(super) set_names: BTreeSet<Arc<str>>,
    listed_numbers: NumberBitmap,
    new_prefixes: PrefixFilter,
    /// How many rules of each list were read.
    read_counts: BTreeMap<Option<Arc<str>>, usize>,
}

impl Plan {
    pub(super) fn new(rule_count: usize) -> Self {
        Self {
            new_prefixes: PrefixFilter::new(rule_count),
            ..Self::default()
        }
    }

    pub(super) const fn reserve_ids(&mut self, last_rule_number: &mut u64) {
        self.first_number = last_rule_number.wrapping_add(1);
        *last_rule_number = last_rule_number.wrapping_add(self.id_count);
    }

    pub(super) const fn has_reserved_number(&self, number: u64) -> bool {
        number.wrapping_sub(self.first_number) < self.id_count
    }

    pub(super) fn summarize_changes(&self, id: u64, feeds: &BTreeSet<Arc<str>>) -> UnfinishedList {
        let counts = [self.counts.added, self.counts.updated, self.counts.removed];
        let allowlist_phases = [Phase::ExtendAllowlist, Phase::ReduceAllowlist];
        UnfinishedList {
            id,
            feeds: feeds.clone(),
            changes_allowlist: allowlist_phases
                .iter()
                .any(|it| self.phases.contains_key(it)),
            change_count: counts.iter().map(|count| *count as usize).sum(),
        }
    }

    /// Cancels the update or the end of `rule`, if one is planned for an author with `token`.
    pub(super) fn forget_rule(&mut self, rule: &Rule, byte_count: usize, token: Option<&Arc<str>>) {
        let (number, usage) = (
            rule.id.number(),
            RuleUsage::from_rule(rule, byte_count, token),
        );
        if self.updated_numbers.remove(number) {
            self.removed = self.removed - usage.without_limited_counts();
        } else if (self.phases.values_mut()).any(|work| work.ended_numbers.remove(number)) {
            self.removed = self.removed - usage;
            self.counts.removed -= 1;
        }
    }
}

/// Returns whether terms with `mode` and `sites` enforce a rule wherever `other` do.
fn covers_terms((mode, sites): (Mode, &[SiteId]), other: (Mode, &[SiteId])) -> bool {
    let has_site = |site| sites.binary_search(site).is_ok();
    other.0 == Mode::Observe
        || mode == Mode::Enforce
            && (sites.is_empty() || !other.1.is_empty() && other.1.iter().all(has_site))
}

/// Returns the versions that lead from `rule` to `spec`, each with whether it extends the rule. A
/// rule that moves between sites first covers both.
fn split_update(rule: &Rule, spec: RuleSpec) -> Vec<(RuleSpec, bool)> {
    let sites = spec.get_sorted_sites();
    let (old, new) = ((rule.mode, &rule.sites[..]), (spec.mode, &sites[..]));
    let is_extension = covers_terms(new, old);
    if is_extension || covers_terms(old, new) {
        return vec![(spec, is_extension)];
    }
    let union = RuleSpec {
        sites: [old.1, new.1].concat(),
        ..spec.clone()
    };
    vec![(union, true), (spec, false)]
}

impl StateMachine {
    /// Plans for as long as `max_change_count` changes would take. Returns whether the plan is complete.
    pub(super) fn plan_list(
        &self,
        job: &mut ListJob,
        max_change_count: usize,
    ) -> Result<bool, Refusal> {
        let mut budget = max_change_count.saturating_mul(CHANGE_COST);
        while budget > 0 {
            let cost = match job.stage {
                Stage::Reading(index) if index < job.source.part_ids.len().max(1) => {
                    job.stage = Stage::Reading(index + 1);
                    self.read_part(job, index)? * RULE_COST
                }
                Stage::Reading(_) => {
                    job.stage = Stage::Scanning(0, 0);
                    0
                }
                Stage::Scanning(index, number) if index < job.source.feeds.len() => {
                    self.scan_feed(job, index, number, budget)?
                }
                _ => return Ok(true),
            };
            budget = budget.saturating_sub(cost.max(1));
        }
        Ok(false)
    }

    /// Checks the token and the preconditions of `job` for the rules `specs`, and returns those.
    fn check_list(&self, job: &ListJob, specs: Vec<RuleSpec>) -> Result<Vec<RuleSpec>, Refusal> {
        let preconditions = job.requests[0].split_operation()?.0.unwrap_or_default();
        let operation = Operation::Import(specs);
        self.check_operation(&operation, &preconditions, job.get_author())?;
        let Operation::Import(specs) = operation else {
            unreachable!("the operation is unchanged");
        };
        Ok(specs)
    }

    /// Plans the rules of the part with `index`, and returns their number.
    fn read_part(&self, job: &mut ListJob, index: usize) -> Result<usize, Refusal> {
        let part_id = job.source.part_ids.get(index).copied();
        let lists = if let Some(id) = &part_id {
            self.decode_part(id)?.0
        } else {
            let mut operation = job.requests[0].decode_operation()?.1;
            let lists = UploadKind::split_operation(&mut operation).into_iter();
            (lists.flat_map(|(_, lists)| lists))
                .map(|(feed, specs)| (feed, vec![None; specs.len()], specs))
                .collect()
        };
        let mut rule_count = 0;
        for (feed, streamed_indexes, specs) in lists {
            if !job.source.kind.includes_list(feed.as_ref()) {
                continue;
            }
            let specs = self.check_list(job, specs)?;
            feed.as_deref().map_or(Ok(()), check_feed_name)?;
            let read_count = job.plan.read_counts.entry(feed.clone()).or_default();
            RuleSpec::validate_from(*read_count, &specs)?;
            *read_count += specs.len();
            rule_count += specs.len();
            let mut phases = BTreeMap::<_, Vec<_>>::new();
            for (spec, streamed_index) in specs.into_iter().zip(streamed_indexes) {
                self.plan_rule(job, feed.as_deref(), spec, streamed_index, &mut phases);
            }
            for (phase, writes) in phases {
                let chunks = writes.chunks(MAX_CHUNK_WRITES).map(|writes| Chunk {
                    feed: feed.clone(),
                    part_id,
                    writes: encode(writes),
                });
                job.plan
                    .phases
                    .entry(phase)
                    .or_default()
                    .chunks
                    .extend(chunks);
            }
        }
        Ok(rule_count)
    }

    fn plan_rule(
        &self,
        job: &mut ListJob,
        feed: Option<&str>,
        spec: RuleSpec,
        streamed_index: Option<u64>,
        phases: &mut BTreeMap<Phase, Vec<(Target, RuleSpec)>>,
    ) {
        let is_replacement = job.get_replaced_feed().is_some();
        let (author, plan) = (&job.requests[0].author, &mut job.plan);
        let Some((rule, byte_count)) = feed.and_then(|name| self.find_feed_rule(name, &spec))
        else {
            plan.added = plan.added + RuleUsage::from_spec(&spec, author);
            plan.new_prefixes.insert_match(&spec.matcher);
            let set_name = spec.matcher.get_source_set_name().cloned();
            let writes = phases.entry(Phase::select(spec.action, true)).or_default();
            writes.push((Target::New(plan.id_count, streamed_index), spec));
            plan.set_names.extend(set_name);
            plan.id_count += 1;
            plan.counts.added += 1;
            return;
        };
        let number = rule.id.number();
        if !(is_replacement
            && plan.listed_numbers.insert(number)
            && self.state.needs_update(&rule, &spec))
        {
            return;
        }
        let replaced = RuleUsage::from_rule(&rule, byte_count, author.token.as_ref());
        plan.added = plan.added + RuleUsage::from_spec(&spec, author).without_limited_counts();
        plan.removed = plan.removed + replaced.without_limited_counts();
        plan.updated_numbers.insert(number);
        plan.counts.updated += 1;
        if rule.mode != spec.mode || rule.sites != spec.sites {
            plan.new_prefixes.insert_match(&spec.matcher);
        }
        let mut versions = split_update(&rule, spec).into_iter();
        while let Some((spec, is_extension)) = versions.next() {
            let writes = phases.entry(Phase::select(spec.action, is_extension));
            (writes.or_default()).push((Target::Existing(number, versions.len() == 0), spec));
        }
    }

    /// Checks that the token may change the feed with `index`, and plans the ends of its unlisted
    /// rules, from `first_number` on. Returns the cost.
    fn scan_feed(
        &self,
        job: &mut ListJob,
        index: usize,
        first_number: u64,
        budget: usize,
    ) -> Result<usize, Refusal> {
        job.stage = Stage::Scanning(index + 1, 0);
        let is_replacement = job.get_replaced_feed().is_some();
        let (token_name, plan) = (job.requests[0].author.token.as_ref(), &mut job.plan);
        let token = token_name.and_then(|name| self.state.tokens().get(name));
        let confined_token = token.filter(|token| !token.spec.prefixes.is_empty());
        let name = job.source.feeds.iter().nth(index);
        let ids = name.and_then(|name| self.feeds.get(name));
        let ids = ids.filter(|_| is_replacement || confined_token.is_some());
        let mut cost = 0;
        for id in (ids.into_iter()).flat_map(|ids| ids.range(RuleId::Global(first_number)..)) {
            if cost >= budget {
                job.stage = Stage::Scanning(index, id.number());
                break;
            }
            let is_ended = is_replacement && !plan.listed_numbers.contains(id.number());
            cost += 1;
            let Some(encoded) = (is_ended || confined_token.is_some())
                .then(|| self.state.rules().get(*id))
                .flatten()
            else {
                continue;
            };
            let rule = encoded.decode();
            cost += RULE_COST;
            confined_token.map_or(Ok(()), |token| token.check_destination(&rule.matcher))?;
            if is_ended {
                let phase = match Phase::select(rule.action, false) {
                    Phase::ReduceDrops if !plan.new_prefixes.may_overlap(&rule.matcher) => {
                        Phase::EndDisjointDrops
                    }
                    phase => phase,
                };
                let work = plan.phases.entry(phase).or_default();
                work.ended_numbers.insert(id.number());
                let usage = RuleUsage::from_rule(&rule, encoded.count_bytes(), token_name);
                plan.removed = plan.removed + usage;
                plan.counts.removed += 1;
            }
        }
        Ok(cost)
    }

    /// Refuses the planned list, or reserves its IDs. Its room is reserved once its stage changes.
    pub(super) fn accept_plan(&mut self, job: &mut ListJob) -> Result<(), Refusal> {
        // Any request may have got a 503, after which it cannot be saved later than this.
        let is_recent = |request| self.is_recent(request, MAX_SUBMISSION_AGE_MS);
        if !job.requests.iter().any(is_recent) {
            return Err(RefusalKind::Unavailable.with_message(
                "the list waited too long for the rule log, so this request changed no rule; retry",
            ));
        }
        self.check_author(job.get_author())?;
        self.check_list(job, Vec::new())?;
        (job.source.feeds.iter()).try_for_each(|name| check_feed_name(name))?;
        self.check_usage(job.plan.added, job.plan.removed, job.get_author())?;
        job.plan.reserve_ids(&mut self.last_rule_number);
        job.plan.saved_time_ms = self.state.time_ms();
        job.plan.saved_unix_ms = self.get_unix_ms();
        (job.plan.listed_numbers, job.plan.new_prefixes) = Default::default();
        Ok(())
    }
}
