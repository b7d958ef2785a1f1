//! A deterministic simulator of a whole fleet.
//!
//! It runs the product's `Node` and `LogServer` in virtual time. Network, disks, clocks and
//! consensus are models. [`run_seed`] draws a fleet, a workload and faults from one seed, ends with
//! a recovery phase and returns a [`History`], which [`check_promises`] judges.

mod checkers;
mod consensus;
mod egress;
mod filter;
mod fleet;
mod history;
mod link_model;
mod network;
mod records;
mod scenario;
mod scheduler;
mod simulation;
pub mod traffic;

pub use checkers::check_promises;
pub use filter::ReferenceFilter;
pub use fleet::{FleetConfig, HostIndex, HostSet, PlantedBug};
pub use flooddrop_scenario::report::{Promise, Violation};
pub use history::{AppliedBatch, History, Observation, OperationRecord, Tick};
pub use link_model::{LinkModel, Socket};
pub use network::{Cut, DatagramFaults};
pub use scenario::{run_seed, run_seed_with_faults};
pub use simulation::{DenseSource, DiskFault, Fault, Simulation};
