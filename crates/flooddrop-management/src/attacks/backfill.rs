//! Copies from peers the attacks that this server missed while it was down, or lost with its disk.
//! A site therefore keeps its records when its servers are reimaged one after another.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use flooddrop_core::Endpoint;
use flooddrop_detect::AttackEventKind;
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_runtime::ControlStopped;
use rand::seq::SliceRandom;

use super::tracker::AttackTracker;
use crate::attack_record::AttackRecord;
use crate::history::{Category, HistorySearch, StoredEntry, Subject};
use crate::query::{HistoryAnswer, PeerQuery, QUERY_TIMEOUT, QueryClient};

/// Records are copied from this many peers, since one may lack the same attacks as this server.
const PEER_COUNT: usize = 3;
/// About 5,000 attacks, or 8 MB. Searches report that older ones are missing.
const MAX_ENTRY_COUNT: usize = 20_000;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(1);

/// The interval of the requests to a member that has returned.
const SPLIT_RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// Covers the time that the site takes to notice an absence, and the skew between its clocks.
const SPLIT_MARGIN_MS: u64 = 60_000;

fn build_page_search(entries: &[StoredEntry]) -> HistorySearch {
    HistorySearch {
        category: Some(Category::Attack),
        before_id: entries.last().map(|entry| entry.id),
        limit: HistorySearch::MAX_LIMIT,
        ..HistorySearch::default()
    }
}

impl AttackTracker {
    /// Returns once [`PEER_COUNT`] peers whose records are older than this process have answered,
    /// and each attack that was copied while it was ongoing has been detected here or has ended.
    pub(super) async fn copy_peer_records(&self) -> Result<(), ControlStopped> {
        let context = &self.context;
        let mut answered = HashSet::from([context.config.node.identity.server]);
        let (mut source_count, mut delay) = (0, MIN_RETRY_DELAY);
        let mut ongoing_ids = HashSet::new();
        while source_count < PEER_COUNT || !ongoing_ids.is_empty() {
            tokio::time::sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(delay.mul_f64(1.25));
            let mut peers = context
                .control
                .read_node(|node, _| node.members().to_vec())
                .await?;
            self.copy_attack_ends(&peers, &mut ongoing_ids).await;
            peers.retain(|peer| !answered.contains(&peer.identity.server));
            peers.shuffle(&mut rand::rng());
            for peer in peers.into_iter().take(PEER_COUNT - source_count) {
                if let Some(answer) = self.fetch_peer_entries(peer, None).await {
                    answered.insert(peer.identity.server);
                    // A peer that was reimaged together with this server has no older records.
                    let age_ms = context
                        .started_at_unix_ms
                        .saturating_sub(answer.complete_since_unix_ms);
                    source_count += usize::from(Duration::from_millis(age_ms) > MAX_RETRY_DELAY);
                    ongoing_ids.extend(self.store_peer_entries(answer).await);
                }
            }
        }
        Ok(())
    }

    /// Copies the attacks that a member recorded while it was cut off from this server.
    pub(super) async fn copy_records_after_splits(&self) -> Result<(), ControlStopped> {
        let (mut previous, mut absent_since) = (Vec::<Endpoint>::new(), HashMap::new());
        let mut receiver = self.history.members.clone();
        loop {
            let has_returned = |peer: &Endpoint| absent_since.contains_key(&peer.identity.server);
            if !previous.iter().any(has_returned) {
                receiver.changed().await.map_err(|_| ControlStopped)?;
            }
            tokio::time::sleep(SPLIT_RETRY_INTERVAL).await;
            let members = receiver.borrow_and_update().clone();
            for absent in previous.iter().filter(|peer| !members.contains(peer)) {
                absent_since
                    .entry(absent.identity.server)
                    .or_insert_with(read_system_unix_ms);
            }
            for &peer in &members {
                if let Some(unix_ms) = absent_since.get(&peer.identity.server)
                    && let Some(mut answer) = self
                        .fetch_peer_entries(peer, Some(unix_ms.saturating_sub(SPLIT_MARGIN_MS)))
                        .await
                {
                    let records = answer
                        .entries
                        .iter()
                        .filter_map(|entry| entry.subject.get_attack());
                    let mut ids = HashSet::new();
                    let unknown = records.filter(|record| {
                        ids.insert(record.id) && !self.table.lock().contains_attack(record.id)
                    });
                    let activity: HashMap<_, _> = unknown
                        .map(|record| (record.id, record.is_active()))
                        .collect();
                    // The peer is asked again until its attacks have ended, or are known here.
                    if !activity.values().any(|is_active| *is_active) {
                        absent_since.remove(&peer.identity.server);
                    }
                    answer.entries.retain(|entry| {
                        entry
                            .subject
                            .get_attack()
                            .is_some_and(|record| activity.get(&record.id) == Some(&false))
                    });
                    answer.complete_since_unix_ms = u64::MAX;
                    self.store_peer_entries(answer).await;
                }
            }
            previous = members;
        }
    }

    /// Asks one of `members` which of `ongoing_ids` have ended, and removes those that the table
    /// then has. The detector of a new process never reports an attack that is about to end.
    async fn copy_attack_ends(&self, members: &[Endpoint], ongoing_ids: &mut HashSet<u64>) {
        if ongoing_ids.is_empty() {
            return;
        }
        let mut peers = members.to_vec();
        peers.retain(|peer| peer.identity != self.context.config.node.identity);
        let mut client = QueryClient::new(self.context.network.clone(), peers);
        let answer = client.fetch_answer(&PeerQuery::Attacks, QUERY_TIMEOUT);
        let mut records: Vec<AttackRecord> = answer.await.unwrap_or_default();
        ongoing_ids.retain(|id| !self.table.lock().contains_attack(*id));
        records.retain(|record| !record.is_active() && ongoing_ids.remove(&record.id));
        self.import_ended_records(records.clone());
        for record in records {
            let subject = Subject::Attack(AttackEventKind::Ended, Box::new(record));
            self.history.append_subject(subject).await;
        }
    }

    /// Adds `records`, which are newest first, to the recent attacks.
    fn import_ended_records(&self, mut records: Vec<AttackRecord>) {
        if !records.is_empty() {
            records.reverse();
            self.update_table(|table| table.import_ended_records(records));
            self.save_requested.notify_one();
        }
    }

    /// Returns the attack entries of `peer`, newest first.
    async fn fetch_peer_entries(
        &self,
        peer: Endpoint,
        since_unix_ms: Option<u64>,
    ) -> Option<HistoryAnswer> {
        let mut client = QueryClient::new(self.context.network.clone(), vec![peer]);
        let mut entries = Vec::new();
        loop {
            let query = PeerQuery::History(Box::new(HistorySearch {
                since_unix_ms,
                ..build_page_search(&entries)
            }));
            let mut answer: HistoryAnswer =
                client.fetch_answer(&query, QUERY_TIMEOUT).await.ok()?;
            let is_last_page = answer.entries.len() < HistorySearch::MAX_LIMIT;
            entries.append(&mut answer.entries);
            if !is_last_page && entries.len() < MAX_ENTRY_COUNT {
                continue;
            }
            // A peer of version 1 reports 0, because it does not know since when it has every attack.
            if !is_last_page || answer.complete_since_unix_ms == 0 {
                let oldest_time = entries.last().map(|entry| entry.time_unix_ms);
                answer.complete_since_unix_ms =
                    oldest_time.unwrap_or(self.context.started_at_unix_ms);
            }
            return Some(HistoryAnswer { entries, ..answer });
        }
    }

    /// Stores the attacks that this history lacks, and returns the IDs of the ongoing ones.
    async fn store_peer_entries(&self, answer: HistoryAnswer) -> Vec<u64> {
        let mut own_entries = Vec::new();
        while own_entries.len() < 2 * MAX_ENTRY_COUNT && !answer.entries.is_empty() {
            let page = self
                .history
                .search_entries(build_page_search(&own_entries))
                .await;
            if page.is_empty() {
                break;
            }
            own_entries.extend(page);
        }
        let get_attack_id =
            |entry: &StoredEntry| entry.subject.get_attack().map(|record| record.id);
        let mut known_ids: HashSet<_> = own_entries.iter().filter_map(get_attack_id).collect();
        let mut entries = answer.entries;
        let site = self.context.config.node.identity.site;
        entries.retain(|entry| {
            entry
                .subject
                .get_attack()
                .is_some_and(|record| record.site == site && !known_ids.contains(&record.id))
        });
        let records = entries
            .iter()
            .filter_map(|entry| entry.subject.get_attack());
        let latest_records = records.filter(|record| known_ids.insert(record.id));
        let (ongoing, ended): (Vec<_>, _) =
            latest_records.cloned().partition(AttackRecord::is_active);
        self.import_ended_records(ended);
        let mut subjects = Vec::new();
        if answer.complete_since_unix_ms < self.history.read_complete_since_unix_ms().await {
            subjects.push((answer.complete_since_unix_ms, Subject::CompletenessMarker));
        }
        subjects.extend(
            entries
                .into_iter()
                .rev()
                .map(|entry| (entry.time_unix_ms, entry.subject)),
        );
        self.history.append_subjects(subjects).await;
        ongoing.iter().map(|record| record.id).collect()
    }
}
