//! Derives candidate matches from a site's shared headers and one server's history.
//!
//! Mining is a heuristic and decides nothing: the whole site counts each candidate before it
//! becomes a rule. It may therefore use floating point, and data that only this server has.

mod alternatives;
mod baseline_view;
mod bulk_transfer;
mod clustering;
mod consolidation;
mod contrast;
mod covering;
mod exclusion;
mod generalization;
mod labeling;
mod narrowing;
mod onset;
mod partition;
mod protocol_evidence;
mod relabeling;
mod sources;
mod start_up;
mod weak_evidence;

use flooddrop_core::protocol::{ICMP, ICMPV6, TCP, UDP};
use flooddrop_core::{PacketHeader, Prefix};

pub(crate) use baseline_view::{BaselineSample, BaselineView};
pub(crate) use consolidation::consolidate_rules;
pub(crate) use narrowing::narrow_rule;
pub(crate) use protocol_evidence::find_evidence;
pub(crate) use start_up::{START_UP_FLOOD_MS, may_have_evidence, mine_without_baseline};

use crate::query::{Candidate, Comparison, MAX_CANDIDATE_COUNT, MAX_MATCH_COUNT};
use bulk_transfer::{Transfers, exclude_transfers};
use contrast::ContrastGoal;
use covering::Covering;
use labeling::{Labels, label_headers};
use protocol_evidence::find_evident_floods;
use relabeling::{find_moved_clients, relabel_flood_parts};

/// Fewer headers make no candidate.
pub(crate) const MIN_CLUSTER_SIZE: usize = 4;

/// Fewer source addresses are clients, not a network that a flood comes from.
const MIN_SOURCE_COUNT: usize = 8;

/// A header and the number of packets that it stands for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WeightedHeader<'a> {
    pub(crate) header: &'a PacketHeader,
    pub(crate) weight: u64,
}

/// Selects some headers.
pub(crate) type HeaderPredicate<'a> = &'a dyn Fn(&PacketHeader) -> bool;

/// The inputs of one mining pass.
pub(crate) struct MiningInput<'a> {
    /// The anomalous headers. Each group is compared with the baseline separately, so that a large
    /// group of mostly ordinary headers does not hide a small one.
    pub(crate) header_groups: Vec<Vec<&'a PacketHeader>>,
    /// Headers that new rules cover. A flood's remainder is mined together with them, which gives
    /// one better rule in place of many that each rest on a few headers.
    pub(crate) covered_headers: Vec<&'a PacketHeader>,
    /// A sample of all traffic that the site currently passes, newest first.
    pub(crate) site_traffic: Vec<WeightedHeader<'a>>,
    /// The miner's own samples of that traffic.
    pub(crate) local_traffic: Vec<WeightedHeader<'a>>,
    pub(crate) baseline: BaselineView<'a>,
    /// Whether servers still favor the headers that may have evidence.
    pub(crate) is_starting_up: bool,
    pub(crate) is_protected: &'a dyn Fn(&Prefix) -> bool,
    /// Returns whether the selected traffic of the last second is enough for an attack.
    pub(crate) is_near_threshold: &'a dyn Fn(HeaderPredicate) -> bool,
    /// Returns the victim of the mitigated attack that covers a destination.
    pub(crate) find_victim: &'a dyn Fn(&Prefix) -> Option<Prefix>,
}

/// Returns candidates for the headers that are unlike the baseline.
pub(crate) fn mine_candidates(input: &MiningInput) -> Vec<Candidate> {
    let mut labels = Labels::default();
    for headers in &input.header_groups {
        label_headers(
            headers,
            ContrastGoal::ShapeDifference,
            &input.baseline,
            &mut labels,
        );
    }
    // A SYN flood may have the exact shape of other addresses' SYNs, but a surge is not all SYNs.
    let floods = find_evident_floods(&labels.ordinary, input);
    let is_evident = |header: &PacketHeader| floods.iter().any(|flood| flood.contains(header));
    let mut evident: Vec<_> = labels
        .ordinary
        .extract_if(.., |header| is_evident(header))
        .collect();
    evident.extend(select_headers(&labels.unusual, is_evident));
    labels.exempt_headers(
        &find_moved_clients(&labels.unusual, input)
            .into_iter()
            .collect(),
    );
    relabel_flood_parts(&mut labels, input);
    let mut transfers = Transfers::default();
    transfers.add_headers(&labels.unusual, input);
    labels.exempt_headers(&transfers.confirmed);

    let mut covering = Covering::new(input, &input.baseline, &labels.ordinary);
    covering.cover_headers(&labels.unusual, Comparison::Site);
    covering.cover_headers(&evident, Comparison::Destination);
    covering
        .into_candidates()
        .into_iter()
        .filter_map(|candidate| exclude_transfers(candidate, input))
        .collect()
}

/// Returns the first `candidates` that fit in one query.
pub(crate) fn limit_candidates(candidates: impl Iterator<Item = Candidate>) -> Vec<Candidate> {
    let mut match_count = 0;
    let fits_in_query = |candidate: &Candidate| {
        match_count += candidate.matches.len();
        match_count <= MAX_MATCH_COUNT
    };
    let mut candidates: Vec<_> = candidates
        .take(MAX_CANDIDATE_COUNT)
        .take_while(fits_in_query)
        .collect();
    for candidate in candidates.iter_mut().skip(4) {
        candidate.example_headers.truncate(1);
    }
    candidates
}

/// Returns a number that is equal for headers with the same set of fields and fragment state.
#[inline]
pub(crate) fn get_class(header: &PacketHeader) -> u16 {
    u16::from_be_bytes([header.attributes, get_protocol_interval(header.protocol)[0]])
}

/// Returns the adjacent protocols that have the same fields as `number`. A range that reached past
/// them would match packets that mining has not compared it with.
#[inline]
const fn get_protocol_interval(number: u8) -> [u8; 2] {
    match number {
        0 | ICMP | TCP | UDP | ICMPV6 => [number, number],
        _ if number < TCP => [ICMP + 1, TCP - 1],
        _ if number < UDP => [TCP + 1, UDP - 1],
        _ if number < ICMPV6 => [UDP + 1, ICMPV6 - 1],
        _ => [ICMPV6 + 1, u8::MAX],
    }
}

/// Returns the headers of each class, the largest class first.
fn group_by_class<'a>(headers: &[&'a PacketHeader]) -> Vec<Vec<&'a PacketHeader>> {
    let mut sorted = headers.to_vec();
    sorted.sort_by_key(|header| get_class(header));
    let mut groups: Vec<_> = sorted
        .chunk_by(|left, right| get_class(left) == get_class(right))
        .map(<[_]>::to_vec)
        .collect();
    groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
    groups
}

fn select_headers<'a>(
    headers: &[&'a PacketHeader],
    predicate: impl Fn(&PacketHeader) -> bool,
) -> Vec<&'a PacketHeader> {
    headers
        .iter()
        .copied()
        .filter(|header| predicate(header))
        .collect()
}

fn count_distinct<K: Ord>(
    headers: &[&PacketHeader],
    get_key: impl Fn(&PacketHeader) -> K,
) -> usize {
    let mut keys: Vec<_> = headers.iter().map(|header| get_key(header)).collect();
    keys.sort_unstable();
    keys.dedup();
    keys.len()
}
