//! How many copies of a datagram get one through a saturated receive queue.
//!
//! Only the recipient knows its loss, and its own datagrams leave unharmed, so each of them names
//! the number of copies that it needs. A saturated server also sends that many itself: the flood
//! probably reaches its peers too, which would otherwise never hear the request.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::MonotonicTime;

use crate::wire::SessionId;

/// Enough for 92% loss. Beyond that, retries make up for the rest, and then a server decides alone.
const MAX_COPY_COUNT: u8 = 64;
/// The share of datagrams of which every copy may be lost. One in 20 rounds then needs a retry.
const MAX_RESIDUAL_LOSS: f64 = 0.005;
/// Beyond this loss, one datagram in seven loses all its copies. The parts of results that still
/// arrive would only keep a server from deciding alone.
const MAX_ROUND_LOSS: f64 = 0.97;
/// In a large site, a peer's next datagram may come seconds after its loss has ended.
const REQUEST_LIFETIME: Duration = Duration::from_secs(1);

/// Returns the number of copies for a recipient that loses `loss_ratio` of its packets.
fn compute_copy_count(loss_ratio: f64) -> u8 {
    let is_enough = |count: &u8| loss_ratio.powi((*count).into()) <= MAX_RESIDUAL_LOSS;
    (1..MAX_COPY_COUNT)
        .find(is_enough)
        .unwrap_or(MAX_COPY_COUNT)
}

#[derive(Debug, Default)]
pub(crate) struct Redundancy {
    /// The copies that this server needs, besides the first.
    pub(crate) own_extra_count: u8,
    /// Whether this server loses so much that it ignores its peers' rounds, and runs its own.
    pub(crate) is_isolated: bool,
    /// The further copies for each peer that needs any, and when it said so.
    peer_requests: BTreeMap<SessionId, (u8, MonotonicTime)>,
}

impl Redundancy {
    pub(crate) fn set_loss(&mut self, now: MonotonicTime, loss_ratio: f64) {
        self.is_isolated = loss_ratio > MAX_ROUND_LOSS;
        self.own_extra_count = compute_copy_count(loss_ratio) - 1;
        (self.peer_requests).retain(|_, (_, time)| now - *time < REQUEST_LIFETIME);
    }

    pub(crate) fn record_request(&mut self, now: MonotonicTime, peer: SessionId, extra_count: u8) {
        match extra_count.min(MAX_COPY_COUNT - 1) {
            0 => self.peer_requests.remove(&peer),
            count => self.peer_requests.insert(peer, (count, now)),
        };
    }

    /// Returns whether this server or a peer needs copies.
    pub(crate) fn is_in_use(&self) -> bool {
        self.own_extra_count > 0 || !self.peer_requests.is_empty()
    }

    pub(crate) fn get_copy_count(&self, recipient: SessionId) -> u8 {
        let request = self.peer_requests.get(&recipient);
        1 + request
            .map_or(0, |(count, _)| *count)
            .max(self.own_extra_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_count_follows_the_loss() {
        let counts = [0.0, 0.004, 0.01, 0.5, 0.85, 1.0].map(compute_copy_count);
        assert_eq!(counts, [1, 1, 2, 8, 33, 64]);
    }
}
