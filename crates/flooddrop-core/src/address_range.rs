//! Inclusive ranges of addresses.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use crate::{Family, Prefix, ValueError};

/// The addresses from `first` to `last`, both left-aligned as in a [`Prefix`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AddressRange {
    family: Family,
    first: u128,
    last: u128,
}

impl AddressRange {
    /// Returns `None` if `first` is above `last`. Bits that `family` does not have are ignored.
    pub fn new(family: Family, first: u128, last: u128) -> Option<Self> {
        let [first, last] = [first, last].map(|bits| Prefix::new(family, bits, u8::MAX).bits());
        (first <= last).then_some(Self {
            family,
            first,
            last,
        })
    }

    /// Returns the family of the addresses.
    pub const fn family(&self) -> Family {
        self.family
    }

    /// Returns whether the range has more addresses than a /8 (IPv6: a /16).
    pub fn is_broad(&self) -> bool {
        let min_length = if self.family == Family::V4 { 8 } else { 16 };
        (self.last - self.first).leading_zeros() < min_length
    }

    /// Returns the first and the last address. The low 96 bits of an IPv4 address are zero.
    pub const fn bounds(&self) -> [u128; 2] {
        [self.first, self.last]
    }

    /// Returns the longest prefix that covers the range.
    #[expect(
        clippy::cast_possible_truncation,
        reason = "leading_zeros is at most 128"
    )]
    pub fn to_covering_prefix(self) -> Prefix {
        Prefix::new(
            self.family,
            self.first,
            (self.first ^ self.last).leading_zeros() as u8,
        )
    }

    /// Returns whether the range has exactly the addresses of one prefix.
    pub fn is_prefix(self) -> bool {
        self == self.to_covering_prefix().into()
    }

    pub(crate) fn contains(self, bits: u128) -> bool {
        (self.first..=self.last).contains(&Prefix::new(self.family, bits, u8::MAX).bits())
    }

    pub(crate) fn covers(self, other: Self) -> bool {
        self.family == other.family && self.first <= other.first && other.last <= self.last
    }

    /// Returns whether the ranges share an address.
    pub fn overlaps(self, other: Self) -> bool {
        self.family == other.family && self.first <= other.last && other.first <= self.last
    }
}

impl From<Prefix> for AddressRange {
    fn from(prefix: Prefix) -> Self {
        Self::new(
            prefix.family(),
            prefix.bits(),
            prefix.bits() | !prefix.mask(),
        )
        .expect("setting the host bits does not lower an address")
    }
}

impl FromStr for AddressRange {
    type Err = ValueError;

    /// Parses `FIRST-LAST`, a prefix or an address.
    fn from_str(text: &str) -> Result<Self, ValueError> {
        let Some((first, last)) = text.split_once('-') else {
            return text.parse::<Prefix>().map(Self::from);
        };
        let parse_address =
            |address: &str| address.trim().parse::<IpAddr>().map(Family::split_address);
        let (Ok((family, first)), Ok((last_family, last))) =
            (parse_address(first), parse_address(last))
        else {
            return Err(ValueError::new(format!(
                "{text:?} is not an IPv4 or IPv6 address, prefix or range"
            )));
        };
        Self::new(family, first, last)
            .filter(|_| family == last_family)
            .ok_or_else(|| {
                ValueError::new(format!(
                    "the range {text:?} must ascend within one address family"
                ))
            })
    }
}

impl fmt::Display for AddressRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_prefix() {
            return self.to_covering_prefix().fmt(formatter);
        }
        let [first, last] = self.bounds().map(|bits| self.family.build_address(bits));
        write!(formatter, "{first}-{last}")
    }
}
