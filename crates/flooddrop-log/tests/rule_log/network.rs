//! Ordered connections in virtual time. A partition holds frames, as TCP does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{
    ConnectionId, LinkCommand, LinkEvent, MonotonicTime, PeerIdentity, Role, ServerId, SiteId,
};

pub(crate) const WAN_DELAY: Duration = Duration::from_millis(100);
const REGION_DELAY: Duration = Duration::from_millis(10);
const SITE_DELAY: Duration = Duration::from_millis(1);

/// The TLS, TCP and IP headers of a frame.
const FRAME_OVERHEAD_BYTES: usize = 80;

/// One end of a connection.
pub(crate) type Socket = (PeerIdentity, ConnectionId);

#[derive(Default)]
pub(crate) struct Network {
    remote_sockets: BTreeMap<Socket, Socket>,
    /// The events on their way to each socket, with their arrival times and senders.
    queues: BTreeMap<Socket, VecDeque<(MonotonicTime, PeerIdentity, LinkEvent)>>,
    inbound_count: u64,
    /// Servers that reach only their own site.
    pub(crate) servers_without_wan: BTreeSet<ServerId>,
    /// Senders and receivers between which nothing arrives.
    pub(crate) one_way_cuts: BTreeSet<(ServerId, ServerId)>,
    /// Servers whose WAN path drops large packets. A connection stalls at its first long frame.
    pub(crate) servers_with_small_mtu: BTreeSet<ServerId>,
    /// Senders whose WAN frames share one link of [`Self::slow_bytes_per_ms`].
    pub(crate) slow_senders: BTreeSet<ServerId>,
    /// If this is not empty, only the frames to these servers cross that link.
    pub(crate) slow_receivers: BTreeSet<ServerId>,
    pub(crate) slow_bytes_per_ms: usize,
    /// What has crossed that link of each socket's next frame, and when the last event was reported.
    partial_frames: BTreeMap<Socket, (usize, MonotonicTime)>,
    last_step_at: MonotonicTime,
    pub(crate) paused_servers: BTreeSet<ServerId>,
    pub(crate) dead_servers: BTreeSet<ServerId>,
    pub(crate) wan_byte_count: usize,
    /// The frames that each server has sent to other sites, and their bytes.
    pub(crate) wan_egress: BTreeMap<ServerId, (usize, usize)>,
    /// Sites in one region are [`REGION_DELAY`] apart.
    pub(crate) regions: BTreeMap<SiteId, usize>,
    pub(crate) corrupt_frame: Option<Box<dyn FnMut(Bytes) -> Bytes>>,
    pub(crate) wan_handshake_count: usize,
    /// When a replica sent a frame on a socket, or acknowledged one. What coincides is one packet.
    pub(crate) replica_packets: BTreeSet<(Socket, MonotonicTime)>,
    pub(crate) counts_packets: bool,
    /// The rate of each replica's egress link, which has one unbounded FIFO queue.
    pub(crate) egress_bytes_per_s: Option<f64>,
    egress_idle_times: BTreeMap<ServerId, MonotonicTime>,
    pub(crate) max_egress_delay: Duration,
}

/// An empty `selection` has every server.
fn is_selected(selection: &BTreeSet<ServerId>, identity: PeerIdentity) -> bool {
    selection.is_empty() || selection.contains(&identity.server)
}

impl Network {
    fn get_delay(&self, from: PeerIdentity, to: PeerIdentity) -> Duration {
        let region = self.regions.get(&from.site);
        if from.site == to.site {
            SITE_DELAY
        } else if region.is_some() && region == self.regions.get(&to.site) {
            REGION_DELAY
        } else {
            WAN_DELAY
        }
    }

    pub(crate) fn is_running(&self, server: ServerId) -> bool {
        !self.paused_servers.contains(&server) && !self.dead_servers.contains(&server)
    }

    /// Queues a frame on the egress link of `sender`, and returns when it has left.
    pub(crate) fn reserve_egress(
        &mut self,
        now: MonotonicTime,
        sender: PeerIdentity,
        frame_bytes: usize,
    ) -> MonotonicTime {
        let Some(bytes_per_s) = self
            .egress_bytes_per_s
            .filter(|_| sender.role == Role::Replica)
        else {
            return now;
        };
        let duration_s = (frame_bytes + FRAME_OVERHEAD_BYTES) as f64 / bytes_per_s;
        let idle_time = self.egress_idle_times.entry(sender.server).or_default();
        *idle_time = now.max(*idle_time) + Duration::from_secs_f64(duration_s);
        self.max_egress_delay = self.max_egress_delay.max(*idle_time - now);
        *idle_time
    }

    fn push_event(
        &mut self,
        sent_at: MonotonicTime,
        from: PeerIdentity,
        to: Socket,
        event: LinkEvent,
    ) {
        let arrival = sent_at + self.get_delay(from, to.0);
        self.queues
            .entry(to)
            .or_default()
            .push_back((arrival, from, event));
    }

    pub(crate) fn execute_command(
        &mut self,
        now: MonotonicTime,
        sender: PeerIdentity,
        command: LinkCommand,
    ) {
        match command {
            LinkCommand::Connect(connection, endpoint)
                if self.dead_servers.contains(&endpoint.identity.server) =>
            {
                self.push_event(
                    now,
                    endpoint.identity,
                    (sender, connection),
                    LinkEvent::Closed(connection),
                );
            }
            LinkCommand::Connect(connection, endpoint) => {
                self.inbound_count += 1;
                let (local, remote) = (
                    (sender, connection),
                    (endpoint.identity, ConnectionId::Inbound(self.inbound_count)),
                );
                self.remote_sockets
                    .extend([(local, remote), (remote, local)]);
                // TCP and TLS take a round trip each.
                let delay = self.get_delay(sender, remote.0);
                self.push_event(
                    now + delay * 3,
                    remote.0,
                    local,
                    LinkEvent::Connected(connection, remote.0),
                );
                self.push_event(
                    now + delay * 4,
                    sender,
                    remote,
                    LinkEvent::Connected(remote.1, sender),
                );
            }
            LinkCommand::Send(connection, mut frame) => {
                if let Some(corrupt_frame) = &mut self.corrupt_frame {
                    frame = corrupt_frame(frame);
                }
                if let Some(&remote) = self.remote_sockets.get(&(sender, connection)) {
                    if self.counts_packets && sender.role == Role::Replica {
                        self.replica_packets.insert(((sender, connection), now));
                    }
                    let sent_at = self.reserve_egress(now, sender, frame.len());
                    self.push_event(sent_at, sender, remote, LinkEvent::Frame(remote.1, frame));
                }
            }
            // The marker travels behind the frames, and `take_due_events` returns it to the sender.
            LinkCommand::Flush(connection) => {
                if let Some(&remote) = self.remote_sockets.get(&(sender, connection)) {
                    self.push_event(now, sender, remote, LinkEvent::Flushed(connection));
                }
            }
            LinkCommand::Close(connection) => self.close_socket(now, (sender, connection)),
        }
    }

    fn close_socket(&mut self, now: MonotonicTime, socket: Socket) {
        self.queues.remove(&socket);
        if let Some(remote) = self.remote_sockets.remove(&socket) {
            self.remote_sockets.remove(&remote);
            if let Some((_, _, LinkEvent::Connected(ConnectionId::Inbound(_), _))) =
                self.queues.get(&remote).and_then(VecDeque::front)
            {
                self.queues.remove(&remote);
            } else {
                self.push_event(now, socket.0, remote, LinkEvent::Closed(remote.1));
            }
        }
    }

    pub(crate) fn kill_server(&mut self, now: MonotonicTime, server: ServerId) {
        self.dead_servers.insert(server);
        let sockets: Vec<_> = self
            .remote_sockets
            .keys()
            .chain(self.queues.keys())
            .filter(|socket| socket.0.server == server)
            .copied()
            .collect();
        for socket in sockets {
            self.close_socket(now, socket);
        }
    }

    pub(crate) fn count_queued_bytes(&self, server: ServerId) -> usize {
        let events = self
            .queues
            .iter()
            .filter(|(socket, _)| socket.0.server == server)
            .flat_map(|(_, queue)| queue);
        events
            .map(|(_, _, event)| {
                if let LinkEvent::Frame(_, frame) = event {
                    frame.len()
                } else {
                    0
                }
            })
            .sum()
    }

    /// Shares the slow link equally between the sockets. Returns the reports of their progress, and
    /// the sockets whose next frame is incomplete.
    fn advance_slow_link(
        &mut self,
        now: MonotonicTime,
    ) -> (Vec<(PeerIdentity, LinkEvent)>, BTreeSet<Socket>) {
        let elapsed = now - std::mem::replace(&mut self.last_step_at, now);
        let mut frames = Vec::new();
        for (socket, queue) in &self.queues {
            if let Some((arrival, sender, LinkEvent::Frame(_, frame))) = queue.front()
                && *arrival <= now
                && self.slow_senders.contains(&sender.server)
                && is_selected(&self.slow_receivers, socket.0)
                && !self.servers_without_wan.contains(&sender.server)
                && !self.servers_without_wan.contains(&socket.0.server)
            {
                frames.push((*socket, frame.len()));
            }
        }
        let share = self.slow_bytes_per_ms * elapsed.as_millis() as usize / frames.len().max(1);
        let (mut events, mut incomplete_sockets) = (Vec::new(), BTreeSet::new());
        for (socket, length) in frames {
            let (byte_count, reported_at) = self.partial_frames.entry(socket).or_insert((0, now));
            *byte_count += share;
            if *byte_count >= length {
                self.partial_frames.remove(&socket);
                continue;
            }
            incomplete_sockets.insert(socket);
            if now - *reported_at >= Duration::from_millis(100) {
                *reported_at = now;
                events.push((socket.0, LinkEvent::Receiving(socket.1)));
            }
        }
        (events, incomplete_sockets)
    }

    pub(crate) fn take_due_events(&mut self, now: MonotonicTime) -> Vec<(PeerIdentity, LinkEvent)> {
        let (mut events, incomplete_sockets) = self.advance_slow_link(now);
        self.queues.retain(|socket @ &(receiver, _), queue| {
            let mut is_link_busy = incomplete_sockets.contains(socket);
            while let Some((_, sender, event)) = queue.pop_front_if(|(arrival, sender, event)| {
                let is_long = matches!(event, LinkEvent::Frame(_, frame) if frame.len() > 1300);
                let is_cut_off = sender.site != receiver.site
                    && [sender.server, receiver.server].iter().any(|server| {
                        self.servers_without_wan.contains(server)
                            || is_long && self.servers_with_small_mtu.contains(server)
                    })
                    || self
                        .one_way_cuts
                        .contains(&(sender.server, receiver.server));
                let is_delayed = self.slow_senders.contains(&sender.server)
                    && is_selected(&self.slow_receivers, receiver)
                    && std::mem::replace(&mut is_link_busy, true);
                !is_delayed
                    && *arrival <= now
                    && !is_cut_off
                    && !self.paused_servers.contains(&receiver.server)
            }) {
                match &event {
                    _ if sender.site == receiver.site => {}
                    LinkEvent::Frame(_, frame) => {
                        if self.counts_packets && receiver.role == Role::Replica {
                            self.replica_packets.insert((*socket, now));
                        }
                        self.wan_byte_count += frame.len();
                        let (frame_count, byte_count) =
                            self.wan_egress.entry(sender.server).or_default();
                        (*frame_count, *byte_count) = (*frame_count + 1, *byte_count + frame.len());
                    }
                    LinkEvent::Connected(ConnectionId::Inbound(_), _) => {
                        self.wan_handshake_count += 1;
                    }
                    _ => {}
                }
                events.push((
                    if matches!(event, LinkEvent::Flushed(_)) {
                        sender
                    } else {
                        receiver
                    },
                    event,
                ));
            }
            !queue.is_empty()
        });
        events
    }
}
