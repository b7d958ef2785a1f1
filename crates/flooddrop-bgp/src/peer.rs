//! The configuration of one session.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use flooddrop_core::Family;
use xxhash_rust::xxh3::xxh3_64;

/// The default hold time in seconds. A router drops the routes of a hung speaker after it.
const DEFAULT_HOLD_TIME_S: u16 = 9;
/// The least hold time in seconds, other than 0, that RFC 4271, section 4.2 allows.
pub(crate) const MIN_HOLD_TIME_S: u16 = 3;
/// The two-octet stand-in for a larger AS number (RFC 6793).
pub(crate) const AS_TRANS: u16 = 23_456;

/// The customary next hop that a router routes to its discard interface.
const DISCARD_ADDRESS_V4: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
/// An address in the discard prefix of RFC 6666.
const DISCARD_ADDRESS_V6: Ipv6Addr = Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, 1);

/// Why a [`PeerConfig`] is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeerError {
    /// An AS number is 0 (RFC 7607) or `AS_TRANS`.
    #[error("AS number {0} is reserved")]
    ReservedAsn(u32),
    /// The hold time is too short.
    #[error("the hold time is {0} s, but must be at least {MIN_HOLD_TIME_S} s")]
    HoldTime(u16),
    /// The router's address cannot be connected to.
    #[error("the router's address {0} must be a unicast address with a port other than 0")]
    Address(SocketAddr),
    /// The two ends are of different address families.
    #[error("the source address {source_address} is not of the family of the router {address}")]
    SourceFamily {
        /// The router.
        address: SocketAddr,
        /// The configured source.
        source_address: IpAddr,
    },
    /// The router ID is 0.0.0.0 (RFC 6286, section 2.1).
    #[error("the router ID must not be 0.0.0.0")]
    RouterId,
    /// The key is empty or longer than Linux accepts.
    #[error("a TCP-MD5 key must have 1 to {max} bytes, not {0}", max = Md5Key::MAX_BYTES)]
    Md5KeyLength(usize),
}

/// A TCP-MD5 key (RFC 2385). `Debug` does not show it.
#[derive(Clone, PartialEq, Eq)]
pub struct Md5Key(Vec<u8>);

impl Md5Key {
    /// Linux's `TCP_MD5SIG_MAXKEYLEN`.
    pub const MAX_BYTES: usize = 80;

    /// Creates a key of 1 to [`Self::MAX_BYTES`] bytes.
    pub fn new(key: impl Into<Vec<u8>>) -> Result<Self, PeerError> {
        let key = key.into();
        match key.len() {
            1..=Self::MAX_BYTES => Ok(Self(key)),
            length => Err(PeerError::Md5KeyLength(length)),
        }
    }

    /// Returns the key.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Md5Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Md5Key(..)")
    }
}

/// One router, and how to peer with it. The session is iBGP if the AS numbers are equal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerConfig {
    /// The router's address and port.
    pub address: SocketAddr,
    /// The address to connect from. `None` lets the kernel choose.
    pub source_address: Option<IpAddr>,
    /// The speaker's AS number.
    pub local_asn: u32,
    /// The router's AS number.
    pub peer_asn: u32,
    /// The speaker's BGP identifier. `None` derives it from the connection's local address.
    pub router_id: Option<Ipv4Addr>,
    /// The key that authenticates each TCP segment.
    pub md5_key: Option<Md5Key>,
    /// The proposed hold time in seconds. The session uses the router's if that is shorter.
    pub hold_time_s: u16,
    /// Whether the router may pass routes on. Otherwise they carry `NO_ADVERTISE`.
    pub propagate: bool,
    /// The next hop of an IPv4 blackhole. `None` is 192.0.2.1, or in eBGP the connection's local
    /// address, because an external router ignores a next hop outside the shared subnet.
    pub blackhole_next_hop_v4: Option<Ipv4Addr>,
    /// The same for IPv6, where the discard address is `100::1`.
    pub blackhole_next_hop_v6: Option<Ipv6Addr>,
}

impl PeerConfig {
    /// Creates an iBGP peer in the AS `asn`, with the defaults.
    pub const fn new(address: SocketAddr, asn: u32) -> Self {
        Self {
            address,
            source_address: None,
            local_asn: asn,
            peer_asn: asn,
            router_id: None,
            md5_key: None,
            hold_time_s: DEFAULT_HOLD_TIME_S,
            propagate: false,
            blackhole_next_hop_v4: None,
            blackhole_next_hop_v6: None,
        }
    }

    /// Returns whether the session is iBGP.
    pub const fn is_internal(&self) -> bool {
        self.local_asn == self.peer_asn
    }

    /// Returns the BGP identifier of a connection from `local_address`.
    pub(crate) fn get_router_id(&self, local_address: IpAddr) -> Ipv4Addr {
        self.router_id.unwrap_or_else(|| match local_address {
            IpAddr::V4(address) if !address.is_loopback() => address,
            // FRR refuses an identifier in 0.0.0.0/8, 127.0.0.0/8 or 224.0.0.0/3.
            _ => {
                let bits = Family::split_address(local_address).1;
                let [first, second, third, ..] = xxh3_64(&bits.to_be_bytes()).to_be_bytes();
                Ipv4Addr::new(10, first, second, third)
            }
        })
    }

    /// Returns the next hop of a blackhole of `family`, on a connection from `local_address`.
    pub(crate) fn get_blackhole_next_hop(&self, family: Family, local_address: IpAddr) -> IpAddr {
        let (configured_address, discard_address) = match family {
            Family::V4 => (
                self.blackhole_next_hop_v4.map(IpAddr::from),
                DISCARD_ADDRESS_V4.into(),
            ),
            Family::V6 => (
                self.blackhole_next_hop_v6.map(IpAddr::from),
                DISCARD_ADDRESS_V6.into(),
            ),
        };
        let can_use_local = !self.is_internal() && Family::split_address(local_address).0 == family;
        configured_address.unwrap_or(if can_use_local {
            local_address
        } else {
            discard_address
        })
    }

    /// Checks the configuration.
    pub fn validate(&self) -> Result<(), PeerError> {
        for asn in [self.local_asn, self.peer_asn] {
            if asn == 0 || asn == u32::from(AS_TRANS) {
                return Err(PeerError::ReservedAsn(asn));
            }
        }
        // A hold time of 0 would let a router keep the routes of a dead speaker forever.
        if self.hold_time_s < MIN_HOLD_TIME_S {
            return Err(PeerError::HoldTime(self.hold_time_s));
        }
        let address = self.address;
        if address.port() == 0 || address.ip().is_unspecified() || address.ip().is_multicast() {
            return Err(PeerError::Address(address));
        }
        if self.router_id.is_some_and(|id| id.is_unspecified()) {
            return Err(PeerError::RouterId);
        }
        match self.source_address {
            Some(source_address) if source_address.is_ipv4() != address.is_ipv4() => {
                Err(PeerError::SourceFamily {
                    address,
                    source_address,
                })
            }
            _ => Ok(()),
        }
    }
}
