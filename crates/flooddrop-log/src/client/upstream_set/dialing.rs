//! Which connections a server opens, and when.
//!
//! When an outage of the whole fleet ends, every pending attempt becomes a handshake at once, and
//! delays those of the relays. So only a relay, or a server whose relay has just failed, dials all
//! of its sources together. The others take turns through them.

use std::time::Duration;

use flooddrop_core::{ConnectionId, Endpoint, LinkCommand, MonotonicTime};

use super::{StreamDemand, UpstreamSet};
use crate::LogState;
use crate::client::upstream::Upstream;
use crate::message::LogReachability;
use crate::timing::{
    PROGRESS_TIMEOUT, RECONNECT_TIMEOUT, RETRY_DELAY, STALL_TIMEOUT, STANDBY_SILENCE_TIMEOUT,
};

/// The longest delay between refused connections while the leader is reachable, and while it is not.
const MAX_DIAL_DELAY: Duration = Duration::from_secs(5);
const MAX_URGENT_DIAL_DELAY: Duration = Duration::from_secs(1);
/// In this first part of an isolation, each server dials every source once.
const INITIAL_ISOLATION_DURATION: Duration = PROGRESS_TIMEOUT.saturating_add(STALL_TIMEOUT);
/// A server that takes turns tries each source this often, so it uses a new path within 5 s.
const ROTATION_DURATION: Duration = Duration::from_secs(3);
/// While isolated, it ends each attempt before TCP would repeat the SYN.
const PACED_DIAL_TIMEOUT: Duration = Duration::from_millis(900);

impl UpstreamSet {
    /// Opens the connections that the topology requires, and closes those that it no longer does.
    pub(crate) fn update_connections(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        demand: StreamDemand,
    ) {
        self.topology.set_logged_replicas(state.replicas());
        let isolation = self.update_isolation(now);
        let is_relay_silent = self.is_relay_silent();
        let mut peers: Vec<_> = self
            .topology
            .iter_peers(self.has_relay(), isolation)
            .collect();
        peers.extend(self.get_active_catch_up_peer(now));
        for peer in self.list_due(now, state, peers) {
            self.dial_endpoint(now, peer, RECONNECT_TIMEOUT);
        }
        let mut sources = Vec::new();
        // Its WAN handshakes overlap the timeout of a paused relay.
        let is_next_relay = self.trusts_absences() && self.topology.is_first_present();
        if self.is_relay()
            || is_next_relay
            || self.topology.needs_sources(is_relay_silent, isolation)
        {
            sources = self.list_required_hubs(now, state, demand);
            sources.extend(self.topology.replicas());
        }
        let source_count = sources.len();
        let due_sources = self.list_due(now, state, sources);
        if self.is_relay()
            || is_next_relay
            || self.topology.is_first()
            || is_relay_silent
            || !isolation.is_zero() && isolation < INITIAL_ISOLATION_DURATION
        {
            // A server that starts late ends sooner, or its first rotation would leave a gap.
            let timeout = if self.topology.is_candidate() || self.is_relay() {
                RECONNECT_TIMEOUT
            } else {
                PACED_DIAL_TIMEOUT * 2
            };
            for source in due_sources {
                self.dial_endpoint(now, source, timeout);
            }
        } else if now >= self.next_paced_dial_at
            && let Some(source) = due_sources.into_iter().min_by_key(|source| {
                self.dial_failures
                    .get(source)
                    .map(|backoff| backoff.failed_at)
            })
        {
            let interval = ROTATION_DURATION.div_f64(source_count as f64);
            // The timer's lateness must not add up over a rotation.
            self.next_paced_dial_at = self.next_paced_dial_at.max(now - RETRY_DELAY) + interval;
            let timeout = if isolation.is_zero() {
                RECONNECT_TIMEOUT
            } else {
                PACED_DIAL_TIMEOUT
            };
            self.dial_endpoint(now, source, timeout);
        }
        self.close_connections(now, |upstream| upstream.is_unused(now));
    }

    /// Marks `endpoints` as required, and returns those that lack a connection and may be dialed.
    fn list_due(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        endpoints: Vec<Endpoint>,
    ) -> Vec<Endpoint> {
        let max_delay = if self.get_direct_access() == LogReachability::Leader {
            MAX_DIAL_DELAY
        } else {
            MAX_URGENT_DIAL_DELAY
        };
        let mut due = Vec::new();
        for endpoint in endpoints {
            let is_waiting = (self.dial_failures.get(&endpoint))
                .is_some_and(|it| it.is_waiting(now, RETRY_DELAY, max_delay));
            if let Some(upstream) = self.upstreams.iter_mut().find(|it| it.endpoint == endpoint) {
                upstream.last_required_at = now;
            } else if state.revoked_servers().contains(&endpoint.identity.server) {
                self.hubs.record_failure(now, &endpoint, &mut self.jitter);
            } else if !is_waiting && !due.contains(&endpoint) {
                due.push(endpoint);
            }
        }
        due
    }

    fn dial_endpoint(&mut self, now: MonotonicTime, endpoint: Endpoint, timeout: Duration) {
        self.opened_connection_count += 1;
        let connection = ConnectionId::Outbound(self.opened_connection_count);
        let mut upstream = Upstream::new(now, connection, endpoint, self.site);
        upstream.dial_timeout = timeout;
        upstream.timeout_extension = self.monitor.timeout_extension;
        self.upstreams.push(upstream);
        self.commands
            .push_back(LinkCommand::Connect(connection, endpoint));
    }

    /// Returns whether this server streams from a relay that takes its requests.
    fn has_relay(&self) -> bool {
        self.get_selected().is_some_and(|peer| {
            let status = self.find_peer_status(peer);
            status.is_some_and(|it| it.is_relay && !it.is_source_silent || !peer.is_upgraded)
                && peer.get_access() > LogReachability::None
                && !peer.probe.has_failed()
        })
    }

    /// Returns for how long neither this server nor a peer has reached the replicas.
    fn update_isolation(&mut self, now: MonotonicTime) -> Duration {
        let mut peers = self.upstreams.iter().filter(|it| it.is_peer());
        let is_isolated = self.get_direct_access() == LogReachability::None
            && peers.all(|peer| peer.get_access() == LogReachability::None);
        // A server that has just started is not isolated until its first connections could have opened.
        let isolation_start = if self.opened_connection_count == 0 {
            now + STANDBY_SILENCE_TIMEOUT
        } else {
            now
        };
        self.isolated_since = is_isolated.then(|| self.isolated_since.unwrap_or(isolation_start));
        now - self.isolated_since.unwrap_or(now)
    }
}
