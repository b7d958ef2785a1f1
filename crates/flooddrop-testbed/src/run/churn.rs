//! Rule traffic through the agents' APIs.
//!
//! The load is open-loop: requests arrive as a Poisson process whatever the log's latency, so a
//! slow log cannot hide behind a lower rate.

use std::sync::Arc;

use anyhow::Context;
use flooddrop_core::{Revision, RuleId};
use hyper::{Method, StatusCode};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use super::RunClock;
use super::churn_rule::ChurnRuleGenerator;
use super::host::RecordSender;
use crate::availability::Availability;
use crate::launcher::ApiClient;
use crate::record::{Definition, HostRecord, Operation, Outcome, Request, compute_hash};
use crate::scenario::Scenario;

const IMPORT_BATCH_LENGTH: usize = 5_000;
/// Beyond this, as at a site that is cut off, a new operation fails without being sent.
const MAX_PENDING_REQUESTS_PER_SITE: usize = 2_048;

fn build_rule_body(definition: &Definition) -> Value {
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
    let generator = ChurnRuleGenerator::new(scenario);
    let mut random = SmallRng::seed_from_u64(compute_hash(&(scenario.seed, "preload")));
    let definitions: Vec<_> = (0..scenario.count_preloaded_rules())
        .map(|_| generator.draw_definition(&mut random))
        .collect();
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
}

/// The churn through one site's agents on this host.
pub(super) struct SiteChurn {
    context: Arc<ChurnContext>,
    /// The node index and API URL of each agent. Not empty.
    agents: Vec<(usize, String)>,
    random: SmallRng,
    /// The saved rules that have no request in flight, each with its earliest expiry.
    idle_rules: Vec<(RuleId, f64)>,
    /// Each request yields the rule that it leaves live.
    requests: JoinSet<Option<(RuleId, f64)>>,
}

impl SiteChurn {
    pub(super) fn new(context: Arc<ChurnContext>, agents: Vec<(usize, String)>) -> Self {
        let random = SmallRng::seed_from_u64(compute_hash(&(context.scenario.seed, agents[0].0)));
        Self {
            context,
            agents,
            random,
            idle_rules: Vec::new(),
            requests: JoinSet::new(),
        }
    }

    pub(super) async fn send_operations(mut self) {
        let context = Arc::clone(&self.context);
        let host_share =
            self.agents.len() as f64 / context.scenario.topology.servers_per_site as f64;
        let rate_per_s = context.scenario.churn.operations_per_site_per_s * host_share;
        let mut time_s = context.clock.read_time_s().max(0.0);
        loop {
            time_s += self.random.sample::<f64, _>(Exp1) / rate_per_s;
            if time_s >= context.scenario.duration_s {
                self.requests.join_all().await;
                return;
            }
            context.clock.sleep_until(time_s).await;
            while let Some(result) = self.requests.try_join_next() {
                self.idle_rules.extend(result.ok().flatten());
            }
            self.start_operation(time_s);
        }
    }

    /// Removes and returns a random idle rule that has not expired.
    fn take_live_rule(&mut self, time_s: f64) -> Option<RuleId> {
        while !self.idle_rules.is_empty() {
            let (id, expiry_s) = self
                .idle_rules
                .swap_remove(self.random.random_range(0..self.idle_rules.len()));
            if time_s < expiry_s {
                return Some(id);
            }
        }
        None
    }

    fn start_operation(&mut self, time_s: f64) {
        let context = Arc::clone(&self.context);
        let phase = context.availability.get_phase(time_s);
        let agents = self
            .agents
            .iter()
            .filter(|(node, _)| phase.is_receiving[*node]);
        let Some((_, api_url)) = agents.choose(&mut self.random).cloned() else {
            return;
        };
        let definition = context.generator.draw_definition(&mut self.random);
        let digest = definition.compute_digest();
        let target = if self.random.random() {
            self.take_live_rule(time_s)
        } else {
            None
        };
        let request = match target {
            None => Request::Create { digest },
            Some(id) if self.random.random() => Request::Update { id, digest },
            Some(id) => Request::Withdraw { id },
        };
        let is_overloaded = self.requests.len() >= MAX_PENDING_REQUESTS_PER_SITE;
        self.requests.spawn(async move {
            let outcome = if is_overloaded {
                Outcome::Unavailable
            } else {
                context.send_request(&api_url, request, &definition).await
            };
            let latency_s = context.clock.read_time_s() - time_s;
            context
                .records
                .send_record(HostRecord::Operation(Operation {
                    latency_s,
                    request,
                    outcome,
                }));
            match (request, outcome) {
                (Request::Create { .. } | Request::Update { .. }, Outcome::Saved(receipt)) => {
                    Some((receipt.id, time_s + context.scenario.churn.ttl_s))
                }
                _ => None,
            }
        });
    }
}

impl ChurnContext {
    async fn send_request(
        &self,
        api_url: &str,
        request: Request,
        definition: &Definition,
    ) -> Outcome {
        let mut body = build_rule_body(definition);
        body["ttl_s"] = self.scenario.churn.ttl_s.into();
        let (method, url, body) = match request {
            Request::Create { .. } => (
                Method::POST,
                format!("{api_url}/v1/rules"),
                body.to_string(),
            ),
            Request::Update { id, .. } => (
                Method::PUT,
                format!("{api_url}/v1/rules/{id}"),
                body.to_string(),
            ),
            Request::Withdraw { id } => (
                Method::DELETE,
                format!("{api_url}/v1/rules/{id}"),
                String::new(),
            ),
        };
        match self.client.send_request(method, &url, body).await {
            Ok((StatusCode::NOT_FOUND, _)) => Outcome::NotFound,
            Ok((StatusCode::CONFLICT, _)) => Outcome::Refused,
            Ok((StatusCode::SERVICE_UNAVAILABLE, _)) | Err(_) => Outcome::Unavailable,
            Ok((status, reply)) => serde_json::from_slice(&reply)
                .map_or(Outcome::UnexpectedStatus(status.as_u16()), Outcome::Saved),
        }
    }
}
