//! A replica's answers to read barriers.

use bytes::Bytes;
use flooddrop_core::MonotonicTime;

use super::LogServer;
use crate::Command;
use crate::attestation::Statement;
use crate::barrier::{AnswerKind, BarrierAnswer, ReceivedBarrier};
use crate::format::encode;
use crate::message::UpstreamMessage;

impl LogServer {
    /// Says that every entry committed before `read_time` has been applied, which answers the read
    /// barriers received until then. Call it several times a second, on followers too.
    pub fn confirm_read(&mut self, now: MonotonicTime, read_time: MonotonicTime) {
        // An agent that is ahead of an empty log, or of a new epoch's base, would count as current.
        let cursor = self.state().cursor();
        if cursor.is_empty() {
            self.empty_read_time = Some(read_time);
        } else if cursor.epoch >= self.epoch {
            self.read_time = self.read_time.max(Some(read_time));
            (self.first_read_time_ms).get_or_insert(self.machine.state().time_ms());
            self.answer_barriers(now);
        }
    }

    pub(super) fn answer_barriers(&mut self, now: MonotonicTime) {
        let read_time = self.read_time;
        // Strictly later readings are in causal order, even if the clock has stopped.
        self.send_answers(now, AnswerKind::Final, |received| {
            Some(received.received_at) < read_time
        });
    }

    /// Answers the barriers that were requested before the last confirmed read, but arrived after it.
    /// Call it several times a second.
    ///
    /// That comparison is wrong if the host was suspended. But a saved change is in the log of a
    /// majority, so it is enough that no replica answers while it holds a change that it has not
    /// applied. `list_unapplied_entries` must read the replica's log during this call.
    pub fn answer_barriers_provisionally(
        &mut self,
        now: MonotonicTime,
        list_unapplied_entries: impl FnOnce() -> Vec<Bytes>,
    ) {
        let Some(read_time) = self.read_time else {
            return;
        };
        let may_change_rules = |entry: &Bytes| {
            Command::decode(entry).map_or(true, |command| self.machine.may_change_rules(&command))
        };
        if list_unapplied_entries().iter().any(may_change_rules) {
            return;
        }
        self.send_answers(
            now,
            AnswerKind::Provisional(self.config.server),
            |received| !received.is_answered && received.barrier.requested_at <= read_time,
        );
    }

    fn send_answers(
        &mut self,
        now: MonotonicTime,
        kind: AnswerKind,
        is_satisfied: impl Fn(&ReceivedBarrier) -> bool,
    ) {
        let cursor = self.state().cursor();
        self.fanout.answer_barriers(now, kind, is_satisfied, |ids| {
            let answer = BarrierAnswer { ids, kind, cursor };
            let signature = Statement::Barriers(&answer).compute_signature(&*self.config.signer);
            encode(&UpstreamMessage::Barriers(answer, signature))
        });
    }
}
