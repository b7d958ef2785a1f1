//! A cache of the few drop rules that decide most packets during a flood.
//!
//! Among drop rules any match decides, so a packet that matches one of these needs no search of the
//! blocklist.

use std::hint::select_unpredictable;

use flooddrop_core::PacketHeader;

use crate::search::BestMatch;
use crate::simd::Kernel;
use crate::snapshot::Snapshot;
use crate::store::DROP_RANK;

const CAPACITY: usize = 4;
/// The number of matches from which the rules are selected.
const SAMPLE_SIZE: usize = 32;
/// The number of packets between two selections.
const REFRESH_INTERVAL: usize = 4096;

#[derive(Default)]
pub(crate) struct HotRules {
    /// If there are fewer than [`CAPACITY`] rules, one repeats.
    rules: Option<[BestMatch; CAPACITY]>,
    /// The version of the snapshot in which `rules` are live.
    version: u64,
    packets_until_refresh: usize,
}

impl HotRules {
    /// Overwrites `matches` with the cached rule that each header matches. Returns false, with
    /// nothing written, if no rule is cached for `snapshot`.
    #[inline(always)]
    pub(crate) fn match_headers(
        &self,
        kernel: impl Kernel,
        snapshot: &Snapshot,
        headers: &[PacketHeader],
        matches: &mut [BestMatch],
    ) -> bool {
        let Some(rules) = self.rules.filter(|_| self.version == snapshot.version) else {
            return false;
        };
        let rules = rules.map(|found| (found, &snapshot.rules.get_rule(found.get_slot()).pattern));
        for (header, output) in headers.iter().zip(matches) {
            let mut best = BestMatch::NONE;
            for &(found, pattern) in &rules {
                best = select_unpredictable(kernel.match_pattern(pattern, header), found, best);
            }
            *output = best;
        }
        true
    }

    /// Selects the rules again, if that is due, from the `matches` of a chunk. None is cached unless
    /// together they decide half of the packets.
    pub(crate) fn record_matches(&mut self, snapshot: &Snapshot, matches: &[BestMatch]) {
        self.packets_until_refresh = self.packets_until_refresh.saturating_sub(matches.len());
        if self.packets_until_refresh > 0 && self.version == snapshot.version {
            return;
        }
        let Some(mut sample) = matches.first_chunk::<SAMPLE_SIZE>().copied() else {
            return;
        };
        sample.sort_unstable();
        let mut most_frequent = [(0, BestMatch::NONE); CAPACITY];
        for equal in sample.chunk_by(BestMatch::eq) {
            if equal[0].get_rank() == DROP_RANK && equal.len() > most_frequent[0].0 {
                most_frequent[0] = (equal.len(), equal[0]);
                most_frequent.sort_unstable();
            }
        }
        let decided_count: usize = most_frequent.iter().map(|(count, _)| count).sum();
        let (_, top) = most_frequent[CAPACITY - 1];
        *self = Self {
            rules: (2 * decided_count >= SAMPLE_SIZE)
                .then(|| most_frequent.map(|(count, found)| if count == 0 { top } else { found })),
            version: snapshot.version,
            packets_until_refresh: REFRESH_INTERVAL,
        };
    }
}
