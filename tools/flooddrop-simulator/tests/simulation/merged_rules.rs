//! A site that relies on a global rule, which the log merges into a wider one.

use std::ops::Range;

use flooddrop_core::RuleId;
use flooddrop_log::{Operation, Proposal};
use flooddrop_simulator::traffic::{
    Flood, THRESHOLD_PPS, Vector, build_trusted_source, build_victim,
};
use flooddrop_simulator::{Cut, Fault, FleetConfig, HostIndex, Simulation};

use crate::fixture::{SECOND, Script};

/// The servers of site 1, which has all of the extra traffic.
const HOSTS: Range<HostIndex> = 6..12;
const FLOOD_SOURCE_INDEX: u8 = 2;

fn start_seeded_fleet(seed: u64) -> Simulation {
    Simulation::new(FleetConfig {
        seed,
        ..FleetConfig::default()
    })
}

/// Starts NTP replies at a rate from which the site derives no rule of its own.
fn start_replies(fleet: &mut Simulation, source_index: Option<u8>) -> usize {
    fleet.start_flood(Flood {
        pps_per_site: THRESHOLD_PPS / 50,
        source_index,
        ..Flood::new(0, Vector::Ntp, [1])
    })
}

/// Proposes, from site 0, a rule for the NTP replies of one source or of all.
fn propose_rule(fleet: &mut Simulation, source_index: Option<u8>) {
    let source = source_index.map(|index| build_trusted_source(index).to_string());
    let (victim, source) = (build_victim(0), source.unwrap_or_default());
    let matcher = format!("dst_addr={victim} protocol=udp src_port=123 {source}");
    let proposal = Proposal {
        ttl: 60 * SECOND,
        ..Proposal::new(matcher.parse().unwrap())
    };
    fleet.submit_operation(0, Operation::Propose(proposal));
}

/// Starts a flood that only another site's rule drops.
fn start_dropped_flood(fleet: &mut Simulation) -> usize {
    propose_rule(fleet, Some(FLOOD_SOURCE_INDEX));
    fleet.run_for(SECOND);
    let flood = start_replies(fleet, Some(FLOOD_SOURCE_INDEX));
    fleet.run_for(8 * SECOND);
    flood
}

#[track_caller]
fn assert_dropped_for(fleet: &mut Simulation, flood: usize, seconds: u32) {
    let is_passed = |fleet: &Simulation| HOSTS.clone().any(|host| !fleet.drops_flood(host, flood));
    assert_eq!(
        fleet.run_until(seconds * SECOND, is_passed),
        None,
        "the flood passed"
    );
}

#[track_caller]
fn assert_passed_for(fleet: &mut Simulation, hosts: Range<HostIndex>, flow: usize, seconds: u32) {
    let is_dropped = |fleet: &Simulation| hosts.clone().any(|host| fleet.drops_flood(host, flow));
    assert_eq!(
        fleet.run_until(seconds * SECOND, is_dropped),
        None,
        "the flow was dropped"
    );
}

/// Returns a fleet whose site 1 has a service that a rule for all sources would drop, with the
/// indexes of that service and of a dropped flood.
fn start_fleet_with_service(seed: u64) -> (Simulation, usize, usize) {
    let mut fleet = start_seeded_fleet(seed);
    let service = start_replies(&mut fleet, None);
    fleet.run_for(15 * SECOND);
    let flood = start_dropped_flood(&mut fleet);
    (fleet, service, flood)
}

fn get_global_id(fleet: &Simulation) -> RuleId {
    let [id] = fleet.list_automatic_ids(HOSTS.start, false)[..] else {
        panic!("the log has not merged the rules");
    };
    id
}

#[test]
fn servers_keep_dropping_while_they_check_the_rule_that_has_replaced_theirs() {
    // With seed 10 the baseline has exactly three samples of the other flood.
    for seed in [0, 10] {
        let mut fleet = start_seeded_fleet(seed);
        fleet.run_for(38 * SECOND);
        let flood = start_dropped_flood(&mut fleet);
        // Its first samples look like a baseline when the wider rule arrives.
        let other_flood = start_replies(&mut fleet, None);
        fleet.run_for(SECOND);
        propose_rule(&mut fleet, None);
        assert_dropped_for(&mut fleet, flood, 2);
        assert_eq!(fleet.list_automatic_ids(6, false).len(), 1);
        assert!(
            HOSTS
                .clone()
                .all(|host| fleet.drops_flood(host, other_flood)),
            "seed {seed}"
        );
    }
}

#[test]
fn servers_keep_dropping_when_their_site_holds_the_rule_that_has_replaced_theirs() {
    let (mut fleet, service, flood) = start_fleet_with_service(0);
    propose_rule(&mut fleet, None);
    // Longer than the TTL of a local rule.
    assert_dropped_for(&mut fleet, flood, 15);
    let id = get_global_id(&fleet);
    assert!(
        HOSTS
            .clone()
            .all(|host| fleet.get_status(host).held_rules == [id])
    );
    fleet.inject_fault(Fault::Kill(HOSTS.start));
    fleet.inject_fault(Fault::Restart(HOSTS.start));
    fleet.wait_until_dropped(HOSTS, flood, 3 * SECOND);
    assert_passed_for(&mut fleet, HOSTS, service, 1);
    // The copy ends with the held rule.
    fleet
        .run_until(60 * SECOND, |fleet| !fleet.enforces_rule(HOSTS.start, id))
        .unwrap();
    fleet.run_for(3 * SECOND);
    assert_passed_for(&mut fleet, HOSTS, flood, 1);
}

#[test]
fn withdrawal_of_the_held_rule_ends_the_copy_of_the_merged_one() {
    let (mut fleet, _, flood) = start_fleet_with_service(0);
    propose_rule(&mut fleet, None);
    assert_dropped_for(&mut fleet, flood, 2);
    fleet
        .execute_operation(0, Operation::Withdraw(get_global_id(&fleet)))
        .unwrap();
    fleet
        .execute_operation(0, Operation::ClearSuppression(None))
        .unwrap();
    assert_passed_for(&mut fleet, HOSTS, flood, 3);
    // The site holds this rule too, but nothing was merged into it.
    propose_rule(&mut fleet, None);
    fleet.run_for(SECOND);
    assert_passed_for(&mut fleet, HOSTS, flood, 3);
}

#[test]
fn copy_ends_if_a_snapshot_replaces_the_withdrawn_successor_with_a_new_rule() {
    // In these seeds the replicas have a short history.
    for (seed, cut_hosts) in [(230, HOSTS), (125, 8..9)] {
        let (mut fleet, _, flood) = start_fleet_with_service(seed);
        propose_rule(&mut fleet, None);
        assert_dropped_for(&mut fleet, flood, 2);
        let (id, cut) = (get_global_id(&fleet), Cut::around(cut_hosts));
        fleet.inject_fault(Fault::Partition(cut));
        for operation in [Operation::Withdraw(id), Operation::ClearSuppression(None)] {
            fleet.execute_operation(0, operation).unwrap();
        }
        propose_rule(&mut fleet, None);
        for _ in 0..8 {
            fleet.save_idle_rule();
        }
        fleet.inject_fault(Fault::Heal(cut));
        let has_caught_up =
            |fleet: &Simulation| HOSTS.clone().all(|host| !fleet.enforces_rule(host, id));
        fleet.run_until(5 * SECOND, has_caught_up).unwrap();
        assert_passed_for(&mut fleet, HOSTS, flood, 5);
    }
}

#[test]
fn copy_remains_if_its_successor_is_merged_too() {
    let (mut fleet, service, flood) = start_fleet_with_service(0);
    propose_rule(&mut fleet, None);
    assert_dropped_for(&mut fleet, flood, 2);
    let id = get_global_id(&fleet);
    let matcher = format!("dst_addr={} protocol=udp", build_victim(0));
    let proposal = Proposal::new(matcher.parse().unwrap());
    fleet.submit_operation(0, Operation::Propose(proposal));
    assert_dropped_for(&mut fleet, flood, 5);
    assert_ne!(get_global_id(&fleet), id);
    fleet.inject_fault(Fault::Kill(HOSTS.start));
    fleet.inject_fault(Fault::Restart(HOSTS.start));
    fleet.wait_until_dropped(HOSTS, flood, 3 * SECOND);
    assert_passed_for(&mut fleet, HOSTS, service, 1);
}

#[test]
fn merged_rule_that_the_site_has_not_accepted_gets_no_copy() {
    // The narrow rule is held when it is merged, or merged as it arrives.
    for (seed, delay) in [(0, 2 * SECOND), (1, SECOND / 1000)] {
        let mut fleet = start_seeded_fleet(seed);
        let service = fleet.start_flood(Flood {
            pps_per_site: THRESHOLD_PPS / 400,
            source_index: Some(FLOOD_SOURCE_INDEX),
            ..Flood::new(0, Vector::Ntp, [1])
        });
        fleet.run_for(25 * SECOND);
        propose_rule(&mut fleet, Some(FLOOD_SOURCE_INDEX));
        fleet.run_for(delay);
        propose_rule(&mut fleet, None);
        fleet.run_for(2 * SECOND);
        assert_eq!(
            fleet.get_status(HOSTS.start).held_rules,
            [get_global_id(&fleet)]
        );
        assert_passed_for(&mut fleet, HOSTS, service, 2);
    }
}
