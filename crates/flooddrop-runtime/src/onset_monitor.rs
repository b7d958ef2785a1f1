//! The onset test of the samples that reach this process, joined with that of the kernel filter.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use flooddrop_core::onset::{
    DENSE_SAMPLE_CAPACITY, DenseSample, OnsetModel, OnsetMonitor, OnsetScorer,
};
use flooddrop_core::{PacketHeader, Sample};
use flooddrop_filter::DataPlane;
use flooddrop_node::ReceiveLoss;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Packet threads never wait for its locks. They skip their samples instead, which delays an alarm.
pub(crate) struct AgentOnsetMonitor {
    data_plane: Arc<dyn DataPlane>,
    scorer: Mutex<OnsetScorer>,
    /// The packet threads' dense samples, oldest first, each with its time and weight.
    dense_samples: Mutex<VecDeque<(PacketHeader, Instant, u32)>>,
    /// What those samples also stand for.
    receive_loss: Mutex<ReceiveLoss>,
    has_alarm: AtomicBool,
    alarm: Notify,
}

impl AgentOnsetMonitor {
    pub(crate) fn new(data_plane: Arc<dyn DataPlane>) -> Self {
        Self {
            data_plane,
            scorer: Mutex::default(),
            dense_samples: Mutex::default(),
            receive_loss: Mutex::default(),
            has_alarm: AtomicBool::new(false),
            alarm: Notify::new(),
        }
    }

    /// Scores the samples of a packet thread or an exporter, and returns whether they raise an alarm.
    pub(crate) fn score_samples(&self, samples: &[Sample]) -> bool {
        samples.iter().any(|sample| sample.rule.is_none())
            && (self.scorer.try_lock()).is_some_and(|mut scorer| scorer.score_samples(samples))
    }

    /// Wakes the control thread. The samples that caused the alarm must be in its queue.
    pub(crate) fn raise_alarm(&self) {
        self.has_alarm.store(true, Relaxed);
        self.alarm.notify_one();
    }

    pub(crate) fn add_dense_headers(
        &self,
        headers: impl ExactSizeIterator<Item = PacketHeader>,
        weight: u32,
    ) {
        if headers.len() > 0
            && let Some(mut samples) = self.dense_samples.try_lock()
        {
            let now = Instant::now();
            for header in headers {
                if samples.len() == DENSE_SAMPLE_CAPACITY {
                    samples.pop_front();
                }
                samples.push_back((header, now, weight));
            }
        }
    }

    pub(crate) fn set_receive_loss(&self, loss: ReceiveLoss) {
        *self.receive_loss.lock() = loss;
    }

    pub(crate) async fn wait_for_alarm(&self) {
        self.alarm.notified().await;
    }

    /// Returns whether any sample source has raised an alarm since the last call.
    pub(crate) fn take_alarm(&self) -> bool {
        self.has_alarm.swap(false, Relaxed) | self.data_plane.take_onset_alarm()
    }

    fn get_kernel_monitor(&self) -> Option<&dyn OnsetMonitor> {
        self.data_plane
            .get_onset_monitor()
            .map(|(monitor, _)| monitor)
    }
}

impl OnsetMonitor for AgentOnsetMonitor {
    fn set_model(&self, model: &OnsetModel) {
        self.scorer.lock().set_model(model);
        if let Some(monitor) = self.get_kernel_monitor() {
            monitor.set_model(model);
        }
    }

    fn set_alarm_score(&self, alarm_score: u16) {
        self.scorer.lock().alarm_score = alarm_score;
        if let Some(monitor) = self.get_kernel_monitor() {
            monitor.set_alarm_score(alarm_score);
        }
    }

    fn read_dense_samples(&self) -> Vec<DenseSample> {
        let monitor = self.get_kernel_monitor();
        let mut samples = monitor.map_or_else(Vec::new, OnsetMonitor::read_dense_samples);
        let loss = *self.receive_loss.lock();
        let (own, now) = (self.dense_samples.lock(), Instant::now());
        samples.extend(own.iter().map(|&(header, time, weight)| DenseSample {
            header,
            weight: loss.scale_weight(weight),
            age: now - time,
        }));
        drop(own);
        samples.sort_by_key(|sample| std::cmp::Reverse(sample.age));
        samples.drain(..samples.len().saturating_sub(DENSE_SAMPLE_CAPACITY));
        samples
    }
}
