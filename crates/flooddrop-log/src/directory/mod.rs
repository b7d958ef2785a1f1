//! The fleet's sites and hosts, which every server holds from feature level 4 on.
//!
//! A site's hosts stay encoded, at about 25 bytes each, and a change rewrites only that site.
//! `journal/enrollment.md` has the alternatives.

mod change;
mod host_keys;
mod invitation;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{Role, ServerId, SiteId};
use serde::{Deserialize, Serialize};

pub use self::change::{DirectoryChange, DirectoryOperation, KeyReport};
pub use self::host_keys::HostKeys;
pub use self::invitation::{Application, Invitation, SignedApplication};
use crate::format::{append_value, decode, decode_prefix, encode};
use crate::{FormatError, LogState};

/// The numbers of enrolled hosts. Those of the inventory's hosts are lower or higher.
pub(crate) const ENROLLED_SERVERS: Range<u32> = 1 << 30..1 << 31;
/// Two for a rotation, and two more in case `authority.json` was restored from before they existed.
const MAX_ISSUER_CERTIFICATES: usize = 4;

/// One agent or replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host<'a> {
    /// The host's name.
    pub name: &'a str,
    /// The host's role.
    pub role: Role,
    /// The host's number.
    pub server: ServerId,
    /// The host's peer address.
    pub address: SocketAddr,
}

impl Host<'_> {
    /// Returns whether the host `server` has joined with an invitation, and so is in no inventory.
    pub fn has_enrolled_number(server: ServerId) -> bool {
        ENROLLED_SERVERS.contains(&server.0)
    }

    /// See [`Self::has_enrolled_number`].
    pub fn is_enrolled(&self) -> bool {
        Self::has_enrolled_number(self.server)
    }
}

/// One site with its hosts, the revoked ones included.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Site {
    /// The site's number.
    pub id: SiteId,
    /// The site's name.
    pub name: Arc<str>,
    /// The labels that the inventory gives the site.
    pub labels: Vec<Arc<str>>,
    /// False if an enrollment has created the site, or the inventory no longer lists it.
    is_in_inventory: bool,
    /// A sequence of encoded [`Host`]s.
    hosts: Bytes,
}

impl Site {
    /// Creates a site of the inventory.
    pub fn new<'a>(id: SiteId, name: &str, hosts: impl IntoIterator<Item = Host<'a>>) -> Self {
        Self {
            id,
            name: name.into(),
            labels: Vec::new(),
            is_in_inventory: true,
            hosts: encode_hosts(hosts),
        }
    }

    /// Returns the hosts: those of the inventory, and then the others in the order of enrollment.
    pub fn iter_hosts(&self) -> impl Iterator<Item = Host<'_>> + Clone {
        let mut remainder = &self.hosts[..];
        std::iter::from_fn(move || {
            let host;
            (host, remainder) =
                (!remainder.is_empty()).then(|| decode_prefix(remainder).ok())??;
            Some(host)
        })
    }

    pub(crate) const fn is_in_inventory(&self) -> bool {
        self.is_in_inventory
    }

    fn with_hosts<'a>(&self, hosts: impl IntoIterator<Item = Host<'a>>) -> Self {
        Self {
            hosts: encode_hosts(hosts),
            ..self.clone()
        }
    }
}

fn encode_hosts<'a>(hosts: impl IntoIterator<Item = Host<'a>>) -> Bytes {
    let mut bytes = Vec::new();
    for host in hosts {
        append_value(&mut bytes, &host);
    }
    bytes.into_boxed_slice().into()
}

/// The public state of the fleet's keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyState {
    /// The number of rotation steps that the replicas have taken. An agent with fewer renews its keys.
    pub step: u32,
    /// The intermediate certificates in DER, oldest first. A signed datagram has no room for one.
    pub issuer_certificates: Vec<Bytes>,
}

impl KeyState {
    /// Each rotation introduces, activates and retires.
    const STEPS_PER_ROTATION: u32 = 3;

    /// Returns whether nodes accept two generations of keys.
    pub const fn is_rotating(&self) -> bool {
        !self.step.is_multiple_of(Self::STEPS_PER_ROTATION)
    }

    /// Returns the state that has the later step, and the certificates of both.
    pub(crate) fn merge(&self, other: &Self) -> Self {
        let mut certificates = self.issuer_certificates.clone();
        if other.step >= self.step {
            let added = other.issuer_certificates.iter();
            certificates
                .extend((added.filter(|it| !self.issuer_certificates.contains(it))).cloned());
            certificates.drain(..certificates.len().saturating_sub(MAX_ISSUER_CERTIFICATES));
        }
        Self {
            step: self.step.max(other.step),
            issuer_certificates: certificates,
        }
    }
}

/// The fleet's sites and hosts. A replica also describes its inventory with one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Directory {
    /// The version of the last inventory that was merged.
    pub inventory_version: u64,
    /// Whether all nodes are on one machine, and so need no control allowlist.
    pub is_local: bool,
    /// Whether any host has ever been added with an invitation.
    pub has_enrolled_hosts: bool,
    /// The inventory's sites in its order, and then the others.
    pub sites: Vec<Arc<Site>>,
    /// The hosts that have left the inventory.
    pub removed_hosts: Arc<BTreeMap<String, ServerId>>,
    /// The public state of the keys.
    pub keys: KeyState,
}

impl Directory {
    /// Returns the site with the number `id`.
    pub fn get_site(&self, id: SiteId) -> Option<&Arc<Site>> {
        self.sites.iter().find(|site| site.id == id)
    }

    /// Returns the site `name`, in any letter case.
    pub fn find_site(&self, name: &str) -> Option<&Arc<Site>> {
        (self.sites.iter()).find(|site| site.name.eq_ignore_ascii_case(name))
    }

    /// Returns every host with its site.
    pub fn iter_hosts(&self) -> impl Iterator<Item = (&Site, Host<'_>)> {
        let sites = self.sites.iter();
        sites.flat_map(|site| site.iter_hosts().map(move |host| (&**site, host)))
    }

    /// Returns the host `server` of `site`.
    pub fn get_host(&self, site: SiteId, server: ServerId) -> Option<Host<'_>> {
        (self.get_site(site)?.iter_hosts()).find(|host| host.server == server)
    }

    /// Encodes the directory with a format version.
    pub fn encode(&self) -> Bytes {
        encode(self)
    }

    /// Decodes the result of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        decode(bytes)
    }
}

/// The directory and the revoked servers at one revision. It is cheap to copy.
#[derive(Clone, Debug)]
pub struct Roster {
    /// Every host.
    pub directory: Arc<Directory>,
    /// The hosts that no longer count.
    pub revoked_servers: BTreeSet<ServerId>,
}

impl Roster {
    /// Returns whether the hosts are exactly those of the inventory with `version`.
    pub fn is_inventory(&self, version: u64) -> bool {
        (
            self.directory.inventory_version,
            self.directory.has_enrolled_hosts,
        ) == (version, false)
            && self.revoked_servers.is_empty()
    }

    /// Returns whether `state` has this directory and these revoked servers. It may return false
    /// after a snapshot has replaced the state.
    pub fn is_current(&self, state: &LogState) -> bool {
        state
            .directory()
            .is_some_and(|other| Arc::ptr_eq(other, &self.directory))
            && self.revoked_servers == *state.revoked_servers()
    }
}

impl LogState {
    /// Returns a copy of the directory and the revoked servers.
    pub fn copy_roster(&self) -> Option<Roster> {
        Some(Roster {
            directory: Arc::clone(self.directory()?),
            revoked_servers: self.revoked_servers().clone(),
        })
    }

    /// Returns the agents of `site` that are not revoked, if the directory has that site.
    pub fn iter_site_members(&self, site: SiteId) -> Option<impl Iterator<Item = Host<'_>>> {
        let hosts = self.directory()?.get_site(site)?.iter_hosts();
        Some(hosts.filter(|host| {
            host.role == Role::Agent && !self.revoked_servers().contains(&host.server)
        }))
    }

    /// Returns the number of agents at `site`, if the log has it.
    pub fn get_site_size(&self, site: SiteId) -> Option<usize> {
        if self.directory().is_some() {
            return Some(self.iter_site_members(site)?.count()).filter(|count| *count > 0);
        }
        Some(*self.site_sizes().server_counts.get(&site)? as usize)
    }
}
