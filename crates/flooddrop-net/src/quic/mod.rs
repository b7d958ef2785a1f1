//! Connections of the Log service over QUIC, for a site whose receive queues are saturated.
//!
//! TCP sends a segment once per timeout and doubles that, so at 85% loss a connection stalls for
//! minutes, and a new one never opens. QUIC's datagrams can be repeated, and it discards the
//! duplicates. The certificates and frames are those of TCP.

mod socket;

use std::collections::BTreeMap;
use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_config::format_dns_name;
use flooddrop_core::Endpoint;
use parking_lot::Mutex;
use quinn::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use quinn::{ClientConfig, EndpointConfig, Incoming, ServerConfig, TokioRuntime, TransportConfig};
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

pub use self::socket::QuicInput;
use self::socket::RepeatingSocket;
use crate::connection::Session;
use crate::network::{HANDSHAKE_TIMEOUT, authorize_peer};
use crate::tls::TlsConfigs;
use crate::{Connection, Network, Service, Transport};

/// The time to a handshake's first retransmission is three times this. Copies make that rare.
const INITIAL_RTT: Duration = Duration::from_millis(50);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(3);
const IDLE_TIMEOUT_MS: u32 = 10_000;
/// The log client dials a closed link again within 200 ms, if it still needs it.
const PREPARED_LIFETIME: Duration = Duration::from_secs(1);
/// With its copies, this much in flight is 4 MB per round trip.
const WINDOW_BYTES: u32 = 128 << 10;
/// Further handshakes are ignored. It is what a replica allows for TCP.
const MAX_CONNECTION_COUNT: usize = 8192;
/// Packets that wait for their handshake to be accepted.
const MAX_INCOMING_BYTES: u64 = 4 << 20;

/// How the saturation of its site affects an agent's connections to the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PathState {
    /// Connections use TCP. Those that this node opened over QUIC are closed.
    #[default]
    Clear,
    /// Another server of the site is saturated, so new connections try QUIC first.
    PeerSaturated,
    /// The same for this server. Each connection that it opened over TCP is closed once that peer
    /// has answered over QUIC.
    Saturated,
    /// The same, and its site knows. Entering this state also closes the connections that peers
    /// opened over TCP, since they now try QUIC first.
    Announced,
}

impl PathState {
    pub(crate) const fn is_saturated(self) -> bool {
        matches!(self, Self::Saturated | Self::Announced)
    }
}

/// What this node knows of a peer's QUIC. A peer without an entry has answered, or was never dialed.
enum PeerState {
    /// The last handshake has not completed, as behind a firewall or with an earlier release.
    Unanswered,
    /// This connection waits to replace one over TCP.
    Prepared(Box<Connection>),
}

fn build_transport_config() -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config
        .initial_rtt(INITIAL_RTT)
        .keep_alive_interval(Some(KEEP_ALIVE_INTERVAL))
        .max_idle_timeout(Some(quinn::VarInt::from(IDLE_TIMEOUT_MS).into()))
        .mtu_discovery_config(None)
        .datagram_receive_buffer_size(None)
        .max_concurrent_bidi_streams(1_u8.into())
        .max_concurrent_uni_streams(0_u8.into())
        .stream_receive_window(WINDOW_BYTES.into())
        .send_window(WINDOW_BYTES.into());
    config.into()
}

fn build_server_config(tls: &TlsConfigs) -> io::Result<ServerConfig> {
    let crypto = QuicServerConfig::try_from(Arc::clone(&tls.peer_server));
    let mut server = ServerConfig::with_crypto(Arc::new(crypto.map_err(io::Error::other)?));
    server
        .transport_config(build_transport_config())
        .incoming_buffer_size_total(MAX_INCOMING_BYTES)
        .max_incoming(MAX_CONNECTION_COUNT)
        .migration(false);
    Ok(server)
}

fn build_client_config(tls: &TlsConfigs) -> io::Result<ClientConfig> {
    let crypto = QuicClientConfig::try_from(Arc::clone(&tls.quic_client));
    let mut client = ClientConfig::new(Arc::new(crypto.map_err(io::Error::other)?));
    client.transport_config(build_transport_config());
    Ok(client)
}

/// Opens and accepts connections on one UDP socket.
#[derive(Clone)]
pub(crate) struct QuicEndpoint {
    endpoint: quinn::Endpoint,
    socket: Arc<RepeatingSocket>,
    peers: Arc<Mutex<BTreeMap<Endpoint, PeerState>>>,
}

impl QuicEndpoint {
    /// Sends on `socket`, and receives what the returned input is offered.
    pub(crate) fn new(tls: &TlsConfigs, socket: &Arc<UdpSocket>) -> io::Result<(Self, QuicInput)> {
        let (socket, input) = RepeatingSocket::new(Arc::downgrade(socket));
        let mut config = EndpointConfig::default();
        // That bit tells QUIC from site datagrams.
        config.grease_quic_bit(false);
        let runtime = Arc::new(TokioRuntime);
        let endpoint = quinn::Endpoint::new_with_abstract_socket(
            config,
            Some(build_server_config(tls)?),
            socket.clone(),
            runtime,
        )?;
        let quic = Self {
            endpoint,
            socket,
            peers: Arc::default(),
        };
        Ok((quic, input))
    }

    /// Returns whether the last handshake with `peer` has not completed.
    pub(crate) fn is_unanswered(&self, peer: Endpoint) -> bool {
        matches!(self.peers.lock().get(&peer), Some(PeerState::Unanswered))
    }

    /// Returns once `peer` has answered. The next [`Self::connect`] takes that connection.
    pub(crate) async fn prepare_connection(&self, network: &Network, peer: Endpoint) {
        let connection = loop {
            match self.connect(network, peer).await {
                Ok(connection) => break connection.into(),
                Err(_) => sleep(KEEP_ALIVE_INTERVAL).await,
            }
        };
        (self.peers.lock()).insert(peer, PeerState::Prepared(connection));
        let peers = Arc::clone(&self.peers);
        tokio::spawn(async move {
            sleep(PREPARED_LIFETIME).await;
            let mut peers = peers.lock();
            if let Some(PeerState::Prepared(_)) = peers.get(&peer) {
                peers.remove(&peer);
            }
        });
    }

    pub(crate) async fn connect(
        &self,
        network: &Network,
        peer: Endpoint,
    ) -> io::Result<Connection> {
        let previous = self.peers.lock().insert(peer, PeerState::Unanswered);
        let connection = match previous {
            Some(PeerState::Prepared(connection)) => *connection,
            _ => self.open_connection(network, peer).await?,
        };
        self.peers.lock().remove(&peer);
        Ok(connection)
    }

    async fn open_connection(&self, network: &Network, peer: Endpoint) -> io::Result<Connection> {
        network.emulator().wait_for_handshake(peer.identity).await;
        self.socket.add_peer(peer.address);
        let oldest_generation = network.get_oldest_generation();
        let config = build_client_config(&network.tls.load())?;
        let connecting =
            self.endpoint
                .connect_with(config, peer.address, &format_dns_name(peer.identity));
        let connection = connecting.map_err(io::Error::other)?.await?;
        let (mut sender, receiver) = connection.open_bi().await?;
        // The peer learns of a stream from its first byte.
        sender.write_u8(0).await?;
        let session = Session {
            peer: peer.identity,
            service: Service::Log,
            protocol: get_protocol(&connection),
            transport: Transport::Quic,
            is_inbound: false,
            oldest_generation,
        };
        Ok(Connection::from_stream(
            network,
            session,
            tokio::io::join(receiver, sender),
        ))
    }

    /// Sends each authenticated connection to `sender`.
    pub(crate) async fn accept_connections(
        self,
        network: Network,
        sender: mpsc::Sender<Connection>,
    ) {
        while let Some(incoming) = self.endpoint.accept().await {
            if self.endpoint.open_connections() >= MAX_CONNECTION_COUNT {
                incoming.ignore();
            } else if incoming.remote_address_validated() {
                let (address, network, sender) =
                    (incoming.remote_address(), network.clone(), sender.clone());
                self.socket.add_peer(address);
                tokio::spawn(async move {
                    let result =
                        timeout(HANDSHAKE_TIMEOUT, accept_stream(&network, incoming)).await;
                    let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
                    network.deliver_connection(result, address, &sender).await;
                });
            } else {
                // Copies of the handshake would flood a spoofed address.
                drop(incoming.retry());
            }
        }
    }
}

fn get_protocol(connection: &quinn::Connection) -> Vec<u8> {
    let data = connection
        .handshake_data()
        .and_then(|data| data.downcast::<HandshakeData>().ok());
    data.and_then(|data| data.protocol).unwrap_or_default()
}

async fn accept_stream(network: &Network, incoming: Incoming) -> io::Result<Connection> {
    let oldest_generation = network.get_oldest_generation();
    let config = build_server_config(&network.tls.load())?;
    let connection = incoming.accept_with(config.into())?.await?;
    let chain =
        (connection.peer_identity()).and_then(|chain| chain.downcast::<Vec<CertificateDer>>().ok());
    let protocol = get_protocol(&connection);
    let (peer, service) = authorize_peer(chain.as_ref().map(|chain| &chain[..]), &protocol)?;
    if service != Service::Log {
        return Err(io::Error::other(format!(
            "{peer} asked for {service:?} over QUIC"
        )));
    }
    let (sender, mut receiver) = connection.accept_bi().await?;
    receiver.read_u8().await?;
    let session = Session {
        peer,
        service,
        protocol,
        transport: Transport::Quic,
        is_inbound: true,
        oldest_generation,
    };
    Ok(Connection::from_stream(
        network,
        session,
        tokio::io::join(receiver, sender),
    ))
}
