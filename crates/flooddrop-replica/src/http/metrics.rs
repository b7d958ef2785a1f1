//! The body of `GET /metrics`.

use std::sync::atomic::Ordering;

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::Status;
use crate::context::ReplicaContext;
use crate::health::ReplicaAlert;

pub(super) const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

pub(super) fn encode_metrics(status: &Status, context: &ReplicaContext) -> String {
    let mut registry = Registry::with_prefix("flooddrop_replica");
    register_gauges(&mut registry, status);
    register_counters(&mut registry, status, context);
    let alerts = Family::<[(&str, &str); 1], Gauge>::default();
    for code in ReplicaAlert::CODES {
        let is_raised = status.alerts.iter().any(|alert| alert.code == code);
        alerts
            .get_or_create(&[("alert", code)])
            .set(is_raised.into());
    }
    registry.register("alert", "1 while the status lists the alert", alerts);
    let mut text = String::new();
    prometheus_client::encoding::prometheus_text::encode(&mut text, &registry)
        .expect("a String accepts every write");
    text
}

fn register_gauges(registry: &mut Registry, status: &Status) {
    let mut register_gauge = |name: &str, help: &str, value: u64| {
        registry.register(name, help, ConstGauge::new(value.cast_signed()));
    };
    let feed = &status.server.feed;
    register_gauge("ready", "1 if a current voter", status.ready.into());
    register_gauge("is_leader", "1 on the leader", status.is_leader.into());
    register_gauge("is_voter", "1 on a voter", status.is_voter.into());
    register_gauge(
        "log_connected",
        "1 if a leader is live",
        status.log_connected.into(),
    );
    register_gauge("revision", "The last applied revision", status.revision);
    register_gauge("epoch", "Changes at each recovery", status.epoch);
    register_gauge(
        "key_generation",
        "The keys in use",
        status.keys.key_generation.into(),
    );
    register_gauge(
        "accepted_key_generations",
        "2 during a key rotation",
        status.keys.accepted_key_generations.len() as u64,
    );
    register_gauge("term", "Increases at each election", status.term);
    register_gauge("rules", "Live rules", status.rule_count as u64);
    register_gauge(
        "log_file_bytes",
        "The size of the log file",
        status.log_file_bytes as u64,
    );
    register_gauge(
        "snapshot_bytes",
        "The size of the snapshot",
        status.snapshot_bytes as u64,
    );
    register_gauge(
        "connections",
        "Connected agents",
        feed.connection_count as u64,
    );
    register_gauge(
        "subscribers",
        "Agents that receive the stream",
        feed.subscriber_count as u64,
    );
    register_gauge(
        "pending_requests",
        "Requests awaiting commit",
        status.server.pending_request_count as u64,
    );
    register_gauge(
        "egress_budget_bytes_per_second",
        "What writes may make the leader send",
        status.server.egress_budget_bytes_per_s,
    );
    register_gauge(
        "queueing_delay_milliseconds",
        "What queues add to a change's way from the leader to its subscribers",
        status.server.queueing_delay_ms,
    );
}

fn register_counters(registry: &mut Registry, status: &Status, context: &ReplicaContext) {
    let mut register_counter = |name: &str, help: &str, value: u64| {
        registry.register(name, help, ConstCounter::new(value));
    };
    let server = &status.server;
    register_counter(
        "saved_requests",
        "Requests answered as saved",
        server.saved_request_count,
    );
    register_counter(
        "duplicate_requests",
        "Retransmitted or replayed requests",
        server.duplicate_request_count,
    );
    register_counter(
        "sent_snapshots",
        "Snapshots sent to agents",
        server.feed.sent_snapshot_count,
    );
    register_counter(
        "refused_connections",
        "Connections refused for their credential or a malformed message",
        server.feed.refused_connection_count
            + context.network.get_refused_count()
            + context.refused_peer_count.load(Ordering::Relaxed),
    );
    register_counter(
        "unauthorized_http_requests",
        "HTTP requests without a valid token",
        context.unauthorized_request_count.load(Ordering::Relaxed),
    );
    let refusals = Family::<[(&str, String); 1], Counter>::default();
    for (kind, count) in &server.refusal_counts {
        refusals
            .get_or_create(&[("reason", format!("{kind:?}"))])
            .inc_by(*count);
    }
    registry.register("refused_requests", "Requests answered as refused", refusals);
}
