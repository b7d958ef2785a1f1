//! Rate limits per source address, in one table of fixed size that all such rules share.
//!
//! A source needs an entry only while it is in debt. A new source replaces the one of its bucket
//! with the least debt, so a spoofed flood cannot displace the heavy senders, and a full table only
//! makes a limit pass more.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use flooddrop_core::PacketHeader;

use crate::rate_limit::{BURST_TICKS, TICKS_PER_SECOND};

/// With [`SOURCES_PER_BUCKET`], 262,144 sources in 4 MB. It is a power of two.
pub const SOURCE_BUCKET_COUNT: usize = 1 << 16;
/// One cache line.
pub const SOURCES_PER_BUCKET: usize = 4;
/// A client sends several packets at once, such as its A and AAAA queries. So an idle source may send
/// this many, if that is more than the packets of [`BURST_TICKS`], but no more than those of one second.
pub const SOURCE_BURST_PACKETS: u64 = 10;

#[derive(Default)]
struct Entry {
    /// The hash of the rule and the source.
    tag: AtomicU64,
    /// The time, in ticks, at which the source's admitted packets would have passed at the rule's rate.
    next_admission: AtomicU64,
}

#[derive(Default)]
#[repr(align(64))]
struct Bucket([Entry; SOURCES_PER_BUCKET]);

pub(crate) struct SourceTable {
    hasher: foldhash::quality::RandomState,
    buckets: Box<[Bucket]>,
}

impl Default for SourceTable {
    fn default() -> Self {
        Self {
            hasher: foldhash::quality::RandomState::default(),
            buckets: (0..SOURCE_BUCKET_COUNT)
                .map(|_| Bucket::default())
                .collect(),
        }
    }
}

impl SourceTable {
    /// Returns whether `packet_count` more packets from the source of `header` fit the limit of `pps`
    /// of the rule with `generation`. A refusal writes nothing. Two workers that add sources to one
    /// bucket at the same instant can lose one's packet, or charge it to the other.
    pub(crate) fn admit_packets(
        &self,
        (generation, pps): (u32, u64),
        header: &PacketHeader,
        packet_count: u32,
        now_ticks: u64,
    ) -> bool {
        let Some(cost) = TICKS_PER_SECOND.checked_div(pps) else {
            return false;
        };
        let tag = (self.hasher).hash_one((generation, header.family(), header.src_addr));
        let Bucket(entries) = &self.buckets[usize::from((tag >> 48) as u16)];
        let get_time = |entry: &Entry| entry.next_admission.load(Relaxed);
        let found = entries.iter().find(|entry| entry.tag.load(Relaxed) == tag);
        let next_admission = found.map_or(0, get_time).max(now_ticks);
        let burst = (cost * SOURCE_BURST_PACKETS).clamp(BURST_TICKS, TICKS_PER_SECOND);
        if next_admission + cost > now_ticks + burst {
            return false;
        }
        let total_cost = cost.saturating_mul(packet_count.into());
        if let Some(entry) = found {
            entry.next_admission.fetch_max(now_ticks, Relaxed);
            entry.next_admission.fetch_add(total_cost, Relaxed);
        } else if let Some(entry) = entries.iter().min_by_key(|entry| get_time(entry)) {
            (entry.next_admission).store(now_ticks.saturating_add(total_cost), Relaxed);
            entry.tag.store(tag, Relaxed);
        }
        true
    }
}

const _: () = assert!(SOURCE_BUCKET_COUNT == 1 << u16::BITS);

#[cfg(test)]
mod tests {
    use super::*;

    fn build_header(source: u32) -> PacketHeader {
        PacketHeader {
            src_addr: u128::from(source) << 96,
            ..PacketHeader::default()
        }
    }

    #[test]
    fn idle_source_has_a_burst_and_then_its_rate() {
        let table = SourceTable::default();
        for (generation, (pps, burst)) in (1..).zip([(1, 1), (5, 5), (50, 10), (1000, 100)]) {
            let count_admitted = |now_ticks| {
                let admit =
                    |_: &_| table.admit_packets((generation, pps), &build_header(1), 1, now_ticks);
                (0..200).filter(admit).count() as u64
            };
            assert_eq!(count_admitted(0), burst);
            let steps = (1..=2000).map(|step| count_admitted(step * TICKS_PER_SECOND / 1000));
            assert_eq!(steps.sum::<u64>(), 2 * pps);
        }
    }

    /// For 0.5 s, 4 million new sources per second, 8 times as many as the table holds.
    #[test]
    fn spoofed_flood_neither_frees_heavy_senders_nor_drops_light_ones() {
        const HEAVY_COUNT: u32 = 2000;
        let (table, mut admitted_count) = (SourceTable::default(), 0);
        for step in 0..500 {
            let now_ticks = u64::from(step) * TICKS_PER_SECOND / 1000;
            let admit =
                |source: &u32| table.admit_packets((1, 100), &build_header(*source), 1, now_ticks);
            admitted_count += (0..HEAVY_COUNT).filter(admit).count();
            assert!((0..4000).all(|index| admit(&(HEAVY_COUNT + 4000 * step + index))));
        }
        // Each sends 500 packets, of which a burst of 10 and 49 more are due.
        assert!(
            (59..=60).contains(&(admitted_count / HEAVY_COUNT as usize)),
            "{admitted_count}"
        );
    }
}
