//! The AVX2 and AVX-512 kernels.
//!
//! Nothing is loaded through a pointer: vectors are converted with `bytemuck`. The only safety
//! condition is processor support, and a kernel value exists only after that was detected.

#![expect(
    unsafe_code,
    reason = "intrinsics need processor features that are detected at run time"
)]

#[allow(clippy::wildcard_imports, reason = "intrinsics have their own prefix")]
use std::arch::x86_64::*;

use bytemuck::cast;
use flooddrop_core::PacketHeader;

use super::Kernel;
use crate::index::{Digest, DigestLayout, Entry, SCAN_WIDTH};
use crate::pattern::{Head, KEY_LENGTH};

/// The byte shuffle that computes [`crate::pattern::extract_key`]. Its input is the last 16 bytes of
/// a header, and the first 32 bits of each address. Index -1 gives zero.
const KEY_SHUFFLE: [[i8; 16]; 2] = [
    [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, -1, 13, -1],
    [8, 9, 10, 11, 12, 13, 14, 15, -1, -1, -1, -1, -1, -1, -1, -1],
];
const KEY_BYTE_SET: u32 = (1 << (2 * KEY_LENGTH)) - 1;

/// Copies the high bytes of six 16-bit lanes twice, for a [`Digest`].
const DIGEST_SHUFFLE: [i8; 16] = [1, 3, 5, 7, 9, 11, 1, 3, 5, 7, 9, 11, -1, -1, -1, -1];
const DIGEST_COMPLEMENTS: [i8; 16] = [0, 0, 0, 0, 0, 0, -1, -1, -1, -1, -1, -1, 0, 0, 0, 0];

/// Each byte with its low 4 bits moved to the even positions, and its high 4 bits to the odd ones.
/// That undoes the order in which AVX2 packs the halves of its vectors.
static INTERLEAVED_NIBBLES: [u8; 256] = {
    let (mut table, mut byte) = ([0; 256], 1_usize);
    while byte < 256 {
        let position = byte.trailing_zeros();
        table[byte] = table[byte & (byte - 1)] | 1 << (position % 4 * 2 + position / 4);
        byte += 1;
    }
    table
};

/// Starts to load the cache line at `address`, which need not be valid.
#[inline(always)]
pub(crate) fn prefetch_line<T>(address: *const T) {
    // SAFETY: every x86-64 processor has the instruction. It has no effect and never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

/// Proof that the processor has the features of [`run_with_avx2`] or [`run_with_avx512`].
///
/// AVX-512 widens the loops that the compiler vectorizes. The operations below stay at 256 bits:
/// 512-bit versions were no faster.
#[derive(Clone, Copy, Debug)]
pub(super) struct X86<const HAS_AVX512: bool>(());

pub(super) type Avx2 = X86<false>;
pub(super) type Avx512 = X86<true>;

impl<const HAS_AVX512: bool> X86<HAS_AVX512> {
    pub(super) fn detect() -> Option<Self> {
        let has_avx2 = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt");
        let has_avx512 = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl");
        (has_avx2 && (has_avx512 || !HAS_AVX512)).then_some(Self(()))
    }
}

#[inline(never)]
#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
fn run_with_avx2<R>(function: impl FnOnce() -> R) -> R {
    function()
}

#[inline(never)]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,bmi1,bmi2,popcnt")]
fn run_with_avx512<R>(function: impl FnOnce() -> R) -> R {
    function()
}

impl<const HAS_AVX512: bool> Kernel for X86<HAS_AVX512> {
    #[inline(always)]
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R {
        // SAFETY: `self` proves processor support.
        unsafe {
            if HAS_AVX512 {
                run_with_avx512(function)
            } else {
                run_with_avx2(function)
            }
        }
    }

    #[inline(always)]
    fn compare_key(self, pattern: &Head, header: &PacketHeader) -> u32 {
        // Read before the vectors, or the compiler extracts the flags from them, which is slower.
        let flag_mismatch = pattern.compute_flag_mismatch(header);
        let [minima, spans]: [__m256i; 2] = cast(pattern.get_range_vectors());
        let [destination, source, fields]: [__m128i; 3] = cast(*header);
        // SAFETY: `self` proves processor support.
        unsafe {
            let addresses = _mm_unpackhi_epi32(destination, source);
            let unordered = _mm256_set_m128i(addresses, fields);
            let key = _mm256_shuffle_epi8(unordered, cast(KEY_SHUFFLE));
            let excess = _mm256_subs_epu16(_mm256_sub_epi16(key, minima), spans);
            let is_inside = _mm256_cmpeq_epi8(excess, _mm256_setzero_si256());
            !_mm256_movemask_epi8(is_inside).cast_unsigned() & KEY_BYTE_SET
                | u32::from(flag_mismatch)
        }
    }

    #[inline(always)]
    fn compute_digest(self, layout: &DigestLayout, header: &PacketHeader) -> Digest {
        let (parts, shuffles): ([__m128i; 3], [__m128i; 3]) =
            (cast(*header), cast(layout.shuffles));
        // SAFETY: `self` proves processor support.
        unsafe {
            let mut lanes = _mm_setzero_si128();
            for (part, shuffle) in parts.into_iter().zip(shuffles) {
                lanes = _mm_or_si128(lanes, _mm_shuffle_epi8(part, shuffle));
            }
            let limited = _mm_min_epu16(
                _mm_and_si128(lanes, cast(layout.masks)),
                cast(layout.limits),
            );
            let windows = _mm_shuffle_epi8(
                _mm_mullo_epi16(limited, cast(layout.multipliers)),
                cast(DIGEST_SHUFFLE),
            );
            cast(_mm_xor_si128(windows, cast(DIGEST_COMPLEMENTS)))
        }
    }

    #[inline(always)]
    fn match_entries(self, digest: Digest, entries: &[Entry; SCAN_WIDTH]) -> u8 {
        let mut excess: [__m256i; 4] = cast(*entries);
        // SAFETY: `self` proves processor support.
        let lanes = unsafe {
            for pair in &mut excess {
                *pair = _mm256_subs_epu8(_mm256_broadcastsi128_si256(cast(digest)), *pair);
            }
            // Saturation keeps a lane that is not zero from becoming zero.
            _mm256_packs_epi16(
                _mm256_packs_epi16(excess[0], excess[1]),
                _mm256_packs_epi16(excess[2], excess[3]),
            )
        };
        INTERLEAVED_NIBBLES[usize::from(self.find_zero_lanes(&cast(lanes)))]
    }

    #[inline(always)]
    fn transpose_words(self, rows: [[u32; 4]; 8]) -> [[u32; 8]; 4] {
        let rows: [__m128i; 8] = cast(rows);
        // SAFETY: `self` proves processor support.
        unsafe {
            let (even, odd) = (
                [
                    _mm256_set_m128i(rows[4], rows[0]),
                    _mm256_set_m128i(rows[6], rows[2]),
                ],
                [
                    _mm256_set_m128i(rows[5], rows[1]),
                    _mm256_set_m128i(rows[7], rows[3]),
                ],
            );
            let low = [
                _mm256_unpacklo_epi32(even[0], odd[0]),
                _mm256_unpacklo_epi32(even[1], odd[1]),
            ];
            let high = [
                _mm256_unpackhi_epi32(even[0], odd[0]),
                _mm256_unpackhi_epi32(even[1], odd[1]),
            ];
            cast([
                _mm256_unpacklo_epi64(low[0], low[1]),
                _mm256_unpackhi_epi64(low[0], low[1]),
                _mm256_unpacklo_epi64(high[0], high[1]),
                _mm256_unpackhi_epi64(high[0], high[1]),
            ])
        }
    }

    #[inline(always)]
    fn find_zero_lanes(self, lanes: &[u32; 8]) -> u8 {
        // SAFETY: `self` proves processor support.
        unsafe {
            let is_equal = _mm256_cmpeq_epi32(cast(*lanes), _mm256_setzero_si256());
            _mm256_movemask_ps(_mm256_castsi256_ps(is_equal)).to_le_bytes()[0]
        }
    }
}
