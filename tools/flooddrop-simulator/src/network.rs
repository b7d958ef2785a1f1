//! The network: lossy datagrams, ordered connections, one-way partitions and blocked ports.

mod log_only;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{ConnectionId, LinkCommand, LinkEvent, MonotonicTime};
use flooddrop_site::Transmit;
use rand::RngExt;

use crate::consensus::ConsensusMessage;
use crate::egress::{EgressQueue, Flow};
use crate::link_model::{LinkModel, Passage};
use crate::scheduler::{Input, Scheduler, Task};
use crate::{FleetConfig, HostIndex, HostSet};

/// TCP's first retransmission timeout. It doubles while the path is cut.
const INITIAL_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// A one-way cut stops the other direction too, after this many segments without acknowledgement.
const CONGESTION_WINDOW_SEGMENTS: u8 = 10;
const ADMISSION_INTERVAL: Duration = Duration::from_millis(10);
/// A follower that gets no message for this long has lost its leader: the lease of a real one.
const LEADER_LEASE: Duration = Duration::from_secs(1);
const INITIATOR: usize = 0;
const ACCEPTOR: usize = 1;
/// The time between two copies of a datagram, as in a real agent.
const COPY_INTERVAL: Duration = Duration::from_micros(100);
/// The time that a datagram waits in a full receive queue.
const FULL_QUEUE_DELAY: Duration = Duration::from_millis(8);
pub(crate) const LOG_ONLY_SYNC_DURATION: Duration = Duration::from_micros(500);
const LOG_ONLY_SITE_LATENCY: Duration = Duration::from_millis(1);
const IPV6_AND_UDP_HEADER_BYTES: usize = 48;

/// A partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cut {
    /// What these hosts send to `receivers` is lost.
    pub senders: HostSet,
    /// The other side.
    pub receivers: HostSet,
    /// Whether `senders` still hear `receivers`.
    pub is_one_way: bool,
}

impl Cut {
    /// Cuts `hosts` off from all others. They still reach each other.
    pub fn around(hosts: impl IntoIterator<Item = HostIndex>) -> Self {
        let senders: HostSet = hosts.into_iter().collect();
        Self {
            senders,
            receivers: !senders,
            is_one_way: false,
        }
    }

    /// Cuts both directions between two groups.
    pub fn between(
        left: impl IntoIterator<Item = HostIndex>,
        right: impl IntoIterator<Item = HostIndex>,
    ) -> Self {
        Self {
            receivers: right.into_iter().collect(),
            ..Self::around(left)
        }
    }

    fn blocks_path(&self, source: HostIndex, destination: HostIndex) -> bool {
        let blocks =
            |sender, receiver| self.senders.contains(sender) && self.receivers.contains(receiver);
        blocks(source, destination) || !self.is_one_way && blocks(destination, source)
    }
}

/// The probability of each fault, for each datagram.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct DatagramFaults {
    /// It is lost.
    pub loss: f64,
    /// It arrives twice.
    pub duplication: f64,
    /// It is delayed by up to 300 ms, so that later ones overtake it.
    pub reordering: f64,
}

/// The protocol of a connection. Each has its own connection IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LinkService {
    Log,
    Exchange,
}

#[derive(Debug)]
enum Segment {
    Open,
    Accept,
    Frame(Bytes),
    /// Reports `Flushed` to its sender.
    Flush,
    Close,
}

impl Segment {
    fn count_bytes(&self) -> usize {
        /// A certificate, a key share and a signature.
        const HANDSHAKE_BYTES: usize = 1000;
        match self {
            Self::Open | Self::Accept => HANDSHAKE_BYTES,
            Self::Frame(frame) => frame.len(),
            Self::Flush | Self::Close => 0,
        }
    }
}

/// What a host sends.
enum Outgoing {
    Segment {
        connection: usize,
        end: usize,
        segment: Segment,
    },
    Consensus(HostIndex, ConsensusMessage),
}

/// One end of a connection, and the segments on their way to it.
struct End {
    host: HostIndex,
    id: ConnectionId,
    is_open: bool,
    incoming: VecDeque<(MonotonicTime, Segment)>,
    retransmission_timeout: Duration,
    /// The segments delivered since an acknowledgement last reached their sender.
    unacknowledged_count: u8,
}

struct Connection {
    service: LinkService,
    ends: [End; 2],
    /// What the initiator sends before the handshake completes.
    early_segments: Option<Vec<Segment>>,
    /// The acceptor's frames leave no earlier than this.
    authenticated_at: MonotonicTime,
}

pub(crate) struct Network {
    config: FleetConfig,
    pub(crate) cuts: Vec<Cut>,
    /// The members of each group reach only each other.
    pub(crate) isolated_groups: Vec<BTreeSet<HostIndex>>,
    pub(crate) datagram_faults: DatagramFaults,
    /// The hosts whose inbound connections carry nothing, while their outbound ones work.
    pub(crate) blocked_ports: BTreeSet<HostIndex>,
    /// Larger datagrams to or from each host are lost. Connections limit their own segments.
    pub(crate) mtus: BTreeMap<HostIndex, usize>,
    /// The share of its datagrams that each saturated host loses.
    pub(crate) receive_losses: BTreeMap<HostIndex, f64>,
    /// The round trip between each pair of sites. If empty, all have the configured one.
    pub(crate) site_rtts: Vec<Vec<Duration>>,
    /// Present while a log-only fleet runs.
    pub(crate) links: Option<LinkModel>,
    /// The hosts whose link is limited, and whether a [`Task::AdmitPackets`] is scheduled.
    egress_queues: BTreeMap<HostIndex, (EgressQueue<Outgoing>, bool)>,
    connections: Vec<Connection>,
    /// The connection and the end of each open connection ID.
    open_ends: BTreeMap<(HostIndex, LinkService, ConnectionId), (usize, usize)>,
}

impl Network {
    pub(crate) fn new(config: FleetConfig) -> Self {
        Self {
            links: None,
            config,
            cuts: Vec::new(),
            isolated_groups: Vec::new(),
            datagram_faults: DatagramFaults::default(),
            blocked_ports: BTreeSet::new(),
            mtus: BTreeMap::new(),
            receive_losses: BTreeMap::new(),
            site_rtts: Vec::new(),
            egress_queues: BTreeMap::new(),
            connections: Vec::new(),
            open_ends: BTreeMap::new(),
        }
    }

    pub(crate) fn get_service(&self, connection: usize) -> LinkService {
        self.connections[connection].service
    }

    pub(crate) fn is_blocked(&self, source: HostIndex, destination: HostIndex) -> bool {
        self.cuts
            .iter()
            .any(|cut| cut.blocks_path(source, destination))
            || self
                .isolated_groups
                .iter()
                .any(|group| group.contains(&source) != group.contains(&destination))
    }

    pub(crate) fn are_connected(&self, left: HostIndex, right: HostIndex) -> bool {
        !self.is_blocked(left, right) && !self.is_blocked(right, left)
    }

    pub(crate) fn get_latency(&self, source: HostIndex, destination: HostIndex) -> Duration {
        // In a large fleet a replica is far from the other replicas and from nearly every agent.
        let has_replica = self.config.replicas().contains(&source.max(destination));
        let is_wan =
            has_replica || self.config.get_site(source) != self.config.get_site(destination);
        let [row, column] =
            [source, destination].map(|host| usize::from(self.config.get_site(host)));
        let rtt = (self.site_rtts.get(row))
            .filter(|_| !(has_replica && self.config.is_log_only))
            .map_or(self.config.wan_rtt, |rtts| rtts[column]);
        match (self.config.is_log_only, is_wan) {
            (false, _) => Duration::from_micros(100) + rtt / 2 * u32::from(is_wan),
            // The round trip between two replicas includes the follower's fsync.
            (true, _) if self.config.replicas().contains(&source.min(destination)) => {
                (rtt / 2).saturating_sub(LOG_ONLY_SYNC_DURATION * 3 / 5)
            }
            (true, true) => rtt / 2,
            (true, false) => LOG_ONLY_SITE_LATENCY,
        }
    }

    pub(crate) fn limit_egress(&mut self, host: HostIndex, bytes_per_s: u32) {
        (self.egress_queues).insert(host, (EgressQueue::new(bytes_per_s), false));
    }

    /// Returns whether the egress queue of `leader` keeps its messages from `follower` for too long.
    pub(crate) fn is_starved(
        &self,
        now: MonotonicTime,
        leader: HostIndex,
        follower: HostIndex,
    ) -> bool {
        (self.egress_queues.get(&leader)).is_some_and(|(queue, _)| {
            queue.get_blocked_duration(now, Flow::Raft(follower)) > LEADER_LEASE
        })
    }

    pub(crate) fn send_consensus_messages(
        &mut self,
        scheduler: &mut Scheduler,
        host: HostIndex,
        messages: Vec<(HostIndex, ConsensusMessage)>,
    ) {
        // The connections share the link, so the copies of an entry are complete at the same time.
        let delay = (self.links.as_mut().filter(|_| !messages.is_empty())).map(|links| {
            let byte_count = messages
                .iter()
                .map(|(_, message)| message.count_bytes())
                .sum();
            links.reserve_egress(scheduler.now, host, byte_count)
                * u32::from(!links.has_raft_priority)
        });
        for (peer, message) in messages {
            let outgoing = Outgoing::Consensus(peer, message);
            match delay {
                Some(delay) => self.schedule_arrival(scheduler, host, delay, outgoing),
                None => self.send_outgoing(scheduler, host, outgoing),
            }
        }
    }

    fn send_outgoing(&mut self, scheduler: &mut Scheduler, host: HostIndex, outgoing: Outgoing) {
        let Some((queue, is_scheduled)) = self.egress_queues.get_mut(&host) else {
            let delay = self.reserve_egress(scheduler.now, host, &outgoing);
            return self.schedule_arrival(scheduler, host, delay, outgoing);
        };
        let (flow, byte_count) = match outgoing {
            Outgoing::Segment {
                connection,
                end,
                ref segment,
            } => (Flow::Connection { connection, end }, segment.count_bytes()),
            Outgoing::Consensus(peer, ref message) => (Flow::Raft(peer), message.count_bytes()),
        };
        queue.push_message(scheduler.now, flow, byte_count, outgoing);
        // What a process sends in one step shares packets.
        if !std::mem::replace(is_scheduled, true) {
            scheduler.schedule_task(Duration::ZERO, Task::AdmitPackets(host));
        }
    }

    pub(crate) fn admit_packets(&mut self, scheduler: &mut Scheduler, host: HostIndex) {
        let Some((queue, is_scheduled)) = self.egress_queues.get_mut(&host) else {
            return;
        };
        let admitted = queue.admit_packets(scheduler.now);
        *is_scheduled = queue.has_waiting_messages();
        if *is_scheduled {
            scheduler.schedule_task(ADMISSION_INTERVAL, Task::AdmitPackets(host));
        }
        for (delay, outgoing) in admitted {
            self.schedule_arrival(scheduler, host, delay, outgoing);
        }
    }

    fn discard_flow(&mut self, host: HostIndex, flow: Flow) {
        if let Some((queue, _)) = self.egress_queues.get_mut(&host) {
            queue.discard_flow(flow);
        }
    }

    pub(crate) fn send_datagram(
        &self,
        scheduler: &mut Scheduler,
        source: HostIndex,
        destination: HostIndex,
        transmit: &Transmit,
        build_input: impl Fn(Vec<u8>) -> Input,
    ) {
        let (faults, payload) = (self.datagram_faults, &transmit.payload);
        let mut mtus = [source, destination]
            .into_iter()
            .filter_map(|host| self.mtus.get(&host));
        if mtus.any(|mtu| payload.len() + IPV6_AND_UDP_HEADER_BYTES > *mtu)
            || self.is_blocked(source, destination)
            || scheduler.rng.random_bool(faults.loss)
        {
            return;
        }
        // Only the first copy that finds room in the receive queue matters.
        let loss = self
            .receive_losses
            .get(&destination)
            .copied()
            .unwrap_or(0.0);
        let Some(copy_index) =
            (0..transmit.copy_count).find(|_| loss == 0.0 || !scheduler.rng.random_bool(loss))
        else {
            return;
        };
        let latency = self.get_latency(source, destination)
            + COPY_INTERVAL * copy_index.into()
            + FULL_QUEUE_DELAY * u32::from(loss > 0.0);
        let copy_count = 1 + usize::from(scheduler.rng.random_bool(faults.duplication));
        for payload in std::iter::repeat_n(payload.clone(), copy_count) {
            let max_jitter_us = if scheduler.rng.random_bool(faults.reordering) {
                300_000
            } else {
                200
            };
            let delay = latency + scheduler.draw_micros(0..max_jitter_us);
            scheduler.schedule_task(delay, Task::Deliver(destination, build_input(payload)));
        }
    }

    pub(crate) fn execute_command(
        &mut self,
        scheduler: &mut Scheduler,
        host: HostIndex,
        service: LinkService,
        command: LinkCommand,
    ) {
        let (id, segment) = match command {
            LinkCommand::Connect(id, endpoint) => {
                return self.open_connection(
                    scheduler,
                    host,
                    service,
                    id,
                    self.config.resolve_server(endpoint.identity.server),
                );
            }
            LinkCommand::Send(id, frame) => (
                id,
                Segment::Frame(self.inspect_frame(scheduler.now, host, id, frame)),
            ),
            LinkCommand::Flush(id) => (id, Segment::Flush),
            LinkCommand::Close(id) => (id, Segment::Close),
        };
        let Some(&(connection, end)) = self.open_ends.get(&(host, service, id)) else {
            return;
        };
        if matches!(segment, Segment::Close) {
            self.set_open(connection, end, false);
        } else if end == INITIATOR
            && let Some(segments) = &mut self.connections[connection].early_segments
        {
            return segments.push(segment);
        }
        self.send_segment(scheduler, connection, 1 - end, segment);
    }

    fn open_connection(
        &mut self,
        scheduler: &mut Scheduler,
        host: HostIndex,
        service: LinkService,
        id: ConnectionId,
        peer: HostIndex,
    ) {
        let connection = self.connections.len();
        let ends =
            [(host, id), (peer, ConnectionId::Inbound(connection as u64))].map(|(host, id)| End {
                host,
                id,
                is_open: false,
                incoming: VecDeque::new(),
                retransmission_timeout: INITIAL_RETRANSMISSION_TIMEOUT,
                unacknowledged_count: 0,
            });
        self.connections.push(Connection {
            service,
            ends,
            early_segments: Some(Vec::new()),
            authenticated_at: MonotonicTime::ZERO,
        });
        self.set_open(connection, INITIATOR, true);
        self.send_segment(scheduler, connection, ACCEPTOR, Segment::Open);
    }

    fn set_open(&mut self, connection: usize, end: usize, is_open: bool) {
        let service = self.connections[connection].service;
        let state = &mut self.connections[connection].ends[end];
        let was_open = std::mem::replace(&mut state.is_open, is_open);
        if is_open {
            self.open_ends
                .insert((state.host, service, state.id), (connection, end));
        } else if was_open {
            // Once this end has closed, a later process may have reused its ID.
            self.open_ends.remove(&(state.host, service, state.id));
            let (host, end) = (state.host, 1 - end);
            self.discard_flow(host, Flow::Connection { connection, end });
        }
    }

    /// Closes the connections of a process that has ended. After a power loss no peer is told.
    pub(crate) fn close_connections(
        &mut self,
        scheduler: &mut Scheduler,
        host: HostIndex,
        is_silent: bool,
    ) {
        for peer in self.config.replicas() {
            self.discard_flow(host, Flow::Raft(peer));
        }
        let ends: Vec<_> = self
            .open_ends
            .iter()
            .filter(|((owner, ..), _)| *owner == host)
            .map(|(_, end)| *end)
            .collect();
        for (connection, end) in ends {
            self.set_open(connection, end, false);
            if !is_silent {
                self.send_segment(scheduler, connection, 1 - end, Segment::Close);
            }
        }
    }

    fn send_segment(
        &mut self,
        scheduler: &mut Scheduler,
        connection: usize,
        end: usize,
        segment: Segment,
    ) {
        let host = self.connections[connection].ends[1 - end].host;
        let outgoing = Outgoing::Segment {
            connection,
            end,
            segment,
        };
        self.send_outgoing(scheduler, host, outgoing);
    }

    /// Schedules the arrival of what leaves `host` after `queueing_delay`.
    fn schedule_arrival(
        &mut self,
        scheduler: &mut Scheduler,
        host: HostIndex,
        queueing_delay: Duration,
        outgoing: Outgoing,
    ) {
        let (connection, end, segment) = match outgoing {
            Outgoing::Segment {
                connection,
                end,
                segment,
            } => (connection, end, segment),
            Outgoing::Consensus(peer, message) => {
                let task = Task::Deliver(peer, Input::Consensus(host, message));
                scheduler.schedule_task(queueing_delay + self.get_latency(host, peer), task);
                return;
            }
        };
        let Connection {
            ends: [initiator, acceptor],
            authenticated_at,
            ..
        } = &self.connections[connection];
        let queueing_delay = match segment {
            Segment::Frame(_) if end == INITIATOR => {
                queueing_delay.max(*authenticated_at - scheduler.now)
            }
            _ => queueing_delay,
        };
        // The TCP and TLS handshakes take two round trips together.
        let trip_count = if matches!(segment, Segment::Open) {
            3
        } else {
            1
        };
        // In a log-only fleet, what is sent together arrives together and in order.
        let max_jitter_us = if self.config.is_log_only { 1 } else { 500 };
        let delay = queueing_delay
            + self.get_latency(initiator.host, acceptor.host) * trip_count
            + scheduler.draw_micros(0..max_jitter_us);
        let incoming = &mut self.connections[connection].ends[end].incoming;
        if incoming.is_empty() {
            scheduler.schedule_task(delay, Task::Transmit { connection, end });
        }
        incoming.push_back((scheduler.now + delay, segment));
    }

    /// Delivers the next segment unless the path is cut, and returns the event that it causes.
    pub(crate) fn transmit_segment(
        &mut self,
        scheduler: &mut Scheduler,
        connection: usize,
        end: usize,
        is_listening: impl Fn(HostIndex) -> bool,
    ) -> Option<(HostIndex, LinkEvent)> {
        let End {
            host, id, is_open, ..
        } = self.connections[connection].ends[end];
        let End {
            host: peer,
            id: peer_id,
            is_open: is_peer_open,
            ..
        } = self.connections[connection].ends[1 - end];
        match self.advance_segment(scheduler, connection, end) {
            Passage::Complete => {}
            Passage::Held => return None,
            Passage::Partial => return Some((host, LinkEvent::Receiving(id))),
        }
        let (is_blocked, is_return_blocked) =
            (self.is_blocked(peer, host), self.is_blocked(host, peer));
        let acceptor = self.connections[connection].ends[ACCEPTOR].host;
        let state = &mut self.connections[connection].ends[end];
        let task = Task::Transmit { connection, end };
        if is_blocked
            || self.blocked_ports.contains(&acceptor)
            || is_return_blocked && state.unacknowledged_count == CONGESTION_WINDOW_SEGMENTS
        {
            scheduler.schedule_task(state.retransmission_timeout, task);
            state.retransmission_timeout *= 2;
            return None;
        }
        state.retransmission_timeout = INITIAL_RETRANSMISSION_TIMEOUT;
        state.unacknowledged_count = (state.unacknowledged_count + 1) * u8::from(is_return_blocked);
        let (_, segment) = state.incoming.pop_front()?;
        if let Some((arrival_time, _)) = state.incoming.front() {
            scheduler.schedule_task(*arrival_time - scheduler.now, task);
        }
        let connected = LinkEvent::Connected(id, self.config.build_endpoint(peer).identity);
        match segment {
            Segment::Open if is_listening(host) => {
                self.set_open(connection, end, true);
                self.send_segment(scheduler, connection, INITIATOR, Segment::Accept);
                Some((host, connected))
            }
            Segment::Accept if is_open => {
                for segment in self.connections[connection].early_segments.take()? {
                    self.send_segment(scheduler, connection, ACCEPTOR, segment);
                }
                Some((host, connected))
            }
            Segment::Frame(frame) if is_open => Some((host, LinkEvent::Frame(id, frame))),
            Segment::Flush => is_peer_open.then_some((peer, LinkEvent::Flushed(peer_id))),
            Segment::Close => {
                self.set_open(connection, end, false);
                is_open.then_some((host, LinkEvent::Closed(id)))
            }
            Segment::Open | Segment::Accept | Segment::Frame(_) => {
                self.send_segment(scheduler, connection, 1 - end, Segment::Close);
                None
            }
        }
    }
}
