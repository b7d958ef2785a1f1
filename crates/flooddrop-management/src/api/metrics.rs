//! `GET /metrics`. Every label has a fixed set of values: none names a rule, address or peer.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use flooddrop_bgp::SessionState;
use flooddrop_detect::AttackStatus;
use flooddrop_filter::Totals;
use flooddrop_node::NodeCounters;
use flooddrop_runtime::{AgentContext, AlertCode};
use flooddrop_site::{RefusalCause, SiteCounters};
use flooddrop_upstream::UpstreamReport;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::error::ApiResult;
use super::state::Api;
use crate::status::Status;
use crate::upstream::collect_report;

type Label = [(&'static str, &'static str); 1];

/// Calls `$metrics.$method` with each name, help text and value.
macro_rules! add_metrics {
    ($metrics:ident.$method:ident; $($name:ident = $value:expr, $help:literal;)*) => {
        $($metrics.$method(stringify!($name), $help, $value);)*
    };
}

/// The values are read at each scrape, so the hot paths have no metrics code.
struct Metrics(Registry);

pub(super) async fn get_metrics(State(api): State<Arc<Api>>) -> ApiResult {
    let context = &api.context;
    let inspection = context.control.call_node(|node, now| {
        (
            node.counters(),
            node.site_counters(),
            node.get_status(now).log,
            node.log_state().policy().rule_limit,
            node.log_state().rules().count_allowlist_entries(),
        )
    });
    let (node_counters, site_counters, log, rule_limit, allowlist_entry_count) = inspection.await?;
    let status = api.responder.collect_status().await?;
    let mut attacks = api.responder.attacks.list_attacks().await?;
    attacks.retain(|record| {
        record.is_active()
            && matches!(
                record.status,
                AttackStatus::Unmitigated | AttackStatus::RateLimited | AttackStatus::Saturated
            )
    });

    let mut metrics = Metrics(Registry::with_prefix("flooddrop"));
    metrics.add_status(&status);
    add_metrics! {
        metrics.add_gauge;
        rule_limit = rule_limit.into(),
            "The most rules in the log, other than allowlist entries";
        allowlist_entries = allowlist_entry_count as u64,
            "Live allowlist entries of the log";
        unmitigated_attacks = attacks.len() as u64,
            "Ongoing attacks at this site that pass, wholly or in part, in enforce mode, or saturate it";
    }
    metrics.add_traffic(&context.data_plane.get_totals());
    metrics.add_counter(
        "shed_packets",
        "Dropped packets that admission control shed",
        status.packets_shed,
    );
    metrics.add_upstream(context, &collect_report(context).await?);
    metrics.add_node_counters(&node_counters);
    metrics.add_site_counters(&site_counters);
    metrics.add_gauge(
        "log_subscribers",
        "Servers to which this one relays the log",
        log.feed.subscriber_count as u64,
    );
    let refused_count = context.network.get_refused_count()
        + log.refused_frame_count
        + log.feed.refused_connection_count;
    metrics.add_counter(
        "refused_connections",
        "Connections refused for their credential or a malformed message",
        refused_count,
    );
    for (name, help, value) in context.counters.get_snapshot().list_values() {
        metrics.add_counter(name, help, value);
    }
    let mut text = String::new();
    prometheus_text::encode(&mut text, &metrics.0).expect("a String accepts every write");
    Ok((
        [(
            header::CONTENT_TYPE,
            "text/plain; version=0.0.4; charset=utf-8",
        )],
        text,
    )
        .into_response())
}

impl Metrics {
    fn add_gauge(&mut self, name: &str, help: &str, value: u64) {
        self.0
            .register(name, help, ConstGauge::new(value.cast_signed()));
    }

    fn add_counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    fn add_counter_family(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (&'static str, u64)>,
    ) {
        let family = Family::<Label, Counter>::default();
        for (label_value, count) in values {
            family.get_or_create(&[(label, label_value)]).inc_by(count);
        }
        self.0.register(name, help, family);
    }

    fn add_status(&mut self, status: &Status) {
        add_metrics! {
            self.add_gauge;
            ready = status.ready.into(),
                "1 if the server enforces rules";
            revision = status.revision.0,
                "The revision that the filter enforces";
            log_connected = status.log_connected.into(),
                "1 if the server is level with a log that has a leader";
            key_generation = status.keys.key_generation.into(),
                "The generation of the keys in use";
        }
        if let Some(age_ms) = status.log_age_ms {
            self.0.register(
                "log_age_seconds",
                "Time since the server was last level with the log",
                ConstGauge::new(age_ms as f64 / 1e3),
            );
        }
        add_metrics! {
            self.add_gauge;
            global_rules = (status.rule_count - status.local_rule_count) as u64,
                "Live rules of the log, allowlist included";
            local_rules = status.local_rule_count as u64,
                "Live rules of this site";
            attacks = status.attack_count as u64,
                "Ongoing attacks at this site";
            site_members = status.site_member_count as u64,
                "Servers of this site that were heard recently";
            sample_sources = status.sample_sources.len() as u64,
                "Attached data planes and sFlow exporters";
            data_planes = status.data_planes.len() as u64,
                "Attached packet threads";
        }
        self.add_counter(
            "events",
            "Changes that the filter has applied",
            status.last_event_sequence,
        );
        let alerts = Family::<Label, Gauge>::default();
        for code in AlertCode::ALL.iter().map(|code| code.name()) {
            alerts
                .get_or_create(&[("code", code)])
                .set(status.alerts.iter().any(|alert| alert.code == code).into());
        }
        self.0
            .register("alert", "1 while the status lists the alert", alerts);
    }

    fn add_traffic(&mut self, totals: &Totals) {
        self.add_counter_family(
            "packets",
            "Classified packets",
            "verdict",
            [
                ("pass", totals.passed.packets),
                ("drop", totals.dropped.packets),
            ],
        );
        self.add_counter_family(
            "packet_bytes",
            "IP bytes of classified packets",
            "verdict",
            [
                ("pass", totals.passed.bytes),
                ("drop", totals.dropped.bytes),
            ],
        );
        add_metrics! {
            self.add_counter;
            allowlisted_packets = totals.allowed.packets,
                "Packets that the allowlist passed";
            observed_packets = totals.observed.packets,
                "Packets that passed although a rule matched: in observe mode, or with no data plane";
        }
    }

    fn add_upstream(&mut self, context: &AgentContext, report: &UpstreamReport) {
        if let Some(uplink_bps) = context.config.agent.uplink_bps {
            add_metrics! {
                self.add_gauge;
                uplink_capacity_bps = uplink_bps,
                    "The site's uplink_bps";
                uplink_received_bps = report.received_bps,
                    "What the site received in the last second, with Ethernet's framing";
            }
        }
        let sessions = context.list_bgp_sessions();
        let established = sessions
            .iter()
            .filter(|session| session.state == SessionState::Established);
        add_metrics! {
            self.add_gauge;
            upstream_routes = report.routes.len() as u64,
                "The site's FlowSpec routes, also in a dry run";
            upstream_blackholes = report.blackholes.len() as u64,
                "The site's blackhole routes, also in a dry run";
            upstream_refused_rules = report.refusals.len() as u64,
                "Rules that drop a flood on a congested link and have no route";
            bgp_sessions = established.count() as u64,
                "This server's established BGP sessions";
        }
        self.add_counter(
            "bgp_session_starts",
            "BGP sessions that this server has established",
            sessions
                .iter()
                .map(|session| session.established_count)
                .sum(),
        );
    }

    fn add_node_counters(&mut self, counters: &NodeCounters) {
        add_metrics! {
            self.add_counter;
            samples_suppressed = counters.suppressed_samples,
                "Samples that a suppression hid from detection";
            suppressed_packets = counters.suppressed_packets,
                "Packets that passed under a suppression, estimated from samples";
            local_rule_creations = counters.local_rules_created,
                "Local rules decided here or fetched";
            local_rule_fetches = counters.local_rules_fetched,
                "Local rules fetched from a peer";
            proposals = counters.proposals_sent,
                "Proposals sent to the log, renewals and retries included";
        }
        self.add_counter_family(
            "rule_merges",
            "Automatic rules that replaced narrower ones",
            "scope",
            [
                ("local", counters.local_rules_merged),
                ("global", counters.proposals_merged),
            ],
        );
        self.add_counter_family(
            "rules_refused",
            "Automatic rules refused at a rule limit",
            "scope",
            [
                ("local", counters.local_rules_refused),
                ("global", counters.proposals_refused),
            ],
        );
        add_metrics! {
            self.add_counter;
            site_malformed_messages = counters.malformed_messages,
                "Authenticated peer messages that were invalid";
            storage_unusable_records = counters.unusable_records,
                "Stored records that did not continue the state";
        }
    }

    fn add_site_counters(&mut self, counters: &SiteCounters) {
        add_metrics! {
            self.add_counter;
            site_datagrams_received = counters.datagrams_received,
                "Datagrams received at the site socket";
            site_rounds = counters.rounds_completed,
                "Rounds whose merged summary this server obtained";
            site_takeovers = counters.takeovers,
                "Rounds in which this server replaced a silent combiner";
        }
        let refusals =
            RefusalCause::ALL.map(|cause| (cause.as_str(), counters.refusal_count(cause)));
        self.add_counter_family(
            "site_refused_datagrams",
            "Site datagrams that were refused",
            "cause",
            refusals,
        );
    }
}
