//! Byte tables that are indexed by some bits of a header field.

use std::ops::Range;

use crate::records::RowBounds;

#[derive(Clone, Copy)]
pub(crate) enum HeaderField {
    Destination,
    Source,
    SourcePort,
    DestinationPort,
    Length,
    Protocol,
    Ttl,
}

/// The `bit_count` bits of a field above its lowest `shift` bits. Addresses are left-aligned in 128
/// bits, and no window spans both halves of one.
#[derive(Clone, Copy)]
pub(crate) struct Window {
    pub(crate) field: HeaderField,
    pub(crate) shift: u32,
    pub(crate) bit_count: u32,
}

impl Window {
    pub(crate) const fn new(field: HeaderField, shift: u32, bit_count: u32) -> Self {
        Self {
            field,
            shift,
            bit_count,
        }
    }

    pub(crate) const fn get_value_count(self) -> usize {
        1 << self.bit_count
    }

    /// Returns the values that the window can have in a header that matches `row`. They wrap around,
    /// so there are two ranges.
    pub(crate) fn compute_ranges(self, row: &RowBounds) -> [Range<usize>; 2] {
        let sides = [row.record.min, row.record.max];
        let bounds: [u128; 2] = match self.field {
            HeaderField::Destination => row.addresses[0],
            HeaderField::Source => row.addresses[1],
            HeaderField::SourcePort => sides.map(|side| side.words[0].into()),
            HeaderField::DestinationPort => sides.map(|side| side.words[1].into()),
            HeaderField::Length => sides.map(|side| side.words[2].into()),
            HeaderField::Protocol => sides.map(|side| side.bytes[0].into()),
            HeaderField::Ttl => sides.map(|side| side.bytes[1].into()),
        };
        let ([first, last], count) = (
            bounds.map(|bound| bound >> self.shift),
            self.get_value_count(),
        );
        let start = usize::try_from(first % count as u128).unwrap_or_default();
        match usize::try_from(last.saturating_sub(first)) {
            Ok(distance) if distance < count - 1 => {
                let end = start + distance + 1;
                [start..end.min(count), 0..end.saturating_sub(count)]
            }
            _ => [0..count, 0..0],
        }
    }
}
