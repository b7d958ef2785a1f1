//! Invitations, and the signed applications with which hosts use them.
//!
//! The secret stays with the operator and the new host, so no agent that relays a message can use it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{Digest, Signature, SiteId};
use serde::{Deserialize, Serialize};

use crate::format::encode;
use crate::token::{hash_secret, sign_message};
use crate::{Refusal, RefusalKind, TokenVerifier};

/// The permission for one agent to join one site.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Invitation {
    /// The public values of the invitation's token.
    pub verifier: TokenVerifier,
    /// The site.
    pub site: SiteId,
    /// The site's name. The enrollment creates the site if the directory lacks it.
    pub site_name: Arc<str>,
    /// The time from this write to the expiry.
    pub ttl: Duration,
}

impl Invitation {
    /// The longest `ttl`.
    pub const MAX_TTL: Duration = Duration::from_hours(7 * 24);
}

/// What a new host asks for. It names no site and no role.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Application {
    /// The host's name. The default is the site's name and the address.
    pub name: Option<String>,
    /// The host's peer address.
    pub address: SocketAddr,
    /// The public key of the host's certificate.
    pub public_key: Bytes,
}

/// An [`Application`] with the proof that its author has an invitation's token.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedApplication {
    /// What the host asks for.
    pub application: Application,
    pub(crate) secret_hash: Digest,
    signature: Signature,
}

impl Application {
    /// Signs the application with the key that follows from `token`.
    pub fn sign(self, token: &str) -> SignedApplication {
        SignedApplication {
            secret_hash: hash_secret(token),
            signature: sign_message(token, &encode(&self)),
            application: self,
        }
    }

    pub(crate) fn compute_digest(&self) -> Digest {
        blake3::hash(&encode(self)).into()
    }

    pub(crate) fn build_name(&self, site_name: &str) -> String {
        self.name.clone().unwrap_or_else(|| {
            let address = self.address.ip().to_string().replace(':', "_");
            // The hosts of a fleet on one machine differ only in their ports.
            let port =
                (self.address.ip().is_loopback()).then(|| format!("-{}", self.address.port()));
            format!("{site_name}-{address}{}", port.unwrap_or_default())
        })
    }
}

impl SignedApplication {
    pub(crate) fn check_signature(&self, verifier: &TokenVerifier) -> Result<(), Refusal> {
        if verifier.verify_signature(&encode(&self.application), &self.signature) {
            return Ok(());
        }
        Err(RefusalKind::Unauthorized.with_message("the application's signature is wrong"))
    }
}
