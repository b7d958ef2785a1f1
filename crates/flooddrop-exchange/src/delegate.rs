//! A site's connection to one group's aggregator: the highest-ranked candidate that answers.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{ConnectionId, Endpoint, LinkCommand, LinkEvent, MonotonicTime, Prefix};
use flooddrop_detect::{Finding, KeyState};

use crate::Links;
use crate::aggregator::REFRESH_INTERVAL;
use crate::message::{FrameDecoder, ReportItem, SuspectHash, encode_frame, hash_suspect};

/// After this silence, other candidates are dialed. The connection stays open in case it recovers.
const SILENCE_TIMEOUT: Duration = REFRESH_INTERVAL.saturating_add(Duration::from_millis(250));
/// After this silence, a connection or a handshake is abandoned.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// Sites find a returned aggregator at different times. Until all have, each also reports to the
/// previous one, or neither would have the whole sum. It exceeds the first of [`MAX_BACKOFFS`].
const HANDOVER_DURATION: Duration = Duration::from_secs(6);
/// A role outlasts its assignment, so that a server which misses a few rounds causes no handshakes.
const ROLE_RETENTION: Duration = Duration::from_secs(2);
/// The most handshakes at once. It is also the number of candidates in the control allowlist.
const DIAL_COUNT: usize = 3;
const MIN_BACKOFF: Duration = Duration::from_millis(250);
/// The longest backoff for the first [`DIAL_COUNT`] candidates, and for the others.
const MAX_BACKOFFS: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(30)];
/// An unchanged suspect is reported at most once in this interval.
const REPEAT_INTERVAL: Duration = Duration::from_millis(800);
/// The suspects that do not fit in one report follow in a later one.
const MAX_SUSPECT_BYTES: usize = 64 << 10;

#[derive(Debug)]
struct AggregatorCandidate {
    endpoint: Endpoint,
    retry_time: MonotonicTime,
    backoff: Duration,
}

#[derive(Debug, Default)]
struct AggregatorLink {
    rank: usize,
    open_time: Option<MonotonicTime>,
    /// The time of the last event, or of dialing.
    heard_time: MonotonicTime,
    decoder: FrameDecoder,
    /// When the aggregator last listed each suspect.
    listed: BTreeMap<(Prefix, SuspectHash), MonotonicTime>,
    /// When each suspect was last reported.
    reported: BTreeMap<(Prefix, SuspectHash), MonotonicTime>,
}

impl AggregatorLink {
    fn build_report(&mut self, now: MonotonicTime, findings: &[Finding]) -> Vec<ReportItem> {
        self.reported
            .retain(|_, time| now - *time < REPEAT_INTERVAL);
        let mut byte_count = 0;
        let convert_finding = |finding: &Finding| {
            if let Finding::Suspect(suspect) = finding {
                let id = (suspect.get_victim(), hash_suspect(suspect));
                if byte_count > MAX_SUSPECT_BYTES || self.reported.contains_key(&id) {
                    return None;
                }
                self.reported.insert(id, now);
                if self.listed.contains_key(&id) {
                    return Some(ReportItem::Refresh(id.0, id.1));
                }
                byte_count += suspect.get_encoded_size();
            }
            Some(ReportItem::Finding(finding.clone()))
        };
        findings.iter().filter_map(convert_finding).collect()
    }

    fn receive_frame(&mut self, now: MonotonicTime, frame: &[u8]) -> Option<Vec<KeyState>> {
        let states: Vec<KeyState> = self.decoder.decode_frame(now, frame)?;
        for state in &states {
            self.listed.extend(
                state
                    .suspects
                    .iter()
                    .map(|suspect| ((state.victim, hash_suspect(suspect)), now)),
            );
        }
        self.listed.retain(|_, time| now - *time < REPEAT_INTERVAL);
        Some(states)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Delegate {
    /// By rank.
    candidates: Vec<AggregatorCandidate>,
    connections: BTreeMap<ConnectionId, AggregatorLink>,
    role_end_time: MonotonicTime,
}

impl Delegate {
    /// Replaces the ranking, and closes the connections to agents that have left it.
    pub(crate) fn set_candidates(&mut self, endpoints: &[Endpoint], links: &mut Links) {
        self.connections.retain(|id, link| {
            let endpoint = self.candidates[link.rank].endpoint;
            let rank = endpoints.iter().position(|other| *other == endpoint);
            match rank {
                Some(rank) => link.rank = rank,
                None => links.commands.push_back(LinkCommand::Close(*id)),
            }
            rank.is_some()
        });
        let build_candidate = |&endpoint| AggregatorCandidate {
            endpoint,
            retry_time: MonotonicTime::ZERO,
            backoff: Duration::ZERO,
        };
        self.candidates = endpoints.iter().map(build_candidate).collect();
    }

    pub(crate) fn has_role(&self, now: MonotonicTime) -> bool {
        now < self.role_end_time
    }

    pub(crate) fn extend_role(&mut self, now: MonotonicTime) {
        self.role_end_time = now + ROLE_RETENTION;
    }

    pub(crate) fn has_connection(&self, id: ConnectionId) -> bool {
        self.connections.contains_key(&id)
    }

    /// Returns the rank of the best aggregator that is heard, and was connected at least `min_age` ago.
    pub(crate) fn find_live_rank(&self, now: MonotonicTime, min_age: Duration) -> Option<usize> {
        let live = self.connections.values().filter(|link| {
            link.open_time.is_some_and(|time| now - time >= min_age)
                && now - link.heard_time < SILENCE_TIMEOUT
        });
        live.map(|link| link.rank).min()
    }

    /// Closes the connections that are not needed, and dials candidates that rank above the live one.
    pub(crate) fn update_connections(&mut self, now: MonotonicTime, links: &mut Links) {
        let has_failed = |link: &AggregatorLink| {
            now - link.heard_time > CLOSE_TIMEOUT
                || links
                    .revoked
                    .contains(&self.candidates[link.rank].endpoint.identity.server)
        };
        let failed: Vec<_> = self
            .connections
            .iter()
            .filter(|(_, link)| has_failed(link))
            .map(|(id, _)| *id)
            .collect();
        for id in failed {
            self.record_failure(now, id, links);
        }
        let (has_role, live_rank) = (
            self.has_role(now),
            self.find_live_rank(now, Duration::ZERO)
                .unwrap_or(self.candidates.len()),
        );
        let settled_rank = self
            .find_live_rank(now, HANDOVER_DURATION)
            .unwrap_or(usize::MAX);
        let unneeded = self
            .connections
            .extract_if(.., |_, link| !has_role || link.rank > settled_rank);
        links
            .commands
            .extend(unneeded.map(|(id, _)| LinkCommand::Close(id)));
        if !has_role {
            return;
        }
        let mut ranks: Vec<_> = (0..live_rank).collect();
        ranks.retain(|&rank| {
            let candidate = &self.candidates[rank];
            candidate.retry_time <= now
                && !links.revoked.contains(&candidate.endpoint.identity.server)
                && self.connections.values().all(|link| link.rank != rank)
        });
        ranks.sort_by_key(|&rank| self.candidates[rank].retry_time);
        let dialing_count = self
            .connections
            .values()
            .filter(|link| link.open_time.is_none())
            .count();
        for rank in ranks.into_iter().take(DIAL_COUNT - dialing_count) {
            links.outbound_count += 1;
            let id = ConnectionId::Outbound(links.outbound_count);
            links
                .commands
                .push_back(LinkCommand::Connect(id, self.candidates[rank].endpoint));
            self.connections.insert(
                id,
                AggregatorLink {
                    rank,
                    heard_time: now,
                    ..AggregatorLink::default()
                },
            );
        }
    }

    fn record_failure(&mut self, now: MonotonicTime, id: ConnectionId, links: &mut Links) {
        if let Some(link) = self.connections.remove(&id) {
            links.commands.push_back(LinkCommand::Close(id));
            let candidate = &mut self.candidates[link.rank];
            candidate.backoff = (candidate.backoff * 2).clamp(
                MIN_BACKOFF,
                MAX_BACKOFFS[usize::from(link.rank >= DIAL_COUNT)],
            );
            // A timeout has paced the attempt already, and a partition may end at any moment.
            let is_timeout = now - link.heard_time > CLOSE_TIMEOUT;
            candidate.retry_time = if is_timeout {
                now
            } else {
                now + candidate.backoff
            };
        }
    }

    /// Sends also on connections that are still opening, so that a new aggregator starts at once.
    pub(crate) fn send_findings(
        &mut self,
        now: MonotonicTime,
        findings: &[Finding],
        links: &mut Links,
    ) {
        for (id, link) in self.connections.iter_mut().filter(|_| !findings.is_empty()) {
            let items = link.build_report(now, findings);
            if !items.is_empty() {
                links
                    .commands
                    .push_back(LinkCommand::Send(*id, encode_frame(&items)));
            }
        }
    }

    /// Handles `event` of the connection `id`, and returns the keys that it brought.
    pub(crate) fn handle_event(
        &mut self,
        now: MonotonicTime,
        id: ConnectionId,
        event: &LinkEvent,
        links: &mut Links,
    ) -> Vec<KeyState> {
        let Some(link) = self.connections.get_mut(&id) else {
            return Vec::new();
        };
        link.heard_time = now;
        let rank = link.rank;
        match event {
            LinkEvent::Connected(..) => {
                link.open_time = Some(now);
                // An outage of the WAN may have ended, and the other sites use the best candidate.
                for candidate in &mut self.candidates[..rank] {
                    candidate.retry_time = MonotonicTime::ZERO;
                }
            }
            LinkEvent::Frame(_, frame) => {
                let candidate = &mut self.candidates[rank];
                if let Some(states) = link.receive_frame(now, frame) {
                    (candidate.backoff, candidate.retry_time) = Default::default();
                    return states;
                }
                tracing::warn!(peer = %candidate.endpoint.identity, "an aggregator sent an invalid frame");
                self.record_failure(now, id, links);
            }
            LinkEvent::Closed(_) => self.record_failure(now, id, links),
            LinkEvent::Receiving(_) | LinkEvent::Flushed(_) => {}
        }
        Vec::new()
    }
}
