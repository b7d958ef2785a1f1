//! One site's open-loop writes, their outcomes, and the check that the log holds each saved one.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flooddrop_core::{Field, Match, Prefix, RuleId, ValueRange};
use flooddrop_log::{LogState, Operation, RefusalKind, Reply, Request, RequestId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::fanout::churn::{Write, generate_spec};
use crate::fanout::rule_log::{ConnectedClient, build_request};
use crate::process::read_clock;

const MAX_IMPORT_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum WriteKind {
    Create,
    Update,
    Withdraw,
    /// The report of a new flood.
    Flood,
    /// One import of this many rules.
    Import(u64),
}

impl WriteKind {
    pub(super) const fn is_urgent(self) -> bool {
        matches!(self, Self::Withdraw | Self::Flood)
    }
}

/// Writes of one kind at a constant interval, whether or not earlier ones were answered.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Schedule {
    pub(super) kind: WriteKind,
    pub(super) times: Range<Duration>,
    pub(super) interval: Duration,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Load {
    pub(super) schedules: Vec<Schedule>,
    /// Preloaded rules that any site updates, and none withdraws.
    pub(super) update_keys: Range<u64>,
    /// Preloaded rules that only this site withdraws, before it withdraws those that it created.
    pub(super) withdrawal_keys: Range<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct WriteRecord {
    pub(super) kind: WriteKind,
    pub(super) scheduled_at: Duration,
    pub(super) replied_at: Duration,
    /// The revision of a saved write.
    pub(super) outcome: Result<u64, RefusalKind>,
    /// The rule concerned; of an import, its first rule.
    pub(super) key: Option<u64>,
}

pub(super) struct Writer {
    token: Arc<str>,
    random: SmallRng,
    load: Load,
    withdrawable_keys: VecDeque<u64>,
    /// Unique to the site, so that no other site's rule supersedes its floods.
    flood_port: u16,
    /// Each is used once, so that no rule of this site replaces another.
    flood_destinations: HashSet<Option<Prefix>>,
    pending: HashMap<RequestId, WriteRecord>,
    /// The import, which is repeated after a timeout as the command line does, and whether that is due.
    import: Option<(Request, Option<WriteRecord>)>,
    pub(super) records: Vec<WriteRecord>,
    /// The least version of each rule that a saved write implies, or `None` if it was withdrawn.
    expected_versions: HashMap<u64, Option<u32>>,
}

impl Writer {
    pub(super) fn new(token: Arc<str>, site: u16) -> Self {
        Self {
            token,
            random: SmallRng::seed_from_u64(site.into()),
            load: Load::default(),
            withdrawable_keys: VecDeque::new(),
            flood_port: site + 1,
            flood_destinations: HashSet::new(),
            pending: HashMap::new(),
            import: None,
            records: Vec::new(),
            expected_versions: HashMap::new(),
        }
    }

    pub(super) fn set_load(&mut self, load: Load) {
        self.withdrawable_keys = load.withdrawal_keys.clone().collect();
        self.load = load;
    }

    pub(super) fn get_next_write_time(&self) -> Option<Duration> {
        let schedules = self.load.schedules.iter();
        let open_schedules = schedules.filter(|schedule| !schedule.times.is_empty());
        let retries = self.import.iter().filter_map(|(_, record)| record.as_ref());
        (open_schedules.map(|schedule| schedule.times.start))
            .chain(retries.map(|record| record.replied_at))
            .min()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.pending.is_empty() && self.get_next_write_time().is_none()
    }

    pub(super) fn submit_due_writes(&mut self, connection: &mut ConnectedClient) {
        if let Some((request, retry)) = &mut self.import
            && let Some(record) = retry.take()
        {
            let id = (connection.client).submit(connection.read_time(), request.clone());
            self.pending.insert(id, record);
        }
        let now = read_clock();
        let is_due = |schedule: &&mut Schedule| schedule.times.start < schedule.times.end.min(now);
        while let Some(schedule) = self.load.schedules.iter_mut().find(is_due) {
            let (kind, scheduled_at) = (schedule.kind, schedule.times.start);
            schedule.times.start += schedule.interval;
            let Some((request, key)) = self.generate_request(kind) else {
                continue;
            };
            let record = WriteRecord {
                kind,
                scheduled_at,
                replied_at: scheduled_at,
                outcome: Err(RefusalKind::Unavailable),
                key,
            };
            let id = connection.client.submit(connection.read_time(), request);
            self.pending.insert(id, record);
        }
    }

    /// Returns `None` for a withdrawal if the site has no rule left.
    fn generate_request(&mut self, kind: WriteKind) -> Option<(Request, Option<u64>)> {
        let spec = generate_spec(&mut self.random);
        let (write, key) = match kind {
            WriteKind::Create => (Write::Create(spec), None),
            WriteKind::Update => {
                let key = self.random.random_range(self.load.update_keys.clone());
                (Write::Update(key, spec), Some(key))
            }
            WriteKind::Withdraw => {
                let key = self.withdrawable_keys.pop_front()?;
                self.expected_versions.remove(&key);
                (Write::Withdraw(key), Some(key))
            }
            WriteKind::Flood => {
                let port = Some(ValueRange::exact(self.flood_port.into()));
                let mut matchers = std::iter::repeat_with(|| {
                    let mut matcher = generate_spec(&mut self.random).matcher;
                    matcher.set_range(Field::SrcPort, port);
                    matcher
                });
                let is_new = |matcher: &Match| self.flood_destinations.insert(matcher.dst_addr);
                (Write::Propose(matchers.find(is_new)?), None)
            }
            WriteKind::Import(rule_count) => {
                let specs = (0..rule_count).map(|_| generate_spec(&mut self.random));
                let request = Request {
                    token: Some(Arc::clone(&self.token)),
                    idempotency_key: Some(format!("import {}", read_clock().as_nanos())),
                    ..Operation::Import(specs.collect()).into()
                };
                self.import = Some((request.clone(), None));
                return Some((request, None));
            }
        };
        Some((build_request(write, &self.token), key))
    }

    pub(super) fn handle_reply(&mut self, id: RequestId, reply: Reply) -> Result<()> {
        let mut record = (self.pending.remove(&id)).context("a request was answered twice")?;
        record.replied_at = read_clock();
        if matches!(record.kind, WriteKind::Import(_))
            && let Some((request, _)) = self.import.take()
            && matches!(&reply, Err(refusal) if refusal.kind == RefusalKind::Unavailable)
            && record.replied_at < record.scheduled_at + MAX_IMPORT_DURATION
        {
            self.import = Some((request, Some(record)));
            return Ok(());
        }
        record.outcome = match reply {
            Ok(outcome) => {
                if let Some((id, version)) = outcome.rule {
                    record.key = Some(id.number());
                    self.expect_rule(record.kind, id.number(), version);
                }
                Ok(outcome.revision.0)
            }
            Err(refusal) => {
                use RefusalKind::{Overloaded, Stale, Unavailable};
                ensure!(
                    matches!(refusal.kind, Overloaded | Stale | Unavailable),
                    "a valid {:?} was refused: {refusal}",
                    record.kind
                );
                Err(refusal.kind)
            }
        };
        self.records.push(record);
        Ok(())
    }

    fn expect_rule(&mut self, kind: WriteKind, key: u64, version: u32) {
        let key = match kind {
            // The last rule is the only one that no load withdraws or updates.
            WriteKind::Import(rule_count) => key + rule_count - 1,
            _ => key,
        };
        let expected = self.expected_versions.entry(key).or_default();
        *expected = (*expected).max(Some(version));
        match kind {
            WriteKind::Create => self.withdrawable_keys.push_back(key),
            WriteKind::Withdraw => *expected = None,
            _ => {}
        }
    }

    /// Checks `state`, which must have the revision of every saved write.
    pub(super) fn check_saved_writes(&self, state: &LogState) -> Result<()> {
        for (&key, &expected) in &self.expected_versions {
            let rule = state.rules().get(RuleId::Global(key));
            let version = rule.map(|rule| rule.decode().version);
            ensure!(
                version >= expected && version.is_some() == expected.is_some(),
                "rule g{key} has version {version:?}, but a saved write implies {expected:?}"
            );
        }
        Ok(())
    }
}
