//! Scenario files: a fleet, its traffic and its faults.

mod basic_source;
mod fault;
mod key;
mod syntax;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};

use flooddrop_core::{Match, PacketHeader, Policy};

use flooddrop_net::{Conditions, iter_site_placements};
use flooddrop_site::ExchangeKind;
use flooddrop_traffic::{Flow, FlowError, FlowKind};
use serde::{Deserialize, Serialize};

pub use self::fault::{Fault, FaultAction, FaultTarget};
use crate::availability::Availability;
use crate::topology::Topology;

pub const MAX_WAN_RTT_MS: f64 = 10_000.0;

/// Why a scenario is invalid.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("{path}: {cause}")]
    Syntax {
        path: PathBuf,
        cause: Box<toml::de::Error>,
    },
    #[error("{path}, line {line}: key `{key}`: {cause}")]
    Value {
        path: PathBuf,
        line: usize,
        key: String,
        cause: String,
    },
    #[error(
        "--thinning is {thinning}, but must be from 1 to the sample_rate of {path}, {sample_rate}"
    )]
    Thinning {
        path: PathBuf,
        thinning: u32,
        sample_rate: u32,
    },
    #[error(transparent)]
    Flow(#[from] FlowError),
}

/// Command-line values that replace those of the scenario file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::Args, Serialize, Deserialize)]
pub struct ScenarioOverrides {
    /// Replace the scenario's seed
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Generate 1 packet in N and sample N times as often; at most the sample rate
    #[arg(long, value_name = "N")]
    pub thinning: Option<u32>,
    /// Replace the number of sites
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub sites: Option<u16>,
    /// Replace the number of servers at each site
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    #[serde(default)]
    pub servers_per_site: Option<u16>,
    /// Ignore the flows' `connection` fields, as if the samples came from sFlow
    #[arg(long)]
    #[serde(default)]
    pub without_connection: bool,
}

/// The input from which every process of a run derives the same [`Scenario`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScenarioSource {
    /// Errors name this path, and capture paths are relative to it.
    pub path: PathBuf,
    pub text: String,
    pub overrides: ScenarioOverrides,
}

impl ScenarioSource {
    pub fn read_file(path: &Path, overrides: ScenarioOverrides) -> anyhow::Result<Self> {
        let text = flooddrop_config::read_text_file(path)?;
        Ok(Self {
            path: std::path::absolute(path)?,
            text,
            overrides,
        })
    }
}

/// Rule changes besides those of detection.
#[derive(Clone, Debug, Default)]
pub struct Churn {
    pub operations_per_site_per_s: f64,
    pub automatic_rules_per_site_per_s: f64,
    /// The sites that write. Empty without a `[churn]` table.
    pub sites: Vec<usize>,
    pub ttl_s: f64,
    pub preloaded_rule_count: usize,
}

/// A validated scenario.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    pub duration_s: f64,
    pub thinning: u32,
    /// Whether the filters get real frames, which cannot carry every generated header.
    pub is_sent_as_frames: bool,
    pub topology: Topology,
    pub sample_rate: u32,
    pub wan_rtt_ms: f64,
    /// Whether the round trips follow from the sites' distances instead.
    pub is_on_map: bool,
    pub control_loss: f64,
    pub clock_skew_ms: f64,
    pub exchange: ExchangeKind,
    pub policy: Policy,
    pub allowlist: Vec<Match>,
    pub flows: Vec<Flow>,
    pub churn: Churn,
    pub faults: Vec<Fault>,
}

impl Scenario {
    /// Returns each flood with its index in `flows`.
    pub fn iter_floods(&self) -> impl Iterator<Item = (usize, &Flow)> {
        self.flows
            .iter()
            .enumerate()
            .filter(|(_, flow)| flow.kind == FlowKind::Flood)
    }

    /// Returns the emulated network while no partition is active.
    pub fn build_conditions(&self) -> Conditions {
        let placements = iter_site_placements().take(self.topology.site_count);
        Conditions {
            wan_rtt_ms: self.wan_rtt_ms,
            site_locations: (placements.filter(|_| self.is_on_map))
                .map(|(_, location)| location)
                .collect(),
            datagram_loss: self.control_loss,
            ..Conditions::default()
        }
    }

    /// Returns the availability without the faults on the leader, whose target is not yet known.
    pub fn build_scheduled_availability(&self) -> Availability {
        let outages: Vec<_> = self
            .faults
            .iter()
            .filter_map(Fault::get_scheduled_outage)
            .collect();
        Availability::new(self.topology, &outages)
    }

    /// Returns how many of `churn.preloaded_rules` fit: 1% of the limit is kept for automatic rules.
    pub fn count_preloaded_rules(&self) -> usize {
        self.churn
            .preloaded_rule_count
            .min(self.policy.get_operator_rule_limit())
    }

    pub fn is_allowlisted(&self, header: &PacketHeader) -> bool {
        self.allowlist.iter().any(|entry| entry.allows(header))
    }
}
