//! Notices that a site has more floods than one miner can handle, and divides them among its servers.
//!
//! Each of several miners then takes the vectors of one *shard*, and proposes them in a query of its
//! own. A summary holds one proposal, so the queries are counted in consecutive rounds, and no
//! message changes. Two miners with the same vector only waste time: the verdict is the same.

use std::time::Duration;

use flooddrop_core::{MonotonicTime, ServerId, rank_servers};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use crate::query::Query;

/// Every query takes a round of about 12 datagrams, so more shards would use up the burst of 280.
const MAX_SHARD_COUNT: usize = 4;
/// A query for this many victims has probably left others out.
const MIN_VICTIM_COUNT: usize = 4;
/// The backlog ends if no such query is counted for this long: two rounds at the slowest pace.
const BACKLOG_TIMEOUT: Duration = Duration::from_millis(450);
/// After this many queries of a backlog, half of the datagram burst is spent. A small query then shows
/// that the miners lack samples, and the next ones wait this long for more.
const MAX_UNPACED_QUERY_COUNT: u32 = 8;
const MIN_LARGE_QUERY_SIZE: usize = 8;
const SAMPLING_PAUSE: Duration = Duration::from_millis(60);
/// A backlog of this age takes a third of the time in which a flood must be dropped.
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(1);
/// The site reports that for this long, so that a monitor that polls sees it.
const REPORT_DURATION: Duration = Duration::from_secs(30);

pub(crate) fn has_many_victims(query: &Query) -> bool {
    let victims = (query.candidates.iter()).map(|candidate| &candidate.selector.destinations);
    victims.sorted().dedup().count() >= MIN_VICTIM_COUNT
}

/// One miner's part of the vectors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shard {
    index: u64,
    count: u64,
}

impl Default for Shard {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl Shard {
    pub(crate) const fn is_whole(self) -> bool {
        self.count == 1
    }

    pub(crate) fn contains_key(self, key: &impl serde::Serialize) -> bool {
        self.is_whole()
            || postcard::to_vec(key).is_ok_and(|bytes| xxh3_64(&bytes) % self.count == self.index)
    }
}

/// Every server updates its backlog from the merged summaries, so all agree.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    /// When the first and the last of the consecutive queries for many victims were counted.
    interval: Option<(MonotonicTime, MonotonicTime)>,
    query_count: u32,
    pause_end_time: MonotonicTime,
    report_end_time: MonotonicTime,
    members: Vec<ServerId>,
}

impl Backlog {
    pub(crate) fn set_members(&mut self, members: impl Iterator<Item = ServerId>) {
        self.members.clear();
        self.members.extend(members);
    }

    /// Takes note of a counted signature `query`. It `is_pending` work if it has led anywhere, or is full.
    pub(crate) fn record_query(&mut self, now: MonotonicTime, query: &Query, is_pending: bool) {
        let is_continued = self.get_start_time(now).is_some();
        self.query_count = self.query_count.saturating_add(1) * u32::from(is_continued);
        if self.query_count >= MAX_UNPACED_QUERY_COUNT
            && query.candidates.len() < MIN_LARGE_QUERY_SIZE
        {
            self.pause_end_time = now + SAMPLING_PAUSE;
        }
        if !is_pending || !has_many_victims(query) {
            return;
        }
        let start_time = self.get_start_time(now).unwrap_or(now);
        self.interval = Some((start_time, now));
        if now - start_time >= MAX_BACKLOG_AGE {
            self.report_end_time = now + REPORT_DURATION;
        }
    }

    fn get_start_time(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let (start_time, last_time) = self.interval?;
        (now - last_time < BACKLOG_TIMEOUT).then_some(start_time)
    }

    /// Returns whether mining should wait for more samples.
    pub(crate) fn is_paused(&self, now: MonotonicTime) -> bool {
        now < self.pause_end_time
    }

    /// Returns whether floods have recently waited for over [`MAX_BACKLOG_AGE`].
    pub(crate) fn is_behind(&self, now: MonotonicTime) -> bool {
        now < self.report_end_time
    }

    /// Returns the shard that `server` mines after `round`, whose elected miner is `miner`.
    pub(crate) fn assign_shard(
        &self,
        now: MonotonicTime,
        round: u64,
        [server, miner]: [ServerId; 2],
    ) -> Option<Shard> {
        let mut miners = vec![miner];
        if self.get_start_time(now).is_some() {
            let others = self.members.iter().copied().filter(|other| *other != miner);
            miners.extend(rank_servers(!round, others));
            miners.truncate(MAX_SHARD_COUNT);
        }
        // The shards rotate, so that a member that has just stopped delays none of them twice.
        let count = miners.len() as u64;
        let rank = miners.iter().position(|other| *other == server)? as u64;
        Some(Shard {
            index: (rank + round % count) % count,
            count,
        })
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Family, Match, Prefix};

    use super::*;
    use crate::candidate::Candidate;

    fn build_query(victim_count: u128) -> Query {
        let victims = (0..victim_count).map(|index| Prefix::new(Family::V4, index << 104, 32));
        let candidates =
            victims.map(|victim| Candidate::new(vec![victim].into(), Match::default()));
        Query::new(0, true, candidates)
    }

    #[test]
    fn each_key_has_one_miner() {
        for (member_count, victim_count, expected) in [(9, 3, 1), (9, 4, 4), (2, 4, 2), (0, 4, 1)] {
            let (mut backlog, now) = (Backlog::default(), MonotonicTime::ZERO);
            backlog.set_members((0..member_count).map(ServerId));
            backlog.record_query(now, &build_query(victim_count), true);
            let shards = (0..9)
                .filter_map(|server| backlog.assign_shard(now, 7, [server, 1].map(ServerId)))
                .collect_vec();
            assert_eq!(shards.len(), expected);
            for key in 0..100 {
                let owners = shards.iter().filter(|shard| shard.contains_key(&key));
                assert_eq!(owners.count(), 1);
            }
        }
    }

    #[test]
    fn small_query_pauses_only_a_long_backlog() {
        for (query_count, victim_count, expected) in [(4, 4, false), (9, 4, true), (9, 8, false)] {
            let (mut backlog, now) = (Backlog::default(), MonotonicTime::ZERO);
            for _ in 0..query_count {
                backlog.record_query(now, &build_query(victim_count), true);
            }
            assert_eq!(backlog.is_paused(now), expected);
            assert!(!backlog.is_paused(now + SAMPLING_PAUSE));
        }
    }

    #[test]
    fn only_an_uninterrupted_backlog_is_reported() {
        for (interval_ms, is_pending, expected) in
            [(200, true, true), (200, false, false), (500, true, false)]
        {
            let (mut backlog, mut now) = (Backlog::default(), MonotonicTime::ZERO);
            for _ in 0..6 {
                assert!(!backlog.is_behind(now));
                now += Duration::from_millis(interval_ms);
                backlog.record_query(now, &build_query(4), is_pending);
            }
            assert_eq!(backlog.is_behind(now), expected);
            assert!(!backlog.is_behind(now + REPORT_DURATION));
        }
    }
}
