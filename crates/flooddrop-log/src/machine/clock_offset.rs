//! Replicates the offset between log time and the wall clock, so that every server converts the
//! expiry in an event to the same time.

use super::StateMachine;
use crate::{Change, Setting};

/// A smaller change is jitter of the leader's clocks.
const MIN_CHANGE_MS: u64 = 1000;
/// A smaller lead of the wall clock over log time is clock skew, and not an outage of the log. A
/// leader reports it as 0.
pub(crate) const MIN_CLOCK_OFFSET_MS: u64 = 2000;

impl StateMachine {
    /// Commits the command's clock offset if the state's differs. Call it before a change that has
    /// an expiry, and in each command while the state has one.
    pub(super) fn update_clock_offset(&mut self) {
        let offset_ms = self.batch.clock_offset_ms;
        let uncertainty_ms = if offset_ms == 0 {
            MIN_CLOCK_OFFSET_MS
        } else {
            0
        };
        if self.batch.has_clock_reading
            && self.has_level_3()
            && offset_ms.abs_diff(self.state.clock_offset_ms()) >= MIN_CHANGE_MS + uncertainty_ms
        {
            self.commit_change(Change::Setting(Setting::ClockOffset(offset_ms)));
        }
    }
}
