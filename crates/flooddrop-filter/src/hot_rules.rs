//! A cache of the few drop rules that decide most packets during a flood.
//!
//! Among drop rules any match decides, so a packet that matches one of these needs no search of the
//! blocklist.

use bytemuck::Zeroable;

use crate::chunk::{Column, Matches, PacketList, convert_to_mask, count_lanes};
use crate::pattern::{WordCondition, compute_conditions};
use crate::rank::{DROP_RANK, VACANT_RANK};
use crate::search::Search;
use crate::simd::Kernel;
use crate::store::{CompiledRule, Rules, Slot};

const CAPACITY: usize = 12;
/// The number of matches from which the hot rules are selected.
const SAMPLE_SIZE: usize = 64;
/// A rule with fewer matches in the sample costs more to test than it saves.
const MIN_MATCH_COUNT: usize = 3;
/// The number of packets between two selections.
const REFRESH_INTERVAL: usize = 8192;

pub(crate) struct HotRule {
    pub(crate) slot: Slot,
    pub(crate) rule: CompiledRule,
    conditions: Vec<WordCondition>,
    /// The packets of the last chunk that the rule decided.
    pub(crate) packet_count: u32,
    pub(crate) byte_count: u32,
}

#[derive(Default)]
pub(crate) struct HotRules {
    rules: Vec<HotRule>,
    /// The drop rule of each sampled packet, or [`Matches::NO_SLOT`].
    sample: Vec<Slot>,
    packets_until_refresh: usize,
}

impl HotRules {
    #[inline]
    pub(crate) fn get_rules(&self) -> &[HotRule] {
        &self.rules
    }

    /// Selects new rules if the sample is complete, and discards those that differ from `rules`.
    pub(crate) fn update_rules(&mut self, rules: Rules<'_>) {
        if self.sample.len() == SAMPLE_SIZE {
            self.select_rules(rules);
            self.sample.clear();
            self.packets_until_refresh = REFRESH_INTERVAL;
        }
        self.rules
            .retain(|cached| rules.has_rule(cached.slot, &cached.rule));
    }

    /// Gives each packet of `search` that has no match the first cached rule that matches it. Writes
    /// the packets that still have none to `remaining_packets`.
    #[inline(always)]
    #[expect(
        clippy::needless_range_loop,
        reason = "with `enumerate`, a bounds check leaves the last lanes to scalar code"
    )]
    pub(crate) fn match_headers<'a, 'p: 'a>(
        &mut self,
        search: &mut Search<'a, 'p, impl Kernel>,
        lengths: &Column<u32>,
        matches: &mut Matches,
        remaining_packets: &mut PacketList,
    ) {
        let lane_count = count_lanes(search.headers.len());
        // On the stack, a plain array is not aligned, and some of its vectors can span two pages.
        let mismatches = &mut Column::<u32>::zeroed()[..lane_count];
        for rule in &mut self.rules {
            for lane in 0..lane_count {
                mismatches[lane] = matches.slots[lane] | matches.ranks[lane] ^ VACANT_RANK;
            }
            for &condition in &rule.conditions {
                search.header_prefetcher.prefetch_group();
                condition.mark_mismatches(
                    &search.get_header_words(condition.word_index)[..],
                    mismatches,
                );
            }
            let (slot, mut packet_count, mut byte_count) = (rule.slot, 0, 0);
            for lane in 0..lane_count {
                let mask = convert_to_mask(mismatches[lane] == 0);
                matches.slots[lane] |= slot & mask;
                packet_count += 1 & mask;
                byte_count += lengths[lane] & mask;
            }
            (rule.packet_count, rule.byte_count) = (packet_count, byte_count);
        }
        for lane in 0..lane_count {
            matches.ranks[lane] &=
                DROP_RANK | convert_to_mask(matches.slots[lane] == Matches::NO_SLOT);
            mismatches[lane] = convert_to_mask(matches.ranks[lane] == VACANT_RANK);
        }
        remaining_packets.select_packets(search.kernel, mismatches);
    }

    /// Adds the `matches` of `packet_count` packets to the sample, if a selection is due.
    pub(crate) fn sample_matches(&mut self, matches: &Matches, packet_count: usize) {
        self.packets_until_refresh = self.packets_until_refresh.saturating_sub(packet_count);
        if self.packets_until_refresh > 0 {
            return;
        }
        let lanes = 0..packet_count.min(SAMPLE_SIZE - self.sample.len());
        self.sample.extend(
            lanes.map(|lane| matches.slots[lane] * u32::from(matches.ranks[lane] == DROP_RANK)),
        );
    }

    fn select_rules(&mut self, rules: Rules<'_>) {
        self.rules = select_hot_rules(&mut self.sample, rules, |slot, rule| {
            Some(HotRule {
                slot,
                rule: rule.clone(),
                conditions: compute_conditions(&rule.pattern)?,
                packet_count: 0,
                byte_count: 0,
            })
        });
    }
}

/// Returns the results of `convert` for the drop rules that are frequent in `sample`. Returns none
/// unless together they decide half of the sample.
fn select_hot_rules<T>(
    sample: &mut [Slot],
    rules: Rules<'_>,
    convert: impl Fn(Slot, &CompiledRule) -> Option<T>,
) -> Vec<T> {
    sample.sort_unstable();
    let groups = sample
        .chunk_by(Slot::eq)
        .filter(|group| group.len() >= MIN_MATCH_COUNT);
    let mut decided_count = 0;
    let selected = groups.filter_map(|group| {
        let rule = rules
            .find_rule(group[0])
            .filter(|rule| rule.rank == DROP_RANK)?;
        convert(group[0], &rule).inspect(|_| decided_count += group.len())
    });
    let selected = selected.take(CAPACITY).collect();
    if 2 * decided_count < sample.len() {
        Vec::new()
    } else {
        selected
    }
}
