//! The programs of `fast_path::handshake_recorder`. Every TCP connection starts with a SYN or a
//! SYN-ACK from the host, so they add only the flows of those to the summary.

use flooddrop_core::tcp_flags;

use super::egress::TC_ACT_UNSPEC;
use super::flow_summary::record_syn;
use super::parse::{end_packet_with_frame, parse_frame, parse_inner_packet};
use super::{Code, Context, Packet};
use crate::assembler::{Expression, Memory, Operand, arguments, at};

/// For an interface that carries Ethernet frames.
pub(super) fn flooddrop_syns(code: &mut Code, context: Context) -> Expression {
    let (packet, registers) = (code.declare_local::<Packet>(), code.allocate_registers());
    code.run_block(|code, not_ip| {
        parse_frame(code, context, packet, registers, not_ip, |_| {});
        record_sent_syn(code, packet);
    });
    TC_ACT_UNSPEC.into()
}

/// For an interface without a link header.
pub(super) fn flooddrop_ip_syns(code: &mut Code, context: Context) -> Expression {
    let packet = code.declare_local::<Packet>();
    end_packet_with_frame(code, context, packet);
    let is_ip = code.call(parse_inner_packet, arguments![context, packet]);
    code.run_if(!is_ip.is_zero(), |code| record_sent_syn(code, packet));
    TC_ACT_UNSPEC.into()
}

fn record_sent_syn(code: &mut Code, packet: Memory<Packet>) {
    let is_syn = at!(packet.header.tcp_flags).has_any_bit(tcp_flags::SYN);
    code.run_rarely_if(is_syn, |code| {
        packet.reverse_direction(code);
        code.call(record_syn, arguments![packet]);
    });
}
