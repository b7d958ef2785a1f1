//! Where a rule applies: its sites and mode, the protected prefixes and the suppressions.

use flooddrop_core::{Action, Match, Mode, RuleId, ServerId, SiteId};
use flooddrop_log::{Operation, RuleSpec};
use flooddrop_node::EventKind;
use flooddrop_simulator::traffic::{Flood, THRESHOLD_PPS, Vector, build_victim};

use crate::fixture::{SECOND, Script, start_fleet};

fn build_staged_rule(action: Action, mode: Mode, sites: &[u16]) -> RuleSpec {
    RuleSpec {
        mode,
        sites: sites.iter().copied().map(SiteId).collect(),
        ..RuleSpec::new(action, Match::from_destination(build_victim(0)))
    }
}

#[test]
fn staged_rule_drops_only_at_its_sites_and_in_enforce_mode() {
    let mut fleet = start_fleet();
    let flow = fleet.start_flood(Flood {
        pps_per_site: THRESHOLD_PPS / 10,
        ..Flood::new(0, Vector::Ntp, 0..3)
    });
    let id = fleet.save_idle_rule();
    for (mode, sites, expected) in [
        (Mode::Observe, &[][..], [false; 3]),
        (Mode::Enforce, &[1], [false, true, false]),
        (Mode::Enforce, &[], [true; 3]),
        (Mode::Enforce, &[0, 2], [true, false, true]),
    ] {
        let spec = build_staged_rule(Action::Drop, mode, sites);
        fleet
            .execute_operation(0, Operation::Update(id, spec))
            .unwrap();
        fleet.run_for(SECOND);
        assert_eq!(
            [0, 6, 12].map(|host| fleet.drops_flood(host, flow)),
            expected
        );
    }
    fleet.assert_promises();
}

#[test]
fn rule_that_does_not_apply_at_a_site_hides_no_flood_there() {
    for spec in [
        build_staged_rule(Action::Drop, Mode::Observe, &[]),
        build_staged_rule(Action::Drop, Mode::Enforce, &[1]),
        build_staged_rule(Action::Allow, Mode::Enforce, &[1]),
    ] {
        let mut fleet = start_fleet();
        fleet.execute_operation(0, Operation::Create(spec)).unwrap();
        let flood = fleet.start_flood(Flood::new(0, Vector::Ntp, [0]));
        fleet.wait_until_dropped(0..6, flood, SECOND);
    }
}

#[test]
fn nothing_is_dropped_in_a_prefix_that_is_no_longer_protected() {
    let mut fleet = start_fleet();
    let flood = fleet.start_flood(Flood::new(0, Vector::Ntp, [0]));
    fleet.wait_until_dropped(0..18, flood, 2 * SECOND);
    fleet.edit_policy(|policy| drop(policy.protected_prefixes.drain(..1)));
    assert!((0..18).all(|host| !fleet.drops_flood(host, flood)));
}

#[test]
fn suppression_ends_an_overlapping_local_rule_in_the_operators_name() {
    let mut fleet = start_fleet();
    let flood = fleet.start_flood(Flood::new(0, Vector::Ntp, [0]));
    fleet.wait_until_dropped(0..18, flood, 2 * SECOND);
    let overlapping = format!("dst_addr={} dst_port=1-30000", build_victim(0));
    let overlapping: Match = overlapping.parse().unwrap();
    let operation = Operation::Suppress(RuleId::Local(1), overlapping.clone());
    fleet.execute_operation(17, operation).unwrap();
    fleet.run_for(2 * SECOND);
    for host in 0..6 {
        let mut rules = fleet.find_filter(host).unwrap().rules.values();
        assert!(
            !rules.any(
                |(rule, _)| rule.action != Action::Allow && rule.matcher.overlaps(&overlapping)
            )
        );
        // The ports above 30,000 are not suppressed.
        assert_ne!(fleet.list_automatic_ids(host, true), []);
        let batches = &fleet.history().batches[usize::from(host)];
        let mut events = batches.iter().flat_map(|batch| &batch.events);
        assert!(events.any(|event| matches!(&event.kind, EventKind::Withdraw(rule) if rule.decode().author.server == ServerId(17))));
    }
}
