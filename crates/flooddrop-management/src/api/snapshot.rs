//! The part of the node's state against which requests are checked. It is cached briefly, so that
//! thousands of requests a second do not each wait for the control thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use flooddrop_config::FleetDirectory;
use flooddrop_core::source_set::SourceSets;
use flooddrop_core::{Match, PacketHeader, Policy, Revision};
use flooddrop_detect::{Attack, AttackStatus};
use flooddrop_log::TokenTable;
use flooddrop_runtime::AgentContext;
use tokio::sync::Mutex;

use super::breadth::{
    BaselineSample, ControlEndpoints, check_deferred_counts, check_protected_prefixes,
};
use super::error::ApiResult;
use crate::fleet::FleetClient;

const MAX_AGE: Duration = Duration::from_millis(100);
const BASELINE_SAMPLE_COUNT: usize = 256;

pub(super) struct NodeSnapshot {
    taken_at: Instant,
    pub(super) policy: Arc<Policy>,
    /// 0 until this server has received the log's state.
    pub(super) policy_revision: Revision,
    pub(super) log_time_ms: u64,
    pub(super) tokens: Arc<TokenTable>,
    /// The median sampling rate of this server's samples, if it has any.
    pub(super) sample_rate: Option<u32>,
    pub(super) sets: SourceSets,
    baseline: BaselineSample,
    directory: Arc<FleetDirectory>,
    control_endpoints: Arc<ControlEndpoints>,
    api_port: u16,
}

impl NodeSnapshot {
    /// Returns why `matches`, taken together, need `confirm_broad`.
    pub(super) fn find_breadth(&self, matches: &[&Match]) -> Option<String> {
        (self.find_breadth_with_sets(matches, &self.sets))
            .or_else(|| check_deferred_counts(matches))
    }

    /// Like [`Self::find_breadth`], if the sets that `matches` refer to were `sets`.
    pub(super) fn find_breadth_with_sets(
        &self,
        matches: &[&Match],
        sets: &SourceSets,
    ) -> Option<String> {
        check_protected_prefixes(matches, sets, &self.policy.protected_prefixes)
            .or_else(|| {
                self.control_endpoints
                    .check_matches(matches, sets, self.api_port)
            })
            .or_else(|| self.baseline.check_matches(matches, sets))
    }
}

#[derive(Default)]
pub(super) struct SnapshotCache(Mutex<Option<Arc<NodeSnapshot>>>);

impl SnapshotCache {
    /// Makes the next snapshot reflect a change that this agent has just saved.
    pub(super) async fn invalidate_snapshot(&self) {
        *self.0.lock().await = None;
    }

    pub(super) async fn get_snapshot(
        &self,
        context: &AgentContext,
        fleet: &FleetClient,
    ) -> ApiResult<Arc<NodeSnapshot>> {
        let mut cached = self.0.lock().await;
        if let Some(snapshot) = cached
            .as_ref()
            .filter(|snapshot| snapshot.taken_at.elapsed() < MAX_AGE)
        {
            return Ok(Arc::clone(snapshot));
        }
        let inspection = context.control.call_node(|node, now| {
            let samples = node.sample_baseline(now, BASELINE_SAMPLE_COUNT);
            let state = node.log_state();
            (
                Arc::clone(state.policy()),
                (state.policy_revision(), state.time_ms()),
                (Arc::clone(state.tokens()), state.list_source_sets()),
                samples,
                node.list_attacks(),
            )
        });
        let (policy, (policy_revision, log_time_ms), (tokens, sets), mut samples, reports) =
            inspection.await?;
        // An unreadable directory must not keep an operator from stopping a flood.
        let directory = fleet.get_directory().await.unwrap_or_default();
        let control_endpoints = match cached.take() {
            Some(previous) if Arc::ptr_eq(&previous.directory, &directory) => {
                Arc::clone(&previous.control_endpoints)
            }
            _ => Arc::new(ControlEndpoints::new(&directory)),
        };
        samples.sort_unstable_by_key(|sample| sample.weight);
        let headers = samples.iter().map(|sample| sample.header);
        let normal_headers = headers.filter(|header| {
            !reports
                .iter()
                .any(|report| is_attack_traffic(&report.attack, header))
        });
        Ok(Arc::clone(cached.insert(Arc::new(NodeSnapshot {
            taken_at: Instant::now(),
            policy,
            policy_revision,
            log_time_ms,
            tokens,
            sets,
            sample_rate: samples.get(samples.len() / 2).map(|sample| sample.weight),
            baseline: BaselineSample::new(normal_headers.collect()),
            directory,
            control_endpoints,
            api_port: context.config.node.api_address.port(),
        }))))
    }
}

/// Returns whether `header` matches a rule of `attack`, or goes to a victim that had no traffic before
/// it. The baseline learns such packets if they pass. A held rule matches legitimate traffic.
fn is_attack_traffic(attack: &Attack, header: &PacketHeader) -> bool {
    attack.status != AttackStatus::RuleHeld
        && attack.victim.contains(header.family(), header.dst_addr)
        && (attack.evidence.baseline_pps == 0
            || attack.matches.iter().any(|matcher| matcher.matches(header)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attack_traffic_excludes_the_normal_traffic_of_the_victim() {
        let matches = [
            "dst_addr=192.0.2.1 protocol=udp",
            "dst_addr=192.0.2.1 protocol=tcp",
            "dst_addr=192.0.2.2 protocol=udp",
        ]
        .map(|terms| terms.parse::<Match>().unwrap());
        let headers = matches
            .each_ref()
            .map(|matcher| PacketHeader::try_from(matcher).unwrap());
        for (status, baseline_pps, expected) in [
            (AttackStatus::Observed, 1000, [true, false, false]),
            (AttackStatus::Unmitigated, 0, [true, true, false]),
            (AttackStatus::RuleHeld, 1000, [false; 3]),
        ] {
            let mut attack = Attack::new(1, "192.0.2.1".parse().unwrap(), status);
            attack.evidence.baseline_pps = baseline_pps;
            attack.matches.push(matches[0].clone());
            assert_eq!(
                headers.map(|header| is_attack_traffic(&attack, &header)),
                expected
            );
        }
    }
}
