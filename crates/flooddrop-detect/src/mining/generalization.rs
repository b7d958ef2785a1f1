//! Extends the bounding box of a few headers to the flood that they were drawn from.

use flooddrop_core::{PacketHeader, ValueRange};

use super::{BaselineSample, count_distinct, get_protocol_interval, select_headers};
use crate::region::{
    BitPattern, Dimension, FIRST_EPHEMERAL_PORT, MaskField, RangeField, Region, extend_range,
    get_width,
};

/// A range of `n` values is extended by this many `n`ths of its width on each side. The true end
/// of a uniform range lies beyond that with a probability of about e^-8.
const MARGIN_FACTOR: u64 = 8;
/// Lengths above the usual MTU are too rare to count toward the width of the field.
const USUAL_MAX_LENGTH: u64 = 1500;
/// Among fewer headers, a single one may stand for a large part of a flood.
const MIN_TRIMMED_HEADER_COUNT: usize = 64;
/// Nearly every Internet path is shorter.
const MAX_HOP_COUNT: u8 = 30;

/// Returns a region that very likely holds the distribution of `headers`. Constant fields stay
/// constant, because the rule will meet traffic that this site has never seen.
pub(super) fn extrapolate_region(headers: &[&PacketHeader]) -> Region {
    let mut region = Region::from_headers(headers);
    for field in RangeField::ALL {
        let range = region.get_range(field);
        let margin =
            (get_width(range) - 1) * MARGIN_FACTOR / (headers.len() as u64).max(MARGIN_FACTOR);
        region = region.with_range(
            field,
            round_range(field, extend_range(field, range, margin)),
        );
    }
    let [min, max] = get_protocol_interval(headers[0].protocol).map(u32::from);
    let protocols = region.get_range(RangeField::Protocol);
    region = region.with_range(
        RangeField::Protocol,
        ValueRange::new(protocols.min.max(min), protocols.max.min(max)),
    );
    if has_several_initial_ttls(headers) {
        region = region.with_range(RangeField::Ttl, RangeField::Ttl.get_full_range());
    }
    if count_distinct(headers, |header| header.tcp_flags) > 2 {
        region = region.with_pattern(MaskField::Flags, BitPattern::ANY);
    }
    let source_length = region.get_pattern(MaskField::Source).mask.leading_ones();
    match count_distinct(headers, |header| header.src_addr) {
        _ if source_length < 4 => region.with_shorter_source(source_length),
        2..10 => region.with_shorter_source(2),
        _ => region,
    }
}

/// Returns `headers` without the one that by itself doubles the range of a field, if there is one.
pub(super) fn remove_outlier<'a>(headers: &[&'a PacketHeader]) -> Option<Vec<&'a PacketHeader>> {
    RangeField::ALL
        .into_iter()
        .filter(|_| headers.len() >= MIN_TRIMMED_HEADER_COUNT)
        .find_map(|field| {
            let mut values: Vec<_> = headers
                .iter()
                .map(|header| field.get_value(header))
                .collect();
            values.sort_unstable();
            let inner = ValueRange::new(values[1], values[values.len() - 2]);
            let limit = extend_range(field, inner, get_width(inner));
            Some(select_headers(headers, |header| {
                limit.contains(field.get_value(header))
            }))
            .filter(|kept| kept.len() < headers.len())
        })
}

/// Returns whether `headers` come from hosts with at least two of the initial TTLs 64, 128 and 255.
/// A few more then usually have the third.
fn has_several_initial_ttls(headers: &[&PacketHeader]) -> bool {
    let mut ttls: Vec<_> = headers.iter().map(|header| header.ttl).collect();
    ttls.sort_unstable();
    ttls.windows(2)
        .any(|pair| pair[1] - pair[0] > MAX_HOP_COUNT)
}

/// Rounds a `range` so wide that it says nothing about a flood to all values of `field`.
fn round_range(field: RangeField, range: ValueRange) -> ValueRange {
    let (width, full_range) = (get_width(range), field.get_full_range());
    let is_unconstrained = match field {
        RangeField::Length => width * 10 > USUAL_MAX_LENGTH * 9,
        RangeField::Protocol | RangeField::Ttl => width * 10 > get_width(full_range) * 9,
        _ => width * 4 > get_width(full_range) * 3,
    };
    if !is_unconstrained {
        range
    } else if RangeField::PORTS.contains(&field) {
        // Ports keep a lower bound, which excludes the well-known services.
        ValueRange::new(range.min.min(FIRST_EPHEMERAL_PORT), full_range.max)
    } else {
        full_range
    }
}

/// Returns the region for `part`, which was split from `parent` in `split_dimension`. A small part
/// takes the conditions of `parent_region` in each field where it does not differ from the parent.
pub(super) fn inherit_conditions(
    part: &[&PacketHeader],
    split_dimension: Dimension,
    parent: &[&PacketHeader],
    parent_region: &Region,
) -> Region {
    let (hull, region) = (Region::from_headers(part), extrapolate_region(part));
    let is_like_parent = |dimension: &Dimension| {
        let inside_count = parent
            .iter()
            .filter(|header| hull.contains_value(*dimension, header))
            .count();
        // The log-odds against a random subset of the parent having so narrow a hull.
        part.len().saturating_sub(2) as f64 * (parent.len() as f64 / inside_count as f64).ln() < 6.0
    };
    Dimension::iter_all()
        .filter(|dimension| {
            part.len() * 4 < parent.len() * 3
                && ![split_dimension, Dimension::DESTINATION].contains(dimension)
        })
        .filter(is_like_parent)
        .fold(region, |region, dimension| {
            region.with_condition_of(parent_region, dimension)
        })
}

/// Extends `hull` toward `target`, one field at a time, without including more of `samples`.
pub(super) fn extend_until_baseline(
    hull: &Region,
    target: &Region,
    samples: &[BaselineSample],
) -> Region {
    let outside: Vec<_> = samples
        .iter()
        .map(|sample| sample.header)
        .filter(|header| target.contains_shape(header) && !hull.contains_shape(header))
        .collect();
    let mut region = *hull;
    // The field in which most of the samples lie outside the hull separates the flood from them.
    // It is extended last, so that it is the only one that they restrict.
    let mut fields = RangeField::ALL;
    fields.sort_by_cached_key(|field| {
        outside
            .iter()
            .filter(|header| !hull.get_range(*field).contains(field.get_value(header)))
            .count()
    });
    for field in fields {
        let (range, mut limit) = (hull.get_range(field), target.get_range(field));
        let extended = region.with_range(field, limit);
        for header in outside
            .iter()
            .filter(|header| extended.contains_shape(header))
        {
            let value = field.get_value(header);
            // A port is one service, and a payload of 0 is no payload. Any other value is the edge of
            // a distribution that may reach further than its samples, so half of the distance is left.
            let get_allowed = |distance: u32| {
                if RangeField::PORTS.contains(&field) && value < FIRST_EPHEMERAL_PORT
                    || field == RangeField::Payload && value == 0
                {
                    distance - 1
                } else {
                    distance / 2
                }
            };
            limit = if value < range.min {
                ValueRange::new(
                    limit.min.max(range.min - get_allowed(range.min - value)),
                    limit.max,
                )
            } else {
                ValueRange::new(
                    limit.min,
                    limit.max.min(range.max + get_allowed(value - range.max)),
                )
            };
        }
        region = region.with_range(field, limit);
    }
    for field in [MaskField::Flags, MaskField::Source] {
        let extended = region.with_pattern(field, target.get_pattern(field));
        if !outside.iter().any(|header| extended.contains_shape(header)) {
            region = extended;
        }
    }
    region
}
