//! A starting server enforces nothing until it has the overrides that its site set in its absence.

use std::time::Duration;

use flooddrop_core::MonotonicTime;

use super::EnforcementLevel;
use crate::overrides::OverrideVersion;
use crate::site_view::SiteView;

/// A server that hears no peer for this long is cut off. It has probed its peers twice by then.
const JOIN_TIMEOUT: Duration = Duration::from_millis(300);
/// The same with an empty disk. If its seeds are down, other servers probe it only every 500 ms.
const EMPTY_DISK_JOIN_TIMEOUT: Duration = Duration::from_millis(700);
/// The longest wait of a server that hears peers.
const FETCH_TIMEOUT: Duration = Duration::from_millis(800);

#[derive(Debug)]
pub(crate) struct OverrideWait {
    /// The level that the server takes when the wait ends.
    pub(crate) deferred_level: EnforcementLevel,
    join_deadline: MonotonicTime,
    fetch_deadline: MonotonicTime,
    /// Whether a round has had a ready peer, or all members.
    has_site_version: bool,
    site_version: OverrideVersion,
}

impl OverrideWait {
    pub(crate) fn new(now: MonotonicTime, is_disk_empty: bool) -> Self {
        let join_timeout = if is_disk_empty {
            EMPTY_DISK_JOIN_TIMEOUT
        } else {
            JOIN_TIMEOUT
        };
        Self {
            deferred_level: EnforcementLevel::None,
            join_deadline: now + join_timeout,
            fetch_deadline: now + FETCH_TIMEOUT,
            has_site_version: false,
            site_version: None,
        }
    }

    pub(crate) const fn record_round(
        &mut self,
        SiteView {
            status, control, ..
        }: &SiteView,
    ) {
        if status.totals.ready_count > 0
            || status.contributor_count > 1 && status.contributor_count == status.member_count
        {
            (self.has_site_version, self.site_version) = (true, control.override_version);
        }
    }

    pub(crate) const fn get_deadline(&self, site_view: &SiteView) -> MonotonicTime {
        if site_view.members.len() > 1 {
            self.fetch_deadline
        } else {
            self.join_deadline
        }
    }

    /// Returns whether overrides with `version` are the site's, or newer.
    pub(crate) fn is_current(&self, version: OverrideVersion) -> bool {
        let get_round = |version: OverrideVersion| version.map(|(round, _)| round);
        self.has_site_version
            && (version == self.site_version || get_round(version) > get_round(self.site_version))
    }
}
