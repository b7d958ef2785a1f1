//! Mines floods that are as old as the history, and so have no baseline to differ from.

use flooddrop_core::{Fragment, PacketHeader, ValueRange, protocol, tcp_flags};

use super::baseline_view::{BaselineView, select_samples};
use super::contrast::ContrastGoal;
use super::covering::Covering;
use super::generalization::extrapolate_region;
use super::labeling::{Labels, label_headers};
use super::onset::select_before_onset;
use super::partition::list_partitions;
use super::protocol_evidence::{
    DNS_PORT, EvidenceKind, EvidentFlood, NTP_PORT, find_evidence, find_evident_floods,
};
use super::weak_evidence::{find_weak_evidence, find_weak_floods};
use super::{HeaderPredicate, MiningInput, get_class, select_headers};
use crate::query::{Candidate, Comparison};
use crate::region::{FIRST_EPHEMERAL_PORT, RangeField, Region, extend_range, get_width};

/// Once the history is this long, what has been in it from the start is taken as legitimate.
pub(crate) const START_UP_FLOOD_MS: u64 = 60_000;
/// Packets that legitimate traffic has too must be 1 in this many of a flood's headers.
const MAX_VECTOR_RATIO: usize = 7;
/// The same for the errors with which some reflectors answer.
const MAX_ERROR_RATIO: usize = 70;
/// The options of every common stack's SYN are longer than this.
const MAX_PADDING_BYTES: u64 = 11;

/// Returns whether mining without a baseline has a use for `header`.
#[inline]
pub(crate) fn may_have_evidence(header: &PacketHeader) -> bool {
    find_evidence(header).is_some()
        || find_weak_evidence(header).is_some()
        || [protocol::ICMP, protocol::ICMPV6].contains(&header.protocol)
        || header.fragment() == Fragment::First
        || header.protocol == protocol::UDP && [DNS_PORT, NTP_PORT].contains(&header.src_port)
}

/// Returns whether `header` reports an unreachable destination or an exceeded hop limit.
fn is_icmp_error(header: &PacketHeader) -> bool {
    matches!(
        (header.protocol, header.src_port),
        (protocol::ICMP, 3 | 11) | (protocol::ICMPV6, 1 | 3)
    )
}

/// Returns the later fragments in `shared` that are the rest of the replies of `flood`.
fn find_reply_fragments<'a>(
    flood: &EvidentFlood,
    shared: &[&'a PacketHeader],
) -> Vec<&'a PacketHeader> {
    let fragments = select_headers(shared, |header| {
        header.fragment() == Fragment::Later
            && header.protocol == protocol::UDP
            && flood.is_victim(header)
    });
    let is_fragmented = flood.headers[0].protocol == protocol::UDP
        && (fragments.len() * MAX_VECTOR_RATIO >= flood.headers.len()
            || flood
                .headers
                .iter()
                .any(|header| header.fragment() == Fragment::First));
    if is_fragmented { fragments } else { Vec::new() }
}

/// Returns the ICMP errors in `shared` with which some reflectors of `flood` answer.
fn find_reflected_errors<'a>(
    flood: &EvidentFlood,
    shared: &[&'a PacketHeader],
) -> Vec<&'a PacketHeader> {
    let errors = select_headers(shared, |header| {
        is_icmp_error(header) && flood.is_victim(header)
    });
    // An address that receives much other ICMP receives errors of its own too.
    let icmp = select_headers(shared, |header| {
        [protocol::ICMP, protocol::ICMPV6].contains(&header.protocol) && flood.is_victim(header)
    });
    if is_reflected(&flood.headers)
        && errors.len() * 2 > icmp.len()
        && errors.len() * MAX_ERROR_RATIO >= flood.headers.len()
    {
        errors
    } else {
        Vec::new()
    }
}

/// Returns whether most of `headers`, which have protocol evidence, are replies from servers.
fn is_reflected(headers: &[&PacketHeader]) -> bool {
    let replies = select_headers(headers, |header| {
        header.protocol == protocol::UDP || u32::from(header.src_port) < FIRST_EPHEMERAL_PORT
    });
    replies.len() * 2 > headers.len()
}

/// Returns candidates for the floods with protocol evidence. If `has_history`, only for those that
/// the history has no time without.
pub(crate) fn mine_without_baseline(input: &MiningInput, has_history: bool) -> Vec<Candidate> {
    let shared: Vec<_> = input
        .site_traffic
        .iter()
        .map(|weighted| weighted.header)
        .collect();
    let mut floods = find_evident_floods(&shared, input);
    floods.retain(|flood| {
        !has_history || is_as_old_as_history(&|header| flood.contains(header), input)
    });
    let mut weak_floods = if input.is_starting_up {
        find_weak_floods(&shared, input)
    } else {
        Vec::new()
    };
    weak_floods.retain(|flood| is_as_old_as_history(&|header| flood.contains(header), input));
    let is_in_weak_flood =
        |header: &PacketHeader| weak_floods.iter().any(|flood| flood.contains(header));

    // A reflection flood's fragments may remain after its other packets have a rule.
    let covered_floods = find_evident_floods(&input.covered_headers, input);
    let all_floods: Vec<_> = floods.iter().chain(&covered_floods).collect();
    let mut others = Vec::new();
    others.extend(
        all_floods
            .iter()
            .flat_map(|flood| find_reply_fragments(flood, &shared)),
    );
    others.extend(
        floods
            .iter()
            .flat_map(|flood| find_reflected_errors(flood, &shared)),
    );
    if floods.is_empty() && weak_floods.is_empty() && others.is_empty() {
        return Vec::new();
    }
    let all_headers = input
        .baseline
        .samples
        .iter()
        .map(|sample| sample.header)
        .chain(shared.iter().copied());
    let unrelated = all_headers.filter(|header| {
        !is_in_weak_flood(header) && !all_floods.iter().any(|flood| flood.is_victim(header))
    });
    let earlier = floods.iter().flat_map(|flood| {
        let traffic = select_before_onset(&input.site_traffic, &|header| flood.contains(header));
        // The round of the onset holds the flood's first headers too.
        let headers = traffic[traffic.len() / 8..]
            .iter()
            .map(|weighted| weighted.header);
        headers.filter(|header| {
            flood.is_victim(header)
                && get_class(header) == get_class(flood.headers[0])
                && !is_in_weak_flood(header)
                && !all_floods
                    .iter()
                    .any(|other| other.kind != flood.kind && other.contains(header))
        })
    });
    let substitute_baseline = BaselineView::from_established(unrelated.chain(earlier));

    let mut handshakes = Vec::<&PacketHeader>::new();
    for flood in &floods {
        let headers = remove_legitimate_headers(flood, &shared, &substitute_baseline);
        if flood.kind == EvidenceKind::Handshake {
            handshakes.extend(headers);
        } else {
            others.extend(find_longer_variants(&headers, &shared));
            let is_own_reply =
                |header: &PacketHeader| flood.is_victim(header) && header.src_port == DNS_PORT;
            if flood.kind == EvidenceKind::AbnormalDnsReply
                && !substitute_baseline
                    .samples
                    .iter()
                    .any(|sample| is_own_reply(sample.header))
            {
                others.extend(find_shorter_replies(&headers, &shared));
            }
            others.extend(headers);
        }
    }
    let mut covering = Covering::new(input, &substitute_baseline, &[]);
    covering.cover_headers(&others, Comparison::NoBaseline);
    for flood in &weak_floods {
        let headers = select_headers(&shared, |header| flood.contains(header));
        covering.min_vector_size = headers.len() / MAX_VECTOR_RATIO;
        covering.cover_headers(&headers, Comparison::NoBaseline);
    }
    cover_handshakes(&mut covering, handshakes);
    covering.into_candidates()
}

fn cover_handshakes<'a>(covering: &mut Covering<'a>, mut handshakes: Vec<&'a PacketHeader>) {
    // The hull of SYNs and RSTs would hold every ACK, and no baseline is there to object.
    handshakes.sort_by_key(|header| header.tcp_flags);
    for group in handshakes.chunk_by(|left, right| left.tcp_flags == right.tcp_flags) {
        // Only their quantity makes handshakes suspicious, so a small vector is the victim's own
        // clients, unless it is the resets with which some reflectors answer.
        let is_error = group[0].tcp_flags & tcp_flags::RST != 0
            && is_reflected(group)
            && is_reflected(&handshakes);
        covering.min_vector_size = handshakes.len()
            / if is_error {
                MAX_ERROR_RATIO
            } else {
                MAX_VECTOR_RATIO
            };
        if group.len() >= covering.min_vector_size {
            covering.cover_headers(group, Comparison::NoBaseline);
        }
    }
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

/// Returns whether a flood had about its present share, or was rising, when the history began.
fn is_as_old_as_history(is_in_flood: HeaderPredicate, input: &MiningInput) -> bool {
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
    substitute_baseline: &BaselineView,
) -> Vec<&'a PacketHeader> {
    let mut labels = Labels::default();
    label_headers(
        &flood.headers,
        ContrastGoal::ShapeDifference,
        substitute_baseline,
        &mut labels,
    );
    if !labels.ordinary.is_empty() && labels.unusual.len() >= labels.ordinary.len() {
        return labels.unusual;
    }
    let mut headers = flood.headers.clone();
    let is_ordinary_reply = |header: &&PacketHeader| {
        flood.is_victim(header)
            && header.protocol == protocol::UDP
            && header.src_port == flood.headers[0].src_port
            && find_evidence(header).is_none()
    };
    let has_legitimate_part = flood.kind == EvidenceKind::Handshake
        || flood.kind == EvidenceKind::AbnormalDnsReply && shared.iter().any(is_ordinary_reply);
    // A resolver's own large replies are just above the size limit, and so near the flood's.
    let min_gain_bits = if flood.kind == EvidenceKind::Handshake {
        2.0
    } else {
        1.0
    };
    // With nothing to compare with, the flood is taken to be the dense majority.
    while has_legitimate_part
        && let Some(partition) = list_partitions(&headers, flood.headers.len() * 2 / 3)
            .into_iter()
            .filter(|partition| partition.gain_bits > min_gain_bits * headers.len() as f64)
            .max_by(|left, right| left.gain_bits.total_cmp(&right.gain_bits))
    {
        headers = partition.cluster;
    }
    headers
}
