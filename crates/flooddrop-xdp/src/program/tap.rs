//! Copies packets to the open taps. While none is open, a packet costs one load and one branch.

use std::mem::offset_of;

use flooddrop_core::PacketHeader;
use flooddrop_filter::tap::{
    MAX_SAMPLING_EXPONENT, MAX_TAP_COUNT, MAX_TAPPED_BYTES, PACKETS_PER_DOUBLING, TAP_BURST_PACKETS,
};

use super::accounting::{NO_WAKEUP, RANDOM_MULTIPLIER};
use super::connection::{Purpose, resolve_connection};
use super::deferred::test_deferred;
use super::{Code, Context, Packet, split_address};
use crate::assembler::{
    Condition, Expression, Helper, Label, Memory, Operand, RESULT, Register, arguments, at,
};
use crate::layout::MapIndex;
use crate::tap::{
    ATTRIBUTE_MASK, RANDOM_STATE_COUNT, RandomState, TapMap, TapRecord, TappedRecord,
};

/// A reservation in a ring buffer has a constant size. A frame takes the first of these that it fits.
const SIZE_CLASSES: [usize; 4] = [128, 512, 1600, MAX_TAPPED_BYTES];
/// A selection has a byte for each tap: the sampling exponent plus 1, or 0 if the tap skips the packet.
const SELECTION_BITS: usize = 8;
/// This many packets that fail only a deferred condition or that on the connection count as one taken
/// packet. A flood of them therefore causes at most 160,000 lookups per second. It is a power of two.
const LOOKUPS_PER_DEBT: u32 = 16;
/// Replaces `is_challenged` once [`tap_challenged_syn`] has offered the packet.
const IS_TAPPED: u8 = 2;

/// Returns a bit for each open tap.
fn get_open_mask() -> Expression {
    (Expression::MapValue(MapIndex::Taps as u8) + offset_of!(TapMap, open_mask))
        .load_integer::<u64>()
}

/// Offers `packet`, whose action is set, to the open taps. It overwrites `selection`.
pub(super) fn tap_packet(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    selection: Register,
) {
    let offer_packet = |code: &mut Code, done: Label| {
        code.jump_if(at!(packet.is_challenged).equals(IS_TAPPED), done);
        code.call(select_taps, arguments![packet]);
        code.jump_if(RESULT.is_zero(), done);
        code.set(selection, RESULT);
        // In a function of its own, this lookup would exceed the stack limit of Linux 6.1.
        code.run_if(at!(packet.states).is_zero(), |code| {
            resolve_connection(code, context, packet, Purpose::Sample);
        });
        code.call(copy_to_taps, arguments![context, packet, selection]);
    };
    code.run_rarely_if(!get_open_mask().is_zero(), |code| {
        code.run_block(offer_packet);
    });
}

/// Offers a SYN to the open taps, before its challenge overwrites the frame.
pub(super) fn tap_challenged_syn(code: &mut Code, context: Context, packet: Memory<Packet>) {
    code.run_rarely_if(!get_open_mask().is_zero(), |code| {
        code.set(at!(packet.is_challenged), IS_TAPPED);
        let selection = code.call(select_taps, arguments![packet]);
        code.call(copy_to_taps, arguments![context, packet, selection]);
    });
}

/// Points `register` to the tap at `index`.
fn locate_tap(code: &mut Code, register: Register, index: impl Operand) -> Memory<TapRecord> {
    let offset = (index.into() & (MAX_TAP_COUNT - 1)) << size_of::<TapRecord>().ilog2();
    code.set(
        register,
        offset + offset_of!(TapMap, taps) + Expression::MapValue(MapIndex::Taps as u8),
    );
    register.dereference()
}

/// Returns the selection of `packet`. Every packet runs this while a tap is open, so it calls no
/// function: a return costs more than a match.
fn select_taps(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [selection, tap, exponent] = code.allocate_registers();
    let cpu = code.call_helper(Helper::GetSmpProcessorId, &[]);
    let offset = (cpu & (RANDOM_STATE_COUNT - 1)) << size_of::<RandomState>().ilog2();
    code.set(
        tap,
        offset + offset_of!(TapMap, random_states) + Expression::MapValue(MapIndex::Taps as u8),
    );
    let (state, random) = (tap.dereference::<u64>(), RESULT);
    code.set(
        random,
        state * RANDOM_MULTIPLIER + (rand::random::<u64>() | 1),
    );
    code.set(state, random);
    code.set(random, random >> 32);
    code.set(selection, 0);
    for index in 0..MAX_TAP_COUNT {
        code.return_if((get_open_mask() >> index).is_zero(), selection);
        code.run_block(|code, is_skipped| {
            code.jump_if(!get_open_mask().has_any_bit(1_usize << index), is_skipped);
            let tap = locate_tap(code, tap, index);
            // The draw precedes the match, so that most packets of a matching flood cost only the draw.
            compute_exponent(code, tap, exponent);
            let mask = (Expression::from(1) << exponent) - 1;
            code.jump_if(random.has_any_bit(mask), is_skipped);
            code.jump_if(is_mismatch(at!(packet.header), tap), is_skipped);
            code.set(
                selection,
                selection | (exponent + 1) << (SELECTION_BITS * index),
            );
        });
    }
    selection.into()
}

/// Sets `exponent` as `compute_sampling_exponent` does.
fn compute_exponent(code: &mut Code, tap: Memory<TapRecord>, exponent: Register) {
    code.set(exponent, at!(tap.debt));
    code.set_if(
        exponent.is_below(TAP_BURST_PACKETS),
        exponent,
        TAP_BURST_PACKETS,
    );
    code.set(
        exponent,
        (exponent - TAP_BURST_PACKETS) >> PACKETS_PER_DOUBLING.ilog2(),
    );
    code.clamp(exponent, MAX_SAMPLING_EXPONENT);
}

fn is_address_below(left: Memory<u128>, right: Memory<u128>) -> Condition {
    let ([left_high, left_low], [right_high, right_low]) =
        (split_address(left), split_address(right));
    let is_low_half_below = left_high
        .equals(right_high)
        .and(left_low.is_below(right_low));
    left_high.is_below(right_high).or(is_low_half_below)
}

/// Returns whether any address or numeric field of `left` is below that of `right`.
fn has_lower_field(left: Memory<PacketHeader>, right: Memory<PacketHeader>) -> Condition {
    Condition::any([
        is_address_below(at!(left.dst_addr), at!(right.dst_addr)),
        is_address_below(at!(left.src_addr), at!(right.src_addr)),
        at!(left.src_port).is_below(at!(right.src_port)),
        at!(left.dst_port).is_below(at!(right.dst_port)),
        at!(left.length).is_below(at!(right.length)),
        at!(left.tcp_window).is_below(at!(right.tcp_window)),
        at!(left.payload_prefix).is_below(at!(right.payload_prefix)),
        at!(left.ttl).is_below(at!(right.ttl)),
    ])
}

/// Returns whether `header` fails a condition of `tap`, other than the deferred ones and that on the connection.
fn is_mismatch(header: Memory<PacketHeader>, tap: Memory<TapRecord>) -> Condition {
    let protocol_flag = at!(header.protocol) + at!(tap.protocols).get_address();
    let attribute_flag = at!(tap.attribute_set) >> (at!(header.attributes) & ATTRIBUTE_MASK);
    let flags = at!(header.tcp_flags) & at!(tap.max.tcp_flags);
    Condition::any([
        has_lower_field(header, at!(tap.min)),
        has_lower_field(at!(tap.max), header),
        protocol_flag.load_integer::<u8>().is_zero(),
        !attribute_flag.has_any_bit(1),
        !flags.equals(at!(tap.min.tcp_flags)),
    ])
}

fn copy_to_taps(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    selection: Register,
) -> Expression {
    for index in 0..MAX_TAP_COUNT {
        let byte = || selection >> (SELECTION_BITS * index) & u8::MAX;
        code.run_if(!byte().is_zero(), |code| {
            let target = (byte() - 1) << SELECTION_BITS | index;
            code.call(copy_to_tap, arguments![context, packet, target]);
        });
    }
    0.into()
}

/// `target` has the index of a tap in its low byte, and the sampling exponent above it.
fn copy_to_tap(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    target: Register,
) -> Expression {
    let (locals, [address]) = (code.declare_local::<[u32; 3]>(), code.allocate_registers());
    let (index, exponent, frame_length) = (at!(locals[0]), at!(locals[1]), at!(locals[2]));
    code.set(index, target & u8::MAX);
    code.set(exponent, target >> SELECTION_BITS);
    let tap = locate_tap(code, address, index);
    let connection = (at!(packet.header.attributes) & PacketHeader::CONNECTION_MASK)
        >> PacketHeader::CONNECTION_MASK.trailing_zeros();
    code.run_with_fallback(
        |code, mismatch| {
            code.jump_if(
                !(at!(tap.connection_set) >> connection).has_any_bit(1),
                mismatch,
            );
            test_deferred(code, Some(context), packet, |_| at!(tap.deferred), mismatch);
        },
        |code| {
            let random = code.call_helper(Helper::GetPrandomU32, &[]);
            code.run_if(!random.has_any_bit(LOOKUPS_PER_DEBT - 1), |code| {
                code.add_atomically(at!(tap.debt), 1);
            });
            code.return_value(0);
        },
    );
    code.add_atomically(at!(tap.debt), 1);
    let byte_count = target;
    code.call_helper(Helper::XdpGetBuffLen, arguments![context]);
    code.set(byte_count, RESULT);
    code.set(frame_length, byte_count);
    code.clamp(byte_count, at!(tap.max_frame_bytes));
    let ring = code.call_helper(
        Helper::MapLookupElem,
        arguments![MapIndex::TapRings, index.get_address()],
    );
    code.return_if(ring.is_zero(), 0);
    code.run_block(|code, is_lost| {
        for class_bytes in SIZE_CLASSES {
            code.run_if(!byte_count.is_above(class_bytes), |code| {
                let record_bytes = size_of::<TappedRecord>() + class_bytes;
                code.call_helper(Helper::RingbufReserve, arguments![ring, record_bytes, 0]);
                code.jump_if(RESULT.is_zero(), is_lost);
                code.set(address, RESULT);
                let record = address.dereference::<TappedRecord>();
                code.copy_memory(at!(record.header), at!(packet.header));
                code.set(at!(record.action), at!(packet.action));
                code.set(at!(record.exponent), exponent);
                code.set(at!(record.frame_length), frame_length);
                code.set(at!(record.byte_count), 0);
                let now_ns = code.call_helper(Helper::KtimeGetNs, &[]);
                code.set(at!(record.time_ns), now_ns);
                code.run_if(byte_count.is_above(0), |code| {
                    let buffer = address + size_of::<TappedRecord>();
                    let error = code.call_helper(
                        Helper::XdpLoadBytes,
                        arguments![context, 0, buffer, byte_count],
                    );
                    code.set_if(error.is_zero(), at!(record.byte_count), byte_count);
                });
                code.call_helper(Helper::RingbufSubmit, arguments![address, NO_WAKEUP]);
                code.return_value(0);
            });
        }
    });
    code.add_atomically(at!(tap.lost_count), 1);
    0.into()
}
