//! Lists the host's sockets. The structures are those of `sock_diag(7)`, as 32-bit words.

use std::io;
use std::net::IpAddr;
use std::os::fd::OwnedFd;

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

use crate::layout::convert_to_u32;

/// Socket states of `linux/bpf.h`. An unconnected UDP socket is in the first.
pub(crate) const TCP_CLOSE: u32 = 7;
pub(crate) const TCP_LISTEN: u32 = 10;
pub(crate) const TCP_NEW_SYN_RECV: u32 = 12;

const SOCK_DIAG_BY_FAMILY: u32 = 20;
/// The kernel puts at most 32 kB in one datagram.
const BUFFER_WORDS: usize = 8192;

pub(crate) struct Socket {
    /// The local address, and the remote one. Those of an IPv6 socket with an IPv4 peer are IPv4 addresses.
    pub(crate) addresses: [IpAddr; 2],
    pub(crate) local_port: u16,
    pub(crate) remote_port: u16,
    /// The device that the socket is bound to, or zero.
    pub(crate) interface_index: u32,
}

pub(crate) struct SocketList(OwnedFd);

impl SocketList {
    /// Covers the calling thread's network namespace.
    pub(crate) fn open() -> io::Result<Self> {
        Ok(Self(rustix::net::socket_with(
            AddressFamily::NETLINK,
            SocketType::RAW,
            SocketFlags::CLOEXEC,
            Some(netlink::SOCK_DIAG),
        )?))
    }

    /// Calls `visit` for each socket of `protocol` whose state is a bit of `states`. It fails if the
    /// kernel lacks the protocol's module.
    pub(crate) fn list_sockets(
        &mut self,
        protocol: u8,
        states: u32,
        mut visit: impl FnMut(Socket),
    ) -> io::Result<()> {
        for family in [AddressFamily::INET, AddressFamily::INET6] {
            let mut request = [0_u32; 18];
            request[0] = convert_to_u32(size_of_val(&request));
            request[1] = (libc::NLM_F_REQUEST | libc::NLM_F_DUMP).cast_unsigned() << 16
                | SOCK_DIAG_BY_FAMILY;
            request[4] = u32::from(protocol) << 8 | u32::from(family.as_raw());
            request[5] = states;
            rustix::net::send(&self.0, bytemuck::bytes_of(&request), SendFlags::empty())?;
            self.read_replies(family, &mut visit)?;
        }
        Ok(())
    }

    fn read_replies(
        &self,
        family: AddressFamily,
        visit: &mut impl FnMut(Socket),
    ) -> io::Result<()> {
        let mut buffer = vec![0_u32; BUFFER_WORDS];
        loop {
            let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut buffer);
            let (byte_count, _) = rustix::net::recv(&self.0, bytes, RecvFlags::DONTWAIT)?;
            let mut words = &buffer[..byte_count / 4];
            while let [length, message_type, _, _, status, ..] = *words {
                // Both the end of the list and an error start with a negated error number.
                if message_type & 0xffff != SOCK_DIAG_BY_FAMILY {
                    return match status.cast_signed() {
                        0.. => Ok(()),
                        number => Err(io::Error::from_raw_os_error(-number)),
                    };
                }
                let decode_address = |words: &[u32]| {
                    if family == AddressFamily::INET {
                        IpAddr::from(words[0].to_ne_bytes())
                    } else {
                        let octets: [u8; 16] =
                            bytemuck::pod_read_unaligned(bytemuck::cast_slice(words));
                        IpAddr::from(octets).to_canonical()
                    }
                };
                let [local_port, remote_port] =
                    bytemuck::cast::<_, [u16; 2]>(words[5]).map(u16::from_be);
                visit(Socket {
                    addresses: [&words[6..10], &words[10..14]].map(decode_address),
                    local_port,
                    remote_port,
                    interface_index: words[14],
                });
                words = words.get(length.div_ceil(4) as usize..).unwrap_or_default();
            }
        }
    }
}
