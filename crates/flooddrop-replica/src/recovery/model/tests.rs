//! Exhaustive runs of the model, with and without planted bugs.

use stateright::{Checker, HasDiscoveries, Model};

use super::{DURABILITY, ELECTION_SAFETY, PROMOTION, PlantedBug, RECOVERY, RejoinModel};

/// One disk is lost, and its replica is promoted again, across a change of leader.
const REJOIN_MODEL: RejoinModel = RejoinModel {
    replica_count: 3,
    max_elections: 2,
    max_reboots: 0,
    max_disk_losses: 1,
    max_recoveries: 0,
    max_log_length: 6,
    allows_needless_recovery: false,
    bug: None,
};

/// One disk is lost and another replica reboots, so that no majority has a validated disk.
const RECOVERY_MODEL: RejoinModel = RejoinModel {
    max_reboots: 1,
    max_recoveries: 1,
    ..REJOIN_MODEL
};

/// Checks safety in every state, and that the model reaches `expected_example`.
fn check_model(model: RejoinModel, expected_example: &'static str) {
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{} states: {model:?}", checker.unique_state_count());
    checker.assert_no_discovery(DURABILITY);
    checker.assert_no_discovery(ELECTION_SAFETY);
    checker.assert_any_discovery(expected_example);
}

fn find_violation(model: RejoinModel, bug: PlantedBug, property: &'static str) {
    let checker = RejoinModel {
        bug: Some(bug),
        ..model
    }
    .checker()
    .finish_when(HasDiscoveries::AnyOf([property].into()))
    .spawn_bfs()
    .join();
    println!(
        "{bug:?}: {:?}",
        checker.assert_any_discovery(property).into_actions()
    );
}

#[test]
fn rejoin_under_a_new_id_is_safe() {
    check_model(REJOIN_MODEL, PROMOTION);
}

#[test]
fn recovery_from_the_newest_log_is_safe() {
    check_model(RECOVERY_MODEL, RECOVERY);
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn larger_models_are_safe() {
    check_model(
        RejoinModel {
            max_elections: 3,
            max_log_length: 8,
            ..RECOVERY_MODEL
        },
        PROMOTION,
    );
    check_model(
        RejoinModel {
            max_reboots: 2,
            max_recoveries: 2,
            max_log_length: 5,
            ..RECOVERY_MODEL
        },
        RECOVERY,
    );
    let competing_epochs = RejoinModel {
        max_recoveries: 2,
        allows_needless_recovery: true,
        ..REJOIN_MODEL
    };
    check_model(competing_epochs, RECOVERY);
    let five_replicas = RejoinModel {
        replica_count: 5,
        max_elections: 1,
        max_disk_losses: 2,
        max_log_length: 3,
        ..RECOVERY_MODEL
    };
    check_model(five_replicas, RECOVERY);
}

#[test]
fn model_catches_a_forgotten_vote_under_the_same_id() {
    find_violation(REJOIN_MODEL, PlantedBug::RejoinUnderSameId, ELECTION_SAFETY);
}

#[test]
fn model_catches_a_forgotten_entry_under_the_same_id() {
    find_violation(REJOIN_MODEL, PlantedBug::RejoinUnderSameId, DURABILITY);
}

#[test]
fn model_catches_the_same_id_even_after_catching_up() {
    find_violation(
        REJOIN_MODEL,
        PlantedBug::RejoinUnderSameIdAfterCatchUp,
        DURABILITY,
    );
}

#[test]
fn model_catches_acknowledging_before_a_majority() {
    find_violation(
        REJOIN_MODEL,
        PlantedBug::AcknowledgeBeforeMajority,
        DURABILITY,
    );
}

#[test]
fn model_catches_discarding_a_log_before_admission() {
    find_violation(
        RECOVERY_MODEL,
        PlantedBug::DiscardLogBeforeAdmission,
        DURABILITY,
    );
}

#[test]
fn model_catches_recovery_from_only_a_majority() {
    find_violation(RECOVERY_MODEL, PlantedBug::RecoverFromMajority, DURABILITY);
}
