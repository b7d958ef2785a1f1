//! What a set, a condition on the payload or a limit per source adds to a packet that reaches it.
//!
//! Each figure is CPU time above that of the same rules with only their header conditions, which
//! match every frame of the trace. Where the frames pass, those rules only observe.

use std::time::Instant;

use anyhow::{Result, ensure};
use flooddrop_core::dns::DnsSuffix;
use flooddrop_core::frame::{LinkType, build_ethernet};
use flooddrop_core::source_set::SourceSet;
use flooddrop_core::{
    Action, DeferredConditions, Family, FilterChange, Match, Origin, PacketHeader, Prefix, Rule,
    RuleId, Verdict, protocol,
};
use flooddrop_filter::{DataPlane, Filter, WorkerConfig};
use flooddrop_xdp::testing::{FrameTrace, Namespace};
use flooddrop_xdp::{XdpConfig, XdpDataPlane};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::program_cost::{measure_run, warm_up};
use crate::filter::measure::measure_cpu_time;
use crate::report::Report;

/// Far more than a cache retains.
const TRACE_LENGTH: usize = 1 << 20;
const FRAME_BYTES: usize = 112;
const SET_NAME: &str = "list";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Run only the cases whose name starts with one of these
    #[arg(long, value_delimiter = ',')]
    cases: Vec<String>,
    /// The prefixes of the set
    #[arg(long, default_value_t = 500_000)]
    prefix_count: usize,
    /// The number of alternating measurements
    #[arg(long, default_value_t = 9)]
    repetitions: usize,
}

/// Rule `n` and its packets have destination `n % victim_count`.
#[derive(Clone, Copy)]
struct Case {
    name: &'static str,
    family: Family,
    rule_count: u32,
    victim_count: u32,
    /// `N` stands for the number of the rule, and `H` for that in eight hexadecimal digits.
    conditions: &'static str,
    action: Action,
    /// Whether the sources are in the set, or else random.
    has_listed_sources: bool,
    /// Whether nearly all frames are dropped, or else nearly all pass.
    is_dropped: bool,
}

const SET_CASE: Case = Case {
    name: "set_hit",
    family: Family::V4,
    rule_count: 1000,
    victim_count: 1000,
    conditions: "src_addr=@list",
    action: Action::Drop,
    has_listed_sources: true,
    is_dropped: true,
};
const PAYLOAD_CASE: Case = Case {
    name: "payload_hit",
    rule_count: 1,
    victim_count: 1,
    conditions: "payload=2:0100",
    has_listed_sources: false,
    ..SET_CASE
};

#[rustfmt::skip]
const CASES: [Case; 12] = [
    SET_CASE,
    Case { name: "set_miss", has_listed_sources: false, is_dropped: false, ..SET_CASE },
    Case { name: "set_hit_ipv6", family: Family::V6, ..SET_CASE },
    Case { name: "set_miss_ipv6", family: Family::V6, has_listed_sources: false, is_dropped: false, ..SET_CASE },
    PAYLOAD_CASE,
    Case { name: "name_hit", conditions: "dns_name=zoneN.example", ..PAYLOAD_CASE },
    Case { name: "name_miss", conditions: "dns_name=other.example", is_dropped: false, ..PAYLOAD_CASE },
    Case { name: "name_miss_100_rules", rule_count: 100, conditions: "dns_name=N.example", is_dropped: false, ..PAYLOAD_CASE },
    Case { name: "name_miss_100000_rules", rule_count: 100_000, conditions: "dns_name=N.example", is_dropped: false, ..PAYLOAD_CASE },
    Case { name: "payload_miss_100000_rules", rule_count: 100_000, conditions: "payload=13:H", is_dropped: false, ..PAYLOAD_CASE },
    Case { name: "source_limit_heavy", conditions: "", action: Action::SourceRateLimit { pps: 1 }, has_listed_sources: true, ..PAYLOAD_CASE },
    Case { name: "source_limit_spoofed", conditions: "", action: Action::SourceRateLimit { pps: 1000 }, is_dropped: false, ..PAYLOAD_CASE },
];

/// Returns an address of `family`. Those of IPv6 lie in a few hundred allocations, as routed ones do.
fn generate_address(family: Family, random: &mut SmallRng) -> u128 {
    match family {
        Family::V4 => random.random::<u128>() >> 96 << 96,
        Family::V6 => random.random_range(0x2000..0x2200) << 112 | random.random::<u128>() >> 16,
    }
}

impl Case {
    fn get_victim(self, number: u32) -> Prefix {
        let first_address: u128 = match self.family {
            Family::V4 => 0xc612 << 112,
            Family::V6 => 0x2001_0db8 << 96,
        };
        let offset = u128::from(number % self.victim_count) << (128 - self.family.bit_count());
        Prefix::new(self.family, first_address + offset, u8::MAX)
    }

    /// Returns the rules, or with `is_baseline` one drop rule for each of their distinct header conditions.
    fn build_rules(self, is_baseline: bool) -> Result<Vec<FilterChange>> {
        let build_rule = |number: u32| {
            let conditions = (self.conditions.replace('N', &number.to_string()))
                .replace('H', &format!("{number:08x}"));
            let victim = self.get_victim(number);
            let mut matcher: Match =
                format!("dst_addr={victim} dst_port=53 {conditions}").parse()?;
            let action = if is_baseline {
                Action::Drop
            } else {
                self.action
            };
            if is_baseline {
                matcher.replace_deferred(DeferredConditions::NONE);
            }
            let rule = Rule::new(
                RuleId::Global(number.into()),
                Origin::Operator,
                action,
                matcher,
            )
            .into();
            Ok(FilterChange::Upsert {
                rule,
                observe: is_baseline && !self.is_dropped,
            })
        };
        let count = if is_baseline {
            self.victim_count
        } else {
            self.rule_count
        };
        (0..count).map(build_rule).collect()
    }

    fn generate_frames(self, prefixes: &[Prefix], random: &mut SmallRng) -> Result<Vec<Vec<u8>>> {
        let generate_frame = |_| {
            let victim = self
                .family
                .build_address(self.get_victim(random.random()).bits());
            let name: DnsSuffix =
                format!("{:08x}.zone0.example", random.random::<u32>()).parse()?;
            let mut header = PacketHeader::new(victim, protocol::UDP);
            (header.src_addr, header.dst_port) = (generate_address(self.family, random), 53);
            if let Some(prefix) = prefixes.choose(random).filter(|_| self.has_listed_sources) {
                header.src_addr = prefix.bits() | header.src_addr & !prefix.mask();
            }
            let (mut frame, query) = (Vec::new(), name.build_query(protocol::UDP));
            let header_bytes = build_ethernet(&header, &mut frame);
            header.length = (header_bytes - 14 + query.len()).try_into()?;
            frame.clear();
            build_ethernet(&header, &mut frame);
            Ok([&frame[..header_bytes], &query].concat())
        };
        (0..TRACE_LENGTH).map(generate_frame).collect()
    }
}

impl Arguments {
    pub(crate) fn run_benchmark(&self, report: &mut Report) -> Result<()> {
        Namespace::create()?.enter()?;
        let is_selected = |case: &Case| {
            self.cases.is_empty() || self.cases.iter().any(|start| case.name.starts_with(start))
        };
        (CASES.into_iter().filter(is_selected)).try_for_each(|case| self.measure_case(case, report))
    }

    /// Returns networks and single hosts. For a limit per source, they are 1,000 hosts.
    fn generate_prefixes(&self, case: Case, random: &mut SmallRng) -> Vec<Prefix> {
        let (count, lengths) = match case.family {
            _ if case.action.is_per_source() => (1000, [32; 4]),
            Family::V4 => (self.prefix_count, [24, 24, 28, 32]),
            Family::V6 => (self.prefix_count, [48, 48, 64, 128]),
        };
        let generate_prefix = |index: usize| {
            Prefix::new(
                case.family,
                generate_address(case.family, random),
                lengths[index % 4],
            )
        };
        (0..count).map(generate_prefix).collect()
    }

    fn measure_case(&self, case: Case, report: &mut Report) -> Result<()> {
        let mut random = SmallRng::seed_from_u64(1);
        let prefixes = self.generate_prefixes(case, &mut random);
        let frames = case.generate_frames(&prefixes, &mut random)?;
        let trace = FrameTrace::create(frames.iter().cloned(), FRAME_BYTES, None)?;
        let mut subjects = Vec::new();
        for is_baseline in [false, true] {
            let data_plane = XdpDataPlane::attach(Filter::new(), &XdpConfig::default())?;
            data_plane.apply_batch(&mut case.build_rules(is_baseline)?.into_iter())?;
            // The second replacement finds a large enough arena.
            for count in [prefixes.len() - 1, prefixes.len()]
                .into_iter()
                .filter(|_| case.conditions.contains('@'))
            {
                let set =
                    SourceSet::from_ranges(prefixes[..count].iter().map(|&it| it.into()).collect());
                let (change, start) = (
                    FilterChange::ReplaceSet(SET_NAME.into(), Some(set.into())),
                    Instant::now(),
                );
                data_plane.apply_batch(&mut [change].into_iter())?;
                if case.is_dropped && !is_baseline {
                    let name = format!(
                        "{}_{}",
                        case.name,
                        ["replace", "create"][prefixes.len() - count]
                    );
                    report.add_result(&name, "ms", [start.elapsed().as_secs_f64() * 1e3]);
                }
            }
            let runner = trace.load_ingress(&data_plane)?;
            warm_up(&runner, &data_plane)?;
            let worker = data_plane
                .get_filter()
                .create_worker(WorkerConfig::default());
            subjects.push((data_plane, runner, worker));
        }
        let (mut verdicts, mut times_ns) =
            (vec![Verdict::Pass; frames.len()], [Vec::new(), Vec::new()]);
        for _ in 0..self.repetitions {
            let mut runs = Vec::new();
            for (data_plane, runner, worker) in &mut subjects {
                let classify = || {
                    worker.classify_frames(
                        LinkType::Ethernet,
                        &frames,
                        &mut verdicts,
                        &mut Vec::new(),
                    );
                };
                let memory_ns =
                    measure_cpu_time(classify).as_secs_f64() * 1e9 / frames.len() as f64;
                runs.push([measure_run(runner, data_plane)?, memory_ns]);
            }
            for (index, times_ns) in times_ns.iter_mut().enumerate() {
                times_ns.push(runs[0][index] - runs[1][index]);
            }
        }
        let totals = subjects[0].0.get_totals();
        let dropped_share =
            totals.dropped.packets as f64 / (totals.dropped.packets + totals.passed.packets) as f64;
        ensure!(
            (dropped_share - f64::from(u8::from(case.is_dropped))).abs() < 0.05,
            "{}: a share of {dropped_share} of the frames was dropped",
            case.name
        );
        for (suffix, times_ns) in ["kernel", "memory"].into_iter().zip(times_ns) {
            report.add_result(&format!("{}_{suffix}", case.name), "ns", times_ns);
        }
        Ok(())
    }
}
