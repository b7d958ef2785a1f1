//! Address families and prefixes.
//!
//! An address is a left-aligned `u128`: IPv4 occupies the top 32 bits. Prefix arithmetic is then
//! the same for both families.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::str::FromStr;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{AddressRange, Scalar, ValueError};

/// An IP version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Family {
    /// IPv4.
    V4,
    /// IPv6.
    V6,
}

impl Family {
    /// Returns the length of an address in bits.
    pub const fn bit_count(self) -> u8 {
        match self {
            Self::V4 => 32,
            Self::V6 => 128,
        }
    }

    /// Splits an address into its family and its left-aligned bits.
    #[inline]
    pub fn split_address(address: IpAddr) -> (Self, u128) {
        match address {
            IpAddr::V4(address) => (Self::V4, u128::from(address.to_bits()) << 96),
            IpAddr::V6(address) => (Self::V6, address.to_bits()),
        }
    }

    /// Builds an address of this family from left-aligned bits.
    pub fn build_address(self, bits: u128) -> IpAddr {
        match self {
            Self::V4 => Ipv4Addr::from_bits((bits >> 96) as u32).into(),
            Self::V6 => Ipv6Addr::from_bits(bits).into(),
        }
    }
}

/// An IPv4 or IPv6 prefix whose host bits are zero. A prefix sorts just before those it covers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix {
    family: Family,
    // Bytes, because the alignment of a `u128` would nearly double the size.
    octets: [u8; 16],
    length: u8,
}

impl Prefix {
    /// Creates the prefix of `length` bits around left-aligned `bits`. A `length` above that of
    /// the family's addresses gives a single address.
    #[inline]
    pub fn new(family: Family, bits: u128, length: u8) -> Self {
        let length = length.min(family.bit_count());
        Self {
            family,
            octets: (bits & get_mask(length)).to_be_bytes(),
            length,
        }
    }

    /// Returns the address family.
    #[inline]
    pub const fn family(&self) -> Family {
        self.family
    }

    /// Returns the first address, left-aligned.
    #[inline]
    pub const fn bits(&self) -> u128 {
        u128::from_be_bytes(self.octets)
    }

    /// Returns the prefix length in bits.
    #[inline]
    pub const fn length(&self) -> u8 {
        self.length
    }

    /// Returns the left-aligned network mask.
    #[inline]
    pub const fn mask(&self) -> u128 {
        get_mask(self.length)
    }

    /// Returns whether the left-aligned address is in this prefix.
    #[inline]
    pub fn contains(&self, family: Family, bits: u128) -> bool {
        self.family == family && bits & self.mask() == self.bits()
    }

    /// Returns whether every address of `other` is in this prefix.
    #[inline]
    pub fn covers(&self, other: &Self) -> bool {
        self.length <= other.length && self.contains(other.family, other.bits())
    }

    /// Returns whether the prefixes share an address.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.covers(other) || other.covers(self)
    }

    /// Returns the covering prefix of at most `length` bits.
    #[must_use]
    pub fn truncate(&self, length: u8) -> Self {
        Self::new(self.family, self.bits(), length.min(self.length))
    }
}

#[inline]
const fn get_mask(length: u8) -> u128 {
    !u128::MAX.unbounded_shr(length as u32)
}

impl From<IpAddr> for Prefix {
    fn from(address: IpAddr) -> Self {
        let (family, bits) = Family::split_address(address);
        Self::new(family, bits, family.bit_count())
    }
}

impl FromStr for Prefix {
    type Err = ValueError;

    /// Parses an address, a prefix, or a range that is exactly one prefix. Host bits are cleared.
    fn from_str(text: &str) -> Result<Self, ValueError> {
        let parse_address = |address: &str| {
            address.trim().parse::<IpAddr>().map_err(|_| {
                ValueError::new(format!("{text:?} is not an IPv4 or IPv6 address or prefix"))
            })
        };
        if text.contains('-') {
            let range: AddressRange = text.parse()?;
            return range
                .is_prefix()
                .then(|| range.to_covering_prefix())
                .ok_or_else(|| {
                    ValueError::new(format!(
                        "the address range {text:?} is not one prefix; split it into prefixes"
                    ))
                });
        }
        let Some((address, length)) = text.split_once('/') else {
            return parse_address(text).map(Self::from);
        };
        let host = Self::from(parse_address(address)?);
        let parse_netmask = || {
            let (family, mask) = Family::split_address(length.trim().parse().ok()?);
            // After a host's address, `0.0.0.0` is a wildcard mask, which means only that host.
            (u8::from(host.bits() != 0)..=host.length)
                .find(|length| family == host.family && get_mask(*length) == mask)
        };
        match length.trim().parse().ok().or_else(parse_netmask) {
            Some(length) if length <= host.length => Ok(host.truncate(length)),
            _ => Err(ValueError::new(format!(
                "the prefix length of {text:?} must be from 0 to {}, or a netmask",
                host.length
            ))),
        }
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.family.build_address(self.bits()))?;
        if self.length < self.family.bit_count() {
            write!(formatter, "/{}", self.length)?;
        }
        Ok(())
    }
}

impl fmt::Debug for Prefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for Prefix {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            (self.family.build_address(self.bits()), self.length).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Prefix {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Scalar::deserialize(deserializer)?
                .0
                .parse()
                .map_err(Error::custom);
        }
        let (address, length) = <(IpAddr, u8)>::deserialize(deserializer)?;
        Ok(Self::from(address).truncate(length))
    }
}
