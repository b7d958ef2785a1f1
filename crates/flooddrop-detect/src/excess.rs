//! Finds the destinations whose passed traffic is above their baseline, whatever its shape.
//!
//! Such excess raises an alert, directs header sampling, and is rate-limited at overload.

use flooddrop_core::{Action, Evidence, Match, MonotonicTime, Prefix, convert_to_millis};

use crate::attacks::Observation;
use crate::baseline::{History, SiteRate};
use crate::collateral::{Collateral, CountedCandidate};
use crate::counting::UNMATCHED_WINDOW_INDEX;
use crate::decision::{AttackStatus, NewRule};
use crate::pool::HeaderPool;
use crate::recent::WINDOWS;
use crate::region::join_prefixes;
use crate::segments::{OLD_SEGMENT_COUNT, list_segment_ages};
use crate::summary::Summary;
use crate::thresholds::{Thresholds, get_host_prefix, get_load_percent};
use crate::verdict::{MIN_ATTACK_SAMPLE_COUNT, NO_RULE_LOAD_PERCENT};
use crate::volume::Volume;

pub(crate) const MAX_SUSPECT_COUNT: usize = 8;
const MAX_BASELINE_SAMPLE_COUNT: usize = 2048;
const WINDOW: std::time::Duration = std::time::Duration::from_millis(1500);

/// A current or a baseline sample, as a rate of the whole site.
struct RateSample {
    destination: Prefix,
    rate: Volume,
    is_baseline: bool,
}

/// The traffic to a prefix, without that to the suspects inside it.
#[derive(Default)]
struct Residual {
    current: Volume,
    baseline: Volume,
    /// The variance of the difference of the packet rates.
    variance: u128,
}

/// Returns the longest prefixes whose excess seems to be over half the threshold, largest first.
/// These are the hierarchical heavy hitters of the difference between `pool` and `history`.
pub(crate) fn find_suspects(
    now: MonotonicTime,
    pool: &HeaderPool,
    history: &History,
    site_rate: SiteRate,
    thresholds: &Thresholds,
) -> Vec<Prefix> {
    let min_age_ms = list_segment_ages(history.get_span_ms(now))[OLD_SEGMENT_COUNT - 1];
    let stride = (history.len() / 3)
        .div_ceil(MAX_BASELINE_SAMPLE_COUNT)
        .max(1);
    let old_entries: Vec<_> = history
        .iter()
        .step_by(stride)
        .take_while(|entry| entry.get_age_ms(now) >= min_age_ms)
        .collect();
    let total_weight = old_entries
        .iter()
        .map(|entry| u64::from(entry.weight))
        .sum();
    let baseline = old_entries.iter().map(|entry| RateSample {
        destination: get_host_prefix(&entry.header),
        rate: Volume::from_sample(&entry.header, entry.weight.into())
            .scale_by(site_rate.get_pps(), total_weight),
        is_baseline: true,
    });
    let current = pool.iter_newest(now, WINDOW).map(|pooled| RateSample {
        destination: get_host_prefix(&pooled.header),
        rate: pooled.get_volume().to_rate(WINDOW),
        is_baseline: false,
    });
    let mut samples: Vec<_> = baseline
        .chain(current)
        .filter(|sample| thresholds.is_protected(&sample.destination))
        .collect();
    samples.sort_unstable_by_key(|sample| (sample.destination.family(), sample.destination.bits()));
    let mut suspects = Vec::new();
    for family in
        samples.chunk_by(|left, right| left.destination.family() == right.destination.family())
    {
        search_subtree(family, thresholds, &mut suspects);
    }
    suspects.sort_unstable_by(|left, right| right.cmp(left));
    suspects
        .into_iter()
        .map(|(_, prefix)| prefix)
        .take(MAX_SUSPECT_COUNT)
        .collect()
}

/// Adds the suspects among `samples`, which are sorted, with their excess packet rates.
fn search_subtree(
    samples: &[RateSample],
    thresholds: &Thresholds,
    suspects: &mut Vec<(u64, Prefix)>,
) -> Residual {
    let (first, last) = (
        samples[0].destination,
        samples[samples.len() - 1].destination,
    );
    let prefix = join_prefixes(first, last);
    let mut residual = Residual::default();
    if first == last {
        for sample in samples {
            *if sample.is_baseline {
                &mut residual.baseline
            } else {
                &mut residual.current
            } += sample.rate;
            residual.variance = residual
                .variance
                .saturating_add(u128::from(sample.rate.packets).pow(2));
        }
    } else {
        let lower_half = first.truncate(prefix.length() + 1);
        let halves = samples
            .split_at(samples.partition_point(|sample| lower_half.covers(&sample.destination)));
        for half in <[_; 2]>::from(halves) {
            let child = search_subtree(half, thresholds, suspects);
            residual.current += child.current;
            residual.baseline += child.baseline;
            residual.variance = residual.variance.saturating_add(child.variance);
        }
    }
    let excess = residual.current.subtract_baseline(residual.baseline);
    let is_suspect = u128::from(excess.packets).pow(2) / 7 > residual.variance
        && thresholds.is_protected(&prefix)
        && thresholds.get_load_percent(excess, &prefix) > NO_RULE_LOAD_PERCENT;
    if !is_suspect {
        return residual;
    }
    // The excess of a covering prefix includes that of the suspects inside it.
    let covered_pps = suspects
        .extract_if(.., |(_, other)| prefix.covers(other))
        .fold(0, |total, (pps, _)| pps.saturating_add(total));
    suspects.push((excess.packets.saturating_add(covered_pps), prefix));
    Residual::default()
}

/// The measured excess of one destination.
#[derive(Debug)]
pub(crate) struct Excess {
    pub(crate) observation: Observation,
    pub(crate) load_percent: u64,
    /// The rate limit that would end the overload of the busiest server, if it is overloaded.
    pub(crate) rate_limit: Option<NewRule>,
}

/// Returns the excess of the destination of `counted`, if it is at least half the threshold.
pub(crate) fn judge_excess(
    counted: &CountedCandidate,
    merged: &Summary,
    thresholds: &Thresholds,
) -> Option<Excess> {
    let victim = counted.candidate.destination;
    let limits = thresholds.resolve_destination(&victim);
    let (rate, baseline) = (counted.counts.unmatched_rate, counted.get_baseline_rate());
    let excess = rate.subtract_baseline(baseline);
    let load_percent = get_load_percent(excess, &limits);
    // A large aggregate varies by more than the threshold from one second to the next.
    let is_significant = rate.sample_count >= MIN_ATTACK_SAMPLE_COUNT
        && (excess.packets > baseline.packets / 8 || excess.bits > baseline.bits / 8);
    if load_percent < NO_RULE_LOAD_PERCENT || !is_significant || !thresholds.is_protected(&victim) {
        return None;
    }
    let evidence = Evidence {
        window_ms: u32::try_from(convert_to_millis(WINDOWS[UNMATCHED_WINDOW_INDEX]))
            .unwrap_or(u32::MAX),
        sample_count: rate.sample_count,
        matched_sample_count: rate.sample_count,
        baseline_sample_count: baseline.sample_count,
        ..counted.build_evidence(victim, excess, &limits, &Collateral::default())
    };
    let (server_pps, victim_pps) = counted.counts.busiest_server_pps;
    let rate_limit = (server_pps > limits.overload_pps && load_percent >= 100).then(|| {
        let headroom_pps = limits
            .overload_pps
            .saturating_sub(server_pps.saturating_sub(victim_pps));
        // The limit never cuts into the victim's normal traffic.
        let normal_pps = baseline.packets / u64::from(merged.contributor_count.max(1));
        let pps = headroom_pps
            .max(normal_pps.saturating_mul(2))
            .max(limits.overload_pps.div_ceil(10));
        NewRule {
            matcher: Match::from_destination(victim),
            action: Action::RateLimit { pps },
            evidence: evidence.clone(),
        }
    });
    let observation = Observation {
        victim,
        status: if rate_limit.is_some() {
            AttackStatus::RateLimited
        } else {
            AttackStatus::Unmitigated
        },
        excess,
        evidence,
        matches: rate_limit.iter().map(|rule| rule.matcher.clone()).collect(),
    };
    Some(Excess {
        observation,
        load_percent,
        rate_limit,
    })
}
