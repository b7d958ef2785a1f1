//! The real servers and clients in virtual time, over modelled consensus, 200 ms between sites.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{
    Endpoint, FeatureLevel, MonotonicTime, PeerIdentity, RequestKey, Role, RuleId, ServerId,
    SimulatedStreamKey, SiteId, StreamSigner, rank_servers,
};
use flooddrop_log::{
    Change, ClientConfig, ClientEvent, Command, Cursor, Genesis, LogClient, LogServer, LogState,
    Operation, RELAY_RANKING_SEED, Reply, Request, RequestId, ServerConfig, StateMachine,
};

use crate::fixture::{START_UNIX_MS, TestLog, build_genesis, build_policy};
use crate::network::{Network, WAN_DELAY};

pub(crate) const OPERATOR_TOKEN: &str = "operator-token";
pub(crate) const REPLICA_COUNT: usize = 5;
const FIRST_REPLICA_NUMBER: usize = 10_000;
const STEP: Duration = Duration::from_millis(2);

fn build_endpoint(role: Role, site: usize, server: usize) -> Endpoint {
    let identity = PeerIdentity {
        role,
        site: SiteId(site.try_into().unwrap()),
        server: get_agent_id(server),
    };
    Endpoint {
        identity,
        address: SocketAddr::from((Ipv4Addr::LOCALHOST, 0)),
    }
}

pub(crate) fn get_agent_id(index: usize) -> ServerId {
    ServerId(index.try_into().unwrap())
}

/// Each replica is at a site of its own, so every path to it is the longest.
pub(crate) fn build_replica_endpoint(index: usize) -> Endpoint {
    build_endpoint(
        Role::Replica,
        FIRST_REPLICA_NUMBER + index,
        FIRST_REPLICA_NUMBER + index,
    )
}

pub(crate) struct Agent {
    pub(crate) client: LogClient,
    pub(crate) replies: BTreeMap<RequestId, Reply>,
    pub(crate) snapshot_count: usize,
    pub(crate) max_batch_length: usize,
    pub(crate) barrier_cursor: Option<Cursor>,
    cursor: Cursor,
    ended_rules: BTreeSet<RuleId>,
}

impl Agent {
    /// Records the client's events, and checks that revisions are gapless and no ended rule returns.
    fn check_events(&mut self) {
        while let Some(event) = self.client.poll_event() {
            match event {
                ClientEvent::Batch {
                    cursor, changes, ..
                } => {
                    self.max_batch_length = self.max_batch_length.max(changes.len());
                    for applied in changes {
                        self.cursor.revision = self.cursor.revision.next();
                        assert_eq!(applied.revision, self.cursor.revision);
                        match applied.change {
                            Change::Create(rule) | Change::Update(rule) => {
                                assert!(!self.ended_rules.contains(&rule.decode_id()));
                            }
                            _ => self
                                .ended_rules
                                .extend(applied.previous.map(|rule| rule.decode_id())),
                        }
                    }
                    self.cursor = cursor;
                }
                ClientEvent::Snapshot {
                    cursor, previous, ..
                } => {
                    let rules = self.client.state().rules();
                    assert!(
                        cursor.has_reached(&self.cursor) || cursor.log_id != self.cursor.log_id
                    );
                    if cursor.log_id == self.cursor.log_id && cursor.epoch == self.cursor.epoch {
                        assert!(self.ended_rules.iter().all(|id| rules.get(*id).is_none()));
                        self.ended_rules
                            .extend(rules.iter_ended_since(previous.rules()));
                    }
                    (self.cursor, self.snapshot_count) = (cursor, self.snapshot_count + 1);
                }
                ClientEvent::Reply { id, reply } => {
                    assert!(self.replies.insert(id, reply).is_none());
                }
                ClientEvent::SigningKeyChanged => {}
                ClientEvent::BarrierReached => self.barrier_cursor = Some(self.cursor),
            }
        }
    }
}

pub(crate) struct Fleet {
    pub(crate) now: MonotonicTime,
    pub(crate) network: Network,
    pub(crate) replicas: Vec<LogServer>,
    pub(crate) agents: Vec<Agent>,
    pub(crate) leader_index: usize,
    /// The highest level that an entry has required.
    pub(crate) max_required_level: FeatureLevel,
    /// The key of replicas that start from now on.
    pub(crate) signer: Arc<dyn StreamSigner>,
    pub(crate) commit_latency: Duration,
    /// Whether entries overtake the queue of the leader's link.
    pub(crate) has_raft_priority: bool,
    /// Limits the throughput of consensus, in bytes before compression.
    pub(crate) commit_time_per_byte: Duration,
    /// The leader's entries, with the times at which a majority has them.
    uncommitted_entries: VecDeque<(MonotonicTime, Bytes)>,
    /// The committed entries that each replica has yet to apply, with their arrival times.
    unapplied_entries: [VecDeque<(MonotonicTime, Bytes)>; REPLICA_COUNT],
    servers_per_site: usize,
    first_machine: StateMachine,
    pub(crate) history_bytes: usize,
    /// The first sites are the hubs, and the next as many are the reserve sites.
    hub_count: usize,
}

impl Fleet {
    pub(crate) fn start(site_count: usize, servers_per_site: usize) -> Self {
        Self::start_with_history(
            site_count,
            servers_per_site,
            ClientConfig::DEFAULT_HISTORY_BYTES,
        )
    }

    /// Starts one agent, and replicas that continue from `machine`.
    pub(crate) fn start_from(machine: &StateMachine) -> Self {
        let mut fleet = Self::start(1, 1);
        fleet.restart_replicas(&build_genesis(build_policy()), machine, 0);
        fleet.restart_agent(0, LogState::default());
        fleet.wait_until_current(Duration::from_secs(3));
        fleet
    }

    /// At that feature level an import is one long record.
    pub(crate) fn start_at_level_3(site_count: usize, servers_per_site: usize) -> Self {
        Self::start_custom(site_count, servers_per_site, |fleet| {
            fleet.first_machine = TestLog::with_level(build_policy(), FeatureLevel::V3).machine;
        })
    }

    pub(crate) fn start_with_history(
        site_count: usize,
        servers_per_site: usize,
        history_bytes: usize,
    ) -> Self {
        Self::start_custom(site_count, servers_per_site, |fleet| {
            fleet.history_bytes = history_bytes;
        })
    }

    pub(crate) fn start_with_hubs(
        site_count: usize,
        servers_per_site: usize,
        hub_count: usize,
        network: Network,
    ) -> Self {
        Self::start_custom(site_count, servers_per_site, |fleet| {
            (fleet.hub_count, fleet.network) = (hub_count, network);
        })
    }

    fn start_custom(
        site_count: usize,
        servers_per_site: usize,
        configure: impl FnOnce(&mut Self),
    ) -> Self {
        let mut fleet = Self {
            now: MonotonicTime::ZERO,
            network: Network::default(),
            replicas: Vec::new(),
            agents: Vec::new(),
            leader_index: 0,
            max_required_level: FeatureLevel::V1,
            signer: Arc::new(SimulatedStreamKey::default()),
            commit_latency: WAN_DELAY * 2,
            has_raft_priority: false,
            commit_time_per_byte: Duration::ZERO,
            uncommitted_entries: VecDeque::new(),
            unapplied_entries: Default::default(),
            servers_per_site,
            history_bytes: ClientConfig::DEFAULT_HISTORY_BYTES,
            hub_count: 0,
            first_machine: StateMachine::default(),
        };
        configure(&mut fleet);
        let machine = std::mem::take(&mut fleet.first_machine);
        fleet.restart_replicas(&build_genesis(build_policy()), &machine, 0);
        fleet.agents = (0..site_count * servers_per_site)
            .map(|index| fleet.build_agent(index, LogState::default()))
            .collect();
        fleet.wait_until_current(Duration::from_secs(3));
        fleet.run_for(Duration::from_secs(5));
        fleet
    }

    /// Replaces every replica with one that starts from `machine`.
    pub(crate) fn restart_replicas(
        &mut self,
        genesis: &Genesis,
        machine: &StateMachine,
        epoch: u64,
    ) {
        self.replicas.clear();
        for index in 0..REPLICA_COUNT {
            let server = build_replica_endpoint(index).identity.server;
            self.restart_server(server);
            let config = ServerConfig {
                server,
                genesis: genesis.clone(),
                start_unix_ms: START_UNIX_MS + self.now.as_millis(),
                signer: Arc::clone(&self.signer),
                request_keys: vec![RequestKey::from_token(OPERATOR_TOKEN)],
                history_bytes: self.history_bytes,
            };
            let mut replica = LogServer::new(config, self.now);
            replica.install_snapshot(self.now, machine.clone());
            replica.set_epoch(epoch);
            self.replicas.push(replica);
            self.unapplied_entries[index].clear();
        }
        self.elect_leader(0);
    }

    fn restart_server(&mut self, server: ServerId) {
        self.network.kill_server(self.now, server);
        self.network.dead_servers.remove(&server);
    }

    pub(crate) fn restart_agent(&mut self, index: usize, state: LogState) {
        self.restart_server(get_agent_id(index));
        self.agents[index] = self.build_agent(index, state);
    }

    pub(crate) fn elect_leader(&mut self, leader_index: usize) {
        self.uncommitted_entries.clear();
        self.replicas[self.leader_index].set_leader(self.now, false);
        self.replicas[leader_index].set_leader(self.now, true);
        self.leader_index = leader_index;
    }

    pub(crate) fn get_site_agents(&self, site: usize) -> Range<usize> {
        site * self.servers_per_site..(site + 1) * self.servers_per_site
    }

    /// Returns the indexes of a site's agents, relays first.
    pub(crate) fn rank_agents(&self, site: usize) -> Vec<usize> {
        let ranked = rank_servers(
            RELAY_RANKING_SEED,
            self.get_site_agents(site).map(get_agent_id),
        );
        ranked.iter().map(|server| server.0 as usize).collect()
    }

    pub(crate) fn build_agent_endpoint(&self, index: usize) -> Endpoint {
        build_endpoint(Role::Agent, index / self.servers_per_site, index)
    }

    /// The membership is never updated, so failover is tested without its help.
    fn build_agent(&self, index: usize, state: LogState) -> Agent {
        let config = ClientConfig {
            identity: self.build_agent_endpoint(index).identity,
            replicas: (0..REPLICA_COUNT).map(build_replica_endpoint).collect(),
            verifier: Arc::new(SimulatedStreamKey::default()),
            seed: self.now.as_micros(),
            history_bytes: self.history_bytes,
        };
        let cursor = state.cursor();
        let mut client = LogClient::new(config, state, self.now);
        let peers = self.get_site_agents(index / self.servers_per_site);
        client.set_members(self.now, peers.map(|peer| self.build_agent_endpoint(peer)));
        let list_servers = |site| {
            let servers = self.get_site_agents(site).take(4);
            servers
                .map(|server| self.build_agent_endpoint(server))
                .collect()
        };
        client.set_hub_sites(
            self.now,
            &(0..2 * self.hub_count)
                .map(list_servers)
                .collect::<Vec<_>>(),
        );
        client.request_barrier(self.now);
        Agent {
            client,
            replies: BTreeMap::new(),
            snapshot_count: 0,
            max_batch_length: 0,
            barrier_cursor: None,
            cursor,
            ended_rules: BTreeSet::new(),
        }
    }

    pub(crate) fn leader_state(&self) -> &LogState {
        self.replicas[self.leader_index].state()
    }

    pub(crate) fn copy_leader_machine(&self) -> StateMachine {
        StateMachine::decode(&self.replicas[self.leader_index].build_snapshot().encode()).unwrap()
    }

    pub(crate) fn submit_operation(
        &mut self,
        agent_index: usize,
        operation: Operation,
    ) -> RequestId {
        let token = operation
            .needs_operator_token()
            .then(|| OPERATOR_TOKEN.into());
        self.agents[agent_index].client.submit(
            self.now,
            Request {
                token,
                ..operation.into()
            },
        )
    }

    pub(crate) fn wait_for_reply(&mut self, agent_index: usize, id: RequestId) -> Reply {
        self.wait_until(Duration::from_secs(10), |fleet| {
            fleet.agents[agent_index].replies.contains_key(&id)
        });
        self.agents[agent_index].replies[&id].clone()
    }

    pub(crate) fn execute_operation(&mut self, agent_index: usize, operation: Operation) -> Reply {
        let id = self.submit_operation(agent_index, operation);
        self.wait_for_reply(agent_index, id)
    }

    pub(crate) fn iter_running_clients(&self) -> impl Iterator<Item = &LogClient> {
        let agents = self.agents.iter().enumerate();
        agents
            .filter(|(index, _)| self.network.is_running(get_agent_id(*index)))
            .map(|(_, agent)| &agent.client)
    }

    #[track_caller]
    pub(crate) fn wait_until_current(&mut self, timeout: Duration) -> Duration {
        self.wait_until(timeout, |fleet| {
            fleet.iter_running_clients().all(|client| {
                client.is_connected(fleet.now)
                    && client.state().cursor() == fleet.leader_state().cursor()
            })
        })
    }

    /// Runs until `condition` holds, and returns how long that took.
    #[track_caller]
    pub(crate) fn wait_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(
                self.now - start < timeout,
                "the condition does not hold after {timeout:?}"
            );
            self.run_step();
        }
        self.now - start
    }

    pub(crate) fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_step();
        }
    }

    fn run_step(&mut self) {
        self.now += STEP;
        for (receiver, event) in self.network.take_due_events(self.now) {
            let number = receiver.server.0 as usize;
            if receiver.role == Role::Replica {
                self.replicas[number - FIRST_REPLICA_NUMBER].handle_link_event(self.now, event);
            } else {
                self.agents[number]
                    .client
                    .handle_link_event(self.now, event);
                self.agents[number].check_events();
            }
        }
        (0..REPLICA_COUNT).for_each(|index| self.run_replica(index));
        (0..self.agents.len()).for_each(|index| self.run_agent(index));
    }

    fn run_replica(&mut self, index: usize) {
        let (now, identity, replica) = (
            self.now,
            build_replica_endpoint(index).identity,
            &mut self.replicas[index],
        );
        if !self.network.is_running(identity.server) {
            return;
        }
        while let Some((_, entry)) = self
            .uncommitted_entries
            .pop_front_if(|(time, _)| index == self.leader_index && *time <= now)
        {
            for (other_index, entries) in self.unapplied_entries.iter_mut().enumerate() {
                entries.push_back((
                    if other_index == index {
                        now
                    } else {
                        now + WAN_DELAY
                    },
                    entry.clone(),
                ));
            }
        }
        while let Some((arrival_time, entry)) =
            self.unapplied_entries[index].pop_front_if(|(time, _)| *time <= now)
        {
            replica.apply(now, &entry).unwrap();
            replica.confirm_read(now, arrival_time - WAN_DELAY * 3);
        }
        if replica.poll_timeout() <= now {
            replica.handle_timeout(now);
            while let Some(entry) = replica.poll_command(now) {
                let command = Command::decode(&entry).unwrap();
                let (level, byte_count) = (
                    command.required_level,
                    postcard::serialized_size(&command).unwrap(),
                );
                self.max_required_level = self.max_required_level.max(level);
                let previous_time = self
                    .uncommitted_entries
                    .back()
                    .map_or(now, |(time, _)| *time);
                let duration = self.commit_time_per_byte.mul_f64(byte_count as f64);
                let raft_bytes = entry.len() * (REPLICA_COUNT - 1);
                let sent_at = self.network.reserve_egress(now, identity, raft_bytes);
                let sent_at = if self.has_raft_priority { now } else { sent_at };
                self.uncommitted_entries.push_back((
                    previous_time.max(sent_at + self.commit_latency) + duration,
                    entry,
                ));
            }
            assert!(
                replica.poll_timeout() > now,
                "the replica's timer would spin"
            );
        }
        while let Some(command) = replica.poll_link_command() {
            self.network.execute_command(now, identity, command);
        }
        if let Some(requests) = replica.poll_forwarded_requests() {
            self.replicas[self.leader_index]
                .handle_forwarded_requests(now, &requests)
                .unwrap();
        }
    }

    fn run_agent(&mut self, index: usize) {
        let (identity, agent) = (
            self.build_agent_endpoint(index).identity,
            &mut self.agents[index],
        );
        if !self.network.is_running(identity.server) {
            return;
        }
        if agent.client.poll_timeout() <= self.now {
            agent.client.handle_timeout(self.now);
            assert!(
                agent.client.poll_timeout() > self.now,
                "the agent's timer would spin"
            );
        }
        agent.check_events();
        while let Some(command) = agent.client.poll_link_command() {
            self.network.execute_command(self.now, identity, command);
        }
    }
}
