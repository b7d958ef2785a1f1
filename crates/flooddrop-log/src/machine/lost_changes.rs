//! Lets an epoch that starts from an older state continue after the changes that it has lost.
//!
//! Log time resumes where the agents last saw it, so that a rule or suppression which has expired
//! since stays ended. No revision and no version of a live rule is issued twice.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{Action, Digest, Match, Mode, Origin, Revision, Rule, RuleId, StreamVerifier};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::attestation::Attestation;
use crate::format::{decode, encode};
use crate::prefix_map::PrefixMap;
use crate::{Command, Cursor, EncodedRule, FormatError, LogState, compute_fingerprint};

/// Identifies the older state.
#[derive(Serialize, Deserialize)]
struct RenewalQuery {
    cursor: Cursor,
    last_rule_number: u64,
}

/// An agent's log time, and the rules whose expiry in an older state may be outdated.
#[derive(Debug, Serialize, Deserialize)]
pub struct RenewalReport {
    running_hash: Digest,
    /// Proves the log time, so that no agent can make rules expire early.
    attestation: Option<Attestation>,
    /// False if the agent has adopted a log without rules of the older state, and restarted since.
    includes_older_state: bool,
    /// For each rule above version 1: its number minus that of the previous such rule, and its version.
    versions: Vec<(u64, u32)>,
    /// The allowlist entries that were updated, or created after the older state.
    new_allowlist_matches: Vec<Match>,
    /// [`hash_effect`] of the operator's other rules that were created after it, or updated and are
    /// staged. For the latter, also the hash of the ID.
    new_rule_hashes: Vec<u64>,
}

/// What an agent gave up when it adopted a restored or new log. A later restore of a newer backup
/// needs it to tell a renewed rule from an expired one. It is not stored.
#[derive(Clone, Debug, Default)]
pub(crate) struct AbandonedChanges {
    /// Without their rules.
    states: Vec<LogState>,
    rules: BTreeMap<RuleId, EncodedRule>,
}

impl AbandonedChanges {
    /// Records that `adopted`, which has diverged from `previous`, has replaced it.
    pub(crate) fn record_adoption(&mut self, previous: &LogState, adopted: &LogState) {
        self.states.push(previous.clone_without_rules());
        let rules = previous.rules().iter();
        (self.rules).extend(rules.map(|rule| (rule.decode_id(), rule.clone())));
        // From here on, the adopted log renews or ends the rules that it has.
        (self.rules).retain(|id, rule| {
            adopted.rules().get(*id).is_none() && !is_expired(rule, adopted.time_ms())
        });
    }
}

fn is_expired(rule: &EncodedRule, time_ms: u64) -> bool {
    (rule.decode().expires_at_unix_ms).is_some_and(|expiry_ms| expiry_ms <= time_ms)
}

/// Returns whether `rule` only counts, or applies only at some sites.
fn is_staged(rule: &Rule) -> bool {
    rule.mode == Mode::Observe || !rule.sites.is_empty()
}

/// Hashes what `rule` does to packets.
fn hash_effect(rule: &Rule) -> u64 {
    if is_staged(rule) {
        compute_fingerprint(&(rule.action, &rule.matcher, rule.mode, &rule.sites))
    } else {
        hash_unstaged_effect(rule)
    }
}

fn hash_unstaged_effect(rule: &Rule) -> u64 {
    compute_fingerprint(&(rule.action, &rule.matcher))
}

/// A copy of what an agent needs for a [`RenewalReport`], which another thread can scan.
pub struct RenewalSource {
    pub(crate) state: LogState,
    pub(crate) abandoned: Arc<AbandonedChanges>,
}

impl RenewalSource {
    /// Returns the encoded answer to [`StateMachine::encode_renewal_query`].
    pub fn answer_query(&self, query: &[u8]) -> Result<Bytes, FormatError> {
        let query: RenewalQuery = decode(query)?;
        let state = &self.state;
        let abandoned_rules = self.abandoned.rules.values();
        let mut rules: Vec<_> = abandoned_rules
            .filter(|rule| !is_expired(rule, state.time_ms()))
            .chain(state.rules().iter())
            .collect();
        rules.sort_by_key(|rule| rule.decode_id());
        let mut report = RenewalReport {
            running_hash: *state.running_hash(),
            attestation: state.attestation().copied(),
            includes_older_state: (self.abandoned.states.iter().chain([state]))
                .any(|state| state.includes_cursor(&query.cursor)),
            versions: Vec::new(),
            new_allowlist_matches: Vec::new(),
            new_rule_hashes: Vec::new(),
        };
        let mut previous_number = 0;
        for encoded in rules {
            let (number, version) = (encoded.decode_id().number(), encoded.decode_version());
            let is_new = number > query.last_rule_number;
            if version > 1 {
                let distance = number - std::mem::replace(&mut previous_number, number);
                report.versions.push((distance, version));
            } else if !is_new {
                continue;
            }
            if encoded.is_allowlist_entry() {
                report.new_allowlist_matches.push(encoded.decode_match().1);
            } else if encoded.decode_origin() == Origin::Operator {
                let rule = encoded.decode();
                let hashes = &mut report.new_rule_hashes;
                if is_new {
                    hashes.push(hash_effect(&rule));
                } else if is_staged(&rule) {
                    hashes.extend([hash_effect(&rule), compute_fingerprint(&rule.id)]);
                }
            }
        }
        Ok(encode(&report))
    }
}

impl RenewalReport {
    /// Decodes an answer. Returns `None` unless a replica has signed its log time.
    pub fn decode_verified(answer: &[u8], verifier: &dyn StreamVerifier) -> Option<Self> {
        let report: Self = decode(answer).ok()?;
        let result = (report.attestation?).check_signature(verifier, &report.running_hash);
        result.is_ok().then_some(report)
    }
}

impl StateMachine {
    /// Returns whether an agent that is at `cursor` at the log time `time_ms` has other changes under
    /// this state's last revisions, which were then never committed.
    pub fn has_forked_from(&self, cursor: &Cursor, time_ms: u64) -> bool {
        let own = self.state.cursor();
        if self.has_level_3() {
            let mut tail = self.epoch_tail.clone();
            tail.push_cursor(own);
            return tail.excludes_cursor(cursor);
        }
        // An earlier position of the same history has no later time.
        (cursor.log_id, cursor.epoch) == (own.log_id, own.epoch)
            && *cursor != own
            && cursor.revision <= own.revision
            && time_ms > self.state.time_ms()
    }

    /// Below feature level 3, makes the previous epoch's revisions from `revision` on count as lost.
    pub fn mark_forked_revisions(&mut self, revision: Revision) {
        if !self.has_level_3() {
            self.state
                .shorten_previous_epoch(Revision(revision.0.saturating_sub(1)));
        }
    }

    /// Returns the query of [`RenewalSource::answer_query`].
    pub fn encode_renewal_query(&self) -> Bytes {
        encode(&RenewalQuery {
            cursor: self.state.cursor(),
            last_rule_number: self.last_rule_number,
        })
    }

    /// Advances to `lost_revision` and to the log time of `reports`. A rule that may have been renewed
    /// keeps its remaining lifetime. No batch carries this, so it is only for the base of an epoch.
    pub fn skip_lost_changes(&mut self, lost_revision: Revision, reports: &[RenewalReport]) {
        self.state.advance_revision(lost_revision);
        let versions = merge_versions(reports);
        self.finish_lost_lists(&versions);
        let reported_times = reports
            .iter()
            .filter_map(|it| Some(it.attestation?.time_ms));
        let time_ms = reported_times.fold(self.state.time_ms(), u64::max);
        let elapsed_ms = time_ms - self.state.time_ms();
        let successors = Successors::new(reports);
        let rules = self.state.rules().clone_without_index();
        for encoded in rules.iter() {
            let lost_version = versions.get(&encoded.decode_id()).copied();
            let lost_version = lost_version.filter(|it| *it > encoded.decode_version());
            if lost_version.is_none() && !successors.may_replace_rule(encoded) {
                continue;
            }
            let mut rule = encoded.decode();
            let is_staged_since = successors.has_staged_rule(&rule);
            match (lost_version, rule.expires_at_unix_ms) {
                (Some(version), _) => rule.version = version.saturating_add(1),
                (None, None) => continue,
                // Servers may have applied this ID's expiry, so the rule continues under another.
                (None, Some(expiry_ms)) if expiry_ms <= time_ms => {
                    (rule.id, rule.version) = (self.allocate_rule_id(), 1);
                }
                (None, Some(_)) => rule.version = rule.version.saturating_add(1),
            }
            if let Some(expiry_ms) = &mut rule.expires_at_unix_ms
                && !is_staged_since
            {
                *expiry_ms = expiry_ms.saturating_add(elapsed_ms);
            }
            self.commit_rule(&rule);
        }
        // This also closes the batch of the changes above.
        self.apply(&Command {
            time_ms,
            ..Command::default()
        });
    }

    /// Writes the rest of the saved lists before log time advances, or a step would renew a rule
    /// that has expired since. `lost_versions` has each rule's highest version at the agents.
    fn finish_lost_lists(&mut self, lost_versions: &BTreeMap<RuleId, u32>) {
        let previous = self.state.rules().clone_without_index();
        self.finish_lists();
        let changed = self.state.rules().iter_changed_since(&previous);
        // The lost change with this version may have been another write's.
        let is_reissued = |rule: &&EncodedRule| {
            lost_versions.get(&rule.decode_id()) == Some(&rule.decode_version())
        };
        let reissued: Vec<_> = changed.filter(is_reissued).cloned().collect();
        for encoded in reissued {
            let mut rule = encoded.decode();
            rule.version = rule.version.saturating_add(1);
            self.commit_rule(&rule);
        }
    }
}

/// The agents' newer rules, which may have taken over the traffic of an older one.
#[derive(Default)]
struct Successors<'a> {
    rule_hashes: HashSet<u64>,
    entries_by_source: PrefixMap<&'a Match>,
    entries_without_source: Vec<&'a Match>,
    all_entries: Vec<&'a Match>,
    has_unknown_entries: bool,
}

impl<'a> Successors<'a> {
    fn new(reports: &'a [RenewalReport]) -> Self {
        let mut successors = Self::default();
        for report in reports {
            successors.rule_hashes.extend(&report.new_rule_hashes);
            successors.has_unknown_entries |= !report.includes_older_state;
        }
        let matches = reports.iter().flat_map(|it| &it.new_allowlist_matches);
        for (number, matcher) in (0..).zip(matches.collect::<HashSet<_>>()) {
            successors.all_entries.push(matcher);
            if let Some(source) = matcher.src_addr {
                successors
                    .entries_by_source
                    .insert((source, number), matcher);
            } else {
                successors.entries_without_source.push(matcher);
            }
        }
        successors
    }

    /// Returns whether a newer rule does all that `rule` does.
    fn has_effect(&self, rule: &Rule) -> bool {
        [hash_effect(rule), hash_unstaged_effect(rule)]
            .iter()
            .any(|hash| self.rule_hashes.contains(hash))
    }

    /// Returns whether an update has staged `rule`, so that its later lifetime is not for dropping.
    fn has_staged_rule(&self, rule: &Rule) -> bool {
        self.rule_hashes.contains(&compute_fingerprint(&rule.id)) && !self.has_effect(rule)
    }

    /// Returns whether a newer rule has the effect of `rule`, or for an allowlist entry may overlap it.
    fn may_replace_rule(&self, rule: &EncodedRule) -> bool {
        let (action, matcher) = rule.decode_match();
        if action != Action::Allow {
            // If the agents cannot tell, the rule ends at its expiry: it must not be revived.
            return !self.rule_hashes.is_empty() && self.has_effect(&rule.decode());
        }
        self.has_unknown_entries
            || match matcher.src_addr {
                Some(source) => {
                    let nearby = self.entries_by_source.iter_overlapping(source);
                    let nearby = nearby.map(|(_, entry)| entry);
                    may_overlap(&matcher, nearby.chain(&self.entries_without_source))
                }
                None => may_overlap(&matcher, self.all_entries.iter()),
            }
    }
}

/// Returns false only if `matcher` overlaps none of `candidates`, in bounded time.
fn may_overlap<'a>(matcher: &Match, candidates: impl Iterator<Item = &'a &'a Match>) -> bool {
    const MAX_COMPARISONS: usize = 1024;
    (candidates.enumerate())
        .any(|(index, other)| index >= MAX_COMPARISONS || matcher.overlaps(other))
}

/// Returns each rule's highest version in `reports`.
fn merge_versions(reports: &[RenewalReport]) -> BTreeMap<RuleId, u32> {
    let mut versions = BTreeMap::new();
    for report in reports {
        let mut number = 0_u64;
        for &(distance, version) in &report.versions {
            number = number.saturating_add(distance);
            let highest = versions.entry(RuleId::Global(number)).or_insert(version);
            *highest = version.max(*highest);
        }
    }
    versions
}
