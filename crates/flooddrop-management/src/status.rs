//! One server's status, and the alerts that follow from it.

use std::sync::Arc;

use flooddrop_core::{Mode, PeerIdentity, Revision, ServerId, SiteId};
use flooddrop_net::KeyGenerations;
use flooddrop_node::{EnforcementLevel, NodeStatus, SiteStatus};
use flooddrop_runtime::{
    AgentContext, AlertCode, ControlStopped, SourceKind, SourceStatus, list_alerts,
};
use serde::{Deserialize, Serialize};

use crate::events::EventBuffer;

/// A condition that an operator should know about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    /// A stable name for the condition.
    pub code: String,
    /// The condition and its consequence.
    pub message: String,
}

impl From<(AlertCode, String)> for Alert {
    fn from((code, message): (AlertCode, String)) -> Self {
        let code = code.name().to_owned();
        Self { code, message }
    }
}

/// The body of `GET /v1/status`.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// Whether the server enforces rules. It stays true while the server is cut off.
    pub ready: bool,
    /// The revision whose rules the filter enforces, or 0 while the global drop rules are held back.
    pub revision: Revision,
    /// Whether the server is level with a log that has a leader.
    pub log_connected: bool,
    /// The server's name.
    pub name: String,
    /// The server's number.
    pub server: ServerId,
    /// The site's number.
    pub site: SiteId,
    /// The site's name.
    pub site_name: String,
    /// The release.
    pub version: &'static str,
    /// Which of the fleet's keys the server has.
    #[serde(flatten)]
    pub keys: KeyGenerations,
    /// Which rules apply.
    pub enforcement: EnforcementLevel,
    /// The mode of destinations that have none of their own, after overrides. `None` until the
    /// server has a policy.
    pub mode: Option<Mode>,
    /// The replica or peer that the log's stream comes from.
    pub log_upstream: Option<PeerIdentity>,
    /// The time since the server was last known to be level with the log.
    pub log_age_ms: Option<u64>,
    /// The live rules, global and local, allowlist included.
    pub rule_count: usize,
    /// The local ones among them.
    pub local_rule_count: usize,
    /// The site's ongoing attacks.
    pub attack_count: usize,
    /// The overrides in force at this server.
    pub override_count: usize,
    /// The packets passed since the process started.
    pub packets_passed: u64,
    /// The packets dropped since the process started.
    pub packets_dropped: u64,
    /// The part of those that admission control has shed.
    pub packets_shed: u64,
    /// The site's servers that were heard recently, this one included.
    pub site_member_count: usize,
    /// The site as of its last round.
    pub site_status: SiteStatus,
    /// The data planes and sFlow exporters that supply samples.
    pub sample_sources: Vec<SourceStatus>,
    /// The names of the packet processors that run the filter.
    pub data_planes: Vec<String>,
    /// The sequence of the latest event.
    pub last_event_sequence: u64,
    /// What needs attention.
    pub alerts: Vec<Alert>,
}

impl Status {
    pub(crate) async fn collect(
        context: &Arc<AgentContext>,
        events: &EventBuffer,
    ) -> Result<Self, ControlStopped> {
        let shared = Arc::clone(context);
        let inspection = context.control.call_node(move |node, now| {
            (
                node.get_status(now),
                node.members().len(),
                node.list_attacks().len(),
                node.iter_overrides().count(),
                list_alerts(&shared, node, now),
            )
        });
        let (node, site_member_count, attack_count, override_count, alerts) = inspection.await?;
        let (config, totals, sample_sources) = (
            &context.config,
            context.data_plane.get_totals(),
            context.sources.list_sources(),
        );
        let data_planes = sample_sources
            .iter()
            .filter(|source| source.kind == SourceKind::DataPlane);
        let status = Self {
            ready: node.is_ready,
            revision: get_enforced_revision(&node),
            log_connected: node.log.is_connected,
            name: config.node.name.clone(),
            server: config.node.identity.server,
            site: config.node.identity.site,
            site_name: config.site_name.clone(),
            version: env!("CARGO_PKG_VERSION"),
            keys: context.network.key_generations().clone(),
            enforcement: node.enforcement,
            mode: (node.revision > Revision(0)).then_some(node.mode),
            log_upstream: node.log.upstream,
            log_age_ms: node.log.tick_age_ms,
            rule_count: node.global_rule_count + node.local_rule_count,
            local_rule_count: node.local_rule_count,
            attack_count,
            override_count,
            packets_passed: totals.passed.packets,
            packets_dropped: totals.dropped.packets,
            packets_shed: context.data_plane.get_shed_packet_count(),
            site_member_count,
            site_status: node.site,
            data_planes: data_planes.map(|source| source.name.clone()).collect(),
            sample_sources,
            last_event_sequence: events.get_last_sequence(),
            alerts: alerts.into_iter().map(Alert::from).collect(),
        };
        Ok(status)
    }
}

/// A client that waits for a revision expects its rules, so a held-back state counts as revision 0.
pub(crate) fn get_enforced_revision(status: &NodeStatus) -> Revision {
    if status.enforcement == EnforcementLevel::Full {
        status.revision
    } else {
        Revision(0)
    }
}
