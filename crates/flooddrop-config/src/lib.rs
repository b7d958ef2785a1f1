//! The files that configure a node, and [`provision`], which writes them for a fleet.

mod agent;
mod authority;
mod control_allowlist;
mod credentials;
mod directory;
mod error;
mod file;
mod inventory;
mod node;
mod provision;
mod replica;
mod service;
mod stream_key;

pub use agent::*;
pub use authority::RotationStage;
pub use credentials::{Access, Credentials, Key, TokenHashes, format_dns_name, parse_dns_name};
pub use directory::{DirectoryHost, DirectorySite, FleetDirectory};
pub use error::ConfigError;
pub use file::{
    parse_toml, read_json_file, read_text, read_text_file, read_toml_file, write_file_atomically,
};
pub use inventory::{InitOptions, provision_inventory};
pub use node::{Emulation, NodeConfig, derive_host_token};
pub use provision::{
    DIRECTORY_FILE, FIRST_START_FILE, FleetPlan, HostPlan, ProvisionedFleet, ProvisionedHost,
    SitePlan, provision,
};
pub use replica::*;
