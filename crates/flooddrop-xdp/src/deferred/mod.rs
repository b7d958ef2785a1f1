//! The conditions that a header does not decide, in the form that `program::deferred` reads.

pub(crate) mod source_sets;

use bytemuck::Zeroable;
use flooddrop_core::dns::{HEADER_BYTES, MAX_NAME_BYTES, QUESTION_TRAILER_BYTES, TCP_LENGTH_BYTES};
use flooddrop_core::{DeferredConditions, PayloadMatch};

use flooddrop_filter::export::IndexView;

use crate::layout::{convert_to_u32, define_records};

/// No condition reads further into a payload: this is the end of the longest question over TCP.
pub(crate) const MAX_PAYLOAD_BYTES: usize =
    TCP_LENGTH_BYTES + HEADER_BYTES + MAX_NAME_BYTES + QUESTION_TRAILER_BYTES;
const _: () = assert!(PayloadMatch::MAX_OFFSET + PayloadMatch::MAX_LENGTH <= MAX_PAYLOAD_BYTES);
pub(crate) const NAME_WORD_COUNT: usize = MAX_NAME_BYTES.div_ceil(8);
/// Every label but the root has at least two bytes.
pub(crate) const MAX_LABEL_COUNT: usize = MAX_NAME_BYTES.div_ceil(2);
/// Clearing this bit converts an ASCII letter to upper case.
const LOWER_CASE_BIT: u8 = 0x20;

define_records! {
    /// Eight bytes in memory order match if they equal `value` under `mask`.
    struct MaskedWord {
        value: u64,
        mask: u64,
    }

    /// A row stores only the words of `name` that it uses.
    struct DeferredRecord {
        payload: MaskedWord,
        payload_offset: u32,
        /// The least length of the payload, or 0 without that condition.
        payload_end: u32,
        /// The length of the DNS suffix in its wire form, or 0 without that condition.
        name_length: u16,
        has_source_set: u16,
        set_number: u32,
        name: [MaskedWord; NAME_WORD_COUNT],
    }

    /// One processor's copy of the start of its packet's payload. Its size is a power of two.
    struct PayloadBuffer {
        length: u32,
        /// The index of the root in `label_offsets`. The label before it has the next index.
        root_index: u32,
        /// The bounds of the name in a DNS query. The end is 0 in any other packet.
        name_start: u32,
        name_end: u32,
        /// Bit `n` is set if a label of that name starts at `bytes[n]`.
        label_starts: [u64; MAX_PAYLOAD_BYTES.div_ceil(64)],
        /// The position of each label in the name. That of the first label is the last.
        label_offsets: [u8; MAX_LABEL_COUNT],
        bytes: [u64; 41],
    }
}

const _: () = assert!(size_of::<PayloadBuffer>().is_power_of_two());
const _: () = assert!(
    std::mem::offset_of!(PayloadBuffer, bytes) + MAX_PAYLOAD_BYTES <= size_of::<PayloadBuffer>()
);

impl MaskedWord {
    fn new(value: &[u8], mask: impl Fn(usize) -> u8) -> Self {
        let mask = std::array::from_fn(|index| if index < value.len() { mask(index) } else { 0 });
        let value = std::array::from_fn(|index| value.get(index).unwrap_or(&0) & mask[index]);
        Self {
            value: u64::from_ne_bytes(value),
            mask: u64::from_ne_bytes(mask),
        }
    }
}

impl DeferredRecord {
    pub(crate) fn new(conditions: &DeferredConditions, view: &IndexView) -> Self {
        let mut record = Self {
            has_source_set: conditions.source_set.is_some().into(),
            set_number: view.get_set_number(conditions),
            ..Self::zeroed()
        };
        if let Some(payload) = &conditions.payload {
            record.payload = MaskedWord::new(payload.value(), |index| payload.mask()[index]);
            record.payload_offset = convert_to_u32(payload.offset());
            record.payload_end = convert_to_u32(payload.end());
        }
        if let Some(name) = &conditions.dns_name {
            record.name_length = name.as_bytes().len().to_le_bytes()[0].into();
            for (word, bytes) in record.name.iter_mut().zip(name.as_bytes().chunks(8)) {
                *word = MaskedWord::new(bytes, |index| {
                    !(LOWER_CASE_BIT * u8::from(bytes[index].is_ascii_alphabetic()))
                });
            }
        }
        record
    }

    /// Returns the record without the unused words of its name.
    pub(crate) fn get_used_words(&self) -> &[MaskedWord] {
        let words = bytemuck::cast_slice(std::slice::from_ref(self));
        let unused_count = NAME_WORD_COUNT - usize::from(self.name_length).div_ceil(8);
        &words[..words.len() - unused_count]
    }
}
