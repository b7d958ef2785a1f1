//! Queries that their miner sends to every peer, which saves the round that would propose them.

use flooddrop_core::MonotonicTime;
use serde::{Deserialize, Serialize};

use super::Detector;
use crate::decision::Decision;
use crate::query::{Query, QueryKind};
use crate::summary::{QueryId, Summary};

/// An urgent query for the signatures that a server has just mined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectQuery {
    id: QueryId,
    query: Query,
}

impl DirectQuery {
    /// Returns the round in which the query is counted.
    pub const fn get_round(&self) -> u64 {
        self.id.round
    }
}

/// Returns whether `merged`, the result of `round`, lacks a server's counts of the query `id`. Those
/// could be the only ones that show a service, so the site then counts the query again.
pub(super) const fn lacks_answers(id: QueryId, round: u64, merged: &Summary) -> bool {
    id.round == round && merged.extension.direct_answer_count < merged.contributor_count
}

impl Detector {
    /// Removes the urgent signature query from the proposals, if it encodes to at most `max_bytes`.
    pub fn take_direct_query(&mut self, round: u64, max_bytes: usize) -> Option<DirectQuery> {
        // Each server counts one direct query per round, so several miners cannot send theirs.
        let is_only_miner = (self.unmerged_proposal.iter()).all(|own| own.shard.is_whole());
        let index = self.proposals.iter().position(|(kind, query)| {
            self.is_site_upgraded
                && is_only_miner
                && *kind == QueryKind::Signature
                && query.is_urgent
                && postcard::serialized_size(query).is_ok_and(|size| size <= max_bytes)
        })?;
        let (kind, query) = self.proposals.remove(index);
        let author = self.config.server;
        let id = QueryId {
            kind,
            round,
            author,
        };
        Some(DirectQuery { id, query })
    }

    /// Counts `direct` for the next summary, if it is valid.
    pub fn answer_direct_query(&mut self, now: MonotonicTime, direct: &DirectQuery) {
        if direct.id.kind == QueryKind::Signature && direct.query.is_valid() {
            self.answer_query(now, direct.id, &direct.query, &mut Decision::default());
        }
    }
}
