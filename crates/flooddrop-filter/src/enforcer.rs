//! Turns the matches of a chunk into verdicts, and counts them.

use flooddrop_core::{Action, PacketHeader, Verdict};

use crate::chunk::{PacketList, count_lanes};
use crate::classifier::Classification;
use crate::counters::{Counter, RuleIncrement, ShardWriter, Totals};
use crate::rate_limit::RateLimiters;
use crate::simd::Kernel;
use crate::snapshot::Snapshot;
use crate::store::{ALLOW_RANK, DROP_RANK, decode_action};

pub(crate) struct Enforcer {
    counters: ShardWriter,
    packet_weight: u32,
    matched_packets: PacketList,
}

impl Enforcer {
    pub(crate) fn new(counters: ShardWriter, packet_weight: u32) -> Self {
        Self {
            counters,
            packet_weight: packet_weight.max(1),
            matched_packets: bytemuck::Zeroable::zeroed(),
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
        let (weight, matches) = (self.packet_weight, classification.matches);
        let lane_count = count_lanes(headers.len());
        self.matched_packets
            .select_packets(kernel, &matches.generations[..lane_count]);
        let mut totals = Totals {
            dropped: if snapshot.is_large() {
                self.count_matches::<true>(classification)
            } else {
                self.count_matches::<false>(classification)
            },
            ..Totals::default()
        };
        let mut drop_count = 0;
        for (verdict, &rank) in verdicts.iter_mut().zip(matches.ranks.iter()) {
            let is_drop = rank == DROP_RANK;
            *verdict = if is_drop {
                Verdict::Drop
            } else {
                Verdict::Pass
            };
            drop_count += u32::from(is_drop);
        }
        // That is final in the usual case, in which every match is an enforced drop.
        if u64::from(drop_count) * u64::from(weight) < totals.dropped.packets
            || !snapshot.modes.is_all_enforced()
        {
            self.matched_packets
                .select_packets(kernel, &matches.slots[..lane_count]);
            totals.dropped = Counter::default();
            let mut cached_ticks = None;
            for (index, later_index) in self.matched_packets.iter_with_lookahead() {
                rate_limiters.prefetch_limiter(matches.slots[later_index]);
                let (header, rank) = (&headers[index], matches.ranks[index]);
                let is_observed = snapshot.is_observed(rank, header);
                let is_passed = is_observed
                    || match decode_action(rank) {
                        Action::Allow => true,
                        Action::Drop => false,
                        Action::RateLimit { pps } => rate_limiters.admit_packets(
                            matches.slots[index],
                            pps,
                            weight,
                            &mut cached_ticks,
                        ),
                    };
                verdicts[index] = if is_passed {
                    Verdict::Pass
                } else {
                    Verdict::Drop
                };
                let increment = Counter::from_packets(weight, 1, header.length.into());
                totals.add_packets(increment, rank == ALLOW_RANK, is_observed, verdicts[index]);
            }
        }
        let byte_count: u32 = classification.lengths[..headers.len()].iter().sum();
        totals.passed = Counter {
            packets: headers.len() as u64 * u64::from(weight) - totals.dropped.packets,
            bytes: u64::from(byte_count) * u64::from(weight) - totals.dropped.bytes,
        };
        self.counters.add_totals(&totals);
    }

    /// Adds the matched packets to the counters of their rules, and returns their sum.
    #[inline(never)]
    fn count_matches<const SHOULD_PREFETCH: bool>(
        &mut self,
        classification: Classification<'_>,
    ) -> Counter {
        let (
            weight,
            Classification {
                matches,
                lengths,
                hot_rules,
            },
        ) = (self.packet_weight, classification);
        let increments = self.matched_packets.iter_with_lookahead().map(
            #[inline(always)]
            move |(index, later_index)| RuleIncrement {
                slot: matches.slots[index],
                generation: matches.generations[index],
                increment: Counter::from_packets(weight, 1, lengths[index]),
                later_slot: SHOULD_PREFETCH.then(|| matches.slots[later_index]),
            },
        );
        let mut sum = self.counters.add_to_rules(increments);
        for hot in hot_rules {
            let increment = Counter::from_packets(weight, hot.packet_count, hot.byte_count);
            self.counters
                .add_to_rule(hot.slot, hot.rule.generation, increment);
            sum += increment;
        }
        sum
    }
}
