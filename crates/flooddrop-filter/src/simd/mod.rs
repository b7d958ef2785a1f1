//! The vector operations of the search, and the run-time choice of their implementation.

mod portable;
#[cfg(target_arch = "x86_64")]
mod x86;

use flooddrop_core::PacketHeader;

use crate::index::{Digest, DigestLayout, Entry, SCAN_WIDTH};
use crate::pattern::Head;

#[cfg(target_arch = "x86_64")]
pub(crate) use x86::prefetch_line;

/// Stable Rust has no prefetch instruction for other processors.
#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn prefetch_line<T>(_address: *const T) {}

pub(crate) const LINE_BYTES: usize = 64;

/// Prefetches the `count` elements at `first`.
#[inline(always)]
pub(crate) fn prefetch_elements<T>(first: *const T, count: usize) {
    for offset in (0..count * size_of::<T>()).step_by(LINE_BYTES) {
        prefetch_line(first.wrapping_byte_add(offset));
    }
}

pub(crate) trait Kernel: Copy {
    /// Calls `function` from a function that is compiled for this kernel's instruction set. Only
    /// code that is inlined into `function` benefits.
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R;

    /// Returns zero if the key and the flags of `header` meet the conditions of `pattern`.
    fn compare_key(self, pattern: &Head, header: &PacketHeader) -> u32;

    fn compute_digest(self, layout: &DigestLayout, header: &PacketHeader) -> Digest;

    /// Returns a bit for each of `entries` that `digest` matches.
    fn match_entries(self, digest: Digest, entries: &[Entry; SCAN_WIDTH]) -> u8;

    /// Returns a bit for each of `lanes` that is zero.
    fn find_zero_lanes(self, lanes: &[u32; 8]) -> u8;

    fn transpose_words(self, rows: [[u32; 4]; 8]) -> [[u32; 8]; 4];
}

/// A computation that is written once for all kernels.
pub(crate) trait KernelTask {
    fn run(self, kernel: impl Kernel);
}

/// An instruction set that this processor supports. The default is the fastest.
#[derive(Clone, Copy, Debug)]
pub struct InstructionSet(Implementation);

#[derive(Clone, Copy, Debug)]
enum Implementation {
    #[cfg(target_arch = "x86_64")]
    Avx512(x86::Avx512),
    #[cfg(target_arch = "x86_64")]
    Avx2(x86::Avx2),
    Portable,
}

impl InstructionSet {
    /// Returns the supported instruction sets, fastest first.
    pub fn iter_supported() -> impl Iterator<Item = Self> {
        let implementations = [
            #[cfg(target_arch = "x86_64")]
            x86::Avx512::detect().map(Implementation::Avx512),
            #[cfg(target_arch = "x86_64")]
            x86::Avx2::detect().map(Implementation::Avx2),
            Some(Implementation::Portable),
        ];
        implementations.into_iter().flatten().map(Self)
    }

    /// Returns `avx512`, `avx2` or `portable`.
    pub fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx512(_) => "avx512",
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx2(_) => "avx2",
            Implementation::Portable => "portable",
        }
    }

    pub(crate) fn run_task(self, task: impl KernelTask) {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx512(kernel) => task.run(kernel),
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx2(kernel) => task.run(kernel),
            Implementation::Portable => task.run(portable::Portable),
        }
    }
}

impl Default for InstructionSet {
    fn default() -> Self {
        Self::iter_supported()
            .next()
            .unwrap_or(Self(Implementation::Portable))
    }
}
