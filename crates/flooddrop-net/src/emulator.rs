//! Applies a conditions file to what one node receives.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use flooddrop_config::read_json_file;
use flooddrop_core::{PeerIdentity, ServerId};

use crate::Conditions;

const RELOAD_INTERVAL: Duration = Duration::from_millis(10);
const HEAL_POLL_INTERVAL: Duration = Duration::from_millis(25);

struct Source {
    path: PathBuf,
    conditions: Conditions,
    next_reload: Instant,
}

/// One node's view of the emulated network. Without a conditions file it does nothing.
#[derive(Clone)]
pub struct Emulator {
    local: PeerIdentity,
    source: Option<Arc<Mutex<Source>>>,
}

impl Emulator {
    pub(crate) fn new(local: PeerIdentity, conditions_file: Option<PathBuf>) -> Self {
        let source = conditions_file.map(|path| {
            Arc::new(Mutex::new(Source {
                path,
                conditions: Conditions::default(),
                next_reload: Instant::now(),
            }))
        });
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

    pub(crate) fn get_one_way_delay(&self, peer: PeerIdentity) -> Duration {
        if peer.site == self.local.site {
            return Duration::ZERO;
        }
        self.query_conditions(|conditions| {
            Duration::try_from_secs_f64(conditions.wan_rtt_ms / 2000.0).unwrap_or_default()
        })
    }

    /// Waits until no cut blocks what `peer` sends to this node.
    pub(crate) async fn wait_for_inbound_path(&self, peer: PeerIdentity) {
        self.wait_while(|conditions| conditions.is_blocked(peer, self.local))
            .await;
    }

    /// Waits until no cut blocks either direction, and then for the two round trips of the TCP and
    /// TLS handshakes.
    pub(crate) async fn wait_for_handshake(&self, peer: PeerIdentity) {
        self.wait_while(|conditions| {
            conditions.is_blocked(peer, self.local) || conditions.is_blocked(self.local, peer)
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
        let mut source = source.lock().unwrap_or_else(PoisonError::into_inner);
        let now = Instant::now();
        if now >= source.next_reload {
            source.next_reload = now + RELOAD_INTERVAL;
            match read_json_file(&source.path) {
                Ok(conditions) => source.conditions = conditions,
                Err(error) => {
                    source.next_reload = now + Duration::from_secs(1);
                    tracing::warn!(%error, "keeping the previous network conditions");
                }
            }
        }
        query(&source.conditions)
    }
}
