//! Exports and imports answered challenges.
//!
//! A repeated SYN can have another IPv6 flow label or, behind a NAT, another source port. A router
//! that hashes those sends it to another server, and nothing in the SYN shows the answered challenge.

use std::mem::offset_of;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use flooddrop_core::{Admission, Family, protocol};

use crate::fast_path::flow_summary::FlowSummary;
use crate::flow_hash::FlowHasher;
use crate::layout::{
    COOKIE_MASK, COOKIE_SALT, ConnectionMap, FINGERPRINT_BITS, FLOW_SET_COUNT, FingerprintSet,
    FlowSet, SampleRecord,
};
use crate::shared_memory::SharedMemory;

/// An admission is exported if it is unused after at least this long. Linux repeats its SYN after
/// 10 ms, and again after 1 s or more.
const BATCH_INTERVAL_NS: u64 = 100_000_000;
/// Bounds a batch for each address family.
const MAX_BATCH_LENGTH: usize = 1024;

/// The [`FingerprintSet::Admissions`], with the hash functions of `program::challenge`.
pub(crate) struct AdmissionSet<'a>(pub(crate) &'a SharedMemory);

impl AdmissionSet<'_> {
    fn mix_words(&self, hash: u64, words: &[u64]) -> u64 {
        FlowHasher::read(self.0).mix_words(hash, words)
    }

    fn hash_endpoints(&self, admission: &Admission) -> u64 {
        let (addresses, port) = (
            [admission.destination, admission.source],
            admission.dst_port,
        );
        FlowHasher::read(self.0).hash_endpoints(protocol::TCP, addresses, port.into())
    }

    /// Returns the bucket and the fingerprint of a challenge with `acknowledgment`.
    fn locate_bucket(&self, endpoint_hash: u64, acknowledgment: u32) -> (&AtomicU64, u64) {
        let hash = self.mix_words(endpoint_hash, &[acknowledgment.into()]);
        let fingerprint = self.mix_words(hash, &[acknowledgment.into()]) >> (64 - FINGERPRINT_BITS);
        let set_index = usize::try_from(hash % FLOW_SET_COUNT as u64).unwrap_or_default();
        let offset = offset_of!(ConnectionMap, sets)
            + set_index * size_of::<FlowSet>()
            + offset_of!(FlowSet, fingerprints)
            + FingerprintSet::Admissions as usize * size_of::<u64>();
        (self.0.mapping.get_u64(offset), fingerprint.max(1))
    }

    fn contains_admission(&self, admission: &Admission) -> bool {
        let (bucket, fingerprint) =
            self.locate_bucket(self.hash_endpoints(admission), admission.acknowledgment);
        let bucket = bucket.load(Relaxed);
        (0..3).any(|index| {
            bucket >> (index * FINGERPRINT_BITS) & ((1 << FINGERPRINT_BITS) - 1) == fingerprint
        })
    }

    /// Inserts both acknowledgments that this server's cookie can give the SYN of another's `admission`.
    pub(crate) fn insert_admission(&self, admission: &Admission, summary: &FlowSummary) {
        let endpoint_hash = self.hash_endpoints(admission);
        let [cookie, _]: [u32; 2] = bytemuck::cast(self.mix_words(endpoint_hash, &[COOKIE_SALT]));
        for distance in [0, COOKIE_MASK] {
            let sequence = admission.acknowledgment.wrapping_add(distance);
            let acknowledgment = sequence.wrapping_sub(sequence.wrapping_sub(cookie) & COOKIE_MASK);
            summary.insert_admission(self.mix_words(endpoint_hash, &[acknowledgment.into()]));
            let (bucket, fingerprint) = self.locate_bucket(endpoint_hash, acknowledgment);
            bucket.store(
                bucket.load(Relaxed) << FINGERPRINT_BITS | fingerprint,
                Relaxed,
            );
        }
    }
}

/// The admissions that the filter has reported, until their SYNs have had time to arrive.
#[derive(Default)]
pub(crate) struct AdmissionQueue {
    /// IPv6 comes first: hosts whose address a flood spoofs also answer, and nearly all are IPv4 hosts.
    current: [Vec<Admission>; 2],
    previous: [Vec<Admission>; 2],
    next_batch_ns: u64,
}

impl AdmissionQueue {
    /// Takes a record with the action [`ADMISSION_ACTION`](crate::layout::ADMISSION_ACTION).
    pub(crate) fn push_record(&mut self, record: &SampleRecord) {
        let batch = &mut self.current[usize::from(record.header.family() == Family::V4)];
        if batch.len() < MAX_BATCH_LENGTH {
            batch.push(Admission {
                source: record.header.source(),
                destination: record.header.destination(),
                dst_port: record.header.dst_port,
                acknowledgment: record.generation,
            });
        }
    }

    pub(crate) fn take_unused_admissions(
        &mut self,
        set: &AdmissionSet,
        now_ns: u64,
    ) -> Vec<Admission> {
        if now_ns < self.next_batch_ns {
            return Vec::new();
        }
        self.next_batch_ns = now_ns + BATCH_INTERVAL_NS;
        let batches = std::mem::replace(&mut self.previous, std::mem::take(&mut self.current));
        let admissions = batches.into_iter().flatten();
        admissions
            .filter(|admission| set.contains_admission(admission))
            .collect()
    }
}
