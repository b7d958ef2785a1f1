//! This site's ongoing and recent attacks.

mod recorder;
mod resumption;

use std::cmp::Reverse;
use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use flooddrop_detect::AttackEventKind;
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_node::{AttackNotification, AttackReport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

pub(crate) use self::recorder::AttackRecorder;
use self::resumption::Resumptions;
use crate::context::AgentContext;
use crate::control::ControlStopped;
use crate::fleet::{Query, query_any_server};
use crate::history::{Category, Entry, History, Search};

/// Older attacks are only in the history.
const MAX_ENDED_ATTACKS: usize = 100;
/// At start-up, a stalled disk or a silent site delays the report of an attack for at most this long.
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
const MEMBER_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MEMBER_POLL_COUNT: usize = 10;
/// An attack whose last entry is older resumes only if a peer lists it as ongoing.
const MAX_RESUMED_ENTRY_AGE_MS: u64 = 600_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AttackRecord {
    pub(crate) report: AttackReport,
    pub(crate) is_active: bool,
}

/// Puts ongoing attacks first, the largest first, and then ended ones, the latest first.
pub(crate) fn sort_attacks(records: &mut [AttackRecord]) {
    records.sort_by_key(|AttackRecord { report, is_active }| {
        let end_unix_ms = report
            .started_at_unix_ms
            .saturating_add(report.attack.duration_ms);
        Reverse((
            *is_active,
            if *is_active {
                report.attack.peak_pps
            } else {
                end_unix_ms
            },
        ))
    });
}

pub(crate) const fn get_event_name(kind: AttackEventKind) -> &'static str {
    match kind {
        AttackEventKind::Started => "attack_started",
        AttackEventKind::Updated => "attack_updated",
        AttackEventKind::Ended => "attack_ended",
    }
}

pub(crate) struct AttackTracker {
    context: Arc<AgentContext>,
    history: Arc<History>,
    /// Newest first.
    ended: Mutex<VecDeque<AttackRecord>>,
    resumptions: Mutex<Resumptions>,
    unfinished: OnceCell<Vec<AttackNotification>>,
}

impl AttackTracker {
    pub(crate) fn new(context: Arc<AgentContext>, history: Arc<History>) -> Self {
        Self {
            context,
            history,
            ended: Mutex::default(),
            resumptions: Mutex::default(),
            unfinished: OnceCell::new(),
        }
    }

    /// Returns the ongoing and the recently ended attacks, in the order of [`sort_attacks`].
    pub(crate) async fn list_attacks(&self) -> Result<Vec<AttackRecord>, ControlStopped> {
        let reports = self.list_ongoing_attacks().await?;
        let mut records: Vec<_> = self.ended.lock().iter().cloned().collect();
        records.retain(|record| {
            reports
                .iter()
                .all(|report| report.attack.id != record.report.attack.id)
        });
        records.extend(reports.into_iter().map(|report| AttackRecord {
            report,
            is_active: true,
        }));
        sort_attacks(&mut records);
        Ok(records)
    }

    pub(crate) async fn find_attack(
        &self,
        id: u64,
    ) -> Result<Option<AttackRecord>, ControlStopped> {
        if let Some(record) = self
            .list_attacks()
            .await?
            .into_iter()
            .find(|record| record.report.attack.id == id)
        {
            return Ok(Some(record));
        }
        let entry = self.search_history(Some(id), 1).await.pop();
        Ok(entry.and_then(|entry| {
            Some(AttackRecord {
                report: entry.subject.get_attack()?.report.clone(),
                is_active: false,
            })
        }))
    }

    async fn list_ongoing_attacks(&self) -> Result<Vec<AttackReport>, ControlStopped> {
        let mut reports = self
            .context
            .control
            .call_node(|node, _| node.list_attacks())
            .await?;
        for report in &mut reports {
            self.load_earlier_attacks().await;
            self.resumptions.lock().resume_attack(report);
        }
        Ok(reports)
    }

    async fn search_history(&self, attack_id: Option<u64>, limit: usize) -> Vec<Entry> {
        let search = Search {
            category: Some(Category::Attack),
            attack_id,
            limit,
            ..Search::default()
        };
        self.history.search_entries(search).await
    }

    /// Reads the attacks from before this process, once. Returns the last known step of each attack
    /// that has no end in the history.
    async fn load_earlier_attacks(&self) -> &[AttackNotification] {
        let load = async || {
            let (entries, peer_records) = tokio::join!(
                timeout(LOAD_TIMEOUT, self.search_history(None, Search::MAX_LIMIT)),
                timeout(LOAD_TIMEOUT, self.fetch_peer_attacks()),
            );
            self.merge_earlier_attacks(
                &entries.unwrap_or_default(),
                peer_records.ok().flatten().as_deref(),
            )
        };
        self.unfinished.get_or_init(load).await
    }

    async fn fetch_peer_attacks(&self) -> Option<Vec<AttackRecord>> {
        let context = &self.context;
        if context.config.seeds == [context.config.node.peer_address] {
            return None;
        }
        for _ in 0..MEMBER_POLL_COUNT {
            sleep(MEMBER_POLL_INTERVAL).await;
            let mut peers = context
                .control
                .call_node(|node, _| node.members().to_vec())
                .await
                .ok()?;
            peers.retain(|peer| peer.identity != context.config.node.identity);
            if !peers.is_empty() {
                return query_any_server(&context.network, peers, &Query::Attacks)
                    .await
                    .ok();
            }
        }
        None
    }

    fn merge_earlier_attacks(
        &self,
        entries: &[Entry],
        peer_records: Option<&[AttackRecord]>,
    ) -> Vec<AttackNotification> {
        let iter_peer_records = || peer_records.into_iter().flatten();
        let ongoing = iter_peer_records().filter(|record| record.is_active);
        let mut candidates: Vec<_> = ongoing.map(|record| record.report.clone()).collect();
        let (mut unfinished, mut seen_ids, mut ended) =
            (Vec::new(), HashSet::new(), self.ended.lock());
        for entry in entries {
            let Some(record) = entry.subject.get_attack() else {
                continue;
            };
            let id = record.report.attack.id;
            if !seen_ids.insert(id) {
                continue;
            }
            if !record.is_active {
                ended.push_back(record.clone());
                continue;
            }
            let peer_record = iter_peer_records().find(|other| other.report.attack.id == id);
            let age_ms = read_system_unix_ms().saturating_sub(entry.time_unix_ms);
            if peer_record.is_none() && age_ms < MAX_RESUMED_ENTRY_AGE_MS {
                candidates.push(record.report.clone());
            }
            unfinished.push(AttackNotification {
                kind: if peer_record.unwrap_or(record).is_active {
                    AttackEventKind::Updated
                } else {
                    AttackEventKind::Ended
                },
                report: peer_record.unwrap_or(record).report.clone(),
                is_webhook_sender: peer_records.is_none(),
            });
        }
        ended.truncate(MAX_ENDED_ATTACKS);
        self.resumptions.lock().set_candidates(candidates);
        unfinished
    }
}
