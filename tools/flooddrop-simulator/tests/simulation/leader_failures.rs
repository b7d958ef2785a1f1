//! P3 and late proposals while the log has no leader, or a site cannot reach it.

use std::time::Duration;

use flooddrop_core::{Action, Match};
use flooddrop_log::{Operation, RuleSpec};
use flooddrop_node::EnforcementLevel;
use flooddrop_simulator::traffic::build_victim;
use flooddrop_simulator::{
    Cut, DiskFault, Fault, FleetConfig, HostIndex, PlantedBug, Promise, Simulation, check_promises,
};

use crate::fixture::{SECOND, Script, start_custom_fleet, start_fleet};

/// Restarts each new leader before it can commit anything.
fn run_without_leader(fleet: &mut Simulation, duration: Duration) {
    let end_time = fleet.now() + duration;
    while fleet.now() < end_time {
        if let Some(leader) = fleet.find_leader() {
            fleet.inject_fault(Fault::Kill(leader));
            fleet.inject_fault(Fault::Restart(leader));
        }
        fleet.run_for(Duration::from_millis(1));
    }
}

fn select_followers(fleet: &Simulation, count: usize) -> Vec<HostIndex> {
    let leader = fleet.find_leader();
    let followers = fleet
        .config()
        .replicas()
        .filter(|host| Some(*host) != leader);
    followers.take(count).collect()
}

#[test]
fn reconnected_site_catches_up_while_every_leader_fails() {
    let mut fleet = start_fleet();
    let cut = fleet.cut_off_site();
    let id = fleet.save_idle_rule();
    fleet.run_for(4 * SECOND);
    fleet.inject_fault(Fault::Heal(cut));
    run_without_leader(&mut fleet, 3 * SECOND);
    assert!((0..6).all(|host| fleet.enforces_rule(host, id)));
    fleet.assert_promises();
}

#[test]
#[should_panic(expected = "the saved withdrawal is late")]
fn known_bug_last_commit_of_a_leader_arrives_while_every_later_leader_fails() {
    let mut fleet = start_fleet();
    let leader = fleet.find_leader().unwrap();
    let id = fleet.save_idle_rule();
    fleet.run_for(SECOND);
    fleet.submit_operation(17, Operation::Withdraw(id));
    // The followers receive the entry, and only host 17's site hears that it was committed.
    fleet.run_for(fleet.config().wan_rtt * 5 / 4);
    let unreachable = select_followers(&fleet, 4).into_iter().chain(0..6);
    fleet.inject_fault(Fault::Partition(Cut {
        is_one_way: true,
        ..Cut::between([leader], unreachable)
    }));
    fleet
        .run_until(SECOND, |fleet| !fleet.enforces_rule(17, id))
        .unwrap();
    run_without_leader(&mut fleet, 5 * SECOND);
    assert!(!fleet.enforces_rule(0, id), "the saved withdrawal is late");
}

#[test]
fn wiped_site_passes_its_barrier_while_every_leader_fails() {
    let mut fleet = start_fleet();
    let id = fleet.save_idle_rule();
    for host in 0..6 {
        fleet.inject_fault(Fault::DamageDisk(host, DiskFault::Wipe));
        fleet.inject_fault(Fault::Restart(host));
    }
    // No connection to a replica is open yet.
    fleet.run_for(SECOND / 2);
    run_without_leader(&mut fleet, 2 * SECOND);
    assert!((0..6).all(|host| fleet.enforces_rule(host, id)));
    fleet.assert_promises();
}

#[test]
fn rebooted_server_passes_its_barrier_through_followers_alone() {
    let mut fleet = start_fleet();
    let id = fleet.save_idle_rule();
    fleet.inject_fault(Fault::Partition(Cut::between(0..6, fleet.find_leader())));
    fleet.inject_fault(Fault::Reboot(0));
    fleet.inject_fault(Fault::Restart(0));
    fleet.run_for(3 * SECOND);
    assert!(fleet.enforces_rule(0, id));
    fleet.assert_promises();
}

#[test]
fn site_that_reaches_only_followers_publishes_and_writes() {
    let mut fleet = start_fleet();
    fleet.inject_fault(Fault::Partition(Cut::between(0..6, fleet.find_leader())));
    let flood = fleet.start_syn_flood();
    fleet.wait_until_dropped(0..18, flood, 2 * SECOND);
    let id = fleet.save_idle_rule();
    fleet.execute_operation(0, Operation::Withdraw(id)).unwrap();
    fleet.assert_promises();
}

#[test]
fn minority_of_replicas_answers_no_barrier() {
    let mut fleet = start_fleet();
    let id = fleet.save_idle_rule();
    fleet.inject_fault(Fault::BackUpDisk(0));
    let minority = select_followers(&fleet, 2);
    let replica_cut = Cut::around(minority.clone());
    fleet.inject_fault(Fault::Partition(replica_cut));
    fleet.execute_operation(0, Operation::Withdraw(id)).unwrap();
    fleet.inject_fault(Fault::Partition(Cut::around((0..6).chain(minority))));
    fleet.inject_fault(Fault::Heal(replica_cut));
    // Two peers are no quorum, so only a barrier could confirm the state.
    (3..6).for_each(|host| fleet.inject_fault(Fault::Kill(host)));
    fleet.inject_fault(Fault::Reboot(0));
    fleet.inject_fault(Fault::DamageDisk(0, DiskFault::RestoreBackup));
    fleet.inject_fault(Fault::Restart(0));
    fleet.run_for(10 * SECOND);
    assert_eq!(fleet.get_status(0).enforcement, EnforcementLevel::None);
    fleet.assert_promises();
}

/// Withdraws a rule while followers are suspended. Site 0 then reboots from backups, and reaches
/// only those followers. Returns the broken promises.
fn resume_followers_after_withdrawal(
    suspended_count: usize,
    planted_bug: Option<PlantedBug>,
) -> Vec<Promise> {
    let mut fleet = start_custom_fleet(FleetConfig {
        planted_bug,
        ..FleetConfig::default()
    });
    let id = fleet.save_idle_rule();
    (0..6).for_each(|host| fleet.inject_fault(Fault::BackUpDisk(host)));
    let suspended = select_followers(&fleet, suspended_count);
    for host in &suspended {
        fleet.inject_fault(Fault::Suspend(*host));
    }
    // A suspended host's kernel queues no packet.
    let replica_cut = Cut::around(suspended.clone());
    fleet.inject_fault(Fault::Partition(replica_cut));
    fleet.execute_operation(0, Operation::Withdraw(id)).unwrap();
    fleet.inject_fault(Fault::Partition(Cut::around(
        (0..6).chain(suspended.clone()),
    )));
    fleet.inject_fault(Fault::Heal(replica_cut));
    for host in 0..6 {
        fleet.inject_fault(Fault::Reboot(host));
        fleet.inject_fault(Fault::DamageDisk(host, DiskFault::RestoreBackup));
        fleet.inject_fault(Fault::Restart(host));
    }
    fleet.run_for(2 * SECOND);
    for host in suspended {
        fleet.inject_fault(Fault::Resume(host));
    }
    fleet.run_for(10 * SECOND);
    let violations = check_promises(&fleet.into_history());
    violations
        .iter()
        .map(|violation| violation.promise)
        .collect()
}

#[test]
fn replicas_with_stopped_clocks_bring_back_no_withdrawn_rule() {
    for suspended_count in [1, 2] {
        assert_eq!(resume_followers_after_withdrawal(suspended_count, None), []);
    }
}

#[test]
fn suspended_majority_brings_back_no_withdrawn_rule() {
    let mut fleet = start_fleet();
    let id = fleet.save_idle_rule();
    let (leader, followers) = (fleet.find_leader().unwrap(), select_followers(&fleet, 4));
    let agents = fleet.config().agents();
    for host in agents.clone() {
        fleet.inject_fault(Fault::BackUpDisk(host));
    }
    // The followers acknowledge the withdrawal, but never hear that it is committed.
    fleet.submit_operation(0, Operation::Withdraw(id));
    fleet.run_for(fleet.config().wan_rtt * 7 / 5);
    for host in &followers {
        fleet.inject_fault(Fault::Suspend(*host));
    }
    let cut = Cut::around(followers.clone());
    fleet.inject_fault(Fault::Partition(cut));
    fleet
        .run_until(SECOND, |fleet| !fleet.enforces_rule(0, id))
        .unwrap();
    fleet.inject_fault(Fault::Kill(leader));
    for host in agents {
        fleet.inject_fault(Fault::Reboot(host));
        fleet.inject_fault(Fault::DamageDisk(host, DiskFault::RestoreBackup));
        fleet.inject_fault(Fault::Restart(host));
    }
    fleet.run_for(4 * SECOND);
    fleet.inject_fault(Fault::Partition(Cut::around([leader])));
    fleet.inject_fault(Fault::Heal(cut));
    for host in followers {
        fleet.inject_fault(Fault::Resume(host));
    }
    assert_eq!(
        fleet.run_until(10 * SECOND, |fleet| fleet.enforces_rule(0, id)),
        None
    );
    fleet.assert_promises();
}

#[test]
fn version_order_checker_catches_stale_barrier() {
    assert_eq!(
        resume_followers_after_withdrawal(1, Some(PlantedBug::StaleBarrier)),
        [Promise::VersionOrder]
    );
}

#[test]
fn rebooted_server_passes_its_barrier_through_one_follower() {
    let mut fleet = start_fleet();
    let id = fleet.save_idle_rule();
    let unreachable = select_followers(&fleet, 3)
        .into_iter()
        .chain(fleet.find_leader());
    fleet.inject_fault(Fault::Partition(Cut::between(0..6, unreachable)));
    fleet.run_for(3 * SECOND);
    let host = fleet.rank_relays()[5];
    fleet.inject_fault(Fault::Reboot(host));
    fleet.inject_fault(Fault::Restart(host));
    fleet.run_for(2 * SECOND);
    assert!(fleet.enforces_rule(host, id));
    fleet.assert_promises();
}

#[test]
fn proposal_that_a_partition_delays_by_7_s_creates_no_rule() {
    let mut fleet = start_fleet();
    let flood = fleet.start_syn_flood();
    fleet.wait_until_dropped(0..6, flood, 3 * SECOND);
    fleet.stop_flood(flood);
    let cut = fleet.cut_off_site();
    fleet.run_for(7 * SECOND);
    fleet.inject_fault(Fault::Heal(cut));
    assert_eq!(
        fleet.run_until(10 * SECOND, |fleet| fleet.drops_flood(17, flood)),
        None
    );
    fleet.assert_promises();
}

#[test]
fn rule_that_is_committed_after_its_ttl_expires_with_the_next_entry() {
    let mut fleet = start_fleet();
    let spec = RuleSpec {
        ttl: Some(10 * SECOND),
        ..RuleSpec::new(Action::Drop, Match::from_destination(build_victim(100)))
    };
    let revision = fleet.get_status(0).revision;
    fleet.submit_operation(0, Operation::Create(spec));
    // The leader has appended the entry, and no follower has received it.
    fleet.run_for(Duration::from_millis(150));
    let cuts: Vec<_> = fleet
        .config()
        .replicas()
        .map(|host| Cut::around([host]))
        .collect();
    for cut in &cuts {
        fleet.inject_fault(Fault::Partition(*cut));
    }
    fleet.run_for(15 * SECOND);
    for cut in cuts {
        fleet.inject_fault(Fault::Heal(cut));
    }
    fleet
        .run_until(5 * SECOND, |fleet| fleet.get_status(0).revision > revision)
        .unwrap();
    fleet.run_for(SECOND / 5);
    assert_eq!(fleet.get_status(0).revision, revision.next().next());
    fleet.assert_promises();
}
