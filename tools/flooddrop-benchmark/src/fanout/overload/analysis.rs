//! Joins the servers' records: when each write reached which share of the fleet.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use flooddrop_log::RefusalKind;

use super::fleet::Sample;
use super::site::{Activity, ServerRecords};
use super::writer::{WriteKind, WriteRecord};
use crate::report::{Series, format_number};

/// The shares of the servers, in percent, for which arrival times are kept. 0 is the first server.
pub(super) const SERVER_PERCENTS: [usize; 5] = [0, 50, 90, 99, 100];

pub(super) struct Measurements {
    pub(super) writes: Vec<WriteRecord>,
    /// For the end of each batch, when each of [`SERVER_PERCENTS`] had it.
    arrival_times: BTreeMap<u64, [Duration; SERVER_PERCENTS.len()]>,
    activities: BTreeMap<u64, Activity>,
    server_count: usize,
    /// One for each second of `times`, by the time at which it was due.
    samples: BTreeMap<Duration, Sample>,
    pub(super) times: Range<Duration>,
    pub(super) fault_times: Range<Duration>,
}

/// The use of the replicas' links and of the cores between two samples.
pub(super) struct Usage {
    pub(super) mbit_per_s: Vec<f64>,
    pub(super) packets_per_s: Vec<f64>,
    drops_per_s: Vec<f64>,
    pub(super) site_cores: f64,
    pub(super) replica_cores: Vec<f64>,
    pub(super) election_count: usize,
}

pub(super) fn find_maximum(values: &[f64]) -> f64 {
    values.iter().copied().fold(0.0, f64::max)
}

pub(super) fn convert_to_ms(duration: Duration) -> f64 {
    (duration.as_secs_f64() * 1000.0).round()
}

impl Measurements {
    /// Checks that equal revisions have equal hashes. Only the servers marked `true` are timed.
    pub(super) fn new(
        servers: Vec<(bool, ServerRecords)>,
        samples: BTreeMap<Duration, Sample>,
        times: Range<Duration>,
        fault_times: Range<Duration>,
    ) -> Result<Self> {
        let (mut hashes, mut activities) = (HashMap::new(), BTreeMap::<_, Activity>::new());
        let (mut writes, mut all_positions) = (Vec::new(), Vec::new());
        for (is_measured, records) in servers {
            for &(revision, hash, _) in &records.positions {
                let is_equal = *hashes.entry(revision).or_insert(hash) == hash;
                ensure!(is_equal, "servers differ at revision {revision}");
            }
            for (second, activity) in records.activities {
                let sum = activities.entry(second).or_default();
                sum.traffic += activity.traffic;
                sum.batches += activity.batches;
                sum.snapshots += activity.snapshots;
                sum.source_changes += activity.source_changes;
            }
            writes.extend(records.writes);
            all_positions.extend(is_measured.then_some(records.positions));
        }
        let find_arrival_times = |revision| {
            let find_time_us = |positions: &Vec<(u64, u64, u64)>| {
                let index = positions.partition_point(|position| position.0 < revision);
                Some(positions.get(index)?.2)
            };
            let mut times_us: Vec<_> = all_positions
                .iter()
                .map(find_time_us)
                .collect::<Option<_>>()?;
            times_us.sort_unstable();
            let get_time_us = |percent: usize| {
                times_us[(times_us.len() * percent).div_ceil(100).saturating_sub(1)]
            };
            Some((
                revision,
                SERVER_PERCENTS.map(get_time_us).map(Duration::from_micros),
            ))
        };
        Ok(Self {
            writes,
            arrival_times: hashes.into_keys().filter_map(find_arrival_times).collect(),
            activities,
            server_count: all_positions.len(),
            samples,
            times,
            fault_times,
        })
    }

    /// Returns when `percent` of the servers, one of [`SERVER_PERCENTS`], had `revision`.
    pub(super) fn get_arrival_time(&self, revision: u64, percent: usize) -> Option<Duration> {
        let (_, times) = self.arrival_times.range(revision..).next()?;
        Some(times[SERVER_PERCENTS.iter().position(|other| *other == percent)?])
    }

    /// Returns the time from a saved write's schedule until `percent` of the servers had it.
    pub(super) fn compute_latency(&self, write: &WriteRecord, percent: usize) -> Option<Duration> {
        let arrival_time = self.get_arrival_time(write.outcome.ok()?, percent)?;
        Some(arrival_time.saturating_sub(write.scheduled_at))
    }

    pub(super) fn iter_writes(
        &self,
        times: &Range<Duration>,
        is_selected: impl Fn(WriteKind) -> bool,
    ) -> impl Iterator<Item = &WriteRecord> {
        (self.writes.iter())
            .filter(move |write| is_selected(write.kind) && times.contains(&write.scheduled_at))
    }

    /// Returns the latencies of the saved ones among `writes`.
    pub(super) fn collect_latencies_ms<'a>(
        &self,
        writes: impl Iterator<Item = &'a WriteRecord>,
        percent: usize,
    ) -> Series {
        let latencies = writes.filter_map(|write| self.compute_latency(write, percent));
        latencies.map(convert_to_ms).collect()
    }

    pub(super) fn compute_usage(&self, times: &Range<Duration>) -> Usage {
        let [first, last] = [times.start, times.end].map(|time| &self.samples[&time]);
        let duration_s = last.time.saturating_sub(first.time).as_secs_f64();
        let compute_rates = |get_count: fn(&Sample, usize) -> f64| {
            (0..first.queues.len())
                .map(|index| (get_count(last, index) - get_count(first, index)) / duration_s)
                .collect()
        };
        Usage {
            mbit_per_s: compute_rates(|sample, index| sample.queues[index].bytes as f64 * 8e-6),
            packets_per_s: compute_rates(|sample, index| sample.queues[index].packets as f64),
            drops_per_s: compute_rates(|sample, index| sample.queues[index].drops as f64),
            replica_cores: compute_rates(|sample, index| sample.replica_cpu_times_s[index]),
            site_cores: (last.site_cpu_time_s - first.site_cpu_time_s) / duration_s,
            election_count: last.election_count - first.election_count,
        }
    }

    fn build_timeline_row(&self, second: u64) -> Vec<(&'static str, String)> {
        let times = Duration::from_secs(second)..Duration::from_secs(second + 1);
        let format_latency = |is_selected: fn(WriteKind) -> bool| {
            let latencies = self.collect_latencies_ms(self.iter_writes(&times, is_selected), 99);
            let [median, maximum] = [500, 1000].map(|rank| latencies.get_quantile(rank));
            format!("{}/{}", format_number(median), format_number(maximum))
        };
        let format_failures = |is_urgent| {
            let writes = || self.iter_writes(&times, |kind| kind.is_urgent() == is_urgent);
            let failures = || writes().filter_map(|write| write.outcome.err());
            let refused_count = failures()
                .filter(|kind| *kind == RefusalKind::Overloaded)
                .count();
            format!("{refused_count}+{}", failures().count() - refused_count)
        };
        let (usage, activity) = (self.compute_usage(&times), self.activities.get(&second));
        let activity = activity.copied().unwrap_or_default();
        let egress: Vec<_> = usage
            .mbit_per_s
            .iter()
            .map(|rate| format!("{rate:.0}"))
            .collect();
        let traffic = activity.traffic;
        let format_mbit = |bytes: u64| format!("{:.0}", bytes as f64 * 8e-6);
        vec![
            (
                "t",
                (second as f64 - self.fault_times.start.as_secs_f64()).to_string(),
            ),
            ("flood ms", format_latency(|kind| kind == WriteKind::Flood)),
            (
                "withdrawal ms",
                format_latency(|kind| kind == WriteKind::Withdraw),
            ),
            ("routine ms", format_latency(|kind| !kind.is_urgent())),
            ("urgent 429+503", format_failures(true)),
            ("routine 429+503", format_failures(false)),
            ("replicas Mbit/s", egress.join("+")),
            (
                "kpps",
                format!("{:.0}", find_maximum(&usage.packets_per_s) / 1000.0),
            ),
            (
                "drops",
                format!("{:.0}", usage.drops_per_s.iter().sum::<f64>()),
            ),
            ("from log", format_mbit(traffic.bytes_from_replicas)),
            ("from sites", format_mbit(traffic.bytes_from_other_sites)),
            ("to log", format_mbit(traffic.bytes_to_replicas)),
            (
                "batches",
                (activity.batches / self.server_count as u64).to_string(),
            ),
            ("snapshots", activity.snapshots.to_string()),
            ("dials", traffic.dials.to_string()),
            ("moves", activity.source_changes.to_string()),
            ("elections", usage.election_count.to_string()),
            ("site cores", format!("{:.1}", usage.site_cores)),
            (
                "replica",
                format!("{:.2}", find_maximum(&usage.replica_cores)),
            ),
        ]
    }

    /// Formats a row for each second, counted from the fault. Latencies are the median and the
    /// maximum to 99% of the servers, rates between nodes are in Mbit/s, `moves` are changes of a
    /// source outside the site, and `kpps` and `replica` are the busiest replica's packets and cores.
    pub(super) fn format_timeline(&self) -> String {
        let seconds = self.times.start.as_secs()..self.times.end.as_secs();
        let rows: Vec<_> = seconds
            .map(|second| self.build_timeline_row(second))
            .collect();
        let mut lines = vec![Vec::new(); rows.len() + 1];
        for (column, (title, _)) in rows[0].iter().enumerate() {
            let cells = std::iter::once(*title).chain(rows.iter().map(|row| &*row[column].1));
            let width = cells.clone().map(str::len).max().unwrap_or(0) + 2;
            for (line, cell) in lines.iter_mut().zip(cells) {
                line.push(format!("{cell:>width$}"));
            }
        }
        let lines: Vec<_> = lines.iter().map(|cells| cells.concat()).collect();
        lines.join("\n")
    }
}
