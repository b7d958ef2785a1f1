//! The operator's commands. Each is a client of one agent's HTTP API.

mod address_list;
mod agent_clock;
mod application;
mod arguments;
mod client;
mod commands;
mod connection;
mod format;
#[cfg(test)]
mod fuzz_tests;
mod listing;
mod output;
mod policy_client;
mod query;
mod rule_file;
mod wait;

pub use application::send_application;
pub use arguments::UsageError;
pub use commands::ClientCommand;
pub use connection::{ConnectionOptions, PROTECT_DIRECTORY};
pub use output::{Output, format_table, run_with_spinner};
pub use policy_client::PolicyClient;
pub use wait::WaitCommand;
