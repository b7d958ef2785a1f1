//! The files that the released binary wrote, from `tests/fixtures/generate`.

use std::fs;
use std::path::{Path, PathBuf};

use flooddrop_config::{AgentConfig, AgentSettings, FleetDirectory, ReplicaConfig};
use flooddrop_core::{Mode, ServerId, SiteId};
use flooddrop_log::StateMachine;
use flooddrop_net::{Network, Service};
use serde_json::Value;

use super::cluster::Cluster;
use super::operator::run_command;
use crate::consensus::replay_log;
use crate::storage::{HighWaterMark, SimulatedDisk, read_log};

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/fixtures/f28fe41")
        .join(name)
}

fn load_released_disk() -> SimulatedDisk {
    SimulatedDisk::from_bytes(fs::read(get_fixture_path("replica.log")).unwrap())
}

/// Provisions the released fleet again, with its keys, at free addresses.
fn provision_released_fleet(commit: &str) -> Cluster {
    let init_directory = get_fixture_path("..").join(commit).join("init");
    let mut cluster = Cluster::new(1);
    let directory = cluster.fleet.directory.path().to_owned();
    fs::remove_dir_all(directory.join("data")).unwrap();
    fs::remove_dir_all(directory.join("hosts/replica0")).unwrap();
    std::os::unix::fs::symlink("iad-log", directory.join("hosts/replica0")).unwrap();
    cluster.fleet.plan.sites[1].hosts[0].name = "iad-log".into();
    for name in ["authority.json", "directory.json"] {
        fs::copy(init_directory.join(name), directory.join(name)).unwrap();
    }
    cluster
        .fleet
        .add_host("ams-2", Some(AgentSettings::default()));
    let identity = cluster.fleet.write_files().hosts[2].endpoint.identity;
    assert_eq!((identity.site, identity.server), (SiteId(0), ServerId(1)));
    for name in ["token", "read-token", "ca.pem"] {
        let released = fs::read(init_directory.join(name)).unwrap();
        assert_eq!(fs::read(directory.join(name)).unwrap(), released, "{name}");
    }
    cluster.agent = cluster.fleet.start_agent();
    cluster
}

async fn check_released_state(cluster: &Cluster) {
    let state = cluster.fleet.fetch_state().await;
    // The eighth rule has a TTL, in log time, which has not advanced since it was written.
    assert_eq!(state.rules().len(), 8);
    assert!(state.revoked_servers().iter().eq(&[ServerId(1)]));
    let policy = state.policy().resolve_site(SiteId(0));
    assert_eq!(
        (policy.mode, policy.threshold_pps),
        (Mode::Observe, 2_000_000)
    );
    cluster.save_rules(1).await;
}

#[test]
fn released_log_replays_to_the_same_hash() {
    for commit in ["f28fe41", "dc55135", "cf64eae"] {
        let directory = get_fixture_path("..").join(commit);
        let config =
            ReplicaConfig::load(&directory.join("init/hosts/iad-log/replica.toml")).unwrap();
        let disk = SimulatedDisk::from_bytes(fs::read(directory.join("replica.log")).unwrap());
        let (log, invalid_bytes) = read_log(&disk, config.node.fleet_id).unwrap();
        let (_, state) = replay_log(&log.unwrap().image).unwrap();
        let cursor = StateMachine::decode(&state).unwrap().state().cursor();
        let status: Value =
            flooddrop_config::read_json_file(&directory.join("status.json")).unwrap();
        assert_eq!(invalid_bytes, 0);
        assert_eq!(status["revision"], cursor.revision.0);
        assert_eq!(status["log_hash"], format!("{:016x}", cursor.hash));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn released_data_directory_opens_whole() {
    let mut cluster = provision_released_fleet("f28fe41");
    cluster.hosts[0].disk = load_released_disk();
    cluster.start_replicas([0]).await;
    check_released_state(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn released_backup_is_restored_whole() {
    let mut cluster = provision_released_fleet("f28fe41");
    cluster.start_replicas([0]).await;
    let path = get_fixture_path("log.backup");
    run_command(&cluster, &["restore", path.to_str().unwrap()])
        .await
        .unwrap();
    check_released_state(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_of_the_second_release_is_restored_whole() {
    let mut cluster = provision_released_fleet("dc55135");
    cluster.start_replicas([0]).await;
    let path = get_fixture_path("../dc55135/log.backup");
    let output = run_command(&cluster, &["restore", path.to_str().unwrap()])
        .await
        .unwrap();
    for caveat in ["feature level 2", "may be valid again"] {
        assert!(output.contains(caveat), "{output}");
    }
    let state = cluster.fleet.fetch_state().await;
    let rules = state.rules().iter().map(flooddrop_log::EncodedRule::decode);
    let is_control_entry = |feed: Option<&str>| feed == Some(flooddrop_log::CONTROL_FEED);
    let rule_count = rules
        .filter(|rule| !is_control_entry(rule.feed.as_deref()))
        .count();
    assert_eq!(
        (rule_count, state.tokens().len(), state.feature_level().0),
        (9, 1, 2)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_of_the_third_release_is_restored_whole() {
    let mut cluster = provision_released_fleet("cf64eae");
    cluster.start_replicas([0]).await;
    let path = get_fixture_path("../cf64eae/log.backup");
    run_command(&cluster, &["restore", path.to_str().unwrap()])
        .await
        .unwrap();
    let state = cluster.fleet.fetch_state().await;
    let rules = state.rules().iter().map(flooddrop_log::EncodedRule::decode);
    let rule_count = rules
        .filter(|rule| rule.feed.as_deref() != Some(flooddrop_log::CONTROL_FEED))
        .count();
    assert_eq!(
        (rule_count, state.tokens().len(), state.feature_level().0),
        (6, 1, 3)
    );
}

#[test]
fn released_mark_validates_its_log() {
    let directory = get_fixture_path("../cf64eae");
    let config = ReplicaConfig::load(&directory.join("init/hosts/iad-log/replica.toml")).unwrap();
    let disk = SimulatedDisk::from_bytes(fs::read(directory.join("replica.log")).unwrap());
    let (log, _) = read_log(&disk, config.node.fleet_id).unwrap();
    let runtime_directory = tempfile::tempdir().unwrap();
    fs::copy(
        directory.join("replica.mark"),
        runtime_directory.path().join("replica.mark"),
    )
    .unwrap();
    let boot_id = "cdde1fcb-c45a-48a4-bc2a-f6d6e2e39210\n".to_owned();
    let mark = HighWaterMark::open_with_boot_id(runtime_directory.path(), boot_id).unwrap();
    assert!(mark.validates_log(&log.unwrap()));
}

/// `.ci/host-faults` also runs this with a clock that reads 1970.
#[tokio::test]
async fn released_host_files_load_and_connect() {
    let agent = AgentConfig::load(&get_fixture_path("init/hosts/ams-1/agent.toml")).unwrap();
    let replica =
        ReplicaConfig::load(&get_fixture_path("init/hosts/iad-log/replica.toml")).unwrap();
    assert_eq!(
        FleetDirectory::load(&agent.directory_file)
            .unwrap()
            .iter_hosts()
            .count(),
        3
    );
    let [client, server] = [&agent.node, &replica.node]
        .map(|node| Network::new(node, &node.load_credentials().unwrap()).unwrap());
    let mut listener = server.listen(([127, 0, 0, 1], 0).into()).unwrap();
    let mut endpoint = replica.node.get_endpoint();
    endpoint.address = listener.local_address();
    let _connection = client.connect(endpoint, Service::Log).await.unwrap();
    assert_eq!(listener.accept().await.peer, agent.node.identity);
    assert_eq!(client.key_generations().key_generation, 1);
}
