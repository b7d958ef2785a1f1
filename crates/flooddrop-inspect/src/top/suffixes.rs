//! Finds the DNS names that are too many and too light to list, and the suffix that stands for them.
//!
//! The subdomains of a name are taken heaviest first. One is listed while it has at least 1 / `fan_out`
//! of what remains. From the first that has less, they all count for the name itself. Random
//! subdomains therefore become one row at any rate, and a popular name beside them keeps its own.

use std::ops::Range;

use crate::dns::DnsName;

/// The root and the top-level domains have many subdomains in any traffic, and a row for them says little.
pub(super) const WIDE_FAN_OUT: u32 = 256;
/// Below 36, so that a flood whose last random label is one letter or digit is still one row.
pub(super) const FINAL_FAN_OUT: u32 = 16;

/// Returns how many labels to keep of each of `names`, which are sorted and have their rates.
pub(super) fn compute_label_counts(names: &[(&DnsName, f64)], fan_out: u32) -> Vec<usize> {
    let mut label_counts = vec![0; names.len()];
    let mut pending = vec![(0..names.len(), 0)];
    while let Some((range, depth)) = pending.pop() {
        label_counts[range.clone()].fill(depth);
        let mut children: Vec<(Range<usize>, f64)> = Vec::new();
        let mut start = range.start;

        for group in names[range].chunk_by(|left, right| {
            left.0.get_labels().get(depth) == right.0.get_labels().get(depth)
        }) {
            if group[0].0.get_labels().len() > depth {
                let rate = group.iter().map(|(_, rate)| rate).sum();
                children.push((start..start + group.len(), rate));
            }
            start += group.len();
        }
        children.sort_by(|left, right| right.1.total_cmp(&left.1));
        let fan_out = if depth < 2 { WIDE_FAN_OUT } else { fan_out };
        let mut remaining_rate: f64 = children.iter().map(|(_, rate)| rate).sum();
        for (child, rate) in children {
            if rate * f64::from(fan_out) < remaining_rate {
                break;
            }
            remaining_rate -= rate;
            pending.push((child, depth + 1));
        }
    }
    label_counts
}
