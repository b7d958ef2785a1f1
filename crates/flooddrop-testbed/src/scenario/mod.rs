//! Scenario files: a fleet, its traffic and its faults.

mod fault;
mod file;
mod key;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};

use flooddrop_core::{Match, PacketHeader, Policy};
use flooddrop_net::Conditions;
use flooddrop_site::ExchangeKind;
use flooddrop_traffic::{Flow, FlowError, FlowKind};
use serde::{Deserialize, Serialize};

pub(crate) use self::fault::{Fault, FaultAction, FaultTarget};
use crate::availability::Availability;
use crate::topology::Topology;

pub(crate) const MAX_WAN_RTT_MS: f64 = 10_000.0;

/// Why a scenario is invalid.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ScenarioError {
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
#[derive(Clone, Copy, Debug, Default, clap::Args, Serialize, Deserialize)]
pub(crate) struct ScenarioOverrides {
    /// Replace the scenario's seed
    #[arg(long, value_name = "N")]
    pub(crate) seed: Option<u64>,
    /// Generate 1 packet in N and sample N times as often; at most the sample rate
    #[arg(long, value_name = "N")]
    pub(crate) thinning: Option<u32>,
}

/// The input from which every process of a run derives the same [`Scenario`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ScenarioSource {
    /// Errors name this path, and capture paths are relative to it.
    pub(crate) path: PathBuf,
    pub(crate) text: String,
    pub(crate) overrides: ScenarioOverrides,
}

impl ScenarioSource {
    pub(crate) fn read_file(path: &Path, overrides: ScenarioOverrides) -> anyhow::Result<Self> {
        let text = flooddrop_config::read_text_file(path)?;
        Ok(Self {
            path: std::path::absolute(path)?,
            text,
            overrides,
        })
    }
}

/// Rule operations that are sent through every site's API.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Churn {
    pub(crate) operations_per_site_per_s: f64,
    pub(crate) ttl_s: f64,
    pub(crate) preloaded_rule_count: usize,
}

/// A validated scenario.
#[derive(Clone, Debug)]
pub(crate) struct Scenario {
    pub(crate) name: String,
    pub(crate) seed: u64,
    pub(crate) duration_s: f64,
    pub(crate) thinning: u32,
    pub(crate) topology: Topology,
    pub(crate) sample_rate: u32,
    pub(crate) wan_rtt_ms: f64,
    pub(crate) control_loss: f64,
    pub(crate) clock_skew_ms: f64,
    pub(crate) exchange: ExchangeKind,
    pub(crate) policy: Policy,
    pub(crate) allowlist: Vec<Match>,
    pub(crate) flows: Vec<Flow>,
    pub(crate) churn: Churn,
    pub(crate) faults: Vec<Fault>,
}

impl Scenario {
    /// Returns each flood with its index in `flows`.
    pub(crate) fn iter_floods(&self) -> impl Iterator<Item = (usize, &Flow)> {
        self.flows
            .iter()
            .enumerate()
            .filter(|(_, flow)| flow.kind == FlowKind::Flood)
    }

    /// Returns the availability without the faults on the leader, whose target is not yet known.
    pub(crate) fn build_scheduled_availability(&self) -> Availability {
        let outages: Vec<_> = self
            .faults
            .iter()
            .filter_map(Fault::get_scheduled_outage)
            .collect();
        Availability::new(self.topology, &outages)
    }

    /// Returns the emulated network while no partition is active.
    pub(crate) fn build_conditions(&self) -> Conditions {
        Conditions {
            wan_rtt_ms: self.wan_rtt_ms,
            datagram_loss: self.control_loss,
            ..Conditions::default()
        }
    }

    /// Returns how many of `churn.preloaded_rules` fit: 1% of the limit is kept for automatic rules.
    pub(crate) fn count_preloaded_rules(&self) -> usize {
        let rule_limit = self.policy.rule_limit as usize;
        self.churn
            .preloaded_rule_count
            .min(rule_limit - rule_limit / 100)
    }

    pub(crate) fn is_allowlisted(&self, header: &PacketHeader) -> bool {
        self.allowlist.iter().any(|entry| entry.matches(header))
    }
}
