//! Turns the matches of a chunk into verdicts, and counts them.

use flooddrop_core::{Action, PacketHeader, Verdict};

use crate::chunk::{Matches, PacketList, count_lanes};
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
            packet_weight,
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
        matches: &Matches,
        verdicts: &mut [Verdict],
    ) {
        let weight = self.packet_weight;
        self.matched_packets.select_packets(
            kernel,
            &matches.slots[..count_lanes(headers.len())],
            Matches::NO_SLOT,
        );
        let mut totals = Totals {
            dropped: if snapshot.is_large() {
                kernel.run_vectorized(
                    #[inline(always)]
                    || self.count_matches::<true>(kernel, snapshot, headers, matches),
                )
            } else {
                kernel.run_vectorized(
                    #[inline(always)]
                    || self.count_matches::<false>(kernel, snapshot, headers, matches),
                )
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
        if (drop_count as usize) < self.matched_packets.as_slice().len()
            || !snapshot.modes.is_all_enforced()
        {
            totals.dropped = Counter::default();
            let mut cached_ticks = None;
            for (index, later_index) in self.matched_packets.iter_with_lookahead() {
                rate_limiters.prefetch_limiter(kernel, matches.slots[later_index]);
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
                let increment = Counter::from_packets(weight, header.length);
                totals.add_packets(increment, rank == ALLOW_RANK, is_observed, verdicts[index]);
            }
        }
        let byte_count: u32 = headers.iter().map(|header| u32::from(header.length)).sum();
        totals.passed = Counter {
            packets: headers.len() as u64 * u64::from(weight) - totals.dropped.packets,
            bytes: u64::from(byte_count) * u64::from(weight) - totals.dropped.bytes,
        };
        self.counters.add_totals(&totals);
    }

    /// Adds the matched packets to the counters of their rules, and returns their sum.
    #[inline(always)]
    fn count_matches<const SHOULD_PREFETCH: bool>(
        &mut self,
        kernel: impl Kernel,
        snapshot: &Snapshot,
        headers: &[PacketHeader],
        matches: &Matches,
    ) -> Counter {
        let (weight, rules) = (self.packet_weight, snapshot.rules.get_rules());
        let increments = self.matched_packets.iter_with_lookahead().map(
            #[inline(always)]
            |(index, later_index)| RuleIncrement {
                slot: matches.slots[index],
                generation: rules.get_rule(matches.slots[index]).generation,
                increment: Counter::from_packets(weight, headers[index].length),
                later_slot: SHOULD_PREFETCH.then(|| matches.slots[later_index]),
            },
        );
        self.counters.add_to_rules(kernel, increments)
    }
}
