//! The form of a pattern that packets are tested against.

use std::array;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use flooddrop_core::{DeferredConditions, Origin, PacketHeader};

use super::{
    ALL_CLASSES, ATTRIBUTE_MASK, AddressBounds, DIMENSIONS, FLAGS_DIMENSION, PREFIX_MASKS,
    PROTOCOL_CLASSES, Pattern, Point, Region,
};

pub(crate) const KEY_LENGTH: usize = 12;
/// The positions, in the result of [`extract_key`], of the fields that take two words.
const PAYLOAD_INDEX: usize = 4;
const ADDRESS_INDICES: [usize; 2] = [8, 10];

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

/// Set in `remaining_tests` if `protocol_classes` or `attribute_set` exclude more headers.
const TEST_SETS: u8 = 1;
/// Set in `remaining_tests` if the extension excludes more headers.
const TEST_EXTENSION: u8 = 2;
/// Set in `remaining_tests` if opening packets are excluded.
const TEST_OPENING: u8 = 4;
/// Set in `remaining_tests` for [`Bounds::is_automatic`]. It excludes no header.
const IS_AUTOMATIC: u8 = 8;
/// From this bit on, `remaining_tests` has a bit for each connection state that is excluded.
const CONNECTION_SHIFT: u8 = 4;

/// The conditions of a match, of which a header must meet all.
pub struct Bounds {
    /// The minimum of each address and numeric field, and of each bit of the TCP flags.
    pub min: PacketHeader,
    /// The corresponding maxima.
    pub max: PacketHeader,
    /// Bit `n` is set if the low four bits of the attributes may be `n`.
    pub attribute_set: u16,
    /// Bit `n` is set if the protocol may be in the class of `CLASS_PROTOCOLS[n]`.
    pub protocol_classes: u8,
    /// Bit `state as u8` is set for each connection state that does not match.
    pub excluded_connections: u8,
    /// Whether opening packets do not match.
    pub spares_opening: bool,
    /// Whether the match excludes a connection state, and belongs to an automatic rule.
    pub is_automatic: bool,
}

/// The conditions that decide most IPv4 rules.
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Head {
    /// The minimum of each word of [`extract_key`].
    minima: [u16; KEY_LENGTH],
    /// The maximum of each word less its minimum.
    spans: [u16; KEY_LENGTH],
    /// The TCP flags and the attributes, under `flag_masks`.
    flags: [u8; 2],
    flag_masks: [u8; 2],
    /// The tests that the conditions above do not imply.
    remaining_tests: u8,
    protocol_classes: u8,
    attribute_set: u16,
}

/// The conditions that a [`Head`] cannot express, such as those of most IPv6 rules.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Extension {
    first_addresses: [u64; 4],
    /// Absent if both address ranges are prefixes.
    last_addresses: Option<Arc<[u128; 2]>>,
    deferred: Option<Arc<DeferredConditions>>,
    payload_bounds: [u32; 2],
    prefix_lengths: [u8; 2],
    /// Whether `deferred` is present. Its unused values keep an optional extension in one cache line.
    has_deferred: bool,
}

const _: () = assert!(size_of::<Option<Extension>>() == 64);

/// A [`Pattern`] as a [`Head`] of 56 bytes, and an extension if the head does not imply it.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct PackedPattern {
    pub(crate) head: Head,
    pub(crate) extension: Option<Extension>,
}

#[inline(always)]
fn fill_host_bits(addresses: [u128; 2], prefix_lengths: [u8; 2]) -> [u128; 2] {
    array::from_fn(|index| addresses[index] | !PREFIX_MASKS[usize::from(prefix_lengths[index])])
}

impl PackedPattern {
    /// Records the `origin` of the match's rule, for [`Bounds::is_automatic`].
    pub(crate) fn with_origin(mut self, origin: Origin) -> Self {
        if origin == Origin::Automatic && self.head.remaining_tests >> CONNECTION_SHIFT != 0 {
            self.head.remaining_tests |= IS_AUTOMATIC;
        }
        self
    }

    pub(crate) fn new(pattern: &Pattern, deferred: Option<&Arc<DeferredConditions>>) -> Self {
        let [min, max]: [PacketHeader; 2] = bytemuck::cast(pattern.compute_word_bounds());
        let (minima, maxima) = (extract_key(&min), extract_key(&max));
        let attribute_mask = !(min.attributes ^ max.attributes) & ATTRIBUTE_MASK;
        let payload_bounds = [pattern.min.payload_prefix, pattern.max.payload_prefix];
        let are_sets_implied = pattern.attribute_set.count_ones()
            == u16::BITS >> attribute_mask.count_ones()
            && (pattern.protocol_classes == ALL_CLASSES
                || (min.protocol..=max.protocol).all(|number| {
                    PROTOCOL_CLASSES[usize::from(number)] & pattern.protocol_classes != 0
                }));
        let [first, last] = pattern.address_bounds;
        let are_prefixes = (0..2).all(|index| {
            last[index] - first[index] == !PREFIX_MASKS[usize::from(pattern.prefix_lengths[index])]
        });
        let is_extension_implied = pattern.address_bounds
            == [
                [min.dst_addr, min.src_addr].map(|address| address & PREFIX_MASKS[32]),
                fill_host_bits([max.dst_addr, max.src_addr], [32; 2]),
            ]
            && payload_bounds == [min.payload_prefix, max.payload_prefix]
            && deferred.is_none();
        Self {
            head: Head {
                minima,
                spans: array::from_fn(|index| maxima[index] - minima[index]),
                flags: [pattern.tcp_flags, min.attributes],
                flag_masks: [
                    pattern.tcp_flags_mask,
                    attribute_mask | (PacketHeader::TRUNCATED * u8::from(pattern.needs_payload)),
                ],
                remaining_tests: TEST_SETS * u8::from(!are_sets_implied)
                    + TEST_EXTENSION * u8::from(!is_extension_implied)
                    + TEST_OPENING * u8::from(pattern.spares_opening)
                    + (pattern.excluded_connections << CONNECTION_SHIFT),
                protocol_classes: pattern.protocol_classes,
                attribute_set: pattern.attribute_set,
            },
            extension: (!is_extension_implied).then(|| Extension {
                first_addresses: bytemuck::cast(first),
                last_addresses: (!are_prefixes).then(|| Arc::new(last)),
                deferred: deferred.cloned(),
                payload_bounds,
                prefix_lengths: pattern.prefix_lengths,
                has_deferred: deferred.is_some(),
            }),
        }
    }

    /// Returns the conditions that [`Self::compute_bounds`] omits.
    pub(crate) fn get_deferred(&self) -> Option<&Arc<DeferredConditions>> {
        self.extension.as_ref()?.deferred.as_ref()
    }

    #[inline]
    pub(crate) fn compute_region(&self) -> Region {
        if self.extension.is_none() {
            let region = self.head.compute_region();
            debug_assert_eq!(region, Region::from_bounds(&self.compute_bounds()));
            return region;
        }
        Region::from_bounds(&self.compute_bounds())
    }

    #[inline]
    pub(crate) fn compute_bounds(&self) -> Bounds {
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
        let [min_payload, max_payload] = (self.extension.as_ref()).map_or_else(
            || self.head.get_word_bounds(PAYLOAD_INDEX),
            |extension| extension.payload_bounds,
        );
        Bounds {
            min: build_bound(self.head.minima, first, min_payload, self.head.flags),
            max: build_bound(
                array::from_fn(|index| self.head.minima[index] + self.head.spans[index]),
                last,
                max_payload,
                array::from_fn(|index| self.head.flags[index] | !self.head.flag_masks[index]),
            ),
            attribute_set: self.head.attribute_set,
            protocol_classes: self.head.protocol_classes,
            excluded_connections: self.head.remaining_tests >> CONNECTION_SHIFT,
            spares_opening: self.head.remaining_tests & TEST_OPENING != 0,
            is_automatic: self.head.remaining_tests & IS_AUTOMATIC != 0,
        }
    }

    #[inline(always)]
    pub(super) fn get_address_bounds(&self) -> AddressBounds {
        let Some(extension) = &self.extension else {
            let bounds = ADDRESS_INDICES.map(|index| self.head.get_word_bounds(index));
            let [first, last] =
                [0, 1].map(|side| bounds.map(|words| u128::from(words[side]) << 96));
            return [first, fill_host_bits(last, [32; 2])];
        };
        let first = bytemuck::cast(extension.first_addresses);
        match &extension.last_addresses {
            Some(last) => [first, **last],
            None => [first, fill_host_bits(first, extension.prefix_lengths)],
        }
    }
}

impl Head {
    #[inline(always)]
    pub(crate) fn has_extension(&self) -> bool {
        self.remaining_tests & TEST_EXTENSION != 0
    }

    /// Returns the region of a pattern without an extension. Going through [`Bounds`] is slower,
    /// and building an index does this three times for each rule.
    #[inline]
    fn compute_region(&self) -> Region {
        Region {
            min: self.compute_corner(0),
            max: self.compute_corner(u16::MAX),
        }
    }

    /// Returns the minima, plus the spans under `mask`.
    #[inline(always)]
    #[rustfmt::skip]
    fn compute_corner(&self, mask: u16) -> Point {
        let get_word = |index: usize| u32::from(self.minima[index] + (self.spans[index] & mask));
        let get_pair = |index: usize| get_word(index + 1) << 16 | get_word(index);
        let get_flags = |index: usize| {
            let bits = u16::from(self.flags[index]) | u16::from(!self.flag_masks[index]) & mask;
            u32::from(bits) & DIMENSIONS[FLAGS_DIMENSION + index].get_max_value()
        };
        let host = join_halves(mask, mask);
        [
            get_pair(ADDRESS_INDICES[0]), host, host, host,
            get_pair(ADDRESS_INDICES[1]), host, host, host,
            get_word(0), get_word(1), get_word(2), get_word(3), get_pair(PAYLOAD_INDEX),
            get_word(6), get_word(7), get_flags(0), get_flags(1),
        ]
    }

    /// Returns the bounds of the 32-bit field whose low half is at `index` of the key.
    #[inline]
    fn get_word_bounds(&self, index: usize) -> [u32; 2] {
        let min = join_halves(self.minima[index], self.minima[index + 1]);
        [
            min,
            min + join_halves(self.spans[index], self.spans[index + 1]),
        ]
    }

    /// Returns the minima and the spans as whole vectors. The lanes from [`KEY_LENGTH`] on are to
    /// be ignored.
    #[inline]
    pub(crate) fn get_range_vectors(&self) -> [[u16; 16]; 2] {
        let bytes = bytemuck::bytes_of(self);
        [
            bytemuck::pod_read_unaligned(&bytes[..32]),
            bytemuck::pod_read_unaligned(&bytes[std::mem::offset_of!(Head, spans)..][..32]),
        ]
    }

    /// Returns the value and the mask of the TCP flags (low byte) and the attributes.
    #[inline]
    pub(super) fn get_flag_condition(&self) -> [u16; 2] {
        [
            u16::from_le_bytes(self.flags),
            u16::from_le_bytes(self.flag_masks),
        ]
    }

    /// Returns zero if the TCP flags and the attributes of `header` match.
    #[inline]
    pub(crate) fn compute_flag_mismatch(&self, header: &PacketHeader) -> u16 {
        let [value, mask] = self.get_flag_condition();
        u16::from_le_bytes([header.tcp_flags, header.attributes]) & mask ^ value
    }

    #[inline]
    pub(super) fn admits_protocol(&self, number: u8) -> bool {
        PROTOCOL_CLASSES[usize::from(number)] & self.protocol_classes != 0
    }

    #[inline]
    pub(super) fn admits_attributes(&self, attributes: u8) -> bool {
        self.attribute_set >> (attributes & ATTRIBUTE_MASK) & 1 == 1
    }

    /// Returns zero if [`Self::matches_remainder`] is true for every header.
    #[inline]
    pub(crate) fn get_remaining_tests(&self) -> u8 {
        self.remaining_tests
    }

    /// Returns whether `header` meets the conditions that the key and the flags do not express. It
    /// calls `test_deferred` only if `header` meets all others of those.
    #[inline(always)]
    pub(crate) fn matches_remainder<'a>(
        &self,
        header: &PacketHeader,
        get_extension: impl FnOnce() -> Option<&'a Extension>,
        test_deferred: impl FnOnce(&DeferredConditions) -> bool,
    ) -> bool {
        let is_match = (self.remaining_tests & TEST_SETS == 0
            || self.admits_protocol(header.protocol) & self.admits_attributes(header.attributes))
            & (self.remaining_tests & TEST_OPENING == 0 || !header.is_opening_packet())
            & (self.remaining_tests >> (CONNECTION_SHIFT + header.connection() as u8) & 1 == 0);
        if !self.has_extension() {
            return is_match;
        }
        let extension = get_extension().expect("a row has the extension that its head tests");
        let is_match = is_match & extension.matches(header);
        if extension.has_deferred && is_match {
            return extension.deferred.as_deref().is_some_and(test_deferred);
        }
        is_match
    }
}

impl Extension {
    #[inline(always)]
    fn matches(&self, header: &PacketHeader) -> bool {
        let addresses = [header.dst_addr, header.src_addr];
        let first: [u128; 2] = bytemuck::cast(self.first_addresses);
        let is_inside = if let Some(last) = &self.last_addresses {
            (0..2).all(|index| (first[index]..=last[index]).contains(&addresses[index]))
        } else {
            let compare_prefix = |index: usize| {
                (addresses[index] ^ first[index])
                    & PREFIX_MASKS[usize::from(self.prefix_lengths[index])]
            };
            compare_prefix(0) | compare_prefix(1) == 0
        };
        let [min_payload, max_payload] = self.payload_bounds;
        is_inside & (header.payload_prefix.wrapping_sub(min_payload) <= max_payload - min_payload)
    }
}
