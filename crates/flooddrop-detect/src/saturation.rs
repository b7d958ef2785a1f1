//! What a site knows about its servers' saturation, and the rules that rest on it.

use flooddrop_core::Rule;
use serde::{Deserialize, Serialize};

use crate::rules::NewRule;

/// One server's saturation, or the merge of several. All zeros if no server is saturated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::struct_field_names, reason = "the suffix is the unit")]
pub(crate) struct Saturation {
    /// The packets per second that reach the filters of the saturated servers.
    pub(crate) received_pps: u64,
    /// The packets per second that those servers lose.
    pub(crate) lost_pps: u64,
    /// The part of `received_pps` that they shed. The rest is their capacity.
    pub(crate) shed_pps: u64,
    /// The highest threshold that a server keeps from earlier rounds.
    pub(crate) held_threshold_pps: u64,
}

impl Saturation {
    pub(crate) fn merge(&mut self, other: Self) {
        self.received_pps = self.received_pps.saturating_add(other.received_pps);
        self.lost_pps = self.lost_pps.saturating_add(other.lost_pps);
        self.shed_pps = self.shed_pps.saturating_add(other.shed_pps);
        self.held_threshold_pps = self.held_threshold_pps.max(other.held_threshold_pps);
    }
}

/// Why a rule that a saturated site derived is not proposed to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SaturationCause {
    /// Only saturation made its flood reach the threshold. It is proposed if its flood does so later.
    BelowThreshold,
    /// At most half of the site took part in its round. A complete round replaces or ends it.
    Unconfirmed,
}

impl SaturationCause {
    /// Returns the `reason` in the author of such a rule.
    pub const fn get_reason(self) -> &'static str {
        match self {
            Self::BelowThreshold => "saturation: the flood made servers of this site lose packets",
            Self::Unconfirmed => {
                "saturation: decided without most of this site, and not yet confirmed"
            }
        }
    }

    /// Returns the cause of `rule`, if it has one.
    pub fn from_rule(rule: &Rule) -> Option<Self> {
        let reason = rule.author.reason.as_deref()?;
        [Self::BelowThreshold, Self::Unconfirmed]
            .into_iter()
            .find(|cause| rule.id.is_local() && cause.get_reason() == reason)
    }
}

/// The part of a [`Decision`](crate::Decision) that rests on saturation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SaturationDecision {
    /// Rules to enforce now, at this site only.
    pub new_rules: Vec<(NewRule, SaturationCause)>,
    /// Local rules whose flood continues, and that stay at this site.
    pub renewals: Vec<flooddrop_core::RuleId>,
    /// Unconfirmed rules that the site has counted, and whether it keeps each.
    pub confirmations: Vec<(flooddrop_core::RuleId, bool)>,
}
