//! Limits the backlog or snapshot in flight to one subscriber over the WAN.
//!
//! TCP fills the slowest queue of the path until it loses packets, and live batches and Raft would
//! wait in that queue. This window instead stops growing once the round trip does.

use std::collections::VecDeque;
use std::time::Duration;

use flooddrop_core::MonotonicTime;

/// What TCP's slow start has in flight in its fifth round trip.
const INITIAL_BYTES: usize = 192 << 10;
const MIN_BYTES: usize = 32 << 10;
/// A mark follows this many bytes, so the subscriber does not echo each short batch.
const MARK_INTERVAL_BYTES: usize = MIN_BYTES / 2;
/// The delay that a backlog may add to the path.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(100);

pub(super) struct BacklogWindow {
    limit_bytes: usize,
    in_flight_bytes: usize,
    unmarked_bytes: usize,
    /// When each unanswered mark was sent, and the bytes since the one before.
    marks: VecDeque<(MonotonicTime, usize)>,
    min_round_trip: Duration,
}

impl BacklogWindow {
    pub(super) const fn new() -> Self {
        Self {
            limit_bytes: INITIAL_BYTES,
            in_flight_bytes: 0,
            unmarked_bytes: 0,
            marks: VecDeque::new(),
            min_round_trip: Duration::MAX,
        }
    }

    pub(super) const fn is_open(&self) -> bool {
        self.in_flight_bytes < self.limit_bytes
    }

    pub(super) fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    /// Counts `byte_count` as sent, and returns whether a mark must follow.
    pub(super) fn record_send(&mut self, now: MonotonicTime, byte_count: usize) -> bool {
        self.in_flight_bytes += byte_count;
        self.unmarked_bytes += byte_count;
        let needs_mark = self.unmarked_bytes >= MARK_INTERVAL_BYTES;
        if needs_mark {
            self.push_mark(now);
        }
        needs_mark
    }

    pub(super) fn push_mark(&mut self, now: MonotonicTime) {
        let byte_count = std::mem::take(&mut self.unmarked_bytes);
        self.marks.push_back((now, byte_count));
    }

    /// In one round trip, the window doubles if the path has no queue, and else loses a quarter.
    pub(super) fn record_echo(&mut self, now: MonotonicTime) {
        let Some((sent_at, byte_count)) = self.marks.pop_front() else {
            return;
        };
        self.min_round_trip = self.min_round_trip.min(now - sent_at);
        if now - sent_at > self.min_round_trip + MAX_QUEUEING_DELAY {
            self.limit_bytes = MIN_BYTES.max(self.limit_bytes.saturating_sub(byte_count / 4));
        } else if self.in_flight_bytes * 2 >= self.limit_bytes {
            self.limit_bytes += byte_count;
        }
        self.in_flight_bytes -= byte_count;
    }
}
