//! The sampled packets of one site. Packets that would not be sampled are never generated.

use std::ops::Range;

use flooddrop_core::PacketHeader;
use flooddrop_traffic::MixGenerator;
use rand::RngExt;
use rand_distr::Exp1;

use super::Random;
use crate::Scenario;

pub(super) struct SiteTraffic<'a> {
    scenario: &'a Scenario,
    site: usize,
    random: Random,
    mix: MixGenerator,
    /// Samples have been generated up to this time.
    time_s: f64,
    /// The remaining times at which a flow starts or stops, the earliest last.
    edges_s: Vec<f64>,
    /// For each server, its share of each flow.
    shares: Vec<Vec<f64>>,
}

impl<'a> SiteTraffic<'a> {
    pub(super) fn new(scenario: &'a Scenario, site: usize, mut random: Random) -> Self {
        let intervals = scenario
            .flows
            .iter()
            .flat_map(|flow| flow.schedule.list_active_intervals());
        let mut edges_s: Vec<_> = intervals
            .flat_map(|interval| [interval.start, interval.end])
            .collect();
        edges_s.sort_by(|left, right| right.total_cmp(left));
        let mix = MixGenerator::new(&scenario.flows, random.random());
        Self {
            scenario,
            site,
            random,
            mix,
            time_s: 0.0,
            edges_s,
            shares: Vec::new(),
        }
    }

    pub(super) fn set_running(&mut self, running: &[bool]) {
        let list_shares = |server| {
            self.scenario
                .flows
                .iter()
                .map(|flow| flow.schedule.get_server_share(server, running))
                .collect()
        };
        self.shares = (0..running.len()).map(list_shares).collect();
    }

    /// Calls `deliver` with the server, time and header of each sample up to `end_s`.
    pub(super) fn generate_until(
        &mut self,
        end_s: f64,
        mut deliver: impl FnMut(usize, f64, &PacketHeader),
    ) {
        while self.time_s < end_s {
            let step_end_s = self
                .edges_s
                .pop_if(|edge_s| *edge_s < end_s)
                .unwrap_or(end_s);
            if step_end_s > self.time_s {
                self.generate_step(self.time_s..step_end_s, &mut deliver);
                self.time_s = step_end_s;
            }
        }
    }

    /// Generates a Poisson process per server, at the rates of the middle of `interval_s`.
    fn generate_step(
        &mut self,
        interval_s: Range<f64>,
        deliver: &mut impl FnMut(usize, f64, &PacketHeader),
    ) {
        let middle_s = interval_s.start.midpoint(interval_s.end);
        let sample_rate = f64::from(self.scenario.fleet.sample_rate);
        let flows = self.scenario.flows.iter();
        let site_rates: Vec<_> = flows
            .map(|flow| flow.schedule.get_site_rate(self.site, middle_s) / sample_rate)
            .collect();
        for (server, shares) in self.shares.iter().enumerate() {
            let rates: Vec<_> = site_rates
                .iter()
                .zip(shares)
                .map(|(rate, share)| rate * share)
                .collect();
            self.mix.set_rates(&rates);
            let mean_gap_s = rates.iter().sum::<f64>().recip();
            let (mut time_s, mut headers) = (interval_s.start, [PacketHeader::default()]);
            while self.mix.fill(&mut headers, &mut [0]) == 1 {
                time_s += mean_gap_s * self.random.sample::<f64, _>(Exp1);
                if time_s >= interval_s.end {
                    break;
                }
                if !self.scenario.is_allowlisted(&headers[0]) {
                    deliver(server, time_s, &headers[0]);
                }
            }
        }
    }
}
