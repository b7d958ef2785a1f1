//! The storage of one hash table: a flat directory in each snapshot, and entries in shared segments.
//!
//! A change writes the new version of one bucket to its segment's free space, or only shortens a
//! descriptor. A segment without free space is replaced by a compacted copy.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::digest::Entry;
use super::segment::{Record, Segment, SortKey};
use crate::cow_vec::{CowVec, generate_version};
use crate::simd::prefetch_line;
use crate::store::Slot;

/// A new table's mean number of entries per segment is between this and twice this.
const MIN_SEGMENT_LENGTH: usize = 24;
/// A longer segment is replaced by each change. It therefore stays sorted, which a bucket whose
/// descriptor overflows relies on.
const MAX_EDITED_SEGMENT_LENGTH: usize = 16 * MIN_SEGMENT_LENGTH;
const _: () = assert!(2 * MAX_EDITED_SEGMENT_LENGTH < Descriptor::MAX_START as usize);
const _: () = assert!(MAX_EDITED_SEGMENT_LENGTH + 1 < Descriptor::OVERFLOW_LENGTH as usize);

/// Returns the free space of a compacted segment. More of it makes copies rarer, but old versions
/// of buckets then take more of the workers' caches.
const fn count_spare_entries(entry_count: usize) -> usize {
    if entry_count > MAX_EDITED_SEGMENT_LENGTH {
        0
    } else {
        entry_count / 4 + 3
    }
}

/// A bucket in the directory. From the high bits: the union of the 12-bit tags of its hashes, its
/// length (9 bits), and its start in its segment (11 bits).
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(transparent)]
pub struct Descriptor(u32);

impl Descriptor {
    /// The position of the tags, in a descriptor and in a hash.
    pub const TAG_SHIFT: u32 = 20;
    /// The position of the length.
    pub const LENGTH_SHIFT: u32 = 11;
    /// The mask of the start.
    pub const MAX_START: u32 = (1 << Self::LENGTH_SHIFT) - 1;
    /// The length that stands for a start or a length that does not fit its bits.
    pub const OVERFLOW_LENGTH: u32 = (1 << 9) - 1;

    fn new(start: usize, records: &[Record]) -> Self {
        let tags = (records.iter()).fold(0, |tags, (_, key)| tags | key.hash >> Self::TAG_SHIFT);
        let start = start * usize::from(!records.is_empty());
        let (start, length) = match (u32::try_from(start), u32::try_from(records.len())) {
            (Ok(start @ ..=Self::MAX_START), Ok(length @ ..Self::OVERFLOW_LENGTH)) => {
                (start, length)
            }
            _ => (0, Self::OVERFLOW_LENGTH),
        };
        Self(tags << Self::TAG_SHIFT | length << Self::LENGTH_SHIFT | start)
    }

    #[inline(always)]
    pub(crate) fn may_contain(self, hash: u32) -> bool {
        ((hash & !self.0) >> Self::TAG_SHIFT == 0) & (self.0 != 0)
    }

    #[inline(always)]
    pub(crate) fn get_start(self) -> u32 {
        self.0 & Self::MAX_START
    }

    #[inline(always)]
    pub(crate) fn get_length(self) -> u32 {
        self.0 >> Self::LENGTH_SHIFT & Self::OVERFLOW_LENGTH
    }
}

/// Some consecutive buckets of a table.
pub struct SegmentView<'a> {
    /// The buckets. Each is sorted by rank.
    pub descriptors: &'a [Descriptor],
    /// The index of the first of `entries`, as descriptors count. It is 1 if a descriptor overflows.
    pub first_index: usize,
    /// Unless a descriptor overflows, these include removed entries, which no descriptor covers.
    pub entries: &'a [Entry],
}

/// A segment that differs between two states of a table.
#[derive(Clone, Copy)]
pub struct SegmentChange {
    /// The table's layout version.
    pub layout_version: u64,
    /// The segment's index.
    pub index: usize,
    /// If the segment has only grown, the index from which its entries and their rows are as before.
    pub retained_start: Option<usize>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Statistics {
    pub(super) entry_count: usize,
    /// The number of distinct hashes.
    hash_count: usize,
    /// The sum of the cubes of the bucket lengths.
    cube_sum: u128,
}

impl Statistics {
    /// Returns the root mean square, over the entries, of the length of their bucket.
    pub(super) fn compute_typical_length(&self) -> f32 {
        (self.cube_sum as f32 / self.entry_count.max(1) as f32).sqrt()
    }

    /// A small directory is sparse, to reject more packets. A large one is dense, to stay cached.
    fn select_bucket_count(&self) -> usize {
        let sparse_count = 8 * self.hash_count;
        let large_count = sparse_count.min(1 << 15).max(2 * self.hash_count);
        sparse_count
            .clamp(64, 2048)
            .max(large_count.min(self.entry_count))
            .next_power_of_two()
    }
}

#[derive(Clone)]
pub(crate) struct Buckets {
    /// Indexed by the low bits of a hash. The length is a power of two.
    directory: Vec<Descriptor>,
    segments: CowVec<Segment>,
    /// The base-2 logarithm of the number of buckets per segment.
    pub(crate) segment_shift: u32,
    pub(super) statistics: Statistics,
    /// Equal in the clones of one result of [`Self::new`].
    pub(super) layout_version: u64,
}

impl Buckets {
    pub(super) fn new(mut records: Vec<Record>) -> Self {
        let mut hashes: Vec<_> = records.iter().map(|(_, key)| key.hash).collect();
        hashes.sort_unstable();
        let mut statistics = Statistics {
            entry_count: records.len(),
            hash_count: hashes.chunk_by(u32::eq).count(),
            cube_sum: 0,
        };
        drop(hashes);
        let bucket_count = statistics.select_bucket_count();
        let get_bucket = |(_, key): &Record| key.hash as usize & (bucket_count - 1);
        records.sort_unstable_by_key(|record| {
            (get_bucket(record) as u64) << 32 | u64::from(record.1.rank)
        });
        statistics.cube_sum = records
            .chunk_by(|left, right| get_bucket(left) == get_bucket(right))
            .map(|bucket| (bucket.len() as u128).pow(3))
            .sum();
        let segment_bits = (records.len() / MIN_SEGMENT_LENGTH)
            .clamp(1, bucket_count)
            .ilog2();
        let segment_shift = bucket_count.ilog2() - segment_bits;
        let (mut directory, mut remaining) = (vec![Descriptor::default(); bucket_count], &*records);
        let runs = directory.chunks_mut(1 << segment_shift).enumerate();
        let segments = runs.map(|(index, descriptors)| {
            let is_included = |record: &&Record| get_bucket(record) >> segment_shift == index;
            let own_records;
            (own_records, remaining) =
                remaining.split_at(remaining.iter().take_while(is_included).count());
            build_segment(own_records, 0, descriptors)
        });
        Self {
            segments: segments.collect(),
            directory,
            segment_shift,
            statistics,
            layout_version: generate_version(),
        }
    }

    #[inline]
    pub(crate) fn get_directory(&self) -> &[Descriptor] {
        &self.directory
    }

    #[inline]
    pub(crate) fn get_segments(&self) -> &[Segment] {
        self.segments.as_slice()
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.statistics.entry_count == 0
    }

    #[inline]
    fn get_bucket_index(&self, hash: u32) -> usize {
        hash as usize & (self.directory.len() - 1)
    }

    #[inline]
    pub(crate) fn get_segment(&self, hash: u32) -> &Segment {
        &self.get_segments()[self.get_bucket_index(hash) >> self.segment_shift]
    }

    /// Appends the live records of the segment at `index`, sorted by bucket and rank. Those of the
    /// bucket `replaced.0` are replaced by `replaced.1`.
    fn collect_records(
        &self,
        index: usize,
        replaced: Option<(usize, &[Record])>,
        records: &mut Vec<Record>,
    ) {
        let segment = &self.get_segments()[index];
        segment.prefetch_all();
        records.reserve(segment.get_indices().len() + 1);
        for bucket_index in locate_descriptors(index, self.segment_shift) {
            match replaced {
                Some((index, bucket)) if index == bucket_index => records.extend_from_slice(bucket),
                _ if self.directory[bucket_index].0 == 0 => {}
                _ => records.extend(segment.iter_records(self.locate_entries(bucket_index))),
            }
        }
    }

    pub(super) fn describe_segment(&self, index: usize) -> SegmentView<'_> {
        let segment = &self.get_segments()[index];
        SegmentView {
            descriptors: &self.directory[locate_descriptors(index, self.segment_shift)],
            first_index: segment.get_indices().start,
            entries: segment.get_entries(segment.get_indices()),
        }
    }

    /// Returns the indices, in its segment, of the entries in the bucket of `hash`.
    #[inline(always)]
    pub(crate) fn locate_bucket(&self, hash: u32) -> Range<usize> {
        self.locate_entries(self.get_bucket_index(hash))
    }

    #[inline(always)]
    fn locate_entries(&self, bucket_index: usize) -> Range<usize> {
        let descriptor = self.directory[bucket_index];
        if let length @ 1..Descriptor::OVERFLOW_LENGTH = descriptor.get_length() {
            return descriptor.get_start() as usize..(descriptor.get_start() + length) as usize;
        }
        self.search_segment(bucket_index)
    }

    /// The form of [`Self::locate_entries`] for a bucket whose descriptor has no start.
    #[inline(never)]
    fn search_segment(&self, bucket_index: usize) -> Range<usize> {
        let segment = &self.get_segments()[bucket_index >> self.segment_shift];
        let indices = segment.get_indices();
        if self.directory[bucket_index].0 == 0 {
            return indices.start..indices.start;
        }
        let keys = segment.get_reversed_keys(indices.clone());
        let find_start = |index| {
            indices.end - keys.partition_point(|key| self.get_bucket_index(key.hash) >= index)
        };
        find_start(bucket_index)..find_start(bucket_index + 1)
    }

    /// Returns the number of entries that a packet with `hash` has to scan.
    pub(super) fn count_entries(&self, hash: u32) -> usize {
        if self.directory[self.get_bucket_index(hash)].may_contain(hash) {
            self.locate_bucket(hash).len()
        } else {
            0
        }
    }

    /// Returns the number of entries that an edit of `hash` copies, if its segment is far longer
    /// than distinct keys make it, and otherwise zero.
    pub(super) fn count_excess_entries(&self, hash: u32) -> usize {
        (self.get_segment(hash).get_indices().len()).saturating_sub(MAX_EDITED_SEGMENT_LENGTH)
    }

    /// Returns whether the directory has a quarter or less of the length that a new one would have.
    pub(super) fn is_overloaded(&self) -> bool {
        self.statistics.select_bucket_count() >= 4 * self.directory.len()
            || self.statistics.entry_count > 6 * MIN_SEGMENT_LENGTH * self.get_segments().len()
                && self.segment_shift > 0
    }

    pub(super) fn resize_directory(&mut self) {
        let mut records = Vec::new();
        for index in 0..self.get_segments().len() {
            self.collect_records(index, None, &mut records);
        }
        *self = Self::new(records);
    }

    /// Prefetches what [`Self::prefetch_bucket`] reads.
    pub(super) fn prefetch_descriptor(&self, hash: u32) {
        prefetch_line(&raw const self.directory[self.get_bucket_index(hash)]);
        prefetch_line(self.get_segment(hash));
    }

    /// Prefetches what an edit of the bucket of `hash` accesses.
    pub(super) fn prefetch_bucket(&self, hash: u32) {
        (self.get_segment(hash)).prefetch_edit(self.locate_bucket(hash));
    }

    /// Replaces `records` with those in the bucket of `hash`, and returns the index of the first.
    fn read_bucket(&self, hash: u32, records: &mut Vec<Record>) -> usize {
        let indices = self.locate_bucket(hash);
        records.clear();
        records.extend(self.get_segment(hash).iter_records(indices.clone()));
        indices.start
    }

    /// `bucket` is working memory.
    pub(super) fn insert_entry(&mut self, record: Record, bucket: &mut Vec<Record>) {
        let SortKey { hash, rank } = record.1;
        self.read_bucket(hash, bucket);
        self.statistics.hash_count += usize::from(bucket.iter().all(|(_, key)| key.hash != hash));
        self.statistics.entry_count += 1;
        self.statistics.cube_sum += compute_cube_increment(bucket.len());
        bucket.insert(bucket.partition_point(|(_, key)| key.rank <= rank), record);
        self.write_bucket(hash, bucket, None);
    }

    /// Removes one entry of `slot` with `hash`. Returns false if there is none. `bucket` is working memory.
    pub(super) fn remove_entry(&mut self, hash: u32, slot: Slot, bucket: &mut Vec<Record>) -> bool {
        if self.count_entries(hash) == 0 {
            return false;
        }
        let start = self.read_bucket(hash, bucket);
        let is_removed = |(entry, key): &Record| key.hash == hash && entry.slot == slot;
        let Some(index) = bucket.iter().position(is_removed) else {
            return false;
        };
        bucket.remove(index);
        self.statistics.hash_count -= usize::from(bucket.iter().all(|(_, key)| key.hash != hash));
        self.statistics.entry_count -= 1;
        self.statistics.cube_sum -= compute_cube_increment(bucket.len());
        let stored_start = match index {
            0 => Some(start + 1),
            _ => (index == bucket.len()).then_some(start),
        };
        self.write_bucket(hash, bucket, stored_start);
        true
    }

    /// Replaces the bucket of `hash` with `records`. The segment may already have them at `stored_start`.
    fn write_bucket(&mut self, hash: u32, records: &[Record], stored_start: Option<usize>) {
        let bucket_index = self.get_bucket_index(hash);
        let segment_index = bucket_index >> self.segment_shift;
        let segment = self.segments.get_mut(segment_index);
        if segment.get_indices().len() <= MAX_EDITED_SEGMENT_LENGTH
            && let Some(start) = stored_start
                .or_else(|| (segment.try_prepend(records)).then(|| segment.get_indices().start))
        {
            self.directory[bucket_index] = Descriptor::new(start, records);
            return;
        }
        let mut all_records = Vec::new();
        self.collect_records(
            segment_index,
            Some((bucket_index, records)),
            &mut all_records,
        );
        *self.segments.get_mut(segment_index) = build_segment(
            &all_records,
            count_spare_entries(all_records.len()),
            &mut self.directory[locate_descriptors(segment_index, self.segment_shift)],
        );
    }

    /// Makes `self` equal to `source`, which has the same layout version. Calls `on_change` for each
    /// segment that differs.
    pub(super) fn replay_changes(
        &mut self,
        source: &Self,
        mut on_change: impl FnMut(SegmentChange),
    ) {
        self.statistics = source.statistics;
        self.segments
            .copy_changes(&source.segments, |segment_index, previous| {
                let range = locate_descriptors(segment_index, source.segment_shift);
                self.directory[range.clone()].copy_from_slice(&source.directory[range]);
                let segment = &source.get_segments()[segment_index];
                on_change(SegmentChange {
                    layout_version: source.layout_version,
                    index: segment_index,
                    retained_start: previous.and_then(|it| segment.find_retained_start(it)),
                });
            });
    }
}

/// Stores `records`, which are sorted by bucket, and writes the `descriptors` of their segment.
fn build_segment(
    records: &[Record],
    spare_count: usize,
    descriptors: &mut [Descriptor],
) -> Segment {
    let segment = Segment::new(records, spare_count);
    let mut start = segment.get_indices().start;
    descriptors.fill(Descriptor::default());
    let mask = descriptors.len() - 1;
    for bucket in records.chunk_by(|left, right| (left.1.hash ^ right.1.hash) as usize & mask == 0)
    {
        descriptors[bucket[0].1.hash as usize & mask] = Descriptor::new(start, bucket);
        start += bucket.len();
    }
    segment
}

fn locate_descriptors(segment_index: usize, segment_shift: u32) -> Range<usize> {
    segment_index << segment_shift..(segment_index + 1) << segment_shift
}

fn compute_cube_increment(length: usize) -> u128 {
    (length as u128 + 1).pow(3) - (length as u128).pow(3)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rank::Rank;

    /// Two cells of one rule can share a bucket, so a packet can match an entry of another hash.
    #[test]
    fn bucket_is_sorted_by_rank_across_hashes() {
        let build_record = |rank: Rank| {
            (
                Entry::zeroed(),
                SortKey {
                    hash: (10 - rank) << 24,
                    rank,
                },
            )
        };
        let mut buckets = Buckets::new([5, 1, 3].map(build_record).to_vec());
        let mut records = Vec::new();
        for record in [4, 2, 6].map(build_record) {
            buckets.insert_entry(record, &mut records);
        }
        buckets.read_bucket(0, &mut records);
        assert!(records.iter().map(|(_, key)| key.rank).eq(1..=6));
    }
}
