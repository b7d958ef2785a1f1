//! Finds the headers of a sample that a reference sample does not explain.
//!
//! A decision tree divides both samples at the range in which they differ most, for as long as the
//! difference is significant. A leaf is new if the reference has almost nothing in it.

use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::statistics::{Bounds, Headers, compute_surprise, find_heaviest_run, thin_evenly};

const MAX_SPLIT_COUNT: usize = 40;
/// A split is chosen on this many headers of each sample.
const MAX_COMPARED_COUNT: usize = 512;
/// The weights of the two samples' shares in the search for a range. They find the largest
/// difference, a range that only the sample has, and a range that only the reference has.
const SHARE_WEIGHTS: [(f64, f64); 3] = [(1.0, -1.0), (1.0, -12.0), (-12.0, 1.0)];

/// Returns for each of `headers` whether it is new. Without enough `reference`, none is.
pub(crate) fn label_new_headers(
    headers: &Headers,
    reference: &Headers,
    dimensions: &[Dimension],
) -> Vec<bool> {
    let mut labels = vec![false; headers.len()];
    if reference.len() < PARAMETERS.min_reference_count {
        return labels;
    }
    let mut nodes = std::collections::VecDeque::from([(
        (0..headers.len()).collect::<Vec<_>>(),
        reference.to_vec(),
    )]);
    let mut split_count = 0;
    while let Some((indexes, node_reference)) = nodes.pop_front() {
        let node_headers: Vec<_> = indexes.iter().map(|index| headers[*index]).collect();
        let is_denser = |ratio: u64| {
            (indexes.len() * reference.len()) as u64
                >= (node_reference.len() * headers.len()) as u64 * ratio
        };
        let is_mixed = indexes.len() > 2
            && !is_denser(PARAMETERS.vectors.pure_novelty_ratio * PARAMETERS.novelty_ratio);
        if is_mixed
            && split_count < MAX_SPLIT_COUNT
            && let Some((dimension, bounds)) =
                find_split(&node_headers, &node_reference, dimensions)
        {
            split_count += 1;
            let (inside, outside) = indexes
                .iter()
                .partition(|index| dimension.is_within(headers[**index], bounds));
            let (reference_inside, reference_outside) = node_reference
                .iter()
                .partition(|header| dimension.is_within(header, bounds));
            nodes.extend([(inside, reference_inside), (outside, reference_outside)]);
        } else if is_denser(PARAMETERS.novelty_ratio) {
            for index in indexes {
                labels[index] = true;
            }
        }
    }
    labels
}

fn find_split(
    headers: &Headers,
    reference: &Headers,
    dimensions: &[Dimension],
) -> Option<(Dimension, Bounds)> {
    let samples = [headers, reference].map(|sample| thin_evenly(sample, MAX_COMPARED_COUNT));
    let totals = [samples[0].len(), samples[1].len()];
    let (mut best, mut best_surprise) = (None, PARAMETERS.min_contrast_nats);
    for &dimension in dimensions {
        let rows = count_by_value(dimension, &samples);
        for (weight, reference_weight) in SHARE_WEIGHTS {
            let weights = [
                weight / totals[0] as f64,
                reference_weight / totals[1] as f64,
            ];
            let run =
                &rows[find_heaviest_run(rows.iter().map(|(_, counts)| {
                    counts[0] as f64 * weights[0] + counts[1] as f64 * weights[1]
                }))];
            let inside =
                [0, 1].map(|side| run.iter().map(|(_, counts)| counts[side]).sum::<usize>());
            let share = (inside[0] + inside[1]) as f64 / (totals[0] + totals[1]) as f64;
            let surprise = compute_surprise(inside[0], totals[0], share)
                + compute_surprise(inside[1], totals[1], share);
            if surprise > best_surprise {
                (best, best_surprise) = (
                    Some((dimension, (run[0].0, run[run.len() - 1].0))),
                    surprise,
                );
            }
        }
    }
    best
}

/// Returns each value of `dimension` in ascending order, with its count in both samples.
fn count_by_value(
    dimension: Dimension,
    samples: &[Vec<&flooddrop_core::PacketHeader>; 2],
) -> Vec<(u128, [usize; 2])> {
    match samples
        .each_ref()
        .map(|it| dimension.sort_narrow_values(it))
    {
        [Some(first), Some(second)] => merge_counts(&first, &second),
        _ => merge_counts(
            &dimension.sort_values(&samples[0]),
            &dimension.sort_values(&samples[1]),
        ),
    }
}

fn merge_counts<'a, T: Copy + Ord + Into<u128>>(
    mut first: &'a [T],
    mut second: &'a [T],
) -> Vec<(u128, [usize; 2])> {
    let mut rows = Vec::with_capacity(first.len() + second.len());
    while let Some(value) = first
        .first()
        .into_iter()
        .chain(second.first())
        .copied()
        .min()
    {
        let counts = [&mut first, &mut second].map(|values| {
            let count = values.iter().take_while(|other| **other == value).count();
            *values = &values[count..];
            count
        });
        rows.push((value.into(), counts));
    }
    rows
}

#[cfg(test)]
mod tests {
    use flooddrop_core::Field;

    use super::*;
    use crate::fixtures::{borrow_headers, draw_headers};

    const DIMENSIONS: [Dimension; 2] = [
        Dimension::Field(Field::Length),
        Dimension::Field(Field::TcpWindow),
    ];

    #[test]
    fn only_the_added_shapes_are_new() {
        let mut reference = draw_headers(1200, "protocol = 'tcp'");
        let mut headers = reference.split_off(1000);
        let count_new = |headers: &[_], range: std::ops::Range<usize>| {
            let labels = label_new_headers(
                &borrow_headers(headers),
                &borrow_headers(&reference),
                &DIMENSIONS,
            );
            labels[range].iter().filter(|is_new| **is_new).count()
        };
        assert_eq!(count_new(&headers, 0..200), 0);
        headers.extend(draw_headers(
            200,
            "protocol = 'tcp'; tcp_window = [7, 30000, 50000]",
        ));
        assert!(count_new(&headers, 0..200) <= 4);
        assert_eq!(count_new(&headers, 200..400), 200);
    }
}
