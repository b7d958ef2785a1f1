//! The compiled form of a [`Match`].

mod packed;

use std::array;

use bytemuck::{Pod, Zeroable};
use flooddrop_core::{Field, Match, PacketHeader, protocol};

pub(crate) use packed::{KEY_LENGTH, PackedPattern, extract_key};

/// The bits of [`PacketHeader::attributes`] that have a meaning.
pub(crate) const ATTRIBUTE_MASK: u8 =
    PacketHeader::FRAGMENT_MASK | PacketHeader::IPV6 | PacketHeader::NO_TRANSPORT;

/// The network mask of each prefix length. With 256 entries, a `u8` index needs no bounds check.
static PREFIX_MASKS: [u128; 256] = {
    let mut masks = [u128::MAX; 256];
    let mut length = 0;
    while length < 128 {
        masks[length] = !(u128::MAX >> length);
        length += 1;
    }
    masks
};

/// One protocol of each class. The protocols of a class have the same transport fields.
const CLASS_PROTOCOLS: [u8; 4] = [protocol::TCP, protocol::UDP, protocol::ICMP, protocol::GRE];

/// The class of each IP protocol, as one bit.
static PROTOCOL_CLASSES: [u8; 256] = {
    let mut classes = [0b1000; 256];
    classes[protocol::TCP as usize] = 0b0001;
    classes[protocol::UDP as usize] = 0b0010;
    classes[protocol::ICMP as usize] = 0b0100;
    classes[protocol::ICMPV6 as usize] = 0b0100;
    classes
};

/// A lower and an upper bound for each 16-bit word of a header.
pub(crate) type WordBounds = [[u16; 24]; 2];

/// One bound of every field that is matched by range, laid out as the last 16 bytes of a header.
#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
struct RangeBound {
    /// The source port, destination port, length and TCP window.
    words: [u16; 4],
    payload_prefix: u32,
    protocol: u8,
    ttl: u8,
    padding: [u8; 2],
}

impl RangeBound {
    const LANE_MAXIMA: [u32; 7] = [0xffff, 0xffff, 0xffff, 0xffff, u32::MAX, 0xff, 0xff];

    /// Returns the index of `field` in [`Self::to_lanes`].
    const fn get_lane_index(field: Field) -> Option<usize> {
        Some(match field {
            Field::SrcPort | Field::IcmpType => 0,
            Field::DstPort | Field::IcmpCode => 1,
            Field::Length => 2,
            Field::TcpWindow => 3,
            Field::PayloadPrefix => 4,
            Field::Protocol => 5,
            Field::Ttl => 6,
            Field::Fragment => return None,
        })
    }

    #[expect(
        clippy::cast_possible_truncation,
        reason = "lanes are at most LANE_MAXIMA"
    )]
    fn from_lanes(lanes: [u32; 7]) -> Self {
        Self {
            words: array::from_fn(|index| lanes[index] as u16),
            payload_prefix: lanes[4],
            protocol: lanes[5] as u8,
            ttl: lanes[6] as u8,
            padding: [0; 2],
        }
    }

    #[inline]
    fn to_lanes(self) -> [u32; 7] {
        let [src_port, dst_port, length, tcp_window] = self.words.map(u32::from);
        let (protocol, ttl) = (self.protocol.into(), self.ttl.into());
        [
            src_port,
            dst_port,
            length,
            tcp_window,
            self.payload_prefix,
            protocol,
            ttl,
        ]
    }

    fn build_header(self, addresses: [u128; 2], tcp_flags: u8, attributes: u8) -> PacketHeader {
        PacketHeader {
            tcp_flags,
            attributes,
            ..bytemuck::cast([addresses[0], addresses[1], bytemuck::cast(self)])
        }
    }
}

/// A set of headers, in the form that trees are built from. The default is the empty set.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Pattern {
    /// The destination and source prefixes.
    addresses: [u128; 2],
    min: RangeBound,
    max: RangeBound,
    prefix_lengths: [u8; 2],
    /// Bit `n` is set if a header whose attributes are `n` can match.
    attribute_set: u16,
    protocol_classes: u8,
    tcp_flags: u8,
    tcp_flags_mask: u8,
}

impl Pattern {
    /// Compiles `matcher` to a pattern that contains exactly the headers that it matches.
    pub(crate) fn compile(matcher: &Match) -> Self {
        let (mut min, mut max) = ([0; 7], RangeBound::LANE_MAXIMA);
        for (field, range) in matcher.iter_ranges() {
            if let Some(index) = RangeBound::get_lane_index(field) {
                min[index] = range.min.max(min[index]);
                max[index] = range.max.min(max[index]);
            }
        }
        if matcher.has_unknown_field() || min.iter().zip(&max).any(|(min, max)| min > max) {
            return Self::default();
        }
        let prefixes = [matcher.dst_addr, matcher.src_addr];
        Self {
            addresses: prefixes.map(|prefix| prefix.map_or(0, |prefix| prefix.bits())),
            min: RangeBound::from_lanes(min),
            max: RangeBound::from_lanes(max),
            prefix_lengths: prefixes.map(|prefix| prefix.map_or(0, |prefix| prefix.length())),
            attribute_set: compute_attribute_set(matcher),
            protocol_classes: compute_protocol_classes(matcher),
            tcp_flags: matcher.tcp_flags.map_or(0, |flags| flags.value),
            tcp_flags_mask: matcher.tcp_flags.map_or(0, |flags| flags.mask),
        }
    }

    #[inline]
    fn get_address_masks(&self) -> [u128; 2] {
        self.prefix_lengths
            .map(|length| PREFIX_MASKS[usize::from(length)])
    }

    /// Returns the smallest pattern that contains both `self` and `other`.
    #[expect(
        clippy::cast_possible_truncation,
        reason = "leading_zeros is at most 128"
    )]
    pub(crate) fn compute_hull(&self, other: &Self) -> Self {
        let merge_bounds = |left: RangeBound, right: RangeBound, select: fn(u32, u32) -> u32| {
            let (left, right) = (left.to_lanes(), right.to_lanes());
            RangeBound::from_lanes(array::from_fn(|index| select(left[index], right[index])))
        };
        let addresses = self.addresses;
        let prefix_lengths: [u8; 2] = array::from_fn(|index| {
            ((addresses[index] ^ other.addresses[index]).leading_zeros() as u8)
                .min(self.prefix_lengths[index])
                .min(other.prefix_lengths[index])
        });
        let tcp_flags_mask =
            self.tcp_flags_mask & other.tcp_flags_mask & !(self.tcp_flags ^ other.tcp_flags);
        Self {
            addresses: array::from_fn(|index| {
                addresses[index] & PREFIX_MASKS[usize::from(prefix_lengths[index])]
            }),
            min: merge_bounds(self.min, other.min, u32::min),
            max: merge_bounds(self.max, other.max, u32::max),
            prefix_lengths,
            attribute_set: self.attribute_set | other.attribute_set,
            protocol_classes: self.protocol_classes | other.protocol_classes,
            tcp_flags: self.tcp_flags & tcp_flags_mask,
            tcp_flags_mask,
        }
    }

    /// Returns bounds for the words of a matching header, and for each of its 8-bit fields.
    /// The bounds of the TCP flags and the attributes hold for each bit.
    pub(crate) fn compute_word_bounds(&self) -> WordBounds {
        let (mut min, mut max) = (self.min, self.max);
        if (min.payload_prefix ^ max.payload_prefix) > 0xffff {
            min.payload_prefix &= !0xffff;
            max.payload_prefix |= 0xffff;
        }
        let (min_attributes, max_attributes) = (0..=ATTRIBUTE_MASK)
            .filter(|attributes| self.attribute_set >> attributes & 1 == 1)
            .fold((ATTRIBUTE_MASK, 0), |(min, max), attributes| {
                (min & attributes, max | attributes)
            });
        let (first, masks) = (self.addresses, self.get_address_masks());
        let last = array::from_fn(|index| first[index] | !masks[index]);
        bytemuck::cast([
            min.build_header(first, self.tcp_flags, min_attributes & max_attributes),
            max.build_header(last, self.tcp_flags | !self.tcp_flags_mask, max_attributes),
        ])
    }

    /// Returns bits that are equal in all matching headers.
    pub(crate) fn compute_fixed_bits(&self) -> FixedBits {
        let (min, max) = (self.min.to_lanes(), self.max.to_lanes());
        let common_prefixes = RangeBound::from_lanes(array::from_fn(|index| {
            let varying = u32::MAX.unbounded_shr((min[index] ^ max[index]).leading_zeros());
            RangeBound::LANE_MAXIMA[index] & !varying
        }));
        let masks = common_prefixes.build_header(self.get_address_masks(), self.tcp_flags_mask, 0);
        FixedBits {
            masks: bytemuck::cast(masks),
            values: bytemuck::cast(self.min.build_header(self.addresses, self.tcp_flags, 0)),
        }
    }
}

/// The bits that a pattern fixes, for each 64-bit word of a header.
pub(crate) struct FixedBits {
    pub(crate) masks: [u64; 6],
    pub(crate) values: [u64; 6],
}

impl FixedBits {
    /// Returns the bits under `mask` of the word at `word_index`, if all of them are fixed.
    pub(crate) fn get_value(&self, word_index: usize, mask: u64) -> Option<u64> {
        (self.masks[word_index] & mask == mask).then(|| self.values[word_index] & mask)
    }
}

fn compute_attribute_set(matcher: &Match) -> u16 {
    let needs_transport =
        matcher.tcp_flags.is_some() || matcher.iter_ranges().any(|(field, _)| field.is_transport());
    let can_match = |&attributes: &u8| {
        let header = PacketHeader {
            attributes,
            ..PacketHeader::default()
        };
        let mut prefixes = matcher.dst_addr.iter().chain(&matcher.src_addr);
        prefixes.all(|prefix| prefix.family() == header.family())
            && (header.has_transport() || !needs_transport)
            && matcher
                .get_range(Field::Fragment)
                .is_none_or(|range| range.contains(header.fragment() as u32))
    };
    (0..=ATTRIBUTE_MASK)
        .filter(can_match)
        .fold(0, |set, attributes| set | 1 << attributes)
}

fn compute_protocol_classes(matcher: &Match) -> u8 {
    CLASS_PROTOCOLS
        .into_iter()
        .filter(|&number| matcher.tcp_flags.is_none() || number == protocol::TCP)
        .filter(|&number| {
            matcher
                .iter_ranges()
                .all(|(field, _)| field.exists_in_protocol(number))
        })
        .fold(0, |classes, number| {
            classes | PROTOCOL_CLASSES[usize::from(number)]
        })
}
