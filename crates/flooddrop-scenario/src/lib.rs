//! Scenario files, the records of a run, and the scorer that turns both into a report.
//!
//! `flooddrop-testbed` runs a [`Scenario`] on real processes, and `flooddrop-evaluation` runs it in
//! virtual time. Both take each server's packets from a [`PacketSource`], write what happened as
//! [`record`]s, and pass those to [`score::score_run`].

#![expect(
    missing_docs,
    reason = "most public fields are keys that docs/scenarios.md defines"
)]

pub mod availability;
pub mod check;
pub mod churn;
mod enforced_rules;
mod fault_schedule;
mod file;
mod interval;
mod packet_source;
pub mod record;
pub mod report;
mod role_holders;
pub mod score;
pub mod topology;

pub use fault_schedule::{FaultSchedule, FaultStep};
pub use file::{
    Churn, Fault, FaultAction, FaultTarget, MAX_WAN_RTT_MS, Scenario, ScenarioError,
    ScenarioOverrides, ScenarioSource,
};
pub use packet_source::PacketSource;
pub use role_holders::select_role_holders;
