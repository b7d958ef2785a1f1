//! Counters in one shard per worker. A shard has a single writer, so counting needs no locked
//! instruction and shares no cache line.

use std::iter::Sum;
use std::ops::AddAssign;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use bytemuck::{Pod, Zeroable};
use flooddrop_core::Verdict;
use parking_lot::RwLock;

use crate::simd::prefetch_line;
use crate::slot_array::{PageCache, SlotArray};
use crate::store::Slot;

/// A number of packets, and the sum of their IP lengths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Counter {
    /// The number of packets.
    pub packets: u64,
    /// The number of bytes.
    pub bytes: u64,
}

impl Counter {
    /// Counts `packet_count` packets of `byte_count` bytes in all, each `weight` times.
    #[inline]
    pub(crate) fn from_packets(weight: u32, packet_count: u32, byte_count: u32) -> Self {
        Self {
            packets: u64::from(weight) * u64::from(packet_count),
            bytes: u64::from(weight) * u64::from(byte_count),
        }
    }
}

impl AddAssign for Counter {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.packets = self.packets.wrapping_add(other.packets);
        self.bytes = self.bytes.wrapping_add(other.bytes);
    }
}

impl Sum for Counter {
    fn sum<I: Iterator<Item = Self>>(counters: I) -> Self {
        let mut sum = Self::default();
        counters.for_each(|counter| sum += counter);
        sum
    }
}

/// All counted traffic since the filter was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Totals {
    /// Every packet that passed, `allowed` and `observed` included.
    pub passed: Counter,
    /// Every packet that was dropped.
    pub dropped: Counter,
    /// Packets that matched the allowlist.
    pub allowed: Counter,
    /// Packets that passed because their rule or destination is in observe mode.
    pub observed: Counter,
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.passed += other.passed;
        self.dropped += other.dropped;
        self.allowed += other.allowed;
        self.observed += other.observed;
    }
}

impl Totals {
    #[inline]
    pub(crate) fn add_packets(
        &mut self,
        increment: Counter,
        is_allowed: bool,
        is_observed: bool,
        verdict: Verdict,
    ) {
        match verdict {
            Verdict::Pass => self.passed += increment,
            Verdict::Drop => self.dropped += increment,
        }
        if is_allowed {
            self.allowed += increment;
        } else if is_observed {
            self.observed += increment;
        }
    }
}

#[derive(Default)]
struct SharedCounter {
    packets: AtomicU64,
    bytes: AtomicU64,
}

impl SharedCounter {
    #[inline]
    fn load(&self) -> Counter {
        Counter {
            packets: self.packets.load(Relaxed),
            bytes: self.bytes.load(Relaxed),
        }
    }

    #[inline]
    fn store(&self, counter: Counter) {
        self.packets.store(counter.packets, Relaxed);
        self.bytes.store(counter.bytes, Relaxed);
    }

    #[inline]
    fn add(&self, mut increment: Counter) {
        increment += self.load();
        self.store(increment);
    }
}

#[derive(Default)]
struct RuleCounter {
    /// The generation of the rule that `counter` belongs to. The shard's writer resets the counter
    /// when the slot holds another rule, so changing rules touches no shard.
    generation: AtomicU32,
    counter: SharedCounter,
}

impl RuleCounter {
    #[inline(always)]
    fn add(&self, generation: u32, increment: Counter) {
        if self.generation.load(Relaxed) != generation {
            std::hint::cold_path();
            self.counter.store(Counter::default());
            self.generation.store(generation, Release);
        }
        self.counter.add(increment);
    }
}

#[derive(Default)]
#[repr(align(64))]
struct Shard {
    passed: SharedCounter,
    dropped: SharedCounter,
    allowed: SharedCounter,
    observed: SharedCounter,
    rules: SlotArray<RuleCounter>,
}

impl Shard {
    fn read_rule(&self, slot: Slot, generation: u32) -> Counter {
        let entry = (self.rules.get(slot)).filter(|it| it.generation.load(Acquire) == generation);
        entry.map(|it| it.counter.load()).unwrap_or_default()
    }
}

/// The exclusive right to write one shard.
pub(crate) struct ShardWriter {
    shard: Arc<Shard>,
    rule_pages: PageCache<RuleCounter>,
}

impl ShardWriter {
    pub(crate) fn add_totals(&mut self, totals: &Totals) {
        self.shard.passed.add(totals.passed);
        self.shard.dropped.add(totals.dropped);
        self.shard.allowed.add(totals.allowed);
        self.shard.observed.add(totals.observed);
    }

    pub(crate) fn read_rule(&self, slot: Slot, generation: u32) -> Counter {
        self.shard.read_rule(slot, generation)
    }

    pub(crate) fn add_to_rule(&mut self, slot: Slot, generation: u32, increment: Counter) {
        self.shard
            .rules
            .get_or_default(slot)
            .add(generation, increment);
    }

    #[inline(always)]
    pub(crate) fn prefetch_rules(&self, slots: impl Iterator<Item = Slot>) {
        for counter in slots.filter_map(self.rule_pages.create_lookup()) {
            let range = std::slice::from_ref(counter).as_ptr_range();
            prefetch_line(range.start);
            prefetch_line(range.end.wrapping_byte_sub(1));
        }
    }

    /// Adds each of `increments` to the rule with its slot and generation.
    #[inline(never)]
    pub(crate) fn add_to_rules(
        &mut self,
        increments: &(impl Iterator<Item = (Slot, u32, Counter)> + Clone),
    ) {
        let mut increments = increments.clone();
        // The inner loop has no call and a local iterator, so its values stay in registers.
        loop {
            let find_counter = self.rule_pages.create_lookup();
            let is_uncached = |&(slot, generation, increment): &_| {
                find_counter(slot)
                    .map(|counter| counter.add(generation, increment))
                    .is_none()
            };
            let Some((slot, generation, increment)) = increments.find(is_uncached) else {
                return;
            };
            self.rule_pages.load_page(&self.shard.rules, slot);
            self.add_to_rule(slot, generation, increment);
        }
    }
}

#[derive(Default)]
pub(crate) struct Counters(RwLock<Vec<Arc<Shard>>>);

impl Counters {
    /// Reuses the shard of a dropped writer, with its counts, if there is one.
    pub(crate) fn create_writer(&self) -> ShardWriter {
        let mut shards = self.0.write();
        let unused_index = shards
            .iter_mut()
            .position(|shard| Arc::get_mut(shard).is_some());
        let index = unused_index.unwrap_or_else(|| {
            shards.push(Arc::default());
            shards.len() - 1
        });
        ShardWriter {
            shard: Arc::clone(&shards[index]),
            rule_pages: PageCache::new(),
        }
    }

    pub(crate) fn sum_totals(&self) -> Totals {
        let mut totals = Totals::default();
        for shard in self.0.read().iter() {
            totals.passed += shard.passed.load();
            totals.dropped += shard.dropped.load();
            totals.allowed += shard.allowed.load();
            totals.observed += shard.observed.load();
        }
        totals
    }

    pub(crate) fn sum_rule_counter(&self, slot: Slot, generation: u32) -> Counter {
        let shards = self.0.read();
        shards.iter().map(|it| it.read_rule(slot, generation)).sum()
    }
}
