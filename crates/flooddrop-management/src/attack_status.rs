//! Derives an attack's status, and nothing else does. `journal/attack-status.md` has the reasons.
//!
//! An ongoing attack has the status of its latest measurement. An ended one has that of its totals.

use flooddrop_detect::AttackStatus::{
    self, Allowlisted, Mitigated, Observed, RateLimited, RuleHeld, Saturated, Suppressed,
    Unmitigated,
};
use flooddrop_node::AttackConditions;
use serde::{Deserialize, Serialize};

/// In the order of their discriminants.
const STATUSES: [AttackStatus; 8] = [
    Mitigated,
    Unmitigated,
    RateLimited,
    RuleHeld,
    Observed,
    Suppressed,
    Saturated,
    Allowlisted,
];
/// A mitigated attack passes or loses at most one packet in this many.
const MAX_LEAK_DIVISOR: u64 = 100;
/// The time in which a flood must be dropped (P4). What passes in it does not decide the status.
const REACTION_TIME_MS: u64 = 3000;

/// Everything besides the detector's measurement that decides what happens to an attack.
#[derive(Clone, Copy, Debug, Default)]
#[expect(
    clippy::struct_excessive_bools,
    reason = "the conditions are independent"
)]
pub(crate) struct Circumstances {
    pub(crate) conditions: AttackConditions,
    /// Whether the policy's mode for the victim is observe.
    pub(crate) is_victim_observed: bool,
    /// Whether the allowlist now matches most of its example headers.
    pub(crate) is_allowlisted: bool,
    /// Whether the attack has a match that is not suppressed.
    pub(crate) has_rules: bool,
    pub(crate) has_data_plane: bool,
    pub(crate) saturation: Saturation,
    /// Whether this is the detector's last report.
    pub(crate) has_ended: bool,
}

/// What a site now loses before its filters, or sheds in them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Saturation {
    /// The share of the offered packets that its servers' receive queues discard.
    pub(crate) lost_ppm: u32,
    pub(crate) is_uplink_full: bool,
    /// The packets per second that its filters shed.
    pub(crate) shed_pps: u64,
}

impl Saturation {
    const PPM: u64 = 1_000_000;

    pub(crate) fn new(lost_pps: u64, received_pps: u64, is_uplink_full: bool) -> Self {
        let offered_pps = lost_pps.saturating_add(received_pps).max(1);
        let share_ppm = lost_pps.saturating_mul(Self::PPM) / offered_pps;
        Self {
            lost_ppm: share_ppm.try_into().unwrap_or(u32::MAX),
            is_uplink_full,
            shed_pps: 0,
        }
    }

    fn is_significant(self) -> bool {
        self.is_uplink_full || u64::from(self.lost_ppm) > Self::PPM / MAX_LEAK_DIVISOR
    }
}

/// Returns the status of an attack that the detector has `measured`, and whether it has rules that
/// nothing at its site enforces.
pub(crate) fn derive_current_status(
    measured: AttackStatus,
    circumstances: &Circumstances,
) -> (AttackStatus, bool) {
    let (conditions, has_ended) = (circumstances.conditions, circumstances.has_ended);
    // Unmatched excess is another vector. In the last report, it is what remains in the window.
    let has_unmatched_excess = measured == Unmitigated;
    let status = match measured {
        RuleHeld => RuleHeld,
        _ if circumstances.is_allowlisted && (has_ended || !has_unmatched_excess) => Allowlisted,
        Unmitigated if has_ended && conditions.has_only_suppressed_matches => Suppressed,
        // The detector cannot tell what a challenge or a rate limit would drop.
        Unmitigated if conditions.is_dropping_disabled && conditions.has_limit => Observed,
        Unmitigated => Unmitigated,
        _ if conditions.has_suppressed_match => Suppressed,
        _ if conditions.is_dropping_disabled => Observed,
        _ => measured,
    };
    let is_drop_intended = match status {
        Mitigated | RateLimited => true,
        Observed => !circumstances.is_victim_observed,
        Unmitigated => circumstances.has_rules && !circumstances.is_victim_observed,
        _ => false,
    };
    match status {
        _ if is_drop_intended && !circumstances.has_data_plane => (Unmitigated, true),
        Mitigated | RateLimited if circumstances.saturation.is_significant() => (Saturated, false),
        _ => (status, false),
    }
}

/// Returns the nearest status that release 0.3.0 can decode.
pub(crate) const fn convert_to_v2_status(status: AttackStatus) -> AttackStatus {
    match status {
        Saturated => Unmitigated,
        Allowlisted => Suppressed,
        _ => status,
    }
}

/// What has happened to an attack's packets at its site, estimated from samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AttackTotals {
    /// Those above the baseline that no rule dropped.
    pub(crate) passed_packets: u64,
    /// The part of `passed_packets` that rules would have dropped.
    pub(crate) observed_packets: u64,
    /// The victim's packets that never reached a filter. The other totals include them.
    pub(crate) lost_packets: u64,
    /// The site's shed packets, up to the victim's rate. See [`Self::get_shed_packets`].
    shed_packets: u64,
    pub(crate) uplink_full_ms: u64,
    /// The time in each of [`STATUSES`].
    status_durations_ms: [u64; STATUSES.len()],
}

impl AttackTotals {
    pub(crate) fn new(passed_packets: u64, observed_packets: u64) -> Self {
        Self {
            passed_packets,
            observed_packets,
            ..Self::default()
        }
    }

    /// Takes the higher of each total, since another server has measured the same packets.
    pub(crate) fn merge_totals(&mut self, other: &Self) {
        let totals = [
            (&mut self.passed_packets, other.passed_packets),
            (&mut self.observed_packets, other.observed_packets),
            (&mut self.lost_packets, other.lost_packets),
            (&mut self.shed_packets, other.shed_packets),
            (&mut self.uplink_full_ms, other.uplink_full_ms),
        ];
        let durations = self
            .status_durations_ms
            .iter_mut()
            .zip(other.status_durations_ms);
        for (total, other) in totals.into_iter().chain(durations) {
            *total = other.max(*total);
        }
    }

    /// Counts the time that has no status yet, up to `duration_ms`, as `status` with `victim_pps`.
    pub(crate) fn extend_duration(
        &mut self,
        duration_ms: u64,
        status: AttackStatus,
        victim_pps: u64,
        saturation: Saturation,
    ) {
        let elapsed_ms = duration_ms.saturating_sub(self.sum_durations_ms());
        self.status_durations_ms[status as usize] += elapsed_ms;
        let lost_pps = victim_pps.saturating_mul(saturation.lost_ppm.into()) / Saturation::PPM;
        let lost_packets = lost_pps.saturating_mul(elapsed_ms) / 1000;
        self.lost_packets = self.lost_packets.saturating_add(lost_packets);
        let shed_packets = victim_pps
            .min(saturation.shed_pps)
            .saturating_mul(elapsed_ms)
            / 1000;
        self.shed_packets = self.shed_packets.saturating_add(shed_packets);
        if saturation.is_uplink_full {
            self.uplink_full_ms = self.uplink_full_ms.saturating_add(elapsed_ms);
        }
    }

    /// Returns the part of `passed_packets` that was shed. A victim whose flood has a rule thus gets
    /// none of what another victim's flood makes the site shed.
    pub(crate) fn get_shed_packets(&self) -> u64 {
        self.shed_packets.min(self.passed_packets)
    }

    fn sum_durations_ms(&self) -> u64 {
        self.status_durations_ms
            .into_iter()
            .fold(0, u64::saturating_add)
    }

    const fn get_duration_ms(&self, status: AttackStatus) -> u64 {
        self.status_durations_ms[status as usize]
    }

    /// Returns whether no time was measured in a status other than mitigated.
    pub(crate) fn has_only_mitigated_time(&self) -> bool {
        self.sum_durations_ms() == self.get_duration_ms(Mitigated)
    }

    /// Returns the status of an attack that has ended with `last_status`: mitigated, or else the other
    /// status that it had for longest.
    pub(crate) fn derive_final_status(
        &self,
        last_status: AttackStatus,
        dropped_packets: u64,
    ) -> AttackStatus {
        let (total_ms, mitigated_ms) = (self.sum_durations_ms(), self.get_duration_ms(Mitigated));
        // An operator's change has let the rest pass, and may have ended the measurement.
        if total_ms == 0 && last_status != Mitigated
            || matches!(last_status, RuleHeld | Suppressed | Allowlisted)
        {
            return last_status;
        }
        if self.has_only_mitigated_time() {
            // The durations start at the first rule, which may come after most of a short flood.
            return if self.passed_packets > dropped_packets {
                Unmitigated
            } else {
                Mitigated
            };
        }
        let failed_packets = self.passed_packets.saturating_add(self.lost_packets);
        let is_leak_small = failed_packets
            <= dropped_packets.saturating_add(self.passed_packets) / MAX_LEAK_DIVISOR
            // What a full uplink discards cannot be counted.
            && self.uplink_full_ms <= REACTION_TIME_MS;
        let is_reaction_time =
            total_ms - mitigated_ms <= REACTION_TIME_MS && failed_packets < dropped_packets;
        if mitigated_ms > 0 && (is_leak_small || is_reaction_time) {
            return Mitigated;
        }
        let others = STATUSES.into_iter().filter(|status| *status != Mitigated);
        (others.max_by_key(|status| self.get_duration_ms(*status))).unwrap_or(last_status)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn derive_status(
        measured: AttackStatus,
        change: impl FnOnce(&mut Circumstances),
    ) -> AttackStatus {
        let mut circumstances = Circumstances {
            has_data_plane: true,
            ..Circumstances::default()
        };
        change(&mut circumstances);
        derive_current_status(measured, &circumstances).0
    }

    #[test]
    fn statuses_are_listed_in_order() {
        assert!(STATUSES.into_iter().map(|status| status as usize).eq(0..8));
    }

    #[test]
    fn status_without_a_data_plane_follows_the_mode_of_the_victim() {
        for (is_observed, expected) in [(true, Observed), (false, Unmitigated)] {
            let status = derive_status(Observed, |it| {
                (it.has_data_plane, it.is_victim_observed) = (false, is_observed);
            });
            assert_eq!(status, expected);
        }
    }

    #[test]
    fn missing_data_plane_is_the_cause_even_if_the_rules_match_only_a_part() {
        for (has_rules, has_data_plane, is_victim_observed, expected) in [
            (true, false, false, true),
            (false, false, false, false),
            (true, true, false, false),
            (true, false, true, false),
        ] {
            let circumstances = Circumstances {
                is_victim_observed,
                has_rules,
                has_data_plane,
                ..Circumstances::default()
            };
            assert_eq!(
                derive_current_status(Unmitigated, &circumstances),
                (Unmitigated, expected),
                "{circumstances:?}"
            );
        }
    }

    #[test]
    fn unmitigated_attack_is_suppressed_only_once_it_has_ended_with_no_other_match() {
        for (measured, has_other_match, expected) in [
            (Mitigated, true, [Suppressed, Suppressed]),
            (Unmitigated, false, [Unmitigated, Suppressed]),
            (Unmitigated, true, [Unmitigated, Unmitigated]),
        ] {
            let statuses = [false, true].map(|has_ended| {
                derive_status(measured, |it| {
                    it.conditions.has_suppressed_match = true;
                    it.conditions.has_only_suppressed_matches = !has_other_match;
                    it.has_ended = has_ended;
                })
            });
            assert_eq!(statuses, expected);
        }
    }

    #[test]
    fn challenged_flood_is_observed_in_observe_mode_and_an_unmatched_one_is_not() {
        for (measured, has_limit, expected) in [
            (Mitigated, false, Observed),
            (Unmitigated, true, Observed),
            (Unmitigated, false, Unmitigated),
        ] {
            let status = derive_status(measured, |it| {
                (it.conditions.is_dropping_disabled, it.conditions.has_limit) = (true, has_limit);
            });
            assert_eq!(status, expected);
        }
    }

    #[test]
    fn site_that_loses_over_one_percent_or_has_a_full_uplink_is_saturated() {
        for (measured, lost_pps, is_uplink_full, expected) in [
            (Mitigated, 5, false, Mitigated),
            (Mitigated, 20, false, Saturated),
            (Mitigated, 0, true, Saturated),
            (RateLimited, 0, true, Saturated),
            (Unmitigated, 20, true, Unmitigated),
        ] {
            let saturation = Saturation::new(lost_pps, 1000, is_uplink_full);
            assert_eq!(
                derive_status(measured, |it| it.saturation = saturation),
                expected
            );
        }
    }

    /// Returns the final status of a flood of 1,000 pps whose phases have a status and a duration.
    fn derive_from_phases(phases: &[(AttackStatus, u64)], saturation: Saturation) -> AttackStatus {
        let (mut totals, mut duration_ms, mut dropped_packets) = (AttackTotals::default(), 0, 0);
        for &(status, length_ms) in phases {
            duration_ms += length_ms;
            let saturation = if status == Saturated {
                saturation
            } else {
                Saturation::default()
            };
            totals.extend_duration(duration_ms, status, 1000, saturation);
            match status {
                Mitigated | Saturated => dropped_packets += length_ms,
                _ => totals.passed_packets += length_ms,
            }
        }
        totals.derive_final_status(phases[phases.len() - 1].0, dropped_packets)
    }

    #[test]
    fn ended_attack_has_the_status_of_its_totals() {
        let cases: [(&[_], _); 10] = [
            (&[(Unmitigated, 72_000), (Mitigated, 28_000)], Unmitigated),
            (&[(Observed, 50_000), (Mitigated, 5)], Observed),
            (&[(Observed, 2500), (Mitigated, 500)], Observed),
            (
                &[(Mitigated, 5000), (Observed, 4000), (Unmitigated, 500)],
                Observed,
            ),
            (&[(Unmitigated, 900), (Mitigated, 9000)], Mitigated),
            (&[(Mitigated, 9000), (Unmitigated, 300)], Mitigated),
            (&[(Mitigated, 600_000), (Unmitigated, 5000)], Mitigated),
            (&[(Mitigated, 60_000), (Allowlisted, 0)], Allowlisted),
            (&[(Suppressed, 9000), (Mitigated, 9000)], Suppressed),
            (&[(Unmitigated, 0)], Unmitigated),
        ];
        for (phases, expected) in cases {
            assert_eq!(
                derive_from_phases(phases, Saturation::default()),
                expected,
                "{phases:?}"
            );
        }
    }

    #[test]
    fn attack_whose_rule_came_after_its_saturation_is_not_mitigated() {
        for saturation in [
            Saturation::new(4000, 1000, false),
            Saturation::new(0, 1000, true),
        ] {
            for (saturated_ms, expected) in [(10_000, Saturated), (200, Mitigated)] {
                let phases = [(Saturated, saturated_ms), (Mitigated, 1000)];
                assert_eq!(derive_from_phases(&phases, saturation), expected);
            }
        }
    }
}
