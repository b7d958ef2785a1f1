//! Finds the destinations with passing excess, and measures what happens to an attack's traffic.

use std::time::Duration;

use flooddrop_core::{Evidence, Match, Prefix};
use itertools::Itertools;

use crate::counting::{Counter, PROBE_WINDOWS_MS};
use crate::decision::AttackStatus;
use crate::history::shared::is_missing_from_histories;
use crate::overload::list_limits;
use crate::parameters::PARAMETERS;
use crate::pool::HeaderPool;
use crate::prefix_set::{PrefixSet, get_host_prefix, join_prefixes};
use crate::query::{LatestRates, Probe, ProbeTally};
use crate::recent::SampleOutcome;
use crate::thresholds::Thresholds;
use crate::volume::{PPM, Volume};

const MAX_SUSPECT_COUNT: usize = 16;
/// Fewer headers cannot show that a destination has excess.
const MIN_SUSPECT_HEADER_COUNT: usize = 6;
/// If the site shares fewer ordinary headers in a second, unusual ones have displaced them.
const MIN_ORDINARY_HEADER_COUNT: usize = 64;
/// The number of its own samples that a server then searches.
const LOCAL_HEADER_COUNT: usize = 512;

/// Searches one second of headers for destinations with excess.
struct SuspectFinder<'a> {
    counter: &'a Counter<'a>,
    site_pps: u64,
    thresholds: &'a Thresholds,
}

impl SuspectFinder<'_> {
    /// Returns the suspects among `packets`, each of which has a destination address and a volume.
    fn search_packets(&self, packets: impl Iterator<Item = (Prefix, Volume)>) -> Vec<Prefix> {
        (packets.sorted_by_key(|(address, _)| *address).collect_vec())
            .chunk_by(|left, right| left.0.family() == right.0.family())
            .flat_map(|group| self.search_group(group))
            .map(|(prefix, _)| prefix)
            .collect()
    }

    /// Returns the suspects and their excess in `group`, which is sorted and of one family.
    fn search_group(&self, group: &[(Prefix, Volume)]) -> Vec<(Prefix, Volume)> {
        let rate: Volume = group.iter().map(|(_, volume)| *volume).sum();
        let get_load_percent = |rate| self.thresholds.get_highest_load_percent(rate);
        let is_large = |rate| get_load_percent(rate) > PARAMETERS.no_rule_load_percent;
        if group.len() < MIN_SUSPECT_HEADER_COUNT || !is_large(rate) {
            return Vec::new();
        }
        let prefix = join_prefixes(group[0].0, group[group.len() - 1].0);
        let lower_half = Prefix::new(
            prefix.family(),
            prefix.bits(),
            prefix.length().saturating_add(1),
        );
        let mut parts = Vec::new();
        if lower_half != prefix {
            let (lower, upper) =
                group.split_at(group.partition_point(|(address, _)| lower_half.covers(address)));
            parts = [self.search_group(lower), self.search_group(upper)].concat();
        }
        let history = self.counter.history;
        let span_ms = history.get_span_ms(self.counter.now);
        let [normal, total] = [Some(prefix), None]
            .map(|destination| self.counter.measure_normal_rate(destination, span_ms));
        let normal = normal.scale_by(self.site_pps, total.packets);
        if !is_large(subtract_normal_rate(rate, normal)) {
            return parts;
        }
        // Parts replace a suspect if they have nearly all of its excess. Several do so only if each
        // is an attack by itself, and they leave out most addresses, unlike those of carpet bombing.
        let excess = rate.subtract_baseline(normal);
        let is_explained = |excess_pps| excess_pps > excess.packets / 4 * 3;
        if let Some(part) = parts.iter().find(|(_, rate)| is_explained(rate.packets)) {
            let is_kept = |other: &&(Prefix, Volume)| {
                other.0 == part.0
                    || !is_carpet_bombing(&parts, prefix) && get_load_percent(other.1) >= 100
            };
            return parts.iter().filter(is_kept).copied().collect();
        }
        parts.retain(|(_, rate)| get_load_percent(*rate) >= 100);
        let parts_total: Volume = parts.iter().map(|(_, rate)| *rate).sum();
        if is_explained(parts_total.packets) && !is_carpet_bombing(&parts, prefix) {
            parts
        } else {
            vec![(prefix, excess)]
        }
    }
}

/// Returns whether `parts` hold over half of the addresses of `prefix`, or are many and not sparse.
fn is_carpet_bombing(parts: &[(Prefix, Volume)], prefix: Prefix) -> bool {
    let get_ppm = |part: &Prefix| PPM.unbounded_shr((part.length() - prefix.length()).into());
    let covered_ppm: u64 = parts.iter().map(|(part, _)| get_ppm(part)).sum();
    covered_ppm
        > PPM
            / if parts.len() > MAX_SUSPECT_COUNT {
                16
            } else {
                2
            }
}

/// Returns the destinations other than `victims` whose headers suggest passing excess. The site then measures them.
pub(crate) fn find_suspects(
    pool: &HeaderPool,
    counter: &Counter,
    (site_pps, server_count): (u64, usize),
    victims: &[Prefix],
    thresholds: &Thresholds,
) -> Vec<Prefix> {
    let (now, window) = (counter.now, Duration::from_secs(1));
    let finder = SuspectFinder {
        counter,
        site_pps,
        thresholds,
    };
    let shared = pool.iter_passing(now, window);
    let mut suspects = finder.search_packets(
        shared.map(|pooled| (get_host_prefix(&pooled.header), pooled.get_volume())),
    );
    let ordinary_count = pool.ordinary.iter_window(now, window).count();
    if ordinary_count < MIN_ORDINARY_HEADER_COUNT
        && pool.unusual.iter_window(now, window).count() > ordinary_count
    {
        let known: PrefixSet = victims.iter().chain(&suspects).copied().collect();
        let own = (counter.recent.iter_window(now, 1000))
            .filter(|sample| {
                sample.outcome == SampleOutcome::Passed
                    && thresholds.protected.contains_destination(&sample.header)
                    && !known.contains_destination(&sample.header)
            })
            .collect_vec();
        let step = own.len().div_ceil(LOCAL_HEADER_COUNT).max(1);
        let packets = own.iter().step_by(step).map(|sample| {
            let volume = sample.get_volume();
            let site_volume = volume.scale_by((step * server_count) as u64, 1);
            (get_host_prefix(&sample.header), site_volume)
        });
        suspects.extend(finder.search_packets(packets));
    }
    suspects.retain(|suspect| !victims.contains(suspect));
    suspects.truncate(MAX_SUSPECT_COUNT);
    suspects
}

/// Returns the part of `rate` above `normal`, or nothing if jitter and sampling explain it.
fn subtract_normal_rate(rate: Volume, normal: Volume) -> Volume {
    let tolerance_percent = PARAMETERS.jitter_percent + 300 / rate.sample_count.isqrt().max(1);
    let unexplained = rate.subtract_baseline(normal.scale_by(100 + tolerance_percent, 100));
    // Packet sizes vary too, so that bits are the noisier measure.
    if unexplained.packets > 0 || unexplained.bits > normal.bits {
        rate.subtract_baseline(normal)
    } else {
        Volume::default()
    }
}

/// Subtracts `normal` from the passing rates of `latest`. The excess counts if `leaked` shows one.
fn subtract_from_latest(latest: LatestRates, normal: Volume, leaked: Volume) -> LatestRates {
    let excess_pps = latest.passed_pps.saturating_sub(normal.packets);
    LatestRates {
        passed_pps: if leaked.packets > 0 { excess_pps } else { 0 },
        suppressed_passed_pps: (latest.suppressed_passed_pps)
            .saturating_sub(normal.packets.saturating_sub(latest.passed_pps)),
        ..latest
    }
}

/// What the site measured at one destination.
#[derive(Debug)]
pub(crate) struct Measurement {
    pub(crate) status: AttackStatus,
    /// The rate above the baseline, dropped or not.
    pub(crate) excess: Volume,
    /// `excess`, and its part that no drop rule matches, in percent of the threshold.
    pub(crate) load_percent: u64,
    pub(crate) unmatched_load_percent: u64,
    pub(crate) dropped_pps: u64,
    pub(crate) passed_pps: u64,
    /// The passing rate that a drop rule matches.
    pub(crate) observed_pps: u64,
    /// The rates for an attack's totals. They have only the excess of what passes.
    pub(crate) latest_excess: LatestRates,
    /// What a suppression lets pass, as far as that takes the victim above its normal rate.
    pub(crate) suppressed_pps: u64,
    pub(crate) evidence: Evidence,
    /// The matches and rates of the limits that the busiest server needs, if it is overloaded.
    pub(crate) overload_limits: Vec<(Match, u64)>,
}

/// Interprets the counts for `victim`, whose normal rate is `normal`.
pub(crate) fn measure_victim(
    probe: &Probe,
    counts: &ProbeTally,
    normal: Volume,
    server_count: u64,
    thresholds: &Thresholds,
) -> Measurement {
    let victim = probe.victim;
    let normal = if is_missing_from_histories(counts.shared_normal.packets, normal.packets) {
        counts.shared_normal
    } else {
        normal
    };
    let max_normal_pps = probe.max_normal_pps.unwrap_or(u64::MAX);
    let normal = normal.scale_by(normal.packets.min(max_normal_pps), normal.packets);
    let limits = thresholds.resolve_destination(&victim);
    let unmatched = subtract_normal_rate([counts.passed, counts.limited].into_iter().sum(), normal);
    let total: Volume = [
        counts.passed,
        counts.limited,
        counts.covered,
        counts.observed,
        counts.dropped,
    ]
    .into_iter()
    .sum();
    let excess: Volume = [unmatched, counts.covered, counts.observed, counts.dropped]
        .into_iter()
        .sum();
    // The rate is significantly above 1% of the excess.
    let is_leaking = |rate: Volume| {
        rate.scale_by(
            rate.sample_count
                .saturating_sub(2 * rate.sample_count.isqrt()),
            rate.sample_count,
        )
        .packets
            > excess.packets / 100
    };
    let leaked = subtract_normal_rate(counts.passed, normal);
    let status = if is_leaking(counts.observed) && !is_leaking(unmatched) {
        AttackStatus::Observed
    } else if !is_leaking(leaked) {
        AttackStatus::Mitigated
    } else if counts.limited.packets > 0 {
        AttackStatus::RateLimited
    } else {
        AttackStatus::Unmitigated
    };
    let evidence = Evidence {
        victim: Some(victim),
        rate_pps: total.packets,
        rate_bps: total.bits,
        baseline_pps: normal.packets,
        threshold_pps: limits.threshold_pps,
        threshold_bps: limits.threshold_bps,
        window_ms: PROBE_WINDOWS_MS[0].try_into().unwrap_or(u32::MAX),
        sample_count: total.sample_count,
        baseline_sample_count: normal.sample_count,
        ..Evidence::default()
    };
    let get_load_percent = |rate: Volume| {
        if rate.sample_count >= PARAMETERS.min_sample_count as u64 {
            thresholds.get_load_percent(rate, &victim)
        } else {
            0
        }
    };
    let load = &counts.busiest_server;
    // One limit applies at every server, and some may carry far more of the victim than others.
    let normal_pps =
        (counts.max_server_normal_pps).clamp(normal.packets / server_count, normal.packets);
    let overload_limits =
        if load.total_pps > limits.overload_pps && get_load_percent(unmatched) >= 100 {
            list_limits(
                probe,
                counts,
                normal_pps,
                limits.overload_pps,
                &thresholds.list_exceeded_ranges(unmatched, victim),
            )
        } else {
            Vec::new()
        };
    Measurement {
        status,
        excess,
        load_percent: get_load_percent(excess),
        unmatched_load_percent: get_load_percent(unmatched),
        dropped_pps: counts.get_dropped_pps(),
        passed_pps: counts
            .passed
            .packets
            .saturating_add(counts.observed.packets)
            .saturating_add(counts.suppressed_passed_pps),
        observed_pps: counts.observed.packets,
        latest_excess: subtract_from_latest(counts.get_latest_rates(), normal, leaked),
        suppressed_pps: (counts.suppressed_passed_pps)
            .saturating_sub(normal.packets.saturating_sub(counts.passed.packets)),
        evidence,
        overload_limits,
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Policy, SiteId};

    use super::*;

    #[test]
    fn status_follows_the_excess_that_passes() {
        let thresholds = Thresholds::new(SiteId(0), &Policy::default());
        let build_rate = |kpps: u64| Volume {
            sample_count: kpps,
            packets: kpps * 1000,
            bits: 0,
        };
        for (passed, observed, limited, dropped, expected) in [
            (110, 0, 0, 5000, AttackStatus::Mitigated),
            (100, 20, 0, 5000, AttackStatus::Mitigated),
            (400, 0, 0, 5000, AttackStatus::Unmitigated),
            (100, 5000, 0, 0, AttackStatus::Observed),
            (3000, 0, 2000, 0, AttackStatus::RateLimited),
        ] {
            let [passed, observed, limited, dropped] =
                [passed, observed, limited, dropped].map(build_rate);
            let counts = ProbeTally {
                passed,
                observed,
                dropped,
                limited,
                ..ProbeTally::default()
            };
            let measurement = measure_victim(
                &Probe {
                    victim: "10.0.0.1".parse().unwrap(),
                    max_normal_pps: None,
                    heavy_classes: None,
                },
                &counts,
                build_rate(100),
                1,
                &thresholds,
            );
            assert_eq!(measurement.status, expected, "{counts:?}");
        }
    }
}
