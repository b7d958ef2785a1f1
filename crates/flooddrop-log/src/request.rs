//! What agents ask of the log, and what it answers.

use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{Action, Evidence, Match, Policy, Revision, RuleId, ServerId};
use serde::{Deserialize, Serialize};

/// A rule as an operator writes it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RuleSpec {
    /// What happens to matching packets.
    pub action: Action,
    /// The packets that the rule applies to.
    pub matcher: Match,
    /// The time from this write to the expiry. `None` is no expiry.
    pub ttl: Option<Duration>,
    /// Whether the operator accepts a match for which [`Match::is_broad`] holds.
    pub confirm_broad: bool,
}

impl RuleSpec {
    /// The longest `ttl`: 100 years.
    pub const MAX_TTL: Duration = Duration::from_hours(100 * 365 * 24);

    /// Creates a rule with no expiry and no confirmation of a broad match.
    pub const fn new(action: Action, matcher: Match) -> Self {
        Self {
            action,
            matcher,
            ttl: None,
            confirm_broad: false,
        }
    }

    /// Checks everything that does not depend on the log's state.
    pub fn validate(&self) -> Result<(), Refusal> {
        self.matcher.validate()?;
        if self.matcher.is_broad() && !self.confirm_broad {
            return Err(RefusalKind::Invalid.with_message(format!(
                "the match \"{}\" has no prefix of at least /8 (IPv6: /16), so it needs confirm_broad",
                self.matcher
            )));
        }
        if self.action == (Action::RateLimit { pps: 0 }) {
            return Err(RefusalKind::Invalid.with_message("pps is 0, but must be at least 1"));
        }
        match self.ttl {
            Some(ttl) if ttl.is_zero() || ttl > Self::MAX_TTL => Err(RefusalKind::Invalid
                .with_message(format!(
                    "ttl_s is {}, but must be above 0 and at most {}",
                    ttl.as_secs_f64(),
                    Self::MAX_TTL.as_secs()
                ))),
            _ => Ok(()),
        }
    }
}

/// A site's report of a flood. It creates an automatic drop rule, or renews one that covers it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    /// The flood's packets. The destination must lie in a protected prefix.
    pub matcher: Match,
    /// The requested lifetime. It is clamped to between 1 and [`Self::MAX_TTL_MULTIPLE`] times the
    /// policy's `rule_ttl`.
    pub ttl: Duration,
    /// What the site measured.
    pub evidence: Option<Arc<Evidence>>,
}

impl Proposal {
    /// How far repeated pulses can lengthen the policy's `rule_ttl`.
    pub const MAX_TTL_MULTIPLE: u32 = 16;
    /// The log keeps this many of the evidence's example headers.
    pub const MAX_EXAMPLE_HEADERS: usize = 16;
}

/// One atomic request. All but `Propose` need the operator's token.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// Creates or renews an automatic rule.
    Propose(Proposal),
    /// Creates an operator's rule.
    Create(RuleSpec),
    /// Replaces a live rule. An automatic rule becomes the operator's.
    Update(RuleId, RuleSpec),
    /// Ends a live global rule. For an automatic rule it starts a suppression.
    Withdraw(RuleId),
    /// Creates all of the rules, with consecutive IDs, or none.
    Import(Vec<RuleSpec>),
    /// Replaces the policy.
    SetPolicy {
        /// The new policy.
        policy: Arc<Policy>,
        /// If set, the required value of [`crate::LogState::policy_revision`].
        if_match: Option<Revision>,
    },
    /// Withdraws a local rule: starts a suppression of its match, and withdraws the automatic
    /// rules that cover it or that it covers.
    Suppress(RuleId, Match),
    /// Ends the suppression for one withdrawn rule, or all suppressions.
    ClearSuppression(Option<RuleId>),
    /// Revokes (`true`) or reinstates (`false`) a server's credential.
    SetRevoked(ServerId, bool),
    /// Tells every diverged agent to replace its state with this log's.
    AdoptLog {
        /// The current wall-clock time, which orders adoptions across logs.
        unix_ms: u64,
    },
}

impl Operation {
    /// Returns whether an agent's own credential is insufficient.
    pub const fn needs_operator_token(&self) -> bool {
        !matches!(self, Self::Propose(_))
    }

    pub(crate) fn get_priority(&self) -> Priority {
        match self {
            Self::Propose(_) => Priority::Automatic,
            Self::Create(spec) if spec.action == Action::Allow => Priority::Urgent,
            Self::Create(_) | Self::Update(..) | Self::Import(_) => Priority::Routine,
            _ => Priority::Urgent,
        }
    }
}

/// Each class has its own queue limits, so overload in one refuses nothing in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// An operator's request that can stop a drop: a withdrawal, an allowlist entry, the policy.
    Urgent,
    /// Proposals.
    Automatic,
    /// An operator's other rules.
    Routine,
}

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
    /// The token is not the operator's, or the server is revoked.
    Unauthorized,
    /// The rule or suppression is unknown or has ended.
    NotFound,
    /// The rule limit, the allowlist's limit or the site's quota is reached.
    RuleLimit,
    /// `if_match` is not the policy's revision.
    PreconditionFailed,
    /// The idempotency key was used for a different operation.
    IdempotencyConflict,
    /// A suppression applies to the proposal.
    Suppressed,
    /// The proposal's author had not seen the end of a related rule, or the proposal is too old.
    /// Propose again if the flood continues.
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
