//! Further conditions of the connections in a log-only fleet, and what has crossed them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{ConnectionId, MonotonicTime, PeerIdentity, Role, ServerId};

use crate::HostIndex;

/// The TLS, TCP and IP headers of a frame.
const FRAME_OVERHEAD_BYTES: usize = 80;
/// A held segment is tried again this often, without TCP's backoff.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// The longest frame that passes a path with a small MTU.
const MAX_SMALL_FRAME_BYTES: usize = 1300;
/// A receiver reports its progress on an incomplete frame this often.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// One end of a connection.
pub type Socket = (PeerIdentity, ConnectionId);

/// The conditions that a caller sets, and the counters that it reads. They do not apply to the
/// messages between replicas, except for the egress link.
#[derive(Default)]
pub struct LinkModel {
    /// Servers that reach only their own site.
    pub servers_without_wan: BTreeSet<ServerId>,
    /// Senders and receivers between which nothing arrives.
    pub one_way_cuts: BTreeSet<(ServerId, ServerId)>,
    /// Servers whose WAN path drops large packets. A connection stalls at its first long frame.
    pub servers_with_small_mtu: BTreeSet<ServerId>,
    /// Servers that do not run, and whose receive windows are full.
    pub paused_servers: BTreeSet<ServerId>,
    /// Senders whose frames share one link of [`Self::slow_bytes_per_ms`].
    pub slow_senders: BTreeSet<ServerId>,
    /// If this is not empty, only the frames to these servers cross that link.
    pub slow_receivers: BTreeSet<ServerId>,
    /// The rate of that link.
    pub slow_bytes_per_ms: usize,
    /// Replaces each frame as it is sent.
    pub corrupt_frame: Option<Box<dyn FnMut(Bytes) -> Bytes>>,
    /// The rate of each replica's egress link, which has one unbounded FIFO queue.
    pub egress_bytes_per_s: Option<f64>,
    /// Whether consensus messages overtake that queue.
    pub has_raft_priority: bool,
    /// The longest time that a packet has spent in that queue.
    pub max_egress_delay: Duration,
    /// The bytes of all frames between sites.
    pub wan_byte_count: usize,
    /// The frames that each server has sent to other sites, and their bytes.
    pub wan_egress: BTreeMap<ServerId, (usize, usize)>,
    /// The connections between sites that have opened.
    pub wan_handshake_count: usize,
    /// Whether to record [`Self::replica_packets`].
    pub counts_packets: bool,
    /// When a replica sent a frame on a socket, or acknowledged one, in intervals of 2 ms. What
    /// coincides is one packet.
    pub replica_packets: BTreeSet<(Socket, u64)>,
    /// What has crossed the slow link of each socket's next frame, and when that was last reported.
    partial_frames: BTreeMap<Socket, (usize, MonotonicTime)>,
    egress_idle_times: BTreeMap<HostIndex, MonotonicTime>,
    /// The sockets that share the slow link.
    active_sockets: BTreeSet<Socket>,
}

/// What becomes of the next segment of a connection.
#[derive(PartialEq, Eq)]
pub(crate) enum Passage {
    Complete,
    Held,
    /// It is held, and its receiver learns that a part has arrived.
    Partial,
}

impl LinkModel {
    /// Advances the next segment from `sender` to `socket`. `frame_bytes` is `None` unless it is a frame.
    pub(crate) fn advance_segment(
        &mut self,
        now: MonotonicTime,
        sender: PeerIdentity,
        socket: Socket,
        frame_bytes: Option<usize>,
    ) -> Passage {
        let receiver = socket.0;
        let lacks_wan = |server| {
            self.servers_without_wan.contains(server)
                || frame_bytes > Some(MAX_SMALL_FRAME_BYTES)
                    && self.servers_with_small_mtu.contains(server)
        };
        let is_held = sender.site != receiver.site
            && [sender.server, receiver.server].iter().any(lacks_wan)
            || (self.one_way_cuts).contains(&(sender.server, receiver.server))
            || self.paused_servers.contains(&receiver.server);
        let is_slow = self.slow_senders.contains(&sender.server)
            && (self.slow_receivers.is_empty() || self.slow_receivers.contains(&receiver.server));
        match frame_bytes {
            _ if is_held => {
                // The frame keeps its progress, and leaves its share of the link to the others.
                self.active_sockets.remove(&socket);
                Passage::Held
            }
            Some(length) if is_slow => self.advance_slow_frame(now, socket, length),
            _ => {
                self.discard_frame(socket);
                Passage::Complete
            }
        }
    }

    /// Shares the slow link equally between the sockets.
    fn advance_slow_frame(&mut self, now: MonotonicTime, socket: Socket, length: usize) -> Passage {
        let (byte_count, reported_at) = self.partial_frames.entry(socket).or_insert((0, now));
        if self.active_sockets.insert(socket) {
            return Passage::Held;
        }
        *byte_count += self.slow_bytes_per_ms * RETRY_INTERVAL.as_millis() as usize
            / self.active_sockets.len();
        if *byte_count >= length {
            self.discard_frame(socket);
            Passage::Complete
        } else if now - *reported_at >= PROGRESS_INTERVAL {
            *reported_at = now;
            Passage::Partial
        } else {
            Passage::Held
        }
    }

    pub(crate) fn discard_frame(&mut self, socket: Socket) {
        self.active_sockets.remove(&socket);
        self.partial_frames.remove(&socket);
    }

    /// Queues `byte_count` bytes on the egress link of `host`, and returns the delay until they have left.
    pub(crate) fn reserve_egress(
        &mut self,
        now: MonotonicTime,
        host: HostIndex,
        byte_count: usize,
    ) -> Duration {
        let Some(bytes_per_s) = self.egress_bytes_per_s else {
            return Duration::ZERO;
        };
        let duration_s = (byte_count + FRAME_OVERHEAD_BYTES) as f64 / bytes_per_s;
        let idle_time = self.egress_idle_times.entry(host).or_default();
        *idle_time = now.max(*idle_time) + Duration::from_secs_f64(duration_s);
        self.max_egress_delay = self.max_egress_delay.max(*idle_time - now);
        *idle_time - now
    }

    /// Counts a packet at `socket`, if that is a replica's.
    pub(crate) fn count_packet(&mut self, now: MonotonicTime, socket: Socket) {
        if self.counts_packets && socket.0.role == Role::Replica {
            self.replica_packets.insert((socket, now.as_millis() / 2));
        }
    }

    /// Counts a frame from `sender` that has arrived at `socket`.
    pub(crate) fn count_frame(
        &mut self,
        now: MonotonicTime,
        sender: PeerIdentity,
        socket: Socket,
        frame_bytes: usize,
    ) {
        if sender.site != socket.0.site {
            self.count_packet(now, socket);
            self.wan_byte_count += frame_bytes;
            let (frame_count, byte_count) = self.wan_egress.entry(sender.server).or_default();
            (*frame_count, *byte_count) = (*frame_count + 1, *byte_count + frame_bytes);
        }
    }
}
