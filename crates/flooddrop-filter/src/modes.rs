//! The mode of each destination.

use flooddrop_core::{Family, Mode, PacketHeader, Prefix};

/// Nested prefixes, flattened to disjoint intervals.
#[derive(Default)]
pub(crate) struct ModeMap {
    default: Mode,
    /// For each family, the first address and the mode of each interval, in ascending order. Of
    /// entries with equal addresses the last applies.
    intervals: [Vec<(u128, Mode)>; 2],
}

impl ModeMap {
    pub(crate) fn new(default: Mode, prefixes: &[(Prefix, Mode)]) -> Self {
        let is_uniform = prefixes.iter().all(|(_, mode)| *mode == default);
        let prefixes = if is_uniform { &[] } else { prefixes };
        let intervals = [Family::V4, Family::V6].map(|family| {
            let mut sorted = prefixes.to_vec();
            sorted.retain(|(prefix, _)| prefix.family() == family);
            sorted.sort_by_key(|(prefix, _)| *prefix);
            let mut intervals = Vec::new();
            append_intervals(&sorted, default, &mut intervals);
            intervals
        });
        Self { default, intervals }
    }

    #[inline]
    pub(crate) fn is_all_enforced(&self) -> bool {
        self.default == Mode::Enforce && self.intervals.iter().all(Vec::is_empty)
    }

    #[inline]
    pub(crate) fn get_mode(&self, header: &PacketHeader) -> Mode {
        let intervals = &self.intervals[header.family() as usize];
        let end = intervals.partition_point(|(first, _)| *first <= header.dst_addr);
        intervals[..end]
            .last()
            .map_or(self.default, |(_, mode)| *mode)
    }
}

/// Appends the intervals of the `sorted` prefixes, between which `outer_mode` applies.
fn append_intervals(
    mut sorted: &[(Prefix, Mode)],
    outer_mode: Mode,
    intervals: &mut Vec<(u128, Mode)>,
) {
    while let Some(&(prefix, mode)) = sorted.split_off_first() {
        if sorted.first().is_some_and(|(next, _)| *next == prefix) {
            continue;
        }
        let covered;
        (covered, sorted) =
            sorted.split_at(sorted.partition_point(|(other, _)| prefix.covers(other)));
        intervals.push((prefix.bits(), mode));
        append_intervals(covered, mode, intervals);
        let end = (prefix.bits() | !prefix.mask()).checked_add(1);
        intervals.extend(end.map(|end| (end, outer_mode)));
    }
}
