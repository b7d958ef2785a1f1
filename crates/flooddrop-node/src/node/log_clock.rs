//! Converts expiries from log time, which omits outages of the whole log, to the wall clock.

use flooddrop_core::MonotonicTime;
use flooddrop_log::EncodedRule;

use super::Node;

/// Offsets are multiples of this, so that servers list equal rules despite delay and clock skew.
const RESOLUTION_MS: u64 = 5000;
/// Keeps an offset between two multiples from changing at every tick.
const HYSTERESIS_MS: u64 = 2750;
/// After an older tick, a batch may have advanced the state's time.
const MAX_TICK_AGE_MS: u64 = 1500;

impl Node {
    /// Returns how far log time is behind the wall clock. Without a recent tick, that is the last
    /// known offset.
    pub(super) fn compute_log_clock_offset_ms(&self, now: MonotonicTime) -> u64 {
        let Some(tick_age_ms @ ..=MAX_TICK_AGE_MS) = self.log.get_status(now).tick_age_ms else {
            return self.log_clock_offset_ms;
        };
        let log_time_ms = self.log.state().time_ms().saturating_add(tick_age_ms);
        match self
            .clock
            .convert_to_unix_ms(now)
            .saturating_sub(log_time_ms)
        {
            offset_ms if offset_ms.abs_diff(self.log_clock_offset_ms) < HYSTERESIS_MS => {
                self.log_clock_offset_ms
            }
            ..RESOLUTION_MS => 0,
            offset_ms => (offset_ms + RESOLUTION_MS / 2) / RESOLUTION_MS * RESOLUTION_MS,
        }
    }

    pub(super) fn update_log_clock_offset(&mut self) {
        let offset_ms = self.compute_log_clock_offset_ms(self.clock.now);
        if std::mem::replace(&mut self.log_clock_offset_ms, offset_ms) != offset_ms {
            self.store_peer_addresses();
        }
    }
}

pub(super) fn shift_expiry(rule: &EncodedRule, offset_ms: u64) -> EncodedRule {
    let shifted = (offset_ms > 0).then(|| rule.with_later_expiry(offset_ms));
    shifted.flatten().unwrap_or_else(|| rule.clone())
}
