//! The implementation of [`DataPlane`].

use std::io;
use std::mem::offset_of;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use flooddrop_core::onset::{DenseSample, OnsetModel, OnsetMonitor};
use flooddrop_core::{Admission, Connection, RuleId, Sample, Verdict};
use flooddrop_filter::export::{IndexChanges, IndexView};
use flooddrop_filter::tap::{Tap, TapOptions};
use flooddrop_filter::{Counter, DataPlane, DataPlaneStatus, Filter, LossCounter, Totals};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

use crate::admissions::{AdmissionQueue, AdmissionSet};
use crate::bound_sockets::mark_bound_ports;
use crate::clock::KernelClock;
use crate::closed_ports::{ClosedPortMonitor, is_closed_confirmed};
use crate::fast_path::Tuner;
use crate::fast_path::flow_summary::SUMMARY_BYTES;
use crate::fast_path::repeats::{LOG_BYTES, RepeatMap};
use crate::layout::{
    ADMISSION_ACTION, Budget, ConnectionMap, FILTER_PROGRAM, OnsetMap, ReceiveQueue, SampleRecord,
    Statistics,
};
use crate::loaded_filter::{LoadedFilter, check_table_count};
use crate::loss_attribution::LossAttribution;
use crate::program::XDP_PASS;
use crate::receive_loss::LossMonitor;
use crate::sample_ring::{RING_BYTES, SampleRing};
use crate::setup::KernelObjects;
use crate::shedding::{self, SheddingMap};
use crate::socket_list::SocketList;
use crate::tap::KernelTap;
use crate::{XdpConfig, sys};

/// Each renewal of the lease lets at least this many retransmitted SYNs pass without an answered
/// challenge. A small flood earns too few by itself.
const MIN_SYN_BUDGET: u64 = 50;

const FIXED_MAP_BYTES: usize = size_of::<ConnectionMap>()
    + size_of::<OnsetMap>()
    + size_of::<RepeatMap>()
    + size_of::<SheddingMap>()
    + SUMMARY_BYTES
    + (RING_BYTES + LOG_BYTES) as usize;

/// Enforces the rules of a [`Filter`] in the kernel.
pub struct XdpDataPlane {
    filter: Filter,
    pub(crate) config: XdpConfig,
    clock: KernelClock,
    /// Absent if the kernel has no `sock_diag`.
    bound_sockets: Option<Mutex<SocketList>>,
    pub(crate) objects: Arc<KernelObjects>,
    /// Absent before the first synchronization, and after a failed one. It is locked before `view`.
    pub(crate) loaded: Arc<Mutex<Option<LoadedFilter>>>,
    /// The rules that the kernel has, or is being given.
    pub(crate) view: RwLock<IndexView>,
    /// Whether the filter has rules that may replace those of a previous process.
    has_taken_over: AtomicBool,
    /// It is locked after `loaded`, for which it never waits.
    pub(crate) tuner: Mutex<Tuner>,
    sampling: Mutex<(SampleRing, ClosedPortMonitor)>,
    admissions: Mutex<AdmissionQueue>,
    loss_monitor: LossMonitor,
    loss_attribution: Mutex<LossAttribution>,
    shedding_error: Option<io::Error>,
}

fn refill_budget(balance: &AtomicU64, min_balance: u64) {
    if balance.load(Relaxed).cast_signed() < min_balance.cast_signed() {
        balance.store(min_balance, Relaxed);
    }
}

impl XdpDataPlane {
    /// Attaches to the interfaces of `config`, in the calling thread's network namespace.
    ///
    /// The rules of `filter` apply, and samples arrive, from the first
    /// [`DataPlane::synchronize_rules`] on. Until then, the rules that a previous process has
    /// pinned stay in force, within that process's lease.
    pub fn attach(filter: Filter, config: &XdpConfig) -> io::Result<Self> {
        let config = &crate::dispatcher::resolve_mode(config);
        let is_shedding_expected = config.has_admission_control && config.packet_weight <= 1;
        let shedding_error = is_shedding_expected
            .then(|| shedding::check_kernel_support(config).err())
            .flatten();
        let config = XdpConfig {
            has_admission_control: is_shedding_expected && shedding_error.is_none(),
            sample_rate: config.sample_rate.max(1),
            packet_weight: config.packet_weight.max(1),
            ..config.clone()
        };
        let monitor = ClosedPortMonitor::open(config.get_frames_per_sample())?;
        let clock = KernelClock::open()?;
        let (objects, loaded) = (Arc::new(KernelObjects::create(&config)?), Arc::default());
        Ok(Self {
            sampling: Mutex::new((SampleRing::from_map(&objects.samples)?, monitor)),
            admissions: Mutex::default(),
            loss_monitor: LossMonitor::start(config.interfaces.clone())?,
            loss_attribution: Mutex::default(),
            shedding_error,
            tuner: Mutex::new(Tuner::new(Arc::clone(&loaded), &objects, clock)),
            loaded,
            has_taken_over: AtomicBool::new(false),
            view: RwLock::default(),
            filter,
            config,
            clock,
            bound_sockets: SocketList::open().ok().map(Mutex::new),
            objects,
        })
    }

    /// Returns why admission control is off although it is configured.
    pub const fn get_shedding_error(&self) -> Option<&io::Error> {
        self.shedding_error.as_ref()
    }

    fn extend_lease(&self, loaded: &LoadedFilter) {
        let lease_ns = u64::try_from(self.config.lease.as_nanos()).unwrap_or(u64::MAX);
        loaded.set_lease_end(self.clock.read_time_ns().saturating_add(lease_ns));
    }

    /// Updates the `current` program's maps, or replaces the program if they are too small.
    fn publish_view(
        &self,
        mut current: Option<LoadedFilter>,
        view: &IndexView,
        changes: &IndexChanges,
    ) -> io::Result<LoadedFilter> {
        check_table_count(view)?;
        if let Some(updated) =
            current.take_if(|current| current.index.publish_changes(view, changes).is_ok())
        {
            self.extend_lease(&updated);
            return Ok(updated);
        }
        let mut next = LoadedFilter::load(view, &self.objects.get_maps(), &self.config)?;
        self.extend_lease(&next);
        sys::store_program(&self.objects.programs, FILTER_PROGRAM, Some(&next.program))?;
        if let Some(previous) = current {
            next.inherit_counters(&previous, view);
        }
        self.tuner.lock().selector.repeat_selection();
        Ok(next)
    }
}

impl OnsetMonitor for XdpDataPlane {
    fn set_model(&self, model: &OnsetModel) {
        self.objects.onset.set_model(model);
    }

    fn set_alarm_score(&self, alarm_score: u16) {
        self.objects.onset.set_alarm_score(alarm_score);
    }

    fn read_dense_samples(&self) -> Vec<DenseSample> {
        let (records, now_ns) = (
            self.objects.onset.read_dense_records(),
            self.clock.read_time_ns(),
        );
        let weight = self.config.get_dense_weight().unwrap_or_default();
        let attribution = self.loss_attribution.lock();
        let samples = records.into_iter().map(|mut record| {
            let queue = ReceiveQueue {
                interface_index: record.interface_index,
                queue_index: record.queue_index,
            };
            if record.is_unserved != 0
                && is_closed_confirmed(&self.objects.connections, record.header.protocol)
            {
                record.header.set_connection(Connection::Closed);
            }
            DenseSample {
                header: record.header,
                weight: attribution.scale_weight(queue, weight),
                age: Duration::from_nanos(now_ns.saturating_sub(record.time_ns)),
            }
        });
        samples.collect()
    }
}

impl DataPlane for XdpDataPlane {
    fn get_filter(&self) -> &Filter {
        &self.filter
    }

    fn synchronize_rules(&self) -> io::Result<Vec<RuleId>> {
        self.has_taken_over.store(true, Relaxed);
        let (mut loaded, mut view) = (self.loaded.lock(), self.view.write());
        let changes = view.follow_filter(&self.filter);
        let view = RwLockWriteGuard::downgrade(view);
        match self.publish_view(loaded.take(), &view, &changes) {
            Ok(next) => {
                let slots = loaded.insert(next).index.omitted_slots.iter();
                Ok(slots
                    .filter_map(|&slot| view.get_row(slot))
                    .map(|row| row.id)
                    .collect())
            }
            // The previous rules may lack an allowlist entry, or include a withdrawn rule.
            Err(error) => {
                sys::store_program(&self.objects.programs, FILTER_PROGRAM, None).and(Err(error))
            }
        }
    }

    fn drain_samples(&self, samples: &mut Vec<Sample>) {
        // The previous process's filter writes to its own ring, so the monitor would see no flood.
        if !self.has_taken_over.load(Relaxed) {
            return;
        }
        let (ring, monitor) = &mut *self.sampling.lock();
        let drain_records = || {
            let mut records = ring.drain_records();
            for record in records.extract_if(.., |record| record.action == ADMISSION_ACTION) {
                self.admissions.lock().push_record(&record);
            }
            records
        };
        let records = monitor.review_samples(
            drain_records,
            &self.objects.connections,
            self.clock.read_time_ns(),
        );
        self.tuner.lock().adapt_to_samples(&records, &self.objects);
        let mut attribution = self.loss_attribution.lock();
        attribution.add_samples(
            self.clock.read_time_ns(),
            records.iter().map(SampleRecord::get_queue),
            &self.loss_monitor.list_device_losses(),
        );
        let view = self.view.read();
        samples.extend(records.iter().map(|record| {
            Sample {
                header: record.header,
                weight: attribution.scale_weight(record.get_queue(), self.config.sample_rate),
                rule: view
                    .get_row(record.slot)
                    .filter(|row| row.generation == record.generation)
                    .map(|row| row.id),
                // A shed packet has no rule, and its flood still needs one.
                verdict: if record.action == XDP_PASS || record.generation == 0 {
                    Verdict::Pass
                } else {
                    Verdict::Drop
                },
            }
        }));
    }

    fn get_onset_monitor(&self) -> Option<(&dyn OnsetMonitor, BorrowedFd<'_>)> {
        Some((self, self.objects.samples.as_fd()))
    }

    fn take_onset_alarm(&self) -> bool {
        self.objects.onset.take_alarm()
    }

    fn open_tap(&self, options: &TapOptions) -> io::Result<Option<Box<dyn Tap>>> {
        let tap = KernelTap::open(
            &self.objects.taps,
            self.config.packet_weight,
            options,
            &self.view,
        )?;
        Ok(Some(Box::new(tap)))
    }

    fn take_unused_admissions(&self) -> Vec<Admission> {
        let set = AdmissionSet(&self.objects.connections);
        self.admissions
            .lock()
            .take_unused_admissions(&set, self.clock.read_time_ns())
    }

    fn add_admissions(&self, admissions: &[Admission]) {
        for admission in admissions {
            AdmissionSet(&self.objects.connections)
                .insert_admission(admission, &self.objects.summary);
        }
    }

    fn get_rule_counter(&self, id: RuleId) -> Option<Counter> {
        let mut sum = self.filter.get_rule_counter(id)?;
        sum += self.filter.sum_row_counters(id, |slot, generation| {
            self.loaded
                .lock()
                .as_ref()
                .map(|loaded| loaded.get_counter(slot, generation))
                .unwrap_or_default()
        })?;
        Some(sum)
    }

    fn get_totals(&self) -> Totals {
        let mut totals = self.filter.get_totals();
        for statistics in self.objects.statistics.read_values(0) {
            totals += statistics.totals;
        }
        totals
    }

    fn get_loss_counter(&self) -> LossCounter {
        let mut counter = self.loss_monitor.get_counter();
        counter.packets *= u64::from(self.config.packet_weight);
        counter
    }

    fn get_shed_packet_count(&self) -> u64 {
        (self.objects.statistics).sum_field(0, offset_of!(Statistics, shed_packet_count))
    }

    fn set_loss_factor(&self, factor: f64) {
        self.loss_attribution.lock().lost_per_received = factor - 1.0;
    }

    fn renew_lease(&self) {
        let budget_offset = offset_of!(ConnectionMap, header.budgets)
            + Budget::RetransmittedSyn as usize * size_of::<u64>();
        let budget = self.objects.connections.mapping.get_u64(budget_offset);
        refill_budget(budget, MIN_SYN_BUDGET);
        if let Some(loaded) = &*self.loaded.lock() {
            let min_balance = self.config.get_frames_per_sample().into();
            refill_budget(loaded.get_long_lived_budget(), min_balance);
        }
        if let Some(sockets) = &self.bound_sockets {
            let now_ns = self.clock.read_time_ns();
            drop(mark_bound_ports(
                &mut sockets.lock(),
                &self.objects.connections,
                now_ns,
            ));
        }
        self.objects.reattach_interfaces(&self.config);
        // Synchronizing extends the lease. It also retries after a failure, and adopts an index that
        // the filter has rebuilt in the background.
        if self.has_taken_over.load(Relaxed) {
            drop(self.synchronize_rules());
        }
    }

    fn get_status(&self) -> DataPlaneStatus {
        let (loaded, view) = (self.loaded.lock(), self.view.read());
        let count_rows = || view.iter_rows().count();
        let filter_bytes = loaded.as_ref().map_or(0, LoadedFilter::get_memory_bytes);
        DataPlaneStatus {
            attachments: self.objects.get_attachments(),
            can_challenge: true,
            lost_sample_count: self
                .objects
                .statistics
                .read_values(0)
                .map(|statistics| statistics.lost_sample_count)
                .sum(),
            unenforced_rule_count: loaded
                .as_ref()
                .map_or_else(count_rows, |loaded| loaded.index.omitted_slots.len()),
            memory_bytes: (filter_bytes + FIXED_MAP_BYTES) as u64,
        }
    }
}
