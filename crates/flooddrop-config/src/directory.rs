//! The list of a fleet's sites and hosts. Only status queries read it.

use std::net::SocketAddr;
use std::path::Path;

use flooddrop_core::{Endpoint, PeerIdentity, Role, ServerId, SiteId};
use serde::{Deserialize, Serialize};

use crate::file::check_format_version;
use crate::{ConfigError, read_json_file};

/// The content of `directory.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FleetDirectory {
    pub(crate) format_version: u32,
    /// Every site.
    pub sites: Vec<DirectorySite>,
}

/// One site of the directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectorySite {
    /// The site's number.
    pub id: SiteId,
    /// The site's name in the inventory.
    pub name: String,
    /// The site's agents and replicas.
    pub hosts: Vec<DirectoryHost>,
}

/// One node of the directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryHost {
    /// The node's name in the inventory.
    pub name: String,
    /// The node's role.
    pub role: Role,
    /// The node's number.
    pub server: ServerId,
    /// The node's peer address.
    pub address: SocketAddr,
}

impl FleetDirectory {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let directory: Self = read_json_file(path)?;
        check_format_version(path, directory.format_version)?;
        Ok(directory)
    }

    /// Returns the host with the number `server`, and its site.
    pub fn find_host(&self, server: ServerId) -> Option<(&DirectorySite, &DirectoryHost)> {
        self.sites
            .iter()
            .find_map(|site| Some((site, site.hosts.iter().find(|host| host.server == server)?)))
    }
}

impl DirectorySite {
    /// Returns the endpoint of `host`, which is at this site.
    pub fn get_endpoint(&self, host: &DirectoryHost) -> Endpoint {
        Endpoint {
            identity: PeerIdentity {
                role: host.role,
                site: self.id,
                server: host.server,
            },
            address: host.address,
        }
    }

    /// Returns the endpoints of the site's nodes that have `role`.
    pub fn iter_endpoints(&self, role: Role) -> impl Iterator<Item = Endpoint> {
        self.hosts
            .iter()
            .filter(move |host| host.role == role)
            .map(|host| self.get_endpoint(host))
    }
}
