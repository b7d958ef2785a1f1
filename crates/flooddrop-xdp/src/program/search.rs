//! Searches the copy of the filter's index, and the address sets.

use std::mem::offset_of;

use flooddrop_core::frame::EXTENSION_HEADERS;
use flooddrop_core::{Connection, protocol};
use flooddrop_filter::export::{
    ALLOW_RANK, CLASS_PROTOCOLS, Descriptor, EXTENSION_CLASS, KeyHasher, VACANT_RANK, WINDOW_COUNT,
    WORD_COUNT,
};

use super::deferred::{PAYLOAD_REQUESTED, require_payload, test_deferred};
use super::payload_key::hash_payload;
use super::{
    Code, Context, Options, Packet, get_address_prefix, get_arena_address, locate_in_arena,
    split_address,
};
use crate::assembler::{
    Condition, Expression, Function, Integer, Label, Memory, Operand, RESULT, Register, SPARE,
    arguments, at,
};
use crate::layout::{
    ARENA_PADDING_BYTES, AddressBounds, EntryRecord, Fields, MAX_SEGMENT_LENGTH, MAX_TABLE_COUNT,
    Root, RowRecord, Span, TableRecord,
};

/// The verifier simulates every iteration, so a long loop is a short loop of calls of a short loop.
const TABLES_PER_CALL: usize = 8;
const ENTRIES_PER_CALL: usize = 64;
/// Most buckets are no longer than this, and are scanned without a call.
const INLINE_ENTRY_COUNT: usize = 12;
const SCAN_CALL_COUNT: usize = (MAX_SEGMENT_LENGTH / ENTRIES_PER_CALL).isqrt();
const _: () = assert!(ENTRIES_PER_CALL * size_of::<EntryRecord>() <= ARENA_PADDING_BYTES);

/// The lowest bit of the byte above each byte of a digest.
const BORROW_BITS: u64 = 0x0001_0101_0101_0100;

/// The same for the fields with ranges in each word of [`Fields`].
const FIELD_BORROW_BITS: [u64; 2] = [0x0001_0001_0001_0000, 0x0001_0101_0000_0000];

/// Calls `function` until it returns zero, at most `max_count` times, and returns its last result.
fn call_until_done(
    code: &mut Code,
    function: impl Function<Options, (Memory<Packet>,)>,
    packet: Memory<Packet>,
    max_count: usize,
) -> Expression {
    let [counter] = code.allocate_registers();
    code.repeat(counter, max_count, |code, _| {
        let has_more = code.call(function, arguments![packet]);
        code.return_if(has_more.is_zero(), 0);
    });
    1.into()
}

/// Sets `search.rank` and `search.row` to the best matching rule whose rank is at least `min_rank`.
pub(super) fn search_index(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    min_rank: impl Operand,
) {
    code.set(at!(packet.search.min_rank), min_rank);
    code.set(at!(packet.search.rank), VACANT_RANK);
    improve_match(code, context, packet);
}

/// Searches the tables for a rule that outranks the best match so far.
pub(super) fn improve_match(code: &mut Code, context: Context, packet: Memory<Packet>) {
    let select_tables = |code: &mut Code| {
        let root = locate_in_arena::<Root>(code, RESULT, at!(packet.root));
        code.copy_memory(at!(packet.search.tables), at!(root.tables));
    };
    select_tables(code);
    let has_more = code.call(search_tables, arguments![packet]);
    code.run_if(!has_more.is_zero(), |code| {
        code.call(search_all_tables, arguments![packet]);
    });
    code.run_rarely_if(
        at!(packet.payload_state).equals(PAYLOAD_REQUESTED),
        |code| {
            require_payload(code, context, packet);
            select_tables(code);
            code.call(search_all_tables, arguments![packet]);
        },
    );
}

/// Returns whether the allowlist matches the packet. Its entries have no condition on the payload,
/// and the connection counts as `unknown`.
pub(super) fn search_allowlist(code: &mut Code, packet: Memory<Packet>) -> Condition {
    let root = locate_in_arena::<Root>(code, RESULT, at!(packet.root));
    code.copy_memory(at!(packet.search.tables), at!(root.tables));
    code.set(at!(packet.search.rank), ALLOW_RANK + 1);
    code.set(at!(packet.states), 1_u8 << Connection::Unknown as u8);
    code.call(search_all_tables, arguments![packet]);
    code.set(at!(packet.states), 0);
    code.set(at!(packet.payload_state), 0);
    at!(packet.search.rank).equals(ALLOW_RANK)
}

fn search_all_tables(code: &mut Code, packet: Memory<Packet>) -> Expression {
    call_until_done(
        code,
        search_tables,
        packet,
        MAX_TABLE_COUNT / TABLES_PER_CALL,
    )
}

/// Searches the next tables. Returns whether more remain.
fn search_tables(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let [address, hash, entry_counter] = code.allocate_registers();
    let counter = code.declare_local::<u64>();
    let search = at!(packet.search);
    code.repeat(counter, TABLES_PER_CALL, |code, next_table| {
        code.return_if(at!(search.tables.length).is_zero(), 0);
        let table = locate_in_arena::<TableRecord>(code, address, at!(search.tables.offset));
        code.return_if(!at!(table.min_rank).is_below(at!(search.rank)), 0);
        code.add(at!(search.tables.offset), size_of::<TableRecord>());
        code.add(at!(search.tables.length), -1);
        hash_header(code, packet, table, hash);
        locate_bucket(code, packet, table, hash, next_table);
        compute_digest(code, packet, table, hash);
        scan_bucket(
            code,
            packet,
            INLINE_ENTRY_COUNT,
            [address, hash, entry_counter],
            next_table,
        );
        let has_more = code.call(scan_entries, arguments![packet]);
        code.jump_if(has_more.is_zero(), next_table);
        code.call(scan_long_bucket, arguments![packet]);
    });
    1.into()
}

/// Returns the `T` at a variable `offset` of the header.
fn load_from_header<T: Integer>(packet: Memory<Packet>, offset: impl Operand) -> Expression {
    ((offset.into() & 0x3f) + packet).load_integer::<T>()
}

/// Computes the function of [`KeyHasher`].
fn hash_header(
    code: &mut Code,
    packet: Memory<Packet>,
    table: Memory<TableRecord>,
    hash: Register,
) {
    code.set(hash, at!(table.initial_state));
    code.run_rarely_if(!at!(table.hashes_payload).is_zero(), |code| {
        let payload_hash = code.call(hash_payload, arguments![packet]);
        code.set(hash, (hash + payload_hash).truncate());
    });
    code.run_block(|code, done| {
        for index in 0..WORD_COUNT {
            let word = load_from_header::<u32>(packet, at!(table.words[index].offset))
                & at!(table.words[index].mask);
            code.set(hash, ((hash + word) * at!(table.multiplier)).truncate());
            code.set(hash, hash ^ hash >> 16);
            code.jump_if(at!(table.word_count).equals(index + 1), done);
        }
    });
    code.set(
        hash,
        (hash * KeyHasher::FINAL_MULTIPLIER.cast_signed()).truncate(),
    );
    code.set(hash, hash ^ hash >> 15);
}

/// Sets `search.entries` to the bucket of `hash`, or jumps to `is_absent` if no entry has that hash.
fn locate_bucket(
    code: &mut Code,
    packet: Memory<Packet>,
    table: Memory<TableRecord>,
    hash: Register,
    is_absent: Label,
) {
    let (search, descriptor) = (at!(packet.search), RESULT);
    let get_bucket = || hash & at!(table.bucket_mask);
    let address = get_arena_address(code, (get_bucket() << 2) + at!(table.directory));
    code.set(descriptor, address.load_integer::<u32>());
    let missing_tags = ((descriptor ^ -1) & hash) >> Descriptor::TAG_SHIFT;
    code.jump_if(
        (!missing_tags.is_zero()).or(descriptor.is_zero()),
        is_absent,
    );
    let segment_offset = (get_bucket() >> at!(table.segment_shift) << 3) + at!(table.segments);
    let segment = locate_in_arena::<Span>(code, hash, segment_offset);
    let start = (descriptor & Descriptor::MAX_START) * size_of::<EntryRecord>();
    code.set(at!(search.entries.offset), start + at!(segment.offset));
    code.set(
        descriptor,
        descriptor >> Descriptor::LENGTH_SHIFT & Descriptor::OVERFLOW_LENGTH,
    );
    code.set(at!(search.entries.length), descriptor);
    // A bucket is sorted by rank, so its first match is its best. A whole segment is not.
    code.set(at!(search.final_rank), VACANT_RANK);
    code.run_if(descriptor.equals(Descriptor::OVERFLOW_LENGTH), |code| {
        code.set(at!(search.entries.length), at!(segment.length));
        code.set(at!(search.final_rank), at!(table.min_rank));
    });
}

fn compute_digest(
    code: &mut Code,
    packet: Memory<Packet>,
    table: Memory<TableRecord>,
    digest: Register,
) {
    code.set(digest, 0);
    for index in (0..WINDOW_COUNT).rev() {
        let window = at!(table.windows[index]);
        code.set(
            RESULT,
            load_from_header::<u8>(packet, at!(window.offset)) & at!(window.mask),
        );
        code.run_if(!at!(window.shift).is_zero(), |code| {
            code.set(
                RESULT,
                load_from_header::<u16>(packet, at!(window.offset)) >> at!(window.shift),
            );
            code.clamp(RESULT, u8::MAX);
        });
        code.set(digest, digest << 8 | RESULT);
    }
    code.set(at!(packet.search.digest), digest);
}

fn scan_long_bucket(code: &mut Code, packet: Memory<Packet>) -> Expression {
    call_until_done(code, scan_many_entries, packet, SCAN_CALL_COUNT)
}

fn scan_many_entries(code: &mut Code, packet: Memory<Packet>) -> Expression {
    call_until_done(code, scan_entries, packet, SCAN_CALL_COUNT)
}

/// Tests the next entries of the bucket. Returns whether more remain.
fn scan_entries(code: &mut Code, packet: Memory<Packet>) -> Expression {
    let registers = code.allocate_registers();
    code.run_block(|code, done| {
        scan_bucket(code, packet, ENTRIES_PER_CALL, registers, done);
        code.return_value(1);
    });
    0.into()
}

/// Tests up to `max_count` entries of the bucket, and jumps to `done` unless more remain.
fn scan_bucket(
    code: &mut Code,
    packet: Memory<Packet>,
    max_count: usize,
    [cursor, digest, counter]: [Register; 3],
    done: Label,
) {
    let (entries, length) = (
        at!(packet.search.entries),
        at!(packet.search.entries.length),
    );
    let entry = locate_in_arena::<EntryRecord>(code, cursor, at!(entries.offset));
    code.set(digest, at!(packet.search.digest));
    code.repeat(counter, max_count, |code, _| {
        code.run_block(|code, next_entry| {
            // Every byte is within its bounds if neither subtraction borrows between bytes.
            let maxima = entry.cast_at::<u64>(offset_of!(EntryRecord, maxima));
            let minima = entry.cast_at::<u64>(offset_of!(EntryRecord, minima));
            let borrows =
                ((maxima - digest) ^ maxima ^ digest) | ((digest - minima) ^ minima ^ digest);
            code.jump_if(borrows.has_any_bit(BORROW_BITS), next_entry);
            test_row(code, packet, at!(entry.row), None, next_entry);
            code.jump_if(
                !at!(packet.search.rank).is_above(at!(packet.search.final_rank)),
                done,
            );
        });
        code.add(cursor, size_of::<EntryRecord>());
        code.jump_if(!(length + counter).is_above(max_count + 1), done);
    });
    code.set(length, length - max_count);
    code.add(at!(entries.offset), max_count * size_of::<EntryRecord>());
}

pub(super) fn is_address_below(
    left: [impl Operand + Copy; 2],
    right: [impl Operand + Copy; 2],
) -> Condition {
    left[0]
        .is_below(right[0])
        .or(left[0].equals(right[0]).and(left[1].is_below(right[1])))
}

/// Makes the row at `offset` the best match if it matches and has a lower rank, or else jumps to `mismatch`.
/// Only the scan of the hot rules has the context. It precedes every search, so it has no use for the
/// search's ranks and the packet's states.
pub(super) fn test_row(
    code: &mut Code,
    packet: Memory<Packet>,
    offset: Memory<u32>,
    hot_context: Option<Context>,
    mismatch: Label,
) {
    let (search, row) = (
        at!(packet.search),
        locate_in_arena::<RowRecord>(code, RESULT, offset),
    );
    let rank = at!(row.rank);
    if hot_context.is_none() {
        let is_spared = at!(row.excluded_states).has_any_bit(at!(packet.states));
        let is_outranked = !rank.is_below(at!(search.rank));
        code.jump_if(
            rank.is_below(at!(search.min_rank))
                .or(is_outranked)
                .or(is_spared),
            mismatch,
        );
    }
    test_fields(code, packet, row, mismatch);
    let all_bounds = RESULT.dereference::<[AddressBounds; 2]>();
    for (index, address) in packet.get_addresses().into_iter().enumerate() {
        let [min, max] = [0, 1].map(|side| at!(row.address_prefixes[index][side]));
        code.set(SPARE, get_address_prefix(address));
        code.jump_if(SPARE.is_below(min).or(SPARE.is_above(max)), mismatch);
    }
    code.run_rarely_if(!at!(row.min.has_extension).is_zero(), |code| {
        for (index, address) in packet
            .get_addresses()
            .map(split_address)
            .into_iter()
            .enumerate()
        {
            let [min, max] = [0, 1].map(|side| split_address(at!(all_bounds[1][index][side])));
            code.jump_if(
                is_address_below(address, min).or(is_address_below(max, address)),
                mismatch,
            );
        }
        code.run_if(!at!(row.max.has_extension).is_zero(), |code| {
            let locate_record = |code: &mut Code| {
                let distance = size_of::<RowRecord>() + size_of::<AddressBounds>();
                locate_in_arena(code, RESULT, offset + distance)
            };
            test_deferred(code, hot_context, packet, locate_record, mismatch);
            locate_in_arena::<RowRecord>(code, RESULT, offset);
        });
    });
    code.set(at!(search.rank), rank);
    code.set(at!(search.row), offset);
}

/// Jumps to `mismatch` unless the packet meets the conditions of `row`, other than those on addresses.
fn test_fields(code: &mut Code, packet: Memory<Packet>, row: Memory<RowRecord>, mismatch: Label) {
    let sides = [
        packet.cast_at::<Fields>(offset_of!(Packet, header.src_port)),
        at!(row.min),
        at!(row.max),
    ];
    // Each word has several fields. All are within their bounds if neither subtraction borrows from
    // the next field. For the last field of the first word, that is a comparison of the whole word.
    for (offset, borrow_bits) in [0, 8].into_iter().zip(FIELD_BORROW_BITS) {
        let [word, min, max] = sides.map(|side| side.cast_at::<u64>(offset));
        code.set(SPARE, word);
        if offset == 0 {
            code.jump_if(SPARE.is_below(min).or(SPARE.is_above(max)), mismatch);
        }
        let borrows = ((max - SPARE) ^ max ^ SPARE) | ((SPARE - min) ^ min ^ SPARE);
        code.jump_if(borrows.has_any_bit(borrow_bits), mismatch);
    }
    let [flags, required_flags, permitted_flags] = sides.map(|side| at!(side.tcp_flags));
    code.jump_if(
        !(flags & permitted_flags | required_flags).equals(flags),
        mismatch,
    );
    code.jump_if(
        !(at!(row.attribute_set) >> (at!(packet.header.attributes) & 0xf)).has_any_bit(1),
        mismatch,
    );
    // The bounds of the protocol are in an admitted class, so a single protocol needs no further test.
    let (number, classes) = (at!(packet.header.protocol), at!(row.protocol_classes));
    code.run_rarely_if(!number.equals(at!(row.min.bytes[0])), |code| {
        test_protocol_class(code, number, classes, mismatch);
    });
}

fn test_protocol_class(code: &mut Code, number: Memory<u8>, classes: Memory<u8>, mismatch: Label) {
    code.run_block(|code, admitted| {
        let [tcp, udp, icmp, _] = CLASS_PROTOCOLS;
        for (member, class) in [
            (tcp, 0b1),
            (udp, 0b10),
            (icmp, 0b100),
            (protocol::ICMPV6, 0b100),
        ] {
            code.run_if(number.equals(member), |code| {
                code.jump_if(classes.has_any_bit(class), admitted);
                code.jump(mismatch);
            });
        }
        code.jump_if(classes.has_any_bit(0b1000), admitted);
        code.jump_if(!classes.has_any_bit(EXTENSION_CLASS), mismatch);
        code.jump_if(!number.is_any_of(EXTENSION_HEADERS), mismatch);
    });
}

/// Runs `body` if `address` is in the set that `select_set` takes from the packet's root.
pub(super) fn run_if_member(
    code: &mut Code,
    packet: Memory<Packet>,
    address: Memory<u128>,
    select_set: fn(&Root) -> &[Span; 2],
    body: impl FnOnce(&mut Code),
) {
    // The IPv6 attribute is half the size of a span, so this reads the span of the packet's family.
    const { assert!(2 * flooddrop_core::PacketHeader::IPV6 as usize == size_of::<Span>()) };
    let family_offset = (at!(packet.header.attributes) & flooddrop_core::PacketHeader::IPV6) * 2;
    let set = locate_in_arena::<Root>(code, RESULT, family_offset + at!(packet.root))
        .select_field(select_set);
    code.run_if(!at!(set[0].length).is_zero(), |code| {
        let [high, low] = split_address(address);
        let count = code.call(
            count_boundaries,
            arguments![high, low, at!(set[0].offset), at!(set[0].length)],
        );
        code.run_if(count.has_any_bit(1), body);
    });
}

/// Returns how many of the `length` ascending addresses at `offset` are at most the given one.
fn count_boundaries(
    code: &mut Code,
    high: Register,
    low: Register,
    offset: Register,
    length: Register,
) -> Expression {
    // Each step of the binary search is a call, whose result the verifier does not track.
    let count = code.declare_local::<u64>();
    for exponent in (0..(code.options.arena_bytes / size_of::<u128>()).ilog2()).rev() {
        let get_index = || count + ((1 << exponent) - 1);
        // Subtracting sets the top bit if the index is below `length`. A branch would fork the verifier's state.
        let is_inside = (get_index() - length) >> 63;
        code.set(RESULT, 0);
        code.run_if(!(length >> exponent).is_zero(), |code| {
            code.call(
                compare_boundary,
                arguments![high, low, get_index() * size_of::<u128>() + offset],
            );
        });
        code.set(count, ((is_inside & RESULT) << exponent) + count);
    }
    count.into()
}

fn compare_boundary(
    code: &mut Code,
    high: Register,
    low: Register,
    offset: Register,
) -> Expression {
    let boundary = locate_in_arena::<u128>(code, RESULT, offset);
    code.return_if(is_address_below([high, low], split_address(boundary)), 0);
    1.into()
}
