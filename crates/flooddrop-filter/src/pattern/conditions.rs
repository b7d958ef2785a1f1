//! A pattern as conditions on header words, to test it against many packets at once.

use flooddrop_core::{Connection, PacketHeader};

use super::region::{ATTRIBUTES_DIMENSION, FLAGS_DIMENSION, PROTOCOL_DIMENSION};
use super::{ATTRIBUTE_MASK, DIMENSIONS, PackedPattern};

/// A range for the bits under `mask` of one 32-bit word of a header. The range may wrap around.
#[derive(Clone, Copy)]
pub(crate) struct WordCondition {
    pub(crate) word_index: usize,
    mask: u32,
    min: u32,
    span: u32,
}

impl WordCondition {
    fn new(dimension: usize, mask: u32, min: u32, max: u32) -> Self {
        let (word_index, position) = DIMENSIONS[dimension].locate_bits();
        let [mask, min, max] = [mask, min, max].map(|value| value << position);
        Self {
            word_index,
            mask,
            min,
            span: max.wrapping_sub(min),
        }
    }

    /// Sets some bit of `mismatches` for each of `words` that is outside the range.
    #[inline(always)]
    pub(crate) fn mark_mismatches(self, words: &[u32], mismatches: &mut [u32]) {
        for (mismatch, word) in mismatches.iter_mut().zip(words) {
            *mismatch |= (word & self.mask)
                .wrapping_sub(self.min)
                .saturating_sub(self.span);
        }
    }
}

/// Returns conditions whose conjunction equals `pattern`. There are none for some ranges of IPv6
/// addresses, for deferred conditions, or if opening packets are spared.
pub(crate) fn compute_conditions(pattern: &PackedPattern) -> Option<Vec<WordCondition>> {
    let (region, bounds) = (pattern.compute_region(), pattern.compute_bounds());
    if bounds.spares_opening
        || pattern.get_deferred().is_some()
        || region.get_address_bounds() != pattern.get_address_bounds()
    {
        return None;
    }
    let [flags, flag_mask] = pattern.head.get_flag_condition().map(u32::from);
    let mut conditions = vec![WordCondition::new(FLAGS_DIMENSION, flag_mask, flags, flags)];
    for (index, dimension) in DIMENSIONS[..FLAGS_DIMENSION].iter().enumerate() {
        let new = WordCondition::new(
            index,
            dimension.get_max_value(),
            region.min[index],
            region.max[index],
        );
        let equality = conditions
            .iter_mut()
            .find(|other| other.word_index == new.word_index && other.span | new.span == 0);
        match equality {
            Some(other) => (other.mask, other.min) = (other.mask | new.mask, other.min | new.min),
            None if new.span < new.mask => conditions.push(new),
            None => {}
        }
    }
    let protocols =
        (region.min[PROTOCOL_DIMENSION]..=region.max[PROTOCOL_DIMENSION]).map(|number| {
            (
                number,
                pattern.head.admits_protocol(number.to_le_bytes()[0]),
            )
        });
    exclude_values(PROTOCOL_DIMENSION, u8::MAX, protocols, &mut conditions);
    let attributes =
        (0..=ATTRIBUTE_MASK).map(|bits| (u32::from(bits), pattern.head.admits_attributes(bits)));
    let attributes = attributes.filter(|(bits, _)| bits & flag_mask >> 8 == flags >> 8);
    exclude_values(
        ATTRIBUTES_DIMENSION,
        ATTRIBUTE_MASK,
        attributes,
        &mut conditions,
    );
    let connections = Connection::ALL.into_iter().map(|state| {
        let bits = (state as u32) << PacketHeader::CONNECTION_MASK.trailing_zeros();
        (bits, bounds.excluded_connections >> state as u8 & 1 == 0)
    });
    exclude_values(
        ATTRIBUTES_DIMENSION,
        PacketHeader::CONNECTION_MASK,
        connections,
        &mut conditions,
    );
    Some(conditions)
}

/// Appends a condition that excludes each run of the ascending `values` that are paired with false.
fn exclude_values(
    dimension: usize,
    mask: u8,
    values: impl Iterator<Item = (u32, bool)>,
    conditions: &mut Vec<WordCondition>,
) {
    let mut values = values.peekable();
    while let Some((first, _)) = values.find(|(_, is_admitted)| !is_admitted) {
        let run = std::iter::from_fn(|| values.next_if(|(_, is_admitted)| !is_admitted));
        let last = run.last().map_or(first, |(value, _)| value);
        conditions.push(WordCondition::new(
            dimension,
            mask.into(),
            last + 1,
            first.wrapping_sub(1),
        ));
    }
}
