//! The XDP filter beside nftables, on veth pairs between isolated namespaces.

pub(crate) mod condition_cost;
mod goodput;
mod link;
mod nftables;
pub(crate) mod program_cost;
mod receive_cost;
mod state_cost;

use anyhow::Result;
use clap::ValueEnum;

use crate::report::Report;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Suite {
    /// The receive cost per packet, beside nftables and an empty program
    Rules,
    /// The cost of the connection lookup, of the egress program and of xdp-filter
    State,
    /// The requests that nginx serves during a SYN flood
    Goodput,
}

#[derive(clap::Args)]
pub(crate) struct Options {
    #[arg(long, value_delimiter = ',', default_value = "rules,state,goodput")]
    suites: Vec<Suite>,
    #[arg(long, value_delimiter = ',', default_value = "100,10000,100000")]
    rule_counts: Vec<usize>,
    /// The lengths of the destination prefixes by which a verdict map selects nftables' sets. With 0
    /// there is no map. The fastest counts
    #[arg(long, value_delimiter = ',', default_value = "0,20,22,24")]
    shard_lengths: Vec<u8>,
    /// The rates of the flood in the goodput suite
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "100000,250000,500000,1000000"
    )]
    flood_pps: Vec<u32>,
    /// The number of alternating measurements
    #[arg(long, default_value_t = 5)]
    repetitions: usize,
}

impl Options {
    pub(crate) fn run_benchmark(&self, report: &mut Report) -> Result<()> {
        self.suites.iter().try_for_each(|suite| match suite {
            Suite::Rules => self
                .rule_counts
                .iter()
                .try_for_each(|&count| receive_cost::compare_filters(self, count, report)),
            Suite::State => state_cost::measure_state(self, report),
            Suite::Goodput => goodput::compare_goodput(self, report),
        })
    }

    /// Measures each of `count` candidates in turn, once to warm up and then `repetitions` times.
    fn measure_alternately(
        &self,
        count: usize,
        mut measure: impl FnMut(usize) -> Result<f64>,
    ) -> Result<Vec<crate::report::Series>> {
        let mut values = vec![Vec::new(); count];
        for index in (0..count).cycle().take(count * (self.repetitions + 1)) {
            values[index].push(measure(index)?);
        }
        Ok(values
            .into_iter()
            .map(|values| values.into_iter().skip(1).collect())
            .collect())
    }
}
