//! Lets an epoch that starts from an older state continue after the changes that it has lost.
//!
//! Log time resumes where the agents last saw it, so that a rule or suppression which has expired
//! since stays ended. No revision and no version of a live rule is issued twice.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use flooddrop_core::{Action, Digest, Revision, RuleId, StreamVerifier};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::attestation::Attestation;
use crate::format::{decode, encode};
use crate::{Command, Cursor, FormatError, LogState, compute_fingerprint};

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
    /// The hashed matches of the allowlist entries that were created after the older state.
    new_allowlist_hashes: Vec<u64>,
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
        Ok(encode(&Self {
            running_hash: *state.running_hash(),
            attestation: state.attestation().copied(),
            includes_older_state: state.includes_cursor(&query.cursor),
            versions: versions.collect(),
            new_allowlist_hashes: new_rules
                .filter(|rule| rule.is_allowlist_entry())
                .map(|rule| compute_fingerprint(&rule.decode_match().1))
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
        let hashes = reports.iter().flat_map(|it| &it.new_allowlist_hashes);
        let new_allowlist_hashes: HashSet<_> = hashes.collect();
        let has_unknown_renewals = reports.iter().any(|it| !it.includes_older_state);
        let rules = self.state.rules().clone_without_index();
        for encoded in rules.iter() {
            let lost_version = versions.get(&encoded.decode_id()).copied();
            let lost_version = lost_version.filter(|it| *it > encoded.decode_version());
            if lost_version.is_none() && !encoded.is_allowlist_entry() {
                continue;
            }
            let mut rule = encoded.decode();
            let may_be_replaced = rule.action == Action::Allow
                && (has_unknown_renewals
                    || new_allowlist_hashes.contains(&compute_fingerprint(&rule.matcher)));
            match (
                lost_version,
                rule.expires_at_unix_ms.filter(|_| may_be_replaced),
            ) {
                (Some(version), _) => rule.version = version.saturating_add(1),
                (None, None) => continue,
                // Servers may have applied this ID's expiry, but the traffic must stay allowed.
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
