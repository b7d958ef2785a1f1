//! Finds the services that are bound to a network device.
//!
//! The filter looks a socket up on its own interface, and so misses one that is bound to a bridge or
//! a VLAN above it. The structures are those of `sock_diag(7)`, as 32-bit words.

use std::io;
use std::mem::offset_of;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::Relaxed;

use flooddrop_core::protocol;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

use crate::closed_ports::locate_port_record;
use crate::layout::{PortRecord, TICK_SHIFT, convert_to_ticks, convert_to_u32};
use crate::shared_memory::SharedMemory;

const SOCK_DIAG_BY_FAMILY: u32 = 20;
/// TCP and UDP, each with the socket state of a service: `TCP_LISTEN` and `TCP_CLOSE`.
const SERVICE_STATES: [(u8, u32); 2] = [(protocol::TCP, 10), (protocol::UDP, 7)];
const LOOPBACK_INDEX: u32 = 1;
/// Covers a restart of the agent.
const LISTENING_TICKS: u64 = convert_to_ticks(60_000);

pub(crate) struct BoundSockets(OwnedFd);

impl BoundSockets {
    /// Covers the calling thread's network namespace.
    pub(crate) fn open() -> io::Result<Self> {
        Ok(Self(rustix::net::socket_with(
            AddressFamily::NETLINK,
            SocketType::RAW,
            SocketFlags::CLOEXEC,
            Some(netlink::SOCK_DIAG),
        )?))
    }

    /// Marks the port of each such service as listening in `connections`.
    pub(crate) fn mark_ports(&mut self, connections: &SharedMemory, now_ns: u64) -> io::Result<()> {
        let end = u32::try_from((now_ns >> TICK_SHIFT) + LISTENING_TICKS).unwrap_or(u32::MAX);
        for (index, service) in SERVICE_STATES.into_iter().enumerate() {
            for family in [AddressFamily::INET, AddressFamily::INET6] {
                for port in self.list_ports(family, service)? {
                    let offset =
                        locate_port_record(index, port) + offset_of!(PortRecord, listening_until);
                    connections.mapping.get_words(offset)[0].fetch_max(end, Relaxed);
                }
            }
        }
        Ok(())
    }

    fn list_ports(
        &mut self,
        family: AddressFamily,
        (number, state): (u8, u32),
    ) -> io::Result<Vec<u16>> {
        let mut request = [0_u32; 18];
        request[0] = convert_to_u32(size_of_val(&request));
        request[1] =
            (libc::NLM_F_REQUEST | libc::NLM_F_DUMP).cast_unsigned() << 16 | SOCK_DIAG_BY_FAMILY;
        request[4] = u32::from(number) << 8 | u32::from(family.as_raw());
        request[5] = 1 << state;
        rustix::net::send(&self.0, bytemuck::bytes_of(&request), SendFlags::empty())?;
        let (mut buffer, mut ports) = (vec![0_u32; 8192], Vec::new());
        loop {
            let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut buffer);
            let (byte_count, _) = rustix::net::recv(&self.0, bytes, RecvFlags::DONTWAIT)?;
            let mut words = &buffer[..byte_count / 4];
            while let [length, message_type, ..] = *words {
                // The end of the list, or an error because the kernel lacks the protocol's module.
                if message_type & 0xffff != SOCK_DIAG_BY_FAMILY {
                    return Ok(ports);
                }
                let ([high, low, ..], interface_index) = (words[5].to_ne_bytes(), words[14]);
                if interface_index > LOOPBACK_INDEX {
                    ports.push(u16::from_be_bytes([high, low]));
                }
                words = words.get(length.div_ceil(4) as usize..).unwrap_or_default();
            }
        }
    }
}
