//! A replica's requests between their arrival and their commit.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flooddrop_core::{ConnectionId, MonotonicTime, SiteId};

use crate::request::Priority;
use crate::usage::Usage;
use crate::{Refusal, Submission};

/// With the interval of full batches this admits 41,000 routine operations a second, which bounds
/// what every agent must apply ahead of a withdrawal.
const MAX_ROUTINE_OPERATIONS_PER_COMMAND: usize = 2048;
/// A command takes no further operation once it has this size.
const COMMAND_BYTES_THRESHOLD: usize = 1 << 20;
/// A request that consensus has not committed by then was lost, and its sender has given up.
const PENDING_TIMEOUT: Duration = Duration::from_secs(10);

const MAX_REPLY_ADDRESSES: usize = 8;

/// Where a reply goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ReplyAddress {
    pub(super) connection: ConnectionId,
    pub(super) relay_connection: Option<u64>,
}

/// Requests that share a limit. Proposals are limited per site, so no site can crowd out another.
type UsageKey = (Priority, Option<SiteId>);

struct PendingRequest {
    /// One for each route that a copy came by. The last to arrive may be from an abandoned route.
    addresses: Vec<ReplyAddress>,
    usage_key: UsageKey,
    byte_count: usize,
    admitted_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct Admission {
    queues: BTreeMap<Priority, VecDeque<Submission>>,
    /// Queued or in consensus, by request ID.
    pending: BTreeMap<u64, PendingRequest>,
    usage: BTreeMap<UsageKey, Usage>,
}

impl Admission {
    pub(super) fn pending_count(&self) -> usize {
        self.pending.len()
    }

    pub(super) fn is_pending(&self, request_id: u64) -> bool {
        self.pending.contains_key(&request_id)
    }

    pub(super) fn count_queued_requests(&self) -> usize {
        self.queues.values().map(VecDeque::len).sum()
    }

    pub(super) fn admit_request(
        &mut self,
        now: MonotonicTime,
        address: Option<ReplyAddress>,
        priority: Priority,
        submission: Submission,
    ) -> Result<(), Refusal> {
        if let Some(original) = self.pending.get_mut(&submission.request_id) {
            original.addresses.retain(|other| Some(*other) != address);
            original.addresses.splice(..0, address);
            original.addresses.truncate(MAX_REPLY_ADDRESSES);
            return Ok(());
        }
        let site = (priority == Priority::Automatic).then_some(submission.author.site);
        let (usage_key, byte_count) = ((priority, site), submission.operation.len());
        self.usage.entry(usage_key).or_default().add_request(
            "the rule log's leader",
            byte_count,
            priority,
        )?;
        self.pending.insert(
            submission.request_id,
            PendingRequest {
                addresses: address.into_iter().collect(),
                usage_key,
                byte_count,
                admitted_at: now,
            },
        );
        self.queues
            .entry(priority)
            .or_default()
            .push_back(submission);
        Ok(())
    }

    /// Dequeues the submissions of the next command, most urgent first.
    pub(super) fn take_submissions(&mut self) -> Vec<Submission> {
        let (mut submissions, mut byte_count) = (Vec::new(), 0);
        for (priority, queue) in &mut self.queues {
            let max_length = match priority {
                Priority::Routine => submissions.len() + MAX_ROUTINE_OPERATIONS_PER_COMMAND,
                Priority::Urgent | Priority::Automatic => usize::MAX,
            };
            while submissions.len() < max_length
                && byte_count < COMMAND_BYTES_THRESHOLD
                && let Some(submission) = queue.pop_front()
            {
                byte_count += submission.estimate_encoded_bytes();
                submissions.push(submission);
            }
        }
        submissions
    }

    /// Forgets a request, and returns where its reply goes.
    pub(super) fn complete_request(&mut self, request_id: u64) -> Option<Vec<ReplyAddress>> {
        let request = self.pending.remove(&request_id)?;
        self.usage
            .get_mut(&request.usage_key)?
            .remove_request(request.byte_count);
        Some(request.addresses)
    }

    pub(super) fn expire_requests(&mut self, now: MonotonicTime) {
        let expired = self
            .pending
            .iter()
            .filter(|(_, request)| now - request.admitted_at > PENDING_TIMEOUT);
        for request_id in expired
            .map(|(request_id, _)| *request_id)
            .collect::<Vec<_>>()
        {
            self.complete_request(request_id);
        }
    }
}
