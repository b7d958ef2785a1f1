//! Authenticated, replay-proof datagrams.
//!
//! No datagram is accepted twice, and this needs neither a clock nor a disk. A datagram names its
//! recipient's session, so no other process accepts it, a restarted recipient included. The
//! recipient keeps a replay window for each sender session for as long as its own session lasts,
//! which covers a restarted sender.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, ServerId, SiteId};

use crate::MAX_SITE_SERVERS;
use crate::authentication::{Keyring, TAG_BYTES};
use crate::config::{SiteConfig, SiteError, SiteKey};
use crate::counters::{RefusalCause, SiteCounters};
use crate::redundancy::Redundancy;
use crate::replay::ReplayWindow;
use crate::wire::{
    Contact, FleetId, Header, MAX_DATAGRAM_BYTES, MembershipMessage, Message, SessionId,
    WIRE_VERSION, encode, peek_sender,
};

/// At this many replay windows the local session is replaced, which makes all of them unnecessary.
const MAX_REPLAY_WINDOWS: usize = 4 * MAX_SITE_SERVERS;
/// Each sender session is challenged at most once in this interval.
const CHALLENGE_INTERVAL: Duration = Duration::from_millis(50);
/// A server of another wire version counts for this long after its last datagram. It probes one
/// server of this version every 500 ms.
const OTHER_VERSION_TIMEOUT: Duration = Duration::from_secs(10);

/// A UDP datagram to send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// The recipient's address.
    pub destination: SocketAddr,
    /// At most [`MAX_DATAGRAM_BYTES`].
    pub payload: Vec<u8>,
    /// How often to send it: once, unless its recipient is saturated. Copies must be spread over time.
    pub copy_count: u8,
}

type Content<'a> = (Header, FleetId, Message<'a>);

pub(crate) struct Transport {
    pub(crate) counters: SiteCounters,
    pub(crate) redundancy: Redundancy,
    site: SiteId,
    local_server: ServerId,
    local_contact: Contact,
    fleet: FleetId,
    /// When a server of another fleet was last heard.
    pub(crate) other_fleet_time: Option<MonotonicTime>,
    /// When each server of another wire version was last heard.
    other_version_servers: BTreeMap<ServerId, MonotonicTime>,
    keyring: Keyring,
    configured_revocations: Vec<ServerId>,
    revoked: BTreeSet<ServerId>,
    replay_windows: BTreeMap<(ServerId, SessionId), ReplayWindow>,
    challenged_sessions: BTreeSet<SessionId>,
    challenge_interval_end: MonotonicTime,
    transmits: VecDeque<Transmit>,
}

impl Transport {
    pub(crate) fn new(config: &SiteConfig, now: MonotonicTime) -> Result<Self, SiteError> {
        let seed = encode(&(config.local.identity.server, config.session_seed));
        let session = SessionId::derive(&seed, false);
        Ok(Self {
            counters: SiteCounters::default(),
            redundancy: Redundancy::default(),
            site: config.site,
            local_server: config.local.identity.server,
            local_contact: Contact {
                address: config.local.address,
                session,
            },
            fleet: FleetId::UNKNOWN,
            other_fleet_time: None,
            other_version_servers: BTreeMap::new(),
            keyring: Keyring::new(config.site, &config.keys)?,
            configured_revocations: config.revoked.clone(),
            revoked: config.revoked.iter().copied().collect(),
            replay_windows: BTreeMap::new(),
            challenged_sessions: BTreeSet::new(),
            challenge_interval_end: now,
            transmits: VecDeque::new(),
        })
    }

    pub(crate) fn set_keys(&mut self, keys: &[SiteKey]) -> Result<(), SiteError> {
        self.keyring = Keyring::new(self.site, keys)?;
        Ok(())
    }

    pub(crate) fn set_revoked(&mut self, revoked: &[ServerId]) {
        let servers = revoked.iter().chain(&self.configured_revocations);
        self.revoked = servers.copied().collect();
    }

    /// Sets the fleet, and returns whether it replaces another that was known.
    pub(crate) fn set_fleet(&mut self, fleet: FleetId) -> bool {
        ![fleet, FleetId::UNKNOWN].contains(&std::mem::replace(&mut self.fleet, fleet))
    }

    /// Continues as `server`, in a new session.
    pub(crate) fn start_session(&mut self, server: ServerId, is_alias: bool) {
        self.local_server = server;
        self.local_contact.session = SessionId::derive(&self.local_contact.session.0, is_alias);
        self.replay_windows.clear();
    }

    pub(crate) const fn local_session(&self) -> SessionId {
        self.local_contact.session
    }

    pub(crate) fn iter_other_version_servers(
        &self,
        now: MonotonicTime,
    ) -> impl Iterator<Item = ServerId> {
        let servers = self.other_version_servers.iter();
        servers.filter_map(move |(server, time)| {
            (now - *time < OTHER_VERSION_TIMEOUT).then_some(*server)
        })
    }

    pub(crate) fn is_revoked(&self, server: ServerId) -> bool {
        self.revoked.contains(&server)
    }

    pub(crate) fn send_message(&mut self, recipient: Contact, message: &Message<'_>) {
        let header = Header {
            sender: self.local_server,
            sender_contact: self.local_contact,
            recipient_session: recipient.session,
            sequence: self.counters.datagrams_sent,
        };
        let mut payload = encode(&(WIRE_VERSION, header, self.fleet, message));
        payload.extend(Some(self.redundancy.own_extra_count).filter(|count| *count > 0));
        self.keyring.append_tag(&mut payload);
        debug_assert!(payload.len() <= MAX_DATAGRAM_BYTES);
        self.counters.datagrams_sent += 1;
        self.counters.bytes_sent += payload.len() as u64;
        self.transmits.push_back(Transmit {
            destination: recipient.address,
            payload,
            copy_count: self.redundancy.get_copy_count(recipient.session),
        });
    }

    pub(crate) fn send_membership(&mut self, recipient: Contact, message: MembershipMessage) {
        self.send_message(recipient, &Message::Membership(message));
    }

    pub(crate) fn count_transmits(&self) -> usize {
        self.transmits.len()
    }

    pub(crate) fn poll_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop_front()
    }

    /// Authenticates and decodes `datagram`, and challenges a sender that has an outdated session.
    pub(crate) fn accept_datagram<'a>(
        &mut self,
        now: MonotonicTime,
        datagram: &'a [u8],
    ) -> Result<(Header, Message<'a>), RefusalCause> {
        self.counters.datagrams_received += 1;
        self.counters.bytes_received += datagram.len() as u64;
        let ((header, fleet, message), trailer) = self.decode_datagram(now, datagram)?;
        if self.is_revoked(header.sender) {
            return Err(RefusalCause::Revoked);
        }
        if self.is_other_fleet(fleet) {
            self.other_fleet_time = Some(now);
            return Err(RefusalCause::OtherFleet);
        }
        // A reply would come back to this process. `Site` resolves a duplicate at another address.
        if (header.sender, header.sender_contact.address)
            == (self.local_server, self.local_contact.address)
        {
            return Err(RefusalCause::DuplicateServerId);
        }
        if self.replay_windows.len() >= MAX_REPLAY_WINDOWS {
            self.start_session(self.local_server, self.local_session().is_alias());
        }
        if header.recipient_session != self.local_contact.session {
            self.send_challenge(now, header.sender_contact);
            return Err(RefusalCause::WrongSession);
        }
        let window_key = (header.sender, header.sender_contact.session);
        let window = self.replay_windows.entry(window_key).or_default();
        if !window.accept_sequence(header.sequence) {
            return Err(RefusalCause::Replayed);
        }
        let extra_count = trailer.first().copied().unwrap_or(0);
        (self.redundancy).record_request(now, header.sender_contact.session, extra_count);
        if self.fleet == FleetId::UNKNOWN {
            self.fleet = fleet;
        }
        self.other_version_servers.remove(&header.sender);
        Ok((header, message))
    }

    fn is_other_fleet(&self, fleet: FleetId) -> bool {
        fleet != self.fleet && ![fleet, self.fleet].contains(&FleetId::UNKNOWN)
    }

    fn decode_datagram<'a>(
        &mut self,
        now: MonotonicTime,
        datagram: &'a [u8],
    ) -> Result<(Content<'a>, &'a [u8]), RefusalCause> {
        if datagram.len() > MAX_DATAGRAM_BYTES {
            return Err(RefusalCause::Malformed);
        }
        let Some((content @ [version, body @ ..], tag)) = datagram.split_last_chunk::<TAG_BYTES>()
        else {
            return Err(RefusalCause::Malformed);
        };
        if *version != WIRE_VERSION {
            if let Some(sender) = peek_sender(datagram)
                && self.keyring.verify_tag(content, tag)
                && !self.is_revoked(sender)
                && self.other_version_servers.len() < MAX_SITE_SERVERS
            {
                self.other_version_servers.insert(sender, now);
            }
            return Err(RefusalCause::UnknownVersion);
        }
        if !self.keyring.verify_tag(content, tag) {
            return Err(RefusalCause::BadTag);
        }
        postcard::take_from_bytes(body).map_err(|_| RefusalCause::Malformed)
    }

    fn send_challenge(&mut self, now: MonotonicTime, sender: Contact) {
        if now >= self.challenge_interval_end {
            self.challenged_sessions.clear();
            self.challenge_interval_end = now + CHALLENGE_INTERVAL;
        }
        if self.challenged_sessions.len() < MAX_SITE_SERVERS
            && self.challenged_sessions.insert(sender.session)
        {
            self.send_membership(sender, MembershipMessage::Challenge);
        }
    }
}
