//! The full mesh: every server sends its contribution to every member, once, and merges by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{MergeableSummary, MonotonicTime, ServerId};

use super::{Context, Exchange};
use crate::datagram_size::{DatagramSize, RETRY_PERIOD_ROUNDS};
use crate::wire::{FragmentRequest, RoundMessage};

/// A round closes without its missing contributions after this many retry intervals.
const ROUND_TIMEOUT_RETRIES: u32 = 7;
/// After this many consecutive rounds without its contribution, a member gets small datagrams.
const FALLBACK_ROUND_COUNT: u32 = 6;

#[derive(Default)]
pub(super) struct MeshExchange {
    close_time: Option<MonotonicTime>,
    /// The consecutive rounds that each member has missed, if any.
    missed_round_counts: BTreeMap<ServerId, u32>,
    /// The members that get small datagrams, and the retry period in which they do.
    fallback_periods: BTreeMap<ServerId, u64>,
}

impl MeshExchange {
    fn close_round<S: MergeableSummary>(&mut self, context: &mut Context<S>) {
        let previous_counts = std::mem::take(&mut self.missed_round_counts);
        for member in context.list_missing_members() {
            let count = previous_counts.get(&member).unwrap_or(&0).saturating_add(1);
            self.missed_round_counts.insert(member, count);
            if count >= FALLBACK_ROUND_COUNT {
                self.fallback_periods
                    .insert(member, context.clock.round() / RETRY_PERIOD_ROUNDS);
            }
        }
        context.clock.clear_datagram_count();
        match context.merge_contributions() {
            Some(merge) => {
                context.deliver_merge(context.clock.round(), context.clock.start_time(), &merge);
            }
            None => context.abandon_round(),
        }
    }

    fn check_completion<S: MergeableSummary>(&mut self, context: &Context<S>) {
        if context.has_all_contributions() {
            self.close_time = Some(context.now);
        }
    }
}

impl<S: MergeableSummary> Exchange<S> for MeshExchange {
    fn open_round(&mut self, context: &mut Context<S>, round: u64) {
        context.open_round(round);
        self.close_time =
            Some(context.now + context.clock.retry_interval() * ROUND_TIMEOUT_RETRIES);
    }

    fn handle_local_contribution(&mut self, context: &mut Context<S>) {
        let members: Vec<_> = context.membership.remote_members().collect();
        let period = context.clock.round() / RETRY_PERIOD_ROUNDS;
        self.fallback_periods.retain(|_, other| *other == period);
        for member in members {
            let size = if self.fallback_periods.contains_key(&member) {
                DatagramSize::Small
            } else {
                DatagramSize::Full
            };
            context.send_limited_contribution(member, FragmentRequest::ALL, size);
        }
        self.check_completion(context);
    }

    fn handle_message(
        &mut self,
        context: &mut Context<S>,
        sender: ServerId,
        round: u64,
        message: RoundMessage<'_>,
    ) {
        let RoundMessage::Contribution(fragment, size) = message else {
            return;
        };
        if size == DatagramSize::Small {
            self.fallback_periods
                .insert(sender, round / RETRY_PERIOD_ROUNDS);
        }
        if round > context.clock.round() {
            if self.close_time.is_some() {
                self.close_round(context);
            }
            self.open_round(context, round);
        }
        if context.clock.is_pending(round) {
            context.inbox.insert_fragment(round, sender, fragment);
            self.check_completion(context);
        }
    }

    fn handle_timeout(&mut self, context: &mut Context<S>, _lateness: Duration) {
        if self
            .close_time
            .take_if(|time| *time <= context.now)
            .is_some()
        {
            self.close_round(context);
        }
    }

    fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.close_time
    }
}
