//! Feeds the attack table from the detector, stores it, and answers searches.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use flooddrop_core::{Action, Mode, MonotonicTime, Prefix};
use flooddrop_detect::AttackEventKind;
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_node::{AttackNotification, AttackReport, Node};
use flooddrop_runtime::{AgentContext, ControlStopped, read_valid_records, record_file};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{sleep, timeout};

use super::coordinator::IncidentCoordinator;
use super::lease::WebhookLease;
use super::table::AttackRecordTable;
use crate::attack_record::{AttackRecord, AttackSearch, sort_attacks};
use crate::attack_status::{Circumstances, Saturation};
use crate::blocking::run_blocking;
use crate::confinement::Confinement;
use crate::history::{Category, HistorySearch, HistoryService};
use crate::query::{AttackAnswer, decode_frame, encode_frame};

const TABLE_FILE: &str = "attacks";
/// At start-up, a stalled disk delays the report of an attack for at most this long.
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_SAVE_INTERVAL: Duration = Duration::from_millis(100);

fn is_observed(node: &Node, victim: Prefix) -> bool {
    let modes = node.destination_modes();
    let covering = modes
        .prefixes
        .iter()
        .filter(|(prefix, _)| prefix.covers(&victim));
    let longest = covering.max_by_key(|(prefix, _)| prefix.length());
    longest.map_or(modes.default, |(_, mode)| *mode) == Mode::Observe
}

/// Returns the part of the circumstances of `report` that the node knows.
fn inspect_report(node: &Node, saturation: Saturation, report: &AttackReport) -> Circumstances {
    Circumstances {
        conditions: node.inspect_attack(&report.attack),
        is_victim_observed: is_observed(node, report.attack.victim),
        saturation,
        ..Circumstances::default()
    }
}

fn measure_saturation(node: &Node, now: MonotonicTime) -> Saturation {
    let saturation = match node.get_site_lost_pps() {
        0 => Saturation::default(),
        lost_pps => {
            let rates = node.get_status(now).site.totals.rates;
            Saturation::new(
                lost_pps,
                rates.passed_pps.saturating_add(rates.dropped_pps),
                false,
            )
        }
    };
    Saturation {
        shed_pps: node.get_site_shed_pps(),
        ..saturation
    }
}

/// The table, and the signals between the tasks that feed, sync, store and announce it.
pub(crate) struct AttackTracker {
    pub(crate) context: Arc<AgentContext>,
    pub(crate) history: Arc<HistoryService>,
    pub(super) table: Mutex<AttackRecordTable>,
    pub(super) table_changed: Notify,
    pub(super) sync_requested: Notify,
    pub(super) save_requested: Notify,
    pub(super) incident_sync_requested: Notify,
    /// Empty unless this server is one of the few that other sites ask.
    pub(super) coordinator: Mutex<IncidentCoordinator>,
    /// The lease that this server has granted as the coordinator.
    pub(super) granted_lease: Mutex<WebhookLease>,
    /// The end of the lease that this server holds. Each sync sets it.
    pub(super) lease_deadline: watch::Sender<Option<Instant>>,
    /// Set while this server, whose requests fail, leaves the lease to another.
    pub(super) is_yielding_lease: AtomicBool,
}

impl AttackTracker {
    pub(crate) fn new(context: Arc<AgentContext>, history: Arc<HistoryService>) -> Self {
        let has_webhook = context.config.agent.webhook_url.is_some();
        Self {
            context,
            history,
            table: Mutex::new(AttackRecordTable::new(Instant::now(), has_webhook)),
            table_changed: Notify::new(),
            sync_requested: Notify::new(),
            save_requested: Notify::new(),
            incident_sync_requested: Notify::new(),
            coordinator: Mutex::default(),
            granted_lease: Mutex::default(),
            lease_deadline: watch::Sender::new(None),
            is_yielding_lease: AtomicBool::new(false),
        }
    }

    /// Returns the ongoing and the recently ended attacks, in the order of [`sort_attacks`].
    pub(crate) async fn list_attacks(&self) -> Result<Vec<AttackRecord>, ControlStopped> {
        self.refresh_measurements().await?;
        let mut records = self.table.lock().list_records(Instant::now());
        sort_attacks(&mut records);
        Ok(records)
    }

    /// Like [`Self::list_attacks`], but includes the attacks that only the history retains.
    pub(crate) async fn search_attacks(
        &self,
        search: AttackSearch,
        confinement: Confinement,
    ) -> Result<AttackAnswer, ControlStopped> {
        let mut records = self.list_attacks().await?;
        records.extend(self.table.lock().iter_undetected_records());
        records.retain(|record| confinement.includes_attack(record));
        // A withdrawal by the attack's ID must work with a stalled disk.
        if let Some(record) = records.iter().find(|record| Some(record.id) == search.id) {
            return Ok(AttackAnswer {
                records: vec![record.clone()],
                complete_since_unix_ms: record.started_at_unix_ms,
            });
        }
        let entries = self.history.search_entries(HistorySearch {
            category: Some(Category::Attack),
            attack_id: search.id,
            address: search.address,
            since_unix_ms: search.since_unix_ms,
            attack_until_unix_ms: search.until_unix_ms,
            limit: search.id.map_or(HistorySearch::MAX_LIMIT, |_| 1),
            confinement,
            ..HistorySearch::default()
        });
        let entries = entries.await;
        let complete_since_unix_ms = match entries.get(HistorySearch::MAX_LIMIT - 1) {
            Some(oldest) => oldest.time_unix_ms,
            None => self.history.read_complete_since_unix_ms().await,
        };
        let (site, mut ids) = (self.context.config.node.identity.site, HashSet::new());
        let stored = entries
            .iter()
            .filter_map(|entry| entry.subject.get_attack());
        records.extend(stored.map(|record| record.clone().with_activity(false)));
        records.retain(|record| {
            record.site == site && ids.insert(record.id) && search.matches_record(record)
        });
        sort_attacks(&mut records);
        records.truncate(search.limit);
        Ok(AttackAnswer {
            records,
            complete_since_unix_ms,
        })
    }

    pub(super) fn update_table<T>(&self, update: impl FnOnce(&mut AttackRecordTable) -> T) -> T {
        let result = update(&mut self.table.lock());
        self.table_changed.notify_one();
        result
    }

    pub(super) fn needs_lease(&self) -> bool {
        !self.is_yielding_lease.load(Ordering::Relaxed)
            && (self.table.lock()).has_undelivered_notification(Instant::now())
    }

    pub(super) fn holds_lease(&self) -> bool {
        (self.lease_deadline.borrow()).is_some_and(|deadline| Instant::now() < deadline)
    }

    pub(super) async fn receive_notifications(
        &self,
        mut notifications: mpsc::Receiver<Box<AttackNotification>>,
    ) {
        while let Some(notification) = notifications.recv().await {
            let AttackNotification { kind, report, .. } = *notification;
            let now = Instant::now();
            let read = self.context.control.read_node(move |node, now| {
                let circumstances = inspect_report(node, measure_saturation(node, now), &report);
                (circumstances, report, node.members().len())
            });
            let Ok((mut circumstances, report, member_count)) = read.await else {
                return;
            };
            circumstances.has_ended = kind == AttackEventKind::Ended;
            let record = self.build_record(report, circumstances);
            self.update_table(|table| {
                table.handle_report(now, Some(kind), record);
                table.set_member_count(member_count);
            });
            if kind != AttackEventKind::Updated {
                self.sync_requested.notify_one();
            }
        }
    }

    pub(super) async fn refresh_measurements(&self) -> Result<(), ControlStopped> {
        let (control, read_time) = (&self.context.control, Instant::now());
        let read = control.read_node(|node, now| {
            let (reports, saturation) = (
                node.list_attacks().into_iter(),
                measure_saturation(node, now),
            );
            reports
                .map(|report| (inspect_report(node, saturation, &report), report))
                .collect::<Vec<_>>()
        });
        let reports = read.await?;
        let ids = reports.iter().map(|(_, report)| report.attack.id).collect();
        self.update_table(|table| {
            table.retain_detections(read_time, &ids);
            for (circumstances, report) in reports {
                table.handle_report(read_time, None, self.build_record(report, circumstances));
            }
        });
        if self.needs_lease() {
            self.sync_requested.notify_one();
        }
        Ok(())
    }

    fn build_record(&self, report: AttackReport, mut circumstances: Circumstances) -> AttackRecord {
        let (flags, examples) = (
            self.context.get_site_flags(),
            &report.attack.evidence.example_headers,
        );
        let rules = (examples.iter()).filter_map(|header| self.context.filter.find_rule(header));
        let allowed_count = rules.filter(|rule| rule.action == Action::Allow).count();
        circumstances.is_allowlisted = 2 * allowed_count > examples.len();
        circumstances.has_rules = !report.attack.matches.is_empty()
            && !circumstances.conditions.has_only_suppressed_matches;
        circumstances.has_data_plane = flags.has_data_plane();
        circumstances.saturation.is_uplink_full =
            flags.has_alert(flooddrop_runtime::AlertCode::UplinkFull);
        AttackRecord::from_report(report, &circumstances)
    }

    fn get_table_path(&self) -> PathBuf {
        self.context.config.node.data_directory.join(TABLE_FILE)
    }

    pub(super) async fn load_table(&self) {
        let path = self.get_table_path();
        let read = run_blocking(move || read_valid_records(&path).pop());
        let stored = match timeout(LOAD_TIMEOUT, read).await {
            Ok(None) => return,
            Ok(Some(payload)) => decode_frame(&payload).map_err(|error| error.to_string()),
            Err(elapsed) => Err(elapsed.to_string()),
        };
        match stored {
            Ok(stored) => {
                let (now, unix_ms) = (Instant::now(), read_system_unix_ms());
                self.update_table(|table| {
                    table.import_entries(now, unix_ms, stored);
                    table.retain_site(self.context.config.node.identity.site);
                });
                self.sync_requested.notify_one();
            }
            Err(error) => tracing::warn!(file = TABLE_FILE, error, "ignoring an unreadable file"),
        }
    }

    pub(super) async fn save_table_on_request(&self) {
        loop {
            self.save_requested.notified().await;
            let (now, path) = (Instant::now(), self.get_table_path());
            let stored = self.table.lock().export_entries(now, read_system_unix_ms());
            let write = run_blocking(move || {
                record_file::replace_file(&path, &encode_frame(&stored), record_file::sync_path)
            });
            let error_count = write.await.is_err().into();
            self.context.counters.storage_errors.add_count(error_count);
            sleep(MIN_SAVE_INTERVAL).await;
        }
    }
}
