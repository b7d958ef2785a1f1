//! Rule traffic through the agents' APIs.

use std::sync::Arc;

use anyhow::Context;
use flooddrop_core::Revision;
use hyper::{Method, StatusCode};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use super::RunClock;
use super::record_sender::RecordSender;
use crate::launcher::ApiClient;
use flooddrop_scenario::Scenario;
use flooddrop_scenario::availability::Availability;
use flooddrop_scenario::churn::{ChurnRuleGenerator, ChurnSource, ChurnWrite};
use flooddrop_scenario::record::{HostRecord, RecordedOutcome, RecordedRequest, RuleDefinition};

const IMPORT_BATCH_LENGTH: usize = 5_000;
/// Each pending request holds a connection. The sites of a host share this many equally. Beyond its
/// share, as when it is cut off, a site's writes fail without being sent.
const MAX_PENDING_REQUESTS: usize = 8_192;
/// Half of the busy connections at which an agent refuses writes.
const MAX_PENDING_REQUESTS_PER_AGENT: usize = 256;

fn build_rule_body(definition: &RuleDefinition) -> Value {
    json!({"action": definition.action.name(), "match": definition.matcher})
}

/// Saves the scenario's preloaded rules through the agent at `api_url`, and returns the last revision.
pub(super) async fn preload_rules(
    scenario: &Scenario,
    client: &ApiClient,
    api_url: &str,
) -> anyhow::Result<Revision> {
    #[derive(serde::Deserialize)]
    struct ImportReply {
        revision: Revision,
    }
    let definitions = ChurnRuleGenerator::new(scenario).draw_preloaded_definitions(scenario);
    let mut revision = Revision(0);
    for batch in definitions.chunks(IMPORT_BATCH_LENGTH) {
        let body =
            json!({"rules": batch.iter().map(build_rule_body).collect::<Value>()}).to_string();
        let reply = client
            .fetch_json::<ImportReply>(Method::POST, &format!("{api_url}/v1/rules/import"), body)
            .await;
        revision = reply.context("cannot save churn.preloaded_rules")?.revision;
    }
    Ok(revision)
}

/// What the churn of all sites shares.
pub(super) struct ChurnContext {
    pub(super) scenario: Scenario,
    pub(super) availability: Availability,
    pub(super) generator: ChurnRuleGenerator,
    pub(super) client: ApiClient,
    pub(super) clock: RunClock,
    pub(super) records: RecordSender,
    /// By node index.
    pub(super) api_urls: Vec<String>,
}

impl ChurnContext {
    /// Sends the writes to `nodes`, which are this host's agents of one of its `site_count` sites.
    pub(super) async fn send_writes(self: Arc<Self>, nodes: Vec<usize>, site_count: usize) {
        let max_pending =
            (MAX_PENDING_REQUESTS / site_count).min(MAX_PENDING_REQUESTS_PER_AGENT * nodes.len());
        let mut source = ChurnSource::new(&self.scenario, nodes, self.clock.read_time_s().max(0.0));
        let mut requests = JoinSet::new();
        while source.next_write_s < self.scenario.duration_s {
            self.clock.sleep_until(source.next_write_s).await;
            while let Some(Ok((write, outcome))) = requests.try_join_next() {
                source.handle_outcome(&write, outcome);
            }
            let Some(write) = source.draw_write(&self.generator, &self.availability) else {
                continue;
            };
            let can_send = requests.len() < max_pending;
            let context = Arc::clone(&self);
            requests.spawn(async move {
                let outcome = if can_send {
                    context.send_request(&write).await
                } else {
                    RecordedOutcome::Unavailable
                };
                let operation = write.build_operation(context.clock.read_time_s(), outcome);
                context
                    .records
                    .send_record(HostRecord::Operation(operation));
                (write, outcome)
            });
        }
        requests.join_all().await;
    }

    async fn send_request(&self, write: &ChurnWrite) -> RecordedOutcome {
        let api_url = &self.api_urls[write.node];
        let mut body = build_rule_body(&write.definition);
        body["ttl_s"] = self.scenario.churn.ttl_s.into();
        let (method, url, body) = match write.request {
            RecordedRequest::Update { id, .. } => (
                Method::PUT,
                format!("{api_url}/v1/rules/{id}"),
                body.to_string(),
            ),
            RecordedRequest::Withdraw { id } => (
                Method::DELETE,
                format!("{api_url}/v1/rules/{id}"),
                String::new(),
            ),
            _ => (
                Method::POST,
                format!("{api_url}/v1/rules"),
                body.to_string(),
            ),
        };
        match self.client.send_request(method, &url, body).await {
            Ok((StatusCode::NOT_FOUND, _)) => RecordedOutcome::NotFound,
            Ok((StatusCode::CONFLICT, _)) => RecordedOutcome::Refused,
            Ok((StatusCode::SERVICE_UNAVAILABLE, _)) | Err(_) => RecordedOutcome::Unavailable,
            Ok((status, reply)) => serde_json::from_slice(&reply).map_or(
                RecordedOutcome::UnexpectedStatus(status.as_u16()),
                RecordedOutcome::Saved,
            ),
        }
    }
}
