//! Rate limits that all workers of a filter share, by the generic cell rate algorithm.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use flooddrop_core::PacketHeader;

use crate::simd::prefetch_line;
use crate::slot_array::SlotArray;
use crate::source_limit::SourceTable;
use crate::store::Slot;

/// At 16 ticks per nanosecond, 64 bits last 36 years, and a limit of 100 Mpps is within 0.7%.
pub const TICKS_PER_NANOSECOND: u64 = 16;
/// A packet advances its limiter by this, divided by the limit.
pub const TICKS_PER_SECOND: u64 = TICKS_PER_NANOSECOND * 1_000_000_000;
/// An idle limit admits the packets of 100 ms at once.
pub const BURST_TICKS: u64 = TICKS_PER_SECOND / 10;

pub(crate) struct RateLimiters {
    epoch: Instant,
    /// The time, in ticks, at which each rule's admitted packets would have passed at its rate.
    next_admissions: SlotArray<AtomicU64>,
    /// Allocated by the first packet that meets a limit per source.
    sources: OnceLock<SourceTable>,
}

impl Default for RateLimiters {
    fn default() -> Self {
        Self {
            epoch: Instant::now(),
            next_admissions: SlotArray::default(),
            sources: OnceLock::new(),
        }
    }
}

impl RateLimiters {
    fn read_ticks(&self) -> u64 {
        let elapsed = self.epoch.elapsed();
        elapsed.as_secs() * TICKS_PER_SECOND
            + u64::from(elapsed.subsec_nanos()) * TICKS_PER_NANOSECOND
    }

    /// Also allocates the limiter, so that no worker has to.
    pub(crate) fn reset_limiter(&self, slot: Slot) {
        self.next_admissions.get_or_default(slot).store(0, Relaxed);
    }

    #[inline(always)]
    pub(crate) fn prefetch_limiter(&self, slot: Slot) {
        if let Some(limiter) = self.next_admissions.get(slot) {
            prefetch_line(limiter);
        }
    }

    /// Like [`Self::admit_packets`], for the source of `header`. `limit` has the rule's generation
    /// and its packets per second.
    pub(crate) fn admit_source(
        &self,
        limit: (u32, u64),
        header: &PacketHeader,
        packet_count: u32,
        cached_ticks: &mut Option<u64>,
    ) -> bool {
        let sources = self.sources.get_or_init(SourceTable::default);
        let now_ticks = *cached_ticks.get_or_insert_with(|| self.read_ticks());
        sources.admit_packets(limit, header, packet_count, now_ticks)
    }

    /// Returns whether `packet_count` more packets fit the limit of `pps` of the rule in `slot`.
    /// A refusal writes nothing, so a flood causes no contention. `cached_ticks` saves reading the
    /// clock for each packet of a batch.
    #[inline]
    pub(crate) fn admit_packets(
        &self,
        slot: Slot,
        pps: u64,
        packet_count: u32,
        cached_ticks: &mut Option<u64>,
    ) -> bool {
        let Some(cost) = TICKS_PER_SECOND
            .saturating_mul(packet_count.into())
            .checked_div(pps)
        else {
            return false;
        };
        let now_ticks = cached_ticks.get_or_insert_with(|| self.read_ticks());
        let advance = |next_admission: u64| {
            // Only a worker that read the clock later can have admitted this far ahead.
            if next_admission.saturating_sub(cost) >= *now_ticks + BURST_TICKS {
                *now_ticks = self.read_ticks();
            }
            (next_admission < *now_ticks + BURST_TICKS)
                .then(|| next_admission.max(*now_ticks).saturating_add(cost))
        };
        self.next_admissions
            .get_or_default(slot)
            .fetch_update(Relaxed, Relaxed, advance)
            .is_ok()
    }
}
