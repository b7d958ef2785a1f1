//! The monotonic clock that BPF programs read. A time namespace shifts that of the process.

use std::{fs, io};

use rustix::time::ClockId;

use crate::error::Context;

const OFFSETS_PATH: &str = "/proc/self/timens_offsets";
const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

#[derive(Clone, Copy)]
pub(crate) struct KernelClock {
    /// The monotonic time of the process minus that of the kernel.
    offset_ns: i64,
}

impl KernelClock {
    pub(crate) fn open() -> io::Result<Self> {
        let offset_ns = match fs::read_to_string(OFFSETS_PATH) {
            // The kernel has no time namespaces.
            Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
            result => result
                .and_then(|text| parse_offset_ns(&text).ok_or(io::ErrorKind::InvalidData.into()))
                .add_context(format_args!("cannot read {OFFSETS_PATH}"))?,
        };
        Ok(Self { offset_ns })
    }

    pub(crate) fn read_time_ns(self) -> u64 {
        let time = rustix::time::clock_gettime(ClockId::Monotonic);
        (time.tv_sec * NANOSECONDS_PER_SECOND + time.tv_nsec - self.offset_ns).cast_unsigned()
    }
}

/// Parses the format of `time_namespaces(7)`.
fn parse_offset_ns(text: &str) -> Option<i64> {
    let line = text
        .lines()
        .find_map(|line| line.strip_prefix("monotonic"))?;
    let mut numbers = line.split_whitespace().map(|word| word.parse::<i64>().ok());
    Some(numbers.next()?? * NANOSECONDS_PER_SECOND + numbers.next()??)
}
