//! Converts between `directory.json` and the log's directory.

use std::sync::Arc;

use flooddrop_config::{DirectoryHost, DirectorySite, FleetDirectory};
use flooddrop_log::{Directory, Host, KeyState, Roster, Site};

/// Asks an agent for its encoded [`Directory`], on a connection of the Revocations service.
pub const DIRECTORY_QUERY: &[u8] = b"directory";

/// Returns `inventory` as a leader merges it into the log.
pub fn build_log_directory(inventory: &FleetDirectory, keys: KeyState) -> Directory {
    let sites = inventory.sites.iter().map(|site| {
        let hosts = site.hosts.iter().map(|host| Host {
            name: &host.name,
            role: host.role,
            server: host.server,
            address: host.address,
        });
        let mut entry = Site::new(site.id, &site.name, hosts);
        entry.labels = (site.labels.iter().map(|label| label.as_str().into())).collect();
        Arc::new(entry)
    });
    Directory {
        inventory_version: inventory.version,
        is_local: inventory.is_local,
        has_enrolled_hosts: false,
        sites: sites.collect(),
        removed_hosts: inventory.removed_hosts.clone().into(),
        keys,
    }
}

/// Decodes every host of `roster`. A revoked one counts as removed.
pub fn build_fleet_directory(roster: &Roster) -> FleetDirectory {
    let (source, mut directory) = (&roster.directory, FleetDirectory::default());
    (directory.version, directory.is_local) = (source.inventory_version, source.is_local);
    directory.removed_hosts.clone_from(&source.removed_hosts);
    for site in &source.sites {
        let mut hosts = Vec::new();
        for host in site.iter_hosts() {
            let (name, server) = (host.name.to_owned(), host.server);
            if roster.revoked_servers.contains(&server) {
                directory.removed_hosts.insert(name, server);
            } else {
                hosts.push(DirectoryHost {
                    name,
                    role: host.role,
                    server,
                    address: host.address,
                });
            }
        }
        directory.sites.push(DirectorySite {
            id: site.id,
            name: site.name.to_string(),
            labels: site.labels.iter().map(ToString::to_string).collect(),
            hosts,
        });
    }
    directory
}
