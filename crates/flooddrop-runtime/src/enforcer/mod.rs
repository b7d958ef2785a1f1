//! Carries out the node's ordered effects: stored record, high-water mark, filter change, reply.
//!
//! A change that a power loss must not undo waits for its sync, and only local rules overtake it.
//! Other changes wait for their write, which lets a killed process trust its disk at the next
//! start; a new local rule ends that wait. Both waits are bounded. `journal/agent-threads.md` and
//! `journal/reboot-rule.md` have the reasoning and the measurements.

mod heap;
mod queue;
mod snapshot;
mod synchronizer;

use std::path::{Path, PathBuf};
use std::time::Instant;

use flooddrop_log::Setting;
use flooddrop_node::{Atomicity, BatchKind, Event, EventBatch, EventKind, PolicyChange};
use parking_lot::{Condvar, Mutex};

use self::heap::HeapTrimmer;
pub(crate) use self::queue::Step;
use self::queue::{IMPORT_SLICE_LENGTH, StepQueue};
use self::snapshot::{apply_atomically, apply_snapshot, replace_in_background};
use self::synchronizer::Synchronizer;
use crate::alerts::AlertCode;
use crate::context::AgentContext;
use crate::storage::{MarkFile, WriteSequence};

/// Past this the control thread blocks, so it stops reading the log.
const MAX_QUEUED_STEPS: usize = 16_384;

type EventSink = Box<dyn Fn(Vec<Event>) + Send + Sync>;

fn is_large_snapshot(event: &Event) -> bool {
    matches!(&event.kind, EventKind::Snapshot { rules, .. } if rules.len() > IMPORT_SLICE_LENGTH)
}

/// Returns whether `events` change only settings, among them a set. Its search tree takes up to tens
/// of milliseconds to build.
fn replaces_only_sets(events: &[Event]) -> bool {
    let mut has_set = false;
    let are_settings = events.iter().all(|event| match &event.kind {
        EventKind::Policy(change) if let PolicyChange::Setting(setting, _) = &**change => {
            has_set |= matches!(setting, Setting::SetReplaced(_));
            true
        }
        _ => false,
    });
    are_settings && has_set
}

/// Only the enforcer thread runs steps, so the filter changes in order whatever the disk does.
pub(crate) struct Enforcer {
    queue: Mutex<StepQueue>,
    runnable: Condvar,
    shortened: Condvar,
    runtime_directory: PathBuf,
    publish_events: EventSink,
    synchronizer: Synchronizer,
}

impl Enforcer {
    pub(crate) fn new(runtime_directory: &Path, publish_events: EventSink) -> Self {
        Self {
            queue: Mutex::default(),
            runnable: Condvar::new(),
            shortened: Condvar::new(),
            runtime_directory: runtime_directory.to_owned(),
            publish_events,
            synchronizer: Synchronizer::default(),
        }
    }

    /// Queues `steps`. Call it after every input, even with no steps: it also notices an overdue write.
    pub(crate) fn submit_steps(&self, steps: Vec<Step>) {
        let (mut queue, now) = (self.queue.lock(), Instant::now());
        queue.push_steps(now, steps);
        while queue.has_runnable_step(now) && !queue.is_closed {
            self.runnable.notify_one();
            if queue.count_steps() <= MAX_QUEUED_STEPS {
                break;
            }
            self.shortened.wait(&mut queue);
        }
    }

    /// Reports that every write up to `sequence` has been attempted.
    pub(crate) fn acknowledge_writes(&self, context: &AgentContext, sequence: WriteSequence) {
        let mut queue = self.queue.lock();
        queue.written = sequence;
        let is_runnable = queue.has_runnable_step(Instant::now());
        drop(queue);
        self.report_stalled_disk(context);
        if is_runnable {
            self.runnable.notify_one();
        }
    }

    /// The enforcer thread. It returns after [`Self::close_queue`].
    pub(crate) fn run_loop(&self, context: &AgentContext) {
        let mut trimmer = HeapTrimmer::default();
        let mut mark_file = MarkFile::new(&self.runtime_directory);
        loop {
            let mut queue = self.queue.lock();
            self.runnable.wait_while(&mut queue, |queue| {
                !queue.is_closed && !queue.has_runnable_step(Instant::now())
            });
            if queue.is_closed {
                return;
            }
            drop(queue);
            self.run_steps(context, &mut mark_file, &mut trimmer);
        }
    }

    pub(crate) fn close_queue(&self) {
        self.queue.lock().is_closed = true;
        self.runnable.notify_one();
        self.shortened.notify_one();
    }

    fn report_stalled_disk(&self, context: &AgentContext) {
        // Two threads call this, so the queue stays locked until the alert agrees with it.
        let queue = self.queue.lock();
        let message = queue.is_disk_stalled().then(|| {
            "a sync has taken over 1 s; changes are applied, but a power loss could undo them"
                .to_owned()
        });
        context.alerts.set_alert(AlertCode::StorageFailing, message);
    }

    fn take_step(&self) -> Option<Step> {
        let step = self.queue.lock().poll_step(Instant::now());
        self.shortened.notify_one();
        step
    }

    fn apply_events(&self, context: &AgentContext, events: Vec<Event>) {
        apply_atomically(&context.filter, &events);
        self.synchronizer.synchronize_rules(context);
        (self.publish_events)(events);
    }

    /// Applies a change of the local rules that may run before the earlier steps, and returns it.
    fn apply_local_step(&self, context: &AgentContext) -> Option<Vec<Event>> {
        let events = self.queue.lock().take_overtaking_batch()?.events;
        context.meter.prepare_changes(&*context.data_plane, &events);
        self.apply_events(context, events.clone());
        Some(events)
    }

    fn apply_batch(&self, context: &AgentContext, mut batch: EventBatch) {
        (context.meter).prepare_changes(&*context.data_plane, &batch.events);
        match (batch.kind, &mut batch.events[..]) {
            (BatchKind::Incremental(Atomicity::Deferred), events)
                if events.len() > IMPORT_SLICE_LENGTH =>
            {
                self.apply_deferred_batch(context, batch);
            }
            (BatchKind::Incremental(_), events) if replaces_only_sets(events) => {
                self.apply_deferred_batch(context, batch);
            }
            // The first event of a process is its snapshot, so nothing overtakes that one.
            (BatchKind::Replacement, [snapshot])
                if is_large_snapshot(snapshot) && self.synchronizer.has_started() =>
            {
                apply_snapshot(&context.filter, snapshot, || self.apply_local_step(context));
                self.synchronizer.synchronize_rules(context);
                (self.publish_events)(batch.events);
            }
            _ => self.apply_events(context, batch.events),
        }
    }

    /// Applies `batch` atomically, and lets local rules take effect while it is compiled.
    fn apply_deferred_batch(&self, context: &AgentContext, batch: EventBatch) {
        let filter = &context.filter;
        let prepare = || filter.prepare_changes(batch.iter_filter_changes());
        replace_in_background(filter, prepare, || self.apply_local_step(context));
        self.synchronizer.synchronize_rules(context);
        let mut events = batch.events.into_iter();
        while events.len() > 0 {
            (self.publish_events)(events.by_ref().take(IMPORT_SLICE_LENGTH).collect());
            while self.apply_local_step(context).is_some() {}
        }
    }

    fn run_steps(
        &self,
        context: &AgentContext,
        mark_file: &mut MarkFile,
        trimmer: &mut HeapTrimmer,
    ) {
        let counters = &context.counters;
        while let Some(step) = self.take_step() {
            match step {
                Step::AwaitWrite(sequence) => counters
                    .storage_timeouts
                    .add_count((sequence > self.queue.lock().written).into()),
                Step::AwaitSync(_) => self.report_stalled_disk(context),
                Step::WriteMark(mark) => counters
                    .storage_errors
                    .add_count(mark_file.write_mark(&mark).is_err().into()),
                Step::Apply(batch) => {
                    trimmer.record_batch(&batch);
                    self.apply_batch(context, batch);
                }
                Step::RenewLease => {
                    self.synchronizer.renew_lease(context);
                    trimmer.handle_tick();
                }
                // An error also lets every packet pass.
                Step::DiscardInheritedRules => drop(context.data_plane.synchronize_rules()),
                Step::Reply(send_reply) => send_reply(),
            }
        }
    }
}
