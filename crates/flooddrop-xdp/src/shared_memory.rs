//! Array maps that this process reads and writes in place.

use std::io;
use std::marker::PhantomData;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytemuck::Pod;
use rustix::mm::ProtFlags;

use crate::error::Context;
use crate::layout::convert_to_u32;
use crate::sys::{self, MapType, Mapping};

/// An array map, and this process's view of its values.
pub(crate) struct SharedMemory {
    pub(crate) map: OwnedFd,
    pub(crate) mapping: Mapping,
}

impl SharedMemory {
    pub(crate) fn create(name: &str, value_bytes: usize, length: u32) -> io::Result<Self> {
        let byte_count = value_bytes * length as usize;
        sys::create_map(
            name,
            MapType::Array {
                value_bytes,
                length,
            },
        )
        .and_then(|map| Self::from_map(map, byte_count))
        .add_context(format_args!(
            "cannot create the BPF map {name} of {byte_count} bytes"
        ))
    }

    pub(crate) fn from_map(map: OwnedFd, byte_count: usize) -> io::Result<Self> {
        let mapping = Mapping::create(&map, 0, byte_count, ProtFlags::READ | ProtFlags::WRITE)?;
        Ok(Self { map, mapping })
    }

    pub(crate) fn write_values<T: Pod>(&self, offset: usize, values: &[T]) {
        for (target, word) in self
            .mapping
            .get_words(offset)
            .iter()
            .zip(bytemuck::cast_slice(values))
        {
            target.store(*word, Relaxed);
        }
    }

    pub(crate) fn read_value<T: Pod>(&self, offset: usize) -> T {
        let mut value = [T::zeroed()];
        let words = bytemuck::cast_slice_mut(&mut value).iter_mut();
        for (word, source) in words.zip(self.mapping.get_words(offset)) {
            *word = source.load(Relaxed);
        }
        value[0]
    }
}

/// Returns a number above that of every processor that the host can have.
pub(crate) fn count_possible_cpus() -> io::Result<u32> {
    const PATH: &str = "/sys/devices/system/cpu/possible";
    let ranges = std::fs::read_to_string(PATH).add_context(format_args!("cannot read {PATH}"))?;
    let last_number = ranges.trim().rsplit(['-', ',']).next().unwrap_or_default();
    Ok(last_number.parse::<u32>().map_err(io::Error::other)? + 1)
}

/// For each processor, `length` values that consist of `u64`s. The kernel's own per-processor array
/// costs a second cache miss per access, and a system call per read.
pub(crate) struct PerCpuArray<T> {
    pub(crate) memory: SharedMemory,
    length: usize,
    cpu_count: usize,
    value_type: PhantomData<T>,
}

impl<T: Pod> PerCpuArray<T> {
    pub(crate) fn create(name: &str, length: u32) -> io::Result<Self> {
        let cpu_count = count_possible_cpus()?;
        Ok(Self {
            memory: SharedMemory::create(name, size_of::<T>(), cpu_count.saturating_mul(length))?,
            length: length as usize,
            cpu_count: cpu_count as usize,
            value_type: PhantomData,
        })
    }

    pub(crate) fn get_length(&self) -> u32 {
        convert_to_u32(self.length)
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.cpu_count * self.length * size_of::<T>()
    }

    /// Returns each processor's `u64` at `offset` of the value at `index`.
    pub(crate) fn iter_fields(
        &self,
        index: usize,
        offset: usize,
    ) -> impl Iterator<Item = &AtomicU64> {
        let starts =
            (0..self.cpu_count).map(move |cpu| (cpu * self.length + index) * size_of::<T>());
        starts.map(move |start| self.memory.mapping.get_u64(start + offset))
    }

    /// Returns the sum of [`Self::iter_fields`].
    pub(crate) fn sum_field(&self, index: usize, offset: usize) -> u64 {
        self.iter_fields(index, offset)
            .map(|field| field.load(Relaxed))
            .sum()
    }

    /// Returns each processor's value, or none if `index` is outside the array.
    pub(crate) fn read_values(&self, index: u32) -> impl Iterator<Item = T> {
        let cpu_count = if (index as usize) < self.length {
            self.cpu_count
        } else {
            0
        };
        (0..cpu_count).map(move |cpu| {
            let (start, mut value) = (
                (cpu * self.length + index as usize) * size_of::<T>(),
                [T::zeroed()],
            );
            for (word_index, word) in bytemuck::cast_slice_mut::<_, u64>(&mut value)
                .iter_mut()
                .enumerate()
            {
                *word = self
                    .memory
                    .mapping
                    .get_u64(start + 8 * word_index)
                    .load(Relaxed);
            }
            value[0]
        })
    }
}
