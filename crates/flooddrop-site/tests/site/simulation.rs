//! A site in virtual time, with loss, partitions, crashes and descheduling.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use flooddrop_core::{
    Endpoint, MergeableSummary, MonotonicTime, PeerIdentity, Role, ServerId, SiteId, ValueError,
};
use flooddrop_site::{ExchangeKind, MAX_DATAGRAM_BYTES, Site, SiteConfig, SiteEvent};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

// Large IDs, ports and round numbers and IPv6 addresses give the largest headers.
const FIRST_SERVER_ID: u32 = 4_000_000_000;
const FIRST_PORT: u16 = 60_000;
const FIRST_ROUND: u64 = 1 << 61;
const SEED_COUNT: usize = 3;
pub(crate) const IP_AND_UDP_HEADER_BYTES: usize = 48;

/// A summary that records who contributed to it and has a chosen encoded size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TestSummary {
    pub(crate) contributor_bits: [u64; 4],
    pub(crate) checksum: u64,
    pub(crate) compaction_count: u8,
    pub(crate) sizes: SummarySizes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SummarySizes {
    pub(crate) contribution_bytes: u16,
    pub(crate) merged_bytes: u16,
}

/// One datagram each.
pub(crate) const IDLE_SIZES: SummarySizes = SummarySizes {
    contribution_bytes: 1040,
    merged_bytes: 1040,
};
/// Two datagrams, and ten.
pub(crate) const ATTACK_SIZES: SummarySizes = SummarySizes {
    contribution_bytes: 2080,
    merged_bytes: 10_850,
};

impl TestSummary {
    pub(crate) fn new(index: usize, round: u64, sizes: SummarySizes) -> Self {
        let mut contributor_bits = [0; 4];
        contributor_bits[index / 64] = 1 << (index % 64);
        Self {
            contributor_bits,
            checksum: round.wrapping_mul(index as u64 + 1),
            compaction_count: 0,
            sizes,
        }
    }
}

impl MergeableSummary for TestSummary {
    fn merge(&mut self, other: &Self) {
        for (bits, other_bits) in self.contributor_bits.iter_mut().zip(other.contributor_bits) {
            *bits ^= other_bits;
        }
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }

    fn compact(&mut self) {
        self.compaction_count = self.compaction_count.saturating_add(1);
    }

    fn encode(&self, buffer: &mut Vec<u8>) {
        let SummarySizes {
            contribution_bytes,
            merged_bytes,
        } = self.sizes;
        let size_bytes = if self.compaction_count == 0 {
            contribution_bytes
        } else {
            merged_bytes
        };
        let mut bytes = postcard::to_vec(self).unwrap();
        bytes.resize(bytes.len().max(size_bytes.into()), 0);
        buffer.extend(bytes);
    }

    fn decode(bytes: &[u8]) -> Result<Self, ValueError> {
        postcard::from_bytes(bytes).map_err(|_| ValueError::new("the test summary is invalid"))
    }
}

pub(crate) fn get_server_id(index: usize) -> ServerId {
    ServerId(FIRST_SERVER_ID + u32::try_from(index).unwrap())
}

fn get_address(index: usize) -> SocketAddr {
    (
        Ipv6Addr::LOCALHOST,
        FIRST_PORT + u16::try_from(index).unwrap(),
    )
        .into()
}

pub(crate) fn build_config(index: usize, exchange: ExchangeKind, session_seed: u64) -> SiteConfig {
    let site = SiteId(7);
    let identity = PeerIdentity {
        role: Role::Agent,
        site,
        server: get_server_id(index),
    };
    SiteConfig {
        site,
        local: Endpoint {
            identity,
            address: get_address(index),
        },
        seeds: (0..SEED_COUNT).map(get_address).collect(),
        keys: vec![[1; 32]],
        revoked: Vec::new(),
        exchange,
        initial_round: FIRST_ROUND + (session_seed >> 24),
        session_seed,
    }
}

/// A `Merged` event.
pub(crate) struct Delivery {
    pub(crate) time: MonotonicTime,
    pub(crate) round: u64,
    pub(crate) summary: TestSummary,
    pub(crate) contributor_count: usize,
}

#[derive(Default)]
pub(crate) struct Server {
    /// `None` while the server is down.
    pub(crate) site: Option<Site<TestSummary>>,
    pub(crate) deliveries: Vec<Delivery>,
    pub(crate) datagrams_sent: usize,
    /// Datagrams pass only between servers in the same partition.
    pub(crate) partition: usize,
    pub(crate) is_inbound_blocked: bool,
    /// Larger packets to or from the server are silently dropped.
    pub(crate) mtu: Option<usize>,
    pub(crate) paused_until: MonotonicTime,
    /// After each of this many results, the server requests the next round at once.
    pub(crate) extra_round_count: usize,
    /// Whether the server postpones the next round after each result.
    pub(crate) postpones_rounds: bool,
    socket: BinaryHeap<Reverse<(MonotonicTime, Vec<u8>)>>,
    timer: MonotonicTime,
}

pub(crate) struct Simulation {
    pub(crate) now: MonotonicTime,
    pub(crate) servers: Vec<Server>,
    pub(crate) sizes: SummarySizes,
    pub(crate) loss_fraction: f64,
    /// The probability that a process is descheduled, for up to 50 ms, when a round starts.
    pub(crate) deschedule_probability: f64,
    pub(crate) random: Xoshiro256PlusPlus,
    exchange: ExchangeKind,
    wakeups: BinaryHeap<Reverse<(MonotonicTime, usize)>>,
}

impl Simulation {
    /// Starts `server_count` servers and runs them until they have formed a site.
    pub(crate) fn start(exchange: ExchangeKind, server_count: usize, seed: u64) -> Self {
        let mut simulation = Self {
            now: MonotonicTime::ZERO,
            servers: Vec::new(),
            sizes: IDLE_SIZES,
            loss_fraction: 0.0,
            deschedule_probability: 0.0,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            exchange,
            wakeups: BinaryHeap::new(),
        };
        for index in 0..server_count {
            simulation.start_server(index);
            simulation.run_for(1);
        }
        simulation.run_for(1000);
        simulation
    }

    /// Starts or restarts a server.
    pub(crate) fn start_server(&mut self, index: usize) {
        self.start_server_with_id(index, get_server_id(index));
    }

    pub(crate) fn start_server_with_id(&mut self, index: usize, id: ServerId) {
        self.servers
            .resize_with(self.servers.len().max(index + 1), Server::default);
        let mut config = build_config(index, self.exchange, self.random.random());
        config.local.identity.server = id;
        self.servers[index].site = Some(Site::new(config, self.now).unwrap());
        self.wakeups.push(Reverse((self.now, index)));
    }

    /// Clears the recorded deliveries and counts, then advances the time.
    pub(crate) fn run_for(&mut self, duration_ms: u64) {
        for server in &mut self.servers {
            server.deliveries.clear();
            server.datagrams_sent = 0;
        }
        let end_time = self.now + Duration::from_millis(duration_ms);
        while let Some(&Reverse((time, index))) = self.wakeups.peek()
            && time <= end_time
        {
            self.wakeups.pop();
            self.now = self.now.max(time);
            if self.now >= self.servers[index].paused_until {
                self.step_server(index);
                self.flush_server(index);
            }
        }
        self.now = end_time;
    }

    pub(crate) fn running_servers(&self) -> impl Iterator<Item = &Server> {
        self.servers.iter().filter(|server| server.site.is_some())
    }

    /// Runs for 10 s and returns the datagrams that the whole site sent per second.
    pub(crate) fn measure_chatter(&mut self) -> usize {
        self.run_for(10_000);
        self.servers
            .iter()
            .map(|server| server.datagrams_sent)
            .sum::<usize>()
            / 10
    }

    /// Starts at a random phase, kills `kill_count` random servers, and returns how long the slowest
    /// server takes to get three consecutive results, the last two of them requested at once.
    pub(crate) fn measure_three_rounds(&mut self, kill_count: usize) -> Duration {
        let phase_ms = self.random.random_range(0..100);
        self.run_for(phase_ms);
        for index in rand::seq::index::sample(&mut self.random, self.servers.len(), kill_count) {
            self.servers[index].site = None;
        }
        for server in &mut self.servers {
            server.extra_round_count = 2;
        }
        self.sizes = ATTACK_SIZES;
        let start_time = self.now;
        self.run_for(600);
        let required_count = (self.servers.len() - kill_count) * 2 / 3;
        let measure_server = |server: &Server| {
            let mut complete = server
                .deliveries
                .iter()
                .filter(|delivery| delivery.contributor_count >= required_count);
            complete
                .nth(2)
                .map_or(Duration::MAX, |delivery| delivery.time - start_time)
        };
        self.running_servers().map(measure_server).max().unwrap()
    }

    fn step_server(&mut self, index: usize) {
        let (now, server) = (self.now, &mut self.servers[index]);
        while server
            .socket
            .peek()
            .is_some_and(|Reverse((time, _))| *time <= now)
        {
            let Reverse((_, datagram)) = server.socket.pop().unwrap();
            if let Some(site) = &mut server.site {
                site.handle_datagram(now, &datagram);
            }
        }
        let Some(site) = &mut server.site else { return };
        site.handle_timeout(now);
        while let Some(event) = site.poll_event() {
            match event {
                SiteEvent::ContributionRequested { round } => {
                    site.contribute(now, round, &TestSummary::new(index, round, self.sizes))
                        .unwrap();
                    if self.random.random_bool(self.deschedule_probability) {
                        server.paused_until =
                            now + Duration::from_millis(self.random.random_range(1..50));
                    }
                }
                SiteEvent::Merged {
                    round,
                    summary,
                    contributor_count,
                    ..
                } => {
                    let distinct_count: u32 = summary
                        .contributor_bits
                        .iter()
                        .map(|bits| bits.count_ones())
                        .sum();
                    assert_eq!(
                        (distinct_count as usize, summary.compaction_count),
                        (contributor_count, 1)
                    );
                    assert!(
                        server
                            .deliveries
                            .last()
                            .is_none_or(|previous| previous.round < round)
                    );
                    server.deliveries.push(Delivery {
                        time: now,
                        round,
                        summary,
                        contributor_count,
                    });
                    if server.extra_round_count > 0 {
                        server.extra_round_count -= 1;
                        site.request_round(now, flooddrop_site::RoundTrigger::Query);
                    } else if server.postpones_rounds {
                        site.postpone_round(now);
                    }
                }
                SiteEvent::Message { .. } | SiteEvent::MembersChanged => {}
            }
        }
    }

    /// Gives a server an input that the whole site receives, such as the log's tick.
    pub(crate) fn wake_server(&mut self, index: usize) {
        if let Some(site) = &mut self.servers[index].site {
            site.handle_shared_wake_up(self.now);
            self.wakeups.push(Reverse((self.now, index)));
        }
    }

    /// Suspends a server, which keeps receiving datagrams into its socket.
    pub(crate) fn pause_server(&mut self, index: usize, until: MonotonicTime) {
        self.servers[index].paused_until = until;
        self.wakeups.push(Reverse((until, index)));
    }

    fn flush_server(&mut self, index: usize) {
        let server = &mut self.servers[index];
        let (partition, mtu, paused_until) = (server.partition, server.mtu, server.paused_until);
        if self.now < paused_until {
            return self.pause_server(index, paused_until);
        }
        let Some(site) = &mut server.site else { return };
        let timer = site.poll_timeout();
        if std::mem::replace(&mut server.timer, timer) != timer || timer <= self.now {
            self.wakeups.push(Reverse((timer, index)));
        }
        let transmits: Vec<_> = std::iter::from_fn(|| site.poll_transmit()).collect();
        server.datagrams_sent += transmits.len();
        for transmit in transmits {
            assert!(transmit.payload.len() <= MAX_DATAGRAM_BYTES);
            let recipient_index = usize::from(transmit.destination.port() - FIRST_PORT);
            if let Some(recipient) = self.servers.get_mut(recipient_index)
                && recipient.partition == partition
                && !recipient.is_inbound_blocked
                && mtu
                    .iter()
                    .chain(&recipient.mtu)
                    .all(|mtu| transmit.payload.len() + IP_AND_UDP_HEADER_BYTES <= *mtu)
                && !self.random.random_bool(self.loss_fraction)
            {
                let arrival_time =
                    self.now + Duration::from_micros(self.random.random_range(100..400));
                recipient
                    .socket
                    .push(Reverse((arrival_time, transmit.payload)));
                self.wakeups.push(Reverse((arrival_time, recipient_index)));
            }
        }
    }
}
