//! Leaves out the samples of an exporter on this host that repeat those of the data plane.
//!
//! The two sources sample different packets, and the exporter need not name its interface. So each
//! class of traffic counts with the larger of their two rates.

use std::time::Duration;

use flooddrop_core::{Family, MonotonicTime, PacketHeader, Sample};
use foldhash::{HashMap, HashSet};

/// The data plane's samples count for one to two of these. An exporter's can be 1 s late.
const GENERATION_DURATION: Duration = Duration::from_secs(2);
/// Further classes of a generation are not recorded.
const MAX_CLASS_COUNT: usize = 65_536;
const FIRST_UNPRIVILEGED_PORT: u16 = 1024;

/// The destination's /16 or /32, the protocol, and the lower port if it is privileged.
/// A class needs many samples, since the two sources sample independently.
type TrafficClass = (u128, u8, u16);

fn classify_header(header: &PacketHeader) -> TrafficClass {
    let prefix_length = if header.family() == Family::V4 {
        16
    } else {
        32
    };
    let port = header.src_port.min(header.dst_port);
    (
        header.dst_addr >> (128 - prefix_length),
        header.protocol,
        port.min(FIRST_UNPRIVILEGED_PORT),
    )
}

#[derive(Default)]
pub(super) struct DuplicateFilter {
    /// The packets that the data plane has reported and the exporter has not, older generation first.
    packet_counts: [HashMap<TrafficClass, u64>; 2],
    /// The destination prefixes of the classes in `packet_counts`.
    destinations: [HashSet<u128>; 2],
    /// As `packet_counts`, for allowlisted packets, which the data plane counts but never samples.
    allowed_counts: [u64; 2],
    /// The server's total of allowlisted packets, as far as it has been attributed to a source.
    allowed_total: Option<u64>,
    generation_end_time: MonotonicTime,
}

/// Subtracts the smaller of `count` and `weight` from both.
fn cancel_packets(count: &mut u64, weight: &mut u32) {
    let duplicate_count = u32::try_from(*count).unwrap_or(u32::MAX).min(*weight);
    *count -= u64::from(duplicate_count);
    *weight -= duplicate_count;
}

impl DuplicateFilter {
    /// Records the data plane's `samples`. Call it at each poll.
    pub(super) fn add_samples(&mut self, now: MonotonicTime, samples: &[Sample]) {
        if now >= self.generation_end_time {
            self.generation_end_time = now + GENERATION_DURATION;
            self.packet_counts.swap(0, 1);
            self.packet_counts[1].clear();
            self.destinations.swap(0, 1);
            self.destinations[1].clear();
            self.allowed_counts = [self.allowed_counts[1], 0];
        }
        let counts = &mut self.packet_counts[1];
        for sample in samples {
            let class = classify_header(&sample.header);
            if counts.len() < MAX_CLASS_COUNT || counts.contains_key(&class) {
                *counts.entry(class).or_default() += u64::from(sample.weight);
                self.destinations[1].insert(class.0);
            }
        }
    }

    /// Returns whether the data plane receives traffic for the destination prefix of `header`.
    pub(super) fn has_destination(&self, header: &PacketHeader) -> bool {
        let (prefix, ..) = classify_header(header);
        self.destinations
            .iter()
            .any(|prefixes| prefixes.contains(&prefix))
    }

    /// Returns the part of an exporter's sample of `weight` packets that the data plane has not reported.
    pub(super) fn deduct_packets(&mut self, header: &PacketHeader, mut weight: u32) -> u32 {
        let class = classify_header(header);
        for counts in &mut self.packet_counts {
            if let Some(count) = counts.get_mut(&class) {
                cancel_packets(count, &mut weight);
            }
        }
        weight
    }

    /// Attributes to the data plane the growth of the server's `total` of allowlisted packets.
    pub(super) fn record_allowed_total(&mut self, total: Option<u64>) {
        if let Some((total, previous_total)) = total.zip(self.allowed_total) {
            self.allowed_counts[1] += total.saturating_sub(previous_total);
        }
        self.allowed_total = total;
    }

    /// Records that an exporter has added `packet_count` to that total.
    pub(super) fn add_exported_allowed_packets(&mut self, packet_count: u64) {
        if let Some(total) = &mut self.allowed_total {
            *total += packet_count;
        }
    }

    /// As [`Self::deduct_packets`], for an allowlisted sample.
    pub(super) fn deduct_allowed_packets(&mut self, mut weight: u32) -> u32 {
        for count in &mut self.allowed_counts {
            cancel_packets(count, &mut weight);
        }
        weight
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Verdict, protocol};

    use super::*;

    #[test]
    fn allowlisted_packets_count_with_the_larger_of_the_two_rates() {
        let mut filter = DuplicateFilter::default();
        filter.record_allowed_total(Some(5000));
        filter.record_allowed_total(Some(5600));
        let weights = [400; 2].map(|weight| filter.deduct_allowed_packets(weight));
        assert_eq!(weights, [0, 200]);
        filter.add_exported_allowed_packets(200);
        filter.record_allowed_total(Some(5800));
        assert_eq!(filter.deduct_allowed_packets(400), 400);
    }

    #[test]
    fn exporter_counts_only_for_traffic_beyond_that_of_the_data_plane() {
        let header = PacketHeader::new([198, 18, 0, 1].into(), protocol::UDP);
        let other_header = PacketHeader::new([198, 18, 0, 1].into(), protocol::TCP);
        let sample = Sample {
            header,
            weight: 1000,
            rule: None,
            verdict: Verdict::Pass,
        };
        let mut filter = DuplicateFilter::default();
        filter.add_samples(MonotonicTime::ZERO, &[sample]);
        assert_eq!(filter.deduct_packets(&other_header, 400), 400);
        let weights = [400; 4].map(|weight| filter.deduct_packets(&header, weight));
        assert_eq!(weights, [0, 0, 200, 400]);
        assert!(filter.has_destination(&other_header));

        filter.add_samples(MonotonicTime::ZERO, &[sample]);
        let carpet_header = PacketHeader::new([198, 18, 200, 1].into(), protocol::UDP);
        assert_eq!(filter.deduct_packets(&carpet_header, 400), 0);
        for time_ms in [2000, 4000] {
            filter.add_samples(MonotonicTime::from_millis(time_ms), &[]);
        }
        assert!(!filter.has_destination(&header));
        assert_eq!(filter.deduct_packets(&header, 400), 400);
    }
}
