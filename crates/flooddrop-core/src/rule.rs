//! Rules, and the evidence for automatic ones.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::feature_level::is_default;
use crate::{
    Match, Mode, PacketHeader, Prefix, RuleId, ServerId, SiteId, implement_extended_serde,
};

/// What happens to matching packets. `Allow` takes precedence over `Drop`, `Drop` over
/// `SourceRateLimit`, that over `Challenge`, and `Challenge` over `RateLimit`; rules have no other order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Pass, and leave out of detection. The rules with this action are the allowlist.
    Allow,
    /// Drop.
    #[default]
    Drop,
    /// Drop what exceeds a rate.
    RateLimit {
        /// The packets per second that each server passes.
        pps: u64,
    },
    /// Answer a SYN so that only a real client's next SYN is admitted. A data plane that cannot
    /// transmit passes the packet.
    Challenge,
    /// Drop what exceeds a rate from one source address. The rule decides only those packets, so
    /// the others meet the remaining rules and the detector.
    SourceRateLimit {
        /// The packets per second that each server passes from each source.
        pps: u64,
    },
}

impl Action {
    /// Returns the name used in the API.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Allow => "allow",
            Self::Drop => "drop",
            Self::RateLimit { .. } | Self::SourceRateLimit { .. } => "rate_limit",
            Self::Challenge => "challenge",
        }
    }

    /// Returns the rate of either kind of limit.
    pub const fn get_pps(self) -> Option<u64> {
        match self {
            Self::RateLimit { pps } | Self::SourceRateLimit { pps } => Some(pps),
            _ => None,
        }
    }

    /// Returns whether this is a limit for each source.
    pub const fn is_per_source(self) -> bool {
        matches!(self, Self::SourceRateLimit { .. })
    }
}

/// Who is responsible for a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    /// A holder of the API token. Such a rule is never merged.
    Operator,
    /// The detector.
    Automatic,
}

/// Who made a change, where and why.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Author {
    /// The site of `server`.
    pub site: SiteId,
    /// The agent that proposed the change or received the API request.
    pub server: ServerId,
    /// The user name that the API client gave.
    pub user: Option<Arc<str>>,
    /// The reason that the API client gave.
    pub reason: Option<Arc<str>>,
    /// The name of the named token that signed the request. Unlike `user`, it is verified.
    #[serde(default, skip_serializing_if = "is_default")]
    pub token: Option<Arc<str>>,
}

implement_extended_serde!(
    Author,
    leading: [site, server],
    carrier: user,
    trailing: [reason],
    added: [token]
);

impl Author {
    /// Creates an author with no user, reason or token.
    pub fn new(site: SiteId, server: ServerId) -> Self {
        Self {
            site,
            server,
            ..Self::default()
        }
    }
}

/// One named observation that counted for or against a flood.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EvidenceFactor {
    /// A short `snake_case` name.
    #[serde(with = "crate::factor_name")]
    pub name: Cow<'static, str>,
    /// What it added to the score. A negative value is evidence of legitimate traffic.
    pub points: i32,
}

/// What the detector measured when it derived a rule. Rates are totals of one site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Evidence {
    /// The address or prefix whose excess was over the threshold.
    pub victim: Option<Prefix>,
    /// The packet rate to the victim.
    pub rate_pps: u64,
    /// The bit rate to the victim.
    pub rate_bps: u64,
    /// The normal packet rate to the victim.
    pub baseline_pps: u64,
    /// The packet threshold in force.
    pub threshold_pps: u64,
    /// The bit threshold in force.
    pub threshold_bps: Option<u64>,
    /// The interval over which the rates were measured.
    pub window_ms: u32,
    /// The current samples that the match was tested on.
    pub sample_count: u64,
    /// How many of `sample_count` matched.
    pub matched_sample_count: u64,
    /// The samples from before the flood that the match was tested on.
    pub baseline_sample_count: u64,
    /// How many of `baseline_sample_count` matched.
    pub matched_baseline_sample_count: u64,
    /// The estimated share of the victim's legitimate packets that match, in parts per million.
    pub estimated_collateral_ppm: u32,
    /// A few matching headers.
    pub example_headers: Vec<PacketHeader>,
    /// The terms of the flood score.
    #[serde(default, skip_serializing_if = "is_default")]
    pub factors: Vec<EvidenceFactor>,
}

implement_extended_serde!(
    Evidence,
    leading: [],
    carrier: victim,
    trailing: [
        rate_pps, rate_bps, baseline_pps, threshold_pps, threshold_bps, window_ms, sample_count,
        matched_sample_count, baseline_sample_count, matched_baseline_sample_count,
        estimated_collateral_ppm, example_headers
    ],
    added: [factors]
);

/// One version of a rule.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Rule {
    /// The identity, which also gives the scope.
    pub id: RuleId,
    /// 1 at creation, and one more with each change.
    pub version: u32,
    /// Who is responsible for the rule.
    pub origin: Origin,
    /// What happens to matching packets.
    pub action: Action,
    /// The packets that the rule applies to.
    #[serde(rename = "match")]
    pub matcher: Match,
    /// When the rule was created. For a global rule this is log time.
    pub created_at_unix_ms: u64,
    /// When the rule expires unless renewed. Only the log compares this with a clock: servers
    /// wait for the expiry's revision, and expire local rules on their monotonic clocks.
    pub expires_at_unix_ms: Option<u64>,
    /// Who wrote this version.
    pub author: Author,
    /// Why the detector derived the rule.
    pub evidence: Option<Arc<Evidence>>,
    /// `Observe` makes this rule only count, whatever the policy's mode.
    #[serde(default, skip_serializing_if = "is_default")]
    pub mode: Mode,
    /// The only sites at which the rule applies, in ascending order. Empty means every site.
    #[serde(default, skip_serializing_if = "is_default")]
    pub sites: Vec<SiteId>,
    /// The feed that manages the rule.
    #[serde(default, skip_serializing_if = "is_default")]
    pub feed: Option<Arc<str>>,
}

implement_extended_serde!(
    Rule,
    leading: [id, version, origin, action, matcher, created_at_unix_ms],
    carrier: expires_at_unix_ms,
    trailing: [author, evidence],
    added: [mode, sites, feed]
);

impl Rule {
    /// Creates version 1 of a rule that is enforced at every site and never expires.
    pub fn new(id: RuleId, origin: Origin, action: Action, matcher: Match) -> Self {
        Self {
            id,
            version: 1,
            origin,
            action,
            matcher,
            created_at_unix_ms: 0,
            expires_at_unix_ms: None,
            author: Author::default(),
            evidence: None,
            mode: Mode::Enforce,
            sites: Vec::new(),
            feed: None,
        }
    }
}
