//! Outages and lost files bring back no withdrawn rule, and publish none for a flood that is over.

use flooddrop_core::Match;
use flooddrop_log::{Operation, Proposal};
use flooddrop_simulator::traffic::{Flood, Vector, build_victim};
use flooddrop_simulator::{Cut, DiskFault, Fault, HostIndex, Simulation};

use crate::fixture::{SECOND, Script, start_fleet};

fn inject_replica_faults(fleet: &mut Simulation, build_fault: fn(HostIndex) -> Fault) {
    for replica in fleet.config().replicas() {
        fleet.inject_fault(build_fault(replica));
    }
}

fn build_proposal() -> Operation {
    Operation::Propose(Proposal::new(Match::from_destination(build_victim(100))))
}

fn has_global_rule(fleet: &Simulation) -> bool {
    !fleet.list_automatic_ids(17, false).is_empty()
}

/// Only host 0 applies the withdrawal. It then loses the IDs of its ended rules, and restarts.
#[test]
fn server_that_lost_its_ended_ids_fetches_no_withdrawn_rule_from_a_lagging_peer() {
    for is_flood_running in [false, true] {
        let mut fleet = start_fleet();
        fleet.edit_policy(|policy| {
            (policy.rule_ttl, policy.suppress_duration) = (60 * SECOND, SECOND);
        });
        let flood = fleet.start_flood(Flood::new(0, Vector::Ntp, [0]));
        fleet.run_for(2 * SECOND);
        if !is_flood_running {
            fleet.stop_flood(flood);
        }
        fleet.inject_fault(Fault::Partition(Cut::between(
            1..6,
            fleet.config().replicas(),
        )));
        for fault in [
            Fault::SetPortBlocked(0, true),
            Fault::Kill(0),
            Fault::Restart(0),
        ] {
            fleet.inject_fault(fault);
        }
        fleet.run_for(5 * SECOND);
        let id = fleet.list_automatic_ids(0, true)[0];
        let cut = Cut::between([0], 1..6);
        fleet.inject_fault(Fault::Partition(cut));
        fleet.execute_operation(0, Operation::Withdraw(id)).unwrap();
        fleet.run_for(2 * SECOND);
        fleet.inject_fault(Fault::DamageDisk(0, DiskFault::Wipe));
        fleet.inject_fault(Fault::Heal(cut));
        fleet.inject_fault(Fault::Restart(0));
        assert!(fleet.enforces_rule(1, id));
        let has_returned = |fleet: &Simulation| fleet.enforces_rule(0, id);
        assert_eq!(fleet.run_until(5 * SECOND, has_returned), None);
        assert!(fleet.get_status(0).revision > fleet.get_status(1).revision);
        assert_eq!(fleet.drops_flood(0, flood), is_flood_running);
    }
}

#[test]
fn restarted_replicas_refuse_a_proposal_from_before_their_outage() {
    let mut fleet = start_fleet();
    // The proposal waits in the connection to a relay, which the replicas' restart does not close.
    let hosts = fleet.rank_relays();
    let (author, peers) = hosts.split_last().unwrap();
    for &peer in peers {
        fleet.inject_fault(Fault::Suspend(peer));
    }
    fleet.submit_operation(*author, build_proposal());
    inject_replica_faults(&mut fleet, Fault::Kill);
    fleet.run_for(SECOND / 100);
    fleet.inject_fault(Fault::Suspend(*author));
    fleet.run_for(20 * SECOND);
    inject_replica_faults(&mut fleet, Fault::Restart);
    fleet.run_for(2 * SECOND);
    for &host in &hosts {
        fleet.inject_fault(Fault::Resume(host));
    }
    assert_eq!(fleet.run_until(5 * SECOND, has_global_rule), None);
}

#[test]
#[should_panic(expected = "no rule is published 30 s after its proposal")]
fn known_bug_proposal_that_was_appended_before_an_outage_is_committed_after_it() {
    let mut fleet = start_fleet();
    fleet.submit_operation(0, build_proposal());
    fleet.run_for(fleet.config().wan_rtt * 3 / 4);
    inject_replica_faults(&mut fleet, Fault::Suspend);
    fleet.run_for(30 * SECOND);
    assert!(!has_global_rule(&fleet));
    inject_replica_faults(&mut fleet, Fault::Resume);
    let delay = fleet.run_until(5 * SECOND, has_global_rule);
    assert_eq!(delay, None, "no rule is published 30 s after its proposal");
}

/// The followers have the same entries as in the test above, but here they must not discard them.
#[test]
fn proposal_that_only_the_failed_leader_knew_as_committed_survives_an_outage() {
    let mut fleet = start_fleet();
    let leader = fleet.find_leader().unwrap();
    fleet.submit_operation(0, build_proposal());
    fleet.run_for(fleet.config().wan_rtt * 5 / 4);
    let followers = fleet.config().replicas().filter(|host| *host != leader);
    fleet.inject_fault(Fault::Partition(Cut {
        is_one_way: true,
        ..Cut::between([leader], followers.chain(6..18))
    }));
    let is_published = |fleet: &Simulation| !fleet.list_automatic_ids(0, false).is_empty();
    fleet.run_until(SECOND, is_published).unwrap();
    fleet.inject_fault(Fault::PowerLoss(leader));
    inject_replica_faults(&mut fleet, Fault::Suspend);
    fleet.run_for(30 * SECOND);
    assert!(!has_global_rule(&fleet));
    inject_replica_faults(&mut fleet, Fault::Resume);
    fleet.run_until(5 * SECOND, has_global_rule).unwrap();
    assert_eq!(fleet.get_status(0).log.diverged_from, None);
}

#[test]
fn suppression_that_ran_out_during_an_outage_stays_ended_after_a_restart() {
    let wipe_disk: fn(_) -> _ = |host| Fault::DamageDisk(host, DiskFault::Wipe);
    for (build_fault, hosts) in [(wipe_disk, 0..1), (Fault::Kill, 0..6)] {
        let mut fleet = start_fleet();
        fleet.edit_policy(|policy| policy.suppress_duration = 12 * SECOND);
        let flood = fleet.start_flood(Flood::new(0, Vector::Ntp, [0]));
        fleet.run_for(2 * SECOND);
        let id = fleet.list_automatic_ids(0, false)[0];
        fleet.execute_operation(0, Operation::Withdraw(id)).unwrap();
        inject_replica_faults(&mut fleet, Fault::Kill);
        fleet.run_for(14 * SECOND);
        inject_replica_faults(&mut fleet, Fault::Restart);
        for host in hosts {
            fleet.inject_fault(build_fault(host));
            fleet.inject_fault(Fault::Restart(host));
        }
        fleet.wait_until_dropped(0..6, flood, 3 * SECOND);
        fleet.assert_promises();
    }
}
