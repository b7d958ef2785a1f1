//! Floods and crowds that exceed the servers' receive capacity.

use std::time::Duration;

use flooddrop_core::{Action, Policy};
use flooddrop_detect::SaturationCause;
use flooddrop_simulator::traffic::{Flood, Vector};
use flooddrop_simulator::{FleetConfig, Simulation};

use crate::fixture::{SECOND, Script, start_custom_fleet};

/// Ten times the legitimate traffic.
const CAPACITY_PPS: u64 = 500_000;
const RULE_TTL: Duration = Duration::from_secs(4);
const SEED_COUNT: u64 = 5;

/// Starts two sites with a baseline, whose threshold is `threshold_factor` times a site's capacity.
fn start_fleet(seed: u64, server_count: u16, threshold_factor: u64) -> Simulation {
    let defaults = FleetConfig::default();
    let mut fleet = start_custom_fleet(FleetConfig {
        seed,
        site_count: 2,
        servers_per_site: server_count,
        capacity_pps: Some(CAPACITY_PPS),
        policy: Policy {
            threshold_pps: threshold_factor * CAPACITY_PPS * u64::from(server_count),
            rule_ttl: RULE_TTL,
            ..defaults.policy.clone()
        },
        ..defaults
    });
    fleet.run_for(3 * SECOND);
    fleet
}

/// Starts `vector` at site 0, at `load_factor` times its capacity.
fn start_load(fleet: &mut Simulation, vector: Vector, load_factor: u64) -> usize {
    let server_count = u64::from(fleet.config().servers_per_site);
    fleet.start_flood(Flood {
        pps_per_site: load_factor * CAPACITY_PPS * server_count,
        ..Flood::new(0, vector, [0])
    })
}

/// Returns the cause of each drop rule that `host` derived.
fn list_causes(fleet: &Simulation, host: u16) -> Vec<Option<SaturationCause>> {
    let rules = fleet.find_filter(host).unwrap().rules.values();
    (rules.filter(|(rule, _)| rule.id.is_local() && rule.action == Action::Drop))
        .map(|(rule, _)| SaturationCause::from_rule(rule))
        .collect()
}

#[test]
fn flood_above_the_threshold_is_dropped_and_published_at_85_percent_loss() {
    for (server_count, seed) in [1, 3, 12]
        .into_iter()
        .flat_map(|count| (0..SEED_COUNT).map(move |seed| (count, seed)))
    {
        // The servers receive a third of the threshold.
        let mut fleet = start_fleet(seed, server_count, 3);
        let flood = start_load(&mut fleet, Vector::Ntp, 7);
        fleet.wait_until_dropped(0..server_count, flood, SECOND / 4);
        // The rule is published only once the flood has been counted without loss.
        assert_eq!(
            list_causes(&fleet, 0),
            [Some(SaturationCause::BelowThreshold)]
        );
        fleet.wait_until_dropped(0..2 * server_count, flood, 2 * SECOND);
        fleet.assert_promises();
    }
}

#[test]
fn flood_below_the_threshold_keeps_a_local_rule_while_it_would_saturate() {
    for seed in 0..SEED_COUNT {
        let mut fleet = start_fleet(seed, 3, 20);
        let flood = start_load(&mut fleet, Vector::Ntp, 5);
        fleet.wait_until_dropped(0..3, flood, SECOND / 4);
        let gap = fleet.run_until(3 * RULE_TTL, |fleet| {
            !fleet.drops_flood(0, flood) || !fleet.list_automatic_ids(3, false).is_empty()
        });
        assert_eq!(gap, None, "seed {seed}");
        assert_eq!(
            list_causes(&fleet, 1),
            [Some(SaturationCause::BelowThreshold)]
        );
        fleet.stop_flood(flood);
        fleet.run_for(2 * RULE_TTL);
        // The thresholds are the policy's again.
        fleet.start_flood(Flood {
            pps_per_site: 2 * CAPACITY_PPS,
            ..Flood::new(2, Vector::Ntp, [0])
        });
        fleet.run_for(2 * SECOND);
        assert_eq!(list_causes(&fleet, 0), [], "seed {seed}");
    }
}

#[test]
fn crowd_gets_an_alert_and_no_rule() {
    for seed in 0..SEED_COUNT {
        let mut fleet = start_fleet(seed, 3, 20);
        start_load(&mut fleet, Vector::Web, 5);
        let time = fleet.run_until(8 * SECOND, |fleet| {
            !fleet.list_automatic_ids(0, true).is_empty()
        });
        assert_eq!(time, None, "seed {seed}");
        let (_, last) = fleet
            .history()
            .attacks
            .last()
            .expect("the crowd is reported");
        let offered_pps = 5 * 3 * CAPACITY_PPS;
        assert!(
            last.report.attack.peak_pps.abs_diff(offered_pps) < offered_pps / 4,
            "{last:?}"
        );
        assert!(fleet.find_node(0).unwrap().get_site_lost_pps() > offered_pps / 2);
    }
}

#[test]
fn server_that_hears_nobody_decides_alone_and_the_site_confirms() {
    for seed in 0..SEED_COUNT {
        let mut fleet = start_fleet(seed, 3, 3);
        let flood = start_load(&mut fleet, Vector::Ntp, 1000);
        let has_cause = |fleet: &Simulation, cause| {
            (0..3).any(|host| list_causes(fleet, host).contains(&cause))
        };
        fleet
            .run_until(SECOND, |fleet| {
                has_cause(fleet, Some(SaturationCause::Unconfirmed))
            })
            .expect("a server decides alone");
        let confirmation = fleet.run_until(2 * SECOND, |fleet| {
            // A complete round confirms the rule, or derives one that replaces it.
            let is_confirmed =
                has_cause(fleet, Some(SaturationCause::BelowThreshold)) || has_cause(fleet, None);
            assert!(is_confirmed || fleet.list_automatic_ids(3, false).is_empty());
            is_confirmed && !has_cause(fleet, Some(SaturationCause::Unconfirmed))
        });
        assert!(confirmation.is_some(), "seed {seed}");
        fleet.wait_until_dropped(0..3, flood, SECOND / 4);
        fleet.wait_until_dropped(0..6, flood, 2 * SECOND);
        fleet.assert_promises();
    }
}

/// A crowd's own retransmissions are such a vector.
#[test]
fn vector_that_explains_little_of_the_loss_gets_no_rule() {
    let mut fleet = start_fleet(0, 3, 20);
    start_load(&mut fleet, Vector::Web, 5);
    start_load(&mut fleet, Vector::Ntp, 1);
    fleet.run_for(4 * SECOND);
    assert_eq!(list_causes(&fleet, 0), []);
}
