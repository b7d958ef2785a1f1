//! A box in header space: the form of a match that mining manipulates and scans quickly.

mod conversion;
mod field;

use flooddrop_core::{Family, PacketHeader, Prefix, ValueRange};

pub(crate) use field::{BitPattern, Dimension, MaskField, RangeField, extend_range, get_width};

/// Ports below this one identify a service, never a connection.
pub(crate) const FIRST_EPHEMERAL_PORT: u32 = 1024;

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
        self.get_pattern(MaskField::Destination)
            .matches(header.dst_addr)
            && self.contains_shape(header)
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
