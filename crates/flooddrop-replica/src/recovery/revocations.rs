//! Carries revocations into a new epoch that starts from an older state.
//!
//! A backup does not know the hosts and tokens that were revoked after it, but the agents do. They are asked
//! before the epoch starts, so a revoked host is never served in between.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_config::{FleetDirectory, ReplicaConfig};
use flooddrop_core::{Author, Endpoint, FeatureLevel, ServerId};
use flooddrop_log::{Command, Cursor, Operation, Submission, TokenVerifier};
use flooddrop_net::{Network, Service};
use futures_util::future::join_all;
use serde::Deserialize;

use crate::consensus::decode_machine;
use crate::inventory::build_genesis;

/// Covers the two handshakes and the answer at a round trip of 400 ms.
const QUERY_TIMEOUT: Duration = Duration::from_millis(1500);
/// No wall clock gives a greater epoch. A false answer must not exhaust the epochs or the rule IDs.
const MAX_REPORTED_EPOCH: u64 = 1 << 43;

/// An agent's frame. Version 1 lacks the tokens.
#[derive(Deserialize)]
struct RevocationsFrame(
    Cursor,
    BTreeSet<ServerId>,
    #[serde(default)] Option<Vec<TokenVerifier>>,
);

/// The revoked servers as of one agent's position in the log.
pub(super) struct AgentRevocations {
    agent: ServerId,
    cursor: Cursor,
    revoked_servers: BTreeSet<ServerId>,
    tokens: Option<Vec<TokenVerifier>>,
}

/// Returns whether any agent has reported both its revoked hosts and its tokens.
pub(super) fn has_complete_answer(answers: &[AgentRevocations]) -> bool {
    answers.iter().any(|answer| answer.tokens.is_some())
}

/// Returns the latest epoch that an agent has seen.
pub(super) fn find_latest_epoch(answers: &[AgentRevocations]) -> Option<u64> {
    let epochs = answers.iter().map(|answer| answer.cursor.epoch);
    epochs.filter(|epoch| *epoch <= MAX_REPORTED_EPOCH).max()
}

/// Returns whether most of the agents that are ahead of `base` lack `token`.
fn is_token_revoked(answers: &[AgentRevocations], base: Cursor, token: &TokenVerifier) -> bool {
    let token_lists = answers
        .iter()
        .filter(|answer| answer.cursor.log_id == base.log_id && !base.has_reached(&answer.cursor))
        .filter_map(|answer| answer.tokens.as_ref());
    let confirmations = token_lists.clone().filter(|tokens| !tokens.contains(token));
    confirmations.count() > token_lists.count() / 2
}

/// Asks the aggregator candidates, which are spread over the sites and cannot be cut off by a rule.
pub(super) async fn fetch_revocations(
    network: &Network,
    directory: &FleetDirectory,
) -> Vec<AgentRevocations> {
    let query_agent = |endpoint: Endpoint| {
        tokio::time::timeout(QUERY_TIMEOUT, async move {
            let mut connection = network.connect(endpoint, Service::Revocations).await?;
            let RevocationsFrame(cursor, revoked_servers, tokens) =
                serde_json::from_slice(&connection.receiver.receive().await?)?;
            anyhow::Ok(AgentRevocations {
                agent: endpoint.identity.server,
                cursor,
                revoked_servers,
                tokens,
            })
        })
    };
    let results = join_all(
        directory
            .list_aggregator_candidates()
            .into_iter()
            .map(query_agent),
    )
    .await;
    let answers = results.into_iter().flatten().flatten();
    answers.filter(|answer| !answer.cursor.is_empty()).collect()
}

/// Returns the servers that most of the other agents list as revoked, at a position after `base`.
/// One compromised agent can therefore neither hide its own revocation nor revoke others.
fn select_revocations(answers: &[AgentRevocations], base: Cursor) -> BTreeSet<ServerId> {
    let is_confirmed = |server: &ServerId| {
        let others = answers.iter().filter(|answer| answer.agent != *server);
        let confirmations = others.clone().filter(|answer| {
            !base.has_reached(&answer.cursor) && answer.revoked_servers.contains(server)
        });
        confirmations.count() > others.count() / 2
    };
    let listed = answers.iter().flat_map(|answer| &answer.revoked_servers);
    listed.copied().filter(is_confirmed).collect()
}

/// Returns `state` with the revocations of `answers` that it lacks, as the first changes of `epoch`.
pub(super) fn add_revocations(
    state: Bytes,
    epoch: u64,
    answers: &[AgentRevocations],
    config: &ReplicaConfig,
) -> anyhow::Result<Bytes> {
    let mut machine = decode_machine(&state)?;
    let confirmed = select_revocations(answers, machine.state().cursor());
    let servers = &confirmed - machine.state().revoked_servers();
    let base = machine.state().cursor();
    let tokens: Vec<_> = machine
        .state()
        .tokens()
        .values()
        .filter(|token| is_token_revoked(answers, base, &token.spec.verifier))
        .map(|token| token.spec.name.clone())
        .collect();
    let is_replacement_log = base.is_empty() && !answers.is_empty();
    if servers.is_empty() && tokens.is_empty() && !is_replacement_log {
        return Ok(state);
    }
    tracing::warn!(
        ?servers,
        ?tokens,
        "keeping revocations that agents hold and the recovered log lacks"
    );
    if base.is_empty() {
        // A change of epoch skips the rule IDs of the lost log, which overrides may still name.
        let unix_ms = config.node.emulation.read_unix_ms();
        let mut creation =
            Command::create_log(build_genesis(config), unix_ms, FeatureLevel::LATEST);
        creation.epoch = epoch - 1;
        machine.apply(&creation);
    }
    machine.apply(&Command {
        epoch,
        ..Command::default()
    });
    let author = Author {
        server: config.node.identity.server,
        reason: Some("revoked before the log was restored".into()),
        ..Author::default()
    };
    let operations = servers
        .into_iter()
        .map(|server| Operation::SetRevoked(server, true))
        .chain(tokens.into_iter().map(Operation::RevokeToken));
    let submissions = operations.map(|operation| {
        Submission::new(rand::random(), author.clone(), machine.state(), &operation)
    });
    let command = Command {
        submissions: submissions.collect(),
        ..Command::default()
    };
    for reply in machine.apply(&command).replies {
        reply?;
    }
    Ok(machine.build_snapshot().encode())
}
