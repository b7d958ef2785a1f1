//! The encoding of a whole [`StateMachine`].

use bytes::Bytes;
use flooddrop_core::FeatureLevel;
use serde::{Deserialize, Serialize};

use super::{
    DerivedRules, EnrollmentState, Expiry, ListJob, StateMachine, Tombstones, UploadedParts,
    reply_cache,
};
use crate::format::{decode_prefix, encode, strip_version};
use crate::{EpochTail, FormatError, LogState};

/// A copy of a [`StateMachine`] without its indexes, to be encoded on another thread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MachineSnapshot {
    state: LogState,
    last_rule_number: u64,
    tombstones: Tombstones,
    replies_by_request_id: reply_cache::Entries,
    replies_by_idempotency_key: reply_cache::Entries,
    /// Follows the other fields from feature level 3 on.
    #[serde(skip)]
    batch_replies: reply_cache::Entries,
    /// Follows `batch_replies`.
    #[serde(skip)]
    derived_rules: DerivedRules,
    /// Follows `derived_rules`.
    #[serde(skip)]
    epoch_tail: EpochTail,
    /// Follows `epoch_tail` from feature level 4 on.
    #[serde(skip)]
    uploaded_parts: UploadedParts,
    /// Follows `uploaded_parts`.
    #[serde(skip)]
    enrollment: EnrollmentState,
    /// Follows `enrollment`.
    #[serde(skip)]
    list_jobs: Vec<ListJob>,
    /// Follows `list_jobs`.
    #[serde(skip)]
    expiry_cursor: Option<Expiry>,
}

impl MachineSnapshot {
    /// Encodes the input of [`StateMachine::decode`].
    pub fn encode(&self) -> Bytes {
        let (level, level_3) = (
            self.state.feature_level(),
            (&self.batch_replies, &self.derived_rules, &self.epoch_tail),
        );
        if level >= FeatureLevel::V4 {
            let list_jobs = (&self.list_jobs, self.expiry_cursor);
            encode(&(
                self,
                level_3,
                &self.uploaded_parts,
                &self.enrollment,
                list_jobs,
            ))
        } else if level >= FeatureLevel::V3 {
            encode(&(self, level_3))
        } else {
            encode(self)
        }
    }
}

impl StateMachine {
    /// Copies the state. Rules and cached replies are shared with the copy.
    pub fn build_snapshot(&self) -> MachineSnapshot {
        MachineSnapshot {
            state: self.state.clone(),
            last_rule_number: self.last_rule_number,
            tombstones: self.tombstones.clone(),
            replies_by_request_id: self.replies_by_request_id.entries().clone(),
            replies_by_idempotency_key: self.replies_by_idempotency_key.entries().clone(),
            batch_replies: self.batch_replies.entries().clone(),
            derived_rules: self.derived_rules.clone(),
            epoch_tail: self.epoch_tail.clone(),
            uploaded_parts: self.uploaded_parts.clone(),
            enrollment: self.enrollment.clone(),
            list_jobs: self.list_jobs.clone(),
            expiry_cursor: self.expiry_cursor,
        }
    }

    /// Restores a state machine from [`MachineSnapshot::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let (mut snapshot, mut remainder): (MachineSnapshot, _) =
            decode_prefix(strip_version(bytes)?)?;
        let level = snapshot.state.feature_level();
        if level > FeatureLevel::LATEST {
            return Err(FormatError::UnsupportedLevel(level));
        }
        if level >= FeatureLevel::V3 {
            (
                (
                    snapshot.batch_replies,
                    snapshot.derived_rules,
                    snapshot.epoch_tail,
                ),
                remainder,
            ) = decode_prefix(remainder)?;
        }
        if level >= FeatureLevel::V4 {
            ((snapshot.uploaded_parts, snapshot.enrollment), remainder) = decode_prefix(remainder)?;
            ((snapshot.list_jobs, snapshot.expiry_cursor), remainder) = decode_prefix(remainder)?;
        }
        if !remainder.is_empty() {
            return Err(FormatError::Malformed(format!(
                "{} bytes follow the snapshot",
                remainder.len()
            )));
        }
        Ok(Self {
            last_rule_number: snapshot.last_rule_number,
            tombstones: snapshot.tombstones,
            replies_by_request_id: snapshot.replies_by_request_id.into(),
            replies_by_idempotency_key: snapshot.replies_by_idempotency_key.into(),
            batch_replies: snapshot.batch_replies.into(),
            derived_rules: snapshot.derived_rules,
            epoch_tail: snapshot.epoch_tail,
            uploaded_parts: snapshot.uploaded_parts,
            enrollment: snapshot.enrollment,
            list_jobs: snapshot.list_jobs,
            expiry_cursor: snapshot.expiry_cursor,
            ..Self::index_state(snapshot.state)
        })
    }
}
