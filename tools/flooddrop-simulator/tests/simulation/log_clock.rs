//! Expiry times after an outage of the whole log, which log time omits.

use flooddrop_core::{Action, Match, Rule, RuleId};
use flooddrop_log::{Operation, RuleSpec};
use flooddrop_node::EventKind;
use flooddrop_simulator::traffic::build_victim;
use flooddrop_simulator::{Fault, FleetConfig, Simulation};

use crate::fixture::{SECOND, Script, start_fleet};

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

fn create_rule_after_an_outage() -> (Simulation, RuleId) {
    let mut fleet = start_fleet();
    for (build_fault, seconds) in [(Fault::Kill as fn(_) -> _, 20), (Fault::Restart, 5)] {
        for replica in FleetConfig::default().replicas() {
            fleet.inject_fault(build_fault(replica));
        }
        fleet.run_for(seconds * SECOND);
    }
    let spec = RuleSpec {
        ttl: Some(60 * SECOND),
        ..RuleSpec::new(Action::Drop, Match::from_destination(build_victim(100)))
    };
    let outcome = fleet.execute_operation(0, Operation::Create(spec)).unwrap();
    (fleet, outcome.rule.unwrap().0)
}

#[test]
fn expiry_is_on_the_wall_clock_after_an_outage_of_the_log() {
    let (mut fleet, id) = create_rule_after_an_outage();
    for replica in FleetConfig::default().replicas() {
        fleet.inject_fault(Fault::Kill(replica));
    }
    // This process gets no tick, so it has only the stored offset.
    fleet.inject_fault(Fault::Kill(0));
    fleet.inject_fault(Fault::Restart(0));
    fleet.run_for(SECOND / 8);
    let listed = fleet.call_node(0, |node, now| node.get_rule(now, id));
    assert_lifetime_of_a_minute(&listed.flatten().unwrap().rule.decode());
}

#[test]
fn event_has_its_expiry_on_the_wall_clock_after_an_outage_of_the_log() {
    let (fleet, id) = create_rule_after_an_outage();
    let history = fleet.into_history();
    let events = history.batches[0].iter().flat_map(|batch| &batch.events);
    let mut created_rules = events.filter_map(|event| match &event.kind {
        EventKind::Create(entry) => Some(entry.rule.decode()),
        _ => None,
    });
    assert_lifetime_of_a_minute(&created_rules.find(|rule| rule.id == id).unwrap());
}
