//! What a server reports about its site's uplink.

use std::net::IpAddr;
use std::time::Duration;

use flooddrop_bgp::{FlowSpecMatch, RouteError};
use flooddrop_core::{Match, ServerId};

use crate::DropRule;
use crate::routes::{MAX_CUT_COUNT, MAX_EXCLUSION_COUNT};

/// Why a rule that drops a flood on a congested link has no route.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The collateral check failed, with this share of the victim's baseline in parts per million.
    #[error(
        "a router cannot tell the flood from legitimate traffic: the narrowest route would match {:.2}% of the victim's",
        *.0 as f64 / 1e4
    )]
    Collateral(u64),
    /// This allowlist entry, suppression or override leaves nothing of the route.
    #[error("a router cannot tell the flood from `{0}`, which must reach the servers")]
    Excluded(Box<Match>),
    /// The allowlist is too fragmented.
    #[error(
        "over {MAX_EXCLUSION_COUNT} allowlist entries apply to the victim, or over {MAX_CUT_COUNT} overlap the flood"
    )]
    TooManyExclusions,
    /// The victim is a host of the fleet or a router.
    #[error("the victim is an address of the fleet or of a router")]
    OwnAddress,
    /// The policy has changed since the export.
    #[error("the victim is outside protected_prefixes")]
    Unprotected,
    /// Heavier or younger floods have all routes.
    #[error("other floods have all of the site's bgp_max_routes")]
    RouteLimit,
    /// An override or the mode.
    #[error("an override or observe mode disables the rule at some server")]
    Disabled,
    /// The encoder refuses the route.
    #[error(transparent)]
    Unencodable(RouteError),
}

/// One FlowSpec route.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RouteReport {
    /// The packets that the routers limit.
    pub matcher: FlowSpecMatch,
    /// The rate that each router passes.
    pub limit_bps: u64,
    /// The rule that the route was derived from.
    pub rule: DropRule,
    /// The rate of that rule's packets at the site's servers.
    pub arriving_bps: u64,
    /// The time since this server learned of the export.
    pub age: Duration,
}

/// The site's uplink and routes, as one server sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UpstreamReport {
    /// What the site received in the last second, with Ethernet's framing.
    pub received_bps: u64,
    /// Whether that is near the capacity.
    pub is_uplink_full: bool,
    /// In descending order of the flood's estimated rate.
    pub routes: Vec<RouteReport>,
    /// The blackholed addresses.
    pub blackholes: Vec<IpAddr>,
    /// The rules that should have a route and have none.
    pub refusals: Vec<(DropRule, Refusal)>,
    /// The servers that are speaking, each with the mask of the routers that have its routes.
    pub speakers: Vec<(ServerId, u16)>,
    /// The servers that may connect to a router while the members stay the same, in order.
    pub candidates: Vec<ServerId>,
}
