//! Feeds sampled traffic to the agents, and records the conditions and outcomes of the promises.

use std::time::Duration;

use flooddrop_core::number::round_to_u64;
use flooddrop_core::{Action, Match, Mode, PacketHeader, RuleId};
use flooddrop_node::{EnforcementLevel, NodeStatus};
use rand::RngExt;

use super::{Agent, Process, Simulation};
use crate::scheduler::{Rng, Task};
use crate::traffic::{self, Flood};
use crate::{HostIndex, Observation, Tick};

const SAMPLE_INTERVAL_MS: u64 = 20;
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_COUNT: usize = 40;
/// A rule that drops 99% of a flood passes more probes than this with a probability below 1e-8.
const MAX_PASSED_PROBES: usize = 7;

/// Draws the number of samples in one interval at `pps`.
fn draw_sample_count(rng: &mut Rng, pps: u64) -> u64 {
    let divisor = 1000 * u64::from(traffic::SAMPLE_RATE);
    (pps * SAMPLE_INTERVAL_MS + rng.random_range(0..divisor)) / divisor
}

impl Simulation {
    /// Starts `flood`, and returns its index. A simulation can have 64.
    pub fn start_flood(&mut self, flood: Flood) -> usize {
        let index = self.floods.len();
        self.write_trace(format_args!("flood {index} starts: {flood:?}"));
        self.history.flood_probes.push(
            (0..PROBE_COUNT)
                .map(|_| flood.draw_header(&mut self.scheduler.rng))
                .collect(),
        );
        self.floods.push(flood);
        self.active_mask |= 1 << index;
        for host in self.config.agents() {
            self.update_dropped_mask(host);
        }
        index
    }

    /// Stops the flood with `index`.
    pub fn stop_flood(&mut self, index: usize) {
        self.write_trace(format_args!("flood {index} stops"));
        self.active_mask &= !(1 << index);
    }

    /// Returns whether the filter of `host` drops the flood with `index`, running or not.
    pub fn drops_flood(&self, host: HostIndex, index: usize) -> bool {
        self.find_agent(host)
            .is_some_and(|agent| agent.dropped_mask >> index & 1 == 1)
    }

    pub(super) fn update_dropped_mask(&mut self, host: HostIndex) {
        let Process::Agent(agent) = &mut self.hosts[usize::from(host)].process else {
            return;
        };
        let is_dropped = |probes: &[PacketHeader]| {
            probes
                .iter()
                .filter(|header| !agent.filter.drops_header(header))
                .nth(MAX_PASSED_PROBES)
                .is_none()
        };
        agent.dropped_mask = self
            .history
            .flood_probes
            .iter()
            .enumerate()
            .map(|(index, probes)| u64::from(is_dropped(probes)) << index)
            .sum();
    }

    pub(super) fn iter_site_floods(&self, site: u16) -> impl Iterator<Item = (usize, &Flood)> {
        self.floods
            .iter()
            .enumerate()
            .filter(move |(index, flood)| {
                self.active_mask >> index & 1 == 1 && flood.sites.contains(&site)
            })
    }

    pub(super) fn iter_running_agents(&self, site: u16) -> impl Iterator<Item = HostIndex> + Clone {
        self.config
            .get_site_agents(site)
            .filter(|host| self.is_running(*host))
    }

    pub(super) fn sample_traffic(&mut self) {
        self.scheduler.schedule_task(
            Duration::from_millis(SAMPLE_INTERVAL_MS),
            Task::SampleTraffic,
        );
        let legitimate_pps =
            traffic::LEGITIMATE_PPS_PER_SERVER * u64::from(self.config.servers_per_site);
        let mut samples = Vec::new();
        for site in 0..self.config.site_count {
            let hosts: Vec<_> = self.iter_running_agents(site).collect();
            let flood_indexes: Vec<_> = self
                .iter_site_floods(site)
                .map(|(index, _)| index)
                .collect();
            for host in &hosts {
                let interval = Duration::from_millis(SAMPLE_INTERVAL_MS);
                let received_ratio = self.offer_traffic(*host, hosts.len() as u64, interval);
                let state = &mut self.hosts[usize::from(*host)];
                let now = state.read_monotonic_clock(self.scheduler.now);
                let (Process::Agent(agent), rng) = (&mut state.process, &mut self.scheduler.rng)
                else {
                    continue;
                };
                let prefers_highest_id = self.config.seed >> (host % 2) & 1 == 1;
                for flood in flood_indexes
                    .iter()
                    .map(|index| Some(&self.floods[*index]))
                    .chain([None])
                {
                    let site_pps = flood.map_or(legitimate_pps, |flood| flood.pps_per_site);
                    let pps = round_to_u64((site_pps / hosts.len() as u64) as f64 * received_ratio);
                    for _ in 0..draw_sample_count(rng, pps) {
                        let header = match flood {
                            Some(flood) => flood.draw_header(rng),
                            None => traffic::draw_legitimate_header(rng),
                        };
                        samples.extend(agent.filter.build_sample(
                            &header,
                            traffic::SAMPLE_RATE,
                            prefers_highest_id,
                        ));
                    }
                }
                (agent.receive_queue.meter.get_loss()).scale_weights(&mut samples);
                agent.node.add_samples(now, &samples);
                if agent.onset_monitor.score_batch(now, &samples) {
                    self.raise_onset_alarm(*host);
                }
                samples.clear();
            }
        }
    }

    pub(super) fn record_tick(&mut self) {
        self.scheduler.schedule_task(TICK_INTERVAL, Task::Observe);
        if !self.config.generates_traffic {
            return;
        }
        let revisions = self
            .config
            .replicas()
            .filter_map(|host| Some(self.find_replica(host)?.server.state().revision()));
        let previous = self
            .history
            .ticks
            .last()
            .map(|tick| tick.committed_revision);
        let statuses: Vec<_> = self
            .config
            .agents()
            .map(|host| self.find_status(host))
            .collect();
        let tick = Tick {
            time: self.now(),
            committed_revision: revisions.chain(previous).max().unwrap_or_default(),
            active_mask: self.active_mask,
            agents: self
                .config
                .agents()
                .map(|host| self.observe_agent(host, &statuses).unwrap_or_default())
                .collect(),
        };
        self.history.ticks.push(tick);
    }

    pub(super) fn find_last_observation(&mut self, host: HostIndex) -> Option<&mut Observation> {
        self.history
            .ticks
            .last_mut()?
            .agents
            .get_mut(usize::from(host))
    }

    /// Restarts the deadline of P4 at the site of `host` for the floods that a withdrawn rule matched.
    pub(super) fn record_withdrawal(&mut self, host: HostIndex, matcher: &Match) {
        let floods = self.history.flood_probes.iter().enumerate();
        let mask: u64 = floods
            .map(|(index, probes)| {
                u64::from(probes.iter().any(|header| matcher.matches(header))) << index
            })
            .sum();
        for peer in self.config.get_site_agents(self.config.get_site(host)) {
            if let Some(observation) = self.find_last_observation(peer) {
                observation.attacked_mask &= !mask;
            }
        }
    }

    fn observe_agent(
        &self,
        host: HostIndex,
        statuses: &[Option<NodeStatus>],
    ) -> Option<Observation> {
        let agent = self.find_agent(host).filter(|_| self.is_running(host))?;
        let status = statuses[usize::from(host)].as_ref()?;
        // Listing costs as much as the rest of a tick, so each agent is compared once a second.
        let is_listing_due = (self.history.ticks.len() + usize::from(host)).is_multiple_of(10);
        Some(Observation {
            is_connected: self.is_connected(host),
            enforced_revision: (status.enforcement == EnforcementLevel::Full)
                .then_some(status.revision),
            has_listing_mismatch: is_listing_due && !self.lists_enforced_rules(host, agent),
            has_local_disagreement: self.has_local_disagreement(host, statuses),
            attacked_mask: self.compute_attacked_mask(host, statuses),
            dropped_mask: agent.dropped_mask,
        })
    }

    pub(super) fn is_connected(&self, host: HostIndex) -> bool {
        let voters = self.iter_reachable_voters(host);
        let reaches_leader = |leader| {
            !self.network.blocked_ports.contains(&leader)
                && voters
                    .clone()
                    .any(|voter| self.network.are_connected(voter, leader))
        };
        voters.clone().count() >= self.config.count_majority() && self.is_clique(&voters)
            || self.find_leader().is_some_and(reaches_leader)
    }

    fn has_local_disagreement(&self, host: HostIndex, statuses: &[Option<NodeStatus>]) -> bool {
        let get_revision = |host: HostIndex| {
            let status = statuses[usize::from(host)].as_ref()?;
            (status.enforcement > EnforcementLevel::None).then_some(status.revision)
        };
        let iter_local_ids = |host| {
            self.find_filter(host)
                .into_iter()
                .flat_map(|filter| filter.rules.range(RuleId::Local(0)..))
                .map(|(id, _)| id)
        };
        let peers = self.iter_running_agents(self.config.get_site(host));
        peers
            .clone()
            .find(|peer| get_revision(*peer) == get_revision(host))
            .is_some_and(|peer| iter_local_ids(peer).ne(iter_local_ids(host)))
            && self.is_clique(&peers)
    }

    fn is_clique(&self, hosts: &(impl Iterator<Item = HostIndex> + Clone)) -> bool {
        self.network.cuts.is_empty()
            || hosts.clone().all(|left| {
                hosts
                    .clone()
                    .all(|right| !self.network.is_blocked(left, right))
            })
    }

    fn lists_enforced_rules(&self, host: HostIndex, agent: &Agent) -> bool {
        let listed = agent
            .node
            .list_rules(self.get_host(host).read_monotonic_clock(self.now()), None)
            .map(|entry| {
                let rule = entry.rule.decode();
                (rule.id, rule.version, entry.is_observed)
            });
        listed.eq(agent
            .filter
            .rules
            .values()
            .map(|(rule, is_observed)| (rule.id, rule.version, *is_observed)))
    }

    /// Returns the floods that are above the threshold on the enforcing servers that `host` reaches,
    /// and that no operator has exempted on any of them.
    fn compute_attacked_mask(&self, host: HostIndex, statuses: &[Option<NodeStatus>]) -> u64 {
        let site = self.config.get_site(host);
        let running = self.iter_running_agents(site);
        let peers = running
            .clone()
            .filter(|peer| self.network.are_connected(host, *peer));
        let is_enforcing = |peer: &HostIndex| {
            statuses[usize::from(*peer)]
                .as_ref()
                .is_some_and(|status| status.enforcement > EnforcementLevel::None)
        };
        if !is_enforcing(&host) && !self.can_confirm_state(host, peers.clone()) {
            return 0;
        }
        let is_attacked = |(index, flood): &(usize, &Flood)| {
            let visible_pps = flood.pps_per_site
                * peers.clone().filter(is_enforcing).count() as u64
                / running.clone().count() as u64;
            visible_pps > self.config.policy.threshold_pps
                && !peers
                    .clone()
                    .any(|peer| self.is_exempt(peer, &self.history.flood_probes[*index][0]))
        };
        self.iter_site_floods(site)
            .filter(is_attacked)
            .map(|(index, _)| 1 << index)
            .sum()
    }

    /// Returns whether `peers` let `host` enforce without the log: one has reached its confirmed
    /// mark, or they are a quorum and one of them or the host has reached any unconfirmed mark.
    fn can_confirm_state(&self, host: HostIndex, peers: impl Iterator<Item = HostIndex>) -> bool {
        // The newest state may be one that cannot be fetched.
        let mut site = self.config.get_site_agents(self.config.get_site(host));
        if site.any(|peer| peer != host && self.network.blocked_ports.contains(&peer)) {
            return false;
        }
        let revisions = peers.filter(|peer| *peer != host).filter_map(|peer| {
            let state = self.get_host(peer);
            Some(state.agent_revision).filter(|revision| {
                !state.agent_disk.records.is_empty()
                    && revision.0 > 0
                    && *revision >= state.mark_revision
            })
        });
        let (revisions, state) = (revisions.collect::<Vec<_>>(), self.get_host(host));
        let can_fetch_mark = revisions
            .iter()
            .any(|revision| *revision >= state.mark_revision);
        if state.is_mark_confirmed {
            return can_fetch_mark;
        }
        revisions.len() >= self.config.count_quorum()
            && (can_fetch_mark || state.agent_revision >= state.mark_revision)
    }

    /// Returns whether a suppression, an override, observe mode or the allowlist applies to the
    /// flood that `header` belongs to.
    fn is_exempt(&self, host: HostIndex, header: &PacketHeader) -> bool {
        let victim = header.destination().into();
        self.find_agent(host).is_some_and(|agent| {
            let state = agent.node.log_state();
            state.suppressions().values().any(|suppression| {
                suppression
                    .matcher
                    .overlaps(&Match::from_destination(victim))
            }) || agent.node.iter_overrides().next().is_some()
                || state
                    .policy()
                    .resolve_destination(self.config.build_endpoint(host).identity.site, &victim)
                    .mode
                    == Mode::Observe
                || agent
                    .filter
                    .rules
                    .values()
                    .any(|(rule, _)| rule.action == Action::Allow && rule.matcher.matches(header))
        })
    }
}
