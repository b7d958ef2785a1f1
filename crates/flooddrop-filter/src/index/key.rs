//! The key of a table, and its hash function.

use rand::RngExt;
use rand::rngs::SmallRng;

use crate::pattern::{DIMENSION_COUNT, DIMENSIONS, Dimension, Point, Region, WORD_COUNT};

/// A rule that overlaps more cells than this does not fit the key.
pub(super) const MAX_CELL_COUNT: u32 = 64;

/// Returns the number of cells of `2^shift` values that `min..=max` overlaps. Any number above
/// [`MAX_CELL_COUNT`] is returned as one above it.
#[inline]
pub(super) fn count_range_cells(min: u32, max: u32, shift: u32) -> u32 {
    (max.unbounded_shr(shift) - min.unbounded_shr(shift)).min(MAX_CELL_COUNT) + 1
}

/// A prefix of each dimension. It divides the headers into a grid of cells.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Key {
    /// The number of low bits that the key omits from each dimension.
    shifts: [u32; DIMENSION_COUNT],
    /// Bit `n` is set if the prefix of dimension `n` is not empty.
    dimension_set: u32,
}

/// Returns the positions of the set bits of `bits`.
#[inline]
fn iter_set_bits(mut bits: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let position = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        position
    })
}

impl Default for Key {
    /// Returns the key with a single cell.
    fn default() -> Self {
        Self {
            shifts: DIMENSIONS.map(|dimension| dimension.bit_count),
            dimension_set: 0,
        }
    }
}

impl Key {
    /// Returns a key on the whole bytes of the narrowest dimension of `region`. Rules of a similar
    /// shape are likely to fit it too.
    pub(super) fn from_region(region: &Region) -> Self {
        (0..DIMENSION_COUNT)
            .rev()
            .map(|dimension| {
                let shift = region.count_free_bits(dimension).next_multiple_of(8);
                Self::default().with_shift(dimension, shift.min(DIMENSIONS[dimension].bit_count))
            })
            .max_by_key(Self::count_bits)
            .unwrap_or_default()
    }

    pub(super) fn get_shift(&self, dimension: usize) -> u32 {
        self.shifts[dimension]
    }

    pub(super) fn with_shift(mut self, dimension: usize, shift: u32) -> Self {
        self.shifts[dimension] = shift;
        self.dimension_set &= !(1 << dimension);
        self.dimension_set |= u32::from(shift < DIMENSIONS[dimension].bit_count) << dimension;
        self
    }

    /// Returns each dimension whose prefix is not empty, with its shift.
    #[inline]
    pub(super) fn iter_shifts(&self) -> impl Iterator<Item = (usize, u32)> {
        iter_set_bits(self.dimension_set).map(|dimension| (dimension, self.shifts[dimension]))
    }

    /// Returns whether this key has the dimensions of `other`, each at most one bit shorter, and more.
    #[inline]
    pub(super) fn refines(&self, other: &Self) -> bool {
        self.dimension_set > other.dimension_set
            && other.dimension_set & !self.dimension_set == 0
            && other
                .iter_shifts()
                .all(|(dimension, shift)| self.shifts[dimension] <= shift + 1)
    }

    pub(super) fn count_bits(&self) -> u32 {
        self.iter_shifts()
            .map(|(dimension, shift)| DIMENSIONS[dimension].bit_count - shift)
            .sum()
    }

    /// Returns the number of cells that `region` overlaps, unless it exceeds [`MAX_CELL_COUNT`].
    #[inline]
    pub(super) fn count_cells(&self, region: &Region) -> Option<u32> {
        let count = self.iter_shifts().fold(1_u32, |count, (dimension, shift)| {
            count.saturating_mul(count_range_cells(
                region.min[dimension],
                region.max[dimension],
                shift,
            ))
        });
        (count <= MAX_CELL_COUNT).then_some(count)
    }

    /// Returns the intersection of `region` with each cell that it overlaps, if it fits the key.
    pub(super) fn iter_cells(self, region: &Region) -> impl Iterator<Item = Region> {
        (0..self.count_cells(region).unwrap_or(0)).map(move |mut cell_number| {
            let mut cell = *region;
            for (dimension, shift) in self.iter_shifts() {
                let (min, max) = (region.min[dimension], region.max[dimension]);
                let count = count_range_cells(min, max, shift);
                let first = ((min >> shift) + cell_number % count) << shift;
                cell.min[dimension] = min.max(first);
                cell.max[dimension] = max.min(first | !(u32::MAX << shift));
                cell_number /= count;
            }
            cell
        })
    }

    /// Overwrites the bits of the key in `point` with those of `source`.
    pub(super) fn copy_bits(&self, point: &mut Point, source: &Point) {
        for (dimension, shift) in self.iter_shifts() {
            point[dimension] ^= (point[dimension] ^ source[dimension]) & u32::MAX << shift;
        }
    }
}

/// A randomly keyed hash of the header bits of a key. It has only 32-bit operations, so that a
/// loop over many packets is vectorized.
#[derive(Clone, Copy)]
pub struct KeyHasher {
    masks: [u32; WORD_COUNT],
    /// Bit `n` is set if `masks[n]` is not zero. At least one bit is set.
    word_set: u32,
    /// The random part of the function.
    pub mixer: Mixer,
}

/// For each word, a hash adds it to the state, multiplies by `multiplier`, and xors the high half of
/// the product into the low half.
#[derive(Clone, Copy)]
pub struct Mixer {
    /// The state before the first word.
    pub initial_state: u32,
    /// An odd number.
    pub multiplier: u32,
}

impl Mixer {
    #[inline(always)]
    pub(crate) fn mix_word(self, state: u32, masked_word: u32) -> u32 {
        let product = state
            .wrapping_add(masked_word)
            .wrapping_mul(self.multiplier);
        product ^ product >> 16
    }
}

impl KeyHasher {
    /// The hash is `product ^ product >> 15`, where `product` is the last state times this.
    pub const FINAL_MULTIPLIER: u32 = 0x9e37_79b1;

    pub(super) fn new(key: &Key, rng: &mut SmallRng) -> Self {
        let masks = select_key_bits(key, &DIMENSIONS.map(Dimension::get_max_value));
        let word_set: u32 = (0..WORD_COUNT)
            .map(|index| u32::from(masks[index] != 0) << index)
            .sum();
        Self {
            masks,
            word_set: word_set.max(1),
            mixer: Mixer {
                initial_state: rng.random(),
                multiplier: rng.random::<u32>() | 1,
            },
        }
    }

    /// Returns the index and the mask of each header word that the [`Mixer`] takes.
    #[inline(always)]
    pub fn iter_masks(&self) -> impl Iterator<Item = (usize, u32)> {
        iter_set_bits(self.word_set).map(|index| (index, self.masks[index]))
    }

    #[inline(always)]
    pub(crate) fn finish_hash(state: u32) -> u32 {
        let product = state.wrapping_mul(Self::FINAL_MULTIPLIER);
        product ^ product >> 15
    }

    /// Returns the function for the packets whose payload has `payload_hash`.
    #[inline]
    pub(super) fn with_payload_hash(mut self, payload_hash: u32) -> Self {
        self.mixer.initial_state = self.mixer.initial_state.wrapping_add(payload_hash);
        self
    }

    #[inline]
    pub(super) fn hash_point(&self, key: &Key, point: &Point) -> u32 {
        let words = select_key_bits(key, point);
        let mix_word = |state, index: usize| self.mixer.mix_word(state, words[index]);
        Self::finish_hash(iter_set_bits(self.word_set).fold(self.mixer.initial_state, mix_word))
    }
}

/// Returns the words of a header that has the bits of `key` from `point`, and zeros elsewhere.
#[inline]
fn select_key_bits(key: &Key, point: &Point) -> [u32; WORD_COUNT] {
    let mut words = [0; WORD_COUNT];
    for (dimension, shift) in key.iter_shifts() {
        let (word_index, position) = DIMENSIONS[dimension].locate_bits();
        words[word_index] |= (point[dimension] & u32::MAX << shift) << position;
    }
    words
}
