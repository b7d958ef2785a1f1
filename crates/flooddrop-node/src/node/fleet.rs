//! Connects the exchange between sites to the site's rounds and to the detector.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{FeatureLevel, LinkEvent, MonotonicTime, PeerIdentity, StreamVerifier};
use flooddrop_detect::{Finding, KeyState};
use flooddrop_site::{RoundTrigger, SiteError, SiteKey};

use super::Node;
use crate::{FleetLayout, Output};

/// A delegate that has been silent for this long at the end of a round is replaced.
const DELEGATE_TIMEOUT: Duration = Duration::from_millis(200);

impl Node {
    /// Replaces [`NodeConfig::fleet`](crate::NodeConfig::fleet), after sites or hosts were added or removed.
    pub fn set_fleet_layout(&mut self, now: MonotonicTime, layout: &FleetLayout) {
        self.begin_input(now);
        self.fleet.set_layout(layout);
        self.log.set_hub_sites(now, &layout.hub_sites);
        self.detection.detector.set_site_count(layout.site_count());
        self.detection.set_policy(self.log.state().policy());
        self.finish_input();
    }

    /// Sets the seeds that the fleet's directory gives for this site.
    pub fn set_listed_seeds(&mut self, seeds: &[SocketAddr]) {
        self.site.set_listed_seeds(seeds);
    }

    /// Replaces the site keys and the keys that verify the stream, for a step of a rotation.
    pub fn set_keys(
        &mut self,
        now: MonotonicTime,
        site_keys: &[SiteKey],
        verifier: Arc<dyn StreamVerifier>,
    ) -> Result<(), SiteError> {
        self.site.set_keys(site_keys)?;
        self.begin_input(now);
        self.log.set_verifier(now, verifier);
        self.finish_input();
        Ok(())
    }

    /// Handles an event of a connection of the Exchange service, inbound or outbound.
    pub fn handle_exchange_event(&mut self, now: MonotonicTime, event: LinkEvent) {
        self.begin_input(now);
        let states = self.fleet.handle_link_event(now, event);
        self.add_key_states(states);
        self.finish_input();
    }

    /// Handles the `body` of another site's hint. `verify_sender` returns who has signed it.
    pub fn handle_hint(
        &mut self,
        now: MonotonicTime,
        body: &[u8],
        verify_sender: impl FnOnce() -> Option<PeerIdentity>,
    ) {
        self.begin_input(now);
        let log_time_ms = self.log.state().time_ms();
        let states = (self.fleet).receive_hint(now, log_time_ms, body, verify_sender);
        self.add_key_states(states);
        self.finish_input();
    }

    fn add_key_states(&mut self, states: Vec<KeyState>) {
        if self.enforcement.is_active()
            && self
                .detection
                .detector
                .add_key_states(self.clock.get_corrected_time(), states)
        {
            self.site.request_round(self.clock.now, RoundTrigger::Query);
        }
    }

    /// Reports a round's `findings` to the aggregators, and its new rules to the other sites.
    pub(super) fn send_findings(&mut self, findings: &[Finding]) {
        let (now, state) = (self.clock.now, self.log.state());
        self.fleet.send_findings(now, findings);
        // An agent of 0.3.0 would count a hint as a forged datagram.
        if state.feature_level() >= FeatureLevel::V4 {
            let hint = (self.fleet).build_hint(now, state.time_ms(), self.identity.site, findings);
            self.outputs.extend(hint.map(Output::Hint));
        }
    }

    pub(super) fn update_delegates(&mut self) {
        if self.fleet.is_enabled() {
            let (now, members) = (
                self.clock.now,
                self.site.list_recent_members(DELEGATE_TIMEOUT),
            );
            self.fleet
                .handle_round(now, self.site.local_server(), members);
            self.detection
                .detector
                .set_delegate(self.fleet.is_delegate(now));
        }
    }
}
