//! Syncs the table with the site's coordinator, which also lets one server at a time send webhooks.
//!
//! The coordinator is the first member in rendezvous order that answers. It keeps no state that the
//! others' requests do not restore. Nothing is sent while the site has no attack.

use std::time::{Duration, Instant};

use flooddrop_core::{Endpoint, FeatureLevel, ServerId, get_rendezvous_score};
use flooddrop_runtime::ControlStopped;
use tokio::time::{sleep, timeout};

use super::lease::LEASE_DURATION;
use super::table::START_UP_PERIOD;
use super::tracker::AttackTracker;
use crate::query::{PeerQuery, QUERY_TIMEOUT, QueryClient, SyncReply, SyncRequest};

const COORDINATOR_HASH_KEY: u64 = u64::from_be_bytes(*b"notifier");
/// A server of a lower rank that reaches none of these does not coordinate itself, so a firewall
/// that blocks TCP inside a site does not make every server send each notification.
const COORDINATOR_CANDIDATE_COUNT: usize = 3;
/// The servers spread their requests in the order of their rank, and so their TLS handshakes.
const DELAY_PER_RANK: Duration = Duration::from_millis(15);
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(20);
/// The sync interval of a server that holds or needs the lease.
const LEASE_SYNC_INTERVAL: Duration = Duration::from_secs(1);
const SYNC_INTERVAL: Duration = Duration::from_secs(5);

impl AttackTracker {
    pub(crate) fn answer_sync(&self, server: ServerId, request: &SyncRequest) -> SyncReply {
        let now = Instant::now();
        let mut lease = self.granted_lease.lock();
        SyncReply {
            states: self.update_table(|table| table.handle_request(now, &request.states)),
            roles: self.table.lock().list_roles(now),
            is_lease_granted: lease.handle_request(now, server, request.needs_lease),
        }
    }
}

pub(super) struct SyncClient<'a> {
    tracker: &'a AttackTracker,
    /// The peer that answered last.
    connection: Option<(Endpoint, QueryClient)>,
}

impl<'a> SyncClient<'a> {
    pub(super) const fn new(tracker: &'a AttackTracker) -> Self {
        Self {
            tracker,
            connection: None,
        }
    }

    pub(super) async fn run_loop(mut self) -> Result<(), ControlStopped> {
        let tracker = self.tracker;
        let start_up_end = Instant::now() + START_UP_PERIOD;
        let mut interval = Duration::MAX;
        loop {
            let is_requested = timeout(interval, tracker.sync_requested.notified()).await;
            let (members, rank) = self.rank_members().await?;
            tracker.table.lock().set_member_count(members.len());
            if is_requested.is_ok() && !tracker.holds_lease() {
                sleep(LEASE_SYNC_INTERVAL.min(DELAY_PER_RANK.mul_f64(rank as f64))).await;
            }
            let start_time = Instant::now();
            let lease_deadline = self.sync_with_site(&members, rank).await;
            tracker.update_table(|table| table.finish_sync(start_time, Instant::now()));
            tracker.lease_deadline.send_replace(lease_deadline);
            tracker.update_webhook_alert();
            tracker.save_requested.notify_one();
            interval = if start_time < start_up_end {
                start_up_end - start_time
            } else if lease_deadline.is_some() || tracker.needs_lease() {
                LEASE_SYNC_INTERVAL
            } else if tracker.table.lock().needs_sync() {
                SYNC_INTERVAL
            } else {
                self.connection = None;
                Duration::MAX
            };
            sleep(MIN_SYNC_INTERVAL).await;
        }
    }

    /// Returns the members, the coordinator first, and this server's index among them.
    async fn rank_members(&self) -> Result<(Vec<Endpoint>, usize), ControlStopped> {
        let context = &self.tracker.context;
        let read = (context.control)
            .read_node(|node, _| (node.members().to_vec(), node.log_state().feature_level()));
        let (mut members, level) = read.await?;
        let settings = &context.config.agent;
        // A server of release 0.3.0 would send the end of an attack that another site has announced.
        self.tracker.table.lock().set_grouping(
            settings.webhook_url.is_some()
                && !settings.webhook_per_site
                && level >= FeatureLevel::V4,
        );
        members.sort_by_key(|member| {
            std::cmp::Reverse(get_rendezvous_score(
                COORDINATOR_HASH_KEY,
                member.identity.server,
            ))
        });
        let is_local = |member: &Endpoint| member.identity == context.config.node.identity;
        let rank = members.iter().position(is_local).unwrap_or(members.len());
        Ok((members, rank))
    }

    /// Returns the deadline of the lease, if this server holds it.
    async fn sync_with_site(&mut self, members: &[Endpoint], rank: usize) -> Option<Instant> {
        let tracker = self.tracker;
        for &peer in members.iter().take(rank.min(COORDINATOR_CANDIDATE_COUNT)) {
            let deadline = Instant::now() + LEASE_DURATION;
            if let Some(is_granted) = self.sync_with_peer(peer, true).await {
                return is_granted.then_some(deadline);
            }
        }
        if rank >= COORDINATOR_CANDIDATE_COUNT {
            return None;
        }
        // The coordinator itself may have missed an attack's start, or a delivery.
        for &peer in members
            .iter()
            .skip(rank + 1)
            .take(COORDINATOR_CANDIDATE_COUNT)
        {
            tracker.update_table(|table| table.commit_ids(Instant::now()));
            if self.sync_with_peer(peer, false).await.is_some() {
                break;
            }
        }
        let (now, server) = (Instant::now(), tracker.context.config.node.identity.server);
        if !tracker.table.lock().list_site_attacks(now).is_empty() {
            tracker.incident_sync_requested.notify_one();
        }
        let needs_lease = tracker.needs_lease();
        let mut lease = tracker.granted_lease.lock();
        lease
            .handle_request(now, server, needs_lease)
            .then_some(now + LEASE_DURATION)
    }

    /// Returns whether `peer` granted the lease, or `None` if it did not answer. Only one that
    /// `is_coordinator` is asked for it.
    async fn sync_with_peer(&mut self, peer: Endpoint, is_coordinator: bool) -> Option<bool> {
        let tracker = self.tracker;
        let needs_lease = is_coordinator && tracker.needs_lease();
        let mut client = match self.connection.take_if(|(endpoint, _)| *endpoint == peer) {
            Some((_, client)) => client,
            None => QueryClient::new(tracker.context.network.clone(), vec![peer]),
        };
        let query = PeerQuery::SyncAttacks(SyncRequest {
            states: tracker.update_table(|table| table.build_request(Instant::now())),
            needs_lease,
        });
        let reply: Option<SyncReply> = client.fetch_answer(&query, QUERY_TIMEOUT).await.ok()?;
        let reply = reply?;
        self.connection = Some((peer, client));
        tracker.update_table(|table| {
            // The next in rank has its roles only from this server, if this one coordinates.
            table.set_roles(
                Instant::now(),
                reply.roles.into_iter().filter(|_| is_coordinator).collect(),
            );
            table.merge_states(Instant::now(), &reply.states);
        });
        Some(reply.is_lease_granted)
    }
}
