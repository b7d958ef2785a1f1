//! What a restore does about the changes that its backup lacks.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use flooddrop_config::AgentSettings;
use flooddrop_core::{Action, Author, Mode, Policy, RuleId, ServerId, SiteId};
use flooddrop_log::{Command, LogState, Operation, RefusalKind, Request, RuleSpec, Submission};

use super::cluster::Cluster;
use super::operator::{create_token, restore_backup, run_command, write_backup};
use super::support::{Agent, build_rule, wait_until};
use crate::recovery::{EpochSource, start_epoch};
use crate::transport::ExportedState;

fn build_spec(address_number: u64, action: Action, ttl_s: u64) -> RuleSpec {
    RuleSpec {
        action,
        ttl: Some(Duration::from_secs(ttl_s)),
        ..build_rule(address_number)
    }
}

async fn save_rule(cluster: &Cluster, operation: Operation) -> RuleId {
    let outcome = cluster.agent.submit_operation(operation).await;
    outcome.unwrap().rule.unwrap().0
}

async fn has_rule(agent: &Agent, id: RuleId) -> bool {
    agent
        .inspect_client(move |client, _| client.state().rules().get(id).is_some())
        .await
}

async fn wait_for_expiry(cluster: &Cluster, id: RuleId) {
    let has_expired = async || (!has_rule(&cluster.agent, id).await).then_some(());
    wait_until("the rule has expired", has_expired).await;
}

async fn adopt_log(cluster: &Cluster) {
    wait_until("the agent has adopted the log", async || {
        let adoption = Operation::AdoptLog { unix_ms: 1 };
        cluster.agent.submit_operation(adoption).await.ok()
    })
    .await;
}

async fn bootstrap_after_outage(cluster: &mut Cluster, outage: Duration) {
    cluster.wipe_disks([0]).await;
    tokio::time::sleep(outage).await;
    cluster.start_replicas([0]).await;
    run_command(cluster, &["bootstrap"]).await.unwrap();
    adopt_log(cluster).await;
}

/// Returns those of `address_numbers` that have a rule in the restored state.
fn list_restored_addresses(cluster: &Cluster, address_numbers: std::ops::Range<u64>) -> Vec<u64> {
    let state = read_stored_state(cluster);
    let has_address = |number: &u64| {
        let mut rules = state.rules().iter();
        rules.any(|rule| rule.decode().matcher == build_rule(*number).matcher)
    };
    address_numbers.filter(has_address).collect()
}

/// Restores a backup whose rules 0 to 6 are all past their expiry in it. Since the backup, 2 and 3
/// were renewed, 4 and 5 were created again, and 6 was replaced by a wider entry.
/// Returns the address numbers of the restored rules.
async fn restore_expired_rules(is_agent_reachable: bool) -> Vec<u64> {
    use Action::{Allow, Drop};
    let mut cluster = Cluster::start(1).await;
    // On a busy machine, the rules can expire before their renewal.
    for ttl_s in [2, 8, 32] {
        let actions = (0..).zip([Drop, Allow, Drop, Allow, Allow, Drop, Allow]);
        let specs = actions.map(|(number, action)| build_spec(number, action, ttl_s));
        let first_id = save_rule(&cluster, Operation::Import(specs.collect())).await;
        let file = write_backup(&cluster, "backup").await;
        let mut is_renewed = true;
        for (number, action) in [(2, Drop), (3, Allow)] {
            let id = RuleId::Global(first_id.number() + number);
            let renewal = Operation::Update(id, build_spec(number, action, 3600));
            is_renewed &= cluster.agent.submit_operation(renewal).await.is_ok();
        }
        if !is_renewed {
            continue;
        }
        let wider = RuleSpec::new(Allow, "dst_addr=2001:db8::6/127".parse().unwrap());
        let successors = vec![build_spec(4, Allow, 3600), build_spec(5, Drop, 3600), wider];
        save_rule(&cluster, Operation::Import(successors)).await;
        let agent = cluster.agent.clone();
        let has_expired = async || (!has_rule(&agent, first_id).await).then_some(());
        wait_until("the first rule has expired", has_expired).await;
        (agent.ignores_queries).store(!is_agent_reachable, Ordering::Relaxed);
        restore_backup(&mut cluster, &file).await;
        return list_restored_addresses(&cluster, 0..7);
    }
    panic!("the rules could not be renewed within 32 s");
}

/// Returns the replica's snapshot, which does not age as its state does.
fn read_stored_state(cluster: &Cluster) -> LogState {
    let state = cluster.get_lifecycle(0).state();
    let snapshot = state.get_member().unwrap().store().snapshot().unwrap();
    let machine = crate::consensus::decode_machine(&snapshot.state).unwrap();
    machine.state().clone()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_omits_expired_rules_and_keeps_renewed_ones() {
    assert_eq!(restore_expired_rules(true).await, [2, 3, 4, 5, 6]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "expired rules were restored")]
async fn known_bug_restore_that_reaches_no_agent_omits_expired_rules() {
    let numbers = restore_expired_rules(false).await;
    assert_eq!(numbers, [2, 3, 4, 5, 6], "expired rules were restored");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_log_reuses_no_rule_version_and_no_policy_revision() {
    let mut cluster = Cluster::start(1).await;
    let id = save_rule(&cluster, Operation::Create(build_rule(1))).await;
    let file = write_backup(&cluster, "backup").await;
    save_rule(&cluster, Operation::Update(id, build_rule(2))).await;
    save_rule(&cluster, Operation::Create(build_rule(3))).await;
    let policy = Arc::clone(cluster.fleet.fetch_state().await.policy());
    let set_rule_limit = async |agent: &Agent, rule_limit, if_match| {
        let policy = Arc::new(Policy {
            rule_limit,
            ..(*policy).clone()
        });
        let operation = Operation::SetPolicy { policy, if_match };
        agent.submit_operation(operation).await
    };
    let lost = set_rule_limit(&cluster.agent, 5001, None).await.unwrap();
    restore_backup(&mut cluster, &file).await;
    cluster.agent = cluster.fleet.start_agent();
    save_rule(&cluster, Operation::Update(id, build_rule(4))).await;
    let saved = set_rule_limit(&cluster.agent, 5002, None).await.unwrap();
    let mut stale_update = Request::from(Operation::Update(id, build_rule(5)));
    stale_update.preconditions.rule_version = Some(2);
    let replies = [
        cluster.agent.submit_request(stale_update).await,
        set_rule_limit(&cluster.agent, 5003, Some(lost.revision)).await,
    ];
    assert_eq!(
        replies.map(|reply| reply.err().map(|refusal| refusal.kind)),
        [Some(RefusalKind::PreconditionFailed); 2]
    );
    assert!(saved.revision > lost.revision);
}

/// Revokes a host and the token `revoked` after a backup, and restores it without asking the agent.
async fn restore_without_revocations() -> Cluster {
    let mut cluster = Cluster::start(1).await;
    create_token(&cluster, "revoked").await;
    let file = write_backup(&cluster, "backup").await;
    for revocation in [
        Operation::SetRevoked(ServerId(77), true),
        Operation::RevokeToken("revoked".into()),
    ] {
        cluster.agent.submit_operation(revocation).await.unwrap();
    }
    cluster.agent.ignores_queries.store(true, Ordering::Relaxed);
    restore_backup(&mut cluster, &file).await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "revoked access was restored")]
async fn known_bug_restore_that_reaches_no_agent_keeps_later_revocations() {
    let cluster = restore_without_revocations().await;
    let state = cluster.fleet.fetch_state().await;
    assert!(
        state.tokens().is_empty() && !state.revoked_servers().is_empty(),
        "revoked access was restored"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_that_starts_from_a_later_snapshot_repeats_a_token_revocation() {
    let mut cluster = restore_without_revocations().await;
    let diverged_agent = std::mem::replace(&mut cluster.agent, cluster.fleet.start_agent());
    cluster.save_rules(1).await;
    create_token(&cluster, "new").await;
    wait_until("the snapshot has the new token", async || {
        cluster.save_rules(20).await;
        let state = read_stored_state(&cluster);
        state.tokens().contains_key("new").then_some(())
    })
    .await;
    cluster.kill_replicas([0]).await;
    cluster.start_replicas([0]).await;
    (diverged_agent.ignores_queries).store(false, Ordering::Relaxed);
    let state = wait_until("the leader has revoked the token", async || {
        Some(cluster.fleet.fetch_state().await)
            .filter(|state| !state.tokens().contains_key("revoked"))
    })
    .await;
    assert!(state.tokens().contains_key("new"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_reports_an_absent_agent_although_another_one_answers() {
    let mut cluster = Cluster::start(1).await;
    let file = write_backup(&cluster, "backup").await;
    let output = restore_backup(&mut cluster, &file).await;
    assert!(!output.contains("may be valid again"), "{output}");
    (cluster.fleet).add_host("absent", Some(AgentSettings::default()));
    cluster.fleet.write_files();
    let output = restore_backup(&mut cluster, &file).await;
    assert!(output.contains("Only 1 of 2 agents"), "{output}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn agent_keeps_its_state_if_the_new_epoch_has_other_changes_under_its_revisions() {
    let mut cluster = Cluster::start(3).await;
    let peers = cluster.get_lifecycle(0).context().peers.clone();
    let node_id = cluster
        .get_lifecycle(0)
        .state()
        .build_report()
        .unwrap()
        .node_id;
    let mut exported = peers.export_state(node_id).await.unwrap();
    // A deposed leader's export ends in an import that was never committed.
    let mut machine = crate::consensus::decode_machine(&exported.state).unwrap();
    let import = Operation::Import((0..50).map(build_rule).collect());
    machine.apply(&Command {
        submissions: vec![Submission::new(
            1,
            Author::default(),
            machine.state(),
            &import,
        )],
        ..Command::default()
    });
    exported.state = machine.build_snapshot().encode();
    let id = save_rule(&cluster, Operation::Create(build_rule(99))).await;
    save_rule(&cluster, Operation::Withdraw(id)).await;
    cluster.agent.ignores_queries.store(true, Ordering::Relaxed);
    cluster.wipe_disks(0..3).await;
    cluster.start_replicas(0..3).await;
    wait_until("the epoch has started", async || {
        let backup = ExportedState {
            state: exported.state.clone(),
            ..exported
        };
        let reports: Vec<_> = peers
            .collect_reports()
            .await
            .into_iter()
            .flatten()
            .collect();
        start_epoch(&peers, &reports, EpochSource::Backup(backup))
            .await
            .ok()
    })
    .await;
    wait_until("the agent has diverged", async || {
        assert!(
            !has_rule(&cluster.agent, id).await,
            "the withdrawn ID is live"
        );
        (cluster
            .agent
            .inspect_client(|client, now| client.get_status(now).diverged_from))
        .await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_after_a_bootstrap_omits_an_expired_rule() {
    let mut cluster = Cluster::start(1).await;
    let id = save_rule(&cluster, Operation::Create(build_spec(0, Action::Drop, 2))).await;
    let file = write_backup(&cluster, "backup").await;
    wait_for_expiry(&cluster, id).await;
    bootstrap_after_outage(&mut cluster, Duration::ZERO).await;
    restore_backup(&mut cluster, &file).await;
    assert_eq!(read_stored_state(&cluster).rules().len(), 20);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_restore_keeps_a_renewed_feed_that_the_first_one_lost() {
    let mut cluster = Cluster::start(1).await;
    let build_feed = |ttl_s| Operation::ReplaceFeed {
        name: "blocklist".into(),
        rules: vec![build_spec(0, Action::Drop, ttl_s)],
    };
    let older = write_backup(&cluster, "older").await;
    cluster.agent.submit_operation(build_feed(8)).await.unwrap();
    let newer = write_backup(&cluster, "newer").await;
    cluster
        .agent
        .submit_operation(build_feed(3600))
        .await
        .unwrap();
    let id = save_rule(&cluster, Operation::Create(build_spec(1, Action::Drop, 8))).await;
    wait_for_expiry(&cluster, id).await;
    restore_backup(&mut cluster, &older).await;
    adopt_log(&cluster).await;
    restore_backup(&mut cluster, &newer).await;
    assert_eq!(read_stored_state(&cluster).rules().len(), 21);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outage_before_a_bootstrap_does_not_count_toward_a_restored_ttl() {
    const TTL_S: u64 = 12;
    let mut cluster = Cluster::start(1).await;
    let spec = build_spec(0, Action::Drop, TTL_S);
    save_rule(&cluster, Operation::Create(spec)).await;
    let file = write_backup(&cluster, "backup").await;
    bootstrap_after_outage(&mut cluster, Duration::from_secs(TTL_S)).await;
    restore_backup(&mut cluster, &file).await;
    assert_eq!(list_restored_addresses(&cluster, 0..1), [0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_does_not_enforce_an_expired_rule_that_was_staged_since() {
    let mut cluster = Cluster::start(1).await;
    let specs = (0..5).map(|number| build_spec(number, Action::Drop, 8));
    let first_id = save_rule(&cluster, Operation::Import(specs.collect())).await;
    let file = write_backup(&cluster, "backup").await;
    let build_staged = |number, mode, sites| RuleSpec {
        mode,
        sites,
        ..build_spec(number, Action::Drop, 3600)
    };
    let updated_id = RuleId::Global(first_id.number() + 1);
    let update = Operation::Update(updated_id, build_staged(1, Mode::Observe, vec![]));
    save_rule(&cluster, update).await;
    wait_for_expiry(&cluster, first_id).await;
    let successors = vec![
        build_staged(2, Mode::Observe, vec![]),
        build_staged(3, Mode::Enforce, vec![SiteId(0)]),
        build_staged(4, Mode::Enforce, vec![]),
    ];
    save_rule(&cluster, Operation::Import(successors)).await;
    restore_backup(&mut cluster, &file).await;
    assert_eq!(list_restored_addresses(&cluster, 0..5), [4]);
}

/// Restores a backup without the feeds, and then one whose feeds 0 and 1 are past their expiry in
/// it. Only feed 1 was renewed. Returns the numbers of the restored feeds.
async fn restore_lost_feeds(is_agent_restarted: bool) -> Vec<u64> {
    let mut cluster = Cluster::start(1).await;
    let import_feed = async |cluster: &Cluster, number, ttl_s| {
        let operation = Operation::ReplaceFeed {
            name: format!("feed{number}").into(),
            rules: vec![build_spec(number, Action::Drop, ttl_s)],
        };
        cluster.agent.submit_operation(operation).await.unwrap();
    };
    let older = write_backup(&cluster, "older").await;
    import_feed(&cluster, 0, 8).await;
    import_feed(&cluster, 1, 8).await;
    let newer = write_backup(&cluster, "newer").await;
    import_feed(&cluster, 1, 3600).await;
    let id = save_rule(&cluster, Operation::Create(build_spec(2, Action::Drop, 8))).await;
    wait_for_expiry(&cluster, id).await;
    restore_backup(&mut cluster, &older).await;
    adopt_log(&cluster).await;
    (cluster.agent.is_restarted).store(is_agent_restarted, Ordering::Relaxed);
    restore_backup(&mut cluster, &newer).await;
    list_restored_addresses(&cluster, 0..2)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_restore_omits_an_expired_feed() {
    assert_eq!(restore_lost_feeds(false).await, [1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "restored feeds: []")]
async fn known_bug_second_restore_after_a_restart_of_the_agents_keeps_a_renewed_feed() {
    let numbers = restore_lost_feeds(true).await;
    assert!(numbers == [1], "restored feeds: {numbers:?}");
}
