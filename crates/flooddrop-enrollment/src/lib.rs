//! How an agent joins a fleet and renews its keys: the invitation's token, the requests that the
//! log's leader answers, and the log's directory as a [`flooddrop_config::FleetDirectory`].
//!
//! `docs/enrollment.md` describes the protocol.

mod directory;
mod leader_client;
mod protocol;
mod token;

pub use directory::{DIRECTORY_QUERY, build_fleet_directory, build_log_directory};
pub use leader_client::LeaderClient;
pub use protocol::{
    Answer, HostConfiguration, IssuedCertificate, KeyProgress, KeyRequest, MAX_PENDING_NAMES,
    Request,
};
pub use token::{InvitationToken, MalformedToken};
