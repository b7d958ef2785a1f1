//! Detects paths that silently drop full TCP segments: the peer accepts the connection, but the TLS
//! handshake stalls. A paused peer looks the same, and then only costs smaller packets.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A handshake that is cancelled within this time, plus [`MIN_STALL_ROUND_TRIPS`], may only have
/// been waiting on a congested link, which smaller packets would slow further.
const MIN_STALL_DURATION: Duration = Duration::from_millis(400);
const MIN_STALL_ROUND_TRIPS: u32 = 4;
const STALL_RETENTION: Duration = Duration::from_mins(10);

/// The time of the last stalled handshake with each address.
#[derive(Default)]
pub(crate) struct StalledPaths(Mutex<HashMap<SocketAddr, Instant>>);

/// Records a stall if it is dropped after `deadline`.
struct HandshakeGuard<'a> {
    paths: &'a StalledPaths,
    address: SocketAddr,
    deadline: Option<Instant>,
}

impl Drop for HandshakeGuard<'_> {
    fn drop(&mut self) {
        if self.deadline.is_some_and(|time| Instant::now() >= time) {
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
        round_trip_time: Duration,
        handshake: impl Future<Output = T>,
    ) -> T {
        let mut guard = HandshakeGuard {
            paths: self,
            address,
            deadline: Some(
                Instant::now() + MIN_STALL_DURATION + round_trip_time * MIN_STALL_ROUND_TRIPS,
            ),
        };
        let result = handshake.await;
        guard.deadline.take();
        result
    }
}
