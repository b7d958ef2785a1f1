//! Starts the hosts of a run together, and collects their records on the first one.
//!
//! Each host reports its [`HostStage`] over HTTP, and gets the [`RunState`] back. The replies also
//! give it the offset of its clock, so all hosts have the same time 0.

mod client;
mod server;

use std::net::{IpAddr, SocketAddr};
use std::time::{SystemTime, UNIX_EPOCH};

use flooddrop_core::Revision;
use serde::{Deserialize, Serialize};

pub(crate) use self::client::CoordinatorClient;
pub(crate) use self::server::CoordinatorServer;

/// How the hosts reach the coordinator.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CoordinatorPlan {
    /// On the host of the first agent.
    pub(crate) address: SocketAddr,
    /// Travels unencrypted, so it is no secret of the fleet.
    pub(crate) key: String,
    pub(crate) hosts: Vec<IpAddr>,
}

/// In the order in which a host passes them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum HostStage {
    Joined,
    /// The first host has saved the preloaded rules, up to this revision.
    Preloaded(Revision),
    /// All its nodes are ready.
    Ready,
    /// It has sent all its records.
    Finished,
    Failed(String),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct RunState {
    /// The coordinator's clock as it replies.
    unix_s: f64,
    /// The hosts that have not reached the stage of the request.
    pending_hosts: Vec<IpAddr>,
    preloaded_revision: Option<Revision>,
    /// Time 0 on the coordinator's clock, once all hosts are ready.
    start_unix_s: Option<f64>,
    failure: Option<String>,
}

/// Unlike [`super::read_unix_s`], this keeps the fraction of a millisecond.
fn read_precise_unix_s() -> f64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH);
    elapsed.unwrap_or_default().as_secs_f64()
}
