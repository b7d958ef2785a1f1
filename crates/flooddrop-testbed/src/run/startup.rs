//! Brings a host's nodes to time 0.

use anyhow::ensure;
use flooddrop_core::Revision;
use flooddrop_core::number::round_to_u64;
use flooddrop_scenario::Scenario;

use super::churn::preload_rules;
use super::coordinator::{CoordinatorClient, HostStage};
use super::{RunClock, read_unix_s};
use crate::launcher::ProcessFleet;

/// The time that agents get to notice the start time.
const START_DELAY_S: f64 = 0.3;

/// How a host learns time 0.
pub(crate) enum StartCondition<'a> {
    /// As soon as its nodes are ready.
    LocalNodes,
    /// As soon as the nodes of all hosts are ready.
    AllHosts(&'a mut CoordinatorClient),
    /// From the user.
    Time(RunClock),
}

/// Starts `local_nodes` and returns time 0. Rules are preloaded through the first agent before the
/// others start, which then fetch one snapshot instead of recording every rule.
pub(super) async fn start_new_fleet(
    fleet: &mut ProcessFleet,
    scenario: &Scenario,
    local_nodes: &[usize],
    condition: &mut StartCondition<'_>,
) -> anyhow::Result<RunClock> {
    if let StartCondition::AllHosts(client) = condition {
        client.wait_for_hosts(HostStage::Joined).await?;
    }
    let is_early = |node: &&usize| **node == 0 || scenario.topology.replicas().contains(node);
    let (early_nodes, late_nodes): (Vec<usize>, Vec<usize>) =
        local_nodes.iter().partition(is_early);
    early_nodes
        .iter()
        .rev()
        .try_for_each(|&node| fleet.start_node(node))?;
    let mut revision = Revision(scenario.count_preloaded_rules() as u64);
    if scenario.count_preloaded_rules() > 0 {
        let mut stage = HostStage::Joined;
        if early_nodes.contains(&0) {
            fleet.wait_until_ready(Revision(0)).await?;
            let api_url = &fleet.manifest.nodes[0].api_url;
            revision = preload_rules(scenario, &fleet.client, api_url).await?;
            stage = HostStage::Preloaded(revision);
        }
        if let StartCondition::AllHosts(client) = condition {
            revision = client.wait_for_preload(stage).await?;
        }
    }
    late_nodes
        .iter()
        .try_for_each(|&node| fleet.start_node(node))?;
    fleet.wait_until_ready(revision).await?;
    fleet
        .wait_for_membership(scenario.topology.servers_per_site)
        .await?;
    match condition {
        StartCondition::LocalNodes => Ok(RunClock {
            start_unix_ms: round_to_u64((read_unix_s() + START_DELAY_S) * 1e3),
        }),
        StartCondition::AllHosts(client) => client.wait_for_start().await,
        StartCondition::Time(clock) => {
            let delay_s = clock.read_time_s();
            ensure!(
                delay_s <= 0.0,
                "the nodes were ready {delay_s:.1} s after the start time; choose a later one"
            );
            Ok(*clock)
        }
    }
}
