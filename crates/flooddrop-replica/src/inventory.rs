//! What the log takes from the replica's configuration and from the fleet's directory.

use std::sync::Arc;

use flooddrop_config::{ControlAllowlist, DirectorySite, FleetDirectory, ReplicaConfig};
use flooddrop_core::{Action, Match, Role, ServerId};
use flooddrop_enrollment::build_log_directory;
use flooddrop_log::{
    Directory, DirectoryOperation, Genesis, Host, KeyState, LogServer, RuleSpec, SiteSizes,
};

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

pub(crate) fn build_control_allowlist(directory: &FleetDirectory) -> Vec<Match> {
    if directory.is_local {
        return Vec::new();
    }
    let has_enrolled_host =
        |site: &DirectorySite| (site.hosts.iter()).any(|it| Host::has_enrolled_number(it.server));
    ControlAllowlist::with_changing_sites(directory, has_enrolled_host).entries
}

/// What a leader commits from its `directory.json`, unless the log has that of a later version.
pub(crate) struct InventoryState {
    pub(crate) directory: Arc<Directory>,
    control_allowlist: Vec<Match>,
    /// This and `agents` are for a log below feature level 4.
    site_sizes: SiteSizes,
    agents: Vec<ServerId>,
}

impl InventoryState {
    pub(crate) fn new(directory: &FleetDirectory, keys: KeyState) -> Self {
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
        let agents = directory.iter_endpoints(Role::Agent);
        Self {
            site_sizes,
            agents: agents.map(|agent| agent.identity.server).collect(),
            control_allowlist: build_control_allowlist(directory),
            directory: build_log_directory(directory, keys).into(),
        }
    }

    pub(crate) fn apply_to_server(&self, server: &mut LogServer) {
        server.set_inventory(Arc::clone(&self.directory));
        server.set_control_allowlist(self.control_allowlist.clone());
        server.set_site_sizes(self.site_sizes.clone());
        server.set_agents(self.agents.clone());
    }

    pub(crate) fn build_merge(self) -> DirectoryOperation {
        DirectoryOperation::MergeInventory {
            inventory: self.directory,
            control_allowlist: self.control_allowlist,
        }
    }
}
