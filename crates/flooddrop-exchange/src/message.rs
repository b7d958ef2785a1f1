//! The wire format: a version byte, then a postcard list. A delegate sends [`ReportItem`]s, and an
//! aggregator sends [`KeyState`]s. An empty list is a heartbeat.

use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{MonotonicTime, Prefix, TokenBucket};
use flooddrop_detect::{Finding, KeyState, Suspect};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 2;
/// Above the size of an aggregator's full table.
const MAX_FRAME_BYTES: usize = 192 << 10;
/// A connection may carry 500 kB/s, and each frame counts as at least [`MIN_CHARGED_BYTES`].
const MICROSECONDS_PER_BYTE: u64 = 2;
const MIN_CHARGED_BYTES: usize = 2048;
const BURST_DURATION: Duration = Duration::from_secs(2);

/// Identifies a suspect within its key.
pub(crate) type SuspectHash = [u8; 4];

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ReportItem {
    Finding(Finding),
    /// A [`Finding::Suspect`] that the aggregator already has.
    Refresh(Prefix, SuspectHash),
}

/// An element of a frame.
pub(crate) trait FrameItem: DeserializeOwned {
    fn is_valid(&self) -> bool;
}

impl FrameItem for ReportItem {
    fn is_valid(&self) -> bool {
        match self {
            Self::Finding(Finding::Suspect(suspect)) => suspect.is_valid(),
            Self::Finding(Finding::Count(..)) | Self::Refresh(..) => true,
        }
    }
}

impl FrameItem for KeyState {
    fn is_valid(&self) -> bool {
        Self::is_valid(self)
    }
}

pub(crate) fn encode_frame(items: &[impl Serialize]) -> Bytes {
    let mut buffer = vec![FORMAT_VERSION];
    postcard::to_extend(items, &mut buffer).expect("every sequence has a known length");
    buffer.into()
}

pub(crate) fn hash_suspect(suspect: &Suspect) -> SuspectHash {
    let [hash @ .., _, _, _, _] =
        xxhash_rust::xxh3::xxh3_64(&encode_frame(&[suspect])).to_le_bytes();
    hash
}

/// Decodes the frames of one connection, and limits their rate.
#[derive(Debug, Default)]
pub(crate) struct FrameDecoder {
    budget: TokenBucket,
}

impl FrameDecoder {
    /// Returns no items for a frame above the rate limit, and `None` for an invalid one.
    pub(crate) fn decode_frame<T: FrameItem>(
        &mut self,
        now: MonotonicTime,
        frame: &[u8],
    ) -> Option<Vec<T>> {
        let body = frame
            .strip_prefix(&[FORMAT_VERSION])
            .filter(|_| frame.len() <= MAX_FRAME_BYTES)?;
        let charged_bytes = frame.len().max(MIN_CHARGED_BYTES) as u64;
        let cost = Duration::from_micros(charged_bytes * MICROSECONDS_PER_BYTE);
        if !self.budget.take_tokens(now, cost, BURST_DURATION) {
            return Some(Vec::new());
        }
        let items: Vec<T> = postcard::from_bytes_exact(body).ok()?;
        items.iter().all(T::is_valid).then_some(items)
    }
}
