//! The path from a site's rule to the fleet, at 200 ms between sites.

use flooddrop_log::Operation;
use flooddrop_node::EventKind;
use flooddrop_simulator::traffic::{Flood, Vector};
use flooddrop_simulator::{Cut, Fault, FleetConfig, HostIndex};

use crate::fixture::{SECOND, Script, start_custom_fleet, start_fleet};

#[test]
fn fleet_drops_within_500_ms_of_the_site() {
    for seed in 0..4 {
        let mut fleet = start_custom_fleet(FleetConfig {
            seed,
            ..FleetConfig::default()
        });
        let flood = fleet.start_syn_flood();
        fleet.wait_until_dropped(0..6, flood, 3 * SECOND);
        fleet.wait_until_dropped(0..18, flood, SECOND / 2);
        fleet.assert_promises();
    }
}

/// Injects `build_fault` into the first `count` servers in the relays' order as a flood starts.
fn assert_takeover(
    count: usize,
    deadline: std::time::Duration,
    build_fault: fn(HostIndex) -> Fault,
) {
    for seed in 0..4 {
        let mut fleet = start_custom_fleet(FleetConfig {
            seed,
            ..FleetConfig::default()
        });
        for host in fleet.rank_relays().into_iter().take(count) {
            fleet.inject_fault(build_fault(host));
        }
        let flood = fleet.start_syn_flood();
        let site_time = fleet.wait_until_dropped(0..6, flood, 3 * SECOND);
        // Failure detection runs at the same time as the site's detection of the flood.
        fleet.wait_until_dropped(
            6..18,
            flood,
            deadline.saturating_sub(site_time).max(SECOND / 2),
        );
        fleet.assert_promises();
    }
}

fn cut_wan(host: HostIndex) -> Fault {
    Fault::Partition(Cut::between([host], FleetConfig::default().replicas()))
}

#[test]
fn rule_is_published_when_both_relays_are_killed() {
    assert_takeover(2, SECOND, Fault::Kill);
}

#[test]
fn rule_is_published_when_both_relays_are_paused() {
    assert_takeover(2, SECOND, Fault::Pause);
}

#[test]
fn rule_is_published_when_both_relays_have_lost_the_wan() {
    assert_takeover(2, SECOND, cut_wan);
}

#[test]
fn rule_is_published_when_only_the_last_server_has_the_wan() {
    assert_takeover(5, 5 * SECOND, cut_wan);
}

#[test]
fn site_follows_the_log_when_its_relays_have_lost_the_wan() {
    let mut fleet = start_fleet();
    for host in fleet.rank_relays().into_iter().take(4) {
        fleet.inject_fault(cut_wan(host));
    }
    let id = fleet.save_idle_rule();
    fleet.run_for(4 * SECOND);
    assert!((0..6).all(|host| fleet.enforces_rule(host, id)));
    fleet.assert_promises();
}

#[test]
fn site_that_reconnects_after_its_flood_publishes_nothing() {
    let mut fleet = start_fleet();
    fleet.edit_policy(|policy| policy.rule_ttl = 60 * SECOND);
    let cut = fleet.cut_off_site();
    // A proposal that is already in a socket's buffer stays valid for 20 s.
    fleet.run_for(2 * SECOND);
    let flood = fleet.start_syn_flood();
    fleet.run_for(3 * SECOND);
    fleet.stop_flood(flood);
    fleet.run_for(10 * SECOND);
    fleet.inject_fault(Fault::Heal(cut));
    fleet.run_for(6 * SECOND);
    assert!(fleet.drops_flood(0, flood) && fleet.get_status(0).log.is_connected);
    assert_eq!(fleet.list_automatic_ids(17, false), []);
    fleet.assert_promises();
}

#[test]
fn attacked_site_keeps_dropping_when_another_sites_rule_expires_during_a_partition() {
    let mut fleet = start_fleet();
    let first_flood = fleet.start_flood(Flood::new(0, Vector::Syn, [1]));
    fleet.run_for(3 * SECOND);
    let flood = fleet.start_syn_flood();
    fleet.stop_flood(first_flood);
    let global_ids = fleet.list_automatic_ids(0, false);
    let cut = fleet.cut_off_site();
    fleet.run_for(12 * SECOND);
    fleet.inject_fault(Fault::Heal(cut));
    assert_eq!(
        fleet.run_until(6 * SECOND, |fleet| (0..6)
            .any(|host| !fleet.drops_flood(host, flood))),
        None
    );
    assert!(!fleet.enforces_rule(0, global_ids[0]));
    fleet.assert_promises();
}

#[test]
fn full_log_refuses_visibly_and_takes_the_rule_once_there_is_room() {
    let mut fleet = start_fleet();
    fleet.edit_policy(|policy| policy.rule_limit = 1);
    let id = fleet.save_idle_rule();
    let flood = fleet.start_syn_flood();
    fleet.run_for(4 * SECOND);
    assert!(fleet.drops_flood(0, flood) && !fleet.drops_flood(17, flood));
    let relay = fleet.rank_relays()[0];
    let mut events = fleet.history().batches[usize::from(relay)]
        .iter()
        .flat_map(|batch| &batch.events);
    assert!(events.any(|event| matches!(event.kind, EventKind::Refuse { .. }) && event.revision.is_none()));
    assert!(fleet.find_node(relay).unwrap().counters().proposals_refused > 0);
    fleet
        .execute_operation(17, Operation::Withdraw(id))
        .unwrap();
    fleet.wait_until_dropped(0..18, flood, 3 * SECOND);
    fleet.assert_promises();
}

#[test]
fn site_whose_own_traffic_matches_a_foreign_rule_holds_it_in_observe_mode() {
    let mut fleet = start_fleet();
    // At a higher rate, the site would have enough samples to judge these replies a flood itself.
    let pps_per_site = fleet.config().policy.threshold_pps / 50;
    let service = fleet.start_flood(Flood {
        pps_per_site,
        ..Flood::new(0, Vector::Ntp, [1])
    });
    fleet.run_for(35 * SECOND);
    let flood = fleet.start_flood(Flood::new(0, Vector::Ntp, [0]));
    assert_eq!(
        fleet.run_until(4 * SECOND, |fleet| (6..12)
            .any(|host| fleet.drops_flood(host, service))),
        None
    );
    assert!(
        (0..6)
            .chain(12..18)
            .all(|host| fleet.drops_flood(host, flood))
    );
    assert!((6..12).all(|host| !fleet.get_status(host).held_rules.is_empty()));
    fleet.assert_promises();
}
