//! A combiner's result (contributor set, schedule and merged summary) and its transfer.

use flooddrop_core::{MergeableSummary, MonotonicTime, ServerId};

use super::context::{Context, Merge};
use crate::fragment::{Fragment, FragmentMask, Reassembly, split_payload};
use crate::server_set::ServerSet;
use crate::wire::{RoundMessage, encode};

/// Results of this many combiners or rounds are reassembled at a time.
const MAX_DOWNLOAD_COUNT: usize = 4;

/// Identifies a result.
#[derive(Clone, Copy)]
pub(super) struct ResultHeader {
    pub(super) round: u64,
    pub(super) combiner: ServerId,
    /// When the round started, on the local clock.
    pub(super) start_time: MonotonicTime,
}

pub(super) struct RoundResult {
    pub(super) header: ResultHeader,
    payload: Vec<u8>,
}

impl RoundResult {
    pub(super) fn new(header: ResultHeader, merge: &Merge) -> Self {
        let mut payload = encode(&(ServerSet::from_sorted(&merge.contributors), merge.schedule));
        payload.extend_from_slice(&merge.encoded_summary);
        Self { header, payload }
    }

    pub(super) fn decode_merge(&self) -> Option<Merge> {
        let ((contributors, schedule), summary) =
            postcard::take_from_bytes::<(ServerSet, _)>(&self.payload).ok()?;
        Some(Merge {
            schedule,
            contributors: contributors.to_vec(),
            encoded_summary: summary.to_vec(),
        })
    }

    pub(super) fn send_fragments<S: MergeableSummary>(
        &self,
        context: &mut Context<S>,
        recipient: ServerId,
        mask: FragmentMask,
    ) {
        let ResultHeader {
            round,
            combiner,
            start_time,
        } = self.header;
        let round_age_us =
            u32::try_from((context.now - start_time).as_micros()).unwrap_or(u32::MAX);
        for fragment in split_payload(&self.payload, mask) {
            let message = RoundMessage::Result {
                combiner,
                round_age_us,
                fragment,
            };
            context.send_round_message(recipient, round, message);
        }
    }
}

/// The results of which some fragments have arrived.
#[derive(Default)]
pub(super) struct Downloads {
    partial_results: Vec<(ResultHeader, Reassembly)>,
}

/// The effect of one fragment on the [`Downloads`].
pub(super) enum DownloadProgress {
    Unchanged,
    Advanced,
    Complete(RoundResult),
}

impl Downloads {
    pub(super) fn insert_fragment(
        &mut self,
        header: ResultHeader,
        fragment: Fragment<'_>,
    ) -> DownloadProgress {
        let existing_index = self.partial_results.iter().position(|(other, _)| {
            (other.round, other.combiner) == (header.round, header.combiner)
        });
        let index = existing_index.unwrap_or_else(|| {
            self.partial_results.truncate(MAX_DOWNLOAD_COUNT - 1);
            self.partial_results
                .insert(0, (header, Reassembly::default()));
            0
        });
        let (header, reassembly) = &mut self.partial_results[index];
        if !reassembly.insert_fragment(fragment) {
            return DownloadProgress::Unchanged;
        }
        reassembly
            .complete_payload()
            .map_or(DownloadProgress::Advanced, |payload| {
                DownloadProgress::Complete(RoundResult {
                    header: *header,
                    payload: payload.to_vec(),
                })
            })
    }

    /// Returns the latest and most complete download, with the fragments that it lacks.
    pub(super) fn find_best(&self) -> Option<(ResultHeader, FragmentMask)> {
        self.partial_results
            .iter()
            .max_by_key(|(header, reassembly)| (header.round, reassembly.received_count()))
            .map(|(header, reassembly)| (*header, reassembly.missing_fragments()))
    }

    /// Discards the downloads of `round` and of earlier rounds.
    pub(super) fn discard_through(&mut self, round: u64) {
        self.partial_results
            .retain(|(header, _)| header.round > round);
    }
}
