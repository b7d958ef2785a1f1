//! The procedures of `docs/replicas.md`.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use flooddrop_config::{AgentSettings, FIRST_START_FILE, write_file_atomically};
use flooddrop_core::{Prefix, ServerId, SiteId};
use flooddrop_log::{Operation, TokenAccess, TokenSpec, TokenVerifier};

use super::cluster::{Cluster, Host};
use super::support::wait_until;
use crate::LogCommand;
use crate::recovery::build_base;
use crate::storage::Identity;
use crate::transport::Request;
use crate::types::Payload;

#[derive(Parser)]
struct CommandLine {
    #[command(subcommand)]
    command: LogCommand,
}

/// Returns the command's output, or its error message.
pub(super) async fn run_command(cluster: &Cluster, arguments: &[&str]) -> Result<String, String> {
    let config_file = cluster.fleet.get_config_file(0);
    let arguments = [
        &["log"],
        arguments,
        &["--config", config_file.to_str().unwrap()],
    ]
    .concat();
    let result = CommandLine::try_parse_from(arguments)
        .unwrap()
        .command
        .run_command()
        .await;
    result
        .map(|(output, _)| output)
        .map_err(|error| format!("{error:#}"))
}

async fn check_refusal(cluster: &Cluster, arguments: &[&str], expected_text: &str) {
    let error = run_command(cluster, arguments).await.unwrap_err();
    assert!(error.contains(expected_text), "{arguments:?}: {error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bootstrap_founds_a_log_only_once() {
    let mut cluster = Cluster::new(3);
    std::fs::remove_file(
        cluster
            .load_config(1)
            .node
            .data_directory
            .join(FIRST_START_FILE),
    )
    .unwrap();
    cluster.start_replicas(0..2).await;
    check_refusal(&cluster, &["bootstrap"], "start it first").await;
    cluster.start_replicas([2]).await;
    let output = run_command(&cluster, &["bootstrap"]).await.unwrap();
    assert!(
        output.ends_with("A new fleet needs nothing more."),
        "{output}"
    );
    check_refusal(&cluster, &["bootstrap"], "nothing was changed").await;
    cluster.save_rules(1).await;
    let table = run_command(&cluster, &["status"]).await.unwrap();
    assert_eq!(
        (
            table.matches("leader").count(),
            table.matches("voter").count()
        ),
        (1, 2),
        "{table}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_replicas_found_no_log_and_accept_a_backup() {
    let mut cluster = Cluster::start(3).await;
    let path = cluster.fleet.directory.path().join("backup");
    let file = path.to_str().unwrap();
    assert!(
        run_command(&cluster, &["backup", file])
            .await
            .unwrap()
            .contains("20 rules")
    );
    check_refusal(&cluster, &["restore", file], "nothing was changed").await;
    cluster.wipe_disks(0..3).await;
    cluster.start_replicas(0..3).await;
    cluster.check_log_unavailable().await;
    check_refusal(&cluster, &["recover"], "no replica holds a log").await;
    check_refusal(&cluster, &["backup", file], "holds a log").await;
    check_refusal(&Cluster::new(1), &["restore", file], "belongs to fleet").await;
    let bytes = std::fs::read(file).unwrap();
    std::fs::write(file, &bytes[..bytes.len() - 1]).unwrap();
    check_refusal(&cluster, &["restore", file], "truncated").await;
    std::fs::write(file, bytes).unwrap();
    run_command(&cluster, &["restore", file]).await.unwrap();
    cluster.save_rules(1).await;
    cluster.check_replicas().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operator_recovers_after_the_loss_of_a_majority() {
    let mut cluster = Cluster::start(5).await;
    let path = cluster.fleet.directory.path().join("backup");
    let (file, flag) = (path.to_str().unwrap(), "--without-absent-replicas");
    run_command(&cluster, &["backup", file]).await.unwrap();
    cluster.save_rules(10).await;
    cluster.check_replicas().await;
    cluster.kill_replicas(2..5).await;
    check_refusal(&cluster, &["recover", flag], "only 2 of 5").await;
    cluster.wipe_disks([2]).await;
    cluster.start_replicas([2]).await;
    check_refusal(&cluster, &["recover"], flag).await;
    check_refusal(&cluster, &["restore", file, flag], "holds a newer log").await;
    run_command(&cluster, &["recover", flag]).await.unwrap();
    cluster.save_rules(10).await;
    // These two still validate their disks, in the old epoch.
    cluster.start_replicas(3..5).await;
    cluster.check_replicas().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_host_replaces_a_replica_by_a_rolling_restart() {
    let mut cluster = Cluster::start(3).await;
    let (epoch, load) = (cluster.get_status(0).await.epoch, cluster.start_load());
    cluster.kill_replicas([1]).await;
    cluster
        .fleet
        .plan
        .sites
        .retain(|site| site.name != "replica1");
    cluster.fleet.add_host("replica3", None);
    cluster.fleet.write_files();
    cluster.hosts.push(Host::default());
    for index in [3, 0, 2] {
        cluster.kill_replicas([index]).await;
        cluster.start_replicas([index]).await;
    }
    drop(load);
    cluster.check_replicas().await;
    let expected_servers = [0, 2, 3].map(|index| cluster.load_config(index).node.identity.server);
    wait_until("the old host is no voter", async || {
        let report = cluster.hosts[3]
            .replica
            .as_ref()?
            .lifecycle
            .state()
            .build_report()
            .ok()?;
        report
            .voter_sets
            .iter()
            .flatten()
            .map(|id| id.server)
            .eq(expected_servers)
            .then_some(())
    })
    .await;
    assert_eq!(cluster.get_status(3).await.epoch, epoch);

    // The agent's configuration does not list the new host.
    while let [leader] = cluster.list_from_leader().await
        && leader != 3
    {
        cluster.kill_replicas([leader]).await;
        cluster.list_from_leader::<1>().await;
        cluster.start_replicas([leader]).await;
        cluster.check_replicas().await;
    }
    cluster.save_rules(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rebooted_replica_that_lists_only_itself_starts_no_epoch() {
    let mut cluster = Cluster::start(3).await;
    cluster.cut_power(0..3).await;
    cluster.fleet.plan.sites.truncate(2);
    cluster.fleet.write_files();
    cluster.start_replicas([0]).await;
    cluster.check_log_unavailable().await;
    check_refusal(&cluster, &["recover"], "does not list").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn automatic_recovery_does_not_interrupt_a_slow_install() {
    let mut cluster = Cluster::new(3);
    let data_directory = cluster.load_config(1).node.data_directory;
    std::fs::remove_file(data_directory.join(FIRST_START_FILE)).unwrap();
    // Replica 0 starts last, or a request could share its refused first connection attempt.
    cluster.start_replicas([1, 2, 0]).await;
    let peers = &cluster.get_lifecycle(0).context().peers;
    let reports: Vec<_> = peers
        .collect_reports()
        .await
        .into_iter()
        .map(Result::unwrap)
        .collect();
    for (peer, report) in peers.iter().zip(&reports).take(2) {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let request = Request::InstallEpoch {
            identity: Identity {
                fleet_id: peers.fleet_id(),
                epoch: 7,
                node_id: report.node_id,
            },
            base: build_base(peers, &reports, Bytes::new()),
        };
        peer.send_request(&request).await.unwrap();
    }
    cluster.save_rules(1).await;
    cluster.check_replicas().await;
    assert_eq!(cluster.get_status(2).await.epoch, 7);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_way_of_restoring_the_log_reinstates_a_revoked_host() {
    for command in [Some("restore"), Some("bootstrap"), None] {
        let mut cluster = Cluster::start(1).await;
        let (path, old_disk) = (
            cluster.fleet.directory.path().join("backup"),
            cluster.copy_disk(0),
        );
        let (file, revoked) = (path.to_str().unwrap(), ServerId(77));
        run_command(&cluster, &["backup", file]).await.unwrap();
        cluster
            .agent
            .submit_operation(Operation::SetRevoked(revoked, true))
            .await
            .unwrap();
        cluster.wipe_disks([0]).await;
        if command.is_none() {
            cluster.hosts[0].disk = old_disk;
        }
        cluster.start_replicas([0]).await;
        match command {
            Some("restore") => drop(run_command(&cluster, &["restore", file]).await.unwrap()),
            Some(command) => drop(run_command(&cluster, &[command]).await.unwrap()),
            None => {}
        }
        let state = cluster.fleet.fetch_state().await;
        assert!(state.revoked_servers().iter().eq([&revoked]), "{command:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn entry_that_panics_ends_the_replicas_and_a_backup_omits_it() {
    let mut cluster = Cluster::start(3).await;
    let [leader] = cluster.list_from_leader().await;
    let raft = cluster
        .get_lifecycle(leader)
        .state()
        .get_member()
        .unwrap()
        .raft
        .clone();
    let payload = Payload(Bytes::from_static(b"no command"));
    drop(
        raft.client_write_many([payload], openraft::raft::WriteOption::default())
            .await,
    );
    let mut replica = cluster.hosts[leader].replica.take().unwrap();
    let error = tokio::time::timeout(Duration::from_mins(1), replica.wait_for_failure())
        .await
        .unwrap();
    assert!(error.to_string().contains("the committed entry"), "{error}");
    drop(replica);

    // A replica that runs alone commits nothing, so it stays up for the backup.
    for host in &mut cluster.hosts {
        if let Some(replica) = host.replica.take() {
            drop(replica.stop_tasks().await);
        }
    }
    cluster.start_replicas([leader]).await;
    let path = cluster.fleet.directory.path().join("backup");
    let output = run_command(&cluster, &["backup", path.to_str().unwrap()])
        .await
        .unwrap();
    assert!(
        output.contains("20 rules") && output.contains("cannot be applied"),
        "{output}"
    );
    cluster.wipe_disks(0..3).await;
    cluster.start_replicas(0..3).await;
    run_command(&cluster, &["restore", path.to_str().unwrap()])
        .await
        .unwrap();
    cluster.check_replicas().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn site_sizes_and_control_allowlist_follow_the_newest_directory() {
    let mut cluster = Cluster::start(1).await;
    let path = cluster.load_config(0).node.get_directory_file();
    let old_directory = std::fs::read(&path).unwrap();
    assert_eq!(
        cluster.fleet.fetch_state().await.get_site_size(SiteId(0)),
        Some(1)
    );
    cluster
        .fleet
        .add_host("added", Some(AgentSettings::default()));
    let plan = &mut cluster.fleet.plan;
    let added = plan.sites.pop().unwrap().hosts.remove(0);
    let added_address = Prefix::from(added.peer_address.ip());
    plan.sites[0].hosts.push(added);
    plan.is_local = false;
    cluster.fleet.write_files();
    for _ in 0..2 {
        cluster.kill_replicas([0]).await;
        cluster.start_replicas([0]).await;
        let state = cluster.fleet.fetch_state().await;
        assert_eq!(state.get_site_size(SiteId(0)), Some(2));
        assert!(
            state
                .rules()
                .iter()
                .any(|rule| rule.decode().matcher.src_addr == Some(added_address))
        );
        write_file_atomically(&path, &old_directory, 0o644).unwrap();
    }
}

pub(super) async fn create_token(cluster: &Cluster, name: &str) {
    let spec = TokenSpec {
        name: name.into(),
        verifier: TokenVerifier::from_secret(name),
        access: TokenAccess::Operator,
        prefixes: Vec::new(),
        ttl: None,
        rule_quota: None,
    };
    let creation = cluster.agent.submit_operation(Operation::CreateToken(spec));
    creation.await.unwrap();
}

/// Returns the backup's path.
pub(super) async fn write_backup(cluster: &Cluster, name: &str) -> String {
    let path = cluster.fleet.directory.path().join(name);
    let file = path.to_str().unwrap();
    run_command(cluster, &["backup", file]).await.unwrap();
    file.to_owned()
}

/// Returns the command's output.
pub(super) async fn restore_backup(cluster: &mut Cluster, file: &str) -> String {
    cluster.wipe_disks([0]).await;
    cluster.start_replicas([0]).await;
    run_command(cluster, &["restore", file]).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_restore_keeps_the_unrevoked_tokens_that_the_first_one_lost() {
    let mut cluster = Cluster::start(1).await;
    let older = write_backup(&cluster, "older").await;
    for name in ["kept", "revoked"] {
        create_token(&cluster, name).await;
    }
    let newer = write_backup(&cluster, "newer").await;
    let revocation = Operation::RevokeToken("revoked".into());
    cluster.agent.submit_operation(revocation).await.unwrap();
    restore_backup(&mut cluster, &older).await;
    wait_until("the agent has adopted the log", async || {
        let adoption = Operation::AdoptLog { unix_ms: 1 };
        cluster.agent.submit_operation(adoption).await.ok()
    })
    .await;
    let output = restore_backup(&mut cluster, &newer).await;
    let state = cluster.fleet.fetch_state().await;
    assert!(state.tokens().keys().map(|name| &**name).eq(["kept"]));
    assert!(
        output.contains("revocation of the token revoked"),
        "{output}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_repeats_the_revocations_of_an_agent_that_the_restore_did_not_reach() {
    let mut cluster = Cluster::start(1).await;
    create_token(&cluster, "revoked").await;
    let file = write_backup(&cluster, "backup").await;
    for revocation in [
        Operation::SetRevoked(ServerId(77), true),
        Operation::RevokeToken("revoked".into()),
    ] {
        cluster.agent.submit_operation(revocation).await.unwrap();
    }
    let diverged_agent = cluster.agent.clone();
    diverged_agent
        .ignores_queries
        .store(true, Ordering::Relaxed);
    let output = restore_backup(&mut cluster, &file).await;
    assert!(
        output.contains("No agent of this release answered"),
        "{output}"
    );
    cluster.agent = cluster.fleet.start_agent();
    cluster.save_rules(1).await;
    create_token(&cluster, "new").await;
    diverged_agent
        .ignores_queries
        .store(false, Ordering::Relaxed);
    let state = wait_until("the leader has revoked the token", async || {
        Some(cluster.fleet.fetch_state().await)
            .filter(|state| !state.tokens().contains_key("revoked"))
    })
    .await;
    assert!(state.revoked_servers().iter().eq([&ServerId(77)]));
    assert!(state.tokens().contains_key("new"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_keeps_only_the_tokens_that_were_not_revoked_since() {
    let mut cluster = Cluster::start(1).await;
    for name in ["kept", "revoked"] {
        create_token(&cluster, name).await;
    }
    let path = cluster.fleet.directory.path().join("backup");
    let file = path.to_str().unwrap();
    run_command(&cluster, &["backup", file]).await.unwrap();
    let revocation = Operation::RevokeToken("revoked".into());
    cluster.agent.submit_operation(revocation).await.unwrap();
    cluster.wipe_disks([0]).await;
    cluster.start_replicas([0]).await;
    run_command(&cluster, &["restore", file]).await.unwrap();
    let state = cluster.fleet.fetch_state().await;
    assert!(state.tokens().keys().map(|name| &**name).eq(["kept"]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bootstrap_reuses_no_rule_id_of_the_lost_log() {
    let mut cluster = Cluster::start(1).await;
    cluster.wipe_disks([0]).await;
    cluster.start_replicas([0]).await;
    run_command(&cluster, &["bootstrap"]).await.unwrap();
    cluster.agent = cluster.fleet.start_agent();
    cluster.save_rules(1).await;
    assert_eq!(cluster.saved_ids.lock().len(), 21);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_epoch_exceeds_that_of_the_agents_whatever_the_clock_reads() {
    let mut cluster = Cluster::start(1).await;
    let path = cluster.fleet.directory.path().join("backup");
    let file = path.to_str().unwrap();
    run_command(&cluster, &["backup", file]).await.unwrap();
    // The log continues in an epoch that is a year ahead of this host's clock.
    let future_epoch = cluster.get_status(0).await.epoch + 365 * 86_400_000;
    let peers = cluster.get_lifecycle(0).context().peers.clone();
    let peer = peers.iter().next().unwrap();
    let state = peers
        .export_state(peer.get_report().await.unwrap().node_id)
        .await
        .unwrap()
        .state;
    cluster.wipe_disks([0]).await;
    cluster.start_replicas([0]).await;
    let report = wait_until("the replica reports", async || peer.get_report().await.ok()).await;
    let request = Request::InstallEpoch {
        identity: Identity {
            fleet_id: peers.fleet_id(),
            epoch: future_epoch,
            node_id: report.node_id,
        },
        base: build_base(&peers, &[report], state),
    };
    wait_until("the epoch is installed", async || {
        peer.send_request(&request).await.ok()
    })
    .await;
    wait_until("the agent is in that epoch", async || {
        let cursor = cluster
            .agent
            .inspect_client(|client, _| client.state().cursor())
            .await;
        (cursor.epoch == future_epoch).then_some(())
    })
    .await;
    cluster.wipe_disks([0]).await;
    cluster.start_replicas([0]).await;
    run_command(&cluster, &["restore", file]).await.unwrap();
    assert!(cluster.fleet.fetch_state().await.cursor().epoch > future_epoch);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_compacts_its_log_for_a_replica_that_rejoins() {
    let mut cluster = Cluster::start(3).await;
    let [leader, follower] = cluster.list_from_leader().await;
    let member = cluster
        .get_lifecycle(leader)
        .state()
        .get_member()
        .unwrap()
        .clone();
    let get_size = || member.store().size();
    let feed = Operation::ReplaceFeed {
        name: "feed".into(),
        rules: (0..30_000).map(super::build_random_rule).collect(),
    };
    // Each write adds about 270 kB of entries. They must be too few for the periodic compaction.
    wait_until(
        "a snapshot has the feed, and entries follow it",
        async || {
            cluster.agent.submit_operation(feed.clone()).await.unwrap();
            let size = get_size();
            // Fewer entries than an eighth of the snapshot are not worth a new one.
            let entry_bytes = (size.snapshot_bytes / 8).max(256 << 10)..size.snapshot_bytes / 2;
            (size.snapshot_bytes > 1 << 20 && entry_bytes.contains(&size.bytes_after_snapshot))
                .then_some(())
        },
    )
    .await;
    cluster.wipe_disks([follower]).await;
    cluster.start_replicas([follower]).await;
    cluster.check_replicas().await;
    wait_until("those entries are compacted", async || {
        let mut replicas = (0..3).filter(|index| *index != follower);
        let is_compacted = |index| {
            let state = cluster.get_lifecycle(index).state();
            state
                .get_member()
                .unwrap()
                .store()
                .size()
                .bytes_after_snapshot
                < 256 << 10
        };
        replicas.any(is_compacted).then_some(())
    })
    .await;
}
