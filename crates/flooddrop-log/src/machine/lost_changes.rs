//! Lets an epoch that starts from an older state continue after the changes that it has lost.
//!
//! Log time resumes where the agents last saw it, so that a rule or suppression which has expired
//! since stays ended. No revision and no version of a live rule is issued twice.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use flooddrop_core::{Action, Digest, Match, Origin, Revision, RuleId, StreamVerifier};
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
    /// False if an earlier restore has made the agent lose rules of the older state.
    includes_older_state: bool,
    /// For each rule above version 1: its number minus that of the previous such rule, and its version.
    versions: Vec<(u64, u32)>,
    /// The allowlist entries that were updated, or created after the older state.
    new_allowlist_matches: Vec<Match>,
    /// The hashed actions and matches of the operator's other rules that were created after it.
    new_rule_hashes: Vec<u64>,
}

impl RenewalReport {
    /// Returns the encoded answer of an agent with `state` to [`StateMachine::encode_renewal_query`].
    pub fn answer_query(state: &LogState, query: &[u8]) -> Result<Bytes, FormatError> {
        let query: RenewalQuery = decode(query)?;
        let mut previous_number = 0;
        let rules = state.rules().iter();
        let versions = rules.filter(|rule| rule.decode_version() > 1).map(|rule| {
            let number = rule.decode_id().number();
            let distance = number - std::mem::replace(&mut previous_number, number);
            (distance, rule.decode_version())
        });
        let new_rules = state.rules().iter_after(query.last_rule_number);
        let new_entries = state.rules().iter().filter(|rule| {
            rule.is_allowlist_entry()
                && (rule.decode_version() > 1 || rule.decode_id().number() > query.last_rule_number)
        });
        Ok(encode(&Self {
            running_hash: *state.running_hash(),
            attestation: state.attestation().copied(),
            includes_older_state: state.includes_cursor(&query.cursor),
            versions: versions.collect(),
            new_allowlist_matches: new_entries.map(|rule| rule.decode_match().1).collect(),
            new_rule_hashes: new_rules
                .filter(|rule| {
                    rule.decode_origin() == Origin::Operator && !rule.is_allowlist_entry()
                })
                .map(|rule| compute_fingerprint(&rule.decode_match()))
                .collect(),
        }))
    }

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

    /// Returns the query of [`RenewalReport::answer_query`].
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
        let reported_times = reports
            .iter()
            .filter_map(|it| Some(it.attestation?.time_ms));
        let time_ms = reported_times.fold(self.state.time_ms(), u64::max);
        let elapsed_ms = time_ms - self.state.time_ms();
        let versions = merge_versions(reports);
        let successors = Successors::new(reports);
        let rules = self.state.rules().clone_without_index();
        for encoded in rules.iter() {
            let lost_version = versions.get(&encoded.decode_id()).copied();
            let lost_version = lost_version.filter(|it| *it > encoded.decode_version());
            if lost_version.is_none() && !successors.may_replace_rule(encoded) {
                continue;
            }
            let mut rule = encoded.decode();
            match (lost_version, rule.expires_at_unix_ms) {
                (Some(version), _) => rule.version = version.saturating_add(1),
                (None, None) => continue,
                // Servers may have applied this ID's expiry, so the rule continues under another.
                (None, Some(expiry_ms)) if expiry_ms <= time_ms => {
                    (rule.id, rule.version) = (self.allocate_rule_id(), 1);
                }
                (None, Some(_)) => rule.version = rule.version.saturating_add(1),
            }
            if let Some(expiry_ms) = &mut rule.expires_at_unix_ms {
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

    /// Returns whether a newer rule equals `rule`, or for an allowlist entry may overlap it.
    fn may_replace_rule(&self, rule: &EncodedRule) -> bool {
        let (action, matcher) = rule.decode_match();
        if action != Action::Allow {
            // A feed is normally renewed, so its rules stay if the agents cannot tell.
            return self.has_unknown_entries && rule.decode().feed.is_some()
                || self
                    .rule_hashes
                    .contains(&compute_fingerprint(&(action, matcher)));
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
