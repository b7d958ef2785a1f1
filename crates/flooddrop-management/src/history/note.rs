//! History entries that consist of a sentence.

use flooddrop_core::{Author, Match, RuleId};
use flooddrop_log::Setting;
use flooddrop_node::PolicyChange;
use serde::{Deserialize, Serialize};

/// The type of an entry before which changes may be missing.
pub(super) const SNAPSHOT_TYPE: &str = "snapshot";
/// The end of the message that a rule is enforced, and that it is not.
const RULE_MODE_NAMES: [&str; 2] = ["enforced", "only observed"];

/// A change of something other than a rule or the policy, such as an override.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Note {
    pub(crate) entry_type: String,
    pub(crate) message: String,
    pub(crate) rule_id: Option<RuleId>,
    pub(crate) matcher: Option<Match>,
    pub(crate) author: Option<Author>,
}

impl Note {
    pub(crate) fn new(entry_type: &str, message: String) -> Self {
        Self {
            entry_type: entry_type.to_owned(),
            message,
            ..Self::default()
        }
    }

    fn with_rule(self, id: RuleId, matcher: Option<Match>) -> Self {
        Self {
            rule_id: Some(id),
            matcher,
            ..self
        }
    }

    fn with_author(mut self, author: Option<&Author>) -> Self {
        self.author = author.cloned();
        self
    }

    /// If the entry changes a rule's mode, returns the rule and whether it now only observes.
    pub(super) fn parse_rule_mode(&self) -> Option<(RuleId, bool)> {
        let id = self.rule_id.filter(|_| self.entry_type == "mode")?;
        Some((id, self.message.ends_with(RULE_MODE_NAMES[1])))
    }

    /// Returns `None` for a new policy, which has an entry type of its own.
    pub(super) fn from_policy_change(change: &PolicyChange) -> Option<Self> {
        Some(match change {
            PolicyChange::Replaced { .. } => return None,
            PolicyChange::Modes(modes) => {
                let message = format!("this server's mode is now {:?}", modes.default);
                Self::new("mode", message.to_lowercase())
            }
            PolicyChange::RuleMode(entry) => {
                let (id, matcher) = (entry.rule.decode_id(), entry.rule.decode_match().1);
                let state = RULE_MODE_NAMES[usize::from(entry.is_observed)];
                Self::new("mode", format!("rule {id} is now {state}")).with_rule(id, Some(matcher))
            }
            PolicyChange::Release(rule, reason) => {
                let (id, matcher) = (rule.decode_id(), rule.decode_match().1);
                let message = format!("the reaction test has released rule {id}: {reason}");
                Self::new("mode", message).with_rule(id, Some(matcher))
            }
            PolicyChange::SuppressionStarted(suppression) => {
                let id = suppression.id;
                let message = format!("detection ignores the traffic of the withdrawn rule {id}");
                Self::new("suppression", message)
                    .with_rule(id, Some(suppression.matcher.clone()))
                    .with_author(Some(&suppression.author))
            }
            PolicyChange::SuppressionEnded(id, author) => {
                let message = format!("the suppression for rule {id} ended");
                Self::new("suppression", message)
                    .with_rule(*id, None)
                    .with_author(author.as_deref())
            }
            PolicyChange::Revocation(server, is_revoked, author) => {
                let verb = if *is_revoked { "revoked" } else { "reinstated" };
                Self::new("revocation", format!("server {server} was {verb}"))
                    .with_author(author.as_deref())
            }
            PolicyChange::Epoch(epoch) => {
                Self::new("log", format!("the log started epoch {epoch}"))
            }
            PolicyChange::Replicas(replicas) => {
                let addresses: Vec<_> = replicas.iter().map(|replica| replica.address).collect();
                Self::new("log", format!("the log's replicas are {addresses:?}"))
            }
            PolicyChange::Setting(setting, _) if setting.is_upload() => return None,
            PolicyChange::Setting(setting, author) => {
                let address = match setting {
                    Setting::BlackholeAdded(blackhole) => Some(blackhole.address),
                    Setting::BlackholeEnded(address, _) => Some(*address),
                    _ => None,
                };
                let entry_type = address.map_or("log", |_| "blackhole");
                Self {
                    matcher: address.map(|address| Match::from_destination(address.into())),
                    ..Self::new(entry_type, setting.to_string()).with_author(author.as_deref())
                }
            }
            PolicyChange::Adoption(author) => {
                let message = "diverged servers were told to adopt the log".to_owned();
                Self::new("log", message).with_author(author.as_deref())
            }
        })
    }
}
