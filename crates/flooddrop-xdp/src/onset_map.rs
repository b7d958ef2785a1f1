//! This process's side of the kernel filter's onset test and dense samples.

use std::io;
use std::mem::offset_of;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::fence;

use flooddrop_core::onset::{BASE_ALARM_SCORE, DENSE_SAMPLE_CAPACITY, OnsetModel};

use crate::layout::{DenseRecord, OnsetCell, OnsetMap};
use crate::shared_memory::SharedMemory;

pub(crate) struct OnsetMemory(pub(crate) SharedMemory);

impl OnsetMemory {
    /// Creates a map whose gains are all zero, so that it raises no alarm.
    pub(crate) fn create() -> io::Result<Self> {
        let memory = Self(SharedMemory::create(
            "flooddrop_onset",
            size_of::<OnsetMap>(),
            1,
        )?);
        memory.set_alarm_score(BASE_ALARM_SCORE);
        Ok(memory)
    }

    pub(crate) fn set_model(&self, model: &OnsetModel) {
        (self.0).write_values(offset_of!(OnsetMap, header.multiplier), &[model.multiplier]);
        for (index, gain) in model.gains.iter().enumerate() {
            let offset = offset_of!(OnsetMap, cells) + index * size_of::<OnsetCell>();
            (self.0).write_values(offset + offset_of!(OnsetCell, gain), &[u32::from(*gain)]);
        }
    }

    pub(crate) fn set_alarm_score(&self, alarm_score: u16) {
        let offset = offset_of!(OnsetMap, header.alarm_score);
        self.0.write_values(offset, &[u64::from(alarm_score)]);
    }

    /// Returns whether the filter has raised an alarm since the last call.
    pub(crate) fn take_alarm(&self) -> bool {
        let flag = self
            .0
            .mapping
            .get_u64(offset_of!(OnsetMap, header.has_alarm));
        flag.load(Relaxed) != 0 && flag.swap(0, Relaxed) != 0
    }

    /// Returns the dense samples, oldest first, without those that a processor is writing.
    pub(crate) fn read_dense_records(&self) -> Vec<DenseRecord> {
        let read_record = |index: usize| {
            let start = offset_of!(OnsetMap, dense_records) + index * size_of::<DenseRecord>();
            let time = self
                .0
                .mapping
                .get_u64(start + offset_of!(DenseRecord, time_ns));
            let time_ns = time.load(Acquire);
            let words: [u64; size_of::<DenseRecord>() / 8] =
                std::array::from_fn(|word| self.0.mapping.get_u64(start + 8 * word).load(Relaxed));
            fence(Acquire);
            (time_ns != 0 && time.load(Relaxed) == time_ns).then(|| bytemuck::cast(words))
        };
        let mut records: Vec<DenseRecord> =
            (0..DENSE_SAMPLE_CAPACITY).filter_map(read_record).collect();
        records.sort_by_key(|record| record.time_ns);
        records
    }
}
