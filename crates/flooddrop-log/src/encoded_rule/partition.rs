//! One byte that stands for a rule's origin and destination, so that a search reads few rules.

use flooddrop_core::{Action, Family, Origin, Prefix};

use super::Header;
use crate::FormatError;
use crate::format::decode_prefix;

/// The automatic rules of one block of addresses are in the same partition. A /24 has 16 blocks.
const fn get_block_length(family: Family) -> u8 {
    match family {
        Family::V4 => 28,
        Family::V6 => 64,
    }
}

/// A set of rules that the table indexes together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Partition(pub(crate) u8);

impl Partition {
    pub(crate) const COUNT: usize = 256;
    /// The operator's rules, which are not indexed.
    pub(crate) const OPERATOR: Self = Self(0);
    /// The automatic rules whose destination is wider than a block.
    pub(crate) const WIDE: Self = Self(1);

    /// Checks the header of an encoded rule, and returns the rule's partition.
    #[inline]
    pub(super) fn from_rule(bytes: &[u8]) -> Result<Self, FormatError> {
        let ((_, _, origin), body): (Header, _) = decode_prefix(bytes)?;
        if origin == Origin::Operator {
            return Ok(Self::OPERATOR);
        }
        // A match starts with its destination.
        Ok(
            match postcard::take_from_bytes::<(Action, Option<Prefix>)>(body) {
                Ok(((_, Some(prefix)), _)) => Self::from_destination(prefix),
                _ => Self::WIDE,
            },
        )
    }

    /// Returns the partition of the automatic rules with this `destination`.
    pub(crate) fn from_destination(destination: Prefix) -> Self {
        if destination.length() < get_block_length(destination.family()) {
            return Self::WIDE;
        }
        Self::from_block(destination, 0)
    }

    /// Returns the partition of the block that is `offset` after the first one of `destination`.
    fn from_block(destination: Prefix, offset: u64) -> Self {
        // The families have separate partitions, so that a wide search of one skips the other.
        let (first, count) = match destination.family() {
            Family::V4 => (2, 191),
            Family::V6 => (193, 61),
        };
        let block = destination.bits() >> (128 - get_block_length(destination.family()));
        let number = u64::try_from(block).expect("a block has at most 64 bits") + offset;
        Self(first + u8::try_from(number % count).expect("count is below 256"))
    }

    /// Returns the partitions of all automatic rules whose destination is inside `destination`, some
    /// of them repeatedly. [`Self::WIDE`] is not among them.
    pub(crate) fn iter_inside(destination: Prefix) -> impl Iterator<Item = Self> {
        let bit_count = get_block_length(destination.family()).saturating_sub(destination.length());
        let block_count = 1 << u32::from(bit_count).min(Self::COUNT.ilog2());
        (0..block_count).map(move |offset| Self::from_block(destination, offset))
    }
}
