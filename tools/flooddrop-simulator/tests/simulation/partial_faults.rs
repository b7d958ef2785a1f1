//! Hosts and paths that work only in part.

use flooddrop_simulator::traffic::{Flood, THRESHOLD_PPS, Vector};
use flooddrop_simulator::{Cut, Fault, FleetConfig};

use crate::fixture::{SECOND, Script, start_custom_fleet, start_fleet};

#[test]
fn ipv6_flood_is_dropped_and_repaired_at_any_mtu() {
    for mtu in [1280, 1000, 576] {
        let mut fleet = start_fleet();
        fleet.cut_off_site();
        (0..6).for_each(|host| fleet.inject_fault(Fault::SetMtu(host, mtu)));
        let flood = fleet.start_flood(Flood {
            pps_per_site: 3 * THRESHOLD_PPS,
            ..Flood::new(1, Vector::Ntp, [0])
        });
        fleet.wait_until_dropped(0..6, flood, SECOND);
        fleet.inject_fault(Fault::Kill(0));
        fleet.inject_fault(Fault::Restart(0));
        fleet.wait_until_dropped(0..6, flood, SECOND);
        fleet.assert_promises();
    }
}

#[test]
fn rule_spreads_while_the_ports_of_the_leader_and_the_relays_are_blocked() {
    let mut fleet = start_fleet();
    let relays = fleet.rank_relays();
    for host in [fleet.find_leader().unwrap(), relays[0], relays[1]] {
        fleet.inject_fault(Fault::SetPortBlocked(host, true));
    }
    let flood = fleet.start_flood(Flood::new(0, Vector::Ntp, [1]));
    fleet.wait_until_dropped(0..18, flood, 5 * SECOND);
    fleet.assert_promises();
}

/// The proposal waits in a connection to a follower, while the other replicas are down. A restarted
/// leader continues log time where it stopped, so only the follower knows the proposal's age.
#[test]
fn proposal_in_transit_while_log_time_stands_still_creates_no_rule() {
    for seed in 0..6 {
        let mut fleet = start_custom_fleet(FleetConfig {
            seed,
            ..FleetConfig::default()
        });
        let (leader, replicas) = (fleet.find_leader(), fleet.config().replicas());
        let follower = replicas.clone().find(|host| Some(*host) != leader).unwrap();
        let others: Vec<_> = replicas.filter(|host| *host != follower).collect();
        fleet.inject_fault(Fault::Partition(Cut::between(0..6, others.clone())));
        fleet.run_for(5 * SECOND);
        let cut = Cut::between(0..6, [follower]);
        fleet.inject_fault(Fault::Partition(cut));
        let flood = fleet.start_flood(Flood::new(0, Vector::Ntp, [0]));
        fleet.run_for(SECOND / 2);
        fleet.stop_flood(flood);
        for (fault, duration) in [(Fault::Kill as fn(_) -> _, 9), (Fault::Restart, 2)] {
            for host in &others {
                fleet.inject_fault(fault(*host));
            }
            fleet.run_for(duration * SECOND);
        }
        fleet.inject_fault(Fault::Heal(cut));
        let time = fleet.run_until(5 * SECOND, |fleet| fleet.drops_flood(17, flood));
        assert_eq!(time, None, "seed {seed}");
    }
}

/// The replicas' reports keep arriving on idle connections, whose probes wait for TCP's backoff.
#[test]
fn site_catches_up_soon_after_a_long_one_way_partition() {
    for seed in 0..4 {
        let mut fleet = start_custom_fleet(FleetConfig {
            seed,
            servers_per_site: 3,
            hub_count: 1,
            ..FleetConfig::default()
        });
        // Every server has then connected to every replica.
        fleet.run_for(2 * SECOND);
        let cut = Cut {
            is_one_way: true,
            ..Cut::around(0..3)
        };
        fleet.inject_fault(Fault::Partition(cut));
        // The stream stalls after a second without acknowledgements.
        fleet.run_for(2 * SECOND);
        let id = fleet.save_idle_rule();
        fleet.run_for(SECOND * 7 / 2);
        // Without the other sites, only the idle connections are left.
        (3..9).for_each(|host| fleet.inject_fault(Fault::Kill(host)));
        fleet.run_for(2 * SECOND);
        assert!(!fleet.enforces_rule(0, id));
        fleet.inject_fault(Fault::Heal(cut));
        let delay = fleet.run_until(3 * SECOND, |fleet| {
            (0..3).all(|host| fleet.enforces_rule(host, id))
        });
        assert!(delay.is_some(), "seed {seed}");
    }
}
