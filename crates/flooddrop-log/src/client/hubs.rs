//! Which hubs a site streams from.
//!
//! The hub sites stream from the leader. Every other site ranks them by their measured round trip.
//! As many reserve sites follow them in every ranking. A reserve site streams from a hub itself,
//! and from the leader once no hub delivers.

use std::cmp::Reverse;
use std::time::Duration;

use flooddrop_core::{Endpoint, MonotonicTime, ServerId, SiteId, get_rendezvous_score};

use super::backoff::{Backoff, Jitter};
use crate::timing::{HOLD_DOWN_DURATION, MAX_HOLD_DOWN_DURATION};

/// Round trips in one such step count as equal, so that equally near hubs share their sites.
const ROUND_TRIP_RESOLUTION_MS: u128 = 20;
const MEASUREMENT_LIFETIME: Duration = Duration::from_mins(10);
/// A relay stays connected to this many of the nearest hubs, and to one drawn from the rest, which
/// is unlikely to fail with their region.
const NEAREST_HUB_COUNT: usize = 2;
/// While none of those delivers, it tries this many hubs and reserve sites at a time.
const SEARCH_COUNTS: [(Tier, usize); 2] = [(Tier::Hub, 7), (Tier::Reserve, 3)];

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tier {
    /// Every site of a fleet without hubs is one too.
    #[default]
    Hub,
    Reserve,
    Leaf,
}

/// The lowest is preferred: the tier, the round trip, and the index in this site's random order.
pub(super) type HubRank = (Tier, u128, usize);

struct Hub {
    tier: Tier,
    /// The servers that serve other sites. This site uses the first.
    servers: Vec<Endpoint>,
    /// The round trip, and when it was measured.
    measurement: Option<(Duration, MonotonicTime)>,
    backoff: Backoff,
}

impl Hub {
    fn site(&self) -> SiteId {
        self.servers[0].identity.site
    }

    fn is_held_down(&self, now: MonotonicTime) -> bool {
        self.backoff
            .is_waiting(now, HOLD_DOWN_DURATION, MAX_HOLD_DOWN_DURATION)
    }
}

#[derive(Default)]
pub(super) struct HubTable {
    pub(super) own_tier: Tier,
    /// The sites of the tiers above this site's, in a random order that is fixed for this site.
    hubs: Vec<Hub>,
}

impl HubTable {
    /// The first half of `hub_sites` are the hubs, and the rest the reserve sites.
    pub(super) fn new(site: SiteId, hub_sites: &[Vec<Endpoint>]) -> Self {
        let get_tier = |index: usize| {
            if index * 2 < hub_sites.len() {
                Tier::Hub
            } else {
                Tier::Reserve
            }
        };
        let sites = (0..)
            .zip(hub_sites)
            .filter(|(_, servers)| !servers.is_empty());
        let own_tier = match sites.clone().find(|(_, it)| it[0].identity.site == site) {
            Some((index, _)) => get_tier(index),
            None if hub_sites.is_empty() => Tier::Hub,
            None => Tier::Leaf,
        };
        let get_order = |server: ServerId| Reverse(get_rendezvous_score(site.0.into(), server));
        let mut hubs = Vec::new();
        for (index, servers) in sites.filter(|(index, _)| get_tier(*index) < own_tier) {
            let mut servers = servers.clone();
            servers.sort_by_key(|endpoint| get_order(endpoint.identity.server));
            hubs.push(Hub {
                tier: get_tier(index),
                servers,
                measurement: None,
                backoff: Backoff::default(),
            });
        }
        hubs.sort_by_key(|hub| get_order(hub.servers[0].identity.server));
        Self { own_tier, hubs }
    }

    fn find_hub(&mut self, endpoint: &Endpoint) -> Option<&mut Hub> {
        let site = endpoint.identity.site;
        self.hubs.iter_mut().find(|hub| hub.site() == site)
    }

    pub(super) fn record_round_trip(
        &mut self,
        now: MonotonicTime,
        endpoint: &Endpoint,
        round_trip: Duration,
    ) {
        if let Some(hub) = self.find_hub(endpoint) {
            hub.measurement = Some((round_trip, now));
        }
    }

    /// Holds the hub of `endpoint` down. Its next server is tried afterwards.
    pub(super) fn record_failure(
        &mut self,
        now: MonotonicTime,
        endpoint: &Endpoint,
        jitter: &mut Jitter,
    ) {
        if let Some(hub) = self
            .find_hub(endpoint)
            .filter(|it| it.servers[0] == *endpoint)
        {
            hub.backoff.record_failure(now, jitter);
            hub.servers.rotate_left(1);
        }
    }

    /// Returns the server to use at each hub that is not held down, in the random order.
    fn iter_available(&self, now: MonotonicTime) -> impl Iterator<Item = (HubRank, &Hub)> {
        let hubs = self.hubs.iter().enumerate();
        hubs.filter(move |(_, hub)| !hub.is_held_down(now))
            .map(|(index, hub)| {
                let round_trip = hub.measurement.map_or(Duration::MAX, |(time, _)| time);
                let step = round_trip.as_millis() / ROUND_TRIP_RESOLUTION_MS;
                ((hub.tier, step, index), hub)
            })
    }

    pub(super) fn has_available_hub(&self, now: MonotonicTime) -> bool {
        self.iter_available(now).next().is_some()
    }

    /// Returns `None` if `endpoint` is held down, or is no longer a hub of this site.
    pub(super) fn find_rank(&self, now: MonotonicTime, endpoint: &Endpoint) -> Option<HubRank> {
        let mut hubs = self.iter_available(now);
        hubs.find_map(|(rank, hub)| hub.servers.contains(endpoint).then_some(rank))
    }

    /// Returns the server that a standby stays connected to.
    pub(super) fn find_nearest(&self, now: MonotonicTime) -> Option<Endpoint> {
        let (_, hub) = self.iter_available(now).min_by_key(|(rank, _)| *rank)?;
        Some(hub.servers[0])
    }

    /// Returns the servers that a relay stays connected to.
    pub(super) fn list_standing(&self, now: MonotonicTime) -> Vec<Endpoint> {
        let mut hubs: Vec<_> = self.iter_available(now).collect();
        hubs.sort_by_key(|(rank, _)| *rank);
        let (nearest, others) = hubs.split_at(NEAREST_HUB_COUNT.min(hubs.len()));
        let other = others
            .iter()
            .min_by_key(|((tier, _, index), _)| (*tier, *index));
        let hubs = nearest.iter().chain(other);
        hubs.map(|(_, hub)| hub.servers[0]).collect()
    }

    /// Returns the hub whose round trip is measured next.
    pub(super) fn find_unmeasured(&self, now: MonotonicTime) -> Option<Endpoint> {
        self.iter_available(now).find_map(|(_, hub)| {
            let measurement = hub.measurement;
            let is_due = measurement.is_none_or(|(_, time)| now - time >= MEASUREMENT_LIFETIME);
            (hub.tier == Tier::Hub && is_due).then_some(hub.servers[0])
        })
    }

    /// Returns the servers to try while no hub delivers.
    pub(super) fn iter_search(&self, now: MonotonicTime) -> impl Iterator<Item = Endpoint> {
        SEARCH_COUNTS.into_iter().flat_map(move |(tier, count)| {
            let hubs = self
                .iter_available(now)
                .filter(move |(_, it)| it.tier == tier);
            hubs.take(count).map(|(_, hub)| hub.servers[0])
        })
    }
}
