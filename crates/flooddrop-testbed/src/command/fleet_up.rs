//! `fleet up`: a local fleet for outside clients.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::builder::RangedU64ValueParser;
use flooddrop_config::{AgentSettings, BgpPeer};
use flooddrop_core::number::{parse_count, parse_number};
use flooddrop_core::{Policy, Prefix, Revision};
use flooddrop_net::Conditions;

use super::cancel_on_signal;
use crate::launcher::{
    FleetManifest, FleetSpec, MAX_SPEAKING_SITE_SIZE, PORTS_PER_NODE, PortReservation, ProcessFleet,
};
use flooddrop_scenario::MAX_WAN_RTT_MS;
use flooddrop_scenario::topology::Topology;

/// The prefixes for benchmarks (RFC 2544, RFC 5180) and documentation (RFC 5737, RFC 3849).
const DEFAULT_PREFIXES: [&str; 6] = [
    "198.18.0.0/15",
    "2001:2::/48",
    "192.0.2.0/24",
    "198.51.100.0/24",
    "203.0.113.0/24",
    "2001:db8::/32",
];
const REAP_INTERVAL: Duration = Duration::from_millis(50);

fn build_count_parser(maximum: usize) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=maximum as u64)
}

#[derive(Debug, clap::Args)]
pub struct UpArguments {
    /// Where configuration, keys, data, logs and fleet.json go. A second start keeps the rules
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The number of sites
    #[arg(long, value_name = "N", value_parser = build_count_parser(Topology::MAX_SITES))]
    sites: usize,
    /// The number of agents at each site
    #[arg(long, value_name = "N", value_parser = build_count_parser(Topology::MAX_SERVERS_PER_SITE))]
    servers_per_site: usize,
    /// The number of rule log replicas
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = build_count_parser(Topology::MAX_REPLICAS))]
    log_replicas: usize,
    /// A prefix in which automatic rules may drop traffic; repeat for each
    #[arg(long, value_name = "PREFIX", default_values = DEFAULT_PREFIXES)]
    protect: Vec<Prefix>,
    /// The excess over normal traffic, summed over one site, that is a flood
    #[arg(long, value_name = "N", default_value_t = Policy::default().threshold_pps, value_parser = parse_count)]
    threshold_pps: u64,
    /// The most drop and rate-limit rules in the log
    #[arg(long, value_name = "N", default_value_t = Policy::default().rule_limit.into(), value_parser = parse_count)]
    rule_limit: u64,
    /// The packets that an IPFIX sample stands for, if its exporter does not say
    #[arg(long, value_name = "N")]
    ipfix_sample_rate: Option<NonZeroU32>,
    /// The round trip that is added between any two sites
    #[arg(long, value_name = "N", default_value_t = 0.0, value_parser = parse_number)]
    wan_rtt_ms: f64,
    /// The capacity of each site's uplink, in bits per second
    #[arg(long, value_name = "N", value_parser = parse_count)]
    uplink_bps: Option<u64>,
    /// A router on loopback with which every site peers, from addresses in 127.0.0.0/24; repeat for each
    #[arg(long, value_name = "ADDRESS:PORT", requires = "bgp_asn", value_parser = BgpPeer::parse_address)]
    bgp_peer: Vec<SocketAddr>,
    /// The AS number of the sites and of their routers
    #[arg(long, value_name = "N", requires = "bgp_peer")]
    bgp_asn: Option<u32>,
}

impl UpArguments {
    pub(super) async fn execute(self) -> anyhow::Result<ExitCode> {
        let spec = self.build_spec()?;
        let directory = std::path::absolute(&self.directory)?;
        let _lock = lock_directory(&directory)
            .with_context(|| format!("cannot use {}", directory.display()))?;
        check_log_settings(&directory, &spec)?;
        remove_manifest(&directory)?;
        let reservation =
            PortReservation::reserve_ports(spec.topology.nodes().len() * PORTS_PER_NODE)?;
        let mut fleet = ProcessFleet::new(spec.provision_fleet(&directory, &reservation.ports)?);
        cancel_on_signal(supervise_fleet(&mut fleet, &spec, &directory))
            .await?
            .transpose()?;
        fleet.stop_nodes().await;
        remove_manifest(&directory)?;
        Ok(ExitCode::SUCCESS)
    }

    fn build_agent_settings(&self) -> anyhow::Result<AgentSettings> {
        for address in &self.bgp_peer {
            ensure!(
                matches!(address.ip(), IpAddr::V4(ip) if ip.is_loopback()),
                "--bgp-peer is {address}, but the agents connect from 127.0.0.0/24, so it must be in 127.0.0.0/8"
            );
            ensure!(
                self.servers_per_site <= MAX_SPEAKING_SITE_SIZE,
                "with --bgp-peer, --servers-per-site must be at most {MAX_SPEAKING_SITE_SIZE}"
            );
        }
        let build_peer = |address: &SocketAddr| Some(BgpPeer::new(*address, self.bgp_asn?));
        let settings = AgentSettings {
            // Each agent gets the port of its sFlow, which is on 127.0.0.1.
            ipfix_address: Some(([127, 0, 0, 2], 0).into()),
            ipfix_sample_rate: self.ipfix_sample_rate,
            uplink_bps: self.uplink_bps,
            bgp_peers: self.bgp_peer.iter().filter_map(build_peer).collect(),
            ..AgentSettings::default()
        };
        settings.check_upstream().map_err(|cause| anyhow!(cause))?;
        Ok(settings)
    }

    fn build_spec(&self) -> anyhow::Result<FleetSpec> {
        let topology = Topology {
            site_count: self.sites,
            servers_per_site: self.servers_per_site,
            replica_count: self.log_replicas,
        };
        topology
            .check_agent_count()
            .map_err(|cause| anyhow!(cause))?;
        let wan_rtt_ms = self.wan_rtt_ms;
        ensure!(
            (0.0..=MAX_WAN_RTT_MS).contains(&wan_rtt_ms),
            "--wan-rtt-ms is {wan_rtt_ms}, but must be from 0 to {MAX_WAN_RTT_MS}"
        );
        let policy = Policy {
            protected_prefixes: self.protect.clone(),
            threshold_pps: self.threshold_pps,
            rule_limit: self.rule_limit.try_into().with_context(|| {
                format!("--rule-limit must be at most {}", Policy::MAX_RULE_LIMIT)
            })?,
            ..Policy::default()
        };
        policy.validate()?;
        Ok(FleetSpec {
            topology,
            policy,
            allowlist: Vec::new(),
            agent_settings: self.build_agent_settings()?,
            conditions: Conditions {
                wan_rtt_ms,
                ..Conditions::default()
            },
            clock_offsets_ms: Vec::new(),
            peer_ips: Vec::new(),
        })
    }
}

/// Starts the nodes and reports those that exit. Returns only with an error.
async fn supervise_fleet(
    fleet: &mut ProcessFleet,
    spec: &FleetSpec,
    directory: &Path,
) -> anyhow::Result<()> {
    let prefixes: Vec<_> = spec
        .policy
        .protected_prefixes
        .iter()
        .map(Prefix::to_string)
        .collect();
    println!("Protecting {}", prefixes.join(", "));
    spec.topology
        .nodes()
        .rev()
        .try_for_each(|node| fleet.start_node(node))?;
    fleet.wait_until_ready(Revision(0)).await?;
    fleet
        .wait_for_membership(spec.topology.servers_per_site)
        .await?;
    println!(
        "{} agents and {} replicas are ready. Press Ctrl-C to stop them.",
        spec.topology.agents().len(),
        spec.topology.replica_count
    );
    println!(
        "Nodes and token: {}",
        FleetManifest::get_path(directory).display()
    );
    println!(
        "Dashboard:       {}",
        fleet.manifest.format_dashboard_url(0)
    );
    println!(
        "Try:             flooddrop status --fleet {}",
        directory.display()
    );
    fleet.manifest.save(directory)?;
    loop {
        tokio::time::sleep(REAP_INTERVAL).await;
        for description in fleet.reap_exited_nodes() {
            // A closed standard error must not stop the fleet.
            let _ = writeln!(std::io::stderr(), "{description}");
        }
    }
}

fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    fs::create_dir_all(directory)?;
    let lock = File::open(directory)?;
    lock.try_lock().context("another `fleet up` is using it")?;
    Ok(lock)
}

/// The log keeps its replicas and its policy, so a later start cannot change them with flags.
fn check_log_settings(directory: &Path, spec: &FleetSpec) -> anyhow::Result<()> {
    let path = directory.join("log-settings.txt");
    let Policy {
        protected_prefixes,
        threshold_pps,
        rule_limit,
        ..
    } = &spec.policy;
    let mut flags = vec![format!(
        "--log-replicas {} --threshold-pps {threshold_pps} --rule-limit {rule_limit}",
        spec.topology.replica_count
    )];
    flags.extend(
        protected_prefixes
            .iter()
            .map(|prefix| format!("--protect {prefix}")),
    );
    let flags = flags.join(" ");
    if let Ok(first_flags) = fs::read_to_string(&path) {
        ensure!(
            first_flags == flags,
            "the fleet in {} was created with {first_flags}. Repeat these flags and use `flooddrop policy set`, or choose a new directory",
            directory.display()
        );
    }
    fs::write(&path, flags).with_context(|| format!("cannot write {}", path.display()))
}

/// `fleet.json` exists only while its nodes are ready.
fn remove_manifest(directory: &Path) -> anyhow::Result<()> {
    let path = FleetManifest::get_path(directory);
    match fs::remove_file(&path) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot remove {}", path.display()))
        }
        _ => Ok(()),
    }
}
