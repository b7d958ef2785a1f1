//! The wall time of `report` for a week of synthetic attacks, which real agents read from their disks.

use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use flooddrop_core::SiteId;
use flooddrop_management::{SyntheticAttack, write_synthetic_attacks};
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_testbed::{KillOnDrop, LocalFleet, wait_until};
use rayon::prelude::*;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::top::{FleetShape, PAUSED_SITE_COUNT, send_signal, time_command};
use crate::report::Report;

const HOUR_MS: u64 = 3_600_000;
/// Leaves an hour of the week free at each end.
const SPAN_MS: u64 = (7 * 24 - 2) * HOUR_MS;
/// More than the incidents of an hour, so that no two join.
const VICTIM_COUNT: u64 = 2000;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    product: crate::Product,
    /// Each as SITES x SERVERS x the round-trip time between sites in ms
    #[arg(long, value_delimiter = ',', default_value = "300x1x300,300x3x100")]
    fleets: Vec<FleetShape>,
    /// The attacks of all sites together
    #[arg(long, default_value_t = 100_000)]
    attacks: u64,
    /// The sites that each incident reaches. 1 gives the longest report
    #[arg(long, value_delimiter = ',', default_value = "1,100")]
    incident_sites: Vec<u64>,
}

/// Restarts each agent with its site's `attacks` in its records, and returns the new processes.
fn load_attacks(
    fleet: &LocalFleet,
    shape: FleetShape,
    attacks: &[Vec<SyntheticAttack>],
) -> Result<Vec<KillOnDrop>> {
    let nodes = 0..shape.site_count * shape.server_count;
    send_signal(nodes.clone().map(|node| fleet.get_pid(node)), Signal::KILL)?;
    nodes.clone().into_par_iter().try_for_each(|node| {
        let (site, directory) = (node / shape.server_count, fleet.get_data_directory(node));
        let site_id = SiteId(site.try_into()?);
        anyhow::Ok(write_synthetic_attacks(directory, site_id, &attacks[site])?)
    })?;
    let start_agent = |node| {
        let (program, arguments) = fleet
            .get_command(node)
            .split_first()
            .context("no command")?;
        let child = Command::new(program)
            .args(arguments)
            .stderr(Stdio::null())
            .spawn();
        Ok(KillOnDrop(child?))
    };
    let agents = nodes.clone().map(start_agent).collect::<Result<_>>()?;
    for node in nodes {
        wait_until("the agent knows its site", || {
            let status = fleet.fetch_json::<Value>(node, "GET /v1/status", "");
            status.is_ok_and(|it| it["site_member_count"] == shape.server_count)
        })?;
    }
    Ok(agents)
}

impl Arguments {
    /// Returns the attacks of each site.
    fn build_attacks(&self, site_count: usize, incident_sites: u64) -> Vec<Vec<SyntheticAttack>> {
        let start_ms = read_system_unix_ms() - SPAN_MS - HOUR_MS;
        let incident_count = self.attacks / incident_sites;
        let mut attacks: Vec<_> = (0..site_count).map(|_| Vec::new()).collect();
        for (index, site) in (0..incident_count * incident_sites).zip((0..site_count).cycle()) {
            let number = index / incident_sites;
            let offset = u32::try_from(number % VICTIM_COUNT).unwrap_or_default();
            attacks[site].push(SyntheticAttack {
                number: 1 + number,
                victim: IpAddr::V4(Ipv4Addr::from_bits(0xc612_0000 + offset)).into(),
                started_at_unix_ms: start_ms + number * (SPAN_MS / incident_count),
                duration_s: 10 + number * 7919 % 600,
                pps: rand::random_range(1_000_000..50_000_000),
            });
        }
        attacks
    }

    fn run_case(&self, shape: FleetShape, incident_sites: u64, report: &mut Report) -> Result<()> {
        let executable: &Path = &self.product.executable;
        let fleet = shape.start_fleet(executable)?;
        let attacks = self.build_attacks(shape.site_count, incident_sites);
        let agents = load_attacks(&fleet, shape, &attacks)?;
        let mut time_report = |options: &str, paused_count: usize| {
            let runs = time_command(executable, &fleet, &format!("report --since 7d{options}"))?;
            let incident_count = self.attacks / incident_sites;
            let case = format!(
                "{shape}, {incident_count} incidents, {paused_count} sites paused: report{options}"
            );
            report.add_result(&case, "s", runs.iter().map(|(seconds, _)| *seconds));
            let paused_sites = 1..=paused_count;
            let answering = attacks
                .iter()
                .enumerate()
                .filter(|(site, _)| !paused_sites.contains(site));
            let expected: u64 = (answering.flat_map(|(_, attacks)| attacks))
                .map(|attack| attack.pps * attack.duration_s)
                .sum();
            let paused_names: Vec<_> = paused_sites.map(|it| format!("site{it}")).collect();
            for (_, reply) in runs {
                let listed_count = reply["incidents"].as_array().map_or(0, Vec::len) as u64;
                if reply["total"]["dropped_packets"] != expected
                    || reply["unreachable_sites"] != json!(paused_names)
                    || paused_count == 0 && listed_count != incident_count
                {
                    let (total, warnings) = (&reply["total"], &reply["warnings"]);
                    report.failures.push(format!("{case}: {total}, {warnings}"));
                }
            }
            anyhow::Ok(())
        };
        time_report("", 0)?;
        time_report(" --html report.html", 0)?;
        if shape.site_count <= PAUSED_SITE_COUNT {
            return Ok(());
        }
        let paused = agents[shape.list_paused_nodes()].iter();
        send_signal(paused.map(|agent| Some(agent.0.id())), Signal::STOP)?;
        time_report("", PAUSED_SITE_COUNT)
    }

    pub(crate) fn run_benchmark(&self, report: &mut Report) -> Result<()> {
        for shape in &self.fleets {
            for incident_sites in &self.incident_sites {
                self.run_case(
                    *shape,
                    (*incident_sites).clamp(1, shape.site_count as u64),
                    report,
                )?;
            }
        }
        Ok(())
    }
}
