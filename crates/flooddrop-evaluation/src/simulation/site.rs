//! A model of one site's rounds: every summary is encoded, decoded and merged, with no sockets.

use std::collections::BTreeSet;
use std::rc::Rc;

use anyhow::{Context, Result};
use flooddrop_core::{
    Author, MergeableSummary, MonotonicTime, Origin, Rule, RuleId, ServerId, SiteId,
};
use flooddrop_detect::{Decision, DetectorConfig, NewRule, Summary};
use rand::{RngExt, SeedableRng};

use super::rules::{Log, RuleTable, Rules};
use super::server::Server;
use super::traffic::SiteTraffic;
use super::{Random, Trace};
use crate::Scenario;
use crate::record::Snapshot;

const ROUND_PERIOD_S: f64 = 0.1;
/// From the contributions to the merged summary.
const EXCHANGE_S: f64 = 0.002;
/// From a request for a round to its start. It stands for the detector's CPU time too.
const REQUEST_DELAY_S: f64 = 0.004;
/// The token bucket of requested rounds.
const REQUEST_BURST: f64 = 20.0;
const REQUESTS_PER_S: f64 = 5.0;

pub(super) struct Site<'a> {
    scenario: &'a Scenario,
    id: SiteId,
    random: Random,
    traffic: SiteTraffic<'a>,
    servers: Vec<Option<Server>>,
    /// The union of the servers' decisions. A server that misses a round is repaired in its next one.
    local_rules: RuleTable,
    global_rules: Rules,
    round: u64,
    round_start_s: f64,
    /// The merged summary of the round in progress.
    merged: Option<Summary>,
    /// When the token bucket of requested rounds was or will be empty.
    bucket_empty_s: f64,
    pub(super) snapshots: Vec<Snapshot>,
    pub(super) rule_count: usize,
}

impl<'a> Site<'a> {
    pub(super) fn new(scenario: &'a Scenario, id: SiteId, mut random: Random) -> Self {
        Self {
            scenario,
            id,
            traffic: SiteTraffic::new(scenario, id.0.into(), Random::from_rng(&mut random)),
            servers: (0..scenario.fleet.servers_per_site).map(|_| None).collect(),
            local_rules: RuleTable::new(scenario),
            global_rules: Rules::default(),
            round: 1,
            round_start_s: random.random_range(0.0..ROUND_PERIOD_S),
            merged: None,
            bucket_empty_s: f64::NEG_INFINITY,
            snapshots: Vec::new(),
            rule_count: 0,
            random,
        }
    }

    pub(super) fn get_next_event_s(&self) -> f64 {
        self.round_start_s
            + if self.merged.is_some() {
                EXCHANGE_S
            } else {
                0.0
            }
    }

    /// Advances to `time_s`, which is at most [`Self::get_next_event_s`].
    pub(super) fn advance_time(&mut self, time_s: f64, log: &mut Log, trace: Trace) -> Result<()> {
        let site = self.id.0;
        let trace: Trace = &mut |line| trace(format_args!("{time_s:8.3} s, site {site}: {line}"));
        self.traffic
            .generate_until(time_s, |server, sample_s, header| {
                if let Some(server) = &mut self.servers[server] {
                    server.add_sample(
                        convert_time(sample_s),
                        header,
                        self.scenario.fleet.sample_rate,
                    );
                }
            });
        self.apply_outages(time_s);
        if self.get_next_event_s() <= time_s {
            match self.merged.take() {
                None => self.merged = Some(self.merge_summaries(time_s)?),
                Some(merged) => self.finish_round(time_s, &merged, log, trace),
            }
        }
        if self.merged.is_none() {
            self.receive_global_rules(time_s, &log.table.rules);
        }
        self.record_snapshot(time_s);
        Ok(())
    }

    fn apply_outages(&mut self, time_s: f64) {
        let servers = 0..self.servers.len();
        let running: Vec<_> = servers
            .map(|server| self.scenario.is_running(self.id.0.into(), server, time_s))
            .collect();
        if self
            .servers
            .iter()
            .map(Option::is_some)
            .eq(running.iter().copied())
        {
            return;
        }
        self.traffic.set_running(&running);
        for ((number, slot), is_running) in (0..).zip(&mut self.servers).zip(running) {
            if !is_running {
                *slot = None;
            } else if slot.is_none() {
                let config = DetectorConfig {
                    site: self.id,
                    server: ServerId(number),
                    seed: self.random.random(),
                };
                slot.insert(Server::new(config, &self.scenario.policy))
                    .set_global_rules(convert_time(time_s), &self.global_rules);
            }
        }
    }

    fn merge_summaries(&mut self, time_s: f64) -> Result<Summary> {
        let mut merged = Summary::default();
        for server in self.servers.iter_mut().flatten() {
            let summary = server
                .detector
                .build_summary(convert_time(time_s), self.round);
            if !self.random.random_bool(self.scenario.fleet.control_loss) {
                merged.merge(&encode_and_decode(&summary)?);
            }
        }
        merged.compact();
        encode_and_decode(&merged)
    }

    fn finish_round(&mut self, time_s: f64, merged: &Summary, log: &mut Log, trace: Trace) {
        let (now, round) = (convert_time(time_s), self.round);
        self.round += 1;
        self.round_start_s += ROUND_PERIOD_S;
        for id in self.local_rules.expire_rules(time_s) {
            trace(format_args!("{id} expires"));
        }
        let mut previous_decision = Decision::default();
        for index in 0..self.servers.len() {
            let is_lost = self.random.random_bool(self.scenario.fleet.control_loss);
            let Some(mut server) = self.servers[index].take_if(|_| !is_lost) else {
                continue;
            };
            let mut decision = server.handle_merged(now, round, merged, log.is_full());
            if std::mem::take(&mut decision.start_next_round) {
                self.request_round(time_s);
            }
            if decision != previous_decision {
                self.apply_decision(time_s, &decision, &server.held_ids, log, trace);
                previous_decision = decision;
            }
            server.set_local_rules(now, &self.local_rules.rules);
            self.servers[index] = Some(server);
        }
    }

    fn apply_decision(
        &mut self,
        time_s: f64,
        decision: &Decision,
        held_ids: &BTreeSet<RuleId>,
        log: &mut Log,
        trace: Trace,
    ) {
        for event in &decision.attack_events {
            let (kind, attack) = (event.kind, &event.attack);
            trace(format_args!(
                "attack {kind:?}: {}, {} pps, {:?}",
                attack.victim, attack.excess_pps, attack.status
            ));
        }
        for hold in &decision.holds {
            trace(format_args!("{hold:?}"));
        }
        let mut renewals = decision.renewals.clone();
        for rule in &decision.new_rules {
            let tables = [&self.local_rules, &log.table].into_iter();
            let covering_id = tables
                .flat_map(|table| table.iter_covering(&rule.matcher, rule.action))
                .find(|id| !held_ids.contains(id));
            match covering_id {
                Some(id) => renewals.push(id),
                None => self.create_rule(time_s, rule.clone(), log, trace),
            }
        }
        for id in renewals {
            self.local_rules.renew_rule(time_s, id);
            match self.local_rules.rules.get(&id) {
                Some(rule) => log.propose_rule(time_s, rule),
                None => log.table.renew_rule(time_s, id),
            }
        }
    }

    fn create_rule(&mut self, time_s: f64, new_rule: NewRule, log: &mut Log, trace: Trace) {
        self.rule_count += 1;
        let rule = Rule {
            id: RuleId::Local(self.rule_count as u64),
            version: 1,
            origin: Origin::Automatic,
            action: new_rule.action,
            matcher: new_rule.matcher,
            created_at_unix_ms: convert_time(time_s).as_millis(),
            expires_at_unix_ms: None,
            author: Author {
                site: self.id,
                ..Author::default()
            },
            evidence: Some(new_rule.evidence.into()),
        };
        trace(format_args!(
            "{} {:?} {:?}",
            rule.id, rule.action, rule.matcher
        ));
        log.propose_rule(time_s, &rule);
        self.local_rules.insert_rule(time_s, rule);
    }

    fn receive_global_rules(&mut self, time_s: f64, rules: &Rules) {
        let previous = std::mem::replace(&mut self.global_rules, Rc::clone(rules));
        let mut holds_new_rule = false;
        for server in self.servers.iter_mut().flatten() {
            server.set_global_rules(convert_time(time_s), rules);
            holds_new_rule |= server.held_ids.iter().any(|id| !previous.contains_key(id));
        }
        if holds_new_rule {
            self.request_round(time_s);
        }
    }

    /// Moves the next round forward, as far as the token bucket allows.
    fn request_round(&mut self, time_s: f64) {
        let token_s = self
            .bucket_empty_s
            .max(time_s - REQUEST_BURST / REQUESTS_PER_S)
            + 1.0 / REQUESTS_PER_S;
        let start_s = token_s.max(time_s + REQUEST_DELAY_S);
        if start_s < self.round_start_s {
            (self.round_start_s, self.bucket_empty_s) = (start_s, token_s);
        }
    }

    fn record_snapshot(&mut self, time_s: f64) {
        let servers: Vec<_> = self
            .servers
            .iter()
            .map(|server| server.as_ref().map(|server| Rc::clone(&server.rule_set)))
            .collect();
        match self.snapshots.last_mut() {
            // Keeping the new pointers makes the next comparison cheap.
            Some(snapshot) if snapshot.servers == servers => snapshot.servers = servers,
            _ => self.snapshots.push(Snapshot { time_s, servers }),
        }
    }
}

fn encode_and_decode(summary: &Summary) -> Result<Summary> {
    let mut bytes = Vec::new();
    summary.encode(&mut bytes);
    Summary::decode(&bytes).context("an encoded summary does not decode")
}

fn convert_time(time_s: f64) -> MonotonicTime {
    MonotonicTime::ZERO + std::time::Duration::from_secs_f64(time_s)
}
