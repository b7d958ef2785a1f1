//! One inbound connection: its position in the stream and its flow control.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{ConnectionId, LinkCommand, MonotonicTime, PeerIdentity};

use super::backlog_window::BacklogWindow;
use super::chunk::ChunkFrame;
use super::history::{Continuation, FramedRecord, RecordHistory};
use crate::barrier::{Barrier, ReceivedBarrier};
use crate::format::encode;
use crate::message::UpstreamMessage;
use crate::{Cursor, LogState};

const FLUSH_INTERVAL_BYTES: usize = 256 << 10;
/// The stream pauses with this many flushes outstanding: 4 MiB, or 20 MB/s over a 200 ms path.
const MAX_PENDING_FLUSHES: usize = 16;
const MAX_BARRIERS: usize = 1024;
/// More replies fill a packet by themselves.
const MAX_HELD_REPLIES: usize = 8;

pub(super) struct Subscription {
    /// The subscriber's position once it has applied `transfer`.
    cursor: Cursor,
    adopted_at_unix_ms: u64,
    /// The record being sent, and the index of its next frame.
    transfer: Option<(Arc<FramedRecord>, usize)>,
    /// How many of [`RecordHistory::incoming_frames`] were sent.
    forwarded_count: usize,
    is_diverged: bool,
    has_caught_up: bool,
    /// The log time that the subscriber last said it had applied, and when that arrived.
    pub(super) acknowledgement: Option<(u64, MonotonicTime)>,
}

impl Subscription {
    pub(super) const fn new(cursor: Cursor, adopted_at_unix_ms: u64) -> Self {
        Self {
            cursor,
            adopted_at_unix_ms,
            transfer: None,
            forwarded_count: 0,
            is_diverged: false,
            has_caught_up: false,
            acknowledgement: None,
        }
    }

    pub(super) fn record_acknowledgement(&mut self, now: MonotonicTime, time_ms: u64) {
        self.acknowledgement = self.has_caught_up.then_some((time_ms, now));
    }

    /// Ends the forwarding of incoming frames, and continues with `record` if they were its start.
    pub(super) fn end_forwarding(&mut self, record: Option<&Arc<FramedRecord>>) {
        let forwarded_count = std::mem::take(&mut self.forwarded_count);
        if let Some(record) = record.filter(|_| forwarded_count > 0) {
            self.transfer = Some((Arc::clone(record), forwarded_count));
        }
    }
}

pub(super) struct Downstream {
    connection: ConnectionId,
    pub(super) peer: PeerIdentity,
    /// Whether the peer is at another site, or this node is a replica.
    pub(super) is_remote: bool,
    /// Whether the peer is known to be of a later release than 0.3.0.
    pub(super) is_upgraded: bool,
    pub(super) subscription: Option<Subscription>,
    /// What becomes the subscription once this replica leads.
    pub(super) standing_subscription: Option<Subscription>,
    pub(super) backlog_window: BacklogWindow,
    /// The pending barriers of the peer and, if it is a relay, of its site. Oldest first.
    pub(super) barriers: Vec<ReceivedBarrier>,
    /// Whether the last status reported a divergence.
    pub(super) has_reported_divergence: bool,
    pub(super) last_heard_at: MonotonicTime,
    pub(super) last_sent_at: MonotonicTime,
    /// Replies that wait for another frame in either direction, and when each was due.
    held_replies: Vec<(MonotonicTime, Bytes)>,
    bytes_since_flush: usize,
    pending_flush_count: usize,
}

impl Downstream {
    pub(super) fn new(
        now: MonotonicTime,
        connection: ConnectionId,
        peer: PeerIdentity,
        is_remote: bool,
    ) -> Self {
        Self {
            connection,
            peer,
            is_remote,
            is_upgraded: false,
            subscription: None,
            standing_subscription: None,
            backlog_window: BacklogWindow::new(),
            barriers: Vec::new(),
            has_reported_divergence: false,
            last_heard_at: now,
            last_sent_at: now,
            held_replies: Vec::new(),
            bytes_since_flush: 0,
            pending_flush_count: 0,
        }
    }

    pub(super) const fn has_send_window(&self) -> bool {
        self.pending_flush_count < MAX_PENDING_FLUSHES
    }

    /// Returns whether the subscriber has been sent exactly the changes of `state`.
    pub(super) fn is_level_with(&self, state: &LogState) -> bool {
        self.subscription.as_ref().is_some_and(|subscription| {
            subscription.transfer.is_none() && subscription.cursor == state.cursor()
        })
    }

    pub(super) fn is_diverged(&self) -> bool {
        self.subscription
            .as_ref()
            .is_some_and(|subscription| subscription.is_diverged)
    }

    pub(super) fn insert_barrier(&mut self, now: MonotonicTime, barrier: Barrier) {
        let copies = self
            .barriers
            .extract_if(.., |other| other.barrier.id == barrier.id);
        let received_at = copies.last().map_or(now, |copy| copy.received_at);
        if self.barriers.len() == MAX_BARRIERS {
            self.barriers.remove(0);
        }
        self.barriers.push(ReceivedBarrier {
            barrier,
            received_at,
            is_answered: false,
        });
    }

    pub(super) const fn handle_flushed(&mut self) {
        self.pending_flush_count = self.pending_flush_count.saturating_sub(1);
    }

    pub(super) fn hold_reply(
        &mut self,
        now: MonotonicTime,
        frame: Bytes,
        commands: &mut VecDeque<LinkCommand>,
    ) {
        self.held_replies.push((now, frame));
        if self.held_replies.len() > MAX_HELD_REPLIES {
            self.send_held_replies(now, now, commands);
        }
    }

    /// Sends all held replies, if one was due by `due_time`.
    pub(super) fn send_held_replies(
        &mut self,
        now: MonotonicTime,
        due_time: MonotonicTime,
        commands: &mut VecDeque<LinkCommand>,
    ) {
        if (self.held_replies.first()).is_some_and(|(time, _)| *time <= due_time) {
            for (_, frame) in std::mem::take(&mut self.held_replies) {
                self.send_frame(now, frame, commands);
            }
        }
    }

    pub(super) fn send_frame(
        &mut self,
        now: MonotonicTime,
        frame: Bytes,
        commands: &mut VecDeque<LinkCommand>,
    ) {
        self.send_held_replies(now, now, commands);
        self.last_sent_at = now;
        self.bytes_since_flush += frame.len();
        commands.push_back(LinkCommand::Send(self.connection, frame));
        if self.bytes_since_flush >= FLUSH_INTERVAL_BYTES {
            self.bytes_since_flush = 0;
            self.pending_flush_count += 1;
            commands.push_back(LinkCommand::Flush(self.connection));
        }
    }

    pub(super) fn send_mark(&mut self, now: MonotonicTime, commands: &mut VecDeque<LinkCommand>) {
        self.send_frame(now, encode(&UpstreamMessage::Mark), commands);
    }

    fn send_chunk(
        &mut self,
        now: MonotonicTime,
        chunk: &ChunkFrame,
        commands: &mut VecDeque<LinkCommand>,
    ) {
        let frame = if self.is_upgraded {
            &chunk.frame
        } else {
            chunk.get_uncompressed_frame()
        };
        self.send_frame(now, frame.clone(), commands);
    }

    /// Sends what the subscriber lacks until the window is full, and returns the number of
    /// snapshots started. A slow subscriber therefore holds a cursor, and no growing queue.
    pub(super) fn send_backlog(
        &mut self,
        now: MonotonicTime,
        state: &LogState,
        history: &mut RecordHistory,
        commands: &mut VecDeque<LinkCommand>,
    ) -> u64 {
        let mut snapshot_count = 0;
        while self.has_send_window()
            && self.backlog_window.is_open()
            && let Some(subscription) = &mut self.subscription
        {
            let mut is_snapshot = subscription.cursor.is_empty();
            let (record, frame_index) = if let Some(transfer) = subscription.transfer.take() {
                transfer
            } else {
                let continuation = history.find_continuation(
                    state,
                    &subscription.cursor,
                    subscription.adopted_at_unix_ms,
                );
                subscription.is_diverged = matches!(continuation, Continuation::Diverged);
                match continuation {
                    Continuation::Batch(batch) => (batch, 0),
                    Continuation::Snapshot => {
                        (snapshot_count, is_snapshot) = (snapshot_count + 1, true);
                        (history.get_snapshot(now, state), 0)
                    }
                    Continuation::Wait if subscription.cursor == state.cursor() => {
                        subscription.has_caught_up |= !is_snapshot;
                        let Some(chunk) = history.incoming_frames.get(subscription.forwarded_count)
                        else {
                            break;
                        };
                        subscription.forwarded_count += 1;
                        self.send_chunk(now, chunk, commands);
                        continue;
                    }
                    Continuation::Wait | Continuation::Diverged => break,
                }
            };
            subscription.has_caught_up &= !is_snapshot;
            let is_live = subscription.has_caught_up && record.cursor == state.cursor();
            subscription.cursor = record.cursor;
            subscription.transfer = (frame_index + 1 < record.frames.len())
                .then(|| (Arc::clone(&record), frame_index + 1));
            let chunk = &record.frames[frame_index];
            self.send_chunk(now, chunk, commands);
            if !is_live
                && self.is_remote
                && self.is_upgraded
                && self.backlog_window.record_send(now, chunk.frame.len())
            {
                self.send_mark(now, commands);
            }
        }
        snapshot_count
    }
}
