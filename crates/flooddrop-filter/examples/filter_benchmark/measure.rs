//! Timing, verification and the report.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use flooddrop_core::{Action, PacketHeader, Sample, Verdict};
use flooddrop_filter::Worker;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

use crate::rules::RuleSet;

pub(crate) const BATCH_LENGTH: usize = 2048;

pub(crate) fn get_name(value: &impl ValueEnum) -> String {
    value
        .to_possible_value()
        .map(|value| value.get_name().to_owned())
        .unwrap_or_default()
}

pub(crate) fn measure_cpu_time(function: impl FnOnce()) -> Duration {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    function();
    (clock_gettime(ClockId::ThreadCPUTime) - start)
        .try_into()
        .expect("CPU time does not decrease")
}

pub(crate) fn compute_mpps(packet_count: usize, time: Duration) -> f64 {
    packet_count as f64 / time.as_secs_f64() / 1e6
}

/// Returns the rate in Mpps and the verdicts of one pass of `classify` over `packets`.
pub(crate) fn measure_batches<P>(
    packets: &[P],
    batch_length: usize,
    mut classify: impl FnMut(&[P], &mut [Verdict], &mut Vec<Sample>),
) -> (f64, Vec<Verdict>) {
    let (mut verdicts, mut samples) = (vec![Verdict::Drop; packets.len()], Vec::new());
    let time = measure_cpu_time(|| {
        for (packets, verdicts) in packets
            .chunks(batch_length)
            .zip(verdicts.chunks_mut(batch_length))
        {
            samples.clear();
            classify(packets, verdicts, &mut samples);
        }
    });
    (compute_mpps(packets.len(), time), verdicts)
}

pub(crate) fn measure_pass(worker: &mut Worker, headers: &[PacketHeader]) -> (f64, Vec<Verdict>) {
    measure_batches(headers, BATCH_LENGTH, |headers, verdicts, samples| {
        worker.classify(headers, verdicts, samples);
    })
}

/// Compares the first verdicts with a linear scan by the reference matcher, which takes about a
/// millisecond per header at 100,000 rules.
pub(crate) fn check_first_verdicts(
    rule_set: &RuleSet,
    headers: &[PacketHeader],
    verdicts: &[Verdict],
) -> Result<()> {
    for (header, verdict) in headers.iter().zip(verdicts).take(100) {
        let rule = rule_set
            .iter_all()
            .find(|rule| rule.matcher.matches(header));
        let is_dropped = rule.is_some_and(|rule| rule.action == Action::Drop);
        ensure!(
            is_dropped == (*verdict == Verdict::Drop),
            "the verdict {verdict:?} of {header:?} differs from the reference"
        );
    }
    Ok(())
}

/// Repeated measurements of one quantity, sorted.
pub(crate) struct Series(Vec<f64>);

impl FromIterator<f64> for Series {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        Self(values)
    }
}

impl Series {
    pub(crate) fn get_quantile(&self, per_mille: usize) -> f64 {
        self.0[(self.0.len() - 1) * per_mille / 1000]
    }

    pub(crate) fn get_median(&self) -> f64 {
        self.get_quantile(500)
    }
}

impl fmt::Display for Series {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let range = match self.0[..] {
            [min, .., max] => format!(" ({min:.1}-{max:.1})"),
            _ => String::new(),
        };
        formatter.pad(&format!("{:.2}{range}", self.get_median()))
    }
}

/// Prints each result as a median and range, and collects it for the JSON line.
#[derive(Default)]
pub(crate) struct Report {
    results: Vec<Value>,
    results_without_peer: Vec<Value>,
}

impl Report {
    pub(crate) fn add_comparison(&mut self, case: &str, unit: &str, own: &Series, peer: &Series) {
        let (value, peer_value) = (own.get_median(), peer.get_median());
        let advantage = if unit == "Mpps" {
            value / peer_value
        } else {
            peer_value / value
        };
        println!("{case:<40} {unit:<5} {own:<24} rte_acl {peer:<22} {advantage:.2}x");
        self.results.push(json!({"case": case, "unit": unit, "value": value, "peer_value": peer_value, "advantage": advantage}));
    }

    pub(crate) fn add_result(
        &mut self,
        case: &str,
        unit: &str,
        values: impl IntoIterator<Item = f64>,
    ) {
        let series = Series::from_iter(values);
        println!("{case:<40} {unit:<5} {series}");
        self.results_without_peer
            .push(json!({"case": case, "unit": unit, "value": series.get_median()}));
    }

    pub(crate) fn add_latencies(&mut self, suffix: &str, latencies_us: &Series) {
        for (name, per_mille) in [("p50", 500), ("p999", 999), ("max", 1000)] {
            self.add_result(
                &format!("update_{name}_{suffix}"),
                "us",
                [latencies_us.get_quantile(per_mille)],
            );
        }
    }

    pub(crate) fn print_json(&self) {
        println!(
            "{}",
            json!({"results": self.results, "results_without_peer": self.results_without_peer})
        );
    }
}
