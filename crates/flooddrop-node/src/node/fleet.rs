//! Connects the exchange between sites to the site's rounds and to the detector.

use std::time::Duration;

use flooddrop_core::{LinkEvent, MonotonicTime};
use flooddrop_site::RoundTrigger;

use super::Node;
use crate::FleetLayout;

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

    /// Handles an event of a connection of the Exchange service, inbound or outbound.
    pub fn handle_exchange_event(&mut self, now: MonotonicTime, event: LinkEvent) {
        self.begin_input(now);
        let states = self.fleet.handle_link_event(now, event);
        if self.enforcement.is_active()
            && self
                .detection
                .detector
                .add_key_states(self.clock.get_corrected_time(), states)
        {
            self.site.request_round(now, RoundTrigger::Query);
        }
        self.finish_input();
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
