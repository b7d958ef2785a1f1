//! TCP sockets with the options that every connection needs.

use std::io;
use std::net::{IpAddr, SocketAddr};

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

const ACCEPT_BACKLOG: u32 = 4096;
/// Keeps packets within 1,280 bytes, IPv6's minimum MTU. A tunnel that silently drops larger ones
/// passes heartbeats but no data, so no timeout would detect it. TCP announces the value, so it also
/// limits what the peer sends.
const MAX_SEGMENT_BYTES: u32 = 1280 - 40 - 20;
/// Keeps packets within the 576 bytes that every IPv4 host accepts.
const SMALL_SEGMENT_BYTES: u32 = 576 - 20 - 20;

/// `TC_PRIO_INTERACTIVE`, the highest that needs no capability.
const HIGH_PRIORITY: u32 = 6;

/// Lets the packets of `socket` overtake others in this host's queueing discipline. It sets no DSCP,
/// because networks on the way may drop or police a class that they have not agreed to.
pub(crate) fn raise_priority(socket: &TcpStream) -> io::Result<()> {
    SockRef::from(socket).set_priority(HIGH_PRIORITY)
}

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4(),
        SocketAddr::V6(_) => TcpSocket::new_v6(),
    }?;
    SockRef::from(&socket).set_tcp_mss(MAX_SEGMENT_BYTES)?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// Binds a TCP listener that a restarted process can bind again at once. Accepted sockets inherit
/// its options.
pub fn bind_tcp(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    // This ends a connection whose peer closed it during a partition.
    socket.set_keepalive(true)?;
    socket
        .bind(address)
        .and_then(|()| socket.listen(ACCEPT_BACKLOG))
        .map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
        })
}

/// Connects from `source`, since the control allowlist covers no other address of this host.
pub(crate) async fn connect_tcp(
    source: Option<IpAddr>,
    address: SocketAddr,
    has_small_mtu: bool,
) -> io::Result<TcpStream> {
    let socket = create_socket(address)?;
    if has_small_mtu && address.is_ipv4() {
        SockRef::from(&socket).set_tcp_mss(SMALL_SEGMENT_BYTES)?;
    }
    if let Some(source) = source {
        // This fails for another address family, or for a command that runs on another host. The
        // kernel then chooses the source.
        drop(socket.bind((source, 0).into()));
    }
    socket.connect(address).await
}
