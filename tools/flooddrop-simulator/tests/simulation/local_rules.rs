//! Agreement, repair and expiry of a site's local rules, without the log.

use flooddrop_simulator::traffic::{Flood, THRESHOLD_PPS, Vector};
use flooddrop_simulator::{Cut, DatagramFaults, Fault, FleetConfig, Simulation};

use crate::fixture::{SECOND, Script, start_custom_fleet, start_fleet};

#[track_caller]
fn assert_site_agrees(fleet: &Simulation) {
    let expected = fleet.list_automatic_ids(0, true);
    assert!(!expected.is_empty());
    for host in 1..6 {
        assert_eq!(
            fleet.list_automatic_ids(host, true),
            expected,
            "host {host}"
        );
    }
}

#[test]
fn servers_derive_equal_rule_ids_without_repair() {
    let mut fleet = start_fleet();
    let flood = fleet.start_syn_flood();
    fleet.wait_until_dropped(0..6, flood, 3 * SECOND);
    fleet.run_for(2 * SECOND);
    assert_site_agrees(&fleet);
    assert!((0..6).all(|host| fleet.find_node(host).unwrap().counters().repair_requests == 0));
    fleet.assert_promises();
}

#[test]
fn server_that_misses_the_deciding_round_in_a_cut_off_site_fetches_the_rule() {
    let mut fleet = start_fleet();
    fleet.cut_off_site();
    let cut = Cut::around([5]);
    fleet.inject_fault(Fault::Partition(cut));
    // One server's share is a third of the threshold, so it cannot decide by itself.
    let flood = fleet.start_flood(Flood {
        pps_per_site: 2 * fleet.config().policy.threshold_pps,
        ..Flood::new(0, Vector::Syn, [0])
    });
    fleet.wait_until_dropped(0..5, flood, 3 * SECOND);
    assert!(!fleet.drops_flood(5, flood));
    // With no further samples, only the repair can give it the rule.
    fleet.stop_flood(flood);
    fleet.run_for(SECOND / 4);
    fleet.inject_fault(Fault::Heal(cut));
    fleet.wait_until_dropped(5..6, flood, 2 * SECOND);
    assert!(fleet.find_node(5).unwrap().counters().local_rules_fetched > 0);
    fleet.run_for(3 * SECOND);
    assert_site_agrees(&fleet);
    fleet.assert_promises();
}

#[test]
fn rule_that_expired_on_a_paused_server_is_replaced_without_a_gap() {
    let mut fleet = start_fleet();
    fleet.cut_off_site();
    let flood = fleet.start_syn_flood();
    fleet.run_for(4 * SECOND);
    let expired_ids = fleet.list_automatic_ids(5, true);
    fleet.inject_fault(Fault::Pause(5));
    fleet.run_for(12 * SECOND);
    fleet.inject_fault(Fault::Resume(5));
    let gap = fleet.run_until(2 * SECOND, |fleet| {
        (0..5).any(|host| !fleet.drops_flood(host, flood))
    });
    assert_eq!(gap, None);
    assert_site_agrees(&fleet);
    assert!(expired_ids.iter().all(|id| !fleet.enforces_rule(5, *id)));
    fleet.assert_promises();
}

#[test]
fn halves_of_a_split_site_defend_themselves_and_then_agree() {
    let mut fleet = start_fleet();
    fleet.cut_off_site();
    let cut = Cut::around(0..3);
    fleet.inject_fault(Fault::Partition(cut));
    let flood = fleet.start_syn_flood();
    fleet.wait_until_dropped(0..6, flood, 3 * SECOND);
    fleet.run_for(3 * SECOND);
    fleet.inject_fault(Fault::Heal(cut));
    fleet.run_for(4 * SECOND);
    assert_site_agrees(&fleet);
    fleet.assert_promises();
}

#[test]
fn restarted_server_fetches_many_rules_under_datagram_loss() {
    let mut fleet = start_fleet();
    fleet.cut_off_site();
    let pps_per_site = 2 * fleet.config().policy.threshold_pps;
    let floods: Vec<_> = (0..24)
        .map(|index| {
            fleet.start_flood(Flood {
                pps_per_site,
                ..Flood::new(index * 9, Vector::Ntp, [0])
            })
        })
        .collect();
    fleet.run_for(3 * SECOND);
    fleet.inject_fault(Fault::SetDatagramFaults(DatagramFaults {
        loss: 0.1,
        duplication: 0.1,
        reordering: 0.05,
    }));
    fleet.inject_fault(Fault::Kill(2));
    fleet.inject_fault(Fault::Restart(2));
    fleet.run_for(2 * SECOND);
    assert!(floods.iter().all(|flood| fleet.drops_flood(2, *flood)));
    assert_site_agrees(&fleet);
    fleet.assert_promises();
}

#[test]
fn repeated_pulse_doubles_the_ttl() {
    // With seeds 4 and 26, the site also judges the first or second pulse as an import.
    for seed in [0, 4, 26] {
        check_pulse_lifetimes(seed);
    }
}

fn check_pulse_lifetimes(seed: u64) {
    let mut fleet = start_custom_fleet(FleetConfig {
        seed,
        ..FleetConfig::default()
    });
    fleet.edit_policy(|policy| policy.rule_ttl = 4 * SECOND);
    for expected_ttl in [4 * SECOND, 8 * SECOND] {
        let flood = fleet.start_syn_flood();
        fleet.run_for(2 * SECOND);
        fleet.stop_flood(flood);
        let lifetime = fleet
            .run_until(20 * SECOND, |fleet| !fleet.drops_flood(0, flood))
            .unwrap();
        assert!(
            lifetime.abs_diff(expected_ttl) < 3 * SECOND / 2,
            "{lifetime:?}"
        );
    }
    fleet.assert_promises();
}

#[test]
fn rule_is_renewed_although_an_earlier_syn_flood_is_in_the_baseline() {
    let mut fleet = Simulation::new(FleetConfig {
        site_count: 1,
        ..FleetConfig::default()
    });
    fleet.run_until(3 * SECOND, |fleet| {
        (0..6).all(|host| fleet.get_status(host).is_ready)
    });
    let earlier_flood = fleet.start_syn_flood();
    fleet.run_for(SECOND * 7 / 10);
    fleet.stop_flood(earlier_flood);
    fleet.run_for(5 * SECOND);
    let flood = fleet.start_flood(Flood {
        pps_per_site: 2 * THRESHOLD_PPS,
        ..Flood::new(0, Vector::Syn, [0])
    });
    fleet.wait_until_dropped(0..6, flood, 3 * SECOND);
    let duration = fleet.config().policy.rule_ttl + SECOND;
    assert_eq!(
        fleet.run_until(duration, |fleet| !fleet.drops_flood(0, flood)),
        None
    );
}

#[test]
fn first_samples_of_a_resumed_server_do_not_enter_the_baseline() {
    for seed in 0..6_u32 {
        let mut fleet = start_custom_fleet(FleetConfig {
            seed: seed.into(),
            site_count: 1,
            ..FleetConfig::default()
        });
        fleet.run_for(3 * SECOND + SECOND / 100 * seed);
        fleet.inject_fault(Fault::Pause(0));
        (1..6).for_each(|host| fleet.inject_fault(Fault::Suspend(host)));
        fleet.run_for(3 * SECOND);
        let flood = fleet.start_flood(Flood::new(1, Vector::Ntp, [0]));
        (0..6).for_each(|host| fleet.inject_fault(Fault::Resume(host)));
        fleet.wait_until_dropped(0..6, flood, 3 * SECOND);
        let id = fleet.list_automatic_ids(0, true)[0];
        let evidence = fleet.find_filter(0).unwrap().rules[&id].0.evidence.clone();
        assert_eq!(
            evidence.unwrap().matched_baseline_sample_count,
            0,
            "seed {seed}"
        );
    }
}
