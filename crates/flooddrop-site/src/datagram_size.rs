//! Falls back to small datagrams on a path that silently drops large ones.
//!
//! A repeated request for missing fragments asks for small datagrams, so a round completes over
//! any such path. A server that needs this in several consecutive rounds sends only small ones,
//! and its contributions tell combiners to send it only small ones.

use std::collections::BTreeSet;

use flooddrop_core::ServerId;
use serde::{Deserialize, Serialize};

use crate::fragment::{FragmentMask, PayloadFragment, count_datagrams};
use crate::round_clock::RoundClock;

/// With 10% random loss, this many consecutive rounds need the fallback once in 400,000.
const FALLBACK_ROUND_COUNT: u32 = 4;
/// The whole site tries full datagrams again at each multiple of this round number.
pub(crate) const RETRY_PERIOD_ROUNDS: u64 = 512;

/// How much of a payload one datagram carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DatagramSize {
    /// One fragment, in an IP packet of at most 576 bytes.
    Small,
    /// Three fragments, in an IP packet of at most 1,280 bytes.
    Full,
}

impl DatagramSize {
    /// Returns the size to request after `failure_count` requests had no effect.
    pub const fn after_failures(failure_count: u32) -> Self {
        if failure_count == 0 {
            Self::Full
        } else {
            Self::Small
        }
    }

    pub(crate) const fn fragment_count(self) -> usize {
        match self {
            Self::Small => 1,
            Self::Full => 3,
        }
    }

    /// Returns the fragments of a payload's first datagram.
    pub(crate) const fn first_fragments(self) -> FragmentMask {
        (1 << self.fragment_count()) - 1
    }
}

/// Chooses the size of the datagrams that this server sends.
#[derive(Default)]
pub(crate) struct BlackHoleDetector {
    has_lost_full_datagram: bool,
    /// Whether a datagram of the open round's result had more than one fragment.
    has_received_full_datagram: bool,
    /// The consecutive rounds that lost one.
    loss_round_count: u32,
    small_until_round: u64,
    /// The peers whose last contribution was sent in small datagrams.
    small_peers: BTreeSet<ServerId>,
}

impl BlackHoleDetector {
    pub(crate) const fn get_size(&self, round: u64) -> DatagramSize {
        if round < self.small_until_round {
            DatagramSize::Small
        } else {
            DatagramSize::Full
        }
    }

    pub(crate) fn get_size_for(&self, round: u64, peer: ServerId) -> DatagramSize {
        if self.small_peers.contains(&peer) {
            DatagramSize::Small
        } else {
            self.get_size(round)
        }
    }

    pub(crate) fn record_peer_size(&mut self, peer: ServerId, size: DatagramSize) {
        match size {
            DatagramSize::Small => self.small_peers.insert(peer),
            DatagramSize::Full => self.small_peers.remove(&peer),
        };
    }

    /// Records a request for `missing` fragments. It counts if it shows the first datagram of a
    /// payload lost twice, so that random loss counts no more often in a large payload.
    pub(crate) fn record_request(&mut self, missing: FragmentMask, size: DatagramSize) {
        const SECOND_FRAGMENT: FragmentMask = 0b10;
        self.has_lost_full_datagram |=
            size == DatagramSize::Small && missing & SECOND_FRAGMENT != 0;
    }

    pub(crate) fn record_result_fragment(&mut self, fragment: &PayloadFragment<'_>) {
        self.has_received_full_datagram |= count_datagrams(fragment.bytes, DatagramSize::Small) > 1;
    }

    /// A full queue explains the round's loss, and small datagrams would add to it. A server that waits
    /// for a core reads requests which its datagram has crossed, so its round is no evidence either way
    /// if a full datagram has arrived.
    pub(crate) fn close_round(&mut self, round: u64, clock: &RoundClock) {
        let has_lost = std::mem::take(&mut self.has_lost_full_datagram) && !clock.has_full_queue;
        let is_ambiguous =
            std::mem::take(&mut self.has_received_full_datagram) && clock.is_delayed();
        self.loss_round_count = if has_lost {
            (self.loss_round_count).saturating_add((!is_ambiguous).into())
        } else {
            0
        };
        if self.loss_round_count >= FALLBACK_ROUND_COUNT && round >= self.small_until_round {
            tracing::warn!("site datagrams of 1,280 bytes are being lost; sending at most 576");
            self.small_until_round = (round + 1).next_multiple_of(RETRY_PERIOD_ROUNDS);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use flooddrop_core::MonotonicTime;

    use super::*;
    use crate::config::ExchangeKind;
    use crate::fragment::{ALL_FRAGMENTS, DATAGRAM_PAYLOAD_BYTES, split_payload};

    #[test]
    fn repeated_requests_reduce_the_size_unless_timers_are_late_and_full_datagrams_arrive() {
        use DatagramSize::{Full, Small};
        let result = [0; 2 * DATAGRAM_PAYLOAD_BYTES];
        for (lateness_ms, result_size, expected) in
            [(0, Full, Small), (20, Full, Full), (20, Small, Small)]
        {
            let mut clock = RoundClock::new(ExchangeKind::default(), 0, MonotonicTime::ZERO);
            let mut detector = BlackHoleDetector::default();
            for round in 1..10 {
                clock.record_timer_lateness(Duration::from_millis(lateness_ms));
                detector.record_request(ALL_FRAGMENTS, Small);
                for fragment in split_payload(&result, ALL_FRAGMENTS, result_size) {
                    detector.record_result_fragment(&fragment);
                }
                detector.close_round(round, &clock);
            }
            assert_eq!(detector.get_size(10), expected);
        }
    }
}
