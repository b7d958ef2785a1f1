//! Tells from a few independent loads that no rule matches a packet.
//!
//! The rules form eight groups by their shape. Each table has a byte for each value of a [`Window`],
//! with a bit for each group that has a rule for that value. A group can match a packet only if its
//! bit is set in every table.
//!
//! Bits are set before their rule is published. Those of removed rules only cost time, and a
//! rebuild that is spread over many batches clears them.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use flooddrop_core::{protocol, tcp_flags};
use flooddrop_filter::export::ALLOW_RANK;

use super::window::HeaderField::{
    Destination, DestinationPort, Length, Protocol, Source, SourcePort, Ttl,
};
use super::window::Window;
use crate::records::RowBounds;
use crate::shared_memory::SharedMemory;

/// A window, and the offset of its table, which is a multiple of the table's size.
pub(crate) type Table = (Window, usize);

const KIB: usize = 1024;
/// For IPv4 and IPv6. The IPv6 window separates the /40 networks of one provider.
pub(crate) const SOURCE_TABLES: [Table; 2] = [
    (Window::new(Source, 110, 18), 0),
    (Window::new(Source, 88, 18), 256 * KIB),
];
/// For each family, a table for the network and one for the host.
pub(crate) const DESTINATION_TABLES: [[Table; 2]; 2] = [
    [
        (Window::new(Destination, 112, 16), 512 * KIB),
        (Window::new(Destination, 96, 16), 576 * KIB),
    ],
    [
        (Window::new(Destination, 80, 16), 640 * KIB),
        (Window::new(Destination, 0, 16), 704 * KIB),
    ],
];
pub(crate) const PORT_TABLES: [Table; 2] = [
    (Window::new(SourcePort, 0, 16), 768 * KIB),
    (Window::new(DestinationPort, 0, 16), 832 * KIB),
];
pub(crate) const PROTOCOL_TABLE: Table = (Window::new(Protocol, 0, 8), 896 * KIB);
/// The offset of the table that the TCP flags index.
pub(crate) const FLAGS_OFFSET: usize = 896 * KIB + 256;
/// They are read only for a packet that would otherwise be searched for.
pub(crate) const LAST_TABLES: [Table; 2] = [
    (Window::new(Ttl, 0, 8), 896 * KIB + 512),
    (Window::new(Length, 0, 11), 898 * KIB),
];
pub(crate) const PREFILTER_BYTES: usize = 900 * KIB;

/// The groups of the allowlist entries and of the other rules that select a source network.
pub(crate) const SOURCE_GROUPS: u8 = 0b11;
/// For IPv4 and IPv6, the bits of `RowRecord::attribute_set`.
const FAMILY_ATTRIBUTES: [u16; 2] = [0x0f0f, 0xf0f0];
/// A range of fewer ports than this excludes most traffic.
const NARROW_PORT_COUNT: u16 = 1024;

/// A rebuild reads this many slots for each changed one, so it ends before a quarter have changed.
const REBUILT_SLOTS_PER_CHANGE: usize = 4;
/// It reads this many in a batch without changes, which takes about 2 ms.
const REBUILT_SLOTS_PER_IDLE_BATCH: usize = 16_384;
/// Under constant churn, fewer removals do not pay for writing the tables.
const MIN_STALE_COUNT: usize = 4096;
/// One removed rule can cover all traffic. The lease is renewed with one idle batch per second.
const MAX_STALE_IDLE_BATCH_COUNT: usize = 60;

/// Returns the bit of the group of `row`. Rules of one group should lack the same conditions, because
/// the tables cannot tell which rule has set a bit.
pub(crate) fn select_group(row: &RowBounds) -> u8 {
    let (min, max) = (row.record.min, row.record.max);
    let has_source = row.addresses[1][1].saturating_sub(row.addresses[1][0]) >> 120 == 0;
    let has_port =
        |index: usize| max.words[index].saturating_sub(min.words[index]) < NARROW_PORT_COUNT;
    let conditions = [
        has_source && row.record.rank == ALLOW_RANK,
        has_source,
        max.bytes[0] < protocol::TCP || min.bytes[0] > protocol::UDP,
        has_port(0),
        min.tcp_flags & (tcp_flags::SYN | tcp_flags::FIN | tcp_flags::RST) != 0,
        has_port(1) && min.bytes[0] == protocol::UDP,
        has_port(1),
    ];
    1 << conditions.iter().take_while(|is_met| !**is_met).count()
}

/// Sets bits in one copy of the tables, in a time that does not grow with a rule's ranges.
struct TableWriter {
    /// A binary heap over aligned blocks of the tables. A node has the groups that fill its block.
    full_groups: Vec<u8>,
    /// The required and the permitted flags, with the group, of each rule so far.
    flag_conditions: foldhash::HashSet<[u8; 3]>,
}

impl TableWriter {
    const LEAF_BYTES: usize = 64;
    const LEAF_COUNT: usize = PREFILTER_BYTES.next_power_of_two() / Self::LEAF_BYTES;

    fn new() -> Self {
        Self {
            full_groups: vec![0; 2 * Self::LEAF_COUNT],
            flag_conditions: foldhash::HashSet::default(),
        }
    }

    fn add_row(&mut self, words: &[AtomicU64], row: &RowBounds) {
        let group = select_group(row);
        let families =
            (0..2).filter(|index| row.record.attribute_set & FAMILY_ATTRIBUTES[*index] != 0);
        let address_tables = families.flat_map(|index| {
            DESTINATION_TABLES[index]
                .into_iter()
                .chain([SOURCE_TABLES[index]])
        });
        for (window, offset) in address_tables
            .chain(PORT_TABLES)
            .chain([PROTOCOL_TABLE])
            .chain(LAST_TABLES)
        {
            for range in window.compute_ranges(row) {
                self.fill_range(words, offset + range.start..offset + range.end, group);
            }
        }
        let (required, permitted) = (row.record.min.tcp_flags, row.record.max.tcp_flags);
        if self.flag_conditions.insert([required, permitted, group]) {
            for flags in (0..=u8::MAX).filter(|flags| flags & permitted | required == *flags) {
                let offset = FLAGS_OFFSET + usize::from(flags);
                self.fill_range(words, offset..offset + 1, group);
            }
        }
    }

    fn fill_range(
        &mut self,
        words: &[AtomicU64],
        Range { mut start, end }: Range<usize>,
        group: u8,
    ) {
        while start < end {
            let block_bytes = 1_usize << start.trailing_zeros().min((end - start).ilog2());
            if block_bytes >= Self::LEAF_BYTES {
                let node = (Self::LEAF_COUNT * Self::LEAF_BYTES + start) / block_bytes;
                self.fill_block(words, node, group);
                start += block_bytes;
            } else {
                let byte_count = (end - start).min(8 - start % 8);
                let bits = u64::from_le_bytes([group; 8]) >> (64 - 8 * byte_count);
                set_bits(&words[start / 8], bits << (start % 8 * 8));
                start += byte_count;
            }
        }
    }

    fn fill_block(&mut self, words: &[AtomicU64], node: usize, group: u8) {
        if self.full_groups[node] & group != 0 {
            return;
        }
        self.full_groups[node] |= group;
        if let Some(leaf) = node.checked_sub(Self::LEAF_COUNT) {
            for word in &words[leaf * Self::LEAF_BYTES / 8..][..Self::LEAF_BYTES / 8] {
                set_bits(word, u64::from_le_bytes([group; 8]));
            }
        } else {
            self.fill_block(words, 2 * node, group);
            self.fill_block(words, 2 * node + 1, group);
        }
    }
}

/// Writes only a change, because every processor reads the cache line. There is no other writer.
fn set_bits(word: &AtomicU64, bits: u64) {
    let value = word.load(Relaxed);
    if value & bits != bits {
        word.store(value | bits, Relaxed);
    }
}

/// New tables, in the memory of this process.
struct Rebuild {
    words: Vec<AtomicU64>,
    writer: TableWriter,
    /// The slots that have not been read.
    slots: Range<usize>,
}

pub(crate) struct Prefilter {
    pub(crate) memory: SharedMemory,
    writer: TableWriter,
    rebuild: Option<Rebuild>,
    row_count: usize,
    /// The rows that were removed since the last rebuild started, and the idle batches since the first.
    stale_count: usize,
    stale_idle_batch_count: usize,
}

impl Prefilter {
    pub(crate) fn create() -> io::Result<Self> {
        Ok(Self {
            memory: SharedMemory::create("flooddrop_group", PREFILTER_BYTES, 1)?,
            writer: TableWriter::new(),
            rebuild: None,
            row_count: 0,
            stale_count: 0,
            stale_idle_batch_count: 0,
        })
    }

    pub(crate) fn add_row(&mut self, row: &RowBounds) {
        self.row_count += 1;
        self.writer.add_row(self.memory.mapping.get_u64s(), row);
        if let Some(rebuild) = &mut self.rebuild {
            rebuild.writer.add_row(&rebuild.words, row);
        }
    }

    pub(crate) fn count_removal(&mut self) {
        (self.row_count, self.stale_count) = (self.row_count - 1, self.stale_count + 1);
    }

    /// Starts, continues or installs a rebuild, before a batch that changes `change_count` slots.
    /// `read_row` must return the rows of the only state that a search may still complete with.
    pub(crate) fn advance_rebuild(
        &mut self,
        change_count: usize,
        slot_count: usize,
        read_row: impl Fn(usize) -> Option<RowBounds>,
    ) {
        let is_idle = change_count == 0;
        self.stale_idle_batch_count += usize::from(is_idle && self.stale_count > 0);
        let is_due = 2 * self.stale_count > self.row_count
            && (is_idle || self.stale_count >= MIN_STALE_COUNT)
            || self.stale_idle_batch_count > MAX_STALE_IDLE_BATCH_COUNT;
        if is_due && self.rebuild.is_none() {
            (self.stale_count, self.stale_idle_batch_count) = (0, 0);
            self.rebuild = Some(Rebuild {
                words: (0..PREFILTER_BYTES / 8)
                    .map(|_| AtomicU64::new(0))
                    .collect(),
                writer: TableWriter::new(),
                slots: 0..slot_count,
            });
        }
        let Some(rebuild) = &mut self.rebuild else {
            return;
        };
        let step = if is_idle {
            REBUILT_SLOTS_PER_IDLE_BATCH
        } else {
            REBUILT_SLOTS_PER_IDLE_BATCH.min(REBUILT_SLOTS_PER_CHANGE * change_count)
        };
        for row in rebuild.slots.by_ref().take(step).filter_map(read_row) {
            rebuild.writer.add_row(&rebuild.words, &row);
        }
        if let Some(rebuild) = self.rebuild.take_if(|rebuild| rebuild.slots.is_empty()) {
            // The old and the new value of each word have the bits of all current rows.
            for (word, new_word) in self.memory.mapping.get_u64s().iter().zip(rebuild.words) {
                let value = new_word.into_inner();
                if word.load(Relaxed) != value {
                    word.store(value, Relaxed);
                }
            }
            self.writer = rebuild.writer;
        }
    }
}
