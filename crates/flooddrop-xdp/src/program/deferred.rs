//! Tests the conditions that a header does not decide, for a packet whose header has matched.
//!
//! The functions of a search have no register for the context, so they cannot read the frame. The
//! first row that needs the payload requests it and ends the search. The main function then copies the payload
//! to its processor's [`PayloadBuffer`], and searches again.

use flooddrop_core::dns::{
    DNS_PORT, HEADER_BYTES, MAX_LABEL_BYTES, MAX_NAME_BYTES, QUESTION_TRAILER_BYTES,
    TCP_LENGTH_BYTES,
};
use flooddrop_core::protocol;

use super::source_set::test_source_set;
use super::{Code, Context, Packet, locate_in_arena};
use crate::arena::PAYLOAD_BUFFERS;
use crate::assembler::{
    Argument, Condition, Expression, Helper, Label, Memory, Operand, Parameter, RESULT, Register,
    SPARE, arguments, at,
};
use crate::deferred::{
    DeferredRecord, MAX_LABEL_COUNT, MAX_PAYLOAD_BYTES, MaskedWord, NAME_WORD_COUNT, PayloadBuffer,
};

/// The values of `Packet::payload_state` after its initial 0.
pub(super) const PAYLOAD_REQUESTED: u8 = 1;
const PAYLOAD_LOADED: u8 = 2;

/// Bounds an index into [`PayloadBuffer::bytes`] for the verifier.
const INDEX_MASK: usize = MAX_PAYLOAD_BYTES.next_power_of_two() - 1;
/// In the third byte of a DNS header, the flag of a response and the opcode. A query has zeros.
const MESSAGE_KIND_BITS: u8 = 0xf8;

fn locate_buffer(
    code: &mut Code,
    packet: Memory<Packet>,
    register: Register,
) -> Memory<PayloadBuffer> {
    let offset = at!(packet.processor) * size_of::<PayloadBuffer>() + PAYLOAD_BUFFERS;
    locate_in_arena(code, register, offset)
}

/// Points `register` to the packet's payload, or else requests that and ends the function with 0.
pub(super) fn locate_loaded_buffer(
    code: &mut Code,
    packet: Memory<Packet>,
    register: Register,
) -> Memory<PayloadBuffer> {
    code.run_if(!at!(packet.payload_state).equals(PAYLOAD_LOADED), |code| {
        code.set(at!(packet.payload_state), PAYLOAD_REQUESTED);
        // This ends the search, which would otherwise test each further row twice.
        code.set(at!(packet.search.tables.length), 0);
        code.set(at!(packet.search.entries.length), 0);
        code.return_value(0);
    });
    locate_buffer(code, packet, register)
}

/// Points [`RESULT`] to the `T` at `index` of the payload.
pub(super) fn locate_bytes<T>(
    code: &mut Code,
    buffer: Memory<PayloadBuffer>,
    index: impl Operand,
) -> Memory<T> {
    code.set(
        RESULT,
        (index.into() & INDEX_MASK) + at!(buffer.bytes).get_address(),
    );
    RESULT.dereference()
}

/// Points [`RESULT`] to the word of `label_starts` that has the bit `index`.
fn locate_label_starts(
    code: &mut Code,
    buffer: Memory<PayloadBuffer>,
    index: Register,
) -> Memory<u64> {
    let offset = (index & INDEX_MASK) >> 6 << 3;
    code.set(RESULT, offset + at!(buffer.label_starts).get_address());
    RESULT.dereference()
}

/// Copies the payload of `packet`, unless that has been done.
pub(super) fn require_payload(code: &mut Code, context: Context, packet: Memory<Packet>) {
    code.run_if(!at!(packet.payload_state).equals(PAYLOAD_LOADED), |code| {
        code.call(load_payload, arguments![context, packet]);
    });
}

fn load_payload(code: &mut Code, context: Context, packet: Memory<Packet>) -> Expression {
    let ([address, length], offsets) = (code.allocate_registers(), at!(packet.offsets));
    let buffer = locate_buffer(code, packet, address);
    code.set(at!(packet.payload_state), PAYLOAD_LOADED);
    code.set(at!(buffer.length), 0);
    code.set(at!(buffer.name_end), 0);
    let (end, [frame_start, frame_end]) = (length, context.get_frame_bounds(code));
    let get_stated_end = || at!(offsets.ip) + at!(packet.header.length);
    code.set(end, at!(offsets.end));
    // The parser ends a packet with the frame's first buffer, but the helper reads the others too.
    code.run_rarely_if(
        (end.is_below(get_stated_end())).and(end.equals(frame_end - frame_start)),
        |code| {
            code.call_helper(Helper::XdpGetBuffLen, arguments![context]);
            code.set(end, RESULT);
            code.clamp(end, get_stated_end());
        },
    );
    code.return_if(end.is_below(at!(offsets.payload)), 0);
    code.set(length, end - at!(offsets.payload));
    code.clamp(length, MAX_PAYLOAD_BYTES);
    code.return_if(!length.is_above(0), 0);
    let target = at!(buffer.bytes).get_address();
    let error = code.call_helper(
        Helper::XdpLoadBytes,
        arguments![context, at!(offsets.payload), target, length],
    );
    code.return_if(!error.is_zero(), 0);
    code.set(at!(buffer.length), length);
    find_name(code, packet, buffer, [length, context.0]);
    0.into()
}

/// Records the name if the payload is a query, as `DnsQuestion::from_packet` reads it. It may end the
/// function. The bytes after the payload are an earlier packet's, so only the last test accepts a name.
fn find_name(
    code: &mut Code,
    packet: Memory<Packet>,
    buffer: Memory<PayloadBuffer>,
    [index, counter]: [Register; 2],
) {
    let header = at!(packet.header);
    code.set(index, 0);
    code.run_if(!at!(header.protocol).equals(protocol::UDP), |code| {
        let has_dns_port =
            (at!(header.src_port).equals(DNS_PORT)).or(at!(header.dst_port).equals(DNS_PORT));
        code.return_if(
            !at!(header.protocol).equals(protocol::TCP).and(has_dns_port),
            0,
        );
        code.set(index, TCP_LENGTH_BYTES);
    });
    let message = locate_bytes::<[u16; HEADER_BYTES / 2]>(code, buffer, index);
    let (kind, question_count) = (message.cast_at::<u8>(2), at!(message[2]));
    code.return_if(
        (kind.has_any_bit(MESSAGE_KIND_BITS)).or(!question_count.equals(1_u16.to_be())),
        0,
    );
    code.set(at!(buffer.name_start), index + HEADER_BYTES);
    code.set(index, at!(buffer.name_start));
    for word_index in 0..MAX_PAYLOAD_BYTES.div_ceil(64) {
        code.set(at!(buffer.label_starts[word_index]), 0);
    }
    code.run_block(|code, is_complete| {
        code.repeat(counter, MAX_LABEL_COUNT, |code, _| {
            let word = locate_label_starts(code, buffer, index);
            code.set(word, Expression::from(1) << (index & 63) | word);
            code.set(
                RESULT,
                counter + at!(buffer.label_offsets).get_address() - 1,
            );
            code.set(RESULT.dereference::<u8>(), index - at!(buffer.name_start));
            let label_length = locate_bytes::<u8>(code, buffer, index);
            code.set(SPARE, label_length);
            code.add(index, SPARE + 1);
            code.jump_if(SPARE.is_zero(), is_complete);
            code.return_if(
                (SPARE.is_above(MAX_LABEL_BYTES)).or(index.is_above(at!(buffer.length))),
                0,
            );
        });
        code.return_value(0);
    });
    code.set(at!(buffer.root_index), counter - 1);
    let is_too_long = (index - at!(buffer.name_start)).is_above(MAX_NAME_BYTES);
    let is_cut_off = (index + QUESTION_TRAILER_BYTES).is_above(at!(buffer.length));
    code.set_if(!is_too_long.or(is_cut_off), at!(buffer.name_end), index);
}

/// Jumps to `mismatch` unless `packet` meets the record that `locate_record` returns, whose address
/// need not survive a call. Without the `context`, a condition on the payload may only request it.
pub(super) fn test_deferred(
    code: &mut Code,
    context: Option<Context>,
    packet: Memory<Packet>,
    locate_record: impl Fn(&mut Code) -> Memory<DeferredRecord>,
    mismatch: Label,
) {
    let record = locate_record(code);
    let call_test = |code: &mut Code| {
        let is_match = code.call(test_conditions, arguments![packet, record.get_address()]);
        code.jump_if(is_match.is_zero(), mismatch);
    };
    // Linux 6.1 verifies every branch here once per iteration of the search's loops.
    let Some(context) = context else {
        return call_test(code);
    };
    let is_needed = reads_payload(record).or(!at!(record.has_source_set).is_zero());
    code.run_if(is_needed, |code| {
        code.run_if(reads_payload(record), |code| {
            require_payload(code, context, packet);
            locate_record(code);
        });
        call_test(code);
    });
}

fn reads_payload(record: Memory<DeferredRecord>) -> Condition {
    !(at!(record.payload_end) | at!(record.name_length)).is_zero()
}

/// A pointer argument whose register the function reuses.
struct RecordPointer(Register);

impl Argument for RecordPointer {
    const PARAMETER: Parameter = Memory::<DeferredRecord>::PARAMETER;

    fn from_register(register: Register) -> Self {
        Self(register)
    }
}

/// Returns whether `packet` meets all conditions of the record at `pointer`.
fn test_conditions(
    code: &mut Code,
    packet: Memory<Packet>,
    RecordPointer(pointer): RecordPointer,
) -> Expression {
    let (record, registers) = (
        pointer.dereference::<DeferredRecord>(),
        code.allocate_registers(),
    );
    code.run_block(|code, is_matched| {
        code.jump_if(!reads_payload(record), is_matched);
        test_payload(code, packet, record, registers, is_matched);
    });
    code.return_if(at!(record.has_source_set).is_zero(), 1);
    let number = pointer;
    code.set(number, at!(record.set_number));
    test_source_set(code, packet, number, registers)
}

/// Ends the function with 0 unless `word` matches `expected`.
fn require_word(code: &mut Code, word: Memory<u64>, expected: Memory<MaskedWord>) {
    code.return_if(!(word & at!(expected.mask)).equals(at!(expected.value)), 0);
}

/// Continues at `is_matched` if `packet` meets the conditions of `record` on its payload, or else ends the
/// function with 0. Before [`require_payload`] it does not meet them, and the payload is requested.
fn test_payload(
    code: &mut Code,
    packet: Memory<Packet>,
    record: Memory<DeferredRecord>,
    [address, start]: [Register; 2],
    is_matched: Label,
) {
    let buffer = locate_loaded_buffer(code, packet, address);
    let name_length = at!(record.name_length);
    code.return_if(at!(buffer.length).is_below(at!(record.payload_end)), 0);
    let word = locate_bytes(code, buffer, at!(record.payload_offset));
    require_word(code, word, at!(record.payload));
    code.jump_if(name_length.is_zero(), is_matched);
    code.return_if(at!(buffer.name_end).is_below(name_length), 0);
    code.set(start, at!(buffer.name_end) - name_length);
    let label_starts = locate_label_starts(code, buffer, start);
    code.return_if(!(label_starts >> (start & 63)).has_any_bit(1), 0);
    let words = locate_bytes::<[u64; NAME_WORD_COUNT]>(code, buffer, start);
    for index in 0..NAME_WORD_COUNT {
        require_word(code, at!(words[index]), at!(record.name[index]));
        code.jump_if(!name_length.is_above(8 * (index + 1)), is_matched);
    }
}
