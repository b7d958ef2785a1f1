//! Reads BPF ring buffers, as the kernel's `Documentation/bpf/ringbuf.rst` describes.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use rustix::mm::ProtFlags;

use crate::layout::SampleRecord;
use crate::sys::Mapping;

/// Holds 14,563 samples.
pub(crate) const RING_BYTES: u32 = 1 << 20;
const HEADER_WORDS: usize = 2;
const RECORD_WORDS: usize = size_of::<SampleRecord>() / 4;
/// Set in a record's header until the program has written the record.
const BUSY_BIT: u32 = 1 << 31;

pub(crate) struct RingReader {
    /// Starts with the position up to which records have been read.
    consumer: Mapping,
    /// A page that starts with the position up to which records are reserved, and then the data twice.
    producer: Mapping,
    byte_count: u32,
}

impl RingReader {
    pub(crate) fn from_map(map: &OwnedFd, byte_count: u32) -> io::Result<Self> {
        let page_bytes = rustix::param::page_size();
        Ok(Self {
            consumer: Mapping::create(map, 0, page_bytes, ProtFlags::READ | ProtFlags::WRITE)?,
            producer: Mapping::create(
                map,
                page_bytes,
                page_bytes + 2 * byte_count as usize,
                ProtFlags::READ,
            )?,
            byte_count,
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.consumer.get_u64(0).load(Acquire) == self.producer.get_u64(0).load(Acquire)
    }

    /// Passes each new record to `read_record`. The programs submit only multiples of 8 bytes, and
    /// discard no record.
    pub(crate) fn read_records(&mut self, mut read_record: impl FnMut(&[AtomicU32])) {
        let data = self.producer.get_words(rustix::param::page_size());
        let (consumed, end) = (
            self.consumer.get_u64(0),
            self.producer.get_u64(0).load(Acquire),
        );
        let mut position = consumed.load(Relaxed);
        while position < end {
            let offset = position % u64::from(self.byte_count);
            let words = &data[usize::try_from(offset / 4).unwrap_or_default()..];
            let record_bytes = words[0].load(Acquire);
            if record_bytes & BUSY_BIT != 0 {
                break;
            }
            read_record(&words[HEADER_WORDS..][..record_bytes as usize / 4]);
            position += 4 * HEADER_WORDS as u64 + u64::from(record_bytes);
        }
        consumed.store(position, Release);
    }
}

pub(crate) struct SampleRing(RingReader);

impl SampleRing {
    pub(crate) fn from_map(map: &OwnedFd) -> io::Result<Self> {
        RingReader::from_map(map, RING_BYTES).map(Self)
    }

    pub(crate) fn drain_records(&mut self) -> Vec<SampleRecord> {
        let mut records = Vec::new();
        self.0.read_records(|words| {
            let record: [u32; RECORD_WORDS] =
                std::array::from_fn(|index| words[index].load(Relaxed));
            records.push(bytemuck::cast(record));
        });
        records
    }
}
