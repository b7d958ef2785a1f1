//! The sources of the sampled packets to attacked destinations, and the ports of those that pass.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;

use flooddrop_core::{PacketHeader, Prefix, Sample, Verdict, protocol};
use serde::{Deserialize, Serialize};

use super::totals::{PacketTotals, TopTotals};

/// The keys that the tables of all victims share. They take at most about 2 MB.
const SHARED_CAPACITY: usize = 8192;
const MIN_CAPACITY: usize = 8;
const MAX_CAPACITY: usize = 256;
/// A victim's first samples after each reading all count. Each doubling of their number then halves
/// the probability, so a flood of any size costs a few hundred updates per second.
const UNTHINNED_SAMPLE_COUNT: u32 = 128;

/// A protocol, with one port if it is TCP or UDP. Files store it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PortKey {
    /// The IP protocol number.
    pub protocol: u8,
    /// The source port.
    pub src_port: Option<u16>,
    /// The destination port.
    pub dst_port: Option<u16>,
}

impl PortKey {
    /// Returns a key for each port of `header`, since either may be the one that a flood repeats.
    fn iter_keys(header: &PacketHeader) -> impl Iterator<Item = Self> {
        let has_ports =
            header.has_transport() && [protocol::TCP, protocol::UDP].contains(&header.protocol);
        let build_key = |src_port, dst_port| Self {
            protocol: header.protocol,
            src_port,
            dst_port,
        };
        let first = build_key(has_ports.then_some(header.src_port), None);
        std::iter::once(first).chain(has_ports.then(|| build_key(None, Some(header.dst_port))))
    }
}

/// What some traffic consists of. Files store it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrafficProfile {
    /// The heaviest sources.
    pub sources: TopTotals<IpAddr>,
    /// The heaviest ports among the packets that passed.
    pub passed_ports: TopTotals<PortKey>,
}

impl TrafficProfile {
    /// Returns the keys that each table of one among `victim_count` victims may keep.
    pub fn compute_capacity(victim_count: usize) -> usize {
        (SHARED_CAPACITY / victim_count.max(1)).clamp(MIN_CAPACITY, MAX_CAPACITY)
    }

    /// Adds the totals of `other`, each after `scale`.
    pub fn add_profile(
        &mut self,
        other: &Self,
        capacity: usize,
        scale: impl Fn(PacketTotals) -> PacketTotals,
    ) {
        for (key, totals) in other.sources.iter() {
            self.sources.add_totals(key, scale(totals), capacity);
        }
        for (key, totals) in other.passed_ports.iter() {
            self.passed_ports.add_totals(key, scale(totals), capacity);
        }
    }

    /// Keeps the heaviest `length` keys of each table.
    pub fn truncate(&mut self, length: usize) {
        self.sources.truncate(length);
        self.passed_ports.truncate(length);
    }
}

#[derive(Default)]
pub(super) struct VictimMeter {
    victims: BTreeSet<Prefix>,
    lengths: BTreeSet<Reverse<u8>>,
    /// Each with the number of samples that were offered to it.
    profiles: foldhash::HashMap<Prefix, (u32, TrafficProfile)>,
}

impl VictimMeter {
    pub(super) fn set_victims(&mut self, victims: BTreeSet<Prefix>) {
        self.lengths = victims.iter().map(|it| Reverse(it.length())).collect();
        self.victims = victims;
    }

    pub(super) fn has_profiles(&self) -> bool {
        !self.profiles.is_empty()
    }

    pub(super) fn take_profiles(&mut self) -> HashMap<Prefix, TrafficProfile> {
        let profiles = std::mem::take(&mut self.profiles).into_iter();
        profiles.map(|(victim, (_, it))| (victim, it)).collect()
    }

    /// Counts `sample` for the longest victim that covers its destination, so no packet counts twice.
    pub(super) fn add_sample(&mut self, sample: &Sample) {
        let (header, family) = (&sample.header, sample.header.family());
        let lengths = self.lengths.iter().map(|length| length.0);
        let mut prefixes = lengths
            .filter(|length| *length <= family.bit_count())
            .map(|length| Prefix::new(family, header.dst_addr, length));
        let Some(victim) = prefixes.find(|prefix| self.victims.contains(prefix)) else {
            return;
        };
        let (sample_count, profile) = self.profiles.entry(victim).or_default();
        let exponent = (1 + *sample_count / UNTHINNED_SAMPLE_COUNT).ilog2();
        *sample_count = sample_count.saturating_add(1);
        if rand::random::<u32>().leading_zeros() < exponent {
            return;
        }
        let (weight, is_dropped) = (
            u64::from(sample.weight) << exponent,
            sample.verdict == Verdict::Drop,
        );
        let totals = PacketTotals {
            dropped_packets: weight * u64::from(is_dropped),
            passed_packets: weight * u64::from(!is_dropped),
            would_drop_packets: 0,
        };
        let capacity = TrafficProfile::compute_capacity(self.victims.len());
        (profile.sources).add_totals(header.source(), totals, capacity);
        for key in PortKey::iter_keys(header).filter(|_| !is_dropped) {
            profile.passed_ports.add_totals(key, totals, capacity);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thinned_samples_keep_the_share_of_a_source_and_count_for_the_longest_victim() {
        let victims: [Prefix; 2] = ["192.0.2.0/24", "192.0.2.1"].map(|it| it.parse().unwrap());
        let (mut meter, mut total) = (VictimMeter::default(), 0);
        meter.set_victims(victims.into());
        for _ in 0..100 {
            for index in 0..4000_u128 {
                let mut header = PacketHeader::new([192, 0, 2, 1].into(), protocol::UDP);
                header.src_addr = (index % 2 * index) << 96;
                meter.add_sample(&Sample {
                    header,
                    weight: 10,
                    rule: None,
                    verdict: Verdict::Drop,
                });
            }
            let profiles = meter.take_profiles();
            assert_eq!(profiles.len(), 1);
            total += profiles[&victims[1]].sources.list_heaviest(1)[0]
                .1
                .dropped_packets;
        }
        // The standard deviation is 0.8%.
        assert!(total.abs_diff(2_000_000) < 150_000, "total is {total}");
    }
}
