//! Logs, records and announces each step of an attack. A slow disk delays only the record.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use flooddrop_core::Match;
use flooddrop_detect::{Attack, AttackEventKind, AttackStatus};
use flooddrop_node::{AttackNotification, AttackReport};
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::{AttackRecord, AttackTracker, MAX_ENDED_ATTACKS, get_event_name};
use crate::control::ControlStopped;
use crate::history::Subject;
use crate::view::format_attack_id;
use crate::webhook::Webhook;

const HISTORY_QUEUE_LENGTH: usize = 4096;
/// An attack from before a restart has ended if the detector has not found it after this long.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Below the 2.56 s for which the detector keeps its samples.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each match costs the control thread one scan of the recent samples.
const MAX_SCANS_PER_POLL: usize = 16;
const MAX_QUEUED_SCANS: usize = 1024;

pub(crate) struct AttackRecorder<'a> {
    tracker: &'a AttackTracker,
    webhook: Option<Webhook>,
    subjects: mpsc::Sender<Subject>,
    /// The last recorded status and match count of each ongoing attack.
    recorded: HashMap<u64, (AttackStatus, usize)>,
    /// The matches whose sampled headers are yet to be stored, with the ID of their attack.
    queued_scans: VecDeque<(u64, Match)>,
}

impl<'a> AttackRecorder<'a> {
    /// Returns when the control thread has stopped.
    pub(crate) async fn record_attacks(
        tracker: &'a AttackTracker,
        notifications: mpsc::Receiver<Box<AttackNotification>>,
    ) {
        let (sender, mut subjects) = mpsc::channel(HISTORY_QUEUE_LENGTH);
        let recorder = Self {
            tracker,
            webhook: Webhook::start_if_configured(&tracker.context),
            subjects: sender,
            recorded: HashMap::new(),
            queued_scans: VecDeque::new(),
        };
        let write_history = async {
            while let Some(subject) = subjects.recv().await {
                tracker.history.append_subject(subject).await;
            }
        };
        let (_stopped, ()) = tokio::join!(recorder.run_loop(notifications), write_history);
    }

    async fn run_loop(
        mut self,
        mut notifications: mpsc::Receiver<Box<AttackNotification>>,
    ) -> Result<(), ControlStopped> {
        let unfinished = self.tracker.load_earlier_attacks().await;
        for end in unfinished
            .iter()
            .filter(|step| step.kind == AttackEventKind::Ended)
        {
            self.record_step(end.kind, end.report.clone(), false);
        }
        let mut resumption_timer = std::pin::pin!(sleep(RESUMPTION_TIMEOUT));
        let mut is_resuming = true;
        let mut poll_timer = interval(POLL_INTERVAL);
        poll_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                notification = notifications.recv() => {
                    if self.recorded.is_empty() {
                        poll_timer.reset();
                    }
                    let Some(notification) = notification else { return Ok(()) };
                    self.handle_notification(*notification);
                }
                _ = poll_timer.tick(), if !self.recorded.is_empty() => {
                    self.record_status_changes().await?;
                    self.record_sampled_headers().await?;
                }
                () = &mut resumption_timer, if is_resuming => {
                    is_resuming = false;
                    self.end_unfinished_attacks(unfinished);
                }
            }
        }
    }

    fn handle_notification(&mut self, notification: AttackNotification) {
        let AttackNotification {
            mut kind,
            mut report,
            is_webhook_sender,
        } = notification;
        if self.tracker.resumptions.lock().resume_attack(&mut report)
            && kind == AttackEventKind::Started
        {
            kind = AttackEventKind::Updated;
        }
        self.record_step(kind, report, is_webhook_sender);
    }

    fn end_unfinished_attacks(&mut self, unfinished: &[AttackNotification]) {
        self.tracker.resumptions.lock().set_candidates(Vec::new());
        for end in unfinished
            .iter()
            .filter(|step| step.kind != AttackEventKind::Ended)
        {
            if !self
                .tracker
                .resumptions
                .lock()
                .is_resumed(end.report.attack.id)
            {
                self.record_step(
                    AttackEventKind::Ended,
                    end.report.clone(),
                    end.is_webhook_sender,
                );
            }
        }
    }

    /// The mode, an override or a withdrawal changes the status without an event from the detector.
    async fn record_status_changes(&mut self) -> Result<(), ControlStopped> {
        for report in self.tracker.list_ongoing_attacks().await? {
            let recorded = self.recorded.get(&report.attack.id);
            if recorded.is_some_and(|(status, _)| *status != report.attack.status) {
                self.record_step(AttackEventKind::Updated, report, false);
            }
        }
        Ok(())
    }

    async fn record_sampled_headers(&mut self) -> Result<(), ControlStopped> {
        for _ in 0..MAX_SCANS_PER_POLL {
            let Some((id, matcher)) = self.queued_scans.pop_front() else {
                break;
            };
            let control = &self.tracker.context.control;
            let estimate = control
                .call_node(move |node, now| node.estimate_match(now, &matcher))
                .await?;
            self.queue_subject(Subject::Evidence(id, estimate.example_headers));
        }
        Ok(())
    }

    fn record_step(
        &mut self,
        kind: AttackEventKind,
        report: AttackReport,
        is_webhook_sender: bool,
    ) {
        let record = AttackRecord {
            report,
            is_active: kind != AttackEventKind::Ended,
        };
        let attack = &record.report.attack;
        tracing::info!(
            attack_id = format_attack_id(&record),
            victim = %attack.victim,
            status = ?attack.status,
            peak_pps = attack.peak_pps,
            duration_ms = attack.duration_ms,
            "{}",
            get_event_name(kind).replace('_', " ")
        );
        let counters = &self.tracker.context.counters;
        counters
            .attack_starts
            .add_count((kind == AttackEventKind::Started).into());
        if let Some(webhook) = &self.webhook
            && is_webhook_sender
            && kind != AttackEventKind::Updated
        {
            webhook.queue_notification(kind, &record);
        }
        if record.is_active {
            self.update_ongoing_attack(attack);
        } else {
            self.recorded.remove(&attack.id);
            self.queued_scans.retain(|(id, _)| *id != attack.id);
            let mut ended = self.tracker.ended.lock();
            ended.truncate(MAX_ENDED_ATTACKS - 1);
            ended.push_front(record.clone());
        }
        self.queue_subject(Subject::Attack(kind, Box::new(record)));
    }

    fn update_ongoing_attack(&mut self, attack: &Attack) {
        let new_matches = match self
            .recorded
            .insert(attack.id, (attack.status, attack.matches.len()))
        {
            None if attack.matches.is_empty() => &[Match::from_destination(attack.victim)],
            None => attack.matches.as_slice(),
            Some((_, match_count)) => attack.matches.get(match_count..).unwrap_or_default(),
        };
        self.queued_scans.extend(
            new_matches
                .iter()
                .map(|matcher| (attack.id, matcher.clone())),
        );
        self.queued_scans.truncate(MAX_QUEUED_SCANS);
    }

    fn queue_subject(&self, subject: Subject) {
        if self.subjects.try_send(subject).is_err() {
            self.tracker
                .context
                .counters
                .history_lost_entries
                .add_count(1);
        }
    }
}
