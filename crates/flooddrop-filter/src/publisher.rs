//! Recycles the snapshots that workers no longer read.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;

use crate::snapshot::Snapshot;

/// The second standby appears when a descheduled reader first holds the other. It then spares the
/// writer further clones.
const MAX_STANDBY_COUNT: usize = 2;
/// Keeping a second standby current costs time, so it is freed if it was not needed for this long.
const SPARE_TIMEOUT: Duration = Duration::from_secs(30);
/// The writer waits this long per rule for a reader, which is a fraction of the time of a clone.
const WAIT_NS_PER_RULE: u64 = 1;

#[derive(Default)]
pub(crate) struct Publisher {
    /// Snapshots that were published earlier, the most recent last. Readers may still hold them.
    standbys: Vec<Arc<Snapshot>>,
    /// When a reader last held the most recent standby at the start of an edit.
    last_conflict: Option<Instant>,
}

impl Publisher {
    /// Publishes the result of `edit` on a copy of the snapshot in `published`.
    pub(crate) fn publish_edit(
        &mut self,
        published: &ArcSwap<Snapshot>,
        edit: impl FnOnce(&mut Snapshot),
    ) {
        let current = published.load_full();
        let mut next = self.take_standby(&current).unwrap_or_default();
        let snapshot = Arc::get_mut(&mut next).expect("no reader can acquire a standby");
        snapshot.copy_changes(&current);
        edit(snapshot);
        published.store(next);
        self.standbys.push(current);
        self.last_conflict
            .take_if(|time| time.elapsed() > SPARE_TIMEOUT);
        let max_count = self.last_conflict.map_or(1, |_| MAX_STANDBY_COUNT);
        self.standbys
            .drain(..self.standbys.len().saturating_sub(max_count));
    }

    /// Brings the standbys that no reader holds up to date, while the changes are in the cache.
    /// That also frees the memory that only they refer to.
    pub(crate) fn update_standbys(&mut self, current: &Snapshot) {
        for standby in self.standbys.iter_mut().filter_map(Arc::get_mut) {
            standby.copy_changes(current);
        }
    }

    /// Waits briefly until no reader holds the most recent standby, and returns it if so.
    pub(crate) fn wait_for_standby(&mut self, current: &Snapshot) -> Option<&mut Snapshot> {
        let timeout =
            Duration::from_nanos(WAIT_NS_PER_RULE * current.index.get_rule_count() as u64);
        let (standby, mut start) = (self.standbys.last_mut()?, None);
        while Arc::strong_count(standby) > 1
            && start.get_or_insert_with(Instant::now).elapsed() < timeout
        {
            std::hint::spin_loop();
        }
        Arc::get_mut(standby)
    }

    /// Prefers the most recent standby, whose directories may still be in the workers' caches.
    fn take_standby(&mut self, current: &Snapshot) -> Option<Arc<Snapshot>> {
        if self.wait_for_standby(current).is_none() && !self.standbys.is_empty() {
            self.last_conflict = Some(Instant::now());
        }
        let index = self
            .standbys
            .iter_mut()
            .rposition(|standby| Arc::get_mut(standby).is_some())?;
        Some(self.standbys.remove(index))
    }
}
