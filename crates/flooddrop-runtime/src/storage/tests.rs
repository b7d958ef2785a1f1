//! Opens the files of an agent of commit f28fe41, in `tests/fixtures/f28fe41`.
//!
//! That agent ran at site 0. An operator added the drop rule g1 and the allowlist entry g2, and
//! added and withdrew g3. Two floods got rules, and the second's local rule was withdrawn. Then g1
//! was disabled at the site, and all dropping on the server.

use std::sync::Arc;

use flooddrop_core::{
    Endpoint, MonotonicTime, PeerIdentity, Revision, Role, RuleId, ServerId, SimulatedStreamKey,
    SiteId,
};
use flooddrop_node::{Node, NodeConfig, OverrideScope, OverrideTarget};
use flooddrop_site::{ExchangeKind, SiteConfig};

use super::file_names::MARK_FILE;
use super::*;

const NOW: MonotonicTime = MonotonicTime::ZERO;

fn open_fixture(site: SiteId) -> Node {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/f28fe41");
    open_node(&directory, &directory, site)
}

fn open_node(data_directory: &Path, runtime_directory: &Path, site: SiteId) -> Node {
    let mut stored = load_stored_state(data_directory, runtime_directory);
    assert!(stored.tombstones.is_some());
    // The mark is of another boot, so it is taken without the check of its boot ID.
    stored.mark = read_valid_records(&runtime_directory.join(MARK_FILE))
        .into_iter()
        .nth(1);
    let identity = PeerIdentity {
        role: Role::Agent,
        site,
        server: ServerId(0),
    };
    let config = NodeConfig {
        fleet: flooddrop_node::FleetLayout::default(),
        site: SiteConfig {
            site,
            local: Endpoint {
                identity,
                address: ([127, 0, 0, 1], 1).into(),
            },
            seeds: Vec::new(),
            keys: vec![[0; 32]],
            revoked: Vec::new(),
            exchange: ExchangeKind::default(),
            initial_round: 0,
            session_seed: 0,
        },
        replicas: Vec::new(),
        verifier: Arc::new(SimulatedStreamKey::default()),
    };
    Node::new(config, stored, NOW, 0).unwrap()
}

#[test]
fn data_of_the_first_release_is_enforced_without_the_log() {
    let node = open_fixture(SiteId(0));
    assert!(node.is_ready());
    assert_eq!(node.counters().unusable_records, 0);
    assert_eq!(node.log_state().revision(), Revision(11));
    assert_eq!(node.log_state().suppressions().len(), 1);
    let ids: Vec<_> = node
        .list_rules(NOW, None)
        .map(|entry| entry.rule.decode_id())
        .collect();
    assert_eq!(ids, [1, 2, 4].map(RuleId::Global));
    let overrides: Vec<_> = node
        .iter_overrides()
        .map(|entry| (entry.scope, entry.target))
        .collect();
    let expected = [
        (OverrideScope::Server, OverrideTarget::DisableAll),
        (
            OverrideScope::Site,
            OverrideTarget::DisableRule(RuleId::Global(1)),
        ),
    ];
    assert_eq!(overrides, expected);
}

#[test]
fn mark_and_baseline_of_the_third_release_open_whole() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../flooddrop-replica/tests/fixtures/cf64eae/flood");
    let node = open_node(&directory.join("agent"), &directory, SiteId(0));
    assert!(node.is_ready());
    assert_eq!(node.counters().unusable_records, 0);
    assert_eq!(node.log_state().revision(), Revision(8));
    assert!(node.get_status(NOW).has_baseline);
}

#[test]
fn overrides_of_the_first_release_do_not_move_to_another_site() {
    assert_eq!(open_fixture(SiteId(1)).iter_overrides().count(), 0);
}

#[test]
fn overrides_are_read_from_their_copy_if_their_file_is_missing() {
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(super::read_overrides(directory.path()), None);
    let path = directory.path().join(super::OVERRIDES_COPY_FILE);
    record_file::replace_file(&path, b"override".as_slice(), |_| Ok(())).unwrap();
    assert_eq!(super::read_overrides(directory.path()).unwrap(), "override");
}
