//! Applies a [`LinkModel`](crate::LinkModel) to the connections.

use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{ConnectionId, MonotonicTime};

use super::{Network, Outgoing, Segment};
use crate::HostIndex;
use crate::link_model::{Passage, RETRY_INTERVAL};
use crate::scheduler::{Scheduler, Task};

impl Network {
    /// Queues `outgoing` on the egress link of `host`, and returns the delay until it has left.
    pub(super) fn reserve_egress(
        &mut self,
        now: MonotonicTime,
        host: HostIndex,
        outgoing: &Outgoing,
    ) -> Duration {
        match (&mut self.links, outgoing) {
            (
                Some(links),
                Outgoing::Segment {
                    segment: Segment::Frame(frame),
                    ..
                },
            ) if self.config.replicas().contains(&host) => {
                links.reserve_egress(now, host, frame.len())
            }
            _ => Duration::ZERO,
        }
    }

    /// Counts a `frame` that `host` sends on the connection `id`, and returns what arrives.
    pub(super) fn inspect_frame(
        &mut self,
        now: MonotonicTime,
        host: HostIndex,
        id: ConnectionId,
        frame: Bytes,
    ) -> Bytes {
        let Some(links) = &mut self.links else {
            return frame;
        };
        links.count_packet(now, (self.config.build_endpoint(host).identity, id));
        match &mut links.corrupt_frame {
            Some(corrupt_frame) => corrupt_frame(frame),
            None => frame,
        }
    }

    /// Advances the next segment to `end`. Counts it if it is complete, and else schedules a retry.
    pub(super) fn advance_segment(
        &mut self,
        scheduler: &mut Scheduler,
        connection: usize,
        end: usize,
    ) -> Passage {
        if self.links.is_none() {
            return Passage::Complete;
        }
        let ends = &self.connections[connection].ends;
        let (state, peer, now) = (&ends[end], &ends[1 - end], scheduler.now);
        let latency = self.get_latency(peer.host, state.host);
        let (Some(links), Some((_, segment))) = (&mut self.links, state.incoming.front()) else {
            return Passage::Complete;
        };
        let sender = self.config.build_endpoint(peer.host).identity;
        let socket = (self.config.build_endpoint(state.host).identity, state.id);
        let (is_abandoned, frame_bytes) = match segment {
            Segment::Open => (!peer.is_open, None),
            Segment::Frame(frame) => (!state.is_open, Some(frame.len())),
            _ => (!state.is_open, None),
        };
        if is_abandoned {
            links.discard_frame(socket);
            self.connections[connection].ends[end].incoming.clear();
            return Passage::Held;
        }
        let passage = links.advance_segment(now, sender, socket, frame_bytes);
        match segment {
            _ if passage != Passage::Complete => {
                scheduler.schedule_task(RETRY_INTERVAL, Task::Transmit { connection, end });
            }
            // With client certificates, the acceptor's handshake takes a round trip more.
            Segment::Open => self.connections[connection].authenticated_at = now + 2 * latency,
            Segment::Accept => {
                links.wan_handshake_count += usize::from(sender.site != socket.0.site);
            }
            Segment::Frame(frame) => links.count_frame(now, sender, socket, frame.len()),
            Segment::Flush | Segment::Close => {}
        }
        passage
    }

    pub(crate) fn count_queued_bytes(&self, host: HostIndex) -> usize {
        let ends = self
            .connections
            .iter()
            .flat_map(|connection| &connection.ends);
        (ends.filter(|end| end.host == host && end.is_open))
            .flat_map(|end| &end.incoming)
            .map(|(_, segment)| segment.count_bytes())
            .sum()
    }
}
