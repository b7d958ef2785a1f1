//! The files with this server's share of each rule's packets and of each victim's sources.
//!
//! Time is divided into periods. A closed one is a record of a segment log. The open one is in memory
//! and in a file of its own, which is ignored once the log has its ID: no packet counts twice.
//! Every method but [`Ledger::add_traffic`] blocks on the disk.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use flooddrop_core::{Prefix, RuleId, SiteId, TokenBucket};
use flooddrop_log::EncodedRule;
use flooddrop_runtime::record_file::replace_file;
use flooddrop_runtime::{PacketTotals, TrafficProfile, read_valid_records};
use serde::{Deserialize, Serialize};

use crate::history::{Segment, SegmentLog};
use crate::query::{PROFILE_LENGTH, ReportPart, ReportTask, RuleTotals, encode_frame};

const OPEN_PERIOD_FILE: &str = "open";
/// Periods get longer rather than fill the size limit in less than this time.
const RETENTION: Duration = Duration::from_hours(14 * 24);
/// Short periods may take this fraction of the size limit at once.
const BURST_DIVISOR: u32 = 16;
const MIN_PERIOD_MS: u64 = 10_000;
/// A period ends at this many rules or victims whatever its size, which bounds its memory to 10 MB.
const MAX_RULE_COUNT: usize = 20_000;
const MAX_VICTIM_COUNT: usize = 2048;
/// The sources and the ports of each victim in a closed period.
const STORED_PROFILE_LENGTH: usize = 24;
/// The open period's file is rewritten at no more than this rate, except for a report.
const MAX_SAVED_BYTES_PER_SECOND: f64 = 4096.0;

/// An update may move a rule to another token's destinations, so each match has its own row.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct RuleKey {
    pub(super) id: RuleId,
    /// The global copy of a local rule.
    pub(super) global_id: Option<RuleId>,
    /// See [`RuleTotals::rule`].
    pub(super) rule: Option<EncodedRule>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Period {
    /// 0 for the first period, and one more for each later one.
    id: u64,
    /// Meaningless while the period is empty.
    interval_unix_ms: [u64; 2],
    rules: HashMap<RuleKey, ([u64; 2], PacketTotals)>,
    victims: HashMap<Prefix, ([u64; 2], TrafficProfile)>,
}

fn extend_interval(interval: &mut [u64; 2], [start, end]: [u64; 2]) {
    *interval = [interval[0].min(start), interval[1].max(end)];
}

impl Period {
    fn is_empty(&self) -> bool {
        self.rules.is_empty() && self.victims.is_empty()
    }

    fn encode_period(&self) -> Vec<u8> {
        let mut period = self.clone();
        for (_, profile) in period.victims.values_mut() {
            profile.truncate(STORED_PROFILE_LENGTH);
        }
        encode_frame(&period)
    }

    /// A row that reaches beyond the report's interval counts in proportion to its time inside.
    fn add_to_part(self, part: &mut ReportPart, task: &ReportTask, site: SiteId) {
        let clip_row = |interval @ [start, end]: [u64; 2]| {
            let clipped = task.clip_interval(interval)?;
            let scale =
                move |it: PacketTotals| it.scale_totals(clipped[1] - clipped[0], end - start);
            Some((clipped, scale))
        };
        for (key, (interval, totals)) in self.rules {
            let id = match task.rule_id {
                Some(id) if id == key.id => id,
                _ => key.global_id.unwrap_or(key.id),
            };
            if task.rule_id.is_none_or(|required| required == id)
                && let Some((interval_unix_ms, scale)) = clip_row(interval)
                && is_rule_included(key.rule.as_ref(), task)
            {
                let totals = RuleTotals {
                    rule: key.rule,
                    interval_unix_ms,
                    totals: scale(totals),
                };
                part.add_rule(id, totals, [site]);
            }
        }
        for (victim, (interval, profile)) in self.victims {
            if task.rule_id.is_none()
                && task.overlaps_destination(victim)
                && task.confinement.includes_destination(victim)
                && let Some((_, scale)) = clip_row(interval)
            {
                (part.profile).add_profile(&profile, 16 * PROFILE_LENGTH, scale);
            }
        }
    }
}

/// A report for a prefix leaves out the rules for all destinations, whose totals are mostly others'.
fn is_rule_included(rule: Option<&EncodedRule>, task: &ReportTask) -> bool {
    if task.prefix.is_none() && !task.confinement.is_confined() {
        return true;
    }
    rule.map(EncodedRule::decode_match)
        .is_some_and(|(_, matcher)| {
            let [destination, _] = matcher.get_address_ranges();
            let overlaps =
                |prefix: Prefix| destination.is_some_and(|it| it.overlaps(prefix.into()));
            task.confinement.includes_match(&matcher) && task.prefix.is_none_or(overlaps)
        })
}

fn read_periods(segment: &Segment) -> impl Iterator<Item = Period> + use<> {
    (segment.read_records()).filter_map(|record| postcard::from_bytes(&record).ok())
}

pub(super) struct Ledger {
    log: SegmentLog,
    open_path: PathBuf,
    limit_bytes: u64,
    open: Period,
    has_unsaved_traffic: bool,
    next_save_time: Instant,
    /// Limits the bytes of closed periods.
    byte_budget: TokenBucket<Instant>,
}

impl Ledger {
    pub(super) fn open_directory(directory: &Path, limit_bytes: u64) -> Self {
        let (log, open_path) = (
            SegmentLog::open_directory(directory, limit_bytes),
            directory.join(OPEN_PERIOD_FILE),
        );
        let next_id = log.list_segments().first().map_or(0, |segment| {
            (read_periods(segment).next()).map_or(segment.first_id, |period| period.id + 1)
        });
        let stored = read_valid_records(&open_path).pop();
        let stored = stored.and_then(|payload| postcard::from_bytes::<Period>(&payload).ok());
        let empty = Period {
            id: next_id,
            ..Period::default()
        };
        Self {
            log,
            open_path,
            limit_bytes,
            open: stored.filter(|it| it.id >= next_id).unwrap_or(empty),
            has_unsaved_traffic: false,
            next_save_time: Instant::now(),
            byte_budget: TokenBucket::new(Instant::now()),
        }
    }

    /// Adds the traffic of `interval`, which is not empty, to the open period.
    pub(super) fn add_traffic(
        &mut self,
        interval: [u64; 2],
        rules: Vec<(RuleKey, PacketTotals)>,
        victims: HashMap<Prefix, TrafficProfile>,
    ) {
        if rules.is_empty() && victims.is_empty() {
            return;
        }
        let period = &mut self.open;
        if period.is_empty() {
            period.interval_unix_ms = interval;
        }
        extend_interval(&mut period.interval_unix_ms, interval);
        for (key, totals) in rules {
            let row = (period.rules.entry(key)).or_insert((interval, PacketTotals::default()));
            extend_interval(&mut row.0, interval);
            row.1 += totals;
        }
        let capacity = TrafficProfile::compute_capacity(period.victims.len().max(victims.len()));
        for (victim, profile) in victims {
            match period.victims.entry(victim) {
                Entry::Vacant(entry) => drop(entry.insert((interval, profile))),
                Entry::Occupied(mut entry) => {
                    extend_interval(&mut entry.get_mut().0, interval);
                    (entry.get_mut().1).add_profile(&profile, capacity, |totals| totals);
                }
            }
        }
        self.has_unsaved_traffic = true;
    }

    pub(super) const fn has_unsaved_traffic(&self) -> bool {
        self.has_unsaved_traffic
    }

    /// Closes the open period if it is due, and else writes its file if that is due or `is_forced`.
    /// After an error the period stays open.
    pub(super) fn save_period(&mut self, now: Instant, is_forced: bool) -> io::Result<()> {
        let period = &self.open;
        let is_full =
            period.rules.len() >= MAX_RULE_COUNT || period.victims.len() >= MAX_VICTIM_COUNT;
        if !self.has_unsaved_traffic || now < self.next_save_time && !is_forced && !is_full {
            return Ok(());
        }
        let (record, [start_ms, end_ms]) = (period.encode_period(), period.interval_unix_ms);
        let has_budget = self.byte_budget.get_debt(now) <= RETENTION / BURST_DIVISOR;
        if is_full || has_budget && end_ms - start_ms >= MIN_PERIOD_MS {
            // A failed write may have reached the file, so its period is never written again.
            let id = period.id;
            self.open = Period {
                id: id + 1,
                ..Period::default()
            };
            self.has_unsaved_traffic = false;
            let cost = RETENTION.mul_f64(record.len() as f64 / self.limit_bytes as f64);
            self.byte_budget.add_debt(now, cost);
            self.byte_budget.limit_debt(now, RETENTION / 8);
            self.log.append_record(id, &record)?;
            // Like the open period's file, the segment is left to the kernel's writeback.
            self.log.take_unsynced_paths();
            return self.log.flush_file();
        }
        let delay = Duration::from_secs_f64(record.len() as f64 / MAX_SAVED_BYTES_PER_SECOND);
        self.next_save_time = now + delay;
        replace_file(&self.open_path, &record, |_| Ok(()))?;
        self.has_unsaved_traffic = false;
        Ok(())
    }

    /// Returns a function that reads the part for `task`, without borrowing the ledger.
    pub(super) fn prepare_search(
        &self,
        task: ReportTask,
        site: SiteId,
    ) -> impl FnOnce() -> ReportPart + use<> {
        let (segments, open) = (self.log.list_segments(), self.open.clone());
        move || {
            let mut part = ReportPart::default();
            if let Some(oldest) = segments.last().filter(|segment| segment.first_id > 0) {
                let first_period = read_periods(oldest).last();
                part.rules_since_unix_ms = first_period.map_or(0, |it| it.interval_unix_ms[0]);
            }
            let recent = (segments.iter()).filter(|it| !it.is_older_than(task.since_unix_ms));
            // The log may have gained the open period since it was copied.
            let open_id = open.id;
            let closed = recent.flat_map(read_periods).filter(|it| it.id < open_id);
            for period in closed.chain([open]) {
                period.add_to_part(&mut part, &task, site);
            }
            part.truncate_tables();
            part
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{build_report_task, build_rule};

    const LIMIT_BYTES: u64 = 4_000_000;

    /// Adds 100 dropped packets in each second of `interval_s` to each of `rule_count` rules.
    fn add_rules(ledger: &mut Ledger, interval_s: [u64; 2], rule_count: u64) {
        let build_row = |number| {
            let id = RuleId::Global(number);
            let key = RuleKey {
                id,
                global_id: None,
                rule: Some((&build_rule(id, "dst_addr=192.0.2.1")).into()),
            };
            let totals = PacketTotals {
                dropped_packets: 100 * (interval_s[1] - interval_s[0]),
                ..PacketTotals::default()
            };
            (key, totals)
        };
        let rules = (0..rule_count).map(build_row).collect();
        ledger.add_traffic(interval_s.map(|it| 1000 * it), rules, HashMap::new());
    }

    fn read_part(ledger: &Ledger, interval_s: [u64; 2]) -> ReportPart {
        let task = build_report_task(interval_s.map(|it| 1000 * it));
        ledger.prepare_search(task, SiteId(0))()
    }

    fn count_dropped(ledger: &Ledger, interval_s: [u64; 2]) -> u64 {
        let part = read_part(ledger, interval_s);
        part.rules[&RuleId::Global(0)].0.totals.dropped_packets
    }

    #[test]
    fn each_packet_counts_once_whenever_the_process_restarts() {
        let directory = tempfile::tempdir().unwrap();
        for second in (0..60).step_by(2) {
            let mut ledger = Ledger::open_directory(directory.path(), LIMIT_BYTES);
            add_rules(&mut ledger, [second, second + 2], 1);
            let task = build_report_task([0, u64::MAX]);
            let read_earlier_state = ledger.prepare_search(task, SiteId(0));
            ledger.save_period(Instant::now(), false).unwrap();
            let (row, _) = &read_earlier_state().rules[&RuleId::Global(0)];
            assert_eq!(row.totals.dropped_packets, 100 * (second + 2));
        }
        let ledger = Ledger::open_directory(directory.path(), LIMIT_BYTES);
        assert_eq!(ledger.open.id, 6);
        assert_eq!(count_dropped(&ledger, [0, 99]), 6000);
        assert_eq!(count_dropped(&ledger, [15, 42]), 2700);
    }

    #[test]
    fn week_of_many_busy_rules_fits_the_size_limit() {
        let directory = tempfile::tempdir().unwrap();
        let mut ledger = Ledger::open_directory(directory.path(), LIMIT_BYTES);
        let (origin, week_s) = (Instant::now(), 7 * 86_400);
        for second in (0..week_s).step_by(600) {
            add_rules(&mut ledger, [second, second + 600], 200);
            let now = origin + Duration::from_secs(second);
            ledger.save_period(now, false).unwrap();
        }
        assert_eq!(read_part(&ledger, [0, week_s]).rules_since_unix_ms, 0);
        assert_eq!(count_dropped(&ledger, [0, week_s]), 100 * week_s);
    }

    #[test]
    fn evicted_periods_and_omitted_rules_are_reported() {
        let directory = tempfile::tempdir().unwrap();
        let mut ledger = Ledger::open_directory(directory.path(), LIMIT_BYTES);
        for second in 1..10 {
            add_rules(&mut ledger, [second, second + 1], MAX_RULE_COUNT as u64);
            ledger.save_period(Instant::now(), false).unwrap();
        }
        let part = read_part(&ledger, [0, 99]);
        assert!(part.has_more_rules && part.rules_since_unix_ms > 1000);
    }
}
