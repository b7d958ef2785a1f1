//! The entries of the consensus log.

use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{Author, Endpoint, FeatureLevel, Policy, ServerId, implement_extended_serde};
use serde::{Deserialize, Serialize};

use crate::format::{decode, decode_prefix, encode, strip_version};
use crate::{Cursor, FormatError, LogState, Operation, Preconditions, RuleSpec};

/// In the position of an operation's variant index, says that [`Preconditions`] come first.
const PRECONDITIONS_TAG: u8 = 127;
/// The variant index of [`Operation::RaiseFeatureLevel`].
const RAISE_FEATURE_LEVEL_INDEX: u8 = 10;

/// In the position of the format version, says that a Zstandard frame with the entry follows.
const COMPRESSED_ENTRY_TAG: u8 = 128;
/// A shorter entry has too few submissions to repeat much.
const MIN_COMPRESSED_BYTES: usize = 512;
/// Above a full command and one more request of the greatest size.
const MAX_ENTRY_BYTES: usize = 64 << 20;
const COMPRESSION_LEVEL: i32 = 1;

/// The content of a new log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Genesis {
    /// The log's identity. It must differ from that of every earlier log of the fleet.
    pub log_id: u64,
    /// The first policy.
    pub policy: Arc<Policy>,
    /// The first rules, normally the allowlist. They are in the same batch as the policy.
    pub rules: Vec<RuleSpec>,
}

/// An operation with what the log needs to apply it at most once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Submission {
    /// Unique in the fleet, and the same in each retransmission.
    pub request_id: u64,
    /// Who submitted the operation.
    pub author: Author,
    /// The position that the author had applied.
    pub seen_cursor: Cursor,
    /// The log time that the author had heard.
    pub seen_time_ms: u64,
    /// The hash of the API client's idempotency key.
    pub idempotency_key: Option<u64>,
    /// The encoded [`Operation`], after any [`Preconditions`]. Relays forward it without decoding.
    pub(crate) operation: Bytes,
}

impl Submission {
    /// Creates the submission of an author who holds `seen_state`.
    pub fn new(
        request_id: u64,
        author: Author,
        seen_state: &LogState,
        operation: &Operation,
    ) -> Self {
        Self {
            request_id,
            author,
            seen_cursor: seen_state.cursor(),
            seen_time_ms: seen_state.time_ms(),
            idempotency_key: None,
            operation: encode(operation),
        }
    }

    /// Attaches `preconditions`, once. Only a log at feature level 3 accepts the result.
    pub fn attach_preconditions(&mut self, preconditions: &Preconditions) {
        let prefix = encode(&(PRECONDITIONS_TAG, preconditions));
        self.operation = [&prefix[..], &self.operation].concat().into();
    }

    /// Returns the preconditions, if any are attached, and the encoded operation.
    pub(crate) fn split_operation(&self) -> Result<(Option<Preconditions>, &[u8]), FormatError> {
        match strip_version(&self.operation)? {
            [PRECONDITIONS_TAG, bytes @ ..] => decode_prefix(bytes)
                .map(|(preconditions, operation)| (Some(preconditions), operation)),
            _ => Ok((None, &self.operation)),
        }
    }

    pub(crate) fn decode_operation(&self) -> Result<(Preconditions, Operation), FormatError> {
        let (preconditions, operation) = self.split_operation()?;
        let operation: Operation = decode(operation)?;
        if preconditions.is_some() && !operation.needs_operator_token() {
            return Err(FormatError::Malformed(
                "a proposal has preconditions".to_owned(),
            ));
        }
        Ok((preconditions.unwrap_or_default(), operation))
    }

    /// Returns the level of an [`Operation::RaiseFeatureLevel`], without decoding any other operation.
    pub(crate) fn decode_requested_level(&self) -> Option<FeatureLevel> {
        match strip_version(self.split_operation().ok()?.1) {
            Ok([RAISE_FEATURE_LEVEL_INDEX, level]) => Some(FeatureLevel(*level)),
            _ => None,
        }
    }

    /// Returns whether every replica that applies this in a log at `level` can decode preconditions.
    pub(crate) fn may_have_preconditions(&self, level: FeatureLevel) -> bool {
        level >= FeatureLevel::V3 || self.decode_requested_level() >= Some(FeatureLevel::V3)
    }

    /// Returns whether the operation is the first variant, [`Operation::Propose`].
    pub(crate) fn is_proposal(&self) -> bool {
        matches!(strip_version(&self.operation), Ok([0, ..]))
    }

    /// Returns an upper bound on the submission's size in a command.
    pub(crate) fn estimate_encoded_bytes(&self) -> usize {
        let texts = [&self.author.user, &self.author.reason]
            .into_iter()
            .flatten();
        size_of::<Self>() + self.operation.len() + texts.map(|text| text.len()).sum::<usize>()
    }
}

/// One entry of the consensus log: a tick of log time and a batch of operations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Command {
    /// The leader's log time. An earlier time than the state's is ignored.
    pub time_ms: u64,
    /// A value above the state's starts that epoch.
    pub epoch: u64,
    /// Initializes an empty log, and is otherwise ignored, together with `time_ms`.
    pub genesis: Option<Genesis>,
    /// The leader's list of replicas, if the state's differs.
    pub replicas: Option<Vec<Endpoint>>,
    /// The operations, applied in order. Each succeeds or is refused by itself.
    pub submissions: Vec<Submission>,
    /// The level that a replica must support to apply the command. One that does not stops,
    /// instead of computing another state.
    pub required_level: FeatureLevel,
    /// How far the leader's wall clock is ahead of log time, which omits outages of the log.
    pub clock_offset_ms: u64,
}

implement_extended_serde!(
    Command,
    leading: [time_ms, epoch],
    carrier: genesis,
    trailing: [replicas, submissions],
    added: [required_level, clock_offset_ms]
);

fn decompress_entry(frame: &[u8]) -> Result<Vec<u8>, FormatError> {
    let length = zstd::zstd_safe::get_frame_content_size(frame)
        .ok()
        .flatten();
    let capacity = length.map_or(0, |length| usize::try_from(length).unwrap_or(usize::MAX));
    zstd::bulk::decompress(frame, capacity.min(MAX_ENTRY_BYTES))
        .map_err(|error| FormatError::Malformed(format!("a compressed entry: {error}")))
}

impl Command {
    /// Returns the command that creates a log at `level`.
    ///
    /// A restarted leader also issues it until it has applied its own log, which may have replicas
    /// of the first release. So the level travels as an operation, which they can skip.
    pub fn create_log(genesis: Genesis, time_ms: u64, level: FeatureLevel) -> Self {
        let mut command = Self {
            time_ms,
            genesis: Some(genesis),
            ..Self::default()
        };
        if level > FeatureLevel::V1 {
            let raise = Operation::RaiseFeatureLevel(level);
            command.push_leader_operation(ServerId::default(), &LogState::default(), &raise);
        }
        command
    }

    /// Adds an operation that follows from the configuration of `leader`, which has `state`.
    pub(crate) fn push_leader_operation(
        &mut self,
        leader: ServerId,
        state: &LogState,
        operation: &Operation,
    ) {
        let author = Author {
            server: leader,
            reason: Some("replica configuration".into()),
            ..Author::default()
        };
        self.submissions
            .push(Submission::new(self.time_ms, author, state, operation));
    }

    /// Encodes the command as a consensus entry. From feature level 4 on a long one is compressed,
    /// because its four copies are otherwise half of what the leader sends.
    pub fn encode(&self) -> Bytes {
        let entry = encode(self);
        let is_compressed = self.required_level >= FeatureLevel::V4
            && (MIN_COMPRESSED_BYTES..=MAX_ENTRY_BYTES).contains(&entry.len());
        match is_compressed.then(|| zstd::bulk::compress(&entry, COMPRESSION_LEVEL)) {
            Some(Ok(frame)) => [&[COMPRESSED_ENTRY_TAG], &frame[..]].concat().into(),
            _ => entry,
        }
    }

    /// Decodes a consensus entry. It fails if this release lacks the entry's feature level or one
    /// of its operations, and the replica must then stop.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let command: Self = match bytes {
            [COMPRESSED_ENTRY_TAG, frame @ ..] => decode(&decompress_entry(frame)?)?,
            _ => decode(bytes)?,
        };
        if command.required_level > FeatureLevel::LATEST {
            return Err(FormatError::UnsupportedLevel(command.required_level));
        }
        for submission in &command.submissions {
            let (variant_index, _): (u32, _) =
                decode_prefix(strip_version(submission.split_operation()?.1)?)?;
            if variant_index >= Operation::VARIANT_COUNT {
                return Err(FormatError::UnknownOperation(variant_index));
            }
        }
        Ok(command)
    }
}
