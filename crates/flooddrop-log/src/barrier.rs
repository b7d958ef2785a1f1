//! The read barrier: a position that includes every change committed before an agent started.
//!
//! Any replica answers once its state is known to include those changes, so a barrier needs no
//! leader and no entry in the log. A replica's first answer may rest on its clock, which stops while
//! its host is suspended, so the agent needs such answers from a majority. Its last answer rests on
//! no clock, and is sufficient alone. `journal/leaderless-reads.md` has the argument.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, ServerId, convert_to_millis};
use serde::{Deserialize, Serialize};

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

/// Another server's barrier at a relay or a replica, until its final answer.
pub(crate) struct ReceivedBarrier {
    pub(crate) barrier: Barrier,
    /// When the first copy arrived.
    pub(crate) received_at: MonotonicTime,
    /// Whether an answer was sent since the last copy.
    pub(crate) is_answered: bool,
}

/// Why a replica knows that its state satisfies a barrier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum AnswerKind {
    /// By the clock of this replica, its last quorum read started after the agent's request.
    Provisional(ServerId),
    /// The replica started a quorum read after the barrier arrived.
    Final,
}

/// A replica's answer to the barriers `ids`, all of one site.
#[derive(Serialize, Deserialize)]
pub(crate) struct BarrierAnswer {
    pub(crate) ids: Vec<u64>,
    pub(crate) kind: AnswerKind,
    pub(crate) cursor: Cursor,
}

/// An agent's own barrier, until its state has reached sufficient answers.
pub(crate) struct PendingBarrier {
    pub(crate) barrier: Barrier,
    answers: BTreeMap<AnswerKind, Cursor>,
    next_send_at: MonotonicTime,
}

impl PendingBarrier {
    pub(crate) const fn new(now: MonotonicTime, id: u64) -> Self {
        Self {
            barrier: Barrier {
                id,
                requested_at: now,
            },
            answers: BTreeMap::new(),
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

    /// Keeps the lowest answer of each kind.
    pub(crate) fn record_answer(&mut self, answer: &BarrierAnswer) {
        let lowest = self.answers.entry(answer.kind).or_insert(answer.cursor);
        if !answer.cursor.has_reached(lowest) {
            *lowest = answer.cursor;
        }
    }

    /// Returns whether `cursor` has reached a final answer, or those of a majority of replicas.
    pub(crate) fn is_reached(&self, cursor: &Cursor, is_majority: impl Fn(usize) -> bool) -> bool {
        let answers = self.answers.iter();
        let mut reached = answers.filter(|(_, answer)| cursor.has_reached(answer));
        is_majority(reached.clone().count()) || reached.any(|(kind, _)| *kind == AnswerKind::Final)
    }
}
