//! One node's access to the other nodes.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use bytes::Bytes;
use flooddrop_config::{
    Access, ConfigError, Credentials, NodeConfig, OlderGeneration, format_dns_name,
};
use flooddrop_core::{Endpoint, PeerIdentity, Role};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::Acceptor;
use rustls::{AlertDescription, Error as TlsError, ServerConfig};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use crate::counting_stream::CountingStream;
use crate::failure_log::FailureLog;
use crate::quic::{PathState, QuicEndpoint};
use crate::socket::{connect_tcp, raise_priority};
use crate::stalled_paths::StalledPaths;
use crate::tls::{
    KeyGenerations, TlsConfigs, build_api_server, get_certificate_identity, get_issued_public_key,
};
use crate::{Connection, Emulator, Listener, PeerCertificate};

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
    /// An agent's requests to the leader for a certificate and keys. It also accepts a certificate of
    /// a retired generation.
    Enrollment,
}

impl Service {
    pub(crate) const ALL: [Self; 6] = [
        Self::Log,
        Self::Raft,
        Self::Query,
        Self::Revocations,
        Self::Exchange,
        Self::Enrollment,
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
            Self::Enrollment => &[b"flooddrop-enrollment/1"],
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
    pub(crate) tls: Arc<ArcSwap<TlsConfigs>>,
    api_server: Arc<ServerConfig>,
    /// The intermediates that may have signed the certificate in a datagram.
    pub(crate) intermediates: Arc<ArcSwap<Vec<CertificateDer<'static>>>>,
    certificate_failure: Arc<Notify>,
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
        let (address, conditions) = (
            node.peer_address.ip(),
            node.emulation.conditions_file.clone(),
        );
        Self::from_identity(node.identity, address, conditions, credentials)
            .map_err(|error| ConfigError::new(&node.credentials_file, error))
    }

    /// Like [`Self::new`], for a host that has no configuration yet.
    pub fn from_identity(
        identity: PeerIdentity,
        source_address: IpAddr,
        conditions_file: Option<PathBuf>,
        credentials: &Credentials,
    ) -> io::Result<Self> {
        let tls = TlsConfigs::new(identity, credentials, &[]).map_err(io::Error::other)?;
        let tls = Arc::new(ArcSwap::from_pointee(tls));
        Ok(Self {
            identity,
            source_address,
            api_server: build_api_server(Arc::clone(&tls)).map_err(io::Error::other)?,
            tls,
            intermediates: Arc::default(),
            certificate_failure: Arc::default(),
            quic: Arc::default(),
            path_state: watch::Sender::default(),
            emulator: Emulator::new(identity, conditions_file),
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
    pub fn key_generations(&self) -> KeyGenerations {
        self.tls.load().key_generations.clone()
    }

    /// Returns the certificates of the accepted authorities, in DER.
    pub fn list_authorities(&self) -> Vec<Vec<u8>> {
        self.tls.load().authorities.clone()
    }

    /// Returns what `token` permits, if it is a shared API token or this host's own.
    pub fn get_token_access(&self, token: &str) -> Option<Access> {
        self.tls.load().token_hashes.get_access(token)
    }

    /// Uses `credentials` for every later handshake, datagram and API request. Once a generation is retired, each
    /// connection that was opened while it was accepted fails at its next frame.
    pub fn replace_credentials(
        &self,
        credentials: &Credentials,
        older_generations: &[OlderGeneration],
    ) -> io::Result<()> {
        let tls = TlsConfigs::new(self.identity, credentials, older_generations);
        (self.tls).store(tls.map_err(io::Error::other)?.into());
        Ok(())
    }

    /// Sets the certificates, in DER, of the intermediates that sign those of enrolled agents.
    pub fn set_intermediates(&self, certificates: &[Bytes]) {
        let certificates = certificates.iter().map(|der| der.to_vec().into());
        self.intermediates.store(Arc::new(certificates.collect()));
    }

    /// Completes once this node or a peer has refused the other's certificate, since the last call.
    pub async fn wait_for_certificate_failure(&self) {
        self.certificate_failure.notified().await;
    }

    pub(crate) fn check_certificate_failure(&self, error: &io::Error) {
        if let Some(
            TlsError::InvalidCertificate(_) | TlsError::AlertReceived(AlertDescription::UnknownCA),
        ) = error.get_ref().and_then(|cause| cause.downcast_ref())
        {
            self.certificate_failure.notify_one();
        }
    }

    pub(crate) fn get_oldest_generation(&self) -> u32 {
        self.tls.load().key_generations.get_oldest_generation()
    }

    /// Returns the link emulator, which the node also applies to its datagrams.
    pub fn emulator(&self) -> &Emulator {
        &self.emulator
    }

    /// Returns the TLS configuration for the HTTP API, which asks for no client certificate.
    pub fn get_api_tls_config(&self) -> Arc<ServerConfig> {
        Arc::clone(&self.api_server)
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
        let oldest_generation = self.get_oldest_generation();
        let connector = TlsConnector::from(self.tls.load().clients[service as usize].clone());
        let handshake = async {
            self.emulator.wait_for_handshake(endpoint.identity).await;
            let has_small_mtu = self.stalled_paths.contains_address(endpoint.address);
            let start_time = Instant::now();
            // The leader compares the source of a request for keys with the host's address.
            let is_checked = service == Service::Enrollment && endpoint.address.ip().is_loopback();
            let source = Some(self.source_address).filter(|it| is_checked || !it.is_loopback());
            let socket = connect_tcp(source, endpoint.address, has_small_mtu).await?;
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
                self.check_certificate_failure(error);
                let peer = format_args!("{} ({})", endpoint.identity, endpoint.address);
                self.failures
                    .log_failure("cannot connect to a peer", peer, error);
            })?;
        Ok(Connection::from_tls(
            self,
            endpoint.identity,
            service,
            oldest_generation,
            stream.into(),
        ))
    }

    pub(crate) async fn accept_socket(&self, socket: TcpStream) -> io::Result<Connection> {
        let oldest_generation = self.get_oldest_generation();
        let handshake = async {
            let start = LazyConfigAcceptor::new(Acceptor::default(), CountingStream::from(socket));
            let start = start.await?;
            let (server, retired_generation) = self.tls.load().select_server(&start.client_hello());
            Ok((start.into_stream(server).await?, retired_generation))
        };
        let (stream, retired_generation) = timeout(HANDSHAKE_TIMEOUT, handshake)
            .await?
            .map_err(explain_version_mismatch)?;
        let session = stream.get_ref().1;
        let protocol = session.alpn_protocol().unwrap_or_default();
        let (peer, service) = authorize_peer(session.peer_certificates(), protocol)?;
        // What a replica sends on such a connection are its votes and acknowledgements.
        if service == Service::Raft {
            raise_priority(&stream.get_ref().0.socket)?;
        }
        let certificate = (service == Service::Enrollment).then(|| PeerCertificate {
            retired_generation,
            issued_public_key: session.peer_certificates().and_then(get_issued_public_key),
            source_address: (stream.get_ref().0.socket.peer_addr().ok()).map(|it| it.ip()),
        });
        Ok(Connection {
            peer_certificate: certificate.map(Box::new),
            ..Connection::from_tls(self, peer, service, oldest_generation, stream.into())
        })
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
            !matches!(service, Service::Raft | Service::Revocations) || peer.role == Role::Replica
        })
        .ok_or_else(|| io::Error::other(format!("{peer} asked for no service that it may use")))?;
    Ok((peer, service))
}
