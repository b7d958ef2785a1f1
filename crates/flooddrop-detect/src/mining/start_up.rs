//! Mines floods that are as old as the history, and so have no baseline to differ from.

use flooddrop_core::{Fragment, PacketHeader, ValueRange, protocol, tcp_flags};

use super::baseline_view::{BaselineView, select_samples};
use super::contrast::ContrastGoal;
use super::covering::Covering;
use super::generalization::extrapolate_region;
use super::labeling::{Labels, label_headers};
use super::partition::list_partitions;
use super::protocol_evidence::{
    EvidenceKind, EvidentFlood, find_evidence, find_evident_floods, is_later_udp_fragment,
};
use super::{MiningInput, select_headers};
use crate::query::{Candidate, Comparison};
use crate::region::{RangeField, Region, extend_range, get_width};
use crate::thresholds::get_host_prefix;

/// Once the history is this long, what has been in it from the start is taken as legitimate.
pub(crate) const START_UP_FLOOD_MS: u64 = 60_000;
/// Packets that legitimate traffic has too must be 1 in this many of a flood's headers.
const MAX_VECTOR_RATIO: usize = 7;
/// The options of every common stack's SYN are longer than this.
const MAX_PADDING_BYTES: u64 = 11;

/// Returns candidates for the floods with protocol evidence. If `has_history`, only for those that
/// the history has no time without.
pub(crate) fn mine_without_baseline(input: &MiningInput, has_history: bool) -> Vec<Candidate> {
    let shared: Vec<_> = input
        .site_traffic
        .iter()
        .map(|weighted| weighted.header)
        .collect();
    let mut floods = find_evident_floods(&shared, input);
    floods.retain(|flood| !has_history || is_as_old_as_history(flood, input));

    let is_victim =
        |flood: &EvidentFlood, header: &PacketHeader| flood.victim.covers(&get_host_prefix(header));
    // A reflection flood's fragments may remain after its other packets have a rule.
    let covered_floods = find_evident_floods(&input.covered_headers, input);
    let fragmented: Vec<_> = floods
        .iter()
        .chain(&covered_floods)
        .filter(|flood| flood.headers[0].protocol == protocol::UDP)
        .collect();
    let mut fragments = select_headers(&shared, |header| {
        is_later_udp_fragment(header) && fragmented.iter().any(|flood| is_victim(flood, header))
    });
    let replies = || fragmented.iter().flat_map(|flood| &flood.headers);
    if fragments.len() * MAX_VECTOR_RATIO < replies().count()
        && replies().all(|header| header.fragment() == Fragment::None)
    {
        fragments.clear();
    }
    if floods.is_empty() && fragments.is_empty() {
        return Vec::new();
    }
    let all_headers = input
        .baseline
        .samples
        .iter()
        .map(|sample| sample.header)
        .chain(shared.iter().copied());
    let bystanders = BaselineView::from_established(all_headers.filter(|header| {
        !floods
            .iter()
            .chain(&covered_floods)
            .any(|flood| is_victim(flood, header))
    }));

    let (mut handshakes, mut others) = (Vec::<&PacketHeader>::new(), fragments);
    for flood in &floods {
        let headers = remove_legitimate_headers(flood, &shared, &bystanders);
        if flood.kind == EvidenceKind::Handshake {
            handshakes.extend(headers);
        } else {
            others.extend(find_longer_variants(&headers, &shared));
            if flood.kind == EvidenceKind::LargeDnsReply {
                others.extend(find_shorter_replies(&headers, &shared));
            }
            others.extend(headers);
        }
    }
    let mut covering = Covering::new(input, &bystanders, &[]);
    covering.cover_headers(&others, Comparison::NoBaseline);
    // Only their quantity makes handshakes suspicious, so a small vector is the victim's own clients.
    covering.min_vector_size = handshakes.len() / MAX_VECTOR_RATIO;
    // The hull of SYNs and RSTs would hold every ACK, and no baseline is there to object.
    handshakes.sort_by_key(|header| header.tcp_flags);
    for group in handshakes.chunk_by(|left, right| left.tcp_flags == right.tcp_flags) {
        if group.len() >= covering.min_vector_size {
            covering.cover_headers(group, Comparison::NoBaseline);
        }
    }
    covering.into_candidates()
}

/// Returns the SYNs of `shared` that differ from the `invalid` ones only by a few more bytes, if they
/// are too many to be legitimate. A flood with random lengths has both.
fn find_longer_variants<'a>(
    invalid: &[&PacketHeader],
    shared: &[&'a PacketHeader],
) -> Vec<&'a PacketHeader> {
    let syns = select_headers(invalid, |header| {
        header.get_tcp_flags() == Some(tcp_flags::SYN)
    });
    if syns.is_empty() {
        return Vec::new();
    }
    let region = extrapolate_region(&syns);
    let lengths = extend_range(
        RangeField::Length,
        region.get_range(RangeField::Length),
        MAX_PADDING_BYTES,
    );
    let region = region.with_range(RangeField::Length, lengths);
    let variants = select_headers(shared, |header| {
        region.contains(header) && find_evidence(header) == Some(EvidenceKind::Handshake)
    });
    if variants.len() < syns.len() {
        Vec::new()
    } else {
        variants
    }
}

/// Returns the DNS replies of `shared` that continue the lengths of the `large` ones downward, at the
/// same density. A resolver's own replies are either far denser or far sparser.
fn find_shorter_replies<'a>(
    large: &[&PacketHeader],
    shared: &[&'a PacketHeader],
) -> Vec<&'a PacketHeader> {
    let lengths = Region::from_headers(large).get_range(RangeField::Length);
    let region = extrapolate_region(large);
    // A step holds 16 replies at that density.
    let step = u32::try_from(16 * get_width(lengths) / large.len() as u64)
        .unwrap_or(u32::MAX)
        .max(1);
    let (mut replies, mut end) = (Vec::new(), lengths.min);
    while end > 0 {
        let interval = region.with_range(
            RangeField::Length,
            ValueRange::new(end.saturating_sub(step), end - 1),
        );
        let headers = select_headers(shared, |header| interval.contains(header));
        if !(3..=40).contains(&headers.len()) {
            break;
        }
        replies.extend(headers);
        end = end.saturating_sub(step);
    }
    replies
}

/// Returns whether `flood` had about its present share, or was rising, when the history began.
fn is_as_old_as_history(flood: &EvidentFlood, input: &MiningInput) -> bool {
    let is_in_flood = |header: &PacketHeader| {
        flood.victim.contains(header.family(), header.dst_addr)
            && find_evidence(header) == Some(flood.kind)
    };
    let baseline = &input.baseline;
    let mut samples = select_samples(&baseline.samples, is_in_flood);
    samples.retain(|sample| sample.remote_weight.is_none());
    let early_total = baseline
        .totals
        .count_segments(baseline.find_established(&samples));
    let early_count = baseline.select_established(&samples).len();
    let current_count = input
        .local_traffic
        .iter()
        .filter(|weighted| is_in_flood(weighted.header))
        .count();
    let current_share = current_count as f64 / input.local_traffic.len().max(1) as f64;
    let is_steady =
        current_count > 0 && early_count as f64 >= 0.6 * current_share * early_total as f64;
    let max_early_total = (baseline.count_local_samples() / 8).max(baseline.totals.count_oldest(1));
    early_count >= 3 && (is_steady || early_total <= max_early_total)
}

/// Returns the headers of `flood` without the victim's legitimate packets of the same kind.
fn remove_legitimate_headers<'a>(
    flood: &EvidentFlood<'a>,
    shared: &[&PacketHeader],
    bystanders: &BaselineView,
) -> Vec<&'a PacketHeader> {
    let mut labels = Labels::default();
    label_headers(
        &flood.headers,
        ContrastGoal::ShapeDifference,
        bystanders,
        &mut labels,
    );
    if !labels.ordinary.is_empty() && labels.unusual.len() >= labels.ordinary.len() {
        return labels.unusual;
    }
    let mut headers = flood.headers.clone();
    let is_ordinary_reply = |header: &&PacketHeader| {
        flood.victim.covers(&get_host_prefix(header))
            && header.protocol == protocol::UDP
            && header.src_port == flood.headers[0].src_port
            && find_evidence(header).is_none()
    };
    let has_legitimate_part = flood.kind == EvidenceKind::Handshake
        || flood.kind == EvidenceKind::LargeDnsReply && shared.iter().any(is_ordinary_reply);
    // With nothing to compare with, the flood is taken to be the dense majority.
    while has_legitimate_part
        && let Some(partition) = list_partitions(&headers, flood.headers.len() * 2 / 3)
            .into_iter()
            .filter(|partition| partition.gain_bits > 2.0 * headers.len() as f64)
            .max_by(|left, right| left.gain_bits.total_cmp(&right.gain_bits))
    {
        headers = partition.cluster;
    }
    headers
}
