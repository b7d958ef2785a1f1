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
use tokio::sync::watch;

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
    /// Present while a thread reloads the file for the connections that a cut has stalled.
    changes: Option<watch::Sender<()>>,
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
                changes: None,
            }))
        });
        *entry = Arc::downgrade(&source);
        source
    }

    /// Subscribes to changes of the conditions. One thread polls the file for all subscribers: a
    /// partition stalls thousands of connections, and a timer for each would saturate the cores.
    fn watch_conditions(source: &Arc<Mutex<Self>>) -> watch::Receiver<()> {
        let start_polling = || {
            let source = Arc::clone(source);
            std::thread::spawn(move || {
                loop {
                    std::thread::sleep(HEAL_POLL_INTERVAL);
                    let mut source = source.lock();
                    if source
                        .changes
                        .take_if(|changes| changes.is_closed())
                        .is_some()
                    {
                        return;
                    }
                    source.reload_conditions();
                }
            });
            watch::Sender::new(())
        };
        source
            .lock()
            .changes
            .get_or_insert_with(start_polling)
            .subscribe()
    }

    fn reload_conditions(&mut self) {
        let now = Instant::now();
        if now < self.next_reload {
            return;
        }
        self.next_reload = now + RELOAD_INTERVAL;
        let file_version = read_file_version(&self.path);
        if file_version.is_some() && file_version == self.file_version {
            return;
        }
        match read_json_file(&self.path) {
            Ok(conditions) => {
                (self.conditions, self.file_version) = (conditions, file_version);
                if let Some(changes) = &self.changes {
                    changes.send_replace(());
                }
            }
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

    /// Returns how long a datagram from `sender` at another site takes, unless it is lost.
    pub fn get_datagram_delay(&self, sender: PeerIdentity) -> Option<Duration> {
        let is_lost = self.query_conditions(|conditions| {
            conditions.is_blocked(sender, self.local)
                || conditions.is_port_blocked(sender, self.local)
                || rand::random::<f64>() < conditions.datagram_loss
        });
        (!is_lost).then(|| self.get_one_way_delay(sender))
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
        if let Some(source) = &self.source
            && self.query_conditions(&is_blocked)
        {
            let mut changes = Source::watch_conditions(source);
            while self.query_conditions(&is_blocked) && changes.changed().await.is_ok() {}
        }
    }

    fn query_conditions<T: Default>(&self, query: impl Fn(&Conditions) -> T) -> T {
        let Some(source) = &self.source else {
            return T::default();
        };
        let mut source = source.lock();
        source.reload_conditions();
        query(&source.conditions)
    }
}
