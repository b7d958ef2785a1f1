//! A site whose router applies every speaker's routes to steady flows.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use flooddrop_bgp::{FlowSpecAction, FlowSpecMatch, Route};
use flooddrop_core::{
    Connection, Match, MonotonicTime, PacketHeader, Prefix, Revision, RuleId, Sample, ServerId,
    Verdict,
};
use flooddrop_upstream::{
    CollateralLimits, DropRule, ExportConfig, Exporter, RuleState, ServerView, SessionSummary,
    UpstreamReport, UpstreamSummary,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

pub(crate) const UPLINK_BPS: u64 = 1_000_000_000;
pub(crate) const ROUND_MS: u64 = 50;
/// Each flood's samples in one round, over all servers.
const SAMPLE_COUNT: usize = 24;
const LIMITS: CollateralLimits = CollateralLimits {
    victim_ppm: 8000,
    site_ppm: 800,
    service_ppm: 30_000,
};

pub(crate) fn parse_match(text: &str) -> Match {
    text.parse().unwrap()
}

/// Draws a packet of `matcher`, which needs a destination. Other fields are uniform, and TCP is the default.
pub(crate) fn draw_header(matcher: &Match, random: &mut SmallRng) -> PacketHeader {
    let family = matcher.get_family().unwrap();
    let mut header = PacketHeader::new(family.build_address(0), 6);
    [header.dst_addr, header.src_addr] = matcher.get_address_ranges().map(|range| {
        let [first, last] = range.map_or([0, u128::MAX], |range| range.bounds());
        // The low bits of an IPv4 range are zero, and `normalize` clears them again.
        random.random_range(first..=last | u128::MAX.unbounded_shr(family.bit_count().into()))
    });
    (header.src_port, header.dst_port) = (random.random_range(1024..=u16::MAX), random.random());
    (header.length, header.ttl) = (random.random_range(60..1500), random.random());
    header.tcp_flags = (matcher.tcp_flags).map_or(0x10, |flags| flags.value);
    for (field, range) in matcher.iter_ranges() {
        header.set_value(field, random.random_range(range.min..=range.max));
    }
    let mut states = Connection::ALL.into_iter();
    header.set_connection(
        states
            .find(|state| matcher.get_connection_set().contains(*state))
            .unwrap(),
    );
    header.normalize();
    header
}

/// One server's copy of the log, and its baseline.
#[derive(Clone, Default)]
pub(crate) struct View {
    pub(crate) revision: u64,
    pub(crate) site_size: usize,
    pub(crate) log_silence: Duration,
    /// The allowlist entries that the exporter has read.
    pub(crate) read_count: Cell<usize>,
    pub(crate) protected: Vec<Prefix>,
    pub(crate) rules: BTreeMap<RuleId, Match>,
    pub(crate) is_disabled: bool,
    pub(crate) allowlist: Vec<Match>,
    pub(crate) observed: Vec<Prefix>,
    pub(crate) blackholes: Vec<IpAddr>,
    pub(crate) baseline: Vec<PacketHeader>,
}

impl ServerView for View {
    fn get_revision(&self) -> Option<Revision> {
        Some(Revision(self.revision))
    }

    fn get_site_size(&self) -> usize {
        self.site_size
    }

    fn get_log_silence(&self) -> Duration {
        self.log_silence
    }

    fn get_protected_prefixes(&self) -> &[Prefix] {
        &self.protected
    }

    fn find_drop_rule(&self, id: RuleId) -> Option<DropRule> {
        Some(DropRule {
            matcher: self.rules.get(&id)?.clone(),
            id,
            is_group: false,
            collateral_ppm: 0,
            collateral_pps: 0,
        })
    }

    fn get_rule_state(&self, rule: &DropRule) -> RuleState {
        let covering = self
            .rules
            .iter()
            .filter(|(_, matcher)| rule.is_enforced_by(matcher));
        let ids: Vec<_> = covering.map(|(id, _)| *id).collect();
        RuleState {
            enforcing_ids: ids.clone(),
            counting_ids: ids,
            is_disabled: self.is_disabled,
        }
    }

    fn iter_exclusions(&self) -> impl Iterator<Item = Match> {
        (self.allowlist.iter().cloned()).inspect(|_| self.read_count.set(self.read_count.get() + 1))
    }

    fn iter_observed_prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.observed.iter().copied()
    }

    fn iter_blackholes(&self) -> impl Iterator<Item = IpAddr> {
        self.blackholes.iter().copied()
    }

    fn iter_baseline(&self, _: Prefix) -> impl Iterator<Item = &PacketHeader> {
        self.baseline.iter()
    }
}

pub(crate) struct Server {
    pub(crate) id: ServerId,
    pub(crate) exporter: Exporter,
    pub(crate) view: View,
    /// What the router holds from this server, and its version, while they have a session.
    pub(crate) announced: Option<(u64, BTreeSet<Route>)>,
    /// Whether the router takes neither a new session nor an UPDATE from this server.
    pub(crate) is_blocked: bool,
    /// Whether the server takes no part in the rounds. Its session stays.
    pub(crate) is_paused: bool,
    byte_count: u64,
    rule_bytes: BTreeMap<RuleId, u64>,
}

pub(crate) struct Site {
    pub(crate) servers: Vec<Server>,
    /// Each flood's packets, and the bit rate that reaches the router.
    pub(crate) floods: Vec<(Match, u64)>,
    pub(crate) legitimate_bps: u64,
    /// The rules that the first server renewed in the last round.
    pub(crate) renewals: Vec<RuleId>,
    pub(crate) random: SmallRng,
    pub(crate) now: MonotonicTime,
    /// The size of the largest merged summary so far.
    pub(crate) max_summary_bytes: usize,
    config: ExportConfig,
    round: u64,
}

pub(crate) const fn build_config() -> ExportConfig {
    ExportConfig {
        uplink_bps: Some(UPLINK_BPS),
        peer_count: 1,
        hold_time: Duration::from_secs(9),
        max_routes: 100,
        is_dry_run: false,
    }
}

impl Site {
    pub(crate) fn new(server_count: u32) -> Self {
        Self::with_config(server_count, build_config())
    }

    pub(crate) fn with_config(server_count: u32, config: ExportConfig) -> Self {
        let mut site = Self {
            servers: Vec::new(),
            floods: Vec::new(),
            legitimate_bps: UPLINK_BPS / 5,
            renewals: Vec::new(),
            random: SmallRng::seed_from_u64(1),
            now: MonotonicTime::ZERO,
            max_summary_bytes: 0,
            config,
            round: 0,
        };
        let view = View {
            revision: 1,
            site_size: server_count as usize,
            protected: ["198.18.0.0/15", "2001:db8::/32"]
                .map(|text| text.parse().unwrap())
                .into(),
            ..View::default()
        };
        for id in 0..server_count {
            site.start_server(ServerId(id), view.clone());
        }
        site.run_for_ms(300);
        site
    }

    pub(crate) fn start_server(&mut self, id: ServerId, view: View) {
        self.servers.push(Server {
            id,
            exporter: Exporter::new(self.config.clone(), LIMITS, id),
            view,
            announced: None,
            is_blocked: false,
            is_paused: false,
            byte_count: 0,
            rule_bytes: BTreeMap::new(),
        });
    }

    /// Applies `change` to every running server's log, as one revision.
    pub(crate) fn change_log(&mut self, change: impl Fn(&mut View)) {
        for server in self.servers.iter_mut().filter(|server| !server.is_paused) {
            change(&mut server.view);
            server.view.revision += 1;
            server
                .exporter
                .handle_exclusion_change(self.now, &server.view);
        }
    }

    /// Adds `entry` to every server's allowlist, or else removes the last entry, as one revision.
    pub(crate) fn edit_allowlist(&mut self, entry: Option<&Match>) {
        for Server { view, exporter, .. } in &mut self.servers {
            match entry {
                Some(entry) => view.allowlist.push(entry.clone()),
                None => drop(view.allowlist.pop()),
            }
            view.revision += 1;
            exporter.edit_exclusions(self.now, entry.cloned().into_iter(), entry.is_none(), view);
        }
    }

    /// Adds `count` samples of `flow` to the site's baseline.
    pub(crate) fn add_baseline(&mut self, flow: &str, count: usize) {
        let (flow, server_count) = (parse_match(flow), self.servers.len());
        for index in 0..count {
            let header = draw_header(&flow, &mut self.random);
            self.servers[index % server_count]
                .view
                .baseline
                .push(header);
        }
    }

    /// Starts a flood of the packets of `flow`, which the servers drop by `rule`.
    pub(crate) fn start_flood(&mut self, flow: &str, rule: &str, rate_bps: u64) {
        let id = RuleId::Local(self.floods.len() as u64);
        self.floods.push((parse_match(flow), rate_bps));
        for server in &mut self.servers {
            server.view.rules.insert(id, parse_match(rule));
        }
    }

    /// Returns the FlowSpec routes that the router holds, with their limits in bits per second.
    pub(crate) fn list_routes(&self) -> BTreeMap<FlowSpecMatch, u64> {
        let announced = self.servers.iter().flat_map(|server| &server.announced);
        (announced.flat_map(|(_, routes)| routes))
            .filter_map(|route| match route {
                Route::FlowSpec {
                    matcher,
                    action: FlowSpecAction::RateLimit { bytes_per_s },
                } => Some((matcher.clone(), bytes_per_s * 8)),
                _ => None,
            })
            .collect()
    }

    /// Returns the share of the packets of `flow` that a route matches.
    pub(crate) fn measure_matched_share(&mut self, flow: &str) -> f64 {
        let (flow, routes) = (parse_match(flow), self.list_routes());
        let headers = (0..2000).map(|_| draw_header(&flow, &mut self.random));
        headers
            .filter(|header| routes.keys().any(|route| route.matches(header)))
            .count() as f64
            / 2000.0
    }

    pub(crate) fn list_speakers(&self) -> Vec<ServerId> {
        let speakers = self
            .servers
            .iter()
            .filter(|server| server.announced.is_some());
        speakers.map(|server| server.id).collect()
    }

    pub(crate) fn build_report(&self) -> UpstreamReport {
        self.servers[0].exporter.build_report(self.now)
    }

    /// Delivers one round's traffic to the running servers.
    fn deliver_traffic(&mut self) {
        let convert_to_bytes = |rate_bps: u64| rate_bps / 8 * ROUND_MS / 1000;
        let routes = self.list_routes();
        let mut budgets: Vec<_> = routes
            .iter()
            .map(|(route, bps)| (route, convert_to_bytes(*bps)))
            .collect();
        let mut servers: Vec<_> = self
            .servers
            .iter_mut()
            .filter(|server| !server.is_paused)
            .collect();
        servers[0].byte_count += convert_to_bytes(self.legitimate_bps);
        for (flow, rate_bps) in self.floods.iter().filter(|(_, rate_bps)| *rate_bps > 0) {
            for _ in 0..SAMPLE_COUNT {
                let header = draw_header(flow, &mut self.random);
                let mut byte_count = convert_to_bytes(*rate_bps) / SAMPLE_COUNT as u64;
                if let Some((_, budget)) =
                    budgets.iter_mut().find(|(route, _)| route.matches(&header))
                {
                    byte_count = byte_count.min(*budget);
                    *budget -= byte_count;
                }
                let index = self.random.random_range(0..servers.len());
                let server = &mut *servers[index];
                let rule = (server.view.rules.iter())
                    .find_map(|(id, rule)| rule.matches(&header).then_some(*id));
                server.byte_count += byte_count;
                if let Some(id) = rule.filter(|_| byte_count > 0) {
                    *server.rule_bytes.entry(id).or_default() += byte_count;
                    let weight = byte_count
                        .div_ceil(header.length.into())
                        .try_into()
                        .unwrap();
                    let sample = Sample {
                        header,
                        weight,
                        rule,
                        verdict: Verdict::Drop,
                    };
                    server.exporter.add_samples(self.now, &[sample]);
                }
            }
        }
    }

    pub(crate) fn run_round(&mut self) {
        (self.now, self.round) = (self.now + Duration::from_millis(ROUND_MS), self.round + 1);
        self.deliver_traffic();
        let mut servers: Vec<_> = self
            .servers
            .iter_mut()
            .filter(|server| !server.is_paused)
            .collect();
        let members: Vec<_> = servers.iter().map(|server| server.id).collect();
        let [mut merged, mut reversed] = [(); 2].map(|()| UpstreamSummary::default());
        for server in &mut servers {
            server.read_inputs(self.now, self.round);
            server.exporter.set_members(members.iter().copied());
            let mut summary = server.exporter.build_summary(self.now, &server.view);
            merged.merge(&summary);
            summary.merge(&reversed);
            reversed = summary;
        }
        assert_eq!(merged, reversed, "the order of merging must not matter");
        merged.compact();
        let bytes = postcard::to_vec(&merged).unwrap();
        self.max_summary_bytes = self.max_summary_bytes.max(bytes.len());
        let merged = postcard::from_bytes(&bytes).unwrap();
        for server in servers.into_iter().rev() {
            self.renewals = (server.exporter)
                .handle_merged(self.now, self.round, &merged, &server.view)
                .renewals;
            let (version, routes) = server.exporter.get_routes();
            if !server.is_blocked {
                server.announced = server
                    .exporter
                    .is_speaker()
                    .then(|| (version, routes.clone()));
            }
        }
    }

    pub(crate) fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / ROUND_MS {
            self.run_round();
        }
    }

    /// Runs for `duration_ms`, and fails if the router's routes change.
    #[track_caller]
    pub(crate) fn assert_stable_routes(&mut self, duration_ms: u64) {
        let expected = self.list_routes();
        for _ in 0..duration_ms / ROUND_MS {
            self.run_round();
            assert_eq!(self.list_routes(), expected, "at {:?}", self.now);
        }
    }
}

impl Server {
    fn read_inputs(&mut self, now: MonotonicTime, round: u64) {
        self.exporter.record_link_total(now, 0, self.byte_count);
        if round.is_multiple_of(1000 / ROUND_MS) {
            let mut totals = self.rule_bytes.clone();
            let ids = self.exporter.list_counted_rules();
            totals.retain(|id, _| ids.contains(id));
            self.exporter.record_rule_totals(now, totals);
        }
        let (version, _) = self.exporter.get_routes();
        let sessions = SessionSummary {
            peer_mask: self.announced.is_some().into(),
            has_outdated_routes: (self.announced.as_ref())
                .is_some_and(|(announced, _)| *announced != version),
        };
        self.exporter.set_sessions(version, sessions);
    }
}

/// Returns a site of `server_count` servers that exports a flood of NTP replies at 4 times its link.
pub(crate) fn start_exporting_site(server_count: u32) -> Site {
    let mut site = Site::new(server_count);
    site.start_flood(NTP_FLOOD, NTP_RULE, 4 * UPLINK_BPS);
    site.run_for_ms(250);
    assert_eq!(site.list_routes().len(), 1);
    site
}

pub(crate) const NTP_FLOOD: &str =
    "dst_addr=198.18.0.1 protocol=udp src_port=123 length=468 ttl=50";
pub(crate) const NTP_RULE: &str = "dst_addr=198.18.0.1 protocol=udp src_port=123 ttl=40-60";
