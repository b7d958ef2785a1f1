//! This process's part of the fast path: the tables with which the filter avoids its search and its
//! lookups. None of them changes a verdict. `docs/kernel.md` gives an overview.

pub(crate) mod flow_summary;
pub(crate) mod handshake_recorder;
pub(crate) mod hot_rules;
mod link_monitor;
pub(crate) mod prefilter;
pub(crate) mod repeats;
pub(crate) mod window;

use std::mem::offset_of;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::Instant;

use parking_lot::Mutex;

use self::handshake_recorder::HandshakeRecorder;
use self::hot_rules::HotRuleSelector;
use self::link_monitor::LinkMonitor;
use self::repeats::{LOGGING_TIME_NS, MIN_LOGGED_PPS};
use crate::clock::KernelClock;
use crate::layout::{Budget, SampleRecord, Statistics};
use crate::loaded_filter::LoadedFilter;
use crate::setup::KernelObjects;
use crate::socket_list::SocketList;

/// The shortest interval over which the rate of refused packets is measured.
const RATE_INTERVAL_NS: u64 = 100_000_000;
/// The pauses of a pulsed flood keep the summary.
const SHEDDING_HOLD_NS: u64 = 10_000_000_000;

/// Runs one task at a time on a thread of its own. Without a flood there is no task, and no thread.
#[derive(Default)]
struct Worker(Option<JoinHandle<()>>);

impl Worker {
    fn is_busy(&self) -> bool {
        self.0.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    /// Returns whether the thread has started.
    fn start_task(&mut self, name: &str, task: impl FnOnce() + Send + 'static) -> bool {
        self.0 = std::thread::Builder::new()
            .name(name.to_owned())
            .spawn(task)
            .ok();
        self.0.is_some()
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        drop(self.0.take().map(JoinHandle::join));
    }
}

/// What lets the flow summary replace the filter's socket lookups.
struct SocketSources {
    sockets: SocketList,
    links: LinkMonitor,
    recorder: HandshakeRecorder,
}

impl SocketSources {
    fn open(objects: &KernelObjects) -> std::io::Result<Self> {
        Ok(Self {
            sockets: SocketList::open()?,
            links: LinkMonitor::open()?,
            recorder: HandshakeRecorder::open(&objects.pins.lock())?,
        })
    }
}

/// Lets the filter read `side` of the summary, with every socket if all handshakes can be recorded.
fn complete_summary(
    side: usize,
    sources: Option<&mut SocketSources>,
    attached_indexes: &[u32],
    objects: &KernelObjects,
    clock: KernelClock,
) {
    let summary = &objects.summary;
    let complete_side = |sockets: Option<&mut SocketList>| {
        summary.complete_side(side, &objects.connections, sockets, || clock.read_time_ns());
    };
    complete_side(sources.and_then(|sources| {
        let bypasses = sources.links.list_bypasses(attached_indexes).ok()?;
        // The flow table's part need not wait for the attachments.
        if !bypasses.is_empty() && summary.get_complete_side().is_none() {
            complete_side(None);
        }
        sources.recorder.set_interfaces(&bypasses, objects).ok()?;
        Some(&mut sources.sockets)
    }));
}

/// Adapts the fast path to the traffic. No method blocks.
pub(crate) struct Tuner {
    loaded: Arc<Mutex<Option<LoadedFilter>>>,
    clock: KernelClock,
    pub(crate) selector: HotRuleSelector,
    selection_worker: Worker,
    /// Absent if the kernel has no `sock_diag`. Only `summary_worker` holds the lock for long.
    sources: Option<Arc<Mutex<SocketSources>>>,
    needs_summary: bool,
    /// Until then admission control needs the summary too.
    shedding_end_ns: u64,
    summary_worker: Worker,
    /// A time, and the number of refused packets until then.
    refusal_reading: (u64, u64),
    log_worker: Worker,
    is_running: Arc<AtomicBool>,
}

impl Tuner {
    /// Covers the sockets of the calling thread's network namespace.
    pub(crate) fn new(
        loaded: Arc<Mutex<Option<LoadedFilter>>>,
        objects: &KernelObjects,
        clock: KernelClock,
    ) -> Self {
        Self {
            loaded,
            clock,
            selector: HotRuleSelector::default(),
            selection_worker: Worker::default(),
            sources: SocketSources::open(objects)
                .ok()
                .map(Mutex::new)
                .map(Arc::new),
            needs_summary: false,
            shedding_end_ns: 0,
            summary_worker: Worker::default(),
            refusal_reading: (clock.read_time_ns(), 0),
            log_worker: Worker::default(),
            is_running: Arc::new(AtomicBool::new(true)),
        }
    }

    /// Takes the new samples. The filter stays correct however rarely this is called.
    pub(crate) fn adapt_to_samples(
        &mut self,
        records: &[SampleRecord],
        objects: &Arc<KernelObjects>,
    ) {
        let samples = records
            .iter()
            .rev()
            .map(|record| (record.slot, record.generation));
        self.selector.add_samples(samples, Instant::now());
        if !self.selection_worker.is_busy() {
            self.select_hot_rules();
        }
        if records.iter().any(SampleRecord::is_shed) {
            self.shedding_end_ns = self.clock.read_time_ns() + SHEDDING_HOLD_NS;
        }
        if !self.summary_worker.is_busy() {
            self.rotate_summary(objects);
        }
        self.control_log(objects);
    }

    fn select_hot_rules(&mut self) {
        if let Some(keys) = self.selector.take_selection(Instant::now()) {
            let loaded = Arc::clone(&self.loaded);
            let is_started = self.selection_worker.start_task("hot-rules", move || {
                if let Some(loaded) = &mut *loaded.lock() {
                    loaded.index.set_hot_rules(&keys);
                }
            });
            if !is_started {
                self.selector.repeat_selection();
            }
        }
    }

    fn rotate_summary(&mut self, objects: &Arc<KernelObjects>) {
        if let Some(loaded) = self.loaded.try_lock() {
            self.needs_summary =
                (loaded.as_ref()).is_some_and(|loaded| loaded.index.hot_rules.needs_flow_summary());
        }
        let Some(attached_indexes) = objects.try_list_interface_indexes() else {
            return;
        };
        let (clock, summary) = (self.clock, &objects.summary);
        let is_invalidated = (self.sources.as_ref())
            .is_some_and(|sources| sources.lock().links.take_changes())
            && summary.invalidate_sockets();
        let side = (summary.rotate_sides(
            self.needs_summary || clock.read_time_ns() < self.shedding_end_ns,
            || clock.read_time_ns(),
        ))
        .or_else(|| summary.get_complete_side().filter(|_| is_invalidated));
        let is_recorder_unused = summary.get_complete_side().is_none()
            && (self.sources.as_ref()).is_some_and(|sources| sources.lock().recorder.is_attached());
        if side.is_none() && !is_recorder_unused {
            return;
        }
        let (objects, sources) = (Arc::clone(objects), self.sources.clone());
        self.summary_worker.start_task("flow-summary", move || {
            let mut sources = sources.as_deref().map(Mutex::lock);
            let sources = sources.as_deref_mut();
            if let Some(side) = side {
                complete_summary(side, sources, &attached_indexes, &objects, clock);
            } else if let Some(sources) = sources {
                drop(sources.recorder.set_interfaces(&[], &objects));
            }
        });
    }

    /// Lets the filter log its refused packets while there are too many for the flow table.
    fn control_log(&mut self, objects: &KernelObjects) {
        let now_ns = self.clock.read_time_ns();
        let (previous_ns, previous_count) = self.refusal_reading;
        if now_ns < previous_ns + RATE_INTERVAL_NS {
            return;
        }
        let offsets = [Budget::ConnectionlessAck, Budget::RetransmittedSyn].map(|budget| {
            offset_of!(Statistics, budget_request_counts) + budget as usize * size_of::<u64>()
        });
        let count = offsets
            .map(|offset| objects.statistics.sum_field(0, offset))
            .iter()
            .sum();
        self.refusal_reading = (now_ns, count);
        let pps = (count - previous_count) * 1000 / ((now_ns - previous_ns) / 1_000_000);
        if pps >= MIN_LOGGED_PPS {
            self.start_log(objects, pps, now_ns + LOGGING_TIME_NS);
        }
    }

    /// Starts or extends the log, for a flood of `pps`.
    pub(crate) fn start_log(&mut self, objects: &KernelObjects, pps: u64, end_ns: u64) {
        let (log, clock) = (&objects.repeats, self.clock);
        log.max_pps.fetch_max(pps, Relaxed);
        log.get_logging_until_ns().fetch_max(end_ns, Relaxed);
        if !self.log_worker.is_busy() {
            let (thread_log, is_running) = (Arc::clone(log), Arc::clone(&self.is_running));
            let task = move || drop(thread_log.mark_repeats(clock, || is_running.load(Relaxed)));
            if !self.log_worker.start_task("repeats", task) {
                log.get_logging_until_ns().store(0, Relaxed);
            }
        }
    }
}

impl Drop for Tuner {
    fn drop(&mut self) {
        self.is_running.store(false, Relaxed);
    }
}
