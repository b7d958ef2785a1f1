//! Requests of a site that reaches followers, but not the leader.
//!
//! The follower authenticates and admits a request, and answers it when it applies the entry, so
//! nothing comes back from the leader but the log itself.

use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::MonotonicTime;

use super::LogServer;
use crate::format::{decode, encode};
use crate::{FormatError, Submission};

/// How long a follower offers no route after it has failed to forward requests.
const FAILURE_HOLD_DOWN: Duration = Duration::from_secs(5);

impl LogServer {
    /// Says that forwarded requests did not reach the leader. Their senders then choose another
    /// follower, or repeat them here once this one offers a route again.
    pub fn record_forwarding_failure(&mut self, now: MonotonicTime) {
        self.forwarding_resumes_at = now + FAILURE_HOLD_DOWN;
        self.update_advertisement(now);
    }

    /// Says that another replica leads. The previous leader may have lost the forwarded requests.
    pub fn record_leader_change(&mut self, now: MonotonicTime) {
        self.forwarding_resumes_at = now;
        if self.is_forwarding && self.admission.pending_count() > 0 {
            self.discard_requests();
        }
        self.update_advertisement(now);
    }

    /// Returns a follower's requests, for the leader's [`Self::handle_forwarded_requests`]. Losing
    /// them is safe: their senders repeat them or time out.
    pub fn poll_forwarded_requests(&mut self) -> Option<Bytes> {
        (self.leader_since.is_none() && self.admission.count_queued_requests() > 0)
            .then(|| encode(&self.admission.take_forwarded_submissions()))
    }

    /// Queues another replica's [`Self::poll_forwarded_requests`], if this one leads.
    pub fn handle_forwarded_requests(
        &mut self,
        now: MonotonicTime,
        requests: &[u8],
    ) -> Result<(), FormatError> {
        if self.leader_since.is_some() {
            let submissions: Vec<Submission> = decode(requests)?;
            let operations = submissions
                .iter()
                .map(|submission| {
                    submission
                        .decode_operation()
                        .map(|(_, operation)| operation)
                })
                .collect::<Result<Vec<_>, _>>()?;
            for (submission, operation) in submissions.into_iter().zip(operations) {
                // If the request is refused or redundant, its sender times out.
                drop(self.queue_submission(now, None, operation, &submission));
            }
        }
        Ok(())
    }
}
