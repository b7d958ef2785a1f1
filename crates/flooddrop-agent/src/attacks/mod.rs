//! This site's ongoing and recent attacks. `journal/attack-records.md` has the design.

mod ledger;
mod recorder;
mod sync;
mod webhook;

use std::cmp::Reverse;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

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

/// Puts ongoing attacks first: the unmitigated ones, so that no page limit hides them, then the
/// largest. Ended ones follow, the latest first.
pub(crate) fn sort_attacks(records: &mut [AttackRecord]) {
    records.sort_by_key(|AttackRecord { report, is_active }| {
        let attack = &report.attack;
        Reverse(if *is_active {
            let is_unmitigated = attack.status == AttackStatus::Unmitigated;
            (true, is_unmitigated, attack.peak_pps)
        } else {
            let end_unix_ms = report.started_at_unix_ms.saturating_add(attack.duration_ms);
            (false, false, end_unix_ms)
        })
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

    pub(crate) async fn find_attack(
        &self,
        id: u64,
    ) -> Result<Option<AttackRecord>, ControlStopped> {
        let mut records = self.list_attacks().await?.into_iter();
        if let Some(record) = records.find(|record| record.report.attack.id == id) {
            return Ok(Some(record));
        }
        let search = Search {
            category: Some(Category::Attack),
            attack_id: Some(id),
            limit: 1,
            ..Search::default()
        };
        let entry = self.history.search_entries(search).await.pop();
        Ok(entry.and_then(|entry| {
            Some(AttackRecord {
                report: entry.subject.get_attack()?.report.clone(),
                is_active: false,
            })
        }))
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
        let read = self
            .context
            .control
            .read_node(|node, _| node.list_attacks());
        for report in read.await? {
            self.update_ledger(|ledger| ledger.handle_report(Instant::now(), None, report));
        }
        Ok(())
    }

    fn get_ledger_path(&self) -> PathBuf {
        self.context.config.node.data_directory.join(LEDGER_FILE)
    }

    async fn load_ledger(&self) {
        let path = self.get_ledger_path();
        let read =
            run_blocking(move || postcard::from_bytes(&read_valid_records(&path).pop()?).ok());
        if let Ok(Some(stored)) = timeout(LOAD_TIMEOUT, read).await {
            let (now, unix_ms) = (Instant::now(), read_system_unix_ms());
            self.update_ledger(|ledger| ledger.import_entries(now, unix_ms, stored));
            self.sync_requested.notify_one();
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
