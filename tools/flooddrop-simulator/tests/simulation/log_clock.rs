//! Expiry times after an outage of the whole log, which log time omits.

use flooddrop_core::{Action, FeatureLevel, Match, Rule, RuleId};
use flooddrop_log::{Operation, RuleSpec};
use flooddrop_node::EventKind;
use flooddrop_simulator::traffic::build_victim;
use flooddrop_simulator::{Cut, Fault, FleetConfig, Simulation};

use crate::fixture::{SECOND, Script, start_custom_fleet, start_fleet};

#[track_caller]
fn assert_lifetime_of_a_minute(rule: &Rule) {
    let lifetime_ms = rule
        .expires_at_unix_ms
        .unwrap()
        .saturating_sub(rule.created_at_unix_ms);
    assert!(
        lifetime_ms.abs_diff(60_000) < 1000,
        "the lifetime is {lifetime_ms} ms"
    );
}

fn build_expiring_spec() -> RuleSpec {
    RuleSpec {
        ttl: Some(60 * SECOND),
        ..RuleSpec::new(Action::Drop, Match::from_destination(build_victim(100)))
    }
}

fn create_rule_after_an_outage(
    mut fleet: Simulation,
    replica_clock_error_ms: i64,
) -> (Simulation, RuleId) {
    for replica in FleetConfig::default().replicas() {
        fleet.inject_fault(Fault::JumpClock(replica, replica_clock_error_ms));
    }
    for (build_fault, seconds) in [(Fault::Kill as fn(_) -> _, 20), (Fault::Restart, 5)] {
        for replica in FleetConfig::default().replicas() {
            fleet.inject_fault(build_fault(replica));
        }
        fleet.run_for(seconds * SECOND);
    }
    let spec = build_expiring_spec();
    let outcome = fleet.execute_operation(0, Operation::Create(spec)).unwrap();
    (fleet, outcome.rule.unwrap().0)
}

#[test]
fn expiry_is_on_the_wall_clock_after_an_outage_of_the_log() {
    let (mut fleet, id) = create_rule_after_an_outage(start_fleet(), 0);
    for replica in FleetConfig::default().replicas() {
        fleet.inject_fault(Fault::Kill(replica));
    }
    // This process gets no tick, so it has only the stored offset.
    fleet.inject_fault(Fault::Kill(0));
    fleet.inject_fault(Fault::Partition(Cut::around([0])));
    fleet.inject_fault(Fault::Restart(0));
    fleet.run_for(SECOND * 301 / 1000);
    let listed = fleet.call_node(0, |node, now| node.get_rule(now, id));
    assert_lifetime_of_a_minute(&listed.flatten().unwrap().rule.decode());
}

#[test]
fn event_has_its_expiry_on_the_wall_clock_after_an_outage_of_the_log() {
    let (fleet, id) = create_rule_after_an_outage(start_fleet(), 0);
    assert_lifetime_of_a_minute(&find_created_rule(fleet, id));
}

#[test]
#[should_panic(expected = "the event has log time")]
fn known_bug_event_has_its_expiry_on_the_wall_clock_below_level_3() {
    let fleet = start_custom_fleet(FleetConfig {
        feature_level: FeatureLevel::V1,
        ..FleetConfig::default()
    });
    let (mut fleet, id) = create_rule_after_an_outage(fleet, 0);
    let listed = fleet.call_node(0, |node, now| node.get_rule(now, id));
    let rules = [
        listed.flatten().unwrap().rule.decode(),
        find_created_rule(fleet, id),
    ];
    let [listed_ms, event_ms] = rules.map(|rule| rule.expires_at_unix_ms.unwrap());
    assert!(
        listed_ms.abs_diff(event_ms) < 5000,
        "the event has log time"
    );
}

#[test]
fn fast_clock_of_the_leader_moves_no_expiry_in_an_event() {
    let expiries_ms = [0, 3_600_000].map(|clock_error_ms| {
        let (fleet, id) = create_rule_after_an_outage(start_fleet(), clock_error_ms);
        find_created_rule(fleet, id).expires_at_unix_ms.unwrap()
    });
    assert!(
        expiries_ms[0].abs_diff(expiries_ms[1]) < 5000,
        "{expiries_ms:?}"
    );
}

#[test]
fn servers_agree_on_log_time_while_a_clock_jumps_after_an_outage() {
    let (mut fleet, id) = create_rule_after_an_outage(start_fleet(), 0);
    for clock_error_ms in [-3_600_000, 0] {
        fleet.inject_fault(Fault::JumpClock(0, clock_error_ms));
        fleet.run_for(SECOND);
        let update = Operation::Update(id, build_expiring_spec());
        fleet.execute_operation(0, update).unwrap();
    }
    fleet.assert_promises();
}

fn find_created_rule(fleet: Simulation, id: RuleId) -> Rule {
    let history = fleet.into_history();
    let events = history.batches[0].iter().flat_map(|batch| &batch.events);
    let mut created_rules = events.filter_map(|event| match &event.kind {
        EventKind::Create(entry) => Some(entry.rule.decode()),
        _ => None,
    });
    created_rules.find(|rule| rule.id == id).unwrap()
}
