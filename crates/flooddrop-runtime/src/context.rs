//! The state that an agent's threads share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use flooddrop_bgp::SessionStatus;
use flooddrop_config::AgentConfig;
use flooddrop_core::Endpoint;
use flooddrop_enrollment::LeaderClient;
use flooddrop_filter::{DataPlane, Filter};
use flooddrop_log::Roster;
use flooddrop_net::Network;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::alerts::{AlertSet, SiteFlags};
use crate::control_client::ControlClient;
use crate::counters::AtomicCounters;
use crate::meter::TrafficMeter;
use crate::onset_monitor::AgentOnsetMonitor;
use crate::sample_queue::SampleQueue;
use crate::sources::SourceRegistry;
use crate::storage::WriteQueue;
use crate::tap::TapRegistry;
use crate::traffic::TrafficSeries;

/// The state that an agent's threads share.
pub struct AgentContext {
    /// The configuration at start-up.
    pub config: AgentConfig,
    /// When the agent started.
    pub started_at_unix_ms: u64,
    /// Opens connections to other nodes.
    pub network: Network,
    /// Sends requests of the Enrollment service.
    pub leader: LeaderClient,
    /// The enforced rules.
    pub filter: Filter,
    /// Enforces the rules of `filter`, and has the counters of all traffic.
    pub data_plane: Arc<dyn DataPlane>,
    /// Reaches the node on the control thread.
    pub control: ControlClient,
    /// The attached data planes and exporters.
    pub sources: SourceRegistry,
    /// The pending writes to the data directory.
    pub writes: WriteQueue,
    /// The site's recent traffic rates.
    pub traffic: TrafficSeries,
    /// What the rules decide, and what reaches the victims.
    pub meter: TrafficMeter,
    /// Totals since the agent started.
    pub counters: AtomicCounters,
    /// The alerts that do not follow from the node's status.
    pub alerts: AlertSet,
    /// The log's directory and revocations with its epoch, at most about a second ago.
    pub roster: watch::Sender<Option<(Roster, u64)>>,
    pub(crate) samples: SampleQueue,
    pub(crate) taps: TapRegistry,
    pub(crate) onset_monitor: Arc<AgentOnsetMonitor>,
    /// Set once a thread has ended without a request to stop.
    pub(crate) has_failed: AtomicBool,
    pub(crate) site_flags: AtomicU64,
    pub(crate) bgp_sessions: Mutex<Vec<SessionStatus>>,
}

impl AgentContext {
    /// Returns the replicas that the log lists, and those of the configuration that it does not.
    /// Either list can be out of date.
    pub async fn list_replicas(&self) -> Vec<Endpoint> {
        let listed = self
            .control
            .read_node(|node, _| node.log_state().replicas().to_vec());
        let mut replicas = listed.await.unwrap_or_default();
        replicas.extend(&self.config.node.replicas);
        replicas.sort_unstable();
        replicas.dedup();
        replicas
    }

    /// Returns this server's session with each of `bgp_peers`. It is idle unless the server is a speaker.
    pub fn list_bgp_sessions(&self) -> Vec<SessionStatus> {
        self.bgp_sessions.lock().clone()
    }

    /// Returns the conditions at the site's servers, at most 2 s ago.
    pub fn get_site_flags(&self) -> SiteFlags {
        SiteFlags(self.site_flags.load(Ordering::Relaxed))
    }
}
