//! An exhaustive check of the reboot rule, on the node's own decision functions.
//!
//! The log creates a rule at revision 1, withdraws it at 2 and adds an allowlist entry at 3. Every
//! step is optional, so the states include every partition and every outage of the log. With a
//! [`Resize`], revision 3 withdraws the rule, after revision 2 has added or revoked servers.

use std::collections::{HashSet, VecDeque};

use flooddrop_core::Revision;
use flooddrop_log::Cursor;

use super::EnforcementLevel as Level;
use super::rule::{Mark, PeerReport, SiteSize, StateReport, build_report, decide_level};

const MAX_SERVERS: usize = 5;
const WITHDRAWAL: u8 = 2;
const ALLOWLIST_ENTRY: u8 = 3;
const RESIZE: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PlantedBug {
    CountsItself,
    CountsUnmarkedPeers,
    CountsCopies,
    SkipsMarkCheck,
    SkipsSync,
    SkipsFetch,
    TakesSizeFromGossip,
    TakesStaleBarrier,
    PassesBarrierEarly,
    CountsNonMembers,
    KeepsFirstSize,
}

/// The members before and from [`RESIZE`]: the servers with a lower index. The others run too, with
/// an empty disk before they join, and with their marks after they are revoked.
#[derive(Clone, Copy, Debug)]
struct Resize {
    member_counts: [usize; 2],
    /// Whether a disk is lost only once the resize has reached a majority of the previous members.
    needs_previous_majority: bool,
}

/// When a disk may be restored or wiped.
#[derive(Clone, Copy, PartialEq, Eq)]
enum DiskLoss {
    /// It loses only changes that a majority of the site has enforced.
    AfterMajority,
    /// The same, but it is only wiped and never restored.
    WipeAfterMajority,
    AtAnyTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Violation {
    /// P2: a server enforces the rule after it has applied the withdrawal.
    RuleReturned,
    /// P5: a server drops without the allowlist entry after it has applied that.
    AllowlistEntryLost,
    /// With its whole site reachable and the log down, a server enforces less than a quorum permits.
    Stalled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Server {
    /// The revision in memory and in the page cache. 0 is the empty state.
    revision: u8,
    synced_revision: u8,
    /// The revision of the mark, and whether it is confirmed.
    mark: Option<(u8, bool)>,
    level: Level,
    /// The revision at which a requested read barrier is reached.
    barrier: Option<u8>,
    /// The revision and the mark that each peer has reported.
    reports: [Option<(u8, bool)>; MAX_SERVERS],
    /// The highest revision that any process of this server has enforced. Only the checks read it.
    enforced_revision: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    servers: [Server; MAX_SERVERS],
    log_revision: u8,
    remaining_faults: u8,
    remaining_disk_losses: u8,
}

#[derive(Clone, Copy)]
struct Model {
    server_count: usize,
    /// Restarts and power losses, with or without the loss of a disk.
    fault_count: u8,
    disk_loss_count: u8,
    disk_loss: DiskLoss,
    last_revision: u8,
    bug: Option<PlantedBug>,
    resize: Option<Resize>,
}

fn build_cursor(revision: u8) -> Cursor {
    Cursor {
        revision: Revision(revision.into()),
        ..Cursor::default()
    }
}

impl Model {
    fn has_bug(self, bug: PlantedBug) -> bool {
        self.bug == Some(bug)
    }

    fn count_members(self, revision: u8) -> usize {
        self.resize.map_or(self.server_count, |resize| {
            resize.member_counts[usize::from(revision >= RESIZE)]
        })
    }

    /// Returns whether a majority of the members at `members_revision` has enforced `revision`.
    fn has_majority(self, state: &State, members_revision: u8, revision: u8) -> bool {
        let members = &state.servers[..self.count_members(members_revision)];
        let holders = members.iter().filter(|it| it.enforced_revision >= revision);
        2 * holders.count() > members.len()
    }

    fn is_unconfirmed_copy(self, server: &Server) -> bool {
        server.synced_revision == 0
            && server.level == Level::None
            && !self.has_bug(PlantedBug::CountsCopies)
    }

    fn report_state(self, server: &Server) -> Option<StateReport> {
        let cursor = build_cursor(server.revision);
        let skips_check = self.has_bug(PlantedBug::SkipsMarkCheck);
        let mark = server.mark.map(|(revision, is_confirmed)| Mark {
            cursor: if skips_check {
                cursor
            } else {
                build_cursor(revision)
            },
            is_confirmed,
        });
        build_report(cursor, mark)
    }

    /// Does what the node does after each input: sync, decide, write the mark and enforce.
    fn finish_input(self, server: &mut Server) {
        let own = self.report_state(server);
        let member_count = self.count_members(if self.has_bug(PlantedBug::KeepsFirstSize) {
            1
        } else {
            server.revision
        });
        let reports = server.reports.iter().enumerate();
        let mut peers: Vec<_> = reports
            .filter_map(|(index, report)| {
                let (revision, has_mark) = (*report)?;
                let skips_fetch = self.has_bug(PlantedBug::SkipsFetch);
                let report = StateReport {
                    cursor: build_cursor(if skips_fetch { 0 } else { revision }),
                    has_mark: has_mark || self.has_bug(PlantedBug::CountsUnmarkedPeers),
                };
                let is_member = index < member_count || self.has_bug(PlantedBug::CountsNonMembers);
                Some(PeerReport { report, is_member })
            })
            .collect();
        let own_vote = own.filter(|_| self.has_bug(PlantedBug::CountsItself));
        peers.extend(own_vote.map(|report| PeerReport {
            report,
            is_member: true,
        }));
        let site_size = if self.has_bug(PlantedBug::TakesSizeFromGossip) {
            peers.len() + 1
        } else {
            member_count
        };
        server.level = server
            .level
            .max(decide_level(own, &peers, SiteSize::Committed(site_size)));
        if server.barrier.is_some_and(|barrier| {
            server.revision >= barrier || self.has_bug(PlantedBug::PassesBarrierEarly)
        }) {
            server.level = Level::Full;
        }
        if !self.has_bug(PlantedBug::SkipsSync) && !self.is_unconfirmed_copy(server) {
            server.synced_revision = server.revision;
        }
        if server.level == Level::Full {
            (server.barrier, server.reports) = Default::default();
        }
        if server.level > Level::None {
            server.mark = Some((server.revision, server.level == Level::Full));
            server.enforced_revision = server.enforced_revision.max(server.revision);
        }
    }

    fn receive_report(self, server: &mut Server, state: &State, peer_index: usize) {
        let peer = &state.servers[peer_index];
        server.reports[peer_index] = self
            .report_state(peer)
            .filter(|_| !self.is_unconfirmed_copy(peer))
            .map(|report| (peer.revision, report.has_mark));
    }

    /// Returns the server with `index` after each message that it can receive.
    fn list_deliveries(self, state: &State, index: usize) -> Vec<Server> {
        let server = state.servers[index];
        let mut results = Vec::new();
        for revision in server.revision + 1..=state.log_revision {
            results.push(Server { revision, ..server });
        }
        if server.level < Level::Full {
            let is_stale = self.has_bug(PlantedBug::TakesStaleBarrier);
            let barrier = server
                .barrier
                .or(Some(if is_stale { 1 } else { state.log_revision }));
            results.push(Server { barrier, ..server });
            for peer_index in (0..self.server_count).filter(|other| *other != index) {
                self.receive_report(results.push_mut(server), state, peer_index);
            }
        }
        results
    }

    /// Returns the server with `index` after each fault, and whether that is the loss of a disk.
    fn list_faults(self, state: &State, index: usize) -> Vec<(Server, bool)> {
        let server = state.servers[index];
        let restarted = Server {
            revision: if self.is_unconfirmed_copy(&server) {
                0
            } else {
                server.revision
            },
            level: Level::None,
            barrier: None,
            reports: Default::default(),
            ..server
        };
        let rebooted = Server {
            mark: None,
            revision: server.synced_revision,
            ..restarted
        };
        let mut results = vec![(restarted, false), (rebooted, false)];
        let enforced = server.enforced_revision;
        let is_resize_known = self.resize.is_none_or(|resize| {
            !resize.needs_previous_majority || self.has_majority(state, 1, enforced.min(RESIZE))
        });
        let is_permitted = self.disk_loss == DiskLoss::AtAnyTime
            || self.has_majority(state, enforced, enforced) && is_resize_known;
        if is_permitted && state.remaining_disk_losses > 0 {
            let is_restorable = self.disk_loss != DiskLoss::WipeAfterMajority;
            for revision in (0..server.revision).filter(|revision| is_restorable || *revision == 0)
            {
                let restore = |base| {
                    (
                        Server {
                            revision,
                            synced_revision: revision,
                            ..base
                        },
                        true,
                    )
                };
                results.extend([restarted, rebooted].map(restore));
            }
        }
        results
    }

    fn list_successors(self, state: &State) -> Vec<State> {
        let mut successors = Vec::new();
        for index in 0..self.server_count {
            let mut add_successor = |mut next: State, server| {
                next.servers[index] = server;
                self.finish_input(&mut next.servers[index]);
                successors.push(next);
            };
            for server in self.list_deliveries(state, index) {
                add_successor(*state, server);
            }
            let Some(remaining_faults) = state.remaining_faults.checked_sub(1) else {
                continue;
            };
            for (server, is_disk_loss) in self.list_faults(state, index) {
                let remaining_disk_losses = state.remaining_disk_losses - u8::from(is_disk_loss);
                add_successor(
                    State {
                        remaining_faults,
                        remaining_disk_losses,
                        ..*state
                    },
                    server,
                );
            }
        }
        successors
    }

    /// Connects the site, without the log, and returns whether a server then stays below its level.
    fn stalls(self, mut state: State) -> bool {
        let indexes = 0..self.server_count;
        let revisions = indexes.clone().map(|index| state.servers[index].revision);
        let newest_revision = revisions.max().unwrap_or(0);
        for server in &mut state.servers[indexes.clone()] {
            server.revision = newest_revision;
            self.finish_input(server);
        }
        let member_count = self.count_members(newest_revision);
        let has_state = |server: &Server| newest_revision >= server.mark.map_or(1, |mark| mark.0);
        indexes.clone().any(|index| {
            let (mut server, mut peer_count, mut marked_count) = (state.servers[index], 0, 0);
            for peer_index in (0..member_count).filter(|other| *other != index) {
                self.receive_report(&mut server, &state, peer_index);
                peer_count += usize::from(
                    has_state(&state.servers[peer_index])
                        && !self.is_unconfirmed_copy(&state.servers[peer_index]),
                );
                marked_count += usize::from(state.servers[peer_index].level == Level::Full);
            }
            self.finish_input(&mut server);
            has_state(&server)
                && (2 * marked_count >= member_count && server.level < Level::Full
                    || 2 * peer_count >= member_count && server.level < Level::Local)
        })
    }

    fn check_state(self, state: &State) -> Result<(), Violation> {
        for server in &state.servers[..self.server_count] {
            let has_lost =
                |revision| server.enforced_revision >= revision && server.revision < revision;
            let withdrawal = WITHDRAWAL + u8::from(self.resize.is_some());
            if server.level == Level::Full && server.revision > 0 && has_lost(withdrawal) {
                return Err(Violation::RuleReturned);
            }
            if server.level > Level::None && has_lost(ALLOWLIST_ENTRY) {
                return Err(Violation::AllowlistEntryLost);
            }
        }
        if self.stalls(*state) {
            Err(Violation::Stalled)
        } else {
            Ok(())
        }
    }

    /// Returns an equivalent state, so that fewer are visited: the servers are sorted, and a
    /// report that has been reached no longer has a revision.
    fn normalize_state(self, state: State) -> State {
        let mut order: [usize; MAX_SERVERS] = std::array::from_fn(|index| index);
        order[..self.server_count].sort_by_key(|index| {
            let server = &state.servers[*index];
            (
                // Only servers with the same membership are interchangeable.
                [1, RESIZE].map(|revision| *index >= self.count_members(revision)),
                server.level,
                server.revision,
                server.enforced_revision,
                server.mark,
                server.barrier,
            )
        });
        let servers = order.map(|index| {
            let server = state.servers[index];
            let reports = order.map(|peer_index| {
                let (revision, has_mark) = server.reports[peer_index]?;
                Some((
                    if revision > server.revision {
                        revision
                    } else {
                        0
                    },
                    has_mark,
                ))
            });
            Server { reports, ..server }
        });
        State { servers, ..state }
    }

    /// Visits every reachable state, breadth first.
    fn check_all_states(self) -> Result<(), Violation> {
        let server = Server {
            revision: 1,
            synced_revision: 1,
            mark: Some((1, true)),
            level: Level::Full,
            barrier: None,
            reports: Default::default(),
            enforced_revision: 1,
        };
        let new_server = Server {
            revision: 0,
            synced_revision: 0,
            mark: None,
            level: Level::None,
            enforced_revision: 0,
            ..server
        };
        let is_new = |index| (self.count_members(1)..self.server_count).contains(&index);
        let initial = State {
            servers: std::array::from_fn(|index| if is_new(index) { new_server } else { server }),
            log_revision: 1,
            remaining_faults: self.fault_count,
            remaining_disk_losses: self.disk_loss_count,
        };
        let (mut visited, mut queue) = (HashSet::from([initial]), VecDeque::from([initial]));
        while let Some(state) = queue.pop_front() {
            self.check_state(&state)
                .inspect_err(|_| println!("{state:?}"))?;
            let log_revision = self.last_revision.min(state.log_revision + 1);
            let mut successors = self.list_successors(&state);
            successors.push(State {
                log_revision,
                ..state
            });
            queue.extend(
                successors
                    .into_iter()
                    .map(|next| self.normalize_state(next))
                    .filter(|next| visited.insert(*next)),
            );
        }
        println!(
            "{} servers, {} faults, {} lost disks: {} states",
            self.server_count,
            self.fault_count,
            self.disk_loss_count,
            visited.len()
        );
        Ok(())
    }
}

/// Checks P2 with any number of lost disks, and P2 and P5 with one, or with any number of wiped ones.
fn check_rule(
    server_count: usize,
    fault_count: u8,
    bug: Option<PlantedBug>,
) -> Result<(), Violation> {
    let cases = [
        (DiskLoss::AfterMajority, fault_count, WITHDRAWAL),
        (DiskLoss::AfterMajority, 1, ALLOWLIST_ENTRY),
        (DiskLoss::WipeAfterMajority, fault_count, ALLOWLIST_ENTRY),
    ];
    cases
        .into_iter()
        .try_for_each(|(disk_loss, disk_loss_count, last_revision)| {
            Model {
                server_count,
                fault_count,
                disk_loss_count,
                disk_loss,
                last_revision,
                bug,
                resize: None,
            }
            .check_all_states()
        })
}

#[test]
fn reboot_rule_is_safe_and_live() {
    for (server_count, fault_count) in [(1, 4), (2, 3), (3, 2), (4, 1), (5, 1)] {
        assert_eq!(check_rule(server_count, fault_count, None), Ok(()));
    }
}

#[test]
#[ignore = "takes minutes"]
fn reboot_rule_is_safe_and_live_with_more_faults() {
    for member_counts in [[2, 4], [3, 4]] {
        assert_eq!(check_resize(member_counts, true, None), Ok(()));
    }
    for (server_count, fault_count) in [(2, 6), (3, 4), (4, 2)] {
        assert_eq!(check_rule(server_count, fault_count, None), Ok(()));
    }
}

#[test]
fn model_check_catches_every_planted_bug() {
    for bug in [
        PlantedBug::CountsItself,
        PlantedBug::CountsUnmarkedPeers,
        PlantedBug::CountsCopies,
        PlantedBug::SkipsMarkCheck,
        PlantedBug::SkipsSync,
        PlantedBug::SkipsFetch,
        PlantedBug::TakesSizeFromGossip,
        PlantedBug::TakesStaleBarrier,
        PlantedBug::PassesBarrierEarly,
    ] {
        assert!(check_rule(3, 2, Some(bug)).is_err(), "{bug:?}");
    }
}

/// The combination that `docs/guarantees.md` excludes: the server and all peers that answer lack
/// the change.
#[test]
fn change_that_a_server_and_its_quorum_lack_is_not_recovered() {
    for (disk_loss, disk_loss_count, expected) in [
        (DiskLoss::AtAnyTime, 1, Violation::RuleReturned),
        (DiskLoss::AfterMajority, 2, Violation::AllowlistEntryLost),
    ] {
        let model = Model {
            server_count: 3,
            fault_count: 2,
            disk_loss_count,
            disk_loss,
            last_revision: ALLOWLIST_ENTRY,
            bug: None,
            resize: None,
        };
        assert_eq!(model.check_all_states(), Err(expected));
    }
}

fn check_resize(
    member_counts: [usize; 2],
    needs_previous_majority: bool,
    bug: Option<PlantedBug>,
) -> Result<(), Violation> {
    let model = Model {
        server_count: member_counts[0].max(member_counts[1]),
        fault_count: 1,
        disk_loss_count: 1,
        disk_loss: DiskLoss::AfterMajority,
        last_revision: ALLOWLIST_ENTRY,
        bug,
        resize: Some(Resize {
            member_counts,
            needs_previous_majority,
        }),
    };
    model.check_all_states()
}

#[test]
fn reboot_rule_is_safe_and_live_while_a_site_grows_or_shrinks() {
    for member_counts in [[1, 3], [2, 3], [3, 1], [3, 2], [4, 2], [4, 3]] {
        assert_eq!(
            check_resize(member_counts, true, None),
            Ok(()),
            "{member_counts:?}"
        );
    }
    for (member_counts, bug) in [
        ([2, 3], PlantedBug::CountsNonMembers),
        ([3, 2], PlantedBug::CountsNonMembers),
        ([2, 4], PlantedBug::KeepsFirstSize),
    ] {
        let result = check_resize(member_counts, true, Some(bug));
        assert_eq!(result, Err(Violation::RuleReturned), "{bug:?}");
    }
    // The exclusion of `docs/guarantees.md`: the previous members see the site as it was.
    assert_eq!(
        check_resize([2, 4], false, None),
        Err(Violation::RuleReturned)
    );
}
