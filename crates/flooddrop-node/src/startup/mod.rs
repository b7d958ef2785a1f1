//! What a restarted server may enforce before it reaches a read barrier of the log.
//!
//! A restored disk looks valid. So the server trusts its state only if that has reached the
//! high-water mark, which no backup holds, or the state of a quorum of its peers.
//! `docs/guarantees.md` gives the rule, and `journal/reboot-rule.md` the reasons.

#[cfg(test)]
mod model;
mod override_wait;
mod rule;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{Endpoint, MonotonicTime, Revision, ServerId};
use flooddrop_log::Cursor;

pub(crate) use self::override_wait::OverrideWait;
pub use self::rule::EnforcementLevel;
pub(crate) use self::rule::{Mark, SiteSize, StateReport};
use self::rule::{PeerReport, build_report, decide_level};
use crate::summary::Position;

/// A quorum decides only after this wait for the other peers, one of which may have a newer state.
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);
/// A server that can reach the log normally passes its barrier this soon after its start.
const BARRIER_TIMEOUT: Duration = Duration::from_millis(1500);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The least time from a peer's answer to the next request.
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
struct Peer {
    report: Option<StateReport>,
    /// Whether the peer has answered, and nothing suggests that its answer has changed.
    is_current: bool,
    next_request_time: MonotonicTime,
}

#[derive(Debug, Default)]
pub(crate) struct Startup {
    pub(crate) mark: Option<Mark>,
    /// Whether the disk was empty, and nothing has confirmed the state that was fetched since. Such a
    /// copy is neither stored nor reported, or one stale disk could count as a quorum.
    pub(crate) is_unconfirmed_copy: bool,
    /// The last revision that an earlier process can have applied. Without a mark, the site's newest
    /// in the first round stands for it. The IDs of the local rules that it ended may be lost.
    pub(crate) inherited_revision: Option<Revision>,
    pub(crate) start_time: MonotonicTime,
    pub(crate) barrier_deadline: MonotonicTime,
    pub(crate) override_wait: Option<OverrideWait>,
    /// The highest position with which each peer was the furthest of a round, until this server reaches it.
    announced_positions: BTreeMap<ServerId, Position>,
    peers: BTreeMap<ServerId, Peer>,
    first_request_time: Option<MonotonicTime>,
    /// The last round's number of servers that have a report, and of those with a mark.
    site_counts: [u64; 2],
}

impl Startup {
    pub(crate) fn new(now: MonotonicTime, stored: Cursor, mark: Option<Mark>) -> Self {
        Self {
            mark,
            is_unconfirmed_copy: stored.is_empty(),
            inherited_revision: mark.map(|mark| mark.cursor.revision.max(stored.revision)),
            start_time: now,
            barrier_deadline: now + BARRIER_TIMEOUT,
            ..Self::default()
        }
    }

    pub(crate) fn build_report(&self, cursor: Cursor) -> Option<StateReport> {
        build_report(cursor, self.mark).filter(|_| !self.is_unconfirmed_copy)
    }

    pub(crate) fn record_position(&mut self, cursor: Cursor, server: ServerId, position: Position) {
        let announced = self.announced_positions.entry(server).or_default();
        *announced = position.max(*announced);
        self.announced_positions
            .retain(|_, announced| *announced > cursor.into());
    }

    /// Returns the report for `peer`, whose state is at `peer_position`. If that peer has announced a
    /// position that neither state has reached, it may have lost a withdrawal, so the report has no mark.
    pub(crate) fn build_peer_report(
        &self,
        cursor: Cursor,
        peer: ServerId,
        peer_position: Position,
    ) -> Option<StateReport> {
        let mut report = self.build_report(cursor)?;
        report.has_mark &= (self.announced_positions.get(&peer))
            .is_none_or(|announced| *announced <= peer_position.max(cursor.into()));
        Some(report)
    }

    /// Follows the site's `members`. The report of one that has left no longer counts, so a newer
    /// state that cannot be fetched does not block the server.
    pub(crate) fn set_members(&mut self, members: &[Endpoint], local_server: ServerId) {
        let mut previous = std::mem::take(&mut self.peers);
        let servers = members.iter().map(|member| member.identity.server);
        self.peers = servers
            .filter(|server| *server != local_server)
            .map(|server| (server, previous.remove(&server).unwrap_or_default()))
            .collect();
    }

    /// Records the answer of `sender`. Site datagrams name the recipient's session, so it was given
    /// after this process started.
    pub(crate) fn record_report(
        &mut self,
        now: MonotonicTime,
        sender: ServerId,
        report: Option<StateReport>,
    ) {
        if let Some(peer) = self.peers.get_mut(&sender) {
            *peer = Peer {
                report,
                is_current: true,
                next_request_time: now + REFRESH_INTERVAL,
            };
        }
    }

    fn list_reports(&self) -> Vec<StateReport> {
        self.peers.values().filter_map(|peer| peer.report).collect()
    }

    /// Returns the peers to ask for a report now. A peer is asked again only if it is ahead of
    /// `cursor`, or `site_counts` show new reports or marks, so a waiting site stays quiet.
    pub(crate) fn list_due_requests(
        &mut self,
        now: MonotonicTime,
        cursor: Cursor,
        site_counts: [u64; 2],
    ) -> Vec<ServerId> {
        let reports = self.list_reports();
        let marked_count = reports.iter().filter(|report| report.has_mark).count();
        let report_count = reports.len() + usize::from(self.build_report(cursor).is_some());
        let has_news = std::mem::replace(&mut self.site_counts, site_counts) != site_counts
            && (site_counts[0] > report_count as u64 || site_counts[1] > marked_count as u64);
        let mut recipients = Vec::new();
        for (server, peer) in &mut self.peers {
            peer.is_current &= !has_news
                && peer
                    .report
                    .is_none_or(|report| cursor.has_reached(&report.cursor));
            if !peer.is_current && peer.next_request_time <= now && site_counts[0] > 0 {
                peer.next_request_time = now + RETRY_INTERVAL;
                self.first_request_time.get_or_insert(now);
                recipients.push(*server);
            }
        }
        recipients
    }

    /// Returns what the mark and the peers' reports permit with the state at `cursor`.
    pub(crate) fn decide_level(
        &self,
        now: MonotonicTime,
        cursor: Cursor,
        diverged_from: Option<Cursor>,
        site_size: SiteSize,
        is_member: impl Fn(ServerId) -> bool,
    ) -> EnforcementLevel {
        let reports = self.peers.iter().filter_map(|(server, peer)| {
            Some(PeerReport {
                report: peer.report?,
                is_member: is_member(*server),
            })
        });
        let mut reports: Vec<_> = reports.collect();
        let member_count = reports.iter().filter(|peer| peer.is_member).count();
        let has_all_reports =
            matches!(site_size, SiteSize::Committed(count) if member_count + 1 >= count);
        if !has_all_reports
            && self
                .first_request_time
                .is_none_or(|time| now - time < REPORT_TIMEOUT)
        {
            reports.clear();
        }
        // A diverged server can never fetch the state of a peer that follows the restored log.
        let follows_log = |other: &Cursor| {
            diverged_from.is_some_and(|log| other.log_id == log.log_id && other.epoch >= log.epoch)
        };
        reports.retain(|peer| follows_log(&cursor) || !follows_log(&peer.report.cursor));
        decide_level(build_report(cursor, self.mark), &reports, site_size)
    }
}
