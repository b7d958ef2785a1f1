//! Elections, replication and compaction under partitions, delay and random faults.

use std::time::Duration;

use flooddrop_core::Action;
use flooddrop_log::{Operation, RuleSpec};
use flooddrop_net::{Conditions, Cut, Direction, Selector};
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};

use super::cluster::Cluster;
use super::support::{build_rule, wait_until};

/// Blocks every replica's service thread for as long as the commit of a very large feed does.
///
/// A busy machine can cause an election by itself, so one of three attempts must have none.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_stays_while_all_replicas_apply_a_slow_command() {
    const APPLY_DURATION: Duration = Duration::from_millis(3500);
    for _ in 0..3 {
        let cluster = Cluster::start(3).await;
        let block_service = async |index| {
            let state = cluster.get_lifecycle(index).state();
            let service = state.get_member().unwrap().service();
            let job = service.run_job(|_, _| std::thread::sleep(APPLY_DURATION));
            job.await.unwrap();
        };
        let [leader] = cluster.list_from_leader().await;
        let term = cluster.get_status(leader).await.term;
        join_all((0..3).map(block_service)).await;
        cluster.save_rules(1).await;
        let status = cluster.get_status(leader).await;
        if status.is_leader && status.term == term {
            return;
        }
    }
    panic!("each slow command caused an election");
}

/// Counts writes instead of timing them, so that a busy machine changes nothing.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn allowlist_entry_does_not_wait_for_the_commit_of_a_feed() {
    const FEED_LENGTH: u64 = 90_000;
    let cluster = Cluster::start(1).await;
    let feed = Operation::ReplaceFeed {
        name: "bots".into(),
        rules: (0..FEED_LENGTH).map(build_rule).collect(),
    };
    let importer = cluster.agent.clone();
    let import = tokio::spawn(async move { importer.submit_operation(feed).await });
    let mut revisions = Vec::new();
    while !import.is_finished() {
        let entry = Operation::Create(RuleSpec {
            action: Action::Allow,
            ..build_rule(rand::random())
        });
        revisions.push(
            cluster
                .agent
                .submit_operation(entry)
                .await
                .unwrap()
                .revision
                .0,
        );
    }
    import.await.unwrap().unwrap();
    let max_gap = revisions.windows(2).map(|pair| pair[1] - pair[0]).max();
    assert!(
        revisions.last() > Some(&(FEED_LENGTH / 2)) && max_gap < Some(FEED_LENGTH / 2),
        "an allowlist entry waited for {max_gap:?} changes"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn isolated_follower_does_not_raise_the_term() {
    let cluster = Cluster::start(3).await;
    let [_, follower] = cluster.list_from_leader().await;
    cluster.cut_links(follower, Direction::Both);
    let term = cluster.get_status(follower).await.term;
    Cluster::wait_for_election_timeout().await;
    let status = cluster.get_status(follower).await;
    assert_eq!((status.log_connected, status.term), (false, term));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_leader_does_not_raise_the_term() {
    let mut cluster = Cluster::start(3).await;
    let [leader] = cluster.list_from_leader().await;
    let term = cluster.get_status(leader).await.term;
    cluster.kill_replicas(0..3).await;
    cluster.start_replicas([leader]).await;
    cluster.check_log_unavailable().await;
    assert_eq!(cluster.get_status(leader).await.term, term);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_that_can_only_send_does_not_block_an_election() {
    let cluster = Cluster::start(3).await;
    let [leader] = cluster.list_from_leader().await;
    cluster.cut_links(leader, Direction::Inbound);
    check_failover(&cluster, leader).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_whose_port_is_blocked_steps_down() {
    let cluster = Cluster::start(5).await;
    let [leader] = cluster.list_from_leader().await;
    cluster.cut_links(leader, Direction::InboundConnections);
    check_failover(&cluster, leader).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "prints timings"]
async fn measure_consecutive_elections_on_slow_disks() {
    let run = async |sync_ms, wan_rtt_ms| {
        let mut cluster = Cluster::start(5).await;
        cluster.fleet.set_conditions(&Conditions {
            wan_rtt_ms,
            ..Conditions::default()
        });
        for host in &cluster.hosts {
            host.disk.set_sync_delay(Duration::from_millis(sync_ms));
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
        for _ in 0..2 {
            let [leader] = cluster.list_from_leader().await;
            let start = std::time::Instant::now();
            drop(cluster.hosts[leader].replica.take());
            let [next] = cluster.list_from_leader().await;
            let elected = start.elapsed();
            wait_until("ready", async || {
                cluster.get_status(next).await.ready.then_some(())
            })
            .await;
            println!(
                "sync {sync_ms} rtt {wan_rtt_ms}: term {} leader {elected:.1?} commit {:.1?}",
                cluster.get_status(next).await.term,
                start.elapsed()
            );
        }
    };
    futures_util::future::join_all(
        [(600, 200.0), (1000, 200.0), (0, 200.0)]
            .repeat(3)
            .into_iter()
            .map(|(sync_ms, rtt_ms)| run(sync_ms, rtt_ms)),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn election_completes_although_its_syncs_outlast_the_election_timeout() {
    let mut cluster = Cluster::start(5).await;
    let [leader, followers @ ..] = cluster.list_from_leader::<5>().await;
    for index in followers {
        cluster.hosts[index]
            .disk
            .set_sync_delay(Duration::from_secs(1));
    }
    let term = cluster.get_status(leader).await.term;
    cluster.kill_replicas([leader]).await;
    cluster.save_rules(1).await;
    let election_count = cluster.get_status(followers[0]).await.term - term;
    assert!(election_count <= 2, "{election_count} elections");
    for host in &cluster.hosts {
        host.disk.set_sync_delay(Duration::ZERO);
    }
    cluster.check_replicas().await;
}

/// The candidate's vote, the voters' votes and the first entry are synced in sequence.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the saved rules arrive within 5 s")]
async fn known_bug_saved_rules_arrive_in_time_after_an_election_on_slow_disks() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_replicas(0..3).await;
    let cuts = (0..3).map(|index| Cut {
        inside: vec![Selector::Server(
            cluster.load_config(index).node.identity.server,
        )],
        outside: None,
        direction: Direction::Both,
    });
    cluster.fleet.set_conditions(&Conditions {
        cuts: cuts.collect(),
        ..Conditions::default()
    });
    cluster.start_replicas(0..3).await;
    for host in &cluster.hosts {
        host.disk.set_sync_delay(Duration::from_secs(3));
    }
    cluster.fleet.set_conditions(&Conditions::default());
    let state = tokio::time::timeout(Duration::from_secs(5), cluster.fleet.fetch_state());
    assert!(state.await.is_ok(), "the saved rules arrive within 5 s");
}

/// Checks that rules are saved again while `leader` is partitioned, then heals the partition.
async fn check_failover(cluster: &Cluster, leader: usize) {
    let has_lost_lease = async || (!cluster.get_status(leader).await.is_leader).then_some(());
    wait_until("the leader's lease ends", has_lost_lease).await;
    cluster.save_rules(10).await;
    cluster.fleet.set_conditions(&Conditions::default());
    cluster.check_replicas().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_that_reaches_one_follower_does_not_block_an_election() {
    let mut cluster = Cluster::start(5).await;
    let [leader, _reachable, killed, unreachable @ ..] = cluster.list_from_leader::<5>().await;
    cluster.kill_replicas([killed]).await;
    // A new leader needs the reachable follower's vote, which it refuses while it gets heartbeats.
    let select_replica = |index| Selector::Server(cluster.load_config(index).node.identity.server);
    let cuts = vec![Cut {
        inside: vec![select_replica(leader)],
        outside: Some(unreachable.map(select_replica).into()),
        direction: Direction::Both,
    }];
    cluster.fleet.set_conditions(&Conditions {
        cuts,
        ..Conditions::default()
    });
    check_failover(&cluster, leader).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn agent_that_cannot_reach_the_leader_writes_through_a_follower() {
    let cluster = Cluster::start(3).await;
    let [leader] = cluster
        .list_from_leader()
        .await
        .map(|index| Selector::Server(cluster.load_config(index).node.identity.server));
    let agent_file = &cluster.fleet.write_files().hosts[0].config_file;
    let agent = flooddrop_config::AgentConfig::load(agent_file)
        .unwrap()
        .node
        .identity
        .server;
    let cuts = vec![Cut {
        inside: vec![leader],
        outside: Some(vec![Selector::Server(agent)]),
        direction: Direction::Both,
    }];
    cluster.fleet.set_conditions(&Conditions {
        cuts,
        ..Conditions::default()
    });
    cluster.save_rules(10).await;
    cluster.check_replicas().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_hands_over_before_it_shuts_down() {
    let mut cluster = Cluster::start(3).await;
    let [leader, followers @ ..] = cluster.list_from_leader::<3>().await;
    let term = cluster.get_status(leader).await.term;
    // The last replica could never pass a pre-vote alone, so only a handover raises its term.
    cluster.kill_replicas([followers[0]]).await;
    cluster.save_rules(1).await;
    cluster.hosts[leader]
        .replica
        .take()
        .unwrap()
        .shut_down()
        .await
        .unwrap();
    let has_campaigned =
        async || (cluster.get_status(followers[1]).await.term > term).then_some(());
    wait_until("the follower has campaigned", has_campaigned).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn snapshot_of_several_frames_reaches_an_empty_replica_over_a_wan() {
    let mut cluster = Cluster::start(3).await;
    let feed = Operation::ReplaceFeed {
        name: "feed".into(),
        rules: (0..60_000).map(super::build_random_rule).collect(),
    };
    let [leader, follower] = cluster.list_from_leader().await;
    let has_snapshot =
        async |index| (cluster.get_status(index).await.snapshot_bytes > 2 << 20).then_some(());
    // The entries of one write are far shorter than its rules, so it takes several to compact them.
    for attempt in 0.. {
        assert!(attempt < 20, "the leader has not compacted");
        cluster.agent.submit_operation(feed.clone()).await.unwrap();
        if has_snapshot(leader).await.is_some() {
            break;
        }
    }
    cluster.fleet.set_conditions(&Conditions {
        wan_rtt_ms: 200.0,
        ..Conditions::default()
    });
    cluster.wipe_disks([follower]).await;
    cluster.start_replicas([follower]).await;
    cluster.check_replicas().await;
    assert_eq!(cluster.get_status(follower).await.rule_count, 60_020);
}

/// Faults overlap, and interrupt rejoining, recovery and compaction. Only the first two replicas
/// ever lose data, so every saved rule must survive.
async fn run_random_faults(seed: u64, fault_count: usize) {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::start(5).await;
    let (mut backups, load) = (
        [0, 1].map(|index| cluster.copy_disk(index)),
        cluster.start_load(),
    );
    for _ in 0..fault_count {
        let (target_count, lossy_index) = (rng.random_range(1..=3), rng.random_range(0..2));
        let (targets, fault) = (
            sample(&mut rng, 5, target_count).into_vec(),
            rng.random_range(0..8),
        );
        println!("seed {seed}: fault {fault} on {targets:?} or {lossy_index}");
        match fault {
            0 => cluster.kill_replicas(targets).await,
            1 => cluster.cut_power(targets).await,
            2 => cluster.wipe_disks([lossy_index]).await,
            3 => {
                cluster.kill_replicas([lossy_index]).await;
                std::mem::swap(
                    &mut cluster.hosts[lossy_index].disk,
                    &mut backups[lossy_index],
                );
            }
            4 => {
                let directions = [Direction::Both, Direction::Inbound, Direction::Outbound];
                cluster.cut_links(targets[0], directions[target_count - 1]);
            }
            _ => {
                let wan_rtt_ms = rng.random_range(0.0..60.0);
                cluster.fleet.set_conditions(&Conditions {
                    wan_rtt_ms,
                    ..Conditions::default()
                });
            }
        }
        let stopped: Vec<_> = (0..5)
            .filter(|index| cluster.hosts[*index].replica.is_none())
            .collect();
        cluster.start_replicas(stopped).await;
        tokio::time::sleep(Duration::from_millis(2 << rng.random_range(0..11))).await;
    }
    cluster.fleet.set_conditions(&Conditions::default());
    cluster.save_rules(1).await;
    drop(load);
    cluster.check_replicas().await;
    println!(
        "seed {seed}: {} rules saved",
        cluster.saved_ids.lock().len()
    );
    cluster.kill_replicas(0..5).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_faults_lose_no_saved_rule() {
    run_random_faults(1, 15).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "takes minutes"]
async fn many_random_faults_on_starved_threads_lose_no_saved_rule() {
    for first_seed in (100..148).step_by(8) {
        let runs = (first_seed..first_seed + 8).map(|seed| run_random_faults(seed, 100));
        futures_util::future::join_all(runs).await;
    }
}

/// The lease, the pre-vote and the vote would take at least 1.4 s.
const MAX_FAST_ELECTION_DURATION: Duration = Duration::from_millis(1300);
const WAN_RTT: Duration = Duration::from_millis(200);

fn build_wan_conditions(cuts: Vec<Cut>) -> Conditions {
    Conditions {
        wan_rtt_ms: WAN_RTT.as_secs_f64() * 1e3,
        cuts,
        ..Conditions::default()
    }
}

/// Returns the index of the replica that succeeds `leader`, as soon as it has won.
async fn wait_for_successor(cluster: &Cluster, leader: usize) -> usize {
    let has_won = |index: &usize| {
        let state = cluster.get_lifecycle(*index).state();
        state
            .get_member()
            .is_ok_and(|member| member.raft.is_leader())
    };
    let find_winner = async || (0..5).filter(|index| *index != leader).find(has_won);
    wait_until("an election is won", find_winner).await
}

/// A busy machine can delay any one election, so the test repeats it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killed_leader_is_replaced_at_once_and_its_successor_takes_requests_before_its_lease() {
    let mut cluster = Cluster::start(5).await;
    cluster.fleet.set_conditions(&build_wan_conditions(vec![]));
    let mut attempts = Vec::new();
    for _ in 0..5 {
        cluster.save_rules(1).await;
        let [leader] = cluster.list_from_leader().await;
        let failure_time = std::time::Instant::now();
        cluster.kill_replicas([leader]).await;
        let successor = wait_for_successor(&cluster, leader).await;
        let duration = failure_time.elapsed();
        let state = cluster.get_lifecycle(successor).state();
        let member = state.get_member().unwrap();
        let takes_requests = async || {
            let job = member.service().run_job(|it, _| it.get_statistics());
            (job.await.unwrap().egress_budget_bytes_per_s > 0).then_some(())
        };
        wait_until("the successor takes requests", takes_requests).await;
        let has_lease = member.metrics().last_quorum_acked.is_some();
        if duration < MAX_FAST_ELECTION_DURATION && !has_lease {
            return;
        }
        attempts.push((duration, has_lease));
        cluster.start_replicas([leader]).await;
        cluster.check_replicas().await;
    }
    panic!("{attempts:?}");
}

/// Cuts off and kills leaders in a row, each new one between its first append and that append's commit.
///
/// A busy machine can let a leader commit before it is killed. That election is not measured.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_that_fails_before_its_first_commit_is_replaced_without_waiting_for_its_lease() {
    const MAX_FAILURE_COUNT: usize = 20;
    let mut cluster = Cluster::start(5).await;
    cluster.fleet.set_conditions(&build_wan_conditions(vec![]));
    cluster.save_rules(1).await;
    let ([mut leader], mut stopped) = (cluster.list_from_leader().await, None);
    let mut durations = Vec::new();
    for _ in 0..MAX_FAILURE_COUNT {
        let has_committed = cluster.get_status(leader).await.ready;
        // The followers must not see its connections close.
        let cut = Cut {
            inside: vec![Selector::Server(
                cluster.load_config(leader).node.identity.server,
            )],
            ..Cut::default()
        };
        (cluster.fleet).set_conditions(&build_wan_conditions(vec![cut]));
        let failure_time = std::time::Instant::now();
        cluster.kill_replicas([leader]).await;
        cluster.start_replicas(stopped.replace(leader)).await;
        leader = wait_for_successor(&cluster, leader).await;
        durations.extend((!has_committed).then(|| failure_time.elapsed()));
        if durations.len() == 3 {
            break;
        }
        tokio::time::sleep(WAN_RTT * 3 / 4).await;
    }
    assert!(
        durations.iter().any(|it| *it < MAX_FAST_ELECTION_DURATION),
        "{durations:?}"
    );
    cluster.fleet.set_conditions(&build_wan_conditions(vec![]));
    cluster.check_replicas().await;
}
