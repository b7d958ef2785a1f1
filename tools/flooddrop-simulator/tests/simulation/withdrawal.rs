//! A withdrawal lets the named traffic pass, and floods to other destinations stay dropped.

use flooddrop_core::{Match, RuleId};
use flooddrop_log::{Operation, Proposal};
use flooddrop_simulator::traffic::{Flood, THRESHOLD_PPS, Vector, build_victim};
use flooddrop_simulator::{FleetConfig, Simulation};

use crate::fixture::{SECOND, Script, start_custom_fleet};

/// Starts a flood at site 0 that has a rule of its own, and one at site 1 that only a /17 rule
/// drops. That rule covers the first rule if `is_covering`, and otherwise only overlaps it.
fn start_floods_under_wide_rule(fleet: &mut Simulation, is_covering: bool) -> [usize; 2] {
    let named_flood = fleet.start_flood(Flood::new(0, Vector::Ntp, [0]));
    fleet.wait_until_dropped(0..18, named_flood, 2 * SECOND);
    let id = fleet.list_automatic_ids(0, true)[0];
    let mut matcher = fleet.find_filter(0).unwrap().rules[&id].0.matcher.clone();
    matcher.set_address_ranges([
        Some(build_victim(0).truncate(17).into()),
        (!is_covering).then(|| "0.0.0.1-255.255.255.255".parse().unwrap()),
    ]);
    fleet
        .execute_operation(6, Operation::Propose(Proposal::new(matcher)))
        .unwrap();
    fleet.run_for(SECOND);
    let other_flood = fleet.start_flood(Flood::new(2, Vector::Ntp, [1]));
    [named_flood, other_flood]
}

#[track_caller]
fn assert_only_named_flood_passes(fleet: &mut Simulation, [named_flood, other_flood]: [usize; 2]) {
    fleet.run_for(3 * SECOND);
    let is_violated = |fleet: &Simulation| {
        (0..18).any(|host| fleet.drops_flood(host, named_flood))
            || (6..12).any(|host| !fleet.drops_flood(host, other_flood))
    };
    assert_eq!(fleet.run_until(12 * SECOND, is_violated), None);
}

fn check_withdrawal(is_covering: bool, is_local: bool) {
    let mut fleet = start_custom_fleet(FleetConfig::default());
    let floods = start_floods_under_wide_rule(&mut fleet, is_covering);
    let rules = &fleet.find_filter(0).unwrap().rules;
    let mut ids = fleet.list_automatic_ids(0, is_local).into_iter();
    let id = ids
        .find(|id| rules[id].0.matcher.dst_addr == Some(build_victim(0)))
        .unwrap();
    fleet.execute_operation(0, Operation::Withdraw(id)).unwrap();
    assert!(!fleet.drops_flood(0, floods[0]));
    assert_only_named_flood_passes(&mut fleet, floods);
    fleet
        .execute_operation(17, Operation::ClearSuppression(Some(id)))
        .unwrap();
    fleet.wait_until_dropped(0..18, floods[0], 3 * SECOND);
}

#[test]
fn withdrawal_under_a_covering_rule_keeps_other_floods_dropped() {
    check_withdrawal(true, true);
}

#[test]
fn withdrawal_ends_a_wider_rule_that_only_overlaps_it() {
    for is_local in [false, true] {
        check_withdrawal(false, is_local);
    }
}

#[test]
fn wider_local_rule_is_split_without_a_gap() {
    let mut fleet = start_custom_fleet(FleetConfig::default());
    let [named_flood, other_flood] = start_floods_under_wide_rule(&mut fleet, true);
    fleet.run_for(4 * SECOND);
    let matcher = Match::from_destination(build_victim(0));
    fleet.submit_operation(0, Operation::Suppress(RuleId::Local(1), matcher));
    let has_gap = |fleet: &Simulation| (6..12).any(|host| !fleet.drops_flood(host, other_flood));
    assert_eq!(
        fleet.run_until(3 * SECOND, has_gap),
        None,
        "the other flood stays dropped"
    );
    let ids = fleet.list_automatic_ids(6, true);
    assert_eq!(ids.len(), 2);
    assert!((7..12).all(|host| fleet.list_automatic_ids(host, true) == ids));
    assert!((0..18).all(|host| !fleet.drops_flood(host, named_flood)));
    fleet.assert_promises();
}

#[test]
fn carpet_bombing_is_dropped_around_a_suppressed_address() {
    let mut fleet = start_custom_fleet(FleetConfig::default());
    let matcher = Match::from_destination(build_victim(20));
    fleet
        .execute_operation(0, Operation::Suppress(RuleId::Local(1), matcher))
        .unwrap();
    let mut floods: Vec<_> = (0..60)
        .step_by(2)
        .map(|index| {
            fleet.start_flood(Flood {
                pps_per_site: THRESHOLD_PPS / 4,
                ..Flood::new(index, Vector::Ntp, [0])
            })
        })
        .collect();
    let suppressed_flood = floods.remove(10);
    fleet.run_for(3 * SECOND);
    for host in 0..18 {
        assert!(floods.iter().all(|flood| fleet.drops_flood(host, *flood)));
        assert!(!fleet.drops_flood(host, suppressed_flood));
    }
}
