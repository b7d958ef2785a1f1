//! The few servers of a site that record every routine change, and how the others search them.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{Endpoint, FeatureLevel, ServerId, get_rendezvous_score};
use futures_util::StreamExt;
use tokio::time::{Instant, timeout_at};

use super::{HistorySearch, HistoryService, Subject};
use crate::query::{HistoryAnswer, PeerQuery, QueryClient};

const ARCHIVER_HASH_KEY: u64 = u64::from_be_bytes(*b"archiver");
/// More than a third of a site of up to 23. At 60 servers, a random third has all 8 once in 20,000.
const MAX_ARCHIVER_COUNT: usize = 8;
/// The next few in rank have stood in for archivers that were down.
const MAX_ASKED_COUNT: usize = 12;
pub(super) const CONCURRENT_SEARCH_COUNT: usize = 3;
/// An archiver may lag, or its size limit may have removed changes, so all are compared. After
/// this many answers without omissions, the remaining ones get only [`LATE_ANSWER_TIMEOUT`].
const MIN_COMPARED_ANSWER_COUNT: usize = 2;
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// Below the 8 s for which another site waits for this server.
pub(super) const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);

fn rank_members(members: &[Endpoint]) -> Vec<Endpoint> {
    let mut ranking = members.to_vec();
    ranking.sort_by_key(|member| {
        Reverse(get_rendezvous_score(
            ARCHIVER_HASH_KEY,
            member.identity.server,
        ))
    });
    ranking
}

fn count_archivers(members: &[Endpoint]) -> usize {
    MAX_ARCHIVER_COUNT.min(members.len() / 3 + 1)
}

fn is_archiver(members: &[Endpoint], server: ServerId) -> bool {
    let mut others = (rank_members(members).into_iter()).skip(count_archivers(members));
    others.all(|other| other.identity.server != server)
}

/// Orders the answers to a search for `limit` entries. A full page that has no hole reaches back least.
fn rate_answer(answer: &HistoryAnswer, limit: usize) -> impl Ord + use<> {
    let changes = (answer.entries.iter()).filter(|entry| matches!(entry.subject, Subject::Rule(_)));
    let is_full = answer.entries.len() >= limit;
    (
        if is_full {
            limit
        } else {
            changes.clone().count()
        },
        answer.live_rules.len(),
        !answer.has_omissions,
        changes
            .filter_map(|entry| entry.revision)
            .min()
            .filter(|_| is_full),
    )
}

impl HistoryService {
    /// Returns whether this server records every change. Below level 4 all do, since an archiver
    /// could be of a release that does not say what it lacks.
    pub(super) fn is_archiver(&self) -> bool {
        let server = self.context.config.node.identity.server;
        *self.feature_level.borrow() < FeatureLevel::V4
            || is_archiver(&self.members.borrow(), server)
    }

    /// Returns the other servers that are most likely to have every change.
    pub(super) fn rank_peers(&self) -> Vec<Endpoint> {
        let mut peers = rank_members(&self.members.borrow());
        peers.retain(|peer| peer.identity != self.context.config.node.identity);
        peers.truncate(MAX_ASKED_COUNT);
        peers
    }

    /// Returns the most complete of this server's `answer` to `search` and those of the archivers,
    /// with `has_omissions` set.
    pub(crate) async fn complete_answer(
        self: &Arc<Self>,
        search: HistorySearch,
        mut answer: HistoryAnswer,
    ) -> HistoryAnswer {
        let Some(first_omission_ms) = self.find_first_omission(search.clone()).await else {
            return answer;
        };
        answer.has_omissions = true;
        if search.before_id.is_some() {
            return answer;
        }
        let limit = search.limit.min(HistorySearch::MAX_LIMIT + 1);
        // A search that continues at an ID is not passed on again.
        let query = &PeerQuery::build_history_search(HistorySearch {
            before_id: Some(u64::MAX),
            ..search
        });
        let (peers, archiver_count) = (self.rank_peers(), count_archivers(&self.members.borrow()));
        let fetch_answer = |peer| async move {
            let mut client = QueryClient::new(self.context.network.clone(), vec![peer]);
            (client.fetch_answer::<HistoryAnswer>(query, SEARCH_TIMEOUT)).await
        };
        let fetches: Vec<_> = peers.into_iter().map(fetch_answer).collect();
        let mut results =
            futures_util::stream::iter(fetches).buffer_unordered(CONCURRENT_SEARCH_COUNT);
        let (mut complete_count, mut deadline) = (0, Instant::now() + SEARCH_TIMEOUT);
        while complete_count < archiver_count
            && let Ok(Some(result)) = timeout_at(deadline, results.next()).await
        {
            let Ok(mut other) = result else { continue };
            // A server that is new, or has a new disk, lacks the earlier changes.
            other.has_omissions |= other.recorded_since_unix_ms > first_omission_ms;
            complete_count += usize::from(!other.has_omissions);
            if complete_count >= MIN_COMPARED_ANSWER_COUNT {
                deadline = deadline.min(Instant::now() + LATE_ANSWER_TIMEOUT);
            }
            if rate_answer(&other, limit) > rate_answer(&answer, limit) {
                answer = other;
            }
        }
        answer
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{PeerIdentity, Role, SiteId};

    use super::*;

    #[test]
    fn archivers_outnumber_a_third_of_a_site_up_to_eight() {
        for (server_count, expected) in [(0, 0), (1, 1), (2, 1), (3, 2), (6, 3), (23, 8), (60, 8)] {
            let members: Vec<_> = (0..server_count)
                .map(|server| Endpoint {
                    identity: PeerIdentity {
                        role: Role::Agent,
                        site: SiteId(0),
                        server: ServerId(server),
                    },
                    address: ([127, 0, 0, 1], 1).into(),
                })
                .collect();
            let archivers = (0..server_count).filter(|it| is_archiver(&members, ServerId(*it)));
            assert_eq!(archivers.count(), expected);
            assert!(is_archiver(&members, ServerId(999)), "an unknown server");
        }
    }
}
