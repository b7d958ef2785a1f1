//! The state and the operations that all exchanges share.

use std::collections::VecDeque;

use flooddrop_core::{MergeableSummary, MonotonicTime, ServerId};

use super::inbox::Inbox;
use crate::counters::RefusalCause;
use crate::datagram_size::{BlackHoleDetector, DatagramSize};
use crate::fragment::{MAX_SUMMARY_BYTES, count_datagrams, split_payload};
use crate::membership::Membership;
use crate::round_clock::RoundClock;
use crate::schedule::Schedule;
use crate::site::SiteEvent;
use crate::transport::Transport;
use crate::wire::{FragmentRequest, Message, RoundMessage};

pub(crate) struct Context<S> {
    pub(crate) now: MonotonicTime,
    pub(crate) transport: Transport,
    pub(crate) membership: Membership,
    pub(crate) clock: RoundClock,
    pub(crate) black_hole: BlackHoleDetector,
    pub(crate) inbox: Inbox,
    pub(crate) events: VecDeque<SiteEvent<S>>,
    /// Withholds `events` until the next input. A combiner's caller thus sends the result before it
    /// spends milliseconds on it, which every other server would wait for.
    pub(crate) are_events_deferred: bool,
}

/// The merge of the contributions to one round.
pub(crate) struct Merge {
    /// In ascending order.
    pub(crate) contributors: Vec<ServerId>,
    pub(crate) schedule: Schedule,
    pub(crate) encoded_summary: Vec<u8>,
    /// See [`MergeableSummary::get_first_recipient`]. Only the server that has merged knows it.
    pub(crate) first_recipient: Option<ServerId>,
}

impl<S: MergeableSummary> Context<S> {
    pub(crate) fn get_datagram_size(&self) -> DatagramSize {
        self.black_hole.get_size(self.clock.round())
    }

    pub(crate) fn send_round_message(
        &mut self,
        recipient: ServerId,
        round: u64,
        body: RoundMessage<'_>,
    ) {
        if let Some(contact) = self.membership.find_contact(recipient) {
            if matches!(body, RoundMessage::Fetch { .. }) {
                self.clock.count_datagram();
            }
            let trigger = self.clock.get_trigger(round);
            self.transport.send_message(
                contact,
                &Message::Round {
                    round,
                    body,
                    trigger,
                },
            );
        }
    }

    /// Sends the requested fragments of the local contribution. Returns false if there is none yet.
    pub(crate) fn send_contribution(
        &mut self,
        recipient: ServerId,
        request: FragmentRequest,
    ) -> bool {
        self.send_limited_contribution(recipient, request, self.get_datagram_size())
    }

    /// Like [`Self::send_contribution`], and tells `recipient` that the path carries only `max_size`.
    pub(crate) fn send_limited_contribution(
        &mut self,
        recipient: ServerId,
        request: FragmentRequest,
        max_size: DatagramSize,
    ) -> bool {
        let size = request.size.min(max_size);
        let round = self.clock.round();
        let trigger = self.clock.get_trigger(round);
        let Some(payload) = self
            .inbox
            .find_contribution(round, self.membership.local_server())
        else {
            return false;
        };
        if let Some(contact) = self.membership.find_contact(recipient) {
            for fragment in split_payload(payload, !request.received, size) {
                let body = RoundMessage::Contribution(fragment, max_size);
                self.clock.count_datagram();
                self.transport.send_message(
                    contact,
                    &Message::Round {
                        round,
                        body,
                        trigger,
                    },
                );
            }
        }
        true
    }

    /// Returns the members, the local one included, whose contribution to the open round is missing.
    pub(crate) fn list_missing_members(&self) -> impl Iterator<Item = ServerId> {
        self.membership
            .remote_members()
            .chain([self.membership.local_server()])
            .filter(|&member| {
                self.inbox
                    .find_contribution(self.clock.round(), member)
                    .is_none()
            })
    }

    pub(crate) fn has_all_contributions(&self) -> bool {
        // The count spares the scan for all but the last datagrams of a round.
        self.inbox.count_senders(self.clock.round()) >= self.membership.member_count()
            && self.list_missing_members().next().is_none()
    }

    /// Merges the contributions to the open round. Every exchange merges here, from the encoded
    /// form and in the order of the IDs, so that equal contributors give equal bytes.
    pub(crate) fn merge_contributions(&mut self) -> Option<Merge> {
        let mut contributors = Vec::new();
        let mut merged: Option<S> = None;
        for (sender, payload) in self.inbox.list_contributions(self.clock.round()) {
            let Ok(summary) = S::decode(payload) else {
                self.transport
                    .counters
                    .record_refusal(RefusalCause::InvalidSummary);
                continue;
            };
            contributors.push(sender);
            match &mut merged {
                Some(merged) => merged.merge(&summary),
                None => merged = Some(summary),
            }
        }
        let mut merged = merged?;
        merged.compact();
        let mut encoded_summary = Vec::new();
        merged.encode(&mut encoded_summary);
        if encoded_summary.len() > MAX_SUMMARY_BYTES {
            self.transport
                .counters
                .record_refusal(RefusalCause::InvalidSummary);
            return None;
        }
        Some(Merge {
            schedule: self
                .clock
                .compute_schedule(self.count_round_datagrams(&encoded_summary)),
            contributors,
            encoded_summary,
            first_recipient: merged.get_first_recipient(),
        })
    }

    /// Returns the number of datagrams of the local contribution and of `merged_summary`.
    fn count_round_datagrams(&self, merged_summary: &[u8]) -> usize {
        let local_server = self.membership.local_server();
        let contribution = self
            .inbox
            .find_contribution(self.clock.round(), local_server);
        let size = self.get_datagram_size();
        count_datagrams(contribution.unwrap_or_default(), size)
            + count_datagrams(merged_summary, size)
    }

    /// Closes `round` and reports `merge`.
    pub(crate) fn deliver_merge(&mut self, round: u64, start_time: MonotonicTime, merge: &Merge) {
        let datagram_count = self.count_round_datagrams(&merge.encoded_summary);
        self.clock.close_round(round, start_time);
        self.clock.adopt_schedule(merge.schedule, datagram_count);
        self.black_hole.close_round(round, &self.clock);
        self.inbox.discard_through(round);
        let Ok(summary) = S::decode(&merge.encoded_summary) else {
            self.transport
                .counters
                .record_refusal(RefusalCause::InvalidSummary);
            return;
        };
        self.transport.counters.rounds_completed += 1;
        let contributor_count = merge.contributors.len();
        let member_count = self.membership.member_count().max(contributor_count);
        tracing::debug!(
            round,
            contributor_count,
            merged_bytes = merge.encoded_summary.len(),
            datagram_count,
            "round closed"
        );
        self.events.push_back(SiteEvent::Merged {
            round,
            summary,
            contributor_count,
            member_count,
        });
    }

    /// Closes the open round without a result.
    pub(crate) fn abandon_round(&mut self) {
        self.clock
            .close_round(self.clock.round(), self.clock.start_time());
    }

    /// Opens `round` and requests the local contribution to it.
    pub(crate) fn open_round(&mut self, round: u64) {
        self.membership
            .run_maintenance(self.now, &mut self.transport);
        self.clock.open_round(round, self.now);
        tracing::debug!(round, "round opened");
        self.events
            .push_back(SiteEvent::ContributionRequested { round });
    }
}
