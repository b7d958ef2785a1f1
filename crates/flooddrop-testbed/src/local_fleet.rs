//! Starts `flooddrop fleet up` and calls its API, for tests and benchmarks.

use std::net::SocketAddr;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use crate::launcher::{FleetManifest, KillOnDrop};

const TIMEOUT: Duration = Duration::from_mins(1);

/// Polls `condition` for up to a minute. `description` completes "waiting until".
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) -> anyhow::Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        ensure!(
            Instant::now() < deadline,
            "timeout while waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// A running `fleet up`. A node index counts the agents site by site, and then the replicas.
pub struct LocalFleet {
    /// The `fleet up` process. Its nodes end with it.
    pub launcher: KillOnDrop,
    /// The fleet's `--directory`.
    pub directory: TempDir,
    manifest: FleetManifest,
    client: ureq::Agent,
}

impl LocalFleet {
    /// Starts the fleet with the space-separated `options`, and waits until it is ready.
    pub fn start(executable: impl AsRef<Path>, options: &str) -> anyhow::Result<Self> {
        let (executable, directory) = (executable.as_ref(), tempfile::tempdir()?);
        let mut command = Command::new(std::path::absolute(executable)?);
        command
            .args(["fleet", "up", "--directory", "."])
            .args(options.split(' '));
        let child = command
            .current_dir(&directory)
            .stdout(Stdio::null())
            .spawn();
        let mut launcher =
            KillOnDrop(child.with_context(|| format!("cannot execute {}", executable.display()))?);
        wait_until("the fleet is ready", || {
            FleetManifest::get_path(directory.path()).exists()
                || !matches!(launcher.0.try_wait(), Ok(None))
        })?;
        Ok(Self {
            launcher,
            manifest: FleetManifest::load(directory.path()).context("`fleet up` has exited")?,
            directory,
            client: ureq::Agent::config_builder().proxy(None).build().into(),
        })
    }

    /// Returns the ID of the first process of `node`.
    pub fn get_pid(&self, node: usize) -> Option<u32> {
        self.manifest.nodes[node].pid
    }

    /// Returns the command line that restarts `node`.
    pub fn get_command(&self, node: usize) -> &[String] {
        &self.manifest.nodes[node].command
    }

    /// Returns the data directory of `node`.
    pub fn get_data_directory(&self, node: usize) -> &Path {
        &self.manifest.nodes[node].data_directory
    }

    /// Returns the sFlow address of each agent.
    pub fn list_sflow_addresses(&self) -> Vec<SocketAddr> {
        self.manifest
            .nodes
            .iter()
            .filter_map(|node| node.sflow_address)
            .collect()
    }

    /// Sends `request_line`, such as `GET /v1/status`, and returns the body of a successful reply.
    pub fn send_request(
        &self,
        node: usize,
        request_line: &str,
        body: &str,
    ) -> anyhow::Result<Vec<u8>> {
        let (method, path) = request_line.split_once(' ').unwrap_or_default();
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.manifest.nodes[node].api_url))
            .header("Authorization", format!("Bearer {}", self.manifest.token));
        let mut response = self.client.run(request.body(body)?)?;
        Ok(response.body_mut().with_config().read_to_vec()?)
    }

    /// Like [`Self::send_request`], but parses the reply.
    pub fn fetch_json<T: DeserializeOwned>(
        &self,
        node: usize,
        request_line: &str,
        body: &str,
    ) -> anyhow::Result<T> {
        Ok(serde_json::from_slice(&self.send_request(
            node,
            request_line,
            body,
        )?)?)
    }

    /// Returns the verdict of the live filter of `node` on each of `packets`.
    pub fn classify_packets(
        &self,
        node: usize,
        packets: &[flooddrop_core::PacketHeader],
    ) -> anyhow::Result<Vec<String>> {
        let body = serde_json::json!({ "packets": packets }).to_string();
        let mut reply: serde_json::Value = self.fetch_json(node, "POST /v1/classify", &body)?;
        Ok(serde_json::from_value(reply["verdicts"].take())?)
    }
}
