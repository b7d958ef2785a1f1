//! The serving half of the stream, which replicas and relays share.

mod downstream;
mod history;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{
    ConnectionId, LinkCommand, LinkEvent, MonotonicTime, PeerIdentity, Role, ServerId, SiteId,
};
use serde::Serialize;

use self::downstream::{Downstream, Subscription};
use self::history::RecordHistory;
use crate::barrier::{AnswerKind, Barrier, ReceivedBarrier};
use crate::batch_code::{Audience, BatchCode};
use crate::format::{decode, encode};
use crate::message::{
    Advertisement, ReplyMessage, RequestMessage, SubscriberMessage, UpstreamMessage, encode_tick,
};
use crate::timing::{KEEPALIVE_INTERVAL, TICK_INTERVAL};
use crate::{Cursor, LogState};

/// A subscriber that was sent nothing for this long is sent the status, so that it can tell a dead
/// upstream from one that waits for a leader.
const SUBSCRIBED_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(130);
const STANDBY_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(450);
/// A connection that sends nothing for this long is closed.
const IDLE_TIMEOUT: Duration = KEEPALIVE_INTERVAL.saturating_mul(4);
/// The same for one whose send window stays full. The kernel takes more only after it has sent a
/// third of its buffer, which takes minutes on a slow link.
const SEND_TIMEOUT: Duration = Duration::from_mins(5);
const MAX_CONNECTIONS_PER_SERVER: usize = 4;

/// What a replica or a relay serves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FanoutStatistics {
    /// The open inbound connections, standby ones included.
    pub connection_count: usize,
    /// The connections that receive the stream.
    pub subscriber_count: usize,
    /// The snapshots sent since the start.
    pub sent_snapshot_count: u64,
    /// The connections closed for a malformed frame or a wrong or revoked identity.
    pub refused_connection_count: u64,
}

pub(crate) struct Fanout {
    /// A relay serves only its own site.
    required_site: Option<SiteId>,
    downstreams: BTreeMap<ConnectionId, Downstream>,
    history: RecordHistory,
    advertisement: Advertisement,
    /// Set on a relay that has diverged. Subscribers that are level with it have diverged too.
    pub(crate) diverged_from: Option<Cursor>,
    /// Set on a relay that no replica hears.
    pub(crate) ignores_probes: bool,
    new_barrier: Option<Barrier>,
    next_timer_at: MonotonicTime,
    next_progress_at: MonotonicTime,
    statistics: FanoutStatistics,
    commands: VecDeque<LinkCommand>,
}

impl Fanout {
    pub(crate) fn new(required_site: Option<SiteId>, history_bytes: usize) -> Self {
        Self {
            required_site,
            downstreams: BTreeMap::new(),
            history: RecordHistory::new(history_bytes),
            advertisement: Advertisement::default(),
            diverged_from: None,
            ignores_probes: false,
            new_barrier: None,
            next_timer_at: MonotonicTime::ZERO,
            next_progress_at: MonotonicTime::ZERO,
            statistics: FanoutStatistics::default(),
            commands: VecDeque::new(),
        }
    }

    pub(crate) const fn set_history_bytes(&mut self, history_bytes: usize) {
        self.history.max_memory_bytes = history_bytes;
    }

    pub(crate) fn poll_link_command(&mut self) -> Option<LinkCommand> {
        self.commands.pop_front()
    }

    pub(crate) fn poll_timeout(&self) -> MonotonicTime {
        if self.downstreams.is_empty() && !self.history.has_snapshot() {
            MonotonicTime::MAX
        } else {
            self.next_timer_at
        }
    }

    pub(crate) fn get_statistics(&self) -> FanoutStatistics {
        FanoutStatistics {
            connection_count: self.downstreams.len(),
            subscriber_count: self.iter_subscribers().count(),
            ..self.statistics
        }
    }

    /// Handles an event of an inbound connection, and returns a request for the caller to handle.
    pub(crate) fn handle_link_event(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        event: LinkEvent,
    ) -> Option<(ConnectionId, PeerIdentity, RequestMessage)> {
        match event {
            LinkEvent::Connected(connection, peer) => {
                self.accept_connection(now, state, connection, peer);
            }
            LinkEvent::Closed(connection) => {
                self.downstreams.remove(&connection);
            }
            LinkEvent::Receiving(connection) => {
                self.downstreams.get_mut(&connection)?.last_heard_at = now;
            }
            LinkEvent::Flushed(connection) => {
                self.downstreams.get_mut(&connection)?.handle_flushed();
                self.resume_stream(now, state, connection);
            }
            LinkEvent::Frame(connection, frame) => {
                let downstream = self.downstreams.get_mut(&connection)?;
                downstream.last_heard_at = now;
                match decode(&frame) {
                    Ok(SubscriberMessage::Keepalive) => {}
                    Ok(SubscriberMessage::Probe) => {
                        if !self.ignores_probes {
                            let frame = encode(&UpstreamMessage::ProbeAcknowledgement);
                            downstream.send_frame(now, frame, &mut self.commands);
                        }
                    }
                    Ok(SubscriberMessage::Subscribe {
                        cursor,
                        adopted_at_unix_ms,
                    }) => {
                        downstream.subscription =
                            Some(Subscription::new(cursor, adopted_at_unix_ms));
                        downstream.send_frame(
                            now,
                            encode_status(self.advertisement, None),
                            &mut self.commands,
                        );
                        self.resume_stream(now, state, connection);
                    }
                    Ok(SubscriberMessage::Unsubscribe) => downstream.subscription = None,
                    Ok(SubscriberMessage::Barrier { id, age_ms }) => {
                        let requested_at = now - Duration::from_millis(age_ms);
                        let barrier = Barrier { id, requested_at };
                        downstream.insert_barrier(now, barrier);
                        self.new_barrier = Some(barrier);
                    }
                    Ok(SubscriberMessage::Audience(servers)) => {
                        downstream.audience = Audience::new(&servers);
                    }
                    Ok(SubscriberMessage::Request(request)) => {
                        return Some((connection, downstream.peer, request));
                    }
                    Err(error) => {
                        tracing::warn!(peer = %downstream.peer, %error, "closing a rule log connection");
                        self.downstreams.remove(&connection);
                        self.refuse_connection(connection);
                    }
                }
            }
        }
        None
    }

    fn accept_connection(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        connection: ConnectionId,
        peer: PeerIdentity,
    ) {
        if peer.role != Role::Agent
            || self.required_site.is_some_and(|site| site != peer.site)
            || state.revoked_servers().contains(&peer.server)
        {
            return self.refuse_connection(connection);
        }
        // The older connections of a server that reconnects are half-open, so the newest stays.
        let siblings: Vec<_> = self
            .downstreams
            .iter()
            .filter(|(_, other)| other.peer == peer)
            .map(|(id, _)| *id)
            .collect();
        if siblings.len() >= MAX_CONNECTIONS_PER_SERVER {
            self.downstreams.remove(&siblings[0]);
            self.commands.push_back(LinkCommand::Close(siblings[0]));
        }
        let mut downstream = Downstream::new(now, connection, peer);
        downstream.send_frame(
            now,
            encode_status(self.advertisement, None),
            &mut self.commands,
        );
        self.downstreams.insert(connection, downstream);
    }

    fn refuse_connection(&mut self, connection: ConnectionId) {
        self.statistics.refused_connection_count += 1;
        self.commands.push_back(LinkCommand::Close(connection));
    }

    fn resume_stream(&mut self, now: MonotonicTime, state: &LogState, connection: ConnectionId) {
        if let Some(downstream) = self.downstreams.get_mut(&connection) {
            self.statistics.sent_snapshot_count +=
                downstream.send_backlog(now, state, &mut self.history, &mut self.commands);
            if self.advertisement.is_current
                && downstream.is_level_with(state)
                && let Some(tick) = encode_tick(state)
            {
                downstream.send_frame(now, tick, &mut self.commands);
            }
        }
    }

    /// Streams the batch that led from `previous` to `state`. A relay passes the `frame` that
    /// carried all of `record`, which is then sent as it is. `get_codes` takes a subscriber and
    /// its audience.
    pub(crate) fn publish_batch(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        previous: Cursor,
        record: &[u8],
        frame: Option<Bytes>,
        get_codes: impl Fn(ServerId, &mut Audience) -> Vec<BatchCode>,
    ) {
        self.history
            .push_batch(previous, state.cursor(), record, frame);
        for downstream in self.downstreams.values_mut() {
            if downstream.is_at(previous) && downstream.has_send_window() {
                let codes = get_codes(downstream.peer.server, &mut downstream.audience);
                if !codes.is_empty() {
                    let frame = encode(&UpstreamMessage::Codes(codes));
                    downstream.send_frame(now, frame, &mut self.commands);
                }
            }
            self.statistics.sent_snapshot_count +=
                downstream.send_backlog(now, state, &mut self.history, &mut self.commands);
        }
    }

    /// Resynchronizes every subscriber after a snapshot replaced the state.
    pub(crate) fn publish_snapshot(&mut self, now: MonotonicTime, state: &LogState) {
        self.history.clear();
        for downstream in self.downstreams.values_mut() {
            self.statistics.sent_snapshot_count +=
                downstream.send_backlog(now, state, &mut self.history, &mut self.commands);
        }
    }

    pub(crate) fn publish_tick(&mut self, now: MonotonicTime, state: &LogState, frame: &Bytes) {
        for downstream in self.downstreams.values_mut() {
            if downstream.is_level_with(state) && downstream.has_send_window() {
                downstream.send_frame(now, frame.clone(), &mut self.commands);
            }
        }
    }

    /// Tells waiting subscribers, by an empty chunk, that this relay is receiving the next record.
    /// The rate limit ends a notice that two peers would pass to each other.
    pub(crate) fn publish_progress(&mut self, now: MonotonicTime) {
        if now < self.next_progress_at {
            return;
        }
        self.next_progress_at = now + TICK_INTERVAL;
        self.send_empty_chunk(now, true);
    }

    /// Tells the peers that do not subscribe that one chunk has arrived from a replica. One that
    /// is fetching its own copy can then compare the two rates.
    pub(crate) fn announce_chunk(&mut self, now: MonotonicTime) {
        self.send_empty_chunk(now, false);
    }

    fn send_empty_chunk(&mut self, now: MonotonicTime, is_subscribed: bool) {
        let frame = encode(&UpstreamMessage::Chunk {
            is_first: false,
            is_last: false,
            bytes: &[],
        });
        for downstream in self.downstreams.values_mut() {
            if downstream.subscription.is_some() == is_subscribed && downstream.has_send_window() {
                downstream.send_frame(now, frame.clone(), &mut self.commands);
            }
        }
    }

    pub(crate) fn send_reply(
        &mut self,
        now: MonotonicTime,
        connection: ConnectionId,
        relay_connection: Option<u64>,
        message: ReplyMessage,
    ) {
        if let Some(downstream) = self.downstreams.get_mut(&connection) {
            let message = UpstreamMessage::Reply {
                relay_connection,
                message,
            };
            downstream.send_frame(now, encode(&message), &mut self.commands);
        }
    }

    /// Returns the barrier that the last link event delivered.
    pub(crate) const fn take_new_barrier(&mut self) -> Option<Barrier> {
        self.new_barrier.take()
    }

    pub(crate) fn iter_subscribers(&self) -> impl Iterator<Item = ServerId> {
        self.downstreams
            .values()
            .filter(|downstream| downstream.subscription.is_some())
            .map(|downstream| downstream.peer.server)
    }

    pub(crate) const fn withhold_snapshots_before(&mut self, epoch: u64) {
        self.history.min_snapshot_epoch = epoch;
    }

    pub(crate) fn has_diverged_subscriber(&self) -> bool {
        self.downstreams.values().any(Downstream::is_diverged)
    }

    pub(crate) fn iter_barriers(&self) -> impl Iterator<Item = Barrier> {
        let downstreams = self.downstreams.values();
        downstreams
            .flat_map(|downstream| &downstream.barriers)
            .map(|received| received.barrier)
    }

    /// Sends each connection one answer for the IDs of its barriers for which `is_satisfied` holds.
    pub(crate) fn answer_barriers(
        &mut self,
        now: MonotonicTime,
        kind: AnswerKind,
        is_satisfied: impl Fn(&ReceivedBarrier) -> bool,
        encode_answer: impl Fn(Vec<u64>) -> Bytes,
    ) {
        for downstream in self.downstreams.values_mut() {
            let mut ids = Vec::new();
            downstream.barriers.retain_mut(|received| {
                if !is_satisfied(received) {
                    return true;
                }
                ids.push(received.barrier.id);
                received.is_answered = true;
                kind != AnswerKind::Final
            });
            if !ids.is_empty() {
                downstream.send_frame(now, encode_answer(ids), &mut self.commands);
            }
        }
    }

    pub(crate) fn set_advertisement(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        advertisement: Advertisement,
    ) {
        if advertisement != self.advertisement {
            self.advertisement = advertisement;
            self.send_statuses(now, state, |_| true);
        }
    }

    pub(crate) fn handle_timeout(&mut self, now: MonotonicTime, state: &LogState) {
        if now < self.next_timer_at {
            return;
        }
        self.next_timer_at = now + TICK_INTERVAL;
        self.history.release_unused_snapshot(now);
        self.downstreams.retain(|&connection, downstream| {
            let should_close = now - downstream.last_heard_at > IDLE_TIMEOUT
                || now - downstream.last_sent_at > SEND_TIMEOUT
                || state.revoked_servers().contains(&downstream.peer.server);
            self.commands
                .extend(should_close.then_some(LinkCommand::Close(connection)));
            !should_close
        });
        self.send_statuses(now, state, |downstream| {
            let interval = if downstream.subscription.is_some() {
                SUBSCRIBED_KEEPALIVE_INTERVAL
            } else {
                STANDBY_KEEPALIVE_INTERVAL
            };
            now - downstream.last_sent_at >= interval && downstream.has_send_window()
        });
    }

    fn send_statuses(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        is_due: impl Fn(&Downstream) -> bool,
    ) {
        let frame = encode_status(self.advertisement, None);
        let diverged_frame = encode_status(
            self.advertisement,
            self.diverged_from.or(Some(state.cursor())),
        );
        for downstream in self
            .downstreams
            .values_mut()
            .filter(|downstream| is_due(downstream))
        {
            let is_diverged = match self.diverged_from {
                Some(_) => downstream.is_level_with(state),
                // A node that is not current may be the one that has diverged.
                None => downstream.is_diverged() && self.advertisement.is_current,
            };
            let frame = if is_diverged { &diverged_frame } else { &frame };
            downstream.send_frame(now, frame.clone(), &mut self.commands);
        }
    }
}

fn encode_status(advertisement: Advertisement, diverged_from: Option<Cursor>) -> Bytes {
    encode(&UpstreamMessage::Status {
        advertisement,
        diverged_from,
    })
}
