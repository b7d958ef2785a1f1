//! Carries revocations into a new epoch that starts from an older state.
//!
//! A backup does not know the hosts and tokens that were revoked after it, but the agents do. They are asked
//! before the epoch starts, so a revoked host is never served in between. The leader asks again while
//! an agent is diverged, for those that were down at that time.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use flooddrop_config::{FleetDirectory, ReplicaConfig};
use flooddrop_core::{Author, Endpoint, FeatureLevel, Revision, ServerId};
use flooddrop_log::{
    Command, Cursor, LogState, NamedToken, Operation, RenewalReport, StateMachine, Submission,
    TokenTable, TokenVerifier,
};
use flooddrop_net::{Network, Service};
use futures_util::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::lost_hosts::list_candidates;
use super::renewals::receive_frame;
use crate::inventory::build_genesis;
use crate::service::ServiceHandle;
use crate::transport::Peers;

/// Covers the two handshakes at a round trip of 400 ms. The answer may pause for as long.
const QUERY_TIMEOUT: Duration = Duration::from_millis(1500);
/// No wall clock gives a greater epoch. A false answer must not exhaust the epochs or the rule IDs.
const MAX_REPORTED_EPOCH: u64 = 1 << 43;
/// Nor the revisions that JSON represents exactly.
const MAX_REPORTED_REVISION: Revision = Revision(1 << 48);
/// One compromised agent must not be able to revoke others.
pub(super) const MIN_INDEPENDENT_CONFIRMATIONS: usize = 2;
const DIVERGENCE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const REPEATED_QUERY_DELAY: Duration = Duration::from_millis(800);

/// An agent's position, revoked servers, unrevoked tokens and log time.
type RevocationsFrame = (Cursor, BTreeSet<ServerId>, HashSet<TokenVerifier>, u64);

/// The revoked servers as of one agent's position in the log.
#[derive(Default)]
pub(super) struct AgentRevocations {
    agent: ServerId,
    cursor: Cursor,
    time_ms: u64,
    /// See [`StateMachine::has_forked_from`].
    is_forked: bool,
    revoked_servers: BTreeSet<ServerId>,
    /// See [`LogState::iter_unrevoked_tokens`].
    tokens: HashSet<TokenVerifier>,
    /// Whether the agent runs the previous release.
    is_outdated: bool,
}

impl AgentRevocations {
    fn is_included_in(&self, base: &LogState) -> bool {
        !self.is_forked && base.includes_cursor(&self.cursor)
    }

    const fn get_supported_level(&self) -> FeatureLevel {
        if self.is_outdated {
            FeatureLevel::V3
        } else {
            FeatureLevel::LATEST
        }
    }
}

/// The revocations that agents hold and a state lacks.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct MissingRevocations {
    pub(crate) confirmed: Vec<Operation>,
    /// Those that too few agents report.
    pub(crate) unconfirmed: Vec<Operation>,
}

pub(super) fn mark_forked_answers(answers: &mut [AgentRevocations], base: &StateMachine) {
    for answer in answers {
        answer.is_forked = base.has_forked_from(&answer.cursor, answer.time_ms);
    }
}

/// Returns the agents that have changes which `base` lacks, the newest first.
pub(super) fn list_newer_agents(
    answers: &[AgentRevocations],
    agents: &BTreeSet<Endpoint>,
    base: &LogState,
) -> Vec<Endpoint> {
    let mut newer: Vec<_> = iter_token_voters(answers, base).collect();
    newer.retain(|_| !base.cursor().is_empty());
    sort_newest_first(newer, agents)
}

fn sort_newest_first(
    mut newer: Vec<&AgentRevocations>,
    agents: &BTreeSet<Endpoint>,
) -> Vec<Endpoint> {
    newer.sort_by_key(|answer| (answer.cursor.epoch, answer.cursor.revision));
    let find_endpoint = |server| agents.iter().find(|it| it.identity.server == server);
    let endpoints = newer.iter().rev().filter_map(|it| find_endpoint(it.agent));
    endpoints.copied().collect()
}

/// Like [`list_newer_agents`], but only agents that can have a directory, and for an empty `base` too.
pub(super) fn list_level_4_agents(
    answers: &[AgentRevocations],
    agents: &BTreeSet<Endpoint>,
    base: &LogState,
) -> Vec<Endpoint> {
    let voters = iter_token_voters(answers, base);
    sort_newest_first(
        voters.filter(|answer| !answer.is_outdated).collect(),
        agents,
    )
}

/// Returns the servers that any agent lists as revoked.
pub(super) fn list_reported_revocations(answers: &[AgentRevocations]) -> BTreeSet<ServerId> {
    let listed = answers.iter().flat_map(|answer| &answer.revoked_servers);
    listed.copied().collect()
}

/// Returns the latest epoch that an agent has seen.
pub(super) fn find_latest_epoch(answers: &[AgentRevocations]) -> Option<u64> {
    let epochs = answers.iter().map(|answer| answer.cursor.epoch);
    epochs.filter(|epoch| *epoch <= MAX_REPORTED_EPOCH).max()
}

/// Returns the aggregator candidates, which are spread over the sites and cannot be cut off by a rule.
pub(super) fn list_queried_agents(config: &ReplicaConfig) -> anyhow::Result<BTreeSet<Endpoint>> {
    let directory = FleetDirectory::load(&config.node.get_directory_file())?;
    Ok(directory.list_aggregator_candidates().into_iter().collect())
}

pub(super) async fn fetch_revocations(
    network: &Network,
    agents: &BTreeSet<Endpoint>,
) -> Vec<AgentRevocations> {
    let queries = agents.iter().map(|agent| query_agent(network, *agent));
    join_all(queries).await.into_iter().flatten().collect()
}

async fn query_agent(network: &Network, endpoint: Endpoint) -> Option<AgentRevocations> {
    let connection = timeout(
        QUERY_TIMEOUT,
        network.connect(endpoint, Service::Revocations),
    );
    let mut connection = connection.await.ok()?.ok()?;
    let frame = receive_frame(&mut connection.receiver, QUERY_TIMEOUT).await;
    let (cursor, revoked_servers, tokens, time_ms): RevocationsFrame =
        serde_json::from_slice(&frame.ok()?).ok()?;
    (!cursor.is_empty()).then_some(AgentRevocations {
        agent: endpoint.identity.server,
        cursor,
        time_ms,
        is_forked: false,
        revoked_servers,
        tokens,
        is_outdated: connection.is_peer_outdated,
    })
}

/// Returns whether the answers in `voters` confirm a revocation that `base` lacks, or `None` if
/// nobody reports it, or a later position contradicts every report.
///
/// A majority confirms it. So do two agents that are ahead of all others, which may have been cut
/// off. One compromised agent can therefore neither hide a revocation nor forge one.
fn count_votes<'a>(
    voters: impl Iterator<Item = &'a AgentRevocations>,
    base: &LogState,
    min_confirmations: usize,
    is_revoked: impl Fn(&AgentRevocations) -> bool,
) -> Option<bool> {
    let (reports, others): (Vec<_>, Vec<_>) =
        voters.partition(|answer| !answer.is_included_in(base) && is_revoked(answer));
    let is_contradicted = |report: &AgentRevocations| {
        let mut newer = others.iter().filter(|other| !other.is_included_in(base));
        newer.any(|other| other.cursor.has_reached(&report.cursor))
    };
    if reports.len() > others.len() && reports.len() >= min_confirmations {
        return Some(true);
    }
    let report_count = reports.iter().filter(|it| !is_contradicted(it)).count();
    (report_count > 0).then_some(report_count >= MIN_INDEPENDENT_CONFIRMATIONS)
}

/// Returns the answers that have changes that `base` lacks.
fn iter_token_voters<'a>(
    answers: &'a [AgentRevocations],
    base: &LogState,
) -> impl Iterator<Item = &'a AgentRevocations> {
    answers.iter().filter(|answer| !answer.is_included_in(base))
}

fn select_revocations(
    answers: &[AgentRevocations],
    base: &LogState,
    min_confirmations: usize,
) -> MissingRevocations {
    let servers = &list_reported_revocations(answers) - base.revoked_servers();
    let server_votes = servers.into_iter().map(|server| {
        let voters = answers.iter().filter(|answer| answer.agent != server);
        let result = count_votes(voters, base, min_confirmations, |answer| {
            answer.revoked_servers.contains(&server)
        });
        (result, Operation::SetRevoked(server, true))
    });
    let token_votes = base.tokens().values().map(|token| {
        let NamedToken {
            spec,
            created_at_unix_ms,
            ..
        } = &**token;
        // An agent cannot know a later epoch's tokens. Below feature level 3, only the clocks tell:
        // an epoch is the Unix time of its start.
        let voters = iter_token_voters(answers, base).filter(|answer| {
            let epoch = answer.cursor.epoch;
            !base.is_token_newer(&spec.name, epoch).unwrap_or_else(|| {
                (base.find_epoch_after(epoch)).is_some_and(|next| *created_at_unix_ms >= next)
            })
        });
        let result = count_votes(voters, base, min_confirmations, |answer| {
            !answer.tokens.contains(&spec.verifier)
        });
        (result, Operation::RevokeToken(spec.name.clone()))
    });
    let mut missing = MissingRevocations::default();
    for (result, operation) in server_votes.chain(token_votes) {
        match result {
            Some(true) => missing.confirmed.push(operation),
            Some(false) => missing.unconfirmed.push(operation),
            None => {}
        }
    }
    missing
}

/// Returns the unrevoked tokens that `base` lacks, if any agent is ahead of it.
fn select_lost_tokens(answers: &[AgentRevocations], base: &LogState) -> Option<Vec<TokenVerifier>> {
    let voters: Vec<_> = iter_token_voters(answers, base).collect();
    let mut report_counts = HashMap::<_, usize>::new();
    for verifier in voters.iter().flat_map(|answer| &answer.tokens) {
        *report_counts.entry(*verifier).or_default() += 1;
    }
    report_counts.retain(|_, count| *count == voters.len());
    for token in base.tokens().values() {
        report_counts.remove(&token.spec.verifier);
    }
    (!voters.is_empty()).then(|| report_counts.into_keys().collect())
}

pub(super) fn build_submission(
    config: &ReplicaConfig,
    state: &LogState,
    operation: &Operation,
) -> Submission {
    let author = Author {
        server: config.node.identity.server,
        reason: Some("revoked before the log was restored".into()),
        ..Author::default()
    };
    Submission::new(rand::random(), author, state, operation)
}

/// Gives `machine` the revocations of `answers` that it lacks, as the first changes of `epoch`, after
/// skipping the revisions and the log time that only the agents have.
pub(super) fn add_revocations(
    machine: &mut StateMachine,
    epoch: u64,
    answers: &[AgentRevocations],
    renewals: &[RenewalReport],
    config: &ReplicaConfig,
) -> anyhow::Result<MissingRevocations> {
    let base = machine.state();
    // With no answer, a token that `base` lists as lost may have been restored and revoked since.
    let has_unverified_tokens =
        answers.is_empty() && base.iter_unrevoked_tokens().count() > base.tokens().len();
    let levels = answers.iter().map(AgentRevocations::get_supported_level);
    let agent_level = levels.min().unwrap_or(FeatureLevel::LATEST);
    let missing = select_revocations(answers, base, 1);
    let lost_tokens = select_lost_tokens(answers, base).or(has_unverified_tokens.then(Vec::new));
    let is_replacement_log = base.cursor().is_empty() && !answers.is_empty();
    if missing != MissingRevocations::default() {
        tracing::warn!(
            ?missing,
            "agents hold revocations that the recovered log lacks"
        );
    }
    let newer = answers.iter().filter(|answer| !answer.is_included_in(base));
    let revisions = newer.map(|answer| answer.cursor.revision);
    let lost_revision = revisions.filter(|it| *it <= MAX_REPORTED_REVISION).max();
    if missing.confirmed.is_empty()
        && lost_tokens.is_none()
        && lost_revision.is_none()
        && !is_replacement_log
    {
        return Ok(missing);
    }
    if is_replacement_log {
        // A change of epoch skips the rule IDs of the lost log, which overrides may still name.
        let unix_ms = config.node.emulation.read_unix_ms();
        let level = agent_level.max(config.initial_policy.get_required_level());
        // Log time omits this outage too, or a later restore would take live rules as expired.
        let agent_times = answers.iter().map(|answer| answer.time_ms);
        let time_ms =
            (agent_times.filter(|it| *it > 0).max()).map_or(unix_ms, |it| it.min(unix_ms));
        let mut creation = Command::create_log(build_genesis(config), time_ms, level);
        creation.clock_offset_ms = unix_ms - time_ms;
        creation.epoch = epoch - 1;
        machine.apply(&creation);
    }
    machine.apply(&Command {
        epoch,
        ..Command::default()
    });
    for answer in answers.iter().filter(|answer| answer.is_forked) {
        machine.mark_forked_revisions(answer.cursor.revision);
    }
    if let Some(revision) = lost_revision {
        machine.skip_lost_changes(revision.next(), renewals);
    }
    let operations = missing.confirmed.iter();
    let submissions = operations.map(|it| build_submission(config, machine.state(), it));
    let command = Command {
        submissions: submissions.collect(),
        ..Command::default()
    };
    for reply in machine.apply(&command).replies {
        reply?;
    }
    if let Some(lost_tokens) = lost_tokens
        && machine.state().feature_level() >= FeatureLevel::V3
    {
        machine.set_lost_tokens(lost_tokens);
    }
    Ok(missing)
}

/// On the leader, commits the revocations of diverged agents that the epoch's start did not reach.
/// Below feature level 3, a token that `base_tokens` lacks counts as newer than their state.
pub(crate) async fn monitor_diverged_agents(
    service: &ServiceHandle,
    peers: &Peers,
    base_tokens: &TokenTable,
) -> anyhow::Result<()> {
    let config = peers.config();
    let mut agents = BTreeSet::new();
    loop {
        sleep(DIVERGENCE_CHECK_INTERVAL).await;
        let is_needed = service.run_job(|server, _| server.leads_diverged_subscriber());
        if !is_needed.await? {
            continue;
        }
        let state = service.run_job(|server, _| server.state().clone_without_rules());
        if let Some(roster) = state.await?.copy_roster() {
            agents = spawn_blocking(move || BTreeSet::from_iter(list_candidates(&roster))).await?;
        } else if agents.is_empty() {
            match list_queried_agents(config) {
                Ok(listed) => agents = listed,
                Err(error) => tracing::warn!(%error, "cannot ask agents for their revocations"),
            }
        }
        let answers = fetch_revocations(peers.network(), &agents).await;
        let state = service.run_job(|server, _| server.state().clone_without_rules());
        let state = state.await?;
        let min_confirmations = MIN_INDEPENDENT_CONFIRMATIONS.min(agents.len().saturating_sub(1));
        for operation in select_revocations(&answers, &state, min_confirmations).confirmed {
            if let Operation::RevokeToken(name) = &operation
                && base_tokens.get(name) != state.tokens().get(name)
                && iter_token_voters(&answers, &state)
                    .any(|answer| state.is_token_newer(name, answer.cursor.epoch).is_none())
            {
                continue;
            }
            tracing::warn!(
                ?operation,
                "repeating a revocation that diverged agents hold"
            );
            let submission = build_submission(config, &state, &operation);
            let queued = service.run_job(move |server, now| {
                server.queue_own_submission(now, operation, &submission);
            });
            queued.await?;
        }
        sleep(REPEATED_QUERY_DELAY).await;
    }
}
