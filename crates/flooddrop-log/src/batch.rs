//! The encoding of a batch's changes: a count, then each entry.
//!
//! At feature level 1 every entry is a [`Change`]. Levels 2 and 4 add tags that no variant uses.

pub(crate) mod bulk;

use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{Author, RuleId};
use serde::{Serialize, Serializer};

use self::bulk::BulkChange;
use crate::format::{decode_prefix, strip_version};
use crate::{Change, EncodedRule, FormatError};

/// The encoded variant indexes of [`Change::Create`] and [`Change::Update`].
const CREATE_TAG: u8 = 0;
const UPDATE_TAG: u8 = 1;
const BULK_TAG: u8 = 125;
const RENEWAL_TAG: u8 = 126;
const ATTRIBUTED_CHANGE_TAG: u8 = 127;

/// One revision, or with [`Self::Bulk`] many, as the stream carries it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum BatchEntry {
    /// A change, and [`crate::AppliedChange::author`].
    Change(Change, Option<Arc<Author>>),
    /// The next version of a global rule, which differs only in its expiry.
    Renewal { number: u64, expiry_ms: u64 },
    /// Many changes of one kind.
    Bulk(Box<BulkChange>),
}

impl BatchEntry {
    /// Returns the rule that the entry replaces or ends.
    pub(crate) fn get_replaced_id(&self) -> Option<RuleId> {
        match self {
            Self::Change(Change::Create(_), _) | Self::Bulk(_) => None,
            Self::Change(change, _) => change.get_rule_id(),
            Self::Renewal { number, .. } => Some(RuleId::Global(*number)),
        }
    }
}

impl Serialize for BatchEntry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Change(change, None) => change.serialize(serializer),
            Self::Change(change, Some(author)) => {
                (ATTRIBUTED_CHANGE_TAG, change, author).serialize(serializer)
            }
            Self::Bulk(bulk) => (BULK_TAG, bulk).serialize(serializer),
            Self::Renewal { number, expiry_ms } => {
                (RENEWAL_TAG, number, expiry_ms).serialize(serializer)
            }
        }
    }
}

/// Decodes the entries in `bytes`, a part of `record`, without copying their rules.
pub(crate) fn decode_entries(record: &Bytes, bytes: &[u8]) -> Result<Vec<BatchEntry>, FormatError> {
    let buffer = Arc::new(record.clone());
    let (entry_count, mut remainder): (usize, _) = decode_prefix(strip_version(bytes)?)?;
    let mut entries = Vec::with_capacity(entry_count.min(remainder.len()));
    for _ in 0..entry_count {
        let entry;
        (entry, remainder) = decode_entry(&buffer, remainder)?;
        entries.push(entry);
    }
    match remainder.len() {
        0 => Ok(entries),
        byte_count => Err(FormatError::Malformed(format!(
            "{byte_count} bytes follow the last change of a batch"
        ))),
    }
}

#[inline]
fn decode_entry<'a>(
    buffer: &Arc<Bytes>,
    bytes: &'a [u8],
) -> Result<(BatchEntry, &'a [u8]), FormatError> {
    Ok(match bytes {
        [tag @ (CREATE_TAG | UPDATE_TAG), body @ ..] => {
            let (rule, remainder) = decode_prefix(body)?;
            let build_change = if *tag == CREATE_TAG {
                Change::Create
            } else {
                Change::Update
            };
            (
                BatchEntry::Change(build_change(EncodedRule::from_shared(buffer, rule)?), None),
                remainder,
            )
        }
        [BULK_TAG, body @ ..] => {
            let (bulk, remainder) = decode_prefix(body)?;
            (BatchEntry::Bulk(bulk), remainder)
        }
        [RENEWAL_TAG, body @ ..] => {
            let ((number, expiry_ms), remainder) = decode_prefix(body)?;
            (BatchEntry::Renewal { number, expiry_ms }, remainder)
        }
        [ATTRIBUTED_CHANGE_TAG, body @ ..] => {
            let ((change, author), remainder) = decode_prefix(body)?;
            (BatchEntry::Change(change, Some(author)), remainder)
        }
        _ => {
            let (change, remainder) = decode_prefix(bytes)?;
            (BatchEntry::Change(change, None), remainder)
        }
    })
}
