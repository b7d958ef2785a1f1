//! What the last merged round says about the site.

use std::collections::BTreeSet;
use std::time::Duration;

use flooddrop_core::{Admission, Endpoint, MonotonicTime, ServerId};
use flooddrop_site::Site;

use crate::SiteStatus;
use crate::summary::{ControlSummary, SiteSummary};

/// These take a quiet site less than the shortest suspension that a server corrects its clock for.
const MAX_MISSED_ROUNDS: u64 = 7;
/// Longer than any change of aggregators.
const MAX_AGGREGATOR_OUTAGE: Duration = Duration::from_secs(10);
/// One round of a quiet site, or at least two of a busy one. It is over before a paused relay's
/// connection counts as silent.
const ABSENCE_TIMEOUT: Duration = Duration::from_millis(150);

#[derive(Debug, Default)]
pub(crate) struct SiteView {
    /// In ascending order of ID, this server included.
    pub(crate) members: Vec<Endpoint>,
    /// What peers have sent for the data plane, until the shell takes it.
    pub(crate) received_admissions: Vec<Admission>,
    pub(crate) status: SiteStatus,
    pub(crate) control: ControlSummary,
    /// The first and the last of the consecutive rounds in which no server heard an aggregator.
    pub(crate) aggregator_outage: Option<(MonotonicTime, MonotonicTime)>,
}

impl SiteView {
    pub(crate) fn record_round(
        &mut self,
        now: MonotonicTime,
        round: u64,
        control: ControlSummary,
        contributor_count: usize,
        member_count: usize,
    ) {
        let newest_position = control.log_holder.map(|(position, _)| position);
        self.status = SiteStatus {
            round,
            member_count,
            contributor_count,
            min_revision: control.min_revision,
            max_revision: newest_position.map_or(control.min_revision, |newest| newest.revision),
            totals: control.totals,
            alert_flags: control.alert_flags,
        };
        let outage_start = self.aggregator_outage.map_or(now, |(start, _)| start);
        self.aggregator_outage = (!control.has_aggregator).then_some((outage_start, now));
        self.control = control;
    }

    /// Returns the members that `site` has not heard as of the round that has just ended. There are
    /// none unless it has heard a majority, since the fault is otherwise likely this server's.
    pub(crate) fn find_absent_peers(&self, site: &Site<SiteSummary>) -> BTreeSet<ServerId> {
        if self.status.contributor_count == self.status.member_count {
            return BTreeSet::new();
        }
        let heard = BTreeSet::from_iter(site.list_recent_members(ABSENCE_TIMEOUT));
        let has_majority = 2 * heard.len() > self.members.len();
        let members = self.members.iter().map(|member| member.identity.server);
        members
            .filter(|server| has_majority && !heard.contains(server))
            .collect()
    }

    pub(crate) fn lacks_aggregator(&self) -> bool {
        (self.aggregator_outage).is_some_and(|(start, end)| end - start > MAX_AGGREGATOR_OUTAGE)
    }

    /// Returns whether this server missed many rounds before `round`, as a suspended one does.
    pub(crate) const fn has_missed_rounds(&self, round: u64) -> bool {
        round > self.status.round.saturating_add(MAX_MISSED_ROUNDS)
    }

    /// Returns whether `server` is elected to publish. The elected server changes too often to back
    /// off, so it leaves a full log to the relays.
    pub(crate) fn is_elected_publisher(&self, server: ServerId) -> bool {
        let elected = self.control.publisher.map(|claim| claim.server);
        !self.control.is_log_full && elected == Some(server)
    }
}
