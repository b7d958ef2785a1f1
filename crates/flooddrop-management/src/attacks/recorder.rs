//! Logs each step of an attack, and writes it to the history with sampled headers.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use flooddrop_core::Match;
use flooddrop_detect::AttackEventKind;
use flooddrop_runtime::ControlStopped;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval};

use super::table::AttackStep;
use super::tracker::AttackTracker;
use crate::attack_record::{AttackRecord, get_event_name};
use crate::history::Subject;

const HISTORY_QUEUE_LENGTH: usize = 4096;
/// Below the 2.56 s for which the detector keeps its samples.
pub(super) const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each match costs the control thread one scan of the recent samples.
const MAX_SCANS_PER_POLL: usize = 16;
const MAX_QUEUED_SCANS: usize = 1024;

pub(super) struct AttackRecorder<'a> {
    tracker: &'a AttackTracker,
    /// With this queue a slow disk delays only the history.
    subjects: mpsc::Sender<Subject>,
    /// The last recorded number of matches of each ongoing attack.
    match_counts: HashMap<u64, usize>,
    /// The matches whose sampled headers are yet to be stored, with the ID of their attack.
    queued_scans: VecDeque<(u64, Match)>,
}

impl<'a> AttackRecorder<'a> {
    pub(super) async fn record_attacks(tracker: &'a AttackTracker) -> Result<(), ControlStopped> {
        let (sender, mut subjects) = mpsc::channel(HISTORY_QUEUE_LENGTH);
        let recorder = Self {
            tracker,
            subjects: sender,
            match_counts: HashMap::new(),
            queued_scans: VecDeque::new(),
        };
        let write_history = async {
            while let Some(subject) = subjects.recv().await {
                tracker.history.append_subject(subject).await;
            }
        };
        tokio::join!(recorder.run_loop(), write_history).0
    }

    async fn run_loop(mut self) -> Result<(), ControlStopped> {
        let mut poll_timer = interval(POLL_INTERVAL);
        poll_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                () = self.tracker.table_changed.notified() => {
                    if self.match_counts.is_empty() {
                        poll_timer.reset();
                    }
                    let steps = self.tracker.table.lock().take_steps();
                    let victims = self.tracker.table.lock().list_victims();
                    self.tracker.context.meter.set_victims(victims);
                    for step in steps {
                        self.record_step(step);
                    }
                }
                _ = poll_timer.tick(), if !self.match_counts.is_empty() => {
                    self.tracker.refresh_measurements().await?;
                    self.record_sampled_headers().await?;
                }
            }
        }
    }

    async fn record_sampled_headers(&mut self) -> Result<(), ControlStopped> {
        for _ in 0..MAX_SCANS_PER_POLL {
            let Some((id, matcher)) = self.queued_scans.pop_front() else {
                break;
            };
            let control = &self.tracker.context.control;
            let estimate = control
                .read_node(move |node, now| node.estimate_match(now, &matcher))
                .await?;
            if !estimate.example_headers.is_empty() {
                self.queue_subject(Subject::Evidence(id, estimate.example_headers));
            }
        }
        Ok(())
    }

    fn record_step(&mut self, AttackStep { kind, record }: AttackStep) {
        tracing::info!(
            attack_id = record.format_id(),
            victim = %record.victim,
            status = ?record.status,
            peak_pps = record.peak_pps,
            duration_ms = record.duration_ms,
            "{}",
            get_event_name(kind).replace('_', " ")
        );
        let counters = &self.tracker.context.counters;
        counters
            .attack_starts
            .add_count((kind == AttackEventKind::Started).into());
        if record.is_active() {
            self.queue_scans(&record);
        } else {
            self.match_counts.remove(&record.id);
            self.queued_scans.retain(|(id, _)| *id != record.id);
        }
        self.queue_subject(Subject::Attack(kind, Box::new(record)));
    }

    fn queue_scans(&mut self, attack: &AttackRecord) {
        let new_matches = match self.match_counts.insert(attack.id, attack.matches.len()) {
            None if attack.matches.is_empty() => &[Match::from_destination(attack.victim)],
            None => attack.matches.as_slice(),
            Some(match_count) => attack.matches.get(match_count..).unwrap_or_default(),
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
