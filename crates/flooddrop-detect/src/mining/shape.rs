//! The canonical match of a vector: its constants, and the ranges that exclude legitimate traffic.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use flooddrop_core::tcp_flags::SYN;
use flooddrop_core::{
    Connection, ConnectionSet, Field, Fragment, Match, PacketHeader, TcpFlagsMatch, ValueRange,
    protocol,
};
use itertools::Itertools;

use crate::candidate::Selector;
use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::protocols::HTTPS_PORT;
use crate::statistics::{Bounds, Headers, ShapeFilter, count_headers, find_mode, get_percent};
use crate::vectors::{Vector, is_discovery_reply};

/// The fields whose values have an order, so that a range of them means something.
pub(super) const ORDERED_FIELDS: [Field; 6] = [
    Field::DstPort,
    Field::SrcPort,
    Field::Length,
    Field::PayloadPrefix,
    Field::Ttl,
    Field::TcpWindow,
];

/// Adds to `shape` the fields that are the same in `min_percent` of `headers`, and their constant flags.
pub(super) fn add_constants(mut shape: Match, headers: &Headers, min_percent: u64) -> Match {
    for field in Field::ALL {
        if let Some((count, value)) = find_mode(Dimension::Field(field).iter_values(headers))
            && count as u64 * 100 >= headers.len() as u64 * min_percent
            && (field, value) != (Field::Fragment, Fragment::None as u128)
        {
            shape.set_range(field, value.try_into().ok().map(ValueRange::exact));
        }
    }
    if headers
        .iter()
        .all(|header| get_known_flags(header).is_some())
    {
        let flags = headers.iter().map(|header| header.tcp_flags);
        let (value, any) = flags.fold((u8::MAX, 0), |(all, any), flags| (all & flags, any | flags));
        let mask = value | !any;
        shape.tcp_flags = (mask != 0).then_some(TcpFlagsMatch { value, mask });
    }
    shape
}

pub(super) fn get_known_flags(header: &PacketHeader) -> Option<u8> {
    (header.get_tcp_flags()).filter(|_| !header.has_unknown_tcp_flags())
}

/// Returns the match of the connection states of `vector`, and of the constants in `min_percent` of it.
pub(super) fn build_signature(vector: &Vector, min_percent: u64) -> Match {
    let headers = &vector.headers[..];
    let mut signature = add_constants(vector.service.clone(), headers, min_percent);
    // Without a common source port, only the payload tells such replies from a service's handshakes.
    if !vector.is_reply()
        && signature.get_range(Field::PayloadPrefix).is_none()
        && headers.iter().all(|header| is_discovery_reply(header))
    {
        let payloads = headers.iter().map(|header| header.payload_prefix);
        let range = (payloads.minmax().into_option()).map(|(low, high)| ValueRange::new(low, high));
        signature.set_range(Field::PayloadPrefix, range);
    }
    let has_state = |state| headers.iter().any(|header| header.connection() == state);
    signature.connection = if has_state(Connection::Established) {
        None
    } else if has_state(Connection::Unknown) {
        Some(ConnectionSet::NOT_ESTABLISHED)
    } else if has_state(Connection::New) {
        Some(ConnectionSet::UNCONNECTED)
    } else {
        Some(Connection::Closed.into())
    };
    // A sample of mixed flags lacks their rare values, and no service needs those at a closed port.
    if signature.connection == Some(Connection::Closed.into()) {
        (signature.tcp_flags).take_if(|flags| flags.mask != u8::MAX && flags.value & SYN == 0);
    }
    // QUIC's opening packets are too few to protect by sampling, and no client connects without one.
    let is_quic = signature.get_range(Field::DstPort) == Some(ValueRange::exact(HTTPS_PORT.into()))
        && signature.get_range(Field::PayloadPrefix).is_none()
        && signature.connection == Some(ConnectionSet::NOT_ESTABLISHED)
        && !vector.is_reply();
    signature.spares_opening = (is_quic
        || signature.connection == Some(ConnectionSet::UNCONNECTED))
        && headers[0].protocol == protocol::UDP
        && get_percent(headers, PacketHeader::is_opening_packet) < PARAMETERS.majority_percent;
    signature
}

/// How far a range extends beyond the flood's sample.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Margin {
    /// Only values that are half the sample's width away are excluded, so that its tails match too.
    Wide,
    Tight,
}

/// The values of one field in a flood.
struct Extent {
    dimension: Dimension,
    /// What a range of the field must include.
    included: Bounds,
    /// The values that may be the flood's own, and so are no reason for a range. They contain `included`.
    nearby: Bounds,
    is_tight: bool,
    /// Whether the values are a few lengths, or one message type. Like a constant, those have no tails.
    is_narrow: bool,
}

impl Extent {
    fn new(field: Field, flood: &Headers, legitimate: &Headers, margin: Margin) -> Option<Self> {
        let dimension = Dimension::Field(field);
        let values = dimension.sort_values(flood);
        let (low, high) = estimate_hull(&values, flood.len())?;
        let is_narrow = match field {
            Field::Length => high - low <= PARAMETERS.mining.narrow_length_span,
            Field::PayloadPrefix => high - low <= PARAMETERS.mining.narrow_payload_span,
            _ => false,
        };
        let is_tight = is_narrow || margin == Margin::Tight;
        // A short sample cannot show that a port or a payload counts up.
        if dimension.is_drifting(flood)
            || !is_tight && matches!(field, Field::SrcPort | Field::PayloadPrefix)
        {
            return None;
        }
        let [mut included, nearby] = PARAMETERS.mining.wide_margin_divisors.map(|divisor| {
            let margin = if is_tight { 0 } else { (high - low) / divisor };
            (low.saturating_sub(margin), high + margin)
        });
        if is_tight {
            // The hull is an estimate, so a range ends before legitimate values become denser than inside it.
            let others = dimension.sort_values(legitimate);
            let start = others.partition_point(|value| *value < values[0]);
            let end = others.partition_point(|value| *value <= values[values.len() - 1]);
            let allowance = (end - start) / PARAMETERS.mining.tight_allowance_divisor;
            let below = start.checked_sub(allowance + 1).map(|index| others[index]);
            included.0 = below.map_or(low, |below| low.max(below + 1));
            included.1 = (others.get(end + allowance)).map_or(high, |above| high.min(above - 1));
        }
        Some(Self {
            dimension,
            included,
            nearby,
            is_tight,
            is_narrow,
        })
    }

    fn iter_outside(&self, (low, high): Bounds, headers: &Headers) -> impl Iterator<Item = u128> {
        (self.dimension.iter_values(headers)).filter(move |value| !(low..=high).contains(value))
    }

    /// Returns round bounds that are at most halfway to the nearest excluded value on each side.
    fn round_bounds(&self, legitimate: &Headers) -> Bounds {
        let (low, high) = self.included;
        let ignored = if self.is_tight {
            (low, high)
        } else {
            self.nearby
        };
        let (mut below, mut above): (Vec<_>, Vec<_>) = self
            .iter_outside(ignored, legitimate)
            .partition(|value| *value < low);
        // The first byte of a payload is a message type, so a sample says nothing about the next type.
        if self.dimension == Dimension::Field(Field::PayloadPrefix) {
            below.extend(low.checked_sub(PARAMETERS.mining.payload_margin));
            above.push(high + (PARAMETERS.mining.payload_margin));
        }
        let (below, above) = (below.into_iter().max(), above.into_iter().min());
        (
            below.map_or(0, |nearest| find_roundest(nearest.midpoint(low) + 1, low)),
            above.map_or(u128::MAX, |nearest| {
                find_roundest(high + 1, nearest.midpoint(high + 1)) - 1
            }),
        )
    }
}

/// Narrows `shape` to the ranges of `flood` that exclude some of `legitimate`, the most useful first.
/// Connection state is ignored, so that headers protect what they can.
pub(super) fn add_ranges(
    mut shape: Match,
    flood: &Headers,
    legitimate: &Headers,
    fields: &[Field],
    margin: Margin,
) -> Match {
    let (stateless, mut matched) = (remove_state(&shape), legitimate.to_vec());
    let filter = ShapeFilter::new(&stateless);
    matched.retain(|header| filter.may_match(header));
    let fields = fields.iter().take_while(|_| !matched.is_empty());
    let mut extents = fields
        .filter_map(|field| Extent::new(*field, flood, &matched, margin))
        .collect_vec();
    // A range that excludes only a small part is an accident of this site's sample.
    let min_share_divisor = if margin == Margin::Tight {
        PARAMETERS.mining.tight_range_divisor
    } else {
        PARAMETERS.mining.wide_range_divisor
    };
    while let Some((.., index)) = (extents.iter().enumerate())
        .map(|(index, extent)| {
            (
                extent.is_narrow,
                extent.iter_outside(extent.nearby, &matched).count(),
                Reverse(index),
            )
        })
        .filter(|(is_narrow, count, _)| {
            *is_narrow && *count > 0 || count * min_share_divisor > matched.len()
        })
        .max()
    {
        let extent = extents.remove(index.0);
        let (dimension, bounds) = (extent.dimension, extent.round_bounds(&matched));
        let bounds = if extent.is_narrow && dimension == Dimension::Field(Field::Length) {
            extent.included
        } else {
            bounds
        };
        shape = (dimension.restrict_match(&shape, flood[0].family(), bounds)).unwrap_or(shape);
        matched.retain(|header| dimension.is_within(header, bounds));
    }
    shape
}

/// Keeps the few lengths of `flood`, or else excludes far shorter packets. This spares clients that
/// the baseline does not show.
pub(super) fn restrict_length(shape: Match, flood: &Headers) -> Match {
    let bounds = match Extent::new(Field::Length, flood, &[], Margin::Wide) {
        Some(extent) if extent.is_narrow => extent.included,
        Some(extent) if extent.nearby.0 >= PARAMETERS.mining.min_length_bound => {
            (1 << extent.nearby.0.ilog2(), u128::MAX)
        }
        _ => return shape,
    };
    let restricted =
        Dimension::Field(Field::Length).restrict_match(&shape, flood[0].family(), bounds);
    restricted.unwrap_or(shape)
}

/// Keeps the one initial TTL of `flood` in a `shape` that would otherwise match a whole service. The
/// service may have clients with other stacks, but with too few packets to be sampled.
pub(super) fn restrict_initial_ttl(mut shape: Match, flood: &Headers) -> Match {
    let is_whole_service = shape.connection == Some(ConnectionSet::NOT_ESTABLISHED)
        && (ORDERED_FIELDS.into_iter())
            .all(|field| field == Field::DstPort || shape.get_range(field).is_none());
    let is_inside = |range: &ValueRange| {
        (flood.iter()).all(|header| (range.min..=range.max).contains(&header.ttl.into()))
    };
    if is_whole_service {
        let ranges = [(0, 64), (65, 128), (129, 255)].map(|(min, max)| ValueRange::new(min, max));
        shape.set_range(Field::Ttl, ranges.into_iter().find(is_inside));
    }
    shape
}

pub(super) fn remove_state(shape: &Match) -> Match {
    let mut stateless = shape.clone();
    (stateless.connection, stateless.spares_opening) = (None, false);
    stateless
}

/// Returns the range that holds nearly all of a flood, from the sorted `values` in `header_count`
/// of its headers. There is none if a tenth of them lack a value.
pub(super) fn estimate_hull(values: &[u128], header_count: usize) -> Option<Bounds> {
    let (first, last, count) = (*values.first()?, *values.last()?, values.len());
    let spacing_margin =
        (last - first).saturating_mul(PARAMETERS.mining.hull_spacing_count) / count as u128;
    let get_margin = |get_distance: &dyn Fn(usize) -> u128| {
        // A value that repeats at an end of the sample is the true bound.
        match get_distance(PARAMETERS.mining.bound_repeat_count.min(count - 1)) {
            0 => 0,
            _ => spacing_margin.max(get_distance(PARAMETERS.mining.tail_rank.min(count - 1))),
        }
    };
    let low = first.saturating_sub(get_margin(&|rank| values[rank] - first));
    let high = last.saturating_add(get_margin(&|rank| last - values[count - 1 - rank]));
    (count * 100 >= header_count * PARAMETERS.mining.hull_value_percent).then_some((low, high))
}

/// Returns the number from `low` to `high` with the most trailing zeros.
fn find_roundest(low: u128, high: u128) -> u128 {
    low.checked_sub(1)
        .map_or(0, |before| high & u128::MAX << (before ^ high).ilog2())
}

/// Returns the ways to divide `flood` by a field with few or popular values, the fewest parts first.
/// A part has its headers if there are enough of them to narrow its match further.
pub(super) fn list_partitions<'a>(
    shape: &Match,
    flood: &Headers<'a>,
) -> Vec<Vec<(Match, Vec<&'a PacketHeader>)>> {
    let min_count = PARAMETERS
        .min_sample_count
        .max(flood.len() / PARAMETERS.mining.popular_value_divisor);
    // The TCP flags are no `Field`, and are `None` here.
    let divide_flood = |field: Option<Field>| {
        let get_value = |header: &&PacketHeader| match field {
            Some(field) => Dimension::Field(field).get_value(header),
            None => get_known_flags(header).map(u128::from),
        };
        let sorted = flood.iter().copied().sorted_by_key(get_value).collect_vec();
        let groups = sorted.chunk_by(|left, right| get_value(left) == get_value(right));
        let groups = groups.filter(|group| group.len() > 1 && get_value(&group[0]).is_some());
        let mut groups = groups.map(<[_]>::to_vec).collect_vec();
        let listed_count: usize = groups.iter().map(Vec::len).sum();
        // Path lengths vary, so a long list of TTLs only fits one sample.
        let max_count = if field == Some(Field::Ttl) {
            PARAMETERS.mining.max_listed_ttl_count
        } else {
            PARAMETERS.mining.max_listed_value_count
        };
        if groups.len() > max_count
            || listed_count as u64 * 100 < flood.len() as u64 * PARAMETERS.mining.list_percent
        {
            groups.retain(|group| group.len() >= min_count);
            let mut rest = flood.to_vec();
            rest.retain(|header| {
                groups
                    .iter()
                    .all(|group| get_value(&group[0]) != get_value(header))
            });
            groups.push((rest.len() >= min_count).then_some(rest)?);
        }
        let build_part = |group: Vec<&'a PacketHeader>| {
            let mut part = shape.clone();
            match field {
                _ if group.len() >= min_count => {
                    return (
                        add_constants(part, &group, PARAMETERS.mining.signature_percent),
                        group,
                    );
                }
                Some(field) => {
                    part.set_range(field, group[0].get_value(field).map(ValueRange::exact));
                }
                None => part.tcp_flags = Some(TcpFlagsMatch::exact(group[0].tcp_flags)),
            }
            (part, Vec::new())
        };
        (groups.len() > 1 || groups[0].len() < flood.len())
            .then(|| groups.into_iter().map(build_part).collect_vec())
    };
    let fields = std::iter::once(None).chain(Field::ALL.map(Some));
    fields
        .filter_map(divide_flood)
        .sorted_by_key(Vec::len)
        .collect()
}

/// Removes the destination port from a list of TCP windows if other `shared` headers have those windows
/// too. A port with a small part of such a flood has too few headers to list them again.
pub(super) fn extend_to_other_ports(selector: &mut Selector, shared: &Headers) {
    let windows = selector.shapes.iter().map(|shape| {
        shape
            .get_range(Field::TcpWindow)
            .filter(|range| range.is_exact())
    });
    if windows
        .collect::<Option<BTreeSet<_>>>()
        .is_none_or(|windows| windows.len() < 2)
    {
        return;
    }
    let mut extended = selector.clone();
    for shape in &mut extended.shapes {
        shape.set_range(Field::DstPort, None);
    }
    if count_headers(shared, |header| {
        extended.matches(header) && !selector.matches(header)
    }) >= PARAMETERS.mining.other_port_header_count
    {
        *selector = extended;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{borrow_headers, draw_headers};

    #[test]
    fn signature_spares_opening_packets_unless_most_of_the_vector_has_their_form() {
        let service = "protocol = 'udp'; dst_port = 53; length = 80; connection = 'new'";
        for (query_count, is_spared) in [(10, true), (200, false)] {
            let mut headers = draw_headers(100, &format!("{service}; payload_prefix = 0x41414141"));
            headers.extend(draw_headers(
                query_count,
                &format!("{service}; payload_prefix = 0x12340100"),
            ));
            let vector = Vector {
                service: Match::default(),
                headers: borrow_headers(&headers),
            };
            assert_eq!(build_signature(&vector, 97).spares_opening, is_spared);
        }
    }

    #[test]
    fn different_samples_give_the_same_range() {
        for header_count in [100, 170, 900] {
            let flood = draw_headers(header_count, "protocol = 'tcp'; tcp_window = '20000-65535'");
            let legitimate = draw_headers(
                header_count + 1,
                "protocol = 'tcp'; tcp_window = '200-9000'",
            );
            let shape = add_ranges(
                Match::default(),
                &borrow_headers(&flood),
                &borrow_headers(&legitimate),
                &ORDERED_FIELDS,
                Margin::Tight,
            );
            assert_eq!(shape.to_string(), "tcp_window=16384-65535");
        }
    }
}
