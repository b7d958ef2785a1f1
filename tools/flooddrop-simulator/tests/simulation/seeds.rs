//! The fixed set of seeds, and the planted bugs that show that each checker can fail.

use std::time::Duration;

use flooddrop_simulator::traffic::{Flood, Vector};
use flooddrop_simulator::{FleetConfig, PlantedBug, Promise, Simulation, check_promises, run_seed};

fn list_broken_promises(seed: u64, bug: Option<PlantedBug>) -> Vec<Promise> {
    check_promises(&run_seed(seed, bug, false))
        .iter()
        .map(|violation| violation.promise)
        .collect()
}

#[track_caller]
fn assert_bug_is_caught(bug: PlantedBug, promise: Promise) {
    let seed = (0..300).find(|seed| list_broken_promises(*seed, Some(bug)).contains(&promise));
    let seed = seed.expect("one of 300 seeds exposes the bug");
    assert_eq!(
        list_broken_promises(seed, None),
        [],
        "seed {seed} without the bug"
    );
}

#[test]
fn fixed_seeds_keep_every_promise() {
    // Seed 94,890 rolls back the disk of a server that has enforced a peer's allowlist.
    // Seed 95,413 resumes a server that has the tally of an ended flood in its socket.
    // Seeds 111,989 and 187,876 leave a few samples of a flood in a small history.
    // Seed 149,490 restarts a server in a partition that has none of its seeds.
    // Seed 187,590 loses a subscription in a one-way partition.
    // Seed 332,971 resumes a server with no state in a one-way partition.
    // Seed 417,379 resumes a suspended relay that holds the local rule of an ended flood.
    // Seed 467,485 gives a restarted server an old first tick.
    // Seed 537,322 resumes a suspended server during a flood.
    // Seed 498,765 repeats a flood that began at start-up and got no rule then.
    // Seed 651,665 leaves a site's relays hearing replicas that do not hear them.
    // Seed 727,413 holds a proposal while log time stands still.
    // Seeds 827,488 and 891,411 replace a leader whose clock lags, just after it appended a rule.
    // Seed 958,797 reboots a server just before two slow elections.
    // Seed 520,219 restarts two servers while all five of their seeds are down.
    // Seed 10,057,534 splits a wide rule around a suppression. The other seeds from 10,000,000 failed in an earlier release.
    // Seed 40,017,594 delivers a withdrawal before the first tick after an outage of the log.
    // Seed 40,024,521 kills a server between storing a withdrawal and storing the ended local ID.
    // Seed 40,025,680 delivers a proposal from before a power loss of every replica.
    // Seed 42,015,131 reboots servers of a cut-off site while a suppression runs out.
    // Seeds 72,039,077 and 73,004,233 repeat a SYN flood that ended before the site could judge it.
    // Seed 72,075,279 resumes suspended servers during a new flood.
    // Seeds 82,011,850 and 83,016,267 start two SYN floods before the site has a baseline.
    // Seed 7,000,005,463 splits two nested rules around one suppression.
    // Seeds 7,000,008,575 and 7,000,011,505 leave the probes of idle connections in TCP's backoff after a one-way partition.
    let counterexamples = [
        94_890,
        95_413,
        111_989,
        149_490,
        187_590,
        187_876,
        332_971,
        417_379,
        467_485,
        537_322,
        498_765,
        651_665,
        727_413,
        827_488,
        891_411,
        958_797,
        520_219,
        10_057_534,
        10_002_640,
        10_031_057,
        10_039_789,
        10_048_346,
        10_049_492,
        10_001_057,
        10_044_688,
        40_017_594,
        40_024_521,
        40_025_680,
        42_015_131,
        72_039_077,
        72_075_279,
        73_004_233,
        82_011_850,
        83_016_267,
        7_000_005_463,
        7_000_008_575,
        7_000_011_505,
    ];
    for seed in (0..50)
        .chain(400_000..400_015)
        .chain(1_000_000..1_000_030)
        .chain(counterexamples)
    {
        assert_eq!(
            check_promises(&run_seed(seed, None, false)),
            [],
            "replay: cargo run -p flooddrop-simulator -- --seed {seed} --trace"
        );
    }
}

#[test]
#[should_panic(expected = "the repeated flood passes")]
fn known_bug_syn_flood_that_repeats_one_from_the_first_second_is_dropped() {
    // Nine in ten seeds fail.
    for seed in 0..5 {
        let mut fleet = Simulation::new(FleetConfig {
            seed,
            site_count: 1,
            servers_per_site: 4,
            ..FleetConfig::default()
        });
        let flood = Flood {
            pps_per_site: 440_000,
            ..Flood::new(0, Vector::Syn, [0])
        };
        fleet.run_for(Duration::from_millis(600));
        let first = fleet.start_flood(flood.clone());
        fleet.run_for(Duration::from_millis(500));
        fleet.stop_flood(first);
        fleet.run_for(Duration::from_secs(7));
        fleet.start_flood(flood);
        fleet.run_for(Duration::from_secs(4));
        assert_eq!(
            check_promises(&fleet.into_history()),
            [],
            "the repeated flood passes"
        );
    }
}

#[test]
fn equal_seeds_give_equal_histories() {
    for seed in 0..4 {
        assert!(
            run_seed(seed, None, false) == run_seed(seed, None, false),
            "seed {seed} is not deterministic"
        );
    }
}

#[test]
fn durability_checker_catches_acknowledgement_before_majority() {
    assert_bug_is_caught(PlantedBug::AcknowledgeBeforeMajority, Promise::Durability);
}

#[test]
fn durability_checker_catches_skipped_fsync() {
    assert_bug_is_caught(PlantedBug::SkippedFsync, Promise::Durability);
}

#[test]
fn version_order_checker_catches_resurrected_rule() {
    assert_bug_is_caught(PlantedBug::ResurrectedRule, Promise::VersionOrder);
}

#[test]
fn convergence_checker_catches_skipped_revision() {
    assert_bug_is_caught(PlantedBug::SkippedRevision, Promise::Propagation);
}

#[test]
fn flood_checker_catches_waiting_for_the_log() {
    assert_bug_is_caught(PlantedBug::IgnoredLocalRules, Promise::Mitigation);
}

#[test]
fn allowlist_checker_catches_late_allowlist() {
    assert_bug_is_caught(PlantedBug::LateAllowlist, Promise::AllowlistAndRuleLimit);
}

#[test]
fn limit_checker_catches_silently_lost_rule() {
    assert_bug_is_caught(PlantedBug::SilentlyLostRule, Promise::AllowlistAndRuleLimit);
}
