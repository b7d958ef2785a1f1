//! One outbound connection, to a replica or to a peer: reconnection, failure detection and reassembly.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{ConnectionId, Endpoint, LinkCommand, MonotonicTime, Role};

use super::probe::RouteProbe;
use crate::format::encode;
use crate::message::{Access, Advertisement, SubscriberMessage};
use crate::{Cursor, FormatError, LogState};

/// An upstream sends its subscribers a frame at least every 230 ms.
const SUBSCRIBED_SILENCE_TIMEOUT: Duration = Duration::from_millis(300);
/// An upstream sends its other connections a frame at least every 550 ms.
const STANDBY_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection that stays silent or unopened for this long is replaced, since TCP's backoff would
/// otherwise outlast the partition.
const RECONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
/// An upstream that advertises the log and delivers none of it for this long is stale.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(1500);
/// The same for a relay that says that it is still catching up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// Long enough to try the other relay and a standby before a stale upstream is tried again.
const STALE_AVOIDANCE: Duration = Duration::from_secs(3);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// An upstream answers a subscription at once. This is allowed on top of the round trip.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(100);
/// Above a snapshot at the largest `rule_limit`.
const MAX_RECORD_BYTES: usize = 1 << 30;

pub(super) struct Upstream {
    pub(super) connection: ConnectionId,
    pub(super) endpoint: Endpoint,
    pub(super) advertisement: Advertisement,
    pub(super) diverged_from: Option<Cursor>,
    pub(super) is_subscribed: bool,
    pub(super) probe: RouteProbe,
    /// When the client's topology last included this upstream.
    pub(super) last_required_at: MonotonicTime,
    last_progress_at: MonotonicTime,
    /// The duration of the handshake, once complete. It bounds the round trip.
    pub(super) handshake_duration: Option<Duration>,
    last_heard_at: MonotonicTime,
    subscribed_at: MonotonicTime,
    /// Whether the latest subscription has delivered part of the stream.
    is_answered: bool,
    next_keepalive_at: MonotonicTime,
    last_tick_time_ms: Option<u64>,
    pub(super) is_silent: bool,
    avoided_until: Option<MonotonicTime>,
    partial_record: Option<Vec<u8>>,
}

impl Upstream {
    pub(super) fn new(now: MonotonicTime, connection: ConnectionId, endpoint: Endpoint) -> Self {
        Self {
            connection,
            endpoint,
            advertisement: Advertisement::default(),
            diverged_from: None,
            is_subscribed: false,
            probe: RouteProbe::default(),
            last_required_at: now,
            last_progress_at: now,
            handshake_duration: None,
            last_heard_at: now,
            subscribed_at: now,
            is_answered: false,
            next_keepalive_at: now + KEEPALIVE_INTERVAL,
            last_tick_time_ms: None,
            is_silent: true,
            avoided_until: None,
            partial_record: None,
        }
    }

    pub(super) fn is_replica(&self) -> bool {
        self.endpoint.identity.role == Role::Replica
    }

    /// Returns the advertised access, unless the upstream is silent or stale, or is a replica that
    /// would not receive a subscription.
    pub(super) fn get_access(&self) -> Access {
        let is_streaming = self.is_subscribed && self.is_answered;
        let is_unreachable = self.is_replica() && self.probe.has_failed && !is_streaming;
        if self.is_silent || self.avoided_until.is_some() || is_unreachable {
            Access::None
        } else {
            self.advertisement.access
        }
    }

    pub(super) fn handle_connected(&mut self, now: MonotonicTime) {
        self.handshake_duration = Some(now - self.last_heard_at);
        self.last_heard_at = now;
    }

    /// Notes a frame, and returns whether it ends a silence. A replica is then left unused for
    /// `replica_delay`.
    pub(super) fn record_frame(
        &mut self,
        now: MonotonicTime,
        replica_delay: Option<Duration>,
    ) -> bool {
        self.last_heard_at = now;
        if self.is_silent && self.is_replica() {
            self.avoided_until = self
                .avoided_until
                .max(replica_delay.map(|delay| now + delay));
        }
        std::mem::take(&mut self.is_silent)
    }

    /// Notes a tick at this server's position, and returns whether its time is new. Ignoring
    /// repetitions stops a tick from circulating between two peers that subscribe to each other.
    pub(super) fn record_tick(&mut self, time_ms: u64) -> bool {
        self.diverged_from = None;
        self.last_tick_time_ms.replace(time_ms) != Some(time_ms)
    }

    /// Notes that the upstream delivered part of the stream.
    pub(super) const fn record_progress(&mut self, now: MonotonicTime) {
        (self.last_progress_at, self.avoided_until) = (now, None);
        self.is_answered = true;
    }

    /// Returns when [`Self::get_access`] next changes by itself.
    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        self.get_silence_deadline()
            .min(self.avoided_until.unwrap_or(MonotonicTime::MAX))
    }

    fn get_silence_deadline(&self) -> MonotonicTime {
        let standby_deadline = self.last_heard_at + STANDBY_SILENCE_TIMEOUT;
        if self.is_silent {
            MonotonicTime::MAX
        } else if self.is_subscribed {
            let response_deadline =
                self.subscribed_at + self.handshake_duration.unwrap_or_default() + RESPONSE_TIMEOUT;
            if self.last_heard_at <= self.subscribed_at {
                response_deadline.min(standby_deadline)
            } else {
                response_deadline.max(self.last_heard_at + SUBSCRIBED_SILENCE_TIMEOUT)
            }
        } else {
            standby_deadline
        }
    }

    pub(super) fn needs_reconnection(&self, now: MonotonicTime) -> bool {
        // After a one-way partition, frames arrive at a standby's pace while the subscription is
        // still in TCP's backoff.
        let is_subscription_lost = self.is_subscribed
            && self.is_silent
            && !self.is_answered
            && self.diverged_from.is_none()
            && now - self.subscribed_at >= RECONNECT_TIMEOUT;
        is_subscription_lost || now - self.last_heard_at >= RECONNECT_TIMEOUT
    }

    pub(super) fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        commands: &mut VecDeque<LinkCommand>,
    ) {
        self.is_silent |= now >= self.get_silence_deadline();
        self.avoided_until.take_if(|time| now >= *time);
        let timeout = if self.advertisement.is_current {
            PROGRESS_TIMEOUT
        } else {
            CATCH_UP_TIMEOUT
        };
        if !self.is_subscribed
            || self.get_access() < Access::Follower
            || self.diverged_from.is_some()
        {
            self.last_progress_at = now;
        } else if now - self.last_progress_at >= timeout {
            (self.avoided_until, self.last_progress_at) = (Some(now + STALE_AVOIDANCE), now);
        }
        if self.handshake_duration.is_some() && self.probe.poll_send(now) {
            commands.push_back(self.build_send(&SubscriberMessage::Probe));
        }
        if now >= self.next_keepalive_at {
            self.next_keepalive_at = now + KEEPALIVE_INTERVAL;
            self.partial_record.take_if(|_| !self.is_subscribed);
            commands.push_back(self.build_send(&SubscriberMessage::Keepalive));
        }
    }

    pub(super) fn subscribe(&mut self, now: MonotonicTime, state: &LogState) -> LinkCommand {
        (self.is_subscribed, self.last_progress_at) = (true, now);
        (self.subscribed_at, self.is_answered) = (now, false);
        self.build_send(&SubscriberMessage::Subscribe {
            cursor: state.cursor(),
            adopted_at_unix_ms: state.adopted_at_unix_ms(),
        })
    }

    pub(super) fn unsubscribe(&mut self) -> LinkCommand {
        self.is_subscribed = false;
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
