//! The programs' own time per packet, without a driver or a network stack, beside xdp-filter's.
//!
//! Frames stay in memory. Each figure is CPU time above that of an empty program on the same trace.

use std::net::{TcpListener, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use flooddrop_core::frame::EXTENSION_HEADERS;
use flooddrop_core::tcp_flags::{ACK, PSH, SYN};
use flooddrop_core::{Action, Family, FilterChange, Origin, PacketHeader, Rule, RuleId, protocol};
use flooddrop_filter::DataPlane;
use flooddrop_xdp::testing::{
    FrameTrace, Namespace, TraceRunner, XdpAction, count_instructions, process_frame, set_backlog,
};
use flooddrop_xdp::{XdpConfig, XdpDataPlane};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

use super::link::run_script;
use crate::filter::measure::measure_cpu_time;
use crate::filter::rules::{RuleSet, Shape};
use crate::filter::traces::Trace;
use crate::report::{Goal, Report, Series, format_figure, format_number};

/// Far more than a branch predictor or a cache retains.
const TRACE_LENGTH: u32 = 1 << 20;
/// The agent's work between two runs of this many frames is that of its control loop.
const RUN_LENGTH: u32 = 1 << 18;
const LONG_RUN_LENGTH: u32 = 2_000_000;
/// The agent adapts to a flood within this time.
const WARM_UP_TIME: Duration = Duration::from_millis(1500);
const MIN_WARM_UP_RUN_COUNT: usize = 5;
const INTERPRETED_FRAME_COUNT: usize = 10_000;
/// A backlog at which a heavy class is shed only after the lookup of its source.
const SHEDDING_BACKLOG: u64 = 50;
const PROTECTED_PREFIX_COUNT: u32 = 100;
const FLOODED_PORT: u16 = 443;
/// Each kind of case, with its targets for the time in ns and for the advantage over xdp-filter.
const TARGETS: [(&str, f64, f64); 4] = [
    ("pass", 60.0, 2.0),
    ("stateless_drop", 30.0, 4.0),
    ("stateful_drop", 65.0, 2.0),
    ("challenge", 80.0, 1.7),
];

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Run only the cases whose name starts with one of these
    #[arg(long, value_delimiter = ',')]
    cases: Vec<String>,
    /// The rules beside the one that matches the flood
    #[arg(long, default_value_t = 100_000)]
    rule_count: usize,
    /// Their shape in the IPv4 cases
    #[arg(long, default_value = "mixed")]
    shape: Shape,
    /// The established TCP flows
    #[arg(long, default_value_t = 100_000)]
    flow_count: u32,
    /// Keep an interface up that the filter is not attached to, as a management port is
    #[arg(long)]
    unattached_interface: bool,
    /// Generate the programs without admission control, so that the cases `shed_*` fail
    #[arg(long)]
    without_admission_control: bool,
    /// The number of alternating measurements
    #[arg(long, default_value_t = 15)]
    repetitions: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Traffic {
    /// A trace of the filter's benchmark.
    Benchmark(Trace),
    /// Small packets from random sources to one port, with this protocol and these TCP flags.
    Flood(u8, u8),
    /// ACKs of the established flows, after an ACK flood.
    Established,
    /// The host's data on those flows.
    Sent,
    /// IPv6 packets of 1,500 bytes that consist of extension headers.
    ExtensionHeaders,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Framing {
    Ipv4,
    /// IPv4 with a VLAN tag.
    Tagged,
    Ipv6,
}

#[derive(Clone, Copy)]
struct Case {
    name: &'static str,
    traffic: Traffic,
    /// The automatic rule for the flooded port.
    rule: Option<(Action, &'static str)>,
}

const STATEFUL_RULE: Option<(Action, &str)> =
    Some((Action::Drop, "tcp_flags=A connection=new+closed"));
const ACK_FLOOD: Traffic = Traffic::Flood(protocol::TCP, ACK);
const LEGITIMATE: Traffic = Traffic::Benchmark(Trace::Legitimate);

const fn define_case(
    name: &'static str,
    traffic: Traffic,
    rule: Option<(Action, &'static str)>,
) -> Case {
    Case {
        name,
        traffic,
        rule,
    }
}

/// They run with each [`Framing`].
const MAIN_CASES: [Case; 4] = [
    define_case("pass", LEGITIMATE, None),
    define_case(
        "stateless_drop",
        ACK_FLOOD,
        Some((Action::Drop, "tcp_flags=A")),
    ),
    define_case("stateful_drop", ACK_FLOOD, STATEFUL_RULE),
    define_case(
        "challenge",
        Traffic::Flood(protocol::TCP, SYN),
        Some((Action::Challenge, "tcp_flags=S")),
    ),
];
const IPV4_CASES: [Case; 10] = [
    define_case("shed_syn", Traffic::Flood(protocol::TCP, SYN), None),
    define_case("shed_ack", ACK_FLOOD, None),
    define_case("shed_udp", Traffic::Flood(protocol::UDP, 0), None),
    define_case(
        "stateful_drop_udp",
        Traffic::Flood(protocol::UDP, 0),
        Some((Action::Drop, "protocol=udp connection=new+closed")),
    ),
    define_case("pass_established", Traffic::Established, STATEFUL_RULE),
    define_case("pass_near_miss", Traffic::Benchmark(Trace::NearMiss), None),
    define_case(
        "stateless_drop_random_rule",
        Traffic::Benchmark(Trace::Uniform),
        None,
    ),
    define_case("pass_extension_headers", Traffic::ExtensionHeaders, None),
    define_case("egress", Traffic::Sent, None),
    define_case("pass_without_samples", LEGITIMATE, None),
];

impl Arguments {
    pub(crate) fn run_benchmark(&self, report: &mut Report) -> Result<()> {
        let (namespace, peer) = (Namespace::create()?, Namespace::create()?);
        namespace.connect_to("eth0", &peer, "eth0")?;
        namespace.enter()?;
        let _sockets = (
            TcpListener::bind(("::", FLOODED_PORT))?,
            UdpSocket::bind(("::", FLOODED_PORT))?,
        );
        let peer_id = load_xdp_filter(&namespace)?;
        if !self.unattached_interface {
            namespace.run_command("ip link set eth0 down")?;
        }
        let framings = [
            (Framing::Ipv4, ""),
            (Framing::Tagged, "_tagged"),
            (Framing::Ipv6, "_ipv6"),
        ];
        let main_cases =
            (framings.into_iter()).flat_map(|framing| MAIN_CASES.map(|case| (case, framing)));
        for (case, (framing, suffix)) in
            main_cases.chain(IPV4_CASES.map(|case| (case, framings[0])))
        {
            let name = format!("{}{suffix}", case.name);
            if self.cases.is_empty() || self.cases.iter().any(|start| name.starts_with(start)) {
                self.measure_case(&name, case, framing, peer_id, report)?;
            }
        }
        Ok(())
    }

    fn measure_case(
        &self,
        name: &str,
        case: Case,
        framing: Framing,
        peer_id: u32,
        report: &mut Report,
    ) -> Result<()> {
        let shape = if framing == Framing::Ipv6 {
            Shape::Ipv6
        } else {
            self.shape
        };
        let mut workload = Workload {
            rules: RuleSet::generate(shape, self.rule_count, 1),
            framing,
            flow_count: self.flow_count,
        };
        let data_plane = workload.start_data_plane(case, !self.without_admission_control)?;
        let frames = workload.generate_frames(case.traffic);
        let (trace, is_ingress) = (
            workload.create_trace(case.traffic, &frames)?,
            case.traffic != Traffic::Sent,
        );
        let mut runners = vec![trace.load_empty_program(is_ingress)?];
        if is_ingress {
            runners.extend([trace.load_ingress(&data_plane)?, trace.load_peer(peer_id)?]);
        } else {
            runners.push(trace.load_egress(&data_plane)?);
        }
        if case.traffic == Traffic::Established {
            let frames = workload.generate_frames(ACK_FLOOD);
            warm_up(
                &workload
                    .create_trace(ACK_FLOOD, &frames)?
                    .load_ingress(&data_plane)?,
                &data_plane,
            )?;
        }
        warm_up(&runners[1], &data_plane)?;
        // The agent's other threads work for the flood too. Only it runs here.
        let (start_ns, initial_totals) = (read_other_threads_ns(), data_plane.get_totals());
        for _ in 0..self.repetitions {
            measure_run(&runners[1], &data_plane)?;
        }
        let frame_count = f64::from(RUN_LENGTH) * self.repetitions as f64;
        let agent_ns = (read_other_threads_ns() - start_ns) / frame_count;
        let passed_count = data_plane.get_totals().passed.packets - initial_totals.passed.packets;
        let passed_share = passed_count as f64 / frame_count;
        let is_correct = match case.traffic {
            Traffic::Flood(..) | Traffic::Benchmark(Trace::Uniform) => passed_share < 0.005,
            Traffic::Established | Traffic::ExtensionHeaders => passed_share > 0.98,
            Traffic::Benchmark(_) | Traffic::Sent => true,
        };
        if !is_correct {
            let failure = format!("{name}: a share of {passed_share} of the frames passed");
            report.failures.push(failure);
        }
        let mut times_ns = vec![Vec::new(); runners.len()];
        for _ in 0..self.repetitions {
            for (runner, times_ns) in runners.iter().zip(&mut times_ns) {
                times_ns.push(measure_run(runner, &data_plane)?);
            }
        }
        let subtract_empty = |index: usize| {
            let pairs = times_ns[index].iter().zip(&times_ns[0]);
            pairs
                .map(|(time_ns, empty_ns)| time_ns - empty_ns)
                .collect::<Vec<_>>()
        };
        let Some(&(_, target_ns, target)) = TARGETS.iter().find(|it| name.starts_with(it.0)) else {
            report.add_result(name, "ns", subtract_empty(1));
            return Ok(());
        };
        let [own, peer] = [1, 2].map(|index| Series::from_iter(subtract_empty(index)));
        report.add_comparison(name, "ns", Goal::LowerBy(target), &own, &peer);
        let interpreted_count = frames.len().min(INTERPRETED_FRAME_COUNT);
        let count = count_instructions(&data_plane, frames.into_iter().take(interpreted_count))?;
        let instruction_count = (count.instructions as f64 / interpreted_count as f64).round();
        report.extend_row([
            ("median", format_figure(own.get_median(), target_ns)),
            ("instructions", format_number(instruction_count)),
            ("agent's threads, ns", format!("{agent_ns:.0}")),
            ("passed", format!("{:.1}%", 100.0 * passed_share)),
        ]);
        report.add_value(
            &format!("{name}_instructions"),
            "instructions",
            instruction_count,
        );
        report.add_value(&format!("{name}_agent"), "ns", agent_ns);
        if let ("stateful_drop" | "challenge", Traffic::Flood(number, tcp_flags)) =
            (name, case.traffic)
        {
            let build_frame = |index| {
                workload.build_frame(&workload.build_header(u64::MAX - index, number, tcp_flags))
            };
            let shares = measure_repetitions(
                (0..1000).map(build_frame).collect(),
                &runners[1],
                &data_plane,
            )?;
            for (index, share) in shares.into_iter().enumerate().skip(1) {
                let name = format!("{name}_clients_passed_by_transmission_{}", index + 1);
                report.add_value(&name, "share", share);
                eprintln!("{name}: {share}");
            }
        }
        Ok(())
    }
}

/// Repeats the frames of `clients` after every 14 million of `flood`. Returns the share of the clients
/// that have passed after each transmission.
fn measure_repetitions(
    mut clients: Vec<Vec<u8>>,
    flood: &TraceRunner,
    data_plane: &XdpDataPlane,
) -> Result<Vec<f64>> {
    let (client_count, mut shares) = (clients.len() as f64, Vec::new());
    for flood_length in [0, 14_000_000, 14_000_000, 14_000_000_u32] {
        for _ in 0..flood_length.div_ceil(LONG_RUN_LENGTH) {
            flood.run_frames(LONG_RUN_LENGTH)?;
            data_plane.drain_samples(&mut Vec::new());
        }
        data_plane.renew_lease();
        clients.retain(|frame| !matches!(process_frame(data_plane, frame), Ok(XdpAction::Pass)));
        shares.push(1.0 - clients.len() as f64 / client_count);
    }
    Ok(shares)
}

pub(super) fn warm_up(runner: &TraceRunner, data_plane: &XdpDataPlane) -> Result<()> {
    let start = Instant::now();
    for _ in
        (0..).take_while(|count| *count < MIN_WARM_UP_RUN_COUNT || start.elapsed() < WARM_UP_TIME)
    {
        measure_run(runner, data_plane)?;
    }
    Ok(())
}

/// Returns the CPU time per frame of one run, and then does the agent's periodic work.
pub(super) fn measure_run(runner: &TraceRunner, data_plane: &XdpDataPlane) -> Result<f64> {
    // The filter would adapt the backlog of a case that sheds.
    if data_plane.get_shed_packet_count() > 0 {
        set_backlog(data_plane, SHEDDING_BACKLOG)?;
    }
    let mut result = Ok(());
    let time = measure_cpu_time(|| result = runner.run_frames(RUN_LENGTH));
    result?;
    data_plane.drain_samples(&mut Vec::new());
    data_plane.renew_lease();
    Ok(time.as_secs_f64() * 1e9 / f64::from(RUN_LENGTH))
}

fn read_other_threads_ns() -> f64 {
    let [process_ns, thread_ns] = [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime]
        .map(clock_gettime)
        .map(|time| time.tv_sec * 1_000_000_000 + time.tv_nsec);
    (process_ns - thread_ns) as f64
}

/// Attaches xdp-filter with empty lists, and returns the ID of its program. It looks up the
/// addresses and ports of each frame.
fn load_xdp_filter(namespace: &Namespace) -> Result<u32> {
    let script = "mount -t bpf bpf /sys/fs/bpf; LIBXDP_SKIP_DISPATCHER=1 xdp-filter load eth0";
    run_script(namespace, script)?;
    let links: serde_json::Value =
        serde_json::from_str(&namespace.run_command("ip -json link show eth0")?)?;
    let id = links[0]["xdp"]["prog"]["id"].as_u64();
    Ok(id
        .context("xdp-filter has attached no program")?
        .try_into()?)
}

struct Workload {
    rules: RuleSet,
    framing: Framing,
    flow_count: u32,
}

impl Workload {
    /// Returns a packet to the flooded port, from a source that depends only on `seed`.
    fn build_header(&self, seed: u64, number: u8, tcp_flags: u8) -> PacketHeader {
        let (mut rng, family) = (SmallRng::seed_from_u64(seed), self.rules.get_family());
        // This victim has few rules of its own, and those of the prefixes around it.
        let victim = family.build_address(self.rules.get_victim(1000).bits());
        let mut header = PacketHeader {
            src_addr: rng.random(),
            src_port: rng.random_range(32_768..61_000),
            dst_port: FLOODED_PORT,
            length: if family == Family::V4 { 40 } else { 60 },
            ttl: 240,
            tcp_flags,
            tcp_window: 1000,
            ..PacketHeader::new(victim, number)
        };
        header.normalize();
        header
    }

    fn build_frame(&self, header: &PacketHeader) -> Vec<u8> {
        let mut frame = Vec::new();
        flooddrop_core::frame::build_ethernet(header, &mut frame);
        if self.framing == Framing::Tagged {
            frame.splice(12..12, [0x81, 0, 0, 7]);
        }
        frame
    }

    /// Returns a frame that the host sends on the flow `index`.
    fn build_sent_frame(&self, index: u32, tcp_flags: u8) -> Vec<u8> {
        let received = self.build_header(index.into(), protocol::TCP, tcp_flags);
        let mut frame = self.build_frame(&PacketHeader {
            src_addr: received.dst_addr,
            dst_addr: received.src_addr,
            src_port: received.dst_port,
            dst_port: received.src_port,
            length: if tcp_flags & SYN == 0 {
                1500
            } else {
                received.length
            },
            ..received
        });
        frame[..12].rotate_left(6);
        frame
    }

    fn generate_frames(&mut self, traffic: Traffic) -> Vec<Vec<u8>> {
        let mut rng = SmallRng::seed_from_u64(2);
        if let Traffic::Benchmark(trace) = traffic {
            let headers = self.rules.generate_trace(trace, TRACE_LENGTH as usize);
            return headers
                .iter()
                .map(|header| self.build_frame(header))
                .collect();
        }
        if traffic == Traffic::ExtensionHeaders {
            return (0..1024).map(|_| build_extension_frame(&mut rng)).collect();
        }
        let generate_frame = |_| {
            let index = rng.random_range(0..self.flow_count.max(1));
            self.build_frame(&match traffic {
                Traffic::Flood(number, flags) => self.build_header(rng.random(), number, flags),
                Traffic::Sent => return self.build_sent_frame(index, ACK | PSH),
                _ => self.build_header(index.into(), protocol::TCP, ACK),
            })
        };
        (0..TRACE_LENGTH).map(generate_frame).collect()
    }

    fn create_trace(&self, traffic: Traffic, frames: &[Vec<u8>]) -> Result<FrameTrace> {
        let (frame_bytes, source_offset) = match self.framing {
            _ if traffic == Traffic::ExtensionHeaders => (1520, 0),
            _ if self.rules.get_family() == Family::V6 => (80, 34),
            Framing::Tagged => (64, 30),
            _ => (64, 26),
        };
        let varied_offset = matches!(traffic, Traffic::Flood(..)).then_some(source_offset);
        Ok(FrameTrace::create(
            frames.iter().cloned(),
            frame_bytes,
            varied_offset,
        )?)
    }

    /// Returns a data plane with the rules, whose host has accepted the flows and sent data on them.
    fn start_data_plane(&self, case: Case, has_admission_control: bool) -> Result<XdpDataPlane> {
        let filter = self.rules.build_filter();
        if let Some((action, conditions)) = case.rule {
            let victim = self.build_header(0, protocol::TCP, 0).destination();
            let matcher = format!("dst_addr={victim} dst_port={FLOODED_PORT} {conditions}");
            let rule = Rule::new(
                RuleId::Local(1),
                Origin::Automatic,
                action,
                matcher.parse()?,
            );
            filter.apply([FilterChange::Upsert {
                rule: rule.into(),
                observe: false,
            }]);
        }
        let prefixes = (0..PROTECTED_PREFIX_COUNT).map(|index| self.rules.get_victim(1000 + index));
        filter.apply([FilterChange::SetProtectedPrefixes(prefixes.collect())]);
        let mut config = XdpConfig {
            has_admission_control,
            ..XdpConfig::default()
        };
        if case.name.ends_with("without_samples") {
            config.sample_rate = u32::MAX;
        }
        let data_plane = XdpDataPlane::attach(filter, &config)?;
        ensure!(
            data_plane.synchronize_rules()?.is_empty(),
            "the rules do not fit"
        );
        if case.name.starts_with("shed") {
            set_backlog(&data_plane, SHEDDING_BACKLOG)?;
        }
        for tcp_flags in [SYN | ACK, ACK | PSH] {
            let indexes = 0..self.flow_count.next_power_of_two();
            let frames: Vec<_> = indexes
                .map(|index| self.build_sent_frame(index, tcp_flags))
                .collect();
            let trace = self.create_trace(Traffic::Sent, &frames)?;
            trace
                .load_egress(&data_plane)?
                .run_frames(self.flow_count)?;
        }
        Ok(data_plane)
    }
}

/// Returns a full-size frame with 180 extension headers of random kinds.
fn build_extension_frame(rng: &mut SmallRng) -> Vec<u8> {
    let header = PacketHeader {
        length: 1500,
        ..PacketHeader::new([0x2001, 0xdb8, 0, 0, 0, 0, 0, 1].into(), protocol::UDP)
    };
    let mut frame = Vec::new();
    flooddrop_core::frame::build_ethernet(&header, &mut frame);
    for _ in 0..180 {
        let next_header =
            std::mem::replace(&mut frame[20], EXTENSION_HEADERS[rng.random_range(0..8)]);
        frame.splice(54..54, [next_header, 0, 0, 0, 0, 0, 0, 0]);
    }
    frame
}
