//! One TCP connection of a session: the OPEN exchange, its timers, and the routes sent over it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use flooddrop_core::MonotonicTime;
use rand::rngs::StdRng;

use super::add_jitter;
use crate::message::{AddressFamily, Message, Open, decode_message, encode_message, message_type};
use crate::notification::{ErrorCode, ProtocolError};
use crate::peer::MIN_HOLD_TIME_S;
use crate::quarantine::{PROBATION_DURATION, Quarantine};
use crate::route::{RouteKey, RouteTable};
use crate::update::{AnnouncementEncoder, encode_withdrawal};
use crate::{PeerConfig, SessionState};

/// RFC 4271, section 4.4.
const MIN_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// With this many batches unacknowledged, generations are skipped until the router catches up.
/// That bounds the memory, and how outdated the queued UPDATEs are.
const MAX_UNACKNOWLEDGED_BATCHES: usize = 4;

/// Why a connection ends.
pub(super) enum Termination {
    Error(ProtocolError),
    /// The router sent a NOTIFICATION.
    Notified(ErrorCode),
}

/// The UPDATEs that brought the router to one generation.
#[derive(Debug)]
struct Batch {
    generation: u64,
    /// The number of bytes that the connection had queued after them.
    end_offset: usize,
    announced_keys: Vec<RouteKey>,
}

#[derive(Debug)]
pub(super) struct Connection {
    state: SessionState,
    local_address: IpAddr,
    start_time: MonotonicTime,
    router_open: Option<Open>,
    hold_time: Duration,
    /// Less than one message.
    input: Vec<u8>,
    output: Vec<u8>,
    taken_byte_count: usize,
    acknowledged_byte_count: usize,
    /// When the router last sent a message.
    receive_time: MonotonicTime,
    /// When the router last acknowledged bytes, or had none to acknowledge.
    progress_time: MonotonicTime,
    keepalive_time: MonotonicTime,
    /// The rate of each announced route. `None` if the router asked for the route again.
    announced_rates: BTreeMap<RouteKey, Option<u64>>,
    /// The generation that `announced_rates` equals, if any.
    queued_generation: Option<u64>,
    sent_generation: Option<u64>,
    unacknowledged_batches: VecDeque<Batch>,
    /// The acknowledged announcements that may still cause an error, and until when.
    probation_ends: BTreeMap<RouteKey, MonotonicTime>,
}

impl Connection {
    pub(super) fn new(peer: &PeerConfig, local_address: IpAddr, now: MonotonicTime) -> Self {
        let mut output = Vec::new();
        let open = Open {
            asn: peer.local_asn,
            hold_time_s: peer.hold_time_s,
            router_id: peer.get_router_id(local_address),
            has_four_octet_asn: true,
            address_families: AddressFamily::ALL.into(),
        };
        open.encode(&mut output);
        Self {
            state: SessionState::OpenSent,
            local_address,
            start_time: now,
            router_open: None,
            hold_time: Duration::from_secs(peer.hold_time_s.into()),
            input: Vec::new(),
            output,
            taken_byte_count: 0,
            acknowledged_byte_count: 0,
            receive_time: now,
            progress_time: now,
            keepalive_time: MonotonicTime::MAX,
            announced_rates: BTreeMap::new(),
            queued_generation: None,
            sent_generation: None,
            unacknowledged_batches: VecDeque::new(),
            probation_ends: BTreeMap::new(),
        }
    }

    pub(super) const fn get_state(&self) -> SessionState {
        self.state
    }

    pub(super) fn is_established(&self) -> bool {
        self.state == SessionState::Established
    }

    pub(super) const fn get_start_time(&self) -> MonotonicTime {
        self.start_time
    }

    pub(super) const fn get_hold_time(&self) -> Duration {
        self.hold_time
    }

    pub(super) const fn get_sent_generation(&self) -> Option<u64> {
        self.sent_generation
    }

    pub(super) fn count_announced_routes(&self) -> usize {
        self.announced_rates.len()
    }

    pub(super) fn has_unacknowledged_batch(&self) -> bool {
        !self.unacknowledged_batches.is_empty()
    }

    pub(super) fn may_hold_routes(&self) -> bool {
        !self.announced_rates.is_empty() || self.has_unacknowledged_batch()
    }

    pub(super) fn is_unsupported(&self, key: &RouteKey) -> bool {
        self.router_open
            .as_ref()
            .is_some_and(|open| !open.address_families.contains(&key.address_family))
    }

    pub(super) fn take_output(&mut self) -> Vec<u8> {
        self.taken_byte_count += self.output.len();
        std::mem::take(&mut self.output)
    }

    /// Returns the routes that can have caused an UPDATE error: the recent ones, or else all.
    pub(super) fn get_error_candidates(&self) -> BTreeSet<RouteKey> {
        let unacknowledged = self
            .unacknowledged_batches
            .iter()
            .flat_map(|batch| &batch.announced_keys);
        let recent: BTreeSet<_> = unacknowledged
            .chain(self.probation_ends.keys())
            .cloned()
            .collect();
        if recent.is_empty() {
            self.announced_rates.keys().cloned().collect()
        } else {
            recent
        }
    }

    pub(super) fn handle_received(
        &mut self,
        peer: &PeerConfig,
        bytes: &[u8],
        now: MonotonicTime,
    ) -> Result<(), Termination> {
        let buffer = [&self.input, bytes].concat();
        let mut remainder = &buffer[..];
        while let Some(message) = decode_message(&mut remainder).map_err(Termination::Error)? {
            self.receive_time = now;
            self.handle_message(peer, message, now)?;
        }
        self.input = remainder.to_vec();
        Ok(())
    }

    fn handle_message(
        &mut self,
        peer: &PeerConfig,
        message: Message,
        now: MonotonicTime,
    ) -> Result<(), Termination> {
        match (self.state, message) {
            (_, Message::Notification(code)) => return Err(Termination::Notified(code)),
            (SessionState::OpenSent, Message::Open(open)) => {
                self.validate_open(peer, &open)
                    .map_err(Termination::Error)?;
                self.hold_time = self
                    .hold_time
                    .min(Duration::from_secs(open.hold_time_s.into()));
                self.router_open = Some(open);
                self.state = SessionState::OpenConfirm;
                encode_message(message_type::KEEPALIVE, &[], &mut self.output);
                self.keepalive_time = now + self.hold_time / 3;
            }
            (SessionState::OpenConfirm, Message::Keepalive) => {
                self.state = SessionState::Established;
            }
            (SessionState::Established, Message::Keepalive | Message::Update) => {}
            (SessionState::Established, Message::RouteRefresh(address_family)) => {
                for (key, rate) in &mut self.announced_rates {
                    if Some(key.address_family) == address_family {
                        (*rate, self.queued_generation) = (None, None);
                    }
                }
            }
            (state, message) => {
                let code = match state {
                    SessionState::OpenSent => ErrorCode::UNEXPECTED_IN_OPEN_SENT,
                    SessionState::OpenConfirm => ErrorCode::UNEXPECTED_IN_OPEN_CONFIRM,
                    _ => ErrorCode::UNEXPECTED_IN_ESTABLISHED,
                };
                let type_code = message.get_type();
                let description =
                    format!("the router sent message type {type_code} in state {state:?}");
                return Err(Termination::Error(
                    ProtocolError::new(code, description).with_data(&[type_code]),
                ));
            }
        }
        Ok(())
    }

    fn validate_open(&self, peer: &PeerConfig, open: &Open) -> Result<(), ProtocolError> {
        let Open {
            asn,
            hold_time_s,
            router_id,
            ..
        } = *open;
        if asn != peer.peer_asn {
            let description = format!(
                "the router is in AS {asn}, but AS {} is configured",
                peer.peer_asn
            );
            return Err(ProtocolError::new(ErrorCode::BAD_PEER_AS, description));
        }
        // RFC 4271 allows 0, but the router would then keep the routes of a dead speaker forever.
        if hold_time_s < MIN_HOLD_TIME_S {
            let description = format!(
                "the router's hold time is {hold_time_s} s, but must be at least {MIN_HOLD_TIME_S} s"
            );
            return Err(ProtocolError::new(
                ErrorCode::UNACCEPTABLE_HOLD_TIME,
                description,
            ));
        }
        // RFC 6286, section 2.2.
        if router_id.is_unspecified()
            || (peer.is_internal() && router_id == peer.get_router_id(self.local_address))
        {
            let description =
                format!("the router's BGP identifier {router_id} is zero or the speaker's own");
            return Err(ProtocolError::new(ErrorCode::BAD_IDENTIFIER, description));
        }
        Ok(())
    }

    pub(super) fn handle_unacknowledged(&mut self, byte_count: usize, now: MonotonicTime) {
        let acknowledged_count = self.taken_byte_count.saturating_sub(byte_count);
        if byte_count == 0 || acknowledged_count > self.acknowledged_byte_count {
            (self.acknowledged_byte_count, self.progress_time) = (acknowledged_count, now);
        }
        while let Some(batch) = self
            .unacknowledged_batches
            .pop_front_if(|batch| batch.end_offset <= acknowledged_count)
        {
            self.sent_generation = Some(batch.generation);
            let probation_end = now + PROBATION_DURATION;
            self.probation_ends.extend(
                batch
                    .announced_keys
                    .into_iter()
                    .map(|key| (key, probation_end)),
            );
        }
    }

    pub(super) fn run_timers(
        &mut self,
        rng: &mut StdRng,
        now: MonotonicTime,
    ) -> Result<(), ProtocolError> {
        let hold_time = self.hold_time;
        if now >= self.receive_time + hold_time {
            let description = format!("the router sent nothing for the hold time of {hold_time:?}");
            return Err(ProtocolError::new(
                ErrorCode::HOLD_TIMER_EXPIRED,
                description,
            ));
        }
        // A router that sends but does not read would keep outdated routes (RFC 9687).
        if now >= self.progress_time + hold_time {
            let description =
                format!("the router acknowledged nothing for the hold time of {hold_time:?}");
            return Err(ProtocolError::new(
                ErrorCode::SEND_HOLD_TIMER_EXPIRED,
                description,
            ));
        }
        if now >= self.keepalive_time {
            encode_message(message_type::KEEPALIVE, &[], &mut self.output);
            self.keepalive_time = now + add_jitter(hold_time / 3, rng).max(MIN_KEEPALIVE_INTERVAL);
        }
        self.probation_ends
            .retain(|_, probation_end| now < *probation_end);
        Ok(())
    }

    pub(super) fn get_deadline(&self) -> MonotonicTime {
        let hold_deadline = self.receive_time.min(self.progress_time) + self.hold_time;
        self.probation_ends
            .values()
            .copied()
            .fold(hold_deadline.min(self.keepalive_time), Ord::min)
    }

    /// Queues the difference between the announced routes and those of `generation`.
    pub(super) fn send_routes(
        &mut self,
        peer: &PeerConfig,
        (table, generation): (&RouteTable, u64),
        quarantine: &mut Quarantine,
        now: MonotonicTime,
    ) {
        if !self.is_established() || self.unacknowledged_batches.len() >= MAX_UNACKNOWLEDGED_BATCHES
        {
            return;
        }
        quarantine.expire_routes(now);
        // Each pass either queues a batch, or releases a suspect that needs none.
        loop {
            if self.queued_generation != Some(generation) {
                self.queue_batch(peer, (table, generation), quarantine);
            }
            let is_quiet = !self.has_unacknowledged_batch() && self.probation_ends.is_empty();
            if !is_quiet || !quarantine.release_suspect(table) {
                return;
            }
            self.queued_generation = None;
        }
    }

    fn queue_batch(
        &mut self,
        peer: &PeerConfig,
        (table, generation): (&RouteTable, u64),
        quarantine: &Quarantine,
    ) {
        let start_length = self.output.len();
        // Withdrawals come first, so that the router's prefix limit is never exceeded.
        for (key, _) in self
            .announced_rates
            .extract_if(.., |key, _| !table.0.contains_key(key))
        {
            encode_withdrawal(&key, &mut self.output);
        }
        let encoder = AnnouncementEncoder {
            peer,
            local_address: self.local_address,
            has_four_octet_asn: self
                .router_open
                .as_ref()
                .is_some_and(|open| open.has_four_octet_asn),
        };
        let mut announced_keys = Vec::new();
        for (key, route) in &table.0 {
            let rate = route.get_rate();
            if self.announced_rates.get(key) != Some(&Some(rate))
                && !self.is_unsupported(key)
                && !quarantine.is_withheld(key)
            {
                encoder.encode(key, rate, &mut self.output);
                self.announced_rates.insert(key.clone(), Some(rate));
                announced_keys.push(key.clone());
            }
        }
        self.queued_generation = Some(generation);
        if self.output.len() > start_length {
            let end_offset = self.taken_byte_count + self.output.len();
            self.unacknowledged_batches.push_back(Batch {
                generation,
                end_offset,
                announced_keys,
            });
        } else if let Some(batch) = self.unacknowledged_batches.back_mut() {
            batch.generation = generation;
        } else {
            self.sent_generation = Some(generation);
        }
    }
}
