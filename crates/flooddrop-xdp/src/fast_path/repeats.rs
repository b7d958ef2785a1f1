//! Finds the repeated packets among millions of refused ones per second.
//!
//! A client repeats its SYN after a second. To remember each refused packet of 14 Mpps for that long
//! takes tens of megabytes, and the filter cannot wait for a cache miss in each. So in a large flood
//! it only appends their hashes to a ring buffer. A thread of this process looks them up in bulk, where
//! the misses overlap, and marks each repeated hash in a small table. The client's next packet passes.

use std::io;
use std::mem::offset_of;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::clock::KernelClock;
use crate::layout::define_records;
use crate::sample_ring::RingReader;
use crate::shared_memory::SharedMemory;
use crate::sys::{self, MapType};

/// Below this rate, the fingerprints in the flow table last for over 3 s.
pub(crate) const MIN_LOGGED_PPS: u64 = 100_000;
/// The log continues for this long after the flood, or after the end of this process.
pub(crate) const LOGGING_TIME_NS: u64 = 5_000_000_000;
/// Holds 18 ms at 14 Mpps.
pub(crate) const LOG_BYTES: u32 = 1 << 21;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// With its count, a batch fills 8 cache lines.
pub(crate) const BATCH_LENGTH: usize = 63;
/// A mark must last until the client's next packet. A flood of 14 Mpps sets 900 per second by chance.
pub(crate) const MARK_COUNT: usize = 1 << 14;
/// A bucket of the history holds the four most recent fingerprints. With two buckets for each packet
/// per second, 98% last for 2 s, and 93% for the 3 s of a client with a long timeout.
const BUCKETS_PER_PPS: u64 = 2;
/// Their cache lines fit the first-level cache.
const PREFETCH_COUNT: usize = 256;
/// 64 MB. At 14 Mpps, 91% of the fingerprints last for a second.
const MAX_BUCKET_COUNT: usize = 1 << 23;

define_records! {
    /// The refused packets of one processor.
    struct RefusalBatch {
        length: u64,
        hashes: [u64; BATCH_LENGTH],
    }
}

#[repr(C)]
pub(crate) struct RepeatMap {
    /// The monotonic time until which the filter logs refused packets.
    pub(crate) logging_until_ns: u64,
    padding: [u64; 7],
    /// The low bits of a repeated hash select an element, which then has its high half.
    pub(crate) marks: [u32; MARK_COUNT],
}

pub(crate) struct RepeatLog {
    pub(crate) memory: SharedMemory,
    pub(crate) ring: OwnedFd,
    /// The highest rate of refused packets since the log was started.
    pub(crate) max_pps: AtomicU64,
}

impl RepeatLog {
    pub(crate) fn create() -> io::Result<Self> {
        Ok(Self {
            memory: SharedMemory::create("flooddrop_marks", size_of::<RepeatMap>(), 1)?,
            ring: sys::create_map("flooddrop_log", MapType::RingBuffer(LOG_BYTES))?,
            max_pps: AtomicU64::new(0),
        })
    }

    pub(crate) fn get_logging_until_ns(&self) -> &AtomicU64 {
        (self.memory.mapping).get_u64(offset_of!(RepeatMap, logging_until_ns))
    }

    /// Marks the repeated packets, for as long as the filter logs and `is_running` returns true.
    pub(crate) fn mark_repeats(
        &self,
        clock: KernelClock,
        is_running: impl Fn() -> bool,
    ) -> io::Result<()> {
        let mut reader = RingReader::from_map(&self.ring, LOG_BYTES)?;
        let (mut history, mut hashes) = (History::default(), Vec::new());
        let marks = self.memory.mapping.get_words(offset_of!(RepeatMap, marks));
        while is_running() && clock.read_time_ns() < self.get_logging_until_ns().load(Relaxed) {
            history.reserve_rate(self.max_pps.load(Relaxed));
            reader.read_records(|words| {
                let read_u64 = |halves: &[std::sync::atomic::AtomicU32]| {
                    u64::from(halves[0].load(Relaxed)) | u64::from(halves[1].load(Relaxed)) << 32
                };
                let length = words[0].load(Relaxed) as usize;
                hashes.extend(words.chunks_exact(2).skip(1).take(length).map(read_u64));
            });
            for chunk in hashes.chunks(PREFETCH_COUNT) {
                history.prefetch_buckets(chunk);
                for &hash in chunk.iter().filter(|hash| history.record_hash(**hash)) {
                    let [low, high]: [u32; 2] = bytemuck::cast(hash);
                    marks[low as usize % MARK_COUNT].store(high, Relaxed);
                }
            }
            hashes.clear();
            std::thread::sleep(POLL_INTERVAL);
        }
        self.max_pps.store(0, Relaxed);
        Ok(())
    }
}

/// The fingerprints of recent hashes.
#[derive(Default)]
struct History {
    /// Their number is a power of two.
    buckets: Vec<u64>,
}

impl History {
    /// Makes room for a flood of `pps`. The new buckets start as copies, so no hash is forgotten.
    fn reserve_rate(&mut self, pps: u64) {
        let count = usize::try_from(BUCKETS_PER_PPS * pps).unwrap_or(usize::MAX);
        let count = count.min(MAX_BUCKET_COUNT).next_power_of_two();
        if count > self.buckets.len() {
            let mut buckets = vec![0; count];
            sys::request_huge_pages(&mut buckets);
            for (bucket, old_bucket) in buckets.iter_mut().zip(self.buckets.iter().cycle()) {
                *bucket = *old_bucket;
            }
            self.buckets = buckets;
        }
    }

    fn get_index(&self, hash: u64) -> usize {
        let [low, _]: [u32; 2] = bytemuck::cast(hash);
        low as usize & (self.buckets.len() - 1)
    }

    /// Loads the buckets of `hashes` in a loop so short that their cache misses overlap.
    fn prefetch_buckets(&self, hashes: &[u64]) {
        let buckets = hashes
            .iter()
            .map(|hash| self.buckets[self.get_index(*hash)]);
        std::hint::black_box(buckets.fold(0, |sum, bucket| sum ^ bucket));
    }

    /// Adds `hash`, and returns whether it was present. That is wrong once in 16,000 times.
    fn record_hash(&mut self, hash: u64) -> bool {
        const LOW_BITS: u64 = 0x0001_0001_0001_0001;
        let index = self.get_index(hash);
        let (bucket, fingerprint) = (self.buckets[index], hash >> 48);
        self.buckets[index] = bucket << 16 | fingerprint;
        // Subtracting one sets the top bit of a 16-bit lane that lacked it only if some lane is zero.
        let differences = bucket ^ (fingerprint * LOW_BITS);
        differences.wrapping_sub(LOW_BITS) & !differences & LOW_BITS << 15 != 0
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn history_spans_a_second_of_14_mpps() {
        const PPS: u64 = 14_000_000;
        let (mut history, mut rng) = (History::default(), SmallRng::seed_from_u64(1));
        let clients: Vec<u64> = (0..1000).map(|_| rng.random()).collect();
        history.reserve_rate(MIN_LOGGED_PPS);
        assert!(!clients.iter().any(|hash| history.record_hash(*hash)));
        history.reserve_rate(PPS);
        let false_count = (0..PPS)
            .filter(|_| history.record_hash(rng.random()))
            .count();
        let found_count = clients
            .iter()
            .filter(|hash| history.record_hash(**hash))
            .count();
        assert!(false_count < 900, "{false_count} flood packets were marked");
        assert!(
            found_count > 880,
            "{found_count} of 1,000 repetitions were found"
        );
    }
}
