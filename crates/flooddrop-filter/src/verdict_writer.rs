//! Turns the matches of a chunk into verdicts, and counts them.

use bytemuck::Zeroable;
use flooddrop_core::{Action, PacketHeader, Verdict};

use crate::chunk::{Column, Matches, PacketList, convert_to_mask, count_lanes};
use crate::classifier::Classification;
use crate::counters::{Counter, ShardWriter, Totals};
use crate::rank::{
    ACK_PASS_INTERVAL, ALLOW_RANK, DROP_RANK, PARTIAL_DROP_RANK, decode_action, is_resettable_ack,
};
use crate::rate_limit::RateLimiters;
use crate::simd::Kernel;
use crate::snapshot::Snapshot;

pub(crate) struct VerdictWriter {
    counters: ShardWriter,
    pub(crate) packet_weight: u32,
    selection: PacketList,
    /// The ACKs that rules of [`PARTIAL_DROP_RANK`] have decided. It wraps around.
    ack_count: u32,
}

impl VerdictWriter {
    pub(crate) fn new(counters: ShardWriter, packet_weight: u32) -> Self {
        Self {
            counters,
            packet_weight,
            selection: Zeroable::zeroed(),
            ack_count: 0,
        }
    }

    #[inline(always)]
    pub(crate) fn enforce_matches(
        &mut self,
        kernel: impl Kernel,
        snapshot: &Snapshot,
        rate_limiters: &RateLimiters,
        headers: &[PacketHeader],
        classification: Classification<'_>,
        verdicts: &mut [Verdict],
    ) {
        self.count_matches(kernel, snapshot, classification, headers.len());
        let Classification {
            matches, lengths, ..
        } = classification;
        let is_enforced = snapshot.observed_destinations.is_empty();
        let is_drop = |rank| is_enforced & (rank == DROP_RANK);
        for (verdict, &rank) in verdicts.iter_mut().zip(matches.ranks.iter()) {
            *verdict = if is_drop(rank) {
                Verdict::Drop
            } else {
                Verdict::Pass
            };
        }
        let other_slots = &mut Column::<u32>::zeroed()[..count_lanes(headers.len())];
        let (mut drop_count, mut dropped_bytes) = (0, 0);
        for lane in 0..other_slots.len() {
            let drop_mask = convert_to_mask(is_drop(matches.ranks[lane]));
            drop_count += 1 & drop_mask;
            dropped_bytes += lengths[lane] & drop_mask;
            other_slots[lane] = matches.slots[lane] & !drop_mask;
        }
        let weight = self.packet_weight;
        self.selection.select_packets(kernel, other_slots);
        let mut totals = self.decide_selection(snapshot, rate_limiters, headers, matches, verdicts);
        totals.dropped += Counter::from_packets(weight, drop_count, dropped_bytes);
        let byte_count: u32 = lengths[..headers.len()].iter().sum();
        totals.passed = Counter {
            packets: headers.len() as u64 * u64::from(weight) - totals.dropped.packets,
            bytes: u64::from(byte_count) * u64::from(weight) - totals.dropped.bytes,
        };
        self.counters.add_totals(&totals);
    }

    /// Adds the matched packets to the counters of their rules.
    #[inline(always)]
    fn count_matches(
        &mut self,
        kernel: impl Kernel,
        snapshot: &Snapshot,
        classification: Classification<'_>,
        packet_count: usize,
    ) {
        let (weight, selection) = (self.packet_weight, &mut self.selection);
        let Classification {
            matches,
            lengths,
            hot_rules,
        } = classification;
        selection.select_packets(kernel, &matches.generations[..count_lanes(packet_count)]);
        if snapshot.is_large() {
            self.counters
                .prefetch_rules(selection.iter_indices().map(|lane| matches.slots[lane]));
        }
        self.counters
            .add_to_rules(&selection.iter_indices().map(move |lane| {
                (
                    matches.slots[lane],
                    matches.generations[lane],
                    Counter::from_packets(weight, 1, lengths[lane]),
                )
            }));
        for hot in hot_rules {
            let increment = Counter::from_packets(weight, hot.packet_count, hot.byte_count);
            self.counters
                .add_to_rule(hot.slot, hot.rule.generation, increment);
        }
    }

    /// Writes the verdicts of the selected packets, whose match is not simply an enforced drop, and
    /// returns their totals.
    fn decide_selection(
        &mut self,
        snapshot: &Snapshot,
        rate_limiters: &RateLimiters,
        headers: &[PacketHeader],
        matches: &Matches,
        verdicts: &mut [Verdict],
    ) -> Totals {
        let (weight, mut totals, mut cached_ticks) = (self.packet_weight, Totals::default(), None);
        for (lane, later_lane) in self.selection.iter_with_lookahead() {
            rate_limiters.prefetch_limiter(matches.slots[later_lane]);
            let (header, rank) = (&headers[lane], matches.ranks[lane]);
            let is_observed = snapshot.is_observed(rank, header);
            let is_passed = is_observed
                || match decode_action(rank) {
                    Action::Allow | Action::Challenge => true,
                    Action::Drop if rank == PARTIAL_DROP_RANK && is_resettable_ack(header) => {
                        self.ack_count = self.ack_count.wrapping_add(1);
                        self.ack_count.is_multiple_of(ACK_PASS_INTERVAL)
                    }
                    // A limit per source decides only the packets that exceed it.
                    Action::Drop | Action::SourceRateLimit { .. } => false,
                    Action::RateLimit { pps } => rate_limiters.admit_packets(
                        matches.slots[lane],
                        pps,
                        weight,
                        &mut cached_ticks,
                    ),
                };
            verdicts[lane] = if is_passed {
                Verdict::Pass
            } else {
                Verdict::Drop
            };
            let increment = Counter::from_packets(weight, 1, header.length.into());
            totals.add_packets(increment, rank == ALLOW_RANK, is_observed, verdicts[lane]);
        }
        totals
    }
}
