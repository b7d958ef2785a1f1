//! The records that advance a [`LogState`]: their encoding, order and authentication.

use bytes::Bytes;
use flooddrop_core::{Digest, Revision, StreamVerifier};
use serde::{Deserialize, Serialize};

use crate::attestation::Attestation;
use crate::batch::{BatchEntry, decode_entries};
use crate::digest_tree::DigestTree;
use crate::format::{decode_prefix, encode, serialize_bytes, strip_version};
use crate::settings::Settings;
use crate::state::truncate_hash;
use crate::{AppliedChange, Cursor, FormatError, LogState};

/// The unit of the stream and of an agent's disk. Once signed, it is followed by an [`Attestation`].
#[derive(Serialize, Deserialize)]
enum Record<'a, State> {
    #[serde(borrow)]
    Batch(Batch<'a>),
    Snapshot(State),
}

const BATCH_VARIANT_INDEX: u32 = 0;

/// The changes of one command.
#[derive(Serialize, Deserialize)]
struct Batch<'a> {
    previous: Cursor,
    /// The cursor's hash after the batch.
    hash: u64,
    time_ms: u64,
    /// An encoded `Vec<BatchEntry>`.
    #[serde(serialize_with = "serialize_bytes")]
    changes: &'a [u8],
}

/// What a record did to the state.
#[derive(Debug)]
pub enum AppliedRecord {
    /// It applied these changes.
    Batch(Vec<AppliedChange>),
    /// It replaced this state.
    Snapshot(Box<LogState>),
}

/// A record was refused, and the state is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// It does not decode.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// It is a batch that is not the next, or a snapshot that does not descend from the state.
    #[error("the record at {record:?} does not continue the state at {state:?}")]
    OutOfOrder {
        /// The position that the batch starts from, or that of the snapshot.
        record: Cursor,
        /// The state's position.
        state: Cursor,
    },
    /// Its changes do not have the running hash that it states.
    #[error("the batch after revision {0} does not match its running hash")]
    HashMismatch(Revision),
    /// No replica signed it.
    #[error("the frame lacks a valid signature or authentication code of a replica")]
    Unauthenticated,
}

/// Returns what a batch counts toward repacking the rules. A bulk entry frees more than its bytes.
fn count_change_bytes(encoded_changes: &[u8], change_count: usize) -> usize {
    const MIN_BYTES_PER_CHANGE: usize = 4;
    (encoded_changes.len()).max(change_count.saturating_mul(MIN_BYTES_PER_CHANGE))
}

impl LogState {
    /// Encodes a record that brings any earlier state, the empty one included, to this one.
    pub fn encode_snapshot(&self) -> Bytes {
        encode(&self.as_snapshot())
    }

    /// Returns the value that a snapshot record encodes.
    pub(crate) fn as_snapshot(&self) -> impl Serialize {
        #[derive(Serialize)]
        #[serde(untagged)]
        enum Trailer<'a> {
            Unsigned,
            Signed(&'a Attestation),
        }
        (
            Record::Snapshot(self),
            self.attestation()
                .map_or(Trailer::Unsigned, Trailer::Signed),
        )
    }

    /// Applies the next batch or a newer snapshot, atomically. It checks no signature, so `record`
    /// must come from this server's own disk.
    pub fn apply_record(&mut self, record: &Bytes) -> Result<AppliedRecord, RecordError> {
        // A batch's rules stay in its record, which would keep the buffer of the whole file allocated.
        match decode_prefix::<u32>(strip_version(record)?)?.0 {
            BATCH_VARIANT_INDEX => {
                self.verify_and_apply_record(&Bytes::copy_from_slice(record), None)
            }
            _ => self.verify_and_apply_record(record, None),
        }
    }

    /// With a `verifier`, refuses a record that no replica signed.
    pub(crate) fn verify_and_apply_record(
        &mut self,
        record: &Bytes,
        verifier: Option<&dyn StreamVerifier>,
    ) -> Result<AppliedRecord, RecordError> {
        let (content, trailer): (Record<Box<Self>>, _) = decode_prefix(strip_version(record)?)?;
        let attestation: Option<Attestation> = match trailer {
            [] => None,
            _ => Some(decode_prefix(trailer)?.0),
        };
        let state = self.cursor();
        match content {
            Record::Batch(batch) if batch.previous == state => {
                let running_hash = self.compute_next_hash(batch.changes);
                if truncate_hash(&running_hash) != batch.hash {
                    return Err(RecordError::HashMismatch(state.revision));
                }
                if let Some(verifier) = verifier {
                    attestation
                        .filter(|attestation| attestation.time_ms == batch.time_ms)
                        .ok_or(RecordError::Unauthenticated)?
                        .check_signature(verifier, &running_hash)?;
                }
                let changes =
                    self.apply_batch(decode_entries(record, batch.changes)?, batch.time_ms);
                self.advance_hash(
                    running_hash,
                    count_change_bytes(batch.changes, changes.len()),
                );
                self.set_attestation(attestation);
                Ok(AppliedRecord::Batch(changes))
            }
            Record::Snapshot(mut other) if other.can_replace(&state, self.adopted_at_unix_ms()) => {
                other.set_attestation(attestation);
                if let Some(verifier) = verifier {
                    other.verify_snapshot(record, verifier)?;
                    other.discard_unattested_time();
                }
                std::mem::swap(self, &mut other);
                Ok(AppliedRecord::Snapshot(other))
            }
            Record::Batch(batch) => Err(RecordError::OutOfOrder {
                record: batch.previous,
                state,
            }),
            Record::Snapshot(other) => Err(RecordError::OutOfOrder {
                record: other.cursor(),
                state,
            }),
        }
    }

    /// Checks that a replica signed this state, which was decoded from `record`.
    fn verify_snapshot(
        &self,
        record: &[u8],
        verifier: &dyn StreamVerifier,
    ) -> Result<(), RecordError> {
        let (_variant_index, body): (u32, _) = decode_prefix(strip_version(record)?)?;
        let tree = if self.sets().is_empty() {
            let (_, remainder): (Settings, _) = decode_prefix(body)?;
            DigestTree::new(self, &body[..body.len() - remainder.len()])
        } else {
            DigestTree::new(self, &self.encode_settings())
        };
        self.attestation()
            .filter(|attestation| attestation.state_digest == tree.compute_root(self))
            .ok_or(RecordError::Unauthenticated)?
            .check_signature(verifier, self.running_hash())
    }

    fn compute_next_hash(&self, changes: &[u8]) -> Digest {
        // Keyed mode chains the hashes, and keeps `changes` aligned for BLAKE3's parallel chunks.
        blake3::keyed_hash(self.running_hash(), changes).into()
    }

    /// Advances the running hash over `changes`, which were applied since `previous`, and returns
    /// their unsigned record.
    pub(crate) fn finish_batch(&mut self, previous: Cursor, changes: &[BatchEntry]) -> Bytes {
        let changes = encode(changes);
        let change_count =
            usize::try_from(self.revision().0.saturating_sub(previous.revision.0)).unwrap_or(0);
        self.advance_hash(
            self.compute_next_hash(&changes),
            count_change_bytes(&changes, change_count),
        );
        encode(&Record::<&Self>::Batch(Batch {
            previous,
            hash: self.cursor().hash,
            time_ms: self.time_ms(),
            changes: &changes,
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use flooddrop_core::RuleId;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{Change, EncodedRule};

    /// Returns a rule of up to 300 bytes, on both sides of the limit for sharing a buffer.
    fn generate_rule(random: &mut SmallRng, id: RuleId) -> EncodedRule {
        let body = vec![random.random::<u8>(); random.random_range(0..300)];
        let bytes = postcard::to_vec(&(id, 1_u32, flooddrop_core::Origin::Operator, body));
        EncodedRule::from_slice(&bytes.unwrap()).unwrap()
    }

    fn count_allocated_bytes(state: &LogState) -> usize {
        let buffers = state.rules().iter().map(EncodedRule::buffer);
        let lengths: BTreeMap<_, _> = buffers
            .map(|buffer| (buffer.as_ptr(), buffer.len()))
            .collect();
        lengths.values().sum()
    }

    #[test]
    fn churn_keeps_the_rules_and_their_digest_right_and_their_memory_bounded() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut replica, mut subscriber) = (LogState::default(), LogState::default());
        let mut tree = DigestTree::new(&replica, &[]);
        let (mut expected, mut ids, mut last_number) = (BTreeMap::new(), Vec::new(), 0);
        for _ in 0..1000 {
            let (previous, mut changes, mut entries) = (replica.cursor(), Vec::new(), Vec::new());
            for _ in 0..random.random_range(1..80) {
                let change = if ids.len() < 3000 {
                    last_number += if random.random_ratio(1, 200) {
                        1 << 19
                    } else {
                        1
                    };
                    ids.push(RuleId::Global(last_number));
                    Change::Create(generate_rule(&mut random, RuleId::Global(last_number)))
                } else if random.random() {
                    let id = ids[random.random_range(0..100)];
                    Change::Update(generate_rule(&mut random, id))
                } else {
                    Change::Expire(ids.swap_remove(random.random_range(0..ids.len())))
                };
                let id = change.get_rule_id().unwrap();
                match &change {
                    Change::Create(rule) | Change::Update(rule) => {
                        expected.insert(id, rule.clone())
                    }
                    _ => expected.remove(&id),
                };
                let entry = BatchEntry::Change(change, None);
                entries.push(entry.clone());
                changes.push(replica.apply_entry(entry).change);
            }
            subscriber
                .apply_record(&replica.finish_batch(previous, &entries))
                .unwrap();
            tree.apply_changes(&replica, &changes);
        }
        let live_bytes: usize = expected.values().map(EncodedRule::count_bytes).sum();
        for state in [&replica, &subscriber] {
            assert!(state.rules().iter().eq(expected.values()));
            assert!(count_allocated_bytes(state) < live_bytes * 5 / 4 + (256 << 10));
            assert_eq!(
                DigestTree::new(state, &[]).compute_root(state),
                tree.compute_root(&replica)
            );
        }
    }
}
