//! What an agent enforces after a restart, with each kind of disk.

use flooddrop_core::{Action, Author};
use flooddrop_log::Operation;
use flooddrop_node::{EnforcementLevel, EventKind, OverrideScope, OverrideTarget};
use flooddrop_simulator::traffic::{Flood, Vector, build_trusted_source};
use flooddrop_simulator::{
    Cut, DiskFault, Fault, FleetConfig, PlantedBug, Promise, Simulation, check_promises,
};

use crate::fixture::{SECOND, Script, start_custom_fleet, start_fleet};

fn reboot_hosts(fleet: &mut Simulation, hosts: std::ops::Range<u16>) {
    for fault in [Fault::Reboot, Fault::Restart] {
        hosts
            .clone()
            .for_each(|host| fleet.inject_fault(fault(host)));
    }
}

#[test]
fn intact_disk_is_enforced_within_300_ms_even_when_cut_off() {
    let mut fleet = start_fleet();
    let id = fleet.save_idle_rule();
    for fault in [
        Fault::Partition(Cut::around([0])),
        Fault::Kill(0),
        Fault::Restart(0),
    ] {
        fleet.inject_fault(fault);
    }
    fleet.run_for(SECOND * 301 / 1000);
    assert!(fleet.enforces_rule(0, id) && fleet.get_status(0).is_ready);
    fleet.assert_promises();
}

#[test]
fn restored_disk_does_not_bring_back_a_withdrawn_rule() {
    let mut fleet = start_fleet();
    let (withdrawn_id, live_id) = (fleet.save_idle_rule(), fleet.save_idle_rule());
    fleet.inject_fault(Fault::BackUpDisk(0));
    fleet
        .execute_operation(0, Operation::Withdraw(withdrawn_id))
        .unwrap();
    let cut = Cut::around([0]);
    for fault in [
        Fault::Partition(cut),
        Fault::DamageDisk(0, DiskFault::RestoreBackup),
        Fault::Restart(0),
    ] {
        fleet.inject_fault(fault);
    }
    fleet.run_for(6 * SECOND);
    assert!(fleet.find_filter(0).unwrap().rules.is_empty() && !fleet.get_status(0).is_ready);
    fleet.inject_fault(Fault::Heal(cut));
    fleet.run_for(5 * SECOND);
    assert!(fleet.enforces_rule(0, live_id) && !fleet.enforces_rule(0, withdrawn_id));
    fleet.assert_promises();
}

#[test]
fn wiped_server_in_a_cut_off_site_drops_the_flood_under_its_quorums_state() {
    let mut fleet = start_fleet();
    let (allow_id, drop_id) = (
        fleet.save_rule(Action::Allow, build_trusted_source(2)),
        fleet.save_idle_rule(),
    );
    fleet.cut_off_site();
    let flood = fleet.start_syn_flood();
    for host in [fleet.rank_relays()[0], fleet.rank_relays()[5]] {
        fleet.inject_fault(Fault::DamageDisk(host, DiskFault::Wipe));
        fleet.inject_fault(Fault::Restart(host));
        fleet.wait_until_dropped(0..6, flood, 3 * SECOND);
        assert!(fleet.enforces_rule(host, allow_id) && fleet.enforces_rule(host, drop_id));
        assert!(fleet.get_status(host).is_ready);
    }
    fleet.assert_promises();
}

#[test]
fn rolling_reboot_without_the_log_keeps_every_rule() {
    for servers_per_site in [2, 3, 6] {
        let mut fleet = start_custom_fleet(FleetConfig {
            servers_per_site,
            ..FleetConfig::default()
        });
        let id = fleet.save_idle_rule();
        fleet.cut_off_site();
        for host in 0..servers_per_site {
            reboot_hosts(&mut fleet, host..host + 1);
            let time = fleet.run_until(SECOND, |fleet| fleet.get_status(host).is_ready);
            assert!(time.is_some() && fleet.enforces_rule(host, id));
        }
        fleet.assert_promises();
    }
}

#[test]
fn cut_off_site_detects_after_a_power_loss_but_is_not_ready() {
    let mut fleet = start_fleet();
    let drop_id = fleet.save_idle_rule();
    let allow_id = fleet.save_rule(Action::Allow, build_trusted_source(2));
    fleet.cut_off_site();
    for fault in [Fault::PowerLoss, Fault::Restart] {
        (0..6).for_each(|host| fleet.inject_fault(fault(host)));
    }
    let flood = fleet.start_flood(Flood::new(0, Vector::Ntp, [0]));
    fleet.wait_until_dropped(0..6, flood, 3 * SECOND);
    fleet.run_for(6 * SECOND);
    for host in 0..6 {
        let status = fleet.get_status(host);
        assert_eq!(
            (status.enforcement, status.is_ready),
            (EnforcementLevel::Local, false)
        );
        assert!(fleet.enforces_rule(host, allow_id) && !fleet.enforces_rule(host, drop_id));
    }
    fleet.assert_promises();
}

/// Only server 0 applies a withdrawal. It then loses power, and reaches only its peers.
#[test]
fn withdrawal_survives_a_power_loss_only_because_it_is_synced() {
    let breaks_version_order = |seed, planted_bug| {
        let mut fleet = start_custom_fleet(FleetConfig {
            seed,
            planted_bug,
            site_count: 1,
            ..FleetConfig::default()
        });
        let (id, peer_cut) = (fleet.save_idle_rule(), Cut::around(1..6));
        fleet.inject_fault(Fault::Partition(peer_cut));
        fleet.execute_operation(0, Operation::Withdraw(id)).unwrap();
        fleet.cut_off_site();
        for fault in [
            Fault::PowerLoss(0),
            Fault::Heal(peer_cut),
            Fault::Restart(0),
        ] {
            fleet.inject_fault(fault);
        }
        fleet.run_for(3 * SECOND);
        assert!(fleet.get_status(0).is_ready);
        let violations = check_promises(&fleet.into_history());
        violations
            .iter()
            .any(|entry| entry.promise == Promise::VersionOrder)
    };
    assert!(!(0..8).any(|seed| breaks_version_order(seed, None)));
    assert!((0..8).any(|seed| breaks_version_order(seed, Some(PlantedBug::SkippedAgentSync))));
}

#[test]
fn wiped_server_does_not_adopt_one_stale_peers_allowlist() {
    let mut fleet = start_fleet();
    let (stale_cut, pair_cut) = (Cut::around([1]), Cut::around([0, 1]));
    fleet.inject_fault(Fault::Partition(stale_cut));
    let allow_id = fleet.save_rule(Action::Allow, build_trusted_source(2));
    fleet.cut_off_site();
    for fault in [
        Fault::Partition(pair_cut),
        Fault::DamageDisk(0, DiskFault::Wipe),
        Fault::Heal(stale_cut),
    ] {
        fleet.inject_fault(fault);
    }
    reboot_hosts(&mut fleet, 0..1);
    fleet.run_for(6 * SECOND);
    assert_eq!(fleet.get_status(0).enforcement, EnforcementLevel::None);
    fleet.inject_fault(Fault::Heal(pair_cut));
    fleet.run_for(3 * SECOND);
    assert!(fleet.get_status(0).is_ready && fleet.enforces_rule(0, allow_id));
    fleet.assert_promises();
}

/// Only server 0 has an allowlist entry when its cut-off site reboots. It enforces that under an
/// unconfirmed quorum, and then restarts with an old disk.
#[test]
fn restart_with_an_old_disk_loses_nothing_that_was_enforced_under_a_rebooted_quorum() {
    let mut fleet = start_fleet();
    fleet.inject_fault(Fault::BackUpDisk(0));
    (1..6).for_each(|host| fleet.inject_fault(Fault::Reboot(host)));
    let allow_id = fleet.save_rule(Action::Allow, build_trusted_source(2));
    fleet.run_for(2 * SECOND);
    let cut = fleet.cut_off_site();
    reboot_hosts(&mut fleet, 0..6);
    // The peers cannot fetch the newer state.
    fleet.inject_fault(Fault::SetPortBlocked(0, true));
    fleet
        .run_until(3 * SECOND, |fleet| fleet.enforces_rule(0, allow_id))
        .unwrap();
    fleet.inject_fault(Fault::DamageDisk(0, DiskFault::RestoreBackup));
    fleet.inject_fault(Fault::Restart(0));
    let delay = fleet.run_until(3 * SECOND, |fleet| {
        fleet.get_status(0).enforcement > EnforcementLevel::None
    });
    assert_eq!(delay, None);
    fleet.inject_fault(Fault::Heal(cut));
    fleet
        .run_until(5 * SECOND, |fleet| fleet.enforces_rule(0, allow_id))
        .unwrap();
    fleet.assert_promises();
}

#[test]
fn wiped_servers_that_copy_one_stale_disk_are_no_quorum() {
    let mut fleet = start_fleet();
    let stale_cut = Cut::around([0]);
    fleet.inject_fault(Fault::Partition(stale_cut));
    fleet.save_rule(Action::Allow, build_trusted_source(2));
    fleet.cut_off_site();
    (1..6).for_each(|host| fleet.inject_fault(Fault::DamageDisk(host, DiskFault::Wipe)));
    fleet.inject_fault(Fault::Heal(stale_cut));
    for _ in 0..2 {
        reboot_hosts(&mut fleet, 1..6);
        fleet.run_for(3 * SECOND);
        assert!((1..6).all(|host| fleet.get_status(host).enforcement == EnforcementLevel::None));
    }
}

#[test]
fn restarted_servers_find_each_other_with_every_seed_down() {
    let mut fleet = start_custom_fleet(FleetConfig {
        seed_address_count: 2,
        ..FleetConfig::default()
    });
    (0..6).for_each(|host| fleet.inject_fault(Fault::PowerLoss(host)));
    (2..6).for_each(|host| fleet.inject_fault(Fault::Restart(host)));
    fleet.run_for(SECOND);
    assert!((2..6).all(|host| fleet.get_status(host).site.contributor_count == 4));
}

#[test]
fn rebooted_cut_off_site_waits_until_an_override_trusts_its_disks() {
    let mut fleet = start_fleet();
    let id = fleet.save_idle_rule();
    fleet.cut_off_site();
    let count_enforcing =
        |fleet: &Simulation| (0..6).filter(|host| fleet.enforces_rule(*host, id)).count();
    for (scope, expected_count) in [
        (OverrideScope::Site, 6),
        (OverrideScope::Server, 1),
        (OverrideScope::Site, 6),
    ] {
        reboot_hosts(&mut fleet, 0..6);
        fleet.run_for(2 * SECOND);
        assert_eq!(
            count_enforcing(&fleet),
            0,
            "an earlier override must not apply to this boot"
        );
        fleet.call_node(3, |node, now| {
            node.set_override(now, scope, OverrideTarget::TrustDisk, Author::default())
                .unwrap();
        });
        fleet.run_for(SECOND);
        assert_eq!(count_enforcing(&fleet), expected_count);
    }
    fleet.assert_promises();
}

#[test]
fn full_disk_does_not_stop_filtering_and_is_rewritten_later() {
    let mut fleet = start_fleet();
    fleet.inject_fault(Fault::SetDiskFull(0, true));
    let id = fleet.save_idle_rule();
    assert!(fleet.enforces_rule(0, id));
    fleet.inject_fault(Fault::SetDiskFull(0, false));
    fleet.run_for(6 * SECOND);
    fleet.inject_fault(Fault::Kill(0));
    fleet.inject_fault(Fault::Restart(0));
    assert!(
        fleet
            .find_node(0)
            .unwrap()
            .log_state()
            .rules()
            .get(id)
            .is_some()
    );
    fleet.run_for(SECOND / 8);
    assert!(fleet.enforces_rule(0, id));
    fleet.assert_promises();
}

#[test]
fn restarts_during_a_flood_keep_the_ids_of_the_local_rules() {
    let mut fleet = start_fleet();
    fleet.start_syn_flood();
    fleet.run_for(10 * SECOND);
    let expected_ids = fleet.list_automatic_ids(0, true);
    assert!(!expected_ids.is_empty());
    for host in (0..6).cycle().take(18) {
        fleet.inject_fault(Fault::Kill(host));
        fleet.inject_fault(Fault::Restart(host));
        fleet.run_for(SECOND * 9 / 8);
        assert_eq!(fleet.list_automatic_ids(host, true), expected_ids);
    }
    fleet.assert_promises();
}

/// The burst is too short for a rule, and stays in the baseline.
#[test]
fn short_burst_at_start_up_does_not_immunize_a_flood() {
    for seed in 0..4 {
        let mut fleet = Simulation::new(FleetConfig {
            seed,
            site_count: 1,
            servers_per_site: 3,
            ..FleetConfig::default()
        });
        fleet
            .run_until(3 * SECOND, |fleet| {
                (0..3).all(|host| fleet.get_status(host).is_ready)
            })
            .unwrap();
        let flood = Flood::new(2, Vector::Ntp, [0]);
        let burst = fleet.start_flood(Flood {
            pps_per_site: 620_000,
            ..flood.clone()
        });
        fleet.run_for(SECOND / 50);
        fleet.stop_flood(burst);
        fleet.run_for(8 * SECOND);
        let flood = fleet.start_flood(flood);
        fleet.wait_until_dropped(0..3, flood, 3 * SECOND);
    }
}

/// The peers hear in the rounds that server 0 is ahead, but cannot fetch the withdrawal.
#[test]
fn quorum_that_has_heard_of_a_lost_withdrawal_restores_no_drop_rule() {
    for disk_fault in [DiskFault::RestoreBackup, DiskFault::Wipe] {
        let mut fleet = start_custom_fleet(FleetConfig {
            site_count: 1,
            ..FleetConfig::default()
        });
        let (id, host) = (fleet.save_idle_rule(), fleet.rank_relays()[0]);
        fleet.inject_fault(Fault::BackUpDisk(host));
        fleet.inject_fault(Fault::Partition(Cut {
            senders: (0..6).filter(|peer| *peer != host).collect(),
            receivers: fleet.config().replicas().collect(),
            is_one_way: false,
        }));
        // A restart closes the peers' connections to the server.
        for fault in [
            Fault::SetPortBlocked(host, true),
            Fault::Kill(host),
            Fault::Restart(host),
        ] {
            fleet.inject_fault(fault);
        }
        fleet.run_for(3 * SECOND);
        fleet
            .execute_operation(host, Operation::Withdraw(id))
            .unwrap();
        fleet.run_for(SECOND / 4);
        assert_eq!(
            (0..6).filter(|peer| fleet.enforces_rule(*peer, id)).count(),
            5
        );
        fleet.cut_off_site();
        for fault in [
            Fault::Reboot(host),
            Fault::DamageDisk(host, disk_fault),
            Fault::Restart(host),
        ] {
            fleet.inject_fault(fault);
        }
        assert_eq!(
            fleet.run_until(5 * SECOND, |fleet| fleet.enforces_rule(host, id)),
            None
        );
        assert_eq!(fleet.get_status(host).enforcement, EnforcementLevel::Local);
    }
}

#[test]
fn restarted_server_has_an_event_for_each_change_of_its_downtime() {
    for host in 0..5 {
        let mut fleet = start_custom_fleet(FleetConfig {
            site_count: 1,
            wan_rtt: SECOND / 1000,
            ..FleetConfig::default()
        });
        fleet.inject_fault(Fault::Kill(host));
        let id = fleet.save_idle_rule();
        fleet.inject_fault(Fault::Restart(host));
        fleet.run_for(3 * SECOND);
        let batches = &fleet.history().batches[usize::from(host)];
        let mut events = batches.iter().flat_map(|batch| &batch.events);
        assert!(events.any(|event| matches!(&event.kind, EventKind::Create(created) if created.rule.decode_id() == id)), "host {host}");
    }
}
