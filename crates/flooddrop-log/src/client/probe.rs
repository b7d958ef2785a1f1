//! The detector of a one-way partition: an upstream that sends, but does not receive.
//!
//! Whatever the upstream must receive, a request or a subscription, is followed by a probe. While
//! probes go unanswered, a stream that is already running stays usable, and nothing else does.

use std::time::Duration;

use flooddrop_core::MonotonicTime;

use crate::timing::{PROGRESS_TIMEOUT, RECONNECT_TIMEOUT};

/// A probe queues behind the requests before it, which may take this long for each byte: 2 MB/s.
const TIMEOUT_PER_QUEUED_BYTE: Duration = Duration::from_nanos(500);
/// The least time between probes. One that follows a request costs neither end a packet, since its
/// answer carries the request's TCP acknowledgement. So one that would travel alone waits longer.
const SHARED_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const SOLE_PROBE_INTERVAL: Duration = Duration::from_millis(450);
/// A probe behind more bytes than this may only be on a slow link: 4 s at 32 kbit/s.
const MAX_STALLED_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct DeliveryProbe {
    /// Set while a probe is due: the bytes sent since the last one.
    queued_byte_count: Option<usize>,
    /// The timeout of the unanswered probe.
    deadline: Option<MonotonicTime>,
    /// When a probe first timed out, if none has been answered since.
    failed_at: Option<MonotonicTime>,
    /// The bytes ahead of the unanswered probes.
    unanswered_byte_count: usize,
    sent_at: MonotonicTime,
    min_round_trip: Option<Duration>,
}

impl DeliveryProbe {
    /// Returns whether a probe has timed out, and none has been answered since.
    pub(super) const fn has_failed(&self) -> bool {
        self.failed_at.is_some()
    }

    /// Returns whether the path has failed for so long that TCP's next retransmission may come over
    /// 5 s after its repair.
    pub(super) fn is_stalled(&self, now: MonotonicTime) -> bool {
        self.unanswered_byte_count <= MAX_STALLED_BYTES
            && (self.failed_at).is_some_and(|time| now - time >= RECONNECT_TIMEOUT)
    }

    /// Makes a probe due, behind `byte_count` more bytes.
    pub(super) fn request_probe(&mut self, byte_count: usize) {
        *self.queued_byte_count.get_or_insert(0) += byte_count;
    }

    /// Returns the shortest round trip that a probe has taken.
    pub(super) fn record_acknowledgement(&mut self, now: MonotonicTime) -> Duration {
        (self.failed_at, self.deadline, self.unanswered_byte_count) = (None, None, 0);
        let round_trip = (now - self.sent_at).min(self.min_round_trip.unwrap_or(Duration::MAX));
        *self.min_round_trip.insert(round_trip)
    }

    /// Returns whether the path has just failed.
    pub(super) fn detect_failure(&mut self, now: MonotonicTime) -> bool {
        let is_new =
            self.deadline.take_if(|deadline| now >= *deadline).is_some() && !self.has_failed();
        if is_new {
            self.failed_at = Some(now);
        }
        is_new
    }

    /// Returns whether to send a probe now.
    pub(super) fn poll_send(&mut self, now: MonotonicTime, shares_packet: bool) -> bool {
        let interval = if shares_packet {
            SHARED_PROBE_INTERVAL
        } else {
            SOLE_PROBE_INTERVAL
        };
        let is_due = self.deadline.is_none()
            && (self.queued_byte_count.is_some() || self.has_failed())
            && now - self.sent_at >= interval;
        if is_due {
            self.sent_at = now;
            let byte_count = self.queued_byte_count.take().unwrap_or(0);
            self.unanswered_byte_count += byte_count;
            self.deadline =
                Some(now + PROGRESS_TIMEOUT + TIMEOUT_PER_QUEUED_BYTE.mul_f64(byte_count as f64));
        }
        is_due
    }
}
