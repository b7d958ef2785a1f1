//! Datagrams that any node of the fleet can authenticate without a connection: a marker byte, then
//! the sender's certificate, its signature and a body. They are neither secret nor replay-proof.

use std::error::Error;

use flooddrop_core::PeerIdentity;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::Network;
use crate::tls::get_certificate_identity;

/// No site datagram or QUIC packet starts with this byte. Another format needs another one.
const MARKER: u8 = 0x20;
/// Precedes the signed body, so that no signature is also valid in a TLS handshake.
const SIGNATURE_CONTEXT: &[u8] = b"flooddrop-hint/1\0";
/// The UDP payload that fits the least MTU of IPv6, and room for a certificate with many names.
const MAX_DATAGRAM_BYTES: usize = 2048;

/// A signed datagram that has not been verified.
#[derive(Debug, Serialize, Deserialize)]
pub struct SignedDatagram<'a> {
    certificate: &'a [u8],
    signature: &'a [u8],
    /// What the sender has signed.
    pub body: &'a [u8],
}

impl<'a> SignedDatagram<'a> {
    /// Returns `None` if `datagram` has another format.
    pub fn parse_datagram(datagram: &'a [u8]) -> Option<Self> {
        let content = datagram.strip_prefix(&[MARKER])?;
        (datagram.len() <= MAX_DATAGRAM_BYTES).then(|| postcard::from_bytes_exact(content).ok())?
    }

    /// Returns the sender that the datagram claims. For link emulation.
    pub fn peek_sender(&self) -> Option<PeerIdentity> {
        get_certificate_identity(&CertificateDer::from(self.certificate))
    }
}

impl Network {
    /// Returns a datagram with `body`, signed by this node.
    pub fn sign_datagram(&self, body: &[u8]) -> Result<Vec<u8>, Box<dyn Error>> {
        let tls = self.tls.load();
        let signature = (tls.signer).sign(&[SIGNATURE_CONTEXT, body].concat())?;
        let datagram = SignedDatagram {
            certificate: tls.certified_key.end_entity_cert()?,
            signature: &signature,
            body,
        };
        let mut buffer = vec![MARKER];
        postcard::to_extend(&datagram, &mut buffer)?;
        Ok(buffer)
    }

    /// Returns the sender of `datagram`, if the fleet has issued its certificate and it has signed
    /// the body. The caller checks for a revocation.
    pub fn verify_datagram(&self, datagram: &SignedDatagram) -> Option<PeerIdentity> {
        let message = [SIGNATURE_CONTEXT, datagram.body].concat();
        let certificate = CertificateDer::from(datagram.certificate);
        let intermediates = self.intermediates.load();
        (self.tls.load()).verify_signature(
            &certificate,
            &intermediates,
            &message,
            datagram.signature,
        )?;
        datagram.peek_sender()
    }
}
