//! The header fields of a region, and the conditions on them.

use flooddrop_core::{Family, Field, PacketHeader, Prefix, ValueRange};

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

    pub(super) const fn to_field(self, is_icmp: bool) -> Field {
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

/// Any field of a region.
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
