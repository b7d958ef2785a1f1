//! The condition on some bytes of the transport payload.

use std::fmt;
use std::str::FromStr;

use crate::ValueError;

/// Up to 8 bytes of the transport payload, compared under a mask. A shorter payload does not match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PayloadMatch {
    offset: u8,
    length: u8,
    /// Zero outside `mask`.
    value: [u8; Self::MAX_LENGTH],
    /// Zero from `length` on.
    mask: [u8; Self::MAX_LENGTH],
}

impl PayloadMatch {
    /// The most bytes, which are one machine word.
    pub const MAX_LENGTH: usize = 8;
    /// The highest offset, so that every condition lies in the first 64 bytes.
    pub const MAX_OFFSET: usize = 56;

    /// Creates the condition that the bytes from `offset` on equal `value` in the bits of `mask`.
    pub fn new(offset: usize, value: &[u8], mask: &[u8]) -> Result<Self, ValueError> {
        let length = value.len();
        let cause = if offset > Self::MAX_OFFSET {
            format!("offset is {offset}, expected at most {}", Self::MAX_OFFSET)
        } else if !(1..=Self::MAX_LENGTH).contains(&length) {
            format!(
                "value has {length} bytes, expected 1 to {}",
                Self::MAX_LENGTH
            )
        } else if mask.len() != length {
            format!("mask has {} bytes, but the value has {length}", mask.len())
        } else {
            let get_mask = |index: usize| mask.get(index).copied().unwrap_or(0);
            return Ok(Self {
                offset: offset.to_le_bytes()[0],
                length: length.to_le_bytes()[0],
                value: std::array::from_fn(|index| {
                    value.get(index).unwrap_or(&0) & get_mask(index)
                }),
                mask: std::array::from_fn(get_mask),
            });
        };
        Err(ValueError::new(format!("the payload {cause}")))
    }

    /// Returns the index of the first compared byte.
    pub const fn offset(&self) -> usize {
        self.offset as usize
    }

    /// Returns the least length of a matching payload.
    pub const fn end(&self) -> usize {
        (self.offset + self.length) as usize
    }

    /// Returns the expected bytes, which are zero outside the mask.
    pub fn value(&self) -> &[u8] {
        &self.value[..self.length.into()]
    }

    /// Returns the compared bits of each byte.
    pub fn mask(&self) -> &[u8] {
        &self.mask[..self.length.into()]
    }

    /// Returns whether every bit of the bytes is compared.
    pub fn is_exact(&self) -> bool {
        self.mask().iter().all(|mask| *mask == u8::MAX)
    }

    /// Returns whether `payload` has the bytes.
    #[inline]
    pub fn matches(&self, payload: &[u8]) -> bool {
        payload.get(self.offset()..self.end()).is_some_and(|bytes| {
            let expected = std::iter::zip(self.value, self.mask);
            (bytes.iter().zip(expected)).all(|(byte, (value, mask))| byte & mask == value)
        })
    }

    /// Returns the value and the mask at `index` of the payload.
    fn get_byte(&self, index: usize) -> [u8; 2] {
        let index = index.wrapping_sub(self.offset());
        [self.value, self.mask].map(|bytes| bytes.get(index).copied().unwrap_or(0))
    }

    /// Returns whether every payload that `other` matches also matches this.
    pub fn covers(&self, other: &Self) -> bool {
        self.end() <= other.end()
            && (self.offset()..self.end()).all(|index| {
                let ([value, mask], [other_value, other_mask]) =
                    (self.get_byte(index), other.get_byte(index));
                mask & !other_mask == 0 && other_value & mask == value
            })
    }

    /// Returns whether some payload matches both.
    pub fn overlaps(&self, other: &Self) -> bool {
        (self.offset()..self.end()).all(|index| {
            let ([value, mask], [other_value, other_mask]) =
                (self.get_byte(index), other.get_byte(index));
            (value ^ other_value) & mask & other_mask == 0
        })
    }
}

/// Parses pairs of hexadecimal digits, after an optional `0x`.
fn parse_bytes(text: &str) -> Option<Vec<u8>> {
    let digits = (text.strip_prefix("0x").or(text.strip_prefix("0X"))).unwrap_or(text);
    hex::decode(digits).ok()
}

impl FromStr for PayloadMatch {
    type Err = ValueError;

    /// Parses `OFFSET:HEX[/MASK]`.
    fn from_str(text: &str) -> Result<Self, ValueError> {
        let parse_parts = || {
            let (offset, bytes) = text.split_once(':')?;
            let (value, mask) = match bytes.split_once('/') {
                Some((value, mask)) => (parse_bytes(value)?, Some(parse_bytes(mask)?)),
                None => (parse_bytes(bytes)?, None),
            };
            Some((offset.parse().ok()?, value, mask))
        };
        let (offset, value, mask) = parse_parts().ok_or_else(|| {
            ValueError::new(format!(
                "payload {text:?} is invalid: expected OFFSET:HEX[/MASK] with a decimal offset and \
                 two digits for each byte, such as 8:c0ffee or 0:40/c0"
            ))
        })?;
        let mask = mask.unwrap_or_else(|| vec![u8::MAX; value.len()]);
        Self::new(offset, &value, &mask)
    }
}

impl fmt::Display for PayloadMatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.offset, hex::encode(self.value()))?;
        if self.is_exact() {
            return Ok(());
        }
        write!(formatter, "/{}", hex::encode(self.mask()))
    }
}
