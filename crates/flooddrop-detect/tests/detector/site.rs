//! A site of detectors with a lossless exchange and one shared rule list.

use std::time::Duration;

use flooddrop_core::{
    Action, Match, MergeableSummary, MonotonicTime, PacketHeader, Policy, RuleId, ServerId, SiteId,
};
use flooddrop_detect::{
    AttackEvent, Decision, Detector, DetectorConfig, NewRule, RuleList, Summary,
};
use flooddrop_traffic::{FlowGenerator, ScenarioContext, parse_flows};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

pub(crate) const WEB: &str = r#"
    dst_addr = { over = "198.18.0.0/20", zipf = 1.0 }
    protocol = "tcp"
    dst_port = { choice = [443, 80], weights = [9, 1] }
    tcp_flags = { choice = ["A", "PA", "S", "FA", "R"], weights = [60, 32, 4, 3, 1] }
    length = { choice = ["52-90", "91-1399", "1400-1500"], weights = [6, 2, 2] }
    ttl = ["44-60", "108-124"]"#;
pub(crate) const SYN_FLOOD: &str = r#"
    dst_addr = "198.18.0.1"
    protocol = "tcp"
    dst_port = 443
    tcp_flags = "S"
    length = 40"#;
pub(crate) const RANDOM_UDP: &str = r#"
    dst_addr = "198.18.0.1"
    protocol = "udp""#;
const ROUND_INTERVAL_MS: u64 = 50;
const EXTRA_ROUND_MS: u64 = 5;

/// Returns `fields` with the lines of `overrides` in place of those with the same keys.
pub(crate) fn override_fields(fields: &str, overrides: &str) -> String {
    let mut table: toml::Table = fields.parse().unwrap();
    table.extend(overrides.replace(';', "\n").parse::<toml::Table>().unwrap());
    let lines: Vec<_> = table
        .iter()
        .map(|(key, value)| format!("{key} = {value}"))
        .collect();
    lines.join("\n")
}

/// Creates a generator for a scenario's `[flow.fields]` table.
pub(crate) fn create_generator(fields: &str, stream_seed: u64) -> FlowGenerator {
    let text = format!("[[flow]]\nname = 'test'\nkind = 'flood'\npps = 1\n[flow.fields]\n{fields}");
    let context = ScenarioContext {
        path: "test.toml".as_ref(),
        text: &text,
        seed: 1,
        duration_s: 1.0,
        site_count: 1,
        servers_per_site: 1,
    };
    FlowGenerator::new(&parse_flows(&context).unwrap()[0], stream_seed)
}

pub(crate) struct TestFlow {
    generator: FlowGenerator,
    pub(crate) pps: f64,
    pub(crate) sampling_rate: u32,
    /// The only server that receives the flow.
    pub(crate) server: Option<usize>,
    /// Changes each header, given the time in milliseconds.
    pub(crate) modify: fn(&mut PacketHeader, u32),
    pub(crate) passed_sample_count: usize,
    /// The expected number of samples until the next one.
    next_sample: f64,
}

pub(crate) struct TestSite {
    pub(crate) detectors: Vec<Detector>,
    pub(crate) flows: Vec<TestFlow>,
    pub(crate) table: RuleList,
    pub(crate) now: MonotonicTime,
    /// Samples are delivered once in this interval.
    pub(crate) batch_interval_ms: u64,
    /// The first server's decisions.
    pub(crate) decisions: Vec<Decision>,
    /// Each round's contributions.
    pub(crate) rounds: Vec<Vec<Summary>>,
    /// Whether a miner's first contribution after it has proposed is lost.
    pub(crate) loses_proposals: bool,
    /// Whether all servers must make the same decisions.
    pub(crate) requires_agreement: bool,
    /// The least time between two rounds.
    pub(crate) round_duration_ms: u64,
    next_round_ms: u64,
    rng: SmallRng,
}

impl TestSite {
    pub(crate) fn new(server_count: u32) -> Self {
        Self::with_policy(server_count, Policy::default())
    }

    pub(crate) fn with_policy(server_count: u32, policy: Policy) -> Self {
        let seed = std::env::var("FLOODDROP_TEST_SEED").map_or(1, |text| text.parse().unwrap());
        let protected_prefixes =
            ["198.18.0.0/15", "2001:db8::/32"].map(|text| text.parse().unwrap());
        let policy = Policy {
            protected_prefixes: protected_prefixes.into(),
            ..policy
        };
        let create_detector = |index| {
            let mut detector = Detector::new(DetectorConfig {
                site: SiteId(0),
                server: ServerId(index),
                seed,
            });
            detector.set_policy(&policy);
            detector.set_members((0..server_count).map(ServerId));
            detector
        };
        Self {
            detectors: (0..server_count).map(create_detector).collect(),
            flows: Vec::new(),
            table: RuleList::default(),
            now: MonotonicTime::ZERO,
            batch_interval_ms: 1,
            decisions: Vec::new(),
            rounds: Vec::new(),
            loses_proposals: false,
            requires_agreement: true,
            round_duration_ms: 0,
            next_round_ms: 0,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Creates a site that has taken 1 Mpps of web traffic per server for 5 s.
    pub(crate) fn with_web_baseline(server_count: u32, policy: Policy) -> Self {
        let mut site = Self::with_policy(server_count, policy);
        site.add_flow(f64::from(server_count) * 1e6, WEB);
        site.run_for(5000);
        site
    }

    pub(crate) fn add_flow(&mut self, pps: f64, fields: &str) -> &mut TestFlow {
        let generator = create_generator(fields, self.rng.random());
        self.flows.push(TestFlow {
            generator,
            pps,
            sampling_rate: 1000,
            server: None,
            modify: |_, _| {},
            passed_sample_count: 0,
            next_sample: 1.0,
        });
        self.flows.last_mut().unwrap()
    }

    pub(crate) fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            if self.now.as_millis().is_multiple_of(self.batch_interval_ms) {
                self.deliver_samples();
            }
            if self.now.as_millis() >= self.next_round_ms {
                self.run_round();
            }
        }
    }

    fn deliver_samples(&mut self) {
        for flow in &mut self.flows {
            flow.next_sample -=
                flow.pps / f64::from(flow.sampling_rate) * self.batch_interval_ms as f64 / 1e3;
            while flow.next_sample < 0.0 {
                flow.next_sample -= (1.0 - self.rng.random::<f64>()).ln();
                let mut header = flow.generator.draw_header();
                (flow.modify)(&mut header, self.now.as_millis().try_into().unwrap());
                let sample = self.table.build_sample(header, flow.sampling_rate);
                flow.passed_sample_count += usize::from(sample.rule.is_none());
                let server = flow
                    .server
                    .unwrap_or_else(|| self.rng.random_range(0..self.detectors.len()));
                self.detectors[server].add_sample(self.now, &sample);
            }
        }
    }

    fn run_round(&mut self) {
        let (now, round) = (self.now, self.rounds.len() as u64);
        let contributions: Vec<_> = self
            .detectors
            .iter_mut()
            .map(|detector| detector.build_summary(now, round))
            .collect();
        let merged = merge_summaries(&contributions);
        self.rounds.push(contributions);
        let decisions: Vec<_> = self
            .detectors
            .iter_mut()
            .map(|detector| detector.handle_merged(now, round, &merged, &self.table))
            .collect();
        for decision in decisions.iter().filter(|_| self.requires_agreement) {
            assert_eq!(
                decision.new_rules, decisions[0].new_rules,
                "servers disagree in round {round}"
            );
            assert_eq!(
                decision.renewals, decisions[0].renewals,
                "servers disagree in round {round}"
            );
        }
        for new_rule in &decisions[0].new_rules {
            self.install_rule(RuleId::Local, SiteId(0), new_rule.clone());
        }
        let mut is_urgent = decisions.iter().any(|decision| decision.start_next_round);
        for detector in &mut self.detectors {
            let has_proposed = detector.propose_queries(now);
            if has_proposed && self.loses_proposals {
                detector.build_summary(now, round);
            }
            is_urgent |= has_proposed;
        }
        self.next_round_ms = now.as_millis()
            + if is_urgent {
                EXTRA_ROUND_MS
            } else {
                ROUND_INTERVAL_MS
            }
            .max(self.round_duration_ms);
        self.decisions.push(decisions[0].clone());
    }

    /// Installs a rule of `site`, and returns the number of servers that hold it at once.
    pub(crate) fn install_rule(
        &mut self,
        create_id: fn(u64) -> RuleId,
        site: SiteId,
        new_rule: NewRule,
    ) -> usize {
        let rule = self.table.add_rule(create_id, site, new_rule);
        let holds = self
            .detectors
            .iter_mut()
            .map(|detector| detector.handle_rule_added(self.now, rule));
        let hold_count = holds.filter(|is_held| *is_held).count();
        if hold_count > 0 {
            self.next_round_ms = self.now.as_millis() + EXTRA_ROUND_MS;
        }
        hold_count
    }

    pub(crate) fn list_drop_matches(&self) -> Vec<&Match> {
        let drop_rules = self
            .table
            .rules
            .iter()
            .filter(|rule| rule.action == Action::Drop);
        drop_rules.map(|rule| &rule.matcher).collect()
    }

    pub(crate) fn list_attack_events(&self) -> Vec<&AttackEvent> {
        self.decisions
            .iter()
            .flat_map(|decision| &decision.attack_events)
            .collect()
    }

    fn measure_dropped_fraction(&self, fields: &str) -> f64 {
        let matches = self.list_drop_matches();
        let is_dropped =
            |header: &PacketHeader| matches.iter().any(|matcher| matcher.matches(header));
        create_generator(fields, u64::MAX)
            .take(10_000)
            .filter(is_dropped)
            .count() as f64
            / 1e4
    }

    #[track_caller]
    pub(crate) fn assert_dropped(&self, fields: &str) {
        let fraction = self.measure_dropped_fraction(fields);
        assert!(
            fraction >= 0.99,
            "only {fraction} of\n{fields}\nis dropped by {:#?}",
            self.list_drop_matches()
        );
    }

    #[track_caller]
    pub(crate) fn assert_passed(&self, fields: &str) {
        let fraction = self.measure_dropped_fraction(fields);
        assert!(
            fraction <= 0.01,
            "{fraction} of\n{fields}\nis dropped by {:#?}",
            self.list_drop_matches()
        );
    }

    #[track_caller]
    pub(crate) fn assert_no_drop_rule(&self) {
        assert_eq!(self.list_drop_matches(), Vec::<&Match>::new());
    }
}

pub(crate) fn merge_summaries(contributions: &[Summary]) -> Summary {
    let mut merged = contributions[0].clone();
    for contribution in &contributions[1..] {
        merged.merge(contribution);
    }
    merged.compact();
    merged
}
