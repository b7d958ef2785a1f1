//! The client that polls one agent's rules, verdicts and events.

use std::net::Ipv4Addr;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde_json::json;

use crate::fleet::{Fleet, sleep_ms};
use crate::record::{Event, Observation, Probe, Record, Rule, read_clock_ms};
use crate::traffic::draw_header;

/// Allowlisted before any drop rule exists, and then covered by one.
pub(crate) const ALLOWLISTED_SOURCE: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
/// Floods that have ended are probed while they are among this many latest ones.
const RECENT_FLOOD_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Subject {
    Everything,
    /// Only automatic rules, and no events, for a workload with long lists.
    Floods,
}

fn select_probes(record: &Record, rules: &[Rule], random: &mut SmallRng) -> Vec<Probe> {
    let recent_writes = record.writes.iter().rev().take(12);
    let older_writes = (0..12).filter_map(|_| record.writes.choose(random));
    let mut probes: Vec<_> = recent_writes
        .chain(older_writes)
        .map(|write| write.source)
        .chain(rules.iter().filter_map(Rule::get_source))
        .chain([ALLOWLISTED_SOURCE])
        .map(Probe::Source)
        .collect();
    // A carpet's floods must not displace an older one that still runs: its checkers need probes.
    let floods = (record.floods.iter().rev().enumerate())
        .filter(|(age, flood)| *age < RECENT_FLOOD_COUNT || flood.time.end == u64::MAX);
    for (_, flood) in floods {
        let victim = flood.victim;
        probes.extend([Probe::Flood(victim), Probe::Legitimate(victim)]);
        let sources = [ALLOWLISTED_SOURCE, flood.allowlisted_source];
        probes.extend(sources.map(|source| Probe::Allowlisted { source, victim }));
    }
    probes
}

fn fetch_observation(
    fleet: &Fleet,
    agent: usize,
    subject: Subject,
    random: &mut SmallRng,
) -> Option<Observation> {
    let start_ms = read_clock_ms();
    let is_ready = fleet.is_ready(agent);
    let path = match subject {
        Subject::Everything => "/v1/rules?limit=10000",
        Subject::Floods => "/v1/rules?origin=automatic",
    };
    let mut listing = fleet.get_json(agent, path)?;
    let rules: Vec<Rule> = serde_json::from_value(listing["rules"].take()).unwrap();
    let probes = select_probes(&fleet.lock_record(), &rules, random);
    let packets: Vec<_> = probes
        .iter()
        .map(|&probe| draw_header(probe, random))
        .collect();
    let reply = fleet.call_api(
        agent,
        "POST",
        "/v1/classify",
        Some(&json!({"packets": packets})),
    )?;
    let select_by_verdict = |expected: &str| {
        let pairs = probes.iter().zip(reply["verdicts"].as_array().unwrap());
        pairs
            .filter_map(|(&probe, verdict)| (verdict == expected).then_some(probe))
            .collect()
    };
    Some(Observation {
        time: start_ms..read_clock_ms(),
        is_ready,
        revision: listing["revision"].as_u64().unwrap(),
        rules,
        dropped: select_by_verdict("drop"),
        passed: select_by_verdict("pass"),
    })
}

pub(crate) fn observe_agent(
    fleet: &Fleet,
    agent: usize,
    subject: Subject,
    random: &mut SmallRng,
    is_running: &dyn Fn() -> bool,
) {
    while is_running() {
        let (process_count, sequence) = {
            let processes = &fleet.lock_record().agents[agent];
            let last_event = processes.last().unwrap().events.last();
            (
                processes.len(),
                last_event.map_or(0, |event| event.sequence),
            )
        };
        let observation = fetch_observation(fleet, agent, subject, random);
        let events: Vec<Event> = (subject == Subject::Everything)
            .then(|| fleet.get_json(agent, &format!("/v1/events?after={sequence}")))
            .flatten()
            .map(|mut page| serde_json::from_value(page["events"].take()).unwrap())
            .unwrap_or_default();
        // A wrong state at start-up may be brief, so an agent that is not ready is polled faster.
        let is_ready = observation
            .as_ref()
            .is_some_and(|observation| observation.is_ready);
        {
            let processes = &mut fleet.lock_record().agents[agent];
            // Replies that span a restart cannot be attributed to one process.
            if processes.len() == process_count {
                processes[process_count - 1]
                    .observations
                    .extend(observation);
                processes[process_count - 1].events.extend(events);
            }
        }
        sleep_ms(if is_ready { 100 } else { 15 });
    }
}
