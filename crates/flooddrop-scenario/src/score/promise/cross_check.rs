//! The real filter's per-flow counters agree with the rule sets that the server's events describe.

use crate::Scenario;
use crate::check::ServerHistory;
use crate::report::{Promise, Violation};
use crate::score::coverage::CoverageTimeline;
use crate::score::effect::get_fraction;
use crate::score::population::ReplayedHeaders;

/// An event's timestamp can differ from the filter's change by a scheduling delay up to this.
const TIMESTAMP_TOLERANCE_S: f64 = 0.25;
/// At this many standard deviations, a run of a million server-flow pairs has no false alarm.
const MAX_DEVIATIONS: f64 = 7.0;

#[derive(Clone, Copy, Default)]
struct FlowTotals {
    classified: f64,
    dropped: f64,
    min_expected: f64,
    max_expected: f64,
}

pub(in crate::score) fn check_filter_counters(
    scenario: &Scenario,
    server: &ServerHistory,
    sample: &ReplayedHeaders,
    timeline: &CoverageTimeline,
) -> Option<Violation> {
    let flows = &scenario.flows;
    let mut run_totals = vec![FlowTotals::default(); flows.len()];
    for (time_s, counters) in server.iter_counters() {
        let start_s = time_s - counters.duration_s - TIMESTAMP_TOLERANCE_S;
        let steps: Vec<_> = timeline
            .iter_steps(start_s, time_s + TIMESTAMP_TOLERANCE_S)
            .collect();
        for (index, (counts, run)) in counters.flows.iter().zip(&mut run_totals).enumerate() {
            let (mut min_fraction, mut max_fraction) = (1.0_f64, 0.0_f64);
            for (.., coverage) in &steps {
                let dropped = get_fraction(&coverage.dropped, index);
                let limited: f64 = coverage
                    .rate_limits
                    .iter()
                    .map(|(_, fractions)| get_fraction(fractions, index))
                    .sum();
                min_fraction = min_fraction.min(dropped);
                max_fraction = max_fraction.max(dropped + limited);
            }
            // The senders that are dropped have another rate than the rest.
            if flows[index].reaction.is_some() {
                (min_fraction, max_fraction) = (min_fraction.floor(), max_fraction.ceil());
            }
            let population = &sample.populations[index];
            let classified = counts.classified as f64;
            let interval = FlowTotals {
                classified,
                dropped: counts.dropped as f64,
                min_expected: classified * population.share * min_fraction,
                max_expected: classified * population.share * max_fraction,
            };
            run.add_totals(interval);
            // One interval exposes a short, large error, and the running total a long, small one.
            if let Some(totals) = [interval, *run]
                .iter()
                .find(|totals| !totals.is_plausible(population.header_count))
            {
                let FlowTotals {
                    classified,
                    dropped,
                    min_expected,
                    max_expected,
                } = totals;
                let finding = format!(
                    "the filter dropped {dropped} of {classified} packets of flow {:?}, but its events imply {min_expected:.0} to {max_expected:.0}",
                    flows[index].name
                );
                return Some(server.report_violation(Promise::CrossCheck, time_s, &finding));
            }
        }
    }
    None
}

impl FlowTotals {
    fn add_totals(&mut self, other: Self) {
        self.classified += other.classified;
        self.dropped += other.dropped;
        self.min_expected += other.min_expected;
        self.max_expected += other.max_expected;
    }

    /// Compares two binomial proportions after the arcsine transform, whose variance is `1 / 4n`
    /// for any proportion.
    fn is_plausible(self, header_count: usize) -> bool {
        if (self.min_expected..=self.max_expected).contains(&self.dropped) {
            return true;
        }
        let transform = |count: f64| (count / self.classified).min(1.0).sqrt().asin();
        let expected = self.dropped.max(self.min_expected).min(self.max_expected);
        let deviation = (0.25 / self.classified + 0.25 / header_count as f64).sqrt();
        (transform(self.dropped) - transform(expected)).abs() <= MAX_DEVIATIONS * deviation
    }
}
