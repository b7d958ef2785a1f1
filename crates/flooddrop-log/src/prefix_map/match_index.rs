//! Values indexed by a match, so that a lookup does not visit every rule of a destination.
//!
//! This is a tuple space search. The matches of one destination are grouped by their shape: the
//! fields in which they have a single value, and the length of their source prefix. A query that has
//! single values there too finds its candidates in each group by the hash of those values.

use flooddrop_core::{Field, Match, Prefix};
use xxhash_rust::xxh3::xxh3_64;

use super::{Key, PrefixMap, Subkey, get_last_host};

/// After this many entries that are no candidates, a search of the tree is faster than a scan.
const MAX_SKIPPED_ENTRIES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    /// Bit `field` is set if the match has a single value of it.
    exact_fields: [u8; 2],
    /// 0 without a source prefix.
    source_length: u8,
}

impl Shape {
    fn new(matcher: &Match) -> Self {
        let exact = matcher.iter_ranges().filter(|(_, range)| range.is_exact());
        let mask: u16 = exact.map(|(field, _)| 1 << field as u8).sum();
        Self {
            exact_fields: mask.to_be_bytes(),
            source_length: matcher.src_addr.map_or(0, |prefix| prefix.length()),
        }
    }

    const fn get_mask(self) -> u16 {
        u16::from_be_bytes(self.exact_fields)
    }

    /// Returns whether a match of this shape can cover one of the shape `other`.
    const fn can_cover(self, other: Self) -> bool {
        self.get_mask() & !other.get_mask() == 0 && self.source_length <= other.source_length
    }

    /// Hashes the values of `matcher`, whose own shape this one must be able to cover.
    fn hash_values(self, matcher: &Match) -> [u8; 3] {
        let mut values = [[0; 4]; Field::COUNT + 4];
        for (field, range) in matcher.iter_ranges() {
            if self.get_mask() >> field as u8 & 1 == 1 {
                values[field as usize] = range.min.to_le_bytes();
            }
        }
        let source =
            (matcher.src_addr).map_or(0, |prefix| prefix.truncate(self.source_length).bits());
        values[Field::COUNT..].copy_from_slice(source.to_le_bytes().as_chunks().0);
        let [first, second, third, ..] = xxh3_64(values.as_flattened()).to_le_bytes();
        [first, second, third]
    }
}

/// Its fields are byte arrays, so that a whole [`Key`] still takes 32 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Slot {
    shape: Shape,
    hash: [u8; 3],
    number: [u8; 8],
}

impl Slot {
    const fn from_byte(byte: u8) -> Self {
        Self {
            shape: Shape {
                exact_fields: [byte; 2],
                source_length: byte,
            },
            hash: [byte; 3],
            number: [byte; 8],
        }
    }
}

impl Subkey for Slot {
    const MIN: Self = Self::from_byte(0);
    const MAX: Self = Self::from_byte(u8::MAX);
}

/// How the indexed matches must relate to that of a query.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MatchRelation {
    Covering,
    Covered,
    Overlapping,
    /// Only the destinations must overlap.
    Any,
}

/// A match without a destination is neither indexed nor finds anything.
#[derive(Clone, Debug)]
pub(crate) struct MatchIndex<T>(PrefixMap<T, Slot>);

impl<T> Default for MatchIndex<T> {
    fn default() -> Self {
        Self(PrefixMap::default())
    }
}

/// Where a match with a number is in a [`MatchIndex`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IndexKey((Prefix, Slot));

impl IndexKey {
    pub(crate) fn new(matcher: &Match, number: u64) -> Option<Self> {
        let shape = Shape::new(matcher);
        let slot = Slot {
            shape,
            hash: shape.hash_values(matcher),
            number: number.to_be_bytes(),
        };
        Some(Self((matcher.dst_addr?, slot)))
    }
}

impl<T> MatchIndex<T> {
    pub(crate) fn insert(&mut self, key: IndexKey, value: T) {
        self.0.insert(key.0, value);
    }

    pub(crate) fn remove(&mut self, key: IndexKey) {
        self.0.remove(&key.0);
    }

    /// Returns a superset of the entries that have `relation` to `matcher`, with their numbers.
    ///
    /// The state machine's results depend on the order: first the destinations around that of
    /// `matcher`, longest first, then those inside it, ascending, and within each by number.
    pub(crate) fn find_candidates(
        &self,
        matcher: &Match,
        relation: MatchRelation,
    ) -> Vec<(u64, &T)> {
        let (mut candidates, Some(destination)) = (Vec::new(), matcher.dst_addr) else {
            return Vec::new();
        };
        let mut search = |first, last| {
            let start_index = candidates.len();
            self.search_range(first, last, matcher, relation, &mut candidates);
            candidates[start_index..]
                .sort_unstable_by_key(|(key, _)| key.map_subkey(|slot| slot.number));
        };
        if relation == MatchRelation::Covering {
            (self.0.iter_ancestors(destination, destination.length() + 1))
                .for_each(|prefix| search(prefix, prefix));
        } else {
            if relation != MatchRelation::Covered {
                (self.0.iter_ancestors(destination, destination.length()))
                    .for_each(|prefix| search(prefix, prefix));
            }
            search(destination, get_last_host(destination));
        }
        let entries = candidates.into_iter();
        entries
            .map(|(key, value)| (u64::from_be_bytes(key.subkey.number), value))
            .collect()
    }

    fn search_range<'a>(
        &'a self,
        first: Prefix,
        last: Prefix,
        matcher: &Match,
        relation: MatchRelation,
        candidates: &mut Vec<(Key<Slot>, &'a T)>,
    ) {
        let (own_shape, end) = (Shape::new(matcher), Key::new(last, Slot::MAX));
        let mut entries = self.0.iter_range(Key::new(first, Slot::MIN)..=end);
        let (mut group, mut skipped_count) = (None, 0);
        while let Some((key, value)) = entries.next() {
            let Slot { shape, hash, .. } = key.subkey;
            let selection = match group {
                Some((group_shape, selection)) if group_shape == shape => selection,
                _ => select_group(shape, own_shape, matcher, relation),
            };
            group = Some((shape, selection));
            let next_slot = match selection {
                Selection::Hash(expected) if hash < expected => Slot {
                    shape,
                    hash: expected,
                    ..Slot::MIN
                },
                Selection::Hash(expected) if hash > expected => Slot { shape, ..Slot::MAX },
                Selection::None => Slot { shape, ..Slot::MAX },
                Selection::All | Selection::Hash(_) => {
                    candidates.push((*key, value));
                    skipped_count = 0;
                    continue;
                }
            };
            skipped_count += 1;
            if skipped_count >= MAX_SKIPPED_ENTRIES && next_slot > key.subkey {
                (entries, skipped_count) =
                    (self.0.iter_range(key.map_subkey(|_| next_slot)..=end), 0);
            }
        }
    }
}

/// The candidates among the entries of one shape.
#[derive(Clone, Copy)]
enum Selection {
    None,
    Hash([u8; 3]),
    All,
}

fn select_group(
    shape: Shape,
    query_shape: Shape,
    query: &Match,
    relation: MatchRelation,
) -> Selection {
    match relation {
        MatchRelation::Any => Selection::All,
        MatchRelation::Covered if !query_shape.can_cover(shape) => Selection::None,
        _ if shape.can_cover(query_shape) => Selection::Hash(shape.hash_values(query)),
        MatchRelation::Covering => Selection::None,
        MatchRelation::Covered | MatchRelation::Overlapping => Selection::All,
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn generate_match(random: &mut SmallRng) -> Match {
        let terms: [&[&str]; 5] = [
            &[
                "dst_addr=192.0.2.0/24",
                "dst_addr=192.0.2.0/30",
                "dst_addr=192.0.2.1",
                "dst_addr=192.0.2.9",
                "dst_addr=192.0.2.1-192.0.2.2",
            ],
            &[
                "",
                "",
                "src_addr=0.0.0.0/0",
                "src_addr=198.51.100.0/24",
                "src_addr=198.51.100.7",
                "src_addr=203.0.113.7",
                "src_addr=198.51.100.5-198.51.100.7",
            ],
            &["protocol=udp", "protocol=tcp"],
            &["", "src_port=53", "src_port=123", "src_port=1-100"],
            &["", "length=100", "length=200", "length=50-150"],
        ];
        let text = terms
            .map(|choices| *choices.choose(random).unwrap())
            .join(" ");
        text.parse().unwrap()
    }

    #[test]
    fn lookups_equal_a_scan_by_destination_and_number() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut index, mut reference) = (MatchIndex::default(), PrefixMap::default());
        for _ in 0..2000 {
            let (matcher, number) = (generate_match(&mut random), random.random());
            index.insert(IndexKey::new(&matcher, number).unwrap(), matcher.clone());
            reference.insert((matcher.dst_addr.unwrap(), number), matcher);
        }
        for _ in 0..500 {
            let query = generate_match(&mut random);
            for relation in [
                MatchRelation::Covering,
                MatchRelation::Covered,
                MatchRelation::Overlapping,
            ] {
                let is_related = |(_, other): &(u64, &Match)| match relation {
                    MatchRelation::Covering => other.covers(&query),
                    MatchRelation::Covered => query.covers(other),
                    _ => query.overlaps(other),
                };
                let destination = query.dst_addr.unwrap();
                let expected: Vec<_> = if relation == MatchRelation::Covering {
                    reference
                        .iter_around(destination, destination.length() + 1)
                        .filter(is_related)
                        .collect()
                } else {
                    reference
                        .iter_overlapping(destination)
                        .filter(is_related)
                        .collect()
                };
                let found = index.find_candidates(&query, relation).into_iter();
                assert_eq!(
                    found.filter(is_related).collect::<Vec<_>>(),
                    expected,
                    "{query}"
                );
            }
        }
    }

    #[test]
    fn rules_that_differ_in_a_single_value_are_no_candidates() {
        for template in ["src_port=#", "length=#", "src_addr=2001:db8:#::/48"] {
            let build_match = |value: u64| -> Match {
                let term = template.replace('#', &value.to_string());
                format!("dst_addr=2001:db8::1 protocol=udp {term}")
                    .parse()
                    .unwrap()
            };
            let mut index = MatchIndex::default();
            (100..1100).for_each(|value| {
                index.insert(IndexKey::new(&build_match(value), value).unwrap(), ());
            });
            let candidates = index.find_candidates(&build_match(500), MatchRelation::Overlapping);
            assert_eq!(candidates, [(500, &())], "{template}");
        }
        assert_eq!(size_of::<Key<Slot>>(), 32);
    }
}
