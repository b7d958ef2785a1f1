//! The form of a pattern that packets are tested against.

use std::array;

use bytemuck::{Pod, Zeroable};
use flooddrop_core::PacketHeader;

use super::{ATTRIBUTE_MASK, PREFIX_MASKS, PROTOCOL_CLASSES, Pattern, RangeBound};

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

/// A [`Pattern`] whose first 56 bytes decide most IPv4 rules. The other bytes are the extension.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct PackedPattern {
    /// The minimum of each word of [`extract_key`].
    minima: [u16; KEY_LENGTH],
    /// The TCP flags and the attributes, under `flag_masks`.
    flags: [u8; 2],
    /// The maximum of each word less its minimum.
    spans: [u16; KEY_LENGTH],
    flag_masks: [u8; 2],
    /// 1 if the conditions above admit headers that the pattern does not contain.
    needs_extension: u8,
    protocol_classes: u8,
    prefix_lengths: [u8; 2],
    addresses: [u64; 4],
    /// The low halves of the bounds of the payload prefix.
    payload_bounds: [u16; 2],
    attribute_set: u16,
    padding: u16,
}

impl PackedPattern {
    pub(crate) fn new(pattern: &Pattern) -> Self {
        let [min, max]: [PacketHeader; 2] = bytemuck::cast(pattern.compute_word_bounds());
        let (minima, maxima) = (extract_key(&min), extract_key(&max));
        let attribute_mask = !(min.attributes ^ max.attributes) & ATTRIBUTE_MASK;
        let payload_bounds = [pattern.min.payload_prefix, pattern.max.payload_prefix];
        let is_exact = pattern.prefix_lengths.iter().all(|length| *length <= 32)
            && payload_bounds == [min.payload_prefix, max.payload_prefix]
            && pattern.attribute_set.count_ones() == u16::BITS >> attribute_mask.count_ones()
            && (min.protocol..=max.protocol).all(|number| {
                PROTOCOL_CLASSES[usize::from(number)] & pattern.protocol_classes != 0
            });
        Self {
            minima,
            spans: array::from_fn(|index| maxima[index] - minima[index]),
            flags: [pattern.tcp_flags, min.attributes],
            flag_masks: [pattern.tcp_flags_mask, attribute_mask],
            needs_extension: (!is_exact).into(),
            protocol_classes: pattern.protocol_classes,
            prefix_lengths: pattern.prefix_lengths,
            addresses: bytemuck::cast(pattern.addresses),
            payload_bounds: payload_bounds.map(|bound| split_halves(bound)[0]),
            attribute_set: pattern.attribute_set,
            padding: 0,
        }
    }

    pub(crate) fn unpack(&self) -> Pattern {
        let maxima = array::from_fn(|index| self.minima[index] + self.spans[index]);
        let build_bound = |key: [u16; KEY_LENGTH], payload_prefix| {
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
            ] = key.map(u32::from);
            RangeBound::from_lanes([
                src_port,
                dst_port,
                length,
                tcp_window,
                payload_prefix,
                protocol,
                ttl,
            ])
        };
        let (min_payload, max_payload) = self.get_payload_bounds();
        Pattern {
            addresses: bytemuck::cast(self.addresses),
            min: build_bound(self.minima, min_payload),
            max: build_bound(maxima, max_payload),
            prefix_lengths: self.prefix_lengths,
            attribute_set: self.attribute_set,
            protocol_classes: self.protocol_classes,
            tcp_flags: self.flags[0],
            tcp_flags_mask: self.flag_masks[0],
        }
    }

    #[inline]
    fn get_payload_bounds(&self) -> (u32, u32) {
        const HIGH_HALF_INDEX: usize = 5;
        let (min, span) = (self.minima[HIGH_HALF_INDEX], self.spans[HIGH_HALF_INDEX]);
        (
            join_halves(self.payload_bounds[0], min),
            join_halves(self.payload_bounds[1], min + span),
        )
    }

    /// Returns the minima and the spans as whole vectors. Lane [`KEY_LENGTH`] holds the flags and
    /// their masks, and the later lanes are to be ignored.
    #[inline]
    pub(crate) fn get_range_vectors(&self) -> [[u16; 16]; 2] {
        let bytes = bytemuck::bytes_of(self);
        [
            bytemuck::pod_read_unaligned(&bytes[..32]),
            bytemuck::pod_read_unaligned(&bytes[std::mem::offset_of!(Self, spans)..][..32]),
        ]
    }

    #[inline]
    pub(crate) fn matches_flags(&self, header: &PacketHeader) -> bool {
        let flags = u16::from_ne_bytes([header.tcp_flags, header.attributes]);
        flags & u16::from_ne_bytes(self.flag_masks) == u16::from_ne_bytes(self.flags)
    }

    #[inline]
    pub(crate) fn needs_extension(&self) -> bool {
        self.needs_extension != 0
    }

    #[inline(always)]
    pub(crate) fn matches_extension(&self, header: &PacketHeader) -> bool {
        let [dst_addr, src_addr]: [u128; 2] = bytemuck::cast(self.addresses);
        let [dst_length, src_length] = self.prefix_lengths;
        let address_mismatch = (header.dst_addr ^ dst_addr) & PREFIX_MASKS[usize::from(dst_length)]
            | (header.src_addr ^ src_addr) & PREFIX_MASKS[usize::from(src_length)];
        let (min_payload, max_payload) = self.get_payload_bounds();
        let other_mismatch = (header.payload_prefix.max(min_payload).min(max_payload)
            ^ header.payload_prefix)
            | u32::from(PROTOCOL_CLASSES[usize::from(header.protocol)] & !self.protocol_classes)
            | !u32::from(self.attribute_set) >> (header.attributes & ATTRIBUTE_MASK) & 1;
        address_mismatch | u128::from(other_mismatch) == 0
    }
}
