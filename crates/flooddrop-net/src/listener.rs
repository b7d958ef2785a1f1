//! Accepts authenticated connections.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::Role;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinHandle, JoinSet};

use crate::quic::QuicEndpoint;
use crate::{Connection, Network, QuicInput, bind_tcp};

/// Past this, the oldest handshake is abandoned, so idle sockets cannot exclude real peers.
const MAX_PENDING_HANDSHAKES: usize = 2048;
/// After an outage, 300 sites of 60 servers open about 5,500 connections to each replica at once.
const MAX_PENDING_REPLICA_HANDSHAKES: usize = 8192;
/// The pause after a failed `accept`, which usually means that file descriptors ran out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The copies of many peers' datagrams arrive together. The kernel limits this to `net.core.rmem_max`.
const UDP_BUFFER_BYTES: usize = 4 << 20;

/// A peer port. Handshakes run concurrently in the background. Dropping it closes the port.
pub struct Listener {
    connections: mpsc::Receiver<Connection>,
    local_address: SocketAddr,
    accepting_task: JoinHandle<()>,
    network: Network,
    connection_sender: mpsc::Sender<Connection>,
    /// Dropping them ends them.
    quic_tasks: JoinSet<()>,
    udp_socket: Option<Arc<UdpSocket>>,
}

impl Listener {
    /// Listens at `address`. The current runtime polls the sockets; `handshake_runtime` does the
    /// handshakes' arithmetic.
    pub fn bind(
        network: Network,
        address: SocketAddr,
        handshake_runtime: Handle,
    ) -> io::Result<Self> {
        let listener = bind_tcp(address)?;
        let local_address = listener.local_addr()?;
        let (sender, connections) = mpsc::channel(64);
        let (own_network, connection_sender) = (network.clone(), sender.clone());
        let accepting_task = tokio::spawn(async move {
            tokio::select! {
                () = accept_connections(&network, &listener, &sender, &handshake_runtime) => {}
                () = sender.closed() => {}
            }
        });
        Ok(Self {
            connections,
            local_address,
            accepting_task,
            network: own_network,
            connection_sender,
            quic_tasks: JoinSet::new(),
            udp_socket: None,
        })
    }

    /// Also accepts and opens connections over QUIC, on the non-blocking `socket`. Its reader must
    /// offer each datagram to the result. Must be called inside a Tokio runtime.
    pub fn share_udp_socket(&mut self, socket: UdpSocket) -> io::Result<QuicInput> {
        let (endpoint, input) = self.accept_quic(socket)?;
        self.network.quic.get_or_init(|| endpoint);
        Ok(input)
    }

    /// Also accepts connections over QUIC, on the UDP port with the listener's number. Must be called
    /// inside a Tokio runtime.
    pub fn bind_udp_socket(&mut self) -> io::Result<()> {
        let socket = UdpSocket::bind(self.local_address)?;
        socket.set_nonblocking(true)?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(UDP_BUFFER_BYTES)?;
        let (_, input) = self.accept_quic(socket.try_clone()?)?;
        let socket = tokio::net::UdpSocket::from_std(socket)?;
        self.quic_tasks.spawn(async move {
            let mut buffer = vec![0; usize::from(u16::MAX)];
            loop {
                if let Ok((length, source)) = socket.recv_from(&mut buffer).await {
                    input.offer_datagram(&buffer[..length], source);
                }
            }
        });
        Ok(())
    }

    fn accept_quic(&mut self, socket: UdpSocket) -> io::Result<(QuicEndpoint, QuicInput)> {
        let socket = self.udp_socket.insert(socket.into());
        let (endpoint, input) = QuicEndpoint::new(&self.network.tls.load(), socket)?;
        let (network, sender) = (self.network.clone(), self.connection_sender.clone());
        (self.quic_tasks).spawn(endpoint.clone().accept_connections(network, sender));
        Ok((endpoint, input))
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Closes the port, and returns once it can be bound again.
    pub async fn close(mut self) {
        self.quic_tasks.shutdown().await;
        drop(self.connections);
        // A task that panicked or was cancelled has released the port too.
        drop(self.accepting_task.await);
    }

    /// Returns the next authenticated connection. Cancel-safe.
    pub async fn accept(&mut self) -> Connection {
        match self.connections.recv().await {
            Some(connection) => connection,
            // The accepting task ends early only when the runtime shuts down.
            None => std::future::pending().await,
        }
    }
}

async fn accept_connections(
    network: &Network,
    listener: &TcpListener,
    sender: &mpsc::Sender<Connection>,
    handshake_runtime: &Handle,
) {
    let max_pending_count = match network.identity().role {
        Role::Agent => MAX_PENDING_HANDSHAKES,
        Role::Replica => MAX_PENDING_REPLICA_HANDSHAKES,
    };
    let mut handshakes = VecDeque::<AbortHandle>::new();
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                network
                    .failures
                    .log_failure("cannot accept a peer connection", "unknown", &error);
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        handshakes.retain(|handshake| !handshake.is_finished());
        if handshakes.len() >= max_pending_count
            && let Some(oldest) = handshakes.pop_front()
        {
            oldest.abort();
            network.count_refusal();
        }
        let (network, sender) = (network.clone(), sender.clone());
        let handshake = handshake_runtime.spawn(async move {
            let result = network.accept_socket(socket).await;
            network.deliver_connection(result, address, &sender).await;
        });
        handshakes.push_back(handshake.abort_handle());
    }
}
