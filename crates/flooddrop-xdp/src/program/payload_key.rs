//! Hashes a payload for a table of the index, as `flooddrop_filter::export::PayloadShape` does.

use flooddrop_filter::export::{PayloadSelector, PayloadShape};

use super::deferred::{locate_bytes, locate_loaded_buffer};
use super::{Code, Packet, locate_in_arena};
use crate::assembler::{Expression, Memory, Operand, RESULT, Register, SPARE, at};
use crate::deferred::{MAX_LABEL_COUNT, NAME_WORD_COUNT, PayloadBuffer};
use crate::layout::TableRecord;

/// Points `register` to the table that the search has just passed.
fn locate_table(
    code: &mut Code,
    packet: Memory<Packet>,
    register: Register,
) -> Memory<TableRecord> {
    let offset = at!(packet.search.tables.offset) - size_of::<TableRecord>();
    locate_in_arena(code, register, offset)
}

fn mix_word(code: &mut Code, hash: Register, word: impl Operand) {
    code.set(hash, (hash ^ word) * PayloadShape::MULTIPLIER);
    code.set(hash, hash ^ hash >> 32);
}

/// Returns the hash of the packet's payload in that table, in the low 32 bits. It is arbitrary if no
/// rule of the table can match. It may request the payload, which ends the search.
pub(super) fn hash_payload(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [address, hash, index] = code.allocate_registers();
    let (table, header) = (locate_table(code, packet, index), at!(packet.header));
    for (field_index, [offset, byte_count]) in PayloadSelector::FIELDS.into_iter().enumerate() {
        match byte_count {
            1 => code.set(SPARE, header.cast_at::<u8>(offset)),
            2 => code.set(SPARE, header.cast_at::<u16>(offset)),
            _ => code.set(SPARE, header.cast_at::<u32>(offset)),
        }
        let [min, max] = [0, 1].map(|side| at!(table.payload_bounds[field_index][side]));
        code.return_if(SPARE.is_below(min).or(SPARE.is_above(max)), 0);
    }
    let buffer = locate_loaded_buffer(code, packet, address);
    let word = locate_bytes::<u64>(code, buffer, at!(table.payload_offset));
    code.set(hash, 0);
    mix_word(code, hash, word & at!(table.payload_mask));
    code.return_if(at!(table.label_count).is_zero(), hash);
    let label_index = at!(buffer.root_index) + at!(table.label_count);
    code.set(RESULT, label_index);
    code.return_if(
        (at!(buffer.name_end).is_zero()).or(!RESULT.is_below(MAX_LABEL_COUNT)),
        0,
    );
    code.add(RESULT, at!(buffer.label_offsets).get_address());
    code.set(index, RESULT.dereference::<u8>() + at!(buffer.name_start));
    hash_suffix(code, buffer, [hash, index]);
    hash.into()
}

/// Mixes the name from `index` on into `hash`. It ends the function with 0 if the name is too long.
fn hash_suffix(code: &mut Code, buffer: Memory<PayloadBuffer>, [hash, index]: [Register; 2]) {
    let counter = code.declare_local::<u64>();
    code.run_block(|code, is_last| {
        code.repeat(counter, NAME_WORD_COUNT, |code, _| {
            let word = locate_bytes::<u64>(code, buffer, index);
            code.set(SPARE, word | PayloadShape::LOWER_CASE_BITS);
            code.add(index, size_of::<u64>());
            code.jump_if(!index.is_below(at!(buffer.name_end)), is_last);
            mix_word(code, hash, SPARE);
        });
        code.return_value(0);
    });
    mix_word(
        code,
        hash,
        SPARE << ((index - at!(buffer.name_end)) << 3 & 63),
    );
}
