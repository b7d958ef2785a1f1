//! Replicas as child processes, on real disks.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use flooddrop_config::{NodeConfig, ReplicaConfig};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{Fleet, wait_until};

const CONFIG_VARIABLE: &str = "FLOODDROP_TEST_REPLICA_CONFIG";

/// In a child of [`Processes`], runs the replica and exits. Otherwise does nothing.
pub(crate) fn run_replica_if_child() {
    let Some(path) = std::env::var_os(CONFIG_VARIABLE) else {
        return;
    };
    std::thread::spawn(|| {
        // Standard input ends when the parent does, even if that is killed.
        drop(std::io::read_to_string(std::io::stdin()));
        std::process::exit(1);
    });
    tracing_subscriber::fmt()
        .with_max_level(tracing::Level::WARN)
        .init();
    flooddrop_replica::run_replica(ReplicaConfig::load(Path::new(&path)).unwrap()).unwrap();
    std::process::exit(0);
}

/// One replica. Dropping it kills the process.
pub(crate) struct Process {
    pub(crate) node: NodeConfig,
    pub(crate) child: Child,
    command: Command,
    token: String,
}

impl Process {
    /// Runs this executable again with `arguments`, which must lead to [`run_replica_if_child`].
    fn start(config_file: PathBuf, token: String, arguments: &[&str]) -> Self {
        let node = ReplicaConfig::load(&config_file).unwrap().node;
        let output = File::create(config_file.with_extension("out")).unwrap();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args(arguments)
            .env(CONFIG_VARIABLE, config_file)
            .stdin(Stdio::piped())
            .stdout(output);
        Self {
            node,
            child: command.spawn().unwrap(),
            command,
            token,
        }
    }

    pub(crate) fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub(crate) async fn stop_process(&mut self, signal: Signal) {
        self.send_signal(signal);
        wait_until("the replica has exited", async || {
            self.child.try_wait().unwrap()
        })
        .await;
    }

    pub(crate) fn restart_process(&mut self) {
        self.child = self.command.spawn().unwrap();
    }

    pub(crate) async fn restart_with_empty_disk(&mut self) {
        self.stop_process(Signal::KILL).await;
        fs::remove_dir_all(&self.node.data_directory).unwrap();
        self.restart_process();
    }

    /// Returns `/v1/status`, or null if the replica does not answer.
    pub(crate) async fn fetch_status(&self) -> Value {
        let request = ureq::get(self.node.get_api_url() + "/v1/status")
            .header("Authorization", format!("Bearer {}", self.token));
        let fetch = || {
            request
                .config()
                .proxy(None)
                .build()
                .call()?
                .body_mut()
                .read_json()
        };
        tokio::task::spawn_blocking(fetch)
            .await
            .unwrap()
            .unwrap_or_default()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        drop(self.child.kill());
        drop(self.child.wait());
    }
}

pub(crate) struct Processes(pub(crate) Vec<Process>);

impl Processes {
    pub(crate) fn start(fleet: &Fleet, arguments: &[&str]) -> Self {
        let provisioned = fleet.write_files();
        let start_process = |index| {
            Process::start(
                fleet.get_config_file(index),
                provisioned.read_token.clone(),
                arguments,
            )
        };
        Self(
            (0..provisioned.hosts.len() - 1)
                .map(start_process)
                .collect(),
        )
    }

    /// Waits until every replica is ready, and returns the leader.
    pub(crate) async fn wait_until_ready(&mut self) -> &mut Process {
        let leader = wait_until("all replicas are ready", async || {
            let mut leader = None;
            for (index, process) in self.0.iter().enumerate() {
                let status =
                    Some(process.fetch_status().await).filter(|status| status["ready"] == true)?;
                leader = leader.or((status["is_leader"] == true).then_some(index));
            }
            leader
        })
        .await;
        &mut self.0[leader]
    }

    /// Kills every replica, calls `change_files` for each, and restarts them.
    pub(crate) async fn restart_all(&mut self, change_files: impl Fn(&NodeConfig)) {
        for process in &mut self.0 {
            process.stop_process(Signal::KILL).await;
        }
        for process in &mut self.0 {
            change_files(&process.node);
            process.restart_process();
        }
    }

    pub(crate) async fn reboot_all(&mut self) {
        self.restart_all(|node| fs::remove_dir_all(&node.runtime_directory).unwrap())
            .await;
    }
}
