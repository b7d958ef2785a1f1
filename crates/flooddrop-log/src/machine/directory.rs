//! Enrollment, and the other operations on the directory.

use std::collections::BTreeMap;
use std::sync::Arc;

use flooddrop_core::{
    Author, Digest, Match, NameFormat, PeerIdentity, Role, RuleId, ServerId, SiteId,
    convert_to_millis,
};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use super::feeds::build_control_specs;
use crate::directory::{ENROLLED_SERVERS, HostKeys};
use crate::{
    CONTROL_FEED, Change, Directory, DirectoryChange, DirectoryOperation, Host, Invitation,
    Refusal, RefusalKind, Reply, Setting, SignedApplication, TokenAccess,
};

/// The most invitations, the used ones included until they expire or their entry is needed.
const MAX_INVITATIONS: usize = 65_536;
/// The site protocol's limit, `flooddrop_site::MAX_SITE_SERVERS`.
const MAX_SITE_MEMBERS: usize = 1024;
/// With more, an enrollment ends the oldest one's entry, so that autoscaling fills no directory.
const MAX_REVOKED_HOSTS_PER_SITE: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct InvitationEntry {
    invitation: Invitation,
    expires_at_unix_ms: u64,
    author: Author,
    /// The digest of the application that has used the invitation, and the number that it got.
    enrollment: Option<(Digest, ServerId)>,
}

/// What only replicas hold, so that it costs the agents nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct EnrollmentState {
    invitations: Arc<BTreeMap<Digest, Arc<InvitationEntry>>>,
    host_keys: HostKeys,
    /// When the unfinished key rotation began.
    rotation_start_unix_ms: Option<u64>,
}

impl EnrollmentState {
    /// The state that an epoch starts from may not know that an invitation was used.
    pub(super) fn start_epoch(&mut self) {
        self.invitations = Arc::default();
        self.host_keys.mark_outdated();
    }

    fn retain_invitations(&mut self, is_kept: impl Fn(&InvitationEntry) -> bool) {
        Arc::make_mut(&mut self.invitations).retain(|_, entry| is_kept(entry));
    }
}

/// Checks the name of a site or a host. `kind` says which.
fn check_name(kind: &str, name: &str) -> Result<(), Refusal> {
    if NameFormat::HOST.matches(name) {
        return Ok(());
    }
    Err(RefusalKind::Invalid.with_message(format!(
        "the {kind} name {:?} must be 1 to {} letters, digits, '.', '_' and '-', and start with a letter or digit",
        &name[..name.floor_char_boundary(64)],
        NameFormat::HOST.max_bytes
    )))
}

impl StateMachine {
    pub(super) fn run_directory_operation(
        &mut self,
        operation: &DirectoryOperation,
        author: &Author,
    ) -> Reply {
        match operation {
            DirectoryOperation::MergeInventory {
                inventory,
                control_allowlist,
            } => {
                if let Some(change) = self.plan_merge(inventory)? {
                    let current = self.state.directory();
                    // An earlier log may have renewed the keys of the inventory's hosts.
                    if current.is_none() && inventory.keys.step > 0 {
                        self.enrollment.host_keys.mark_outdated();
                    }
                    if current.is_none_or(|it| !it.has_enrolled_hosts) {
                        let specs = build_control_specs(control_allowlist);
                        self.replace_feed(&CONTROL_FEED.into(), &specs, author)?;
                    }
                    self.commit_directory_change(change, author);
                }
            }
            DirectoryOperation::UpdateControlFeed { added, removed } => {
                self.update_control_feed(added, removed, author);
            }
            DirectoryOperation::Invite(invitation) => self.add_invitation(invitation, author)?,
            DirectoryOperation::Enroll(application) => self.enroll_host(application)?,
            DirectoryOperation::RestoreHost {
                identity,
                site_name,
                name,
                address,
            } => {
                let host = Host {
                    name,
                    role: identity.role,
                    server: identity.server,
                    address: *address,
                };
                self.restore_host(identity.site, site_name, host, author)?;
            }
            DirectoryOperation::RevokeSite(site) => self.revoke_site(*site, author)?,
            DirectoryOperation::MergeKeys(keys) => {
                let current = &self.get_directory()?.keys;
                let merged = current.merge(keys);
                if merged != *current {
                    self.commit_directory_change(DirectoryChange::Keys(merged), author);
                }
            }
            DirectoryOperation::RecordKeys(report) => {
                self.check_member(report.identity)?;
                self.enrollment.host_keys.record_report(report)?;
            }
        }
        Ok(self.build_outcome(None))
    }

    fn get_directory(&self) -> Result<&Arc<Directory>, Refusal> {
        self.state.directory().ok_or_else(|| {
            RefusalKind::PreconditionFailed.with_message(
                "the log has no directory yet; install the current files on the replicas",
            )
        })
    }

    fn is_revoked(&self, server: ServerId) -> bool {
        self.state.revoked_servers().contains(&server)
    }

    fn commit_directory_change(&mut self, change: DirectoryChange, author: &Author) {
        let previous_step = self.get_key_step();
        self.commit_attributed_change(Change::Setting(Setting::Directory(change.into())), author);
        // A rotation replaces the token that created an invitation, and the authority that it names.
        if self.get_key_step() != previous_step {
            let is_rotating = (self.state.directory()).is_some_and(|it| it.keys.is_rotating());
            let (unix_ms, state) = (self.get_unix_ms(), &mut self.enrollment);
            state.invitations = Arc::default();
            state.rotation_start_unix_ms =
                is_rotating.then(|| state.rotation_start_unix_ms.unwrap_or(unix_ms));
        }
    }

    fn get_key_step(&self) -> Option<u32> {
        self.state.directory().map(|directory| directory.keys.step)
    }

    /// Returns the change that merges `inventory`, unless the log has that version or a later one.
    pub(crate) fn plan_merge(
        &self,
        inventory: &Directory,
    ) -> Result<Option<DirectoryChange>, Refusal> {
        let (version, revoked) = (inventory.inventory_version, self.state.revoked_servers());
        match self.state.directory() {
            None if version >= self.state.site_sizes().generation => Directory::default()
                .plan_merge(inventory, revoked)
                .map(Some),
            Some(current) if version > current.inventory_version => {
                current.plan_merge(inventory, revoked).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Adds first, so that no revision lacks an entry whose range has only grown.
    fn update_control_feed(&mut self, added: &[Match], removed: &[RuleId], author: &Author) {
        let mut specs = build_control_specs(added);
        specs.retain(|spec| {
            spec.validate().is_ok() && !self.may_have_feed_entry(CONTROL_FEED, spec)
        });
        self.insert_listed_rules(&specs, &specs, Some(&CONTROL_FEED.into()), author);
        for id in removed {
            if (self.feeds.get(CONTROL_FEED)).is_some_and(|ids| ids.contains(id)) {
                self.commit_end(*id, Some(author));
            }
        }
    }

    pub(crate) fn list_control_rule_ids(&self) -> Vec<RuleId> {
        let ids = self.feeds.get(CONTROL_FEED).into_iter().flatten();
        ids.copied().collect()
    }

    /// Refuses a site that has another's name or number, since two new ones can be invited at once.
    fn check_site(&self, id: SiteId, name: &str) -> Result<(), Refusal> {
        let directory = self.get_directory()?;
        check_name("site", name)?;
        match directory.find_site(name).or(directory.get_site(id)) {
            Some(site) if site.id != id || !site.name.eq_ignore_ascii_case(name) => {
                Err(RefusalKind::PreconditionFailed.with_message(format!(
                    "site {name} was invited under the number {id}, but the directory has site {} under the number {}; create another invitation",
                    site.name, site.id
                )))
            }
            _ => Ok(()),
        }
    }

    /// An invitation obtains the new keys. The shared token that a rotation replaces must not, and
    /// neither must a named token that it has created meanwhile.
    fn check_inviting_token(&self, author: &Author) -> Result<(), Refusal> {
        let token = (author.token.as_ref()).and_then(|name| self.state.tokens().get(name));
        match self.enrollment.rotation_start_unix_ms {
            Some(start_ms) if token.is_none_or(|it| it.created_at_unix_ms >= start_ms) => {
                Err(RefusalKind::PreconditionFailed.with_message(
                    "during a key rotation, only a named token from before its first step can invite a host; use one, or take the step `retire` first",
                ))
            }
            _ => Ok(()),
        }
    }

    fn add_invitation(&mut self, invitation: &Invitation, author: &Author) -> Result<(), Refusal> {
        self.check_inviting_token(author)?;
        self.check_site(invitation.site, &invitation.site_name)?;
        if invitation.ttl.is_zero() || invitation.ttl > Invitation::MAX_TTL {
            return Err(RefusalKind::Invalid.with_message(format!(
                "ttl_s is {}, but must be above 0 and at most {}",
                invitation.ttl.as_secs_f64(),
                Invitation::MAX_TTL.as_secs()
            )));
        }
        let (unix_ms, state) = (self.get_unix_ms(), &mut self.enrollment);
        // Sweeping at each power of two keeps an invitation's cost constant on average.
        if state.invitations.len().is_power_of_two() {
            let is_full = state.invitations.len() >= MAX_INVITATIONS;
            state.retain_invitations(|entry| {
                entry.expires_at_unix_ms > unix_ms && !(is_full && entry.enrollment.is_some())
            });
        }
        if state.invitations.len() >= MAX_INVITATIONS {
            return Err(RefusalKind::Invalid.with_message(format!(
                "the log has the limit of {MAX_INVITATIONS} unused invitations; let some expire"
            )));
        }
        let entry = InvitationEntry {
            invitation: invitation.clone(),
            expires_at_unix_ms: unix_ms.saturating_add(convert_to_millis(invitation.ttl)),
            author: author.clone(),
            enrollment: None,
        };
        // A repetition must not make a used invitation valid again.
        let invitations = Arc::make_mut(&mut state.invitations);
        (invitations.entry(invitation.verifier.secret_hash)).or_insert_with(|| entry.into());
        Ok(())
    }

    /// Returns the invitation of `signed`, if that is valid, and unused or used by this application.
    fn find_invitation(&self, signed: &SignedApplication) -> Result<&InvitationEntry, Refusal> {
        let refuse = |message: &str| RefusalKind::Unauthorized.with_message(message);
        let entry = self.enrollment.invitations.get(&signed.secret_hash);
        let entry = entry.ok_or_else(|| {
            refuse("the invitation is unknown: it has expired, or since then its site was revoked, the keys were rotated or the log was recovered")
        })?;
        signed.check_signature(&entry.invitation.verifier)?;
        let is_author_valid = |name: &Arc<str>| {
            let token = self.state.tokens().get(name);
            token.is_some_and(|it| {
                it.check_access(TokenAccess::Operator, self.get_unix_ms())
                    .is_ok()
            })
        };
        match entry.enrollment {
            Some((digest, server))
                if digest != signed.application.compute_digest() || self.is_revoked(server) =>
            {
                Err(refuse("the invitation was already used"))
            }
            _ if entry.expires_at_unix_ms <= self.get_unix_ms() => {
                Err(refuse("the invitation has expired"))
            }
            _ if !entry.author.token.as_ref().is_none_or(is_author_valid) => Err(refuse(
                "the token that created the invitation was revoked or has expired",
            )),
            _ => Ok(entry),
        }
    }

    /// Returns the identity that `signed` has enrolled, if it has.
    pub(crate) fn find_enrollment(
        &self,
        signed: &SignedApplication,
    ) -> Result<Option<PeerIdentity>, Refusal> {
        let entry = self.find_invitation(signed)?;
        Ok(entry.enrollment.map(|(_, server)| PeerIdentity {
            role: Role::Agent,
            site: entry.invitation.site,
            server,
        }))
    }

    fn enroll_host(&mut self, signed: &SignedApplication) -> Result<(), Refusal> {
        let mut entry = self.find_invitation(signed)?.clone();
        if entry.enrollment.is_some() {
            return Ok(());
        }
        let (site, directory) = (entry.invitation.site, self.get_directory()?);
        // A site that the inventory has renamed since keeps its invitations.
        let site_name = match directory.get_site(site).filter(|it| it.is_in_inventory()) {
            Some(listed) => Arc::clone(&listed.name),
            None => Arc::clone(&entry.invitation.site_name),
        };
        self.check_site(site, &site_name)?;
        let digest = signed.application.compute_digest();
        let host = Host {
            name: &signed.application.build_name(&site_name),
            role: Role::Agent,
            server: self.allocate_server(directory, &digest),
            address: signed.application.address,
        };
        self.add_host(site, &site_name, host, &entry.author)?;
        let key_hash = blake3::hash(&signed.application.public_key).into();
        self.enrollment.host_keys.add_host(host.server, key_hash);
        entry.enrollment = Some((digest, host.server));
        Arc::make_mut(&mut self.enrollment.invitations).insert(signed.secret_hash, entry.into());
        Ok(())
    }

    /// A counter would go back with a restore, and repeat a number that is in use. The position in
    /// the log keeps an applicant from choosing the number of a host that a restore has lost.
    fn allocate_server(&self, directory: &Directory, digest: &Digest) -> ServerId {
        let mut hash = *digest;
        loop {
            hash = blake3::keyed_hash(
                self.state.running_hash(),
                &[&hash[..], &self.state.time_ms().to_le_bytes()].concat(),
            )
            .into();
            let offset = u32::from_le_bytes(hash.as_chunks().0[0]);
            let range = ENROLLED_SERVERS;
            let server = ServerId(range.start + offset % (range.end - range.start));
            let mut hosts = directory.iter_hosts();
            if !self.is_revoked(server) && hosts.all(|(_, host)| host.server != server) {
                return server;
            }
        }
    }

    fn add_host(
        &mut self,
        site: SiteId,
        site_name: &str,
        host: Host,
        author: &Author,
    ) -> Result<(), Refusal> {
        self.check_host(site, host)?;
        let hosts = self.get_directory()?.get_site(site).into_iter();
        let revoked: Vec<_> = (hosts.flat_map(|site| site.iter_hosts()))
            .filter(|other| other.is_enrolled() && self.is_revoked(other.server))
            .collect();
        let namesake = (revoked.iter()).find(|other| other.name.eq_ignore_ascii_case(host.name));
        let oldest = (revoked.first()).filter(|_| revoked.len() >= MAX_REVOKED_HOSTS_PER_SITE);
        let replaced = namesake.or(oldest).map(|other| other.server);
        if let Some(server) = replaced {
            self.enrollment.host_keys.remove_host(server);
        }
        let change = DirectoryChange::build_enrollment(site, site_name, host, replaced);
        self.commit_directory_change(change, author);
        Ok(())
    }

    /// Refuses a host that could be mistaken for another, or that the fleet could not reach.
    fn check_host(&self, site: SiteId, host: Host) -> Result<(), Refusal> {
        let (directory, address, ip) = (self.get_directory()?, host.address, host.address.ip());
        let refuse = |message| Err(RefusalKind::Invalid.with_message(message));
        check_name("host", host.name)?;
        let mut replicas = self.state.replicas().iter();
        if ip.is_unspecified()
            || ip.is_multicast()
            || address.port() == 0
            || ip.is_loopback() && !replicas.all(|replica| replica.address.ip().is_loopback())
        {
            return refuse(format!("peers cannot reach the address {address}"));
        }
        if self.state.get_site_size(site).unwrap_or(0) >= MAX_SITE_MEMBERS {
            return refuse(format!(
                "site {site} has the limit of {MAX_SITE_MEMBERS} servers; revoke one first"
            ));
        }
        for (other_site, other) in directory.iter_hosts() {
            // The certificate would be valid for the API of the other site's host.
            let shares_ip = other.address.ip() == ip && other_site.id != site && !ip.is_loopback();
            let conflict = if other.server == host.server {
                continue;
            } else if other.name.eq_ignore_ascii_case(host.name) {
                format!("the name {}", host.name)
            } else if other.address == address || shares_ip {
                format!("the address {}", other.address)
            } else {
                continue;
            };
            if !self.is_revoked(other.server) {
                return refuse(format!(
                    "host {} of site {} has {conflict}; revoke it first, or choose another",
                    other.name, other_site.name
                ));
            }
        }
        Ok(())
    }

    /// Refuses to reinstate a host whose name or address another has taken, or whose entry has ended.
    pub(super) fn check_reinstatement(&self, server: ServerId) -> Result<(), Refusal> {
        let Some(directory) = self.state.directory() else {
            return Ok(());
        };
        match directory.iter_hosts().find(|(_, it)| it.server == server) {
            Some((site, host)) if host.is_enrolled() => self.check_host(site.id, host),
            _ => Ok(()),
        }
    }

    fn restore_host(
        &mut self,
        site: SiteId,
        site_name: &str,
        host: Host,
        author: &Author,
    ) -> Result<(), Refusal> {
        let directory = self.get_directory()?;
        if directory
            .iter_hosts()
            .any(|(_, it)| it.server == host.server)
        {
            return Ok(());
        } else if !host.is_enrolled() || host.role != Role::Agent || self.is_revoked(host.server) {
            return Err(RefusalKind::Unauthorized.with_message(format!(
                "server {} is revoked, or has not joined with an invitation",
                host.server
            )));
        } else if directory.get_site(site).is_none() {
            self.check_site(site, site_name)?;
        }
        self.add_host(site, site_name, host, author)
    }

    fn revoke_site(&mut self, site: SiteId, author: &Author) -> Result<(), Refusal> {
        let members = self.state.iter_site_members(site).ok_or_else(|| {
            RefusalKind::NotFound.with_message(format!("the log's directory has no site {site}"))
        })?;
        for server in members.map(|host| host.server).collect::<Vec<_>>() {
            self.commit_attributed_change(Change::Revocation(server, true), author);
        }
        (self.enrollment).retain_invitations(|entry| entry.invitation.site != site);
        Ok(())
    }

    fn check_member(&self, identity: PeerIdentity) -> Result<(), Refusal> {
        let (directory, server) = (self.get_directory()?, identity.server);
        let cause = match directory.get_host(identity.site, server) {
            _ if self.is_revoked(server) => "is revoked",
            Some(host) if host.role == Role::Agent => return Ok(()),
            _ => "is no agent in the directory",
        };
        Err(RefusalKind::Unauthorized.with_message(format!("server {server} {cause}")))
    }

    pub(crate) const fn host_keys(&self) -> &HostKeys {
        &self.enrollment.host_keys
    }
}
