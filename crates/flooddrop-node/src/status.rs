//! What a node reports about itself and its site.

use flooddrop_core::{Mode, Revision, RuleId};
use flooddrop_log::ClientStatus;
use serde::{Deserialize, Serialize};

use crate::{EnforcementLevel, SiteTotals};

/// A server's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NodeStatus {
    /// See [`crate::Node::is_ready`].
    pub is_ready: bool,
    /// What the server enforces.
    pub enforcement: EnforcementLevel,
    /// The last revision applied.
    pub revision: Revision,
    /// The mode of destinations that have none of their own.
    pub mode: Mode,
    /// The log's live rules, allowlist included.
    pub global_rule_count: usize,
    /// The site's live rules.
    pub local_rule_count: usize,
    /// The global rules that the collateral guard holds in observe mode.
    pub held_rules: Vec<RuleId>,
    /// Whether this server's detector has a baseline.
    pub has_baseline: bool,
    /// The connection to the log.
    pub log: ClientStatus,
    /// The site, as of its last round.
    pub site: SiteStatus,
    /// The faults that the server has noticed.
    pub warnings: Vec<NodeWarning>,
}

/// A fault that a server works around, and that an operator should repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum NodeWarning {
    /// The stored overrides were unreadable at start-up, and none has been set since.
    #[error(
        "the stored overrides are corrupt, so any override of this server is no longer in force; set it again, or delete the file `overrides` and restart"
    )]
    OverridesLost,
    /// Another running server has this one's ID.
    #[error(
        "another running server of this site has this server's ID; give each host its own configuration"
    )]
    DuplicateServerId,
    /// A server with the site's keys and another log was heard recently.
    #[error(
        "a server of another fleet has this site's keys, and its datagrams are refused; give each fleet its own keys"
    )]
    OtherFleet,
    /// The server sends only small datagrams.
    #[error(
        "packets of 1,280 bytes do not reach this server's peers, so it sends at most 576 and detection is slower; check the MTU"
    )]
    SmallMtu,
    /// Part of the site runs another release.
    #[error(
        "part of this site runs another release and detects separately; only adjacent releases run side by side, so 0.1.0 and 0.2.0 must upgrade through 0.3.0"
    )]
    MixedVersions,
    /// No server of the site hears an aggregator.
    #[error(
        "this site reaches no aggregator, so it finds no flood below its own threshold; allow TCP to the peer ports of other sites' agents"
    )]
    NoAggregator,
    /// The site has recently had more floods than it could judge within a second.
    #[error(
        "the detector is behind: floods at many victims have waited over 1 s for a verdict in the last 30 s, so some may have passed for longer than 3 s"
    )]
    DetectorBehind,
}

/// A site, as of one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteStatus {
    /// The round.
    pub round: u64,
    /// The servers heard recently.
    pub member_count: usize,
    /// The servers that contributed to the round.
    pub contributor_count: usize,
    /// The revision of the contributor that lags most.
    pub min_revision: Revision,
    /// The revision of the contributor that is furthest ahead.
    pub max_revision: Revision,
    /// Sums over the contributors.
    pub totals: SiteTotals,
    /// The union of the contributors' [`crate::Node::set_alert_flags`].
    pub alert_flags: u64,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCounters {
    /// Samples given to the detector.
    pub samples: u64,
    /// Samples ignored because of a suppression.
    pub suppressed_samples: u64,
    /// The packets that those samples stand for, if they passed.
    pub suppressed_packets: u64,
    /// Local rules created, whether decided here or fetched.
    pub local_rules_created: u64,
    /// Local rules received from a peer.
    pub local_rules_fetched: u64,
    /// Local rules that another replaced.
    pub local_rules_merged: u64,
    /// Idle local rules that made room for new ones.
    pub local_rules_evicted: u64,
    /// Local rules that made room for new ones although their floods continued.
    pub local_rules_refused: u64,
    /// Proposals sent to the log, renewals and retries included.
    pub proposals_sent: u64,
    /// Proposals into whose rule the log merged others.
    pub proposals_merged: u64,
    /// Proposals refused because of a limit of the log.
    pub proposals_refused: u64,
    /// Repair requests sent.
    pub repair_requests: u64,
    /// Authenticated messages from peers that did not decode or were invalid.
    pub malformed_messages: u64,
    /// Stored records that did not decode or continue the state.
    pub unusable_records: u64,
}
