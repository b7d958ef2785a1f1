//! A set of rule numbers, most of which are close to each other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const WORD_BITS: u64 = u64::BITS as u64;

/// The nonzero words of a bitmap, by index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct NumberBitmap(BTreeMap<u64, u64>);

const fn get_bit(number: u64) -> u64 {
    1 << (number % WORD_BITS)
}

impl NumberBitmap {
    pub(super) fn contains(&self, number: u64) -> bool {
        (self.0.get(&(number / WORD_BITS))).is_some_and(|word| word & get_bit(number) != 0)
    }

    /// Returns whether `number` is new.
    pub(super) fn insert(&mut self, number: u64) -> bool {
        let word = self.0.entry(number / WORD_BITS).or_default();
        std::mem::replace(word, *word | get_bit(number)) != *word
    }

    /// Returns whether `number` was present.
    pub(super) fn remove(&mut self, number: u64) -> bool {
        let Some(word) = self.0.get_mut(&(number / WORD_BITS)) else {
            return false;
        };
        let was_present = *word & get_bit(number) != 0;
        *word &= !get_bit(number);
        if *word == 0 {
            self.0.remove(&(number / WORD_BITS));
        }
        was_present
    }

    pub(super) fn find_first(&self) -> Option<u64> {
        let (index, word) = self.0.first_key_value()?;
        Some(index * WORD_BITS + u64::from(word.trailing_zeros()))
    }
}
