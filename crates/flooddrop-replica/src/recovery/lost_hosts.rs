//! Carries the hosts that have enrolled after a backup into the epoch that starts from it.
//!
//! The inventory may list a single agent, so the agents to ask also come from the older state's
//! directory, and from those of the agents that answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flooddrop_core::{Endpoint, FeatureLevel, PeerIdentity};
use flooddrop_enrollment::{DIRECTORY_QUERY, build_fleet_directory};
use flooddrop_log::{Command, Directory, DirectoryOperation, Operation, Roster, StateMachine};
use futures_util::future::join_all;

use super::renewals::{REPORT_COUNT, fetch_answer};
use super::revocations::{
    AgentRevocations, MIN_INDEPENDENT_CONFIRMATIONS, build_submission, fetch_revocations,
    list_level_4_agents, list_reported_revocations,
};
use crate::files::ReplicaFiles;
use crate::transport::Peers;

/// Returns the aggregator candidates of `roster`.
pub(super) fn list_candidates(roster: &Roster) -> Vec<Endpoint> {
    build_fleet_directory(roster).list_aggregator_candidates()
}

/// Asks those of `candidates` that `agents` lacks, and returns whether there were any.
async fn extend_answers(
    peers: &Peers,
    candidates: impl IntoIterator<Item = Endpoint>,
    agents: &mut BTreeSet<Endpoint>,
    answers: &mut Vec<AgentRevocations>,
) -> bool {
    // An agent that is listed at two addresses must not vote twice.
    let mut servers: BTreeSet<_> = agents.iter().map(|it| it.identity.server).collect();
    let candidates = candidates.into_iter();
    let added: BTreeSet<_> = candidates
        .filter(|it| servers.insert(it.identity.server))
        .collect();
    answers.extend(fetch_revocations(peers.network(), &added).await);
    agents.extend(&added);
    !added.is_empty()
}

async fn fetch_directories(peers: &Peers, agents: &[Endpoint]) -> Vec<Arc<Directory>> {
    let agents = agents.iter().take(REPORT_COUNT);
    let queries = agents.map(|agent| fetch_answer(peers.network(), *agent, DIRECTORY_QUERY));
    let answers = join_all(queries).await.into_iter().flatten();
    (answers.filter_map(|answer| Directory::decode(&answer).ok().map(Arc::new))).collect()
}

/// Adds the enrolled fleet to `agents` and `answers`. Returns the directories of the newest agents
/// that are ahead of `base`.
pub(super) async fn discover_agents(
    peers: &Peers,
    base: &StateMachine,
    agents: &mut BTreeSet<Endpoint>,
    answers: &mut Vec<AgentRevocations>,
) -> Vec<Arc<Directory>> {
    let listed = base.state().copy_roster().map(|it| list_candidates(&it));
    extend_answers(peers, listed.unwrap_or_default(), agents, answers).await;
    let directories =
        fetch_directories(peers, &list_level_4_agents(answers, agents, base.state())).await;
    let reported = directories.iter().flat_map(|directory| {
        list_candidates(&Roster {
            directory: Arc::clone(directory),
            revoked_servers: list_reported_revocations(answers),
        })
    });
    if extend_answers(peers, reported.collect::<Vec<_>>(), agents, answers).await {
        return fetch_directories(peers, &list_level_4_agents(answers, agents, base.state())).await;
    }
    directories
}

/// Adds the enrolled hosts that `machine` lacks, and that enough of `directories` agree on. It
/// already has the revocations, and refuses those hosts. Any other host adds itself once it runs.
pub(super) fn add_lost_hosts(
    machine: &mut StateMachine,
    directories: &[Arc<Directory>],
    peers: &Peers,
) -> anyhow::Result<()> {
    let (state, config) = (machine.state(), peers.config());
    let hosts = state.directory().into_iter().flat_map(|it| it.iter_hosts());
    let known: BTreeSet<_> = hosts.map(|(_, host)| host.server).collect();
    let mut reporters = BTreeMap::<_, BTreeSet<usize>>::new();
    for (index, directory) in directories.iter().enumerate() {
        let lost = directory
            .iter_hosts()
            .filter(|(_, it)| it.is_enrolled() && !known.contains(&it.server));
        for (site, host) in lost {
            let identity = PeerIdentity {
                role: host.role,
                site: site.id,
                server: host.server,
            };
            let key = (identity, &site.name, host.name, host.address);
            reporters.entry(key).or_default().insert(index);
        }
    }
    reporters.retain(|_, it| it.len() >= MIN_INDEPENDENT_CONFIRMATIONS.min(directories.len()));
    if reporters.is_empty() || state.feature_level() < FeatureLevel::V4 {
        return Ok(());
    }
    let merge = ReplicaFiles::load(&config.node)?.inventory.build_merge();
    let restorations = reporters
        .into_keys()
        .map(
            |(identity, site_name, name, address)| DirectoryOperation::RestoreHost {
                identity,
                site_name: Arc::clone(site_name),
                name: name.to_owned(),
                address,
            },
        );
    let submissions = std::iter::once(merge)
        .chain(restorations)
        .map(|operation| build_submission(config, state, &Operation::Directory(operation.into())));
    let command = Command {
        submissions: submissions.collect(),
        ..Command::default()
    };
    for refusal in machine
        .apply(&command)
        .replies
        .into_iter()
        .filter_map(Result::err)
    {
        tracing::info!(%refusal, "a host that agents list stays out of the recovered log");
    }
    Ok(())
}
