//! The route of requests: to the leader, through the site's relay, and never through a hub.
//!
//! Each change of route repeats the pending requests. So a leader that is merely slow keeps them,
//! and its death moves them only once.

use std::cmp::Reverse;
use std::time::Duration;

use flooddrop_core::{ConnectionId, MonotonicTime};

use super::UpstreamSet;
use crate::client::upstream::Upstream;
use crate::message::{LogReachability, RequestMessage, SubscriberMessage};

/// A follower reports the death of its leader within this time: it waits 500 ms for an entry, and
/// the last one may have been in transit.
const FOLLOWER_DOUBT_DURATION: Duration = Duration::from_millis(800);

/// A connection that leads to the leader, and its route generation.
pub(crate) type Route = (ConnectionId, u64);

impl UpstreamSet {
    fn count_reachable_replicas(&self) -> usize {
        let replicas = self.upstreams.iter().filter(|it| it.is_replica());
        replicas
            .filter(|it| it.get_access() > LogReachability::None)
            .count()
    }

    pub(super) fn has_replica_majority(&self) -> bool {
        self.topology.is_majority(self.count_reachable_replicas())
    }

    /// A silent leader counts while other replicas answer, until a probe or its connection fails.
    fn get_route_access(&self, upstream: &Upstream) -> LogReachability {
        if upstream.leader_since.is_some()
            && !upstream.is_live()
            && self.count_reachable_replicas() > 0
        {
            upstream.get_claimed_access()
        } else {
            upstream.get_access()
        }
    }

    /// Returns what this server reaches over its own connections to replicas.
    pub(crate) fn get_direct_access(&self) -> LogReachability {
        let replicas = self.upstreams.iter().filter(|it| it.is_replica());
        // A minority without a leader may be on this server's side of a partition.
        replicas
            .map(|replica| self.get_route_access(replica))
            .max()
            .filter(|access| *access > LogReachability::Leaderless || self.has_replica_majority())
            .unwrap_or_default()
    }

    /// Returns the route for requests. A relayed request takes only a direct one.
    pub(crate) fn find_route(&self, is_relayed: bool) -> Option<Route> {
        // The relay hears of a new leader as soon as any other server, and would then take over.
        let awaits_leader =
            |it: &Upstream| it.is_peer() && it.get_access() == LogReachability::Leaderless;
        if !is_relayed && self.is_stalled && self.get_selected().is_some_and(awaits_leader) {
            return None;
        }
        self.upstreams
            .iter()
            .filter(|upstream| upstream.is_replica() || !is_relayed)
            .map(|upstream| (self.get_route_access(upstream), upstream))
            .filter(|(access, _)| *access >= LogReachability::Follower)
            .max_by_key(|(access, upstream)| {
                // The failure of the selected upstream is detected soonest.
                let is_selected = Some(upstream.connection) == self.selected;
                (
                    !upstream.probe.has_failed(),
                    // An idle peer has not probed its own route.
                    is_selected || upstream.is_replica(),
                    *access,
                    is_selected && upstream.is_peer(),
                    upstream.is_replica(),
                    // A deposed leader may not have said so yet.
                    upstream.leader_since,
                    is_selected,
                    Reverse(upstream.connection),
                )
            })
            .map(|(_, upstream)| (upstream.connection, upstream.advertisement.route_generation))
    }

    /// Returns the routes to the leader that take a standby's connection, and not the relay's.
    fn iter_standby_routes(&self, route: Route) -> impl Iterator<Item = (&Upstream, Route)> {
        let is_idle = move |upstream: &&Upstream| {
            upstream.connection != route.0
                && upstream.get_access() == LogReachability::Leader
                && !upstream.probe.has_failed()
                && upstream.relay_status.is_some_and(|status| !status.is_relay)
        };
        let upstreams = self.upstreams.iter().filter(is_idle);
        upstreams.map(|it| (it, (it.connection, it.advertisement.route_generation)))
    }

    /// Returns the route for the parts of a list. The site's other requests take `route`, and would
    /// wait behind them.
    pub(crate) fn find_bulk_route(&self, route: Route) -> Route {
        self.iter_standby_routes(route)
            .max_by_key(|(upstream, _)| (upstream.leader_since, Reverse(upstream.connection)))
            .map_or(route, |(_, route)| route)
    }

    /// Returns the connections that get a copy of each proposal. There are some while the relay's
    /// source is silent: it may have lost the WAN, and needs another round trip to know.
    pub(crate) fn list_hedge_connections(&self, route: Route) -> Vec<ConnectionId> {
        let routes = self
            .source_silent_since
            .map(|_| self.iter_standby_routes(route));
        routes.into_iter().flatten().map(|(_, it)| it.0).collect()
    }

    pub(crate) fn send_request(
        &mut self,
        now: MonotonicTime,
        connection: ConnectionId,
        request: RequestMessage,
    ) {
        let byte_count = request.submission.estimate_encoded_bytes();
        self.send_message(connection, &SubscriberMessage::Request(request));
        if let Some(upstream) = self.get_mut(connection) {
            upstream.probe.request_probe(byte_count);
            let probe = upstream.poll_probe(now, true);
            self.commands.extend(probe);
        }
    }

    /// Leaves the followers unused until they can know whether the leader has died.
    pub(super) fn doubt_followers(&mut self, now: MonotonicTime) {
        for replica in self.upstreams.iter_mut().filter(|it| it.is_replica()) {
            replica.held_down_until = Some(now + FOLLOWER_DOUBT_DURATION);
        }
    }
}
