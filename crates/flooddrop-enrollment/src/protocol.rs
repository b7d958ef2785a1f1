//! The frames of the Enrollment service: one request and one answer, both in JSON.

use std::net::SocketAddr;

use bytes::Bytes;
use flooddrop_config::{Credentials, EnrolledHost};
use flooddrop_core::{Endpoint, PeerIdentity};
use flooddrop_log::{Refusal, SignedApplication};
use serde::{Deserialize, Serialize};

/// The most names in a [`KeyProgress`].
pub const MAX_PENDING_NAMES: usize = 1000;

/// What an agent asks of the leader. Each variant names the type of its answer.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Enrolls another host. The answer, an [`IssuedCertificate`], holds no secret.
    Enroll(SignedApplication),
    /// Asks for the [`HostConfiguration`] of a host that has just got its certificate.
    Configure,
    /// Reports the agent's keys. The answer is `Option<Credentials>`: those of a later step, without
    /// a private key, and with a certificate only if the generation in use has changed.
    RenewKeys(KeyRequest),
    /// Asks for the [`KeyProgress`].
    GetKeyProgress,
}

/// The answer to a [`Request`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer<T> {
    /// The leader's result.
    Done(Result<T, Refusal>),
    /// Another replica leads, or none.
    NotLeader,
}

/// What a new host needs to reach the leader itself.
#[derive(Debug, Serialize, Deserialize)]
pub struct IssuedCertificate {
    /// The identity in the certificate.
    pub identity: PeerIdentity,
    /// The certificate and that of the intermediate.
    pub certificate_pem: String,
    /// The log's replicas.
    pub replicas: Vec<Endpoint>,
}

/// The content of a new host's files.
#[derive(Serialize, Deserialize)]
pub struct HostConfiguration {
    /// The host.
    pub host: EnrolledHost,
    /// Its `[agent]` table, in TOML.
    pub settings: String,
    /// Its credentials, without the private key.
    pub credentials: Credentials,
}

/// The keys that an agent has stored. The last three fields are for a restored log that lacks it.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeyRequest {
    /// The rotation step of the stored keys.
    pub step: u32,
    /// The public key for the next certificate, if one is due.
    pub next_public_key: Bytes,
    /// The name of the agent's site.
    pub site_name: String,
    /// The agent's name.
    pub name: String,
    /// The agent's peer address.
    pub address: SocketAddr,
}

/// How far the last step of a key rotation has spread.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeyProgress {
    /// The number of steps that the fleet has taken.
    pub step: u32,
    /// The agents that are not revoked.
    pub agent_count: usize,
    /// Those that have not confirmed `step`.
    pub pending_count: usize,
    /// The names of the first of them.
    pub pending_hosts: Vec<String>,
}
