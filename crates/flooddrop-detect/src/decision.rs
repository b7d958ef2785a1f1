//! What the detector asks of its server after a round.

use flooddrop_core::{AddressRange, Evidence, Match, Prefix, RuleId};
use serde::{Deserialize, Serialize};

use crate::fleet::FleetDecision;
use crate::rules::NewRule;
use crate::saturation::SaturationDecision;

/// The outcome of one round. `new_rules`, `renewals` and `holds` are the same on every server that
/// receives the round's merged summary.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Decision {
    /// Rules to enforce now.
    pub new_rules: Vec<NewRule>,
    /// Automatic rules whose flood continues, by the ID that the filter reported in its samples.
    pub renewals: Vec<RuleId>,
    /// Automatic rules whose flood continues, but is below the thresholds of some of their
    /// destinations, and the other destinations.
    pub partial_renewals: Vec<(RuleId, Vec<AddressRange>)>,
    /// Global automatic rules whose mode at this site changes.
    pub holds: Vec<Hold>,
    /// Attacks that started, changed status or ended.
    pub attack_events: Vec<AttackEvent>,
    /// Whether the next round should start now. This may be set on one server only.
    pub start_next_round: bool,
    /// Whether a peer is mining a new flood, and will start the next round when it has finished.
    pub awaits_miner: bool,
    /// What the site reports to other sites, and takes from them.
    pub fleet: FleetDecision,
    /// What the site decides because servers lose packets before their filters.
    pub saturation: SaturationDecision,
}

/// A change in whether a global automatic rule drops packets at this site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    /// The rule.
    pub rule: RuleId,
    /// True to hold the rule in observe mode, false to enforce it again.
    pub is_held: bool,
}

/// What is being done about an aggregate's excess. The detector reports what its samples show, and
/// the management plane derives the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttackStatus {
    /// A data plane drops 99% of the excess.
    Mitigated,
    /// Over 1% of the excess passes, and no drop rule matches it.
    Unmitigated,
    /// A rate limit or a challenge drops part of the excess.
    RateLimited,
    /// Another site's rule would drop legitimate traffic here, and is held in observe mode.
    RuleHeld,
    /// Rules match the excess, but the mode, an override or the lack of a data plane lets it pass.
    Observed,
    /// An operator withdrew a rule, so its traffic passes.
    Suppressed,
    /// Rules drop the excess that arrives, but the site loses packets before its filter.
    Saturated,
    /// The allowlist lets the excess pass, so it is no longer sampled.
    Allowlisted,
}

/// An episode of excess traffic to one address or prefix. Rates are totals of one site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attack {
    /// A hash of the site, the victim and the round in which the attack was first seen.
    pub id: u64,
    /// The destination of the excess.
    pub victim: Prefix,
    /// What is being done about it.
    pub status: AttackStatus,
    /// The time from the first to the latest measurement.
    pub duration_ms: u64,
    /// The latest packet rate above the baseline.
    pub excess_pps: u64,
    /// The highest `excess_pps`.
    pub peak_pps: u64,
    /// The highest bit rate above the baseline.
    pub peak_bps: u64,
    /// The first measurement.
    pub evidence: Evidence,
    /// The matches of the first rules that were derived or held.
    pub matches: Vec<Match>,
    /// The latest packet rate to the victim that a data plane drops.
    pub dropped_pps: u64,
    /// The integral of `dropped_pps` over the attack.
    pub dropped_packets: u64,
    /// The latest packet rate to the victim that passes, legitimate traffic included.
    pub passed_pps: u64,
    /// The packets above the baseline that have passed during the attack.
    pub passed_packets: u64,
    /// The part of `passed_packets` that a drop rule or a challenge matched.
    pub observed_packets: u64,
    /// Sentences that say why passing excess has no drop rule.
    pub missing_evidence: Vec<String>,
    /// The match of the passing excess, for an operator who decides to drop it.
    pub suggested_match: Option<Match>,
}

impl Attack {
    /// Creates an attack without measurements.
    pub fn new(id: u64, victim: Prefix, status: AttackStatus) -> Self {
        Self {
            id,
            victim,
            status,
            duration_ms: 0,
            excess_pps: 0,
            peak_pps: 0,
            peak_bps: 0,
            evidence: Evidence::default(),
            matches: Vec::new(),
            dropped_pps: 0,
            dropped_packets: 0,
            passed_pps: 0,
            passed_packets: 0,
            observed_packets: 0,
            missing_evidence: Vec::new(),
            suggested_match: None,
        }
    }
}

/// A step in an attack's life cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttackEventKind {
    /// The attack was first seen.
    Started,
    /// Its status, victim or matches changed.
    Updated,
    /// Its excess has been below half the threshold for a few seconds.
    Ended,
}

/// A change in an attack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttackEvent {
    /// What changed.
    pub kind: AttackEventKind,
    /// The attack after the change.
    pub attack: Attack,
}
