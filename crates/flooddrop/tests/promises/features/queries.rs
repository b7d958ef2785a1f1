//! The clients that ask about the past, and about the live traffic.

use std::net::Ipv4Addr;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use serde_json::{Value, json};

use super::Context;
use super::client::{Request, get_json, list_strings};
use super::record::{
    HistorySearch, IncidentReport, Inspection, Item, Kind, PastVerdict, Totals, VersionWrite,
};
use crate::fleet::{AGENTS, SITE_COUNT, sleep_ms};
use crate::record::read_clock_ms;
use crate::traffic::{COUNTED_SOURCE, UNATTACKED_DESTINATION};

/// An agent writes its history within a second.
const HISTORY_DELAY_MS: u64 = 3000;
/// The block types of pcapng.
const INTERFACE_BLOCK: u32 = 1;
const STATISTICS_BLOCK: u32 = 5;
const PACKET_BLOCK: u32 = 6;

/// Returns a saved creation that `agent` had applied [`HISTORY_DELAY_MS`] ago, and still has.
fn select_applied_write(
    context: &Context<'_>,
    agent: usize,
    kinds: &[Kind],
    random: &mut SmallRng,
) -> Option<VersionWrite> {
    let status = get_json(context.fleet, agent, "/v1/status")?;
    let record = context.fleet.lock_record();
    let mut readings = record.features.readings.iter().rev();
    let reading = readings
        .find(|it| it.agent == agent && it.time.end + HISTORY_DELAY_MS < read_clock_ms())?;
    let revision = reading.revision.min(status["revision"].as_u64()?);
    let writes = record.features.writes.iter().filter(|write| {
        let is_applied = write.get_revision().is_some_and(|it| it <= revision);
        is_applied && !write.is_removal && kinds.contains(&write.register.kind)
    });
    writes.choose(random).cloned()
}

fn search_history(context: &Context<'_>, agent: usize, random: &mut SmallRng) -> Option<()> {
    let (fleet, start_ms) = (context.fleet, read_clock_ms());
    let kinds = [Kind::LargeFeed, Kind::SlowFeed, Kind::Rule];
    let kind = kinds[random.random_range(0..kinds.len())];
    let write = select_applied_write(context, agent, &[kind], random)?;
    let address = write.register.get_address(write.version, 0);
    let page = get_json(fleet, agent, &format!("/v1/history?address={address}"))?;
    let since_ms = write.time.start;
    let is_creation = |entry: &Value| {
        entry["type"] == "create" && entry["rule"]["match"]["src_addr"] == json!(address)
    };
    let search = HistorySearch {
        agent,
        time: start_ms..read_clock_ms(),
        write,
        is_found: page["entries"].as_array()?.iter().any(is_creation),
        is_marked_incomplete: page["has_omissions"] == true
            || page["recorded_since_unix_ms"]
                .as_u64()
                .is_none_or(|it| it > since_ms),
    };
    fleet.lock_record().features.history_searches.push(search);
    Some(())
}

fn explain_past(context: &Context<'_>, agent: usize, random: &mut SmallRng) -> Option<()> {
    let write = select_applied_write(context, agent, &[Kind::SlowFeed], random)?;
    let at_ms = write.time.start - 2000 + random.random_range(0..20_000);
    let at_ms = at_ms.min(read_clock_ms() - HISTORY_DELAY_MS);
    let packet = write.register.build_header(Item::First(write.version));
    let body = json!({"packet": packet, "at_unix_ms": at_ms});
    let reply = Request::new("POST", "/v1/explain", &body).fetch_json(context.fleet, agent)?;
    let verdict = PastVerdict {
        reply_ms: read_clock_ms(),
        agent,
        at_ms,
        register: write.register,
        version: write.version,
        is_dropped: reply["verdict"] == "drop",
        warnings: list_strings(&reply["warnings"]),
    };
    context
        .fleet
        .lock_record()
        .features
        .past_verdicts
        .push(verdict);
    Some(())
}

pub(super) fn query_history(context: &Context<'_>, random: &mut SmallRng) {
    while context.is_running() {
        let agent = random.random_range(AGENTS);
        search_history(context, agent, random);
        explain_past(context, agent, random);
        let listing = get_json(context.fleet, agent, "/v1/attacks").unwrap_or_default();
        let attacks = listing["attacks"].as_array().into_iter().flatten();
        let get_text = |value: &Value| value.as_str().unwrap().to_owned();
        let statuses = attacks.map(|it| (get_text(&it["victim"]), get_text(&it["status"])));
        context
            .fleet
            .lock_record()
            .features
            .attack_statuses
            .extend(statuses);
        sleep_ms(100);
    }
}

/// Reads the totals of a new rule that matches the counted traffic.
pub(super) fn query_totals(context: &Context<'_>, random: &mut SmallRng) {
    let (fleet, since_ms) = (context.fleet, read_clock_ms());
    let rule = json!({"action": "drop", "match": {"src_addr": COUNTED_SOURCE}});
    let reply = Request::new("POST", "/v1/rules", &rule).save_write(fleet, random);
    let id = reply["id"].as_str().unwrap_or_default();
    let path = format!("/v1/report?rule={id}&since_unix_ms={since_ms}");
    while context.is_running() {
        let start_ms = read_clock_ms();
        if let Some(report) = get_json(fleet, random.random_range(AGENTS), &path) {
            let totals = Totals {
                time: start_ms..read_clock_ms(),
                since_ms,
                packet_count: ["dropped_packets", "passed_packets"]
                    .iter()
                    .filter_map(|key| report["rules"][0][key].as_u64())
                    .sum(),
                has_missing_servers: ["unreachable_sites", "incomplete_sites"]
                    .iter()
                    .flat_map(|key| list_strings(&report[key]))
                    .any(|site| site.starts_with("site")),
                has_lost_shares: report["warnings"].to_string().contains("only since"),
            };
            fleet.lock_record().features.totals.push(totals);
        }
        sleep_ms(700);
    }
}

pub(super) fn query_incidents(context: &Context<'_>, random: &mut SmallRng) {
    while context.is_running() {
        // The default end is the time of the reply, which a missing site delays by seconds.
        let path = format!("/v1/report?until_unix_ms={}", read_clock_ms());
        let reply = get_json(context.fleet, random.random_range(AGENTS), &path);
        let report = reply.map(|reply| serde_json::from_value::<IncidentReport>(reply).unwrap());
        context
            .fleet
            .lock_record()
            .features
            .incident_reports
            .extend(report);
        sleep_ms(1000);
    }
}

fn read_word(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(bytes[offset..offset + 4].try_into().unwrap())
}

/// Counts the interfaces of a pcapng stream, and the packets that lack `destination`.
fn parse_capture(mut bytes: &[u8], destination: Ipv4Addr, inspection: &mut Inspection) {
    while !bytes.is_empty() {
        let (block, remainder) = bytes.split_at(read_word(bytes, 4) as usize);
        match read_word(block, 0) {
            INTERFACE_BLOCK => inspection.server_count += 1,
            PACKET_BLOCK => {
                let is_matched = block.windows(4).any(|it| it == destination.octets());
                inspection.unmatched_count += usize::from(!is_matched);
            }
            STATISTICS_BLOCK => {
                // Each option has a 16-bit code and length. Code 1 is a comment.
                let mut options = &block[20..block.len() - 4];
                while let Some(header) = (options.len() >= 4).then(|| read_word(options, 0)) {
                    let length = (header >> 16) as usize;
                    let text = String::from_utf8_lossy(&options[4..4 + length]);
                    inspection
                        .warnings
                        .extend((header & 0xffff == 1).then(|| text.into()));
                    options = &options[4 + length.next_multiple_of(4)..];
                }
            }
            _ => {}
        }
        bytes = remainder;
    }
}

/// Alternates between the fleet's token and the named `token`.
pub(super) fn inspect_traffic(context: &Context<'_>, token: &str, random: &mut SmallRng) {
    while context.is_running() {
        let (agent, is_capture) = (random.random_range(AGENTS), random.random());
        let body = json!({
            "site": random.random_range(0..SITE_COUNT).to_string(),
            "match": {"dst_addr": UNATTACKED_DESTINATION},
            "duration_ms": 1500,
        });
        let path = if is_capture {
            "/v1/captures"
        } else {
            "/v1/top"
        };
        let mut request = Request::new("POST", path, &body);
        request.token = random.random_bool(0.5).then_some(token);
        let start_ms = read_clock_ms();
        let Some((200, bytes)) = request.fetch_bytes(context.fleet, agent) else {
            sleep_ms(100);
            continue;
        };
        // A capture lists only the servers that had packets, and the traffic ends with the run.
        if !context.is_running() {
            break;
        }
        let mut inspection = Inspection {
            agent,
            time: start_ms..read_clock_ms(),
            is_capture,
            server_count: 0,
            unmatched_count: 0,
            warnings: Vec::new(),
        };
        if is_capture {
            parse_capture(&bytes, UNATTACKED_DESTINATION, &mut inspection);
        } else {
            let top: Value = serde_json::from_slice(&bytes).unwrap();
            let rows = top["rows"].as_array().unwrap().iter();
            let is_unmatched =
                |row: &&Value| row["key"]["dst_addr"] != json!(UNATTACKED_DESTINATION);
            inspection.unmatched_count = rows.filter(is_unmatched).count();
            inspection.server_count = serde_json::from_value(top["server_count"].clone()).unwrap();
            inspection.warnings = list_strings(&top["warnings"]);
        }
        context
            .fleet
            .lock_record()
            .features
            .inspections
            .push(inspection);
    }
}
