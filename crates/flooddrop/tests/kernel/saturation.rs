//! A site whose receive queues overflow. `benchmarks/run saturation` has the times.

use std::num::NonZeroU32;

use flooddrop_testbed::kernel::FloodVector;
use flooddrop_testbed::kernel::saturation::{Load, Poller, Trial};

use crate::{EXECUTABLE, MAX_TIME_TO_DROP};

/// The servers together receive under half of the threshold, and lose 80% of the site's datagrams.
const TRIAL: Trial = Trial {
    server_count: 2,
    capacity_pps: 10_000,
    load: Load::Flood(FloodVector::BareSyn),
    load_percent: 500,
    duration: MAX_TIME_TO_DROP,
    threshold_pps: 50_000,
    overload_pps: None,
    sample_rate: NonZeroU32::new(10).unwrap(),
    has_operator: false,
    has_admission_control: false,
    poller: Poller::Thread,
};

#[test]
#[ignore = "needs root"]
fn saturated_site_drops_its_flood_and_raises_an_alert() {
    let report = TRIAL.run(Some(EXECUTABLE.as_ref())).unwrap();
    println!("{report:?}");
    assert!(report.rule_time.is_some() && report.alert_time.is_some());
    assert_eq!(report.actions, ["drop"]);
}

#[test]
#[ignore = "needs root"]
fn known_clients_are_preferred_during_a_flood_that_no_rule_separates() {
    for poller in [Poller::Thread, Poller::Softirq] {
        let trial = Trial {
            server_count: 1,
            load: Load::Flood(FloodVector::DnsQuery),
            has_admission_control: true,
            poller,
            ..TRIAL
        };
        let report = trial.run(Some(EXECUTABLE.as_ref())).unwrap();
        println!("{poller:?}: {report:?}");
        assert!(report.actions.is_empty() && report.alert_time.is_some());
        assert!(report.shed_count > 0);
        assert!(report.known_on_time_ratio > report.first_time_on_time_ratio);
    }
}

#[test]
#[ignore = "needs root"]
fn operator_rule_reaches_a_saturated_site() {
    let trial = Trial {
        load: Load::Flood(FloodVector::DnsQuery),
        duration: 2 * MAX_TIME_TO_DROP,
        has_operator: true,
        ..TRIAL
    };
    let report = trial.run(Some(EXECUTABLE.as_ref())).unwrap();
    println!("{report:?}");
    assert!(report.actions.is_empty() && report.alert_time.is_some());
    assert!(
        report
            .operator_rule_time
            .is_some_and(|time| time <= MAX_TIME_TO_DROP)
    );
}

#[test]
#[ignore = "needs root"]
#[should_panic(expected = "were shed")]
fn known_bug_first_time_queries_slightly_above_the_capacity_are_not_shed() {
    let trial = Trial {
        server_count: 1,
        load: Load::Flood(FloodVector::DnsQuery),
        load_percent: 130,
        has_admission_control: true,
        ..TRIAL
    };
    let shed_count = trial.run(Some(EXECUTABLE.as_ref())).unwrap().shed_count;
    // Shedding is meant to continue only above 1.5 times the capacity. This is 2% of the queries.
    assert!(shed_count < 800, "{shed_count} packets were shed");
}
