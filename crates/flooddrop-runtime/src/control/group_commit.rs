//! Lets the log's routine batches share one write, one sync and one wake-up of the storage thread.
//!
//! Their steps only start later. Each change is still synced before the filter has it, so a power
//! loss cannot undo it. `journal/idle-cost.md` has the alternatives.

use std::ops::Range;
use std::time::Duration;

use flooddrop_core::MonotonicTime;

/// The least time between two commits of routine batches. The first one after a pause does not wait.
const GROUP_INTERVAL: Duration = Duration::from_millis(450);
/// A group ends with the log's next batch or tick, which needs no timer unless the log has stopped.
const TIMER_SLACK: Duration = Duration::from_millis(150);

/// Decides when the driver submits its steps.
#[derive(Default)]
pub(super) struct GroupCommit {
    /// The number of leading steps that belong to routine batches.
    routine_count: usize,
    next_commit_time: MonotonicTime,
}

impl GroupCommit {
    /// Records that the steps at `indexes` belong to a routine batch.
    pub(super) const fn add_routine_steps(&mut self, indexes: Range<usize>) {
        if indexes.start == self.routine_count {
            self.routine_count = indexes.end;
        }
    }

    /// Returns whether to submit all `step_count` steps now. Any other step ends the group.
    pub(super) fn poll_commit(&mut self, now: MonotonicTime, step_count: usize) -> bool {
        if self.routine_count == 0 {
            return true;
        }
        let is_due = step_count > self.routine_count || now >= self.next_commit_time;
        if is_due {
            (self.routine_count, self.next_commit_time) = (0, now + GROUP_INTERVAL);
        }
        is_due
    }

    /// Returns the latest time for the next [`Self::poll_commit`].
    pub(super) fn get_deadline(&self) -> MonotonicTime {
        if self.routine_count == 0 {
            MonotonicTime::MAX
        } else {
            self.next_commit_time + TIMER_SLACK
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a group that holds three steps at 100 ms.
    fn open_group() -> GroupCommit {
        let mut group = GroupCommit::default();
        for (time_ms, expected) in [(0, true), (100, false)] {
            group.add_routine_steps(0..3);
            let now = MonotonicTime::from_millis(time_ms);
            assert_eq!(group.poll_commit(now, 3), expected);
        }
        group
    }

    #[test]
    fn routine_batches_wait_for_the_interval() {
        let mut group = open_group();
        group.add_routine_steps(3..6);
        assert!(!group.poll_commit(MonotonicTime::from_millis(449), 6));
        assert_eq!(group.get_deadline(), MonotonicTime::from_millis(600));
        assert!(group.poll_commit(MonotonicTime::from_millis(450), 6));
        assert_eq!(group.get_deadline(), MonotonicTime::MAX);
    }

    #[test]
    fn other_step_never_waits_even_between_routine_ones() {
        let now = MonotonicTime::from_millis(101);
        assert!(open_group().poll_commit(now, 4));
        let mut group = open_group();
        group.add_routine_steps(4..7);
        assert!(group.poll_commit(now, 7));
        group.add_routine_steps(1..4);
        assert!(group.poll_commit(now, 4));
    }
}
