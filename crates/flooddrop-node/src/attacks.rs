//! Attacks as a server reports them.

use flooddrop_core::SiteId;
use flooddrop_detect::{Attack, AttackEventKind};
use serde::{Deserialize, Serialize};

/// An attack, with where and when it started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttackReport {
    /// The attacked site.
    pub site: SiteId,
    /// When the attack was first measured, on this server's wall clock.
    pub started_at_unix_ms: u64,
    /// The measurements.
    pub attack: Attack,
}

/// A step in an attack's life cycle. Every server of the site reports it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AttackNotification {
    /// What changed.
    pub kind: AttackEventKind,
    /// The attack after the change.
    pub report: AttackReport,
}
