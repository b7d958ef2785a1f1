//! Named sets of source addresses, which any number of rules refer to.

mod tree;

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::tree::{FamilyTree, MAX_TREE_DEPTH, NODE_KEY_COUNT, SearchTree, V4Node, V6Node};
use crate::{AddressRange, Digest, Family, NameFormat, ValueError};

/// The log sends a large set in parts of at most this size, so that urgent changes can pass it.
const MAX_CHUNK_BYTES: usize = 8 << 10;
/// The largest [`ChunkHeader`], and the largest pair of [`Distance`]s.
const MAX_ITEM_BYTES: usize = 40;
const NAME_FORMAT: NameFormat = NameFormat {
    max_bytes: 64,
    punctuation: "._-",
};

/// The sets by name.
pub type SourceSets = BTreeMap<Arc<str>, Arc<SourceSet>>;

/// Starts each chunk, so that a replica learns the size and the breadth of a set without reading it.
/// For each range, its distance from the end of the chunk's previous one follows, and its size.
#[derive(Serialize, Deserialize)]
struct ChunkHeader {
    is_ipv6: bool,
    range_count: u16,
    has_broad_range: bool,
}

/// A difference of left-aligned addresses, as an odd number and its shift. Most take 2 or 3 bytes.
#[derive(Serialize, Deserialize)]
struct Distance(u128, u8);

impl Distance {
    fn new(difference: u128) -> Self {
        let shift = difference.trailing_zeros() % u128::BITS;
        Self(difference >> shift, shift.to_le_bytes()[0])
    }

    const fn get_difference(&self) -> u128 {
        self.0.wrapping_shl(self.1 as u32)
    }
}

/// Returns the difference between consecutive left-aligned addresses.
const fn get_step(family: Family) -> u128 {
    1 << (128 - family.bit_count())
}

/// An immutable set of addresses, in the compact form that the log stores and sends.
#[derive(Default)]
pub struct SourceSet {
    chunks: Vec<Bytes>,
    digest: Digest,
    /// Built by the first lookup, so a replica never has one.
    tree: OnceLock<SearchTree>,
}

/// Checks the name of a set.
pub fn validate_set_name(name: &str) -> Result<(), ValueError> {
    NAME_FORMAT.validate_name("set", name)
}

/// Sorts `ranges`, and joins those that overlap or touch.
fn merge_ranges(ranges: &mut Vec<AddressRange>) {
    ranges.sort_unstable();
    ranges.dedup_by(|next, previous| {
        let ([first, last], [next_first, next_last]) = (previous.bounds(), next.bounds());
        let family = previous.family();
        let is_joined =
            family == next.family() && next_first <= last.saturating_add(get_step(family));
        if is_joined {
            *previous = AddressRange::new(family, first, last.max(next_last)).unwrap_or(*previous);
        }
        is_joined
    });
}

/// Removes the first of `ranges`, which are of one family, and returns their chunk.
fn encode_chunk(family: Family, ranges: &mut &[AddressRange]) -> Bytes {
    let mut header = ChunkHeader {
        is_ipv6: family == Family::V6,
        range_count: 0,
        has_broad_range: false,
    };
    let (mut body, mut end) = (Vec::new(), 0);
    while body.len() + 2 * MAX_ITEM_BYTES <= MAX_CHUNK_BYTES
        && let Some(range) = ranges.split_off_first()
    {
        let [first, last] = range.bounds();
        let gap = first - std::mem::replace(&mut end, last.wrapping_add(get_step(family)));
        append_value(
            &mut body,
            &[gap, end.wrapping_sub(first)].map(Distance::new),
        );
        header.range_count += 1;
        header.has_broad_range |= range.is_broad();
    }
    let mut chunk = Vec::new();
    append_value(&mut chunk, &header);
    [chunk, body].concat().into()
}

fn append_value(output: &mut Vec<u8>, value: &impl Serialize) {
    let mut buffer = [0; MAX_ITEM_BYTES];
    output.extend_from_slice(postcard::to_slice(value, &mut buffer).expect("an item fits"));
}

/// Returns the ranges of `chunk`, up to the first malformed one.
fn decode_chunk(chunk: &[u8]) -> impl Iterator<Item = AddressRange> {
    let parts = postcard::take_from_bytes::<ChunkHeader>(chunk).into_iter();
    parts.flat_map(|(header, mut body)| {
        let family = [Family::V4, Family::V6][usize::from(header.is_ipv6)];
        let mut end = 0_u128;
        (0..header.range_count).map_while(move |_| {
            let distances: [Distance; 2];
            (distances, body) = postcard::take_from_bytes(body).ok()?;
            let first = end.wrapping_add(distances[0].get_difference());
            end = first.wrapping_add(distances[1].get_difference());
            AddressRange::new(family, first, end.wrapping_sub(get_step(family)))
        })
    })
}

impl SourceSet {
    /// The most ranges of one set, after adjacent ones have been joined.
    pub const MAX_RANGE_COUNT: usize = 1_000_000;

    /// Creates the union of `ranges`.
    pub fn from_ranges(mut ranges: Vec<AddressRange>) -> Self {
        merge_ranges(&mut ranges);
        let mut chunks = Vec::new();
        for mut remaining in ranges.chunk_by(|left, right| left.family() == right.family()) {
            while let Some(first) = remaining.first() {
                chunks.push(encode_chunk(first.family(), &mut remaining));
            }
        }
        Self::from_chunks(chunks)
    }

    /// Reverses [`Self::chunks`]. It only hashes them. Malformed ranges are not in the set.
    pub fn from_chunks(chunks: Vec<Bytes>) -> Self {
        let mut hasher = blake3::Hasher::new();
        for chunk in &chunks {
            hasher.update(blake3::hash(chunk).as_bytes());
        }
        Self {
            chunks,
            digest: hasher.finalize().into(),
            tree: OnceLock::new(),
        }
    }

    /// Returns the encoding, in self-contained parts of at most 8 KiB.
    pub fn chunks(&self) -> &[Bytes] {
        &self.chunks
    }

    /// Returns the hash of the encoding.
    pub const fn digest(&self) -> &Digest {
        &self.digest
    }

    fn iter_headers(&self) -> impl Iterator<Item = ChunkHeader> {
        (self.chunks.iter()).filter_map(|chunk| Some(postcard::take_from_bytes(chunk).ok()?.0))
    }

    /// Returns the number of separate ranges.
    pub fn count_ranges(&self) -> usize {
        (self
            .iter_headers()
            .map(|header| usize::from(header.range_count)))
        .sum()
    }

    /// Returns whether [`AddressRange::is_broad`] holds for one of the ranges.
    pub fn is_broad(&self) -> bool {
        self.iter_headers().any(|header| header.has_broad_range)
    }

    /// Returns the separate ranges, in ascending order.
    pub fn iter_ranges(&self) -> impl Iterator<Item = AddressRange> {
        let ranges = self.chunks.iter().flat_map(|chunk| decode_chunk(chunk));
        ranges.take(Self::MAX_RANGE_COUNT)
    }

    /// Returns the structure for lookups. The first call builds it, in time linear in the size.
    pub fn get_tree(&self) -> &SearchTree {
        self.tree
            .get_or_init(|| SearchTree::build(self.iter_ranges()))
    }

    /// Returns whether the set has the left-aligned address `bits`.
    #[inline]
    pub fn contains(&self, family: Family, bits: u128) -> bool {
        self.get_tree().contains(family, bits)
    }
}

impl PartialEq for SourceSet {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for SourceSet {}

impl Hash for SourceSet {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.digest.hash(hasher);
    }
}

impl fmt::Debug for SourceSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SourceSet({} ranges)", self.count_ranges())
    }
}

impl Serialize for SourceSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.chunks.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SourceSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_chunks)
    }
}
