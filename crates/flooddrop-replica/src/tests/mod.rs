//! Whole replicas in one process, on real sockets and simulated disks.

mod barrier_model;
mod cluster;
mod consensus;
mod disk_faults;
mod epochs;
mod firewall;
mod interfaces;
mod operator;
mod restore;
#[path = "../../tests/support/mod.rs"]
pub(crate) mod support;
mod transfers;
mod upgrade;
