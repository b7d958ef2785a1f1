//! A cache of the few drop rules that decide most packets during a flood.
//!
//! Among drop rules any match decides, so a packet that matches one of these needs no search of the
//! blocklist.

use crate::chunk::{CHUNK_LENGTH, Matches, PacketList, count_lanes};
use crate::pattern::{PackedPattern, WordCondition};
use crate::search::Search;
use crate::simd::Kernel;
use crate::store::{DROP_RANK, Rules, Slot, VACANT_RANK};

const CAPACITY: usize = 12;
/// The number of matches from which the rules are selected.
const SAMPLE_SIZE: usize = 64;
/// A rule with fewer matches in the sample costs more to test than it saves.
const MIN_MATCH_COUNT: usize = 3;
/// The number of packets between two selections.
const REFRESH_INTERVAL: usize = 8192;

struct HotRule {
    slot: Slot,
    pattern: PackedPattern,
    conditions: Vec<WordCondition>,
}

#[derive(Default)]
pub(crate) struct HotRules {
    rules: Vec<HotRule>,
    /// The drop rule of each sampled packet, or [`Matches::NO_SLOT`].
    sample: Vec<Slot>,
    packets_until_refresh: usize,
}

impl HotRules {
    /// Writes the cached rule that each header of `search` matches to `matches`, and the other
    /// packets to `remaining_packets`. Returns false, with nothing written, if no rule is cached.
    #[inline(always)]
    pub(crate) fn match_headers(
        &mut self,
        search: &mut Search<'_, impl Kernel>,
        matches: &mut Matches,
        remaining_packets: &mut PacketList,
    ) -> bool {
        self.rules.retain(|cached| {
            let rule = search.rules.find_rule(cached.slot);
            rule.is_some_and(|rule| rule.rank == DROP_RANK && rule.pattern == cached.pattern)
        });
        if self.rules.is_empty() {
            return false;
        }
        let (kernel, headers) = (search.kernel, search.headers);
        let slots = &mut [Matches::NO_SLOT; CHUNK_LENGTH][..count_lanes(headers.len())];
        for rule in &self.rules {
            slots[..headers.len()].fill(rule.slot);
            for &condition in &rule.conditions {
                search.header_prefetcher.prefetch_group(kernel);
                search.header_prefetcher.prefetch_group(kernel);
                let words =
                    search
                        .buffers
                        .header_columns
                        .get_words(kernel, headers, condition.word_index);
                for (slot, &word) in slots.iter_mut().zip(words.iter()) {
                    *slot &= u32::from(condition.contains(word)).wrapping_neg();
                }
            }
            for (best_slot, &slot) in matches.slots.iter_mut().zip(&*slots) {
                *best_slot = slot.max(*best_slot);
            }
        }
        let remaining_flags = slots;
        for (lane, flag) in remaining_flags.iter_mut().enumerate() {
            let rank = if matches.slots[lane] == Matches::NO_SLOT {
                VACANT_RANK
            } else {
                DROP_RANK
            };
            matches.ranks[lane] &= rank;
            *flag = u32::from(matches.ranks[lane] == VACANT_RANK);
        }
        remaining_packets.select_packets(kernel, remaining_flags, 0);
        true
    }

    /// Samples the `matches` of `packet_count` packets, and selects the rules again if that is due.
    pub(crate) fn record_matches(
        &mut self,
        rules: Rules<'_>,
        matches: &Matches,
        packet_count: usize,
    ) {
        self.packets_until_refresh = self.packets_until_refresh.saturating_sub(packet_count);
        if self.packets_until_refresh > 0 {
            return;
        }
        let lanes = 0..packet_count.min(SAMPLE_SIZE - self.sample.len());
        self.sample.extend(
            lanes.map(|lane| matches.slots[lane] * u32::from(matches.ranks[lane] == DROP_RANK)),
        );
        if self.sample.len() == SAMPLE_SIZE {
            self.select_rules(rules);
            self.sample.clear();
            self.packets_until_refresh = REFRESH_INTERVAL;
        }
    }

    /// Caches no rule unless together they decide half of the sample.
    fn select_rules(&mut self, rules: Rules<'_>) {
        self.sample.sort_unstable();
        let groups = self.sample.chunk_by(Slot::eq);
        let groups =
            groups.filter(|group| group[0] != Matches::NO_SLOT && group.len() >= MIN_MATCH_COUNT);
        let mut decided_count = 0;
        let selected = groups.filter_map(|group| {
            let pattern = rules.find_rule(group[0])?.pattern.clone();
            let conditions = pattern.compute_conditions()?;
            decided_count += group.len();
            Some(HotRule {
                slot: group[0],
                pattern,
                conditions,
            })
        });
        self.rules.clear();
        self.rules.extend(selected.take(CAPACITY));
        if 2 * decided_count < SAMPLE_SIZE {
            self.rules.clear();
        }
    }
}
