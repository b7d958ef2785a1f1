//! The state of admission control, which only the programs read and write. `docs/kernel.md` describes it.

use std::io;

use crate::layout::define_records;
use crate::{XdpConfig, program, sys};

/// Each of 8 interfaces has a state for each of 128 receive queues. Further ones share those.
pub(crate) const QUEUE_STATE_COUNT: usize = 1024;
pub(crate) const QUEUES_PER_INTERFACE: usize = 128;
pub(crate) const SHARE_COUNT: usize = 256;
pub(crate) const CACHED_DESTINATION_COUNT: usize = 4096;
pub(crate) const SOURCE_SET_COUNT: usize = 1 << 17;

define_records! {
    /// A time in which the thread that polls a queue has not slept, so the queue has not been empty.
    struct BusyPeriod {
        /// The address of the thread's `task_struct`. Zero while an interrupt polls the queue.
        thread: u64,
        /// How often the thread had slept before.
        sleep_count: u64,
        start_ns: u64,
        /// The queue's `peak_packet_count` at `start_ns`.
        prior_packet_count: u64,
        /// The packets that have passed without shedding.
        packet_count: u64,
        /// A moving average of the share of those that could be shed.
        sheddable_share: u64,
        /// The start of the current batch of packets, and the duration of the fastest batch.
        batch_start_ns: u64,
        min_batch_ns: u64,
        /// How often shedding has started.
        attempt_count: u64,
    }

    /// Limits the packets that pass, by a model of the time that the network stack needs for them.
    /// Costs and `backlog` are in 1/256 ns.
    struct Shedder {
        /// Zero while nothing is shed.
        end_ns: u64,
        /// The cost of one packet, as measured before shedding, and as adapted since.
        measured_cost: u64,
        cost: u64,
        /// The overloaded intervals since `cost` last rose.
        decay_interval_count: u64,
        /// The work that remains at `updated_at_ns`.
        backlog: u64,
        updated_at_ns: u64,
        /// The packets that have passed since the last evidence of idle time.
        streak_length: u64,
        /// The start of the current interval, its packets, and those of them that could be shed.
        interval_start_ns: u64,
        offered_count: u64,
        sheddable_count: u64,
        /// The number of packets that could be shed, over all intervals.
        packet_index: u64,
    }

    /// A moving average of the share of packets that have one hash.
    struct ShareRecord {
        /// The low bits of the `packet_index` of the last of them.
        packet_index: u16,
        share: u16,
    }

    /// The kernel polls a queue on one processor at a time, so this needs no lock.
    struct QueueState {
        shedder: Shedder,
        busy: BusyPeriod,
        /// An exponentially decaying count of the packets until `counted_at_ns`.
        recent_packet_count: u64,
        /// Its maximum, which decays more slowly.
        peak_packet_count: u64,
        counted_at_ns: u64,
        /// Keeps queues from sharing a cache line.
        padding: [u64; 1],
        classes: [ShareRecord; SHARE_COUNT],
        sources: [ShareRecord; SHARE_COUNT],
    }
}

/// A set of sources has two entries, each of a 16-bit fingerprint and a 16-bit time.
#[repr(C)]
pub(crate) struct SheddingMap {
    pub(crate) queues: [QueueState; QUEUE_STATE_COUNT],
    /// Hashes of a destination that may be shed, and of the version of the rules that says so.
    pub(crate) sheddable_destinations: [u64; CACHED_DESTINATION_COUNT],
    pub(crate) served_sources: [u64; SOURCE_SET_COUNT],
    /// Those that have been sent a UDP datagram. Spoofed queries fill it, so it is a table of its own.
    pub(crate) answered_sources: [u64; SOURCE_SET_COUNT],
}

/// Returns an error if the kernel refuses what admission control reads, as in lockdown for confidentiality.
pub(crate) fn check_kernel_support(config: &XdpConfig) -> io::Result<()> {
    sys::load_program(
        &program::build_thread_test_program(),
        config.get_hook(),
        &[],
    )
    .map(drop)
}
