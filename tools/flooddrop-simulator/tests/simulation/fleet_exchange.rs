//! The exchange between sites: floods below every site's threshold, and rules that spread without the log.

use std::time::Duration;

use flooddrop_core::{Origin, ServerId, rank_servers};
use flooddrop_log::{Operation, RELAY_RANKING_SEED};
use flooddrop_node::NodeWarning;
use flooddrop_simulator::traffic::{Flood, Vector};
use flooddrop_simulator::{Cut, Fault, FleetConfig, HostIndex, Simulation};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::fixture::{SECOND, Script};

const THRESHOLD_PPS: u64 = 1_000_000;
/// The least rate at which a site must take part in dropping a flood.
const SITE_PPS: u64 = THRESHOLD_PPS / 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outage {
    None,
    LeaderKilled,
    LeaderPaused,
    RelaysPaused,
    LogDown,
    ThirdOfEachSite,
    ThirdOfSites,
    AggregatorsPaused,
}

/// Each outage, and the time in which one site's finding must reach the others during it.
const SPREAD_DEADLINES_MS: [(Outage, u64); 8] = [
    (Outage::None, 750),
    (Outage::LeaderKilled, 750),
    (Outage::LeaderPaused, 750),
    (Outage::RelaysPaused, 750),
    (Outage::LogDown, 750),
    (Outage::ThirdOfEachSite, 1000),
    (Outage::ThirdOfSites, 750),
    (Outage::AggregatorsPaused, 2750),
];

/// Starts a fleet whose threshold two thirds of its sites reach at [`SITE_PPS`].
fn start_sites(site_count: u16, servers_per_site: u16, seed: u64) -> Simulation {
    let mut config = FleetConfig {
        seed,
        site_count,
        servers_per_site,
        ..FleetConfig::default()
    };
    config.policy.threshold_pps = THRESHOLD_PPS;
    config.policy.fleet_threshold_pps = Some(u64::from(site_count) * 2 / 3 * SITE_PPS);
    let mut fleet = Simulation::new(config);
    fleet.run_for(10 * SECOND + Duration::from_millis(seed * 137 % 1000));
    fleet
}

fn list_aggregators(fleet: &Simulation) -> Vec<HostIndex> {
    let layout = fleet.config().build_layout();
    layout
        .iter_preferred_aggregators()
        .map(|agent| agent.identity.server.0.try_into().unwrap())
        .collect()
}

fn start_outage(fleet: &mut Simulation, outage: Outage) {
    let config = fleet.config().clone();
    let mut rng = SmallRng::seed_from_u64(config.seed);
    let sites = (0..config.site_count).map(|site| config.get_site_agents(site));
    let list_relays = |agents: std::ops::Range<HostIndex>| {
        let ranked = rank_servers(RELAY_RANKING_SEED, agents.map(|host| ServerId(host.into())));
        ranked
            .into_iter()
            .take(2)
            .map(|server| server.0.try_into().unwrap())
    };
    let hosts: Vec<HostIndex> = match outage {
        Outage::None => Vec::new(),
        Outage::LeaderKilled | Outage::LeaderPaused => vec![fleet.find_leader().unwrap()],
        Outage::RelaysPaused => sites.flat_map(list_relays).collect(),
        Outage::LogDown => config.replicas().collect(),
        Outage::ThirdOfEachSite => sites
            .flat_map(|agents| agents.sample(&mut rng, usize::from(config.servers_per_site / 3)))
            .collect(),
        Outage::ThirdOfSites => sites
            .sample(&mut rng, usize::from(config.site_count / 3))
            .into_iter()
            .flatten()
            .collect(),
        Outage::AggregatorsPaused => list_aggregators(fleet),
    };
    let is_pause = matches!(
        outage,
        Outage::LeaderPaused | Outage::RelaysPaused | Outage::AggregatorsPaused
    );
    for host in hosts {
        fleet.inject_fault(if is_pause {
            Fault::Pause(host)
        } else {
            Fault::PowerLoss(host)
        });
    }
}

fn start_spread_flood(
    fleet: &mut Simulation,
    vector: Vector,
    sites: std::ops::Range<u16>,
) -> usize {
    fleet.start_flood(Flood {
        pps_per_site: SITE_PPS,
        ..Flood::new(0, vector, sites)
    })
}

fn start_origin_flood(fleet: &mut Simulation) -> usize {
    let origin = fleet
        .config()
        .agents()
        .find(|host| fleet.is_running(*host))
        .unwrap();
    let sites = [fleet.config().get_site(origin)];
    fleet.start_flood(Flood {
        pps_per_site: 5 * THRESHOLD_PPS,
        ..Flood::new(0, Vector::Ntp, sites)
    })
}

fn disable_fleet_threshold(fleet: &mut Simulation) {
    fleet.edit_policy(|policy| policy.fleet_threshold_pps = Some(1000 * THRESHOLD_PPS));
}

/// Returns the time until every running server drops a flood that begins together with `outage`.
fn measure_time_to_drop(mut fleet: Simulation, outage: Outage, has_origin: bool) -> Duration {
    if has_origin {
        disable_fleet_threshold(&mut fleet);
    }
    start_outage(&mut fleet, outage);
    if has_origin {
        start_origin_flood(&mut fleet);
    }
    let sites = 0..fleet.config().site_count;
    let flood = start_spread_flood(&mut fleet, Vector::Ntp, sites);
    fleet.wait_until_dropped(fleet.config().agents(), flood, 10 * SECOND)
}

fn assert_deadlines(site_count: u16, servers_per_site: u16, seed_count: u64) {
    let mut misses = Vec::new();
    for (outage, spread_deadline_ms) in SPREAD_DEADLINES_MS {
        for (has_origin, deadline_ms) in [(false, 3000), (true, spread_deadline_ms)] {
            let measure_seed = |seed| {
                measure_time_to_drop(
                    start_sites(site_count, servers_per_site, seed),
                    outage,
                    has_origin,
                )
            };
            let mut times: Vec<_> = (0..seed_count).into_par_iter().map(measure_seed).collect();
            times.sort();
            let (median, maximum) = (times[times.len() / 2], times[times.len() - 1]);
            println!(
                "{site_count} sites of {servers_per_site}, {outage:?}, has_origin {has_origin}: median {median:?}, maximum {maximum:?}"
            );
            misses.extend(
                (maximum > Duration::from_millis(deadline_ms)).then_some((outage, has_origin)),
            );
        }
    }
    assert_eq!(misses, []);
}

/// Between two sites without an aggregator, that needs two WAN hops of 100 ms, so only a hint can be this fast.
#[test]
fn hint_brings_a_rule_to_other_sites_in_one_hop_with_or_without_the_log() {
    for outage in [Outage::None, Outage::LogDown, Outage::AggregatorsPaused] {
        let measure_seed = |seed| {
            let mut fleet = start_sites(7, 6, seed);
            disable_fleet_threshold(&mut fleet);
            start_outage(&mut fleet, outage);
            let config = fleet.config().clone();
            let mut sites: Vec<_> = (0..7).collect();
            for aggregator in list_aggregators(&fleet) {
                sites.retain(|site| *site != config.get_site(aggregator));
            }
            fleet.start_flood(Flood {
                pps_per_site: 5 * THRESHOLD_PPS,
                ..Flood::new(0, Vector::Ntp, [sites[0]])
            });
            let flood = fleet.start_flood(Flood {
                pps_per_site: THRESHOLD_PPS / 10,
                ..Flood::new(0, Vector::Ntp, 0..7)
            });
            fleet.wait_until_dropped(config.get_site_agents(sites[1]), flood, 10 * SECOND)
        };
        let mut times: Vec<_> = (0..5).into_par_iter().map(measure_seed).collect();
        times.sort();
        assert!(
            times[2] < Duration::from_millis(200),
            "{outage:?}: {times:?}"
        );
    }
}

fn count_automatic_rules(fleet: &Simulation, hosts: std::ops::Range<HostIndex>) -> usize {
    let rules = hosts.flat_map(|host| fleet.find_filter(host).unwrap().rules.values());
    rules
        .filter(|(rule, _)| rule.origin == Origin::Automatic)
        .count()
}

#[test]
fn floods_are_dropped_at_every_site_in_time_during_each_outage() {
    assert_deadlines(12, 3, 2);
}

#[test]
#[ignore = "it takes about ten core-minutes"]
fn worst_of_100_runs_meets_every_deadline() {
    assert_deadlines(21, 6, 100);
}

#[test]
#[ignore = "it takes about ten core-minutes"]
fn three_hundred_sites_meet_every_deadline() {
    assert_deadlines(300, 3, 8);
}

#[test]
fn half_the_fleet_threshold_and_a_worldwide_surge_get_no_rule() {
    let mut fleet = start_sites(12, 3, 0);
    start_spread_flood(&mut fleet, Vector::Ntp, 0..4);
    fleet.start_flood(Flood {
        pps_per_site: 8 * SITE_PPS,
        ..Flood::new(0, Vector::Web, 0..12)
    });
    assert_eq!(
        fleet.run_until(20 * SECOND, |fleet| count_automatic_rules(fleet, 0..36) > 0),
        None
    );
    // The flood has not become the baseline of the sites that have had it for long.
    let flood = start_spread_flood(&mut fleet, Vector::Ntp, 4..8);
    fleet.wait_until_dropped(0..36, flood, 3 * SECOND);
    fleet.assert_promises();
}

#[test]
fn imported_rules_last_exactly_as_long_as_the_flood_without_the_log_or_the_first_aggregators() {
    let mut fleet = start_sites(12, 3, 0);
    start_outage(&mut fleet, Outage::LogDown);
    let flood = start_spread_flood(&mut fleet, Vector::Ntp, 0..10);
    fleet.wait_until_dropped(0..30, flood, 3 * SECOND);
    start_outage(&mut fleet, Outage::AggregatorsPaused);
    let leaks = |fleet: &Simulation| (0..30).any(|host| !fleet.drops_flood(host, flood));
    assert_eq!(fleet.run_until(30 * SECOND, leaks), None);
    assert_eq!(
        count_automatic_rules(&fleet, 30..36),
        0,
        "sites without the flood import nothing"
    );
    fleet.stop_flood(flood);
    for host in list_aggregators(&fleet) {
        fleet.inject_fault(Fault::Resume(host));
    }
    fleet.run_for(12 * SECOND);
    assert_eq!(count_automatic_rules(&fleet, 0..36), 0);
}

#[test]
fn import_of_another_sites_rule_is_not_proposed_and_does_not_sustain_itself() {
    let mut fleet = start_sites(6, 3, 0);
    disable_fleet_threshold(&mut fleet);
    fleet.inject_fault(Fault::Partition(Cut::between(
        0..3,
        fleet.config().replicas(),
    )));
    let origin_flood = start_origin_flood(&mut fleet);
    let flood = start_spread_flood(&mut fleet, Vector::Ntp, 1..6);
    fleet.run_for(15 * SECOND);
    for host in 3..18 {
        assert!(fleet.drops_flood(host, flood));
        assert_eq!(fleet.list_automatic_ids(host, false), []);
    }
    fleet.stop_flood(origin_flood);
    fleet.run_for(20 * SECOND);
    assert_eq!(count_automatic_rules(&fleet, 0..18), 0);
    fleet.assert_promises();
}

#[test]
fn withdrawal_during_a_flood_at_many_sites_holds_against_a_site_that_missed_it() {
    let mut fleet = start_sites(12, 3, 0);
    start_origin_flood(&mut fleet);
    let flood = start_spread_flood(&mut fleet, Vector::Ntp, 0..12);
    fleet.run_for(3 * SECOND);
    let cut = Cut::between(0..3, fleet.config().replicas());
    fleet.inject_fault(Fault::Partition(cut));
    let id = fleet.list_automatic_ids(35, false)[0];
    fleet
        .execute_operation(35, Operation::Withdraw(id))
        .unwrap();
    fleet.run_for(SECOND);
    assert_eq!(
        fleet.run_until(12 * SECOND, |fleet| count_automatic_rules(fleet, 3..36) > 0),
        None
    );
    assert!(fleet.drops_flood(0, flood));
    fleet.inject_fault(Fault::Heal(cut));
    fleet.run_for(5 * SECOND);
    assert_eq!(
        fleet.run_until(5 * SECOND, |fleet| count_automatic_rules(fleet, 0..36) > 0),
        None
    );
    fleet
        .execute_operation(35, Operation::ClearSuppression(None))
        .unwrap();
    fleet.wait_until_dropped(0..36, flood, 3 * SECOND);
    fleet.assert_promises();
}

#[test]
fn site_that_reaches_no_aggregator_says_so() {
    let mut fleet = start_sites(2, 2, 0);
    for (is_blocked, expected) in [(true, vec![NodeWarning::NoAggregator]), (false, Vec::new())] {
        for host in 0..4 {
            fleet.inject_fault(Fault::SetPortBlocked(host, is_blocked));
        }
        fleet.run_for(25 * SECOND);
        assert_eq!(fleet.get_status(0).warnings, expected);
    }
}

#[test]
fn site_that_ran_alone_joins_the_exchange_without_a_restart() {
    let mut fleet = start_sites(2, 3, 0);
    let set_layout = |fleet: &mut Simulation, layout| {
        for host in 0..3 {
            fleet.call_node(host, |node, now| node.set_fleet_layout(now, &layout));
        }
    };
    set_layout(&mut fleet, flooddrop_node::FleetLayout::default());
    fleet.edit_policy(|policy| policy.fleet_threshold_pps = Some(2 * SITE_PPS));
    let flood = start_spread_flood(&mut fleet, Vector::Ntp, 0..2);
    assert_eq!(
        fleet.run_until(5 * SECOND, |fleet| fleet.drops_flood(0, flood)),
        None
    );
    let layout = fleet.config().build_layout();
    set_layout(&mut fleet, layout);
    fleet.wait_until_dropped(0..6, flood, 3 * SECOND);
}

#[test]
fn admissions_reach_only_the_other_servers_of_the_site() {
    let mut fleet = start_sites(2, 3, 0);
    let address = "2001:db8::1".parse().unwrap();
    let admissions = [flooddrop_core::Admission {
        source: address,
        destination: address,
        dst_port: u16::MAX,
        acknowledgment: u32::MAX,
    }; 100];
    fleet.call_node(0, |node, now| node.share_admissions(now, &admissions));
    fleet.run_for(SECOND);
    let counts = [0, 1, 2, 3].map(|host| {
        fleet
            .call_node(host, |node, _| node.take_received_admissions().len())
            .unwrap()
    });
    assert_eq!(counts, [0, 100, 100, 0]);
}
