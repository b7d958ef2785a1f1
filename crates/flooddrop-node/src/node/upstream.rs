//! Connects the exporter of FlowSpec routes to the rounds, the rules and the detector.

mod view;

use std::time::Duration;

use flooddrop_core::{FeatureLevel, MonotonicTime, Origin, Revision};
use flooddrop_detect::{Decision, Detector};
use flooddrop_log::Reply;
use flooddrop_upstream::{CollateralLimits, ExportConfig, Exporter, UpstreamSummary};

use self::view::{ExclusionChange, UpstreamView, classify_event};
use super::Node;
use crate::Event;

impl Node {
    /// Starts to measure the uplink and to export rules. Call it before the first input.
    pub fn enable_upstream(&mut self, config: ExportConfig) {
        let [victim_ppm, site_ppm, service_ppm] = Detector::COLLATERAL_LIMITS_PPM;
        let limits = CollateralLimits {
            victim_ppm,
            site_ppm,
            service_ppm,
        };
        self.exporter = Some(Exporter::new(config, limits, self.identity.server).into());
    }

    /// Lowers the site's threshold in bits to what an uplink of `uplink_bps` implies.
    pub fn set_uplink_threshold(&mut self, uplink_bps: Option<u64>) {
        self.detection.uplink_bps = uplink_bps;
        if self.enforcement.is_active() {
            self.detection.set_policy(self.log.state().policy());
        }
    }

    /// Returns the exporter, after [`Self::enable_upstream`].
    pub fn exporter(&self) -> Option<&Exporter> {
        self.exporter.as_deref()
    }

    /// Returns the exporter, for the shell to give it counters, addresses and the state of sessions.
    pub fn exporter_mut(&mut self) -> Option<&mut Exporter> {
        self.exporter.as_deref_mut()
    }

    /// Calls `action` if there is an exporter, and if every server can read its part of a summary.
    fn use_exporter<T>(
        &mut self,
        action: impl FnOnce(&mut Exporter, MonotonicTime, &UpstreamView) -> T,
    ) -> Option<T> {
        let exporter = self.exporter.as_deref_mut()?;
        let tick_age_ms = self.log.get_status(self.clock.now).tick_age_ms;
        let view = UpstreamView {
            site: self.identity.site,
            state: self.log.state(),
            enforcement: &self.enforcement,
            detector: &self.detection.detector,
            now: self.clock.get_corrected_time(),
            unix_ms: self.clock.convert_to_unix_ms(self.clock.now),
            log_silence: tick_age_ms.map_or(Duration::MAX, Duration::from_millis),
        };
        (view.state.feature_level() >= FeatureLevel::V4)
            .then(|| action(exporter, self.clock.now, &view))
    }

    pub(super) fn build_upstream_summary(&mut self) -> Option<Box<UpstreamSummary>> {
        self.use_exporter(|exporter, now, view| exporter.build_summary(now, view).into())
    }

    /// Acts on the `merged` section of `round`, and adds what follows to the detector's `decision`.
    pub(super) fn handle_upstream_round(
        &mut self,
        round: u64,
        merged: Option<&UpstreamSummary>,
        decision: &mut Decision,
    ) {
        let Some(outcome) = merged.and_then(|merged| {
            self.use_exporter(|exporter, now, view| {
                exporter.handle_merged(now, round, merged, view)
            })
        }) else {
            return;
        };
        decision.start_next_round |= outcome.start_next_round;
        let rules = self.enforcement.view_rules(self.log.state());
        for rule in outcome
            .renewals
            .into_iter()
            .filter_map(|id| rules.find_rule(id))
        {
            if rule.decode_origin() == Origin::Automatic {
                self.detection
                    .detector
                    .prolong_attack(&rule.decode_enforced());
                decision.renewals.push(rule.decode_id());
            }
        }
    }

    /// Changes the routes together with the filter, if `events` change what they must not match.
    pub(super) fn update_exclusions(&mut self, events: &[Event]) {
        if events.is_empty() {
            return;
        }
        self.use_exporter(|exporter, now, view| {
            let added = events
                .iter()
                .filter_map(|event| view.find_added_entry(event));
            match events.iter().filter_map(classify_event).max() {
                None => {}
                Some(ExclusionChange::RuleEnd | ExclusionChange::Addition) => {
                    exporter.edit_exclusions(now, added, false, view);
                }
                Some(ExclusionChange::Edit) => {
                    exporter.edit_exclusions(now, added.chain(view.list_exemptions()), true, view);
                }
                Some(ExclusionChange::Replacement) => exporter.handle_exclusion_change(now, view),
            }
        });
    }

    /// Returns the last revision whose allowlist is in force at this server and at the site's routers.
    pub(super) fn get_confirmed_revision(&self) -> Revision {
        let revision = self.log.state().revision();
        (self.exporter()).map_or(revision, |exporter| {
            exporter.get_confirmed_revision(revision)
        })
    }

    /// Returns whether a router may still drop traffic that the write of `reply` lets pass.
    pub(super) fn is_awaiting_routers(&self, reply: &Reply) -> bool {
        let (exporter, outcome) = (self.exporter(), reply.as_ref().ok());
        (exporter.zip(outcome))
            .is_some_and(|(exporter, outcome)| exporter.is_awaiting_routers(outcome.revision))
    }
}
