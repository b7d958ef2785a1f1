//! Recognizes the one combination of faults that no reboot rule covers: a server has lost its mark
//! and part of its disk, and a quorum of its peers lack that part too.

use flooddrop_core::Revision;
use flooddrop_node::EnforcementLevel;

use super::Simulation;
use crate::HostIndex;
use crate::network::DatagramFaults;

const NO_REPORT: Revision = Revision(u64::MAX);

#[derive(Default)]
pub(super) struct RecoveryFacts {
    /// The highest revision that the host has enforced and must not lose.
    enforced_revision: Revision,
    /// The revision of the mark at the last start, or 0 without one. `None` with a confirmed mark.
    unconfirmed_revision: Option<Revision>,
    /// The newest revision of a peer that must have answered since the last start. A fault can lower it.
    reachable_revision: Revision,
    /// The lowest revision that each server of the site has had since this host's last start, and
    /// the lowest while it had a mark.
    lowest_reports: Vec<[Revision; 2]>,
}

impl Simulation {
    /// Returns the revision that `host` can report to a peer, and the same if it has a mark.
    fn get_report(&self, host: HostIndex) -> [Revision; 2] {
        let state = self.get_host(host);
        // A state that is behind its own mark is not reported.
        let has_state =
            state.is_started() && state.agent_revision >= state.mark_revision.max(Revision(1));
        [has_state, has_state && state.is_mark_confirmed].map(|is_valid| {
            if is_valid {
                state.agent_revision
            } else {
                NO_REPORT
            }
        })
    }

    fn publish_report(&mut self, host: HostIndex) {
        let site = self.config.get_site_agents(self.config.get_site(host));
        let report = self.get_report(host);
        for peer in site.clone().filter(|peer| *peer != host) {
            let reports = &mut self.get_host_mut(peer).recovery.lowest_reports;
            if let Some(lowest) = reports.get_mut(usize::from(host - site.start)) {
                *lowest = [0, 1].map(|index| lowest[index].min(report[index]));
            }
        }
    }

    pub(super) fn lower_reachable_revisions(&mut self) {
        for host in self.config.agents() {
            let revision = self.find_reachable_revision(host);
            let facts = &mut self.get_host_mut(host).recovery;
            facts.reachable_revision = facts.reachable_revision.min(revision);
        }
    }

    /// Returns the newest revision of the peers with marks to which `host` has a faultless path.
    fn find_reachable_revision(&self, host: HostIndex) -> Revision {
        let network = &self.network;
        let peers = self.iter_running_agents(self.config.get_site(host));
        peers
            .filter(|&peer| {
                peer != host
                    && self.is_running(host)
                    && network.datagram_faults == DatagramFaults::default()
                    && network.are_connected(host, peer)
                    && !network.blocked_ports.contains(&peer)
            })
            .map(|peer| self.get_report(peer)[1])
            .filter(|&revision| revision != NO_REPORT)
            .max()
            .unwrap_or_default()
    }

    pub(super) fn record_agent_start(&mut self, host: HostIndex) {
        let Some(revision) = self.find_node(host).map(|node| node.log_state().revision()) else {
            return;
        };
        let site = self.config.get_site_agents(self.config.get_site(host));
        let get_report = |peer| {
            if peer == host {
                [NO_REPORT; 2]
            } else {
                self.get_report(peer)
            }
        };
        let reports = site.map(get_report).collect();
        let reachable_revision = self.find_reachable_revision(host);
        let state = self.get_host_mut(host);
        state.recovery.reachable_revision = reachable_revision;
        (state.agent_revision, state.recovery.lowest_reports) = (revision, reports);
        state.recovery.unconfirmed_revision =
            (!state.is_mark_confirmed).then_some(state.mark_revision);
        self.publish_report(host);
    }

    /// Records that `host` enforces `revision`, and returns whether it lacks an unrecoverable change.
    pub(super) fn record_enforcement(
        &mut self,
        host: HostIndex,
        level: EnforcementLevel,
        revision: Revision,
    ) -> bool {
        self.publish_report(host);
        let (quorum, is_full) = (self.config.count_quorum(), level == EnforcementLevel::Full);
        let state = self.get_host_mut(host);
        let facts = &mut state.recovery;
        let reports = facts.lowest_reports.iter();
        let is_unrecoverable = revision < facts.enforced_revision
            && revision >= facts.reachable_revision
            && facts
                .unconfirmed_revision
                .is_some_and(|lowest| revision >= lowest)
            && state.disk_fault_count > 0
            && reports
                .filter(|lowest| lowest[usize::from(is_full)] <= revision)
                .count()
                >= quorum;
        // A new mark makes the loss permanent.
        if revision > facts.enforced_revision || is_unrecoverable && is_full {
            facts.enforced_revision = revision;
        }
        is_unrecoverable
    }
}
