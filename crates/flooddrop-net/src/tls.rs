//! TLS 1.3 configurations built from a node's credentials.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_config::{Credentials, parse_dns_name};
use flooddrop_core::PeerIdentity;
use rustls::client::Resumption;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::Signer;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SignatureScheme};
use serde::Serialize;

use crate::Service;

/// Which of the fleet's keys a node has. A new fleet has generation 1, and each rotation adds 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct KeyGenerations {
    /// The generation that the node uses.
    pub key_generation: u32,
    /// The generations that the node accepts: two during a rotation.
    pub accepted_key_generations: Vec<u32>,
}

impl KeyGenerations {
    /// Reads the number that ends each authority's name. The authority in use is the first.
    fn from_authorities(authorities: &RootCertStore) -> Self {
        let numbers = authorities.roots.iter().filter_map(|authority| {
            String::from_utf8_lossy(&authority.subject)
                .rsplit(' ')
                .next()?
                .parse()
                .ok()
        });
        let mut accepted_key_generations: Vec<u32> = numbers.collect();
        let key_generation = accepted_key_generations.first().copied().unwrap_or(0);
        accepted_key_generations.sort_unstable();
        Self {
            key_generation,
            accepted_key_generations,
        }
    }
}

/// The time at which certificates are verified. They never expire, so the system clock could only
/// refuse a valid one: release 0.1.0 dated them from 1975, and a clock that was reset reads 1970.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1 << 31)))
    }
}

pub(crate) struct TlsConfigs {
    pub(crate) key_generations: KeyGenerations,
    /// Indexed by [`Service`].
    pub(crate) clients: [Arc<ClientConfig>; Service::ALL.len()],
    /// For the Log service. QUIC pads its own handshake.
    pub(crate) quic_client: Arc<ClientConfig>,
    pub(crate) peer_server: Arc<ServerConfig>,
    pub(crate) api_server: Arc<ServerConfig>,
    pub(crate) certificate: CertificateDer<'static>,
    pub(crate) signer: Box<dyn Signer>,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl TlsConfigs {
    pub(crate) fn new(
        identity: PeerIdentity,
        credentials: &Credentials,
    ) -> Result<Self, Box<dyn Error>> {
        let certificate = CertificateDer::from_pem_slice(credentials.certificate_pem.as_bytes())
            .map_err(|error| format!("certificate_pem: {error}"))?;
        if get_certificate_identity(&certificate) != Some(identity) {
            return Err(format!("certificate_pem was not issued to {identity}").into());
        }
        let key = PrivateKeyDer::from_pem_slice(credentials.private_key_pem.as_bytes())
            .map_err(|error| format!("private_key_pem: {error}"))?;
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(credentials.authority_pem.as_bytes()) {
            roots.add(authority.map_err(|error| format!("authority_pem: {error}"))?)?;
        }
        let key_generations = KeyGenerations::from_authorities(&roots);
        let roots = Arc::new(roots);
        #[expect(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but builds in seconds"
        )]
        let provider = Arc::new(rustls::crypto::CryptoProvider {
            // The default prefers P-384, which costs milliseconds; see journal/fan-out.md.
            // RFC 8446 requires P-256, and FIPS clients offer no X25519.
            kx_groups: vec![kx_group::X25519, kx_group::SECP256R1],
            ..rustls::crypto::ring::default_provider()
        });
        let versions = [&rustls::version::TLS13];

        let server_builder =
            ServerConfig::builder_with_details(provider.clone(), Arc::new(FixedTime))
                .with_protocol_versions(&versions)?;
        let api_server = server_builder
            .clone()
            .with_no_client_auth()
            .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let mut peer_server = server_builder
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        peer_server.alpn_protocols = Service::ALL.map(list_alpn_names).concat();
        peer_server.send_tls13_tickets = 0;

        let signing_key = provider.key_provider.load_private_key(key.clone_key())?;
        let signer = (signing_key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256]))
            .ok_or("private_key_pem is no ECDSA P-256 key")?;

        let mut client = ClientConfig::builder_with_details(provider, Arc::new(FixedTime))
            .with_protocol_versions(&versions)?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate.clone()], key)?;
        client.resumption = Resumption::disabled();
        client.alpn_protocols = list_alpn_names(Service::Log);
        let quic_client = Arc::new(client.clone());
        let clients = Service::ALL.map(|service| {
            client.alpn_protocols = list_alpn_names(service);
            // Servers ignore unknown names. These make the first message fill a TCP segment, so that
            // a path which drops such segments stalls the handshake, and not a later transfer.
            (client.alpn_protocols).extend(b"0123".map(|byte| vec![byte; 255]));
            Arc::new(client.clone())
        });
        Ok(Self {
            key_generations,
            clients,
            quic_client,
            peer_server: Arc::new(peer_server),
            api_server: Arc::new(api_server),
            certificate,
            signer,
            verifier,
        })
    }

    /// Returns `None` unless the fleet has issued `certificate`, and its key has signed `message`.
    pub(crate) fn verify_signature(
        &self,
        certificate: &CertificateDer<'_>,
        message: &[u8],
        signature: &[u8],
    ) -> Option<()> {
        (self
            .verifier
            .verify_client_cert(certificate, &[], FixedTime.current_time()?))
        .ok()?;
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        (certificate.verify_signature(webpki::ring::ECDSA_P256_SHA256, message, signature)).ok()
    }
}

fn list_alpn_names(service: Service) -> Vec<Vec<u8>> {
    service
        .alpn_names()
        .iter()
        .map(|name| name.to_vec())
        .collect()
}

/// Returns the identity that `certificate` states. The caller verifies the signature.
pub(crate) fn get_certificate_identity(certificate: &CertificateDer<'_>) -> Option<PeerIdentity> {
    webpki::EndEntityCert::try_from(certificate)
        .ok()?
        .valid_dns_names()
        .find_map(parse_dns_name)
}
