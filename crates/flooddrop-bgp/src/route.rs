//! The routes that a speaker announces.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;

use flooddrop_core::{Family, Field, Prefix, ValueRange};

use crate::flowspec::{FlowSpecMatch, MAX_TERM_COUNT};
use crate::message::AddressFamily;

/// Why a route cannot be encoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RouteError {
    /// The source and the destination differ in family.
    #[error("src_addr {0} is not of the family of dst_addr")]
    SourceFamily(Prefix),
    /// FlowSpec has no component for the field.
    #[error("FlowSpec cannot match {}", .0.name())]
    UnsupportedField(Field),
    /// A condition has no alternative. Omitting it would widen the route.
    #[error("the condition on {0} is empty, so the route matches no packet")]
    EmptyCondition(&'static str),
    /// A range is reversed, exceeds its field, or does not follow the range before it.
    #[error(
        "{} range {}-{} must be ascending, above the range before it, and at most {}",
        .0.name(), .1.min, .1.max, .0.max_value()
    )]
    InvalidRange(Field, ValueRange),
    /// An alternative of `tcp_flags` has an empty mask, or a flag outside its mask.
    #[error("each tcp_flags alternative needs a mask that has every flag of its value")]
    InvalidTcpFlags,
    /// A condition needs [`FlowSpecMatch::split_conditions`].
    #[error("the condition on {0} has {1} terms, but some routers accept only {MAX_TERM_COUNT}")]
    TooManyTerms(&'static str, usize),
}

/// What a router does with the packets that a FlowSpec route matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FlowSpecAction {
    /// Drops all of them.
    Discard,
    /// Passes this many bytes per second, rounded to an `f32`. A rate of 0 discards.
    RateLimit {
        /// The rate.
        bytes_per_s: u64,
    },
}

/// A route.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Route {
    /// A filter (RFC 8955, RFC 8956).
    FlowSpec {
        /// The packets.
        matcher: FlowSpecMatch,
        /// What happens to them.
        action: FlowSpecAction,
    },
    /// Drops all traffic to one address (RFC 7999).
    Blackhole(IpAddr),
}

impl Route {
    /// Returns the family of the route's destination.
    pub fn get_family(&self) -> Family {
        match self {
            Self::FlowSpec { matcher, .. } => matcher.dst_addr.family(),
            Self::Blackhole(address) => Family::split_address(*address).0,
        }
    }

    fn encode_key(&self) -> Result<RouteKey, RouteError> {
        let nlri = match self {
            Self::FlowSpec { matcher, .. } => matcher.encode_nlri()?,
            Self::Blackhole(IpAddr::V4(address)) => [&[32], &address.octets()[..]].concat(),
            Self::Blackhole(IpAddr::V6(address)) => [&[128], &address.octets()[..]].concat(),
        };
        let address_family = AddressFamily {
            family: self.get_family(),
            is_flowspec: matches!(self, Self::FlowSpec { .. }),
        };
        Ok(RouteKey {
            address_family,
            nlri,
        })
    }

    /// Returns the bytes per second that the route passes.
    pub(crate) const fn get_rate(&self) -> u64 {
        match self {
            Self::FlowSpec {
                action: FlowSpecAction::RateLimit { bytes_per_s },
                ..
            } => *bytes_per_s,
            _ => 0,
        }
    }
}

/// What identifies a route to a router. Announcing a key again replaces its action.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RouteKey {
    pub(crate) address_family: AddressFamily,
    pub(crate) nlri: Vec<u8>,
}

/// Routes that are valid, by key.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct RouteTable(pub(crate) BTreeMap<RouteKey, Route>);

impl RouteTable {
    /// Of routes with the same match, keeps the one that passes the most.
    pub(crate) fn encode(routes: impl IntoIterator<Item = Route>) -> Result<Self, RouteError> {
        let mut table = BTreeMap::<RouteKey, Route>::new();
        for route in routes {
            let key = route.encode_key()?;
            if table
                .get(&key)
                .is_none_or(|other| other.get_rate() < route.get_rate())
            {
                table.insert(key, route);
            }
        }
        Ok(Self(table))
    }
}

impl fmt::Display for Route {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::FlowSpec { matcher, action } => match action {
                FlowSpecAction::Discard => write!(formatter, "discard {matcher}"),
                FlowSpecAction::RateLimit { bytes_per_s } => {
                    write!(formatter, "limit {matcher} to {bytes_per_s} bytes/s")
                }
            },
            Self::Blackhole(address) => write!(formatter, "blackhole {address}"),
        }
    }
}
