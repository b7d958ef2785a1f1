//! Measures the filter, with its allowlist, sampling and counters, beside DPDK's `rte_acl`.
//! `benchmarks/run filter` builds the peer and runs this.

mod comparison;
mod measure;
mod multi_core;
mod peer;
mod rules;
mod single_core;
mod traces;

use std::path::PathBuf;

use clap::builder::RangedU64ValueParser;
use clap::{Parser, ValueEnum};

use measure::Report;
use rules::Shape;

#[derive(Clone, Copy, ValueEnum)]
enum Suite {
    /// Throughput, update time and memory beside `rte_acl`, at each rule count.
    Peer,
    /// Each instruction set, small batches and raw frames, at the highest rule count.
    Interfaces,
    /// Each rule shape with its slowest trace, at the highest rule count.
    Shapes,
    /// The throughput that 3,000 changes/s cost, at the highest rule count.
    Churn,
    /// Growth from no rules to the highest rule count, at 30,000 single changes/s.
    Growth,
    /// Up to 8 workers, and the memory roofline, at the highest rule count.
    Scaling,
}

fn build_count_parser(min: u64, max: u64) -> RangedU64ValueParser<usize> {
    (min..=max).into()
}

/// Measures the filter beside DPDK's `rte_acl`. The last line of output is the result in JSON.
#[derive(Parser)]
struct Options {
    /// The compiled `rte_acl_peer.c`.
    #[arg(long)]
    peer_executable: Option<PathBuf>,
    /// The suites to run.
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Suite::value_variants().to_vec())]
    suites: Vec<Suite>,
    /// The rule shapes of the shapes suite.
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Shape::value_variants().to_vec())]
    shapes: Vec<Shape>,
    /// The numbers of rules.
    #[arg(long, value_delimiter = ',', default_value = "100,1000,10000,100000", value_parser = build_count_parser(1, 1_000_000))]
    rule_counts: Vec<usize>,
    /// The length of each trace in the peer suite; the default, 100 MB, exceeds the caches. The
    /// interfaces, shapes and churn suites use a quarter of it.
    #[arg(long, default_value_t = 1 << 21, value_parser = build_count_parser(256, 1 << 26))]
    header_count: usize,
    /// The number of timed runs of each case.
    #[arg(long, default_value_t = 3, value_parser = build_count_parser(1, 1000))]
    repeat_count: usize,
    /// The seed of the rules and traces.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Options {
    fn get_short_header_count(&self) -> usize {
        self.header_count / 4
    }

    fn get_max_rule_count(&self) -> usize {
        self.rule_counts.iter().copied().fold(1, usize::max)
    }
}

fn main() -> anyhow::Result<()> {
    let (options, mut report) = (Options::parse(), Report::default());
    for suite in &options.suites {
        match suite {
            Suite::Peer => comparison::compare_with_peer(&options, &mut report)?,
            Suite::Interfaces => single_core::measure_interfaces(
                &options,
                options.get_max_rule_count(),
                &mut report,
            )?,
            Suite::Shapes => {
                for &shape in &options.shapes {
                    single_core::measure_shape(&options, shape, &mut report)?;
                }
            }
            Suite::Churn => multi_core::measure_churn(&options, &mut report),
            Suite::Growth => multi_core::measure_growth(&options, &mut report)?,
            Suite::Scaling => multi_core::measure_scaling(&options, &mut report),
        }
    }
    report.print_json();
    Ok(())
}
