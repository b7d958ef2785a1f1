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

    /// Returns the route for the parts of a list: through a standby's connection to the leader, if
    /// there is one. The site's other requests take `route`, and would wait behind the parts.
    pub(crate) fn find_bulk_route(&self, route: Route) -> Route {
        let is_idle = |upstream: &&Upstream| {
            upstream.connection != route.0
                && upstream.get_access() == LogReachability::Leader
                && !upstream.probe.has_failed()
                && upstream.relay_status.is_some_and(|status| !status.is_relay)
        };
        let upstreams = self.upstreams.iter().filter(is_idle);
        upstreams
            .max_by_key(|upstream| (upstream.leader_since, Reverse(upstream.connection)))
            .map_or(route, |it| {
                (it.connection, it.advertisement.route_generation)
            })
    }

    pub(crate) fn send_request(&mut self, connection: ConnectionId, request: RequestMessage) {
        if let Some(upstream) = self.get_mut(connection) {
            upstream
                .probe
                .request_probe(request.submission.estimate_encoded_bytes());
        }
        self.send_message(connection, &SubscriberMessage::Request(request));
    }

    /// Leaves the followers unused until they can know whether the leader has died.
    pub(super) fn doubt_followers(&mut self, now: MonotonicTime) {
        for replica in self.upstreams.iter_mut().filter(|it| it.is_replica()) {
            replica.held_down_until = Some(now + FOLLOWER_DOUBT_DURATION);
        }
    }
}
