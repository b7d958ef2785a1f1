//! Withdrawal, observe mode, overrides and what a site reports.

use flooddrop_core::{Action, Author, Mode, PrefixOverride, SiteId, SiteOverride};
use flooddrop_detect::AttackEventKind;
use flooddrop_log::{Operation, RefusalKind};
use flooddrop_node::{OverrideError, OverrideScope, OverrideTarget, TrafficRates};
use flooddrop_simulator::traffic::{Flood, Vector, build_victim};
use flooddrop_simulator::{Fault, FleetConfig, Simulation};

use crate::fixture::{SECOND, Script, start_custom_fleet, start_fleet};

fn list_dropping_hosts(fleet: &Simulation, flood: usize) -> Vec<u16> {
    fleet
        .config()
        .agents()
        .filter(|host| fleet.drops_flood(*host, flood))
        .collect()
}

/// Returns the rule that drops the most of a SYN flood, whose rules divide its windows among them.
fn find_widest_syn_rule(fleet: &Simulation, is_local: bool) -> flooddrop_core::RuleId {
    let rules = &fleet.find_filter(0).unwrap().rules;
    let ids = fleet.list_automatic_ids(0, is_local).into_iter();
    ids.max_by_key(|id| {
        let windows = rules[id]
            .0
            .matcher
            .get_range(flooddrop_core::Field::TcpWindow);
        windows.map_or(u32::MAX, |range| range.max - range.min)
    })
    .unwrap()
}

#[test]
fn withdrawal_by_global_or_local_id_ends_all_copies_until_the_suppression_is_cleared() {
    for (seed, is_local) in [(0, false), (0, true), (19, false)] {
        let mut fleet = start_custom_fleet(FleetConfig {
            seed,
            ..FleetConfig::default()
        });
        let flood = fleet.start_flood(Flood::new(0, Vector::Syn, [0, 1]));
        fleet.run_for(4 * SECOND);
        let id = find_widest_syn_rule(&fleet, is_local);
        let matcher = fleet.find_filter(0).unwrap().rules[&id].0.matcher.clone();
        // The flood's other rules stay, and can drop so many probes that it counts as dropped.
        let list_enforcing_hosts = |fleet: &Simulation| {
            let has_overlapping_rule = |host: &u16| {
                let mut rules = fleet.find_filter(*host).unwrap().rules.values();
                rules.any(|(rule, _)| {
                    rule.action != Action::Allow && rule.matcher.overlaps(&matcher)
                })
            };
            (0..18).filter(has_overlapping_rule).collect::<Vec<_>>()
        };
        let outcome = fleet.execute_operation(0, Operation::Withdraw(id)).unwrap();
        assert_eq!(outcome.rule.unwrap().0, id);
        assert!(!fleet.enforces_rule(0, id));
        assert_eq!(
            fleet
                .execute_operation(0, Operation::Withdraw(id))
                .unwrap_err()
                .kind,
            RefusalKind::NotFound
        );
        fleet.run_for(SECOND);
        assert_eq!(
            fleet.run_until(4 * SECOND, |fleet| !list_enforcing_hosts(fleet).is_empty()),
            None
        );
        fleet
            .execute_operation(0, Operation::ClearSuppression(None))
            .unwrap();
        let is_restored = |fleet: &Simulation| {
            list_enforcing_hosts(fleet).len() == 18 && list_dropping_hosts(fleet, flood).len() == 18
        };
        assert!(fleet.run_until(4 * SECOND, is_restored).is_some());
        fleet.assert_promises();
    }
}

#[test]
fn suppression_ends_on_time_at_a_site_without_the_log() {
    check_suppression_ends_without_the_log(false);
}

#[test]
fn ended_suppression_does_not_return_after_an_outage_of_the_whole_log() {
    check_suppression_ends_without_the_log(true);
}

fn check_suppression_ends_without_the_log(is_log_down: bool) {
    let mut fleet = start_fleet();
    fleet.edit_policy(|policy| policy.suppress_duration = 10 * SECOND);
    let flood = fleet.start_syn_flood();
    fleet.run_for(4 * SECOND);
    let id = find_widest_syn_rule(&fleet, false);
    fleet.execute_operation(0, Operation::Withdraw(id)).unwrap();
    fleet.run_for(SECOND);
    let cut = fleet.cut_off_site();
    let replicas = fleet.config().replicas().filter(|_| is_log_down);
    let replicas: Vec<_> = replicas.collect();
    for &host in &replicas {
        fleet.inject_fault(Fault::Kill(host));
    }
    let is_dropped = |fleet: &Simulation| !list_dropping_hosts(fleet, flood).is_empty();
    assert_eq!(fleet.run_until(8 * SECOND, is_dropped), None);
    fleet.wait_until_dropped(0..6, flood, 4 * SECOND);
    fleet.inject_fault(Fault::Heal(cut));
    for &host in &replicas {
        fleet.inject_fault(Fault::Restart(host));
    }
    let is_passed = |fleet: &Simulation| (0..6).any(|host| !fleet.drops_flood(host, flood));
    assert_eq!(fleet.run_until(6 * SECOND, is_passed), None);
    fleet.assert_promises();
}

#[test]
fn observe_mode_applies_to_the_fleet_a_site_or_a_prefix() {
    let mut fleet = start_fleet();
    fleet.edit_policy(|policy| policy.mode = Mode::Observe);
    let floods =
        [0, 1].map(|victim_index| fleet.start_flood(Flood::new(victim_index, Vector::Ntp, [0])));
    fleet.run_for(4 * SECOND);
    let count_dropping_hosts =
        |fleet: &Simulation| floods.map(|flood| list_dropping_hosts(fleet, flood).len());
    assert!(fleet.list_automatic_ids(17, false).len() >= 2);
    assert_eq!(count_dropping_hosts(&fleet), [0, 0]);
    let mode = Some(Mode::Observe);
    fleet.edit_policy(|policy| {
        policy.site_overrides.push(SiteOverride {
            site: SiteId(0),
            mode,
            threshold_pps: None,
            threshold_bps: None,
            overload_pps: None,
        });
    });
    assert_eq!(
        list_dropping_hosts(&fleet, floods[0]),
        (6..18).collect::<Vec<_>>()
    );
    fleet.edit_policy(|policy| {
        policy.prefix_overrides.push(PrefixOverride {
            prefix: build_victim(1).truncate(48),
            mode,
            threshold_pps: None,
            threshold_bps: None,
        });
    });
    assert_eq!(count_dropping_hosts(&fleet), [18, 0]);
    fleet.assert_promises();
}

#[test]
fn overrides_apply_to_a_server_or_a_site_without_the_log_and_survive_a_restart() {
    let mut fleet = start_fleet();
    fleet.edit_policy(|policy| policy.rule_ttl = 60 * SECOND);
    let flood = fleet.start_syn_flood();
    fleet.run_for(4 * SECOND);
    fleet.cut_off_site();
    let global_id = find_widest_syn_rule(&fleet, false);
    for target in [
        OverrideTarget::DisableAll,
        OverrideTarget::DisableRule(global_id),
    ] {
        for (scope, first_dropping_host) in [(OverrideScope::Server, 1), (OverrideScope::Site, 6)] {
            fleet.call_node(0, |node, now| {
                node.set_override(now, scope, target, Author::default())
                    .unwrap();
            });
            assert!(!fleet.drops_flood(0, flood));
            fleet.run_for(SECOND / 4);
            assert_eq!(
                list_dropping_hosts(&fleet, flood),
                (first_dropping_host..18).collect::<Vec<_>>()
            );
            fleet.inject_fault(Fault::Kill(0));
            fleet.inject_fault(Fault::Restart(0));
            assert_eq!(
                fleet.run_until(SECOND, |fleet| fleet.drops_flood(0, flood)),
                None
            );
            // A server that is down while the override is cleared must not bring it back.
            fleet.inject_fault(Fault::Kill(4));
            fleet.call_node(0, |node, now| {
                node.clear_override(now, scope, target).unwrap();
                assert_eq!(
                    node.clear_override(now, scope, target),
                    Err(OverrideError::NotSet)
                );
            });
            fleet.run_for(SECOND / 4);
            fleet.inject_fault(Fault::Restart(4));
            fleet.run_for(SECOND);
            assert_eq!(list_dropping_hosts(&fleet, flood).len(), 18);
        }
    }
    fleet.assert_promises();
}

#[test]
fn every_server_reports_the_start_and_the_end_of_an_attack_once() {
    let mut fleet = start_fleet();
    let flood = fleet.start_syn_flood();
    fleet.run_for(4 * SECOND);
    fleet.stop_flood(flood);
    fleet.run_for(12 * SECOND);
    for kind in [AttackEventKind::Started, AttackEventKind::Ended] {
        let attacks = fleet.history().attacks.iter();
        let mut hosts: Vec<_> = attacks
            .filter(|(_, attack)| attack.kind == kind)
            .map(|(host, _)| *host)
            .collect();
        hosts.sort_unstable();
        assert_eq!(hosts, [0, 1, 2, 3, 4, 5]);
    }
    fleet.assert_promises();
}

#[test]
fn every_server_reports_its_sites_totals() {
    let mut fleet = start_fleet();
    for host in 0..6 {
        let rates = TrafficRates {
            passed_pps: 1000 * u64::from(host),
            dropped_pps: 7,
            ..TrafficRates::default()
        };
        fleet.call_node(host, |node, _| node.set_traffic_rates(rates));
    }
    fleet.inject_fault(Fault::Kill(5));
    fleet.run_for(2 * SECOND);
    for status in (0..5).map(|host| fleet.get_status(host)) {
        let totals = status.site.totals;
        assert_eq!(
            (
                totals.rates.passed_pps,
                totals.rates.dropped_pps,
                totals.ready_count,
                totals.log_connected_count
            ),
            (10_000, 35, 5, 5)
        );
        assert_eq!(
            [status.site.min_revision, status.site.max_revision],
            [status.revision; 2]
        );
    }
}
