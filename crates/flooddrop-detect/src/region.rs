//! A box in header space: the form of a match that mining manipulates and scans quickly.

use flooddrop_core::{
    Family, Field, Match, PacketHeader, Prefix, TcpFlagsMatch, ValueRange, protocol,
};

/// Ports below this one identify a service, never a connection.
pub(crate) const FIRST_EPHEMERAL_PORT: u32 = 1024;

/// A header field that is matched by range. ICMP type and code use the two port dimensions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RangeField {
    DstPort,
    SrcPort,
    Protocol,
    Length,
    Ttl,
    Window,
    Payload,
}

impl RangeField {
    pub(crate) const ALL: [Self; 7] = [
        Self::DstPort,
        Self::SrcPort,
        Self::Protocol,
        Self::Length,
        Self::Ttl,
        Self::Window,
        Self::Payload,
    ];
    pub(crate) const PORTS: [Self; 2] = [Self::DstPort, Self::SrcPort];

    #[inline]
    pub(crate) fn get_value(self, header: &PacketHeader) -> u32 {
        match self {
            Self::DstPort => header.dst_port.into(),
            Self::SrcPort => header.src_port.into(),
            Self::Protocol => header.protocol.into(),
            Self::Length => header.length.into(),
            Self::Ttl => header.ttl.into(),
            Self::Window => header.tcp_window.into(),
            Self::Payload => header.payload_prefix,
        }
    }

    pub(crate) const fn get_full_range(self) -> ValueRange {
        ValueRange::new(0, self.to_field(false).max_value())
    }

    const fn to_field(self, is_icmp: bool) -> Field {
        match self {
            Self::DstPort if is_icmp => Field::IcmpCode,
            Self::SrcPort if is_icmp => Field::IcmpType,
            Self::DstPort => Field::DstPort,
            Self::SrcPort => Field::SrcPort,
            Self::Protocol => Field::Protocol,
            Self::Length => Field::Length,
            Self::Ttl => Field::Ttl,
            Self::Window => Field::TcpWindow,
            Self::Payload => Field::PayloadPrefix,
        }
    }
}

/// A header field that is matched under a mask.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MaskField {
    Destination,
    Source,
    Flags,
}

impl MaskField {
    pub(crate) const ALL: [Self; 3] = [Self::Destination, Self::Source, Self::Flags];

    /// Returns the field's bits, left-aligned.
    #[inline]
    pub(crate) fn get_bits(self, header: &PacketHeader) -> u128 {
        match self {
            Self::Destination => header.dst_addr,
            Self::Source => header.src_addr,
            Self::Flags => u128::from(header.tcp_flags) << 120,
        }
    }

    pub(crate) fn get_bit_count(self, family: Family) -> u32 {
        match self {
            Self::Flags => 8,
            Self::Destination | Self::Source => family.bit_count().into(),
        }
    }

    /// Returns the largest valid mask that ignores `differing_bits`: a prefix for an address.
    pub(crate) fn build_mask(self, differing_bits: u128) -> u128 {
        match self {
            Self::Flags => !differing_bits,
            Self::Destination | Self::Source => {
                !u128::MAX.unbounded_shr(differing_bits.leading_zeros())
            }
        }
    }
}

/// Any field of a [`Region`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dimension {
    Range(RangeField),
    Mask(MaskField),
}

impl Dimension {
    pub(crate) const DESTINATION: Self = Self::Mask(MaskField::Destination);

    pub(crate) fn iter_all() -> impl Iterator<Item = Self> {
        let ranges = RangeField::ALL.into_iter().map(Self::Range);
        ranges.chain(MaskField::ALL.into_iter().map(Self::Mask))
    }

    /// Returns the header's sort key along this dimension.
    #[inline]
    pub(crate) fn get_key(self, header: &PacketHeader) -> u128 {
        match self {
            Self::Range(field) => field.get_value(header).into(),
            Self::Mask(field) => field.get_bits(header),
        }
    }
}

/// The left-aligned values for which `bits & mask == value`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BitPattern {
    pub(crate) value: u128,
    pub(crate) mask: u128,
}

impl BitPattern {
    pub(crate) const ANY: Self = Self { value: 0, mask: 0 };

    pub(crate) const fn new(bits: u128, mask: u128) -> Self {
        Self {
            value: bits & mask,
            mask,
        }
    }

    #[inline]
    pub(crate) const fn matches(self, bits: u128) -> bool {
        bits & self.mask == self.value
    }
}

impl From<Prefix> for BitPattern {
    fn from(prefix: Prefix) -> Self {
        Self::new(prefix.bits(), prefix.mask())
    }
}

/// Returns the number of values in `range`.
pub(crate) fn get_width(range: ValueRange) -> u64 {
    u64::from(range.max - range.min) + 1
}

/// Extends `range` by `margin` on both sides, within the values of `field`.
pub(crate) fn extend_range(field: RangeField, range: ValueRange, margin: u64) -> ValueRange {
    let margin = u32::try_from(margin).unwrap_or(u32::MAX);
    ValueRange::new(
        range.min.saturating_sub(margin),
        range
            .max
            .saturating_add(margin)
            .min(field.get_full_range().max),
    )
}

/// Returns the longest prefix that covers two prefixes of one family.
pub(crate) fn join_prefixes(left: Prefix, right: Prefix) -> Prefix {
    let common_length = (left.bits() ^ right.bits()).leading_zeros();
    left.truncate(
        right
            .length()
            .min(u8::try_from(common_length).unwrap_or(u8::MAX)),
    )
}

/// A condition on every field. A field that a packet lacks is compared as zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Region {
    attributes: u8,
    attribute_mask: u8,
    ranges: [ValueRange; 7],
    patterns: [BitPattern; 3],
}

impl Region {
    /// Creates the region that holds only `header`.
    pub(crate) fn from_header(header: &PacketHeader) -> Self {
        Self {
            attributes: header.attributes,
            attribute_mask: u8::MAX,
            ranges: RangeField::ALL.map(|field| ValueRange::exact(field.get_value(header))),
            patterns: MaskField::ALL.map(|field| {
                let unused_bits = u128::MAX.unbounded_shr(field.get_bit_count(header.family()));
                BitPattern::new(field.get_bits(header), !unused_bits)
            }),
        }
    }

    /// Creates the smallest region that holds `headers`, which must not be empty.
    pub(crate) fn from_headers(headers: &[&PacketHeader]) -> Self {
        let first = Self::from_header(headers[0]);
        headers
            .iter()
            .fold(first, |hull, header| hull.join(&Self::from_header(header)))
    }

    /// Converts a match. The result is exact if the match has a destination and one protocol, and
    /// a superset otherwise.
    pub(crate) fn from_match(matcher: &Match) -> Self {
        let ranges = RangeField::ALL.map(|field| {
            let range = matcher.get_range(field.to_field(false));
            range
                .or(matcher.get_range(field.to_field(true)))
                .unwrap_or(field.get_full_range())
        });
        let flags = matcher.tcp_flags.map(|flags| {
            BitPattern::new(
                u128::from(flags.value) << 120,
                u128::from(flags.mask) << 120,
            )
        });
        let patterns = [
            matcher.dst_addr.map(Into::into),
            matcher.src_addr.map(Into::into),
            flags,
        ];
        let (mut attributes, mut attribute_mask) = (0, 0);
        if let Some(family) = matcher.get_family() {
            attribute_mask |= PacketHeader::IPV6;
            attributes |= if family == Family::V6 {
                PacketHeader::IPV6
            } else {
                0
            };
        }
        if let Some(fragment) = matcher.get_range(Field::Fragment) {
            attribute_mask |= PacketHeader::FRAGMENT_MASK;
            attributes |= fragment.min.to_le_bytes()[0] & PacketHeader::FRAGMENT_MASK;
        }
        if flags.is_some() || matcher.iter_ranges().any(|(field, _)| field.is_transport()) {
            attribute_mask |= PacketHeader::NO_TRANSPORT;
        }
        Self {
            attributes,
            attribute_mask,
            ranges,
            patterns: patterns.map(Option::unwrap_or_default),
        }
    }

    /// Converts to a match, without the fields that are unconstrained or that the packets lack.
    pub(crate) fn to_match(self) -> Match {
        let protocols = self.get_range(RangeField::Protocol);
        // A range of protocols has only the fields that all protocols have, as GRE does.
        let protocol_number = u8::try_from(protocols.min)
            .ok()
            .filter(|_| protocols.is_exact());
        let template = PacketHeader {
            protocol: protocol_number.unwrap_or(protocol::GRE),
            attributes: self.attributes,
            ..PacketHeader::default()
        };
        // No packet arrives with a TTL of 0. It marks a flow record with no TTL, window, payload or
        // fragment state, and a condition on those would match no real packet.
        let is_flow_record = self.get_range(RangeField::Ttl).max == 0
            && self.get_range(RangeField::Window).max == 0
            && self.get_range(RangeField::Payload).max == 0;

        let mut matcher = Match::from_destination(self.get_destination());
        matcher.src_addr =
            Some(self.get_prefix(MaskField::Source)).filter(|prefix| prefix.length() > 0);
        let flags = self.get_pattern(MaskField::Flags);
        if template.get_tcp_flags().is_some() && flags.mask != 0 {
            matcher.tcp_flags = Some(TcpFlagsMatch {
                value: flags.value.to_be_bytes()[0],
                mask: flags.mask.to_be_bytes()[0],
            });
        }
        for range_field in RangeField::ALL {
            let field = range_field.to_field(template.has_field(Field::IcmpType));
            let range = self.get_range(range_field);
            let is_unreported = is_flow_record
                && matches!(field, Field::Ttl | Field::TcpWindow | Field::PayloadPrefix);
            if template.has_field(field) && !is_unreported {
                let range = ValueRange::new(range.min, range.max.min(field.max_value()));
                let is_constrained = range != ValueRange::new(0, field.max_value());
                matcher.set_range(field, is_constrained.then_some(range));
            }
        }
        let is_fragment_known = !self.attribute_mask & PacketHeader::FRAGMENT_MASK == 0;
        if is_fragment_known && !is_flow_record {
            matcher.set_range(
                Field::Fragment,
                Some(ValueRange::exact(template.fragment() as u32)),
            );
        }
        matcher
    }

    pub(crate) const fn family(&self) -> Family {
        if self.attributes & PacketHeader::IPV6 == 0 {
            Family::V4
        } else {
            Family::V6
        }
    }

    /// Returns a key that is equal for regions of the same family, fragment state and protocols.
    pub(crate) const fn get_class(&self) -> (u8, ValueRange) {
        (self.attributes, self.get_range(RangeField::Protocol))
    }

    #[inline]
    pub(crate) const fn get_range(&self, field: RangeField) -> ValueRange {
        self.ranges[field as usize]
    }

    #[inline]
    pub(crate) const fn get_pattern(&self, field: MaskField) -> BitPattern {
        self.patterns[field as usize]
    }

    pub(crate) const fn with_range(mut self, field: RangeField, range: ValueRange) -> Self {
        self.ranges[field as usize] = range;
        self
    }

    pub(crate) const fn with_pattern(mut self, field: MaskField, pattern: BitPattern) -> Self {
        self.patterns[field as usize] = pattern;
        self
    }

    /// Replaces the condition on `dimension` by that of `other`.
    pub(crate) const fn with_condition_of(self, other: &Self, dimension: Dimension) -> Self {
        match dimension {
            Dimension::Range(field) => self.with_range(field, other.get_range(field)),
            Dimension::Mask(field) => self.with_pattern(field, other.get_pattern(field)),
        }
    }

    /// Adds the condition of `other` on `dimension`. Returns `None` if no value meets both.
    pub(crate) fn intersect_condition(self, other: &Self, dimension: Dimension) -> Option<Self> {
        match dimension {
            Dimension::Range(field) => {
                let (left, right) = (self.get_range(field), other.get_range(field));
                let (min, max) = (left.min.max(right.min), left.max.min(right.max));
                (min <= max).then(|| self.with_range(field, ValueRange::new(min, max)))
            }
            Dimension::Mask(field) => {
                let (left, right) = (self.get_pattern(field), other.get_pattern(field));
                ((left.value ^ right.value) & left.mask & right.mask == 0).then(|| {
                    self.with_pattern(
                        field,
                        BitPattern::new(left.value | right.value, left.mask | right.mask),
                    )
                })
            }
        }
    }

    /// Returns whether `header` meets the condition on `dimension`.
    pub(crate) fn contains_value(&self, dimension: Dimension, header: &PacketHeader) -> bool {
        match dimension {
            Dimension::Range(field) => self.get_range(field).contains(field.get_value(header)),
            Dimension::Mask(field) => self.get_pattern(field).matches(field.get_bits(header)),
        }
    }

    /// Shortens the source prefix by `bit_count` bits.
    pub(crate) fn with_shorter_source(self, bit_count: u32) -> Self {
        let source = self.get_pattern(MaskField::Source);
        self.with_pattern(
            MaskField::Source,
            BitPattern::new(source.value, source.mask << bit_count),
        )
    }

    /// Returns whether there is a source condition, and it is too short to name a network.
    pub(crate) fn has_short_source(&self) -> bool {
        let network_length = if self.family() == Family::V6 { 24 } else { 12 };
        (1..network_length).contains(&self.get_pattern(MaskField::Source).mask.leading_ones())
    }

    fn get_prefix(&self, field: MaskField) -> Prefix {
        let pattern = self.get_pattern(field);
        let length = u8::try_from(pattern.mask.leading_ones()).unwrap_or(u8::MAX);
        Prefix::new(self.family(), pattern.value, length)
    }

    pub(crate) fn get_destination(&self) -> Prefix {
        self.get_prefix(MaskField::Destination)
    }

    /// Returns the smallest region that covers both.
    #[inline]
    pub(crate) fn join(mut self, other: &Self) -> Self {
        self.attribute_mask &= other.attribute_mask & !(self.attributes ^ other.attributes);
        self.attributes &= self.attribute_mask;
        for (range, other) in self.ranges.iter_mut().zip(other.ranges) {
            *range = ValueRange::new(range.min.min(other.min), range.max.max(other.max));
        }
        for field in MaskField::ALL {
            let (left, right) = (self.get_pattern(field), other.get_pattern(field));
            let mask = left.mask & right.mask & field.build_mask(left.value ^ right.value);
            self.patterns[field as usize] = BitPattern::new(left.value, mask);
        }
        self
    }

    /// Returns whether `header` meets the condition on every field but its destination address.
    #[inline]
    pub(crate) fn contains_shape(&self, header: &PacketHeader) -> bool {
        // Scans spend their time here, and the outcome of each comparison is unpredictable, so
        // all of them are evaluated without branches.
        let mut is_inside = header.attributes & self.attribute_mask == self.attributes;
        for field in RangeField::ALL {
            let range = self.get_range(field);
            is_inside &= field.get_value(header).wrapping_sub(range.min) <= range.max - range.min;
        }
        for field in [MaskField::Source, MaskField::Flags] {
            is_inside &= self.get_pattern(field).matches(field.get_bits(header));
        }
        is_inside
    }

    #[inline]
    pub(crate) fn contains_destination(&self, header: &PacketHeader) -> bool {
        self.get_pattern(MaskField::Destination)
            .matches(header.dst_addr)
            && header.family() == self.family()
    }

    #[inline]
    pub(crate) fn contains(&self, header: &PacketHeader) -> bool {
        self.contains_destination(header) && self.contains_shape(header)
    }

    /// Extends the narrow conditions on fields whose adjacent values mean similar things.
    ///
    /// If the neighborhood holds many times the baseline samples of the region, the region takes a
    /// small fraction of a large flow. If it holds about as many, the region takes a whole flow.
    pub(crate) fn build_neighborhood(&self) -> Self {
        let mut neighborhood = self.with_shorter_source(6);
        for field in RangeField::ALL {
            let range = self.get_range(field);
            let width = get_width(range);
            let margin = match field {
                RangeField::DstPort | RangeField::SrcPort if range.max < FIRST_EPHEMERAL_PORT => 0,
                RangeField::Length if width <= 64 => 24 * width,
                RangeField::Ttl if width <= 4 => 8,
                RangeField::Protocol | RangeField::Length | RangeField::Ttl => 0,
                _ if width * 16 <= get_width(field.get_full_range()) => (32 * width).max(256),
                _ => 0,
            };
            neighborhood = neighborhood.with_range(field, extend_range(field, range, margin));
        }
        neighborhood
    }

    /// Returns whether the region is wide enough to hold samples of unrelated services by chance.
    /// Samples within a narrow range of destination ports or payloads are of one service, such as voice.
    pub(crate) fn is_unspecific(&self) -> bool {
        get_width(self.get_range(RangeField::DstPort)) > 3 << 13 && self.has_wide_payload_range()
    }

    /// Returns whether the region admits over half of all payload prefixes.
    pub(crate) fn has_wide_payload_range(&self) -> bool {
        get_width(self.get_range(RangeField::Payload)) > 1 << 31
    }

    /// Removes every condition but those on the destination, the protocol and the ports, and extends
    /// the ports that are not well known: a service may have a range of them.
    pub(crate) fn build_port_neighborhood(&self) -> Self {
        RangeField::PORTS
            .iter()
            .fold(self.build_service(), |service, &field| {
                let range = self.get_range(field);
                let mut extended = extend_range(field, range, (2 * get_width(range)).max(256));
                extended.min = extended.min.max(range.min.min(FIRST_EPHEMERAL_PORT));
                service.with_range(
                    field,
                    if range.max < FIRST_EPHEMERAL_PORT {
                        range
                    } else {
                        extended
                    },
                )
            })
    }

    /// Removes every condition but those on the destination, the protocol and single ports.
    pub(crate) fn build_service(&self) -> Self {
        let mut service = self
            .with_pattern(MaskField::Source, BitPattern::ANY)
            .with_pattern(MaskField::Flags, BitPattern::ANY);
        for field in RangeField::ALL {
            let is_port = RangeField::PORTS.contains(&field) && self.get_range(field).is_exact();
            if field != RangeField::Protocol && !is_port {
                service = service.with_range(field, field.get_full_range());
            }
        }
        service
    }
}
