//! The onset monitor of a simulated agent.

use std::sync::{Arc, Mutex, MutexGuard};

use flooddrop_core::onset::{DenseSample, OnsetModel, OnsetMonitor, OnsetScorer};
use flooddrop_core::{MonotonicTime, Sample};
use flooddrop_node::ReceiveLoss;

use super::Simulation;
use crate::HostIndex;

/// Returns a server's dense samples, with their ages at its last batch of normal samples.
pub type DenseSource = Box<dyn FnMut() -> Vec<DenseSample> + Send>;

#[derive(Default)]
struct State {
    scorer: OnsetScorer,
    /// Without one the server has no dense samples, as with sFlow.
    dense_source: Option<DenseSource>,
    batch_time: MonotonicTime,
    input_time: MonotonicTime,
    receive_loss: ReceiveLoss,
}

#[derive(Default)]
pub(super) struct SimulatedMonitor(Mutex<State>);

impl SimulatedMonitor {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a simulation has one thread")
    }

    /// Scores a batch of `samples`, and returns whether it raises an alarm.
    pub(super) fn score_batch(&self, now: MonotonicTime, samples: &[Sample]) -> bool {
        let mut state = self.lock_state();
        state.batch_time = now;
        state.scorer.score_samples(samples)
    }

    pub(super) fn set_receive_loss(&self, loss: ReceiveLoss) {
        self.lock_state().receive_loss = loss;
    }

    pub(super) fn set_input_time(&self, now: MonotonicTime) {
        self.lock_state().input_time = now;
    }
}

impl OnsetMonitor for SimulatedMonitor {
    fn set_model(&self, model: &OnsetModel) {
        self.lock_state().scorer.set_model(model);
    }

    fn set_alarm_score(&self, alarm_score: u16) {
        self.lock_state().scorer.alarm_score = alarm_score;
    }

    fn read_dense_samples(&self) -> Vec<DenseSample> {
        let state = &mut *self.lock_state();
        let mut samples = (state.dense_source.as_mut()).map_or_else(Vec::new, |read| read());
        for sample in &mut samples {
            sample.age += state.input_time - state.batch_time;
            sample.weight = state.receive_loss.scale_weight(sample.weight);
        }
        samples
    }
}

impl Simulation {
    /// Gives the current process of a started agent a source of dense samples.
    pub fn set_dense_source(&mut self, host: HostIndex, source: DenseSource) {
        if let Some(agent) = self.find_agent(host) {
            agent.onset_monitor.lock_state().dense_source = Some(source);
        }
    }

    pub(super) fn raise_onset_alarm(&mut self, host: HostIndex) {
        self.call_agent(host, |agent, now| {
            agent.deliver_samples(now);
            agent.node.handle_onset_alarm(now);
        });
    }
}

/// Connects a new monitor to `node`.
pub(super) fn connect_monitor(node: &mut flooddrop_node::Node) -> Arc<SimulatedMonitor> {
    let monitor = Arc::<SimulatedMonitor>::default();
    node.set_onset_monitor(monitor.clone());
    monitor
}
