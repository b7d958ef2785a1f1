//! Decides which candidates become rules: a pure integer function of a merged tally and the policy.

use flooddrop_core::{Action, Evidence, Field, Prefix, convert_to_millis};

use crate::collateral::{Collateral, CountedCandidate};
use crate::counting::UNMATCHED_WINDOW_INDEX;
use crate::decision::NewRule;
use crate::query::Comparison;
use crate::recent::WINDOWS;
use crate::region::join_prefixes;
use crate::samples::START_UP_MS;
use crate::segments::{FRACTION_BITS, compute_log2};
use crate::surge::{MAX_STRAY_SAMPLE_COUNT, may_be_surge};
use crate::thresholds::Thresholds;
use crate::volume::{Volume, scale_count};

/// Excess at the threshold must get a rule, and excess below this percentage of it must not.
pub(crate) const NO_RULE_LOAD_PERCENT: u64 = 50;
/// The least measured load of a flood: about midway between the two on a logarithmic scale.
pub(crate) const MIN_LOAD_PERCENT: u64 = 68;
/// The standard deviations by which the load must exceed [`NO_RULE_LOAD_PERCENT`]. The test is
/// repeated many times a second, hence the high value.
const LOAD_Z_SCORE: u64 = 5;
/// No attack rests on fewer samples, whatever their weight.
pub(crate) const MIN_ATTACK_SAMPLE_COUNT: u64 = 24;
/// No rule rests on fewer samples of its own.
const MIN_RULE_SAMPLE_COUNT: u64 = 5;
/// Below this load, in thousandths, a part is negligible even for a flood at the threshold.
const MIN_PART_LOAD_PERMILLE: u64 = 3;
/// The same beside a legitimate service, whose edges the baseline does not show.
const MIN_RISKY_PART_LOAD_PERMILLE: u64 = 30;
/// A smaller part of an attack than 1 in this many is negligible.
const MAX_ATTACK_TO_RULE_RATIO: u64 = 1000;
/// The same for all new parts together. More rules for so small a remainder only risk collateral.
const MAX_ATTACK_TO_REMAINDER_RATIO: u64 = 400;
/// A rule matches at least this many times the traffic that it matched in the baseline.
const MIN_GROWTH_RATIO: u64 = 8;

/// A match has enough parameters to fit a few legitimate samples and avoid the baseline by chance.
/// The odds against its samples all being current by chance must be at least 2 to this power.
const MIN_EVIDENCE_BITS: i128 = 30;
/// No match can be fitted to this many samples.
const UNFITTED_SAMPLE_COUNT: u64 = 32;

/// The accepted candidates of one victim.
#[derive(Debug)]
pub(crate) struct Mitigation {
    pub(crate) victim: Prefix,
    pub(crate) excess: Volume,
    pub(crate) rules: Vec<NewRule>,
}

/// Returns whether the baseline contradicts a candidate, so that its counterexamples are of use.
pub(crate) fn is_contradicted(counted: &CountedCandidate) -> bool {
    // Even acceptable collateral is first returned to mining, which may be able to exclude it.
    let has_collateral = || {
        let collateral = counted.estimate_collateral();
        !collateral.is_acceptable(100)
            || !counted.candidate.is_refined && collateral.sample_count > 2
    };
    match counted.candidate.comparison {
        Comparison::Site => has_collateral() || counted.resembles_ordinary_service(),
        Comparison::Destination => has_collateral(),
        Comparison::Reference => {
            has_collateral() || counted.estimate_collateral().reference_count > 1
        }
        Comparison::NoBaseline => false,
    }
}

/// Accepts the candidates that the baseline allows, where together they exceed the threshold.
pub(crate) fn judge_signatures(
    candidates: &[CountedCandidate],
    thresholds: &Thresholds,
) -> Vec<Mitigation> {
    let (mut refused, others): (Vec<_>, Vec<_>) =
        candidates.iter().copied().partition(is_contradicted);
    let (plausible, implausible): (Vec<_>, Vec<_>) = others.into_iter().partition(|counted| {
        thresholds.is_protected(&counted.candidate.destination)
            && find_significant_window(counted).is_some()
            && !may_be_legitimate(counted, thresholds)
            && !refused.iter().any(|larger| may_be_part_of(counted, larger))
    });
    refused.extend(implausible);
    let mut allowed = plausible.clone();
    allowed.retain(|counted| {
        counted.candidate.comparison == Comparison::NoBaseline
            || find_significant_window(counted).is_some_and(|window_index| {
                !may_be_surge(counted, window_index, &plausible, &refused)
            })
    });
    let is_linked = |left: &CountedCandidate, right: &CountedCandidate| {
        let (left, right) = (left.candidate, right.candidate);
        left.vector_id == right.vector_id || left.aggregate.overlaps(&right.aggregate)
    };
    group_linked(allowed, is_linked)
        .iter()
        .filter_map(|attack| judge_attack(attack, thresholds))
        .collect()
}

/// Returns the connected components of `items` under `is_linked`, each in its original order.
pub(crate) fn group_linked<T>(items: Vec<T>, is_linked: impl Fn(&T, &T) -> bool) -> Vec<Vec<T>> {
    let mut labels: Vec<_> = (0..items.len()).collect();
    for (index, item) in items.iter().enumerate() {
        for (earlier_index, earlier) in items[..index].iter().enumerate() {
            let (kept, replaced) = (labels[earlier_index], labels[index]);
            if kept != replaced && is_linked(earlier, item) {
                labels
                    .iter_mut()
                    .filter(|label| **label == replaced)
                    .for_each(|label| *label = kept);
            }
        }
    }
    let mut groups: Vec<Vec<T>> = labels.iter().map(|_| Vec::new()).collect();
    for (item, label) in items.into_iter().zip(labels) {
        groups[label].push(item);
    }
    groups.retain(|group| !group.is_empty());
    groups
}

/// Returns whether `counted` may be a rare kind of packet in a small flow that surges, the bulk of
/// which is `contradicted`. Mining settles that once it has the counterexamples.
fn may_be_part_of(counted: &CountedCandidate, contradicted: &CountedCandidate) -> bool {
    let get_protocol = |counted: &CountedCandidate| {
        counted
            .candidate
            .matches
            .first()
            .map(|matcher| matcher.get_range(Field::Protocol))
    };
    let get_rate = |counted: &CountedCandidate| counted.counts.matched_rates[WINDOWS.len() - 1];
    let excess_pps = get_rate(contradicted).packets.saturating_sub(
        contradicted
            .estimate_collateral()
            .rate_pps
            .saturating_mul(2),
    );
    !contradicted.candidate.is_refined
        && counted
            .candidate
            .destination
            .overlaps(&contradicted.candidate.destination)
        && get_protocol(counted) == get_protocol(contradicted)
        && get_rate(counted).packets < excess_pps
}

/// Returns whether `counted` may be the few packets with protocol evidence that ordinary traffic has.
/// After start-up, an attack on the same victim is no reason to drop them.
fn may_be_legitimate(counted: &CountedCandidate, thresholds: &Thresholds) -> bool {
    counted.candidate.comparison == Comparison::NoBaseline
        && counted.span_ms >= START_UP_MS
        && !counted.counts.matched_rates.iter().any(|rate| {
            rate.sample_count >= MIN_ATTACK_SAMPLE_COUNT
                && thresholds.get_load_percent(*rate, &counted.candidate.destination)
                    >= MIN_LOAD_PERCENT
        })
}

fn get_collateral(counted: &CountedCandidate) -> Collateral {
    match counted.candidate.comparison {
        Comparison::NoBaseline => Collateral::default(),
        _ => counted.estimate_collateral(),
    }
}

/// Returns the shortest window in which the candidate matches far more than in the baseline.
fn find_significant_window(counted: &CountedCandidate) -> Option<usize> {
    let collateral = get_collateral(counted);
    let baseline_pps = collateral
        .rate_pps
        .saturating_add(collateral.resolution_pps);
    let [.., recent_rate, longest_rate] = counted.counts.matched_rates;
    // Traffic that has just stopped needs no rule, and its service no longer shows a surge.
    if recent_rate.packets < longest_rate.packets / 2 {
        return None;
    }
    counted.counts.matched_rates.iter().position(|rate| {
        let bits_per_sample = compute_log2(
            rate.packets
                .saturating_add(baseline_pps.saturating_mul(rate.sample_count)),
        ) - compute_log2(baseline_pps.saturating_mul(rate.sample_count));
        rate.sample_count >= MIN_RULE_SAMPLE_COUNT
            && rate.packets / MIN_GROWTH_RATIO >= baseline_pps
            && (rate.sample_count >= UNFITTED_SAMPLE_COUNT
                || bits_per_sample * i128::from(rate.sample_count)
                    >= MIN_EVIDENCE_BITS << FRACTION_BITS)
    })
}

/// Returns whether `rate` is a flood at `destination`, by a Poisson test against half the threshold.
fn is_flood(rate: Volume, destination: &Prefix, thresholds: &Thresholds) -> bool {
    let load_percent = thresholds.get_load_percent(rate, destination);
    let expected_count = scale_count(rate.sample_count, NO_RULE_LOAD_PERCENT, load_percent);
    load_percent >= MIN_LOAD_PERCENT
        && rate.sample_count >= MIN_ATTACK_SAMPLE_COUNT
        && rate.sample_count - expected_count >= LOAD_Z_SCORE * (expected_count.isqrt() + 1)
}

/// Returns the rate that existing rules drop at the aggregates of `attack`, counting each once.
fn sum_dropped_rates(attack: &[CountedCandidate]) -> Volume {
    let mut rates: Vec<_> = attack
        .iter()
        .map(|counted| (counted.candidate.aggregate, counted.counts.dropped_rate))
        .collect();
    rates.sort_unstable();
    rates.dedup_by(|(next, _), (previous, _)| previous.covers(next));
    rates.into_iter().map(|(_, rate)| rate).sum()
}

/// Returns whether `rate` is too low to be much of any flood, however small its vector.
fn is_below_resolution(counted: &CountedCandidate, rate: Volume, thresholds: &Thresholds) -> bool {
    let [service, _] = counted.list_service_baselines();
    let min_permille = if service.unmatched_count > MAX_STRAY_SAMPLE_COUNT {
        MIN_RISKY_PART_LOAD_PERMILLE
    } else {
        MIN_PART_LOAD_PERMILLE
    };
    thresholds.get_load_percent(rate.scale_by(10, 1), &counted.candidate.destination) < min_permille
}

fn judge_attack(attack: &[CountedCandidate], thresholds: &Thresholds) -> Option<Mitigation> {
    let victim = attack
        .iter()
        .map(|counted| counted.candidate.aggregate)
        .reduce(join_prefixes)?;
    let dropped_rate = sum_dropped_rates(attack);
    let excess_rates: [Volume; WINDOWS.len()] = std::array::from_fn(|window_index| {
        let rates = attack
            .iter()
            .map(|counted| counted.counts.matched_rates[window_index]);
        rates.chain([dropped_rate]).sum()
    });
    let mut mitigation = Mitigation {
        victim,
        excess: Volume::default(),
        rules: Vec::new(),
    };

    for counted in attack {
        let destination = counted.candidate.destination;
        let Some(window_index) = excess_rates
            .iter()
            .position(|rate| is_flood(*rate, &destination, thresholds))
        else {
            continue;
        };
        let excess = excess_rates[window_index];
        let window_index = window_index.max(find_significant_window(counted)?);
        let rate = counted.counts.matched_rates[window_index];
        let remainder_pps = excess_rates[window_index].packets - dropped_rate.packets;
        let is_negligible = (rate.packets < excess.packets / MAX_ATTACK_TO_RULE_RATIO
            || remainder_pps < dropped_rate.packets / MAX_ATTACK_TO_REMAINDER_RATIO)
            && is_below_resolution(counted, rate, thresholds);
        let collateral = get_collateral(counted);
        // A part that is a flood by itself gets a fair share beside any larger one.
        let attack_percent = scale_count(rate.packets, 100, excess_rates[window_index].packets)
            .max((thresholds.get_load_percent(rate, &destination) / 2).min(50));
        if is_negligible || !collateral.is_acceptable(attack_percent) {
            continue;
        }

        mitigation.excess = excess;
        let limits = thresholds.resolve_destination(&destination);
        let window_ms = convert_to_millis(WINDOWS[window_index]);
        let unmatched_count = scale_count(
            counted.counts.unmatched_rate.sample_count,
            window_ms,
            convert_to_millis(WINDOWS[UNMATCHED_WINDOW_INDEX]),
        );
        let evidence = Evidence {
            window_ms: u32::try_from(window_ms).unwrap_or(u32::MAX),
            sample_count: rate.sample_count.saturating_add(unmatched_count),
            matched_sample_count: rate.sample_count,
            ..counted.build_evidence(victim, excess, &limits, &collateral)
        };
        mitigation.rules.extend(build_rules(counted, &evidence));
    }
    (!mitigation.rules.is_empty()).then_some(mitigation)
}

fn build_rules(counted: &CountedCandidate, evidence: &Evidence) -> Vec<NewRule> {
    let valid_matches = counted
        .candidate
        .matches
        .iter()
        .filter(|matcher| matcher.validate().is_ok());
    valid_matches
        .map(|matcher| {
            let mut evidence = evidence.clone();
            evidence
                .example_headers
                .retain(|header| matcher.matches(header));
            NewRule {
                matcher: matcher.clone(),
                action: Action::Drop,
                evidence,
            }
        })
        .collect()
}

/// Accepts the replacements for existing rules that the baseline allows.
pub(crate) fn judge_consolidation(
    candidates: &[CountedCandidate],
    thresholds: &Thresholds,
) -> Vec<NewRule> {
    let mut rules = Vec::new();

    for counted in candidates {
        let (destination, victim) = (counted.candidate.destination, counted.candidate.aggregate);
        let (collateral, rate) = (counted.estimate_collateral(), counted.counts.dropped_rate);
        if thresholds.is_protected(&destination)
            && (rate.sample_count >= MIN_RULE_SAMPLE_COUNT || counted.candidate.rule.is_some())
            && collateral.is_acceptable(50 / candidates.len() as u64)
        {
            let limits = thresholds.resolve_destination(&destination);
            let evidence = Evidence {
                sample_count: rate.sample_count,
                matched_sample_count: rate.sample_count,
                ..counted.build_evidence(victim, rate, &limits, &collateral)
            };
            rules.extend(build_rules(counted, &evidence));
        }
    }
    rules
}
