//! The read barrier: a position that includes every change committed before an agent started.
//!
//! Any replica answers once its state is known to include those changes, so a barrier needs no
//! leader and no entry in the log. `journal/leaderless-reads.md` has the argument.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, convert_to_millis};

use crate::Cursor;
use crate::message::SubscriberMessage;

/// The sender understates a barrier's age by 1 in this many, for the difference in clock rates.
const CLOCK_RATE_MARGIN_DIVISOR: u64 = 100;
/// A repetition covers an answer from a log that has since been replaced.
const RESEND_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(crate) struct Barrier {
    /// Unique in the fleet.
    pub(crate) id: u64,
    /// On this process's clock, no earlier than the agent's request.
    pub(crate) requested_at: MonotonicTime,
}

impl Barrier {
    pub(crate) fn to_message(self, now: MonotonicTime) -> SubscriberMessage {
        let age_ms = convert_to_millis(now - self.requested_at);
        SubscriberMessage::Barrier {
            id: self.id,
            age_ms: age_ms - age_ms / CLOCK_RATE_MARGIN_DIVISOR,
        }
    }
}

/// An agent's own barrier, until its state has reached the answer.
pub(crate) struct PendingBarrier {
    pub(crate) barrier: Barrier,
    answer: Option<Cursor>,
    next_send_at: MonotonicTime,
}

impl PendingBarrier {
    pub(crate) const fn new(now: MonotonicTime, id: u64) -> Self {
        Self {
            barrier: Barrier {
                id,
                requested_at: now,
            },
            answer: None,
            next_send_at: now,
        }
    }

    /// Returns the barrier if it is due to be sent on the open connections.
    pub(crate) fn poll_send(&mut self, now: MonotonicTime) -> Option<Barrier> {
        (now >= self.next_send_at).then(|| {
            self.next_send_at = now + RESEND_INTERVAL;
            self.barrier
        })
    }

    /// Keeps the lowest answer, since any one is sufficient.
    pub(crate) fn record_answer(&mut self, cursor: Cursor) {
        let lower = self.answer.filter(|answer| cursor.has_reached(answer));
        self.answer = lower.or(Some(cursor));
    }

    pub(crate) fn is_reached(&self, cursor: &Cursor) -> bool {
        self.answer
            .is_some_and(|answer| cursor.has_reached(&answer))
    }
}
