//! The exchange between sites, with no socket or clock.
//!
//! The sites form groups, and each group's highest-ranked running agent is an aggregator for the
//! whole fleet. At every site, one delegate per group sends the site's findings to that aggregator
//! and receives the keys to count. Both sides repeat their state each second, so nothing is stored
//! or acknowledged, and one working aggregator is enough. A site's new rule also goes straight to
//! every other site, as a hint.

mod aggregator;
mod count_sum;
mod delegate;
mod hints;
mod message;
mod sums;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use flooddrop_core::{
    ConnectionId, Endpoint, LinkCommand, LinkEvent, MonotonicTime, PeerIdentity, Role, ServerId,
    SiteId, get_rendezvous_score,
};
use flooddrop_detect::{Finding, KeyState};

use self::aggregator::Aggregator;
use self::delegate::Delegate;
use self::hints::Hints;
pub use self::hints::OutgoingHint;

/// A server that has just started does not know its peers, and would take every role.
const JOIN_DELAY: Duration = Duration::from_millis(500);
const DELEGATE_ROLE_KEY: u64 = u64::from_be_bytes(*b"delegate");
const MAX_CANDIDATE_COUNT: usize = 16;
const AGGREGATOR_COUNT: usize = 5;

/// The fleet, as an agent needs it. The default is a fleet of one site, which has no exchange.
#[derive(Clone, Debug, Default)]
pub struct FleetLayout {
    /// The hubs and reserve sites of the rule log, which the exchange does not use.
    pub hub_sites: Vec<Vec<Endpoint>>,
    hint_receivers: Vec<Endpoint>,
    site_count: usize,
    groups: Vec<Vec<Endpoint>>,
}

impl FleetLayout {
    /// Takes each group's ranking of all its agents, the preferred aggregator first. With fewer than
    /// five groups, their next candidates aggregate too.
    pub fn new(rankings: impl IntoIterator<Item = Vec<Endpoint>>) -> Self {
        let (mut sites, mut groups) = (BTreeSet::new(), Vec::new());
        for ranking in rankings.into_iter().filter(|ranking| !ranking.is_empty()) {
            sites.extend(ranking.iter().map(|agent| agent.identity.site));
            groups.push(ranking[..ranking.len().min(MAX_CANDIDATE_COUNT)].to_vec());
        }
        if sites.len() < 2 {
            return Self::default();
        }
        let rotations = (0..AGGREGATOR_COUNT).flat_map(|offset| {
            let longer = groups.iter().filter(move |group| offset < group.len());
            longer.map(move |group| [&group[offset..], &group[..offset]].concat())
        });
        Self {
            site_count: sites.len(),
            groups: rotations.take(AGGREGATOR_COUNT).collect(),
            ..Self::default()
        }
    }

    /// Sets [`Self::hub_sites`].
    #[must_use]
    pub fn with_hub_sites(self, hub_sites: Vec<Vec<Endpoint>>) -> Self {
        Self { hub_sites, ..self }
    }

    /// Sets the agents that take hints. Those of one site must be adjacent, so that each gets its
    /// hint from another delegate.
    #[must_use]
    pub fn with_hint_receivers(self, hint_receivers: Vec<Endpoint>) -> Self {
        Self {
            hint_receivers,
            ..self
        }
    }

    /// Returns the number of sites that take part.
    pub const fn site_count(&self) -> usize {
        self.site_count
    }

    /// Returns the agents that aggregate while nothing has failed.
    pub fn iter_preferred_aggregators(&self) -> impl Iterator<Item = Endpoint> {
        self.groups.iter().map(|candidates| candidates[0])
    }
}

/// What the delegates and the aggregator of one server share.
#[derive(Debug, Default)]
struct Links {
    commands: VecDeque<LinkCommand>,
    outbound_count: u64,
    revoked: BTreeSet<ServerId>,
}

impl Links {
    fn accepts_peer(&self, peer: PeerIdentity) -> bool {
        peer.role == Role::Agent && !self.revoked.contains(&peer.server)
    }
}

/// One server's roles in the exchange.
///
/// After each call that takes `&mut self`, drain [`poll_command`](Self::poll_command) and set a
/// timer to [`poll_timeout`](Self::poll_timeout).
#[derive(Debug, Default)]
pub struct FleetExchange {
    links: Links,
    aggregator: Aggregator,
    hints: Hints,
    /// One for each group. It is idle unless this server holds the role.
    delegates: Vec<Delegate>,
    /// The running servers of the site, and the one that is the delegate for each group.
    members: Vec<ServerId>,
    role_holders: Vec<ServerId>,
    join_time: MonotonicTime,
}

impl FleetExchange {
    /// Creates a server's part, with no role.
    pub fn new(layout: &FleetLayout, now: MonotonicTime) -> Self {
        let mut exchange = Self {
            join_time: now + JOIN_DELAY,
            ..Self::default()
        };
        exchange.set_layout(layout);
        exchange
    }

    /// Follows a change of the fleet. Connections to agents that remain candidates stay open.
    pub fn set_layout(&mut self, layout: &FleetLayout) {
        let group_count = layout.groups.len();
        self.delegates
            .resize_with(group_count.max(self.delegates.len()), Delegate::default);
        for (index, delegate) in self.delegates.iter_mut().enumerate() {
            let candidates = layout.groups.get(index).map_or(&[][..], Vec::as_slice);
            delegate.set_candidates(candidates, &mut self.links);
        }
        self.delegates.truncate(group_count);
        self.hints.receivers.clone_from(&layout.hint_receivers);
        // The next round assigns the roles again.
        self.members.clear();
    }

    /// Returns whether the fleet has several sites.
    pub const fn is_enabled(&self) -> bool {
        !self.delegates.is_empty()
    }

    /// Returns whether this server reports for its site.
    pub fn is_delegate(&self, now: MonotonicTime) -> bool {
        self.delegates.iter().any(|delegate| delegate.has_role(now))
    }

    /// Returns whether this server hears an aggregator.
    pub fn is_connected(&self, now: MonotonicTime) -> bool {
        self.delegates
            .iter()
            .any(|delegate| delegate.find_live_rank(now, Duration::ZERO).is_some())
    }

    /// Assigns the delegates' roles among `members`, and replaces silent aggregators. Call it after
    /// each round of the site, so that a delegate needs no timer.
    pub fn handle_round(&mut self, now: MonotonicTime, local: ServerId, members: Vec<ServerId>) {
        self.hints.forget_victims(now);
        if self.members != members {
            self.role_holders = assign_roles(self.delegates.len(), &members);
            self.members = members;
        }
        for (delegate, holder) in self.delegates.iter_mut().zip(&self.role_holders) {
            if *holder == local && now >= self.join_time {
                delegate.extend_role(now);
            }
            delegate.update_connections(now, &mut self.links);
        }
    }

    /// Sends `findings` to each aggregator for which this server is the delegate.
    pub fn send_findings(&mut self, now: MonotonicTime, findings: &[Finding]) {
        for delegate in &mut self.delegates {
            delegate.send_findings(now, findings, &mut self.links);
        }
    }

    /// Returns this delegate's share of a hint, if `findings` have a rule for a new victim.
    pub fn build_hint(
        &mut self,
        now: MonotonicTime,
        log_time_ms: u64,
        local_site: SiteId,
        findings: &[Finding],
    ) -> Option<OutgoingHint> {
        let delegates = &self.delegates;
        let is_assigned = |index: usize| {
            (index.checked_rem(delegates.len())).is_some_and(|group| delegates[group].has_role(now))
        };
        (self.hints).build_hint(now, log_time_ms, findings, local_site, is_assigned)
    }

    /// Returns the new keys of the hint `body`. `verify_sender` returns who has signed it.
    pub fn receive_hint(
        &mut self,
        now: MonotonicTime,
        log_time_ms: u64,
        body: &[u8],
        verify_sender: impl FnOnce() -> Option<PeerIdentity>,
    ) -> Vec<KeyState> {
        let is_authentic = || verify_sender().is_some_and(|peer| self.links.accepts_peer(peer));
        (self.hints).receive_hint(now, log_time_ms, body, is_authentic)
    }

    /// Closes the connections of the `revoked` servers, and refuses them from now on.
    pub fn set_revoked(&mut self, now: MonotonicTime, revoked: &[ServerId]) {
        self.links.revoked = revoked.iter().copied().collect();
        self.aggregator.close_revoked(&mut self.links);
        for delegate in &mut self.delegates {
            delegate.update_connections(now, &mut self.links);
        }
    }

    /// Handles an event of a connection of the Exchange service. Returns the keys that it brought.
    pub fn handle_link_event(&mut self, now: MonotonicTime, event: LinkEvent) -> Vec<KeyState> {
        let (LinkEvent::Connected(id, _)
        | LinkEvent::Frame(id, _)
        | LinkEvent::Receiving(id)
        | LinkEvent::Flushed(id)
        | LinkEvent::Closed(id)) = event;
        if let ConnectionId::Outbound(_) = id {
            let delegate = self
                .delegates
                .iter_mut()
                .find(|delegate| delegate.has_connection(id));
            let states = delegate.map_or_else(Vec::new, |delegate| {
                delegate.handle_event(now, id, &event, &mut self.links)
            });
            for state in states.iter().filter(|it| it.confirmation.has_site_rule) {
                self.hints.record_victim(now, state.victim);
            }
            return states;
        }
        match event {
            LinkEvent::Connected(_, peer)
                if !self.is_enabled() || !self.links.accepts_peer(peer) =>
            {
                self.links.commands.push_back(LinkCommand::Close(id));
            }
            event => self.aggregator.handle_event(now, event, &mut self.links),
        }
        Vec::new()
    }

    /// Sends the aggregator's updates that are due.
    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        self.aggregator.send_due_updates(now, &mut self.links);
    }

    /// Returns when to call [`handle_timeout`](Self::handle_timeout). Only an aggregator has a timer.
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.aggregator.poll_timeout()
    }

    /// Returns the next command for the connections of the Exchange service.
    pub fn poll_command(&mut self) -> Option<LinkCommand> {
        self.links.commands.pop_front()
    }
}

/// Returns each group's delegate. No server gets a second role while another has none.
fn assign_roles(group_count: usize, members: &[ServerId]) -> Vec<ServerId> {
    let mut holders = Vec::new();
    for role_key in (DELEGATE_ROLE_KEY..).take(group_count) {
        let get_cost = |server: &ServerId| {
            (
                holders.iter().filter(|holder| *holder == server).count(),
                get_rendezvous_score(role_key, *server),
            )
        };
        let holder = members.iter().copied().min_by_key(get_cost);
        holders.extend(holder);
    }
    holders
}
