//! Each trial's figures, beside their targets.

use std::time::Duration;

use flooddrop_log::RefusalKind;

use super::Options;
use super::analysis::{Measurements, SERVER_PERCENTS, convert_to_ms, find_maximum};
use super::trial::Trial;
use super::writer::{WriteKind, WriteRecord};
use crate::report::{Report, format_figure, format_number};

/// A write that fails, or takes longer than this to reach 99% of the servers, is not yet normal.
/// It is the target for urgent writes, plus what a routine write may wait for its batch and budget.
const MAX_NORMAL_LATENCY: Duration = Duration::from_secs(1);
const NO_TARGET: f64 = f64::INFINITY;

struct TrialResults<'a> {
    trial: Trial,
    measurements: &'a Measurements,
    report: &'a mut Report,
    details: Vec<String>,
    /// The longest time to reach the servers that has a target, and that target, in ms.
    judged_time_ms: Option<[f64; 2]>,
    /// The other figures that miss their targets.
    misses: Vec<String>,
}

impl TrialResults<'_> {
    /// Like [`Self::add_value`], for a time to reach the servers.
    fn add_time(&mut self, name: &str, value_ms: f64, target_ms: f64) -> String {
        let is_longest = (self.judged_time_ms).is_none_or(|[longest_ms, _]| value_ms > longest_ms);
        if target_ms != NO_TARGET && is_longest {
            self.judged_time_ms = Some([value_ms, target_ms]);
        }
        self.add_value(name, "ms", value_ms, target_ms)
    }

    /// Like [`Self::add_value`], for any other figure.
    fn add_figure(&mut self, name: &str, unit: &str, value: f64, target: f64) -> String {
        let cell = self.add_value(name, unit, value, target);
        if value > target {
            self.misses.push(format!("{name}: {cell} {unit}"));
        }
        cell
    }

    /// Adds `value` to the JSON, and returns it for the table.
    fn add_value(&mut self, name: &str, unit: &str, value: f64, target: f64) -> String {
        let case = format!("{}_{name}", self.trial).replace('-', "_");
        self.report
            .add_value(&case, unit, (value * 1000.0).round() / 1000.0);
        format_figure(value, target)
    }

    /// Formats the median, the 99th percentile and the maximum. In a trial that kills or cuts off
    /// nodes the target is for the maximum, because few writes coincide with the fault.
    fn add_latencies(&mut self, name: &str, kind: WriteKind, targets_ms: [f64; 2]) -> String {
        let measurements = self.measurements;
        let times = measurements
            .fault_times
            .start
            .saturating_sub(MAX_NORMAL_LATENCY)..measurements.times.end;
        let writes = measurements.iter_writes(&times, |other| other == kind);
        let latencies = measurements.collect_latencies_ms(writes, 99);
        [
            ("p50", 500, NO_TARGET),
            ("p99", 990, targets_ms[0]),
            ("max", 1000, targets_ms[1]),
        ]
        .map(|(suffix, rank, target)| {
            let value = latencies.get_quantile(rank);
            self.add_time(&format!("{name}_{suffix}"), value, target)
        })
        .join(" / ")
    }

    /// Adds when each share of the servers had every write that was answered by `time`.
    fn add_catch_up(&mut self, time: Duration, target_ms: f64) {
        let measurements = self.measurements;
        let writes = measurements
            .writes
            .iter()
            .filter(|write| write.replied_at <= time);
        let revision = writes.filter_map(|write| write.outcome.ok()).max();
        let cells = [50, 90, 99, 100].map(|percent| {
            let arrival = revision.and_then(|last| measurements.get_arrival_time(last, percent));
            let value =
                arrival.map_or(f64::INFINITY, |end| convert_to_ms(end.saturating_sub(time)));
            let target = if percent == 100 { target_ms } else { NO_TARGET };
            self.add_time(&format!("current_{percent}_percent"), value, target)
        });
        (self.details).push(format!(
            "50 / 90 / 99 / 100% current in {} ms",
            cells.join(" / ")
        ));
    }

    /// Adds the time from `time` to the last write that was not normal.
    fn add_recovery(&mut self, time: Duration, target_ms: f64) {
        let measurements = self.measurements;
        let is_abnormal = |write: &&WriteRecord| {
            let latency = measurements.compute_latency(write, 99);
            latency.is_none_or(|latency| latency > MAX_NORMAL_LATENCY)
        };
        let abnormal_writes = measurements.writes.iter().filter(is_abnormal);
        let last_time = abnormal_writes
            .map(|write| write.scheduled_at)
            .fold(time, Duration::max);
        // The end of the load would end any overload.
        let value = if last_time + MAX_NORMAL_LATENCY > measurements.times.end {
            f64::INFINITY
        } else {
            convert_to_ms(last_time.saturating_sub(time))
        };
        let cell = self.add_figure("recovery", "ms", value, target_ms);
        self.details.push(format!("normal after {cell} ms"));
    }

    /// Adds when the median flood's rule reached each share of the servers.
    fn add_spread(&mut self) {
        let measurements = self.measurements;
        let cells = SERVER_PERCENTS.map(|percent| {
            let floods = measurements
                .iter_writes(&measurements.fault_times, |kind| kind == WriteKind::Flood);
            let value = measurements
                .collect_latencies_ms(floods, percent)
                .get_median();
            self.add_figure(
                &format!("flood_at_{percent}_percent"),
                "ms",
                value,
                NO_TARGET,
            )
        });
        self.details.push(format!(
            "median flood at first / 50 / 90 / 99 / 100% in {} ms",
            cells.join(" / ")
        ));
    }

    fn add_import(&mut self) {
        let measurements = self.measurements;
        let is_import = |kind| matches!(kind, WriteKind::Import(_));
        let imports = measurements.iter_writes(&measurements.times, is_import);
        let value = measurements.collect_latencies_ms(imports, 99).get_maximum();
        let cell = self.add_figure("duration", "ms", value, f64::MAX);
        self.details.push(format!("imported in {cell} ms"));
    }

    /// Formats the percentages of the urgent and of the routine writes that failed.
    fn add_failures(&mut self) -> String {
        let is_overload = matches!(
            self.trial,
            Trial::Overload | Trial::OverloadSlowLink | Trial::CpuShortage
        );
        let measurements = self.measurements;
        let compute_percent = |is_urgent, is_failure: &dyn Fn(RefusalKind) -> bool| {
            let writes = || {
                measurements.iter_writes(&measurements.times, |kind| kind.is_urgent() == is_urgent)
            };
            let failures = writes().filter(|write| write.outcome.is_err_and(is_failure));
            100.0 * failures.count() as f64 / writes().count() as f64
        };
        let is_refusal = |kind| kind == RefusalKind::Overloaded;
        let refusal_target = if is_overload { NO_TARGET } else { 0.0 };
        [
            ("urgent_failed", compute_percent(true, &|_| true), 0.0),
            (
                "routine_refused",
                compute_percent(false, &is_refusal),
                refusal_target,
            ),
            (
                "routine_failed",
                compute_percent(false, &|kind| !is_refusal(kind)),
                0.0,
            ),
        ]
        .map(|(name, percent, target)| self.add_figure(name, "%", percent, target))
        .join(" / ")
    }
}

pub(super) fn add_results(
    trial: Trial,
    options: &Options,
    measurements: &Measurements,
    report: &mut Report,
) {
    let mut results = TrialResults {
        trial,
        measurements,
        report,
        details: Vec::new(),
        judged_time_ms: None,
        misses: Vec::new(),
    };
    let fault_times = &measurements.fault_times;
    match trial {
        Trial::KillLeader => results.add_recovery(fault_times.start, NO_TARGET),
        Trial::Overload | Trial::OverloadSlowLink | Trial::CpuShortage => {
            results.add_recovery(fault_times.end, 5000.0);
        }
        Trial::Steady => results.add_spread(),
        Trial::Import => results.add_import(),
        Trial::Reconnect => results.add_catch_up(fault_times.end, 3000.0),
        Trial::EmptyStart => results.add_catch_up(fault_times.start, 4000.0),
        _ => {}
    }
    let latency_targets_ms = match trial {
        Trial::KillLeader => [NO_TARGET, 2600.0],
        Trial::ThirdOfSite => [NO_TARGET, 1200.0],
        Trial::Hub => [NO_TARGET, 1700.0],
        Trial::AllHubs => [NO_TARGET, 5000.0],
        Trial::Region => [NO_TARGET, 2500.0],
        Trial::CpuShortage => [NO_TARGET; 2],
        _ if options.map => [600.0, NO_TARGET],
        _ => [700.0, NO_TARGET],
    };
    let [floods, withdrawals] = [
        ("flood", WriteKind::Flood),
        ("withdrawal", WriteKind::Withdraw),
    ]
    .map(|(name, kind)| {
        let is_timed = !trial.is_catch_up();
        is_timed.then(|| results.add_latencies(name, kind, latency_targets_ms))
    })
    .map(Option::unwrap_or_default);
    let usage = measurements.compute_usage(&(fault_times.start..measurements.times.end));
    let is_steady = matches!(trial, Trial::Steady | Trial::Sites100 | Trial::Sites1000);
    let egress_target = if is_steady { 40.0 } else { NO_TARGET };
    let election_target = f64::from(u8::from(matches!(trial, Trial::KillLeader | Trial::Region)));
    let [elections, mbit, packets, replica_cores, site_cores] = [
        (
            "elections",
            "elections",
            usage.election_count as f64,
            election_target,
        ),
        (
            "egress",
            "Mbit/s",
            find_maximum(&usage.mbit_per_s),
            egress_target,
        ),
        (
            "packets",
            "packets/s",
            find_maximum(&usage.packets_per_s),
            NO_TARGET,
        ),
        (
            "replica_cpu",
            "cores",
            find_maximum(&usage.replica_cores),
            NO_TARGET,
        ),
        ("site_cpu", "cores", usage.site_cores, NO_TARGET),
    ]
    .map(|(name, unit, value, target)| results.add_figure(name, unit, value, target));
    let failures = results.add_failures();
    let [time, target] = results
        .judged_time_ms
        .map_or_else(Default::default, |[time_ms, target_ms]| {
            [format_figure(time_ms, target_ms), format_number(target_ms)]
        });
    let suffix = if options.map { "-map" } else { "" };
    let row = vec![
        ("trial", format!("{trial}{suffix}")),
        ("ms", time),
        ("target", target),
        ("other misses", results.misses.join(", ")),
        ("flood, ms: p50 / p99 / max", floods),
        ("withdrawal, ms", withdrawals),
        ("% lost: urgent / routine, 429 / 503", failures),
        ("elections", elections),
        ("busiest replica, Mbit/s", mbit),
        ("packets/s", packets),
        (
            "cores: that replica / sites",
            format!("{replica_cores} / {site_cores}"),
        ),
        ("other", results.details.join("; ")),
    ];
    results.report.add_row(row);
}
