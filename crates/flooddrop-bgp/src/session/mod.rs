//! The state machine of one session (RFC 4271, section 8), without sockets or a clock.
//!
//! The driver calls [`Session::advance`] after each input and at [`Session::get_deadline`]. It
//! connects while [`Session::is_connecting`], and holds the socket while [`Session::is_connected`].

mod connection;
#[cfg(test)]
mod tests;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::MonotonicTime;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::connection::{Connection, Termination};
use crate::notification::{ErrorCode, ProtocolError};
use crate::quarantine::Quarantine;
use crate::route::{RouteKey, RouteTable};
use crate::{PeerConfig, SessionState, SessionStatus};

/// Allows two retransmissions of the SYN. A new attempt then avoids the kernel's longer backoff.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// How long the router gets to read the NOTIFICATION and close its end.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The backoff after one failure. It doubles with each further one.
const MIN_BACKOFF: Duration = Duration::from_millis(250);
/// Far below the 120 s that RFC 4271 suggests: a restarted router needs its routes during a flood.
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// A connection that lasted this long resets the backoff.
const STABLE_DURATION: Duration = Duration::from_secs(30);

#[derive(Debug)]
enum Phase {
    Idle {
        retry_time: MonotonicTime,
    },
    Connecting {
        deadline: MonotonicTime,
    },
    Open(Box<Connection>),
    /// The NOTIFICATION is queued, and the router has not closed the connection yet.
    Closing {
        output: Vec<u8>,
        deadline: MonotonicTime,
        was_established: bool,
    },
}

/// Who ended a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disconnection {
    /// The router closed or reset it, so it has dropped the routes.
    ByRouter,
    /// The router may not know.
    Local,
}

/// One router's session, across its connections.
#[derive(Debug)]
pub(crate) struct Session {
    peer: PeerConfig,
    rng: StdRng,
    phase: Phase,
    routes: Arc<RouteTable>,
    generation: u64,
    lease_end: MonotonicTime,
    quarantine: Quarantine,
    failure_count: u32,
    established_count: u64,
    /// When the router's hold timer removes the routes of a lost connection.
    stale_routes_end: MonotonicTime,
    last_error: Option<String>,
}

impl Session {
    /// Creates a session without a lease. `seed` determines its jitter.
    pub(crate) fn new(peer: PeerConfig, seed: u64) -> Self {
        Self {
            peer,
            rng: StdRng::seed_from_u64(seed),
            phase: Phase::Idle {
                retry_time: MonotonicTime::ZERO,
            },
            routes: Arc::default(),
            generation: 0,
            lease_end: MonotonicTime::ZERO,
            quarantine: Quarantine::default(),
            failure_count: 0,
            established_count: 0,
            stale_routes_end: MonotonicTime::ZERO,
            last_error: None,
        }
    }

    pub(crate) fn set_routes(&mut self, routes: Arc<RouteTable>, generation: u64) {
        (self.routes, self.generation) = (routes, generation);
    }

    /// Keeps the session open until `lease_end`.
    pub(crate) const fn set_lease_end(&mut self, lease_end: MonotonicTime) {
        self.lease_end = lease_end;
    }

    pub(crate) const fn is_connecting(&self) -> bool {
        matches!(self.phase, Phase::Connecting { .. })
    }

    pub(crate) const fn is_connected(&self) -> bool {
        matches!(self.phase, Phase::Open(_) | Phase::Closing { .. })
    }

    pub(crate) fn handle_connected(&mut self, local_address: IpAddr, now: MonotonicTime) {
        self.phase = Phase::Open(Box::new(Connection::new(&self.peer, local_address, now)));
    }

    /// Handles the failure of a connection or an attempt.
    pub(crate) fn handle_disconnected(
        &mut self,
        kind: Disconnection,
        error: String,
        now: MonotonicTime,
    ) {
        let was_established = match &self.phase {
            Phase::Open(connection) => connection.is_established(),
            Phase::Closing {
                was_established, ..
            } => *was_established,
            Phase::Idle { .. } | Phase::Connecting { .. } => false,
        };
        if !matches!(self.phase, Phase::Closing { .. }) {
            self.record_end(now);
            self.record_error(error);
        }
        self.schedule_retry(now);
        // A router that refuses a connection may still have the previous one.
        if kind == Disconnection::ByRouter && was_established {
            self.stale_routes_end = MonotonicTime::ZERO;
        }
    }

    pub(crate) fn handle_received(&mut self, bytes: &[u8], now: MonotonicTime) {
        let Phase::Open(connection) = &mut self.phase else {
            return;
        };
        let was_established = connection.is_established();
        let result = connection.handle_received(&self.peer, bytes, now);
        if connection.is_established() && !was_established {
            tracing::info!(peer = %self.peer.address, "BGP session established");
            self.established_count += 1;
            // A router has one session with each neighbor.
            self.stale_routes_end = MonotonicTime::ZERO;
        }
        match result {
            Ok(()) => {}
            Err(Termination::Error(error)) => self.fail_connection(&error, now),
            Err(Termination::Notified(code)) => {
                if code.is_update_error() {
                    self.quarantine
                        .record_error(connection.get_error_candidates(), now);
                }
                self.handle_disconnected(
                    Disconnection::ByRouter,
                    format!("the router reported: {code}"),
                    now,
                );
            }
        }
    }

    /// Records that the router's TCP has acknowledged all but the last `byte_count` bytes taken.
    pub(crate) fn handle_unacknowledged(&mut self, byte_count: usize, now: MonotonicTime) {
        if let Phase::Open(connection) = &mut self.phase {
            connection.handle_unacknowledged(byte_count, now);
        }
    }

    /// Returns whether [`Self::handle_unacknowledged`] could change the status.
    pub(crate) fn is_awaiting_acknowledgement(&self) -> bool {
        matches!(&self.phase, Phase::Open(connection) if connection.has_unacknowledged_batch())
    }

    /// Returns the bytes to send next.
    pub(crate) fn take_output(&mut self) -> Vec<u8> {
        match &mut self.phase {
            Phase::Open(connection) => connection.take_output(),
            Phase::Closing { output, .. } => std::mem::take(output),
            Phase::Idle { .. } | Phase::Connecting { .. } => Vec::new(),
        }
    }

    /// Runs the timers, and queues the UPDATEs that bring the router up to date.
    pub(crate) fn advance(&mut self, now: MonotonicTime) {
        let has_lease = now < self.lease_end;
        match &mut self.phase {
            Phase::Idle { retry_time } if has_lease && *retry_time <= now => {
                self.phase = Phase::Connecting {
                    deadline: now + CONNECT_TIMEOUT,
                };
            }
            Phase::Connecting { .. } if !has_lease => self.phase = Phase::Idle { retry_time: now },
            Phase::Connecting { deadline } if *deadline <= now => {
                let error = format!(
                    "no TCP connection within {CONNECT_TIMEOUT:?}: the router is unreachable, or \
                     its TCP-MD5 key differs"
                );
                self.handle_disconnected(Disconnection::Local, error, now);
            }
            Phase::Open(_) if !has_lease => {
                tracing::info!(peer = %self.peer.address, "closing the BGP session");
                self.close_connection(
                    &ProtocolError::new(ErrorCode::ADMINISTRATIVE_SHUTDOWN, ""),
                    now,
                );
            }
            Phase::Open(connection) => match connection.run_timers(&mut self.rng, now) {
                Ok(()) => connection.send_routes(
                    &self.peer,
                    (&self.routes, self.generation),
                    &mut self.quarantine,
                    now,
                ),
                Err(error) => self.fail_connection(&error, now),
            },
            Phase::Closing { deadline, .. } if *deadline <= now => self.schedule_retry(now),
            _ => {}
        }
    }

    /// Returns when [`Self::advance`] is next due, after it has run at `now`.
    pub(crate) fn get_deadline(&self, now: MonotonicTime) -> MonotonicTime {
        match &self.phase {
            Phase::Idle { retry_time } if now < self.lease_end => *retry_time,
            Phase::Idle { .. } => MonotonicTime::MAX,
            Phase::Connecting { deadline } => self.lease_end.min(*deadline),
            Phase::Open(connection) => self.lease_end.min(connection.get_deadline()),
            Phase::Closing { deadline, .. } => *deadline,
        }
    }

    pub(crate) fn get_status(&self, now: MonotonicTime) -> SessionStatus {
        let (state, connection) = match &self.phase {
            Phase::Idle { .. } | Phase::Closing { .. } => (SessionState::Idle, None),
            Phase::Connecting { .. } => (SessionState::Connect, None),
            Phase::Open(connection) => (connection.get_state(), Some(&**connection)),
        };
        let select_routes = |predicate: &dyn Fn(&RouteKey) -> bool| {
            let entries = self.routes.0.iter().filter(|(key, _)| predicate(key));
            entries.map(|(_, route)| route.clone()).collect()
        };
        SessionStatus {
            peer: self.peer.address,
            state,
            sent_generation: connection.and_then(Connection::get_sent_generation),
            may_hold_routes: now < self.stale_routes_end
                || connection.is_some_and(Connection::may_hold_routes),
            announced_route_count: connection.map_or(0, Connection::count_announced_routes),
            unsupported_routes: select_routes(&|key| {
                connection.is_some_and(|connection| connection.is_unsupported(key))
            }),
            quarantined_routes: select_routes(&|key| self.quarantine.is_withheld(key)),
            established_count: self.established_count,
            last_error: self.last_error.clone(),
        }
    }

    fn fail_connection(&mut self, error: &ProtocolError, now: MonotonicTime) {
        self.close_connection(error, now);
        self.record_error(error.description.clone());
    }

    fn close_connection(&mut self, error: &ProtocolError, now: MonotonicTime) {
        self.record_end(now);
        let was_established =
            matches!(&self.phase, Phase::Open(connection) if connection.is_established());
        let mut output = self.take_output();
        crate::message::encode_notification(error, &mut output);
        self.phase = Phase::Closing {
            output,
            deadline: now + CLOSE_TIMEOUT,
            was_established,
        };
    }

    /// Records what outlasts the open connection, if there is one.
    fn record_end(&mut self, now: MonotonicTime) {
        let Phase::Open(connection) = &self.phase else {
            return;
        };
        if connection.may_hold_routes() {
            // The socket still sends until it is closed, which can restart the router's hold timer.
            self.stale_routes_end = now + CLOSE_TIMEOUT + connection.get_hold_time();
        }
        if now - connection.get_start_time() >= STABLE_DURATION {
            self.failure_count = 0;
        }
    }

    fn record_error(&mut self, error: String) {
        // A router that stays down is logged once, not at every attempt.
        if self.failure_count == 0 || self.last_error.as_ref() != Some(&error) {
            tracing::warn!(peer = %self.peer.address, %error, "BGP session failed");
        }
        self.failure_count = self.failure_count.saturating_add(1);
        self.last_error = Some(error);
    }

    fn schedule_retry(&mut self, now: MonotonicTime) {
        let factor = 2_u32.saturating_pow(self.failure_count.saturating_sub(1));
        let backoff = MIN_BACKOFF.saturating_mul(factor).min(MAX_BACKOFF);
        self.phase = Phase::Idle {
            retry_time: now + add_jitter(backoff, &mut self.rng),
        };
    }
}

/// Returns 75% to 100% of `interval` (RFC 4271, section 10).
fn add_jitter(interval: Duration, rng: &mut StdRng) -> Duration {
    interval.mul_f64(rng.random_range(0.75..=1.0))
}
