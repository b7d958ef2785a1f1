//! The legitimate packets that one site dropped in its worst second.

use flooddrop_traffic::FlowKind;

use super::population::{ReplayedHeaders, is_near_limit};
use super::traffic::{BINS_PER_S, PacketTotals, SiteTraffic};
use crate::file::Scenario;

/// Sampling cannot see a flow below this rate at a site. Path MTU messages count at any rate.
pub const MIN_SCORED_FLOW_PPS: f64 = 2_000.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CollateralKind {
    All,
    Victim,
    WorstFlow,
}

impl CollateralKind {
    pub fn get_limit(self) -> f64 {
        match self {
            Self::All => 0.001,
            Self::Victim => 0.01,
            Self::WorstFlow => 0.05,
        }
    }
}

/// The worst second of one group of populations.
pub(super) struct CollateralPeak {
    pub(super) kind: CollateralKind,
    pub(super) fraction: f64,
    pub(super) is_near_limit: bool,
    /// Names the packets, the site and the time.
    pub(super) description: String,
}

/// Returns the peak of each group of legitimate packets that lost any at `site`.
pub(super) fn list_collateral_peaks(
    scenario: &Scenario,
    sample: &ReplayedHeaders,
    site: usize,
    traffic: &SiteTraffic,
) -> Vec<CollateralPeak> {
    let get_name = |flow_index: usize| &scenario.flows[flow_index].name;
    let legitimate = || {
        let populations = sample.populations.iter().enumerate();
        populations.filter(|(_, population)| {
            scenario.flows[population.flow_index].kind == FlowKind::Legitimate
        })
    };
    let select_populations = |flood_index| -> Vec<usize> {
        legitimate()
            .filter(|(_, population)| population.flood_index == flood_index)
            .map(|(index, _)| index)
            .collect()
    };
    let mut groups = vec![(
        CollateralKind::All,
        select_populations(None),
        "all legitimate packets".to_owned(),
    )];
    for (flood_index, flood) in scenario.iter_floods() {
        let subject = format!("the legitimate packets to the victims of {:?}", flood.name);
        groups.push((
            CollateralKind::Victim,
            select_populations(Some(flood_index)),
            subject,
        ));
    }
    for (index, population) in legitimate().filter(|&(index, _)| traffic.has_drops(index)) {
        let victims = population
            .flood_index
            .map(|flood_index| format!(" to the victims of {:?}", get_name(flood_index)));
        let subject = format!(
            "flow {:?}{}",
            get_name(population.flow_index),
            victims.unwrap_or_default()
        );
        groups.push((CollateralKind::WorstFlow, vec![index], subject));
    }
    let find_peak = |(kind, indexes, subject): (CollateralKind, Vec<usize>, String)| {
        let lossy_indexes = indexes.iter().filter(|&&index| traffic.has_drops(index));
        let header_count = lossy_indexes
            .map(|&index| sample.populations[index].header_count)
            .min()?;
        let minimum_pps =
            if kind == CollateralKind::WorstFlow && !sample.populations[indexes[0]].is_path_mtu {
                MIN_SCORED_FLOW_PPS
            } else {
                0.0
            };
        let (fraction, time_s) = find_worst_second(traffic, &indexes, minimum_pps)?;
        Some(CollateralPeak {
            kind,
            fraction,
            is_near_limit: is_near_limit(fraction, kind.get_limit(), header_count),
            description: format!("{subject} at site {site}, in the second from {time_s:.1} s"),
        })
    };
    groups.into_iter().filter_map(find_peak).collect()
}

/// Returns the largest dropped fraction in a sliding window of 1 s, and the window's start.
fn find_worst_second(
    traffic: &SiteTraffic,
    population_indexes: &[usize],
    minimum_pps: f64,
) -> Option<(f64, f64)> {
    let sum_bin = |bin| {
        population_indexes
            .iter()
            .map(|&index| traffic.get_totals(index, bin))
            .sum()
    };
    let bins: Vec<PacketTotals> = (0..traffic.bin_count).map(sum_bin).collect();
    bins.windows(BINS_PER_S.min(bins.len()))
        .map(|window| window.iter().copied().sum::<PacketTotals>())
        .enumerate()
        .filter(|(_, totals)| totals.offered.round() >= minimum_pps)
        .filter_map(|(bin, totals)| {
            Some((
                totals.get_dropped_fraction()?,
                bin as f64 / BINS_PER_S as f64,
            ))
        })
        .max_by(|left, right| left.0.total_cmp(&right.0))
}
