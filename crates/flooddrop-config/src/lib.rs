//! The files that configure a node, and [`provision()`], which writes them for a fleet.

mod agent;
mod certificate;
mod control_allowlist;
mod credentials;
mod directory;
mod error;
mod file;
mod issuer;
mod list_digest;
mod node;
mod provision;
mod replica;
mod stream_key;
mod upstream;
mod webhook_secret;
mod xdp;

pub use agent::*;
pub use control_allowlist::{ControlAllowlist, build_link_local_allowlist};
pub use credentials::{Access, Credentials, Key, TokenHashes, format_dns_name, parse_dns_name};
pub use directory::{DIRECTORY_FILE, DirectoryHost, DirectorySite, FleetDirectory};
pub use error::ConfigError;
pub use file::{
    parse_toml, read_json_file, read_text, read_text_file, read_toml_file, write_file_atomically,
    write_file_durably,
};
pub use issuer::{
    EnrollmentSettings, HostKey, ISSUER_FILE, Issuer, OlderGeneration, check_public_key,
};
pub use list_digest::compute_list_digest;
pub use node::{Emulation, NodeConfig, derive_host_token};
pub use provision::{
    AGENT_API_PORT, AGENT_PEER_PORT, EnrolledHost, FIRST_START_FILE, FleetPlan, HostPlan,
    InitOptions, ProvisionedFleet, ProvisionedHost, RotationStep, SiteLock, SitePlan,
    choose_site_id, provision, provision_inventory, select_seeds, write_enrolled_agent,
};
pub use replica::*;
pub use upstream::{BgpKey, BgpPeer};
pub use webhook_secret::WebhookSecret;
pub use xdp::{XdpMode, XdpSettings};
