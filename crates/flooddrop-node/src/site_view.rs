//! What the last merged round says about the site.

use flooddrop_core::{Admission, Endpoint, ServerId};

use crate::SiteStatus;
use crate::summary::ControlSummary;

const MAX_MISSED_ROUNDS: u64 = 10;
/// About 10 to 20 s, which is longer than any change of aggregators.
const MAX_ROUNDS_WITHOUT_AGGREGATOR: u64 = 200;

#[derive(Debug, Default)]
pub(crate) struct SiteView {
    /// In ascending order of ID, this server included.
    pub(crate) members: Vec<Endpoint>,
    /// What peers have sent for the data plane, until the shell takes it.
    pub(crate) received_admissions: Vec<Admission>,
    pub(crate) status: SiteStatus,
    pub(crate) control: ControlSummary,
    /// The consecutive rounds in which no server heard an aggregator.
    pub(crate) rounds_without_aggregator: u64,
}

impl SiteView {
    pub(crate) fn record_round(
        &mut self,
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
        self.rounds_without_aggregator = if control.has_aggregator {
            0
        } else {
            self.rounds_without_aggregator + 1
        };
        self.control = control;
    }

    pub(crate) const fn lacks_aggregator(&self) -> bool {
        self.rounds_without_aggregator > MAX_ROUNDS_WITHOUT_AGGREGATOR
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
