//! A replica of the rule log: Raft, storage, transport and recovery around `flooddrop-log`.
//!
//! [`run_replica`] runs one replica. [`LogCommand`] holds the operator's commands.

mod commands;
mod consensus;
mod context;
mod control_feed;
mod enrollment;
mod files;
mod health;
mod http;
mod inventory;
mod recovery;
mod replica;
mod service;
mod storage;
#[cfg(test)]
mod tests;
mod transport;
mod types;

pub use commands::{LogCommand, ReplicaArguments};
pub use replica::{Replica, run_replica};
