//! Looks a packet's source up in an address set, as `flooddrop_core::source_set::SearchTree` does.

use flooddrop_core::PacketHeader;
use flooddrop_core::source_set::{MAX_TREE_DEPTH, NODE_KEY_COUNT, V4Node, V6Node};

use super::search::is_address_below;
use super::{Code, Packet, get_address_prefix, locate_in_arena, split_address};
use crate::assembler::{Expression, Memory, Operand, RESULT, Register, SPARE, at};
use crate::deferred::source_sets::TreeRecord;
use crate::layout::Root;

/// A node takes two steps, each of which selects one of four parts. Its three loads run in parallel.
const PART_COUNT: usize = NODE_KEY_COUNT.isqrt();

/// Returns whether the source of `packet` is in the set with `number`, or ends the function with 0.
pub(super) fn test_source_set(
    code: &mut Code,
    packet: Memory<Packet>,
    number: Register,
    [keys, index]: [Register; 2],
) -> Expression {
    let root = locate_in_arena::<Root>(code, RESULT, at!(packet.root));
    code.return_if(!number.is_below(at!(root.source_sets.length)), 0);
    let family_index =
        (at!(packet.header.attributes) & PacketHeader::IPV6) >> PacketHeader::IPV6.ilog2();
    let offset =
        (family_index + number + number) * size_of::<TreeRecord>() + at!(root.source_sets.offset);
    let tree = locate_in_arena::<TreeRecord>(code, number, offset);
    code.return_if(at!(tree.depth).is_zero(), 0);
    let (source, registers) = (at!(packet.header.src_addr), [keys, index]);
    code.run_block(|code, done| {
        code.run_if(packet.is_ipv6(), |code| {
            code.set(SPARE, split_address(source)[0] >> 1);
            descend_tree(
                code,
                tree,
                registers,
                size_of::<u64>(),
                |code, node: Memory<V6Node>, index| {
                    count_ipv6_key(code, [at!(node.high[index]), at!(node.low[index])], source);
                },
            );
            code.jump(done);
        });
        code.set(SPARE, get_address_prefix(source));
        descend_tree(
            code,
            tree,
            registers,
            size_of::<u32>(),
            |code, node: Memory<V4Node>, index| {
                code.add(RESULT, (at!(node.0[index]) - SPARE) >> 63);
            },
        );
    });
    (index ^ at!(tree.has_lowest_address)) & 1
}

/// Sets `index` to that of the last key below the source. `count_key` increments [`RESULT`] if the key
/// at an index is below it. No branch depends on the result, which the processor could not predict.
fn descend_tree<Node: Copy>(
    code: &mut Code,
    tree: Memory<TreeRecord>,
    [keys, index]: [Register; 2],
    key_bytes: usize,
    count_key: impl Fn(&mut Code, Memory<Node>, usize),
) {
    code.set(index, 0);
    code.run_block(|code, done| {
        for level in 0..MAX_TREE_DEPTH {
            let offset = (index << size_of::<Node>().ilog2()) + at!(tree.levels[level]);
            let node = locate_in_arena::<Node>(code, keys, offset);
            for part_length in [PART_COUNT, 1] {
                code.set(RESULT, 0);
                (1..PART_COUNT).for_each(|part| count_key(code, node, part * part_length));
                code.set(index, (index << PART_COUNT.ilog2()) + RESULT);
                if part_length > 1 {
                    code.add(keys, RESULT << (part_length * key_bytes).ilog2());
                }
            }
            code.jump_if(at!(tree.depth).equals(level + 1), done);
        }
    });
}

/// [`SPARE`] has the first 63 bits of `source`. Few keys share those, and the sign of the difference
/// orders all others.
fn count_ipv6_key(code: &mut Code, [high, low]: [Memory<u64>; 2], source: Memory<u128>) {
    code.run_with_fallback(
        |code, is_close| {
            code.jump_if((high >> 1).equals(SPARE), is_close);
            code.add(RESULT, ((high >> 1) - SPARE) >> 63);
        },
        |code| {
            let is_lower = is_address_below([high, low], split_address(source));
            code.run_if(is_lower, |code| code.add(RESULT, 1));
        },
    );
}
