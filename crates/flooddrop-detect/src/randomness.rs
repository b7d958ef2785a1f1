//! Tests of whether a field of a sample holds random values.

use flooddrop_core::Field;

use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::statistics::{Headers, count_values};

/// Returns whether the lengths are evenly spread over a wide range. Real protocols have typical sizes.
pub(crate) fn has_random_lengths(headers: &Headers) -> bool {
    let lengths = Dimension::Field(Field::Length).sort_values(headers);
    let Some((low, high)) = lengths.first().zip(lengths.last()) else {
        return false;
    };
    let (count, width) = (lengths.len() as f64, (high - low) as f64);
    let is_near_uniform = |(index, length): (usize, &u128)| {
        ((length - low) as f64 / width - index as f64 / count).abs()
            < PARAMETERS.score.uniform_length_tolerance
                + PARAMETERS.score.kolmogorov_quantile / count.sqrt()
    };
    width >= PARAMETERS.score.min_random_length_span
        && lengths.iter().enumerate().all(is_near_uniform)
}

/// Returns whether the windows of `syns` are mostly distinct. TCP stacks use few initial windows.
pub(crate) fn has_random_windows(syns: &Headers) -> bool {
    count_values(syns.iter().map(|header| header.tcp_window)).len()
        > syns.len()
            - syns
                .len()
                .div_ceil(PARAMETERS.score.repeated_window_divisor)
            + PARAMETERS.score.chance_window_count
}

/// Returns whether the first four bits of the payloads take more values than QUIC's 13.
pub(crate) fn has_random_payloads(headers: &Headers) -> bool {
    count_values(headers.iter().map(|header| header.payload_prefix >> 28)).len()
        > PARAMETERS.score.max_format_nibble_count
}

/// Returns whether `left` and `right`, which are not empty, may have the same distribution of `field`.
pub(crate) fn have_same_distribution(field: Field, left: &Headers, right: &Headers) -> bool {
    let [left, right] = [left, right].map(|headers| Dimension::Field(field).sort_values(headers));
    let get_share = |values: &[u128], limit: u128| {
        values.partition_point(|value| *value <= limit) as f64 / values.len() as f64
    };
    let max_distance = PARAMETERS.score.kolmogorov_quantile
        * (1.0 / left.len() as f64 + 1.0 / right.len() as f64).sqrt();
    (left.iter().chain(&right))
        .all(|limit| (get_share(&left, *limit) - get_share(&right, *limit)).abs() < max_distance)
}
