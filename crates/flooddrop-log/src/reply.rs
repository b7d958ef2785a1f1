//! What the log answers to an operation.

use flooddrop_core::{Revision, RuleId};
use serde::{Deserialize, Serialize};

use crate::FeedChangeCounts;

/// What a saved operation did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Effect {
    /// The operation was carried out as requested.
    Applied,
    /// The proposal created a rule, into which this many rules were merged.
    Merged(usize),
    /// The proposal renewed a rule that covers it.
    Renewed,
    /// A rule covers the proposal, and its renewal is not yet due.
    Covered,
    /// Other sites' rules already match the proposal's flood, so it created no rule.
    Superseded,
    /// A feed was replaced.
    FeedReplaced(FeedChangeCounts),
    /// A token was created by the request with this [`crate::Preconditions::token_nonce`].
    TokenCreated([u8; 16]),
    /// An import with feeds created this many rules.
    Imported(usize),
    /// A later command answers the request, in [`crate::AppliedCommand::deferred_replies`]. No
    /// client receives this.
    Pending,
}

/// The result of a saved operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outcome {
    /// The log's revision just after the operation.
    pub revision: Revision,
    /// The ID and version of the rule concerned; of an import, its first rule.
    pub rule: Option<(RuleId, u32)>,
    /// What the operation did.
    pub effect: Effect,
}

/// Why an operation was not carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RefusalKind {
    /// The operation is malformed.
    Invalid,
    /// The token does not permit the operation, or the server is revoked.
    Unauthorized,
    /// The rule or suppression is unknown or has ended.
    NotFound,
    /// The rule limit, the allowlist's limit or the site's quota is reached.
    RuleLimit,
    /// `if_match` is not the policy's revision, or a rule has another version.
    PreconditionFailed,
    /// The idempotency key was used for a different operation.
    IdempotencyConflict,
    /// A suppression applies to the proposal.
    Suppressed,
    /// The proposal's author had not seen the end of a related rule, or the proposal is too old.
    /// Propose again if the flood continues. An operator's request was checked against an old policy.
    Stale,
    /// A queue is full. Retry later.
    Overloaded,
    /// No leader answered in time. The operation may or may not have been saved.
    Unavailable,
}

impl RefusalKind {
    /// Creates a refusal of this kind.
    pub fn with_message(self, message: impl Into<String>) -> Refusal {
        Refusal {
            kind: self,
            message: message.into(),
        }
    }
}

/// An operation was not carried out.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    /// The class of the cause.
    pub kind: RefusalKind,
    /// The cause, with the parameters and values.
    pub message: String,
}

impl Refusal {
    /// Converts the refusal of one copy of a request, of which another copy may have been saved.
    pub(crate) fn into_unknown_outcome(self) -> Self {
        if self.kind == RefusalKind::Unavailable {
            return self;
        }
        RefusalKind::Unavailable.with_message(format!(
            "the write may or may not have been saved; a replica answered: {self}"
        ))
    }
}

impl From<flooddrop_core::ValueError> for Refusal {
    fn from(error: flooddrop_core::ValueError) -> Self {
        RefusalKind::Invalid.with_message(error.to_string())
    }
}

impl From<crate::FormatError> for Refusal {
    fn from(error: crate::FormatError) -> Self {
        RefusalKind::Invalid.with_message(error.to_string())
    }
}

/// The log's answer to an operation.
pub type Reply = Result<Outcome, Refusal>;

pub(crate) fn is_pending(reply: &Reply) -> bool {
    matches!(reply, Ok(outcome) if outcome.effect == Effect::Pending)
}
