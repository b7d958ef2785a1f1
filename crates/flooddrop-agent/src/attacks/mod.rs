//! This site's ongoing and recent attacks. `journal/attack-records.md` has the design.

mod ledger;
mod recorder;
mod sync;
mod webhook;

use std::cmp::Reverse;
use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use flooddrop_core::Prefix;
use flooddrop_detect::{AttackEventKind, AttackStatus};
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_node::{AttackNotification, AttackReport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{sleep, timeout};

use self::ledger::{AttackLedger, AttackStep};
use self::recorder::AttackRecorder;
pub(crate) use self::sync::SyncRequest;
use self::sync::{SyncClient, WebhookLease};
use crate::context::{AgentContext, run_blocking};
use crate::control::ControlStopped;
use crate::history::{Category, History, Search};
use crate::storage::{read_valid_records, record_file};

const LEDGER_FILE: &str = "attacks";
/// At start-up, a stalled disk delays the report of an attack for at most this long.
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_SAVE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AttackRecord {
    pub(crate) report: AttackReport,
    pub(crate) is_active: bool,
}

impl AttackRecord {
    pub(crate) fn get_end_unix_ms(&self) -> Option<u64> {
        let report = &self.report;
        (!self.is_active).then(|| {
            report
                .started_at_unix_ms
                .saturating_add(report.attack.duration_ms)
        })
    }
}

/// The conditions that an attack must all meet. It must overlap the interval.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AttackSearch {
    pub(crate) id: Option<u64>,
    pub(crate) is_active: Option<bool>,
    pub(crate) address: Option<Prefix>,
    pub(crate) since_unix_ms: Option<u64>,
    pub(crate) until_unix_ms: Option<u64>,
    pub(crate) limit: usize,
}

impl AttackSearch {
    fn matches_record(&self, record: &AttackRecord) -> bool {
        let (report, attack) = (&record.report, &record.report.attack);
        self.id.is_none_or(|id| id == attack.id)
            && self.is_active != Some(!record.is_active)
            && self
                .address
                .is_none_or(|address| attack.victim.overlaps(&address))
            && self
                .until_unix_ms
                .is_none_or(|time| report.started_at_unix_ms <= time)
            && record
                .get_end_unix_ms()
                .is_none_or(|end| Some(end) >= self.since_unix_ms)
    }
}

/// Puts ongoing attacks first: the unmitigated ones, then the largest. Each victim comes once before
/// any is repeated, so that one flood at 300 sites does not fill the page. Ended ones follow, the latest first.
pub(crate) fn sort_attacks(records: &mut [AttackRecord]) {
    records.sort_by_key(|record| {
        let attack = &record.report.attack;
        Reverse(match record.get_end_unix_ms() {
            None => (
                true,
                attack.status == AttackStatus::Unmitigated,
                attack.peak_pps,
            ),
            Some(end_unix_ms) => (false, false, end_unix_ms),
        })
    });
    let mut listed = HashSet::new();
    let mut repeats = HashSet::new();
    for AttackRecord { report, .. } in records.iter().filter(|record| record.is_active) {
        if !listed.insert((report.attack.victim, report.attack.status)) {
            repeats.insert((report.site, report.attack.id));
        }
    }
    records.sort_by_key(|AttackRecord { report, is_active }| {
        (
            !is_active,
            repeats.contains(&(report.site, report.attack.id)),
        )
    });
}

pub(crate) const fn get_event_name(kind: AttackEventKind) -> &'static str {
    match kind {
        AttackEventKind::Started => "attack_started",
        AttackEventKind::Updated => "attack_updated",
        AttackEventKind::Ended => "attack_ended",
    }
}

/// The ledger, and the signals between the tasks that feed, sync, store and announce it.
pub(crate) struct AttackTracker {
    context: Arc<AgentContext>,
    history: Arc<History>,
    ledger: Mutex<AttackLedger>,
    ledger_changed: Notify,
    sync_requested: Notify,
    save_requested: Notify,
    /// The lease that this server has granted as the coordinator.
    granted_lease: Mutex<WebhookLease>,
    /// The end of the lease that this server holds. Each sync sets it.
    lease_deadline: watch::Sender<Option<Instant>>,
    /// Set while this server, whose requests fail, leaves the lease to another.
    is_yielding_lease: AtomicBool,
}

impl AttackTracker {
    pub(crate) fn new(context: Arc<AgentContext>, history: Arc<History>) -> Self {
        let has_webhook = context.config.agent.webhook_url.is_some();
        Self {
            context,
            history,
            ledger: Mutex::new(AttackLedger::new(Instant::now(), has_webhook)),
            ledger_changed: Notify::new(),
            sync_requested: Notify::new(),
            save_requested: Notify::new(),
            granted_lease: Mutex::default(),
            lease_deadline: watch::Sender::new(None),
            is_yielding_lease: AtomicBool::new(false),
        }
    }

    /// Returns when the control thread has stopped.
    pub(crate) async fn run_tasks(&self, notifications: mpsc::Receiver<Box<AttackNotification>>) {
        self.load_ledger().await;
        tokio::select! {
            () = self.receive_notifications(notifications) => {}
            _stopped = AttackRecorder::record_attacks(self) => {}
            _stopped = SyncClient::new(self).run_loop() => {}
            () = self.deliver_notifications() => {}
            () = self.save_ledger_on_request() => {}
        }
    }

    /// Returns the ongoing and the recently ended attacks, in the order of [`sort_attacks`].
    pub(crate) async fn list_attacks(&self) -> Result<Vec<AttackRecord>, ControlStopped> {
        self.refresh_measurements().await?;
        let mut records = self.ledger.lock().list_records(Instant::now());
        sort_attacks(&mut records);
        Ok(records)
    }

    /// Like [`Self::list_attacks`], but includes the attacks that only the history retains.
    pub(crate) async fn search_attacks(
        &self,
        search: AttackSearch,
    ) -> Result<Vec<AttackRecord>, ControlStopped> {
        let entries = self.history.search_entries(Search {
            category: Some(Category::Attack),
            attack_id: search.id,
            address: search.address,
            since_unix_ms: search.since_unix_ms,
            attack_until_unix_ms: search.until_unix_ms,
            limit: search.id.map_or(Search::MAX_LIMIT, |_| 1),
            ..Search::default()
        });
        let stored = entries.await.into_iter().filter_map(|entry| {
            Some(AttackRecord {
                report: entry.subject.get_attack()?.report.clone(),
                is_active: false,
            })
        });
        let (mut records, mut ids) = (self.list_attacks().await?, HashSet::new());
        records.extend(self.ledger.lock().iter_undetected_records());
        records.extend(stored);
        records
            .retain(|record| ids.insert(record.report.attack.id) && search.matches_record(record));
        sort_attacks(&mut records);
        records.truncate(search.limit);
        Ok(records)
    }

    fn update_ledger<T>(&self, update: impl FnOnce(&mut AttackLedger) -> T) -> T {
        let result = update(&mut self.ledger.lock());
        self.ledger_changed.notify_one();
        result
    }

    fn needs_lease(&self) -> bool {
        !self.is_yielding_lease.load(Ordering::Relaxed)
            && self.ledger.lock().has_undelivered_notification()
    }

    fn holds_lease(&self) -> bool {
        (self.lease_deadline.borrow()).is_some_and(|deadline| Instant::now() < deadline)
    }

    async fn receive_notifications(
        &self,
        mut notifications: mpsc::Receiver<Box<AttackNotification>>,
    ) {
        while let Some(notification) = notifications.recv().await {
            let AttackNotification { kind, report, .. } = *notification;
            self.update_ledger(|ledger| ledger.handle_report(Instant::now(), Some(kind), report));
            if kind != AttackEventKind::Updated {
                self.sync_requested.notify_one();
            }
        }
    }

    async fn refresh_measurements(&self) -> Result<(), ControlStopped> {
        let (control, read_time) = (&self.context.control, Instant::now());
        let reports = control.read_node(|node, _| node.list_attacks()).await?;
        let ids = reports.iter().map(|report| report.attack.id).collect();
        self.update_ledger(|ledger| {
            ledger.retain_detections(read_time, &ids);
            for report in reports {
                ledger.handle_report(read_time, None, report);
            }
        });
        Ok(())
    }

    fn get_ledger_path(&self) -> PathBuf {
        self.context.config.node.data_directory.join(LEDGER_FILE)
    }

    async fn load_ledger(&self) {
        let path = self.get_ledger_path();
        let read = run_blocking(move || read_valid_records(&path).pop());
        let stored = match timeout(LOAD_TIMEOUT, read).await {
            Ok(None) => return,
            Ok(Some(payload)) => postcard::from_bytes(&payload).map_err(|error| error.to_string()),
            Err(elapsed) => Err(elapsed.to_string()),
        };
        match stored {
            Ok(stored) => {
                let (now, unix_ms) = (Instant::now(), read_system_unix_ms());
                self.update_ledger(|ledger| ledger.import_entries(now, unix_ms, stored));
                self.sync_requested.notify_one();
            }
            Err(error) => tracing::warn!(file = LEDGER_FILE, error, "ignoring an unreadable file"),
        }
    }

    async fn save_ledger_on_request(&self) {
        loop {
            self.save_requested.notified().await;
            let (now, path) = (Instant::now(), self.get_ledger_path());
            let stored = self
                .ledger
                .lock()
                .export_entries(now, read_system_unix_ms());
            let write = run_blocking(move || {
                let payload = postcard::to_vec(&stored).expect("every sequence has a known length");
                record_file::replace_file(&path, &payload, |_| Ok(()))
            });
            let error_count = write.await.is_err().into();
            self.context.counters.storage_errors.add_count(error_count);
            sleep(MIN_SAVE_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::build_attack_report;

    #[test]
    fn unmitigated_attacks_and_distinct_victims_come_first() {
        let mut records = [
            (5, "192.0.2.4", AttackStatus::Unmitigated, false),
            (3, "192.0.2.1", AttackStatus::Mitigated, true),
            (4, "192.0.2.1", AttackStatus::Mitigated, true),
            (2, "192.0.2.2", AttackStatus::Mitigated, true),
            (1, "192.0.2.3", AttackStatus::Unmitigated, true),
        ]
        .map(|(size, victim, status, is_active)| {
            let mut report = build_attack_report(victim);
            let attack = &mut report.attack;
            (attack.id, attack.peak_pps, attack.status) = (size, size, status);
            AttackRecord { report, is_active }
        });
        sort_attacks(&mut records);
        assert_eq!(
            records.map(|record| record.report.attack.id),
            [1, 4, 2, 3, 5]
        );
    }
}
