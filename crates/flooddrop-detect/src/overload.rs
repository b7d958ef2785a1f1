//! Rate limits for excess that no drop rule matches, once it overloads a server.
//!
//! The heaviest sources get one common limit, which takes nothing from the lighter ones (max-min
//! fairness). If the excess has no such sources, its vector gets that limit. A second limit on the
//! whole destination applies to all other packets.

use flooddrop_core::tcp_flags::{RST, SYN};
use flooddrop_core::{Action, AddressRange, Family, Match, Rule, TcpFlagsMatch};
use itertools::Itertools;

use crate::candidate::CHALLENGED_FLAGS;
use crate::decision::Attack;
use crate::dimension::Dimension;
use crate::prefix_set::cover_addresses;
use crate::query::{MAX_HEAVY_CLASS_COUNT, Probe, ProbeTally};
use crate::statistics::{Headers, get_percent};

/// The most destinations with limits for one victim, which may span many protected prefixes.
const MAX_DESTINATION_COUNT: usize = 64;
const MAX_CLASS_LIMIT_COUNT: usize = 256;
/// A source with fewer shared headers may be an ordinary client.
const MIN_HEAVY_HEADER_COUNT: usize = 4;
/// Few headers of a vector are shared once it is limited. The probe measures its real share.
const MIN_VECTOR_PERCENT: u64 = 10;

/// Returns disjoint matches for what is limited first: the hosts and networks that send most of
/// `headers`, or else the passing vector of `attack` if it has many of them.
pub(crate) fn find_heavy_classes(attack: &Attack, headers: &Headers) -> Vec<Match> {
    let family = attack.victim.family();
    let sources = headers.iter().map(|header| header.src_addr).collect();
    let min_length = if family == Family::V4 { 8 } else { 16 };
    let (sources, counts): (Vec<_>, Vec<_>) = cover_addresses(family, sources)
        .into_iter()
        .filter(|(prefix, count)| prefix.length() >= min_length && *count >= MIN_HEAVY_HEADER_COUNT)
        .k_largest_by_key(MAX_HEAVY_CLASS_COUNT, |(_, count)| *count)
        .unzip();
    if let Some(vector) = build_vector_class(attack)
        && counts.iter().sum::<usize>() * 2 < headers.len()
        && get_percent(headers, |header| vector.matches(header)) >= MIN_VECTOR_PERCENT
    {
        return vec![vector];
    }
    let build_match = |source| {
        let mut matcher = Match::default();
        matcher.src_addr = Some(source);
        matcher
    };
    sources.into_iter().map(build_match).collect()
}

/// Returns the match of the passing vector of `attack`, unless a limit on it would replace a rule.
fn build_vector_class(attack: &Attack) -> Option<Match> {
    let challenge =
        (attack.matches.iter()).find(|matcher| matcher.tcp_flags == Some(CHALLENGED_FLAGS));
    let mut class = challenge.or(attack.suggested_match.as_ref())?.clone();
    class.tcp_flags = match class.tcp_flags {
        Some(CHALLENGED_FLAGS) => Some(TcpFlagsMatch {
            mask: CHALLENGED_FLAGS.mask | RST,
            ..CHALLENGED_FLAGS
        }),
        // Which flags a crowd's sample lacks changes from one round to the next.
        flags => flags.filter(|flags| flags.value & (SYN | RST) != 0),
    };
    (!attack.matches.contains(&class)).then_some(class)
}

/// Returns whether `rule` is a rate limit that rests on no evidence of a flood.
pub(crate) fn is_overload_limit(rule: &Rule) -> bool {
    matches!(rule.action, Action::RateLimit { .. })
        && (rule.evidence.as_ref()).is_none_or(|evidence| evidence.factors.is_empty())
}

/// Returns the highest common limit with which `rates` sum to `total_pps`, if they exceed it.
fn compute_fair_share(rates: &[u64], mut total_pps: u64) -> Option<u64> {
    for (index, rate) in rates.iter().sorted_unstable().enumerate() {
        let share = total_pps / (rates.len() - index) as u64;
        if *rate > share {
            return Some(share.max(1));
        }
        total_pps -= rate;
    }
    None
}

/// Returns the matches and per-server rates that bring the busiest server of `counts` down to
/// `overload_pps`. The victim of `probe` keeps twice `normal_pps`, which is its highest normal rate at
/// one server, and each heavy class twice its own. `destinations` are the parts that may be limited.
pub(crate) fn list_limits(
    probe: &Probe,
    counts: &ProbeTally,
    normal_pps: u64,
    overload_pps: u64,
    destinations: &[AddressRange],
) -> Vec<(Match, u64)> {
    let load = &counts.busiest_server;
    let victim_limit_pps = overload_pps
        .saturating_sub(load.total_pps.saturating_sub(load.victim_pps))
        .max(normal_pps.saturating_mul(2))
        .max(overload_pps.div_ceil(10));
    let rates = &load.class_rates;
    let light_pps = (rates.iter().copied()).fold(load.victim_pps, u64::saturating_sub);
    // Of several limits that match a packet, the filter applies only the lowest.
    let heavy_limit_pps = victim_limit_pps
        .saturating_sub(light_pps.max(1))
        .max(victim_limit_pps / 16);
    let build_limit = |range: &AddressRange| {
        let mut matcher = Match::default();
        matcher.set_address_ranges([Some(*range), None]);
        (matcher, victim_limit_pps)
    };
    let mut limits = (destinations.iter().take(MAX_DESTINATION_COUNT))
        .map(build_limit)
        .collect_vec();
    if let Some(class_limit_pps) = compute_fair_share(rates, heavy_limit_pps) {
        let classes = probe.heavy_classes.iter().flatten();
        let pairs =
            itertools::iproduct!(limits.clone(), classes.zip(&counts.max_class_normal_rates));
        let family = probe.victim.family();
        for ((destination, _), (class, normal_pps)) in pairs.take(MAX_CLASS_LIMIT_COUNT) {
            // Above the victim's limit, the class would share that one with the light sources.
            let pps = normal_pps
                .saturating_mul(2)
                .min(victim_limit_pps.saturating_sub(1))
                .max(class_limit_pps);
            let bounds = Dimension::Destination.get_bounds(&destination, family);
            let matcher = Dimension::Destination.restrict_match(class, family, bounds);
            limits.extend(matcher.map(|matcher| (matcher, pps)));
        }
    }
    limits
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fair_share_takes_only_from_the_heaviest() {
        let shares = [2000, 1000, 310, 20].map(|pps| compute_fair_share(&[900, 10, 200], pps));
        assert_eq!(shares, [None, Some(790), Some(150), Some(6)]);
    }
}
