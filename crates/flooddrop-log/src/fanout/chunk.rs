//! A record as a sequence of compressed frames, and its reassembly.

use std::cell::RefCell;
use std::sync::OnceLock;

use bytes::Bytes;
use flooddrop_core::MonotonicTime;
use zstd::bulk::Decompressor;

use crate::FormatError;
use crate::format::{decode, encode};
use crate::message::UpstreamMessage;

/// The most bytes of a record in one chunk, before compression.
const MAX_CHUNK_BYTES: usize = 60 << 10;
/// Above a snapshot at the largest `rule_limit`.
const MAX_RECORD_BYTES: usize = 1 << 30;
/// A replica compresses on the thread that applies entries, so speed comes before the ratio.
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    /// Creating a context costs more than decompressing a short batch.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Fails if the result would exceed [`MAX_CHUNK_BYTES`].
pub(crate) fn decompress_chunk(bytes: &[u8]) -> Result<Vec<u8>, FormatError> {
    DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress(bytes, MAX_CHUNK_BYTES))
        .map_err(|error| FormatError::Malformed(format!("cannot decompress a chunk: {error}")))
}

/// An encoded [`UpstreamMessage::Chunk`]. A replica compresses it, and relays pass it on unchanged.
#[derive(Clone)]
pub(crate) struct ChunkFrame {
    pub(crate) frame: Bytes,
    uncompressed_frame: OnceLock<Bytes>,
}

impl ChunkFrame {
    pub(crate) const fn new(frame: Bytes) -> Self {
        Self {
            frame,
            uncompressed_frame: OnceLock::new(),
        }
    }

    pub(crate) fn split_record(record: &[u8]) -> Vec<Self> {
        let chunks = record.chunks(MAX_CHUNK_BYTES);
        let last_index = chunks.len().saturating_sub(1);
        let encode_chunk = |(index, chunk)| {
            let bytes = zstd::bulk::compress(chunk, COMPRESSION_LEVEL)
                .expect("zstd allocates a buffer for the worst case");
            Self::new(encode(&UpstreamMessage::Chunk {
                is_first: index == 0,
                remaining_count: last_index - index,
                bytes: &bytes,
            }))
        };
        chunks.enumerate().map(encode_chunk).collect()
    }

    /// Returns the frame for a subscriber of release 0.3.0.
    pub(crate) fn get_uncompressed_frame(&self) -> &Bytes {
        self.uncompressed_frame.get_or_init(|| {
            let Ok(UpstreamMessage::Chunk {
                is_first,
                remaining_count,
                bytes,
            }) = decode(&self.frame)
            else {
                unreachable!("the frame was encoded or decoded as a chunk")
            };
            encode(&UpstreamMessage::UncompressedChunk {
                is_first,
                is_last: remaining_count == 0,
                bytes: &decompress_chunk(bytes).expect("this node compressed or read the chunk"),
            })
        })
    }
}

/// The chunks of a record that have arrived on one connection.
pub(crate) struct PartialRecord {
    pub(crate) started_at: MonotonicTime,
    pub(crate) bytes: Vec<u8>,
    /// Empty if the upstream sends uncompressed chunks.
    pub(crate) frames: Vec<ChunkFrame>,
    /// The chunks that are still to come, by the upstream's word.
    pub(crate) remaining_count: usize,
}

impl PartialRecord {
    pub(crate) const fn new(now: MonotonicTime) -> Self {
        Self {
            started_at: now,
            bytes: Vec::new(),
            frames: Vec::new(),
            remaining_count: 0,
        }
    }

    pub(crate) fn push_chunk(
        &mut self,
        bytes: Vec<u8>,
        remaining_count: usize,
        frame: Option<ChunkFrame>,
    ) -> Result<(), FormatError> {
        // Only the last chunk may be short, so the frames are bounded too.
        if remaining_count > 0 && bytes.len() < MAX_CHUNK_BYTES
            || self.bytes.len() + bytes.len() > MAX_RECORD_BYTES
        {
            return Err(FormatError::Malformed(format!(
                "a record exceeds {MAX_RECORD_BYTES} bytes, or has a chunk of under {MAX_CHUNK_BYTES} before its last"
            )));
        }
        if self.bytes.is_empty() {
            self.bytes = bytes;
        } else {
            self.bytes.extend_from_slice(&bytes);
        }
        self.frames.extend(frame);
        self.remaining_count = remaining_count;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_that_expands_past_the_limit_is_refused() {
        for (length, is_accepted) in [(MAX_CHUNK_BYTES, true), (MAX_CHUNK_BYTES + 1, false)] {
            let bytes = zstd::bulk::compress(&vec![0; length], COMPRESSION_LEVEL).unwrap();
            assert_eq!(decompress_chunk(&bytes).is_ok(), is_accepted);
        }
    }
}
