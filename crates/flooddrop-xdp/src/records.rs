//! Converts the filter's rows and tables to the form that the program reads.

use std::array;

use bytemuck::Zeroable;
use flooddrop_core::{Connection, PacketHeader};
use flooddrop_filter::export::{Row, Table};

use crate::deferred::{DeferredRecord, MaskedWord};
use crate::layout::{
    AddressBounds, DigestWindow, Fields, KeyWord, RowRecord, TableRecord, convert_to_u32,
};
use crate::shared_memory::SharedMemory;

/// Returns whether `row` spares `established` packets, and is no automatic rule.
fn spares_long_lived_flows(row: &Row) -> bool {
    row.bounds.excluded_connections >> Connection::Established as u8 & 1 == 1
        && !row.bounds.is_automatic
}

/// The bits of an address after its first 32.
const HOST_BITS: u128 = u128::MAX >> 32;

/// A row, with its whole addresses.
#[derive(Clone, Copy)]
pub(crate) struct RowBounds {
    pub(crate) record: RowRecord,
    pub(crate) addresses: AddressBounds,
}

impl RowBounds {
    /// Returns the record, followed by its [`AddressBounds`] if it needs them, and by `deferred`.
    pub(crate) fn get_words(&self, deferred: Option<&DeferredRecord>) -> Vec<MaskedWord> {
        let count = 1 + usize::from(self.record.min.has_extension);
        let records = [self.record, bytemuck::cast(self.addresses)];
        let mut words = bytemuck::pod_collect_to_vec(&records[..count]);
        if let Some(record) = deferred {
            words.extend_from_slice(record.get_used_words());
        }
        words
    }

    /// Reads the result of [`Self::get_words`] at `offset`.
    pub(crate) fn read(memory: &SharedMemory, offset: usize) -> Self {
        let record: RowRecord = memory.read_value(offset);
        let addresses = if record.min.has_extension == 0 {
            (record.address_prefixes)
                .map(|[first, last]| [u128::from(first) << 96, u128::from(last) << 96 | HOST_BITS])
        } else {
            memory.read_value(offset + size_of::<RowRecord>())
        };
        Self { record, addresses }
    }

    /// Returns false only if no header matches both rows.
    pub(crate) fn can_overlap(&self, other: &Self) -> bool {
        let is_below = |left: &Self, right: &Self| {
            let (min, max) = (left.record.min, right.record.max);
            (0..2).all(|index| left.addresses[index][0] <= right.addresses[index][1])
                && (0..4).all(|index| min.words[index] <= max.words[index])
                && (0..2).all(|index| min.bytes[index] <= max.bytes[index])
                && min.payload_prefix <= max.payload_prefix
                && min.tcp_flags & !max.tcp_flags == 0
        };
        is_below(self, other)
            && is_below(other, self)
            && self.record.attribute_set & other.record.attribute_set != 0
    }
}

pub(crate) fn encode_row(row: &Row) -> RowBounds {
    let (min, max) = (row.bounds.min, row.bounds.max);
    let addresses: AddressBounds = [[min.dst_addr, max.dst_addr], [min.src_addr, max.src_addr]];
    let needs_addresses = addresses
        .iter()
        .any(|[first, last]| (first | !last) & HOST_BITS != 0);
    let select_fields = |header: PacketHeader, has_extension: bool| Fields {
        has_extension: has_extension.into(),
        ..bytemuck::cast::<_, [Fields; 3]>(header)[2]
    };
    let record = RowRecord {
        min: select_fields(min, needs_addresses || row.deferred.is_some()),
        max: select_fields(max, row.deferred.is_some()),
        address_prefixes: addresses.map(|bounds| bounds.map(|address| (address >> 96) as u32)),
        rank: row.rank,
        slot: row.slot,
        generation: row.generation,
        attribute_set: row.bounds.attribute_set,
        protocol_classes: row.bounds.protocol_classes,
        excluded_states: row.bounds.excluded_connections
            | (crate::layout::OPENING_BIT * u8::from(row.bounds.spares_opening))
            | (crate::layout::LONG_LIVED_BIT * u8::from(spares_long_lived_flows(row))),
    };
    RowBounds { record, addresses }
}

/// Returns the record of `table`, whose descriptors are at the offset `directory` and whose
/// segments are listed at the offset `segments`.
pub(crate) fn encode_table(table: &Table, directory: usize, segments: usize) -> TableRecord {
    let mut words = table.hasher.iter_masks().map(|(index, mask)| KeyWord {
        offset: convert_to_u32(4 * index),
        mask,
    });
    let shape = table.payload_selector.map(|selector| selector.shape);
    TableRecord {
        hashes_payload: shape.is_some().into(),
        payload_mask: shape.map_or(0, |shape| shape.mask),
        payload_offset: shape.map_or(0, |shape| shape.offset.into()),
        label_count: shape.map_or(0, |shape| shape.label_count.into()),
        payload_bounds: (table.payload_selector).map_or_else(Zeroable::zeroed, |it| it.bounds),
        min_rank: table.min_rank,
        initial_state: table.hasher.mixer.initial_state,
        multiplier: table.hasher.mixer.multiplier,
        word_count: table.hasher.iter_masks().map(|_| 1).sum(),
        bucket_mask: convert_to_u32(table.get_bucket_count() - 1),
        directory: convert_to_u32(directory),
        segments: convert_to_u32(segments),
        segment_shift: (table.get_bucket_count() / table.get_segment_count()).ilog2(),
        words: array::from_fn(|_| words.next().unwrap_or_else(KeyWord::zeroed)),
        windows: table.get_windows().map(|window| DigestWindow {
            offset: window.get_byte_offset().to_le_bytes()[0],
            shift: window.shift.to_le_bytes()[0],
            mask: window.mask,
        }),
    }
}
