//! Trials in which real packets overflow the receive queues of real agents.
//!
//! A packet socket sends far less than a network card receives, so the servers are scaled down:
//! each has one veth queue of 256 frames, and spends a fixed time on each frame that passes its filter.

mod requests;

use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use flooddrop_config::{AgentSettings, XdpSettings};
use flooddrop_core::Policy;
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_xdp::testing::{FrameSocket, Namespace, PinDirectory};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rustix::net::sockopt::set_socket_send_buffer_size_force;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde_json::Value;

use self::requests::{ClientKind, RequestKind, create_runtime, send_requests, start_services};
use super::network::draw_source_address;
use super::{FloodVector, KernelFleet, TestNetwork};

/// The usual clients run for this long before the load, which gives the site a baseline.
const WARM_UP_DURATION: Duration = Duration::from_secs(7);
/// Without agents, they only need to open their connections.
const CONNECTING_DURATION: Duration = Duration::from_millis(500);
/// Each kind of the usual clients, with its requests per second for every 1,000 packets/s of the
/// site's capacity. They use about a tenth of it.
const CLIENT_RATES: [(RequestKind, ClientKind, u32); 5] = [
    (RequestKind::KeptAlive, ClientKind::Returning, 20),
    (RequestKind::NewConnection, ClientKind::Returning, 2),
    (RequestKind::NewConnection, ClientKind::FirstTime, 3),
    (RequestKind::DnsQuery, ClientKind::Returning, 10),
    (RequestKind::DnsQuery, ClientKind::FirstTime, 10),
];
/// The packets that a server receives for one request on a new connection.
const PACKETS_PER_CONNECTION: u32 = 5;
/// A generator that was descheduled skips older frames, and sends no burst.
const MAX_GENERATOR_LAG: Duration = Duration::from_micros(200);
/// More than a full receive queue holds.
const SEND_BUFFER_BYTES: usize = 8 << 20;
/// When an operator adds a rule, after the start of the load.
const OPERATOR_DELAY: Duration = Duration::from_millis(500);
const OPERATOR_RULE: &str = r#"{"action": "drop", "match": {"src_addr": "192.0.2.1"}}"#;
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What saturates the servers.
#[derive(Clone, Copy, Debug)]
pub enum Load {
    /// Frames with spoofed sources.
    Flood(FloodVector),
    /// Pulses of this length with equal pauses, which take turns among four vectors.
    Pulses(Duration),
    /// Real HTTP clients, each with one request.
    Crowd,
}

impl Load {
    /// Returns the frames that are sent `elapsed` after the start, if any.
    fn select_vector(self, elapsed: Duration) -> Option<FloodVector> {
        use FloodVector::{Ack, BareSyn, RandomUdp};
        match self {
            Self::Flood(vector) => Some(vector),
            Self::Pulses(length) => match elapsed.as_nanos() / length.as_nanos() % 8 {
                0 => Some(RandomUdp(Some(9999))),
                2 => Some(RandomUdp(Some(53))),
                4 => Some(BareSyn),
                6 => Some(Ack),
                _ => None,
            },
            Self::Crowd => None,
        }
    }
}

/// What polls a server's receive queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Poller {
    /// Threaded NAPI. The queue overflows whenever the thread waits 1 ms for a processor
    Thread,
    /// The same on a processor of its own and with a real-time priority, so that it preempts other tasks as an interrupt does
    RealTimeThread,
    /// Software interrupts and ksoftirqd, as on most hosts. The queue has `netdev_max_backlog`
    /// frames, and the agents cannot count its loss
    Softirq,
}

/// The settings of one trial.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    /// The servers of the site. The load reaches all of them.
    pub server_count: u8,
    /// The most packets per second that pass one server's filter. At least 10,000.
    pub capacity_pps: u32,
    /// What saturates the servers.
    pub load: Load,
    /// The load's packet rate, in percent of the capacity.
    pub load_percent: u32,
    /// How long the load lasts.
    pub duration: Duration,
    /// The policy's `threshold_pps`.
    pub threshold_pps: u64,
    /// The policy's `overload_pps`, unless it is the default.
    pub overload_pps: Option<u64>,
    /// The agents' `sample_rate`.
    pub sample_rate: NonZeroU32,
    /// Whether an operator adds a rule at the first server during the load.
    pub has_operator: bool,
    /// The agents' `admission_control`.
    pub has_admission_control: bool,
    /// What polls the servers' queues.
    pub poller: Poller,
}

/// What one trial measured. A time is that of the slowest server, and `None` if it never came.
#[derive(Clone, Debug, Default)]
pub struct TrialReport {
    /// The share of the usual clients' requests during the load that were served within 100 ms.
    pub on_time_ratio: f64,
    /// The same for the kept-alive and returning clients among them, and for the others.
    pub known_on_time_ratio: f64,
    /// See `known_on_time_ratio`.
    pub first_time_on_time_ratio: f64,
    /// The same for a crowd. Not a number without one.
    pub crowd_on_time_ratio: f64,
    /// The packets per second that left one server's queue during the load.
    pub received_pps: f64,
    /// The share of a flood's frames that were neither lost nor shed.
    pub admitted_ratio: f64,
    /// The packets that the servers have shed.
    pub shed_count: u64,
    /// The share of a flood's frames that found their queue full.
    pub lost_ratio: f64,
    /// From the start of the load to the first local rule, if that came before its end.
    pub rule_time: Option<Duration>,
    /// The actions of the first server's local rules, without repetition.
    pub actions: Vec<String>,
    /// The first server's first local rule, as the API shows it.
    pub first_rule: Value,
    /// Whether the log got an automatic rule.
    pub is_published: bool,
    /// From the start of the load to the alert `receive_loss` or `load_shedding` at the first server.
    pub alert_time: Option<Duration>,
    /// From the operator's request to its rule.
    pub operator_rule_time: Option<Duration>,
}

fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}

fn list_created_rules(fleet: &KernelFleet, server: usize) -> Result<Vec<Value>> {
    let mut page = fleet.send_request(server, "GET", "/v1/events?after=0", "")?;
    let mut events: Vec<Value> = serde_json::from_value(page["events"].take())?;
    events.retain(|event| event["type"] == "create");
    Ok(events)
}

/// Returns the time from `start_unix_ms` until each of `servers` had a rule that `is_selected`.
fn find_slowest_time(
    servers: &[Vec<Value>],
    start_unix_ms: u64,
    is_selected: impl Fn(&Value) -> bool,
) -> Option<Duration> {
    servers.iter().try_fold(Duration::ZERO, |slowest, events| {
        let event = events.iter().find(|event| is_selected(&event["rule"]))?;
        let elapsed_ms = event["time_unix_ms"]
            .as_u64()?
            .saturating_sub(start_unix_ms);
        Some(slowest.max(Duration::from_millis(elapsed_ms)))
    })
}

/// Returns when the first server showed an alert of saturation, if that was before `end_time`.
fn wait_for_alert(fleet: &KernelFleet, end_time: Instant) -> Result<Option<Instant>> {
    while Instant::now() < end_time {
        let status = fleet.send_request(0, "GET", "/v1/status", "")?;
        let mut alerts = status["alerts"].as_array().into_iter().flatten();
        if alerts.any(|alert| alert["code"] == "receive_loss" || alert["code"] == "load_shedding") {
            return Ok(Some(Instant::now()));
        }
        thread::sleep(STATUS_POLL_INTERVAL);
    }
    Ok(None)
}

fn compute_on_time_ratio<'a>(outcomes: impl Iterator<Item = &'a (Instant, bool)>) -> f64 {
    let (request_count, on_time_count) = outcomes.fold((0, 0), |counts, (_, is_on_time)| {
        (counts.0 + 1, counts.1 + u32::from(*is_on_time))
    });
    f64::from(on_time_count) / f64::from(request_count)
}

/// Grows the table of descriptors, which would stall every client if a crowd did it.
fn reserve_descriptors() -> Result<()> {
    const DESCRIPTOR_COUNT: u16 = u16::MAX;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )?;
    let count = maximum.map_or(DESCRIPTOR_COUNT, |count| {
        count.try_into().unwrap_or(DESCRIPTOR_COUNT)
    });
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), i32::from(count) / 2)?;
    Ok(())
}

/// Takes `count` processors away from the calling thread, and returns them.
fn reserve_processors(count: usize) -> Result<Vec<usize>> {
    let mut allowed = sched_getaffinity(None)?;
    let numbers = (0..CpuSet::MAX_CPU).filter(|number| allowed.is_set(*number));
    let reserved = numbers.sample(&mut rand::rng(), count);
    for number in &reserved {
        allowed.unset(*number);
    }
    ensure!(
        allowed.count() > 0,
        "{count} servers need more than {count} processors"
    );
    sched_setaffinity(None, &allowed)?;
    Ok(reserved)
}

fn read_received_count(server: &Namespace) -> Result<f64> {
    let table = server.run_inside(|| std::fs::read_to_string("/proc/thread-self/net/dev"))?;
    let counters = table.split_once("eth0:").unwrap_or_default().1;
    let count = counters.split_whitespace().nth(1);
    Ok(count.context("/proc/net/dev has no eth0")?.parse()?)
}

/// Adds the operator's rule at `time`, and returns that time on the wall clock.
fn add_operator_rule(fleet: &KernelFleet, time: Instant) -> u64 {
    sleep_until(time);
    let unix_ms = read_system_unix_ms();
    if let Err(error) = fleet.send_request(0, "POST", "/v1/rules", OPERATOR_RULE) {
        eprintln!("the operator's request failed: {error}");
    }
    unix_ms
}

impl Trial {
    /// Runs the trial with agents of the flooddrop at `executable`, or without any defense.
    pub fn run(&self, executable: Option<&Path>) -> Result<TrialReport> {
        reserve_descriptors()?;
        // The threads and processes of the trial inherit this thread's processors.
        let run_trial = || match self.poller {
            Poller::Thread => self.run_on(&[], executable),
            _ => self.run_on(&reserve_processors(self.server_count.into())?, executable),
        };
        thread::scope(|scope| scope.spawn(run_trial).join())
            .ok()
            .context("the trial panicked")?
    }

    /// Runs the trial with one of `processors` for each server's queue, if the poller needs that.
    fn run_on(&self, processors: &[usize], executable: Option<&Path>) -> Result<TrialReport> {
        let network = if self.poller == Poller::Softirq {
            TestNetwork::create_with_interrupts(processors)?
        } else {
            TestNetwork::create(self.server_count)?
        };
        let (network, pins) = (Arc::new(network), PinDirectory::create()?);
        let delay_program = pins.pin_delay_program(1_000_000_000 / self.capacity_pps)?;
        let mut services = Vec::new();
        for (index, server) in network.servers.iter().enumerate() {
            match self.poller {
                Poller::Thread => server.enable_threaded_napi("eth0")?,
                Poller::RealTimeThread => {
                    server.enable_real_time_napi("eth0", processors[index])?;
                }
                Poller::Softirq => {}
            }
            services.push(start_services(server)?);
            if executable.is_none() {
                let path = delay_program.display();
                server.run_command(&format!("ip link set eth0 xdpdrv pinned {path}"))?;
            }
        }
        let settings = AgentSettings {
            sample_rate: self.sample_rate,
            xdp: XdpSettings {
                next_program: Some(delay_program),
                admission_control: self.has_admission_control,
                ..XdpSettings::default()
            },
            ..AgentSettings::default()
        };
        let policy = Policy {
            threshold_pps: self.threshold_pps,
            overload_pps: self.overload_pps.unwrap_or(Policy::default().overload_pps),
            ..Policy::default()
        };
        let start_fleet =
            |path| KernelFleet::start_in(Arc::clone(&network), path, &settings, policy);
        self.apply_load(&network, executable.map(start_fleet).transpose()?.as_ref())
    }

    fn apply_load(
        &self,
        network: &TestNetwork,
        fleet: Option<&KernelFleet>,
    ) -> Result<TrialReport> {
        let site_pps = self.capacity_pps * u32::from(self.server_count);
        let (clients, crowd) = (
            create_runtime(&network.clients, 2)?,
            create_runtime(&network.clients, 4)?,
        );
        let warm_up_duration = fleet.map_or(CONNECTING_DURATION, |_| WARM_UP_DURATION);
        let start_time = Instant::now() + warm_up_duration;
        let end_time = start_time + self.duration;
        let sessions = CLIENT_RATES.map(|(kind, client, rate)| {
            let requests = send_requests(
                (kind, client),
                rate * site_pps / 1000,
                Instant::now()..end_time,
            );
            (client, clients.spawn(requests))
        });
        let crowd_session = matches!(self.load, Load::Crowd).then(|| {
            let rate = site_pps * self.load_percent / 100 / PACKETS_PER_CONNECTION;
            let kinds = (RequestKind::NewConnection, ClientKind::FirstTime);
            crowd.spawn(send_requests(kinds, rate, start_time..end_time))
        });
        sleep_until(start_time);
        let start_count = read_received_count(&network.servers[0])?;
        let (start_unix_ms, mut report) = (read_system_unix_ms(), TrialReport::default());
        let (mut sent_count, mut lost_count) = (0, 0);
        let operator_unix_ms = thread::scope(|scope| {
            let floods: Vec<_> = (0..self.server_count)
                .map(|server| scope.spawn(move || self.send_flood(network, server, end_time)))
                .collect();
            let operator = (fleet.filter(|_| self.has_operator)).map(|fleet| {
                scope.spawn(move || add_operator_rule(fleet, start_time + OPERATOR_DELAY))
            });
            if let Some(fleet) = fleet {
                report.alert_time = wait_for_alert(fleet, end_time)?.map(|time| time - start_time);
            }
            sleep_until(end_time);
            let received_count = read_received_count(&network.servers[0])? - start_count;
            report.received_pps = received_count / self.duration.as_secs_f64();
            for flood in floods {
                let counts = flood.join().ok().context("a generator panicked")??;
                (sent_count, lost_count) = (sent_count + counts.0, lost_count + counts.1);
            }
            anyhow::Ok(operator.and_then(|operator| operator.join().ok()))
        })?;
        let mut outcomes = [Vec::new(), Vec::new()];
        for (client, session) in sessions {
            let during_load = (clients.block_on(session)?.into_iter())
                .filter(|(due_time, _)| *due_time >= start_time);
            outcomes[client as usize].extend(during_load);
        }
        report.on_time_ratio = compute_on_time_ratio(outcomes.iter().flatten());
        [report.known_on_time_ratio, report.first_time_on_time_ratio] =
            outcomes.map(|outcomes| compute_on_time_ratio(outcomes.iter()));
        let crowd_outcomes = crowd_session
            .map(|session| crowd.block_on(session))
            .transpose()?;
        report.crowd_on_time_ratio = compute_on_time_ratio(crowd_outcomes.iter().flatten());
        if let Some(fleet) = fleet {
            self.read_agents(fleet, start_unix_ms, operator_unix_ms, &mut report)?;
        }
        report.lost_ratio = lost_count as f64 / sent_count.max(1) as f64;
        report.admitted_ratio =
            1.0 - report.lost_ratio - report.shed_count as f64 / sent_count.max(1) as f64;
        Ok(report)
    }

    /// Adds the agents' rules and counters to `report`.
    fn read_agents(
        &self,
        fleet: &KernelFleet,
        start_unix_ms: u64,
        operator_unix_ms: Option<u64>,
        report: &mut TrialReport,
    ) -> Result<()> {
        for server in 0..self.server_count.into() {
            let status = fleet.send_request(server, "GET", "/v1/status", "")?;
            report.shed_count += status["packets_shed"].as_u64().unwrap_or_default();
        }
        let servers = (0..self.server_count.into())
            .map(|server| list_created_rules(fleet, server))
            .collect::<Result<Vec<_>>>()?;
        let is_local = |rule: &Value| rule["scope"] == "local";
        report.rule_time = find_slowest_time(&servers, start_unix_ms, is_local)
            .filter(|time| *time < self.duration);
        report.operator_rule_time = operator_unix_ms.and_then(|unix_ms| {
            find_slowest_time(&servers, unix_ms, |rule| {
                rule["match"]["src_addr"] == "192.0.2.1"
            })
        });
        for rule in servers[0].iter().map(|event| &event["rule"]) {
            let action = rule["action"].as_str().unwrap_or_default().to_owned();
            report.is_published |= !is_local(rule) && rule["origin"] == "automatic";
            if is_local(rule) && report.first_rule.is_null() {
                report.first_rule = rule.clone();
            }
            if is_local(rule) && !report.actions.contains(&action) {
                report.actions.push(action);
            }
        }
        Ok(())
    }

    /// Floods `server` until `end_time`, and returns how many frames it sent, and how many found the queue full.
    fn send_flood(
        &self,
        network: &TestNetwork,
        server: u8,
        end_time: Instant,
    ) -> Result<(usize, usize)> {
        if let Load::Crowd = self.load {
            return Ok((0, 0));
        }
        let socket = FrameSocket::open(&network.clients, &format!("server{server}"))?;
        // A full send buffer would slow the flood down to the server's pace.
        set_socket_send_buffer_size_force(&socket, SEND_BUFFER_BYTES)?;
        let mut random = SmallRng::from_rng(&mut rand::rng());
        let interval = Duration::from_secs(100) / (self.capacity_pps * self.load_percent);
        let (mut due_time, mut sent_count, mut lost_count) = (Instant::now(), 0, 0);
        // A sleep would leave the queue to the clients, and then send a burst.
        while let now = Instant::now()
            && now < end_time
        {
            if now >= due_time
                && let Some(vector) = self.load.select_vector(now + self.duration - end_time)
            {
                // Independent senders make the gaps exponential.
                let gap = interval.mul_f64(-(1.0 - random.random::<f64>()).ln());
                due_time += gap + (now - due_time).saturating_sub(MAX_GENERATOR_LAG);
                let frame = vector.build_frame(draw_source_address(&mut random), &mut random)?;
                lost_count += 1 - socket.send_frames(&[frame])?;
                sent_count += 1;
            }
        }
        Ok((sent_count, lost_count))
    }
}
