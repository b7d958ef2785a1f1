//! Requests that overlap a transfer of the leadership, or of a new epoch's state.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use flooddrop_config::AgentConfig;
use flooddrop_log::Operation;
use flooddrop_net::{Conditions, Cut, Direction, Selector};
use futures_util::future::join_all;

use super::cluster::Cluster;
use super::support::{build_rule, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_write_through_a_follower_fails_in_a_handover() {
    let cluster = Cluster::start(3).await;
    let candidates = cluster.list_from_leader::<2>().await;
    let servers = candidates.map(|index| cluster.load_config(index).node.identity.server);
    let agent = AgentConfig::load(&cluster.fleet.write_files().hosts[0].config_file).unwrap();
    cluster.fleet.set_conditions(&Conditions {
        wan_rtt_ms: 20.0,
        cuts: vec![Cut {
            inside: servers.map(Selector::Server).into(),
            outside: Some(vec![Selector::Server(agent.node.identity.server)]),
            direction: Direction::Both,
        }],
        ..Conditions::default()
    });
    Cluster::wait_for_election_timeout().await;
    let is_running = AtomicBool::new(true);
    let write_rules = async |index| {
        tokio::time::sleep(Duration::from_millis(3 * index)).await;
        while is_running.load(Ordering::Relaxed) {
            let operation = Operation::Create(build_rule(index));
            cluster.agent.submit_operation(operation).await.unwrap();
            tokio::time::sleep(Duration::from_millis(3 * index)).await;
        }
    };
    let hand_over = async {
        for (source, target) in [(0, 1), (1, 0)].repeat(3) {
            let state = cluster.get_lifecycle(candidates[source]).state();
            let is_target = |server| server == servers[target];
            state
                .get_member()
                .unwrap()
                .transfer_leadership_among(is_target)
                .await;
            cluster.save_rules(1).await;
        }
        is_running.store(false, Ordering::Relaxed);
    };
    tokio::join!(join_all((0..20).map(write_rules)), hand_over);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_epoch_starts_while_a_replica_receives_the_state_of_another() {
    let mut cluster = Cluster::new(3);
    cluster.start_replicas([1]).await;
    let lifecycle = cluster.get_lifecycle(1).clone();
    let transfer = tokio::spawn(async move {
        loop {
            lifecycle.context().health.record_transfer();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
    wait_until("the transfer runs", async || {
        let health = &cluster.get_lifecycle(1).context().health;
        health.is_transfer_running().then_some(())
    })
    .await;
    cluster.start_replicas([2, 0]).await;
    cluster.check_log_unavailable().await;
    transfer.abort();
    cluster.save_rules(1).await;
}
