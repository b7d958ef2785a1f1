//! What the site's counts say about a probe. It is a pure integer function of them.

use flooddrop_core::convert_to_millis;
use itertools::Itertools;

use super::plan::ProbePlan;
use super::report::Counts;
use crate::parameters::PARAMETERS;
use crate::volume::{Volume, scale_count};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ProbeOutcome {
    Undecided,
    /// The released sources send more than the dropped ones, but not yet enough.
    Recovering,
    /// All sources send again, which may be one wave of retransmissions.
    Returning,
    /// The dropped sources have returned too, or the probe has passed too much.
    Failed,
    /// Only the released sources have recovered. Each rate is extrapolated to all sources.
    Recovered {
        released: Volume,
        dropped: Volume,
    },
}

/// Judges the `counts` of a probe of traffic with `reference_pps`. The released sources had
/// `lowest_pps` at their lowest.
pub(super) fn judge_probe(
    plan: &ProbePlan,
    counts: &Counts,
    reference_pps: u64,
    lowest_pps: u64,
) -> ProbeOutcome {
    let limits = &PARAMETERS.reaction;
    let select_counts = |is_released| {
        let strata =
            (0..plan.count_strata()).filter(|index| plan.is_released(*index) == is_released);
        let counts = strata.map(|index| counts.strata.get(index).copied().unwrap_or(0));
        counts.sorted().collect_vec()
    };
    let (released_counts, dropped_counts) = (select_counts(true), select_counts(false));
    let extrapolate = |rate: Volume, strata: &[u32]| {
        rate.scale_by(plan.count_strata() as u64, strata.len() as u64)
    };
    let released = extrapolate(counts.released, &released_counts);
    let dropped = extrapolate(counts.dropped, &dropped_counts);
    let max_leak_ms = convert_to_millis(limits.max_probe_leak);
    if dropped.packets > scale_count(reference_pps, limits.return_percent, 100)
        || counts.leaked_packets > scale_count(reference_pps, max_leak_ms, 1000)
    {
        return ProbeOutcome::Failed;
    }
    // A few heavy sources can raise the sum by chance, but not three quarters of the released strata.
    let upper_quartile = dropped_counts[(dropped_counts.len() - 1) * 3 / 4];
    let lower_quartile = released_counts[released_counts.len() / 4];
    let has_recovered = lower_quartile > upper_quartile
        && released.sample_count >= limits.min_recovery_sample_count
        && released.packets >= scale_count(reference_pps, limits.recovery_percent, 100)
        && released.packets >= scale_count(dropped.packets, limits.contrast_percent, 100)
        && counts.released.packets >= scale_count(lowest_pps, limits.growth_percent, 100);
    if has_recovered {
        ProbeOutcome::Recovered { released, dropped }
    } else if released.sample_count >= limits.min_recovery_sample_count / 2
        && released.packets > scale_count(dropped.packets, limits.recovering_contrast_percent, 100)
    {
        ProbeOutcome::Recovering
    } else if dropped.packets > scale_count(reference_pps, limits.lasting_return_percent, 100) {
        ProbeOutcome::Returning
    } else {
        ProbeOutcome::Undecided
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::Family;

    use super::*;

    /// Judges 32 strata that had 40 samples each. `get_count` takes whether a stratum is released,
    /// and its index among those that are, or are not.
    fn judge_counts(get_count: impl Fn(bool, usize) -> u32, lowest_pps: u64) -> ProbeOutcome {
        let sources = (1..=32).map(|index| index << 100).collect_vec();
        let plan = ProbePlan::new(Family::V4, &sources, 7).unwrap();
        let (mut counts, mut indexes) = (Counts::default(), [0, 0]);
        for is_released in (0..32).map(|stratum| plan.is_released(stratum)) {
            let count = get_count(is_released, indexes[usize::from(is_released)]);
            indexes[usize::from(is_released)] += 1;
            counts.strata.push(count);
            *[&mut counts.dropped, &mut counts.released][usize::from(is_released)] += Volume {
                sample_count: count.into(),
                packets: count.into(),
                bits: 0,
            };
        }
        judge_probe(&plan, &counts, 32 * 40, lowest_pps)
    }

    #[test]
    fn only_a_recovery_of_most_released_strata_counts() {
        let recovery = judge_counts(|is_released, _| if is_released { 20 } else { 2 }, 16);
        assert!(matches!(recovery, ProbeOutcome::Recovered { .. }));
        let heavy_sources = |is_released, index| if is_released && index < 5 { 80 } else { 2 };
        assert_eq!(judge_counts(heavy_sources, 16), ProbeOutcome::Recovering);
        let steady = |is_released, _| if is_released { 20 } else { 2 };
        assert_eq!(judge_counts(steady, 160), ProbeOutcome::Recovering);
        assert_eq!(judge_counts(|_, _| 15, 0), ProbeOutcome::Undecided);
        assert_eq!(judge_counts(|_, _| 25, 0), ProbeOutcome::Returning);
        assert_eq!(judge_counts(|_, _| 38, 0), ProbeOutcome::Failed);
    }
}
