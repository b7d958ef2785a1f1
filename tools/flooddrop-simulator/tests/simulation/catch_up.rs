//! What a server does while it catches up with the log.

use flooddrop_core::{Action, Match, SiteId};
use flooddrop_log::{Operation, RuleSpec};
use flooddrop_simulator::traffic::{Flood, Vector, build_trusted_source, build_victim};
use flooddrop_simulator::{Cut, Fault, FleetConfig};

use crate::fixture::{SECOND, Script, start_custom_fleet, start_fleet};

#[test]
fn replayed_withdrawal_does_not_end_a_later_local_rule() {
    let mut fleet = start_fleet();
    let flood = fleet.start_flood(Flood::new(0, Vector::Ntp, [0]));
    fleet.run_for(3 * SECOND);
    fleet.stop_flood(flood);
    fleet.inject_fault(Fault::Kill(5));
    let id = fleet.list_automatic_ids(0, false)[0];
    fleet.execute_operation(0, Operation::Withdraw(id)).unwrap();
    fleet.run_for(4 * SECOND);
    fleet
        .execute_operation(0, Operation::ClearSuppression(None))
        .unwrap();
    fleet.run_for(SECOND);
    fleet.cut_off_site();
    let flood = fleet.start_flood(Flood::new(0, Vector::Ntp, [0]));
    fleet.run_for(3 * SECOND);
    fleet.inject_fault(Fault::Restart(5));
    assert_eq!(
        fleet.run_until(6 * SECOND, |fleet| !fleet.drops_flood(0, flood)),
        None
    );
    assert_eq!(fleet.get_status(5).revision, fleet.get_status(0).revision);
    assert!(fleet.drops_flood(5, flood));
    fleet.assert_promises();
}

#[test]
fn write_through_a_rebooted_server_is_enforced_there_by_its_reply() {
    let mut fleet = start_custom_fleet(FleetConfig {
        wan_rtt: SECOND / 100,
        servers_per_site: 3,
        ..FleetConfig::default()
    });
    fleet.inject_fault(Fault::Partition(Cut::around(2..3)));
    for victim_index in 100..104 {
        fleet.run_for(2 * SECOND);
        fleet.inject_fault(Fault::Reboot(0));
        fleet.inject_fault(Fault::Restart(0));
        let spec = RuleSpec::new(
            Action::Drop,
            Match::from_destination(build_victim(victim_index)),
        );
        let outcome = fleet.execute_operation(0, Operation::Create(spec)).unwrap();
        assert!(fleet.enforces_rule(0, outcome.rule.unwrap().0));
    }
}

#[test]
fn allowlist_entry_of_another_site_is_only_observed_after_a_power_loss() {
    let mut fleet = start_fleet();
    let spec = RuleSpec {
        sites: [SiteId(1)].into(),
        ..RuleSpec::new(Action::Allow, build_trusted_source(2))
    };
    let outcome = fleet.execute_operation(0, Operation::Create(spec)).unwrap();
    fleet.run_for(SECOND);
    fleet.cut_off_site();
    for fault in [Fault::PowerLoss, Fault::Restart] {
        (0..6).for_each(|host| fleet.inject_fault(fault(host)));
    }
    fleet.run_for(3 * SECOND);
    fleet.call_node(0, |node, now| {
        assert!(
            node.get_rule(now, outcome.rule.unwrap().0)
                .unwrap()
                .is_observed
        );
    });
}
