//! Executes a scenario on real processes.

mod churn;
mod clock;
mod coordinator;
mod directory;
mod fault_injector;
mod host;
mod placement;
mod progress;
mod record_sender;
mod resources;
mod startup;

pub(crate) use self::clock::{RunClock, read_unix_s};
pub(crate) use self::coordinator::{
    CoordinatorClient, CoordinatorPlan, CoordinatorServer, HostStage,
};
pub(crate) use self::directory::{DataPlaneKind, RunDirectory, RunPlan, get_proposer_name};
pub(crate) use self::host::HostRun;
pub(crate) use self::placement::Placement;
pub(crate) use self::progress::ProgressDisplay;
pub(crate) use self::resources::{MemoryUsage, read_memory_usage};
pub(crate) use self::startup::StartCondition;
