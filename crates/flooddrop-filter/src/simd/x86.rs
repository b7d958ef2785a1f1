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

use super::{Kernel, NodeGroup};
use crate::pattern::PackedPattern;
use crate::tree::{Block, NodeKind, NodeRef};

/// The byte shuffle that computes [`crate::pattern::extract_key`], followed by the flags. Its input
/// is the last 16 bytes of a header, the first 32 bits of each address, and the last 8 bytes again.
/// Index -1 gives zero.
const KEY_SHUFFLE: [[i8; 16]; 2] = [
    [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, -1, 13, -1],
    [0, 1, 2, 3, 4, 5, 6, 7, 14, 15, -1, -1, -1, -1, -1, -1],
];
const KEY_LANES: [i64; 4] = [-1, -1, -1, 0];
const KEY_AND_FLAG_LANES: [i64; 4] = [-1, -1, -1, 0xffff];

/// The positions of the set bits of each byte.
static BIT_POSITIONS: [[u8; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut byte = 0;
    while byte < 256 {
        let (mut position, mut count) = (0, 0);
        while position < 8 {
            table[byte][count] = position;
            count += byte >> position & 1;
            position += 1;
        }
        byte += 1;
    }
    table
};

/// Proof that the processor has the features of [`run_with_avx2`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Avx2(());

impl Avx2 {
    pub(super) fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt");
        is_supported.then_some(Self(()))
    }
}

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
fn run_with_avx2<R>(function: impl FnOnce() -> R) -> R {
    function()
}

impl Kernel for Avx2 {
    #[inline(always)]
    fn prefetch_line<T>(self, value: &T) {
        // SAFETY: a prefetch has no effect on the program, and `value` is a valid reference.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast()) }
    }

    #[inline(always)]
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R {
        // SAFETY: `self` proves processor support.
        unsafe { run_with_avx2(function) }
    }

    #[inline(always)]
    fn match_key(self, pattern: &PackedPattern, header: &PacketHeader) -> bool {
        let [minima, spans]: [__m256i; 2] = cast(pattern.get_range_vectors());
        let [destination, source, fields]: [__m128i; 3] = cast(*header);
        // SAFETY: `self` proves processor support.
        unsafe {
            let addresses = _mm_unpackhi_epi32(destination, source);
            let unordered = _mm256_set_m128i(_mm_unpackhi_epi64(addresses, fields), fields);
            let key = _mm256_shuffle_epi8(unordered, cast(KEY_SHUFFLE));
            // The flags are masked, and then tested as a range whose span is zero.
            let key = _mm256_and_si256(key, _mm256_or_si256(spans, cast(KEY_LANES)));
            let spans = _mm256_and_si256(spans, cast(KEY_LANES));
            let excess = _mm256_subs_epu16(_mm256_sub_epi16(key, minima), spans);
            _mm256_testz_si256(excess, cast(KEY_AND_FLAG_LANES)) != 0
        }
    }

    #[inline(always)]
    fn match_block(self, block: &Block, header: &PacketHeader) -> u8 {
        let (minima, spans): ([__m256i; 2], [__m256i; 2]) = (cast(block.minima), cast(block.spans));
        let mut child_set = 0;
        // SAFETY: `self` proves processor support.
        unsafe {
            let keys = _mm256_set1_epi64x(cast(block.extract_key(header)));
            for half in 0..2 {
                let excess = _mm256_subs_epu16(_mm256_sub_epi16(keys, minima[half]), spans[half]);
                let is_inside = _mm256_cmpeq_epi64(excess, _mm256_setzero_si256());
                child_set |= _mm256_movemask_pd(_mm256_castsi256_pd(is_inside)) << (4 * half);
            }
        }
        child_set.to_le_bytes()[0]
    }

    #[inline(always)]
    fn select_nodes(self, nodes: &NodeGroup, kind: NodeKind, output: &mut NodeGroup) -> usize {
        let mut count = 0;
        for half in cast::<_, [__m256i; 2]>(*nodes) {
            // SAFETY: `self` proves processor support.
            unsafe {
                let offsets = _mm256_sub_epi32(half, cast([NodeRef::get_first_value(kind); 8]));
                let limited = _mm256_min_epu32(offsets, cast([NodeRef::VALUES_PER_KIND - 1; 8]));
                let has_kind = _mm256_castsi256_ps(_mm256_cmpeq_epi32(offsets, limited));
                let lane_set = _mm256_movemask_ps(has_kind).to_le_bytes()[0];
                let positions = _mm_cvtsi64_si128(cast(BIT_POSITIONS[usize::from(lane_set)]));
                let selected = _mm256_permutevar8x32_epi32(half, _mm256_cvtepu8_epi32(positions));
                output[count..count + 8].copy_from_slice(&cast::<_, [NodeRef; 8]>(selected));
                count += lane_set.count_ones() as usize;
            }
        }
        count
    }
}

/// Proof that the processor has the features of [`run_with_avx512`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Avx512(Avx2);

impl Avx512 {
    pub(super) fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl");
        Avx2::detect().filter(|_| is_supported).map(Self)
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,bmi1,bmi2,popcnt")]
fn run_with_avx512<R>(function: impl FnOnce() -> R) -> R {
    function()
}

impl Kernel for Avx512 {
    #[inline(always)]
    fn prefetch_line<T>(self, value: &T) {
        self.0.prefetch_line(value);
    }

    #[inline(always)]
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R {
        // SAFETY: `self` proves processor support.
        unsafe { run_with_avx512(function) }
    }

    #[inline(always)]
    fn match_key(self, pattern: &PackedPattern, header: &PacketHeader) -> bool {
        self.0.match_key(pattern, header)
    }

    #[inline(always)]
    fn match_block(self, block: &Block, header: &PacketHeader) -> u8 {
        let [destination, source, fields]: [__m128i; 3] = cast(*header);
        // SAFETY: `self` proves processor support.
        unsafe {
            let addresses = _mm512_castsi256_si512(_mm256_set_m128i(source, destination));
            let words = _mm512_permutexvar_epi16(
                _mm512_set1_epi64(cast(block.word_indices)),
                _mm512_inserti32x4::<2>(addresses, fields),
            );
            let keys = _mm512_and_si512(words, _mm512_set1_epi64(cast(block.masks)));
            let excess = _mm512_subs_epu16(
                _mm512_sub_epi16(keys, cast(block.minima)),
                cast(block.spans),
            );
            _mm512_testn_epi64_mask(excess, excess)
        }
    }

    #[inline(always)]
    fn select_nodes(self, nodes: &NodeGroup, kind: NodeKind, output: &mut NodeGroup) -> usize {
        // SAFETY: `self` proves processor support.
        unsafe {
            let offsets =
                _mm512_sub_epi32(cast(*nodes), cast([NodeRef::get_first_value(kind); 16]));
            let lane_set = _mm512_cmplt_epu32_mask(offsets, cast([NodeRef::VALUES_PER_KIND; 16]));
            *output = cast(_mm512_maskz_compress_epi32(lane_set, cast(*nodes)));
            lane_set.count_ones() as usize
        }
    }
}
