//! The detector, with its stored baseline and the attacks that it reports.

use std::collections::BTreeMap;
use std::time::Duration;

use flooddrop_core::{MonotonicTime, Policy, SiteId};
use flooddrop_detect::{Attack, AttackEvent, AttackEventKind, Detector, DetectorConfig};
use serde::{Deserialize, Serialize};

use crate::StorageCommand;
use crate::clock::Clock;

const BASELINE_WRITE_INTERVAL: Duration = Duration::from_secs(30);
/// The link caps a flood at this multiple of the threshold, and detection is slower at a lower one:
/// with 2, it took 2.4 times as long (`journal/upstream-export.md`).
const UPLINK_THRESHOLD_DIVISOR: u64 = 4;

/// An attack, with where and when it started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttackReport {
    /// The attacked site.
    pub site: SiteId,
    /// When the attack was first measured, on this server's wall clock.
    pub started_at_unix_ms: u64,
    /// The measurements.
    pub attack: Attack,
}

/// What lets an attack pass although the detector knows of rules for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[expect(
    clippy::struct_excessive_bools,
    reason = "the conditions are independent"
)]
pub struct AttackConditions {
    /// Whether a suppression covers one of its matches.
    pub has_suppressed_match: bool,
    /// Whether it has matches, and suppressions cover all of them.
    pub has_only_suppressed_matches: bool,
    /// Whether observe mode or an override applies to its victim's rules.
    pub is_dropping_disabled: bool,
    /// Whether its victim has a local challenge or rate limit.
    pub has_limit: bool,
}

/// A step in an attack's life cycle. Every server of the site reports it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AttackNotification {
    /// What changed.
    pub kind: AttackEventKind,
    /// The attack after the change.
    pub report: AttackReport,
}

pub(crate) struct Detection {
    pub(crate) detector: Detector,
    site: SiteId,
    /// The capacity of the site's uplink, which implies a threshold in bits.
    pub(crate) uplink_bps: Option<u64>,
    /// The fraction of the running servers that take part in the rounds, if some run another release.
    share: Option<(u64, u64)>,
    /// The wall-clock start of each ongoing attack, by its ID.
    attack_start_times: BTreeMap<u64, u64>,
    pub(crate) next_baseline_write: MonotonicTime,
}

impl Detection {
    pub(crate) fn new(
        config: DetectorConfig,
        site_count: usize,
        baseline: Option<&[u8]>,
        now: MonotonicTime,
    ) -> Self {
        let mut detector = Detector::new(config);
        detector.set_site_count(site_count);
        if let Some(Err(error)) = baseline.map(|bytes| detector.import_baseline(now, bytes)) {
            tracing::warn!(%error, "the stored baseline is unusable, so a new one is learned");
        }
        Self {
            detector,
            site: config.site,
            uplink_bps: None,
            share: None,
            attack_start_times: BTreeMap::new(),
            next_baseline_write: now + BASELINE_WRITE_INTERVAL,
        }
    }

    /// Gives the detector `policy`, with its thresholds scaled to the traffic that it sees.
    pub(crate) fn set_policy(&mut self, policy: &Policy) {
        let mut policy = policy.clone();
        // The site's or a prefix's own threshold still replaces this one.
        let implied_bps = self.uplink_bps.map(|bps| bps / UPLINK_THRESHOLD_DIVISOR);
        policy.threshold_bps = policy.threshold_bps.into_iter().chain(implied_bps).min();
        let Some((member_count, server_count)) = self.share else {
            return self.detector.set_policy(&policy);
        };
        let sites = policy
            .site_overrides
            .iter_mut()
            .flat_map(|entry| [&mut entry.threshold_pps, &mut entry.threshold_bps]);
        let prefixes = policy
            .prefix_overrides
            .iter_mut()
            .flat_map(|entry| [&mut entry.threshold_pps, &mut entry.threshold_bps]);
        let optional = sites
            .chain(prefixes)
            .chain([&mut policy.threshold_bps, &mut policy.fleet_threshold_pps]);
        for threshold in optional.flatten().chain([&mut policy.threshold_pps]) {
            *threshold = threshold
                .div_ceil(server_count)
                .saturating_mul(member_count);
        }
        self.detector.set_policy(&policy);
    }

    /// Takes note that `other_version_count` servers receive traffic besides the members.
    pub(crate) fn set_server_counts(
        &mut self,
        policy: &Policy,
        member_count: usize,
        other_version_count: usize,
    ) {
        let server_count = member_count + other_version_count;
        let share = (other_version_count > 0).then_some((member_count as u64, server_count as u64));
        if std::mem::replace(&mut self.share, share) != share {
            self.set_policy(policy);
        }
    }

    pub(crate) fn build_report(&self, clock: &Clock, attack: Attack) -> AttackReport {
        let first_measured_at = clock
            .convert_to_unix_ms(clock.now)
            .saturating_sub(attack.duration_ms);
        let started_at = self.attack_start_times.get(&attack.id);
        AttackReport {
            site: self.site,
            started_at_unix_ms: started_at.copied().unwrap_or(first_measured_at),
            attack,
        }
    }

    pub(crate) fn record_attack_event(
        &mut self,
        clock: &Clock,
        event: AttackEvent,
    ) -> AttackNotification {
        let (kind, report) = (event.kind, self.build_report(clock, event.attack));
        if kind == AttackEventKind::Ended {
            self.attack_start_times.remove(&report.attack.id);
        } else {
            self.attack_start_times
                .insert(report.attack.id, report.started_at_unix_ms);
        }
        AttackNotification { kind, report }
    }

    pub(crate) fn schedule_baseline_write(&mut self, now: MonotonicTime) {
        self.next_baseline_write = now + BASELINE_WRITE_INTERVAL;
    }

    pub(crate) fn build_baseline_write(&self, clock: &Clock) -> StorageCommand {
        let baseline = self.detector.export_baseline(clock.get_corrected_time());
        StorageCommand::WriteBaseline(baseline.into())
    }
}
