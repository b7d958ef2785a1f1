//! The state that the parts of a replica share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use flooddrop_config::ReplicaConfig;
use flooddrop_net::Network;
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::files::ReplicaFiles;
use crate::health::Health;
use crate::storage::{Disk, HighWaterMark};
use crate::transport::Peers;

/// What the parts of a replica share for its whole life.
pub(crate) struct ReplicaContext {
    pub(crate) config: ReplicaConfig,
    pub(crate) files: watch::Sender<Arc<ReplicaFiles>>,
    pub(crate) health: Health,
    pub(crate) network: Network,
    pub(crate) peers: Peers,
    /// Runs handshakes and the connections of agents.
    pub(crate) link_runtime: Handle,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) mark: Arc<HighWaterMark>,
    /// The log is not compacted until its entries have this size.
    pub(crate) min_compaction_bytes: usize,
    /// Invalid Raft messages, and connections of unlisted replicas and of revoked agents' queries.
    pub(crate) refused_peer_count: AtomicU64,
    pub(crate) unauthorized_request_count: AtomicU64,
}

impl ReplicaContext {
    pub(crate) fn get_files(&self) -> Arc<ReplicaFiles> {
        Arc::clone(&self.files.borrow())
    }

    pub(crate) fn count_refusal(&self) {
        self.refused_peer_count.fetch_add(1, Ordering::Relaxed);
    }
}
