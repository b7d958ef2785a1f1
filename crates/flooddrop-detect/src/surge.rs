//! Tells a flood from a slice of a service that surges.
//!
//! A service that grows a hundredfold has slices above the threshold that hold none of its baseline
//! samples, and mining finds them if it searches for long enough. The absence of baseline samples is
//! evidence only if a surge would have put many there.

use crate::collateral::CountedCandidate;
use crate::region::Region;
use crate::volume::scale_count;

/// So few baseline samples are stray packets, not a service.
pub(crate) const MAX_STRAY_SAMPLE_COUNT: u64 = 2;
/// A service varies up to this percentage of its normal rate without a surge.
const MAX_NORMAL_PERCENT: u64 = 130;
/// Slices that avoid the baseline cannot hold this many times the excess that they leave.
const MIN_COVERED_RATIO: u64 = 6;
/// The expected number of baseline samples in the largest empty slice that a search finds.
const FITTED_SAMPLE_COUNT: u64 = 16;
/// Further matches of a candidate share most of their bounds, and so fit no better.
const MAX_FITTED_MATCH_COUNT: usize = 4;

/// Returns whether a surge of its service explains the rate of `counted` in the window at
/// `window_index`. The query's candidates are divided into `allowed`, which holds it, and `refused`.
pub(crate) fn may_be_surge(
    counted: &CountedCandidate,
    window_index: usize,
    allowed: &[CountedCandidate],
    refused: &[CountedCandidate],
) -> bool {
    let Some(service) = counted.candidate.build_service() else {
        return false;
    };
    let service = service.to_match();
    let get_pps = |counted: &CountedCandidate| counted.counts.matched_rates[window_index].packets;
    let sum_pps = |candidates: &[CountedCandidate]| {
        let is_in_service = |other: &&CountedCandidate| {
            other
                .candidate
                .matches
                .iter()
                .any(|matcher| matcher.overlaps(&service))
        };
        candidates
            .iter()
            .filter(is_in_service)
            .map(get_pps)
            .fold(0, u64::saturating_add)
    };
    let [own, elsewhere] = counted.list_service_baselines();
    // A crowd may come to an address that has been idle.
    let baseline = if own.unmatched_count > MAX_STRAY_SAMPLE_COUNT {
        own
    } else {
        elsewhere
    };
    let rest_pps = counted.counts.service_pps[window_index].saturating_add(sum_pps(refused));
    let covered_pps = sum_pps(allowed);
    let match_count = counted.candidate.matches.len().min(MAX_FITTED_MATCH_COUNT) as u64;
    let min_expected_count = FITTED_SAMPLE_COUNT * (1 + match_count) + 4 * baseline.matched_count;
    // A surge brings new clients, so it need not come from where the baseline's clients are.
    let selects_clients = counted.candidate.matches.iter().any(|matcher| {
        Region::from_match(matcher).has_short_source()
            || matcher.src_addr.is_some() && counted.candidate.has_few_clients
    });
    baseline.unmatched_count > MAX_STRAY_SAMPLE_COUNT
        && rest_pps.saturating_sub(scale_count(own.unmatched_pps, MAX_NORMAL_PERCENT, 100))
            > covered_pps / MIN_COVERED_RATIO
        && (selects_clients
            || scale_count(baseline.unmatched_count, get_pps(counted), rest_pps)
                < min_expected_count)
}
