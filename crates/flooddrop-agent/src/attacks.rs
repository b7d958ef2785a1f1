//! This site's ongoing and recent attacks, and what happens when one starts or ends.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;

use flooddrop_detect::AttackEventKind;
use flooddrop_node::{AttackNotification, AttackReport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::context::AgentContext;
use crate::control::ControlStopped;
use crate::history::{Category, History, Search, Subject};
use crate::view::format_attack_id;
use crate::webhook::Webhook;

/// Older attacks are only in the history.
const MAX_ENDED_ATTACKS: usize = 100;
const HISTORY_QUEUE_LENGTH: usize = 4096;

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
}

impl AttackTracker {
    pub(crate) fn new(context: Arc<AgentContext>, history: Arc<History>) -> Self {
        Self {
            context,
            history,
            ended: Mutex::default(),
        }
    }

    /// Returns the ongoing and the recently ended attacks, in the order of [`sort_attacks`].
    pub(crate) async fn list_attacks(&self) -> Result<Vec<AttackRecord>, ControlStopped> {
        let reports = self
            .context
            .control
            .call_node(|node, _| node.list_attacks())
            .await?;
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
        let record = self.search_history(Some(id), 1).await.pop();
        Ok(record.map(|record| AttackRecord {
            is_active: false,
            ..record
        }))
    }

    async fn search_history(&self, attack_id: Option<u64>, limit: usize) -> Vec<AttackRecord> {
        let search = Search {
            category: Some(Category::Attack),
            attack_id,
            limit,
            ..Search::default()
        };
        let entries = self.history.search_entries(search).await;
        entries
            .iter()
            .filter_map(|entry| entry.subject.get_attack().cloned())
            .collect()
    }

    /// Logs, records and announces each notification. A slow disk delays only the record.
    pub(crate) async fn handle_notifications(
        &self,
        mut notifications: mpsc::Receiver<Box<AttackNotification>>,
        webhook: Option<Webhook>,
    ) {
        let (subject_sender, mut subjects) = mpsc::channel(HISTORY_QUEUE_LENGTH);
        let write_history = async {
            let earlier = self.search_history(None, 3 * MAX_ENDED_ATTACKS).await;
            self.ended.lock().extend(
                earlier
                    .into_iter()
                    .filter(|record| !record.is_active)
                    .take(MAX_ENDED_ATTACKS),
            );
            while let Some(subject) = subjects.recv().await {
                self.history.append_subject(subject).await;
            }
        };
        let announce = async move {
            while let Some(notification) = notifications.recv().await {
                let AttackNotification {
                    kind,
                    report,
                    is_webhook_sender,
                } = *notification;
                let record = AttackRecord {
                    report,
                    is_active: kind != AttackEventKind::Ended,
                };
                log_attack(kind, &record);
                self.context
                    .counters
                    .attack_starts
                    .add_count((kind == AttackEventKind::Started).into());
                if let Some(webhook) = webhook
                    .as_ref()
                    .filter(|_| is_webhook_sender && kind != AttackEventKind::Updated)
                {
                    webhook.queue_notification(kind, &record);
                }
                if !record.is_active {
                    let mut ended = self.ended.lock();
                    ended.truncate(MAX_ENDED_ATTACKS - 1);
                    ended.push_front(record.clone());
                }
                if subject_sender
                    .try_send(Subject::Attack(kind, Box::new(record)))
                    .is_err()
                {
                    self.context.counters.history_lost_entries.add_count(1);
                }
            }
        };
        tokio::join!(write_history, announce);
    }
}

fn log_attack(kind: AttackEventKind, record: &AttackRecord) {
    let attack = &record.report.attack;
    tracing::info!(
        attack_id = format_attack_id(record),
        victim = %attack.victim,
        status = ?attack.status,
        peak_pps = attack.peak_pps,
        duration_ms = attack.duration_ms,
        "{}",
        get_event_name(kind).replace('_', " ")
    );
}
