//! A replica's side of the log: serves subscribers, admits requests, and issues and applies commands.

mod admission;
mod barriers;
mod forwarding;
mod pacer;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{
    Endpoint, LinkCommand, LinkEvent, MonotonicTime, PeerIdentity, RequestKey, ServerId,
    StreamSigner,
};
use serde::Serialize;

use self::admission::{Admission, ReplyAddress};
use self::pacer::{Pacer, TICK_INTERVAL};
use crate::attestation::Attestation;
use crate::batch_code::compute_code;
use crate::digest_tree::DigestTree;
use crate::feed::Feed;
use crate::format::{append_value, decode, encode};
use crate::message::{Access, Advertisement, ReplyMessage, RequestMessage, encode_tick};
use crate::{
    Command, Cursor, FeedStatistics, FormatError, Genesis, LogState, MachineSnapshot, Operation,
    Refusal, RefusalKind, Reply, StateMachine, Submission,
};

/// A follower that has applied nothing for this long reports that it has no leader.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for the leader. It is longer, or slow commits would send agents to a follower and back.
const LEADER_STALL_TIMEOUT: Duration = Duration::from_secs(1);
const REQUEST_EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// The longest operation that is decoded without the operator's token.
const MAX_PROPOSAL_BYTES: usize = 16 << 10;

/// The settings of a [`LogServer`].
#[derive(Clone)]
pub struct ServerConfig {
    /// This replica.
    pub server: ServerId,
    /// What this replica proposes if it leads an empty log.
    pub genesis: Genesis,
    /// The wall-clock time at the server's creation. Only an empty log uses it.
    pub start_unix_ms: u64,
    /// The keys of the valid operator tokens.
    pub request_keys: Vec<RequestKey>,
    /// Signs the stream.
    pub signer: Arc<dyn StreamSigner>,
    /// The memory for recent batches; normally [`Self::DEFAULT_HISTORY_BYTES`].
    pub history_bytes: usize,
}

impl ServerConfig {
    /// About twice a snapshot of 100,000 rules. A subscriber further behind is current sooner with
    /// the snapshot.
    pub const DEFAULT_HISTORY_BYTES: usize = 12 << 20;
}

/// Gauges, and counters since the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ServerStatistics {
    /// The subscribers.
    pub feed: FeedStatistics,
    /// The requests admitted and not yet committed.
    pub pending_request_count: usize,
    /// The requests that this replica answered as saved.
    pub saved_request_count: u64,
    /// The retransmitted or replayed requests. They get the first one's reply, and change nothing.
    pub duplicate_request_count: u64,
    /// The requests that this replica answered as refused.
    pub refusal_counts: BTreeMap<RefusalKind, u64>,
}

/// The rule log on one replica, without I/O or consensus.
///
/// After each call that takes `now`, drain [`Self::poll_command`],
/// [`Self::poll_forwarded_requests`] and [`Self::poll_link_command`].
pub struct LogServer {
    config: ServerConfig,
    machine: StateMachine,
    digest_tree: DigestTree,
    feed: Feed,
    admission: Admission,
    pacer: Pacer,
    epoch: u64,
    replicas: Vec<Endpoint>,
    is_serving: bool,
    /// The state includes every entry that was committed before this time.
    read_time: Option<MonotonicTime>,
    leader_since: Option<MonotonicTime>,
    /// Whether this replica is a follower with a live leader.
    is_forwarding: bool,
    route_generation: u64,
    /// A log time, and a local time at which it had been reached.
    clock_anchor: (u64, MonotonicTime),
    last_applied_at: Option<MonotonicTime>,
    next_tick_at: MonotonicTime,
    next_request_expiry_at: MonotonicTime,
    statistics: ServerStatistics,
}

impl LogServer {
    /// Creates a follower with an empty log.
    pub fn new(config: ServerConfig, now: MonotonicTime) -> Self {
        Self {
            machine: StateMachine::default(),
            digest_tree: DigestTree::default(),
            feed: Feed::new(None, config.history_bytes),
            admission: Admission::default(),
            pacer: Pacer::default(),
            epoch: 0,
            replicas: Vec::new(),
            is_serving: true,
            read_time: None,
            leader_since: None,
            is_forwarding: false,
            route_generation: 0,
            clock_anchor: (config.start_unix_ms, now),
            last_applied_at: None,
            next_tick_at: now,
            next_request_expiry_at: now,
            statistics: ServerStatistics::default(),
            config,
        }
    }

    /// Returns the applied state.
    pub const fn state(&self) -> &LogState {
        self.machine.state()
    }

    /// Returns the gauges and counters.
    pub fn get_statistics(&self) -> ServerStatistics {
        ServerStatistics {
            feed: self.feed.get_statistics(),
            pending_request_count: self.admission.pending_count(),
            ..self.statistics.clone()
        }
    }

    /// Says whether consensus accepts this replica's commands. A change drops the pending requests,
    /// which their senders then repeat, so pass `false` first if only the term changed.
    pub fn set_leader(&mut self, now: MonotonicTime, is_leader: bool) {
        if is_leader != self.leader_since.is_some() {
            self.leader_since = is_leader.then_some(now);
            self.route_generation += u64::from(is_leader);
            (self.admission, self.pacer) = Default::default();
            self.update_advertisement(now);
        }
    }

    /// Says whether this replica has validated its state. If not, agents choose another upstream.
    pub fn set_serving(&mut self, now: MonotonicTime, is_serving: bool) {
        self.is_serving = is_serving;
        self.update_advertisement(now);
    }

    /// Makes this replica's next command start `epoch`, unless the log has reached it. After a
    /// recovery, pass a number above every earlier epoch, such as the Unix time in milliseconds.
    pub const fn set_epoch(&mut self, epoch: u64) {
        self.epoch = epoch;
    }

    /// Sets the replicas that this one, as the leader, records in the log for agents to connect to.
    pub fn set_replicas(&mut self, mut replicas: Vec<Endpoint>) {
        replicas.sort_unstable();
        self.replicas = replicas;
    }

    /// Handles an event of an inbound connection of the Log service.
    pub fn handle_link_event(&mut self, now: MonotonicTime, event: LinkEvent) {
        let Some((connection, peer, request)) =
            self.feed
                .handle_link_event(now, self.machine.state(), event)
        else {
            if self.feed.take_new_barrier().is_some() {
                self.answer_barriers(now);
            }
            return;
        };
        // Without a leader there is no answer: a later advertisement makes the sender repeat the request.
        if self.leader_since.is_some() || self.is_forwarding {
            let address = ReplyAddress {
                connection,
                relay_connection: request.relay_connection,
            };
            let request_id = request.submission.request_id;
            if let Err(refusal) = self.admit_request(now, address, peer, request) {
                self.send_reply(now, &[address], request_id, &Err(refusal), None);
            }
        }
    }

    fn admit_request(
        &mut self,
        now: MonotonicTime,
        address: ReplyAddress,
        peer: PeerIdentity,
        request: RequestMessage,
    ) -> Result<(), Refusal> {
        let RequestMessage {
            authentication_code,
            mut submission,
            ..
        } = request;
        submission.author.site = peer.site;
        if address.relay_connection.is_none()
            || self.state().revoked_servers().contains(&peer.server)
        {
            submission.author.server = peer.server;
        }
        self.machine.check_author(&submission.author)?;
        let is_operator = authentication_code.is_some_and(|code| {
            let message = encode(&submission);
            self.config
                .request_keys
                .iter()
                .any(|key| key.verify_code(&message, &code))
        });
        let operation = (is_operator || submission.operation.len() <= MAX_PROPOSAL_BYTES)
            .then(|| decode::<Operation>(&submission.operation))
            .transpose()?
            .filter(|operation| is_operator || !operation.needs_operator_token())
            .ok_or_else(|| {
                RefusalKind::Unauthorized.with_message("the operation needs the operator's token")
            })?;
        self.queue_submission(now, Some(address), &operation, submission)
    }

    fn queue_submission(
        &mut self,
        now: MonotonicTime,
        address: Option<ReplyAddress>,
        operation: &Operation,
        submission: Submission,
    ) -> Result<(), Refusal> {
        let (priority, request_id) = (operation.get_priority(), submission.request_id);
        self.statistics.duplicate_request_count += u64::from(
            self.admission.is_pending(request_id) || self.machine.has_cached_reply(request_id),
        );
        self.admission
            .admit_request(now, address, priority, submission)?;
        let rules = self.state().rules();
        let is_new_flood = match operation {
            Operation::Propose(proposal) => rules.find_covering(&proposal.matcher).is_none(),
            _ => false,
        };
        self.pacer.record_arrival(now, priority, is_new_flood);
        Ok(())
    }

    fn send_reply(
        &mut self,
        now: MonotonicTime,
        addresses: &[ReplyAddress],
        request_id: u64,
        reply: &Reply,
        committed_submission: Option<&Submission>,
    ) {
        match reply {
            // The follower that forwarded the request counts it.
            _ if addresses.is_empty() => {}
            Ok(_) => self.statistics.saved_request_count += 1,
            Err(refusal) => {
                *self
                    .statistics
                    .refusal_counts
                    .entry(refusal.kind)
                    .or_default() += 1;
            }
        }
        for address in addresses {
            let mut message = ReplyMessage {
                request_id,
                reply: reply.clone(),
                cursor: self.state().cursor(),
                authentication_codes: Vec::new(),
            };
            if let Some(submission) = committed_submission {
                let fields = message.encode_authenticated_fields(submission);
                let keys = self.config.request_keys.iter();
                message.authentication_codes = keys.map(|key| key.compute_code(&fields)).collect();
            }
            self.feed
                .send_reply(now, address.connection, address.relay_connection, message);
        }
    }

    /// Returns the next command for the I/O layer.
    pub fn poll_link_command(&mut self) -> Option<LinkCommand> {
        self.feed.poll_link_command()
    }

    /// Returns when to call [`Self::handle_timeout`] and [`Self::poll_command`].
    pub fn poll_timeout(&self) -> MonotonicTime {
        let timeout = self.feed.poll_timeout().min(self.next_request_expiry_at);
        self.get_next_command_time()
            .map_or(timeout, |time| time.min(timeout))
    }

    fn get_next_command_time(&self) -> Option<MonotonicTime> {
        self.leader_since.map(|_| {
            self.pacer
                .get_next_command_time(self.admission.count_queued_requests())
        })
    }

    /// Sends keepalives, and expires connections and requests.
    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        self.update_advertisement(now);
        self.feed.handle_timeout(now, self.machine.state());
        if now >= self.next_request_expiry_at {
            self.next_request_expiry_at = now + REQUEST_EXPIRY_INTERVAL;
            self.admission.expire_requests(now);
            self.pacer.relay_count = self.feed.iter_subscribers().count();
        }
    }

    /// Returns the leader's next consensus entry, if one is due. Entries need no response, and
    /// losing one at a change of leader is safe.
    pub fn poll_command(&mut self, now: MonotonicTime) -> Option<Bytes> {
        if now < self.get_next_command_time()? {
            return None;
        }
        let command = Command {
            time_ms: self.read_log_clock_ms(now),
            epoch: self.epoch,
            genesis: self
                .state()
                .cursor()
                .is_empty()
                .then(|| self.config.genesis.clone()),
            replicas: (self.replicas != self.state().replicas()).then(|| self.replicas.clone()),
            submissions: self.admission.take_submissions(),
        };
        self.pacer.record_command(now, command.submissions.len());
        Some(command.encode())
    }

    /// Says that this replica received entries as a follower at `time`. Their leader's clock may lag
    /// this replica's, so only the time since then is known to count toward the TTLs of their rules.
    pub fn record_append(&mut self, time: MonotonicTime) {
        if time > self.clock_anchor.1 && !self.state().cursor().is_empty() {
            self.clock_anchor = (self.state().time_ms(), time);
        }
    }

    /// Never runs ahead of the previous leader's clock, so a change of leader expires nothing early.
    fn read_log_clock_ms(&self, now: MonotonicTime) -> u64 {
        let (time_ms, reached_at) = self.clock_anchor;
        time_ms.saturating_add(now.as_millis().saturating_sub(reached_at.as_millis()))
    }

    /// Applies the next committed entry, streams its changes and answers its requests.
    pub fn apply(&mut self, now: MonotonicTime, entry: &[u8]) -> Result<(), FormatError> {
        let command = Command::decode(entry)?;
        let previous = self.state().cursor();
        let applied = self.machine.apply(&command);
        self.digest_tree
            .apply_changes(self.machine.state(), &applied.changes);
        let attestation = self.sign_state();
        let state = self.machine.state();
        match self.read_log_clock_ms(now).checked_sub(state.time_ms()) {
            // An anchor from before the log's first command is this replica's own wall clock.
            Some(latency_ms) if self.leader_since.is_some() && !previous.is_empty() => {
                self.pacer.commit_latency = Duration::from_millis(latency_ms);
            }
            _ => self.clock_anchor = (state.time_ms(), now),
        }
        self.last_applied_at = Some(now);
        if let Some(record) = &applied.record {
            self.publish_batch(now, previous, record, &attestation);
        }
        let state = self.machine.state();
        if (command.submissions.is_empty() || now >= self.next_tick_at)
            && let Some(tick) = encode_tick(state)
        {
            // Less than the interval, so that jitter between two commands skips no tick.
            self.next_tick_at = now + TICK_INTERVAL * 3 / 4;
            self.feed.publish_tick(now, state, &tick);
        }
        for (submission, reply) in command.submissions.iter().zip(applied.replies) {
            if let Some(addresses) = self.admission.complete_request(submission.request_id) {
                self.send_reply(
                    now,
                    &addresses,
                    submission.request_id,
                    &reply,
                    Some(submission),
                );
            }
        }
        self.update_advertisement(now);
        Ok(())
    }

    fn publish_batch(
        &mut self,
        now: MonotonicTime,
        previous: Cursor,
        record: &[u8],
        attestation: &Attestation,
    ) {
        let (state, signer) = (self.machine.state(), &self.config.signer);
        let mut signed_record = record.to_vec();
        append_value(&mut signed_record, attestation);
        let digest = attestation.compute_signed_digest(state.running_hash());
        let build_code = |server| {
            (
                server,
                compute_code(&signer.derive_server_key(server), &digest),
            )
        };
        self.feed
            .publish_batch(now, state, previous, &signed_record, None, |_, audience| {
                audience.iter().copied().map(build_code).collect()
            });
    }

    fn sign_state(&mut self) -> Attestation {
        let state = self.machine.state();
        let attestation = Attestation::new(
            &*self.config.signer,
            state.running_hash(),
            state.time_ms(),
            self.digest_tree.compute_root(state),
        );
        self.machine.set_attestation(attestation);
        attestation
    }

    /// Copies the state machine, to be encoded on another thread.
    pub fn build_snapshot(&self) -> MachineSnapshot {
        self.machine.build_snapshot()
    }

    /// Replaces the state machine, and resynchronizes the subscribers.
    pub fn install_snapshot(&mut self, now: MonotonicTime, machine: StateMachine) {
        self.digest_tree = DigestTree::new(machine.state(), &machine.state().encode_settings());
        self.machine = machine;
        self.sign_state();
        let state = self.machine.state();
        if !state.cursor().is_empty() {
            self.clock_anchor = (state.time_ms(), now);
        }
        self.feed.publish_snapshot(now, state);
    }

    fn update_advertisement(&mut self, now: MonotonicTime) {
        let is_current = self.is_serving
            && self
                .last_applied_at
                .is_some_and(|time| now - time < STALL_TIMEOUT);
        let access = match self.leader_since {
            _ if !self.is_serving => Access::Leaderless,
            Some(since)
                if now - since.max(self.last_applied_at.unwrap_or(since))
                    < LEADER_STALL_TIMEOUT =>
            {
                Access::Leader
            }
            None if is_current => Access::Follower,
            _ => Access::Leaderless,
        };
        let was_forwarding = std::mem::replace(&mut self.is_forwarding, access == Access::Follower);
        if was_forwarding && !self.is_forwarding {
            // The leader has failed, and may have lost the forwarded requests.
            self.admission = Admission::default();
            self.route_generation += 1;
        }
        let advertisement = Advertisement {
            access,
            is_current,
            route_generation: self.route_generation,
            catch_up_cursor: (access == Access::Leaderless).then(|| self.state().cursor()),
        };
        self.feed
            .set_advertisement(now, self.machine.state(), advertisement);
    }
}
