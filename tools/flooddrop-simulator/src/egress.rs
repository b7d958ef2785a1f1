//! A replica's link: one bounded FIFO, which Raft shares with every connection.
//!
//! While the FIFO is full, the flows take turns by packet. That is the share that TCP converges to,
//! without its retransmissions.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flooddrop_core::MonotonicTime;

use crate::HostIndex;

const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(200);
const MAX_SEGMENT_BYTES: usize = 1200;
/// Ethernet, IP, TCP and TLS.
const HEADER_BYTES: usize = 90;

/// What TCP delivers in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Flow {
    /// The segments for one end of a connection.
    Connection { connection: usize, end: usize },
    /// The consensus messages for one replica.
    Raft(HostIndex),
}

struct SendBuffer<Message> {
    /// Each message, with its bytes that have yet to enter the FIFO.
    messages: VecDeque<(usize, Message)>,
    /// When the first of `messages` became the first.
    blocked_since: MonotonicTime,
}

pub(crate) struct EgressQueue<Message> {
    bytes_per_s: u32,
    /// When the last packet of the FIFO has been sent.
    idle_at: MonotonicTime,
    /// Has no empty buffer.
    buffers: BTreeMap<Flow, SendBuffer<Message>>,
    /// The keys of `buffers`, in the order of their turns.
    turns: VecDeque<Flow>,
}

impl<Message> EgressQueue<Message> {
    pub(crate) const fn new(bytes_per_s: u32) -> Self {
        Self {
            bytes_per_s,
            idle_at: MonotonicTime::ZERO,
            buffers: BTreeMap::new(),
            turns: VecDeque::new(),
        }
    }

    pub(crate) fn has_waiting_messages(&self) -> bool {
        !self.turns.is_empty()
    }

    /// Returns for how long no message of `flow` has entered the FIFO, although one is waiting.
    pub(crate) fn get_blocked_duration(&self, now: MonotonicTime, flow: Flow) -> Duration {
        (self.buffers.get(&flow)).map_or(Duration::ZERO, |buffer| now - buffer.blocked_since)
    }

    pub(crate) fn push_message(
        &mut self,
        now: MonotonicTime,
        flow: Flow,
        byte_count: usize,
        message: Message,
    ) {
        let buffer = self.buffers.entry(flow).or_insert_with(|| {
            self.turns.push_back(flow);
            SendBuffer {
                messages: VecDeque::new(),
                blocked_since: now,
            }
        });
        buffer.messages.push_back((byte_count, message));
    }

    /// Discards what has not entered the FIFO, as aborting a connection does.
    pub(crate) fn discard_flow(&mut self, flow: Flow) {
        if self.buffers.remove(&flow).is_some() {
            self.turns.retain(|other| *other != flow);
        }
    }

    /// Fills the FIFO. Returns the messages that are now completely in it, each with the delay until
    /// it has been sent.
    pub(crate) fn admit_packets(&mut self, now: MonotonicTime) -> Vec<(Duration, Message)> {
        let mut admitted = Vec::new();
        while self.idle_at - now < MAX_QUEUEING_DELAY
            && let Some(flow) = self.turns.pop_front()
            && let Some(buffer) = self.buffers.get_mut(&flow)
        {
            let (mut packet_bytes, mut completed) = (0, Vec::new());
            while let Some((byte_count, _)) = buffer.messages.front_mut() {
                let part_bytes = (*byte_count).min(MAX_SEGMENT_BYTES - packet_bytes);
                (*byte_count, packet_bytes) = (*byte_count - part_bytes, packet_bytes + part_bytes);
                if *byte_count > 0 {
                    break;
                }
                completed.extend(buffer.messages.pop_front());
                buffer.blocked_since = now;
            }
            let duration_s = (packet_bytes + HEADER_BYTES) as f64 / f64::from(self.bytes_per_s);
            self.idle_at = self.idle_at.max(now) + Duration::from_secs_f64(duration_s);
            let delay = self.idle_at - now;
            admitted.extend(completed.into_iter().map(|(_, message)| (delay, message)));
            if buffer.messages.is_empty() {
                self.buffers.remove(&flow);
            } else {
                self.turns.push_back(flow);
            }
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raft_waits_for_the_fifo_but_not_for_a_transfer() {
        let (mut queue, mut now) = (EgressQueue::new(1_000_000), MonotonicTime::ZERO);
        let transfer = Flow::Connection {
            connection: 0,
            end: 0,
        };
        queue.push_message(now, transfer, 1_200_000, "transfer");
        assert_eq!(queue.admit_packets(now), []);
        queue.push_message(now, Flow::Raft(1), 10, "heartbeat");
        let mut sent_times_ms = Vec::new();
        while queue.has_waiting_messages() {
            now += Duration::from_millis(10);
            let admitted = queue.admit_packets(now).into_iter();
            sent_times_ms.extend(admitted.map(|(delay, name)| (name, (now + delay).as_millis())));
        }
        assert_eq!(sent_times_ms, [("heartbeat", 202), ("transfer", 1290)]);
    }
}
