//! The outbound connections, and the route for requests.

mod selection;
mod transfer;

use std::collections::{BTreeMap, VecDeque};

use flooddrop_core::{ConnectionId, Endpoint, LinkCommand, MonotonicTime};

pub(super) use self::selection::StreamDemand;
use self::transfer::Transfer;
use super::topology::{RELAY_COUNT, UpstreamTopology};
use super::upstream::Upstream;
use crate::LogState;
use crate::barrier::Barrier;
use crate::format::encode;
use crate::message::{LogReachability, RequestMessage, SubscriberMessage};
use crate::timing::STANDBY_SILENCE_TIMEOUT;

/// A connection that leads to the leader, and its route generation.
pub(super) type Route = (ConnectionId, u64);

pub(super) struct UpstreamSet {
    pub(super) topology: UpstreamTopology,
    upstreams: Vec<Upstream>,
    selected: Option<ConnectionId>,
    transfer: Option<Transfer>,
    retry_times: BTreeMap<Endpoint, MonotonicTime>,
    isolated_since: Option<MonotonicTime>,
    /// Since when no upstream has offered the stream.
    unserved_since: Option<MonotonicTime>,
    /// A peer that is ahead, and since when one has been with no progress of the selected upstream.
    catch_up_peer: Option<(Endpoint, MonotonicTime)>,
    opened_connection_count: u64,
    commands: VecDeque<LinkCommand>,
}

impl UpstreamSet {
    pub(super) const fn new(topology: UpstreamTopology) -> Self {
        Self {
            topology,
            upstreams: Vec::new(),
            selected: None,
            transfer: None,
            retry_times: BTreeMap::new(),
            isolated_since: None,
            unserved_since: None,
            catch_up_peer: None,
            opened_connection_count: 0,
            commands: VecDeque::new(),
        }
    }

    pub(super) fn poll_link_command(&mut self) -> Option<LinkCommand> {
        self.commands.pop_front()
    }

    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        self.upstreams
            .iter()
            .map(Upstream::poll_timeout)
            .min()
            .unwrap_or(MonotonicTime::MAX)
    }

    pub(super) fn get_mut(&mut self, connection: ConnectionId) -> Option<&mut Upstream> {
        self.upstreams
            .iter_mut()
            .find(|upstream| upstream.connection == connection)
    }

    pub(super) fn get_selected(&self) -> Option<&Upstream> {
        self.upstreams
            .iter()
            .find(|upstream| Some(upstream.connection) == self.selected)
    }

    /// Returns what this server reaches over its own connections to replicas.
    pub(super) fn get_direct_access(&self) -> LogReachability {
        let iter_accesses = || {
            self.upstreams
                .iter()
                .filter(|upstream| upstream.is_replica())
                .map(Upstream::get_access)
        };
        let reachable_count = iter_accesses()
            .filter(|access| *access > LogReachability::None)
            .count();
        // A minority without a leader may be on this server's side of a partition.
        iter_accesses()
            .max()
            .filter(|access| {
                *access > LogReachability::Leaderless || self.topology.is_majority(reachable_count)
            })
            .unwrap_or_default()
    }

    /// Returns the route for requests. A relayed request takes only a direct one.
    pub(super) fn find_route(&self, is_relayed: bool) -> Option<Route> {
        self.upstreams
            .iter()
            .filter(|upstream| upstream.offers_stream() && (upstream.is_replica() || !is_relayed))
            // The failure of the selected upstream is detected soonest.
            .max_by_key(|upstream| {
                (
                    !upstream.probe.has_failed(),
                    upstream.get_access(),
                    Some(upstream.connection) == self.selected,
                    upstream.is_replica(),
                )
            })
            .map(|upstream| (upstream.connection, upstream.advertisement.route_generation))
    }

    pub(super) fn send_request(&mut self, connection: ConnectionId, request: RequestMessage) {
        if let Some(upstream) = self.get_mut(connection) {
            upstream
                .probe
                .request_probe(request.submission.estimate_encoded_bytes());
        }
        self.send_message(connection, &SubscriberMessage::Request(request));
    }

    pub(super) fn send_message(&mut self, connection: ConnectionId, message: &SubscriberMessage) {
        self.commands
            .push_back(LinkCommand::Send(connection, encode(message)));
    }

    /// Sends `barrier` on each open connection for which `is_target` holds.
    pub(super) fn send_barrier(
        &mut self,
        now: MonotonicTime,
        barrier: Barrier,
        is_target: impl Fn(&Upstream) -> bool,
    ) {
        for upstream in &self.upstreams {
            if upstream.is_open() && is_target(upstream) {
                self.commands
                    .push_back(upstream.build_send(&barrier.to_message(now)));
            }
        }
    }

    /// Notes that `connection` delivered part of the stream. Earlier subscriptions end only once
    /// the selected upstream has done so, so that a switch leaves no pause.
    pub(super) fn record_progress(&mut self, now: MonotonicTime, connection: ConnectionId) {
        if let Some((_, stalled_since)) = &mut self.catch_up_peer
            && self.selected == Some(connection)
        {
            *stalled_since = now;
        }
        let trial = self.transfer.as_ref().and_then(|transfer| transfer.trial);
        for upstream in &mut self.upstreams {
            if upstream.connection == connection {
                upstream.record_progress(now);
            } else if upstream.is_subscribed()
                && self.selected == Some(connection)
                && trial != Some(upstream.connection)
            {
                self.commands.push_back(upstream.unsubscribe());
            }
        }
    }

    pub(super) fn close_connection(&mut self, now: MonotonicTime, connection: ConnectionId) {
        let peer = self
            .get_mut(connection)
            .filter(|upstream| !upstream.is_replica());
        if let Some(server) = peer.map(|peer| peer.endpoint.identity.server) {
            self.topology.exclude_peer(now, server);
        }
        self.close_connections(now, |upstream| upstream.connection == connection);
    }

    fn close_connections(&mut self, now: MonotonicTime, should_close: impl Fn(&Upstream) -> bool) {
        for upstream in self
            .upstreams
            .extract_if(.., |upstream| should_close(upstream))
        {
            self.commands
                .push_back(LinkCommand::Close(upstream.connection));
            self.retry_times.insert(
                upstream.endpoint,
                now + self
                    .topology
                    .get_retry_delay(upstream.is_replica() && !upstream.needs_reconnection(now)),
            );
        }
    }

    /// Marks silent and stale upstreams, and closes dead and revoked ones.
    pub(super) fn detect_failures(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        is_stalled: bool,
    ) {
        self.topology.expire_exclusions(now);
        self.close_connections(now, |upstream| {
            upstream.needs_reconnection(now)
                || state
                    .revoked_servers()
                    .contains(&upstream.endpoint.identity.server)
        });
        let mut has_route_failed = false;
        for upstream in &mut self.upstreams {
            has_route_failed |= upstream.probe.detect_failure(now);
        }
        for upstream in &mut self.upstreams {
            // The same partition may affect the alternatives, so all are probed together.
            if has_route_failed
                || is_stalled
                    && upstream.is_replica()
                    && upstream.advertisement.access >= LogReachability::Follower
            {
                upstream.probe.request_probe(0);
            }
            upstream.handle_timeout(now, &mut self.commands);
        }
    }

    /// Opens the connections that the topology requires, and closes those that it no longer does.
    pub(super) fn update_connections(&mut self, now: MonotonicTime, state: &LogState) {
        self.topology.set_logged_replicas(state.replicas());
        let mut peers = self
            .upstreams
            .iter()
            .filter(|upstream| !upstream.is_replica());
        let direct_access = self.get_direct_access();
        let has_relay = self.topology.own_rank() < RELAY_COUNT
            && direct_access == LogReachability::Leader
            || peers.clone().any(|peer| {
                peer.get_access() == LogReachability::Leader
                    && self
                        .topology
                        .find_rank(peer.endpoint.identity)
                        .is_some_and(|rank| rank < RELAY_COUNT)
            });
        let is_relay_silent = peers
            .clone()
            .any(|peer| peer.is_subscribed() && !peer.is_live());
        let is_isolated = direct_access == LogReachability::None
            && peers.all(|peer| peer.get_access() == LogReachability::None);
        // A server that has just started is not isolated until its first connections could have opened.
        let isolation_start = if self.opened_connection_count == 0 {
            now + STANDBY_SILENCE_TIMEOUT
        } else {
            now
        };
        self.isolated_since = is_isolated.then(|| self.isolated_since.unwrap_or(isolation_start));
        let isolation = now - self.isolated_since.unwrap_or(now);
        // A server that streams from one replica needs the others at a change of leader.
        let is_direct = self.get_selected().is_some_and(Upstream::is_replica);
        let fallback_replicas = self.topology.replicas().iter().filter(|_| is_direct);
        let catch_up_peer = self.get_active_catch_up_peer(now);
        self.retry_times.retain(|_, time| now < *time);
        for endpoint in self
            .topology
            .iter_required(has_relay, is_relay_silent, isolation)
            .chain(fallback_replicas)
            .chain(&catch_up_peer)
        {
            if let Some(upstream) = self
                .upstreams
                .iter_mut()
                .find(|upstream| upstream.endpoint == *endpoint)
            {
                upstream.last_required_at = now;
            } else if !self.retry_times.contains_key(endpoint)
                && !state.revoked_servers().contains(&endpoint.identity.server)
            {
                self.opened_connection_count += 1;
                let connection = ConnectionId::Outbound(self.opened_connection_count);
                self.upstreams
                    .push(Upstream::new(now, connection, *endpoint));
                self.commands
                    .push_back(LinkCommand::Connect(connection, *endpoint));
            }
        }
        self.close_connections(now, |upstream| upstream.is_unused(now));
    }
}
