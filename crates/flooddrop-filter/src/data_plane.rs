//! The interface between an agent and whatever drops its packets.

use std::io;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use flooddrop_core::onset::OnsetMonitor;
use flooddrop_core::{Admission, FilterChange, RuleId, Sample};

use crate::tap::{Tap, TapOptions};
use crate::{Counter, Filter, Totals};

/// A network interface on which a data plane samples and drops.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attachment {
    /// The name of the interface.
    pub interface: String,
    /// The hook, such as `xdp-native` or `xdp-generic`.
    pub mode: &'static str,
    /// Why the preferred hook is not used.
    pub fallback_reason: Option<String>,
}

/// What a data plane is attached to, and what it has failed to do.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DataPlaneStatus {
    /// Empty if the embedding program delivers the packets.
    pub attachments: Vec<Attachment>,
    /// Whether the data plane can transmit. If not, the action `challenge` passes every packet.
    pub can_challenge: bool,
    /// The samples that were discarded because [`DataPlane::drain_samples`] came too late.
    pub lost_sample_count: u64,
    /// The live rules that do not fit.
    pub unenforced_rule_count: usize,
    /// The memory that the data plane holds outside this process.
    pub memory_bytes: u64,
}

/// The packets that a host has lost before its filter, because a receive queue was full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LossCounter {
    /// The total, without the packets that the filter has counted.
    pub packets: u64,
    /// How often the device updates the total. Zero if it is always current.
    pub update_interval: Duration,
}

/// Enforces the rules of one [`Filter`], and reports counters and samples.
///
/// The provided methods describe the filter itself, whose workers read its rules directly and
/// return their samples to their callers.
pub trait DataPlane: Send + Sync {
    /// Returns the filter that holds the rules.
    fn get_filter(&self) -> &Filter;

    /// Atomically starts to enforce the filter's current rules and modes, and returns the live rules
    /// that do not fit. Call it after each change of the filter. After an error, every packet passes.
    fn synchronize_rules(&self) -> io::Result<Vec<RuleId>> {
        Ok(Vec::new())
    }

    /// Applies `changes` to the filter, and returns the result of [`Self::synchronize_rules`].
    fn apply_batch(
        &self,
        changes: &mut dyn Iterator<Item = FilterChange>,
    ) -> io::Result<Vec<RuleId>> {
        self.get_filter().apply(changes);
        self.synchronize_rules()
    }

    /// Appends the samples that were taken since the previous call.
    fn drain_samples(&self, _samples: &mut Vec<Sample>) {}

    /// If the data plane runs the onset test on its samples, returns that test, and a descriptor that
    /// signals readability at each alarm.
    fn get_onset_monitor(&self) -> Option<(&dyn OnsetMonitor, BorrowedFd<'_>)> {
        None
    }

    /// Returns whether that test has raised an alarm since the previous call.
    fn take_onset_alarm(&self) -> bool {
        false
    }

    /// Starts to copy the packets of `options`, and may block for some milliseconds. Returns `None`
    /// if all packets pass through workers, whose callers have them.
    fn open_tap(&self, _options: &TapOptions) -> io::Result<Option<Box<dyn Tap>>> {
        Ok(None)
    }

    /// Returns the answered challenges whose SYN was not repeated here: the router may have sent it to
    /// another server. Call it after [`Self::drain_samples`]. It returns at most 10 batches per second.
    fn take_unused_admissions(&self) -> Vec<Admission> {
        Vec::new()
    }

    /// Lets the SYN of each of another server's `admissions` pass once.
    fn add_admissions(&self, _admissions: &[Admission]) {}

    /// Returns the traffic that the live rule `id` has decided, over all its versions.
    fn get_rule_counter(&self, id: RuleId) -> Option<Counter> {
        self.get_filter().get_rule_counter(id)
    }

    /// Returns all counted traffic.
    fn get_totals(&self) -> Totals {
        self.get_filter().get_totals()
    }

    /// Returns the packets that never reached the filter. It is called up to 100 times per second,
    /// and must not block.
    fn get_loss_counter(&self) -> LossCounter {
        LossCounter::default()
    }

    /// Returns the dropped packets that admission control has shed. Their samples count as passed.
    fn get_shed_packet_count(&self) -> u64 {
        0
    }

    /// Makes the data plane's own samples, dense ones too, stand for `factor` times the received
    /// packets in all. Only those of the queues that overflow get a higher weight.
    fn set_loss_factor(&self, _factor: f64) {}

    /// Confirms that rules can still be withdrawn. Call it every second: a data plane that outlives
    /// the process passes every packet once its lease has ended.
    fn renew_lease(&self) {}

    /// Returns the attachments and the failures.
    fn get_status(&self) -> DataPlaneStatus {
        DataPlaneStatus::default()
    }
}

impl DataPlane for Filter {
    fn get_filter(&self) -> &Filter {
        self
    }
}
