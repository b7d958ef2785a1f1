//! Separates the rules that differ only in `payload` or `dns_name`, such as a list of names.
//!
//! Their table adds a hash of those bytes to that of the header. A packet's hash selects a bucket and
//! decides nothing, so it may be arbitrary for a packet that lacks the bytes.

use flooddrop_core::dns::{DnsQuestion, DnsSuffix};
use flooddrop_core::{DeferredConditions, PacketHeader, PayloadMatch};

use crate::pattern::{DIMENSIONS, PORT_DIMENSION, PROTOCOL_DIMENSION, Region};

/// The destination port, the protocol and the destination address.
const BOUNDED_DIMENSIONS: [usize; 6] = [PORT_DIMENSION + 1, PROTOCOL_DIMENSION, 0, 1, 2, 3];

/// The bytes of a payload that a rule fixes. Rules share a table only if these are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PayloadShape {
    /// The bits that count of the little-endian word at `offset`.
    pub mask: u64,
    /// The position of that word in the payload.
    pub offset: u8,
    /// The number of labels that count, from the end of a query's name.
    pub label_count: u8,
}

impl PayloadShape {
    /// 2^64 divided by the golden ratio.
    pub const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    /// Setting these converts each ASCII letter of a word to lower case.
    pub const LOWER_CASE_BITS: u64 = 0x2020_2020_2020_2020;

    /// Returns the shape of `conditions`, unless they fix no bit of a payload.
    pub fn from_conditions(conditions: &DeferredConditions) -> Option<Self> {
        let payload = conditions.payload.as_ref();
        let label_count = (conditions.dns_name.as_ref()).map_or(0, DnsSuffix::count_labels);
        let shape = Self {
            mask: payload.map_or(0, |payload| load_word(payload.mask())),
            offset: u8::try_from(payload.map_or(0, PayloadMatch::offset)).ok()?,
            label_count: u8::try_from(label_count).ok()?,
        };
        (shape.mask != 0 || shape.label_count != 0).then_some(shape)
    }

    pub(crate) fn hash_packet(self, header: &PacketHeader, payload: &[u8]) -> u32 {
        let word = load_word(payload.get(self.offset.into()..).unwrap_or_default());
        let suffix = (self.label_count > 0).then(|| {
            DnsQuestion::from_packet(header, payload)?.get_suffix(self.label_count.into())
        });
        compute_hash(word & self.mask, suffix.flatten().unwrap_or_default())
    }
}

/// Returns up to eight `bytes` as a little-endian word.
fn load_word(bytes: &[u8]) -> u64 {
    (bytes.first_chunk()).map_or_else(
        || (bytes.iter().rev()).fold(0, |word, byte| word << 8 | u64::from(*byte)),
        |chunk| u64::from_le_bytes(*chunk),
    )
}

/// Mixes `word`, and then each word of `suffix`. The last of those is aligned to its high bits.
fn compute_hash(word: u64, suffix: &[u8]) -> u32 {
    let words = (suffix.chunks(8))
        .map(|bytes| (load_word(bytes) | PayloadShape::LOWER_CASE_BITS) << (64 - 8 * bytes.len()));
    let hash = std::iter::once(word).chain(words).fold(0, |hash, word| {
        let product = (hash ^ word).wrapping_mul(PayloadShape::MULTIPLIER);
        product ^ product >> 32
    });
    (hash & 0xffff_ffff) as u32
}

/// The hash that every packet which matches a rule has in a table of `shape`.
#[derive(Clone, Copy)]
pub(super) struct PayloadKey {
    pub(super) shape: PayloadShape,
    pub(super) hash: u32,
}

impl PayloadKey {
    pub(super) fn from_conditions(conditions: &DeferredConditions) -> Option<Self> {
        let shape = PayloadShape::from_conditions(conditions)?;
        let word = (conditions.payload.as_ref()).map_or(0, |payload| load_word(payload.value()));
        let suffix = (conditions.dns_name.as_ref()).filter(|_| shape.label_count > 0);
        let hash = compute_hash(word, suffix.map_or(&[], |name| name.as_bytes()));
        Some(Self { shape, hash })
    }
}

/// What a table hashes of a payload, and for which packets.
#[derive(Clone, Copy)]
pub struct PayloadSelector {
    /// That of every rule in the table.
    pub shape: PayloadShape,
    /// For each of [`Self::FIELDS`], the lowest and the highest value in any of those rules. The
    /// payload of a packet outside them is not read.
    pub bounds: [[u32; 2]; Self::FIELDS.len()],
}

impl PayloadSelector {
    /// The offset in a header, and the size in bytes, of each bounded field.
    pub const FIELDS: [[usize; 2]; BOUNDED_DIMENSIONS.len()] = {
        let (mut fields, mut index) = ([[0; 2]; BOUNDED_DIMENSIONS.len()], 0);
        while index < fields.len() {
            let dimension = DIMENSIONS[BOUNDED_DIMENSIONS[index]];
            fields[index] = [dimension.byte_offset, dimension.bit_count as usize / 8];
            index += 1;
        }
        fields
    };

    /// Returns the selector of a table without rules.
    pub(super) const fn new(shape: PayloadShape) -> Self {
        Self {
            shape,
            bounds: [[u32::MAX, 0]; _],
        }
    }

    pub(super) fn add_region(&mut self, region: &Region) {
        for ([min, max], dimension) in self.bounds.iter_mut().zip(BOUNDED_DIMENSIONS) {
            *min = region.min[dimension].min(*min);
            *max = region.max[dimension].max(*max);
        }
    }

    pub(super) fn covers_region(&self, region: &Region) -> bool {
        let mut widened = *self;
        widened.add_region(region);
        widened.bounds == self.bounds
    }

    #[inline]
    pub(crate) fn covers_header(&self, header: &PacketHeader) -> bool {
        (self.bounds.iter().zip(BOUNDED_DIMENSIONS)).all(|([min, max], dimension)| {
            (*min..=*max).contains(&DIMENSIONS[dimension].read_value(header))
        })
    }
}
