//! One checker per promise of the feature workload. Each reads only the [`Record`].

use std::collections::{HashMap, HashSet};
use std::net::Ipv4Addr;
use std::ops::Range;

use super::customer::RULE_QUOTA;
use super::record::{Item, Kind, Outcome, QuotaWrite, Reading, Register, Totals, VersionWrite};
use super::registers::IMPORT_TTL_MS;
use crate::checkers::{
    CONVERGENCE_LIMIT_MS, Checker, Report, TIME_TO_DROP_LIMIT_MS, filtering, timeliness,
};
use crate::fleet::{AGENTS, SERVERS_PER_SITE};
use crate::record::{Disk, FaultKind, Record, covers_victim};
use crate::traffic::COUNTED_PPS;

pub(crate) const CHECKERS: &[(&str, Checker)] = &[
    ("P1 saved versions", check_saved_versions),
    ("P1 refused versions", check_refused_versions),
    ("P2 ended versions", check_ended_versions),
    ("P3 convergence", timeliness::check_convergence),
    ("P4 time to drop", timeliness::check_time_to_drop),
    ("P5 allowlist", filtering::check_allowlist),
    ("P5 allowlist in lists", check_allowlisted_items),
    ("steps", check_stable_items),
    ("urgent writes", check_urgent_writes),
    ("revoked hosts", check_revoked_hosts),
    ("confinement", check_confinement),
    ("forbidden requests", check_forbidden_requests),
    ("quota", check_quota),
    ("history", check_history),
    ("past verdicts", check_past_verdicts),
    ("totals", check_totals),
    ("incidents", check_incidents),
    ("top and captures", check_inspections),
    ("attack status", check_attack_status),
    ("recovery", timeliness::check_recovery),
];

/// A crash loses an agent's last seconds of totals, and a new process counts once it is ready.
const UNCOUNTED_MARGIN_MS: u64 = 5000;
/// The exporter may be late by this much, and then sends the backlog.
const EXPORT_DELAY_MS: u64 = 2000;

/// The write that created an item, and the first later one that was not refused.
#[derive(Clone, Copy)]
struct Lifetime<'a> {
    creation: &'a VersionWrite,
    end: Option<&'a VersionWrite>,
}

fn index_lifetimes(record: &Record) -> HashMap<(Register, u16), Lifetime<'_>> {
    let (mut lifetimes, mut successors) = (HashMap::new(), HashMap::new());
    for creation in record.features.writes.iter().rev() {
        let register = creation.register;
        let end = successors.get(&register).copied();
        lifetimes.insert((register, creation.version), Lifetime { creation, end });
        if !register.kind.has_ttl() && !matches!(creation.outcome, Outcome::Refused { .. }) {
            successors.insert(register, creation);
        }
    }
    lifetimes
}

/// Calls `visit` for each item of a version in each reading, with whether it was in force.
fn visit_members(record: &Record, mut visit: impl FnMut(&Reading, Item, Lifetime<'_>, bool)) {
    let lifetimes = index_lifetimes(record);
    for reading in &record.features.readings {
        for &(register, item, is_in_force) in &reading.items {
            if let Item::First(version) | Item::Last(version) = item {
                visit(reading, item, lifetimes[&(register, version)], is_in_force);
            }
        }
    }
}

fn overlaps(left: &Range<u64>, right: &Range<u64>) -> bool {
    left.start <= right.end && right.start <= left.end
}

fn has_restart(record: &Record, agent: usize, time: &Range<u64>) -> bool {
    record.faults.iter().any(|fault| {
        let is_restart = matches!(fault.kind, FaultKind::Restart(_));
        is_restart && overlaps(&fault.time, time) && fault.nodes.contains(&agent)
    })
}

/// Returns whether the process of `reading` had reached `write`, or had confirmed it to the client.
fn has_applied(record: &Record, reading: &Reading, write: &VersionWrite) -> bool {
    let Some(revision) = write.get_revision().filter(|_| reading.is_ready) else {
        return false;
    };
    if revision <= reading.revision {
        return !has_restart(record, reading.agent, &reading.time);
    }
    write.agent == reading.agent
        && write.time.end < reading.time.start
        && !has_restart(record, reading.agent, &(write.time.start..reading.time.end))
}

fn describe_reading(reading: &Reading) -> String {
    let Reading {
        agent,
        time,
        revision,
        ..
    } = reading;
    format!("agent {agent} at {time:?}, revision {revision},")
}

/// A confirmed rule, list, set, token or host is in force wholly, until something ends it.
pub(super) fn check_saved_versions(record: &Record, report: &mut Report) {
    visit_members(
        record,
        |reading, item, Lifetime { creation, end }, is_in_force| {
            let end_ms = match creation.register.kind {
                // Log time may lag by one tick when the write arrives.
                kind if kind.has_ttl() => creation.time.start + IMPORT_TTL_MS - 500,
                _ => end.map_or(u64::MAX, |end| end.time.start),
            };
            if !creation.is_removal
                && reading.time.end < end_ms
                && has_applied(record, reading, creation)
            {
                report.check_condition(is_in_force, || {
                    format!(
                        "{} lacks {item:?} of {creation:?}",
                        describe_reading(reading)
                    )
                });
            }
        },
    );
}

/// No part of a write that got a 429, or another refusal, is ever in force.
pub(super) fn check_refused_versions(record: &Record, report: &mut Report) {
    visit_members(
        record,
        |reading, item, Lifetime { creation, .. }, is_in_force| {
            if is_in_force {
                report
                    .check_condition(!matches!(creation.outcome, Outcome::Refused { .. }), || {
                        format!("{} has {item:?} of {creation:?}", describe_reading(reading))
                    });
            }
        },
    );
}

/// An item is not in force at an agent that has ever reached its end, or has been seen to end it.
/// A restarted agent that is cut off may accept a revoked token, so only a ready one is asked.
pub(super) fn check_ended_versions(record: &Record, report: &mut Report) {
    let (mut highest_revisions, mut ended_items) = (HashMap::new(), HashSet::new());
    visit_members(
        record,
        |reading, item, Lifetime { creation, end }, is_in_force| {
            let is_credential = matches!(creation.register.kind, Kind::Token | Kind::Host);
            if is_credential && has_restart(record, reading.agent, &reading.time) {
                return;
            }
            let highest_revision = highest_revisions
                .entry((reading.agent, creation.register))
                .or_insert(0);
            *highest_revision = reading.revision.max(*highest_revision);
            let key = (reading.agent, creation.register, item);
            let has_ended = end.is_some_and(|end| {
                end.get_revision().is_some_and(|it| it <= *highest_revision)
                    || has_applied(record, reading, end)
            });
            if has_ended || ended_items.contains(&key) {
                report.check_condition(!is_in_force, || {
                    format!(
                        "{} has {item:?} of {creation:?}, after {end:?}",
                        describe_reading(reading)
                    )
                });
            } else if !is_in_force && has_applied(record, reading, creation) {
                ended_items.insert(key);
            }
        },
    );
}

/// A list's allowlist entry holds from before its first drop rule until after its last.
pub(super) fn check_allowlisted_items(record: &Record, report: &mut Report) {
    for reading in &record.features.readings {
        for (register, item, is_dropped) in &reading.items {
            if matches!(item, Item::Allowlisted(_)) {
                report.check_condition(!is_dropped, || {
                    format!(
                        "{} drops {item:?} of {register:?}",
                        describe_reading(reading)
                    )
                });
            }
        }
    }
}

/// A packet that is dropped before and after a replacement is dropped throughout.
pub(super) fn check_stable_items(record: &Record, report: &mut Report) {
    let saved = record.features.writes.iter().rev();
    let saved = saved.filter(|write| write.get_revision().is_some());
    let first_writes: HashMap<_, _> = saved.map(|write| (write.register, write)).collect();
    for reading in &record.features.readings {
        for (register, item, is_dropped) in &reading.items {
            let first_write = first_writes.get(register).filter(|_| *item == Item::Stable);
            if first_write.is_some_and(|write| has_applied(record, reading, write)) {
                report.check_condition(*is_dropped, || {
                    format!(
                        "{} passes {item:?} of {register:?}",
                        describe_reading(reading)
                    )
                });
            }
        }
    }
}

/// Overload refuses no withdrawal or revocation.
pub(super) fn check_urgent_writes(record: &Record, report: &mut Report) {
    for write in record.features.writes.iter().filter(|it| it.is_removal) {
        report.check_condition(write.overload_count == 0, || format!("{write:?} got a 429"));
    }
}

/// A revoked host gets no change that was written 5 s after its revocation.
pub(super) fn check_revoked_hosts(record: &Record, report: &mut Report) {
    for &(revoked_ms, revision) in &record.features.revoked_hosts {
        let received = record.features.writes.iter().find(|write| {
            write.time.start > revoked_ms + CONVERGENCE_LIMIT_MS
                && write.get_revision().is_some_and(|it| it <= revision)
        });
        report.check_condition(received.is_none(), || {
            format!("a host that was revoked at {revoked_ms} has {received:?}")
        });
    }
}

/// Returns whether `word` is another customer's destination, or a source of the operator's rules.
fn is_other_address(word: &str) -> bool {
    let octets = word.parse().map(|address: Ipv4Addr| address.octets());
    word.starts_with("fd00:")
        || matches!(
            octets,
            Ok([198, 18, 128..=255, _] | [203, 0, 113, _] | [127, ..])
        )
}

/// The customer reads no other destination, rule, server, user or token.
pub(super) fn check_confinement(record: &Record, report: &mut Report) {
    for (path, text) in &record.features.customer_strings {
        let mut words = text.split(|it: char| !it.is_ascii_hexdigit() && it != '.' && it != ':');
        let has_name = ["private", "-server", "server=", "replica0"]
            .iter()
            .any(|it| text.contains(it));
        report.check_condition(!has_name && !words.any(is_other_address), || {
            format!("the customer read {text:?} at {path}")
        });
    }
}

/// A revoked token, or one with prefixes, does nothing that it does not permit.
pub(super) fn check_forbidden_requests(record: &Record, report: &mut Report) {
    for (description, status) in &record.features.forbidden_requests {
        report.check_condition(*status >= 400, || format!("{description} got {status}"));
    }
}

/// The customer never has more rules than the quota, and is refused only at the quota.
pub(super) fn check_quota(record: &Record, report: &mut Report) {
    let writes = &record.features.quota_writes;
    let count_writes = |is_creation: bool, is_counted: &dyn Fn(&QuotaWrite) -> bool| {
        let saved = writes.iter().filter(|write| write.status < 300);
        saved
            .filter(|it| it.is_creation == is_creation && is_counted(it))
            .count()
    };
    for write in writes.iter().filter(|write| write.is_creation) {
        let Range { start, end } = write.time;
        let is_valid = match write.status {
            201 => {
                count_writes(true, &|it| it.time.end <= end)
                    <= RULE_QUOTA + count_writes(false, &|it| it.time.start <= end)
            }
            409 => {
                count_writes(true, &|it| it.time.start <= end)
                    >= RULE_QUOTA + count_writes(false, &|it| it.time.end < start)
            }
            _ => continue,
        };
        report.check_condition(is_valid, || format!("{write:?} contradicts the quota"));
    }
}

fn get_site_agents(agent: usize) -> Range<usize> {
    let first_agent = agent - agent % SERVERS_PER_SITE;
    first_agent..first_agent + SERVERS_PER_SITE
}

/// A search finds a change that its agent has applied, or the history says that it is incomplete.
pub(super) fn check_history(record: &Record, report: &mut Report) {
    for search in &record.features.history_searches {
        let is_valid = search.is_found || search.is_marked_incomplete;
        report.check_condition(is_valid, || format!("{search:?} is silently incomplete"));
    }
}

/// A past verdict without a warning is one that a server of the site can have given then.
pub(super) fn check_past_verdicts(record: &Record, report: &mut Report) {
    let lifetimes = index_lifetimes(record);
    // No set has a packet of a feed.
    let is_unrelated = |warning: &String| warning.contains("addresses of sets");
    for verdict in &record.features.past_verdicts {
        let Lifetime { creation, end } = lifetimes[&(verdict.register, verdict.version)];
        let has_site_applied = |write: &VersionWrite| {
            get_site_agents(verdict.agent).all(|agent| {
                let mut readings = record.features.readings.iter().rev();
                let reading = readings.find(|it| it.agent == agent && it.time.end < verdict.at_ms);
                reading.is_some_and(|reading| {
                    has_applied(record, reading, write)
                        && !has_restart(record, agent, &(reading.time.start..verdict.at_ms))
                })
            })
        };
        let is_valid = if !verdict.warnings.iter().all(is_unrelated) {
            true
        } else if verdict.is_dropped {
            creation.time.start <= verdict.at_ms && !end.is_some_and(has_site_applied)
        } else {
            end.is_some_and(|end| end.time.start <= verdict.at_ms) || !has_site_applied(creation)
        };
        report.check_condition(is_valid, || {
            format!("{verdict:?} contradicts {creation:?} and {end:?}")
        });
    }
}

/// Returns for how many seconds `agent` has certainly counted the packets that are in `totals`.
fn count_healthy_seconds(record: &Record, agent: usize, totals: &Totals) -> u64 {
    let faults = record.faults.iter();
    let faults = faults.filter(|it| it.kind == FaultKind::LogOutage || it.nodes.contains(&agent));
    let disk_losses = faults.clone().filter(|fault| {
        matches!(fault.kind, FaultKind::Restart(disk) if !matches!(disk, Disk::Intact | Disk::Rebooted))
            && fault.time.start < totals.time.end
            && totals.has_lost_shares
    });
    let start_ms = disk_losses
        .map(|fault| fault.time.end)
        .fold(totals.since_ms, u64::max);
    let is_healthy = |&time_ms: &u64| {
        let margin = time_ms - UNCOUNTED_MARGIN_MS..time_ms + UNCOUNTED_MARGIN_MS;
        !faults.clone().any(|fault| overlaps(&fault.time, &margin))
    };
    let times = start_ms + UNCOUNTED_MARGIN_MS..totals.time.start - UNCOUNTED_MARGIN_MS;
    times.step_by(1000).filter(is_healthy).count() as u64
}

/// A rule's total counts no packet twice. It has the packets of every healthy agent, or says why not.
pub(super) fn check_totals(record: &Record, report: &mut Report) {
    for totals in &record.features.totals {
        let duration_ms = totals.time.end - totals.since_ms + EXPORT_DELAY_MS;
        let maximum = duration_ms * COUNTED_PPS / 1000 * AGENTS.len() as u64;
        let minimum = AGENTS
            .filter(|_| !totals.has_missing_servers)
            .map(|agent| count_healthy_seconds(record, agent, totals) * COUNTED_PPS)
            .sum();
        report.check_condition((minimum..=maximum).contains(&totals.packet_count), || {
            format!("{totals:?} is outside {minimum}..={maximum}")
        });
    }
}

/// A report has each flood that lasted past its deadline, or says that it may lack that site or time.
pub(super) fn check_incidents(record: &Record, report: &mut Report) {
    for answer in &record.features.incident_reports {
        for flood in &record.floods {
            let time = flood.time.start..flood.time.end.min(answer.until_unix_ms);
            if time.start + TIME_TO_DROP_LIMIT_MS >= time.end {
                continue;
            }
            let site_name = format!("site{}", flood.agents.start / SERVERS_PER_SITE);
            let missing_servers =
                (answer.missing_servers.iter()).filter(|it| it.name.starts_with(&site_name));
            let is_marked = answer.unreachable_sites.contains(&site_name)
                || missing_servers.count() == SERVERS_PER_SITE
                || answer
                    .complete_since_unix_ms
                    .is_none_or(|it| it > time.start);
            let is_listed = answer.incidents.iter().any(|incident| {
                let end_ms = incident.ended_at_unix_ms.unwrap_or(u64::MAX);
                covers_victim(&incident.victim, flood.victim)
                    && overlaps(&(incident.started_at_unix_ms..end_ms), &time)
            });
            report.check_condition(is_listed || is_marked, || {
                format!("{flood:?} is not in {answer:?}")
            });
        }
    }
}

/// `top` and a capture have only matching packets, and every server of the site or a warning. No
/// server refuses the signature of a valid token.
pub(super) fn check_inspections(record: &Record, report: &mut Report) {
    for inspection in &record.features.inspections {
        let is_refused = inspection
            .warnings
            .iter()
            .any(|it| it.contains("signature"));
        let is_complete = inspection.server_count == SERVERS_PER_SITE;
        let is_valid = (is_complete || !inspection.warnings.is_empty())
            && inspection.unmatched_count == 0
            && !is_refused;
        report.check_condition(is_valid, || {
            format!("{inspection:?} is wrong or silently incomplete")
        });
    }
}

/// The fleet has no data plane, so every flood passes, and no attack may be reported as dropped.
pub(super) fn check_attack_status(record: &Record, report: &mut Report) {
    for (victim, status) in &record.features.attack_statuses {
        let is_dropped = matches!(&**status, "mitigated" | "rate_limited" | "saturated");
        report.check_condition(!is_dropped, || format!("an attack on {victim} is {status}"));
    }
}
