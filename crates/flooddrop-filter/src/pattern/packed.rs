//! The form of a pattern that packets are tested against.

use std::array;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use flooddrop_core::PacketHeader;

use super::{
    ATTRIBUTE_MASK, AddressBounds, DIMENSIONS, FLAGS_DIMENSION, PREFIX_MASKS, PROTOCOL_CLASSES,
    Pattern, Region,
};

pub(crate) const KEY_LENGTH: usize = 12;

#[inline]
fn split_halves(value: u32) -> [u16; 2] {
    [(value & 0xffff) as u16, (value >> 16) as u16]
}

#[inline]
fn join_halves(low: u16, high: u16) -> u32 {
    u32::from(high) << 16 | u32::from(low)
}

/// Returns the fields that are matched by range, and the first 32 bits of each address.
#[inline]
pub(crate) fn extract_key(header: &PacketHeader) -> [u16; KEY_LENGTH] {
    bytemuck::cast([
        [header.src_port, header.dst_port],
        [header.length, header.tcp_window],
        split_halves(header.payload_prefix),
        [header.protocol.into(), header.ttl.into()],
        split_halves((header.dst_addr >> 96) as u32),
        split_halves((header.src_addr >> 96) as u32),
    ])
}

/// A range for the bits under `mask` of one 32-bit word of a header.
#[derive(Clone, Copy)]
pub(crate) struct WordCondition {
    pub(crate) word_index: usize,
    mask: u32,
    min: u32,
    span: u32,
}

impl WordCondition {
    #[inline(always)]
    pub(crate) fn contains(self, word: u32) -> bool {
        (word & self.mask).wrapping_sub(self.min) <= self.span
    }
}

/// The conditions that decide most IPv4 rules.
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
struct Head {
    /// The minimum of each word of [`extract_key`].
    minima: [u16; KEY_LENGTH],
    /// The maximum of each word less its minimum.
    spans: [u16; KEY_LENGTH],
    /// The TCP flags and the attributes, under `flag_masks`.
    flags: [u8; 2],
    flag_masks: [u8; 2],
    /// 1 if the conditions above admit headers that the pattern does not contain.
    needs_extension: u8,
    protocol_classes: u8,
    prefix_lengths: [u8; 2],
}

/// A [`Pattern`] as a [`Head`] of 56 bytes, and an extension.
#[derive(Clone, Default, PartialEq, Eq)]
#[repr(C)]
pub(crate) struct PackedPattern {
    head: Head,
    first_addresses: [u64; 4],
    /// Absent if both address ranges end where their covering prefixes do.
    last_addresses: Option<Arc<[u128; 2]>>,
    /// The low halves of the bounds of the payload prefix.
    payload_bounds: [u16; 2],
    attribute_set: u16,
    /// Whether `attribute_set` and `protocol_classes` follow from the other conditions.
    are_sets_implied: bool,
}

#[inline(always)]
fn fill_host_bits(addresses: [u128; 2], prefix_lengths: [u8; 2]) -> [u128; 2] {
    array::from_fn(|index| addresses[index] | !PREFIX_MASKS[usize::from(prefix_lengths[index])])
}

impl PackedPattern {
    pub(crate) fn new(pattern: &Pattern) -> Self {
        let [min, max]: [PacketHeader; 2] = bytemuck::cast(pattern.compute_word_bounds());
        let (minima, maxima) = (extract_key(&min), extract_key(&max));
        let attribute_mask = !(min.attributes ^ max.attributes) & ATTRIBUTE_MASK;
        let payload_bounds = [pattern.min.payload_prefix, pattern.max.payload_prefix];
        let are_sets_implied = pattern.attribute_set.count_ones()
            == u16::BITS >> attribute_mask.count_ones()
            && (min.protocol..=max.protocol).all(|number| {
                PROTOCOL_CLASSES[usize::from(number)] & pattern.protocol_classes != 0
            });
        let [first, last] = pattern.address_bounds;
        let is_exact = are_sets_implied
            && pattern.address_bounds
                == [
                    [min.dst_addr, min.src_addr].map(|address| address & PREFIX_MASKS[32]),
                    fill_host_bits([max.dst_addr, max.src_addr], [32; 2]),
                ]
            && payload_bounds == [min.payload_prefix, max.payload_prefix];
        Self {
            head: Head {
                minima,
                spans: array::from_fn(|index| maxima[index] - minima[index]),
                flags: [pattern.tcp_flags, min.attributes],
                flag_masks: [pattern.tcp_flags_mask, attribute_mask],
                needs_extension: (!is_exact).into(),
                protocol_classes: pattern.protocol_classes,
                prefix_lengths: pattern.prefix_lengths,
            },
            first_addresses: bytemuck::cast(first),
            last_addresses: (last != fill_host_bits(first, pattern.prefix_lengths))
                .then(|| Arc::new(last)),
            payload_bounds: payload_bounds.map(|bound| split_halves(bound)[0]),
            attribute_set: pattern.attribute_set,
            are_sets_implied,
        }
    }

    #[inline]
    pub(crate) fn compute_region(&self) -> Region {
        let build_bound =
            |key: [u16; KEY_LENGTH], addresses: [u128; 2], payload_prefix, flags: [u8; 2]| {
                let [
                    src_port,
                    dst_port,
                    length,
                    tcp_window,
                    _,
                    _,
                    protocol,
                    ttl,
                    ..,
                ] = key;
                PacketHeader {
                    dst_addr: addresses[0],
                    src_addr: addresses[1],
                    src_port,
                    dst_port,
                    length,
                    tcp_window,
                    payload_prefix,
                    protocol: protocol.to_le_bytes()[0],
                    ttl: ttl.to_le_bytes()[0],
                    tcp_flags: flags[0],
                    attributes: flags[1],
                }
            };
        let [first, last] = self.get_address_bounds();
        let (min_payload, max_payload) = self.get_payload_bounds();
        Region::from_bounds(
            build_bound(self.head.minima, first, min_payload, self.head.flags),
            build_bound(
                array::from_fn(|index| self.head.minima[index] + self.head.spans[index]),
                last,
                max_payload,
                array::from_fn(|index| self.head.flags[index] | !self.head.flag_masks[index]),
            ),
        )
    }

    /// Returns conditions whose conjunction equals the pattern, if there are such.
    pub(crate) fn compute_conditions(&self) -> Option<Vec<WordCondition>> {
        let (flags, flag_mask) = (
            u16::from_le_bytes(self.head.flags),
            u16::from_le_bytes(self.head.flag_masks),
        );
        let region = self.compute_region();
        if !self.are_sets_implied || region.get_address_bounds() != self.get_address_bounds() {
            return None;
        }
        let (word_index, position) = DIMENSIONS[FLAGS_DIMENSION].locate_bits();
        let mut conditions = vec![WordCondition {
            word_index,
            mask: u32::from(flag_mask) << position,
            min: u32::from(flags) << position,
            span: 0,
        }];
        for (dimension, (min, max)) in DIMENSIONS[..FLAGS_DIMENSION]
            .iter()
            .zip(region.min.into_iter().zip(region.max))
        {
            let (word_index, position) = dimension.locate_bits();
            let [mask, min, span] =
                [dimension.get_max_value(), min, max - min].map(|value| value << position);
            let equality = conditions
                .iter_mut()
                .find(|other| other.word_index == word_index && other.span | span == 0);
            match equality {
                Some(other) => (other.mask, other.min) = (other.mask | mask, other.min | min),
                None if span < mask => conditions.push(WordCondition {
                    word_index,
                    mask,
                    min,
                    span,
                }),
                None => {}
            }
        }
        Some(conditions)
    }

    #[inline(always)]
    fn get_address_bounds(&self) -> AddressBounds {
        let first = bytemuck::cast(self.first_addresses);
        match &self.last_addresses {
            Some(last) => [first, **last],
            None => [first, fill_host_bits(first, self.head.prefix_lengths)],
        }
    }

    #[inline]
    fn get_payload_bounds(&self) -> (u32, u32) {
        const HIGH_HALF_INDEX: usize = 5;
        let (min, span) = (
            self.head.minima[HIGH_HALF_INDEX],
            self.head.spans[HIGH_HALF_INDEX],
        );
        (
            join_halves(self.payload_bounds[0], min),
            join_halves(self.payload_bounds[1], min + span),
        )
    }

    /// Returns the minima and the spans as whole vectors. The lanes from [`KEY_LENGTH`] on are to
    /// be ignored.
    #[inline]
    pub(crate) fn get_range_vectors(&self) -> [[u16; 16]; 2] {
        let bytes = bytemuck::bytes_of(&self.head);
        [
            bytemuck::pod_read_unaligned(&bytes[..32]),
            bytemuck::pod_read_unaligned(&bytes[std::mem::offset_of!(Head, spans)..][..32]),
        ]
    }

    /// Returns zero if the TCP flags and the attributes of `header` match.
    #[inline]
    pub(crate) fn compute_flag_mismatch(&self, header: &PacketHeader) -> u16 {
        let flags = u16::from_ne_bytes([header.tcp_flags, header.attributes]);
        flags & u16::from_ne_bytes(self.head.flag_masks) ^ u16::from_ne_bytes(self.head.flags)
    }

    #[inline]
    pub(crate) fn needs_extension(&self) -> bool {
        self.head.needs_extension != 0
    }

    #[inline(always)]
    pub(crate) fn matches_extension(&self, header: &PacketHeader) -> bool {
        let [first, last] = self.get_address_bounds();
        let is_inside =
            |index: usize, address: u128| (first[index] <= address) & (address <= last[index]);
        let (min_payload, max_payload) = self.get_payload_bounds();
        let other_mismatch = (header.payload_prefix.max(min_payload).min(max_payload)
            ^ header.payload_prefix)
            | u32::from(
                PROTOCOL_CLASSES[usize::from(header.protocol)] & !self.head.protocol_classes,
            )
            | !u32::from(self.attribute_set) >> (header.attributes & ATTRIBUTE_MASK) & 1;
        is_inside(0, header.dst_addr) & is_inside(1, header.src_addr) & (other_mismatch == 0)
    }
}
