//! The control allowlist and the site sizes, which the leader commits from its inventory.

use std::time::Duration;

use flooddrop_core::{Action, FeatureLevel, RuleId, ServerId, SiteId};
use flooddrop_log::{
    CONTROL_FEED, MAX_ALLOWLIST_ENTRIES, Operation, Preconditions, RefusalKind, Request, RuleSpec,
    SiteSizes,
};

use crate::fixture::*;
use crate::fleet::{Fleet, OPERATOR_TOKEN};

const ENTRY_COUNT: u32 = 3;

fn build_site_sizes() -> SiteSizes {
    SiteSizes {
        generation: 1,
        server_counts: [(SiteId(0), 1)].into(),
    }
}

fn build_inventory() -> Operation {
    Operation::SetInventory {
        site_sizes: build_site_sizes(),
        control_allowlist: (0..ENTRY_COUNT).map(build_host_match).collect(),
    }
}

#[track_caller]
fn assert_leader_commits_inventory(fleet: &mut Fleet) {
    fleet.replicas[0].set_site_sizes(build_site_sizes());
    fleet.replicas[0].set_control_allowlist((0..ENTRY_COUNT).map(build_host_match).collect());
    fleet.wait_until(Duration::from_secs(2), |fleet| {
        let feeds = fleet.leader_state().list_feeds(|_| true);
        feeds
            .iter()
            .any(|feed| (&*feed.name, feed.rule_count) == (CONTROL_FEED, ENTRY_COUNT as usize))
    });
}

#[test]
fn the_inventory_is_committed_while_server_0_is_revoked() {
    let mut fleet = Fleet::start(2, 1);
    fleet
        .execute_operation(1, Operation::SetRevoked(ServerId(0), true))
        .unwrap();
    assert_leader_commits_inventory(&mut fleet);
}

#[test]
fn the_inventory_is_committed_beside_a_full_allowlist() {
    let mut log = TestLog::new(build_policy());
    let entries = vec![RuleSpec::new(Action::Allow, build_host_match(9)); MAX_ALLOWLIST_ENTRIES];
    log.execute_operation(&Operation::Import(entries)).unwrap();
    log.execute_operation(&build_inventory()).unwrap();
}

#[test]
fn a_control_entry_cannot_be_changed_and_one_that_was_withdrawn_returns() {
    let mut log = TestLog::with_level(build_policy(), FeatureLevel::V2);
    log.execute_operation(&build_inventory()).unwrap();
    log.execute_operation(&Operation::Withdraw(RuleId::Global(1)))
        .unwrap();
    let mut fleet = Fleet::start_from(&log.machine);
    for level in [FeatureLevel::V2, FeatureLevel::V3] {
        fleet
            .execute_operation(0, Operation::RaiseFeatureLevel(level))
            .unwrap();
        let id = RuleId::Global(2);
        for operation in [
            Operation::Withdraw(id),
            Operation::Update(id, build_drop_spec(1)),
        ] {
            assert_eq!(
                get_refusal_kind(fleet.execute_operation(0, operation)),
                RefusalKind::Invalid
            );
        }
    }
    assert_leader_commits_inventory(&mut fleet);
}

#[test]
fn the_level_is_not_raised_by_an_agent_that_asked_too_few_or_other_servers() {
    let mut fleet =
        Fleet::start_from(&TestLog::with_level(build_policy(), FeatureLevel::V1).machine);
    fleet.replicas[0].set_site_sizes(build_site_sizes());
    for (listed, confirmed, expected) in [
        (vec![], vec![], FeatureLevel::V1),
        (vec![ServerId(4)], vec![ServerId(3)], FeatureLevel::V1),
        (vec![ServerId(4)], vec![ServerId(4)], FeatureLevel::V3),
    ] {
        fleet.replicas[0].set_agents(listed);
        let request = Request {
            token: Some(OPERATOR_TOKEN.into()),
            preconditions: Preconditions {
                confirmed_servers: Some([(SiteId(0), confirmed)].into()),
                ..Preconditions::default()
            },
            ..Operation::RaiseFeatureLevel(FeatureLevel::V3).into()
        };
        fleet.agents[0].client.submit(fleet.now, request);
        fleet.run_for(Duration::from_secs(1));
        assert_eq!(fleet.leader_state().feature_level(), expected);
    }
}
