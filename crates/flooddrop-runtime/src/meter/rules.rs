//! Turns the data plane's counter of a rule into dropped and would-drop packets.
//!
//! That counter has every packet that the rule decided, whatever the verdict. The rule's mode gives
//! the verdict, so the counter is read before each change of the mode.

use std::collections::HashMap;
use std::time::Instant;

use flooddrop_core::{Action, RuleId, convert_to_millis};
use flooddrop_filter::{DataPlane, RuleState};
use flooddrop_log::EncodedRule;

use super::METER_INTERVAL;
use super::totals::{PacketTotals, scale_count};

/// The packets that a rule has decided since they were last taken.
#[derive(Default)]
pub struct RuleTraffic {
    /// What happened to them.
    pub totals: PacketTotals,
    /// The rule, if it has ended.
    pub ended_rule: Option<EncodedRule>,
}

/// The latest reading of a counter that is not zero.
#[derive(Clone, Copy)]
struct Reading {
    counter_id: (u32, u32),
    time: Instant,
    packets: u64,
    /// The part of `packets` that exporters reported. Nothing has dropped them.
    exported_packets: u64,
}

#[derive(Default)]
pub(super) struct RuleMeter {
    /// An entry outlives its rule. Otherwise a reading between the last one and the filter's change
    /// would count all of its packets again.
    readings: HashMap<RuleId, Reading>,
    pub(super) traffic: HashMap<RuleId, RuleTraffic>,
}

/// Divides `packets` of the rule with `state`, which it decided in `elapsed_ms`. Only `samples` know
/// what a challenge, a rate limit or a rule with mixed modes has dropped.
fn divide_packets(
    state: &RuleState,
    [packets, exported_packets]: [u64; 2],
    elapsed_ms: u64,
    samples: PacketTotals,
) -> PacketTotals {
    let action = state.rule.action;
    let count_excess = |count: u64| match action {
        Action::RateLimit { pps } => count.saturating_sub(scale_count(pps, elapsed_ms, 1000)),
        _ => count,
    };
    let filtered_packets = packets.saturating_sub(exported_packets);
    let is_observed = state.rule.is_observed;
    let needs_samples = state.may_have_mixed_modes || action != Action::Drop && !is_observed;
    let dropped_packets = match samples.count_packets() {
        weight @ 1.. if needs_samples => {
            scale_count(packets, samples.dropped_packets, weight).min(filtered_packets)
        }
        _ if is_observed || action == Action::Challenge => 0,
        _ => count_excess(filtered_packets),
    };
    let passed_packets = packets - dropped_packets;
    PacketTotals {
        dropped_packets,
        passed_packets,
        would_drop_packets: count_excess(if is_observed || action == Action::Drop {
            passed_packets
        } else {
            exported_packets.min(passed_packets)
        }),
    }
}

impl RuleMeter {
    pub(super) fn has_reading(&self, id: RuleId) -> bool {
        self.readings.contains_key(&id)
    }

    pub(super) fn iter_read_ids(&self) -> impl Iterator<Item = RuleId> {
        self.readings.keys().copied()
    }

    pub(super) fn remove_reading(&mut self, id: RuleId) {
        self.readings.remove(&id);
    }

    /// Adds to the traffic of the rule `id` what its counter has gained since the previous reading.
    pub(super) fn read_counter(
        &mut self,
        data_plane: &dyn DataPlane,
        id: RuleId,
        take_samples: impl FnOnce() -> PacketTotals,
    ) -> Option<()> {
        let (filter, previous) = (data_plane.get_filter(), self.readings.get(&id).copied());
        let read_packets = || Some(data_plane.get_rule_counter(id)?.packets);
        if previous.is_none() && read_packets()? == 0 {
            return None;
        }
        let state = filter.get_rule_state(id)?;
        // Two equal readings enclose a total that agrees with them, although exporters keep counting.
        let mut exported_packets = filter.count_exported_packets(&state);
        let packets = loop {
            let (packets, latest) = (read_packets()?, filter.count_exported_packets(&state));
            if std::mem::replace(&mut exported_packets, latest) == latest {
                break packets;
            }
        };
        let previous = previous.filter(|it| it.counter_id == state.counter_id);
        let known = previous.map_or([0; 2], |it| [it.packets, it.exported_packets]);
        if packets <= known[0] || filter.get_rule_state(id)?.counter_id != state.counter_id {
            return None;
        }
        let time = Instant::now();
        let elapsed = previous.map_or(METER_INTERVAL, |it| METER_INTERVAL.min(time - it.time));
        let gains = [
            packets - known[0],
            exported_packets.saturating_sub(known[1]),
        ];
        // An update can turn an allowlist entry into a drop rule, which keeps the counter.
        if state.rule.action != Action::Allow {
            self.traffic.entry(id).or_default().totals +=
                divide_packets(&state, gains, convert_to_millis(elapsed), take_samples());
        }
        let reading = Reading {
            counter_id: state.counter_id,
            time,
            packets,
            exported_packets,
        };
        self.readings.insert(id, reading);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_filter::RuleMatch;

    use super::*;

    #[test]
    fn packets_are_divided_by_action_mode_and_source() {
        let limit = Action::RateLimit { pps: 100 };
        for (action, is_observed, is_mixed, exported, samples, expected) in [
            (Action::Drop, false, false, 0, [0, 9], [1000, 0]),
            (Action::Drop, false, false, 300, [7, 3], [700, 300]),
            (Action::Drop, true, false, 0, [9, 0], [0, 1000]),
            (Action::Drop, true, true, 0, [1, 3], [250, 750]),
            (Action::Drop, false, true, 1000, [1, 0], [0, 1000]),
            (Action::Challenge, false, false, 0, [9, 1], [900, 0]),
            (Action::Challenge, false, false, 0, [0, 0], [0, 0]),
            (Action::Challenge, true, false, 0, [0, 1], [0, 1000]),
            (limit, false, false, 0, [1, 1], [500, 0]),
            (limit, false, false, 0, [0, 0], [800, 0]),
            (limit, true, false, 0, [0, 1], [0, 800]),
            (limit, false, false, 1000, [0, 1], [0, 800]),
        ] {
            let state = RuleState {
                rule: RuleMatch {
                    id: RuleId::Global(1),
                    action,
                    is_observed,
                },
                may_have_mixed_modes: is_mixed,
                counter_id: (0, 0),
            };
            let samples = PacketTotals {
                dropped_packets: samples[0],
                passed_packets: samples[1],
                would_drop_packets: 0,
            };
            let totals = divide_packets(&state, [1000, exported], 2000, samples);
            let actual = [totals.dropped_packets, totals.would_drop_packets];
            assert_eq!(actual, expected, "{state:?}, {exported}, {samples:?}");
            assert_eq!(totals.count_packets(), 1000);
        }
    }
}
