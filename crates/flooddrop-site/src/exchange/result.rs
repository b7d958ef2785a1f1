//! A combiner's result (contributor set, schedule and merged summary) and its transfer.

use flooddrop_core::{MergeableSummary, MonotonicTime, ServerId};

use super::context::{Context, Merge};
use crate::fragment::{FragmentMask, PayloadFragment, ReassemblyTable, split_payload};
use crate::server_set::ServerSet;
use crate::wire::{FragmentRequest, RoundMessage, encode};

/// Identifies a result.
#[derive(Clone, Copy)]
pub(super) struct ResultHeader {
    pub(super) round: u64,
    pub(super) combiner: ServerId,
    /// When the round started, on the local clock.
    pub(super) start_time: MonotonicTime,
}

/// Each fragment gives a slightly different `start_time`.
impl PartialEq for ResultHeader {
    fn eq(&self, other: &Self) -> bool {
        (self.round, self.combiner) == (other.round, other.combiner)
    }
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
            first_recipient: None,
        })
    }

    pub(super) fn send_fragments<S: MergeableSummary>(
        &self,
        context: &mut Context<S>,
        recipient: ServerId,
        request: FragmentRequest,
    ) {
        let ResultHeader {
            round,
            combiner,
            start_time,
        } = self.header;
        let round_age_us =
            u32::try_from((context.now - start_time).as_micros()).unwrap_or(u32::MAX);
        let size = request
            .size
            .min(context.black_hole.get_size_for(round, recipient));
        for fragment in split_payload(&self.payload, !request.received, size) {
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
    partial_results: ReassemblyTable<ResultHeader>,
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
        fragment: PayloadFragment<'_>,
    ) -> DownloadProgress {
        let (header, reassembly) = self.partial_results.get_or_insert(header);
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
            .entries
            .iter()
            .max_by_key(|(header, reassembly)| (header.round, reassembly.received_count()))
            .map(|(header, reassembly)| (*header, reassembly.missing_fragments()))
    }

    /// Discards the downloads of `round` and of earlier rounds.
    pub(super) fn discard_through(&mut self, round: u64) {
        self.partial_results
            .entries
            .retain(|(header, _)| header.round > round);
    }
}
