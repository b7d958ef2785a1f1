//! A UDP socket that can be read without asking the runtime whether it is readable.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The kernel limits this to `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const MAX_DATAGRAM_BYTES: usize = 65_536;
/// A busy socket must leave time for the timers and the other sockets.
const MAX_DATAGRAMS_PER_READ: usize = 1024;

/// Registers `descriptor` with the current runtime, for reading only. With interest in writing, each
/// datagram that is sent would end a wait.
#[expect(
    deprecated,
    reason = "the replacement is unsafe, and `OwnedFd` meets its contract"
)]
pub(super) fn register_reader(descriptor: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    AsyncFd::with_interest(descriptor, Interest::READABLE)
}

/// Tokio's own socket trusts its cached readiness, so after a stall it would let a timer run before
/// the datagrams that arrived in time.
pub(super) struct DatagramSocket {
    socket: UdpSocket,
    /// The same socket, used only to wait.
    registration: AsyncFd<OwnedFd>,
    buffer: Box<[u8]>,
    has_backlog: bool,
}

impl DatagramSocket {
    pub(super) fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        rustix::net::sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        Ok(Self {
            registration: register_reader(socket.try_clone()?.into())?,
            socket,
            buffer: vec![0; MAX_DATAGRAM_BYTES].into(),
            has_backlog: false,
        })
    }

    /// Waits for a datagram. The caller must then call [`Self::read_datagrams`]. Cancel-safe.
    pub(super) async fn wait_until_readable(&self) {
        if self.has_backlog {
            tokio::task::yield_now().await;
        } else if let Ok(mut readiness) = self.registration.readable().await {
            // The next datagram sets the readiness again.
            readiness.clear_ready();
        } else {
            std::future::pending::<()>().await;
        }
    }

    /// Passes each waiting datagram and its source to `handle_datagram`.
    pub(super) fn read_datagrams(&mut self, mut handle_datagram: impl FnMut(&[u8], SocketAddr)) {
        for _ in 0..MAX_DATAGRAMS_PER_READ {
            match self.socket.recv_from(&mut self.buffer) {
                Ok((length, source)) => handle_datagram(&self.buffer[..length], source),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.has_backlog = false;
                    return;
                }
                Err(error) => tracing::debug!(%error, "cannot receive a datagram"),
            }
        }
        self.has_backlog = true;
    }

    /// Returns a non-blocking handle that sends from this socket's address.
    pub(super) fn clone_sender(&self) -> io::Result<UdpSocket> {
        self.socket.try_clone()
    }
}
