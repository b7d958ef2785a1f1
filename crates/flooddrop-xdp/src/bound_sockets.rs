//! Finds the services that are bound to a network device.
//!
//! The filter looks a socket up on its own interface, and so misses one that is bound to a bridge or
//! a VLAN above it.

use std::io;
use std::mem::offset_of;
use std::sync::atomic::Ordering::Relaxed;

use flooddrop_core::protocol;

use crate::closed_ports::locate_port_record;
use crate::layout::{PortRecord, TICK_SHIFT, convert_to_ticks};
use crate::shared_memory::SharedMemory;
use crate::socket_list::{SocketList, TCP_CLOSE, TCP_LISTEN};

/// TCP and UDP, each with the socket state of a service.
const SERVICE_STATES: [(u8, u32); 2] = [(protocol::TCP, TCP_LISTEN), (protocol::UDP, TCP_CLOSE)];
const LOOPBACK_INDEX: u32 = 1;
/// Covers a restart of the agent.
const LISTENING_TICKS: u64 = convert_to_ticks(60_000);

/// Marks the port of each such service as listening in `connections`.
pub(crate) fn mark_bound_ports(
    sockets: &mut SocketList,
    connections: &SharedMemory,
    now_ns: u64,
) -> io::Result<()> {
    let end = u32::try_from((now_ns >> TICK_SHIFT) + LISTENING_TICKS).unwrap_or(u32::MAX);
    let [tcp_result, udp_result] = [0, 1].map(|index| {
        let (number, state) = SERVICE_STATES[index];
        sockets.list_sockets(number, 1 << state, |socket| {
            if socket.interface_index > LOOPBACK_INDEX {
                let offset = locate_port_record(index, socket.local_port)
                    + offset_of!(PortRecord, listening_until);
                connections.mapping.get_words(offset)[0].fetch_max(end, Relaxed);
            }
        })
    });
    tcp_result.and(udp_result)
}
