//! Describes the changes to an inventory that need an operator's attention.

use std::collections::HashMap;

use flooddrop_core::Role;

use crate::FleetDirectory;

/// Returns one sentence for each renamed site, and for each moved or removed host.
pub(super) fn describe_changes(previous: &FleetDirectory, current: &FleetDirectory) -> Vec<String> {
    let mut warnings = Vec::new();
    let site_names: HashMap<_, _> = current
        .sites
        .iter()
        .map(|site| (site.id, &site.name))
        .collect();
    for site in &previous.sites {
        if let Some(name) = site_names.get(&site.id).filter(|name| ***name != site.name) {
            warnings.push(format!(
                "site {} is now named {name}, and keeps its number (`id = {}`) and its policy overrides",
                site.name, site.id.0
            ));
        }
    }
    let hosts = current.iter_hosts();
    let sites_by_server: HashMap<_, _> = hosts.map(|(site, host)| (host.server, site)).collect();
    for (previous_site, host) in previous.iter_hosts() {
        let name = &host.name;
        warnings.push(match (sites_by_server.get(&host.server), host.role) {
            (Some(site), _) if site.id == previous_site.id => continue,
            (Some(site), _) => format!(
                "{name} has moved from site {} to {}, and takes that site's policy, including its mode",
                previous_site.name, site.name
            ),
            (None, Role::Agent) => format!(
                "{name} is not in the inventory. If it was deployed, run `flooddrop host revoke {name}`. Then delete hosts/{name}"
            ),
            (None, Role::Replica) => format!(
                "{name} is not in the inventory. Install the other replicas again. Do not start this one, and delete hosts/{name}"
            ),
        });
    }
    warnings
}
