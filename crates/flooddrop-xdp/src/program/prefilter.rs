//! Reads the tables of `fast_path::prefilter` and `fast_path::hot_rules`.

use flooddrop_filter::export::VACANT_RANK;

use super::search::test_row;
use super::{Code, Context, Packet, locate_in_arena};
use crate::assembler::{Expression, Label, Memory, Operand, RESULT, Register, at};
use crate::fast_path::hot_rules::{HotList, HotRecord, MAX_HOT_RULE_COUNT, RIVAL_WINDOWS};
use crate::fast_path::prefilter::{
    DESTINATION_TABLES, FLAGS_OFFSET, LAST_TABLES, PORT_TABLES, PROTOCOL_TABLE, SOURCE_GROUPS,
    SOURCE_TABLES, Table,
};
use crate::fast_path::window::{HeaderField, Window};
use crate::layout::MapIndex;

/// Returns the value of `window` in the packet's header.
fn load_window(packet: Memory<Packet>, window: Window) -> Expression {
    let header = at!(packet.header);
    let offset = match window.field {
        HeaderField::Destination => at!(header.dst_addr).get_offset_in(header),
        HeaderField::Source => at!(header.src_addr).get_offset_in(header),
        HeaderField::SourcePort => at!(header.src_port).get_offset_in(header),
        HeaderField::DestinationPort => at!(header.dst_port).get_offset_in(header),
        HeaderField::Length => at!(header.length).get_offset_in(header),
        HeaderField::Protocol => at!(header.protocol).get_offset_in(header),
        HeaderField::Ttl => at!(header.ttl).get_offset_in(header),
    };
    let start = 8 * offset + window.shift as usize;
    match window.bit_count {
        8 if start.is_multiple_of(8) => header.cast_at::<u8>(start / 8).into(),
        16 if start.is_multiple_of(16) => header.cast_at::<u16>(start / 8).into(),
        _ => header.cast_at::<u64>(start / 64 * 8) >> (start % 64) & (window.get_value_count() - 1),
    }
}

/// Reads the prefilter, whose address is in [`RESULT`].
fn read_byte(index: Expression, offset: usize) -> Expression {
    (index + offset + RESULT).load_integer::<u8>()
}

fn intersect_tables(code: &mut Code, packet: Memory<Packet>, groups: Register, tables: &[Table]) {
    for &(window, offset) in tables {
        code.set(
            groups,
            groups & read_byte(load_window(packet, window), offset),
        );
    }
}

/// Sets `groups` to the groups of rules that can match the packet, or jumps to `has_no_match`.
fn select_groups(code: &mut Code, packet: Memory<Packet>, groups: Register, has_no_match: Label) {
    code.set(RESULT, Expression::MapValue(MapIndex::Prefilter as u8));
    code.set(
        groups,
        read_byte(at!(packet.header.tcp_flags).into(), FLAGS_OFFSET),
    );
    intersect_tables(code, packet, groups, &[PROTOCOL_TABLE]);
    // A server has few addresses, so only the tables after this test can miss the cache.
    let intersect_addresses = |code: &mut Code, family: usize| {
        intersect_tables(code, packet, groups, &DESTINATION_TABLES[family]);
        code.jump_if(groups.is_zero(), has_no_match);
        intersect_tables(code, packet, groups, &[SOURCE_TABLES[family]]);
    };
    code.run_block(|code, done| {
        code.run_rarely_if(packet.is_ipv6(), |code| {
            intersect_addresses(code, 1);
            code.jump(done);
        });
        intersect_addresses(code, 0);
    });
    intersect_tables(code, packet, groups, &PORT_TABLES);
    code.jump_if(groups.is_zero(), has_no_match);
}

/// Finds the packet's best match among the hot rules. It jumps to `has_no_match` if no rule at all
/// matches, and to `is_incomplete` if the tables of the index can have a better match.
pub(super) fn search_fast_path(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    [groups, cursor, counter]: [Register; 3],
    has_no_match: Label,
    is_incomplete: Label,
) {
    let search = at!(packet.search);
    select_groups(code, packet, groups, has_no_match);
    code.set(at!(search.rank), VACANT_RANK);
    let record = locate_in_arena::<HotRecord>(code, cursor, at!(packet.hot_list));
    let scan_list = |code: &mut Code, is_cold: Label| {
        code.run_block(|code, is_matched| {
            code.repeat(counter, MAX_HOT_RULE_COUNT, |code, _| {
                code.run_block(|code, mismatch| {
                    code.jump_if(!at!(record.group).has_any_bit(groups), mismatch);
                    test_row(code, packet, at!(record.row), Some(context), mismatch);
                    code.jump(is_matched);
                });
                code.jump_if(at!(record.group).is_zero(), is_cold);
                code.add(cursor, size_of::<HotRecord>());
            });
            code.jump(is_cold);
        });
    };
    code.run_with_fallback(scan_list, |code| {
        code.set(RESULT, Expression::MapValue(MapIndex::Prefilter as u8));
        intersect_tables(code, packet, groups, &LAST_TABLES);
        code.jump_if(groups.is_zero(), has_no_match);
        code.jump(is_incomplete);
    });
    let rivals = groups;
    code.set(
        rivals,
        (groups | !i32::from(SOURCE_GROUPS)) & at!(record.rivals),
    );
    code.run_rarely_if(rivals.is_above(SOURCE_GROUPS), |code| {
        let list = locate_in_arena::<HotList>(code, RESULT, at!(packet.hot_list));
        for (index, window) in RIVAL_WINDOWS.into_iter().enumerate() {
            let address = (load_window(packet, window) << 2) + RESULT;
            code.set(
                rivals,
                rivals & at!(list.rival_tables[index][0]).load_from(address),
            );
        }
    });
    code.set(at!(packet.has_no_rival), (rivals - 1) >> 63);
    code.jump_if(
        rivals.has_any_bit(at!(record.outranking_rivals)),
        is_incomplete,
    );
}
