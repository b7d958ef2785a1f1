//! What an upstream tells its connections about itself, on each change and as a keepalive.

use std::time::Duration;

use flooddrop_core::{ConnectionId, MonotonicTime};

use super::Fanout;
use super::downstream::Downstream;
use crate::format::encode;
use crate::message::{Advertisement, LogReachability, Position, RelayStatus, UpstreamMessage};
use crate::timing::IDLE_REPORT_INTERVAL;
use crate::{Cursor, LogState};

/// A subscriber that was sent nothing for this long is sent the status, so that it can tell a dead
/// upstream from one that waits for a leader.
const SUBSCRIBED_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(130);
const STANDBY_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(450);

/// Returns the log's position, if `downstream` is to be told of a divergence. `own_divergence` is
/// set if this node has diverged itself.
fn find_divergence(
    downstream: &Downstream,
    state: &LogState,
    own_divergence: Option<Cursor>,
    is_current: bool,
) -> Option<Cursor> {
    match own_divergence {
        // Another site then leaves this hub, and asks a replica about its own state.
        Some(cursor) => (downstream.is_remote || downstream.is_level_with(state)).then_some(cursor),
        // A node that is not current may be the one that has diverged.
        None => (downstream.is_diverged() && is_current).then(|| state.cursor()),
    }
}

impl Fanout {
    pub(super) fn is_leader(&self) -> bool {
        self.local_site.is_none() && self.advertisement.access == LogReachability::Leader
    }

    pub(crate) fn set_advertisement(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        advertisement: Advertisement,
    ) {
        self.set_status(now, state, advertisement, RelayStatus::default());
    }

    pub(crate) fn set_status(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        advertisement: Advertisement,
        relay_status: RelayStatus,
    ) {
        if (advertisement, relay_status) == (self.advertisement, self.relay_status) {
            return;
        }
        // Other sites send a hub no requests.
        let concerns_other_sites = self.local_site.is_none()
            || advertisement.is_current != self.advertisement.is_current
            || relay_status.is_overloaded != self.relay_status.is_overloaded
            || relay_status.has_site_source != self.relay_status.has_site_source;
        (self.advertisement, self.relay_status) = (advertisement, relay_status);
        self.send_statuses(now, state, |it| concerns_other_sites || !it.is_remote);
        if self.is_leader() {
            for connection in self.list_connections(|it| it.standing_subscription.is_some()) {
                self.start_site_stream(now, state, connection);
            }
        }
    }

    pub(super) fn send_keepalives(&mut self, now: MonotonicTime, state: &LogState) {
        let (own, is_current) = (self.diverged_from, self.advertisement.is_current);
        self.send_statuses(now, state, |downstream| {
            // Other frames postpone the keepalive, so a divergence cannot wait for that.
            let is_diverged = find_divergence(downstream, state, own, is_current).is_some();
            let interval = if downstream.subscription.is_some() {
                SUBSCRIBED_KEEPALIVE_INTERVAL
            } else if downstream.is_remote && downstream.is_upgraded {
                IDLE_REPORT_INTERVAL
            } else {
                STANDBY_KEEPALIVE_INTERVAL
            };
            (now - downstream.last_sent_at >= interval
                || is_diverged != downstream.has_reported_divergence)
                && downstream.has_send_window()
        });
    }

    fn list_connections(&self, is_listed: impl Fn(&Downstream) -> bool) -> Vec<ConnectionId> {
        let listed = self.downstreams.iter().filter(|(_, it)| is_listed(it));
        listed.map(|(connection, _)| *connection).collect()
    }

    fn send_statuses(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        is_due: impl Fn(&Downstream) -> bool,
    ) {
        for connection in self.list_connections(is_due) {
            self.send_status(now, state, connection);
        }
    }

    pub(super) fn send_status(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        connection: ConnectionId,
    ) {
        let Some(downstream) = self.downstreams.get_mut(&connection) else {
            return;
        };
        let advertisement = self.advertisement;
        let diverged_from = find_divergence(
            downstream,
            state,
            self.diverged_from,
            advertisement.is_current,
        );
        downstream.has_reported_divergence = diverged_from.is_some();
        let message = if downstream.is_upgraded {
            UpstreamMessage::Report {
                advertisement,
                diverged_from,
                relay_status: self.relay_status,
                position: Position {
                    cursor: state.cursor(),
                    time_ms: state.time_ms(),
                },
            }
        } else {
            UpstreamMessage::Status {
                advertisement,
                diverged_from,
            }
        };
        downstream.send_frame(now, encode(&message), &mut self.commands);
    }
}
