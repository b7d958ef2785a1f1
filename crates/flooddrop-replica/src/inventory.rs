//! What the log takes from the replica's configuration and from the fleet's directory.

use std::sync::Arc;

use flooddrop_config::{ControlAllowlist, FleetDirectory, ReplicaConfig};
use flooddrop_core::{Action, Match, Role, ServerId};
use flooddrop_log::{Genesis, RuleSpec, SiteSizes};

/// Returns the content of a new log.
pub(crate) fn build_genesis(config: &ReplicaConfig) -> Genesis {
    let rules = config.initial_allowlist.iter().map(|matcher| RuleSpec {
        confirm_broad: true,
        ..RuleSpec::new(Action::Allow, matcher.clone())
    });
    Genesis {
        log_id: rand::random(),
        policy: Arc::new(config.initial_policy.clone()),
        rules: rules.collect(),
    }
}

/// What a leader commits from its `directory.json`, unless the log has that of a later version.
pub(crate) struct InventoryState {
    pub(crate) site_sizes: SiteSizes,
    pub(crate) agents: Vec<ServerId>,
    pub(crate) control_allowlist: Vec<Match>,
}

impl InventoryState {
    pub(crate) fn new(directory: &FleetDirectory) -> Self {
        let mut site_sizes = SiteSizes {
            generation: directory.version,
            ..SiteSizes::default()
        };
        for agent in directory.iter_endpoints(Role::Agent) {
            *site_sizes
                .server_counts
                .entry(agent.identity.site)
                .or_default() += 1;
        }
        let control_allowlist = if directory.is_local {
            Vec::new()
        } else {
            ControlAllowlist::new(directory).entries
        };
        let agents = directory.iter_endpoints(Role::Agent);
        Self {
            site_sizes,
            agents: agents.map(|agent| agent.identity.server).collect(),
            control_allowlist,
        }
    }
}
