//! The rules that a server enforced on one packet at a past time, rebuilt from its history.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use flooddrop_core::{DeferredConditions, Mode, PacketHeader, Prefix, RuleId, SiteId};
use flooddrop_log::EncodedRule;
use flooddrop_node::EnforcedRule;
use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::archivers::{CONCURRENT_SEARCH_COUNT, SEARCH_TIMEOUT};
use super::note::SNAPSHOT_TYPE;
use super::{Category, HistorySearch, HistoryService, StoredEntry, Subject};
use crate::query::{PeerQuery, QueryClient};
use crate::view::EventType;

/// Bounds the memory of a search. Rules that match the whole packet are kept beyond it.
const MAX_TRACKED_RULE_COUNT: usize = 50_000;
/// The rules in an answer that match only the packet's addresses.
const MAX_CANDIDATE_COUNT: usize = 1000;

/// A restarted server replays the changes that it has missed within this time.
const REPLAY_MS: u64 = 60_000;
/// The log follows its leader's wall clock only once that leads log time by this much.
const MAX_CREATION_TIME_ERROR_MS: u64 = 3000;
/// More than the snapshots that precede such a replay.
const MAX_NEXT_REVISION_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PastPacket {
    pub(crate) header: PacketHeader,
    pub(crate) unix_ms: u64,
}

impl PastPacket {
    /// Returns whether the rule's addresses include the packet's. An address that the packet omits is
    /// zero, and then the rule may have any, unless that is its only address.
    pub(crate) fn has_addresses_of(&self, rule: &EncodedRule) -> bool {
        let (header, ranges) = (&self.header, rule.decode_match().1.get_address_ranges());
        let addresses = [header.dst_addr, header.src_addr];
        let [destination, source] = [0, 1].map(|index| {
            let address = Prefix::new(header.family(), addresses[index], u8::MAX);
            ranges[index].map(|range| range.overlaps(address.into()))
        });
        match (destination, source) {
            (Some(true), Some(false)) => header.src_addr == 0,
            (Some(false), Some(true)) => header.dst_addr == 0,
            _ => destination != Some(false) && source != Some(false),
        }
    }

    /// Returns whether the rule decides the packet if its payload matches too, and no other precedes it.
    fn matches_header(&self, rule: &EncodedRule) -> bool {
        let mut matcher = rule.decode_match().1;
        matcher.replace_deferred(DeferredConditions::NONE);
        matcher.matches(&self.header) || matcher.allows(&self.header)
    }
}

/// Why an answer may be wrong, from the least serious cause to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum HistoryGap {
    UnknownMode,
    MissedChanges,
    NoRecords,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PastRules {
    /// Each with whether it only observed.
    pub(crate) rules: Vec<(EncodedRule, bool)>,
    pub(crate) destination_mode: Mode,
    pub(crate) gap: Option<HistoryGap>,
}

/// What the history says about one rule. Each list is keyed by the ID of the entry.
#[derive(Default)]
struct RuleRecords {
    /// The time, the type, the rule and whether it only observes.
    changes: BTreeMap<u64, (u64, EventType, EncodedRule, bool)>,
    live_rule: Option<EnforcedRule>,
}

#[derive(Default)]
struct Scan {
    rules: BTreeMap<RuleId, RuleRecords>,
    /// For a rule and the ID of an entry, its time and whether an override or a hold then began.
    mode_changes: BTreeMap<(RuleId, u64), (u64, bool)>,
    /// The updates after which a rule no longer had the packet's addresses, with their times.
    other_updates: BTreeMap<(RuleId, u64), u64>,
    /// The time of each snapshot, by the ID of its entry.
    snapshots: BTreeMap<u64, u64>,
    /// The time and the ID of the latest modes up to the packet's time, and its destination's.
    destination_mode: Option<(u64, u64, Mode)>,
    /// The ID and the revision of the last entry up to that time.
    previous_revision: Option<(u64, u64)>,
    /// The revisions and the times of the first few entries after it, by their IDs.
    next_revisions: BTreeMap<u64, (u64, u64)>,
}

impl Scan {
    fn add_entry(&mut self, packet: &PastPacket, entry: &StoredEntry) {
        let (id, time) = (entry.id, entry.time_unix_ms);
        match entry.revision.map(|revision| (id, revision.0)) {
            Some(key) if time <= packet.unix_ms => {
                self.previous_revision = self.previous_revision.max(Some(key));
            }
            Some((_, revision)) => {
                self.next_revisions.insert(id, (revision, time));
                if self.next_revisions.len() > MAX_NEXT_REVISION_COUNT {
                    self.next_revisions.pop_last();
                }
            }
            None => {}
        }
        match &entry.subject {
            Subject::Rule(change) if change.event_type != EventType::Refuse => {
                let (rule, rule_id) = (&change.rule, change.rule.decode_id());
                let has_room = self.rules.len() < MAX_TRACKED_RULE_COUNT;
                if !packet.has_addresses_of(rule) {
                    if change.event_type == EventType::Update {
                        self.other_updates.insert((rule_id, id), time);
                    }
                } else if has_room
                    || self.rules.contains_key(&rule_id)
                    || packet.matches_header(rule)
                {
                    let record = (time, change.event_type, rule.clone(), change.is_observed);
                    (self.rules.entry(rule_id).or_default().changes).insert(id, record);
                }
            }
            Subject::Note(note) if note.entry_type == SNAPSHOT_TYPE => {
                self.snapshots.insert(id, time);
            }
            Subject::Note(note) => {
                if let Some((rule_id, is_observed)) = note.parse_rule_mode() {
                    self.mode_changes.insert((rule_id, id), (time, is_observed));
                }
            }
            Subject::Modes(default, prefixes)
                if time <= packet.unix_ms
                    && (self.destination_mode).is_none_or(|it| (it.0, it.1) < (time, id)) =>
            {
                let header = &packet.header;
                let covering = (prefixes.iter())
                    .filter(|(prefix, _)| prefix.contains(header.family(), header.dst_addr));
                let longest = covering.max_by_key(|(prefix, _)| prefix.length());
                self.destination_mode = Some((time, id, longest.map_or(*default, |it| it.1)));
            }
            _ => {}
        }
    }

    /// Returns whether the server may have been down or cut off at that time: the next thing that it
    /// applied was a snapshot, and that or the replay after it had new revisions.
    fn has_missed_changes(&self) -> bool {
        let first_id = self.next_revisions.keys().next();
        let Some(snapshot_time) = first_id.and_then(|id| self.snapshots.get(id)) else {
            return false;
        };
        let previous = self.previous_revision.map(|(_, revision)| revision);
        (self.next_revisions.values()).any(|(revision, time)| {
            Some(*revision) != previous && *time < snapshot_time + REPLAY_MS
        })
    }

    /// Returns whether a lost entry from `lost_times` can decide the rules at `unix_ms`. A snapshot
    /// after the loss shows which rules had ended by then.
    fn depends_on_loss(&self, lost_times: &RangeInclusive<u64>, unix_ms: u64) -> bool {
        let is_between = |time: &u64| (*lost_times.end()..=unix_ms).contains(time);
        *lost_times.start() <= unix_ms && !self.snapshots.values().any(is_between)
    }

    /// Returns whether a rule that has no entry of its creation was not yet in force at `unix_ms`.
    /// One that is that new can only have come with a snapshot.
    fn arrives_later(&self, created_ms: u64, unix_ms: u64) -> bool {
        let arrival_times = created_ms.saturating_sub(MAX_CREATION_TIME_ERROR_MS)..=unix_ms;
        created_ms > unix_ms
            || created_ms + MAX_CREATION_TIME_ERROR_MS > unix_ms
                && !self.snapshots.values().any(|it| arrival_times.contains(it))
    }

    /// Returns the version of the rule `id` at `unix_ms` if it was live, and whether that is certain.
    fn find_version(
        &self,
        id: RuleId,
        unix_ms: u64,
        site: SiteId,
    ) -> (Option<(EncodedRule, bool)>, bool) {
        let (records, keys) = (&self.rules[&id], (id, 0)..=(id, u64::MAX));
        let previous = records.changes.iter().rfind(|(_, it)| it.0 <= unix_ms);
        let next = records.changes.values().find(|it| it.0 > unix_ms);
        let previous_id = previous.map_or(0, |(entry_id, _)| *entry_id);
        let mut updates =
            (self.other_updates.range(keys.clone())).filter(|it| it.0.1 > previous_id);
        let move_time = updates.next().map(|(_, time)| *time);
        if move_time.is_some_and(|time| time <= unix_ms) {
            return (None, true);
        }
        let mut modes = self.mode_changes.range(keys);
        let last_mode = (modes.clone()).rfind(|(key, it)| key.1 > previous_id && it.0 <= unix_ms);
        let last_mode = last_mode.map(|(_, (_, is_observed))| *is_observed);
        match previous.map(|(_, change)| change) {
            Some((_, EventType::Create | EventType::Update, rule, is_observed)) => {
                let version = Some((rule.clone(), last_mode.unwrap_or(*is_observed)));
                let mut snapshots = self.snapshots.range(previous_id..).map(|(_, time)| *time);
                let has_later_record =
                    next.is_some() || move_time.is_some() || records.live_rule.is_some();
                // Only a snapshot ends a rule without an entry.
                if has_later_record || snapshots.clone().all(|time| time > unix_ms) {
                    return (version, true);
                }
                let expiry = rule.decode().expires_at_unix_ms;
                let has_expired = expiry.is_some_and(|time| time <= unix_ms);
                (None, has_expired || snapshots.all(|time| time <= unix_ms))
            }
            Some(_) => (None, true),
            // The rule came with a snapshot, or its creation has left the history.
            None => {
                let (rule, is_observed) = match (next, &records.live_rule) {
                    (Some((_, EventType::Create, ..)), _) | (None, None) => return (None, true),
                    (Some((_, _, rule, _)), _) => {
                        (rule, rule.decode_mode_at(site) != Some(Mode::Enforce))
                    }
                    (None, Some(live)) => (&live.rule, live.is_observed),
                };
                if self.arrives_later(rule.decode().created_at_unix_ms, unix_ms) {
                    return (None, true);
                }
                let earlier_mode = || Some(!modes.find(|(_, it)| it.0 > unix_ms)?.1.1);
                let is_observed = last_mode.or_else(earlier_mode).unwrap_or(is_observed);
                let is_later_version = next.is_some_and(|it| it.1 == EventType::Update);
                (Some((rule.clone(), is_observed)), !is_later_version)
            }
        }
    }

    fn finish_scan(&self, packet: &PastPacket, site: SiteId) -> PastRules {
        let (mut rules, mut candidate_count) = (Vec::new(), 0);
        let mut has_gap = self.has_missed_changes();
        for (id, records) in &self.rules {
            let (version, is_certain) = self.find_version(*id, packet.unix_ms, site);
            let mut versions = records.changes.values().map(|it| &it.2);
            has_gap |= !is_certain && versions.any(|rule| packet.matches_header(rule));
            rules.extend(version.filter(|(rule, _)| {
                packet.matches_header(rule) || {
                    candidate_count += 1;
                    candidate_count <= MAX_CANDIDATE_COUNT
                }
            }));
        }
        let mode = self.destination_mode.map(|(_, _, mode)| mode);
        PastRules {
            rules,
            destination_mode: mode.unwrap_or(Mode::Enforce),
            gap: (has_gap.then_some(HistoryGap::MissedChanges))
                .or(mode.is_none().then_some(HistoryGap::UnknownMode)),
        }
    }
}

impl HistoryService {
    /// Returns this server's rules at the time of `packet`. `live_rules` are those with its addresses,
    /// read before this call so that the history has the end of each rule that they lack.
    pub(crate) async fn find_past_rules(
        self: &Arc<Self>,
        packet: PastPacket,
        live_rules: Vec<EnforcedRule>,
    ) -> PastRules {
        let site = self.context.config.node.identity.site;
        self.run_search(move |history| {
            let mut scan = Scan::default();
            for rule in live_rules {
                let id = rule.rule.decode_id();
                scan.rules.entry(id).or_default().live_rule = Some(rule);
            }
            let categories = [Category::Automatic, Category::Operator, Category::Policy];
            for category in categories {
                let search = HistorySearch {
                    category: Some(category),
                    includes_modes: true,
                    ..HistorySearch::default()
                };
                history.visit_entries(search, |entry| scan.add_entry(&packet, entry));
            }
            let mut answer = scan.finish_scan(&packet, site);
            let store = history.lock_current_store();
            let earlier_changes = HistorySearch {
                until_unix_ms: Some(packet.unix_ms),
                ..HistorySearch::default()
            };
            let is_late = |category| store.read_start_unix_ms(category) > Some(packet.unix_ms);
            let is_evicted = |category| store.is_full(category) && is_late(category);
            if is_late(Category::Policy) {
                answer.gap = Some(HistoryGap::NoRecords);
            } else if categories.into_iter().any(is_evicted)
                || (store.list_lost_times().iter())
                    .any(|it| scan.depends_on_loss(it, packet.unix_ms))
                || (store.omissions.find_first_omission(&earlier_changes)).is_some()
            {
                answer.gap = Some(HistoryGap::MissedChanges);
            }
            answer
        })
        .await
    }

    /// Returns `answer` if it has no gap, and else the best among it and those of the archivers.
    pub(crate) async fn complete_past_rules(
        &self,
        packet: PastPacket,
        mut answer: PastRules,
    ) -> PastRules {
        let query = &PeerQuery::PastRules(packet, false);
        let fetch_answer = |peer| async move {
            let mut client = QueryClient::new(self.context.network.clone(), vec![peer]);
            client
                .fetch_answer::<PastRules>(query, SEARCH_TIMEOUT)
                .await
        };
        let fetches: Vec<_> = self.rank_peers().into_iter().map(fetch_answer).collect();
        let mut results =
            futures_util::stream::iter(fetches).buffer_unordered(CONCURRENT_SEARCH_COUNT);
        let compare_answers = async {
            while answer.gap.is_some()
                && let Some(result) = results.next().await
            {
                if let Some(other) = result.ok().filter(|other| other.gap < answer.gap) {
                    answer = other;
                }
            }
        };
        drop(timeout(SEARCH_TIMEOUT, compare_answers).await);
        answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::build_rule;

    #[test]
    fn rule_of_a_later_snapshot_is_not_in_force_from_its_creation_time() {
        let (id, mut scan) = (RuleId::Global(1), Scan::default());
        let mut rule = build_rule(id, "dst_addr=192.0.2.1");
        rule.created_at_unix_ms = 10_000;
        scan.rules.entry(id).or_default().live_rule = Some(EnforcedRule {
            rule: (&rule).into(),
            is_observed: false,
        });
        scan.snapshots = [(1, 0), (2, 12_000)].into();
        for (unix_ms, expected) in [(9900, false), (10_100, false), (12_100, true)] {
            let (version, _) = scan.find_version(id, unix_ms, SiteId(0));
            assert_eq!(version.is_some(), expected, "at {unix_ms}");
        }
    }
}
