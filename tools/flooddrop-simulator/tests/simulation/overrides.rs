//! Site overrides that are written on servers which cannot reach each other.

use flooddrop_core::Author;
use flooddrop_node::{OverrideScope, OverrideTarget};
use flooddrop_simulator::{Cut, DiskFault, Fault, FleetConfig, HostIndex, Simulation};

use crate::fixture::{SECOND, Script, start_custom_fleet, start_fleet};

fn write_override(fleet: &mut Simulation, host: HostIndex, is_set: bool) {
    let (scope, target) = (OverrideScope::Site, OverrideTarget::DisableAll);
    fleet.call_node(host, |node, now| {
        let result = if is_set {
            node.set_override(now, scope, target, Author::default())
        } else {
            node.clear_override(now, scope, target)
        };
        result.unwrap();
    });
}

#[track_caller]
fn assert_override_count(fleet: &mut Simulation, expected_count: usize) {
    fleet.run_for(4 * SECOND);
    let counts =
        [0, 1, 2, 3, 4, 5].map(|host| fleet.find_node(host).unwrap().iter_overrides().count());
    assert_eq!(counts, [expected_count; 6]);
}

#[test]
fn override_on_a_restarted_or_wiped_server_survives_an_earlier_clear() {
    for seed in 0..4 {
        let mut fleet = start_custom_fleet(FleetConfig {
            seed,
            site_count: 1,
            ..FleetConfig::default()
        });
        write_override(&mut fleet, 0, true);
        fleet.run_for(SECOND);
        fleet.inject_fault(if seed % 2 == 0 {
            Fault::Kill(0)
        } else {
            Fault::DamageDisk(0, DiskFault::Wipe)
        });
        for is_set in [false, true, false] {
            write_override(&mut fleet, 1, is_set);
            fleet.run_for(SECOND);
        }
        fleet.inject_fault(Fault::Restart(0));
        write_override(&mut fleet, 0, true);
        assert_override_count(&mut fleet, 1);
        write_override(&mut fleet, 3, false);
        assert_override_count(&mut fleet, 0);
    }
}

#[test]
fn clear_in_a_split_site_ends_only_the_override_that_it_has_seen() {
    for is_cleared in [false, true] {
        let mut fleet = start_fleet();
        let cut = Cut::around(0..1);
        fleet.inject_fault(Fault::Partition(cut));
        fleet.inject_fault(Fault::Pause(0));
        fleet.run_for(12 * SECOND);
        fleet.inject_fault(Fault::Resume(0));
        write_override(&mut fleet, 1, true);
        if is_cleared {
            write_override(&mut fleet, 1, false);
        }
        write_override(&mut fleet, 0, true);
        fleet.inject_fault(Fault::Heal(cut));
        assert_override_count(&mut fleet, 1);
        write_override(&mut fleet, 2, false);
        assert_override_count(&mut fleet, 0);
    }
}

#[test]
fn stored_trust_disk_override_does_not_apply_to_later_processes() {
    for seed in 0..6 {
        let mut fleet = start_custom_fleet(FleetConfig {
            seed,
            ..FleetConfig::default()
        });
        let id = fleet.save_idle_rule();
        fleet.cut_off_site();
        (0..6).for_each(|host| fleet.inject_fault(Fault::PowerLoss(host)));
        fleet.inject_fault(Fault::Restart(0));
        fleet.run_for(SECOND);
        fleet.call_node(0, |node, now| {
            let (scope, target) = (OverrideScope::Site, OverrideTarget::TrustDisk);
            node.set_override(now, scope, target, Author::default())
                .unwrap();
        });
        fleet.run_for(SECOND);
        fleet.inject_fault(Fault::PowerLoss(0));
        for hosts in [1..3, 0..1] {
            hosts.for_each(|host| fleet.inject_fault(Fault::Restart(host)));
            fleet.run_for(3 * SECOND);
        }
        for host in 0..3 {
            assert_eq!(fleet.find_node(host).unwrap().iter_overrides().count(), 1);
            assert!(!fleet.enforces_rule(host, id), "seed {seed}, host {host}");
        }
    }
}

#[test]
fn requests_through_different_servers_apply_in_their_order_within_a_round() {
    let mut fleet = start_fleet();
    write_override(&mut fleet, 0, true);
    assert_override_count(&mut fleet, 1);
    for (host, is_set) in [(1, true), (0, false)] {
        write_override(&mut fleet, host, is_set);
        fleet.run_for(SECOND / 500);
    }
    assert_override_count(&mut fleet, 0);
}

#[test]
fn starting_server_enforces_nothing_before_it_has_the_sites_overrides() {
    let faults = [
        Fault::Kill(0),
        Fault::Reboot(0),
        Fault::DamageDisk(0, DiskFault::Wipe),
    ];
    for (seed, fault) in (0..9).zip(faults.into_iter().cycle()) {
        let mut fleet = start_custom_fleet(FleetConfig {
            seed,
            site_count: 1,
            wan_rtt: SECOND / 1000,
            ..FleetConfig::default()
        });
        let id = fleet.save_idle_rule();
        let timeout = if matches!(fault, Fault::Kill(_)) {
            SECOND / 8
        } else {
            2 * SECOND
        };
        fleet.inject_fault(fault);
        write_override(&mut fleet, 1, true);
        fleet.run_for(SECOND * u32::try_from(1 + seed / 3).unwrap());
        fleet.inject_fault(Fault::Restart(0));
        let delay = fleet.run_until(timeout, |fleet| fleet.enforces_rule(0, id));
        let override_count = fleet.find_node(0).unwrap().iter_overrides().count();
        assert_eq!((delay.is_some(), override_count), (true, 1), "seed {seed}");
    }
}
