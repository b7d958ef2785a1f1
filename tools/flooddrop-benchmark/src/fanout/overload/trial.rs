//! The trials: each starts a fleet, loads it, and injects one fault.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::ValueEnum;
use flooddrop_core::{PeerIdentity, Role, SiteId};
use flooddrop_net::{Cut, Region, Selector, iter_site_placements};

use super::Options;
use super::analysis::Measurements;
use super::fleet::Fleet;
use super::site::{ServerRecords, SiteCommand};
use super::writer::{Load, Schedule, WriteKind};
use crate::fanout::rule_log::REPLICA_COUNT;
use crate::process::read_clock;

/// Lets the servers choose their sources, and close the connections of their start.
const SETTLING_DURATION: Duration = Duration::from_secs(3);
/// The load runs this long before the fault.
pub(super) const LEAD_DURATION: Duration = Duration::from_secs(4);
const OVERLOAD_MULTIPLE: u32 = 10;
/// On 32 cores, the sites then have a quarter of the CPU time that they need.
const CPU_SHORTAGE_DIVISOR: usize = 16;
/// Site 0 saves the preloaded rules and the import. It is the only writer while the others are away.
const OPERATOR_SITE: Range<usize> = 0..1;
/// The trial `third-of-site` hits one site in this many, as one site is under 1% of the servers.
const DAMAGED_SITE_INTERVAL: usize = 10;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub(super) enum Trial {
    /// No fault
    Steady,
    /// SIGKILL for the leader
    KillLeader,
    /// Updates raise the load tenfold
    Overload,
    /// The same on links of 20 Mbit/s and 10,000 packets/s
    OverloadSlowLink,
    /// The sites get a sixteenth of the cores
    CpuShortage,
    /// One site imports `--imported-rules`
    Import,
    /// At every tenth site, the first third of the relays' ranking falls silent
    ThirdOfSite,
    /// The site from which most sites stream falls silent
    Hub,
    /// All sites from which others stream fall silent
    AllHubs,
    /// The largest region falls silent, with its replica
    Region,
    /// Each site is cut off from all others, while one more site writes
    Reconnect,
    /// All sites start with empty disks, while one more site writes
    EmptyStart,
    /// No fault, at 100 sites
    #[value(name = "sites-100")]
    Sites100,
    /// No fault, at 1,000 sites, with at most two servers each and 10,000 rules to save memory
    #[value(name = "sites-1000")]
    Sites1000,
}

impl fmt::Display for Trial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

fn sleep_until(time: Duration) {
    std::thread::sleep(time.saturating_sub(read_clock()));
}

fn isolate_nodes(inside: Vec<Selector>) -> Cut {
    Cut {
        inside,
        ..Cut::default()
    }
}

/// Returns the sites from which other sites stream, in ascending order of the number of those.
fn find_hubs(fleet: &mut Fleet) -> Result<Vec<SiteId>> {
    let mut children = BTreeMap::<_, BTreeSet<_>>::new();
    for status in fleet.query_statuses(0..fleet.servers.len())? {
        let site = status.identity.site;
        let is_hub =
            |upstream: &PeerIdentity| upstream.role == Role::Agent && upstream.site != site;
        if let Some(hub) = status.upstream.filter(is_hub) {
            children.entry(hub.site).or_default().insert(site);
        }
    }
    let mut hubs: Vec<_> = children.keys().copied().collect();
    hubs.sort_by_key(|hub| children[hub].len());
    Ok(hubs)
}

fn schedule_import(rule_count: u64, time: Duration) -> Schedule {
    let interval = Duration::from_secs(1);
    Schedule {
        kind: WriteKind::Import(rule_count),
        times: time..time + interval,
        interval,
    }
}

/// Starts the operator's site, and returns the keys of the rules that it saved, and their revision.
fn preload_rules(fleet: &mut Fleet, rule_count: u64) -> Result<(Range<u64>, u64)> {
    fleet.start_sites(OPERATOR_SITE)?;
    fleet.wait_until_current(OPERATOR_SITE, 1)?;
    let load = Load {
        schedules: vec![schedule_import(rule_count, read_clock())],
        ..Load::default()
    };
    fleet.execute_commands::<()>(OPERATOR_SITE, |_| SiteCommand::SetLoad(load.clone()))?;
    fleet.wait_until_current(OPERATOR_SITE, 1)?;
    let records: Vec<ServerRecords> =
        fleet.execute_commands(OPERATOR_SITE, |_| SiteCommand::TakeRecords)?;
    let import = records.iter().flat_map(|records| &records.writes).next();
    match import.map(|import| (import.key, import.outcome)) {
        Some((Some(key), Ok(revision))) => Ok((key..key + rule_count, revision)),
        outcome => bail!("the import of {rule_count} rules was not saved: {outcome:?}"),
    }
}

impl Trial {
    pub(super) const fn is_catch_up(self) -> bool {
        matches!(self, Self::Reconnect | Self::EmptyStart)
    }

    pub(super) fn adapt_options(self, mut options: Options) -> Options {
        match self {
            Self::OverloadSlowLink => {
                (options.egress_mbit, options.egress_packets_per_s) = (20, 10_000);
            }
            Self::Reconnect | Self::EmptyStart => options.sites += 1,
            Self::Sites100 => options.sites = 100,
            Self::Sites1000 => {
                (options.sites, options.servers_per_site) = (1000, 2);
                options.live_rules = options.live_rules.min(10_000);
            }
            _ => {}
        }
        // Nothing is left to observe in these once the fault's duration has passed.
        if !matches!(
            self,
            Self::KillLeader
                | Self::Overload
                | Self::OverloadSlowLink
                | Self::CpuShortage
                | Self::Import
                | Self::Reconnect
        ) {
            options.recovery_s = 0;
        }
        options
    }

    /// Returns the nodes that the trial cuts off, or `None` if it needs hubs and there are none.
    fn select_cuts(self, fleet: &mut Fleet) -> Result<Option<Vec<Cut>>> {
        let site_ids = (0..).map(SiteId).take(fleet.servers.len());
        let isolate_site = |site| isolate_nodes(vec![Selector::Site(site)]);
        Ok(Some(match self {
            Self::ThirdOfSite => (fleet.servers.iter().step_by(DAMAGED_SITE_INTERVAL))
                .flat_map(|servers| &servers[..servers.len().div_ceil(3)])
                .map(|identity| isolate_nodes(vec![Selector::Server(identity.server)]))
                .collect(),
            Self::Hub | Self::AllHubs => {
                let hubs = find_hubs(fleet)?;
                let hub_count = if self == Self::Hub { 1 } else { hubs.len() };
                if hubs.is_empty() {
                    return Ok(None);
                }
                (hubs.into_iter().rev().take(hub_count).map(isolate_site)).collect()
            }
            Self::Region => {
                let replica_sites = (0..).map(SiteId).skip(fleet.servers.len());
                let replica_sites = replica_sites.take(REPLICA_COUNT.into());
                let sites = (site_ids.zip(iter_site_placements()))
                    .chain(replica_sites.zip(iter_site_placements()))
                    .filter(|(_, (region, _))| **region == Region::ALL[0]);
                vec![isolate_nodes(
                    sites.map(|(site, _)| Selector::Site(site)).collect(),
                )]
            }
            Self::Reconnect => site_ids.skip(OPERATOR_SITE.end).map(isolate_site).collect(),
            _ => Vec::new(),
        }))
    }

    /// Returns the writes of the writer with `index`, of `writer_count`.
    fn build_load(
        self,
        options: &Options,
        (index, writer_count): (u32, u32),
        keys: &Range<u64>,
        [times, fault_times]: [&Range<Duration>; 2],
    ) -> Load {
        let schedule_writes = |kind, per_s: f64, times: &Range<Duration>, phase: f64| {
            let gap = Duration::from_secs_f64(1.0 / per_s);
            Schedule {
                kind,
                times: times.start + gap.mul_f64(f64::from(index) + phase)..times.end,
                interval: gap * writer_count,
            }
        };
        let third = f64::from(options.changes_per_s) / 3.0;
        // The offsets keep a site's three kinds of writes apart.
        let offset = f64::from(writer_count) / 3.0;
        let mut schedules = vec![
            schedule_writes(WriteKind::Create, third, times, 0.0),
            schedule_writes(WriteKind::Update, third, times, offset),
            schedule_writes(WriteKind::Withdraw, third, times, 2.0 * offset),
            schedule_writes(WriteKind::Flood, options.floods_per_s.into(), times, 0.0),
        ];
        match self {
            Self::Overload | Self::OverloadSlowLink => {
                let per_s = f64::from(options.changes_per_s) * f64::from(OVERLOAD_MULTIPLE - 1);
                schedules.push(schedule_writes(WriteKind::Update, per_s, fault_times, 0.0));
            }
            Self::Import if index == 0 => {
                schedules.push(schedule_import(options.imported_rules, fault_times.start));
            }
            _ => {}
        }
        let half = (keys.end - keys.start) / 2;
        let share = half / u64::from(writer_count);
        let first_withdrawal_key = keys.start + share * u64::from(index);
        Load {
            schedules,
            update_keys: keys.start + half..keys.end - 1,
            withdrawal_keys: first_withdrawal_key..first_withdrawal_key + share,
        }
    }

    /// Returns `None` if the trial needs hubs, and the fleet has none.
    pub(super) fn run(self, options: &Options) -> Result<Option<Measurements>> {
        // Beside the executable, because the default temporary directory may ignore fsync.
        let directory = tempfile::tempdir_in(std::env::current_exe()?.with_file_name(""))?;
        let result = self.run_in_directory(options, directory.path());
        if let Some(log_directory) = &options.log_directory {
            std::fs::create_dir_all(log_directory)?;
            for name in (0..REPLICA_COUNT).map(|index| format!("replica{index}.log")) {
                let copy = log_directory.join(format!("{self}-{name}"));
                std::fs::copy(directory.path().join(name), copy)?;
            }
        }
        result
    }

    fn run_in_directory(self, options: &Options, directory: &Path) -> Result<Option<Measurements>> {
        let mut fleet = Fleet::start(options, directory)?;
        let (all_sites, other_sites) = (0..fleet.servers.len(), 1..fleet.servers.len());
        let (keys, revision) = preload_rules(&mut fleet, options.live_rules)?;
        if self != Self::EmptyStart {
            fleet.start_sites(other_sites.clone())?;
            fleet.wait_until_current(all_sites.clone(), revision)?;
        }
        std::thread::sleep(SETTLING_DURATION);
        fleet.limit_egress(options)?;
        let Some(cuts) = self.select_cuts(&mut fleet)? else {
            return Ok(None);
        };
        let is_cut_off = |server: &PeerIdentity| {
            let selectors = [Selector::Site(server.site), Selector::Server(server.server)];
            (cuts.iter().flat_map(|cut| &cut.inside)).any(|inside| selectors.contains(inside))
        };
        let writer_sites: Vec<_> = (all_sites.clone())
            .filter(|site| OPERATOR_SITE.contains(site) || !self.is_catch_up())
            .filter(|site| !fleet.servers[*site].last().is_some_and(is_cut_off))
            .collect();
        let start = Duration::from_secs(read_clock().as_secs() + 2);
        let fault_start = start + LEAD_DURATION;
        let fault_times = fault_start..fault_start + Duration::from_secs(options.fault_duration_s);
        let times = start..fault_times.end + Duration::from_secs(options.recovery_s);
        let writer_count = writer_sites.len().try_into()?;
        let started_sites = 0..writer_sites.last().context("no site is left to write")? + 1;
        fleet.execute_commands::<()>(started_sites, |site| {
            let index = (0..).zip(&writer_sites).find(|(_, other)| **other == site);
            SiteCommand::SetLoad(index.map_or_else(Load::default, |(index, _)| {
                self.build_load(
                    options,
                    (index, writer_count),
                    &keys,
                    [&times, &fault_times],
                )
            }))
        })?;

        let mut samples = BTreeMap::new();
        for time in (start.as_secs()..=times.end.as_secs()).map(Duration::from_secs) {
            sleep_until(time);
            match self {
                Self::KillLeader if time == fault_start => fleet.kill_leader()?,
                Self::EmptyStart if time == fault_start => {
                    fleet.start_sites(other_sites.clone())?;
                }
                Self::CpuShortage if time == fault_start => {
                    fleet.limit_site_cores(CPU_SHORTAGE_DIVISOR)?;
                }
                Self::CpuShortage if time == fault_times.end => fleet.limit_site_cores(1)?,
                Self::Reconnect if time == fault_times.end => fleet.set_cuts(Vec::new())?,
                _ if time == fault_start => fleet.set_cuts(cuts.clone())?,
                _ => {}
            }
            samples.insert(time, fleet.take_sample()?);
        }
        fleet.set_cuts(Vec::new())?;
        fleet.wait_until_current(all_sites.clone(), revision)?;
        let records = fleet.execute_commands(all_sites, |_| SiteCommand::TakeRecords)?;
        let is_measured = |server| self.is_catch_up() || !is_cut_off(server);
        let servers = fleet.servers.iter().flatten().map(is_measured);
        Measurements::new(servers.zip(records).collect(), samples, times, fault_times).map(Some)
    }
}
