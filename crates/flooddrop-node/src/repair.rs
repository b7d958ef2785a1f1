//! Digest repair: a server whose local rules or site overrides differ from a peer's fetches the
//! difference. Under datagram loss this is on the time-to-drop path, so it retries within a round.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, ServerId};
use flooddrop_log::LogState;
use flooddrop_site::{DATAGRAM_PAYLOAD_BYTES, DatagramSize};

use crate::enforcement::Enforcement;
use crate::local_rules::LocalRule;
use crate::message::{Message, RepairItem, RepairRequest};
use crate::summary::{ControlSummary, Digest, DigestHolder};

const RETRY_INTERVAL: Duration = Duration::from_millis(15);
const MAX_ATTEMPTS: u8 = 3;
/// A reply states remaining lifetimes, so a late one would extend them.
const MAX_REPLY_DELAY: Duration = Duration::from_millis(500);
/// While a mismatch is this young, every round starts a fetch.
const FAST_REPAIR_DURATION: Duration = Duration::from_millis(125);
/// The interval between fetches afterwards, however many rounds run.
const SLOW_REPAIR_INTERVAL: Duration = Duration::from_millis(150);
/// An ID takes up to 10 bytes, and the rest of a request up to 48.
const IDS_PER_REQUEST: usize = (DATAGRAM_PAYLOAD_BYTES - 48) / 10;
const MAX_ITEM_BYTES: usize = DATAGRAM_PAYLOAD_BYTES - 16;
/// The most datagrams that answer one request datagram.
const MAX_REPLY_DATAGRAMS: usize = 48;

#[derive(Debug)]
struct Fetch {
    peer: ServerId,
    send_time: MonotonicTime,
    attempt_count: u8,
}

/// Decides when to fetch, and from which peer.
#[derive(Debug, Default)]
pub(crate) struct Repair {
    fetch: Option<Fetch>,
    /// This server's digest and the newest one, when they last differed.
    mismatch: (Digest, Digest),
    mismatch_start_time: MonotonicTime,
    /// The fetches that this mismatch has started, and the earliest time of the next slow one.
    fetch_count: u64,
    next_slow_fetch_time: MonotonicTime,
}

/// A request's nonce is the time of sending, in wrapping milliseconds.
#[expect(clippy::cast_possible_truncation, reason = "the nonce wraps")]
const fn compute_nonce(now: MonotonicTime) -> u32 {
    now.as_millis() as u32
}

impl Repair {
    /// Compares `digest` with those of a merged round, and schedules a fetch if they differ.
    pub(crate) fn compare_digests(
        &mut self,
        now: MonotonicTime,
        digest: Digest,
        server: ServerId,
        control: &ControlSummary,
    ) {
        let differs =
            |holder: &DigestHolder| holder.digest != digest && holder.claim.server != server;
        let newest = Some(control.newest_holder.1).filter(differs);
        let random = Some(control.random_holder.1).filter(differs);
        let mismatch = (digest, control.newest_holder.1.digest);
        if mismatch != self.mismatch {
            (self.mismatch, self.mismatch_start_time) = (mismatch, now);
            (self.fetch_count, self.next_slow_fetch_time) = (0, now);
        }
        let (holder, send_time) = match (newest, random) {
            _ if now - self.mismatch_start_time < FAST_REPAIR_DURATION => (newest, now),
            (None, _) => (random, now),
            _ if self.fetch_count % 2 == 1 => (random.or(newest), self.next_slow_fetch_time),
            _ => (newest, self.next_slow_fetch_time),
        };
        self.fetch = holder.map(|holder| Fetch {
            peer: holder.claim.server,
            send_time: send_time.max(now),
            attempt_count: 0,
        });
    }

    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.fetch.as_ref().map(|fetch| fetch.send_time)
    }

    /// Returns the peer to which a request is due, and the size of its datagrams.
    pub(crate) fn poll_request(&mut self, now: MonotonicTime) -> Option<(ServerId, DatagramSize)> {
        let fetch = self.fetch.as_mut().filter(|fetch| fetch.send_time <= now)?;
        if fetch.attempt_count == 0 {
            self.fetch_count += 1;
            self.next_slow_fetch_time = now + SLOW_REPAIR_INTERVAL;
        }
        fetch.attempt_count += 1;
        fetch.send_time = now + RETRY_INTERVAL * u32::from(fetch.attempt_count);
        let has_failed = fetch.attempt_count > 1 || self.fetch_count > 1;
        let request = (fetch.peer, DatagramSize::after_failures(has_failed.into()));
        self.fetch
            .take_if(|fetch| fetch.attempt_count == MAX_ATTEMPTS);
        Some(request)
    }

    /// Returns how long ago the request was sent, or `None` if the reply is too late to use.
    pub(crate) fn accept_reply(
        &mut self,
        now: MonotonicTime,
        sender: ServerId,
        nonce: u32,
    ) -> Option<Duration> {
        self.fetch.take_if(|fetch| fetch.peer == sender);
        let delay = Duration::from_millis(compute_nonce(now).wrapping_sub(nonce).into());
        (delay <= MAX_REPLY_DELAY).then_some(delay)
    }
}

/// Builds the datagrams of one request. Their ranges partition the ID space.
pub(crate) fn build_requests(
    now: MonotonicTime,
    size: DatagramSize,
    enforcement: &Enforcement,
) -> Vec<Message> {
    let (rules, overrides) = (&enforcement.local_rules, &enforcement.modes.overrides);
    let numbers: Vec<_> = rules.iter().map(|entry| entry.rule.id.number()).collect();
    (0..numbers.len().max(1))
        .step_by(IDS_PER_REQUEST)
        .map(|start| {
            let end = numbers.len().min(start + IDS_PER_REQUEST);
            let first = if start == 0 { 0 } else { numbers[start] };
            Message::RepairRequest(RepairRequest {
                nonce: compute_nonce(now),
                size,
                range: first..=numbers.get(end).map_or(u64::MAX, |next| next - 1),
                numbers: numbers[start..end].to_vec(),
                override_digest: (start == 0).then(|| overrides.site_digest()),
            })
        })
        .collect()
}

/// Builds at least one datagram with what the sender of `request` lacks.
pub(crate) fn build_replies(
    now: MonotonicTime,
    request: &RepairRequest,
    state: &LogState,
    enforcement: &Enforcement,
) -> Vec<Message> {
    let (rules, overrides) = (&enforcement.local_rules, &enforcement.modes.overrides);
    let overrides_differ = request
        .override_digest
        .is_some_and(|digest| digest != overrides.site_digest());
    let registers = overrides
        .iter_site_registers()
        .filter(|_| overrides_differ)
        .map(|entry| RepairItem::Override(entry.clone(), overrides.get_trust_age(now, entry)));
    let is_missing = |entry: &LocalRule| {
        request
            .numbers
            .binary_search(&entry.rule.id.number())
            .is_err()
    };
    let expired_suppressions = (enforcement.expired_suppressions().iter())
        .filter(|(id, _)| {
            let suppression = state.suppressions().get(id);
            suppression.is_some_and(|entry| rules.iter_overlapping(&entry.matcher).any(is_missing))
        })
        .map(|(id, time_ms)| RepairItem::ExpiredSuppression(*id, *time_ms));
    let live = rules
        .iter_range(request.range.clone())
        .filter(|entry| is_missing(entry))
        .map(|entry| RepairItem::Live {
            rule: entry.rule.clone(),
            round: entry.round,
            position: entry.position,
            ttl: entry.ttl,
            remaining: entry.deadline - now,
        });
    // A merge is accepted only after the rule that results from it, so ends come last.
    let ended = request
        .numbers
        .iter()
        .filter_map(|&number| Some(RepairItem::Ended(number, rules.find_binding_end(number)?)));

    let mut datagrams = vec![Vec::new()];
    let mut size_bytes = 0;
    for item in registers
        .chain(expired_suppressions)
        .chain(live)
        .chain(ended)
    {
        let item_bytes =
            postcard::serialized_size(&item).expect("every sequence has a known length");
        size_bytes += item_bytes;
        if size_bytes > MAX_ITEM_BYTES.max(item_bytes) {
            if datagrams.len() == MAX_REPLY_DATAGRAMS {
                break;
            }
            datagrams.push(Vec::new());
            size_bytes = item_bytes;
        }
        datagrams
            .last_mut()
            .expect("there is always one datagram")
            .push(item);
    }
    datagrams
        .into_iter()
        .map(|items| Message::RepairReply {
            nonce: request.nonce,
            revision: state.revision(),
            items,
        })
        .collect()
}
