//! Provisions a fleet, and runs its nodes as child processes.

mod api;
mod fleet;
mod manifest;
mod ports;
mod process;

pub(crate) use self::api::{ApiClient, StatusReply};
pub(crate) use self::fleet::ProcessFleet;
pub(crate) use self::manifest::{FleetManifest, FleetSpec, MAX_SPEAKING_SITE_SIZE, PORTS_PER_NODE};
pub(crate) use self::ports::PortReservation;
pub(crate) use self::process::ExecArguments;
pub use self::process::KillOnDrop;
