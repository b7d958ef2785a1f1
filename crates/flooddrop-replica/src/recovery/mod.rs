//! Coming back with an intact, corrupt, old or empty disk.
//!
//! `journal/replica-recovery.md` has the safety argument.

mod decision;
mod epoch;
mod lifecycle;
mod lost_hosts;
#[cfg(test)]
mod model;
mod monitor;
mod renewals;
mod revocations;
mod state;

pub(crate) use decision::{
    LogPosition, Phase, RecoveryReport, can_elect_leader, describe_epoch_conflict,
    find_epoch_conflict, includes_all_voters,
};
#[cfg(test)]
pub(crate) use epoch::build_base;
pub(crate) use epoch::{EpochSource, StartedEpoch, start_epoch};
pub(crate) use lifecycle::{Lifecycle, Supervisor};
pub(crate) use monitor::{monitor_admission, monitor_epochs, monitor_quorum};
pub(crate) use revocations::{MissingRevocations, monitor_diverged_agents};
