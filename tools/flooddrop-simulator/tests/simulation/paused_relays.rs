//! A site whose relay is paused together with its successors, at 200 ms between sites.

use std::time::Duration;

use flooddrop_core::{Action, Match, Role};
use flooddrop_log::{Operation, RuleSpec};
use flooddrop_simulator::traffic::build_victim;
use flooddrop_simulator::{Fault, FleetConfig, HostIndex, Simulation};

use crate::fixture::{SECOND, Script, start_custom_fleet};

/// A third of these includes all eight servers among which a server looks for an upstream.
const SERVERS_PER_SITE: HostIndex = 24;
/// The target for the loss of a third of a site.
const DEADLINE: Duration = Duration::from_millis(1200);

/// Pauses the first `count` servers of site 0 in the relays' order, and returns them.
fn start_paused_fleet(seed: u32, count: usize) -> (Simulation, Vec<HostIndex>) {
    let mut fleet = start_custom_fleet(FleetConfig {
        seed: seed.into(),
        site_count: 2,
        servers_per_site: SERVERS_PER_SITE,
        ..FleetConfig::default()
    });
    // The standbys connect within 3 s. The seed also varies the phase of ticks and rounds.
    fleet.run_for(3 * SECOND + Duration::from_millis(67) * seed);
    let hosts = fleet.rank_relays()[..count].to_vec();
    for host in &hosts {
        fleet.inject_fault(Fault::Pause(*host));
    }
    (fleet, hosts)
}

fn assert_publication(count: usize, deadline: Duration) {
    for seed in 0..3 {
        let (mut fleet, _) = start_paused_fleet(seed, count);
        let flood = fleet.start_syn_flood();
        fleet.wait_until_dropped(0..2 * SERVERS_PER_SITE, flood, deadline);
        fleet.assert_promises();
    }
}

#[test]
fn rule_is_published_when_the_first_third_in_rank_is_paused() {
    assert_publication(8, DEADLINE);
}

/// The last standby is connected to the replicas, so the two before it must cost no time.
#[test]
fn last_standby_publishes_as_soon_as_the_relay_is_silent() {
    assert_publication(3, Duration::from_millis(750));
}

#[test]
fn quiet_site_follows_the_log_while_its_first_third_is_paused_and_then_has_one_relay() {
    let (mut fleet, paused_hosts) = start_paused_fleet(0, 8);
    let rule = RuleSpec::new(Action::Drop, Match::from_destination(build_victim(100)));
    let start_time = fleet.now();
    let reply = fleet.execute_operation(SERVERS_PER_SITE, Operation::Create(rule));
    let id = reply.unwrap().rule.unwrap().0;
    let time = fleet.run_until(start_time + DEADLINE - fleet.now(), |fleet| {
        (0..SERVERS_PER_SITE).all(|host| !fleet.is_running(host) || fleet.enforces_rule(host, id))
    });
    assert!(time.is_some(), "the rule arrives within {DEADLINE:?}");

    for host in paused_hosts {
        fleet.inject_fault(Fault::Resume(host));
    }
    fleet.run_for(3 * SECOND);
    assert!((0..SERVERS_PER_SITE).all(|host| fleet.enforces_rule(host, id)));
    let replica_streams = (0..SERVERS_PER_SITE).filter(|host| {
        let upstream = fleet.get_status(*host).log.upstream;
        upstream.is_some_and(|it| it.role == Role::Replica)
    });
    assert_eq!(replica_streams.count(), 1);
    fleet.assert_promises();
}
