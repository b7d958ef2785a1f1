//! The compiled form of a [`Match`].

mod conditions;
mod packed;
mod region;

use std::array;

use bytemuck::{Pod, Zeroable};
use flooddrop_core::frame::EXTENSION_HEADERS;
use flooddrop_core::{ConnectionSet, Field, Match, PacketHeader, protocol};

pub(crate) use conditions::{WordCondition, compute_conditions};
pub use packed::Bounds;
pub(crate) use packed::{Extension, Head, KEY_LENGTH, PackedPattern, extract_key};
pub use region::WORD_COUNT;
pub(crate) use region::{
    DIMENSION_COUNT, DIMENSIONS, Dimension, FLAGS_DIMENSION, LENGTH_DIMENSION, PORT_DIMENSION,
    PROTOCOL_DIMENSION, Point, Region, TTL_DIMENSION,
};

/// The bits of [`PacketHeader::attributes`] that the index and `attribute_set` cover.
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
/// The third class also has `ICMPv6`, and the last has all remaining protocols.
pub const CLASS_PROTOCOLS: [u8; 4] = [protocol::TCP, protocol::UDP, protocol::ICMP, protocol::GRE];

/// The bits of all [`CLASS_PROTOCOLS`].
const ALL_CLASSES: u8 = 0b1111;

/// The bit of a further class, for the [`EXTENSION_HEADERS`]. They are in the last class too.
pub const EXTENSION_CLASS: u8 = 0b1_0000;

/// The classes of each IP protocol, as bits.
static PROTOCOL_CLASSES: [u8; 256] = {
    let mut classes = [0b1000; 256];
    classes[protocol::TCP as usize] = 0b0001;
    classes[protocol::UDP as usize] = 0b0010;
    classes[protocol::ICMP as usize] = 0b0100;
    classes[protocol::ICMPV6 as usize] = 0b0100;
    let mut index = 0;
    while index < EXTENSION_HEADERS.len() {
        classes[EXTENSION_HEADERS[index] as usize] |= EXTENSION_CLASS;
        index += 1;
    }
    classes
};

/// The first destination and source addresses, and the last.
type AddressBounds = [[u128; 2]; 2];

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
    const PROTOCOL_LANE: usize = 5;
    const LANE_MAXIMA: [u32; 7] = [0xffff, 0xffff, 0xffff, 0xffff, u32::MAX, 0xff, 0xff];

    /// Returns the index of `field` in the argument of [`Self::from_lanes`].
    const fn get_lane_index(field: Field) -> Option<usize> {
        Some(match field {
            Field::SrcPort | Field::IcmpType => 0,
            Field::DstPort | Field::IcmpCode => 1,
            Field::Length => 2,
            Field::TcpWindow => 3,
            Field::PayloadPrefix => 4,
            Field::Protocol => Self::PROTOCOL_LANE,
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

    fn build_header(self, addresses: [u128; 2], tcp_flags: u8, attributes: u8) -> PacketHeader {
        PacketHeader {
            tcp_flags,
            attributes,
            ..bytemuck::cast([addresses[0], addresses[1], bytemuck::cast(self)])
        }
    }
}

/// A set of headers. It is empty if `attribute_set` is.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Pattern {
    address_bounds: AddressBounds,
    min: RangeBound,
    max: RangeBound,
    /// The lengths of the longest prefixes that cover `address_bounds`.
    prefix_lengths: [u8; 2],
    /// Bit `n` is set if a header whose attributes are `n` can match.
    attribute_set: u16,
    protocol_classes: u8,
    tcp_flags: u8,
    tcp_flags_mask: u8,
    /// The complement of [`ConnectionSet::bits`].
    excluded_connections: u8,
    spares_opening: bool,
    needs_payload: bool,
}

impl Pattern {
    /// Compiles `matcher` to a pattern that contains exactly the headers that meet its conditions,
    /// other than the deferred ones.
    pub(crate) fn compile(matcher: &Match) -> Self {
        Self::compile_for_classes(matcher, compute_protocol_classes(matcher))
    }

    /// Compiles the later fragments that `entry` exempts without matching them.
    pub(crate) fn compile_later_fragments(entry: &Match) -> [Option<Self>; 2] {
        [
            (
                entry.get_later_fragment_match(),
                compute_protocol_classes(entry),
            ),
            (entry.get_extension_fragment_match(), EXTENSION_CLASS),
        ]
        .map(|(later, classes)| Some(Self::compile_for_classes(&later?, classes)))
    }

    fn compile_for_classes(matcher: &Match, protocol_classes: u8) -> Self {
        let (mut min, mut max) = ([0; 7], RangeBound::LANE_MAXIMA);
        for (field, range) in matcher.iter_ranges() {
            if let Some(index) = RangeBound::get_lane_index(field) {
                min[index] = range.min.max(min[index]);
                max[index] = range.max.min(max[index]);
            }
        }
        let mut protocols = (min[RangeBound::PROTOCOL_LANE]..=max[RangeBound::PROTOCOL_LANE])
            .filter(|&number| PROTOCOL_CLASSES[number as usize] & protocol_classes != 0);
        min[RangeBound::PROTOCOL_LANE] = protocols.clone().next().unwrap_or(1);
        max[RangeBound::PROTOCOL_LANE] = protocols.next_back().unwrap_or(0);
        if matcher.has_unknown_field() || min.iter().zip(&max).any(|(min, max)| min > max) {
            return Self {
                prefix_lengths: [128; 2],
                ..Self::default()
            };
        }
        let ranges = matcher.get_address_ranges().map(|range| {
            range.map_or([0, u128::MAX], |range| {
                let [first, last] = range.bounds();
                [
                    first,
                    last | u128::MAX
                        .unbounded_shr(range.to_covering_prefix().family().bit_count().into()),
                ]
            })
        });
        let prefixes = [matcher.dst_addr, matcher.src_addr];
        Self {
            address_bounds: array::from_fn(|side| ranges.map(|range| range[side])),
            min: RangeBound::from_lanes(min),
            max: RangeBound::from_lanes(max),
            prefix_lengths: prefixes.map(|prefix| prefix.map_or(0, |prefix| prefix.length())),
            attribute_set: compute_attribute_set(matcher),
            protocol_classes,
            tcp_flags: matcher.tcp_flags.map_or(0, |flags| flags.value),
            tcp_flags_mask: matcher.tcp_flags.map_or(0, |flags| flags.mask),
            excluded_connections: ConnectionSet::ALL.bits() ^ matcher.get_connection_set().bits(),
            spares_opening: matcher.spares_opening,
            needs_payload: matcher.get_range(Field::PayloadPrefix).is_some(),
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
        let [mut first, mut last] = self.address_bounds;
        for (index, length) in self.prefix_lengths.into_iter().enumerate() {
            // The words after the first one that varies can have any value.
            let mask = PREFIX_MASKS[usize::from(length / 16 * 16 + 16)];
            first[index] &= mask;
            last[index] |= !mask;
        }
        bytemuck::cast([
            min.build_header(first, self.tcp_flags, min_attributes & max_attributes),
            max.build_header(last, self.tcp_flags | !self.tcp_flags_mask, max_attributes),
        ])
    }
}

fn compute_attribute_set(matcher: &Match) -> u16 {
    let needs_transport = matcher.needs_transport();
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
        .filter(|&number| matcher.get_deferred().admits_protocol(number))
        .filter(|&number| {
            matcher
                .iter_ranges()
                .all(|(field, _)| field.exists_in_protocol(number))
        })
        .fold(0, |classes, number| {
            classes | PROTOCOL_CLASSES[usize::from(number)]
        })
}
