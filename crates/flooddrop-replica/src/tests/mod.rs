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

/// Returns a rule whose address does not compress, so that its entry has a known size.
fn build_random_rule(index: u64) -> flooddrop_log::RuleSpec {
    use rand::{RngExt, SeedableRng};
    support::build_rule(rand::rngs::StdRng::seed_from_u64(index).random())
}
