//! TLS 1.3 configurations built from a node's credentials.

use std::error::Error;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use flooddrop_config::{Credentials, OlderGeneration, RotationStep, TokenHashes, parse_dns_name};
use flooddrop_core::PeerIdentity;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::{CertifiedKey, Signer, SingleCertAndKey};
use rustls::time_provider::TimeProvider;
use rustls::{
    ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, SignatureScheme, WantsVerifier,
};
use serde::Serialize;

use crate::Service;

type TlsError = Box<dyn Error + Send + Sync>;

/// Which of the fleet's keys a node has. A new fleet has generation 1, and each rotation adds 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct KeyGenerations {
    /// The generation that the node uses.
    pub key_generation: u32,
    /// The generations that the node accepts: two during a rotation.
    pub accepted_key_generations: Vec<u32>,
}

impl KeyGenerations {
    /// Each rotation introduces, activates and retires.
    const STEPS_PER_ROTATION: u32 = 3;

    /// Returns the number of rotation steps that have led to these keys.
    pub fn get_step(&self) -> u32 {
        let oldest = self.get_oldest_generation();
        let steps_in_rotation = u32::from(self.accepted_key_generations.len() > 1)
            + u32::from(self.key_generation > oldest);
        oldest.saturating_sub(1) * Self::STEPS_PER_ROTATION + steps_in_rotation
    }

    /// Returns the step at which nodes stop using `generation`.
    pub const fn get_replacing_step(generation: u32) -> u32 {
        (generation * Self::STEPS_PER_ROTATION).saturating_sub(1)
    }

    /// Returns the last of `step` steps. A new fleet has the keys of a finished rotation.
    pub const fn get_last_step(step: u32) -> RotationStep {
        match step % Self::STEPS_PER_ROTATION {
            1 => RotationStep::Introduce,
            2 => RotationStep::Activate,
            _ => RotationStep::Retire,
        }
    }

    /// Returns the generation that nodes use after `step`.
    pub const fn get_generation(step: u32) -> u32 {
        step.saturating_add(1) / Self::STEPS_PER_ROTATION + 1
    }

    pub(crate) fn get_oldest_generation(&self) -> u32 {
        self.accepted_key_generations.first().copied().unwrap_or(0)
    }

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
    pub(crate) authorities: Vec<Vec<u8>>,
    pub(crate) token_hashes: TokenHashes,
    /// Indexed by [`Service`].
    pub(crate) clients: [Arc<ClientConfig>; Service::ALL.len()],
    /// For the Log service. QUIC pads its own handshake.
    pub(crate) quic_client: Arc<ClientConfig>,
    pub(crate) peer_server: Arc<ServerConfig>,
    /// For the Enrollment service, by generation: what an agent with older keys trusts and presents.
    older_servers: Vec<(u32, Arc<ServerConfig>)>,
    pub(crate) certified_key: Arc<CertifiedKey>,
    pub(crate) signer: Box<dyn Signer>,
    verifier: Arc<dyn ClientCertVerifier>,
}

fn build_provider() -> Arc<CryptoProvider> {
    #[expect(
        deprecated,
        reason = "ring lacks post-quantum key exchange, but builds in seconds"
    )]
    Arc::new(CryptoProvider {
        // The default prefers P-384, which costs milliseconds; see journal/fan-out.md.
        // RFC 8446 requires P-256, and FIPS clients offer no X25519.
        kx_groups: vec![kx_group::X25519, kx_group::SECP256R1],
        ..rustls::crypto::ring::default_provider()
    })
}

fn start_server_config() -> Result<ConfigBuilder<ServerConfig, WantsVerifier>, rustls::Error> {
    ServerConfig::builder_with_details(build_provider(), Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])
}

/// A node's certificate chain and key, and the authorities that it trusts.
struct KeyMaterial {
    certified_key: Arc<CertifiedKey>,
    roots: Arc<RootCertStore>,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl KeyMaterial {
    fn parse_pem(
        authority_pem: &str,
        certificate_pem: &str,
        private_key_pem: &str,
    ) -> Result<Self, TlsError> {
        let chain = CertificateDer::pem_slice_iter(certificate_pem.as_bytes());
        let chain = (chain.collect::<Result<_, _>>())
            .map_err(|error| format!("certificate_pem: {error}"))?;
        let key = PrivateKeyDer::from_pem_slice(private_key_pem.as_bytes())
            .map_err(|error| format!("private_key_pem: {error}"))?;
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(authority_pem.as_bytes()) {
            roots.add(authority.map_err(|error| format!("authority_pem: {error}"))?)?;
        }
        let (roots, provider) = (Arc::new(roots), build_provider());
        let certified_key = CertifiedKey::from_der(chain, key, &provider)
            .map_err(|error| format!("certificate_pem and private_key_pem: {error}"))?;
        Ok(Self {
            certified_key: certified_key.into(),
            verifier: WebPkiClientVerifier::builder_with_provider(roots.clone(), provider)
                .build()?,
            roots,
        })
    }

    fn build_resolver(&self) -> Arc<SingleCertAndKey> {
        Arc::new(Arc::clone(&self.certified_key).into())
    }

    fn build_server(&self, services: &[Service]) -> Result<Arc<ServerConfig>, rustls::Error> {
        let mut server = start_server_config()?
            .with_client_cert_verifier(self.verifier.clone())
            .with_cert_resolver(self.build_resolver());
        server.alpn_protocols = services.iter().copied().flat_map(list_alpn_names).collect();
        server.send_tls13_tickets = 0;
        Ok(server.into())
    }
}

impl TlsConfigs {
    pub(crate) fn new(
        identity: PeerIdentity,
        credentials: &Credentials,
        older_generations: &[OlderGeneration],
    ) -> Result<Self, TlsError> {
        let keys = KeyMaterial::parse_pem(
            &credentials.authority_pem,
            &credentials.certificate_pem,
            &credentials.private_key_pem,
        )?;
        if get_certificate_identity(keys.certified_key.end_entity_cert()?) != Some(identity) {
            return Err(format!("certificate_pem was not issued to {identity}").into());
        }
        let key_generations = KeyGenerations::from_authorities(&keys.roots);
        let signer = (keys.certified_key.key)
            .choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256])
            .ok_or("private_key_pem is no ECDSA P-256 key")?;
        let older_servers = older_generations.iter().map(|older| {
            let (authority, certificate) = (&older.authority_pem, &older.certificate_pem);
            let keys = KeyMaterial::parse_pem(authority, certificate, &older.private_key_pem)?;
            Ok((older.number, keys.build_server(&[Service::Enrollment])?))
        });

        let mut client = ClientConfig::builder_with_details(build_provider(), Arc::new(FixedTime))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(Arc::clone(&keys.roots))
            .with_client_cert_resolver(keys.build_resolver());
        client.resumption = Resumption::disabled();
        client.alpn_protocols = list_alpn_names(Service::Log);
        let quic_client = Arc::new(client.clone());
        let clients = Service::ALL.map(|service| {
            client.alpn_protocols = list_alpn_names(service);
            if service == Service::Enrollment {
                (client.alpn_protocols).push(format_generation(key_generations.key_generation));
            }
            // Servers ignore unknown names. These make the first message fill a TCP segment, so that
            // a path which drops such segments stalls the handshake, and not a later transfer.
            (client.alpn_protocols).extend(b"0123".map(|byte| vec![byte; 255]));
            Arc::new(client.clone())
        });
        Ok(Self {
            key_generations,
            authorities: parse_certificates(&credentials.authority_pem)?,
            token_hashes: credentials.build_token_hashes(),
            clients,
            quic_client,
            peer_server: keys.build_server(&Service::ALL)?,
            older_servers: older_servers.collect::<Result<_, TlsError>>()?,
            certified_key: keys.certified_key,
            signer,
            verifier: keys.verifier,
        })
    }

    /// Returns the configuration for the client of `hello`, and its generation if that is retired.
    pub(crate) fn select_server(&self, hello: &ClientHello) -> (Arc<ServerConfig>, Option<u32>) {
        let older = self.older_servers.iter().find(|(generation, _)| {
            let expected = format_generation(*generation);
            (hello.alpn()).is_some_and(|mut names| names.any(|name| name == expected))
        });
        let is_retired = |number: &u32| *number < self.key_generations.get_oldest_generation();
        match older {
            Some((number, server)) => (Arc::clone(server), Some(*number).filter(is_retired)),
            None => (Arc::clone(&self.peer_server), None),
        }
    }

    /// Returns `None` unless the fleet has issued `certificate`, and its key has signed `message`.
    pub(crate) fn verify_signature(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        message: &[u8],
        signature: &[u8],
    ) -> Option<()> {
        (self.verifier)
            .verify_client_cert(certificate, intermediates, FixedTime.current_time()?)
            .ok()?;
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        (certificate.verify_signature(webpki::ring::ECDSA_P256_SHA256, message, signature)).ok()
    }
}

/// Gives each handshake the node's current certificate.
struct CurrentCertificate(Arc<ArcSwap<TlsConfigs>>);

impl fmt::Debug for CurrentCertificate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CurrentCertificate")
    }
}

impl ResolvesServerCert for CurrentCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(Arc::clone(&self.0.load().certified_key))
    }
}

/// Returns the configuration of the HTTP API, which follows each change of `configs`.
pub(crate) fn build_api_server(
    configs: Arc<ArcSwap<TlsConfigs>>,
) -> Result<Arc<ServerConfig>, rustls::Error> {
    let builder = start_server_config()?.with_no_client_auth();
    Ok(builder
        .with_cert_resolver(Arc::new(CurrentCertificate(configs)))
        .into())
}

/// Returns the name that an agent offers with ALPN to say which generation its certificate has.
fn format_generation(generation: u32) -> Vec<u8> {
    format!("flooddrop-generation/{generation}").into_bytes()
}

/// Returns the public key of the verified `chain`'s certificate, if an intermediate has signed it.
pub(crate) fn get_issued_public_key(chain: &[CertificateDer<'_>]) -> Option<Vec<u8>> {
    /// An uncompressed point of P-256 ends its `SubjectPublicKeyInfo`.
    const POINT_BYTES: usize = 65;
    let [certificate, _, ..] = chain else {
        return None;
    };
    let info = webpki::EndEntityCert::try_from(certificate).map(|it| it.subject_public_key_info());
    let info = info.as_deref().unwrap_or_default();
    Some(info[info.len().saturating_sub(POINT_BYTES)..].to_vec())
}

/// Decodes the certificates in `pem`.
pub fn parse_certificates(pem: &str) -> Result<Vec<Vec<u8>>, pem::Error> {
    (CertificateDer::pem_slice_iter(pem.as_bytes()).map(|it| it.map(|der| der.to_vec()))).collect()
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
