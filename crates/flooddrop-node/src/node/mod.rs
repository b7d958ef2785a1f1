//! [`Node`], its inputs and the order in which it processes them.

mod decision;
mod enforcement;
mod log;
mod operator;
mod peer;
mod publishing;
mod query;
mod round;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use flooddrop_core::{
    Endpoint, LinkEvent, MonotonicTime, PeerIdentity, RuleId, Sample, ServerId, StreamVerifier,
};
use flooddrop_detect::{Detector, DetectorConfig};
use flooddrop_log::{ClientConfig, LogClient, LogState, RequestId};
use flooddrop_site::{Site, SiteConfig, SiteError, SiteEvent};
use serde::de::DeserializeOwned;

use crate::format::{decode_value, encode_value, hash_value};
use crate::gate::Gate;
use crate::local_rules::{EndCause, LocalRules};
use crate::lost_time::LostTime;
use crate::overrides::{Overrides, Register};
use crate::publisher::Publisher;
use crate::pulse::PulseHistory;
use crate::repair::Repair;
use crate::storage::RecordFile;
use crate::summary::{ControlSummary, SiteSummary};
use crate::suppressions::SuppressionIndex;
use crate::{
    DestinationModes, EnforcementLevel, Event, NodeCounters, Output, SiteStatus, StorageCommand,
    StoredState, TrafficRates,
};

const INITIAL_ROUND_LIMIT: u64 = 1 << 40;

/// The settings of a [`Node`].
#[derive(Clone)]
pub struct NodeConfig {
    /// The site exchange. Its `session_seed` seeds everything else, `initial_round` included.
    pub site: SiteConfig,
    /// All replicas of the log.
    pub replicas: Vec<Endpoint>,
    /// Checks the replicas' signatures on the log's stream.
    pub verifier: Arc<dyn StreamVerifier>,
}

fn decode_stored<T: DeserializeOwned>(bytes: Option<Bytes>) -> Option<T> {
    decode_value(&bytes?)
}

/// One server's logic.
///
/// After [`new`](Self::new) and each call that takes `&mut self`, drain
/// [`poll_output`](Self::poll_output) and set a timer to [`poll_timeout`](Self::poll_timeout). The
/// queries then describe exactly what the filter enforces.
pub struct Node {
    identity: PeerIdentity,
    /// The time of the input being processed.
    now: MonotonicTime,
    start_time: MonotonicTime,
    /// The detector takes the corrected time, so that its samples age during a suspension.
    lost_time: LostTime,
    /// A monotonic time and the wall-clock time in milliseconds at that moment. It is only shown.
    wall_clock: (MonotonicTime, u64),

    site: Site<SiteSummary>,
    members: Vec<Endpoint>,
    configured_revocations: Vec<ServerId>,
    detector: Detector,
    log: LogClient,

    /// The last merged round.
    site_status: SiteStatus,
    control: ControlSummary,
    /// The first round that this process merged with a peer.
    first_shared_round: Option<u64>,
    traffic_rates: TrafficRates,

    gate: Gate,
    local_rules: LocalRules,
    overrides: Overrides,
    suppressions: SuppressionIndex,
    /// The global rules that the collateral guard holds.
    held_rules: BTreeSet<RuleId>,
    /// The rules that the filter only observes.
    observed_rules: BTreeSet<RuleId>,
    modes: DestinationModes,

    pulses: PulseHistory,
    repair: Repair,
    publisher: Publisher,
    proposals_in_flight: BTreeMap<RequestId, RuleId>,
    /// The local rule that each pending suppression withdraws.
    local_withdrawals: BTreeMap<RequestId, RuleId>,

    /// The wall-clock start of each ongoing attack, by its ID.
    attack_start_times: BTreeMap<u64, u64>,

    record_file: RecordFile,
    has_unstored_tombstones: bool,
    next_baseline_write: MonotonicTime,
    next_local_refusal_event: MonotonicTime,

    counters: NodeCounters,
    /// The events of the input being processed. They take effect together.
    events: Vec<Event>,
    outputs: VecDeque<Output>,
}

impl Node {
    /// Creates a node from what earlier processes stored. `unix_ms` is the wall-clock time at `now`.
    pub fn new(
        config: NodeConfig,
        stored: StoredState,
        now: MonotonicTime,
        unix_ms: u64,
    ) -> Result<Self, SiteError> {
        let NodeConfig {
            mut site,
            replicas,
            verifier,
        } = config;
        let registers: Vec<Register> = decode_stored(stored.overrides).unwrap_or_default();
        // After a restart of the whole site, rounds must not repeat, because they enter the IDs of
        // local rules, and must be later than every stored override.
        let stamp_rounds = registers.iter().map(|register| register.stamp.0);
        site.initial_round = stamp_rounds.fold(
            hash_value(&site.session_seed) % INITIAL_ROUND_LIMIT,
            u64::max,
        );
        let (identity, seed) = (site.local.identity, site.session_seed);
        let [_, _, _, _, clock_origin @ ..] = hash_value(&seed).to_le_bytes();
        let mut state = LogState::default();
        let unusable_records = stored
            .records
            .into_iter()
            .skip_while(|record| state.apply_record(record).is_ok())
            .count() as u64;
        let client_config = ClientConfig {
            identity,
            replicas,
            verifier,
            seed,
            history_bytes: ClientConfig::DEFAULT_HISTORY_BYTES,
        };
        let mut node = Self {
            identity,
            now,
            start_time: now,
            lost_time: LostTime::new(now, clock_origin),
            wall_clock: (now, unix_ms),
            members: vec![site.local],
            configured_revocations: site.revoked.clone(),
            site: Site::new(site, now)?,
            detector: Detector::new(DetectorConfig {
                site: identity.site,
                server: identity.server,
                seed,
            }),
            gate: Gate::new(decode_stored(stored.mark)),
            suppressions: SuppressionIndex::from_state(&state),
            log: LogClient::new(client_config, state, now),
            site_status: SiteStatus::default(),
            control: ControlSummary::default(),
            first_shared_round: None,
            traffic_rates: TrafficRates::default(),
            local_rules: LocalRules::default(),
            overrides: Overrides::default(),
            held_rules: BTreeSet::new(),
            observed_rules: BTreeSet::new(),
            modes: DestinationModes::default(),
            pulses: PulseHistory::default(),
            repair: Repair::default(),
            publisher: Publisher::default(),
            proposals_in_flight: BTreeMap::new(),
            local_withdrawals: BTreeMap::new(),
            attack_start_times: BTreeMap::new(),
            record_file: RecordFile::default(),
            has_unstored_tombstones: false,
            next_baseline_write: now + round::BASELINE_WRITE_INTERVAL,
            next_local_refusal_event: now,
            counters: NodeCounters {
                unusable_records,
                ..NodeCounters::default()
            },
            events: Vec::new(),
            outputs: VecDeque::new(),
        };
        node.restore_local_state(
            registers,
            decode_stored(stored.tombstones).unwrap_or_default(),
        );
        if let Some(baseline) = &stored.baseline {
            node.import_baseline(baseline);
        }
        node.update_revocations();
        if node.gate.validates_cursor(node.log.state().cursor()) {
            node.raise_enforcement_level(EnforcementLevel::Full);
        } else {
            node.log.request_barrier(now);
        }
        node.finish_input();
        Ok(node)
    }

    fn restore_local_state(&mut self, registers: Vec<Register>, tombstones: Vec<(u64, EndCause)>) {
        for register in registers {
            self.overrides.merge_register(register);
        }
        for (number, cause) in tombstones {
            self.local_rules.insert_tombstone(number, cause);
        }
    }

    /// Sets the wall-clock time at `now`. It is only used for the times that rules and attacks show.
    pub const fn set_wall_clock(&mut self, now: MonotonicTime, unix_ms: u64) {
        self.wall_clock = (now, unix_ms);
    }

    /// Sets this server's part of the site's totals.
    pub const fn set_traffic_rates(&mut self, rates: TrafficRates) {
        self.traffic_rates = rates;
    }

    /// Adds samples from the filter. This causes no output.
    pub fn add_samples(&mut self, now: MonotonicTime, samples: &[Sample]) {
        // Until the filter has an allowlist, its samples include allowlisted traffic.
        if self.gate.level() == EnforcementLevel::None {
            return;
        }
        let now = self.lost_time.correct_time(now);
        for sample in samples {
            if self.suppressions.suppresses_header(&sample.header) {
                self.counters.suppressed_samples += 1;
                self.detector.add_suppressed_sample(now, sample);
            } else {
                self.counters.samples += 1;
                self.detector.add_sample(now, sample);
            }
        }
    }

    /// Handles a datagram from the site's UDP socket.
    pub fn handle_datagram(&mut self, now: MonotonicTime, datagram: &[u8]) {
        self.begin_input(now);
        self.site.handle_datagram(now, datagram);
        self.finish_input();
    }

    /// Handles an event of a connection of the Log service, inbound or outbound.
    pub fn handle_link_event(&mut self, now: MonotonicTime, event: LinkEvent) {
        self.begin_input(now);
        self.log.handle_link_event(now, event);
        self.finish_input();
    }

    /// Runs the timers that are due. Pass in waiting datagrams and samples first.
    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        self.begin_input(now);
        self.propose_due_queries();
        self.site.handle_timeout(now);
        if self.log.poll_timeout() <= now {
            self.log.handle_timeout(now);
        }
        self.finish_input();
    }

    /// Reports that a record was not written. Filtering goes on, and the file is rewritten later.
    pub fn handle_storage_failure(&mut self, now: MonotonicTime) {
        self.record_file.record_failure(now);
    }

    /// Returns when to call [`handle_timeout`](Self::handle_timeout). If that time has been reached,
    /// call it without waiting for a timer tick.
    pub fn poll_timeout(&self) -> MonotonicTime {
        let timeouts = [
            self.local_rules.next_expiry(),
            self.repair.poll_timeout(),
            self.detector.has_due_proposals().then_some(self.now),
        ];
        timeouts.into_iter().flatten().fold(
            self.site.poll_timeout().min(self.log.poll_timeout()),
            MonotonicTime::min,
        )
    }

    /// Returns the next action.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn get_detector_time(&self) -> MonotonicTime {
        self.lost_time.correct_time(self.now)
    }

    fn begin_input(&mut self, now: MonotonicTime) {
        self.now = now;
        // The narrower parts of a held rule replace it at this site for as long as it lives.
        self.local_rules.expire_rules(self.now, |rule| {
            let mut covering = self.log.state().rules().iter_covering(&rule.matcher);
            covering.any(|global| self.held_rules.contains(&global.decode_id()))
        });
    }

    /// Handles everything that the input caused, then queues the writes and the filter's changes.
    fn finish_input(&mut self) {
        loop {
            if let Some(event) = self.log.poll_event() {
                self.handle_log_event(event);
            } else if let Some(event) = self.site.poll_event() {
                self.handle_site_event(event);
            } else {
                break;
            }
        }
        self.send_repair_request();
        self.outputs
            .extend(std::iter::from_fn(|| self.site.poll_transmit()).map(Output::Datagram));
        self.queue_link_commands();
        self.flush_events();
    }

    fn queue_link_commands(&mut self) {
        self.outputs
            .extend(std::iter::from_fn(|| self.log.poll_link_command()).map(Output::Link));
    }

    fn handle_site_event(&mut self, event: SiteEvent<SiteSummary>) {
        match event {
            SiteEvent::ContributionRequested { round } => self.contribute_summary(round),
            SiteEvent::Merged {
                round,
                summary,
                contributor_count,
                member_count,
            } => {
                self.handle_merged_round(round, &summary, contributor_count, member_count);
            }
            SiteEvent::Message { sender, payload } => self.handle_peer_message(sender, &payload),
            SiteEvent::MembersChanged => {
                self.members = self.site.members();
                self.log.set_members(self.now, self.members.iter().copied());
            }
        }
    }

    fn flush_events(&mut self) {
        self.collect_local_changes();
        if std::mem::take(&mut self.has_unstored_tombstones) {
            let tombstones = encode_value(&self.local_rules.list_tombstones());
            self.queue_write(StorageCommand::WriteTombstones(tombstones.into()));
        }
        if !self.events.is_empty() {
            self.outputs
                .push_back(Output::Apply(std::mem::take(&mut self.events)));
        }
    }

    fn queue_write(&mut self, command: impl Into<Option<StorageCommand>>) {
        self.outputs.extend(command.into().map(Output::Storage));
    }

    fn convert_to_unix_ms(&self, time: MonotonicTime) -> u64 {
        let (reference_time, unix_ms) = self.wall_clock;
        unix_ms
            .saturating_add(time.as_millis())
            .saturating_sub(reference_time.as_millis())
    }
}
