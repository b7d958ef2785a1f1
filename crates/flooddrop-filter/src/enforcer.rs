//! Turns the matches of a chunk into verdicts, and counts them.

use flooddrop_core::{Action, PacketHeader, Verdict};

use crate::counters::{Counter, ShardWriter, Totals};
use crate::rate_limit::RateLimiters;
use crate::search::{BestMatch, CHUNK_LENGTH, select_packets};
use crate::simd::Kernel;
use crate::snapshot::Snapshot;
use crate::store::DROP_RANK;

pub(crate) struct Enforcer {
    counters: ShardWriter,
    packet_weight: u32,
}

impl Enforcer {
    pub(crate) fn new(counters: ShardWriter, packet_weight: u32) -> Self {
        Self {
            counters,
            packet_weight,
        }
    }

    #[inline(always)]
    pub(crate) fn enforce_matches(
        &mut self,
        kernel: impl Kernel,
        snapshot: &Snapshot,
        rate_limiters: &RateLimiters,
        headers: &[PacketHeader],
        matches: &[BestMatch],
        verdicts: &mut [Verdict],
    ) {
        let (weight, matches) = (self.packet_weight, &matches[..headers.len()]);
        let mut buffer = [0; CHUNK_LENGTH];
        let indices = select_packets(matches, |best| best != BestMatch::NONE, &mut buffer);
        let mut totals = Totals {
            dropped: self.count_matches(kernel, snapshot, headers, matches, indices),
            ..Totals::default()
        };
        let mut drop_count = 0;
        for (verdict, best) in verdicts.iter_mut().zip(matches) {
            let is_drop = best.get_rank() == DROP_RANK;
            *verdict = if is_drop {
                Verdict::Drop
            } else {
                Verdict::Pass
            };
            drop_count += usize::from(is_drop);
        }
        // That is final in the usual case, in which every match is an enforced drop.
        if drop_count < indices.len() || !snapshot.modes.is_all_enforced() {
            totals.dropped = Counter::default();
            let mut cached_ticks = None;
            for index in indices.iter().map(|&index| usize::from(index)) {
                let (header, slot) = (&headers[index], matches[index].get_slot());
                let rule = snapshot.describe_match(slot, header);
                verdicts[index] = match rule.action {
                    Action::RateLimit { pps }
                        if !rule.is_observed
                            && !rate_limiters.admit_packets(
                                slot,
                                pps,
                                weight,
                                &mut cached_ticks,
                            ) =>
                    {
                        Verdict::Drop
                    }
                    _ => rule.get_verdict(),
                };
                totals.add_packets(
                    Counter::from_packets(weight, header.length),
                    Some(rule),
                    verdicts[index],
                );
            }
        }
        let byte_count: u32 = headers.iter().map(|header| u32::from(header.length)).sum();
        totals.passed = Counter {
            packets: headers.len() as u64 * u64::from(weight) - totals.dropped.packets,
            bytes: u64::from(byte_count) * u64::from(weight) - totals.dropped.bytes,
        };
        self.counters.add_totals(&totals);
    }

    /// Adds the packets at `indices` to the counters of their rules, and returns their sum.
    #[inline(always)]
    fn count_matches(
        &mut self,
        kernel: impl Kernel,
        snapshot: &Snapshot,
        headers: &[PacketHeader],
        matches: &[BestMatch],
        indices: &[u8],
    ) -> Counter {
        let (weight, rules) = (self.packet_weight, snapshot.rules.get_rules());
        let packets = indices
            .iter()
            .map(|&index| usize::from(index))
            .map(|index| (matches[index].get_slot(), &headers[index]));
        if snapshot.allowlist.is_large() || snapshot.blocklist.is_large() {
            for (slot, _) in packets.clone() {
                self.counters.prefetch_rule_counter(kernel, slot);
            }
        }
        self.counters.add_to_rules(packets.map(|(slot, header)| {
            (
                slot,
                rules.get_rule(slot).generation,
                Counter::from_packets(weight, header.length),
            )
        }))
    }
}
