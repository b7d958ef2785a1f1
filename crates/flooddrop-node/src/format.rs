//! The envelope of this crate's messages and stored values: a version byte, then postcard.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const FORMAT_VERSION: u8 = 1;

pub(crate) fn encode_into(value: &impl Serialize, buffer: &mut Vec<u8>) {
    buffer.push(FORMAT_VERSION);
    postcard::to_extend(value, buffer).expect("every sequence has a known length");
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(128);
    encode_into(value, &mut buffer);
    buffer
}

/// Returns the value at the start of `bytes` and the remainder, or `None` if it is malformed or has
/// another format version.
pub(crate) fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes.strip_prefix(&[FORMAT_VERSION])?).ok()
}

/// Ignores trailing bytes, so that a later release can append fields.
pub(crate) fn decode_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    decode_prefix(bytes).map(|(value, _)| value)
}

/// Hashes the encoding, which is the same on every platform.
pub(crate) fn hash_value(value: &impl Serialize) -> u64 {
    xxh3_64(&encode_value(value))
}
