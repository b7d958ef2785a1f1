//! Cuts legitimate services out of a match, with a margin around each.
//!
//! A service is a range of one field that holds far more of the matched baseline than of the flood.
//! The flood's own earlier samples are spread like the flood, so they cause no cut.

use flooddrop_core::{Family, Field, Match, PacketHeader};
use itertools::Itertools;

use super::shape::{ORDERED_FIELDS, estimate_hull};
use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::protocols::FIRST_UNPRIVILEGED_PORT;
use crate::statistics::{
    Bounds, Headers, ShapeFilter, add_margin, compute_surprise, find_heaviest_run,
};
use crate::volume::PPM;

pub(super) const MAX_CUT_COUNT: usize = 24;
/// How much a share of the flood counts against the same share of the baseline, in three searches.
const FLOOD_WEIGHTS: [f64; 3] = [400.0, 20.0, 1.5];

/// A part of a match, with the samples in it.
struct Part<'a> {
    /// Its matches, each with its estimated share of the whole flood.
    shapes: Vec<(Match, f64)>,
    flood: Vec<&'a PacketHeader>,
    legitimate: Vec<&'a PacketHeader>,
    /// The dimensions in which it lies in the margin around a service, whose samples are legitimate.
    margins: Vec<Dimension>,
    whole_flood: &'a Headers<'a>,
}

impl Part<'_> {
    const fn is_in_margin(&self) -> bool {
        !self.margins.is_empty()
    }

    /// A narrow margin holds few samples of the flood, so its other fields are taken to be independent.
    fn build_distribution(
        &self,
        dimension: Dimension,
        whole: &Match,
        family: Family,
    ) -> FloodDistribution {
        let is_sampled =
            self.flood.len() >= PARAMETERS.min_sample_count || self.margins.contains(&dimension);
        let flood = if is_sampled {
            &self.flood
        } else {
            self.whole_flood
        };
        FloodDistribution::new(dimension, flood, whole, family)
    }

    /// Returns what is inside or outside `bounds`.
    fn select_side(
        &self,
        distribution: &FloodDistribution,
        bounds: Bounds,
        is_inside: bool,
    ) -> Self {
        let (dimension, family) = (distribution.dimension, distribution.family);
        let get_share = |shape: &Match| distribution.estimate_match_share(shape);
        let mut shapes = Vec::new();
        for (shape, share) in &self.shapes {
            let pieces = if is_inside {
                Vec::from_iter(dimension.restrict_match(shape, family, bounds))
            } else {
                dimension.subtract_bounds(shape, family, bounds)
            };
            for piece in pieces {
                let piece_share = share * (get_share(&piece) / get_share(shape)).min(1.0);
                shapes.push((piece, piece_share));
            }
        }
        let is_selected = |header: &&PacketHeader| dimension.is_within(header, bounds) == is_inside;
        let [flood, legitimate] = [&self.flood, &self.legitimate]
            .map(|headers| headers.iter().copied().filter(is_selected).collect());
        Self {
            shapes,
            flood,
            legitimate,
            margins: (self.margins.iter().copied())
                .chain(is_inside.then_some(dimension))
                .collect(),
            whole_flood: self.whole_flood,
        }
    }
}

/// A flood's distribution over one dimension.
pub(super) struct FloodDistribution {
    family: Family,
    dimension: Dimension,
    values: Vec<u128>,
    hull: Bounds,
    /// Whether the values count up, so that the flood will reach those that it lacks now.
    is_drifting: bool,
}

impl FloodDistribution {
    fn new(dimension: Dimension, flood: &Headers, whole: &Match, family: Family) -> Self {
        let values = dimension.sort_values(flood);
        let hull = estimate_hull(&values, flood.len())
            .filter(|_| flood.len() >= PARAMETERS.mining.min_hull_count);
        // The reserved source ports are those of servers, so a flood has them only if they were sampled.
        let min_value = match values.first() {
            Some(port)
                if dimension == Dimension::Field(Field::SrcPort)
                    && *port >= FIRST_UNPRIVILEGED_PORT.into() =>
            {
                FIRST_UNPRIVILEGED_PORT.into()
            }
            _ => 0,
        };
        let hull = hull.map(|(low, high)| (low.max(min_value), high));
        Self {
            family,
            dimension,
            values,
            is_drifting: dimension.is_drifting(flood),
            hull: hull.unwrap_or_else(|| dimension.get_bounds(whole, family)),
        }
    }

    pub(super) fn from_field(field: Field, flood: &Headers) -> Self {
        let dimension = Dimension::Field(field);
        let mut distribution = Self::new(dimension, flood, &Match::default(), flood[0].family());
        // Three values of a random byte are over 1% of a flood, which no later round may sample.
        if field.max_value() <= u8::MAX.into() {
            let ((low, high), gap) = (distribution.hull, distribution.get_max_gap_width());
            distribution.hull = (low.saturating_sub(gap), (high + gap).min(u8::MAX.into()));
        }
        distribution
    }

    /// Returns the parts of `shapes` outside `bounds`, without new ones that hold almost none of the flood.
    pub(super) fn subtract_bounds(&self, shapes: &[Match], bounds: Bounds) -> Vec<Match> {
        let split_shape = |shape: &Match| {
            let mut parts = self.dimension.subtract_bounds(shape, self.family, bounds);
            parts.retain(|part| {
                part == shape
                    || self.estimate_match_share(part) > PARAMETERS.mining.negligible_share
            });
            parts
        };
        shapes.iter().flat_map(split_shape).collect()
    }

    fn estimate_match_share(&self, shape: &Match) -> f64 {
        match self.dimension.get_bounds(shape, self.family) {
            (low, high) if self.is_drifting && self.is_port() => (high - low + 1) as f64 / 65536.0,
            bounds => self.estimate_share(bounds),
        }
    }

    fn is_port(&self) -> bool {
        matches!(
            self.dimension,
            Dimension::Field(Field::SrcPort | Field::DstPort)
        )
    }

    fn count_values(&self, (low, high): Bounds) -> f64 {
        self.values
            .partition_point(|value| *value <= high)
            .saturating_sub(self.values.partition_point(|value| *value < low)) as f64
    }

    /// Returns the share of a range in a flood that evenly fills its hull, widened by `margin`.
    fn get_uniform_share(&self, (low, high): Bounds, margin: u128) -> f64 {
        let hull = (
            self.hull.0.saturating_sub(margin),
            self.hull.1.saturating_add(margin),
        );
        let get_width = |(low, high): Bounds| {
            // Converting 128 bits is a library call.
            let convert =
                |width| u64::try_from(width).map_or_else(|_| width as f64, |it| it as f64);
            high.checked_sub(low)
                .map_or(0.0, |width| convert(width) + 1.0)
        };
        get_width((low.max(hull.0), high.min(hull.1))) / get_width(hull)
    }

    /// Returns the widest gap that the sample may have by chance, also beyond an end of its hull.
    fn get_max_gap_width(&self) -> u128 {
        (self.hull.1 - self.hull.0)
            .saturating_mul(PARAMETERS.mining.max_gap_spacing_count)
            .div_ceil(self.values.len().max(1) as u128)
    }

    /// Returns whether the flood has significantly less than `share` within `bounds`.
    fn is_sparser_than(&self, bounds: Bounds, share: f64) -> bool {
        let expected_count = share * self.values.len() as f64;
        expected_count - self.count_values(bounds)
            > (2.0 * PARAMETERS.mining.min_cut_nats * expected_count).sqrt()
    }

    /// Returns the flood's share in a range. Where it has few samples, it is taken to be uniform.
    pub(super) fn estimate_share(&self, bounds: Bounds) -> f64 {
        self.smooth_share(bounds, self.count_values(bounds))
    }

    /// Like [`Self::estimate_share`], for `bounds` that hold `count` samples.
    fn smooth_share(&self, bounds: Bounds, count: f64) -> f64 {
        let uniform_share = self.get_uniform_share(bounds, 0);
        let expected_count = uniform_share * self.values.len() as f64;
        // What passes in the margin around a port is shared more often than what is dropped.
        let is_margin = self.is_port()
            && uniform_share <= PARAMETERS.mining.cheap_cut_share
            && count * 2.0 < self.values.len() as f64;
        if is_margin
            || (count - expected_count).abs()
                <= PARAMETERS.mining.uniform_tolerance_count + expected_count.sqrt()
        {
            uniform_share
        } else {
            count / self.values.len() as f64
        }
    }

    /// Returns the ranges in which `legitimate` values are dense and the flood is not, with margins.
    fn list_dense_ranges(&self, legitimate: &[(usize, u128)], total_count: usize) -> Vec<Bounds> {
        // The ranges ascend, so one pass over the flood's values counts them all.
        let mut remaining = &self.values[..];
        let mut estimate_share = |(low, high): Bounds| {
            remaining = &remaining[remaining.iter().take_while(|it| **it < low).count()..];
            let count = remaining.iter().take_while(|it| **it <= high).count();
            self.smooth_share((low, high), count as f64)
        };
        // Each value is followed by the gap to the next.
        let steps = legitimate
            .iter()
            .enumerate()
            .flat_map(|(index, &(count, value))| {
                let gap = legitimate
                    .get(index + 1)
                    .map(|(_, next)| (value + 1, next - 1));
                [
                    (
                        count as f64 / total_count as f64,
                        estimate_share((value, value)),
                    ),
                    (0.0, gap.map_or(0.0, &mut estimate_share)),
                ]
            });
        let steps = steps.collect_vec();
        let find_range = |weight: &f64| {
            let run = find_heaviest_run(
                steps
                    .iter()
                    .map(|(share, flood_share)| share - weight * flood_share),
            );
            let members = &legitimate[run.start / 2..run.end.div_ceil(2)];
            let count: usize = members.iter().map(|(count, _)| count).sum();
            let (low, high) = (members.first()?.1, members.last()?.1);
            let grids = [
                if self.is_port() && high > low {
                    PARAMETERS.mining.port_grid.max(high - low)
                } else {
                    high - low
                },
                high - low,
                (high - low) / PARAMETERS.mining.fine_grid_divisor,
            ];
            let ranges = grids
                .into_iter()
                .map(|grid| add_margin((low, high), count, grid));
            ranges
                .find_or_last(|bounds| {
                    self.estimate_share(*bounds) <= PARAMETERS.mining.cheap_cut_share
                })
                .filter(|_| count >= PARAMETERS.mining.min_cut_count)
        };
        FLOOD_WEIGHTS.iter().filter_map(find_range).collect()
    }
}

/// Returns the range that holds the most baseline samples at the least cost to the flood.
fn find_cut(part: &Part, whole: &Match, family: Family) -> Option<(FloodDistribution, Bounds)> {
    let may_cut_destination = whole
        .dst_addr
        .is_some_and(|prefix| prefix.length() < family.bit_count());
    let total_count = part.legitimate.len();
    let addresses = may_cut_destination
        .then_some(Dimension::Destination)
        .into_iter()
        .chain([Dimension::Source]);
    let fields = ORDERED_FIELDS
        .into_iter()
        .chain([Field::Protocol, Field::IcmpType]);
    let (mut best, mut best_rank) = (None, 0.0_f64);
    for dimension in fields
        .map(Dimension::Field)
        .chain(addresses)
        .filter(|_| total_count >= PARAMETERS.mining.min_cut_count)
    {
        let distribution = part.build_distribution(dimension, whole, family);
        // A port identifies a service better than the fields after it.
        let earlier_rank = best_rank;
        let values = dimension.sort_values(&part.legitimate).into_iter();
        let values = values.dedup_with_count().collect_vec();
        for bounds in distribution.list_dense_ranges(&values, total_count) {
            let inside = values
                .iter()
                .filter(|(_, value)| (bounds.0..=bounds.1).contains(value));
            let count: usize = inside.map(|(count, _)| count).sum();
            let share = distribution.estimate_share(bounds);
            let rank = compute_surprise(
                count,
                total_count,
                share.max(PARAMETERS.mining.cheap_cut_share),
            );
            // Significance allows for the error of the flood's own sample.
            let flood_count = distribution.count_values(bounds);
            let highest_share = ((flood_count
                + PARAMETERS.mining.cut_deviations * flood_count.sqrt())
                / distribution.values.len().max(1) as f64)
                .max(share)
                .max(PARAMETERS.mining.min_range_share);
            // One busy client says little about the others of its service.
            let min_count = if dimension == Dimension::Source {
                PARAMETERS
                    .mining
                    .min_source_cut_count
                    .max(total_count / PARAMETERS.mining.source_cut_divisor)
            } else {
                PARAMETERS.mining.min_cut_count
            };
            // Many small cuts inside a service would only tile the gaps between its samples.
            let min_count = min_count.max(if part.is_in_margin() {
                total_count * PARAMETERS.mining.margin_cut_percent / 100
            } else {
                0
            });
            let differs_from_share = |share: f64| {
                compute_surprise(count, total_count, share)
                    >= PARAMETERS.mining.min_cut_nats + (total_count as f64).ln()
            };
            let uniform_share =
                distribution.get_uniform_share(bounds, distribution.get_max_gap_width());
            // Any sample has some gaps by chance, and the flood's own earlier samples fill them.
            let is_sampling_gap = !differs_from_share(uniform_share.max(highest_share))
                && !distribution.is_sparser_than(bounds, count as f64 / total_count as f64);
            // The earlier values of a counter look like a service on a wide range.
            let is_counter =
                distribution.is_drifting && bounds.1 - bounds.0 >= 2 * PARAMETERS.mining.port_grid;
            if count >= min_count
                && count as f64
                    > highest_share.max(PARAMETERS.mining.cut_density_ratio * share)
                        * total_count as f64
                && differs_from_share(highest_share)
                && !is_sampling_gap
                && rank > best_rank.max(PARAMETERS.mining.later_field_ratio * earlier_rank)
                && !is_counter
            {
                (best, best_rank) = (Some((dimension, bounds)), rank);
            }
        }
    }
    best.map(|(dimension, bounds)| (part.build_distribution(dimension, whole, family), bounds))
}

/// Returns the parts of `shape` that avoid the services in `legitimate`. `shape` has a destination,
/// and an empty `flood` stands for one that fills it evenly.
pub(super) fn exclude_services(shape: &Match, flood: &Headers, legitimate: &Headers) -> Vec<Match> {
    let family = shape.get_family().unwrap_or(Family::V4);

    let filter = ShapeFilter::new(shape);
    let [flood, legitimate]: [Vec<_>; 2] = [flood, legitimate].map(|headers| {
        headers
            .iter()
            .copied()
            .filter(|header| filter.may_match(header))
            .collect()
    });
    let mut pending = vec![Part {
        shapes: vec![(shape.clone(), 1.0)],
        flood: flood.clone(),
        legitimate,
        margins: Vec::new(),
        whole_flood: &flood,
    }];
    let mut leak_budget = PARAMETERS.margin_leak_ppm as f64 / PPM as f64;
    let (mut shapes, mut cut_count) = (Vec::new(), 0);
    while let Some(mut part) = pending.pop() {
        let max_leak = if part.is_in_margin() {
            1.0
        } else {
            PARAMETERS.mining.negligible_share
        };
        part.shapes.retain(|(_, share)| {
            let leaks = *share <= leak_budget.min(max_leak);
            leak_budget -= if leaks { *share } else { 0.0 };
            !leaks
        });
        if part.shapes.is_empty() {
            continue;
        }
        match find_cut(&part, shape, family) {
            Some((distribution, bounds)) if cut_count < MAX_CUT_COUNT => {
                cut_count += 1;
                pending.extend(
                    [false, true]
                        .map(|is_inside| part.select_side(&distribution, bounds, is_inside)),
                );
            }
            None if !part.is_in_margin() || part.legitimate.is_empty() => {
                shapes.extend(part.shapes);
            }
            _ => {}
        }
    }
    // The largest come first, in case there are too many.
    shapes.sort_by(|left, right| right.1.total_cmp(&left.1));
    shapes.into_iter().map(|(shape, _)| shape).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{borrow_headers, draw_headers};

    /// Returns the number of parts, and how many of 1,000 new packets of the flood and of `service` they match.
    fn exclude_from_random_udp(service: &str) -> (usize, [usize; 2]) {
        let fields = [
            "protocol = 'udp'".to_owned(),
            format!("protocol = 'udp'; {service}"),
        ];
        let (flood, legitimate) = (draw_headers(200, &fields[0]), draw_headers(40, &fields[1]));
        let shape = "dst_addr=198.18.0.1 protocol=udp".parse().unwrap();
        let parts = exclude_services(
            &shape,
            &borrow_headers(&flood),
            &borrow_headers(&legitimate),
        );
        let is_matched = |header: &&PacketHeader| parts.iter().any(|part| part.matches(header));
        (
            parts.len(),
            fields.map(|fields| {
                draw_headers(1000, &fields)
                    .iter()
                    .filter(is_matched)
                    .count()
            }),
        )
    }

    #[test]
    fn narrow_port_range_is_excluded_whole() {
        let result = exclude_from_random_udp("dst_port = '20000-20099'");
        assert!(matches!(result, (2, [990..=1000, 0])), "{result:?}");
    }

    #[test]
    fn wide_port_range_is_excluded_together_with_another_field() {
        let result = exclude_from_random_udp("dst_port = '10000-14000'; length = '100-140'");
        assert!(matches!(result, (3 | 4, [990..=1000, 0])), "{result:?}");
    }

    #[test]
    fn length_that_the_flood_sample_lacks_by_chance_is_cut_only_if_it_is_a_service() {
        let fields = "protocol = 'udp'; src_port = 53; length = '1228-1427'";
        let mut flood = draw_headers(1300, fields);
        flood.retain(|header| ![1228, 1306, 1427].contains(&header.length));
        let shape = "dst_addr=198.18.0.1 protocol=udp".parse().unwrap();
        for (service_count, expected_part_count) in [(0, 1), (100, 2)] {
            let service = draw_headers(
                service_count,
                "protocol = 'udp'; src_port = 53; length = 1306",
            );
            let baseline = [draw_headers(4000, fields), service].concat();
            let parts =
                exclude_services(&shape, &borrow_headers(&flood), &borrow_headers(&baseline));
            assert_eq!(parts.len(), expected_part_count, "{parts:?}");
        }
    }

    #[test]
    fn earlier_samples_of_the_flood_cause_no_cut() {
        assert_eq!(exclude_from_random_udp(""), (1, [1000, 1000]));
    }

    #[test]
    fn flood_has_reserved_source_ports_only_if_they_were_sampled() {
        let flood = crate::fixtures::draw_headers(40, "protocol = 'udp'; src_port = '1024-65535'");
        let ports =
            FloodDistribution::from_field(Field::SrcPort, &crate::fixtures::borrow_headers(&flood));
        assert_eq!(
            ports.subtract_bounds(&[Match::default()], (443, 443)).len(),
            1
        );
    }
}
