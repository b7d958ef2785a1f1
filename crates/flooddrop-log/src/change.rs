//! What the log streams to every server.

use std::sync::Arc;

use flooddrop_core::{Author, Endpoint, Match, Policy, Revision, RuleId, ServerId};
use serde::{Deserialize, Serialize};

use crate::{EncodedRule, Setting};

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
    /// The feature level, the site sizes or a named token changed.
    Setting(Setting),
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

/// A change as one server applied it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct AppliedChange {
    /// The revision that the change took.
    pub revision: Revision,
    /// The change.
    pub change: Change,
    /// The version of the rule that the change replaced or ended.
    pub previous: Option<EncodedRule>,
    /// Who requested a change that has no author of its own: a revocation, a cleared suppression,
    /// an adoption or a setting. Feature level 1 does not record it.
    pub author: Option<Arc<Author>>,
    /// Whether the change is an update that only moves an automatic rule's expiry. Feature level 1
    /// does not record it.
    pub is_renewal: bool,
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
        match &self.change {
            Change::Create(rule) | Change::Update(rule) => Some(rule.clone()),
            _ => Self::build_ended_rules(std::slice::from_ref(self)).pop(),
        }
    }

    /// Returns whether the change ended a live rule.
    pub const fn ends_rule(&self) -> bool {
        self.previous.is_some() && !matches!(self.change, Change::Create(_) | Change::Update(_))
    }

    /// Returns [`Self::build_event_rule`] for each of `changes` that [ends a rule](Self::ends_rule).
    /// The results share their allocations.
    pub fn build_ended_rules(changes: &[Self]) -> Vec<EncodedRule> {
        let ends = changes.iter().filter(|applied| applied.ends_rule());
        let ends = ends.filter_map(|applied| Some((applied.previous.as_ref()?, &applied.change)));
        EncodedRule::encode_together(ends, |bytes, (rule, change)| {
            let author = match change {
                Change::Withdraw { author, .. } => Some(author),
                _ => None,
            };
            rule.append_next_version(author, bytes);
        })
    }
}
