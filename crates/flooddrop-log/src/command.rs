//! The entries of the consensus log.

use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{Author, Endpoint, Policy};
use serde::{Deserialize, Serialize};

use crate::format::{decode, encode};
use crate::{Cursor, FormatError, LogState, Operation, RuleSpec};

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
    /// The encoded [`Operation`]. Relays forward it without decoding.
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
}

impl Command {
    /// Encodes the command as a consensus entry.
    pub fn encode(&self) -> Bytes {
        encode(self)
    }

    /// Decodes a consensus entry.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        decode(bytes)
    }
}
