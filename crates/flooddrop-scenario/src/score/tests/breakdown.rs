//! The phases of time-to-drop, the hosts' load and the lapses.

use serde_json::json;

use super::*;
use crate::record::{CpuTime, HostCounters, HostDescription};

impl Records {
    /// Adds a host whose cores spend each second as `ticks`.
    fn add_host(&mut self, nodes: &[usize], ticks: CpuTime) {
        let description = HostDescription {
            address: [192, 0, 2, 1].into(),
            nodes: nodes.to_vec(),
            core_count: 1,
            is_on_tmpfs: false,
            clock_error_s: None,
        };
        self.host.push((0.0, HostRecord::Host(description.into())));
        for second in 0..=30_u32 {
            let counters = HostCounters {
                cpu_ticks: CpuTime::default().add_multiple(ticks, second.into()),
                sent_bytes: u64::from(second) * 1_000_000,
            };
            let record = HostRecord::HostCounters {
                first_node: nodes[0],
                counters: counters.into(),
            };
            self.host.push((second.into(), record));
        }
    }
}

#[test]
fn each_phase_has_its_times_and_the_load_of_its_hosts() {
    let mut records = Records::with_mitigation("", EXACT_MATCH);
    for (nodes, [computing, disk, stolen, waiting]) in [
        (&[0, 1][..], [30.0, 0.0, 0.0, 70.0]),
        (&[2, 3], [40.0, 0.0, 60.0, 0.0]),
        (&[4, 5, 6], [10.0, 20.0, 0.0, 70.0]),
    ] {
        let ticks = CpuTime {
            computing,
            network: 0.0,
            disk,
            stolen,
            waiting,
        };
        records.add_host(nodes, ticks);
    }
    records.host.push((7.0, HostRecord::NewLeader { node: 4 }));
    let report = records.score_records();
    let breakdown = report.floods[0].breakdown.as_ref().unwrap();
    let phases = breakdown.phases.iter().map(|phase| {
        let percent = phase.cpu_percent.unwrap().to_array().map(f64::round);
        json!([phase.p50_ms, phase.last_ms, percent])
    });
    assert_eq!(
        json!(phases.collect::<Vec<_>>()),
        json!([
            [100, 200, [30.0, 0.0, 0.0, 0.0, 70.0]],
            [400, 400, [10.0, 0.0, 20.0, 0.0, 70.0]],
            [400, 500, [40.0, 0.0, 0.0, 60.0, 0.0]],
        ])
    );
    // 100 samples of 10 Mpps at 1 in 1,000.
    assert_eq!(breakdown.limit_ms, 10);
    let slowest = &breakdown.slowest;
    assert_eq!((slowest.starved_count, &slowest.sites), (1, &vec![1]));
    assert_eq!(json!(report.hosts[1].peak_stolen_percent.round()), 60.0);
    let interval = &report.intervals[1];
    assert_eq!(interval.election_count, 1);
    assert_eq!(json!(interval.replica_host_sent_mbit_per_s.round()), 8.0);
    assert_eq!(report.intervals[2].rule_propagation_ms.max, 100);
    assert!(report.to_string().contains("forward and commit"));
}

#[test]
fn a_held_rule_is_a_lapse_but_a_restart_is_none() {
    let fault = "[[fault]]\nat_s = 19\naction = \"kill\"\nsite = 1\nservers = 1\nduration_s = 1";
    let mut records = Records::with_mitigation(fault, EXACT_MATCH);
    let rule = build_rule(RuleId::Global(2), 1, Action::Drop, EXACT_MATCH);
    for (time_s, is_enforced) in [(10.6, false), (10.9, true)] {
        let change = Change::Upsert(RuleRecord {
            is_enforced,
            ..rule.clone()
        });
        records.add_event(&[2], time_s, None, &change);
    }
    records.agents[3].push((20.0, AgentRecord::Start));
    let snapshot = build_snapshot(vec![build_allow_rule(), rule]);
    records.add_event(&[3], 20.2, Some(2), &snapshot);
    let report = records.score_records();
    assert_eq!((report.lapse_count, report.floods[0].lapse_count), (1, 1));
    let expected =
        "1; the longest, 300 ms of \"syn\" on site1-server0 at 10.600 s: rule g2 was held";
    assert!(report.to_string().contains(expected), "{report}");
}
