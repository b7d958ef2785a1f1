//! What the log streams to every server.

use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{Author, Endpoint, Match, Policy, Revision, RuleId, ServerId};
use serde::{Deserialize, Serialize};

use crate::format::{decode_prefix, strip_version};
use crate::{EncodedRule, FormatError};

/// The encoded variant indexes of [`Change::Create`] and [`Change::Update`].
const CREATE_TAG: u8 = 0;
const UPDATE_TAG: u8 = 1;

/// Traffic that detection ignores, because an operator withdrew an automatic rule for it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Suppression {
    /// The withdrawn rule, global or local. It also identifies the suppression.
    pub id: RuleId,
    /// The withdrawn rule's match.
    #[serde(rename = "match")]
    pub matcher: Match,
    /// The log time at which the log ends the suppression.
    pub expires_at_unix_ms: u64,
    /// Who withdrew the rule.
    pub author: Author,
}

/// One change to the log's state. Each takes exactly one revision.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// The first version of a rule.
    Create(EncodedRule),
    /// The next version of a rule: an operator's edit, or a renewal.
    Update(EncodedRule),
    /// An operator ended a rule.
    Withdraw {
        /// The rule.
        id: RuleId,
        /// Who withdrew it.
        author: Author,
        /// The suppression that starts, if the rule was automatic.
        suppression: Option<Box<Suppression>>,
    },
    /// Log time reached a rule's expiry.
    Expire(RuleId),
    /// An automatic rule ended because a new one, created earlier in the same batch, covers it.
    Merge {
        /// The rule that ended.
        id: RuleId,
        /// The rule that covers it.
        merged_into: RuleId,
    },
    /// The policy was replaced.
    Policy(Arc<Policy>, Author),
    /// An operator withdrew a local rule.
    Suppress(Box<Suppression>),
    /// A suppression was cleared or has expired.
    EndSuppression(RuleId),
    /// A server's credential was revoked (`true`) or reinstated (`false`).
    Revocation(ServerId, bool),
    /// The log was created, or recovered after the loss of a majority.
    Epoch {
        /// The log's identity.
        log_id: u64,
        /// The epoch that starts.
        epoch: u64,
    },
    /// An operator told diverged agents to replace their state with this log's.
    Adopt {
        /// The wall-clock time of the request.
        unix_ms: u64,
    },
    /// The list of replicas was replaced.
    Replicas(Vec<Endpoint>),
}

impl Change {
    /// Returns whether the change alters more of the state than its rules and its cursor.
    pub(crate) const fn affects_settings(&self) -> bool {
        match self {
            Self::Create(_) | Self::Update(_) | Self::Expire(_) | Self::Merge { .. } => false,
            Self::Withdraw { suppression, .. } => suppression.is_some(),
            _ => true,
        }
    }

    /// Returns the global rule that the change creates, replaces or ends.
    pub(crate) fn get_rule_id(&self) -> Option<RuleId> {
        match self {
            Self::Create(rule) | Self::Update(rule) => Some(rule.decode_id()),
            Self::Withdraw { id, .. } | Self::Expire(id) | Self::Merge { id, .. } => Some(*id),
            _ => None,
        }
    }
}

/// Decodes the `Vec<Change>` in `bytes`, a part of `record`, without copying its rules. The result
/// lacks revisions and previous versions, so that applying it needs no second vector.
pub(crate) fn decode_changes(
    record: &Bytes,
    bytes: &[u8],
) -> Result<Vec<AppliedChange>, FormatError> {
    let buffer = Arc::new(record.clone());
    let (change_count, mut remainder): (usize, _) = decode_prefix(strip_version(bytes)?)?;
    let mut changes = Vec::with_capacity(change_count.min(remainder.len()));
    let mut push_change = |change| {
        changes.push(AppliedChange {
            revision: Revision::default(),
            change,
            previous: None,
        });
    };
    for _ in 0..change_count {
        if let [tag @ (CREATE_TAG | UPDATE_TAG), body @ ..] = remainder {
            let rule;
            (rule, remainder) = decode_prefix(body)?;
            let rule = EncodedRule::from_shared(&buffer, rule)?;
            push_change(match *tag {
                CREATE_TAG => Change::Create(rule),
                _ => Change::Update(rule),
            });
        } else {
            let change;
            (change, remainder) = decode_prefix(remainder)?;
            push_change(change);
        }
    }
    match remainder.len() {
        0 => Ok(changes),
        byte_count => Err(FormatError::Malformed(format!(
            "{byte_count} bytes follow the last change of a batch"
        ))),
    }
}

/// A change as one server applied it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct AppliedChange {
    /// The revision that the change took.
    pub revision: Revision,
    /// The change.
    pub change: Change,
    /// The version of the rule that the change replaced or ended.
    pub previous: Option<EncodedRule>,
}

impl AppliedChange {
    /// Returns the rule's new version, or the last version of a rule that ended.
    pub fn get_rule(&self) -> Option<&EncodedRule> {
        match &self.change {
            Change::Create(rule) | Change::Update(rule) => Some(rule),
            _ => self.previous.as_ref(),
        }
    }

    /// Returns the rule as the change's event shows it: an end counts as one more version.
    pub fn build_event_rule(&self) -> Option<EncodedRule> {
        let rule = self.get_rule()?;
        Some(match &self.change {
            Change::Create(_) | Change::Update(_) => rule.clone(),
            Change::Withdraw { author, .. } => {
                let mut rule = rule.decode();
                (rule.version, rule.author) = (rule.version.saturating_add(1), author.clone());
                EncodedRule::from(&rule)
            }
            _ => rule.with_next_version(),
        })
    }
}
