//! A fleet started with `flooddrop fleet up`.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::ensure;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
pub(crate) struct FleetNode {
    pub(crate) site: u16,
    pub(crate) pid: u32,
    api_url: String,
    pub(crate) sflow_address: Option<SocketAddr>,
}

#[derive(Deserialize)]
struct Manifest {
    token: String,
    nodes: Vec<FleetNode>,
}

pub(crate) struct Fleet {
    pub(crate) agents: Vec<FleetNode>,
    token: String,
    http: ureq::Agent,
    launcher: Child,
    pub(crate) directory: tempfile::TempDir,
}

impl Fleet {
    pub(crate) const SERVERS_PER_SITE: usize = 6;

    pub(crate) fn start_processes(executable: &str) -> anyhow::Result<Self> {
        let directory = tempfile::tempdir()?;
        let options = format!(
            "fleet up --sites 2 --servers-per-site {} --log-replicas 3 --rule-limit 200000 --directory",
            Self::SERVERS_PER_SITE
        );
        let mut launcher = Command::new(executable)
            .args(options.split(' '))
            .arg(directory.path())
            .stdout(Stdio::null())
            .spawn()?;
        let manifest_path = directory.path().join("fleet.json");
        while !manifest_path.exists() {
            ensure!(
                launcher.try_wait()?.is_none(),
                "fleet up exited before the fleet was ready"
            );
            std::thread::sleep(Duration::from_millis(50));
        }
        let Manifest { token, nodes } = flooddrop_config::read_json_file(&manifest_path)?;
        let agents = nodes
            .into_iter()
            .filter(|node| node.sflow_address.is_some())
            .collect();
        let http = ureq::Agent::config_builder()
            .proxy(None)
            .max_idle_connections(64)
            .max_idle_connections_per_host(64)
            .build()
            .new_agent();
        Ok(Self {
            agents,
            token,
            http,
            launcher,
            directory,
        })
    }

    /// Sends `request_line`, such as `GET /v1/status`, and returns the body of a successful reply.
    pub(crate) fn send_request(
        &self,
        agent_index: usize,
        request_line: &str,
        body: &str,
    ) -> anyhow::Result<Vec<u8>> {
        let (method, path) = request_line.split_once(' ').unwrap_or_default();
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.agents[agent_index].api_url));
        let request = request
            .header("Authorization", format!("Bearer {}", self.token))
            .body(body)?;
        Ok(self
            .http
            .run(request)?
            .body_mut()
            .with_config()
            .read_to_vec()?)
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        if kill_process(Pid::from_child(&self.launcher), Signal::TERM).is_ok() {
            drop(self.launcher.wait());
        }
    }
}

/// Returns a drop rule of four fields. Rules with different values of `index` differ.
pub(crate) fn build_rule(index: u32) -> Value {
    let fields = json!({"dst_addr": Ipv4Addr::from_bits(0xc613_0000 | index & 0xffff), "protocol": "udp", "src_port": index >> 16, "length": "400-1500"});
    json!({"action": "drop", "match": fields})
}

pub(crate) fn build_import_body(rule_count: u32) -> String {
    json!({"rules": (0..rule_count).map(build_rule).collect::<Value>()}).to_string()
}
