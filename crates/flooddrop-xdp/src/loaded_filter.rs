//! The filter program with the maps whose size depends on the rules.

use std::io;
use std::mem::offset_of;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use flooddrop_filter::Counter;
use flooddrop_filter::export::{IndexView, Slot};

use crate::arena::Arena;
use crate::assembler::Program;
use crate::fast_path::prefilter::{PREFILTER_BYTES, Prefilter};
use crate::index_copy::IndexCopy;
use crate::layout::{ArenaHeader, MAX_TABLE_COUNT, RuleCounter};
use crate::shared_memory::PerCpuArray;
use crate::{XdpConfig, program, sys};

/// Up to this many rules, no change waits for a new program.
const MIN_SLOT_CAPACITY: Slot = 1 << 14;
/// Enough for a row and for its entries in two indexes, as while a rebuilt one takes over.
const ARENA_BYTES_PER_SLOT: usize = 256;
/// The verifier refuses an offset that can reach 2^29, and a scan reads past its masked offset.
pub(crate) const MAX_ARENA_BYTES: usize = 1 << 28;

pub(crate) struct LoadedFilter {
    pub(crate) index: IndexCopy,
    pub(crate) program: OwnedFd,
    counters: PerCpuArray<RuleCounter>,
    /// What earlier programs of this process have counted, by slot and generation.
    inherited_counters: foldhash::HashMap<(Slot, u32), Counter>,
}

impl LoadedFilter {
    /// Loads a program that enforces `view`. `fixed_maps` are the maps before `MapIndex::Counters`.
    pub(crate) fn load(
        view: &IndexView,
        fixed_maps: &[BorrowedFd<'_>],
        config: &XdpConfig,
    ) -> io::Result<Self> {
        let slot_capacity = view
            .get_slot_count()
            .next_power_of_two()
            .max(MIN_SLOT_CAPACITY);
        let index = copy_index(view, slot_capacity, config.max_rule_count)?;
        let counters = PerCpuArray::create("flooddrop_count", slot_capacity)?;
        let maps = list_maps(fixed_maps, &counters, &index);
        let program = sys::load_program(
            &program::build_filter_program(index.arena.byte_count, slot_capacity, config),
            config.get_hook(),
            &maps,
        )?;
        Ok(Self {
            index,
            program,
            counters,
            inherited_counters: foldhash::HashMap::default(),
        })
    }

    /// Returns a program like the loaded one.
    pub(crate) fn build_program(&self, config: &XdpConfig) -> Program {
        let slot_capacity = self.counters.get_length();
        program::build_filter_program(self.index.arena.byte_count, slot_capacity, config)
    }

    pub(crate) fn list_maps<'a>(&'a self, fixed_maps: &[BorrowedFd<'a>]) -> Vec<BorrowedFd<'a>> {
        list_maps(fixed_maps, &self.counters, &self.index)
    }

    pub(crate) fn set_lease_end(&self, monotonic_ns: u64) {
        self.index
            .arena
            .memory
            .mapping
            .get_u64(offset_of!(ArenaHeader, lease_end_ns))
            .store(monotonic_ns, Relaxed);
    }

    pub(crate) fn get_long_lived_budget(&self) -> &AtomicU64 {
        let mapping = &self.index.arena.memory.mapping;
        mapping.get_u64(offset_of!(ArenaHeader, long_lived_budget))
    }

    pub(crate) fn get_counter(&self, slot: Slot, generation: u32) -> Counter {
        let values = self.counters.read_values(slot);
        let current = values
            .filter(|value| value.generation == u64::from(generation))
            .map(|value| value.counter);
        current
            .chain(self.inherited_counters.get(&(slot, generation)).copied())
            .sum()
    }

    pub(crate) fn inherit_counters(&mut self, previous: &Self, view: &IndexView) {
        let rows = view.iter_rows();
        let counters = rows.map(|row| {
            (
                (row.slot, row.generation),
                previous.get_counter(row.slot, row.generation),
            )
        });
        self.inherited_counters = counters
            .filter(|(_, counter)| counter.packets > 0)
            .collect();
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.index.arena.byte_count + PREFILTER_BYTES + self.counters.get_memory_bytes()
    }
}

/// Returns the maps in the order of `MapIndex`.
fn list_maps<'a>(
    fixed_maps: &[BorrowedFd<'a>],
    counters: &'a PerCpuArray<RuleCounter>,
    index: &'a IndexCopy,
) -> Vec<BorrowedFd<'a>> {
    let own_maps = [
        &counters.memory,
        &index.arena.memory,
        &index.prefilter.memory,
    ];
    [fixed_maps, &own_maps.map(|memory| memory.map.as_fd())].concat()
}

pub(crate) fn check_table_count(view: &IndexView) -> io::Result<()> {
    match view.iter_tables().count() {
        ..=MAX_TABLE_COUNT => Ok(()),
        count => Err(io::Error::other(format!(
            "the rules need {count} hash tables, and the XDP filter searches at most {MAX_TABLE_COUNT}"
        ))),
    }
}

/// Copies `view` to the smallest arena that leaves a quarter free, also while a set is replaced.
fn copy_index(
    view: &IndexView,
    slot_capacity: Slot,
    max_row_count: usize,
) -> io::Result<IndexCopy> {
    let mut byte_count = (slot_capacity as usize * ARENA_BYTES_PER_SLOT).min(MAX_ARENA_BYTES);
    while byte_count <= MAX_ARENA_BYTES {
        let arena = Arena::create(byte_count)?;
        if let Ok(copy) = IndexCopy::create(
            arena,
            Prefilter::create()?,
            view,
            slot_capacity,
            max_row_count,
        ) && (copy.arena.used_bytes + copy.source_sets.get_max_bytes() <= byte_count / 4 * 3
            || byte_count == MAX_ARENA_BYTES)
        {
            return Ok(copy);
        }
        byte_count *= 2;
    }
    Err(io::Error::other(format!(
        "the rules need more than the {MAX_ARENA_BYTES} bytes that the XDP filter can address"
    )))
}
