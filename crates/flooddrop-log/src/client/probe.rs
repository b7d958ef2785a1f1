//! Detects an upstream that sends, but does not receive. Its stream is usable, but not its route.

use std::time::Duration;

use flooddrop_core::MonotonicTime;

const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A probe queues behind the requests before it, which may take this long for each byte: 2 MB/s.
const TIMEOUT_PER_REQUEST_BYTE: Duration = Duration::from_nanos(500);

#[derive(Default)]
pub(super) struct RouteProbe {
    /// Makes the next maintenance send a probe.
    pub(super) is_requested: bool,
    /// Set from a probe's timeout until any probe is acknowledged.
    pub(super) has_failed: bool,
    /// The requests since the last probe.
    request_byte_count: usize,
    deadline: Option<MonotonicTime>,
}

impl RouteProbe {
    pub(super) const fn record_request(&mut self, byte_count: usize) {
        self.is_requested = true;
        self.request_byte_count += byte_count;
    }

    pub(super) const fn record_acknowledgement(&mut self) {
        (self.has_failed, self.deadline) = (false, None);
    }

    /// Returns whether the route has just failed.
    pub(super) fn detect_failure(&mut self, now: MonotonicTime) -> bool {
        self.deadline.take_if(|deadline| now >= *deadline).is_some()
            && !std::mem::replace(&mut self.has_failed, true)
    }

    /// Returns whether to send a probe now.
    pub(super) fn poll_send(&mut self, now: MonotonicTime) -> bool {
        let is_due =
            self.deadline.is_none() && (std::mem::take(&mut self.is_requested) || self.has_failed);
        if is_due {
            let byte_count = std::mem::take(&mut self.request_byte_count);
            self.deadline =
                Some(now + PROBE_TIMEOUT + TIMEOUT_PER_REQUEST_BYTE.mul_f64(byte_count as f64));
        }
        is_due
    }
}
