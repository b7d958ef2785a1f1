//! The path of a received packet: classify, enforce, count and sample.

use std::mem::offset_of;

use flooddrop_core::{Connection, tcp_flags};
use flooddrop_filter::export::{
    ALLOW_RANK, BURST_TICKS, CHALLENGE_RANK, DROP_RANK, OBSERVED_OFFSET, OBSERVED_RANK,
    PARTIAL_DROP_RANK, RATE_LIMIT_RANK, RESETTABLE_ACK, SOURCE_LIMIT_RANK, TICKS_PER_NANOSECOND,
    TICKS_PER_SECOND, VACANT_RANK,
};

use super::accounting::account_packet;
use super::challenge::{challenge_syn, record_reset};
use super::connection::{UdpFlowState, match_unconnected_segment, resolve_states};
use super::parse::{parse_frame, read_split_payload};
use super::prefilter::search_fast_path;
use super::probe::probe_closed_port;
use super::repeats::{accrue_budget, locate_balance, pass_if_repeated};
use super::search::{improve_match, run_if_member, search_allowlist, search_index};
use super::shedding::shed_excess;
use super::source_limit::admit_source;
use super::tap::tap_packet;
use super::tunnel::{decapsulate_packet, may_be_gre_or_vxlan};
use super::tunnel_fragments::{is_datagram_dropped, record_first_fragment};
use super::{
    Code, Context, Packet, XDP_DROP, XDP_PASS, locate_in_arena, locate_statistics, read_time_ns,
    update_statistics,
};
use crate::assembler::{
    Condition, Expression, Helper, Label, Memory, Operand, RESULT, Register, arguments, at,
};
use crate::layout::{
    ArenaHeader, Budget, FILTER_PROGRAM, LONG_LIVED_BIT, MapIndex, NEXT_PROGRAM, OPENING_BIT, Root,
    RowRecord, Statistics,
};

/// Continues in the program at `index` of the program array, if there is one.
fn try_tail_call(code: &mut Code, context: Context, index: u32) {
    code.call_helper(
        Helper::TailCall,
        arguments![context, MapIndex::Programs, index],
    );
}

/// The entry program.
pub(super) fn flooddrop(code: &mut Code, context: Context) -> Expression {
    try_tail_call(code, context, FILTER_PROGRAM);
    try_tail_call(code, context, NEXT_PROGRAM);
    XDP_PASS.into()
}

/// The filter program. Its common paths have no call, because the mitigations for speculative
/// execution make each return cost as much as a hundred instructions.
pub(super) fn flooddrop_rules(code: &mut Code, context: Context) -> Expression {
    let (packet, registers) = (code.declare_local::<Packet>(), code.allocate_registers());
    let [first, second, _] = registers;
    code.run_block(|code, is_passed| {
        parse_frame(code, context, packet, [first, second], is_passed, |code| {
            read_split_payload(code, context, packet);
        });
        let processor = code.call_helper(Helper::GetSmpProcessorId, &[]);
        code.set(at!(packet.processor), processor);
        let (header, version) = (locate_header(code, RESULT), first);
        code.set(version, at!(header.version) & !1);
        code.set(at!(packet.version), version);
        code.set(
            second,
            at!(header.roots[0]).load_from((version & 2) * 2 + RESULT),
        );
        code.set(at!(packet.root), second);
        let root = locate_in_arena::<Root>(code, second, second);
        let [source, target] = [
            root.cast_at::<u64>(offset_of!(Root, hot_list)),
            packet.cast_at(offset_of!(Packet, hot_list)),
        ];
        code.set(target, source);
        code.run_block(|code, done| {
            code.run_rarely_if(!at!(packet.has_tunnel_sources).is_zero(), |code| {
                open_tunnel(code, context, packet, is_passed);
            });
            classify_packet(code, context, packet, registers, done);
        });
        let header = locate_header(code, RESULT);
        code.run_rarely_if(is_version_stale(header, packet), |code| {
            try_tail_call(code, context, FILTER_PROGRAM);
            code.jump(is_passed);
        });
        handle_packet(code, context, packet, registers, is_passed);
        code.run_rarely_if(!at!(packet.datagram_hash).is_zero(), |code| {
            code.call(record_first_fragment, arguments![packet]);
        });
        code.return_if(!at!(packet.action).equals(XDP_PASS), at!(packet.action));
    });
    try_tail_call(code, context, NEXT_PROGRAM);
    XDP_PASS.into()
}

/// After a stall across two batches of changes, the rules that were read may have been overwritten.
pub(super) fn is_version_stale(header: Memory<ArenaHeader>, packet: Memory<Packet>) -> Condition {
    (at!(header.version) - at!(packet.version))
        .truncate()
        .is_above(2)
}

pub(super) fn locate_header(code: &mut Code, register: Register) -> Memory<ArenaHeader> {
    code.set(register, Expression::MapValue(MapIndex::Arena as u8));
    register.dereference()
}

/// Replaces a packet from a tunnel source with its inner packet, unless it is GRE or VXLAN and
/// allowlisted. For a later fragment of a tunnel, it ends the program with a drop, or jumps to `is_passed`.
fn open_tunnel(code: &mut Code, context: Context, packet: Memory<Packet>, is_passed: Label) {
    run_if_member(
        code,
        packet,
        at!(packet.header.src_addr),
        |root| &root.tunnel_sources,
        |code| {
            code.run_block(|code, done| {
                code.run_if(may_be_gre_or_vxlan(packet), |code| {
                    let is_allowlisted = search_allowlist(code, packet);
                    code.jump_if(is_allowlisted, done);
                });
                let is_later_fragment = code.call(decapsulate_packet, arguments![context, packet]);
                code.jump_if(is_later_fragment.is_zero(), done);
                let is_dropped = code.call(is_datagram_dropped, arguments![packet]);
                code.return_if(!is_dropped.is_zero(), XDP_DROP);
                code.jump(is_passed);
            });
        },
    );
}

/// Sets the packet's `rank`, `slot` and `generation` for the deciding rule, and applies the mode.
fn classify_packet(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    registers: [Register; 3],
    done: Label,
) {
    let (destination, rank) = (at!(packet.header.dst_addr), at!(packet.rank));
    let [scratch, value, counter] = registers;
    code.set(rank, VACANT_RANK);
    code.run_with_fallback(
        |code, is_incomplete| {
            search_fast_path(code, context, packet, registers, done, is_incomplete);
        },
        |code| {
            improve_match(code, context, packet);
            code.jump_if(at!(packet.search.rank).equals(VACANT_RANK), done);
        },
    );
    let row = locate_in_arena::<RowRecord>(code, scratch, at!(packet.search.row));
    code.run_if(!at!(row.excluded_states).is_zero(), |code| {
        code.run_with_fallback(
            |code, needs_lookup| match_unconnected_segment(code, packet, row, value, needs_lookup),
            |code| {
                apply_states(code, context, packet, scratch);
                code.jump_if(at!(packet.search.rank).equals(VACANT_RANK), done);
                locate_in_arena::<RowRecord>(code, scratch, at!(packet.search.row));
            },
        );
    });
    code.run_rarely_if(
        at!(packet.search.rank).is_above(PARTIAL_DROP_RANK),
        |code| {
            apply_source_limits(code, context, packet, [scratch, counter], done);
        },
    );
    code.set(rank, at!(packet.search.rank));
    code.set(at!(packet.slot), at!(row.slot));
    code.set(at!(packet.generation), at!(row.generation));
    code.jump_if(
        rank.equals(ALLOW_RANK).or(rank.is_above(CHALLENGE_RANK)),
        done,
    );
    code.run_rarely_if(!at!(packet.has_observed_destinations).is_zero(), |code| {
        run_if_member(
            code,
            packet,
            destination,
            |root| &root.observed_destinations,
            |code| {
                code.set(rank, OBSERVED_RANK);
                code.jump(done);
            },
        );
    });
    code.jump_if(rank.is_below(RATE_LIMIT_RANK).or(!packet.is_syn()), done);
    // The headers of a reply over MPLS, PPPoE or a tunnel are not known.
    code.jump_if(at!(packet.link_bytes).is_zero(), done);
    // A rate limit hides any challenge rule from the first search, and both apply.
    code.run_rarely_if(!rank.equals(CHALLENGE_RANK), |code| {
        find_next_rule(code, context, packet, CHALLENGE_RANK, scratch, done);
        code.jump_if(!at!(packet.search.rank).equals(CHALLENGE_RANK), done);
    });
    code.set(at!(packet.is_challenged), 1);
}

/// Finds the best rule from `min_rank` on, and points `scratch` to it, or jumps to `has_no_match`.
fn find_next_rule(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    min_rank: impl Operand,
    scratch: Register,
    has_no_match: Label,
) {
    let locate_row = |code: &mut Code| {
        code.jump_if(at!(packet.search.rank).equals(VACANT_RANK), has_no_match);
        locate_in_arena::<RowRecord>(code, scratch, at!(packet.search.row))
    };
    search_index(code, context, packet, min_rank);
    let row = locate_row(code);
    code.run_if(
        (!at!(row.excluded_states).is_zero()).and(at!(packet.states).is_zero()),
        |code| {
            code.set(at!(packet.has_no_rival), 0);
            apply_states(code, context, packet, scratch);
            locate_row(code);
        },
    );
}

/// If the best match is a limit per source, makes it a drop rule for a packet that exceeds the limit,
/// and replaces it with the next match for any other packet. That may be an observed limit per source.
fn apply_source_limits(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    [scratch, counter]: [Register; 2],
    has_no_match: Label,
) {
    let rank = at!(packet.search.rank);
    let get_mode_offset = || (rank >> OBSERVED_RANK.ilog2()) * OBSERVED_OFFSET;
    code.run_block(|code, done| {
        code.repeat(counter, 2, |code, _| {
            let pps = RESULT;
            code.set(pps, rank - get_mode_offset() - SOURCE_LIMIT_RANK);
            code.jump_if(!pps.is_below(RATE_LIMIT_RANK - SOURCE_LIMIT_RANK), done);
            let is_admitted = code.call(admit_source, arguments![packet, pps]);
            code.run_if(is_admitted.is_zero(), |code| {
                code.set(rank, get_mode_offset() + DROP_RANK);
                code.jump(done);
            });
            let min_rank = get_mode_offset() + RATE_LIMIT_RANK;
            find_next_rule(code, context, packet, min_rank, scratch, has_no_match);
        });
    });
}

/// Looks up the connection for the best match, which is at the address in `scratch` and has a
/// condition on it. If that spares the packet, it searches again.
fn apply_states(code: &mut Code, context: Context, packet: Memory<Packet>, scratch: Register) {
    code.run_block(|code, done| {
        let search_row = |code: &mut Code| {
            search_index(code, context, packet, at!(packet.search.min_rank));
            code.jump_if(at!(packet.search.rank).equals(VACANT_RANK), done);
            locate_in_arena::<RowRecord>(code, scratch, at!(packet.search.row));
        };
        let row = scratch.dereference::<RowRecord>();
        resolve_states(code, context, packet);
        let is_excluded = at!(row.excluded_states).has_any_bit(at!(packet.states));
        code.run_if(is_excluded, |code| {
            code.set(at!(packet.search.rank), VACANT_RANK);
            code.jump_if(!at!(packet.has_no_rival).is_zero(), done);
            search_row(code);
        });
        // Sparing a flow from an allowlist entry would expose it to the other rules.
        code.jump_if(at!(packet.search.rank).equals(ALLOW_RANK), done);
        // A row that always spares the flow can precede one that does so only within the budget.
        // A second `spare_long_lived_flow` would exceed the stack limit of Linux 6.1.
        let is_spared = at!(row.excluded_states).has_any_bit(LONG_LIVED_BIT);
        code.run_if(is_long_lived(packet).and(is_spared), |code| {
            code.set(at!(packet.states), at!(packet.states) | LONG_LIVED_BIT);
            search_row(code);
        });
        code.run_block(|code, is_probe| {
            probe_closed_port(code, packet, row, is_probe);
            spare_long_lived_flow(code, packet, scratch, done);
        });
        search_row(code);
    });
}

/// Returns whether the packet belongs to a long-lived UDP flow whose port is not `closed`.
fn is_long_lived(packet: Memory<Packet>) -> Condition {
    at!(packet.udp_flow_state)
        .equals(UdpFlowState::LongLived as u8)
        .and(packet.is_udp())
        .and(!at!(packet.states).has_any_bit(1_u8 << Connection::Closed as u8))
}

/// Changes the states of a packet of a long-lived UDP flow so that the row at the address in
/// `scratch` spares it, or else jumps to `is_refused`.
///
/// The flows of a flood that grows slowly are long-lived too, so an automatic rule spares them
/// only within a budget. The detector has already weighed the flows that are busy enough to be sampled.
fn spare_long_lived_flow(
    code: &mut Code,
    packet: Memory<Packet>,
    scratch: Register,
    is_refused: Label,
) {
    let established = 1 << Connection::Established as u8;
    let (row, states) = (scratch.dereference::<RowRecord>(), at!(packet.states));
    let excludes_state = |state: u8| at!(row.excluded_states).has_any_bit(state);
    code.jump_if(
        !packet.is_udp().and(excludes_state(established)),
        is_refused,
    );
    // An observed rule counts what it would drop.
    let (rank, is_restricted) = (RESULT, at!(packet.is_flow_restricted));
    code.set(rank, at!(row.rank));
    code.set_if(
        !rank.is_below(OBSERVED_RANK),
        rank,
        rank - (OBSERVED_RANK - DROP_RANK),
    );
    code.set_if(
        rank.is_above(DROP_RANK).and(rank.is_below(CHALLENGE_RANK)),
        is_restricted,
        1,
    );
    code.jump_if(excludes_state(LONG_LIVED_BIT), is_refused);
    update_statistics(code, packet, |code, statistics| {
        code.set(scratch, statistics.get_address());
        accrue_budget(code, Budget::LongLivedFlow, scratch.dereference());
    });
    let balance = locate_balance(code, Budget::LongLivedFlow, scratch);
    code.jump_if(
        (!is_long_lived(packet)).or(balance.is_signed_below(1)),
        is_refused,
    );
    code.add_atomically(balance, -1);
    code.set(states, states & OPENING_BIT | established);
}

/// Sets the action of a classified packet, which it also counts and may sample.
fn handle_packet(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    [rank, action, address]: [Register; 3],
    is_passed: Label,
) {
    let statistics = locate_statistics(code, packet, address, is_passed);
    code.set(rank, at!(packet.rank));
    code.set(action, XDP_PASS);
    code.run_rarely_if(
        at!(packet.header.tcp_flags).has_any_bit(tcp_flags::RST),
        |code| {
            code.call(record_reset, arguments![packet]);
        },
    );
    let is_enforced = !rank.is_above(CHALLENGE_RANK).or(rank.equals(ALLOW_RANK));
    code.run_if(is_enforced, |code| {
        enforce_rule(code, context, packet, statistics, [rank, action]);
    });
    if code.options.has_admission_control {
        shed_excess(code, context, packet, statistics, [rank, action]);
    }
    code.set(at!(packet.action), action);
    tap_packet(code, context, packet, action);
    account_packet(code, context, packet, statistics, rank);
}

/// Sets `action` for an enforced rule. After the end of the lease, it makes `rank` observed instead.
fn enforce_rule(
    code: &mut Code,
    context: Context,
    packet: Memory<Packet>,
    statistics: Memory<Statistics>,
    [rank, action]: [Register; 2],
) {
    code.run_block(|code, done| {
        let now_ns = read_time_ns(code, action);
        let header = locate_header(code, action);
        code.set(at!(packet.time_ns), now_ns);
        code.run_rarely_if(now_ns.is_above(at!(header.lease_end_ns)), |code| {
            code.set(rank, OBSERVED_RANK);
            code.set(action, XDP_PASS);
            code.jump(done);
        });
        code.set(action, XDP_DROP);
        code.jump_if(rank.equals(DROP_RANK), done);
        code.run_if(rank.equals(PARTIAL_DROP_RANK), |code| {
            code.jump_if(!packet.has_tcp_flags(RESETTABLE_ACK), done);
            // The rule has a condition on the connection, so the flow has been hashed.
            code.run_with_fallback(
                |code, is_passed| {
                    pass_if_repeated(
                        code,
                        packet,
                        statistics,
                        Budget::ConnectionlessAck,
                        action,
                        is_passed,
                    );
                    code.set(action, XDP_DROP);
                },
                |code| code.set(action, XDP_PASS),
            );
            code.jump(done);
        });
        code.set(action, XDP_PASS);
        code.run_if(!at!(packet.is_challenged).is_zero(), |code| {
            challenge_syn(code, context, packet, statistics, [action, rank]);
            code.set(rank, at!(packet.rank));
        });
        code.jump_if(
            rank.equals(CHALLENGE_RANK).or(!action.equals(XDP_PASS)),
            done,
        );
        code.call(
            limit_rate,
            arguments![at!(packet.slot), rank - RATE_LIMIT_RANK],
        );
        code.set(action, RESULT);
    });
}

/// Returns the action under a limit of `pps`, by the generic cell rate algorithm. All processors
/// share the limiter, and a refusal does not write it.
fn limit_rate(code: &mut Code, slot: Register, pps: Register) -> Expression {
    let [address] = code.allocate_registers();
    code.return_if(pps.is_zero(), XDP_DROP);
    let now = read_time_ns(code, address);
    let header = locate_header(code, address);
    code.add(
        address,
        (slot * 8 + at!(header.limiters)) & (code.options.arena_bytes - 8),
    );
    let next_admission = address.dereference::<u64>();
    code.set(now, now * TICKS_PER_NANOSECOND);
    code.return_if(!next_admission.is_below(now + BURST_TICKS), XDP_DROP);
    code.set_if(next_admission.is_below(now), next_admission, now);
    code.add_atomically(
        next_admission,
        Expression::from(TICKS_PER_SECOND.saturating_mul(code.options.packet_weight.into())) / pps,
    );
    XDP_PASS.into()
}
