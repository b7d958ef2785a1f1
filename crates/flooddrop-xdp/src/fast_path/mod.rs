//! This process's part of the fast path: the tables with which the filter avoids its search and its
//! lookups. None of them changes a verdict. `docs/kernel.md` gives an overview.

pub(crate) mod flow_summary;
pub(crate) mod hot_rules;
pub(crate) mod prefilter;
pub(crate) mod repeats;
pub(crate) mod window;

use std::io;
use std::mem::offset_of;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::Instant;

use parking_lot::Mutex;

use self::hot_rules::HotRuleSelector;
use self::repeats::{LOGGING_TIME_NS, MIN_LOGGED_PPS};
use crate::clock::KernelClock;
use crate::layout::{Budget, SampleRecord, Statistics};
use crate::loaded_filter::LoadedFilter;
use crate::setup::KernelObjects;
use crate::socket_list::SocketList;

/// The shortest interval over which the rate of refused packets is measured.
const RATE_INTERVAL_NS: u64 = 100_000_000;
/// The time after which a failed list of the sockets is requested again.
const RETRY_INTERVAL_NS: u64 = 8_000_000_000;

/// Runs one task at a time on a thread of its own. Without a flood there is no task, and no thread.
#[derive(Default)]
struct Worker(Option<JoinHandle<io::Result<()>>>);

impl Worker {
    fn is_busy(&self) -> bool {
        self.0.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    /// Returns whether the thread has started.
    fn start_task(
        &mut self,
        name: &str,
        task: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> bool {
        self.0 = std::thread::Builder::new()
            .name(name.to_owned())
            .spawn(task)
            .ok();
        self.0.is_some()
    }

    /// Waits for the last task, and returns whether it has failed.
    fn finish_task(&mut self) -> bool {
        (self.0.take()).is_some_and(|thread| !matches!(thread.join(), Ok(Ok(()))))
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.finish_task();
    }
}

/// Adapts the fast path to the traffic. No method blocks.
pub(crate) struct Tuner {
    loaded: Arc<Mutex<Option<LoadedFilter>>>,
    clock: KernelClock,
    pub(crate) selector: HotRuleSelector,
    selection_worker: Worker,
    /// Absent if the kernel has no `sock_diag`.
    sockets: Option<Arc<Mutex<SocketList>>>,
    needs_summary: bool,
    summary_worker: Worker,
    summary_retry_ns: u64,
    /// A time, and the number of refused packets until then.
    refusal_reading: (u64, u64),
    log_worker: Worker,
    is_running: Arc<AtomicBool>,
}

impl Tuner {
    /// Covers the sockets of the calling thread's network namespace.
    pub(crate) fn new(loaded: Arc<Mutex<Option<LoadedFilter>>>, clock: KernelClock) -> Self {
        Self {
            loaded,
            clock,
            selector: HotRuleSelector::default(),
            selection_worker: Worker::default(),
            sockets: SocketList::open().ok().map(Mutex::new).map(Arc::new),
            needs_summary: false,
            summary_worker: Worker::default(),
            summary_retry_ns: 0,
            refusal_reading: (clock.read_time_ns(), 0),
            log_worker: Worker::default(),
            is_running: Arc::new(AtomicBool::new(true)),
        }
    }

    /// Takes the new samples. The filter stays correct however rarely this is called.
    pub(crate) fn adapt_to_samples(&mut self, records: &[SampleRecord], objects: &KernelObjects) {
        let samples = records
            .iter()
            .rev()
            .map(|record| (record.slot, record.generation));
        self.selector.add_samples(samples, Instant::now());
        if !self.selection_worker.is_busy() {
            self.select_hot_rules();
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
                Ok(())
            });
            if !is_started {
                self.selector.repeat_selection();
            }
        }
    }

    fn rotate_summary(&mut self, objects: &KernelObjects) {
        if let Some(loaded) = self.loaded.try_lock() {
            self.needs_summary =
                (loaded.as_ref()).is_some_and(|loaded| loaded.index.hot_rules.needs_flow_summary());
        }
        let (clock, now_ns) = (self.clock, self.clock.read_time_ns());
        if self.summary_worker.finish_task() {
            self.summary_retry_ns = now_ns + RETRY_INTERVAL_NS;
        }
        let sockets = (self.sockets.as_ref())
            .filter(|_| self.needs_summary && now_ns >= self.summary_retry_ns);
        let side = (objects.summary).rotate_sides(sockets.is_some(), || clock.read_time_ns());
        if let Some((side, sockets)) = side.zip(sockets.cloned()) {
            let (summary, connections) = (
                Arc::clone(&objects.summary),
                Arc::clone(&objects.connections),
            );
            self.summary_worker.start_task("flow-summary", move || {
                summary.complete_side(side, &connections, &mut sockets.lock(), || {
                    clock.read_time_ns()
                })
            });
        }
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
            let task = move || thread_log.mark_repeats(clock, || is_running.load(Relaxed));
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
