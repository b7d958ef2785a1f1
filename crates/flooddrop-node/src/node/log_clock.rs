//! Converts expiries from log time, which omits outages of the whole log, to the wall clock.

use flooddrop_core::MonotonicTime;
use flooddrop_log::{EncodedRule, Setting};

use super::Node;
use crate::{EnforcedRule, Event, EventKind, PolicyChange};

/// Offsets are multiples of this, so that servers list equal rules despite delay and clock skew.
const RESOLUTION_MS: u64 = 5000;
/// Keeps an offset between two multiples from changing at every tick.
const HYSTERESIS_MS: u64 = 2750;
/// After an older tick, a batch may have advanced the state's time.
const MAX_TICK_AGE_MS: u64 = 1500;

impl Node {
    /// Returns how far log time is behind this server's wall clock: the log's own offset, unless
    /// the clocks disagree. Without a recent tick, that is the last known offset.
    pub(super) fn compute_log_clock_offset_ms(&self, now: MonotonicTime) -> u64 {
        let replicated_ms = self.log.state().clock_offset_ms();
        let Some(tick_age_ms @ ..=MAX_TICK_AGE_MS) = self.log.get_status(now).tick_age_ms else {
            return self.log_clock_offset_ms;
        };
        let log_time_ms = self.log.state().time_ms().saturating_add(tick_age_ms);
        match self
            .clock
            .convert_to_unix_ms(now)
            .saturating_sub(log_time_ms)
        {
            offset_ms if replicated_ms > 0 && offset_ms.abs_diff(replicated_ms) < RESOLUTION_MS => {
                replicated_ms
            }
            offset_ms if offset_ms.abs_diff(self.log_clock_offset_ms) < HYSTERESIS_MS => {
                self.log_clock_offset_ms
            }
            ..RESOLUTION_MS => 0,
            offset_ms => (offset_ms + RESOLUTION_MS / 2) / RESOLUTION_MS * RESOLUTION_MS,
        }
    }

    /// Returns the log's offset, unless it puts the log's present in this server's future, as a
    /// leader's fast clock does. Events then agree with this server's listings.
    fn compute_event_clock_offset_ms(&self) -> u64 {
        let (state, now) = (self.log.state(), self.clock.now);
        let max_offset_ms = (self.clock.convert_to_unix_ms(now)).saturating_sub(state.time_ms());
        if state.clock_offset_ms() < max_offset_ms + RESOLUTION_MS {
            return state.clock_offset_ms();
        }
        self.compute_log_clock_offset_ms(now)
    }

    /// Converts the expiries in `events`, and makes them announce each change of the offset.
    pub(super) fn convert_event_expiries(&mut self, events: &mut Vec<Event>) {
        if events.is_empty() {
            return;
        }
        let offset_ms = self.compute_event_clock_offset_ms();
        let mut is_announced =
            std::mem::replace(&mut self.event_clock_offset_ms, offset_ms) == offset_ms;
        for announced_ms in events.iter_mut().filter_map(find_announced_offset) {
            (*announced_ms, is_announced) = (offset_ms, true);
        }
        if !is_announced {
            let change = PolicyChange::Setting(Setting::ClockOffset(offset_ms), None);
            let (revision, kind) = (None, EventKind::Policy(change.into()));
            events.insert(0, Event { revision, kind });
        }
        shift_event_expiries(events, offset_ms);
    }

    pub(super) fn update_log_clock_offset(&mut self) {
        let offset_ms = self.compute_log_clock_offset_ms(self.clock.now);
        if std::mem::replace(&mut self.log_clock_offset_ms, offset_ms) != offset_ms {
            self.store_peer_addresses();
        }
    }
}

fn find_announced_offset(event: &mut Event) -> Option<&mut u64> {
    match &mut event.kind {
        EventKind::Snapshot {
            clock_offset_ms, ..
        } => Some(clock_offset_ms),
        EventKind::Policy(change) => match &mut **change {
            PolicyChange::Setting(Setting::ClockOffset(offset_ms), _) => Some(offset_ms),
            _ => None,
        },
        _ => None,
    }
}

/// Converts the expiries of the global rules and the suppressions in `events`.
fn shift_event_expiries(events: &mut [Event], offset_ms: u64) {
    let shift_rule = |rule: &mut EncodedRule| {
        if !rule.decode_id().is_local() {
            *rule = shift_expiry(rule, offset_ms);
        }
    };
    for event in events.iter_mut().filter(|_| offset_ms > 0) {
        match &mut event.kind {
            EventKind::Create(entry) | EventKind::Update(entry) => shift_rule(&mut entry.rule),
            EventKind::Withdraw(rule) | EventKind::Expire(rule) | EventKind::Merge { rule, .. } => {
                shift_rule(rule);
            }
            EventKind::Snapshot { rules, .. } => {
                let shift_entry = |mut entry: EnforcedRule| {
                    shift_rule(&mut entry.rule);
                    entry
                };
                *rules = rules.with_rules(rules.iter().map(shift_entry));
            }
            EventKind::Policy(change) => match &mut **change {
                PolicyChange::RuleMode(entry) => shift_rule(&mut entry.rule),
                PolicyChange::SuppressionStarted(suppression) => {
                    suppression.expires_at_unix_ms =
                        suppression.expires_at_unix_ms.saturating_add(offset_ms);
                }
                _ => {}
            },
            EventKind::Refuse { .. } => {}
        }
    }
}

pub(super) fn shift_expiry(rule: &EncodedRule, offset_ms: u64) -> EncodedRule {
    let shifted = (offset_ms > 0).then(|| rule.with_later_expiry(offset_ms));
    shifted.flatten().unwrap_or_else(|| rule.clone())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use flooddrop_core::source_set::{SourceSet, SourceSets};

    use super::*;
    use crate::SnapshotRules;

    #[test]
    fn snapshot_keeps_its_sets_after_an_outage_of_the_log() {
        let set = Arc::new(SourceSet::from_ranges(vec!["192.0.2.9".parse().unwrap()]));
        let sets = SourceSets::from([("scanners".into(), set)]);
        let snapshot = Event {
            revision: None,
            kind: EventKind::Snapshot {
                rules: SnapshotRules::default().with_sets(sets),
                modes: Box::default(),
                clock_offset_ms: 8000,
            },
        };
        let mut events = [snapshot.clone()];
        shift_event_expiries(&mut events, 8000);
        assert_eq!(events, [snapshot]);
    }
}
