//! Faults of real packets. `.ci/host-faults` runs each test in a network namespace of its own.

use std::process::Command;

use flooddrop_log::Operation;

use super::cluster::Cluster;
use super::support::build_rule;

/// Drops the received packets that the nftables `expression` matches.
fn drop_packets(expression: &str) {
    let routes = std::fs::read_to_string("/proc/self/net/route").unwrap();
    assert!(
        routes.lines().count() <= 1,
        "this test needs an empty network namespace; run .ci/host-faults"
    );
    let rules = format!(
        "table inet faults {{ chain input {{ type filter hook input priority 0; {expression} drop; }}; }}"
    );
    assert!(Command::new("nft").arg(rules).status().unwrap().success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root and nftables"]
async fn imports_and_new_connections_cross_a_path_that_drops_large_packets() {
    let cluster = Cluster::start(3).await;
    drop_packets("meta length > 1280");
    check_import_and_rejoin(cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root and nftables"]
async fn log_runs_on_ipv4_paths_with_an_mtu_from_576_bytes() {
    for mtu in [1200, 576] {
        drop_packets(&format!("meta length > {mtu}"));
        check_import_and_rejoin(Cluster::start(3).await).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root and nftables"]
#[should_panic(expected = "the import is saved")]
async fn known_bug_write_succeeds_just_after_the_mtu_has_fallen_to_576_bytes() {
    let cluster = Cluster::start(3).await;
    drop_packets("meta length > 576");
    let import = Operation::Import((0..300).map(build_rule).collect());
    cluster
        .agent
        .submit_operation(import)
        .await
        .expect("the import is saved");
}

async fn check_import_and_rejoin(mut cluster: Cluster) {
    let import = Operation::Import((0..300).map(build_rule).collect());
    cluster.agent.submit_operation(import).await.unwrap();
    cluster.wipe_disks([0]).await;
    cluster.start_replicas([0]).await;
    cluster.check_replicas().await;
    assert_eq!(cluster.fleet.fetch_state().await.rules().len(), 320);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root and nftables"]
async fn write_succeeds_although_a_firewall_blocks_the_leaders_port() {
    let cluster = Cluster::start(5).await;
    let [leader] = cluster.list_from_leader().await;
    let address = cluster.load_config(leader).node.peer_address;
    drop_packets(&format!(
        "ip daddr {} tcp dport {}",
        address.ip(),
        address.port()
    ));
    let start = std::time::Instant::now();
    let write = Operation::Create(build_rule(1));
    cluster.agent.submit_operation(write).await.unwrap();
    println!("saved after {:?}", start.elapsed());
}
