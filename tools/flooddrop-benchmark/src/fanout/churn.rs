//! The open-loop workload: equal shares of creations, updates and withdrawals, skewed over victims.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use flooddrop_core::{Action, Family, Field, Match, Prefix, ValueRange, protocol};
use flooddrop_log::RuleSpec;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::fanout::receipts::build_runtime;
use crate::fanout::trial::TrialOptions;
use crate::process::read_clock;

const REPLY_TIMEOUT: Duration = Duration::from_mins(1);
const FIRST_VICTIM: u128 = 0xc612_0000;
const PRELOAD_BATCH_LENGTH: usize = 10_000;

/// A write of either system. Rules are known by the keys that their creations return.
pub(crate) enum Write {
    Create(RuleSpec),
    Update(u64, RuleSpec),
    Withdraw(u64),
    /// The report of a new flood.
    Propose(Match),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteKind {
    Routine,
    Withdrawal,
    Proposal,
}

/// Returns the prefix of all victims.
pub(crate) fn build_victim_prefix() -> Prefix {
    Prefix::new(Family::V4, FIRST_VICTIM << 96, 15)
}

/// Draws a reflection rule. The victim's index is log-uniform, which approximates Zipf(1).
pub(crate) fn generate_spec(random: &mut SmallRng) -> RuleSpec {
    let victim_bit_count = random.random_range(0..=17);
    let address = FIRST_VICTIM + random.random_range(0..1_u128 << victim_bit_count);
    let mut matcher = Match::from_destination(Prefix::new(Family::V4, address << 96, 32));
    matcher.set_range(
        Field::Protocol,
        Some(ValueRange::exact(protocol::UDP.into())),
    );
    matcher.set_range(
        Field::SrcPort,
        Some(ValueRange::exact(random.random_range(1..=65_535))),
    );
    matcher.set_range(
        Field::Length,
        Some(ValueRange::new(random.random_range(100..1400), 1500)),
    );
    RuleSpec::new(Action::Drop, matcher)
}

#[derive(Clone, Copy)]
pub(crate) struct SavedWrite {
    pub(crate) key: u64,
    pub(crate) revision: u64,
}

/// A system's end of a [`ChurnWriter`]. It answers each write under its index, with `None` if refused.
pub(crate) struct ChurnQueue {
    pub(crate) writes: UnboundedReceiver<(usize, Write)>,
    pub(crate) replies: Sender<(usize, Option<SavedWrite>)>,
}

pub(crate) struct WriteRecord {
    pub(crate) scheduled_at: Duration,
    pub(crate) replied_at: Duration,
    pub(crate) saved: Option<SavedWrite>,
    pub(crate) kind: WriteKind,
    /// The rule that is still live if the write is refused.
    existing_key: Option<u64>,
}

pub(crate) struct ChurnWriter {
    writes: UnboundedSender<(usize, Write)>,
    replies: Receiver<(usize, Option<SavedWrite>)>,
    random: SmallRng,
    /// The live rules that have no write in flight.
    idle_keys: Vec<u64>,
    due_renewals: VecDeque<(Duration, Match)>,
    records: Vec<WriteRecord>,
    pending_count: usize,
    pub(crate) last_revision: u64,
}

impl ChurnWriter {
    /// Runs `serve_writes` on a thread of its own until the writer is dropped.
    pub(crate) fn start(
        serve_writes: impl AsyncFnOnce(ChurnQueue) -> Result<()> + Send + 'static,
    ) -> Result<Self> {
        let ((write_sender, writes), (replies, reply_receiver)) =
            (unbounded_channel(), std::sync::mpsc::channel());
        let runtime = build_runtime()?;
        std::thread::spawn(move || {
            if let Err(error) = runtime.block_on(serve_writes(ChurnQueue { writes, replies })) {
                eprintln!("the writer failed: {error:#}");
            }
        });
        Ok(Self {
            writes: write_sender,
            replies: reply_receiver,
            random: SmallRng::seed_from_u64(1),
            idle_keys: Vec::new(),
            due_renewals: VecDeque::new(),
            records: Vec::new(),
            pending_count: 0,
            last_revision: 0,
        })
    }

    pub(crate) fn preload_rules(&mut self, rule_count: usize) -> Result<()> {
        while self.idle_keys.len() < rule_count {
            let previous_count = self.idle_keys.len();
            for _ in 0..(rule_count - previous_count).min(PRELOAD_BATCH_LENGTH) {
                let spec = generate_spec(&mut self.random);
                self.send_write(read_clock(), Write::Create(spec))?;
            }
            self.collect_records()?;
            anyhow::ensure!(
                self.idle_keys.len() > previous_count,
                "every write was refused after {previous_count} rules"
            );
        }
        Ok(())
    }

    /// Sends one write at each of `times`, whether or not earlier ones were answered. A load that
    /// is measured from `measured_from` also has the new floods and the victims of `options`.
    pub(crate) fn run_churn(
        &mut self,
        times: impl Iterator<Item = Duration>,
        measured_from: Option<Duration>,
        options: &TrialOptions,
    ) -> Result<Vec<WriteRecord>> {
        let flood_interval = measured_from
            .and(options.flood_interval_ms)
            .map(Duration::from_millis);
        let mut victims_at = measured_from
            .filter(|_| options.victims > 0)
            .map(|start| start + Duration::from_secs(options.fault_at_s));
        let mut last_flood_at = read_clock();
        for (index, time) in times.enumerate() {
            while self.receive_reply(time.saturating_sub(read_clock()))? {}
            if flood_interval.is_some_and(|interval| time >= last_flood_at + interval) {
                last_flood_at = time;
                let matcher = generate_spec(&mut self.random).matcher;
                self.send_write(time, Write::Propose(matcher))?;
            }
            // The subscribers report the victims when they receive an allowlist entry.
            if victims_at.take_if(|due| *due <= time).is_some() {
                let spec = RuleSpec {
                    action: Action::Allow,
                    ..generate_spec(&mut self.random)
                };
                self.send_write(time, Write::Create(spec))?;
            }
            let write = match options.automatic_ttl_s {
                Some(ttl_s) => self.generate_proposal(index, time, Duration::from_secs(ttl_s)),
                None => Some(self.generate_operator_write(index)),
            };
            write
                .map(|write| self.send_write(time, write))
                .transpose()?;
        }
        self.collect_records()
    }

    fn generate_operator_write(&mut self, index: usize) -> Write {
        let spec = generate_spec(&mut self.random);
        if index.is_multiple_of(3) || self.idle_keys.is_empty() {
            return Write::Create(spec);
        }
        let key = self
            .idle_keys
            .swap_remove(self.random.random_range(0..self.idle_keys.len()));
        if index % 3 == 1 {
            Write::Update(key, spec)
        } else {
            Write::Withdraw(key)
        }
    }

    /// Creates a rule or renews one. Every third change is an expiry, which needs no write.
    fn generate_proposal(&mut self, index: usize, time: Duration, ttl: Duration) -> Option<Write> {
        let (_, matcher) = match index % 3 {
            0 => {
                let matcher = generate_spec(&mut self.random).matcher;
                self.due_renewals.push_back((time + ttl / 2, matcher));
                self.due_renewals.back().cloned()
            }
            1 => self.due_renewals.pop_front_if(|(due, _)| *due <= time),
            _ => None,
        }?;
        Some(Write::Propose(matcher))
    }

    fn send_write(&mut self, scheduled_at: Duration, write: Write) -> Result<()> {
        let (existing_key, kind) = match write {
            Write::Create(_) => (None, WriteKind::Routine),
            Write::Update(key, _) => (Some(key), WriteKind::Routine),
            Write::Withdraw(_) => (None, WriteKind::Withdrawal),
            Write::Propose(_) => (None, WriteKind::Proposal),
        };
        self.writes
            .send((self.records.len(), write))
            .ok()
            .context("the writer has stopped")?;
        self.records.push(WriteRecord {
            scheduled_at,
            replied_at: scheduled_at,
            saved: None,
            kind,
            existing_key,
        });
        self.pending_count += 1;
        Ok(())
    }

    /// Records one reply, and returns whether one arrived within `timeout`.
    fn receive_reply(&mut self, timeout: Duration) -> Result<bool> {
        let (index, saved) = match self.replies.recv_timeout(timeout) {
            Ok(reply) => reply,
            Err(RecvTimeoutError::Timeout) => return Ok(false),
            Err(RecvTimeoutError::Disconnected) => bail!("the writer has stopped"),
        };
        let record = &mut self.records[index];
        (record.replied_at, record.saved) = (read_clock(), saved);
        self.idle_keys.extend(
            saved
                .map(|saved| saved.key)
                .filter(|_| record.kind == WriteKind::Routine)
                .or(record.existing_key),
        );
        self.last_revision = self
            .last_revision
            .max(saved.map_or(0, |saved| saved.revision));
        self.pending_count -= 1;
        Ok(true)
    }

    fn collect_records(&mut self) -> Result<Vec<WriteRecord>> {
        while self.pending_count > 0 {
            anyhow::ensure!(
                self.receive_reply(REPLY_TIMEOUT)?,
                "{} writes had no reply within {REPLY_TIMEOUT:?}",
                self.pending_count
            );
        }
        Ok(std::mem::take(&mut self.records))
    }
}
