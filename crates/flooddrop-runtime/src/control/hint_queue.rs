//! Holds the hints of other sites until the site's own datagrams are handled, and in a test fleet
//! until they have crossed the emulated link.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use flooddrop_net::{Emulator, SignedDatagram};
use tokio::time::Instant;

/// One hint from each site of the largest fleet. Further ones are discarded.
const MAX_QUEUED_COUNT: usize = 1024;

/// Each datagram with its arrival time, the earliest first.
#[derive(Default)]
pub(super) struct HintQueue(BinaryHeap<Reverse<(Instant, Vec<u8>)>>);

impl HintQueue {
    /// Queues `datagram`, unless it is no signed one. Returns whether it is one.
    pub(super) fn offer_datagram(&mut self, datagram: &[u8], emulator: &Emulator) -> bool {
        let Some(signed) = SignedDatagram::parse_datagram(datagram) else {
            return false;
        };
        let delay = if emulator.is_enabled() {
            (signed.peek_sender()).and_then(|sender| emulator.get_datagram_delay(sender))
        } else {
            Some(Duration::ZERO)
        };
        if let Some(delay) = delay.filter(|_| self.0.len() < MAX_QUEUED_COUNT) {
            (self.0).push(Reverse((Instant::now() + delay, datagram.to_vec())));
        }
        true
    }

    /// Waits until a datagram has arrived. Cancel-safe.
    pub(super) async fn wait_for_arrival(&self) {
        match self.0.peek() {
            None => std::future::pending().await,
            // A timer rounds up to the next millisecond, even for a time in the past.
            Some(Reverse((time, _))) if *time <= Instant::now() => {}
            Some(Reverse((time, _))) => tokio::time::sleep_until(*time).await,
        }
    }

    /// Removes a datagram that has arrived.
    pub(super) fn pop_datagram(&mut self) -> Option<Vec<u8>> {
        self.0.peek().filter(|next| next.0.0 <= Instant::now())?;
        self.0.pop().map(|Reverse((_, datagram))| datagram)
    }
}
