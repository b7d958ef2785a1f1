//! Stretches the election timeout on a slow disk.
//!
//! An election saves a vote four times in sequence: the candidate, the voters, the new leader, its
//! followers. If that outlasts the fixed timeout, every election is ended by the next one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Covers the remaining saves and, from 400 ms a save, the silence of a leader whose first lease
/// ended unacknowledged. See `journal/overload.md`.
const BACKOFF_PER_SAVE_DURATION: u32 = 10;
const MAX_BACKOFF: Duration = Duration::from_secs(6);

/// The time after a saved vote in which this node neither requests nor grants a pre-vote.
#[derive(Clone, Default)]
pub(crate) struct ElectionBackoff {
    deadline: Arc<Mutex<Option<Instant>>>,
}

impl ElectionBackoff {
    /// Runs `save_vote`, and starts a backoff in proportion to its duration.
    pub(super) async fn measure_save<T>(&self, save_vote: impl Future<Output = T>) -> T {
        let started_at = Instant::now();
        *self.deadline.lock() = Some(started_at + MAX_BACKOFF);
        let result = save_vote.await;
        let backoff = MAX_BACKOFF.min(started_at.elapsed() * BACKOFF_PER_SAVE_DURATION);
        *self.deadline.lock() = Some(Instant::now() + backoff);
        result
    }

    pub(crate) fn check_elapsed(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            *self.deadline.lock() <= Some(Instant::now()),
            "the previous election may still be in progress"
        );
        Ok(())
    }
}
