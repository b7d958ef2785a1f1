//! The real servers and clients in the simulator, 200 ms between sites.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{
    Endpoint, FeatureLevel, LinkCommand, MonotonicTime, PeerIdentity, RequestKey, Role, RuleId,
    ServerId, SimulatedStreamKey, SiteId, StreamSigner, rank_servers,
};
use flooddrop_log::{
    Change, ClientConfig, ClientEvent, Command, Cursor, Genesis, LogClient, LogServer, LogState,
    Operation, RELAY_RANKING_SEED, Reply, Request, RequestId, ServerConfig, StateMachine,
};
use flooddrop_simulator::{Fault, FleetConfig, HostIndex, LinkModel, Simulation};

use crate::fixture::{START_UNIX_MS, TestLog, build_genesis, build_policy};

pub(crate) const OPERATOR_TOKEN: &str = "operator-token";
pub(crate) const REPLICA_COUNT: usize = 5;
pub(crate) const WAN_DELAY: Duration = Duration::from_millis(100);
const FIRST_REPLICA_NUMBER: usize = FleetConfig::FIRST_REPLICA_ID as usize;
/// The agents run this often.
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

/// The simulation, which runs the replicas and the network. An index selects a started replica.
pub(crate) struct Replicas(Simulation);

impl Replicas {
    fn get_host(&self, index: usize) -> HostIndex {
        self.0.config().replicas().nth(index).unwrap()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &LogServer> {
        (self.0.config().replicas()).filter_map(|host| self.0.find_server(host))
    }
}

impl Index<usize> for Replicas {
    type Output = LogServer;

    fn index(&self, index: usize) -> &LogServer {
        self.0.find_server(self.get_host(index)).unwrap()
    }
}

impl IndexMut<usize> for Replicas {
    fn index_mut(&mut self, index: usize) -> &mut LogServer {
        self.0.find_server_mut(self.get_host(index)).unwrap()
    }
}

pub(crate) struct Fleet {
    pub(crate) now: MonotonicTime,
    pub(crate) network: LinkModel,
    pub(crate) replicas: Replicas,
    pub(crate) agents: Vec<Agent>,
    pub(crate) leader_index: usize,
    /// The highest level that an entry has required.
    pub(crate) max_required_level: FeatureLevel,
    /// The key of replicas that start from now on.
    pub(crate) signer: Arc<dyn StreamSigner>,
    /// No entry is committed sooner after its append.
    pub(crate) commit_latency: Duration,
    /// Limits the throughput of consensus, in bytes before compression.
    pub(crate) commit_time_per_byte: Duration,
    /// The number of entries that the leader may commit, and from when it may commit each later one.
    commit_schedule: (usize, VecDeque<MonotonicTime>),
    /// What the agents have sent since the last step.
    link_commands: Vec<(HostIndex, LinkCommand)>,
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
        site_rtts: Vec<Vec<Duration>>,
    ) -> Self {
        Self::start_custom(site_count, servers_per_site, |fleet| {
            fleet.hub_count = hub_count;
            fleet.replicas.0.set_site_rtts(site_rtts);
        })
    }

    fn start_custom(
        site_count: usize,
        servers_per_site: usize,
        configure: impl FnOnce(&mut Self),
    ) -> Self {
        let mut fleet = Self {
            now: MonotonicTime::ZERO,
            network: LinkModel::default(),
            replicas: Replicas(Simulation::new(FleetConfig {
                site_count: site_count.try_into().unwrap(),
                servers_per_site: servers_per_site.try_into().unwrap(),
                replica_count: REPLICA_COUNT.try_into().unwrap(),
                wan_rtt: WAN_DELAY * 2,
                generates_traffic: false,
                is_log_only: true,
                ..FleetConfig::default()
            })),
            agents: Vec::new(),
            leader_index: 0,
            max_required_level: FeatureLevel::V1,
            signer: Arc::new(SimulatedStreamKey::default()),
            commit_latency: WAN_DELAY * 2,
            commit_time_per_byte: Duration::ZERO,
            commit_schedule: Default::default(),
            link_commands: Vec::new(),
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
        for index in 0..REPLICA_COUNT {
            let server = build_replica_endpoint(index).identity.server;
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
            let host = self.replicas.get_host(index);
            self.replicas.0.replace_server(host, replica);
        }
        self.elect_leader(0);
    }

    fn get_host(&self, server: ServerId) -> HostIndex {
        self.replicas.0.config().resolve_server(server)
    }

    pub(crate) fn kill_server(&mut self, server: ServerId) {
        self.run_simulation(Duration::ZERO);
        self.replicas
            .0
            .inject_fault(Fault::Kill(self.get_host(server)));
    }

    pub(crate) fn is_running(&self, server: ServerId) -> bool {
        self.replicas.0.is_running(self.get_host(server))
            && !self.network.paused_servers.contains(&server)
    }

    pub(crate) fn count_queued_bytes(&self, server: ServerId) -> usize {
        self.replicas.0.count_queued_bytes(self.get_host(server))
    }

    pub(crate) fn restart_agent(&mut self, index: usize, state: LogState) {
        self.kill_server(get_agent_id(index));
        (self.replicas.0).inject_fault(Fault::Restart(self.get_host(get_agent_id(index))));
        self.agents[index] = self.build_agent(index, state);
    }

    /// Resumes the paused agents, restores their WAN, and restarts the killed ones with empty disks.
    pub(crate) fn end_faults(&mut self) {
        self.network.paused_servers.clear();
        self.network.servers_without_wan.clear();
        for index in 0..self.agents.len() {
            if !self.is_running(get_agent_id(index)) {
                self.restart_agent(index, LogState::default());
            }
        }
    }

    /// The previous leader's uncommitted entries are lost.
    pub(crate) fn elect_leader(&mut self, leader_index: usize) {
        let host = self.replicas.get_host(leader_index);
        self.replicas.0.force_election(host);
        let length = self.replicas.0.iter_entries(host, 0).count();
        (self.leader_index, self.commit_schedule) = (leader_index, (length, VecDeque::new()));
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
            .filter(|(index, _)| self.is_running(get_agent_id(*index)))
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
        self.run_simulation(STEP);
        self.schedule_commits();
        (0..self.agents.len()).for_each(|index| self.run_agent(index));
    }

    fn run_simulation(&mut self, duration: Duration) {
        let (simulation, commands) = (
            &mut self.replicas.0,
            std::mem::take(&mut self.link_commands),
        );
        let events = simulation.run_with_links(&mut self.network, commands, duration);
        self.now = simulation.now();
        for (host, event) in events {
            let agent = &mut self.agents[usize::from(host)];
            agent.client.handle_link_event(self.now, event);
            agent.check_events();
        }
    }

    fn schedule_commits(&mut self) {
        let leader = self.replicas.get_host(self.leader_index);
        let (length, times) = &mut self.commit_schedule;
        for (append_time, entry) in self.replicas.0.iter_entries(leader, *length + times.len()) {
            let command = Command::decode(entry).unwrap();
            self.max_required_level = self.max_required_level.max(command.required_level);
            let byte_count = postcard::serialized_size(&command).unwrap();
            let time = (append_time + self.commit_latency).max(*times.back().unwrap_or(&self.now));
            times.push_back(time + self.commit_time_per_byte.mul_f64(byte_count as f64));
        }
        while times.pop_front_if(|time| *time <= self.now).is_some() {
            *length += 1;
        }
        self.replicas.0.limit_commits(leader, *length);
    }

    fn run_agent(&mut self, index: usize) {
        let server = get_agent_id(index);
        if !self.is_running(server) {
            return;
        }
        let (host, agent) = (self.get_host(server), &mut self.agents[index]);
        if agent.client.poll_timeout() <= self.now {
            agent.client.handle_timeout(self.now);
            assert!(
                agent.client.poll_timeout() > self.now,
                "the agent's timer would spin"
            );
        }
        agent.check_events();
        let commands = std::iter::from_fn(|| agent.client.poll_link_command());
        (self.link_commands).extend(commands.map(|command| (host, command)));
    }
}
