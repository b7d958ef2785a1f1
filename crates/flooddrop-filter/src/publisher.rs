//! Recycles the snapshots that workers no longer read.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;

use crate::snapshot::Snapshot;

/// With two, one descheduled reader does not force the writer to clone a snapshot.
pub(crate) const STANDBY_COUNT: usize = 2;
/// The writer waits this long per rule for a reader, which is a fraction of the time of a clone.
const WAIT_NS_PER_RULE: u64 = 2;

/// Snapshots that were published earlier, the most recent last. Readers may still hold them.
#[derive(Default)]
pub(crate) struct Publisher {
    standbys: Vec<Arc<Snapshot>>,
}

impl Publisher {
    /// Publishes the result of `edit` on a copy of the snapshot in `published`.
    pub(crate) fn publish_edit<R>(
        &mut self,
        published: &ArcSwap<Snapshot>,
        edit: impl FnOnce(&mut Snapshot) -> R,
    ) -> R {
        let current = published.load_full();
        let mut next = self.take_standby(&current).unwrap_or_default();
        let snapshot = Arc::get_mut(&mut next).expect("no reader can acquire a standby");
        snapshot.copy_changes(&current);
        let result = edit(snapshot);
        published.store(next);
        if self.standbys.len() == STANDBY_COUNT {
            self.standbys.remove(0);
        }
        self.standbys.resize_with(STANDBY_COUNT - 1, Arc::default);
        self.standbys.push(current);
        result
    }

    /// Returns the standbys that no reader holds.
    pub(crate) fn iter_unused_standbys(&mut self) -> impl Iterator<Item = &mut Snapshot> {
        self.standbys.iter_mut().filter_map(Arc::get_mut)
    }

    /// Brings the unused standbys up to date, which frees the memory that only they refer to.
    pub(crate) fn update_standbys(&mut self, current: &Snapshot) {
        self.iter_unused_standbys()
            .for_each(|standby| standby.copy_changes(current));
    }

    /// Prefers the most recent standby, whose directories may still be in the workers' caches.
    fn take_standby(&mut self, current: &Snapshot) -> Option<Arc<Snapshot>> {
        self.wait_for_readers(current, 1);
        let index = self
            .standbys
            .iter_mut()
            .rposition(|standby| Arc::get_mut(standby).is_some())?;
        Some(self.standbys.remove(index))
    }

    /// Waits briefly until `unused_count` standbys have no reader.
    pub(crate) fn wait_for_readers(&mut self, current: &Snapshot, unused_count: usize) {
        let timeout =
            Duration::from_nanos(WAIT_NS_PER_RULE * current.index.get_rule_count() as u64);
        let mut start = None;
        while self.iter_unused_standbys().count() < unused_count
            && start.get_or_insert_with(Instant::now).elapsed() < timeout
        {
            std::hint::spin_loop();
        }
    }
}
