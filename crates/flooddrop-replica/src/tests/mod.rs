//! Whole replicas in one process, on real sockets and simulated disks.

mod cluster;
mod consensus;
mod disk_faults;
mod interfaces;
mod operator;
#[path = "../../tests/support/mod.rs"]
pub(crate) mod support;
