//! The bounding box of a pattern, which is all that the index knows of a rule.

use std::array;
use std::mem::offset_of;

use flooddrop_core::PacketHeader;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::{AddressBounds, Bounds};

/// The number of 32-bit words in a header.
pub const WORD_COUNT: usize = 12;
pub(crate) const DIMENSION_COUNT: usize = 17;
/// The first dimension after the addresses.
pub(crate) const PORT_DIMENSION: usize = 8;
pub(crate) const LENGTH_DIMENSION: usize = 10;
pub(crate) const PROTOCOL_DIMENSION: usize = 13;
pub(crate) const TTL_DIMENSION: usize = 14;
/// The dimensions before this one are whole fields or parts of addresses.
pub(crate) const FLAGS_DIMENSION: usize = 15;
pub(super) const ATTRIBUTES_DIMENSION: usize = 16;

/// The low `bit_count` bits at `byte_offset` of a header. They are within one 32-bit word.
#[derive(Clone, Copy)]
pub(crate) struct Dimension {
    pub(crate) byte_offset: usize,
    pub(crate) bit_count: u32,
}

const fn define_dimension(byte_offset: usize, bit_count: u32) -> Dimension {
    Dimension {
        byte_offset,
        bit_count,
    }
}

/// An address is four dimensions. Of the TCP flags, rules seldom fix those above ACK.
pub(crate) const DIMENSIONS: [Dimension; DIMENSION_COUNT] = [
    define_dimension(offset_of!(PacketHeader, dst_addr) + 12, 32),
    define_dimension(offset_of!(PacketHeader, dst_addr) + 8, 32),
    define_dimension(offset_of!(PacketHeader, dst_addr) + 4, 32),
    define_dimension(offset_of!(PacketHeader, dst_addr), 32),
    define_dimension(offset_of!(PacketHeader, src_addr) + 12, 32),
    define_dimension(offset_of!(PacketHeader, src_addr) + 8, 32),
    define_dimension(offset_of!(PacketHeader, src_addr) + 4, 32),
    define_dimension(offset_of!(PacketHeader, src_addr), 32),
    define_dimension(offset_of!(PacketHeader, src_port), 16),
    define_dimension(offset_of!(PacketHeader, dst_port), 16),
    define_dimension(offset_of!(PacketHeader, length), 16),
    define_dimension(offset_of!(PacketHeader, tcp_window), 16),
    define_dimension(offset_of!(PacketHeader, payload_prefix), 32),
    define_dimension(offset_of!(PacketHeader, protocol), 8),
    define_dimension(offset_of!(PacketHeader, ttl), 8),
    define_dimension(offset_of!(PacketHeader, tcp_flags), 5),
    define_dimension(offset_of!(PacketHeader, attributes), 4),
];

impl Dimension {
    #[inline]
    pub(crate) fn get_max_value(self) -> u32 {
        u32::MAX >> (32 - self.bit_count)
    }

    /// Returns the index of the header word, and the position of the lowest bit in it.
    #[inline]
    pub(crate) fn locate_bits(self) -> (usize, usize) {
        (self.byte_offset / 4, self.byte_offset % 4 * 8)
    }

    #[inline]
    pub(crate) fn read_value(self, header: &PacketHeader) -> u32 {
        let words: &[u32; WORD_COUNT] = bytemuck::cast_ref(header);
        let (word_index, position) = self.locate_bits();
        words[word_index] >> position & self.get_max_value()
    }
}

/// A value for each of [`DIMENSIONS`].
pub(crate) type Point = [u32; DIMENSION_COUNT];

#[inline]
fn convert_to_point(header: PacketHeader) -> Point {
    array::from_fn(|index| DIMENSIONS[index].read_value(&header))
}

/// Inclusive bounds in each dimension.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Region {
    pub(crate) min: Point,
    pub(crate) max: Point,
}

impl Region {
    #[inline]
    pub(super) fn from_bounds(bounds: &Bounds) -> Self {
        let (mut min, mut max) = (convert_to_point(bounds.min), convert_to_point(bounds.max));
        // The words of an address after the first one that varies can have any value.
        for dimension in [1, 2, 3, 5, 6, 7] {
            if min[dimension - 1] != max[dimension - 1] {
                (min[dimension], max[dimension]) = (0, u32::MAX);
            }
        }
        Self { min, max }
    }

    pub(super) fn get_address_bounds(&self) -> AddressBounds {
        let join_words = |words: &[u32]| {
            words
                .iter()
                .fold(0, |address, &word| address << 32 | u128::from(word))
        };
        [self.min, self.max].map(|point| [join_words(&point[..4]), join_words(&point[4..8])])
    }

    pub(crate) fn draw_point(&self, rng: &mut SmallRng) -> Point {
        array::from_fn(|index| rng.random_range(self.min[index]..=self.max[index]))
    }

    /// Returns the base-2 logarithm of the number of values in `dimension`, rounded up.
    pub(crate) fn count_free_bits(&self, dimension: usize) -> u32 {
        u32::BITS - (self.max[dimension] - self.min[dimension]).leading_zeros()
    }
}
