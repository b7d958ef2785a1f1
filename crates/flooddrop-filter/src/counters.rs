//! Counters in one shard per worker. A shard has a single writer, so counting needs no locked
//! instruction and shares no cache line.

use std::ops::AddAssign;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use flooddrop_core::{Action, Verdict};
use parking_lot::RwLock;

use crate::RuleMatch;
use crate::simd::Kernel;
use crate::slot_array::SlotArray;
use crate::store::Slot;

/// A number of packets, and the sum of their IP lengths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counter {
    /// The number of packets.
    pub packets: u64,
    /// The number of bytes.
    pub bytes: u64,
}

impl Counter {
    /// Counts `packet_count` packets of `length` bytes each.
    #[inline]
    pub(crate) fn from_packets(packet_count: u32, length: u16) -> Self {
        Self {
            packets: packet_count.into(),
            bytes: u64::from(packet_count) * u64::from(length),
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

/// All counted traffic since the filter was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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

impl Totals {
    #[inline]
    pub(crate) fn add_packets(
        &mut self,
        increment: Counter,
        rule: Option<RuleMatch>,
        verdict: Verdict,
    ) {
        match verdict {
            Verdict::Pass => self.passed += increment,
            Verdict::Drop => self.dropped += increment,
        }
        match rule {
            Some(rule) if rule.action == Action::Allow => self.allowed += increment,
            Some(rule) if rule.is_observed => self.observed += increment,
            _ => {}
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

#[derive(Default)]
#[repr(align(64))]
struct Shard {
    passed: SharedCounter,
    dropped: SharedCounter,
    allowed: SharedCounter,
    observed: SharedCounter,
    rules: SlotArray<RuleCounter>,
}

/// The exclusive right to write one shard.
pub(crate) struct ShardWriter(Arc<Shard>);

impl ShardWriter {
    pub(crate) fn add_totals(&mut self, totals: &Totals) {
        self.0.passed.add(totals.passed);
        self.0.dropped.add(totals.dropped);
        self.0.allowed.add(totals.allowed);
        self.0.observed.add(totals.observed);
    }

    #[inline(always)]
    pub(crate) fn prefetch_rule_counter(&self, kernel: impl Kernel, slot: Slot) {
        if let Some(entry) = self.0.rules.get(slot) {
            kernel.prefetch_line(entry);
        }
    }

    /// Adds each increment to the rule with its slot and generation, and returns their sum.
    #[inline(always)]
    pub(crate) fn add_to_rules(
        &mut self,
        increments: impl IntoIterator<Item = (Slot, u32, Counter)>,
    ) -> Counter {
        let (rules, mut sum) = (&self.0.rules, Counter::default());
        for (slot, generation, increment) in increments {
            let entry = rules.get_or_default(slot);
            if entry.generation.load(Relaxed) != generation {
                entry.counter.store(Counter::default());
                entry.generation.store(generation, Release);
            }
            entry.counter.add(increment);
            sum += increment;
        }
        sum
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
        ShardWriter(Arc::clone(&shards[index]))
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
        let mut sum = Counter::default();
        for entry in self
            .0
            .read()
            .iter()
            .filter_map(|shard| shard.rules.get(slot))
        {
            if entry.generation.load(Acquire) == generation {
                sum += entry.counter.load();
            }
        }
        sum
    }
}
