//! One outbound connection, to a replica or to a peer.
//!
//! It has two state machines, for the connection and for the subscription on it:
//!
//! ```text
//! Connecting --handshake--> Silent <--timeout / frame--> Live
//! Idle --subscribe--> Requested --tick or record--> Streaming --unsubscribe--> Idle
//! ```

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{ConnectionId, Endpoint, LinkCommand, MonotonicTime, Role};

use super::probe::DeliveryProbe;
use crate::format::encode;
use crate::message::{Advertisement, LogReachability, SubscriberMessage};
use crate::timing::{
    HOLD_DOWN_DURATION, KEEPALIVE_INTERVAL, PROGRESS_TIMEOUT, RECONNECT_TIMEOUT, RETRY_DELAY,
    SILENCE_TIMEOUT, STALL_TIMEOUT, STANDBY_SILENCE_TIMEOUT, TICK_INTERVAL,
};
use crate::{Cursor, FormatError, LogState};

/// Above a snapshot at the largest `rule_limit`.
const MAX_RECORD_BYTES: usize = 1 << 30;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ConnectionState {
    Connecting,
    /// Open, but no frame has arrived yet, or none in time.
    Silent,
    Live,
}

/// The times are those at which the subscription was sent.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SubscriptionState {
    Idle,
    Requested(MonotonicTime),
    Streaming(MonotonicTime),
}

pub(super) struct Upstream {
    pub(super) connection: ConnectionId,
    pub(super) endpoint: Endpoint,
    pub(super) advertisement: Advertisement,
    pub(super) diverged_from: Option<Cursor>,
    pub(super) probe: DeliveryProbe,
    /// When the client's topology last included this upstream.
    pub(super) last_required_at: MonotonicTime,
    /// The bytes of records since the start of the current measurement of a transfer.
    pub(super) interval_byte_count: usize,
    /// The chunks, or a peer's notices of chunks, since the start of the current transfer.
    pub(super) transfer_chunk_count: usize,
    state: ConnectionState,
    subscription: SubscriptionState,
    /// Set while the upstream is left unused, because it was stale or a relay should use it first.
    held_down_until: Option<MonotonicTime>,
    /// It bounds the round trip.
    handshake_duration: Duration,
    last_heard_at: MonotonicTime,
    last_progress_at: MonotonicTime,
    next_keepalive_at: MonotonicTime,
    last_tick_time_ms: Option<u64>,
    partial_record: Option<Vec<u8>>,
    has_partial_frame: bool,
    /// When a relay last said that it is receiving the next record, unless that has arrived.
    last_notice_at: Option<MonotonicTime>,
    /// When the first and the last bytes of records arrived without a subscription.
    unsubscribed_data_times: Option<(MonotonicTime, MonotonicTime)>,
}

impl Upstream {
    pub(super) fn new(now: MonotonicTime, connection: ConnectionId, endpoint: Endpoint) -> Self {
        Self {
            connection,
            endpoint,
            advertisement: Advertisement::default(),
            diverged_from: None,
            probe: DeliveryProbe::default(),
            last_required_at: now,
            state: ConnectionState::Connecting,
            subscription: SubscriptionState::Idle,
            held_down_until: None,
            handshake_duration: Duration::ZERO,
            last_heard_at: now,
            last_progress_at: now,
            next_keepalive_at: now + KEEPALIVE_INTERVAL,
            last_tick_time_ms: None,
            partial_record: None,
            has_partial_frame: false,
            last_notice_at: None,
            unsubscribed_data_times: None,
            interval_byte_count: 0,
            transfer_chunk_count: 0,
        }
    }

    pub(super) fn is_replica(&self) -> bool {
        self.endpoint.identity.role == Role::Replica
    }

    pub(super) fn is_open(&self) -> bool {
        self.state != ConnectionState::Connecting
    }

    pub(super) fn is_live(&self) -> bool {
        self.state == ConnectionState::Live
    }

    pub(super) fn is_subscribed(&self) -> bool {
        self.subscription != SubscriptionState::Idle
    }

    /// Returns whether the stream is in the middle of a record or frame.
    pub(super) fn is_transferring(&self) -> bool {
        self.is_subscribed() && (self.has_partial_frame || self.partial_record.is_some())
    }

    /// Returns whether the upstream is a relay that is receiving the next record.
    pub(super) fn is_fetching(&self, now: MonotonicTime) -> bool {
        self.last_notice_at
            .is_some_and(|time| now - time < PROGRESS_TIMEOUT)
    }

    /// Returns whether the upstream is current, and is not receiving a record.
    pub(super) fn has_caught_up(&self, now: MonotonicTime) -> bool {
        self.advertisement.is_current
            && self
                .last_notice_at
                .is_none_or(|time| now - time >= STALL_TIMEOUT)
    }

    pub(super) fn record_partial_frame(&mut self, now: MonotonicTime) {
        self.has_partial_frame = true;
        self.record_data(now);
    }

    /// Notes a chunk. An empty one is a relay's notice of its own progress.
    pub(super) fn record_chunk(&mut self, now: MonotonicTime, byte_count: usize) {
        self.interval_byte_count += byte_count;
        self.transfer_chunk_count += 1;
        self.last_notice_at = (byte_count == 0).then_some(now);
        self.record_data(now);
    }

    fn record_data(&mut self, now: MonotonicTime) {
        if !self.is_subscribed() {
            let times = self.unsubscribed_data_times;
            let times = times.filter(|(_, last)| now - *last < SILENCE_TIMEOUT);
            self.unsubscribed_data_times = Some((times.map_or(now, |(first, _)| first), now));
        }
    }

    /// Returns the advertised access, unless the upstream is silent or held down, or is a replica
    /// that would not receive a subscription.
    pub(super) fn get_access(&self) -> LogReachability {
        let is_streaming = matches!(self.subscription, SubscriptionState::Streaming(_));
        let is_unreachable = self.is_replica() && self.probe.has_failed() && !is_streaming;
        if !self.is_live() || self.held_down_until.is_some() || is_unreachable {
            LogReachability::None
        } else {
            self.advertisement.access
        }
    }

    /// Returns whether the upstream can deliver new batches and take requests.
    pub(super) fn offers_stream(&self) -> bool {
        self.get_access() >= LogReachability::Follower
    }

    pub(super) fn handle_connected(&mut self, now: MonotonicTime) {
        self.handshake_duration = now - self.last_heard_at;
        (self.state, self.last_heard_at) = (ConnectionState::Silent, now);
    }

    /// Notes a frame, and returns whether it ends a silence. A replica is then held down for
    /// `replica_delay`.
    pub(super) fn record_frame(
        &mut self,
        now: MonotonicTime,
        replica_delay: Option<Duration>,
    ) -> bool {
        let was_silent = !self.is_live();
        (self.state, self.last_heard_at) = (ConnectionState::Live, now);
        self.has_partial_frame = false;
        if was_silent && self.is_replica() {
            self.held_down_until = self
                .held_down_until
                .max(replica_delay.map(|delay| now + delay));
        }
        was_silent
    }

    /// Notes a tick at this server's position, and returns whether its time is new. Ignoring
    /// repetitions stops a tick from circulating between two peers that subscribe to each other.
    pub(super) fn record_tick(&mut self, time_ms: u64) -> bool {
        self.diverged_from = None;
        self.last_tick_time_ms.replace(time_ms) != Some(time_ms)
    }

    /// Notes that the upstream delivered part of the stream.
    pub(super) const fn record_progress(&mut self, now: MonotonicTime) {
        (self.last_progress_at, self.held_down_until) = (now, None);
        if let SubscriptionState::Requested(sent_at) = self.subscription {
            self.subscription = SubscriptionState::Streaming(sent_at);
        }
    }

    /// Returns when [`Self::get_access`] next changes by itself.
    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        self.get_silence_deadline()
            .min(self.held_down_until.unwrap_or(MonotonicTime::MAX))
    }

    fn get_silence_deadline(&self) -> MonotonicTime {
        let standby_deadline = self.last_heard_at + STANDBY_SILENCE_TIMEOUT;
        match self.subscription {
            _ if !self.is_live() => MonotonicTime::MAX,
            SubscriptionState::Idle => standby_deadline,
            // A transfer fills the link's queue, and each retransmission is a pause.
            _ if self.is_transferring() => standby_deadline,
            SubscriptionState::Requested(sent_at) | SubscriptionState::Streaming(sent_at) => {
                // An upstream answers a subscription at once.
                let response_deadline = sent_at + self.handshake_duration + TICK_INTERVAL;
                if self.last_heard_at <= sent_at {
                    response_deadline.min(standby_deadline)
                } else {
                    response_deadline.max(self.last_heard_at + SILENCE_TIMEOUT)
                }
            }
        }
    }

    /// Returns whether the connection has failed in either direction. A subscription that was lost
    /// in a one-way partition would otherwise wait for TCP's backoff. Closing is also the only way
    /// to discard what a replica has queued for an ended subscription, which fills a slow link.
    pub(super) fn needs_reconnection(&self, now: MonotonicTime) -> bool {
        let waiting_since = match self.subscription {
            SubscriptionState::Requested(sent_at) if self.probe.has_failed() => {
                sent_at.min(self.last_heard_at)
            }
            _ => self.last_heard_at,
        };
        let is_draining = self.is_replica()
            && self.unsubscribed_data_times.is_some_and(|(first, last)| {
                last - first >= self.handshake_duration.min(STALL_TIMEOUT) + RETRY_DELAY
            });
        let timeout = RECONNECT_TIMEOUT * if self.is_transferring() { 2 } else { 1 };
        is_draining || now - waiting_since >= timeout
    }

    /// Returns whether the topology no longer needs the connection.
    pub(super) fn is_unused(&self, now: MonotonicTime) -> bool {
        let timeout = if self.is_open() {
            HOLD_DOWN_DURATION
        } else {
            Duration::ZERO
        };
        !self.is_subscribed() && now - self.last_required_at > timeout
    }

    pub(super) fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        commands: &mut VecDeque<LinkCommand>,
    ) {
        if now >= self.get_silence_deadline() {
            self.state = ConnectionState::Silent;
        }
        self.held_down_until.take_if(|time| now >= *time);
        // A relay that is still catching up is given twice as long.
        let timeout = PROGRESS_TIMEOUT * if self.advertisement.is_current { 1 } else { 2 };
        if !self.is_subscribed() || !self.offers_stream() || self.diverged_from.is_some() {
            self.last_progress_at = now;
        } else if now - self.last_progress_at >= timeout {
            (self.held_down_until, self.last_progress_at) = (Some(now + HOLD_DOWN_DURATION), now);
        }
        if self.is_open() && self.probe.poll_send(now) {
            commands.push_back(self.build_send(&SubscriberMessage::Probe));
        }
        if now >= self.next_keepalive_at {
            self.next_keepalive_at = now + KEEPALIVE_INTERVAL;
            self.partial_record
                .take_if(|_| self.subscription == SubscriptionState::Idle);
            commands.push_back(self.build_send(&SubscriberMessage::Keepalive));
        }
    }

    /// Returns the subscription to send, unless there is one.
    pub(super) fn subscribe(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
    ) -> Option<LinkCommand> {
        if self.is_subscribed() {
            return None;
        }
        (self.subscription, self.last_progress_at) = (SubscriptionState::Requested(now), now);
        (self.partial_record, self.unsubscribed_data_times) = (None, None);
        self.probe.request_probe(0);
        Some(self.build_send(&SubscriberMessage::Subscribe {
            cursor: state.cursor(),
            adopted_at_unix_ms: state.adopted_at_unix_ms(),
        }))
    }

    pub(super) fn unsubscribe(&mut self) -> LinkCommand {
        self.subscription = SubscriptionState::Idle;
        self.build_send(&SubscriberMessage::Unsubscribe)
    }

    pub(super) fn build_send(&self, message: &SubscriberMessage) -> LinkCommand {
        LinkCommand::Send(self.connection, encode(message))
    }

    /// Adds a chunk, and returns the record that it completes. The rest of a record whose start
    /// was discarded is ignored.
    pub(super) fn reassemble_record(
        &mut self,
        is_first: bool,
        is_last: bool,
        chunk: Bytes,
    ) -> Result<Option<Bytes>, FormatError> {
        if is_first {
            self.partial_record = (!is_last).then(Vec::new);
            if is_last {
                return Ok(Some(chunk));
            }
        }
        if let Some(record) = &mut self.partial_record {
            if record.len() + chunk.len() > MAX_RECORD_BYTES {
                return Err(FormatError::Malformed(format!(
                    "a record exceeds {MAX_RECORD_BYTES} bytes"
                )));
            }
            record.extend_from_slice(&chunk);
        }
        Ok(self.partial_record.take_if(|_| is_last).map(Bytes::from))
    }
}
