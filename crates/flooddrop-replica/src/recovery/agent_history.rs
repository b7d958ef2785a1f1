//! Reads revocations from the history of an agent of an earlier release.
//!
//! Release 0.1.0 reports no revocations, and 0.2.0 no tokens. Both answer version 1 of the history
//! query, whose encoding and messages this module repeats. Being released, they cannot change.

use std::collections::BTreeSet;
use std::time::Duration;

use flooddrop_core::{Author, Endpoint, Match, Policy, Revision, RuleId, ServerId};
use flooddrop_log::Cursor;
use flooddrop_net::{Network, Service};
use serde::Deserialize;

const HISTORY_QUERY_INDEX: u32 = 4;
const POLICY_CATEGORY_INDEX: u32 = 3;
const PAGE_LENGTH: usize = 1000;
/// Pages arrive newest first, and those that have arrived by then are used.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
struct Entry {
    id: u64,
    _time_unix_ms: u64,
    revision: Option<Revision>,
    subject: Subject,
}

/// The variants without fields are not in the policy category.
#[derive(Deserialize)]
enum Subject {
    Rule,
    Attack,
    Policy {
        _content: Box<(Policy, Author)>,
    },
    Note {
        _entry_type: String,
        message: String,
        _details: Box<(Option<RuleId>, Option<Match>, Option<Author>)>,
    },
    Evidence,
    PolicySummary {
        _content: Box<(String, String, Author)>,
    },
}

/// The revision and message of an agent's notes about the log, newest first.
pub(super) struct AgentHistory(pub(super) Vec<(Revision, String)>);

/// What an agent has recorded after some position.
pub(super) struct AccessChanges {
    /// The position of its last note. The hash is unknown.
    pub(super) cursor: Cursor,
    pub(super) revoked_servers: BTreeSet<ServerId>,
    pub(super) revoked_tokens: BTreeSet<String>,
}

impl AgentHistory {
    /// Returns `None` unless the agent sends a note.
    pub(super) async fn fetch(network: &Network, endpoint: Endpoint) -> Option<Self> {
        let mut history = Self(Vec::new());
        let fetch_pages = async {
            let mut connection = network.connect(endpoint, Service::Query).await?;
            let mut before_id = None;
            loop {
                let unused_filters = [None::<()>; 6];
                let search = (
                    Some(POLICY_CATEGORY_INDEX),
                    unused_filters,
                    before_id,
                    PAGE_LENGTH,
                );
                let query = postcard::to_vec(&(HISTORY_QUERY_INDEX, search))?;
                connection.sender.send(&query).await?;
                before_id = history.append_page(&connection.receiver.receive().await?)?;
                if before_id.is_none() {
                    return anyhow::Ok(());
                }
            }
        };
        drop(tokio::time::timeout(FETCH_TIMEOUT, fetch_pages).await);
        (!history.0.is_empty()).then_some(history)
    }

    /// Returns the ID of the page's oldest entry.
    pub(super) fn append_page(&mut self, frame: &[u8]) -> anyhow::Result<Option<u64>> {
        let entries: Vec<Entry> = postcard::from_bytes(frame)?;
        let oldest_id = entries.last().map(|entry| entry.id);
        for entry in entries {
            if let (Some(revision), Subject::Note { message, .. }) = (entry.revision, entry.subject)
            {
                self.0.push((revision, message));
            }
        }
        Ok(oldest_id)
    }

    /// A snapshot hides the start of an epoch, so notes are compared by revision, unless they follow
    /// the start of a later epoch than that of `base`.
    pub(super) fn collect_changes_after(&self, base: Cursor) -> AccessChanges {
        let mut cursor = base;
        let (mut revoked_servers, mut revoked_tokens) = (BTreeSet::new(), BTreeSet::new());
        for (revision, message) in self.0.iter().rev() {
            cursor.revision = *revision;
            match message.split(' ').collect::<Vec<_>>()[..] {
                ["the", "log", "started", "epoch", epoch] => {
                    cursor.epoch = epoch.parse().unwrap_or(0).max(base.epoch);
                }
                ["server", number, "was", "reinstated"] => {
                    revoked_servers.retain(|server: &ServerId| number.parse() != Ok(server.0));
                }
                _ if base.has_reached(&cursor) => {}
                ["server", number, "was", "revoked"] => {
                    revoked_servers.extend(number.parse().map(ServerId));
                }
                ["token", name, "was", "revoked"] => _ = revoked_tokens.insert(name.to_owned()),
                _ => {}
            }
        }
        AccessChanges {
            cursor,
            revoked_servers,
            revoked_tokens,
        }
    }
}
