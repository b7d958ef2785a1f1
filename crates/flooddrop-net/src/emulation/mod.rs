//! Link emulation for test fleets: applies a conditions file to what one node receives.
//!
//! `init` configures no conditions file, so the connections of a deployed node bypass this module.

mod conditions;
mod link;
mod world_map;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use flooddrop_config::read_json_file;
use flooddrop_core::{PeerIdentity, ServerId};
use parking_lot::Mutex;

pub use self::conditions::{Conditions, Cut, Direction, Selector};
pub(crate) use self::link::EmulatedLink;
pub use self::world_map::{Location, Region, iter_site_placements};
use crate::host::{FileVersion, read_file_version};

const RELOAD_INTERVAL: Duration = Duration::from_millis(10);
const HEAL_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// The nodes of one process read each file together.
static SOURCES: Mutex<BTreeMap<PathBuf, Weak<Mutex<Source>>>> = Mutex::new(BTreeMap::new());

struct Source {
    path: PathBuf,
    conditions: Conditions,
    file_version: Option<FileVersion>,
    next_reload: Instant,
}

impl Source {
    fn open_shared(path: PathBuf) -> Arc<Mutex<Self>> {
        let mut sources = SOURCES.lock();
        sources.retain(|_, source| source.strong_count() > 0);
        let entry = sources.entry(path.clone()).or_default();
        let source = entry.upgrade().unwrap_or_else(|| {
            Arc::new(Mutex::new(Self {
                path,
                conditions: Conditions::default(),
                file_version: None,
                next_reload: Instant::now(),
            }))
        });
        *entry = Arc::downgrade(&source);
        source
    }

    fn reload_conditions(&mut self, now: Instant) {
        self.next_reload = now + RELOAD_INTERVAL;
        let file_version = read_file_version(&self.path);
        if file_version.is_some() && file_version == self.file_version {
            return;
        }
        match read_json_file(&self.path) {
            Ok(conditions) => (self.conditions, self.file_version) = (conditions, file_version),
            Err(error) => {
                self.next_reload = now + Duration::from_secs(1);
                tracing::warn!(%error, "keeping the previous network conditions");
            }
        }
    }
}

/// One node's view of the emulated network. Without a conditions file it does nothing.
#[derive(Clone)]
pub struct Emulator {
    local: PeerIdentity,
    source: Option<Arc<Mutex<Source>>>,
}

impl Emulator {
    pub(crate) fn new(local: PeerIdentity, conditions_file: Option<PathBuf>) -> Self {
        let source = conditions_file.map(Source::open_shared);
        Self { local, source }
    }

    /// Returns whether the node has a conditions file.
    pub fn is_enabled(&self) -> bool {
        self.source.is_some()
    }

    /// Returns whether to discard a datagram that arrived from the agent `sender` of this site.
    pub fn is_datagram_lost(&self, sender: ServerId) -> bool {
        self.query_conditions(|conditions| {
            conditions.is_blocked(
                PeerIdentity {
                    server: sender,
                    ..self.local
                },
                self.local,
            ) || rand::random::<f64>() < conditions.datagram_loss
        })
    }

    fn get_one_way_delay(&self, peer: PeerIdentity) -> Duration {
        self.query_conditions(|conditions| {
            let rtt_ms = conditions.compute_rtt_ms(self.local.site, peer.site);
            Duration::try_from_secs_f64(rtt_ms / 2000.0).unwrap_or_default()
        })
    }

    /// Waits until no cut blocks what `peer` sends on a connection that it or this node opened.
    async fn wait_for_path(&self, peer: PeerIdentity, is_inbound: bool) {
        let (client, server) = if is_inbound {
            (peer, self.local)
        } else {
            (self.local, peer)
        };
        self.wait_while(|conditions| {
            conditions.is_blocked(peer, self.local) || conditions.is_port_blocked(client, server)
        })
        .await;
    }

    /// Waits until no cut blocks either direction, and then for the two round trips of the TCP and
    /// TLS handshakes.
    pub(crate) async fn wait_for_handshake(&self, peer: PeerIdentity) {
        self.wait_while(|conditions| {
            conditions.is_blocked(peer, self.local)
                || conditions.is_blocked(self.local, peer)
                || conditions.is_port_blocked(self.local, peer)
        })
        .await;
        let delay = self.get_one_way_delay(peer);
        if !delay.is_zero() {
            tokio::time::sleep(4 * delay).await;
        }
    }

    async fn wait_while(&self, is_blocked: impl Fn(&Conditions) -> bool) {
        while self.query_conditions(&is_blocked) {
            tokio::time::sleep(HEAL_POLL_INTERVAL).await;
        }
    }

    fn query_conditions<T: Default>(&self, query: impl Fn(&Conditions) -> T) -> T {
        let Some(source) = &self.source else {
            return T::default();
        };
        let mut source = source.lock();
        let now = Instant::now();
        if now >= source.next_reload {
            source.reload_conditions(now);
        }
        query(&source.conditions)
    }
}
