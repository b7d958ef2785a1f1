//! The directory, invitations and enrollment.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{FeatureLevel, PeerIdentity, Role, ServerId, SiteId};
use flooddrop_log::{
    Application, Command, Directory, DirectoryOperation, Host, Invitation, KeyReport, Operation,
    RefusalKind, Reply, SignedApplication, Site, TokenVerifier,
};

use crate::fixture::*;

const AMS: SiteId = SiteId(0);
const FRA: SiteId = SiteId(5000);
const TTL: Duration = Duration::from_mins(10);

fn build_address(host_number: u8) -> SocketAddr {
    ([198, 18, 0, host_number], 7400).into()
}

/// A site's number, its name and its hosts, whose number is also that of their address.
type ListedSite<'a> = (SiteId, &'a str, &'a [(&'a str, u8)]);

fn build_merge(version: u64, sites: &[ListedSite]) -> DirectoryOperation {
    let sites = sites.iter().map(|(id, name, hosts)| {
        let hosts = hosts.iter().map(|&(name, number)| Host {
            name,
            role: Role::Agent,
            server: ServerId(number.into()),
            address: build_address(number),
        });
        Arc::new(Site::new(*id, name, hosts))
    });
    let inventory = Directory {
        inventory_version: version,
        sites: sites.collect(),
        ..Directory::default()
    };
    DirectoryOperation::MergeInventory {
        inventory: inventory.into(),
        control_allowlist: Vec::new(),
    }
}

fn build_application(token: &str, name: &str, host_number: u8) -> SignedApplication {
    let application = Application {
        name: Some(name.to_owned()),
        address: build_address(host_number),
        public_key: vec![host_number].into(),
    };
    application.sign(token)
}

impl TestLog {
    fn with_directory() -> Self {
        let mut log = Self::new(build_policy());
        (log.change_directory(build_merge(1, &[(AMS, "ams", &[("ams-1", 1)])]))).unwrap();
        log
    }

    fn change_directory(&mut self, operation: DirectoryOperation) -> Reply {
        self.execute_operation(&Operation::Directory(operation.into()))
    }

    fn invite_host(&mut self, token: &str, site: SiteId, site_name: &str) -> Reply {
        self.change_directory(DirectoryOperation::Invite(Invitation {
            verifier: TokenVerifier::from_secret(token),
            site,
            site_name: site_name.into(),
            ttl: TTL,
        }))
    }

    fn use_invitation(&mut self, token: &str, name: &str, host_number: u8) -> Reply {
        let application = build_application(token, name, host_number);
        self.change_directory(DirectoryOperation::Enroll(application))
    }

    fn enroll_at_fra(&mut self, name: &str, host_number: u8) -> ServerId {
        let token = format!("{name}{host_number}");
        self.invite_host(&token, FRA, "fra").unwrap();
        self.use_invitation(&token, name, host_number).unwrap();
        let members = self.state().iter_site_members(FRA).unwrap();
        members.last().unwrap().server
    }

    fn list_members(&self) -> Vec<String> {
        let hosts = self.state().directory().unwrap().iter_hosts();
        let members = hosts.filter(|(_, it)| !self.state().revoked_servers().contains(&it.server));
        (members.map(|(site, host)| format!("{}/{}", site.name, host.name))).collect()
    }
}

#[track_caller]
fn assert_refusal(reply: Reply, expected: &str) {
    let message = reply.unwrap_err().message;
    assert!(message.contains(expected), "{message}");
}

#[test]
fn an_invitation_enrolls_one_agent_at_its_site() {
    let mut log = TestLog::with_directory();
    let revision = log.state().revision();
    log.invite_host("a", FRA, "fra").unwrap();
    assert_eq!(log.state().revision(), revision, "agents see no invitation");
    assert_refusal(log.use_invitation("b", "fra-1", 2), "unknown");
    let mut altered = build_application("a", "fra-1", 2);
    altered.application.public_key = vec![9].into();
    let reply = log.change_directory(DirectoryOperation::Enroll(altered));
    assert_refusal(reply, "signature");
    // A refusal leaves the invitation unused.
    assert_refusal(log.use_invitation("a", "AMS-1", 2), "has the name");
    assert_refusal(log.use_invitation("a", "fra-1", 1), "has the address");
    assert_refusal(log.use_invitation("a", "../etc", 2), "must be 1 to 253");

    let saved = log.use_invitation("a", "fra-1", 2);
    assert_eq!(log.use_invitation("a", "fra-1", 2), saved);
    log.invite_host("a", FRA, "fra").unwrap();
    assert_refusal(log.use_invitation("a", "fra-2", 3), "already used");
    assert_eq!(log.list_members(), ["ams/ams-1", "fra/fra-1"]);
    assert_eq!(log.state().get_site_size(FRA), Some(1));
}

#[test]
fn expiry_a_recovery_and_the_sites_revocation_each_end_an_invitation() {
    let end_invitation: [fn(&mut TestLog); 3] = [
        |log| log.advance_time_ms(600_000),
        |log| {
            log.apply_command(&Command {
                epoch: 7,
                ..Command::default()
            });
        },
        |log| _ = log.change_directory(DirectoryOperation::RevokeSite(AMS)),
    ];
    for end in end_invitation {
        let mut log = TestLog::with_directory();
        log.invite_host("a", AMS, "ams").unwrap();
        end(&mut log);
        let reply = log.use_invitation("a", "ams-2", 2);
        assert_eq!(get_refusal_kind(reply), RefusalKind::Unauthorized);
    }
}

#[test]
fn a_later_inventory_keeps_the_enrolled_hosts_unless_it_conflicts() {
    let mut log = TestLog::with_directory();
    log.enroll_at_fra("fra-1", 2);
    let ams = (AMS, "ams", &[("ams-3", 3)][..]);
    for (other_site, expected) in [
        ((SiteId(1), "fra", &[][..]), "needs `id = 5000`"),
        ((FRA, "sin", &[]), "give it another `id`"),
        ((SiteId(1), "sin", &[("FRA-1", 4)]), "enrolled host fra-1"),
        ((SiteId(1), "sin", &[("sin-1", 2)]), "enrolled host fra-1"),
    ] {
        let reply = log.change_directory(build_merge(2, &[ams, other_site]));
        assert_refusal(reply, expected);
    }
    log.change_directory(build_merge(2, &[ams])).unwrap();
    assert_eq!(log.list_members(), ["ams/ams-3", "fra/fra-1"]);
    let listed = (FRA, "fra", &[("fra-4", 4)][..]);
    (log.change_directory(build_merge(3, &[ams, listed]))).unwrap();
    (log.change_directory(build_merge(4, &[(FRA, "ber", &[]), ams]))).unwrap();
    log.change_directory(build_merge(3, &[ams])).unwrap();
    assert_eq!(log.list_members(), ["ber/fra-1", "ams/ams-3"]);
}

#[test]
fn a_revoked_host_leaves_the_sites_size_and_frees_its_name() {
    let mut log = TestLog::with_directory();
    let [first, _] = [2, 3].map(|number| log.enroll_at_fra(&format!("fra-{number}"), number));
    (log.execute_operation(&Operation::SetRevoked(first, true))).unwrap();
    assert_eq!(log.state().get_site_size(FRA), Some(1));
    assert_refusal(log.use_invitation("fra-22", "fra-2", 2), "already used");
    assert_ne!(log.enroll_at_fra("fra-4", 2), first);
    let reply = log.execute_operation(&Operation::SetRevoked(first, false));
    assert_refusal(reply, "has the address");

    (log.change_directory(DirectoryOperation::RevokeSite(FRA))).unwrap();
    assert_eq!(log.list_members(), ["ams/ams-1"]);
    for number in 10..200 {
        let server = log.enroll_at_fra(&format!("fra-{number}"), 2);
        (log.execute_operation(&Operation::SetRevoked(server, true))).unwrap();
    }
    let directory = log.state().directory().unwrap();
    assert_eq!(directory.get_site(FRA).unwrap().iter_hosts().count(), 64);
    assert!(log.state().revoked_servers().contains(&first));
}

#[test]
fn only_a_members_latest_key_gets_the_current_keys() {
    let mut log = TestLog::with_directory();
    let server = log.enroll_at_fra("fra-1", 2);
    let hash_key = |key: u8| Some(blake3::hash(&[key]).into());
    let build_report = |step, key, next_key: Option<u8>| KeyReport {
        identity: PeerIdentity {
            role: Role::Agent,
            site: FRA,
            server,
        },
        step,
        replacing_step: None,
        key_hash: hash_key(key),
        next_key_hash: next_key.and_then(hash_key),
    };
    let record_keys =
        |log: &mut TestLog, report| log.change_directory(DirectoryOperation::RecordKeys(report));
    let mut at_other_site = build_report(0, 2, None);
    at_other_site.identity.site = AMS;
    assert_refusal(record_keys(&mut log, at_other_site), "no agent");
    assert_refusal(
        record_keys(&mut log, build_report(0, 9, None)),
        "another key",
    );
    // The first reply is lost, so the host still has key 2.
    record_keys(&mut log, build_report(1, 2, Some(3))).unwrap();
    record_keys(&mut log, build_report(1, 2, Some(4))).unwrap();
    let signed_by_authority = KeyReport {
        key_hash: None,
        ..build_report(1, 0, None)
    };
    assert_refusal(record_keys(&mut log, signed_by_authority), "another key");
    let retired = KeyReport {
        replacing_step: Some(2),
        ..build_report(9, 2, None)
    };
    record_keys(&mut log, retired).unwrap();
    record_keys(&mut log, retired).unwrap();
    record_keys(&mut log, build_report(2, 4, None)).unwrap();
    assert_refusal(record_keys(&mut log, retired), "has replaced");
    assert_refusal(
        record_keys(&mut log, build_report(2, 2, None)),
        "another key",
    );

    // The recovery may have lost a renewal, so the first key after it is recorded.
    log.apply_command(&Command {
        epoch: 7,
        ..Command::default()
    });
    record_keys(&mut log, build_report(5, 5, None)).unwrap();
    assert_refusal(
        record_keys(&mut log, build_report(5, 4, None)),
        "another key",
    );
    (log.execute_operation(&Operation::SetRevoked(server, true))).unwrap();
    assert_refusal(
        record_keys(&mut log, build_report(5, 5, None)),
        "is revoked",
    );
}

#[test]
fn the_directory_needs_feature_level_4() {
    let mut log = TestLog::with_level(build_policy(), FeatureLevel::V3);
    assert_refusal(log.change_directory(build_merge(1, &[])), "feature level 4");
}
