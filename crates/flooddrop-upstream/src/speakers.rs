//! Chooses the servers that hold BGP sessions, and tracks what their routers have received.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, Revision, ServerId, rank_servers};
use serde::{Deserialize, Serialize};

use crate::ServerView;

/// The most routers of one site. A report has one bit for each.
pub const MAX_PEER_COUNT: usize = u16::BITS as usize;
/// A speaker that completes no round for this long closes its sessions, since its routes are stale.
pub const SESSION_LEASE: Duration = Duration::from_secs(5);
/// The servers that announce the same routes. A router keeps a route until it has lost all of them.
const SPEAKER_COUNT: usize = 3;
/// The servers that try to connect if a router refuses some of the first.
const CANDIDATE_COUNT: usize = 5;
/// How long a router may have too few speakers before the other candidates connect.
const STANDBY_DELAY: Duration = Duration::from_secs(3);
/// A speaker stays a member for 1.5 s after its last round, so its report counts for as long.
const MAX_REPORT_AGE: Duration = Duration::from_millis(1500);
/// A speaker that lacks a peer's change of the allowlist for this long closes its sessions.
const MAX_LOG_LAG: Duration = Duration::from_secs(1);
/// A server that starts or resumes may run its first rounds alone, and so not know what it lacks.
const MIN_ROUND_STREAK: Duration = Duration::from_millis(250);
/// Below the 1.5 s after which a server that is cut off loses its peers, and so ranks first.
const MAX_MINORITY_LOG_SILENCE: Duration = Duration::from_millis(1200);
const SPEAKER_ROLE_KEY: u64 = u64::from_be_bytes(*b"speakers");

/// The state of one server's sessions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SessionSummary {
    /// Bit N is set if router N has an established session, and has received a set of routes.
    pub peer_mask: u16,
    /// Whether a router may hold a route of this server that is no longer among its routes.
    pub has_outdated_routes: bool,
}

/// What a speaker tells its site in each round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SpeakerReport {
    pub(crate) peer_mask: u16,
    /// Whether a router may hold one of its routes.
    pub(crate) has_routes: bool,
    /// All those routes respect the allowlist of this revision.
    pub(crate) revision: Revision,
}

#[derive(Debug)]
pub(crate) struct Speakers {
    server: ServerId,
    peer_count: usize,
    /// The longest time for which a router keeps the routes of a silent speaker.
    hold_time: Duration,
    /// The members, in the order in which they become speakers.
    ranking: Vec<ServerId>,
    reports: BTreeMap<ServerId, (SpeakerReport, MonotonicTime)>,
    /// Since when some router has had too few speakers that rank above this server.
    shortage_start_time: Option<MonotonicTime>,
    /// The first and the last of the rounds since this server last missed many.
    round_streak: Option<(MonotonicTime, MonotonicTime)>,
    /// When this server last had the site's newest allowlist.
    current_time: MonotonicTime,
    pub(crate) is_speaker: bool,
}

impl Speakers {
    pub(crate) fn new(server: ServerId, peer_count: usize, hold_time: Duration) -> Self {
        Self {
            server,
            peer_count,
            hold_time,
            ranking: vec![server],
            reports: BTreeMap::new(),
            shortage_start_time: None,
            round_streak: None,
            current_time: MonotonicTime::ZERO,
            is_speaker: false,
        }
    }

    pub(crate) fn set_members(&mut self, members: impl IntoIterator<Item = ServerId>) {
        self.ranking = rank_servers(SPEAKER_ROLE_KEY, members);
    }

    pub(crate) fn list_candidates(&self) -> Vec<ServerId> {
        self.ranking.iter().copied().take(CANDIDATE_COUNT).collect()
    }

    /// Returns whether this server hears neither the log nor a majority of its site. The others
    /// may then confirm an allowlist entry or a withdrawal of which it cannot learn.
    pub(crate) fn is_isolated(&self, view: &impl ServerView) -> bool {
        self.ranking.len() <= view.get_site_size() / 2
            && view.get_log_silence() > MAX_MINORITY_LOG_SILENCE
    }

    /// Returns the reports of the servers that are speaking.
    pub(crate) fn iter_reports(
        &self,
        now: MonotonicTime,
    ) -> impl Iterator<Item = (ServerId, SpeakerReport)> {
        (self.reports.iter())
            .filter(move |(_, (_, time))| now - *time < MAX_REPORT_AGE)
            .map(|(server, (report, _))| (*server, *report))
    }

    /// Returns the last reports of silent speakers too, whose routes a router may still hold.
    pub(crate) fn iter_all_reports(&self) -> impl Iterator<Item = SpeakerReport> {
        self.reports.values().map(|(report, _)| *report)
    }

    /// Returns whether this server's routes can be trusted to respect the allowlist.
    fn update_eligibility(&mut self, now: MonotonicTime, is_current: bool) -> bool {
        let streak = (self.round_streak).filter(|(_, last_time)| now - *last_time < SESSION_LEASE);
        let start_time = streak.map_or(now, |(start_time, _)| start_time);
        self.round_streak = Some((start_time, now));
        self.is_speaker &= streak.is_some();
        if is_current {
            self.current_time = now;
        }
        let max_lag = if self.is_speaker {
            MAX_LOG_LAG
        } else {
            Duration::ZERO
        };
        now - self.current_time <= max_lag
            && (self.is_speaker || now - start_time >= MIN_ROUND_STREAK)
    }

    /// Records a round's `reports`, and decides whether this server speaks. Its own sessions are
    /// those of `own_peer_mask`, and `is_current` holds if no peer can have a newer allowlist.
    pub(crate) fn record_round(
        &mut self,
        now: MonotonicTime,
        reports: &BTreeMap<ServerId, SpeakerReport>,
        own_peer_mask: u16,
        is_current: bool,
    ) {
        let is_eligible = self.update_eligibility(now, is_current);
        let timed_reports = reports
            .iter()
            .map(|(server, report)| (*server, (*report, now)));
        self.reports.extend(timed_reports);
        self.reports
            .retain(|_, (_, time)| now - *time < self.hold_time.max(MAX_REPORT_AGE));
        let rank = self
            .ranking
            .iter()
            .position(|server| *server == self.server);
        let predecessors = &self.ranking[..rank.unwrap_or(self.ranking.len())];
        let count_sessions = |peer: usize| {
            let reports = self.iter_reports(now);
            let is_counted = |(server, report): &(ServerId, SpeakerReport)| {
                report.peer_mask >> peer & 1 == 1 && predecessors.contains(server)
            };
            reports.filter(is_counted).count()
        };
        let shortage_mask = (0..self.peer_count)
            .filter(|peer| count_sessions(*peer) < SPEAKER_COUNT)
            .fold(0_u16, |mask, peer| mask | 1 << peer);
        self.shortage_start_time =
            (shortage_mask != 0).then(|| self.shortage_start_time.unwrap_or(now));
        let is_standby_due =
            (self.shortage_start_time).is_some_and(|time| now - time >= STANDBY_DELAY);
        self.is_speaker = is_eligible
            && self.peer_count > 0
            && (predecessors.len() < SPEAKER_COUNT
                || predecessors.len() < CANDIDATE_COUNT && is_standby_due
                // A displaced speaker stays until its successors have announced.
                || shortage_mask & own_peer_mask != 0);
    }
}
