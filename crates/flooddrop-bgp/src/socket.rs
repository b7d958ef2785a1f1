//! The TCP socket of a session, and the Linux options that no library wraps.

#![allow(unsafe_code, reason = "TCP_MD5SIG and SIOCOUTQ have no safe wrapper")]

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use socket2::{Domain, SockAddr, SockAddrStorage, Socket, Type};
use tokio::net::{TcpSocket, TcpStream};

use crate::{Md5Key, PeerConfig};

/// DSCP CS6, which routers queue as network control (RFC 4594, section 3.2).
const NETWORK_CONTROL_TRAFFIC_CLASS: u32 = 0xc0;
/// `TC_PRIO_INTERACTIVE`, the highest queueing priority that needs no capability.
const QUEUE_PRIORITY: u32 = 6;
/// A router that checks the TTL (RFC 5082) expects this one.
const MAX_TTL: u32 = 255;

/// Linux's `struct tcp_md5sig`.
#[repr(C)]
struct TcpMd5Signature {
    address: SockAddrStorage,
    flags: u8,
    prefix_length: u8,
    key_length: u16,
    interface_index: libc::c_int,
    key: [u8; Md5Key::MAX_BYTES],
}

fn set_md5_key(socket: &Socket, router: SocketAddr, key: &Md5Key) -> io::Result<()> {
    let key = key.as_bytes();
    let mut option = TcpMd5Signature {
        address: SockAddr::from(router).as_storage(),
        flags: 0,
        prefix_length: 0,
        key_length: key.len().try_into().map_err(io::Error::other)?,
        interface_index: 0,
        key: [0; Md5Key::MAX_BYTES],
    };
    option.key[..key.len()].copy_from_slice(key);
    let option_length = size_of_val(&option).try_into().map_err(io::Error::other)?;
    // SAFETY: `option` is valid for the `option_length` bytes that the call reads.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_MD5SIG,
            (&raw const option).cast(),
            option_length,
        )
    };
    if result == 0 {
        Ok(())
    } else {
        Err(io::Error::last_os_error())
    }
}

/// Returns how many of the written bytes the peer's TCP has not acknowledged.
pub(crate) fn count_unacknowledged_bytes(stream: &TcpStream) -> io::Result<usize> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: `SIOCOUTQ`, which equals `TIOCOUTQ`, writes one `int` to the valid pointer.
    if unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) } != 0 {
        return Err(io::Error::last_os_error());
    }
    byte_count.try_into().map_err(io::Error::other)
}

fn add_context(context: String) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{context}: {error}"))
}

pub(crate) async fn connect_to_router(peer: &PeerConfig) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(peer.address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    // On a congested link, exponential backoff would let a few losses outlast the hold time.
    socket.set_tcp_thin_linear_timeouts(true)?;
    if peer.address.is_ipv4() {
        socket.set_tos_v4(NETWORK_CONTROL_TRAFFIC_CLASS)?;
        socket.set_ttl_v4(MAX_TTL)?;
    } else {
        socket.set_tclass_v6(NETWORK_CONTROL_TRAFFIC_CLASS)?;
        socket.set_unicast_hops_v6(MAX_TTL)?;
    }
    // After the type of service, which also sets the priority.
    socket.set_priority(QUEUE_PRIORITY)?;
    if let Some(key) = &peer.md5_key {
        set_md5_key(&socket, peer.address, key)
            .map_err(add_context("cannot set the TCP-MD5 key".into()))?;
    }
    if let Some(address) = peer.source_address {
        socket
            .bind(&SocketAddr::new(address, 0).into())
            .map_err(add_context(format!(
                "cannot bind the source address {address}"
            )))?;
    }
    TcpSocket::from_std_stream(socket.into())
        .connect(peer.address)
        .await
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use socket2::SockRef;

    use super::*;

    #[tokio::test]
    async fn connects_from_the_source_address_as_network_control() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut peer = PeerConfig::new(listener.local_addr().unwrap(), 65_000);
        peer.source_address = Some([127, 0, 0, 9].into());
        let stream = connect_to_router(&peer).await.unwrap();
        assert_eq!(Some(listener.accept().unwrap().1.ip()), peer.source_address);
        let socket = SockRef::from(&stream);
        let options = [socket.tos_v4(), socket.priority(), socket.ttl_v4()];
        assert_eq!(options.map(Result::unwrap), [0xc0, 6, 255]);
    }
}
