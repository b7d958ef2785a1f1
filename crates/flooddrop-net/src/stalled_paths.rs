//! Detects paths that silently drop full TCP segments: the peer accepts the connection, but the TLS
//! handshake stalls. A paused peer looks the same, and then only costs smaller packets.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A handshake that is cancelled sooner may only have been waiting for its round trip.
const MIN_STALL_DURATION: Duration = Duration::from_millis(400);
const STALL_RETENTION: Duration = Duration::from_mins(10);

/// The time of the last stalled handshake with each address.
#[derive(Default)]
pub(crate) struct StalledPaths(Mutex<HashMap<SocketAddr, Instant>>);

/// Records a stall if it is dropped with a `start_time`.
struct HandshakeGuard<'a> {
    paths: &'a StalledPaths,
    address: SocketAddr,
    start_time: Option<Instant>,
}

impl Drop for HandshakeGuard<'_> {
    fn drop(&mut self) {
        if (self.start_time).is_some_and(|time| time.elapsed() >= MIN_STALL_DURATION) {
            let mut stall_times = self.paths.0.lock();
            stall_times.retain(|_, time| time.elapsed() < STALL_RETENTION);
            stall_times.insert(self.address, Instant::now());
        }
    }
}

impl StalledPaths {
    pub(crate) fn contains_address(&self, address: SocketAddr) -> bool {
        let stall_time = self.0.lock().get(&address).copied();
        stall_time.is_some_and(|time| time.elapsed() < STALL_RETENTION)
    }

    /// Runs `handshake`, and records `address` if a timeout cancels it.
    pub(crate) async fn monitor_handshake<T>(
        &self,
        address: SocketAddr,
        handshake: impl Future<Output = T>,
    ) -> T {
        let mut guard = HandshakeGuard {
            paths: self,
            address,
            start_time: Some(Instant::now()),
        };
        let result = handshake.await;
        guard.start_time.take();
        result
    }
}
