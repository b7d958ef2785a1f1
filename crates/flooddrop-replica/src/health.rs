//! The faults that a replica must report although Raft tolerates or retries them.

use std::any::Any;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Serialize;

/// Long enough for an operator to see, although the replica repairs its log within seconds.
const CORRUPTION_ALERT_DURATION: Duration = Duration::from_hours(1);
/// A transfer without progress for this long no longer delays an automatic recovery.
const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// An entry of the status's `alerts`, in the same form as an agent's.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct ReplicaAlert {
    pub(crate) code: &'static str,
    pub(crate) message: String,
}

impl ReplicaAlert {
    pub(crate) const CORRUPT_LOG: &str = "corrupt_log";
    pub(crate) const DISK_STALLED: &str = "disk_stalled";
    pub(crate) const INVENTORY_CONFLICT: &str = "inventory_conflict";
    pub(crate) const CODES: [&str; 3] = [
        Self::CORRUPT_LOG,
        Self::DISK_STALLED,
        Self::INVENTORY_CONFLICT,
    ];
}

#[derive(Default)]
pub(crate) struct Health {
    corruption: Mutex<Option<(Instant, String)>>,
    fatal_error: OnceLock<String>,
    last_transfer_time: Mutex<Option<Instant>>,
    epoch_conflict: Mutex<Option<String>>,
}

impl Health {
    /// Notes that a large request is arriving, or is being installed.
    pub(crate) fn record_transfer(&self) {
        *self.last_transfer_time.lock() = Some(Instant::now());
    }

    pub(crate) fn is_transfer_running(&self) -> bool {
        self.last_transfer_time
            .lock()
            .is_some_and(|time| time.elapsed() < TRANSFER_IDLE_TIMEOUT)
    }

    /// Sets or clears the reason why this replica does not join the running log.
    pub(crate) fn set_epoch_conflict(&self, message: Option<String>) {
        let mut conflict = self.epoch_conflict.lock();
        if let (None, Some(message)) = (&*conflict, &message) {
            tracing::error!("{message}");
        }
        *conflict = message;
    }

    pub(crate) fn get_epoch_conflict(&self) -> Option<String> {
        self.epoch_conflict.lock().clone()
    }

    pub(crate) fn report_corruption(&self, message: String) {
        tracing::error!("{message}");
        *self.corruption.lock() = Some((Instant::now(), message));
    }

    pub(crate) fn get_corruption_alert(&self) -> Option<ReplicaAlert> {
        let (time, message) = self.corruption.lock().clone()?;
        let code = ReplicaAlert::CORRUPT_LOG;
        (time.elapsed() < CORRUPTION_ALERT_DURATION).then_some(ReplicaAlert { code, message })
    }

    /// Makes the replica exit. A retry inside the process would fail in the same way, unnoticed.
    pub(crate) fn report_fatal_error(&self, cause: impl Into<String>) {
        self.fatal_error.get_or_init(|| cause.into());
    }

    pub(crate) fn report_panic(&self, payload: &(dyn Any + Send)) {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message.or(payload.downcast_ref::<&str>().copied());
        self.report_fatal_error(format!(
            "the replica panicked: {}",
            message.unwrap_or_default()
        ));
    }

    pub(crate) fn check_fatal_error(&self) -> anyhow::Result<()> {
        self.fatal_error
            .get()
            .map_or(Ok(()), |cause| anyhow::bail!("{cause}"))
    }
}
