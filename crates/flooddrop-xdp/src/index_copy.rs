//! Keeps a copy of the filter's index in an arena, and switches searches to each new state atomically.
//!
//! Rows are immutable, segments only grow, and both states share them. Each table has two directories:
//! searches read one while the other is updated. No update waits for a search. Instead, a search
//! compares the header's version afterwards, and starts again if its state may have been overwritten.

use std::collections::BTreeSet;
use std::mem::{self, offset_of};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytemuck::Zeroable;
use flooddrop_core::Family;
use flooddrop_filter::export::{
    ALLOW_RANK, AddressSet, Descriptor, IndexChanges, IndexView, SOURCE_BUCKET_COUNT,
    SOURCES_PER_BUCKET, Slot, Table,
};

use crate::arena::{Arena, ArenaFull, Block, EMPTY_ROW};
use crate::deferred::DeferredRecord;
use crate::deferred::source_sets::SetCopies;
use crate::fast_path::hot_rules::{HotRules, RuleKey};
use crate::fast_path::prefilter::Prefilter;
use crate::layout::{
    AddressBounds, ArenaHeader, EntryRecord, Root, RowRecord, SourceEntry, Span, convert_to_u32,
};
use crate::records::{RowBounds, encode_row, encode_table};

/// Index 0 of a segment, which only the scan of a whole segment reads.
const UNMATCHED_ENTRY: EntryRecord = EntryRecord {
    maxima: [0; _],
    minima: [u8::MAX; _],
    row: EMPTY_ROW,
};

#[derive(Default)]
struct TableCopy {
    /// Each has the table's descriptors, and then the spans of its segments.
    directories: [Block; 2],
    segments: Vec<Block>,
    /// The segments that the unused directory lacks.
    stale_segments: Vec<usize>,
}

impl TableCopy {
    /// Returns the offsets of the descriptors and of the spans in one directory.
    fn locate_directory(&self, table: &Table, side: usize) -> [usize; 2] {
        let start = self.directories[side].offset as usize;
        [
            start,
            start + table.get_bucket_count() * size_of::<Descriptor>(),
        ]
    }

    /// Writes the `changed_segments`, or all of a new table, and updates the directory of `side`.
    /// Each has the index from which its entries are retained. New ones go before those, where no
    /// search reads yet.
    fn write_segments(
        &mut self,
        arena: &mut Arena,
        rows: &[Block],
        table: &Table,
        mut changed_segments: Vec<(usize, Option<usize>)>,
        side: usize,
    ) -> Result<(), ArenaFull> {
        if self.segments.is_empty() {
            let segment_count = table.get_segment_count();
            let byte_count = table.get_bucket_count() * size_of::<Descriptor>()
                + segment_count * size_of::<Span>();
            self.directories = [
                arena.allocate_block(byte_count)?,
                arena.allocate_block(byte_count)?,
            ];
            self.segments = vec![Block::default(); segment_count];
            changed_segments = (0..segment_count).map(|index| (index, None)).collect();
        }
        let mut records = Vec::new();
        for &(index, retained_start) in &changed_segments {
            let (segment, block) = (table.get_segment(index), &mut self.segments[index]);
            let end_index = segment.first_index + segment.entries.len();
            if retained_start.is_none() {
                arena.retire_block(mem::take(block));
                *block = arena.allocate_block(end_index * size_of::<EntryRecord>())?;
                arena
                    .memory
                    .write_values(block.offset as usize, &[UNMATCHED_ENTRY]);
            }
            let new_count = retained_start.unwrap_or(end_index) - segment.first_index;
            records.clear();
            records.extend(segment.entries[..new_count].iter().map(|entry| {
                EntryRecord {
                    maxima: entry.maxima,
                    minima: entry.complemented_minima.map(|byte| !byte),
                    // A removed entry can have a slot that this copy never saw.
                    row: (rows.get(entry.slot as usize))
                        .map_or(EMPTY_ROW, |row| row.offset.max(EMPTY_ROW)),
                }
            }));
            let offset = block.offset as usize + segment.first_index * size_of::<EntryRecord>();
            arena.memory.write_values(offset, &records);
        }
        let changed_segments: Vec<_> = changed_segments.iter().map(|change| change.0).collect();
        let [descriptors_offset, spans_offset] = self.locate_directory(table, side);
        for &index in changed_segments.iter().chain(&self.stale_segments) {
            let segment = table.get_segment(index);
            let span = build_span(
                self.segments[index],
                segment.first_index + segment.entries.len(),
            );
            let offset = descriptors_offset + index * size_of_val(segment.descriptors);
            arena.memory.write_values(offset, segment.descriptors);
            (arena.memory).write_values(spans_offset + index * size_of::<Span>(), &[span]);
        }
        self.stale_segments = changed_segments;
        Ok(())
    }
}

fn build_span(block: Block, length: usize) -> Span {
    Span {
        offset: block.offset,
        length: convert_to_u32(length),
    }
}

#[derive(Default)]
struct AddressSetCopy {
    source: Arc<AddressSet>,
    families: [Block; 2],
}

impl AddressSetCopy {
    fn write_set(
        &mut self,
        arena: &mut Arena,
        set: &Arc<AddressSet>,
    ) -> Result<[Span; 2], ArenaFull> {
        let boundaries = [Family::V4, Family::V6].map(|family| set.get_boundaries(family));
        if !Arc::ptr_eq(&self.source, set) {
            self.source = Arc::clone(set);
            for (block, addresses) in self.families.iter_mut().zip(boundaries) {
                arena.replace_block(block, addresses)?;
            }
        }
        Ok([0, 1].map(|index| build_span(self.families[index], boundaries[index].len())))
    }
}

pub(crate) struct IndexCopy {
    pub(crate) arena: Arena,
    /// Indexed by slot. A block is empty if its slot is vacant or omitted.
    rows: Vec<Block>,
    /// The number of further rows that fit. Allowlist entries and local rules may make it negative.
    free_row_count: isize,
    pub(crate) omitted_slots: BTreeSet<Slot>,
    /// By layout version.
    tables: foldhash::HashMap<u64, TableCopy>,
    observed_destinations: AddressSetCopy,
    tunnel_sources: AddressSetCopy,
    protected_destinations: AddressSetCopy,
    pub(crate) source_sets: SetCopies,
    table_records: Block,
    root: Block,
    limiters: Block,
    source_table: Block,
    pub(crate) prefilter: Prefilter,
    pub(crate) hot_rules: HotRules,
    hot_list: Block,
    /// Earlier lists of the current root, which searches may still read.
    replaced_hot_lists: Vec<Block>,
}

/// Returns how many of `max_row_count` the row in `block` takes. That limit assumes rows without
/// deferred conditions, and past it the arena could overflow.
fn count_rows(block: Block) -> isize {
    let max_plain_bytes = size_of::<RowRecord>() + size_of::<AddressBounds>();
    (block.get_byte_count().div_ceil(max_plain_bytes)).cast_signed()
}

fn read_row(arena: &Arena, block: Block) -> Option<RowBounds> {
    (!block.is_empty()).then(|| RowBounds::read(&arena.memory, block.offset as usize))
}

impl IndexCopy {
    /// Writes all of `view` to an empty `arena`.
    pub(crate) fn create(
        mut arena: Arena,
        prefilter: Prefilter,
        view: &IndexView,
        slot_capacity: Slot,
        max_row_count: usize,
    ) -> Result<Self, ArenaFull> {
        let limiters = arena.allocate_block(slot_capacity as usize * size_of::<u64>())?;
        arena
            .memory
            .write_values(offset_of!(ArenaHeader, limiters), &[limiters.offset]);
        let mut copy = Self {
            arena,
            rows: vec![Block::default(); slot_capacity as usize],
            free_row_count: isize::try_from(max_row_count).unwrap_or(isize::MAX),
            omitted_slots: BTreeSet::new(),
            tables: foldhash::HashMap::default(),
            observed_destinations: AddressSetCopy::default(),
            tunnel_sources: AddressSetCopy::default(),
            protected_destinations: AddressSetCopy::default(),
            source_sets: SetCopies::default(),
            table_records: Block::default(),
            root: Block::default(),
            limiters,
            source_table: Block::default(),
            prefilter,
            hot_rules: HotRules::new([]),
            hot_list: Block::default(),
            replaced_hot_lists: Vec::new(),
        };
        let changes = IndexChanges {
            slots: (0..view.get_slot_count()).collect(),
            ..IndexChanges::default()
        };
        copy.publish_changes(view, &changes)?;
        Ok(copy)
    }

    /// Makes searches see `view`. After an error they keep the previous state, and this copy must be replaced.
    pub(crate) fn publish_changes(
        &mut self,
        view: &IndexView,
        changes: &IndexChanges,
    ) -> Result<(), ArenaFull> {
        let side = (self.increment_version() / 2 + 1) as usize % 2;
        self.arena.reclaim_blocks();
        for block in mem::take(&mut self.replaced_hot_lists) {
            self.arena.retire_block(block);
        }
        (self.prefilter).advance_rebuild(changes.slots.len(), self.rows.len(), |slot| {
            read_row(&self.arena, self.rows[slot])
        });
        self.write_rows(view, &changes.slots)?;
        if let Some(list) = self.hot_rules.take_changed_list() {
            (self.arena).replace_block(&mut self.hot_list, std::slice::from_ref(list))?;
        }
        let observed_destinations = (self.observed_destinations)
            .write_set(&mut self.arena, view.get_observed_destinations())?;
        let tunnel_sources =
            (self.tunnel_sources).write_set(&mut self.arena, view.get_tunnel_sources())?;
        let has_boundary = |spans: [Span; 2]| u16::from(spans.iter().any(|span| span.length > 0));
        let root = Root {
            tables: self.write_tables(view, changes, side)?,
            observed_destinations,
            tunnel_sources,
            protected_destinations: (self.protected_destinations)
                .write_set(&mut self.arena, view.get_protected_destinations())?,
            source_sets: (self.source_sets).write_sets(&mut self.arena, view.get_source_sets())?,
            hot_list: self.hot_list.offset,
            has_observed_destinations: has_boundary(observed_destinations),
            has_tunnel_sources: has_boundary(tunnel_sources),
        };
        self.arena.replace_block(&mut self.root, &[root])?;
        self.arena.memory.write_values(
            offset_of!(ArenaHeader, roots) + side * size_of::<u32>(),
            &[self.root.offset],
        );
        self.increment_version();
        Ok(())
    }

    /// Makes those of `keys` that still exist the hot rules, unless the arena is full. It reads every row.
    pub(crate) fn set_hot_rules(&mut self, keys: &[RuleKey]) {
        let mut hot_rules = HotRules::new(keys.iter().filter_map(|&(slot, generation)| {
            let block = *self.rows.get(slot as usize)?;
            let row = read_row(&self.arena, block)?;
            (row.record.generation == generation).then_some((block.offset, row))
        }));
        for row in self
            .rows
            .iter()
            .filter_map(|block| read_row(&self.arena, *block))
        {
            hot_rules.add_row(&row);
        }
        let mut block = Block::default();
        if let Some(list) = hot_rules.take_changed_list()
            && (self.arena)
                .replace_block(&mut block, std::slice::from_ref(list))
                .is_ok()
        {
            let field_offset = self.root.offset as usize + offset_of!(Root, hot_list);
            self.arena.memory.mapping.get_words(field_offset)[0].store(block.offset, SeqCst);
            self.replaced_hot_lists
                .push(mem::replace(&mut self.hot_list, block));
            self.hot_rules = hot_rules;
        }
    }

    /// Returns the previous version.
    fn increment_version(&self) -> u32 {
        let previous = self
            .arena
            .memory
            .mapping
            .get_words(offset_of!(ArenaHeader, version))[0]
            .fetch_add(1, SeqCst);
        std::sync::atomic::fence(SeqCst);
        previous
    }

    fn write_rows(&mut self, view: &IndexView, slots: &[Slot]) -> Result<(), ArenaFull> {
        for &slot in slots {
            let block = mem::take(self.rows.get_mut(slot as usize).ok_or(ArenaFull)?);
            if !block.is_empty() {
                self.free_row_count += count_rows(block);
                self.prefilter.count_removal();
                self.hot_rules.remove_row(slot);
            }
            self.arena.retire_block(block);
            self.omitted_slots.remove(&slot);
        }
        for row in slots.iter().filter_map(|&slot| view.get_row(slot)) {
            if self.free_row_count <= 0 && row.rank != ALLOW_RANK && !row.id.is_local() {
                self.omitted_slots.insert(row.slot);
                continue;
            }
            if self.source_table.is_empty() && row.is_source_limit() {
                self.create_source_table()?;
            }
            let bounds = encode_row(&row);
            let deferred = (row.deferred.as_ref()).map(|it| DeferredRecord::new(it, view));
            self.arena.replace_block(
                &mut self.rows[row.slot as usize],
                &bounds.get_words(deferred.as_ref()),
            )?;
            self.free_row_count -= count_rows(self.rows[row.slot as usize]);
            self.prefilter.add_row(&bounds);
            self.hot_rules.add_row(&bounds);
            self.arena.memory.write_values(
                self.limiters.offset as usize + row.slot as usize * size_of::<u64>(),
                &[0_u64],
            );
        }
        // The segments refer to the empty row for an omitted slot, so only a new copy can admit it.
        let omitted_count = self.omitted_slots.len().cast_signed();
        if (1..=self.free_row_count).contains(&omitted_count) {
            Err(ArenaFull)
        } else {
            Ok(())
        }
    }

    fn create_source_table(&mut self) -> Result<(), ArenaFull> {
        let buckets = vec![[SourceEntry::zeroed(); SOURCES_PER_BUCKET]; SOURCE_BUCKET_COUNT];
        self.arena.replace_block(&mut self.source_table, &buckets)?;
        let offset = u64::from(self.source_table.offset);
        (self.arena.memory).write_values(offset_of!(ArenaHeader, source_table), &[offset]);
        Ok(())
    }

    fn write_tables(
        &mut self,
        view: &IndexView,
        changes: &IndexChanges,
        side: usize,
    ) -> Result<Span, ArenaFull> {
        let (mut previous_tables, mut records) = (mem::take(&mut self.tables), Vec::new());
        for table in view.iter_tables() {
            let version = table.get_layout_version();
            let mut copy = previous_tables.remove(&version).unwrap_or_default();
            let indices = changes
                .segments
                .iter()
                .filter(|change| change.layout_version == version)
                .map(|change| (change.index, change.retained_start));
            copy.write_segments(&mut self.arena, &self.rows, table, indices.collect(), side)?;
            let [directory, segments] = copy.locate_directory(table, side);
            records.push(encode_table(table, directory, segments));
            self.tables.insert(version, copy);
        }
        for copy in previous_tables.into_values() {
            copy.segments
                .into_iter()
                .chain(copy.directories)
                .for_each(|block| self.arena.retire_block(block));
        }
        records.sort_by_key(|record| record.min_rank);
        self.arena
            .replace_block(&mut self.table_records, &records)?;
        Ok(build_span(self.table_records, records.len()))
    }
}
