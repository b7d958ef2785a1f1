//! The kernel for any processor. The compiler vectorizes parts of it for the baseline target.

use flooddrop_core::PacketHeader;

use super::Kernel;
use crate::index::{Digest, DigestLayout, Entry, SCAN_WIDTH};
use crate::pattern::{Head, KEY_LENGTH, extract_key};

#[derive(Clone, Copy)]
pub(super) struct Portable;

impl Kernel for Portable {
    #[inline(never)]
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R {
        function()
    }

    #[inline]
    fn compare_key(self, pattern: &Head, header: &PacketHeader) -> u32 {
        let (key, [minima, spans]) = (extract_key(header), pattern.get_range_vectors());
        let compute_excess = |index: usize| {
            key[index]
                .wrapping_sub(minima[index])
                .saturating_sub(spans[index])
        };
        (0..KEY_LENGTH)
            .fold(pattern.compute_flag_mismatch(header), |excess, index| {
                excess | compute_excess(index)
            })
            .into()
    }

    #[inline]
    fn compute_digest(self, layout: &DigestLayout, header: &PacketHeader) -> Digest {
        layout.compute_digest(header)
    }

    #[inline]
    fn match_entries(self, digest: Digest, entries: &[Entry; SCAN_WIDTH]) -> u8 {
        let mut excess = [digest; SCAN_WIDTH];
        for (byte, bound) in excess
            .as_flattened_mut()
            .iter_mut()
            .zip(bytemuck::bytes_of(entries))
        {
            *byte = byte.saturating_sub(*bound);
        }
        // Without the barrier the compiler splits the array into bytes, and does not vectorize.
        collect_bits(std::hint::black_box(&excess), |bytes| {
            u128::from_ne_bytes(*bytes) == 0
        })
    }

    #[inline]
    fn transpose_words(self, rows: [[u32; 4]; 8]) -> [[u32; 8]; 4] {
        std::array::from_fn(|column| std::array::from_fn(|row| rows[row][column]))
    }

    #[inline]
    fn find_zero_lanes(self, lanes: &[u32; 8]) -> u8 {
        collect_bits(lanes, |lane| *lane == 0)
    }
}

#[inline]
fn collect_bits<T>(values: &[T; 8], predicate: impl Fn(&T) -> bool) -> u8 {
    (0..8).fold(0, |bits, index| {
        bits | u8::from(predicate(&values[index])) << index
    })
}
