//! One node's access to the other nodes.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use flooddrop_config::{ConfigError, Credentials, NodeConfig, format_dns_name};
use flooddrop_core::{Endpoint, PeerIdentity, Role};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{AlertDescription, Error as TlsError, ServerConfig};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::counting_stream::CountingStream;
use crate::failure_log::FailureLog;
use crate::quic::{PathState, QuicEndpoint};
use crate::socket::{connect_tcp, raise_priority};
use crate::stalled_paths::StalledPaths;
use crate::tls::{KeyGenerations, TlsConfigs, get_certificate_identity};
use crate::{Connection, Emulator, Listener};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// While QUIC is preferred, TCP starts this much later, unless the peer left the last handshake
/// unanswered. It reaches a peer of an earlier release, or one behind a firewall that passes no UDP.
const TCP_FALLBACK_DELAY: Duration = Duration::from_millis(500);

/// The protocol that a connection carries, negotiated by ALPN together with its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// The rule log's stream and requests.
    Log,
    /// Consensus. Only a replica's credential can open it.
    Raft,
    /// Status queries.
    Query,
    /// An agent's log position, revoked servers, named tokens and log time, as one JSON frame, for a
    /// replica that recovers. The agent then answers one query for its renewed rules.
    Revocations,
    /// The exchange of suspected floods between sites.
    Exchange,
}

impl Service {
    pub(crate) const ALL: [Self; 5] = [
        Self::Log,
        Self::Raft,
        Self::Query,
        Self::Revocations,
        Self::Exchange,
    ];

    /// Returns the service's ALPN names, the latest first.
    pub(crate) const fn alpn_names(self) -> &'static [&'static [u8]] {
        match self {
            Self::Log => &[b"flooddrop-log/1"],
            // Version N says that the replica supports feature level N.
            Self::Raft => &[b"flooddrop-raft/4", b"flooddrop-raft/3"],
            Self::Query => &[b"flooddrop-query/1"],
            // Version 3 says that the agent supports feature level 4.
            Self::Revocations => &[b"flooddrop-revocations/3", b"flooddrop-revocations/2"],
            Self::Exchange => &[b"flooddrop-exchange/1"],
        }
    }
}

/// Replaces the error of a handshake that found no common ALPN name with its cause and remedy.
fn explain_version_mismatch(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(
            TlsError::NoApplicationProtocol
            | TlsError::AlertReceived(AlertDescription::NoApplicationProtocol),
        ) => io::Error::new(
            io::ErrorKind::Unsupported,
            "the peer has no wire version in common with this release; only adjacent releases run side by side, so upgrade 0.1.0 and 0.2.0 to 0.3.0 and run `flooddrop upgrade finish` first",
        ),
        _ => error,
    }
}

/// Opens and accepts connections under one node's credentials. Clones share their state.
#[derive(Clone)]
pub struct Network {
    identity: PeerIdentity,
    source_address: IpAddr,
    pub(crate) tls: Arc<TlsConfigs>,
    /// Set once the node listens on a UDP socket.
    pub(crate) quic: Arc<OnceLock<QuicEndpoint>>,
    pub(crate) path_state: watch::Sender<PathState>,
    emulator: Emulator,
    refused_count: Arc<AtomicU64>,
    stalled_paths: Arc<StalledPaths>,
    pub(crate) failures: Arc<FailureLog>,
}

impl Network {
    /// Checks `credentials` against the identity of `node`, and prepares TLS.
    pub fn new(node: &NodeConfig, credentials: &Credentials) -> Result<Self, ConfigError> {
        let tls = TlsConfigs::new(node.identity, credentials)
            .map_err(|error| ConfigError::new(&node.credentials_file, error))?;
        Ok(Self {
            identity: node.identity,
            source_address: node.peer_address.ip(),
            tls: Arc::new(tls),
            quic: Arc::default(),
            path_state: watch::Sender::default(),
            emulator: Emulator::new(node.identity, node.emulation.conditions_file.clone()),
            refused_count: Arc::default(),
            stalled_paths: Arc::default(),
            failures: Arc::default(),
        })
    }

    /// Returns the node's identity.
    pub fn identity(&self) -> PeerIdentity {
        self.identity
    }

    /// Returns which of the fleet's keys the node uses and accepts.
    pub fn key_generations(&self) -> &KeyGenerations {
        &self.tls.key_generations
    }

    /// Returns the link emulator, which the node also applies to its datagrams.
    pub fn emulator(&self) -> &Emulator {
        &self.emulator
    }

    /// Returns the TLS configuration for the HTTP API, which asks for no client certificate.
    pub fn get_api_tls_config(&self) -> Arc<ServerConfig> {
        self.tls.api_server.clone()
    }

    /// Returns the number of connections refused for a failed handshake or an oversized frame.
    pub fn get_refused_count(&self) -> u64 {
        self.refused_count.load(Ordering::Relaxed)
    }

    pub(crate) fn count_refusal(&self) {
        self.refused_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Listens at `address`. Must be called inside a Tokio runtime.
    pub fn listen(&self, address: SocketAddr) -> io::Result<Listener> {
        Listener::bind(self.clone(), address, Handle::current())
    }

    /// Chooses the transport of the Log service.
    pub fn set_path_state(&self, state: PathState) {
        (self.path_state).send_if_modified(|current| std::mem::replace(current, state) != state);
    }

    pub(crate) fn get_quic_endpoint(&self) -> Option<&QuicEndpoint> {
        self.quic.get()
    }

    /// Connects to `endpoint`, which must prove its identity within 10 s.
    pub async fn connect(&self, endpoint: Endpoint, service: Service) -> io::Result<Connection> {
        let prefers_quic = service == Service::Log && *self.path_state.borrow() != PathState::Clear;
        let Some(quic) = self.get_quic_endpoint().filter(|_| prefers_quic) else {
            return self.connect_tls(endpoint, service, false).await;
        };
        let is_tcp_delayed = !quic.is_unanswered(endpoint);
        let over_quic = Box::pin(quic.connect(self, endpoint));
        let over_tcp = async {
            if is_tcp_delayed {
                sleep(TCP_FALLBACK_DELAY).await;
            }
            Box::pin(self.connect_tls(endpoint, service, false)).await
        };
        tokio::select! {
            Ok(connection) = over_quic => Ok(connection),
            result = over_tcp => result,
        }
    }

    /// Connects over TCP, for short messages that go first when they leave this host.
    pub async fn connect_with_priority(
        &self,
        endpoint: Endpoint,
        service: Service,
    ) -> io::Result<Connection> {
        self.connect_tls(endpoint, service, true).await
    }

    async fn connect_tls(
        &self,
        endpoint: Endpoint,
        service: Service,
        has_priority: bool,
    ) -> io::Result<Connection> {
        let name =
            ServerName::try_from(format_dns_name(endpoint.identity)).map_err(io::Error::other)?;
        let connector = TlsConnector::from(self.tls.clients[service as usize].clone());
        let handshake = async {
            self.emulator.wait_for_handshake(endpoint.identity).await;
            let has_small_mtu = self.stalled_paths.contains_address(endpoint.address);
            let start_time = Instant::now();
            let socket = connect_tcp(self.source_address, endpoint.address, has_small_mtu).await?;
            if service == Service::Log {
                // An orderly close would go on retransmitting an abandoned proposal.
                socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
            }
            if has_priority {
                raise_priority(&socket)?;
            }
            let handshake = connector.connect(name, CountingStream::from(socket));
            (self.stalled_paths.monitor_handshake(
                endpoint.address,
                start_time.elapsed(),
                handshake,
            ))
            .await
        };
        let stream = timeout(HANDSHAKE_TIMEOUT, Box::pin(handshake))
            .await
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .map_err(explain_version_mismatch)
            .inspect_err(|error| {
                let peer = format_args!("{} ({})", endpoint.identity, endpoint.address);
                self.failures
                    .log_failure("cannot connect to a peer", peer, error);
            })?;
        Ok(Connection::from_tls(
            self,
            endpoint.identity,
            service,
            stream.into(),
        ))
    }

    pub(crate) async fn accept_socket(&self, socket: TcpStream) -> io::Result<Connection> {
        let acceptor = TlsAcceptor::from(self.tls.peer_server.clone());
        let socket = CountingStream::from(socket);
        let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket))
            .await?
            .map_err(explain_version_mismatch)?;
        let session = stream.get_ref().1;
        let protocol = session.alpn_protocol().unwrap_or_default();
        let (peer, service) = authorize_peer(session.peer_certificates(), protocol)?;
        // What a replica sends on such a connection are its votes and acknowledgements.
        if service == Service::Raft {
            raise_priority(&stream.get_ref().0.socket)?;
        }
        Ok(Connection::from_tls(self, peer, service, stream.into()))
    }

    /// Sends the `result` of a handshake with `address` to `sender`, or reports its failure.
    pub(crate) async fn deliver_connection(
        &self,
        result: io::Result<Connection>,
        address: SocketAddr,
        sender: &mpsc::Sender<Connection>,
    ) {
        match result {
            Ok(connection) => drop(sender.send(connection).await),
            Err(error) => {
                self.count_refusal();
                (self.failures).log_failure("refused a peer connection", address, &error);
            }
        }
    }
}

/// Returns the node that the verified `chain` names, and the service of the ALPN name `protocol`.
pub(crate) fn authorize_peer(
    chain: Option<&[CertificateDer]>,
    protocol: &[u8],
) -> io::Result<(PeerIdentity, Service)> {
    let peer = chain
        .and_then(|chain| get_certificate_identity(chain.first()?))
        .ok_or_else(|| io::Error::other("the peer's certificate names no node"))?;
    let service = Service::ALL
        .into_iter()
        .find(|service| service.alpn_names().contains(&protocol))
        .filter(|service| {
            matches!(service, Service::Log | Service::Query | Service::Exchange)
                || peer.role == Role::Replica
        })
        .ok_or_else(|| io::Error::other(format!("{peer} asked for no service that it may use")))?;
    Ok((peer, service))
}
